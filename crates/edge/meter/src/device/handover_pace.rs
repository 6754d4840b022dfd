//! How long a meter waits for a handover's source, and whether it goes on asking.
//!
//! A slow link and a liar that answers slowly look alike. So no limit is fixed, and none grows for as few sources as
//! may be lying: it takes `f + 1` turns that fail alike, or several slow answers in a row.

use super::handover_offers::Sources;

/// CoAP's `ACK_TIMEOUT`, which is the shortest wait for an answer.
const TIMEOUT_MS: u64 = 2_000;
/// The shortest on a link that may be full. A request that is repeated too soon there costs 2 kB.
const PATIENT_TIMEOUT_MS: u64 = 16_000;
/// How often silence doubles it. Three tries then outlast a round trip of 48 s.
const TIMEOUT_DOUBLINGS_MAX: usize = 3;
/// A turn lasts this many timeouts. That is ten round trips or more, and the usual handover takes nine at most.
const TURN_TIMEOUTS: u64 = 5;
/// How often unfinished handovers double it. It then has room for 256 pieces.
const TURN_DOUBLINGS_MAX: usize = 5;
const ROUND_TRIP_MS_MAX: u64 = 30_000;

/// How a source's turn ended, unless it was with a lie or a whole handover.
#[derive(Clone, Copy)]
pub(super) enum Ending {
    /// It knows of no handover.
    Denied,
    /// It never answered, or it stopped. In that case the turn is [`Self::Unfinished`] too.
    Silent,
    /// It has a handover, but did not send it all in time.
    Unfinished,
}

/// How many turns have ended in each way.
#[derive(Default, PartialEq)]
struct Endings {
    denied: usize,
    silent: usize,
    unfinished: usize,
}

#[derive(Default)]
pub(super) struct HandoverPace {
    /// Whether the link is being spared.
    pub is_patient: bool,
    /// How long the last sources took over their first answers. They are more than can be lying operators.
    round_trips_ms: [u64; 4],
    /// Since the meter began to ask.
    search: Endings,
    /// Since it last began to ask every source once.
    round: Endings,
    has_begun_again: bool,
}

impl HandoverPace {
    /// How long to wait for an answer. `witnesses` is `f + 1`.
    pub fn timeout_ms(&self, witnesses: usize) -> u64 {
        let round_trip_ms = self.round_trips_ms.into_iter().min().unwrap_or(0);
        let usual_ms = TIMEOUT_MS << (self.search.silent / witnesses).min(TIMEOUT_DOUBLINGS_MAX);
        (if self.is_patient { PATIENT_TIMEOUT_MS } else { usual_ms }).max(2 * round_trip_ms)
    }

    /// How long a source has to send the whole handover.
    pub fn turn_ms(&self, witnesses: usize) -> u64 {
        let doublings = (self.search.unfinished / witnesses).min(TURN_DOUBLINGS_MAX);
        (TURN_TIMEOUTS * self.timeout_ms(witnesses)) << doublings
    }

    pub fn note_round_trip(&mut self, took_ms: u64) {
        self.round_trips_ms.rotate_right(1);
        self.round_trips_ms[0] = took_ms.min(ROUND_TRIP_MS_MAX);
    }

    pub fn note(&mut self, ending: Ending) {
        for endings in [&mut self.search, &mut self.round] {
            let count = match ending {
                Ending::Denied => &mut endings.denied,
                Ending::Silent => &mut endings.silent,
                Ending::Unfinished => &mut endings.unfinished,
            };
            *count = count.saturating_add(1);
        }
    }

    /// Notes that a report has been answered. The silences so far were then an outage, and must not lengthen a liar's
    /// turn. But if the link is too slow for every source, they are still needed.
    pub fn note_link_is_up(&mut self, witnesses: usize) {
        if self.search.unfinished < witnesses {
            self.search.silent = 0;
        }
    }

    /// Whether the search is to go back to the gateways: once, if they and an operator have been silent, and nobody else has
    /// been heard. A forger of refusals could otherwise keep the last operators from their turns.
    pub fn begins_again(&mut self, gateways: usize) -> bool {
        let is_unheard = self.search.denied + self.search.unfinished == 0 && self.search.silent > gateways;
        is_unheard && !core::mem::replace(&mut self.has_begun_again, true)
    }

    /// Whether more turns have failed than lying or departed sources explain. The link is then down, slow or full.
    pub fn has_failed_widely(&self, Sources { gateways, witnesses, .. }: Sources) -> bool {
        self.search.unfinished >= gateways + witnesses || self.search.silent >= gateways + 2 * witnesses
    }

    /// Whether a turn has ended since the last [`Self::end_round`].
    pub fn is_in_round(&self) -> bool {
        self.round != Endings::default()
    }

    /// Whether those that have denied a handover in this round could all be lying.
    pub fn are_denials_few(&self, sources: Sources) -> bool {
        self.round.denied < sources.gateways + sources.witnesses
    }

    /// Ends a round, and returns whether every source is to be asked again: if one was silent or did not finish,
    /// and those that deny a handover could all be lying. That ends once the longest limits have been tried.
    pub fn end_round(&mut self, sources: Sources) -> bool {
        let (are_denials_few, witnesses) = (self.are_denials_few(sources), sources.witnesses);
        let (round, search) = (core::mem::take(&mut self.round), &self.search);
        let is_unheard =
            round.silent > 0 && are_denials_few && search.silent / witnesses <= TIMEOUT_DOUBLINGS_MAX;
        let is_unfinished =
            round.unfinished > 0 && are_denials_few && search.unfinished / witnesses <= TURN_DOUBLINGS_MAX;
        if !is_unheard && !is_unfinished {
            self.end_search();
        }
        is_unheard || is_unfinished
    }

    /// Forgets all but the round trips.
    pub fn end_search(&mut self) {
        (self.search, self.round, self.has_begun_again) = Default::default();
    }
}
