//! Long sums of public multiples, by Pippenger's bucket method. Not constant time.
//!
//! Factors are cut into signed digits. For each digit position, every point goes into the bucket of its
//! digit, and the buckets are then added up by rank. Here *the lanes are eight neighbouring positions*: each
//! has buckets of its own, so lanes never collide, and a factor of half the length takes half the passes.

use crate::edwards::{Addend, Point};
use crate::field::{LANES_MAX, Lanes, Mask, OneLane, Serial};
use crate::{Element, Factor};
use alloc::{vec, vec::Vec};

/// The digit positions in one pass. Eight digits of `width` bits are `width` whole bytes of a factor.
const POSITIONS: usize = 8;

/// One multiple, ready to be added.
pub(crate) struct Term {
    addend: Addend<Serial>,
    /// With room for the last pass to read past the end.
    bytes: [u8; 48],
    /// Comes from the digits of the pass before.
    carry: bool,
}

impl Term {
    pub fn new(factor: Factor, element: &Element) -> Self {
        let mut bytes = [0; 48];
        bytes[..32].copy_from_slice(&factor.to_bytes());
        Self { addend: element.0.addend(OneLane), bytes, carry: false }
    }

    /// The length of the factor in bytes, with a spare bit for the last digit's sign.
    fn length(&self) -> usize {
        let top = self.bytes[..32].iter().rposition(|&byte| byte != 0);
        top.map_or(0, |top| top + 1 + usize::from(self.bytes[top] >= 0x40))
    }

    /// Takes the next eight digits, each from `-2^(width - 1)` up to just below `2^(width - 1)`.
    #[inline(always)]
    fn digits(&mut self, pass: usize, width: usize) -> [i8; POSITIONS] {
        let mut bits = u64::from_le_bytes(core::array::from_fn(|i| self.bytes[pass * width + i]));
        core::array::from_fn(|_| {
            let digit = (bits & ((1 << width) - 1)) as i16 + i16::from(self.carry);
            self.carry = digit >= 1 << (width - 1);
            bits >>= width;
            (digit - (i16::from(self.carry) << width)) as i8
        })
    }
}

#[inline(always)]
pub(crate) fn sum<L: Lanes>(lanes: L, terms: &mut [Term]) -> Element {
    let (width, passes) = plan(terms);
    let ranks = 1 << (width - 1);
    // Digit 0 has a bucket too, which is never read.
    let mut buckets = vec![Point::IDENTITY; (ranks + 1) * POSITIONS];
    let mut sums = vec![Point::IDENTITY; passes * POSITIONS];
    for (pass, sums) in sums.chunks_mut(POSITIONS).enumerate() {
        buckets.fill(Point::IDENTITY);
        for term in terms.iter_mut() {
            let digits = term.digits(pass, width);
            if digits != [0; POSITIONS] {
                drop_in(lanes, &mut buckets, &term.addend, digits);
            }
        }
        for first in (0..POSITIONS).step_by(L::COUNT) {
            let sum = Point::ranked_sum(
                lanes,
                ranks,
                #[inline(always)]
                |rank| Point::gather(lanes, |lane| &buckets[rank * POSITIONS + first + lane]),
            );
            sum.scatter(sums, |lane| first + lane);
        }
    }
    sums.iter().rev().fold(Element::IDENTITY, |total, sum| total.doubled(width) + Element(*sum))
}

#[inline(always)]
fn drop_in<L: Lanes>(
    lanes: L,
    buckets: &mut [Point<Serial>],
    addend: &Addend<Serial>,
    digits: [i8; POSITIONS],
) {
    for first in (0..POSITIONS).step_by(L::COUNT) {
        let (mut places, mut negate) = ([0; LANES_MAX], 0);
        for lane in 0..L::COUNT {
            let digit = digits[first + lane];
            places[lane] = usize::from(digit.unsigned_abs()) * POSITIONS + first + lane;
            negate |= Mask::from(digit < 0) << lane;
        }
        let before = Point::gather(lanes, |lane| &buckets[places[lane]]);
        before.add(&addend.splat(lanes), negate).scatter(buckets, |lane| places[lane]);
    }
}

/// Picks the width of a digit that takes the fewest additions, and says how many passes that makes.
fn plan(terms: &[Term]) -> (usize, usize) {
    let lengths: Vec<_> = terms.iter().map(Term::length).collect();
    let passes = |width: usize| lengths.iter().map(move |length| length.div_ceil(width));
    let most = |width| passes(width).max().unwrap_or(0);
    let width =
        (4..=8).min_by_key(|&width| passes(width).sum::<usize>() + (most(width) << width)).unwrap_or(8);
    (width, most(width))
}
