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
pub(crate) type Sheet = Vec<Sum>;

/// The running sums, spread over several sheets so that each job of judging can add to one of its own.
pub(crate) struct Sheets {
    districts: usize,
    at_hand: Vec<Sheet>,
    lent: usize,
}

impl Sheets {
    pub fn new(districts: usize) -> Self {
        Self { districts, at_hand: Vec::new(), lent: 0 }
    }

    pub fn lend(&mut self) -> Sheet {
        self.lent += 1;
        self.at_hand.pop().unwrap_or_else(|| vec![Sum::default(); self.districts])
    }

    pub fn take_back(&mut self, sheet: Sheet) {
        self.lent -= 1;
        self.at_hand.push(sheet);
    }

    /// Adds them all up, unless a job still has one.
    pub fn gather(&mut self) -> Option<Sheet> {
        (self.lent == 0).then(|| {
            let mut total = self.at_hand.pop().unwrap_or_else(|| vec![Sum::default(); self.districts]);
            for sheet in self.at_hand.drain(..) {
                total.iter_mut().zip(&sheet).for_each(|(total, sum)| *total += sum);
            }
            total
        })
    }
}
