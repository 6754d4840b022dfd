//! Decoding two or three points without a square root, from one number that somebody else has worked out.
//!
//! That *clue* is the sum of their roots. The squares are known, so each root is a fraction in the sum and the squares
//! (Khabbazian, Gulliver and Bhargava, "Double point compression", 2007). That takes a tenth of the products.
//!
//! **A clue is never trusted.** The roots that it gives get the same check as those of an exponentiation, and all that pass
//! it give the same point. Where one fails, the points are decoded as if there had been no clue.

// Indices name a row's points here, and iterator adaptors are not reliably inlined.
#![allow(clippy::needless_range_loop)]

use crate::Element;
use crate::constants::{ONE, ZERO};
use crate::edwards::{Point, invert_lanes};
use crate::field::{Field, LANES_MAX, Lanes, Serial};
use crate::ristretto::{Decoding, inverse_square_root, power_p_minus_5_over_8};
use alloc::{vec, vec::Vec};

/// Spares the square roots of a row's first three points, or of both if it has two.
pub type Clue = [u8; 32];

/// The most points that a clue covers.
const COVERED_MAX: usize = 3;
/// So many rows share an inversion, and still fit the processor's second cache.
const ROWS_AT_ONCE: usize = 512;

/// The clue of each row of `width` encodings. The lanes are points.
#[inline(always)]
pub(crate) fn find<L: Lanes>(lanes: L, encodings: &[[u8; 32]], width: usize) -> Vec<Clue> {
    let covered = width.min(COVERED_MAX);
    let encodings = Vec::from_iter(encodings.chunks(width).flat_map(|row| &row[..covered]).copied());
    let mut roots = Vec::with_capacity(encodings.len() + 2 * L::COUNT);
    for encodings in encodings.chunks(2 * L::COUNT) {
        let (first, second) = encodings.split_at(L::COUNT.min(encodings.len()));
        let radicands = [Decoding::begin(lanes, first).radicand, Decoding::begin(lanes, second).radicand];
        let powers = power_p_minus_5_over_8(&radicands);
        for k in 0..2 {
            let (inverse, _) = inverse_square_root(lanes, radicands[k], powers[k]);
            (radicands[k] * inverse).scatter(|_, root| roots.push(root));
        }
    }
    let sum = |roots: &[Serial]| roots.iter().fold(ZERO, |sum, &root| sum + root).to_bytes();
    roots[..encodings.len()].chunks(covered).map(sum).collect()
}

/// Decodes what the clues cover, and says for which points that has worked. Each clue comes with its row. The lanes are rows.
#[inline(always)]
pub(crate) fn decode<L: Lanes>(
    lanes: L,
    encodings: &[[u8; 32]],
    width: usize,
    clues: &[(usize, &Clue)],
) -> (Vec<Element>, Vec<bool>) {
    let (mut elements, mut is_done) =
        (vec![Element::IDENTITY; encodings.len()], vec![false; encodings.len()]);
    let (covered, one) = (width.min(COVERED_MAX), lanes.splat(&ONE));
    let groups = clues.len().min(ROWS_AT_ONCE).div_ceil(L::COUNT);
    let (mut waiting, mut inverses) = (Vec::with_capacity(covered * groups), Vec::with_capacity(groups));
    for clues in clues.chunks(ROWS_AT_ONCE) {
        waiting.clear();
        inverses.clear();
        for clues in clues.chunks(L::COUNT) {
            let (mut column, mut sums, mut squares) = ([[0; 32]; LANES_MAX], [ZERO; LANES_MAX], [one; 3]);
            for k in 0..covered {
                for lane in 0..clues.len() {
                    column[lane] = encodings[clues[lane].0 * width + k];
                }
                let decoding = Decoding::begin(lanes, &column[..clues.len()]);
                squares[k] = decoding.radicand;
                waiting.push((decoding, one));
            }
            for lane in 0..clues.len() {
                sums[lane] = Serial::from_bytes(*clues[lane].1);
            }
            let (numerators, denominator) =
                inverse_roots(lanes, lanes.gather(|lane| &sums[lane]), &squares, covered);
            for (waiting, numerator) in waiting.iter_mut().rev().zip(numerators[..covered].iter().rev()) {
                waiting.1 = *numerator;
            }
            // A zero would spoil every inverse in its lane.
            inverses.push(denominator.select(one, denominator.is_zero()));
        }
        invert_lanes(lanes, &mut inverses);
        for ((clues, waiting), inverse) in clues.chunks(L::COUNT).zip(waiting.chunks(covered)).zip(&inverses)
        {
            for k in 0..covered {
                let (decoded, valid) = waiting[k].0.finish(lanes, waiting[k].1.times(inverse));
                let mut points = [Point::IDENTITY; LANES_MAX];
                decoded.scatter(&mut points, |lane| lane);
                for lane in 0..clues.len() {
                    let place = clues[lane].0 * width + k;
                    (elements[place], is_done[place]) = (Element(points[lane]), valid >> lane & 1 == 1);
                }
            }
        }
    }
    (elements, is_done)
}

