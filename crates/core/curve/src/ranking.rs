//! The order in which a long sum takes its terms: a counting sort by falling rank, at each of eight positions.

use alloc::{vec, vec::Vec};
use core::ops::Range;

/// The digit positions in one pass. Eight digits of `width` bits are `width` whole bytes of a factor.
pub(crate) const POSITIONS: usize = 8;
/// The size of a digit is from 0 to 128.
const RANKS: usize = 129;

pub(crate) struct Ranking {
    digits: Vec<[i8; POSITIONS]>,
    /// Row `i` has the `i`th term of each position. The last row is all of rank 0.
    rows: Vec<[Pick; POSITIONS]>,
    /// By position and rank, how many terms there are.
    counts: [[u32; RANKS]; POSITIONS],
}

/// A term, with its digit at one position.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pick {
    pub term: u32,
    pub rank: u8,
    pub negative: bool,
}

impl Ranking {
    /// Makes room for this many terms.
    pub fn new(terms: usize) -> Self {
        assert!(u32::try_from(terms).is_ok(), "a sum has fewer than 2^32 terms");
        let rows = vec![Default::default(); terms + 1];
        Self { digits: Vec::with_capacity(terms), rows, counts: [[0; _]; _] }
    }

    /// Takes the digits of every term.
    pub fn sort(&mut self, digits: impl Iterator<Item = [i8; POSITIONS]>) {
        self.digits.clear();
        self.digits.extend(digits);
        self.counts = [[0; _]; _];
        for digits in &self.digits {
            for (counts, digit) in self.counts.iter_mut().zip(digits) {
                counts[usize::from(digit.unsigned_abs())] += 1;
            }
        }
        let mut next_rows = self.counts;
        for next_rows in &mut next_rows {
            next_rows.iter_mut().rfold(0, |above, row| above + core::mem::replace(row, above));
        }
        for (term, digits) in (0..).zip(&self.digits) {
            for (position, digit) in digits.iter().enumerate() {
                let rank = digit.unsigned_abs();
                let row = &mut next_rows[position][usize::from(rank)];
                self.rows[*row as usize][position] = Pick { term, rank, negative: *digit < 0 };
                *row += 1;
            }
        }
    }

    /// The rows up to and including the first in which all these positions have rank 0.
    pub fn rows(&self, positions: Range<usize>) -> &[[Pick; POSITIONS]] {
        let zeros = self.counts[positions].iter().map(|counts| counts[0]).min().unwrap_or(0);
        &self.rows[..self.rows.len() - zeros as usize]
    }

    pub fn occurs(&self, position: usize, rank: usize) -> bool {
        self.counts[position][rank] > 0
    }
}
