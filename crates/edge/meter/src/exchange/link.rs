//! A link that many meters share, such as a mesh's radio channel, and what a meter works out from it.
//!
//! Every meter of the link works out the same, and picks its own moments at random. So they share it without a word to each
//! other. Readings have the link from the close to the cutoff, and all else waits for the *quiet time* that follows.

use super::timer::jitter;
use crate::waits::QUIET_MARGIN_MS;
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;

/// IPv4's and UDP's.
pub(crate) const HEADER_BYTES: u32 = 28;
/// A household's envelope at seven operators, with the headers of CoAP, UDP and IPv4.
const ENVELOPE_BYTES: u32 = 426;
/// An envelope and its note.
const NOTED_READING_BYTES: u32 = 514;
/// What each further turn adds to the average, since only some meters need it.
const TURN_BYTES: u32 = 50;
/// With room for so many, a link's queue drains even if every meter's turns are shorter than it.
pub(super) const SPARE_TURNS_MAX: u32 = 16;
/// The most eighths of the time left by which a later turn is stretched.
const STRETCH_EIGHTHS_MAX: u32 = 6;
/// What a meter needs that waits for its receipt in the window.
const RECEIPTED_READING_BYTES: u32 = 1_800;
/// An envelope and its note beside two faulty relays, on a link that can idle for a fifth of the time.
const RESPREAD_READING_BYTES: u32 = 900;
/// What a reading needs in a partition beside two liars, where only a third relay is surely honest.
const SPLIT_READING_BYTES: u32 = 2_600;
/// A reading, with the requests for the time and for a handover that follow a start when no answer is quick.
const STARTING_READING_BYTES: u32 = 8_000;
/// A poll and its receipt, with a quarter to spare.
const RECEIPT_BYTES: u32 = 1_100;
/// What the time from a cutoff to the next close must have room for, if receipts are to share it with a handover on
/// short notice.
const QUIET_BYTES: u32 = 20_000;

/// What an installer knows of a meter's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedLink {
    /// Its rate for IP packets, both ways together.
    pub kbit_s: u32,
    /// How many meters share it.
    pub meters: u32,
}

impl SharedLink {
    /// The fullest that a timetable has room for, where readings need a quarter of all that is sent. Only the ratio
    /// of its two figures matters.
    pub(crate) fn fullest(schedule: &Schedule) -> Self {
        Self {
            kbit_s: 8 * RESPREAD_READING_BYTES,
            meters: sending_ms(schedule).min(schedule.interval_ms / 4) as u32,
        }
    }

    /// How long it takes to carry so many bytes for each of its meters. That is taken to be under 50 days.
    #[inline(never)]
    pub fn time_ms(self, bytes: u32) -> u64 {
        let bits = (u64::from(self.meters) * u64::from(bytes)).min(u64::MAX / 8) * 8;
        (bits / u64::from(self.kbit_s.max(1))).min(u32::MAX.into())
    }

    /// Whether receipts in the window would crowd out readings. Its meters then let a gateway defer them.
    #[inline(never)]
    pub fn is_thin(self, schedule: &Schedule) -> bool {
        self.time_ms(RECEIPTED_READING_BYTES) > sending_ms(schedule)
    }

    /// Whether not even the whole time to the cutoff has room for receipts.
    pub(crate) fn needs_notes(self, schedule: &Schedule) -> bool {
        self.time_ms(RECEIPTED_READING_BYTES) > schedule.cutoff_ms
    }

    /// Whether eager requests for the time and for handovers would crowd out readings. Every thin link is tight too.
    #[inline(never)]
    pub(crate) fn is_tight(self, schedule: &Schedule) -> bool {
        self.time_ms(STARTING_READING_BYTES) > sending_ms(schedule)
    }

    /// Whether meters that use relays take notes, and fetch their receipts later. Receipts that are put off crowd out a
    /// handover, and then readings, unless the quiet time has room for both. A thin link puts them off all the same, if that time
    /// has room for two tries, or the time to the cutoff has none.
    #[inline(never)]
    pub(crate) fn takes_notes(self, schedule: &Schedule) -> bool {
        let quiet_bytes = if self.is_thin(schedule) { 2 * RECEIPT_BYTES } else { QUIET_BYTES };
        self.needs_notes(schedule)
            || (self.is_tight(schedule)
                && self.time_ms(quiet_bytes) + schedule.cutoff_ms <= schedule.interval_ms)
    }

    /// How much of each interval its meters use to fetch a handover.
    pub fn fetching_ms(self, schedule: &Schedule) -> u64 {
        quiet_ms(schedule).filter(|_| self.is_tight(schedule)).unwrap_or(schedule.interval_ms)
    }

    /// Whether its meters would have to fetch the time and handovers while readings need it.
    pub fn lacks_quiet_time(self, schedule: &Schedule) -> bool {
        self.is_tight(schedule) && quiet_ms(schedule).is_none()
    }

    /// The time over which its meters spread their polls for receipts.
    pub fn receipts_ms(self) -> u64 {
        self.time_ms(RECEIPT_BYTES)
    }

