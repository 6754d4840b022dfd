//! What an operator takes from reports, and its sums. A share stays the integers that its masks add up to, and a sum of shares is
//! reduced and scaled once, when it is read.

use super::weights::Scale;
use crate::group::to_scalar;
use crate::integers::{Integer, IntegerSum};
use crate::{Commitments, Share, Threshold};
use alloc::{boxed::Box, vec::Vec};
use core::fmt;
use gridsum_curve::{Element, Engine};
use zeroize::Zeroizing;

/// The shares and commitments of a batch of reports. The shares are wiped when it is dropped.
pub struct DealtBatch {
    /// For each report that has a share, its `d` and where its commitments begin.
    pub(super) rows: Vec<Option<(u128, usize)>>,
    /// For each report, the numerators of `R(i)` and `s(i)`.
    pub(super) masks: Zeroizing<Box<[[Integer; 2]]>>,
    pub(super) commitments: Vec<Element>,
    /// How many commitments a report has.
    pub(super) width: usize,
}

impl DealtBatch {
    /// For each report in turn, what it adds to a sum, if it has a share.
    pub fn iter(&self) -> impl Iterator<Item = Option<Dealt<'_>>> {
        self.rows.iter().zip(&*self.masks).map(|(row, masks)| {
            let (offset, first) = (*row)?;
            Some(Dealt {
                masks,
                commitments: &self.commitments[first..][..self.width],
                offset: offset.cast_signed(),
            })
        })
    }
}

/// One report's share and commitments.
#[derive(Clone, Copy)]
pub struct Dealt<'a> {
    pub(super) masks: &'a [Integer; 2],
    pub(super) commitments: &'a [Element],
    offset: i128,
}

impl Dealt<'_> {
    /// A public number, as every operator's share of it.
    pub fn public(number: i64) -> Self {
        Self { masks: &[Integer([0; 5]); 2], commitments: &[], offset: number.into() }
    }

    /// That of the value plus a public number.
    pub fn plus(self, number: i64) -> Self {
        Self { offset: self.offset + i128::from(number), ..self }
    }

    /// As [`RunningSum::read`], for this report alone.
    pub fn read(self, threshold: Threshold) -> (Share, Commitments) {
        let mut sum = RunningSum::default();
        RunningSum::add_each(&mut [(&mut sum, self)]);
        sum.read(threshold)
    }
}

/// A sum of what reports have dealt. It is wiped when it is dropped.
#[derive(Default)]
pub struct RunningSum {
    masks: Zeroizing<[IntegerSum; 2]>,
    commitments: Vec<Element>,
    offset: i128,
}

impl RunningSum {
    /// So many sums fill the lanes of any engine.
    pub const SIDE_BY_SIDE: usize = 8;

    /// Adds to each sum what is beside it.
    pub fn add_each(pairs: &mut [(&mut Self, Dealt<'_>)]) {
        let mut points = Vec::with_capacity(pairs.iter().map(|(_, dealt)| dealt.commitments.len()).sum());
        for (sum, dealt) in pairs {
            sum.masks.iter_mut().zip(dealt.masks).for_each(|(sum, number)| sum.add(number));
            sum.offset += dealt.offset;
            if sum.commitments.len() < dealt.commitments.len() {
                sum.commitments.resize(dealt.commitments.len(), Element::IDENTITY);
            }
            points.extend(sum.commitments.iter_mut().zip(dealt.commitments));
        }
        Engine::fastest().add_each(&mut points);
    }

    /// The share, `(d - R(i), s(i))`, and the commitments, in a committee of this size.
    pub fn read(&self, threshold: Threshold) -> (Share, Commitments) {
        let (scale, commitments) =
            (Scale::new(threshold).large, Commitments::new(&self.commitments, self.offset));
        let value = commitments.offset() - self.masks[0].reduce() * scale;
        (Share { value: to_scalar(value), blinding: to_scalar(self.masks[1].reduce() * scale) }, commitments)
    }
}

impl fmt::Debug for RunningSum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("RunningSum(..)")
    }
}
