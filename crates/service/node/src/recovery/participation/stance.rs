//! The part of the record that keeps a worker from both voting for a change and abstaining in one interval.
//!
//! `recovery::stance` has the rules.

use super::Participation;
use crate::storage::StoreError;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::Interval;

/// What an operator can do about changes in one interval. It never does both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stance {
    /// It proposes or approves a decision that adopts one.
    Votes,
    /// It signs that it has not, and never will.
    Abstains,
}

/// The stances that a worker may have taken. Each is taken in the order of intervals, so the last stands for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stances {
    voted_below: Interval,
    abstained_below: Interval,
}

impl Stances {
    /// Those of a program that noted none, and took part in no interval from `end` on.
    pub(super) fn unnoted_below(end: Interval) -> Self {
        Self { voted_below: end, abstained_below: 0 }
    }

    /// These and one more, unless the opposite one may have been taken in that interval.
    pub fn with(self, stance: Stance, interval: Interval) -> Option<Self> {
        let mut next = self;
        let (same, opposite) = match stance {
            Stance::Votes => (&mut next.voted_below, self.abstained_below),
            Stance::Abstains => (&mut next.abstained_below, self.voted_below),
        };
        *same = interval.saturating_add(1).max(*same);
        (interval >= opposite).then_some(next)
    }

    pub fn joined(self, other: Self) -> Self {
        Self {
            voted_below: self.voted_below.max(other.voted_below),
            abstained_below: self.abstained_below.max(other.abstained_below),
        }
    }
}

impl Participation {
    pub(crate) fn stances(&self) -> Stances {
        self.shared.known.lock().record.stances
    }

    pub(crate) async fn note_stances(&self, stances: Stances) -> Result<(), StoreError> {
        self.change(|it| it.record.stances = it.record.stances.joined(stances)).await
    }
}
