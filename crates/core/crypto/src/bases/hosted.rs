//! Tables in RAM, made on first use: up to 70 KiB for each base, and 10 for each exchange key.

use crate::Point;
use crate::group::to_factor;
use crate::hash::hash_wide;
use alloc::{boxed::Box, vec::Vec};
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::RistrettoBasepointTable;
use curve25519_dalek::{RistrettoPoint, Scalar};
use gridsum_curve::{Bases, Element, Engine, Factor, FixedBase};
use once_cell::race::OnceBox;
use zeroize::Zeroizing;

/// Adds up each factor times the base at its index, in constant time.
pub(crate) fn sum(terms: &[(usize, Factor)]) -> Element {
    static BASES: OnceBox<Bases> = OnceBox::new();
    BASES.get_or_init(|| Box::new(Bases::new(Engine::fastest(), elements()))).sum(terms)
}

/// The same for each pair of factors, which are those of `G` and `H`.
pub(crate) fn sum_each(factors: &[Factor]) -> Zeroizing<Box<[Element]>> {
    static BASES: OnceBox<Vec<FixedBase>> = OnceBox::new();
    Engine::fastest()
        .secret_sums(BASES.get_or_init(|| Box::new(elements().iter().map(FixedBase::new).collect())), factors)
}

/// The base at `index`.
pub(crate) fn element(index: usize) -> Element {
    elements()[index]
}

/// `value G + blinding H`, in constant time.
pub(crate) fn commit(value: &Scalar, blinding: &Scalar) -> RistrettoPoint {
    static TABLE: OnceBox<RistrettoBasepointTable> = OnceBox::new();
    let table = TABLE.get_or_init(|| Box::new(RistrettoBasepointTable::create(&blinding_base())));
    RistrettoPoint::mul_base(value) + blinding * table
}

/// `secret G`, in constant time.
pub(crate) fn public_key(secret: &Scalar) -> Point {
    RistrettoPoint::mul_base(secret).into()
}

/// Public keys, ready for Diffie-Hellman with any number of secrets.
pub(crate) struct ExchangeKeys {
    bases: Bases,
    count: usize,
}

impl ExchangeKeys {
    /// Returns `None` unless every key is [usable](Point::is_usable).
    pub fn new(keys: &[Point]) -> Option<Self> {
        let doubled = |key: Option<Element>| Some(key.filter(|key| !key.is_identity())?.doubled(1));
        let doubled: Option<Vec<_>> =
            Point::decode_all(keys.iter().copied()).into_iter().map(doubled).collect();
        Some(Self { bases: Bases::new(Engine::fastest(), &doubled?), count: keys.len() })
    }

    /// The encoding of `2 secret key`, for each key.
    pub fn shared(&self, secret: &Scalar) -> Zeroizing<Vec<[u8; 32]>> {
        let secret = Zeroizing::new(to_factor(secret));
        let share = |key| self.bases.sum(&*Zeroizing::new([(key, *secret)]));
        let shared = Zeroizing::new((0..self.count).map(share).collect::<Vec<_>>());
        Zeroizing::new(Engine::fastest().encode(&shared))
    }
}

fn elements() -> &'static [Element] {
    static ELEMENTS: OnceBox<Vec<Element>> = OnceBox::new();
    ELEMENTS.get_or_init(|| {
        let decoded =
            Point::decode_all([RISTRETTO_BASEPOINT_POINT, blinding_base()].map(Point::from)).into_iter();
        Box::new(decoded.map(|element| element.expect("every element's encoding decodes")).collect())
    })
}

fn blinding_base() -> RistrettoPoint {
    RistrettoPoint::from_uniform_bytes(&hash_wide("gridsum/1 blinding base", &[]))
}
