//! Bounds the connections that have yet to show a token, and the handshakes that they cost.
//!
//! Addresses from which a token has been shown are screened apart from strangers, one class for each token, so a flood
//! delays no gateway that has been here before. One that has not must get its first request through among the flood.
//! Newcomers therefore push out the oldest on probation, and are not turned away by them: a flood has to keep up the
//! full rate, and cannot simply sit in the places.

use super::turns::Turns;
use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// How many strangers may arrive in one period. As many may be on probation, so each has about a period to show a token.
const STRANGERS_MAX: usize = 2048;
const PERIOD: Duration = Duration::from_secs(1);
/// How many connections that show no token one address may open in a period.
const PER_ADDRESS_MAX: usize = 128;
/// Strangers may have at most one of the process's open files in this many.
const FILE_SHARES: u64 = 8;

pub(super) struct Screen {
    strangers: Class,
    /// By the number of the token.
    familiar: HashMap<u64, Class>,
    token_by_address: HashMap<u64, u64>,
}

struct Class {
    places: usize,
    /// Cancelling one of these closes its connection, unless that has shown a token since.
    on_probation: VecDeque<CancellationToken>,
    /// The arrivals of this period that have shown no token, by address and in all.
    period_start: Instant,
    arrivals: HashMap<u64, usize>,
    arrivals_total: usize,
    /// A token's addresses, oldest first.
    addresses: VecDeque<u64>,
    turns: Turns,
}

impl Screen {
    pub fn new(files_max: u64) -> Self {
        let places = (files_max / FILE_SHARES).clamp(1, STRANGERS_MAX as u64) as usize;
        Self { strangers: Class::new(places), familiar: HashMap::new(), token_by_address: HashMap::new() }
    }

    /// Puts a new connection on probation, unless too many have come. It is to be closed if the result is cancelled.
    pub fn admit(&mut self, address: u64, now: Instant) -> Option<CancellationToken> {
        let class = self.class_of(address);
        if now.duration_since(class.period_start) >= PERIOD {
            (class.period_start, class.arrivals_total) = (now, 0);
            class.arrivals.clear();
        }
        if class.arrivals_total >= class.places || class.arrivals.get(&address) >= Some(&PER_ADDRESS_MAX) {
            return None;
        }
        class.arrivals_total += 1;
        *class.arrivals.entry(address).or_default() += 1;
        if class.on_probation.len() >= class.places
            && let Some(oldest) = class.on_probation.pop_front()
        {
            oldest.cancel();
        }
        let eviction = CancellationToken::new();
        class.on_probation.push_back(eviction.clone());
        Some(eviction)
    }

    /// Notes that a connection has shown a token, whose holder may have this many connections.
    pub fn pass(&mut self, address: u64, token: u64, connections_max: usize) {
        let class = self.class_of(address);
        if let Some(arrivals) = class.arrivals.get_mut(&address).filter(|arrivals| **arrivals > 0) {
            *arrivals -= 1;
            class.arrivals_total -= 1;
        }
        // An address stays with the first token that was shown from it, so that it is in only one list.
        if self.token_by_address.contains_key(&address) {
            return;
        }
        let places = connections_max.min(self.strangers.places);
        let class = self.familiar.entry(token).or_insert_with(|| Class::new(places));
        class.addresses.push_back(address);
        self.token_by_address.insert(address, token);
        if class.addresses.len() > connections_max
            && let Some(oldest) = class.addresses.pop_front()
        {
            self.token_by_address.remove(&oldest);
        }
    }

    /// Makes strangers of the addresses of all other tokens.
    pub fn keep_only(&mut self, tokens: &HashSet<u64>) {
        self.familiar.retain(|token, _| tokens.contains(token));
        self.token_by_address.retain(|_, token| tokens.contains(token));
    }

    /// The addresses from which a token has been shown, oldest first.
    pub fn addresses(&self, token: u64) -> impl Iterator<Item = u64> {
        self.familiar.get(&token).into_iter().flat_map(|class| class.addresses.iter().copied())
    }

    /// The turns that a connection from this address takes while it is on probation.
    pub fn turns(&mut self, address: u64) -> Turns {
        self.class_of(address).turns.clone()
    }

    fn class_of(&mut self, address: u64) -> &mut Class {
        let token = self.token_by_address.get(&address);
        token.and_then(|token| self.familiar.get_mut(token)).unwrap_or(&mut self.strangers)
    }
}

impl Class {
    fn new(places: usize) -> Self {
        let (on_probation, arrivals, addresses, turns) = Default::default();
        Self {
            places,
            on_probation,
            period_start: Instant::now(),
            arrivals,
            arrivals_total: 0,
            addresses,
            turns,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_strangers_is_bounded_and_delays_no_address_that_has_shown_a_token() {
        let (mut screen, now) = (Screen::new(u64::MAX), Instant::now());
        screen.pass(7, 1, 64);
        let gateway = screen.admit(7, now).unwrap();
        let flood =
            |screen: &mut Screen, now| Vec::from_iter((100..10_000).filter_map(|it| screen.admit(it, now)));
        let first = flood(&mut screen, now);
        assert_eq!(first.len(), STRANGERS_MAX);
        assert!(screen.admit(7, now).is_some());

        assert_eq!(flood(&mut screen, now + PERIOD).len(), STRANGERS_MAX);
        assert!(first.iter().all(CancellationToken::is_cancelled) && !gateway.is_cancelled());
    }

    #[test]
    fn silent_strangers_cannot_keep_a_new_gateway_out_by_sitting_in_the_places() {
        let (mut screen, now) = (Screen::new(u64::MAX), Instant::now());
        let silent = Vec::from_iter((100..10_000).filter_map(|address| screen.admit(address, now)));
        assert!(screen.admit(7, now + PERIOD).is_some() && silent[0].is_cancelled());
    }

    #[test]
    fn only_connections_that_show_no_token_count_against_an_address() {
        let (mut screen, now) = (Screen::new(u64::MAX), Instant::now());
        assert_eq!((0..1000).filter_map(|_| screen.admit(5, now)).count(), PER_ADDRESS_MAX);
        for _ in 0..1000 {
            assert!(screen.admit(7, now).is_some());
            screen.pass(7, 1, 1000);
        }
    }
}
