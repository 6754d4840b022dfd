//! The curve's part in making Ed25519 signatures, and in verifying them under a few fixed keys. Verifying takes variable time.
//!
//! Each lane works out one signature's `sB - kA` exactly, from tables and without doublings. Nothing is combined at random,
//! so points of mixed order get the same answers as from a verifier that takes one signature at a time.

use crate::constants::{D, ONE, ZERO};
use crate::edwards::{Affine, Point, invert_all};
use crate::exchange::Wiped;
use crate::field::{Field, LANES_MAX, Lanes, Mask, OneLane, Serial};
use crate::ristretto::{inverse_square_root, power_p_minus_5_over_8};
use crate::{Element, Engine, Factor, FixedBase};
use alloc::vec::Vec;

/// A row has the multiples from 0 to 128.
const ROW: usize = 129;

/// A point of edwards25519 with 484 KiB of its multiples: row `i` has those of `256^i` times the point.
pub struct Multiples(Vec<Affine>);

/// A point and its factor, which is little-endian and below `2^253`.
pub type Term<'a> = (&'a Multiples, [u8; 32]);

impl Multiples {
    /// Decodes a point as in RFC 8032, but for taking `y` modulo `p`. Gives `None` if there is none, or its order is small.
    pub fn new(encoding: &[u8; 32]) -> Option<Self> {
        let (point, is_usable) = decode(OneLane, Serial::from_bytes(*encoding), encoding[31] >> 7);
        (is_usable & 1 == 1).then(|| Self::of(Element(point)))
    }

    /// Those of an element, for [`crate::Engine::public_doubles`].
    pub fn of(Element(mut point): Element) -> Self {
        let mut multiples = Vec::with_capacity(32 * ROW);
        for _ in 0..32 {
            let addend = point.addend(OneLane);
            let row = core::iter::successors(Some(Point::IDENTITY), |it| Some(it.add(&addend, 0))).take(ROW);
            multiples.extend(Affine::all(&Vec::from_iter(&Vec::from_iter(row))));
            point = point.doubled(8);
        }
        Self(multiples)
    }

    /// Adds each lane's term, but subtracts it in the lanes of `negate`.
    #[inline(always)]
    pub(crate) fn add_to<'a, L: Lanes>(
        lanes: L,
        mut total: Point<L::Field>,
        term: impl Fn(usize) -> (&'a Self, &'a [u8; 32]),
        negate: Mask,
    ) -> Point<L::Field> {
        let (mut chosen, mut carries): (_, Mask) = ([&term(0).0.0[0]; LANES_MAX], 0);
        for place in 0..32 {
            // A digit above 128 is taken as itself less 256, and carries. The last is too small for that.
            let carried = core::mem::take(&mut carries);
            for (lane, chosen) in chosen[..L::COUNT].iter_mut().enumerate() {
                let (Self(multiples), factor) = term(lane);
                let digit = usize::from(factor[place]) + usize::from(carried >> lane & 1);
                carries |= Mask::from(digit > 128) << lane;
                *chosen = &multiples[place * ROW + digit.min(256 - digit)];
            }
            total = total.add_affine(&Affine::gather(lanes, |lane| chosen[lane]), carries ^ negate);
        }
        total
    }
}

