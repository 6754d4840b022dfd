//! Long sums of public multiples, by Pippenger's bucket method. Not constant time.
//!
//! Factors are cut into signed digits, and a digit's *rank* is its size. At each digit position the points are
//! added up in order of falling rank. The running sum after rank `r` is the *tail* of `r`, and a point of rank
//! `r` is in exactly `r` tails, so the sum of all the tails is what that position contributes.
//!
//! *The lanes are eight neighbouring positions*, so a factor of half the length takes half the passes.

use crate::Element;
use crate::edwards::{Affine, Point};
use crate::field::{Lanes, Mask};
use crate::ranking::{POSITIONS, Ranking};
use alloc::{vec, vec::Vec};

/// Elements that are ready for any number of long sums.
pub struct Terms(pub(crate) Vec<Affine>);

/// A factor, from which digits are taken pass by pass.
pub(crate) struct Digits {
    /// With room for the last pass to read past the end.
    bytes: [u8; 48],
    /// Comes from the digits of the pass before.
    carry: bool,
}

impl Digits {
    pub fn new(factor: [u8; 32]) -> Self {
        let mut bytes = [0; 48];
        bytes[..32].copy_from_slice(&factor);
        Self { bytes, carry: false }
    }

    /// The length of the factor in bytes, with a spare bit for the last digit's sign.
    fn length(&self) -> usize {
        let top = self.bytes[..32].iter().rposition(|&byte| byte != 0);
        top.map_or(0, |top| top + 1 + usize::from(self.bytes[top] >= 0x40))
    }

    /// Takes the next eight digits, each from `-2^(width - 1)` up to just below `2^(width - 1)`.
    #[inline(always)]
    fn take(&mut self, pass: usize, width: usize) -> [i8; POSITIONS] {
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
pub(crate) fn sum<L: Lanes>(lanes: L, factors: &mut [Digits], points: &[Affine]) -> Element {
    let (width, passes) = plan(factors);
    // Rank 0 has a tail too, which is never read.
    let mut tails = vec![Point::IDENTITY.splat(lanes); (1 << (width - 1)) + 1];
    let mut sums = vec![Point::IDENTITY; passes * POSITIONS];
    let mut ranking = Ranking::new(factors.len());
    for (pass, sums) in sums.chunks_mut(POSITIONS).enumerate() {
        ranking.sort(factors.iter_mut().map(|factor| factor.take(pass, width)));
        for first in (0..POSITIONS).step_by(L::COUNT) {
            find_tails(lanes, points, &ranking, first, &mut tails);
            add_tails(lanes, &tails, &ranking, first).scatter(sums, |lane| first + lane);
        }
    }
    sums.iter().rev().fold(Element::IDENTITY, |total, sum| total.doubled(width) + Element(*sum))
}

/// Writes the tail of each rank that occurs, for the positions from `first` on.
#[inline(always)]
fn find_tails<L: Lanes>(
    lanes: L,
    points: &[Affine],
    ranking: &Ranking,
    first: usize,
    tails: &mut [Point<L::Field>],
) {
    let mut tail = Point::IDENTITY.splat(lanes);
    for [picks, next] in ranking.rows(first..first + L::COUNT).array_windows() {
        let (picks, next) = (&picks[first..][..L::COUNT], &next[first..][..L::COUNT]);
        let mut negate = 0;
        for (lane, pick) in picks.iter().enumerate() {
            negate |= Mask::from(pick.negative) << lane;
        }
        let addend = Affine::gather(lanes, |lane| &points[picks[lane].term as usize]);
        tail = tail.add_affine(&addend, negate);
        for lane in 0..L::COUNT {
            if picks[lane].rank != next[lane].rank {
                let kept = &mut tails[usize::from(picks[lane].rank)];
                *kept = kept.select(&tail, 1 << lane);
            }
        }
    }
}

/// A rank that does not occur has the tail of the one above it.
#[inline(always)]
fn add_tails<L: Lanes>(
    lanes: L,
    tails: &[Point<L::Field>],
    ranking: &Ranking,
    first: usize,
) -> Point<L::Field> {
    let mut total = Point::IDENTITY.splat(lanes);
    let mut latest = total;
    for (rank, tail) in tails.iter().enumerate().skip(1).rev() {
        let mut occurs = 0;
        for lane in 0..L::COUNT {
            occurs |= Mask::from(ranking.occurs(first + lane, rank)) << lane;
        }
        latest = latest.select(tail, occurs);
        total = total.add(&latest.addend(lanes), 0);
    }
    total
}

/// Picks the width of a digit that takes the fewest additions, and says how many passes that makes.
fn plan(factors: &[Digits]) -> (usize, usize) {
    let lengths: Vec<_> = factors.iter().map(Digits::length).collect();
    let passes = |width: usize| lengths.iter().map(move |length| length.div_ceil(width));
    let most = |width| passes(width).max().unwrap_or(0);
    // Each of a pass's `2^(width - 1)` ranks costs about as much as one and a half terms.
    let cost = |width| passes(width).sum::<usize>() + most(width) * (3 << (width - 2));
    let width = (4..=8).min_by_key(|&width| cost(width)).unwrap_or(8);
    (width, most(width))
}
