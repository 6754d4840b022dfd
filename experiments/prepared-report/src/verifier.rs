//! The operator's side. It may ready early parts long before their closings come, or just before it checks those.

use crate::masks::{self, DIGITS_MAX};
use crate::meter::to_scalar;
use crate::proof::{self, Folded};
use crate::report::{Closing, Early, Statement, Stub};
use crate::weights::{Weights, half_bits};
use alloc::{vec, vec::Vec};
use bulletproofs::check::{self, Item, Outlook};
use bulletproofs::pad::Pad;
use bulletproofs::schnorr::{self, Claim};
use bulletproofs::{Commitments, Hash, Operator, Point, Scalar, Share, Threshold};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

/// What one operator needs, besides its pads, to check any report.
pub struct Verifier {
    keyset: Hash,
    operator: Operator,
    bits: u32,
    weights: Weights,
}

/// All that an operator can work out from an early part. It is only a cache, and supports no verdict alone.
pub struct Readied {
    statement: Statement,
    commitment: Point,
    early_id: Hash,
    bound: Hash,
    folded: Zeroizing<[Folded; DIGITS_MAX]>,
    /// The share, less the offset. It is absent if it does not fit the commitments.
    share: Option<Share>,
}

impl Readied {
    /// The stub of the report that this closing completes.
    pub fn stub(&self, closing: &Closing<'_>) -> Stub {
        closing.stub(&self.statement, self.commitment, &self.early_id)
    }
}

impl Verifier {
    /// Prepares for `operator`.
    pub fn new(threshold: Threshold, keyset: Hash, operator: Operator) -> Self {
        Self { keyset, operator, bits: half_bits(threshold), weights: Weights::of_share(threshold, operator) }
    }

    /// Takes this operator's shares of each early part, given the meter's pads that it holds, in order.
    pub fn ready_all(&self, batch: &[(&Early, &[Pad])], rng: &mut impl CryptoRng) -> Vec<Readied> {
        let mut readied: Vec<_> = batch.iter().map(|(early, pads)| self.ready(early, pads)).collect();
        let points: Vec<_> = batch.iter().map(|(early, _)| &early.commitments[..]).collect();
        let decoded = Commitments::decode_all(&points);
        let items = readied.iter().zip(&decoded).filter_map(|(it, commitments)| {
            Some(Item { share: it.share.as_ref()?, commitments: commitments.as_ref()?, proof: None })
        });
        let mut fits =
            check::dealings(self.operator, &items.collect::<Vec<_>>(), Outlook::Clean, rng).into_iter();
        for (it, commitments) in readied.iter_mut().zip(&decoded) {
            if commitments.is_none() || fits.next() != Some(true) {
                it.share = None;
            }
        }
        readied
    }

    /// Returns this operator's share of each report that is signed by the given key, and fits it.
    ///
    /// The signature comes first, because the fate of a forged closing tells its forger whether it guessed the
    /// reading. There is no way to a share that skips the proof: a value out of range can gather `2f` passes.
    pub fn close_all(
        &self,
        batch: &[(&Readied, Closing<'_>, Point)],
        rng: &mut impl CryptoRng,
    ) -> Vec<Option<Share>> {
        let stubs: Vec<_> = batch.iter().map(|(readied, closing, _)| readied.stub(closing)).collect();
        let claim = |(it, key): (&Stub, Point)| Claim { key, digest: it.digest, signature: it.signature };
        let claims: Vec<_> = stubs.iter().zip(batch.iter().map(|it| it.2)).map(claim).collect();
        let mut shares = vec![None; batch.len()];
        for (index, is_signed) in schnorr::verify_all(&self.keyset, &claims, rng).into_iter().enumerate() {
            if is_signed {
                shares[index] = self.close_signed(batch[index].0, &batch[index].1, &stubs[index]);
            }
        }
        shares
    }

    /// As [`Self::close_all`], **only for a report whose signature is known to be good**: its id has `f + 1` passes.
    pub fn close_signed(&self, readied: &Readied, closing: &Closing<'_>, stub: &Stub) -> Option<Share> {
        let u = proof::second_challenge(&readied.bound, closing.offsets);
        let folded = &readied.folded[..readied.statement.digits()];
        let fits =
            (proof::evaluate(folded, &closing.offsets(), u) - closing.claimed(self.operator.0)).is_zero();
        let share = readied.share.as_ref().filter(|_| fits)?;
        Some(Share { value: share.value + Scalar::from(stub.offset), blinding: share.blinding })
    }

    fn ready(&self, early: &Early, pads: &[Pad]) -> Readied {
        let label = early.statement.label(&early.nonce);
        let masks = masks::draw_wide(pads, &label, early.proofs.len(), self.bits, &self.weights);
        let c = proof::first_challenge(&label, &early.proofs);
        let fold = |place| {
            early
                .proofs
                .get(place)
                .map_or_else(Folded::default, |it: &proof::NormProof| it.fold(c, &masks.digits[place]))
        };
        Readied {
            statement: early.statement,
            commitment: early.commitments[0],
            early_id: early.id,
            bound: proof::bind(&label, &early.id),
            folded: Zeroizing::new(core::array::from_fn(fold)),
            share: Some(Share { value: to_scalar(-masks.value), blinding: to_scalar(masks.blinding) }),
        }
    }
}