/// From the sum of two or three roots and their squares, each root's inverse, as numerators over one denominator.
#[inline(always)]
fn inverse_roots<F: Field>(
    lanes: impl Lanes<Field = F>,
    sum: F,
    &[a, b, c]: &[F; 3],
    count: usize,
) -> ([F; 3], F) {
    let one = lanes.splat(&ONE);
    // With roots `x + y + z = sum`, squaring `sum - z = x + y` twice leaves an equation that is linear in `z = top / bottom`.
    let (top, bottom) = if count == 3 {
        let (twice, k) = (sum + sum, sum.square() + c - a - b);
        (k.square() + twice.square() * c - (a + a) * (b + b), twice * (k + k))
    } else {
        (lanes.splat(&ZERO), one)
    };
    // Then `x + y = rest / bottom`, and `x - y` is `a - b` over that. So `x` and `y` are these two over `2 rest bottom`.
    let rest = sum * bottom - top;
    let (rest_squared, gap) = (rest.square(), (a - b) * bottom.square());
    let (x, y) = (rest_squared + gap, rest_squared - gap);
    let (top, both) = (if count == 3 { top } else { one }, x * y);
    let scaled = (rest + rest) * bottom * top;
    ([scaled * y, scaled * x, bottom * both], both * top)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Engine, Factor};

    fn encodings(count: usize) -> Vec<[u8; 32]> {
        let (engine, base) = (Engine::fastest(), curve25519_dalek::constants::RISTRETTO_BASEPOINT_COMPRESSED);
        let factors = Vec::from_iter((1..=count as u64).map(Factor::from));
        engine.encode(&engine.multiples(&engine.decode(&[base.0])[0].unwrap(), &factors))
    }

    #[test]
    fn right_clues_spare_every_root_that_they_cover() {
        for (width, rows) in [(2, 19), (3, 1), (3, ROWS_AT_ONCE + 3), (4, 19)] {
            let encodings = encodings(width * rows);
            let (clues, expected) =
                (Engine::PORTABLE.clues(&encodings, width), Engine::fastest().decode(&encodings));
            for engine in Engine::available() {
                assert_eq!(engine.clues(&encodings, width), clues);
                let (elements, is_done) =
                    engine.decode_clued(&encodings, width, &Vec::from_iter(clues.iter().map(Some)));
                for (place, element) in elements.into_iter().enumerate() {
                    assert_eq!(
                        is_done[place].then_some(element),
                        expected[place].filter(|_| place % width < 3)
                    );
                }
            }
        }
    }

    #[test]
    fn a_wrong_clue_or_a_bad_point_changes_no_answer_and_costs_no_other_row_its_clue() {
        for (width, engine) in (2..=4).flat_map(|width| Engine::available().map(move |it| (width, it))) {
            let good = encodings(width * 17);
            let right = engine.clues(&good, width);
            let points = [
                None,
                Some([0; 32]),
                Some([0xff; 32]),
                Some([2; 32]),
                Some((ZERO - ONE).to_bytes()),
                Some(good[0]),
            ];
            for (row, point) in (0..17).flat_map(|row| points.map(|it| (row, it))) {
                let mut encodings = good.clone();
                point.into_iter().for_each(|it| encodings[row * width..][..1 + row % width].fill(it));
                let (own, expected) = (engine.clues(&encodings, width)[row], engine.decode(&encodings));
                let negated = (ZERO - Serial::from_bytes(own)).to_bytes();
                for clue in [
                    None,
                    Some(&own),
                    Some(&negated),
                    Some(&[0; 32]),
                    Some(&[0xff; 32]),
                    Some(&right[16 - row]),
                ] {
                    let mut clues = Vec::from_iter(right.iter().map(Some));
                    clues[row] = clue;
                    let (elements, are_points) = engine.decode_rows(&encodings, width, &clues);
                    let is_done = engine.decode_clued(&encodings, width, &clues).1;
                    for (at, expected) in expected.chunks(width).enumerate() {
                        let found = are_points[at].then(|| elements[at * width..][..width].to_vec());
                        assert_eq!(found, expected.iter().copied().collect());
                        assert!(at == row || is_done[at * width]);
                    }
                }
            }
        }
    }
}