#[inline(always)]
pub(crate) fn differences<L: Lanes>(lanes: L, pairs: &[[Term<'_>; 2]]) -> Vec<Option<[u8; 32]>> {
    let (mut points, mut are_small) = (Vec::with_capacity(pairs.len()), Vec::with_capacity(pairs.len()));
    for pairs in pairs.chunks(L::COUNT) {
        let mut total = Point::IDENTITY.splat(lanes);
        for (side, signs) in [(0, 0), (1, Mask::MAX)] {
            let term = |lane: usize| {
                let (multiples, factor) = &pairs[lane.min(pairs.len() - 1)][side];
                (*multiples, factor)
            };
            total = Multiples::add_to(lanes, total, term, signs);
        }
        let (mut scattered, small) = ([Point::IDENTITY; LANES_MAX], has_small_order(total));
        total.scatter(&mut scattered, |lane| lane);
        points.extend_from_slice(&scattered[..pairs.len()]);
        are_small.extend((0..pairs.len()).map(|lane| small >> lane & 1 == 1));
    }
    encode(points.iter()).zip(are_small).map(|(bytes, is_small)| (!is_small).then_some(bytes)).collect()
}

/// The base point of Ed25519, for signing.
pub struct Ed25519Base([FixedBase; 1]);

impl Ed25519Base {
    /// Its product with each factor, as Ed25519 encodes it, in constant time.
    pub fn multiples(&self, engine: Engine, factors: &[Factor]) -> Vec<[u8; 32]> {
        encode(engine.secret_sums(&self.0, factors).iter().map(|it| &it.0)).collect()
    }
}

impl Default for Ed25519Base {
    fn default() -> Self {
        let four_fifths = Serial::from_bytes(core::array::from_fn(|i| if i == 0 { 0x58 } else { 0x66 }));
        Self([FixedBase::new(&Element(decode(OneLane, four_fifths, 0).0))])
    }
}

fn encode<'a>(points: impl Iterator<Item = &'a Point<Serial>> + Clone) -> impl Iterator<Item = [u8; 32]> {
    let mut inverses = Wiped(Vec::from_iter(points.clone().map(|point| point.z)));
    invert_all(&mut inverses.0);
    points.enumerate().map(move |(index, point)| {
        let Wiped(inverses) = &inverses;
        let mut bytes = (point.y * inverses[index]).to_bytes();
        bytes[31] |= (point.x * inverses[index]).is_negative() << 7;
        bytes
    })
}

/// Decodes as in RFC 8032. Gives `None` if any of them is no point, or its order is small.
#[inline(always)]
pub(crate) fn decode_all<L: Lanes>(lanes: L, encodings: &[[u8; 32]]) -> Option<Vec<Element>> {
    let mut elements = Vec::with_capacity(encodings.len());
    for encodings in encodings.chunks(L::COUNT) {
        let (mut ys, mut signs, mut points) = ([ZERO; LANES_MAX], 0, [Point::IDENTITY; LANES_MAX]);
        for (lane, &(mut bytes)) in encodings.iter().enumerate() {
            signs |= bytes[31] >> 7 << lane;
            bytes[31] &= 0x7f;
            ys[lane] = Some(Serial::from_bytes(bytes)).filter(|y| y.to_bytes() == bytes)?;
        }
        let (decoded, are_usable) = decode(lanes, lanes.gather(|lane| &ys[lane]), signs);
        if (are_usable.trailing_ones() as usize) < encodings.len() {
            return None;
        }
        decoded.scatter(&mut points, |lane| lane);
        elements.extend(points[..encodings.len()].iter().copied().map(Element));
    }
    Some(elements)
}

/// The points with this `y` and these signs of `x`, and where there is one whose order is not small.
#[inline(always)]
fn decode<L: Lanes>(lanes: L, y: L::Field, signs: Mask) -> (Point<L::Field>, Mask) {
    let z = lanes.splat(&ONE);
    let (u, v) = (y.square() - z, lanes.splat(&D) * y.square() + z);
    let (root, is_square) = inverse_square_root(lanes, u * v, power_p_minus_5_over_8(&[u * v])[0]);
    let x = u * root;
    let x = x.select(lanes.splat(&ZERO) - x, x.is_negative() ^ signs);
    let point = Point { x, y, z, t: x * y };
    (point, is_square & !has_small_order(point))
}

/// Only the identity and the point of order 2 have an `x` of zero.
#[inline(always)]
fn has_small_order<F: Field>(point: Point<F>) -> Mask {
    point.doubled(2).x.is_zero()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Engine, Factor};
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::edwards::CompressedEdwardsY;
    use curve25519_dalek::{EdwardsPoint, Scalar};

    fn encoding(point: EdwardsPoint) -> Option<[u8; 32]> {
        (!point.is_small_order()).then(|| point.compress().0)
    }

    #[test]
    fn every_digit_and_carry_is_multiplied_rightly_in_any_lane() {
        let a = EdwardsPoint::mul_base(&3u8.into());
        let b = a + EIGHT_TORSION[1];
        let [of_a, of_b] = [a, b].map(|point| Multiples::new(&point.compress().0).unwrap());
        let scalar = |byte| Scalar::from_bytes_mod_order(core::array::from_fn(|i| byte >> (i / 31 * 4)));
        // Equal factors leave each of the points of small order.
        let factors = (0..=u8::MAX)
            .flat_map(|byte| [[byte, byte.wrapping_mul(77)], [byte; 2]].map(|it| it.map(scalar)));
        let factors = Vec::from_iter(factors.chain([[-Scalar::ONE, Scalar::ZERO]]));
        let pairs =
            Vec::from_iter(factors.iter().map(|[s, k]| [(&of_a, s.to_bytes()), (&of_b, k.to_bytes())]));
        let expected = Vec::from_iter(factors.iter().map(|[s, k]| encoding(s * a - k * b)));
        for (engine, count) in Engine::available().flat_map(|it| [0, 3, pairs.len()].map(|count| (it, count)))
        {
            assert_eq!(engine.edwards_differences(&pairs[..count]), expected[..count]);
        }
    }

    #[test]
    fn the_base_point_is_multiplied_rightly_by_every_digit_in_any_lane() {
        let scalars =
            (0..=u8::MAX).map(|byte| Scalar::from_bytes_mod_order([byte; 32])).chain([-Scalar::ONE]);
        let factors = Vec::from_iter(scalars.clone().map(|it| Factor::reduce(it.as_bytes())));
        let expected = Vec::from_iter(scalars.map(|it| EdwardsPoint::mul_base(&it).compress().0));
        for (engine, count) in
            Engine::available().flat_map(|it| [0, 3, factors.len()].map(|count| (it, count)))
        {
            assert_eq!(Ed25519Base::default().multiples(engine, &factors[..count]), expected[..count]);
        }
    }

    #[test]
    fn any_bytes_are_decoded_as_the_library_does() {
        let low = (0..40).map(|y| core::array::from_fn(|i| if i == 0 { y } else { 0 }));
        let beyond_p = (0xe0..=0xff).map(|y| core::array::from_fn(|i| if i == 0 { y } else { 0xff }));
        for mut bytes in low.chain(beyond_p).chain(EIGHT_TORSION.map(|point| point.compress().0)) {
            for _ in 0..2 {
                bytes[31] ^= 0x80;
                let once = |it| {
                    Engine::PORTABLE.edwards_differences(&[[(&it, Scalar::ONE.to_bytes()), (&it, [0; 32])]])
                        [0]
                };
                let expected = CompressedEdwardsY(bytes).decompress().and_then(encoding);
                assert_eq!(Multiples::new(&bytes).map(once), expected.map(Some));
                for engine in Engine::available() {
                    let cancels = engine.edwards_cancel(&[bytes; 10], &[Factor::ONE, -Factor::ONE].repeat(5));
                    assert_eq!(cancels, expected == Some(bytes));
                }
            }
        }
    }
}
