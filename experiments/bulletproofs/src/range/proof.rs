//! The bytes of a proof.

use super::Width;
use crate::Point;
use alloc::{vec, vec::Vec};
use gridsum_curve::Factor;

/// The first byte, which counts the blinding factors of the commitment.
const TAG: u8 = 1;

/// A proof whose scalars are canonical, and whose points are not the identity but are still to be decoded.
pub(super) struct Proof {
    pub a: Point,
    /// `L_j` and `R_j` for each halving.
    pub rounds: Vec<[Point; 2]>,
    pub a1: Point,
    pub b: Point,
    pub r1: Factor,
    pub s1: Factor,
    pub d1: Factor,
}

impl Proof {
    pub fn parse(width: Width, bytes: &[u8]) -> Option<Self> {
        let words = bytes.strip_prefix(&[TAG]).filter(|_| bytes.len() == width.proof_bytes())?;
        let ([d1, a, a1, b, r1, s1], rounds) = words.as_chunks::<32>().0.split_first_chunk()?;
        let proof = Self {
            a: Point(*a),
            rounds: rounds.as_chunks().0.iter().map(|pair| pair.map(Point)).collect(),
            a1: Point(*a1),
            b: Point(*b),
            r1: Factor::decode(r1)?,
            s1: Factor::decode(s1)?,
            d1: Factor::decode(d1)?,
        };
        Some(proof).filter(|proof| proof.points().all(|point| point != Point::default()))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let fixed =
            [self.d1.to_bytes(), self.a.0, self.a1.0, self.b.0, self.r1.to_bytes(), self.s1.to_bytes()];
        let mut bytes = vec![TAG];
        bytes.extend(fixed.as_flattened());
        bytes.extend(self.rounds.as_flattened().iter().flat_map(|point| point.0));
        bytes
    }

    /// `A`, `A1`, `B`, `L_1`, `R_1`, `L_2` and so on.
    pub fn points(&self) -> impl Iterator<Item = Point> {
        [self.a, self.a1, self.b].into_iter().chain(self.rounds.as_flattened().iter().copied())
    }
}
