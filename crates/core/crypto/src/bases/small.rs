//! What `hosted.rs` does, with no tables in RAM and nothing to initialise.

use super::{BLINDING, VALUE};
use crate::Point;
use crate::group::{from_element, to_factor};
use alloc::vec::Vec;
use curve25519_dalek::{RistrettoPoint, Scalar};
use gridsum_curve::{Element, Factor, StoredBases};
use zeroize::Zeroizing;

/// A test in `mod.rs` makes these from the bases' definitions, and compares.
pub(super) static TABLES: &[u8] = include_bytes!("tables.bin");

pub(crate) fn sum(terms: &[(usize, Factor)]) -> Element {
    StoredBases::new(TABLES).sum(terms)
}

pub(crate) fn element(index: usize) -> Element {
    StoredBases::new(TABLES).element(index)
}

pub(crate) fn commit(value: &Scalar, blinding: &Scalar) -> RistrettoPoint {
    from_element(sum(&[(VALUE, to_factor(value)), (BLINDING, to_factor(blinding))]))
}

pub(crate) fn public_key(secret: &Scalar) -> Point {
    Point::encode_each([sum(&*Zeroizing::new([(VALUE, to_factor(secret))]))])[0]
}

pub(crate) struct ExchangeKeys(Vec<Point>);

impl ExchangeKeys {
    pub fn new(keys: &[Point]) -> Option<Self> {
        keys.iter().all(Point::is_usable).then(|| Self(keys.to_vec()))
    }

    pub fn shared(&self, secret: &Scalar) -> Zeroizing<Vec<[u8; 32]>> {
        let twice = Zeroizing::new(secret + secret);
        let shared = |key: &Point| (key.decode().expect("`new` has checked it") * *twice).compress().0;
        Zeroizing::new(self.0.iter().map(shared).collect())
    }
}

/// A meter has no use for this.
#[cfg(target_os = "none")]
pub(crate) fn sum_each(factors: &[Factor]) -> Vec<Element> {
    factors.chunks(2).map(|pair| sum(&[(VALUE, pair[0]), (BLINDING, pair[1])])).collect()
}
