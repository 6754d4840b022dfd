//! How long the door stays open after the cutoff: until the first lull.
//!
//! Reports sent just before the cutoff are still on their way at it, and for many seconds if links are full.
//! Only a meter's first signed report holds the door, and it takes many, so neither junk nor a few meters can.

use super::JOB_REPORTS;
use crate::Tuning;
use gridsum_protocol::UnixMs;

/// Traffic is a lull while less than one in this many meters is heard from.
const CROWD_SHARE: usize = 2000;
/// The lag is an average over about the last one in this many meters.
const LAG_SHARE: usize = 50;
/// Both take at least this many meters, however small the roster.
const CROWD_MIN: usize = 16;
/// Senders state their own times, so this limits what a lie can do.
const LAG_MS_MAX: u64 = 10_000;

pub(crate) struct Overtime {
    meters: usize,
    /// How many meters have been heard from: in all, when traffic was last more than a lull, and by the cutoff.
    heard: usize,
    busy: Mark,
    cutoff: Option<Mark>,
    /// How many meters an honest operator is known to have heard from.
    witnessed: usize,
    /// How many reports were timed at the door, and when those alone were last more than a lull.
    direct: usize,
    poured_at: UnixMs,
    /// How long reports have lately taken to come.
    lag_ms: f64,
    /// Until when uploads count as being kept waiting.
    queued_until: UnixMs,
    /// How many signature checks since the cutoff brought nothing new.
    wasted: usize,
}

/// The reports that a round has yet to work on.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backlog {
    pub unchecked: usize,
    pub unjudged: usize,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    at: UnixMs,
    heard: usize,
}

impl Overtime {
    pub fn new(meters: usize) -> Self {
        Self {
            meters,
            heard: 0,
            busy: Mark::default(),
            cutoff: None,
            witnessed: 0,
            direct: 0,
            poured_at: 0,
            lag_ms: 0.0,
            queued_until: 0,
            wasted: 0,
        }
    }

    /// How many meters have been heard from.
    pub fn heard(&self) -> usize {
        self.heard
    }

    /// Notes a meter's first signed report. One from a peer counts too: this node's own links may be starved.
    pub fn note_meter(&mut self, now: UnixMs) {
        self.heard += 1;
        if self.heard >= self.busy.heard + self.one_in(CROWD_SHARE) {
            self.busy = Mark { at: now, heard: self.heard };
        }
    }

    /// Notes such a report that came to the door, and how long it was on its way.
    pub fn note_arrival(&mut self, now: UnixMs, lag_ms: u64) {
        self.note_lag(now, lag_ms);
        self.note_meter(now);
    }

    /// Notes how far an honest peer has got. A full link is shared unevenly, and the node that gets least must not be
    /// the first to give up: it would then fetch all that it lacks, and starve the others.
    pub fn note_witnessed(&mut self, meters: usize) {
        self.witnessed = self.witnessed.max(meters);
    }

    /// Notes a report that came to the door when it was no longer needed.
    ///
    /// A node that fetches faster than its own link delivers sees nothing else there, and would never learn that it
    /// is behind. Anyone can send copies, so they count only while most meters have come through peers.
    pub fn note_copy(&mut self, now: UnixMs, lag_ms: u64) {
        if 2 * self.direct < self.heard {
            self.note_lag(now, lag_ms);
            self.busy.at = self.busy.at.max(self.poured_at);
        }
    }

    fn note_lag(&mut self, now: UnixMs, lag_ms: u64) {
        let weight = self.one_in(LAG_SHARE).min(self.heard + 1) as f64;
        self.lag_ms += (lag_ms.min(LAG_MS_MAX) as f64 - self.lag_ms) / weight;
        self.direct += 1;
        if self.direct.is_multiple_of(self.one_in(CROWD_SHARE)) {
            self.poured_at = now;
        }
    }

    /// Notes that uploads are being kept waiting, so that their absence is no lull.
    pub fn note_queue(&mut self, now: UnixMs, tuning: &Tuning) {
        self.busy = Mark { at: now, heard: self.heard };
        self.poured_at = now;
        self.queued_until = now + tuning.lull_ms;
    }

    /// Notes signature checks that brought nothing new.
    pub fn note_waste(&mut self, checks: usize) {
        self.wasted += if self.cutoff.is_some() { checks } else { 0 };
    }

