//! How many rounds a worker keeps open. Each takes a thread, files and memory, and a committee's notice may be any length.
//!
//! An interval that must wait for a place loses nothing: its reports wait on the disk, as they do beyond the horizon.
//! The oldest intervals go first, so all operators work on the same ones.

use gridsum_protocol::Interval;
use gridsum_protocol::committee::{OPEN_INTERVALS_MAX, Terms};
use gridsum_protocol::schedule::intervals_in;
use std::collections::BTreeSet;

/// The most rounds of unpublished intervals. As many again may stay for published ones.
const ROUNDS_MAX: usize = OPEN_INTERVALS_MAX as usize;
/// Machines are sized for so many rounds, whatever their number of meters.
const ROUNDS_USUAL: u64 = 12;
/// What those hold on the smallest machine, which serves two million meters.
const OPEN_READINGS_MAX: u64 = ROUNDS_USUAL * 2_000_000;

/// How many unpublished intervals get a round, at a worker with so many meters.
///
/// Short intervals have a notice of many, and each round takes no less memory. So beyond one for each quarter hour of the
/// notice, rounds open only as far as the meters are few.
pub(crate) fn places(terms: &Terms, meters: usize) -> u64 {
    let (schedule, notice) = (terms.schedule, terms.notice_intervals);
    let affordable = (OPEN_READINGS_MAX / meters.max(1) as u64)
        .max(notice / intervals_in(1, schedule.interval_ms))
        .max(ROUNDS_USUAL.saturating_add(schedule.cutoff_ms / schedule.interval_ms));
    affordable.min(OPEN_INTERVALS_MAX)
}

/// How many of those places an outage fills. Without a quorum to abstain, no round opens beyond the notice.
pub(crate) fn rounds_max(terms: &Terms, meters: usize) -> u64 {
    places(terms, meters).min(terms.notice_intervals)
}

/// The first unpublished interval that gets no round yet. `fresh` is in order, and `begun` have a round or a log.
pub(crate) fn first_without_place(
    fresh: impl Iterator<Item = Interval>,
    begun: impl Iterator<Item = Interval>,
    places: usize,
) -> Interval {
    let wanted = BTreeSet::from_iter(fresh.take(places + 1).chain(begun));
    wanted.into_iter().nth(places).unwrap_or(Interval::MAX)
}

/// Whether a published interval's log may be replayed beside so many open rounds.
pub(crate) fn has_place_for_published(open: usize) -> bool {
    open < 2 * ROUNDS_MAX
}

/// The newest of these published rounds, which are in order, that must go as soon as its list is on disk.
pub(crate) fn last_surplus(published: impl DoubleEndedIterator<Item = Interval>) -> Option<Interval> {
    published.rev().nth(ROUNDS_MAX)
}

#[cfg(test)]
mod tests {
    use gridsum_protocol::rehearsal::Rehearsal;
    use gridsum_protocol::schedule::Schedule;
    use gridsum_protocol::{Hash, Threshold};

    #[test]
    fn three_hours_of_short_intervals_take_no_more_memory_than_twelve_rounds_of_two_million() {
        let (threshold, addresses) = (Threshold::new(4).unwrap(), |_, _| Default::default());
        let mut terms = Rehearsal::new(threshold, 1, Hash::default(), addresses, &mut rand::rng()).terms;
        for (minutes, cutoff_s, notice, meters, rounds) in [
            (1, 20, 180, 2_400_000, 12),
            (1, 20, 180, 1_000_000, 24),
            (1, 20, 180, 1_000, 64),
            (1, 1200, 180, 2_400_000, 32),
            (5, 60, 36, 5_000_000, 12),
            (5, 60, 36, 1_000, 36),
            (15, 60, 12, 1_000, 12),
            (15, 60, 40, 5_000_000, 40),
        ] {
            terms.schedule = Schedule::new(0, minutes * 60_000, cutoff_s * 1000);
            terms.notice_intervals = notice;
            assert_eq!(super::rounds_max(&terms, meters), rounds, "{minutes} minutes, {meters} meters");
        }
    }
}
