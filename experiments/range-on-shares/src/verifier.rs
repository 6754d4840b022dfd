//! The operator's side: it checks reports, and takes its shares out of the good ones.

use crate::masks::Drawn;
use crate::report::Report;
use crate::scalars::{is_zero, to_scalar};
use crate::weights::Weights;
use bulletproofs::check::{self, Item, Outlook};
use bulletproofs::pad::Pad;
use bulletproofs::schnorr::{self, Claim};
use bulletproofs::{Commitments, Hash, Operator, Point, Share, Threshold};
use gridsum_curve::Factor;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

/// What one operator needs, besides its pads, to check any report.
pub struct Verifier {
    keyset: Hash,
    operator: Operator,
    weights: Weights,
}

/// A report, with what the operator knows of its meter.
#[derive(Clone, Copy)]
pub struct Submission<'a> {
    /// The report.
    pub report: &'a Report,
    /// The meter's public signing key.
    pub key: Point,
    /// The meter's pads of the coalitions that this operator is not in, in order.
    pub pads: &'a [Pad],
}

impl Verifier {
    /// Prepares for `operator`.
    pub fn new(threshold: Threshold, keyset: Hash, operator: Operator) -> Self {
        Self { keyset, operator, weights: Weights::of_share(threshold, operator) }
    }

    /// Returns this operator's share of each report that is signed, and whose proof and commitments fit that share.
    ///
    /// The signature comes first, because the fate of a forged proof tells its forger whether it guessed the
    /// reading. There is no way to a share that skips the proof, because other operators' passes cannot stand in
    /// for it: a value that is out of range can gather `2f` of them.
    pub fn check_all(&self, batch: &[Submission<'_>], rng: &mut impl CryptoRng) -> Vec<Option<Share>> {
        let claim = |it: &Submission| Claim {
            key: it.key,
            digest: it.report.digest(),
            signature: it.report.signature,
        };
        let signed = schnorr::verify_all(&self.keyset, &batch.iter().map(claim).collect::<Vec<_>>(), rng);
        let points: Vec<_> = batch.iter().map(|it| &it.report.commitments[..]).collect();

        let mut dealings = Vec::with_capacity(batch.len());
        for (index, commitments) in Commitments::decode_all(&points).into_iter().enumerate() {
            if signed[index]
                && let Some(commitments) = commitments
                && let Some(share) = self.share(batch[index].report, batch[index].pads)
            {
                dealings.push((index, share, commitments));
            }
        }

        let items = dealings.iter().map(|(_, share, commitments)| Item { share, commitments, proof: None });
        let fits = check::dealings(self.operator, &items.collect::<Vec<_>>(), Outlook::Clean, rng);
        let mut shares = vec![None; batch.len()];
        for ((index, share, _), fits) in dealings.iter().zip(fits) {
            shares[*index] = fits.then(|| share.clone());
        }
        shares
    }

    /// Takes the share of a report whose signature is known to be good, if every digit's proof fits.
    pub(crate) fn share(&self, report: &Report, pads: &[Pad]) -> Option<Share> {
        let (mut value, mut blinding) = (Zeroizing::new(Factor::ZERO), Zeroizing::new(Factor::ZERO));
        let mut fits = true;
        for (place, proof) in report.proofs.iter().enumerate() {
            let label = report.statement.label(&report.nonce, place);
            let masks = Drawn::new(pads, &label).combine(&self.weights);
            fits &= is_zero(proof.residue(&label, self.operator, &masks));
            let place_value = Factor::from(1 << (16 * place));
            *value += place_value * proof.unmask(0, &masks);
            *blinding += place_value * masks.s;
        }
        fits.then(|| Share { value: to_scalar(*value), blinding: to_scalar(*blinding) })
    }
}
