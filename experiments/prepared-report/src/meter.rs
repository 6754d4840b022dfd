//! The meter's side: it prepares an early part, and closes it with one reading.

use crate::field::Small;
use crate::masks::{self, DigitMasks, Masks};
use crate::proof::{self, NormProof};
use crate::report::{Closing, Early, Statement, early_id};
use crate::squares::Witness;
use crate::weights::{Weights, half_bits};
use alloc::vec::Vec;
use bulletproofs::pad::Pad;
use bulletproofs::schnorr::SigningKey;
use bulletproofs::{Hash, Nonce, Point, Scalar, Threshold, commit, hash_secret};
use core::hint::black_box;
use gridsum_curve::Factor;
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// A meter's secrets, and the weights of its committee.
pub struct Meter {
    threshold: Threshold,
    pads: Vec<Pad>,
    seed: Zeroizing<[u8; 32]>,
    key: SigningKey,
    /// The weights of each coefficient, constant term first.
    weights: Vec<Weights>,
}

/// An early part, and the masks that close it. **Two closings of one early part give away both readings**, so
/// this cannot be cloned or stored, and closing uses it up.
pub struct Prepared {
    pub(crate) early: Early,
    pub(crate) label: Hash,
    /// The coefficients of the masks' sharings, constant term first.
    pub(crate) masks: Vec<Masks>,
}

/// All that is needed to make a report's bytes again. It must be on the flash before the closing is sent.
#[derive(ZeroizeOnDrop)]
pub struct Record {
    nonce: Nonce,
    witnesses: Vec<Witness>,
}

/// Why a meter made no report.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The value has more bits than the statement allows.
    OutOfRange,
    /// The meter's own check failed, so the hardware made a mistake.
    Glitch,
}

impl Prepared {
    /// The bytes to send before the interval closes.
    pub fn early(&self) -> Vec<u8> {
        self.early.to_bytes()
    }
}

impl Meter {
    /// Takes one pad for each of [`Threshold::coalitions`], in that order.
    pub fn new(threshold: Threshold, pads: Vec<Pad>, seed: &[u8; 32]) -> Self {
        let weights = (0..=threshold.faults()).map(|it| Weights::of_coefficient(threshold, it)).collect();
        Self { threshold, pads, seed: Zeroizing::new(*seed), key: SigningKey::from_seed(seed), weights }
    }

    /// The key that checks its signatures.
    pub fn public_key(&self) -> Point {
        self.key.public()
    }

    /// Makes a whole report. It needs no randomness and no record: the same input always gives the same bytes.
    pub fn report(&self, statement: &Statement, value: u32) -> Result<Vec<u8>, Refusal> {
        let witnesses = witnesses(statement, value)?;
        let mut numbers = Zeroizing::new(Vec::with_capacity(16));
        numbers.extend(witnesses.iter().flat_map(|it| it.0).flat_map(|it| (it as u16).to_le_bytes()));
        self.repeat(
            statement,
            &Record { nonce: self.nonce("gridsum/2 nonce", statement, &numbers), witnesses },
        )
    }

    /// Makes an early part. `fresh` must never have been used before, whatever was restored since.
    pub fn prepare(&self, statement: &Statement, fresh: &[u8; 32]) -> Result<Prepared, Refusal> {
        self.prepare_with(statement, self.nonce("gridsum/2 early nonce", statement, fresh))
    }

    /// Makes the closing of an early part.
    pub fn close(&self, prepared: Prepared, value: u32) -> Result<(Record, Vec<u8>), Refusal> {
        let witnesses = witnesses(&prepared.early.statement, value)?;
        let closing = self.close_with(&prepared, &witnesses)?;
        Ok((Record { nonce: prepared.early.nonce, witnesses }, closing))
    }

    /// Makes the whole of a recorded report again, after a reboot.
    pub fn repeat(&self, statement: &Statement, record: &Record) -> Result<Vec<u8>, Refusal> {
        let prepared = self.prepare_with(statement, record.nonce)?;
        Ok([prepared.early(), self.close_with(&prepared, &record.witnesses)?].concat())
    }

    fn nonce(&self, tag: &str, it: &Statement, rest: &[u8]) -> Nonce {
        hash_secret(tag, &[&*self.seed, &it.keyset.0, &it.header(), rest]).0.as_chunks().0[0]
    }

