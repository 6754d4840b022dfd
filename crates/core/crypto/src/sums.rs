//! Checking and opening the sums of many districts at once.

use crate::group::to_factor;
use crate::share::lagrange_weights;
use crate::{Commitments, Operator, Share, bases, batch};
use alloc::vec::Vec;
use gridsum_curve::{Engine, Factor};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

/// Whether there is one share for each sum, and all are `operator`'s.
///
/// It takes one long sum however many are wrong, since one wrong share condemns the whole message.
pub fn all_fit(operator: Operator, shares: &[Share], sums: &[Commitments], rng: &mut impl CryptoRng) -> bool {
    let (engine, weights) = (Engine::fastest(), batch::weights(sums.len(), rng));
    let committed = engine.evaluate(&Vec::from_iter(sums.iter().map(Commitments::elements)), operator.0);
    let mut fixed = Zeroizing::new([(bases::VALUE, Factor::ZERO), (bases::BLINDING, Factor::ZERO)]);
    for ((share, sum), &weight) in shares.iter().zip(sums).zip(&weights) {
        fixed[0].1 += weight * (to_factor(&share.value) - sum.offset());
        fixed[1].1 += weight * to_factor(&share.blinding);
    }
    shares.len() == sums.len()
        && engine.public_sum(weights.into_iter().zip(&committed)) == bases::sum(&*fixed)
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
