//! Checking and opening the sums of many districts at once.

use crate::check::{self, Item};
use crate::share::lagrange_weights;
use crate::{Commitments, Operator, Share, batch};
use alloc::vec::Vec;
use rand_core::CryptoRng;

/// Whether there is one share for each sum, and all are `operator`'s.
///
/// It takes one long sum however many are wrong, since one wrong share condemns the whole message.
pub fn all_fit(operator: Operator, shares: &[Share], sums: &[Commitments], rng: &mut impl CryptoRng) -> bool {
    let items =
        Vec::from_iter(shares.iter().zip(sums).map(|(share, commitments)| Item { share, commitments }));
    shares.len() == sums.len()
        && check::with_equations(operator, &items, |bases, equations| batch::all_hold(bases, &equations, rng))
}

/// Opens each sum from `f + 1` operators' shares of all. Returns `None` if any opening does not match its commitment.
pub fn open_all(
    shares: &[(Operator, Vec<Share>)],
    sums: &[Commitments],
    rng: &mut impl CryptoRng,
) -> Option<Vec<Share>> {
    let mut openings = alloc::vec![Share::default(); sums.len()];
    for ((_, shares), weight) in shares.iter().zip(lagrange_weights(shares.iter().map(|it| it.0))) {
        openings.iter_mut().zip(shares).for_each(|(opening, share)| opening.add_scaled(share, &weight));
    }
    // An opening is the share at zero.
    all_fit(Operator(0), &openings, sums, rng).then_some(openings)
}
