//! What a worker does in an interval in which it may have forgotten acks or votes: it follows, and never leads.
//!
//! It adds its seal or its vote only to those of `f + 1` other honest operators. Any quorum that its forgotten words were
//! part of has `f` of the `2f` others, and so one of those. To count them, it assumes that no other honest operator has
//! booted in this interval. Every peer that says it has is then a liar, and leaves one liar fewer among the rest.
//!
//! If more than `f` peers say so, the assumption is false, and the rest are too few to follow. It then acts freely, as all
//! must after a blackout.

use super::Unwitnessed;
use crate::{Context, Lanes};
use gridsum_protocol::{Operator, OperatorSet};

/// How a worker may vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Voice {
    Free,
    /// It sends no vote, and takes none from this peer. So its own only ever completes a certificate with `2f` others'.
    Seconding(Operator),
}

#[derive(Clone, Copy)]
pub(super) struct Restraint {
    unwitnessed: Unwitnessed,
    /// The peers that have said that they may have forgotten too.
    booted: OperatorSet,
}

impl Restraint {
    pub fn new(unwitnessed: Unwitnessed, booted: OperatorSet, cx: &Context) -> Self {
        let unwitnessed =
            if booted.len() <= cx.threshold.faults() { unwitnessed } else { Unwitnessed::Nothing };
        Self { unwitnessed, booted }
    }

    /// Whether it has yet to do something that it must not do by itself.
    pub fn binds(self, has_sealed: bool) -> bool {
        match self.unwitnessed {
            Unwitnessed::Nothing => false,
            Unwitnessed::Acks | Unwitnessed::AcksAndSeal => !has_sealed,
            Unwitnessed::Votes | Unwitnessed::Everything => true,
        }
    }

    /// Liars may hold a seal that it has forgotten, and that would not reach what it acked now.
    pub fn may_ack(self) -> bool {
        !matches!(self.unwitnessed, Unwitnessed::AcksAndSeal | Unwitnessed::Everything)
    }

    /// Whether a seal made now would reach every saved report that it may have acked.
    pub fn may_seal(self, lanes: &Lanes, cx: &Context) -> bool {
        let covered = cx.others().filter(|&peer| !self.booted.contains(peer) && lanes.covers_seal_of(peer));
        !self.binds(false) || covered.count() + self.booted.len() >= cx.threshold.quorum()
    }

    /// `None` if it must be silent.
    pub fn voice(self) -> Option<Voice> {
        match self.unwitnessed {
            Unwitnessed::Votes | Unwitnessed::Everything => self.booted.iter().next().map(Voice::Seconding),
            _ => Some(Voice::Free),
        }
    }
}