    /// What it adds to a meter's wait for its answer: the time to the cutoff, and three tries after it.
    pub(crate) fn patience_ms(self, schedule: &Schedule) -> u64 {
        (3 * self.receipts_ms()).saturating_add(if self.is_tight(schedule) { schedule.cutoff_ms } else { 0 })
    }

    /// The longest that an envelope can queue behind the other meters' first.
    pub(crate) fn envelopes_ms(self) -> u64 {
        self.time_ms(ENVELOPE_BYTES)
    }

    /// How long it takes to carry so many bytes for each meter, and a random part of a further copy.
    pub(super) fn further_copy_ms(self, spent_bytes: u32, jitter_seed: u32) -> u64 {
        self.time_ms(spent_bytes.saturating_add(jitter(NOTED_READING_BYTES.into(), jitter_seed) as u32))
    }

    /// Whether the time to the cutoff has room for a partition beside two liars, as `gridsum mesh` plans.
    #[inline(never)]
    pub(super) fn has_room_for_split(self, schedule: &Schedule) -> bool {
        self.time_ms(SPLIT_READING_BYTES) <= schedule.cutoff_ms
    }

    /// How long it takes to carry every reading beside two faulty relays.
    pub(super) fn readings_ms(self) -> u64 {
        self.time_ms(RESPREAD_READING_BYTES)
    }

    /// How many further requests a meter can afford before the cutoff. With none, a second copy could only take the place of
    /// another meter's first.
    pub(super) fn spare_turns(self, schedule: &Schedule) -> u32 {
        let fits = |turns: &u32| self.time_ms(NOTED_READING_BYTES + turns * TURN_BYTES) <= schedule.cutoff_ms;
        (1..SPARE_TURNS_MAX + 1).take_while(fits).last().unwrap_or(0)
    }

    /// The time over which meters spread their second tries, if the first were met with silence so long before the cutoff.
    ///
    /// They may all have sent together, as after an outage. If they have not, their second tries join later meters' first.
    /// So it is over half of the time for the very first to send, and soon falls to nothing.
    pub(super) fn respread_ms(self, schedule: &Schedule, left_ms: u64) -> u64 {
        let pays = self.is_tight(schedule) && self.readings_ms() <= schedule.cutoff_ms;
        let passed_ms = schedule.cutoff_ms.saturating_sub(left_ms);
        if pays {
            (4 * (schedule.cutoff_ms / 40 * 7).saturating_sub(passed_ms)).min(left_ms / 16 * 9)
        } else {
            0
        }
    }

    /// The time over which they spread each later try: an eighth of the time left for each spare turn that the link lacks.
    ///
    /// A meter cannot tell a dead operator from a deep queue. If it takes turns faster than answers come, its requests keep that
    /// queue full until the cutoff. A link with room is better served by many turns, since silence there means loss.
    pub(super) fn stretch_ms(self, schedule: &Schedule, left_ms: u64) -> u64 {
        left_ms / 8 * u64::from((SPARE_TURNS_MAX - self.spare_turns(schedule)).min(STRETCH_EIGHTHS_MAX))
    }

    /// When a meter first asks for the receipt that it lacks at this cutoff.
    pub(super) fn receipt_time(self, schedule: &Schedule, cutoff: UnixMs, jitter_seed: u32) -> UnixMs {
        let margin_ms = if self.takes_notes(schedule) { QUIET_MARGIN_MS } else { 0 };
        cutoff.saturating_add(margin_ms + jitter(self.receipts_ms(), jitter_seed))
    }

    /// `time`, unless the link is tight and readings have it then. Otherwise a moment within `spread_ms` of the start of the next
    /// quiet time, if the timetable has one.
    pub(crate) fn quiet_time(
        self,
        schedule: &Schedule,
        time: UnixMs,
        spread_ms: u64,
        jitter_seed: u32,
    ) -> UnixMs {
        let last = schedule.last_closed(time.saturating_add(QUIET_MARGIN_MS));
        let start = last.map_or(0, |it| schedule.cutoff(it).saturating_add(QUIET_MARGIN_MS));
        match quiet_ms(schedule).filter(|_| time < start && self.is_tight(schedule)) {
            Some(quiet_ms) => start.saturating_add(jitter(spread_ms.min(quiet_ms), jitter_seed)),
            None => time,
        }
    }
}

/// The length of each quiet time. A timetable that is quiet for under an eighth of each interval is taken to have none.
#[inline(never)]
pub(crate) fn quiet_ms(schedule: &Schedule) -> Option<u64> {
    let quiet_ms =
        schedule.interval_ms.saturating_sub(schedule.cutoff_ms.saturating_add(2 * QUIET_MARGIN_MS));
    (quiet_ms > schedule.interval_ms / 8).then_some(quiet_ms)
}

/// The time in which a link has to carry the readings.
#[inline(never)]
fn sending_ms(schedule: &Schedule) -> u64 {
    schedule.window_ms.max(schedule.cutoff_ms / 2)
}
