//! Sums of shares and commitments.

use gridsum_crypto::dealing::{Dealt, RunningSum};
use gridsum_crypto::{Commitments, Share, Threshold};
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
pub(crate) struct Accumulator(Arc<Vec<Mutex<RunningSum>>>);

impl Accumulator {
    pub fn new(districts: usize) -> Self {
        Self(Arc::new(std::iter::repeat_with(Mutex::default).take(districts).collect()))
    }

    /// Adds each to the sum of its district. Neighbours of different districts are added side by side.
    pub fn add<'a>(&self, all: impl IntoIterator<Item = (usize, Dealt<'a>)>) {
        let (mut all, mut some) = (all.into_iter().peekable(), Vec::<(usize, Dealt)>::new());
        while all.peek().is_some() {
            while some.len() < RunningSum::SIDE_BY_SIDE
                && let Some(next) = all.next_if(|(district, _)| some.iter().all(|it| it.0 != *district))
            {
                some.push(next);
            }
            // Every job takes its locks in rising order, so no two wait for each other.
            some.sort_unstable_by_key(|(district, _)| *district);
            let mut sums =
                Vec::from_iter(some.iter().map(|it| self.0[it.0].lock().expect("adding does not panic")));
            let pairs = sums.iter_mut().zip(some.drain(..)).map(|(sum, (_, dealt))| (&mut **sum, dealt));
            RunningSum::add_each(&mut Vec::from_iter(pairs));
        }
    }

    /// Takes the sums out, unless a job or its result still has a clone.
    pub fn take(&mut self, threshold: Threshold) -> Option<Vec<Sum>> {
        let take = |sum: &mut Mutex<RunningSum>| {
            let (share, commitments) =
                std::mem::take(sum.get_mut().expect("adding does not panic")).read(threshold);
            Sum { share, commitments }
        };
        Some(Arc::get_mut(&mut self.0)?.iter_mut().map(take).collect())
    }
}
