//! Decoding and encoding, step for step as in RFC 9496, section 4.3.

use crate::Element;
use crate::constants::{D, INVSQRT_A_MINUS_D, ONE, SQRT_M1, ZERO};
use crate::edwards::Point;
use crate::field::{Field, LANES_MAX, Lanes, Mask, Serial};
use alloc::vec::Vec;

/// A square root is a chain of 250 squarings, each of which waits for the last. This many chains fill the waits.
const CHAINS: usize = 2;
/// The prime, little-endian.
const P: [u8; 32] = {
    let mut bytes = [0xff; 32];
    (bytes[0], bytes[31]) = (0xed, 0x7f);
    bytes
};

#[inline(always)]
pub(crate) fn decode_all<L: Lanes>(lanes: L, encodings: &[[u8; 32]]) -> Vec<Option<Element>> {
    let mut elements = Vec::with_capacity(encodings.len());
    for encodings in encodings.chunks(CHAINS * L::COUNT) {
        let mut decodings = [Decoding::begin(lanes, &encodings[..L::COUNT.min(encodings.len())]); CHAINS];
        for (decoding, encodings) in decodings.iter_mut().zip(encodings.chunks(L::COUNT)).skip(1) {
            *decoding = Decoding::begin(lanes, encodings);
        }
        let powers =
            power_p_minus_5_over_8::<_, CHAINS>(&core::array::from_fn(|chain| decodings[chain].radicand));
        for ((decoding, power), encodings) in decodings.iter().zip(powers).zip(encodings.chunks(L::COUNT)) {
            let (decoded, valid) = decoding.finish(lanes, power);
            let mut points = [Point::IDENTITY; LANES_MAX];
            decoded.scatter(&mut points, |lane| lane);
            for (lane, point) in points[..encodings.len()].iter().enumerate() {
                elements.push((valid >> lane & 1 == 1).then_some(Element(*point)));
            }
        }
    }
    elements
}

#[inline(always)]
pub(crate) fn encode_all<L: Lanes>(lanes: L, elements: &[Element]) -> Vec<[u8; 32]> {
    let mut encodings = Vec::with_capacity(elements.len().next_multiple_of(L::COUNT));
    for elements in elements.chunks(L::COUNT) {
        let points = Point::gather(lanes, |lane| &elements[lane.min(elements.len() - 1)].0);
        encode(lanes, &points).scatter(|_, s| encodings.push(s.to_bytes()));
    }
    encodings.truncate(elements.len());
    encodings
}

/// Encodings that wait for their square roots.
#[derive(Clone, Copy)]
pub(crate) struct Decoding<F> {
    canonical: Mask,
    s: F,
    u1: F,
    u2: F,
    v: F,
    pub radicand: F,
}

impl<F: Field> Decoding<F> {
    #[inline(always)]
    pub fn begin(lanes: impl Lanes<Field = F>, encodings: &[[u8; 32]]) -> Self {
        let (mut numbers, mut canonical) = ([ZERO; LANES_MAX], 0);
        for (lane, bytes) in encodings.iter().enumerate() {
            numbers[lane] = Serial::from_bytes(*bytes);
            canonical |= Mask::from(bytes[0] & 1 == 0 && bytes.iter().rev().lt(P.iter().rev())) << lane;
        }
        let s = lanes.gather(|lane| &numbers[lane]);
        let (one, ss) = (lanes.splat(&ONE), s.square());
        let (u1, u2) = (one - ss, one + ss);
        let u2_squared = u2.square();
        let v = lanes.splat(&ZERO) - lanes.splat(&D) * u1.square() - u2_squared;
        Self { canonical, s, u1, u2, v, radicand: v * u2_squared }
    }

    /// Takes [`power_p_minus_5_over_8`] of the radicand. Returns the points, and which of them are valid.
    ///
    /// Given any other number, a lane has the same point or is not valid.
    #[inline(always)]
    pub fn finish(&self, lanes: impl Lanes<Field = F>, power: F) -> (Point<F>, Mask) {
        let &Self { canonical, s, u1, u2, v, radicand } = self;
        let (inverse, was_square) = inverse_square_root(lanes, radicand, power);
        let den_x = inverse * u2;
        let x = absolute(lanes, (s + s) * den_x);
        let y = u1 * inverse * den_x * v;
        let t = x * y;
        (Point { x, y, z: lanes.splat(&ONE), t }, canonical & was_square & !t.is_negative() & !y.is_zero())
    }
}

