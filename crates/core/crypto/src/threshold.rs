//! Who is on the committee, and how many of them it takes.

use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use serde::{Deserialize, Serialize};

/// A member of the committee, counted from 1. The number is also where its share is evaluated.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Operator(pub u8);

impl Operator {
    /// The position of this operator in a list of all of them. There is no operator 0, and no list that long.
    pub fn index(self) -> usize {
        usize::from(self.0).wrapping_sub(1)
    }
}

impl fmt::Display for Operator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A set of operators: bit `i - 1` stands for operator `i`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct OperatorSet(pub u16);

impl OperatorSet {
    /// Adds an operator. A number that no committee can hold is ignored.
    pub fn insert(&mut self, operator: Operator) {
        self.0 |= Self::bit(operator);
    }

    /// Takes an operator out.
    pub fn remove(&mut self, operator: Operator) {
        self.0 &= !Self::bit(operator);
    }

    /// Whether the operator is in the set.
    pub fn contains(self, operator: Operator) -> bool {
        self.0 & Self::bit(operator) != 0
    }

    /// How many operators are in the set.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether the set is empty.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The members, in rising order.
    pub fn iter(self) -> impl Iterator<Item = Operator> + Clone {
        (1..=16).map(Operator).filter(move |&operator| self.contains(operator))
    }

    fn bit(operator: Operator) -> u16 {
        if operator.index() < 16 { 1 << operator.index() } else { 0 }
    }
}

impl FromIterator<Operator> for OperatorSet {
    fn from_iter<I: IntoIterator<Item = Operator>>(operators: I) -> Self {
        Self(operators.into_iter().fold(0, |bits, operator| bits | Self::bit(operator)))
    }
}

/// The size of a committee, `n = 3f + 1`, of which `f` may be faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Threshold {
    faults: u8,
}

/// A committee size that gridsum does not support.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a committee has 4, 7 or 10 operators, not {0}")]
pub struct ThresholdError(pub usize);

impl Threshold {
    /// Accepts 4, 7 and 10. Beyond that, the C(n, f) keys for each meter cost too much.
    pub fn new(size: usize) -> Result<Self, ThresholdError> {
        match size {
            4 | 7 | 10 => Ok(Self { faults: (size / 3) as u8 }),
            _ => Err(ThresholdError(size)),
        }
    }

    /// `n`: 7 in the reference deployment.
    pub fn size(self) -> usize {
        3 * self.faults() + 1
    }

    /// `f`: how many may lie, and the degree of the sharing.
    pub fn faults(self) -> usize {
        usize::from(self.faults)
    }

    /// `f + 1`: any this many include an honest operator, and this many shares open a value.
    pub fn witnesses(self) -> usize {
        self.faults() + 1
    }

    /// `2f + 1`: any two sets this large have an honest operator in common.
    pub fn quorum(self) -> usize {
        2 * self.faults() + 1
    }

    /// Every operator, in rising order.
    pub fn operators(self) -> impl Iterator<Item = Operator> + Clone {
        (1..=self.size() as u8).map(Operator)
    }

    /// Whether a committee of this size has such an operator.
    pub fn has(self, operator: Operator) -> bool {
        operator.index() < self.size()
    }

    /// Every set of `f` operators, in rising order of their bits. Each has a pad that only the others know.
    pub fn coalitions(self) -> impl Iterator<Item = OperatorSet> + Clone {
        (0..1 << self.size()).map(OperatorSet).filter(move |set| set.len() == self.faults())
    }
}
