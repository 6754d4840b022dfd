//! How far away each peer is: the least time from one of this operator's batches to a status of that peer's which has it.
//!
//! That includes a sync at each end. Busy cores and full links lengthen most round trips, but not the least, since an
//! interval's first batches come before its burst has filled anything. A liar can change only its own.
//! An absence says nothing of distance, and nor does the catching up after it.

use crate::Uptime;
use gridsum_protocol::Operator;
use std::collections::{BTreeMap, VecDeque};

/// How long a batch waits for its echo. That is far longer than any round trip with which a link forms.
const ROUND_TRIP_MS_MAX: u64 = 10_000;
/// A peer that returns is timed again only after this long.
const CATCHING_UP_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct RoundTrips {
    /// How many batches this operator's lane has. Those that it had at first may be from before a restart, and are not timed.
    batches: Option<u32>,
    /// Each count that it has reached lately, and when.
    reached: VecDeque<(u32, Uptime)>,
    /// When it first said so.
    began_at: Option<Uptime>,
    peers: BTreeMap<Operator, Echoes>,
}

#[derive(Default)]
struct Echoes {
    heard_at: Option<Uptime>,
    /// Earlier batches are not timed.
    timed_from: Uptime,
    least_ms: Option<u64>,
}

impl RoundTrips {
    pub fn note_own(&mut self, batches: u32, now: Uptime) {
        self.began_at.get_or_insert(now);
        if self.batches.replace(batches).is_some_and(|before| before < batches) {
            self.reached.push_back((batches, now));
        }
        while self.reached.pop_front_if(|(_, at)| *at + ROUND_TRIP_MS_MAX < now).is_some() {}
    }

    /// Takes a peer's word that it has so many of this operator's batches. It was away if it had been silent for over `away_ms`.
    pub fn note_echo(&mut self, peer: Operator, batches: u32, heard_at: Uptime, away_ms: u64) {
        let echoes = self.peers.entry(peer).or_default();
        if echoes
            .heard_at
            .replace(heard_at)
            .or(self.began_at)
            .is_some_and(|before| before + away_ms < heard_at)
        {
            echoes.timed_from = heard_at + CATCHING_UP_MS;
        }
        if let Some(&(_, at)) =
            self.reached.iter().rfind(|(count, at)| *count <= batches && *at >= echoes.timed_from)
        {
            echoes.least_ms = Some((heard_at.max(at) - at).min(echoes.least_ms.unwrap_or(u64::MAX)));
        }
    }

    /// A peer that has not been timed is taken to be near, since a seal that comes too soon cannot be taken back.
    pub fn least_ms(&self, peer: Operator) -> u64 {
        self.peers.get(&peer).and_then(|it| it.least_ms).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: Operator = Operator(2);
    const AWAY_MS: u64 = 2_500;

    #[test]
    fn a_peer_is_as_far_as_its_quickest_answer_to_a_batch_that_is_new() {
        let mut trips = RoundTrips::default();
        trips.note_own(5, Uptime(0));
        trips.note_own(6, Uptime(1_000));
        trips.note_own(7, Uptime(2_000));
        for (batches, heard_at, least_ms) in
            [(5, 2_100, 0), (6, 2_200, 1_200), (7, 2_300, 300), (7, 4_000, 300)]
        {
            trips.note_echo(PEER, batches, Uptime(heard_at), AWAY_MS);
            assert_eq!(trips.least_ms(PEER), least_ms);
        }
        trips.note_own(7, Uptime(2_001 + ROUND_TRIP_MS_MAX));
        assert!(trips.reached.is_empty());
    }

    #[test]
    fn one_that_returns_is_timed_only_once_it_has_had_time_to_catch_up() {
        let mut trips = RoundTrips::default();
        let first_timed = (0..60).find(|&second| {
            let now = Uptime(1_000 * u64::from(second));
            trips.note_own(second, now);
            if second >= 5 {
                trips.note_echo(PEER, second - 4, now, AWAY_MS);
            }
            trips.least_ms(PEER) > 0
        });
        assert_eq!((first_timed, trips.least_ms(PEER)), (Some(19), 4_000));
    }
}
