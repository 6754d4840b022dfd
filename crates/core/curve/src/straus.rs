//! Many short sums of public multiples, by Straus's method. Not constant time.
//!
//! Pippenger's method pays only when a sum is long. Here each element has a table of its small multiples, and all
//! the terms of a sum share one chain of doublings. *The lanes are different sums.*

use crate::edwards::{Addend, Point};
use crate::field::{LANES_MAX, Lanes, Mask, OneLane, Serial};
use crate::{Element, Factor};
use alloc::{vec, vec::Vec};

/// The chain of doublings stops for additions after every four.
const STEP_BITS: usize = 4;
const STEPS: usize = 256 / STEP_BITS;
/// The bits in a digit. A table that only one sum uses must be small, and one that all sums use may be large.
const OWN_WIDTH: usize = STEP_BITS;
const SHARED_WIDTH: usize = 2 * STEP_BITS;

/// A sum of a few multiples.
#[derive(Clone, Copy)]
pub struct ShortSum<'a> {
    /// Multiples of elements that only this sum has.
    pub own: &'a [(Factor, Element)],
    /// The factors of the first so many [`SharedBases`].
    pub shared: &'a [Factor],
}

/// Elements that many short sums have in common, with a table of 20 KiB for each.
pub struct SharedBases(Tables);

impl SharedBases {
    #[inline(always)]
    pub(crate) fn new<L: Lanes>(lanes: L, bases: &[Element]) -> Self {
        Self(Tables::new(lanes, bases, SHARED_WIDTH))
    }
}

#[inline(always)]
pub(crate) fn sum_each<L: Lanes>(lanes: L, bases: &SharedBases, sums: &[ShortSum<'_>]) -> Vec<Element> {
    let mut totals = Vec::with_capacity(sums.len());
    for sums in sums.chunks(L::COUNT) {
        let own_terms = sums.iter().map(|sum| sum.own.len()).max().unwrap_or(0);
        let shared_terms = sums.iter().map(|sum| sum.shared.len()).max().unwrap_or(0);
        let own = |term: usize, lane: usize| {
            sums.get(lane).and_then(|sum| sum.own.get(term)).unwrap_or(&(Factor::ZERO, Element::IDENTITY))
        };
        let shared = |term: usize, lane: usize| {
            sums.get(lane).and_then(|sum| sum.shared.get(term)).unwrap_or(&Factor::ZERO)
        };
        let elements: Vec<_> = (0..own_terms * L::COUNT).map(|i| own(i / L::COUNT, i % L::COUNT).1).collect();
        let tables = Tables::new(lanes, &elements, OWN_WIDTH);
        let own_columns = (0..own_terms)
            .map(|term| Column::new(L::COUNT, &tables, |lane| (own(term, lane).0, term * L::COUNT + lane)));
        let shared_columns =
            (0..shared_terms).map(|term| Column::new(L::COUNT, &bases.0, |lane| (*shared(term, lane), term)));
        let columns: Vec<_> = own_columns.chain(shared_columns).collect();
        let mut points = [Point::IDENTITY; LANES_MAX];
        add_up(lanes, &columns).scatter(&mut points, |lane| lane);
        totals.extend(points[..sums.len()].iter().copied().map(Element));
    }
    totals
}

#[inline(always)]
fn add_up<L: Lanes>(lanes: L, columns: &[Column<'_>]) -> Point<L::Field> {
    let (mut total, mut has_begun) = (Point::IDENTITY.splat(lanes), false);
    for step in (0..STEPS).rev() {
        if has_begun {
            total = total.doubled(STEP_BITS);
        }
        for Column { digits, tables } in columns.iter().filter(|it| it.digits[step] != [0; LANES_MAX]) {
            let (digits, mut negate) = (&digits[step], 0);
            for (lane, &digit) in digits.iter().enumerate() {
                negate |= Mask::from(digit < 0) << lane;
            }
            let addend =
                Addend::gather(lanes, |lane| &tables[lane][usize::from(digits[lane].unsigned_abs())]);
            (total, has_begun) = (total.add(&addend, negate), true);
        }
    }
    total
}

/// One term of each lane's sum.
struct Column<'a> {
    /// For each step, what to add in each lane. Wide digits leave every other step empty.
    digits: [[i8; LANES_MAX]; STEPS],
    tables: [&'a [Addend<Serial>]; LANES_MAX],
}

impl<'a> Column<'a> {
    /// `term` gives a lane's factor, and which of the tables is its element's.
    fn new(lanes: usize, tables: &'a Tables, term: impl Fn(usize) -> (Factor, usize)) -> Self {
        let mut column = Self { digits: [[0; _]; _], tables: [&[]; _] };
        let width = tables.width;
        for lane in 0..lanes {
            let (factor, index) = term(lane);
            column.tables[lane] = tables.of(index);
            // A factor has 253 bits, so the last digit never carries.
            let (bytes, mut carry) = (factor.to_bytes(), 0);
            for bit in (0..256).step_by(width) {
                let digit = (i16::from(bytes[bit / 8] >> (bit % 8)) & ((1 << width) - 1)) + carry;
                carry = i16::from(digit >= 1 << (width - 1));
                column.digits[bit / STEP_BITS][lane] = (digit - (carry << width)) as i8;
            }
        }
        column
    }
}

/// For each of some elements, its multiples from 0 to `2^(width - 1)`.
struct Tables {
    width: usize,
    entries: Vec<Addend<Serial>>,
}

impl Tables {
    #[inline(always)]
    fn new<L: Lanes>(lanes: L, elements: &[Element], width: usize) -> Self {
        let length = Self::length(width);
        let room = elements.len().next_multiple_of(L::COUNT) * length;
        let mut entries = vec![Point::IDENTITY.addend(OneLane); room];
        for (elements, entries) in elements.chunks(L::COUNT).zip(entries.chunks_mut(L::COUNT * length)) {
            let mut multiple = Point::gather(lanes, |lane| &elements[lane.min(elements.len() - 1)].0);
            let once = multiple.addend(lanes);
            once.scatter(entries, |lane| lane * length + 1);
            for rank in 2..length {
                multiple = multiple.add(&once, 0);
                multiple.addend(lanes).scatter(entries, |lane| lane * length + rank);
            }
        }
        entries.truncate(elements.len() * length);
        Self { width, entries }
    }

    fn of(&self, index: usize) -> &[Addend<Serial>] {
        &self.entries[index * Self::length(self.width)..][..Self::length(self.width)]
    }

    fn length(width: usize) -> usize {
        (1 << (width - 1)) + 1
    }
}