#[inline(always)]
fn encode<L: Lanes>(lanes: L, &Point { x, y, z, t }: &Point<L::Field>) -> L::Field {
    let (u1, u2) = ((z + y) * (z - y), x * y);
    let radicand = u1 * u2.square();
    let (inverse, _) = inverse_square_root(lanes, radicand, power_p_minus_5_over_8(&[radicand])[0]);
    let (den1, den2) = (inverse * u1, inverse * u2);
    let z_inverse = den1 * den2 * t;
    let rotate = (t * z_inverse).is_negative();
    let i = lanes.splat(&SQRT_M1);
    let (x, y) = (x.select(y * i, rotate), y.select(x * i, rotate));
    let den_inverse = den2.select(den1 * lanes.splat(&INVSQRT_A_MINUS_D), rotate);
    absolute(lanes, den_inverse * (z - y).select(z + y, (x * z_inverse).is_negative()))
}

/// Returns a root of `1 / v`, and where there is one. Neither caller depends on which of the two it is.
#[inline(always)]
pub(crate) fn inverse_square_root<L: Lanes>(lanes: L, v: L::Field, r: L::Field) -> (L::Field, Mask) {
    // For r = v^((p - 5) / 8), v r^2 = v^((p - 1) / 4), which is 1 or -1 exactly if v is a nonzero square.
    let (check, one) = (v * r.square(), lanes.splat(&ONE));
    let flipped = (check + one).is_zero();
    (r.select(r * lanes.splat(&SQRT_M1), flipped), flipped | (check - one).is_zero())
}

/// Raises each to `2^252 - 3`.
#[inline(always)]
pub(crate) fn power_p_minus_5_over_8<F: Field, const N: usize>(v: &[F; N]) -> [F; N] {
    // Each step squares so many times, multiplies by one of the kept powers, and keeps the result in one place. The
    // exponents on the way are runs of 2, 4, 5, 10, 20, 40, 50, 100, 200 and 250 ones.
    const SQUARINGS: [u8; 11] = [1, 2, 1, 5, 10, 20, 10, 50, 100, 50, 2];
    const FACTORS: [usize; 11] = [0, 1, 0, 1, 2, 1, 2, 2, 1, 2, 0];
    const PLACES: [usize; 11] = [1, 1, 1, 2, 1, 1, 2, 1, 1, 1, 1];
    let (mut values, mut kept) = (*v, [*v; 3]);
    for step in 0..SQUARINGS.len() {
        for _ in 0..SQUARINGS[step] {
            for value in &mut values {
                *value = value.square();
            }
        }
        for (chain, value) in values.iter_mut().enumerate() {
            *value = value.times(&kept[FACTORS[step]][chain]);
            kept[PLACES[step]][chain] = *value;
        }
    }
    values
}

#[inline(always)]
fn absolute<L: Lanes>(lanes: L, value: L::Field) -> L::Field {
    value.select(lanes.splat(&ZERO) - value, value.is_negative())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Engine, Factor};

    fn elements() -> Vec<Element> {
        let small: Vec<_> = (0..=u8::MAX).map(|s| core::array::from_fn(|i| [s, 0][i.min(1)])).collect();
        Engine::PORTABLE.decode(&small).into_iter().flatten().collect()
    }

    /// Each element is four points of the curve, at any scale, and a sum may arrive at any of them.
    #[test]
    fn every_form_of_an_element_is_the_same_element() {
        let quarter = Element(Point { x: SQRT_M1, y: ZERO, z: ONE, t: ZERO });
        let scales = [ONE, ZERO - ONE, SQRT_M1, Serial([(1 << 51) + (1 << 15) - 1; 5])];
        for (element, engine) in elements().into_iter().flat_map(|e| Engine::available().map(move |n| (e, n)))
        {
            let coset = core::iter::successors(Some(element), |&form| Some(form + quarter)).take(4);
            let scaled = |Element(Point { x, y, z, t })| {
                scales.map(|by| Element(Point { x: x * by, y: y * by, z: z * by, t: t * by }))
            };
            let forms: Vec<_> = coset.flat_map(scaled).collect();
            let encoding = Engine::PORTABLE.encode(&[element])[0];
            assert!(engine.encode(&forms).iter().all(|bytes| *bytes == encoding));
            assert!(forms.iter().all(|&form| form == element && form.is_identity() == (encoding == [0; 32])));
            let in_turn = [Factor::ONE, -Factor::ONE].into_iter().cycle();
            assert!(engine.public_sum(in_turn.zip(&forms)).is_identity());
        }
    }

    /// `s^2 = 1` makes `y` zero, and `s^2 = -1` leaves nothing to take the root of.
    #[test]
    fn exceptional_encodings_are_refused_in_any_lane_and_spoil_no_other() {
        let good = Engine::PORTABLE.encode(&elements()[1..=LANES_MAX]);
        for bad in [ONE, ZERO - ONE, SQRT_M1, ZERO - SQRT_M1].map(Serial::to_bytes) {
            for (lane, engine) in (0..LANES_MAX).flat_map(|lane| Engine::available().map(move |n| (lane, n)))
            {
                let (mut encodings, mut expected) = (good.clone(), Engine::PORTABLE.decode(&good));
                (encodings[lane], expected[lane]) = (bad, None);
                assert_eq!(engine.decode(&encodings), expected);
            }
        }
    }
}