    /// How far reports are behind their senders, if that is more than `least_ms` and they are still pouring in.
    ///
    /// This ends sooner than a stall does, so that peers are asked for what is missing before the door shuts.
    pub fn behind_ms(&self, now: UnixMs, least_ms: u64) -> Option<u64> {
        let lag_ms = self.lag_ms as u64;
        let pause_ms = self.stall_ms().saturating_sub(lag_ms / 2).max(least_ms);
        (lag_ms > least_ms && now < self.poured_at + pause_ms).then_some(lag_ms)
    }

    /// Whether to shut the door, now that the cutoff is `overtime_ms` ago.
    pub fn is_over(&mut self, now: UnixMs, overtime_ms: u64, backlog: Backlog, tuning: &Tuning) -> bool {
        let cutoff = *self.cutoff.get_or_insert(Mark { at: now, heard: self.heard });
        let latecomers = self.heard - cutoff.heard;
        // Readings wait behind the node's own work, however long that takes. A flood of junk has no such excuse.
        if (backlog.unchecked >= JOB_REPORTS || now < self.queued_until)
            && self.wasted <= latecomers + JOB_REPORTS
        {
            return false;
        }
        // Any other backlog holds the door at no cost, since the lane could not end yet anyway.
        let idle = backlog.unchecked + backlog.unjudged < JOB_REPORTS;
        let quiet_since = cutoff.at.max(self.busy.at + self.stall_ms());
        // Without a limit, hacked meters could hold up the totals for ever. With a fixed one, a full link would
        // make on-time readings late.
        let late_share = self.share(self.heard.max(self.witnessed) - cutoff.heard);
        let earned_ms = (tuning.earned_overtime_ms as f64 * earnings(late_share)) as u64;
        (idle && now >= quiet_since + tuning.lull_ms) || overtime_ms >= tuning.overtime_ms + earned_ms
    }

    /// A full link delivers in fits and starts. The further behind it is, and the more meters are missing, the
    /// longer a pause must be to mean that nothing more is coming.
    fn stall_ms(&self) -> u64 {
        let missing = 1.0 - self.share(self.heard);
        ((self.lag_ms * (0.5 + 4.0 * missing)) as u64).min(LAG_MS_MAX)
    }

    fn one_in(&self, many: usize) -> usize {
        (self.meters / many).max(CROWD_MIN)
    }

    fn share(&self, meters: usize) -> f64 {
        meters as f64 / self.meters.max(1) as f64
    }
}

