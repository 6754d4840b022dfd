//! The meter's side: it deals a value, proves its range and signs.

use crate::masks::{Drawn, Masks};
use crate::proof::Proof;
use crate::report::{Report, Statement};
use crate::scalars::to_scalar;
use crate::squares::Witness;
use crate::weights::Weights;
use bulletproofs::pad::Pad;
use bulletproofs::schnorr::SigningKey;
use bulletproofs::{Hash, Nonce, Point, Scalar, Share, Threshold, hash_secret};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

/// A meter's secrets, and the weights of its committee.
pub struct Meter {
    pads: Vec<Pad>,
    seed: Zeroizing<[u8; 32]>,
    key: SigningKey,
    /// The weights of each coefficient, constant term first.
    weights: Vec<Weights>,
}

/// Why a meter made no report.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The value has more bits than the statement allows.
    OutOfRange,
    /// Two runs gave different bytes, so the hardware made a mistake.
    Glitch,
}

impl Meter {
    /// Takes one pad for each of [`Threshold::coalitions`], in that order.
    pub fn new(threshold: Threshold, pads: Vec<Pad>, seed: &[u8; 32]) -> Self {
        let weights = (0..=threshold.faults()).map(|it| Weights::of_coefficient(threshold, it)).collect();
        Self { pads, seed: Zeroizing::new(*seed), key: SigningKey::from_seed(seed), weights }
    }

    /// The key that checks its signatures.
    pub fn public_key(&self) -> Point {
        self.key.public()
    }

    /// Makes a report twice, and releases it if both agree. The same input always gives the same bytes.
    ///
    /// A glitch in a challenge, followed by a sound retry, would otherwise publish two responses under one mask.
    pub fn report(&self, statement: &Statement, value: u32) -> Result<Vec<u8>, Refusal> {
        agreed(|| self.report_once(statement, std::hint::black_box(value)))
    }

    /// One of the two runs of [`Self::report`]. Alone it is safe only where no fault can occur.
    pub fn report_once(&self, statement: &Statement, value: u32) -> Result<Vec<u8>, Refusal> {
        if u64::from(value) >> statement.width.bits() != 0 {
            return Err(Refusal::OutOfRange);
        }
        let digits = (0..statement.digits()).map(|place| (value >> (16 * place)) as u16);
        Ok(self.deal(statement, &digits.map(Witness::find).collect::<Vec<_>>()).to_bytes())
    }

    /// Deals, proves and signs the witnesses as they are, which lets tests play a hacked meter.
    pub(crate) fn deal(&self, statement: &Statement, witnesses: &[Witness]) -> Report {
        let nonce = self.nonce(statement, witnesses);
        let mut polynomial = vec![Share::default(); self.weights.len()];
        let mut proofs = Vec::new();
        for (place, witness) in witnesses.iter().enumerate() {
            let label = statement.label(&nonce, place);
            let coefficients = self.coefficients(&label);
            let proof = Proof::new(&label, witness, &coefficients);
            let place_value = Scalar::from(1u64 << (16 * place));
            for (degree, (sum, masks)) in polynomial.iter_mut().zip(&coefficients).enumerate() {
                let value = if degree == 0 { proof.unmask(0, masks) } else { -masks.r[0] };
                sum.value += place_value * to_scalar(value);
                sum.blinding += place_value * to_scalar(masks.s);
            }
            proofs.push(proof);
        }
        let commitments = polynomial.iter().map(|coefficient| coefficient.commitment().into()).collect();
        self.sign(Report { statement: *statement, nonce, commitments, proofs, signature: [0; 64] })
    }

    pub(crate) fn sign(&self, report: Report) -> Report {
        Report { signature: self.key.sign(&report.statement.keyset, &report.digest()), ..report }
    }

    /// The coefficients of the sharings of one digit's masks.
    pub(crate) fn coefficients(&self, label: &Hash) -> Vec<Masks> {
        let drawn = Drawn::new(&self.pads, label);
        self.weights.iter().map(|weights| drawn.combine(weights)).collect()
    }

    /// The nonce covers the squares too, so firmware that finds other squares also draws other masks.
    fn nonce(&self, statement: &Statement, witnesses: &[Witness]) -> Nonce {
        let mut numbers = Zeroizing::new(Vec::with_capacity(64 * witnesses.len()));
        numbers.extend(witnesses.iter().flat_map(|witness| &witness.0).flat_map(|it| it.to_le_bytes()));
        hash_secret("gridsum/x nonce", &[&*self.seed, &statement.to_bytes(), &numbers]).0.as_chunks().0[0]
    }
}

/// Runs `make` twice, and returns its bytes if they are the same. Bytes that differ are secret, and are wiped.
pub(crate) fn agreed(mut make: impl FnMut() -> Result<Vec<u8>, Refusal>) -> Result<Vec<u8>, Refusal> {
    let (first, second) = (Zeroizing::new(make()?), Zeroizing::new(make()?));
    if first.ct_eq(&second).into() { Ok(first.to_vec()) } else { Err(Refusal::Glitch) }
}
