//! Sums of shares and commitments.

use gridsum_crypto::{Commitments, Share};
use std::ops::{AddAssign, SubAssign};

/// This operator's share of some readings' total, and the commitments that every operator's share must fit.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sum {
    pub share: Share,
    pub commitments: Commitments,
}

impl AddAssign<&Sum> for Sum {
    fn add_assign(&mut self, other: &Sum) {
        self.share += &other.share;
        self.commitments += &other.commitments;
    }
}

impl SubAssign<&Sum> for Sum {
    fn sub_assign(&mut self, other: &Sum) {
        self.share -= &other.share;
        self.commitments -= &other.commitments;
    }
}

/// A sum for each district.
pub(crate) type Accumulator = Vec<Sum>;

/// The running sums, spread over several accumulators so that each job of verifying can add to one of its own.
pub(crate) struct Accumulators {
    districts: usize,
    at_hand: Vec<Accumulator>,
    lent: usize,
}

impl Accumulators {
    pub fn new(districts: usize) -> Self {
        Self { districts, at_hand: Vec::new(), lent: 0 }
    }

    pub fn lend(&mut self) -> Accumulator {
        self.lent += 1;
        self.at_hand.pop().unwrap_or_else(|| vec![Sum::default(); self.districts])
    }

    pub fn take_back(&mut self, accumulator: Accumulator) {
        self.lent -= 1;
        self.at_hand.push(accumulator);
    }

    /// Adds them all up, unless a job still has one.
    pub fn gather(&mut self) -> Option<Accumulator> {
        (self.lent == 0).then(|| {
            let mut total = self.at_hand.pop().unwrap_or_else(|| vec![Sum::default(); self.districts]);
            for accumulator in self.at_hand.drain(..) {
                total.iter_mut().zip(&accumulator).for_each(|(total, sum)| *total += sum);
            }
            total
        })
    }
}
