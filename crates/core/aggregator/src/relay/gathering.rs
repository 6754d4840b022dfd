//! Chooses which meters' requests are relayed together as a group.
//!
//! An operator signs a group once if all its verdicts are ready together, and otherwise once for each part that is.
//! Reports are verified in an order that depends on their meters' slots, so a group of any 16 meters would need several
//! signatures from each operator. Requests are therefore sorted by a [`GroupingKey`], and different keys are mixed only
//! when too few requests have come.

use super::RelayRequest;
use gridsum_protocol::Interval;
use std::collections::BTreeMap;

/// The longest that a request waits for others to fill its group. A group costs each operator a signature and its relay
/// six verifications, and each forward wakes several threads at each of six peers. At low rates that is more than the
/// reports themselves cost.
pub(super) const GATHER_MS: u64 = 100;
/// Full groups are sent before [`GATHER_MS`] is over once they hold this many requests, which fill a few forwards.
const GROUPED_REQUESTS_MIN: usize = 256;
/// If a key has filled this many groups in a period, its last requests have only just come, and will soon have a full group too.
const BUSY_GROUPS: usize = 2;

/// The requests that are in no group yet, by interval and key.
pub(super) struct Gathering<A> {
    requests: BTreeMap<(Interval, GroupingKey), Pile<A>>,
    /// The monotonic time of the last call to [`Self::take_due`], divided by [`GATHER_MS`].
    period: u64,
}

struct Pile<A> {
    requests: Vec<RelayRequest<A>>,
    /// How many have come in this period of [`GATHER_MS`].
    added: usize,
}

/// Requests with the same key will have their verdicts at about the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupingKey {
    /// Whether the report is new to this worker. One that is not was sent earlier, and so is further on in every
    /// operator's queue.
    pub is_new: bool,
    /// The meter's [`crate::Seat::line`].
    pub line: u8,
}

impl<A> Gathering<A> {
    pub fn new() -> Self {
        Self { requests: BTreeMap::new(), period: 0 }
    }

    pub fn add(&mut self, request: RelayRequest<A>) {
        let empty = || Pile { requests: Vec::new(), added: 0 };
        let pile = self.requests.entry((request.interval, request.kind)).or_insert_with(empty);
        pile.requests.push(request);
        pile.added += 1;
    }

    /// Removes and returns the requests that are to be forwarded now, by interval. The caller makes a group of each `size`
    /// in a row.
    ///
    /// Full groups come first. Once in every [`GATHER_MS`] the remaining requests follow with their keys mixed, but for busy keys'.
    pub fn take_due(
        &mut self,
        now_ms: u64,
        size: impl Fn(Interval) -> usize,
    ) -> BTreeMap<Interval, Vec<RelayRequest<A>>> {
        let is_new_period = now_ms / GATHER_MS != self.period;
        self.period = now_ms / GATHER_MS;
        let in_full_groups = |interval, count: usize| count - count % size(interval);
        let grouped: usize =
            self.requests.iter().map(|(key, pile)| in_full_groups(key.0, pile.requests.len())).sum();
        let mut due = BTreeMap::<_, Vec<_>>::new();
        if is_new_period || grouped >= GROUPED_REQUESTS_MIN {
            for ((interval, _), Pile { requests, .. }) in &mut self.requests {
                due.entry(*interval)
                    .or_default()
                    .extend(requests.drain(..in_full_groups(*interval, requests.len())));
            }
        }
        if is_new_period {
            self.requests.retain(|&(interval, _), Pile { requests, added }| {
                if std::mem::take(added) < BUSY_GROUPS * size(interval) {
                    due.entry(interval).or_default().append(requests);
                }
                !requests.is_empty()
            });
        }
        due
    }
}
