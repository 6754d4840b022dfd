//! Secret factors: their digits, and many multiples of one public element. All in constant time.

use crate::edwards::Point;
use crate::field::{LANES_MAX, Lanes, Mask, OneLane};
use crate::{Element, Factor};
use alloc::vec::Vec;
use zeroize::Zeroizing;

/// A factor has this many digits in base 16.
pub(crate) const DIGITS: usize = 64;
/// The largest magnitude of a digit.
pub(crate) const RANKS: usize = 8;

/// The digits of a factor, from -8 to 7, lowest first. A factor has 253 bits, so the last never carries.
pub(crate) fn digits(factor: &Factor) -> Zeroizing<[i8; DIGITS]> {
    let bytes = Zeroizing::new(factor.to_bytes());
    let mut carry = 0;
    Zeroizing::new(core::array::from_fn(|i| {
        let digit = (bytes[i / 2] >> (i % 2 * 4) & 15).cast_signed() + carry;
        carry = (digit + 8) >> 4;
        digit - (carry << 4)
    }))
}

/// One digit in each lane, as masks. Tables are read in full under these, and never indexed by a secret.
pub(crate) struct Choice {
    /// The lanes whose digit has magnitude 1, 2 and so on.
    pub ranks: [Mask; RANKS],
    pub negate: Mask,
}

impl Choice {
    #[inline(always)]
    pub fn new<L: Lanes>(digit: impl Fn(usize) -> i8) -> Self {
        let (mut ranks, mut negate) = ([0; RANKS], 0);
        for lane in 0..L::COUNT {
            let (digit, sign) = (digit(lane), digit(lane) >> 7);
            let magnitude = (digit ^ sign) - sign;
            for (mask, rank) in ranks.iter_mut().zip(1i8..) {
                // Both are below 16, so taking 1 from their XOR sets the top bit only if they are equal.
                *mask |= (((magnitude ^ rank) - 1).cast_unsigned() >> 7) << lane;
            }
            negate |= (sign.cast_unsigned() & 1) << lane;
        }
        Self { ranks, negate }
    }
}

/// Multiplies `element` by each factor, by Yao's method: all of them share its 252 doublings.
#[inline(always)]
pub(crate) fn multiples<L: Lanes>(lanes: L, element: &Element, factors: &[Factor]) -> Vec<Element> {
    let powers = core::iter::successors(Some(*element), |power| Some(power.doubled(4)));
    let powers: Vec<_> = powers.take(DIGITS).map(|power| power.0.addend(OneLane)).collect();
    let mut products = Vec::with_capacity(factors.len());
    for factors in factors.chunks(L::COUNT) {
        let digits: Vec<_> =
            (0..L::COUNT).map(|lane| digits(&factors[lane.min(factors.len() - 1)])).collect();
        let mut buckets = [Point::IDENTITY.splat(lanes); RANKS];
        for (position, power) in powers.iter().enumerate() {
            let choice = Choice::new::<L>(|lane| digits[lane][position]);
            let mut chosen = buckets[0];
            for (bucket, &mask) in buckets.iter().zip(&choice.ranks) {
                chosen = chosen.select(bucket, mask);
            }
            let added = chosen.add(&power.splat(lanes), choice.negate);
            for (bucket, &mask) in buckets.iter_mut().zip(&choice.ranks) {
                *bucket = bucket.select(&added, mask);
            }
        }
        let mut points = [Point::IDENTITY; LANES_MAX];
        Point::ranked_sum(lanes, RANKS, |rank| buckets[rank - 1]).scatter(&mut points, |lane| lane);
        products.extend(points[..factors.len()].iter().copied().map(Element));
    }
    products
}
