//! Polynomials whose coefficients are elements, evaluated at a small public number. The lanes are polynomials.

use crate::Element;
use crate::edwards::Point;
use crate::field::{LANES_MAX, Lanes};
use alloc::vec::Vec;

#[inline(always)]
pub(crate) fn evaluate_all<L: Lanes>(lanes: L, polynomials: &[&[Element]], x: u8) -> Vec<Element> {
    let mut values = Vec::with_capacity(polynomials.len());
    for polynomials in polynomials.chunks(L::COUNT) {
        let length = polynomials.iter().map(|polynomial| polynomial.len()).max().unwrap_or(0);
        let mut value = Point::IDENTITY.splat(lanes);
        for k in (0..length).rev() {
            let coefficient = |lane: usize| polynomials.get(lane).and_then(|polynomial| polynomial.get(k));
            let next = Point::gather(lanes, |lane| &coefficient(lane).unwrap_or(&Element::IDENTITY).0);
            value = if k + 1 == length || x == 0 {
                next
            } else {
                times(lanes, value, x).add(&next.addend(lanes), 0)
            };
        }
        let mut points = [Point::IDENTITY; LANES_MAX];
        value.scatter(&mut points, |lane| lane);
        values.extend(points[..polynomials.len()].iter().copied().map(Element));
    }
    values
}

/// Doubles and adds. `x` is not zero.
#[inline(always)]
fn times<L: Lanes>(lanes: L, point: Point<L::Field>, x: u8) -> Point<L::Field> {
    let (addend, mut product) = (point.addend(lanes), point);
    for bit in (0..x.ilog2()).rev() {
        product = product.doubled(1);
        if x >> bit & 1 == 1 {
            product = product.add(&addend, 0);
        }
    }
    product
}
