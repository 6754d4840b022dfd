//! One element of the group.

use crate::edwards::Point;
use crate::field::{Field, LANES_MAX, Lanes, Mask, OneLane, Serial};
use core::ops::{Add, AddAssign, Sub, SubAssign};

/// An element of ristretto255. Operations on single elements take constant time.
#[derive(Clone, Copy, Debug)]
pub struct Element(pub(crate) Point<Serial>);

impl Element {
    /// The identity.
    pub const IDENTITY: Self = Self(Point::IDENTITY);

    /// Whether this is the identity.
    pub fn is_identity(&self) -> bool {
        (self.0.x * self.0.y).is_zero() == 1
    }

    /// Returns `other` if the lowest bit of `choice` is set, and otherwise `self`.
    pub fn select(&self, other: &Self, choice: u8) -> Self {
        Self(self.0.select(&other.0, choice))
    }

    /// Multiplies by `2^count`.
    pub fn doubled(self, count: usize) -> Self {
        Self(self.0.doubled(count))
    }

    fn add_signed(&self, other: &Self, negate: Mask) -> Self {
        Self(self.0.add(&other.0.addend(OneLane), negate))
    }
}

/// Adds the second of each pair to the first. The lanes are pairs.
#[inline(always)]
pub(crate) fn add_each<L: Lanes>(lanes: L, pairs: &mut [(&mut Element, &Element)]) {
    for pairs in pairs.chunks_mut(L::COUNT) {
        let (last, mut added) = (pairs.len() - 1, [Point::IDENTITY; LANES_MAX]);
        let terms = Point::gather(lanes, |lane| &pairs[lane.min(last)].1.0).addend(lanes);
        Point::gather(lanes, |lane| &pairs[lane.min(last)].0.0)
            .add(&terms, 0)
            .scatter(&mut added, |lane| lane);
        for ((sum, _), added) in pairs.iter_mut().zip(&added) {
            sum.0 = *added;
        }
    }
}

/// RFC 9496, section 4.3.3.
impl PartialEq for Element {
    fn eq(&self, other: &Self) -> bool {
        let (a, b) = (&self.0, &other.0);
        (a.x * b.y - a.y * b.x).is_zero() | (a.y * b.y - a.x * b.x).is_zero() == 1
    }
}

impl Eq for Element {}

impl Default for Element {
    fn default() -> Self {
        Self::IDENTITY
    }
}

impl zeroize::DefaultIsZeroes for Element {}

impl Add for Element {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.add_signed(&other, 0)
    }
}

impl Sub for Element {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add_signed(&other, 1)
    }
}

impl AddAssign<&Element> for Element {
    fn add_assign(&mut self, other: &Self) {
        *self = self.add_signed(other, 0);
    }
}

impl SubAssign<&Element> for Element {
    fn sub_assign(&mut self, other: &Self) {
        *self = self.add_signed(other, 1);
    }
}
