//! Sums of secret multiples of fixed elements, from tables that were made beforehand. Constant time.
//!
//! This is for microcontrollers, which can keep such tables in flash but have no RAM for [`crate::Bases`]. The method
//! is the signed comb (Hamburg, "Fast and compact elliptic-curve cryptography", 2012, section 3.3). A factor is written
//! with the digits -1 and 1 only, and one addition takes care of `TEETH` of them, `SPACING` places apart.

use crate::edwards::{Affine, Point};
use crate::field::{Mask, Serial};
use crate::{Element, Engine, Factor};
use alloc::vec::Vec;
use zeroize::Zeroizing;

/// One more doubles the tables, which are read in full for each addition, and saves only a sixth of the additions.
const TEETH: usize = 5;
const SPACING: usize = 253usize.div_ceil(TEETH);
/// The other half of the patterns of signs are the negatives of these.
const ENTRIES: usize = 1 << (TEETH - 1);
const ENTRY_BYTES: usize = 3 * 32;

/// Fixed elements, as their tables one after another.
#[derive(Clone, Copy)]
pub struct StoredBases<'a>(&'a [[u8; StoredBases::TABLE_BYTES]]);

impl<'a> StoredBases<'a> {
    /// The size of one element's table.
    pub const TABLE_BYTES: usize = ENTRIES * ENTRY_BYTES;

    /// Takes what [`Self::table`] gave for each base, joined.
    pub const fn new(tables: &'a [u8]) -> Self {
        Self(tables.as_chunks().0)
    }

    /// Entry `e` is the sum of `±2^(SPACING t) base / 2` over the teeth `t`, with a minus where `e` has bit `t` clear.
    /// The last tooth always has a plus.
    pub fn table(base: &Element) -> Vec<u8> {
        let half = Engine::PORTABLE.multiples(base, &[Factor::from(2).invert()])[0];
        let entry = |e: usize| {
            (0..TEETH).fold(Element::IDENTITY, |sum, t| {
                let tooth = half.doubled(SPACING * t);
                if (e | ENTRIES) >> t & 1 == 1 { sum + tooth } else { sum - tooth }
            })
        };
        let encodings = Engine::PORTABLE.encode(&(0..ENTRIES).map(entry).collect::<Vec<_>>());
        // Decoding gives points whose `z` is 1.
        let points = Engine::PORTABLE.decode(&encodings).into_iter().flatten();
        points.flat_map(|point| Affine::new(&point.0).0.map(Serial::to_bytes)).flatten().collect()
    }

    /// The base at `index`, which is the difference of its first two entries.
    ///
    /// # Panics
    ///
    /// If there is none.
    pub fn element(&self, index: usize) -> Element {
        let table = &self.0[index];
        Element(Point::IDENTITY.add_affine(&entry(table, 1), 0).add_affine(&entry(table, 0), 1))
    }

    /// As [`crate::Bases::sum`].
    pub fn sum(&self, terms: &[(usize, Factor)]) -> Element {
        // Read with -1 for each 0, the `n` bits of `k + (2^n - 1) / 2` make `2 k`. The tables are of half the base.
        let (mut top, mut half_order) = ([0; 32], (-Factor::ONE).to_bytes());
        top[(TEETH * SPACING - 1) / 8] = 1 << ((TEETH * SPACING - 1) % 8);
        half_order =
            core::array::from_fn(|i| half_order[i] >> 1 | half_order.get(i + 1).map_or(0, |next| next << 7));
        let offset = Factor::reduce(&top) + Factor::reduce(&half_order);
        let signs =
            Zeroizing::new(terms.iter().map(|&(_, factor)| (factor + offset).to_bytes()).collect::<Vec<_>>());

        let mut total = Point::IDENTITY;
        for position in (0..SPACING).rev() {
            total = total.doubled(1);
            for (&(index, _), signs) in terms.iter().zip(signs.iter()) {
                let bit = |place: usize| signs[place / 8] >> (place % 8) & 1;
                let teeth = (0..TEETH).fold(0, |teeth, t| teeth | bit(position + SPACING * t) << t);
                let negate: Mask = !teeth >> (TEETH - 1) & 1;
                let chosen = (teeth ^ negate.wrapping_neg()) % ENTRIES as u8;
                total = total.add_affine(&entry(&self.0[index], chosen), negate);
            }
        }
        Element(total)
    }
}

/// Reads the whole table, whichever entry is `chosen`.
fn entry(table: &[u8; StoredBases::TABLE_BYTES], chosen: u8) -> Affine {
    // Hidden from the optimiser, which would otherwise be free to turn the choice into a branch.
    let mask = |e: usize| (e as u32 ^ u32::from(chosen)).wrapping_sub(1).cast_signed() >> 31;
    let masks: [i32; ENTRIES] = core::hint::black_box(core::array::from_fn(mask));
    let words = table.as_chunks::<4>().0;
    let mut parts = [[0; 32]; 3];
    for (i, word) in parts.as_flattened_mut().as_chunks_mut().0.iter_mut().enumerate() {
        let masked = |e: usize| i32::from_le_bytes(words[e * ENTRY_BYTES / 4 + i]) & masks[e];
        *word = (0..ENTRIES).fold(0, |word, e| word | masked(e)).to_le_bytes();
    }
    Affine([Serial::from_bytes(parts[0]), Serial::from_bytes(parts[1]), Serial::from_bytes(parts[2])])
}
