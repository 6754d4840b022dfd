//! The proof that each digit is in range: polynomials that are zero at zero, and their one combination `V`.

use super::field::Small;
use super::layout::{Dealing, Part, Shape};
use super::masks::DigitMasks;
use super::squares::{DIGIT_MAX, SUM_OF_SQUARES};
use crate::{Hash, Point, hash};

/// A meter's public keys. The meter takes them from its seed, and an operator from the interval's roster.
#[derive(Clone, Copy, Debug)]
pub struct MeterKeys {
    /// It is in the label, so that a row with another signing key has other masks.
    pub signing: Point,
    /// It is in the label, so that the pads are fixed before any challenge is drawn.
    pub exchange: Point,
}

/// The input of one of the proof's hashes. A meter hashes it alone, and an operator beside those of other reports.
pub struct Message<'a> {
    pub tag: &'static str,
    pub parts: [&'a [u8]; 4],
}

impl<'a> Message<'a> {
    /// For the label, from which the masks, the tags and both challenges start.
    pub(super) fn label(keyset: &'a Hash, keys: &'a MeterKeys, report: &'a [u8], shape: Shape) -> Self {
        let start = &report[shape.span(Part::Header, Part::Nonce)];
        Self { tag: "gridsum/2 label", parts: [&keyset.0, &keys.signing.0, &keys.exchange.0, start] }
    }

    /// For `c`, which follows each digit's `q` and `t`.
    pub fn first_challenge(label: &'a Hash, norms: &'a [u8]) -> Self {
        Self { tag: "gridsum/2 c", parts: [&label.0, &norms[..32], norms.get(64..96).unwrap_or(&[]), &[]] }
    }

    /// For the bound, which ties the front to the keys that fix its masks.
    pub fn bound(label: &'a Hash, front_id: &'a Hash) -> Self {
        Self { tag: "gridsum/2 bound", parts: [&label.0, &front_id.0, &[], &[]] }
    }

    /// For `u`, which follows all but the claims.
    pub(super) fn second_challenge(bound: &'a Hash, report: &'a [u8], shape: Shape) -> Self {
        Self {
            tag: "gridsum/2 u",
            parts: [&bound.0, &report[shape.span(Part::Offsets, Part::Tag)], &[], &[]],
        }
    }

    pub fn hash(&self) -> Hash {
        hash(self.tag, &self.parts)
    }

    pub fn challenge(&self) -> Small {
        Small::read(&self.hash().0)
    }
}

/// `a` and `b`, such that `a1 b1 + a2 b2 = 4 r0^2 + r1^2 + r2^2 + r3^2`, which is the *norm* of `r`.
pub fn factors(&[r0, r1, r2, r3]: &[Small; 4]) -> ([Small; 2], [Small; 2]) {
    let (twice, j_r1, j_r3) = (r0 + r0, Small::J * r1, Small::J * r3);
    ([twice + j_r1, r2 + j_r3], [twice - j_r1, r2 - j_r3])
}

impl Dealing<&[u8]> {
    /// `V`, at the point where the sharings have these masks and this tag. Anything but the claimed value is secret.
    pub(super) fn evaluate(&self, &[c, u]: &[Small; 2], masks: &[DigitMasks], tag: Small) -> Small {
        let mut value = Small::read(self.part(Part::Tag)) - tag;
        for digit in (0..self.shape.digits()).rev() {
            for &check in self.checks(digit, c, &masks[digit]).iter().rev() {
                value = value * u + check;
            }
        }
        value
    }

    /// The claimed polynomial, at an operator's number.
    pub(super) fn claimed(&self, at: u8) -> Small {
        let claims = self.part(Part::Claims).chunks(16).rev();
        claims.fold(Small::default(), |sum, claim| (sum + Small::read(claim)) * Small::from(u64::from(at)))
    }

    /// `D0` to `D3` of one digit.
    pub(super) fn checks(&self, digit: usize, c: Small, masks: &DigitMasks) -> [Small; 4] {
        let number = |k: usize| Small::read(&self.part(Part::Norms)[64 * digit + 16 * k..]);
        let (norm, t, z) = (number(0) - masks.g, number(1), [number(2), number(3)]);
        let offsets = &self.part(Part::Offsets).as_chunks().0[4 * digit..];
        let mut sphere = norm - Small::from(SUM_OF_SQUARES);
        for (k, (offset, &r)) in offsets.iter().zip(&masks.r).enumerate() {
            let e = Small::from(u64::from_le_bytes(*offset));
            let (e, r) = if k == 0 { (e + e - Small::from(DIGIT_MAX), r + r) } else { (e, r) };
            sphere = sphere + e * (e - r - r);
        }
        let (a, b) = factors(&masks.r);
        let response = |k: usize| z[k] - masks.p[k] - c * a[k];
        [sphere, response(0), response(1), z[0] * b[0] + z[1] * b[1] + masks.m - t - c * norm]
    }
}
