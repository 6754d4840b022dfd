//! Gives each peer one wrong try at each meter's short ticket, in an interval that has no round to count them.

use gridsum_protocol::ticket::ShortTicket;
use gridsum_protocol::{MeterId, Operator, ReportId};
use std::collections::BTreeMap;

/// Once a peer has been wrong about this many meters, nothing more that it forwards is kept. That bounds the memory without
/// a roster. A forward is only a short cut: the round fetches what it was not sent.
const METERS_MAX: usize = 1024;

/// Each peer's wrong try for each meter.
#[derive(Default)]
pub(super) struct Guesses(BTreeMap<Operator, BTreeMap<MeterId, Guess>>);

type Guess = (ReportId, ShortTicket);

impl Guesses {
    /// Whether a peer may make this try, which is noted if it is wrong. The same try is allowed again, since it may be
    /// right under terms that are not known yet.
    pub fn allow(&mut self, peer: Operator, meter: MeterId, guess: Guess, is_wrong: bool) -> bool {
        let wrong = self.0.entry(peer).or_default();
        if let Some(earlier) = wrong.get(&meter) {
            return *earlier == guess;
        }
        let has_room = wrong.len() < METERS_MAX;
        if is_wrong && has_room {
            wrong.insert(meter, guess);
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_is_wrong_about_ever_more_meters_is_shut_out_and_no_other_is() {
        let (mut guesses, guess) = (Guesses::default(), Guess::default());
        let allowed = (0..5_000).filter(|&meter| guesses.allow(Operator(2), meter, guess, true)).count();
        assert_eq!(allowed, METERS_MAX);
        assert_eq!([2, 3].map(|peer| guesses.allow(Operator(peer), 9_999, guess, false)), [false, true]);
        assert!(guesses.allow(Operator(2), 0, guess, false), "its first try has come right under new terms");
    }
}
