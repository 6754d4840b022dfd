//! Shares and commitments. Both add, which is what lets operators total readings that they cannot see.

use crate::bases::{self, BLINDING, VALUE};
use crate::group::{from_element, to_factor};
use crate::{Operator, Point, commit};
use alloc::vec::Vec;
use core::fmt;
use core::ops::{AddAssign, SubAssign};
use curve25519_dalek::{RistrettoPoint, Scalar};
use gridsum_curve::{Element, Engine};
use zeroize::{Zeroize, ZeroizeOnDrop};

/// One point on a value polynomial and on its blinding polynomial. At zero, it is the opening.
#[derive(Clone, Default, PartialEq, Eq, Zeroize, ZeroizeOnDrop)]
pub struct Share {
    /// `a(i)`.
    pub value: Scalar,
    /// `b(i)`.
    pub blinding: Scalar,
}

impl Share {
    /// The commitment that this share opens.
    pub fn commitment(&self) -> RistrettoPoint {
        commit(&self.value, &self.blinding)
    }

    /// Returns `value || blinding`.
    pub fn to_bytes(&self) -> [[u8; 32]; 2] {
        [self.value.to_bytes(), self.blinding.to_bytes()]
    }

    /// Reads what [`Self::to_bytes`] wrote, refusing any other encoding of the same scalars.
    pub fn from_bytes(bytes: &[[u8; 32]; 2]) -> Option<Self> {
        let scalar = |bytes| Option::from(Scalar::from_canonical_bytes(bytes));
        Some(Self { value: scalar(bytes[0])?, blinding: scalar(bytes[1])? })
    }

    /// As [`Self::commitment`].
    pub(crate) fn element(&self) -> Element {
        bases::sum(&[(VALUE, to_factor(&self.value)), (BLINDING, to_factor(&self.blinding))])
    }

    fn add_scaled(&mut self, other: &Self, factor: &Scalar) {
        self.value += other.value * factor;
        self.blinding += other.blinding * factor;
    }
}

/// Interpolates at zero. The caller supplies `f + 1` shares of distinct operators that fit the commitments.
pub fn open(shares: &[(Operator, &Share)]) -> Share {
    let mut opening = Share::default();
    for (operator, share) in shares {
        let others =
            shares.iter().filter(|(other, _)| other != operator).map(|(other, _)| Scalar::from(other.0));
        let numerator: Scalar = others.clone().product();
        let denominator: Scalar = others.map(|other| other - Scalar::from(operator.0)).product();
        opening.add_scaled(share, &(numerator * denominator.invert()));
    }
    opening
}

/// Commitments to a polynomial's coefficients, constant term first. The default is the empty sum.
#[derive(Clone, Debug, Default)]
pub struct Commitments(Vec<Element>);

impl Commitments {
    /// Returns `None` if any of them is not a group element.
    pub fn decode(points: &[Point]) -> Option<Self> {
        Self::decode_all(&[points]).pop()?
    }

    /// Decodes the commitments of many dealings, in less than half the time that one by one takes.
    pub fn decode_all(dealings: &[&[Point]]) -> Vec<Option<Self>> {
        let elements = Point::decode_all(dealings.iter().copied().flatten().copied());
        let mut rest = &elements[..];
        let next = |points: &&[Point]| {
            let mut decoded = Vec::with_capacity(points.len());
            decoded.extend(rest.split_off(..points.len())?.iter().flatten());
            (decoded.len() == points.len()).then_some(Self(decoded))
        };
        dealings.iter().map(next).collect()
    }

    /// Encodes the first `count` of them; those that a short sum lacks are the identity.
    pub fn encode(&self, count: usize) -> Vec<Point> {
        let mut points = Point::encode_all(&self.0);
        points.resize(count, Point::default());
        points
    }

    /// The commitment to the secret itself. It costs two square roots, so add first and ask afterwards.
    pub fn constant(&self) -> RistrettoPoint {
        from_element(self.first())
    }

    /// The commitment to one operator's share.
    pub fn at(&self, operator: Operator) -> RistrettoPoint {
        from_element(Engine::fastest().evaluate(&[&self.0], operator.0)[0])
    }

    pub(crate) fn first(&self) -> Element {
        self.0.first().copied().unwrap_or_default()
    }

    pub(crate) fn elements(&self) -> &[Element] {
        &self.0
    }

    fn aligned<'a>(&'a mut self, other: &'a Self) -> impl Iterator<Item = (&'a mut Element, &'a Element)> {
        if self.0.len() < other.0.len() {
            self.0.resize(other.0.len(), Element::IDENTITY);
        }
        self.0.iter_mut().zip(&other.0)
    }
}

impl AddAssign<&Share> for Share {
    fn add_assign(&mut self, other: &Share) {
        self.value += other.value;
        self.blinding += other.blinding;
    }
}

impl SubAssign<&Share> for Share {
    fn sub_assign(&mut self, other: &Share) {
        self.value -= other.value;
        self.blinding -= other.blinding;
    }
}

impl AddAssign<&Commitments> for Commitments {
    fn add_assign(&mut self, other: &Commitments) {
        self.aligned(other).for_each(|(mine, theirs)| *mine += theirs);
    }
}

impl SubAssign<&Commitments> for Commitments {
    fn sub_assign(&mut self, other: &Commitments) {
        self.aligned(other).for_each(|(mine, theirs)| *mine -= theirs);
    }
}

impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Share(..)")
    }
}