/// Past half of all meters the deadline is lost anyway, and only the readings are left to save.
fn earnings(share: f64) -> f64 {
    share + 4.0 * (share - 0.5).max(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::upload::UPLOAD_S_MAX;

    const CUTOFF_MS: u64 = 60_000;

    /// How long after the cutoff the door shuts, for 100,000 meters. `coming` says how many arrive at each
    /// multiple of 20 ms, and how long ago they were sent.
    fn shuts_after_ms(coming: impl Fn(UnixMs) -> (usize, u64)) -> u64 {
        let (mut overtime, mut waiting) = (Overtime::new(100_000), 0..100_000);
        let shut = (0..).step_by(20).find(|&now| {
            let (count, lag_ms) = coming(now);
            for _ in waiting.by_ref().take(count) {
                overtime.note_arrival(now, lag_ms);
            }
            now >= CUTOFF_MS && overtime.is_over(now, now - CUTOFF_MS, Backlog::default(), &Tuning::default())
        });
        shut.expect("there is a limit") - CUTOFF_MS
    }

    #[test]
    fn a_burst_that_is_long_over_costs_nothing_however_it_lagged() {
        assert_eq!(shuts_after_ms(|now| (100, now)), 200);
    }

    #[test]
    fn a_full_link_that_stalls_for_a_second_at_a_time_delivers_everything() {
        // All are sent 5 s before the cutoff, and the last arrive 44 s after it.
        let coming = |now: u64| match now.checked_sub(CUTOFF_MS - 5_000) {
            Some(lag_ms) if now.is_multiple_of(1_000) => (2_000, lag_ms),
            _ => (0, 0),
        };
        assert!((44_000..50_000).contains(&shuts_after_ms(coming)));
    }

    #[test]
    fn a_link_that_needs_ninety_seconds_for_the_burst_delivers_everything() {
        let ms = shuts_after_ms(|now| (if now >= CUTOFF_MS { 22 } else { 0 }, u64::MAX));
        assert!((91_000..97_000).contains(&ms), "{ms}");
    }

    #[test]
    fn a_node_with_the_least_of_a_full_link_earns_the_time_that_its_peers_do() {
        for (witnessed, limit_ms) in [(0, 26_000), (40_000, 44_000)] {
            let (mut overtime, tuning) = (Overtime::new(100_000), Tuning::default());
            assert!(!overtime.is_over(0, 0, Backlog::default(), &tuning));
            (0..10_000).for_each(|_| overtime.note_arrival(limit_ms, LAG_MS_MAX));
            overtime.note_witnessed(witnessed);
            assert!(!overtime.is_over(limit_ms, limit_ms - 20, Backlog::default(), &tuning));
            assert!(overtime.is_over(limit_ms, limit_ms, Backlog::default(), &tuning));
        }
    }

    #[test]
    fn a_link_stays_behind_through_a_stall_only_while_many_meters_are_missing() {
        for (heard, pause_ms) in [(50_000, 5_000), (95_000, 2_000), (99_500, 1_000)] {
            let mut overtime = Overtime::new(100_000);
            (0..heard).for_each(|_| overtime.note_arrival(0, LAG_MS_MAX));
            assert_eq!(overtime.behind_ms(pause_ms - 20, 1_000), Some(LAG_MS_MAX));
            // Or a node that has to fetch everything would stop after each reply.
            (0..100).for_each(|_| overtime.note_meter(pause_ms));
            assert_eq!(overtime.behind_ms(pause_ms + 20, 1_000), None);
        }
    }

    #[test]
    fn copies_count_only_while_most_meters_have_come_through_peers() {
        let (mut overtime, tuning) = (Overtime::new(100_000), Tuning::default());
        (0..90_000).for_each(|_| overtime.note_arrival(0, 0));
        (0..10_000).for_each(|_| overtime.note_meter(0));
        assert!(!overtime.is_over(1_000, 0, Backlog::default(), &tuning));
        (0..100_000).for_each(|_| overtime.note_copy(1_200, u64::MAX));
        assert_eq!(overtime.behind_ms(1_200, 1_000), None);
        assert!(overtime.is_over(1_200, 200, Backlog::default(), &tuning));
    }

    #[test]
    fn uploads_are_given_as_long_as_a_full_link_can_keep_the_door_open() {
        let Tuning { overtime_ms, earned_overtime_ms, .. } = Tuning::default();
        let longest_ms = overtime_ms + (earned_overtime_ms as f64 * earnings(1.0)) as u64;
        assert_eq!(longest_ms, u64::from(UPLOAD_S_MAX) * 1000);
    }

    #[test]
    fn a_starved_node_keeps_the_door_open_for_its_own_queue_unless_that_is_junk() {
        let (mut overtime, tuning) = (Overtime::new(100_000), Tuning::default());
        let crowd = Backlog { unchecked: 32_768, unjudged: 0 };
        assert!(!overtime.is_over(0, 0, crowd, &tuning));
        assert!(!overtime.is_over(500_000, 500_000, crowd, &tuning));
        overtime.note_queue(500_000, &tuning);
        assert!(!overtime.is_over(500_020, 500_020, Backlog::default(), &tuning), "as with a slow disk");

        (0..1_000).for_each(|_| overtime.note_meter(500_020));
        overtime.note_waste(3_048);
        assert!(!overtime.is_over(500_040, 500_040, crowd, &tuning));
        overtime.note_waste(1);
        assert!(overtime.is_over(500_060, 500_060, crowd, &tuning));
    }

    #[test]
    fn a_few_meters_that_lie_about_their_times_gain_little() {
        let coming = |now| match now {
            0 => (99_000, 0),
            CUTOFF_MS => (100, u64::MAX),
            _ => (0, 0),
        };
        assert!(shuts_after_ms(coming) < 500);
    }

    #[test]
    fn a_tenth_of_all_meters_cannot_hold_the_door_past_26_seconds() {
        let ms = shuts_after_ms(|now| (if now >= CUTOFF_MS { 7 } else { 0 }, u64::MAX));
        assert!((20_000..=26_000).contains(&ms), "{ms}");
    }
}