    /// The proof is made twice. A glitch in it, beside a sound copy, would be two responses under one mask.
    pub(crate) fn prepare_with(&self, statement: &Statement, nonce: Nonce) -> Result<Prepared, Refusal> {
        let (digits, bits) = (statement.digits(), half_bits(self.threshold));
        let run = |weights: &[Weights]| {
            let label = black_box(statement).label(&nonce);
            let masks = masks::draw(&self.pads, &label, digits, bits, weights);
            (label, proof::prove(&label, &masks[0].digits[..digits]), masks)
        };
        let ((label, proofs, masks), (_, again, _)) = (run(&self.weights), run(&self.weights[..1]));
        if !agree(&proofs, &again) {
            return Err(Refusal::Glitch);
        }
        let point = |it: &Masks| commit(&to_scalar(-it.value), &to_scalar(it.blinding)).into();
        let commitments = masks.iter().map(point).collect();
        let mut early = Early { statement: *statement, nonce, commitments, proofs, id: Hash::default() };
        early.id = early_id(&early.to_bytes());
        Ok(Prepared { early, label, masks })
    }

    /// A wrong witness would show in `V(0)`, which any `f` operators can work out. So the meter looks first.
    pub(crate) fn close_with(&self, prepared: &Prepared, witnesses: &[Witness]) -> Result<Vec<u8>, Refusal> {
        let (unsigned, at_zero) = prepared.unsigned_closing(witnesses);
        if at_zero.is_zero() { Ok(self.sign(&prepared.early, unsigned)) } else { Err(Refusal::Glitch) }
    }

    pub(crate) fn sign(&self, early: &Early, mut unsigned: Vec<u8>) -> Vec<u8> {
        let (offsets, claims) = unsigned.split_at(32 * early.statement.digits());
        let closing = Closing { offsets, claims, signature: [0; 64] };
        let digest = closing.stub(&early.statement, early.commitments[0], &early.id).digest;
        unsigned.extend(self.key.sign(&early.statement.keyset, &digest));
        unsigned
    }
}

impl Prepared {
    /// The offsets and the claims, and `V(0)`. It takes the witnesses as they are, so tests can play a hacked meter.
    pub(crate) fn unsigned_closing(&self, witnesses: &[Witness]) -> (Vec<u8>, Small) {
        // The sum of the short masks is below 2^63, so its low bytes are all of it.
        let offset = |w: i128, r: Small| (w + i128::from_le_bytes(r.to_bytes())) as u64;
        let digit = |(w, it): (&Witness, &DigitMasks)| core::array::from_fn(|k| offset(w.0[k], it.r[k]));
        let offsets: Vec<[u64; 4]> = witnesses.iter().zip(&self.masks[0].digits).map(digit).collect();
        let mut bytes: Vec<u8> = offsets.as_flattened().iter().flat_map(|it| it.to_le_bytes()).collect();

        let c = proof::first_challenge(&self.label, &self.early.proofs);
        let u = proof::second_challenge(&proof::bind(&self.label, &self.early.id), &bytes);
        let evaluate = |masks: &[DigitMasks]| {
            let folded = self.early.proofs.iter().zip(masks).map(|(proof, masks)| proof.fold(c, masks));
            proof::evaluate(&Zeroizing::new(folded.collect::<Vec<_>>()), &offsets, u)
        };
        // `V` is affine in the masks, so a coefficient of theirs gives one of `V` once the constant is taken away.
        let constant = evaluate(&[DigitMasks::default(); 2]);
        self.masks[1..].iter().for_each(|it| bytes.extend((evaluate(&it.digits) - constant).to_bytes()));
        (bytes, evaluate(&self.masks[0].digits))
    }
}

fn witnesses(statement: &Statement, value: u32) -> Result<Vec<Witness>, Refusal> {
    if u64::from(value) >> statement.width.bits() != 0 {
        return Err(Refusal::OutOfRange);
    }
    Ok((0..statement.digits()).map(|place| Witness::find((value >> (16 * place)) as u16)).collect())
}

fn agree(first: &[NormProof], second: &[NormProof]) -> bool {
    let differences =
        |(a, b): (&NormProof, &NormProof)| [a.q - b.q, a.t - b.t, a.z[0] - b.z[0], a.z[1] - b.z[1]];
    first.iter().zip(second).flat_map(differences).fold(true, |all, it| all & it.is_zero())
}

/// The same number, in the type that shares and commitments use.
pub(crate) fn to_scalar(factor: Factor) -> Scalar {
    Scalar::from_bytes_mod_order(factor.to_bytes())
}
