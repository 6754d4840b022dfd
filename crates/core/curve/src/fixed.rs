//! Many sums of secret multiples of the same few points, in constant time. *The lanes are different sums.*
//!
//! A table has a row for each digit's place, so nothing is doubled. Each row is read in full, under masks.

use crate::constants::{ONE, ZERO};
use crate::edwards::{Affine, Point};
use crate::field::{Field, LANES_MAX, Lanes};
use crate::secret::{Choice, DIGITS, RANKS, digits};
use crate::{Element, Factor};
use alloc::{boxed::Box, vec, vec::Vec};
use zeroize::Zeroizing;

/// 60 KiB of a point's multiples: row `i` has those from 1 to 8 of `16^i` times the point.
pub struct FixedBase(Vec<Affine>);

impl FixedBase {
    /// Makes the table.
    pub fn new(&(mut power): &Element) -> Self {
        let mut multiples = Vec::with_capacity(DIGITS * RANKS);
        for _ in 0..DIGITS {
            multiples.extend(core::iter::successors(Some(power), |&it| Some(it + power)).take(RANKS));
            power = power.doubled(4);
        }
        Self(Affine::all(&Vec::from_iter(multiples.iter().map(|it| &it.0))))
    }
}

/// Each sum has one factor for each base, in turn.
#[inline(always)]
pub(crate) fn sum_each<L: Lanes>(
    lanes: L,
    bases: &[FixedBase],
    factors: &[Factor],
) -> Zeroizing<Box<[Element]>> {
    let mut sums = Zeroizing::new(vec![Element::IDENTITY; factors.len() / bases.len()].into_boxed_slice());
    let (mut all_digits, mut points) =
        (Zeroizing::new([[0; DIGITS]; LANES_MAX]), [Point::IDENTITY; LANES_MAX]);
    for (sums, factors) in sums.chunks_mut(L::COUNT).zip(factors.chunks(L::COUNT * bases.len())) {
        let mut total = Point::IDENTITY.splat(lanes);
        for (index, FixedBase(table)) in bases.iter().enumerate() {
            for lane in 0..sums.len() {
                all_digits[lane] = *digits(&factors[lane * bases.len() + index]);
            }
            for (place, row) in table.chunks(RANKS).enumerate() {
                let choice = Choice::new::<L>(|lane| all_digits[lane][place]);
                let mut chosen = [lanes.splat(&ONE), lanes.splat(&ONE), lanes.splat(&ZERO)];
                for (Affine(parts), &mask) in row.iter().zip(&choice.ranks) {
                    for k in 0..3 {
                        chosen[k] = chosen[k].select(lanes.splat(&parts[k]), mask);
                    }
                }
                total = total.add_affine(&Affine(chosen), choice.negate);
            }
        }
        total.scatter(&mut points, |lane| lane);
        sums.iter_mut().zip(&points).for_each(|(sum, point)| sum.0 = *point);
    }
    sums
}
