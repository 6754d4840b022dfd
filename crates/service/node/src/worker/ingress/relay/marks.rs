//! What a worker remembers of each meter in one interval, so that neither meters nor relays can make work without end.

use crate::worker::ingress::responder::FOLLOW_UP;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::{Operator, UnixMs};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};

/// A worker relays for one meter once in this many seconds, which is as long as it keeps a request. So hacked meters hold
/// two requests each at most. An honest meter goes round all operators before it returns.
const RELAY_SPACING_S: u32 = FOLLOW_UP.as_secs() as u32;
/// It does so this many times more at once, for a meter that reboots or has lost its receipt.
const RELAY_BURST: u32 = 1;
/// The bit of a mark which says that a peer has forwarded the meter's report. Bit `i` stands for operator `i`.
const FORWARDED: u16 = 1;
/// The bit which says that a report of the meter is certified. No committee has an operator with its number.
const CERTIFIED: u16 = 1 << 15;

pub(crate) struct RelayMarks {
    /// By slot: which relays have asked about the meter.
    marks: Vec<AtomicU16>,
    /// By slot: the counter of the last request that was relayed, and above it the second by which all will be paid for.
    accounts: Vec<AtomicU64>,
}

impl RelayMarks {
    pub fn new(meters: usize) -> Self {
        Self {
            marks: (0..meters).map(|_| AtomicU16::default()).collect(),
            accounts: (0..meters).map(|_| AtomicU64::default()).collect(),
        }
    }

    /// Charges a meter for one relaying, if it can afford it. Each makes work for all operators.
    ///
    /// Anyone who has seen a request can send it again, so one whose counter is not new is refused, and costs nothing.
    pub fn may_relay(&self, slot: Slot, counter: u32, now: UnixMs) -> bool {
        let now_s = (now / 1000) as u32;
        let charge = |account: u64| {
            let paid_s = ((account >> u32::BITS) as u32).max(now_s);
            let next = u64::from(paid_s.saturating_add(RELAY_SPACING_S)) << u32::BITS | u64::from(counter);
            (counter > account as u32 && paid_s - now_s <= RELAY_BURST * RELAY_SPACING_S).then_some(next)
        };
        self.accounts[slot as usize].fetch_update(Relaxed, Relaxed, charge).is_ok()
    }

    /// Notes a relay's question, and returns whether it is that relay's first about the meter.
    ///
    /// Only a first question waits for the verdict. A meter has few places for those who wait, and a lying relay
    /// could otherwise push an honest one out of its place by asking again and again.
    pub fn note_question(&self, slot: Slot, relay: Operator) -> bool {
        let bit = 1 << relay.0;
        self.marks[slot as usize].fetch_or(bit, Relaxed) & bit == 0
    }

    /// Notes that a peer has forwarded a meter's report to this worker, and so presumably to all. Returns whether that is news.
    pub fn note_forwarded(&self, slot: Slot) -> bool {
        self.marks[slot as usize].fetch_or(FORWARDED, Relaxed) & FORWARDED == 0
    }

    pub fn was_forwarded(&self, slot: Slot) -> bool {
        self.marks[slot as usize].load(Relaxed) & FORWARDED != 0
    }

    pub fn note_certified(&self, slot: Slot) {
        self.marks[slot as usize].fetch_or(CERTIFIED, Relaxed);
    }

    pub fn is_certified(&self, slot: Slot) -> bool {
        self.marks[slot as usize].load(Relaxed) & CERTIFIED != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_meter_that_asks_without_end_is_relayed_twice_and_then_every_thirty_seconds() {
        let marks = RelayMarks::new(1);
        let served_s = (1_000..1_070).filter(|second| marks.may_relay(0, *second as u32, second * 1000));
        assert_eq!(Vec::from_iter(served_s), [1_000, 1_001, 1_030, 1_060]);
    }

    #[test]
    fn each_relay_has_one_first_question() {
        let marks = RelayMarks::new(1);
        let firsts = [1, 10, 1, 10].map(|relay| marks.note_question(0, Operator(relay)));
        assert_eq!((firsts, marks.was_forwarded(0)), ([true, true, false, false], false));
    }
}
