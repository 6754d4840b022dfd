//! What a [`super::Relayed`] exchange does once operators say that they are [crowded](gridsum_protocol::crowding).
//!
//! If every meter then probed, waited and sent its last resort, none would get through. So it sends plain copies at random times,
//! and is then silent until after the cutoff. Any operator may lie, which these rules allow for:
//!
//! - It goes on until a quorum hold the report or have been sent it, so that liars cannot choose its only honest holder. It stops
//!   at `f + 1` holders only if a copy has met silence, since links may then be full.
//! - Whatever tags say, it asks `f + 1` operators by half of its time. Without the word of `f + 1`, so many must answer.
//! - Only the word of `f + 1` takes away its last resort.
//! - An operator that says something else is made a relay, once. If it lies, that costs only its own link.
//!
//! See `journal/crowding.md`.

use super::Direct;
use super::direct::VerifiedAnswer;
use super::turns::Turns;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::crowding::{CROWDED_BACKLOG_S, CROWDED_WAIT_MS};
use gridsum_protocol::{Operator, OperatorSet, Threshold};

/// What the operators have said about it.
#[derive(Default)]
pub(super) struct Crowding {
    /// The operators that have ever said the word, and those that have last said something else.
    saying: OperatorSet,
    denying: OperatorSet,
    /// Whether the last answer had the word. After the cutoff, only answers in turn count.
    pub is_last_said: bool,
    /// Whether it takes the word of `f + 1` to count at all, since a liar's would cost too much.
    pub is_wary: bool,
    /// The operators that have been asked to relay.
    pub relays: OperatorSet,
}

/// The requests that a meter among crowded operators has still to make before the cutoff.
pub(super) struct Owed {
    pub requests: usize,
    /// The next is for one of these.
    pub operators: OperatorSet,
    /// If not, they are probes.
    pub are_copies: bool,
}

impl Crowding {
    /// Takes an operator's answer. A tag without the word denies nothing, since it may be old.
    pub fn note(&mut self, operator: Operator, heard: &VerifiedAnswer, threshold: Threshold) {
        match *heard {
            VerifiedAnswer::Notice {
                notice: Notice::Pending | Notice::Missing,
                wait_ms: CROWDED_WAIT_MS,
            } => self.note_word(operator),
            VerifiedAnswer::Custody(backlogs_s) => threshold
                .operators()
                .filter(|it| backlogs_s[it.index()] == CROWDED_BACKLOG_S)
                .for_each(|it| self.note_word(it)),
            // Anyone can copy a note under any operator's token.
            VerifiedAnswer::Note => {}
            VerifiedAnswer::Notice { .. } | VerifiedAnswer::Verdicts => {
                self.denying.insert(operator);
                self.is_last_said = false;
            }
        }
    }

    fn note_word(&mut self, operator: Operator) {
        self.saying.insert(operator);
        self.denying.remove(operator);
        self.is_last_said = true;
    }

    /// Whether anyone has said the word.
    pub fn is_said(&self) -> bool {
        !self.saying.is_empty()
    }

    /// Whether an honest operator has.
    pub fn is_witnessed(&self, threshold: Threshold) -> bool {
        self.saying.len() >= threshold.witnesses()
    }

    /// Whether enough have said it to change what the meter sends. Once a quorum hold the report, more copies are no cure.
    pub fn is_believed(&self, threshold: Threshold, is_safe: bool) -> bool {
        self.is_witnessed(threshold) || (self.is_said() && !self.is_wary && !is_safe)
    }

    /// Whether operators say that it has ended. Before the cutoff that takes `f + 1`, or liars could set the whole fleet probing.
    pub fn is_over(&self, threshold: Threshold, is_past_cutoff: bool) -> bool {
        if is_past_cutoff { !self.is_last_said } else { self.denying.len() >= threshold.witnesses() }
    }

    /// Whether an operator says that it has room, and has not yet been asked to relay.
    pub fn has_room(&self, operator: Operator) -> bool {
        self.denying.contains(operator) && !self.relays.contains(operator)
    }
}

impl Owed {
    /// `asked` are the operators that count as asked.
    pub fn new(direct: &Direct, turns: &Turns, asked: OperatorSet, threshold: Threshold) -> Self {
        let (awaited, holders, copied) = (direct.awaited().0, direct.holders(), direct.copied.0);
        let unreached = awaited & !holders.0;
        let (operators, reached) = if holders.len() < threshold.witnesses() {
            (unreached, holders)
        } else if unreached & copied & !turns.heard().0 != 0 {
            (0, holders)
        } else {
            (unreached & !copied, OperatorSet(holders.0 | copied))
        };
        let copies = threshold.quorum().saturating_sub(reached.len());
        if copies > 0 && operators != 0 {
            return Self { requests: copies, operators: OperatorSet(operators), are_copies: true };
        }
        let operators = OperatorSet(awaited & !asked.0);
        let requests = threshold.witnesses().saturating_sub(asked.len()).min(operators.len());
        Self { requests, operators, are_copies: false }
    }
}
