//! Checking many dealings at once, and finding the bad ones among them.

use crate::group::random_weight;
use crate::{Commitments, Operator, Share, range};
use alloc::vec::Vec;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;

/// One dealing, or one sum of dealings, as one operator sees it.
#[derive(Clone, Copy, Debug)]
pub struct Item<'a> {
    /// The operator's share.
    pub share: &'a Share,
    /// The commitments that the share should fit.
    pub commitments: &'a Commitments,
    /// A range proof about the first commitment, if that is to be checked too.
    pub proof: Option<(range::Statement, &'a [u8])>,
}

/// Says of each item whether `operator`'s share fits the commitments and the proof, if any, holds.
pub fn dealings(operator: Operator, items: &[Item<'_>], rng: &mut impl CryptoRng) -> Vec<bool> {
    let mut valid = shares(operator, items, rng);
    let claim = |(i, item): (usize, &Item<'_>)| item.proof.filter(|_| valid[i]).map(|_| i);
    let positions: Vec<_> = items.iter().enumerate().filter_map(claim).collect();
    let claims = positions.iter().filter_map(|&i| {
        items[i].proof.map(|(statement, proof)| (statement, items[i].commitments.constant(), proof))
    });
    for (&i, holds) in positions.iter().zip(range::verify_all(&claims.collect::<Vec<_>>())) {
        valid[i] = holds;
    }
    valid
}

fn shares(operator: Operator, items: &[Item<'_>], rng: &mut impl CryptoRng) -> Vec<bool> {
    let weighted: Vec<_> = items.iter().map(|item| Some((item, random_weight(rng)))).collect();
    find_bad(&weighted, |batch| {
        let mut sum = Share::default();
        let (mut scalars, mut points) = (Vec::new(), Vec::new());
        for (item, weight) in batch {
            sum.add_scaled(item.share, weight);
            let mut factor = *weight;
            for point in item.commitments.points() {
                scalars.push(factor);
                points.push(point);
                factor *= Scalar::from(operator.0);
            }
        }
        // The shares are secret, so they stay out of the variable-time multiplication.
        RistrettoPoint::vartime_multiscalar_mul(scalars, points) - sum.commitment()
    })
}

/// Marks each item good or bad. `None` is bad from the start.
///
/// `residue` must add up over items, and be the identity for good ones. Only the left half of a bad batch
/// then needs computing: the right half is what remains.
pub(crate) fn find_bad<T>(items: &[Option<T>], residue: impl Fn(&[&T]) -> RistrettoPoint) -> Vec<bool> {
    let mut valid: Vec<_> = items.iter().map(Option::is_some).collect();
    let (positions, items): (Vec<_>, Vec<_>) =
        items.iter().enumerate().filter_map(|(i, item)| Some((i, item.as_ref()?))).unzip();
    let mut pending = alloc::vec![(0..items.len(), residue(&items))];
    while let Some((span, sum)) = pending.pop() {
        if sum.is_identity() {
            continue;
        }
        if span.len() == 1 {
            valid[positions[span.start]] = false;
            continue;
        }
        let middle = span.start + span.len() / 2;
        let left = residue(&items[span.start..middle]);
        pending.extend([(span.start..middle, left), (middle..span.end, sum - left)]);
    }
    valid
}
