//! How far away each peer is: the least time from one of this operator's batches to a status of that peer's which has it.
//!
//! That includes a sync at each end. Busy cores and full links lengthen most round trips, but not the least, since an
//! interval's first batches come before its burst has filled anything. A liar can change only its own.

use crate::Uptime;
use crate::params::{LAG_MS_MAX, ROUND_TRIPS_TO_CLOSE};
use gridsum_protocol::Operator;
use std::collections::{BTreeMap, VecDeque};

/// Longer ones need not be told apart.
const ROUND_TRIP_MS_MAX: u64 = LAG_MS_MAX / ROUND_TRIPS_TO_CLOSE;

#[derive(Default)]
pub(super) struct RoundTrips {
    /// How many batches this operator's lane has. Those that it had at first may be from before a restart, and are not timed.
    batches: Option<u32>,
    /// Each count that it has reached lately, and when.
    reached: VecDeque<(u32, Uptime)>,
    first_reached_at: Option<Uptime>,
    least_ms: BTreeMap<Operator, u64>,
}

impl RoundTrips {
    pub fn note_own(&mut self, batches: u32, now: Uptime) {
        if self.batches.replace(batches).is_some_and(|before| before < batches) {
            self.reached.push_back((batches, now));
            self.first_reached_at.get_or_insert(now);
        }
        while self.reached.pop_front_if(|(_, at)| *at + ROUND_TRIP_MS_MAX < now).is_some() {}
    }

    /// Takes a peer's word that it has so many of this operator's batches.
    pub fn note_echo(&mut self, peer: Operator, batches: u32, heard_at: Uptime) {
        if let Some(&(_, at)) = self.reached.iter().rfind(|(count, _)| *count <= batches) {
            let least_ms = self.least_ms.entry(peer).or_insert(u64::MAX);
            *least_ms = (heard_at.max(at) - at).min(*least_ms);
        }
    }

    /// For a peer that has not answered yet, it is how long that has taken so far.
    pub fn least_ms(&self, peer: Operator, now: Uptime) -> u64 {
        self.least_ms.get(&peer).copied().or(self.first_reached_at.map(|at| now - at)).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_as_far_as_its_quickest_answer_to_a_batch_that_is_new() {
        let (mut trips, peer) = (RoundTrips::default(), Operator(2));
        trips.note_own(5, Uptime(0));
        trips.note_echo(peer, 5, Uptime(10));
        trips.note_own(6, Uptime(1_000));
        trips.note_echo(peer, 5, Uptime(1_010));
        assert_eq!(trips.least_ms(peer, Uptime(1_500)), 500);
        trips.note_own(7, Uptime(2_000));
        for (batches, heard_at, least_ms) in [(6, 2_200, 1_200), (7, 2_300, 300), (7, 5_000, 300)] {
            trips.note_echo(peer, batches, Uptime(heard_at));
            assert_eq!(trips.least_ms(peer, Uptime(heard_at)), least_ms);
        }
        trips.note_own(7, Uptime(2_001 + ROUND_TRIP_MS_MAX));
        assert!(trips.reached.is_empty());
    }
}
