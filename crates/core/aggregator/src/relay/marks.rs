//! What a worker remembers of each meter in one interval, so that neither meters nor relays can make work without end.

use super::FOLLOW_UP;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::{Operator, UnixMs};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

/// A worker relays for one meter once in this many seconds, on average. That is also how long it keeps a request, so a
/// hacked meter can have at most two in its memory, besides the one that brought its report. An honest meter tries all other
/// operators before it comes back to this one.
const RELAY_SPACING_S: u32 = FOLLOW_UP.as_secs() as u32;
/// How many extra requests are relayed at once, for a meter that has rebooted or lost its receipt.
const RELAY_BURST: u32 = 1;
/// The bit of a mark which says that a peer has forwarded the meter's report. Operators are numbered from 1, so it is
/// no operator's bit.
const FORWARDED: u32 = 1;
/// The bit which says that a report of the meter is certified. No committee has an operator with its number.
const CERTIFIED: u32 = 1 << 15;
/// The bit which says that the meter has asked this relay for a note.
const NOTED: u32 = 1 << 14;
/// Shifted by an operator's number, the bit which says that its relay has shown a wrong short ticket for the meter.
const GUESSED: u32 = 1 << 16;

/// The threads that read the network share it.
pub struct RelayMarks {
    /// For each slot, a bit mask. Bit `i` says that operator `i`'s relay has asked about the meter. [`FORWARDED`],
    /// [`NOTED`], [`CERTIFIED`] and [`GUESSED`] are the other bits.
    marks: Vec<AtomicU32>,
    /// For each slot, the state of the meter's rate limit. The low 32 bits are the counter of its last relayed request.
    /// The high 32 bits are a time in seconds, which each relayed request moves on by [`RELAY_SPACING_S`].
    accounts: Vec<AtomicU64>,
    /// How many marks have [`NOTED`].
    noted: AtomicU64,
    is_crowded: AtomicBool,
}

impl RelayMarks {
    /// For a round with this many slots.
    pub fn new(meters: usize) -> Self {
        Self {
            marks: (0..meters).map(|_| AtomicU32::default()).collect(),
            accounts: (0..meters).map(|_| AtomicU64::default()).collect(),
            noted: AtomicU64::default(),
            is_crowded: AtomicBool::default(),
        }
    }

    /// Whether a meter's request may be relayed, which makes work for all operators. If so, it is counted against the
    /// meter's rate limit.
    ///
    /// Anyone who has seen a request can send it again. So one whose counter is not new is refused, and is not counted.
    pub fn may_relay(&self, slot: Slot, counter: u32, now: UnixMs) -> bool {
        let now_s = (now / 1000) as u32;
        let charge = |account: u64| {
            let paid_s = ((account >> u32::BITS) as u32).max(now_s);
            let next = u64::from(paid_s.saturating_add(RELAY_SPACING_S)) << u32::BITS | u64::from(counter);
            (counter > account as u32 && paid_s - now_s <= RELAY_BURST * RELAY_SPACING_S).then_some(next)
        };
        self.accounts[slot as usize].fetch_update(Relaxed, Relaxed, charge).is_ok()
    }

    /// Brings what [`Self::may_relay`] needs of these meters into the processor's cache.
    pub fn prefetch_accounts(&self, slots: &[Slot]) {
        std::hint::black_box(
            slots.iter().fold(0, |all, &slot| all | self.accounts[slot as usize].load(Relaxed)),
        );
    }

    /// Notes a relay's question, and returns whether it is that relay's first about the meter.
    ///
    /// Only a first question is kept until the verdict is known. The round keeps only a few waiting questions for each
    /// meter, so a lying relay could otherwise push out an honest one's by asking again and again.
    pub fn note_question(&self, slot: Slot, relay: Operator) -> bool {
        let bit = 1 << relay.0;
        self.marks[slot as usize].fetch_or(bit, Relaxed) & bit == 0
    }

    /// Notes that a peer has forwarded a meter's report to this worker, and so presumably to all. Returns whether it is
    /// the first peer to do so.
    pub fn note_forwarded(&self, slot: Slot) -> bool {
        self.marks[slot as usize].fetch_or(FORWARDED, Relaxed) & FORWARDED == 0
    }

    /// Whether any peer has.
    pub fn was_forwarded(&self, slot: Slot) -> bool {
        self.marks[slot as usize].load(Relaxed) & FORWARDED != 0
    }

    /// Notes that a relay has used up its one wrong try at a meter's short ticket. That is no sign of a lie, since an honest
    /// relay cannot check what it passes on.
    pub fn note_guess(&self, slot: Slot, relay: Operator) {
        self.marks[slot as usize].fetch_or(GUESSED << relay.0, Relaxed);
    }

    /// Whether that relay's short tickets for the meter are to be ignored.
    pub fn has_guessed(&self, slot: Slot, relay: Operator) -> bool {
        self.marks[slot as usize].load(Relaxed) & GUESSED << relay.0 != 0
    }

    /// Notes that a meter has asked for a note, and so will come back for its receipt.
    pub fn note_wants_note(&self, slot: Slot) {
        let is_new = self.marks[slot as usize].fetch_or(NOTED, Relaxed) & NOTED == 0;
        self.noted.fetch_add(is_new.into(), Relaxed);
    }

    /// How many meters have.
    pub fn noted(&self) -> u64 {
        self.noted.load(Relaxed)
    }

    pub(super) fn note_crowded(&self, is_crowded: bool) {
        self.is_crowded.store(is_crowded, Relaxed);
    }

    /// Whether the round is [crowded](gridsum_protocol::crowding), or was at its cutoff.
    pub fn is_crowded(&self) -> bool {
        self.is_crowded.load(Relaxed)
    }

    /// Notes that a report of the meter is certified.
    pub fn note_certified(&self, slot: Slot) {
        self.marks[slot as usize].fetch_or(CERTIFIED, Relaxed);
    }

    /// Whether one is.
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
