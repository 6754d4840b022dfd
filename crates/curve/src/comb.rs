//! Sums of secret multiples of fixed elements, in constant time.
//!
//! Each factor is cut into one piece for each lane, and lane `k` multiplies its piece by the base shifted to
//! that piece's place. With eight lanes, a whole sum takes 28 doublings and eight additions for each base.

use crate::edwards::{Addend, Point};
#[cfg(target_arch = "x86_64")]
use crate::field::{EightLanes, Wide};
use crate::field::{Field, LANES_MAX, Lanes, OneLane, Serial};
use crate::secret::{Choice, DIGITS, RANKS, digits};
use crate::{Element, Engine, Factor};
use alloc::vec::Vec;

/// Fixed elements with their tables: 10 KiB for each with AVX-512, and 1.25 KiB without.
pub struct Bases(Tables);

enum Tables {
    Portable(Comb<Serial>),
    #[cfg(target_arch = "x86_64")]
    Wide(EightLanes, Comb<Wide>),
}

impl Bases {
    /// Prepares the tables.
    pub fn new(engine: Engine, bases: &[Element]) -> Self {
        Self(match engine.0 {
            crate::engine::Kind::Portable => Tables::Portable(Comb::new(OneLane, bases)),
            #[cfg(target_arch = "x86_64")]
            crate::engine::Kind::Wide(lanes) => Tables::Wide(lanes, Comb::new(lanes, bases)),
        })
    }

    /// Adds up each factor times the base at its index. The factors may be secret, but not the indices.
    ///
    /// # Panics
    ///
    /// If there is no base at an index.
    pub fn sum(&self, terms: &[(usize, Factor)]) -> Element {
        match &self.0 {
            Tables::Portable(comb) => comb.sum(OneLane, terms),
            #[cfg(target_arch = "x86_64")]
            Tables::Wide(lanes, comb) => comb.sum(*lanes, terms),
        }
    }
}

/// For each base, its multiples from 1 to 8.
struct Comb<F>(Vec<[Addend<F>; RANKS]>);

impl<F: Field> Comb<F> {
    fn new<L: Lanes<Field = F>>(lanes: L, bases: &[Element]) -> Self {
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
        Self(bases.iter().map(table).collect())
    }

    fn sum<L: Lanes<Field = F>>(&self, lanes: L, terms: &[(usize, Factor)]) -> Element {
        let terms: Vec<_> = terms.iter().map(|(index, factor)| (&self.0[*index], digits(factor))).collect();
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
