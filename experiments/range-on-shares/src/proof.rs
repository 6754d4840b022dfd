//! The proof that one digit is in range: how it is made, and the one equation that checks it.

use crate::masks::{Masks, SHORT_MASK_BITS};
use crate::scalars::ROOT_OF_MINUS_ONE;
use crate::squares::{DIGIT_MAX, SUM_OF_SQUARES, Witness};
use bulletproofs::{Hash, Operator, hash};
use gridsum_curve::Factor;

/// The length of an offset. It is what bounds the witness, so it is part of the proof and no mere encoding.
pub const OFFSET_BYTES: usize = 15;

// Ten operators have 120 pads. An honest offset always fits, so no meter ever has to draw its masks again.
const _: () = assert!(120 * (1 << SHORT_MASK_BITS) + DIGIT_MAX as u128 <= 1 << (8 * OFFSET_BYTES));
// The four squares add up to less than 8 times an offset's square, which must stay below the order.
const _: () = assert!(2 * 8 * OFFSET_BYTES + 3 <= 252);

/// The public part of one digit's sharing, with the proof that the digit is in range.
#[derive(Clone)]
pub struct Proof {
    /// Each number of the witness, plus its masks.
    pub e: [[u8; OFFSET_BYTES]; 4],
    /// The cross term, masked.
    pub t: Factor,
    /// The responses to the challenge `c`.
    pub z: [Factor; 2],
    /// The coefficients of `V`, from `X` upwards. They are sent whole, because only an exact check fits all
    /// operators or at most `f`.
    pub v: Vec<Factor>,
}

impl Proof {
    /// Proves a witness, given the `f + 1` coefficients of the masks' sharings.
    ///
    /// A label must never be used with two witnesses: two responses under one mask give away the digit.
    pub fn new(label: &Hash, witness: &Witness, coefficients: &[Masks]) -> Self {
        let secret = &coefficients[0];
        let offset = |k: usize| {
            // The sum of the short masks is below 2^119, so its low bytes are all of it.
            let mask = i128::from_le_bytes(secret.r[k].to_bytes().as_chunks().0[0]);
            let offset = (witness.0[k] + mask).to_le_bytes();
            std::array::from_fn(|byte| offset[byte])
        };
        let e = std::array::from_fn(offset);
        let mut proof = Self { e, t: Factor::ZERO, z: [Factor::ZERO; 2], v: Vec::new() };
        let (a, b) = proof.factors(secret);
        proof.t = secret.p[0] * b[0] + secret.p[1] * b[1] + secret.m;
        let c = proof.challenges(label).c;
        proof.z = [0, 1].map(|k| secret.p[k] + c * a[k]);
        proof.v = proof.higher_coefficients(label, coefficients);
        proof
    }

    /// `V(i)`, less what the proof claims for it. The proof fits operator `i` if this is zero.
    ///
    /// Any other result is secret, since it depends on the operator's shares.
    pub fn residue(&self, label: &Hash, operator: Operator, shares: &Masks) -> Factor {
        let at = Factor::from(u64::from(operator.0));
        let claimed = self.v.iter().rev().fold(Factor::ZERO, |sum, &coefficient| (sum + coefficient) * at);
        self.evaluate(&self.challenges(label), shares) - claimed
    }

    /// Number `k` of the witness, or a share of it if the masks are shares.
    pub fn unmask(&self, k: usize, masks: &Masks) -> Factor {
        Factor::reduce(&self.e[k]) - masks.r[k]
    }

    /// `V` is affine in the masks, so a coefficient of theirs gives one of `V` once the constant is taken away.
    pub fn higher_coefficients(&self, label: &Hash, coefficients: &[Masks]) -> Vec<Factor> {
        let challenges = self.challenges(label);
        let constant = self.evaluate(&challenges, &Masks::default());
        coefficients[1..].iter().map(|masks| self.evaluate(&challenges, masks) - constant).collect()
    }

    /// `V`, at the point where the masks' sharings have these values.
    pub fn evaluate(&self, &Challenges { c, u }: &Challenges, masks: &Masks) -> Factor {
        let (a, b) = self.factors(masks);
        let term = |k: usize| self.z[k] * b[k] + u[k] * (self.z[k] - masks.p[k] - c * a[k]);
        term(0) + term(1) + masks.m - self.t - c * Factor::from(SUM_OF_SQUARES)
    }

    /// `a` and `b`, such that `a1 b1 + a2 b2` is the sum of the four squares.
    pub fn factors(&self, masks: &Masks) -> ([Factor; 2], [Factor; 2]) {
        let [x, y1, y2, y3] = std::array::from_fn(|k| self.unmask(k, masks));
        let centred = x + x - Factor::from(DIGIT_MAX);
        let (j_y1, j_y3) = (*ROOT_OF_MINUS_ONE * y1, *ROOT_OF_MINUS_ONE * y3);
        ([centred + j_y1, y2 + j_y3], [centred - j_y1, y2 - j_y3])
    }

    /// Hashes the proof so far. `c` does not depend on the responses, so it can be had before they are known.
    pub fn challenges(&self, label: &Hash) -> Challenges {
        let halves = |digest: Hash| [0, 1].map(|half| Factor::reduce(&digest.0.as_chunks::<16>().0[half]));
        let first = hash("gridsum/x range c", &[&label.0, self.e.as_flattened(), &self.t.to_bytes()]);
        let second = hash("gridsum/x range u", &[&first.0, &self.z[0].to_bytes(), &self.z[1].to_bytes()]);
        Challenges { c: halves(first)[0], u: halves(second) }
    }
}

/// The three challenges, of 128 bits each.
pub struct Challenges {
    /// This tests the sum of the squares.
    pub c: Factor,
    /// These test that the responses were made from the shared values.
    pub u: [Factor; 2],
}
