//! Sums of secret multiples of fixed elements, in constant time.
//!
//! Each factor is cut into one piece for each lane, and lane `k` multiplies its piece by the base shifted to
//! that piece's place. With eight lanes, a whole sum takes 28 doublings and eight additions for each base.

use crate::edwards::{Addend, Point};
use crate::field::{LANES_MAX, Lanes};
use crate::secret::{Choice, DIGITS, RANKS, digits};
use crate::{Element, Engine, Factor};
use alloc::{boxed::Box, vec::Vec};

/// Fixed elements with their tables: 10 KiB for each with vector instructions, and 1.25 KiB without.
pub struct Bases(Box<dyn Tables>);

impl Bases {
    /// Prepares the tables.
    pub fn new(engine: Engine, bases: &[Element]) -> Self {
        Self(engine.tables(bases))
    }

    /// Adds up each factor times the base at its index. The factors may be secret, but not the indices.
    ///
    /// # Panics
    ///
    /// If there is no base at an index.
    pub fn sum(&self, terms: &[(usize, Factor)]) -> Element {
        self.0.sum(terms)
    }
}

/// A [`Comb`], whatever its lanes.
pub(crate) trait Tables: Send + Sync {
    fn sum(&self, terms: &[(usize, Factor)]) -> Element;
}

pub(crate) struct Comb<L: Lanes> {
    lanes: L,
    /// For each base, its multiples from 1 to 8.
    tables: Vec<[Addend<L::Field>; RANKS]>,
}

impl<L: Lanes> Comb<L> {
    pub fn new(lanes: L, bases: &[Element]) -> Self {
        let table = |base: &Element| {
            let mut shifted = [*base; LANES_MAX];
            for lane in 1..L::COUNT {
                shifted[lane] = shifted[lane - 1].doubled(4 * DIGITS / L::COUNT);
            }
            lanes.enter(
                #[inline(always)]
                || {
                    let mut multiple = Point::gather(lanes, |lane| &shifted[lane].0);
                    let mut table = [multiple.addend(lanes); RANKS];
                    for rank in 1..RANKS {
                        multiple = multiple.add(&table[0], 0);
                        table[rank] = multiple.addend(lanes);
                    }
                    table
                },
            )
        };
        Self { lanes, tables: bases.iter().map(table).collect() }
    }
}

impl<L: Lanes> Tables for Comb<L> {
    fn sum(&self, terms: &[(usize, Factor)]) -> Element {
        let lanes = self.lanes;
        let terms: Vec<_> =
            terms.iter().map(|(index, factor)| (&self.tables[*index], digits(factor))).collect();
        let piece = DIGITS / L::COUNT;
        let mut pieces = [Point::IDENTITY; LANES_MAX];
        lanes.enter(
            #[inline(always)]
            || {
                let mut total = Point::IDENTITY.splat(lanes);
                let nothing = total.addend(lanes);
                for position in (0..piece).rev() {
                    for (table, digits) in &terms {
                        let choice = Choice::new::<L>(|lane| digits[lane * piece + position]);
                        let mut chosen = nothing;
                        for (multiple, &mask) in table.iter().zip(&choice.ranks) {
                            chosen = chosen.select(multiple, mask);
                        }
                        total = total.add(&chosen, choice.negate);
                    }
                    total = total.doubled(if position == 0 { 0 } else { 4 });
                }
                total.scatter(&mut pieces, |lane| lane);
            },
        );
        pieces[1..L::COUNT].iter().fold(Element(pieces[0]), |total, piece| total + Element(*piece))
    }
}
