//! The retry timer for the datagrams to one server.

use super::SharedLink;
use crate::waits::{
    ACK_TIMEOUT_MS, HEAD_START_LATE_MS, TIMEOUT_MS_MAX_LATE, TIMEOUT_MS_MIN, WAIT_MS_MAX, WAIT_MS_MAX_BUSY,
    WAIT_MS_MAX_EARLY, WAIT_MS_MIN,
};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::note::NOTES_MAX;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, ReportId, UnixMs};

/// Before the cutoff, a timeout is at most the time that is left divided by this number. Nothing else limits the
/// doubling, because silence is the only sign of a congested link, and the fleet must slow down until the link carries
/// its load.
const TRIES_LEFT_MIN: u64 = 3;
/// On a shared link it is longer, by the time in which each meter can have a poll and its answer carried.
const LATE_TRY_BYTES: u32 = 500;
/// The pause between polls is at least the time waited so far divided by this number, so that a stalled committee does
/// not drain a battery.
const WAIT_SHARE: u64 = 4;
/// How many times a server may ask for the report to be sent again at once. An honest one does so after a loss or a
/// restart. A liar could do so for ever.
const HURRIES_MAX: u8 = 2;
/// Each request carries a rising counter, against replays. It is derived from the clock in steps of this length, so
/// that it goes on rising after a reboot.
const COUNTER_MS: u64 = 10;

/// The lowest counter that a request about `interval` should carry at `now`.
pub fn counter_at(schedule: &Schedule, interval: Interval, now: UnixMs) -> u32 {
    ExchangeTimes::new(schedule, interval, now).counter(now)
}

/// How long a route has to itself before the next one starts: an even share of the time that is left to the cutoff.
pub fn head_start_ms(cutoff: UnixMs, now: UnixMs, routes_left: usize) -> u64 {
    cutoff.checked_sub(now).map_or(HEAD_START_LATE_MS, |left| left / routes_left.max(1) as u64)
}

/// When an exchange began, and when its interval opens for reports and has its cutoff.
#[derive(Clone, Copy, Debug)]
pub(super) struct ExchangeTimes {
    pub began: UnixMs,
    pub opening: UnixMs,
    pub cutoff: UnixMs,
    pub link: Option<SharedLink>,
}

impl ExchangeTimes {
    pub fn new(schedule: &Schedule, interval: Interval, now: UnixMs) -> Self {
        Self {
            began: now,
            opening: schedule.opening(interval),
            cutoff: schedule.cutoff(interval),
            link: None,
        }
    }

    /// How long to wait for an answer, after so many silences in a row.
    ///
    /// It is stretched at random to as much as twice its length, so that meters that sent together do not resend
    /// together. Near the cutoff it is stretched by a half at most, to leave room for more tries.
    pub fn timeout_ms(&self, now: UnixMs, silences: u8, jitter_seed: u32) -> u64 {
        let longest = match self.cutoff.checked_sub(now) {
            Some(left) => (left / TRIES_LEFT_MIN).max(TIMEOUT_MS_MIN),
            None => TIMEOUT_MS_MAX_LATE + self.link.map_or(0, |link| link.time_ms(LATE_TRY_BYTES)),
        };
        let timeout = (ACK_TIMEOUT_MS << silences.min(8)).min(longest);
        timeout + jitter(timeout.min(longest / 2), jitter_seed)
    }

    /// The counter that the clock gives. It is never 0, since that value is reserved for uploads.
    fn counter(&self, now: UnixMs) -> u32 {
        (now.saturating_sub(self.opening) / COUNTER_MS + 1).try_into().unwrap_or(u32::MAX)
    }
}

/// When the next request to one server is due, and which requests it has not answered.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Timer {
    pub due: UnixMs,
    /// The counter of the last request. Its low 16 bits are the CoAP message id.
    pub counter: u32,
    /// How many requests in a row have had no answer.
    pub unanswered: u8,
    /// The counter of the first of those.
    oldest_counter: u32,
    /// How often the server has asked for the report at once: see [`HURRIES_MAX`].
    hurries: u8,
    notes_left: u8,
}

impl Timer {
    pub fn new(due: UnixMs) -> Self {
        Self { due, ..Self::default() }
    }

    /// Notes that a request is being sent, and starts its timeout. `jitter_seed` must differ between meters.
    pub fn sent(&mut self, now: UnixMs, times: &ExchangeTimes, jitter_seed: u32) {
        self.counter = self.counter.saturating_add(1).max(times.counter(now));
        if self.unanswered == 0 {
            self.oldest_counter = self.counter;
        }
        self.due = now.saturating_add(times.timeout_ms(now, self.unanswered, jitter_seed ^ self.counter));
        self.unanswered = self.unanswered.saturating_add(1);
        self.notes_left = NOTES_MAX;
    }

    /// Counts a note, unless too many have come.
    pub fn take_note(&mut self) -> Option<()> {
        self.notes_left.checked_sub(1).map(|left| self.notes_left = left)
    }

    /// The counter of the unanswered request that has this message id. On a slow link it may not be the last.
    #[inline(never)]
    pub fn request(&self, message_id: u16) -> Option<u32> {
        let counter = self.counter.checked_sub((self.counter as u16).wrapping_sub(message_id).into())?;
        (self.unanswered > 0 && counter >= self.oldest_counter).then_some(counter)
    }

    /// Notes an answer that is not final, and sets the time of the next poll. It counts as the answer to every request
    /// so far, so that a replayed copy cannot put the next poll off.
    pub fn answered(
        &mut self,
        now: UnixMs,
        notice: Notice,
        wait_ms: u16,
        times: &ExchangeTimes,
        jitter_seed: u32,
    ) {
        self.unanswered = 0;
        let mut least = now.saturating_sub(times.began) / WAIT_SHARE;
        if wait_ms == 0 && self.hurries < HURRIES_MAX {
            (self.hurries, least) = (self.hurries + 1, 0);
        } else if now < times.cutoff {
            least = least.min(WAIT_MS_MAX_EARLY);
        } else if notice == Notice::Busy {
            least = least.min(WAIT_MS_MAX_BUSY);
        }
        let wait = u64::from(wait_ms).max(least).clamp(WAIT_MS_MIN, WAIT_MS_MAX);
        self.due = now.saturating_add(wait + jitter(wait / 8, jitter_seed ^ self.counter));
        if notice != Notice::Pending {
            self.ask_again_in_time(now, times);
        }
    }

    /// Cuts a wait to half of the time that is left to the cutoff, since the server lacks the report, or may lose it.
    #[inline(never)]
    pub fn ask_again_in_time(&mut self, now: UnixMs, times: &ExchangeTimes) {
        let half_ms = times.cutoff.saturating_sub(now) / 2;
        if half_ms >= TIMEOUT_MS_MIN {
            self.due = self.due.min(now + half_ms);
        }
    }
}

/// A pseudorandom time from 0 up to `most`.
#[inline(never)]
pub(crate) fn jitter(most: u64, jitter_seed: u32) -> u64 {
    (most.min(u32::MAX.into()) * u64::from(jitter_seed.wrapping_mul(0x9e37_79b9))) >> u32::BITS
}

/// A seed for [`jitter`] that differs by report and by server. It is taken from the report's id, which is a hash, so
/// the meter needs no source of randomness.
#[inline(never)]
pub(super) fn jitter_seed(id: &ReportId, server: usize) -> u32 {
    u32::from_le_bytes(core::array::from_fn(|index| id.0[(3 * server + index) % id.0.len()]))
}
