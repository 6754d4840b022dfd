//! How many rounds a worker keeps open. Each takes a thread, files and memory, and a committee's notice may be any length.
//!
//! An interval that must wait for a place loses nothing: its reports wait on the disk, as they do beyond the horizon.
//! The oldest intervals go first, so all operators work on the same ones.

use gridsum_protocol::Interval;
use gridsum_protocol::committee::OPEN_INTERVALS_MAX;
use std::collections::BTreeSet;

/// The most rounds of unpublished intervals. As many again may stay for published ones.
const ROUNDS_MAX: usize = OPEN_INTERVALS_MAX as usize;

/// The first unpublished interval that gets no round yet. `fresh` is in order, and `begun` have a round or a log.
pub(super) fn first_without_place(
    fresh: impl Iterator<Item = Interval>,
    begun: impl Iterator<Item = Interval>,
) -> Interval {
    let wanted = BTreeSet::from_iter(fresh.take(ROUNDS_MAX + 1).chain(begun));
    wanted.into_iter().nth(ROUNDS_MAX).unwrap_or(Interval::MAX)
}

/// Whether a published interval's log may be replayed beside so many open rounds.
pub(super) fn has_place_for_published(open: usize) -> bool {
    open < 2 * ROUNDS_MAX
}

/// The newest of these published rounds, which are in order, that must go as soon as its list is on disk.
pub(super) fn last_surplus(published: impl DoubleEndedIterator<Item = Interval>) -> Option<Interval> {
    published.rev().nth(ROUNDS_MAX)
}
