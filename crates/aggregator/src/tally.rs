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
