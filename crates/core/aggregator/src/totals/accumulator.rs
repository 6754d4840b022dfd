//! Sums of shares and commitments.

use gridsum_crypto::{Commitments, Share};
use std::ops::{AddAssign, SubAssign};
use std::sync::{Arc, Mutex};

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

/// The running sum of each district. Every job of verifying has a clone, and all add to the same sums: with one set for each
/// job, 82,000 districts would take 45 MB a job, and be added up on the way to the totals.
#[derive(Clone, Debug)]
pub(crate) struct Accumulator(Arc<Vec<Mutex<Sum>>>);

impl Accumulator {
    pub fn new(districts: usize) -> Self {
        Self(Arc::new(std::iter::repeat_with(Mutex::default).take(districts).collect()))
    }

    pub fn add(&self, district: usize, sum: &Sum) {
        *self.0[district].lock().expect("adding does not panic") += sum;
    }

    /// Takes the sums out, unless a job or its result still has a clone.
    pub fn take(&mut self) -> Option<Vec<Sum>> {
        let take = |sum: &mut Mutex<Sum>| std::mem::take(sum.get_mut().expect("adding does not panic"));
        Some(Arc::get_mut(&mut self.0)?.iter_mut().map(take).collect())
    }
}
