//! Finds out in one go that no operator can be heard, as where only a gateway can be reached.
//!
//! A gateway's offer stands alone only once every operator has had the chance to contradict it. One by one, their silences
//! outlast a cutoff. So while a reading waits, each operator's turn begins with a short question to all of them. Any answer
//! ends the roll call, and each then has its turn as ever.

use super::handover_offers::Sources;
use crate::exchange::Token;
use gridsum_protocol::Operator;

/// It lasts from a gateway's offer to the end of that round.
pub(super) struct HandoverRollCall {
    pub token: Token,
    /// How many operators this turn has yet to ask, if it asks them all.
    unasked: Option<u8>,
    /// How many such turns have run their full time.
    silent_turns: u8,
}

impl HandoverRollCall {
    pub fn new(token: Token) -> Self {
        Self { token, unasked: None, silent_turns: 0 }
    }

    pub fn begin_turn(&mut self, asks_all: bool, sources: Sources) {
        self.unasked = asks_all.then_some((sources.all - sources.gateways) as u8);
    }

    pub fn next_to_ask(&mut self) -> Option<Operator> {
        let operator = self.unasked.filter(|&it| it > 0)?;
        self.unasked = Some(operator - 1);
        Some(Operator(operator))
    }

    pub fn note_silent_turn(&mut self) {
        self.silent_turns += u8::from(self.unasked.take() == Some(0));
    }

    /// Whether the remaining operators need no turns. In `f + 2` turns each has had more tries, and longer to answer the
    /// first, than its own turn would give it.
    pub fn has_found_nobody(&self, sources: Sources) -> bool {
        usize::from(self.silent_turns) > sources.witnesses
    }
}
