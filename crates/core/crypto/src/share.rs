//! Shares and commitments. Both add, which is what lets operators total readings that they cannot see.

use crate::bases::{self, VALUE};
use crate::dealing::Dealing;
use crate::group::from_element;
use crate::{Operator, Point, commit};
use alloc::vec::Vec;
use core::fmt;
use core::ops::{AddAssign, SubAssign};
use curve25519_dalek::{RistrettoPoint, Scalar};
use gridsum_curve::{Element, Engine, Factor};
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

    pub(crate) fn add_scaled(&mut self, other: &Self, factor: &Scalar) {
        self.value += other.value * factor;
        self.blinding += other.blinding * factor;
    }
}

/// Interpolates at zero. The caller supplies `f + 1` shares of distinct operators that fit the commitments.
pub fn open(shares: &[(Operator, &Share)]) -> Share {
    let mut opening = Share::default();
    for ((_, share), weight) in shares.iter().zip(lagrange_weights(shares.iter().map(|it| it.0))) {
        opening.add_scaled(share, &weight);
    }
    opening
}

/// What each of these operators' shares is multiplied by in an opening. Each takes an inversion.
pub(crate) fn lagrange_weights(
    operators: impl Iterator<Item = Operator> + Clone,
) -> impl Iterator<Item = Scalar> {
    operators.clone().map(move |operator| {
        let others = operators.clone().filter(|other| *other != operator).map(|other| Scalar::from(other.0));
        let numerator: Scalar = others.clone().product();
        let denominator: Scalar = others.map(|other| other - Scalar::from(operator.0)).product();
        numerator * denominator.invert()
    })
}

/// Commitments to a polynomial's coefficients, constant term first. The default is the empty sum.
///
/// A report's commitment to its value is `C_0 + d G`. The offsets `d` are added up apart, and multiplied only when a sum is
/// read, so no caller can leave them out.
#[derive(Clone, Debug, Default)]
pub struct Commitments {
    elements: Vec<Element>,
    /// Each report's has at most 80 bits, so there is room for 2^47 of them.
    offset: i128,
}

impl Commitments {
    pub(crate) fn new(elements: &[Element], offset: i128) -> Self {
        Self { elements: elements.into(), offset }
    }

    /// Those of a report's value. Returns `None` if any of them is not a group element.
    pub fn of(dealing: &Dealing<&[u8]>) -> Option<Self> {
        let points = Vec::from_iter(dealing.commitments().iter().copied().map(Point));
        Some(Self::decode(&points)?.plus(dealing.offset().cast_signed()))
    }

    /// Reads what [`Self::encode`] wrote. Returns `None` if any of them is not a group element.
    pub fn decode(points: &[Point]) -> Option<Self> {
        Self::decode_all(&[points]).pop()?
    }

    /// Decodes many, in less than half the time that one by one takes.
    pub fn decode_all(sums: &[&[Point]]) -> Vec<Option<Self>> {
        let elements = Point::decode_all(sums.iter().copied().flatten().copied());
        let mut rest = &elements[..];
        let next = |count: usize| {
            let mut elements = Vec::with_capacity(count);
            elements.extend(rest.split_off(..count)?.iter().flatten());
            (elements.len() == count).then_some(Self { elements, offset: 0 })
        };
        sums.iter().map(|points| points.len()).map(next).collect()
    }

    /// The commitments to the secret plus a public number.
    pub fn plus(self, number: i128) -> Self {
        Self { offset: self.offset + number, ..self }
    }

    /// Encodes the first `count` of them; those that a short sum lacks are the identity.
    pub fn encode(&self, count: usize) -> Vec<Point> {
        Self::encode_all(core::slice::from_ref(self), count).concat()
    }

    /// Encodes many, which fills the engine's lanes.
    pub fn encode_all(sums: &[Self], count: usize) -> Vec<Vec<Point>> {
        let mut elements = Vec::with_capacity(sums.len() * count);
        for sum in sums {
            let element = |k: usize| sum.elements.get(k).copied().unwrap_or_default();
            elements
                .extend((0..count).map(|k| if k == 0 { sum.with_offset(element(k)) } else { element(k) }));
        }
        Point::encode_all(&elements).chunks(count.max(1)).map(Vec::from).collect()
    }

    /// The commitment to the secret itself. It costs two square roots, so add first and ask afterwards.
    pub fn constant(&self) -> RistrettoPoint {
        from_element(self.with_offset(self.elements.first().copied().unwrap_or_default()))
    }

    /// The commitment to one operator's share.
    pub fn at(&self, operator: Operator) -> RistrettoPoint {
        from_element(self.with_offset(Engine::fastest().evaluate(&[&self.elements], operator.0)[0]))
    }

    /// The coefficients' commitments, of which the first lacks [`Self::offset`] times `G`.
    pub(crate) fn elements(&self) -> &[Element] {
        &self.elements
    }

    pub(crate) fn offset(&self) -> Factor {
        let size = Factor::reduce(&self.offset.unsigned_abs().to_le_bytes());
        if self.offset < 0 { -size } else { size }
    }

    fn with_offset(&self, element: Element) -> Element {
        if self.offset == 0 { element } else { element + bases::sum(&[(VALUE, self.offset())]) }
    }

    fn with_room_for(&mut self, other: &Self) -> &mut [Element] {
        if self.elements.len() < other.elements.len() {
            self.elements.resize(other.elements.len(), Element::IDENTITY);
        }
        &mut self.elements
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
        Engine::fastest()
            .add_each(&mut Vec::from_iter(self.with_room_for(other).iter_mut().zip(&other.elements)));
        self.offset += other.offset;
    }
}

impl SubAssign<&Commitments> for Commitments {
    fn sub_assign(&mut self, other: &Commitments) {
        self.with_room_for(other).iter_mut().zip(&other.elements).for_each(|(mine, theirs)| *mine -= theirs);
        self.offset -= other.offset;
    }
}

impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Share(..)")
    }
}
