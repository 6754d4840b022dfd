//! How long the door stays open after the cutoff.
//!
//! Reports sent just before the cutoff are still on their way at it, and for many seconds if links are full. So:
//!
//! 1. The door stays open while the node's own work keeps readings waiting.
//! 2. Otherwise it shuts at the first lull,
//! 3. or at a limit, which grows with the meters that have come since the cutoff.

use super::JOB_REPORTS;
use super::inflow::Inflow;
use crate::Tuning;
use gridsum_protocol::UnixMs;

pub(crate) struct Overtime {
    pub inflow: Inflow,
    /// When the cutoff was, and how many meters had been heard from by then.
    cutoff: Option<(UnixMs, usize)>,
    /// How many meters honest peers are known to have heard from.
    witnessed: usize,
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

impl Overtime {
    pub fn new(meters: usize) -> Self {
        Self { inflow: Inflow::new(meters), cutoff: None, witnessed: 0, queued_until: 0, wasted: 0 }
    }

    /// Notes how far honest peers have got. A full link is shared unevenly, and the node that gets least must not be
    /// the first to give up: it would then fetch all that it lacks, and starve the others.
    pub fn note_witnessed(&mut self, meters: usize) {
        self.witnessed = self.witnessed.max(meters);
    }

    /// Notes that uploads are being kept waiting.
    pub fn note_queue(&mut self, now: UnixMs, tuning: &Tuning) {
        self.inflow.note_queue(now);
        self.queued_until = now + tuning.lull_ms;
    }

    /// Notes signature checks that brought nothing new.
    pub fn note_waste(&mut self, checks: usize) {
        self.wasted += if self.cutoff.is_some() { checks } else { 0 };
    }

    /// Whether to shut the door, now that the cutoff is `overtime_ms` ago.
    pub fn is_over(&mut self, now: UnixMs, overtime_ms: u64, backlog: Backlog, tuning: &Tuning) -> bool {
        let heard = self.inflow.heard();
        let (cutoff, heard_by_cutoff) = *self.cutoff.get_or_insert((now, heard));

        // A flood of junk is no excuse for a queue.
        let is_junk = self.wasted > heard - heard_by_cutoff + JOB_REPORTS;
        let is_working = (backlog.unchecked >= JOB_REPORTS || now < self.queued_until) && !is_junk;

        // Any other backlog holds the door at no cost, since the lane could not end yet anyway.
        let is_idle = backlog.unchecked + backlog.unjudged < JOB_REPORTS;
        let is_lull = is_idle && now >= cutoff.max(self.inflow.quiet_from()) + tuning.lull_ms;

        // Without a limit, hacked meters could hold up the totals for ever. With a fixed one, a full link would
        // make on-time readings late.
        let late_share = self.inflow.share(heard.max(self.witnessed) - heard_by_cutoff);
        let limit_ms = tuning.overtime_ms + (tuning.earned_overtime_ms as f64 * earnings(late_share)) as u64;

        !is_working && (is_lull || overtime_ms >= limit_ms)
    }
}

/// Past half of all meters the deadline is lost anyway, and only the readings are left to save.
fn earnings(share: f64) -> f64 {
    share + 4.0 * (share - 0.5).max(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::door::inflow::LAG_MS_MAX;
    use gridsum_protocol::upload::UPLOAD_S_MAX;

    const CUTOFF_MS: u64 = 60_000;

    /// How long after the cutoff the door shuts, for 100,000 meters. `coming` says how many arrive at each
    /// multiple of 20 ms, and how long ago they were sent.
    fn shuts_after_ms(coming: impl Fn(UnixMs) -> (usize, u64)) -> u64 {
        let (mut overtime, mut waiting) = (Overtime::new(100_000), 0..100_000);
        let shut = (0..).step_by(20).find(|&now| {
            let (count, lag_ms) = coming(now);
            for _ in waiting.by_ref().take(count) {
                overtime.inflow.note_arrival(now, lag_ms);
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
            (0..10_000).for_each(|_| overtime.inflow.note_arrival(limit_ms, LAG_MS_MAX));
            overtime.note_witnessed(witnessed);
            assert!(!overtime.is_over(limit_ms, limit_ms - 20, Backlog::default(), &tuning));
            assert!(overtime.is_over(limit_ms, limit_ms, Backlog::default(), &tuning));
        }
    }

    #[test]
    fn copies_count_only_while_most_meters_have_come_through_peers() {
        let (mut overtime, tuning) = (Overtime::new(100_000), Tuning::default());
        (0..90_000).for_each(|_| overtime.inflow.note_arrival(0, 0));
        (0..10_000).for_each(|_| overtime.inflow.note_meter(0));
        assert!(!overtime.is_over(1_000, 0, Backlog::default(), &tuning));
        (0..100_000).for_each(|_| overtime.inflow.note_copy(1_200, u64::MAX));
        assert_eq!(overtime.inflow.behind_ms(1_200, 1_000), None);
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

        (0..1_000).for_each(|_| overtime.inflow.note_meter(500_020));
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
