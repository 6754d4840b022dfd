//! Diffie-Hellman in bulk, with a meter in each lane.
//!
//! Both sides need the encoding of *twice* a product. That takes no square root, only an inversion that a whole batch
//! shares (Hamburg, "Decaf", 2015, and `double_and_compress_batch` of `curve25519-dalek`).

use crate::constants::{D, INVSQRT_A_MINUS_D, ONE, SQRT_M1, ZERO};
use crate::edwards::{Addend, Point, invert_lanes};
use crate::field::{Field, Lanes, Mask};
use crate::{Element, Factor, Multiples};
use alloc::{vec, vec::Vec};
use zeroize::{Zeroize, Zeroizing};

/// The signed comb of `stored.rs`, with several tables, since many factors share the work of making them.
const TABLES: usize = 4;
const TEETH: usize = 5;
const SPACING: usize = 253usize.div_ceil(TABLES * TEETH);
const ENTRIES: usize = 1 << (TEETH - 1);

/// For each element in turn, the encoding of twice its product with each factor. The factors may be secret.
#[inline(always)]
pub(crate) fn secret_doubles<L: Lanes>(
    lanes: L,
    elements: &[Element],
    factors: &[Factor],
) -> Zeroizing<Vec<[u8; 32]>> {
    let (choices, count) = (choices(factors), factors.len());
    let mut products = Wiped(Vec::with_capacity(elements.len().div_ceil(L::COUNT) * count));
    let mut tables = Vec::with_capacity(TABLES * ENTRIES);
    for elements in elements.chunks(L::COUNT) {
        let mut power = Point::gather(lanes, |lane| &elements[lane.min(elements.len() - 1)].0);
        tables.clear();
        for _ in 0..TABLES {
            power = push_table(lanes, power, &mut tables);
        }
        let first = products.0.len();
        products.0.resize(first + count, Point::IDENTITY.splat(lanes));
        // All factors use a table while it is in the processor's first cache.
        for step in 0..SPACING * TABLES {
            let table = &tables[step % TABLES * ENTRIES..][..ENTRIES];
            for (product, choice) in products.0[first..].iter_mut().zip(&choices[step * count..]) {
                let mut chosen = table[0];
                for entry in 1..ENTRIES {
                    // The other way round this is a masked load, and an empty mask might skip a line of the cache.
                    chosen = table[entry].select(&chosen, choice[entry]);
                }
                *product = product.doubled(usize::from(step % TABLES == 0)).add(&chosen, choice[0]);
            }
        }
    }
    let mut encodings = Zeroizing::new(vec![[0; 32]; products.0.len() * L::COUNT]);
    encode_doubles(lanes, &products.0, |at, lane, bytes| {
        encodings[(at / count * L::COUNT + lane) * count + at % count] = bytes;
    });
    encodings.truncate(elements.len() * count);
    encodings
}

/// The encoding of twice each multiple of one point. **The time taken reveals the factors.**
#[inline(always)]
pub(crate) fn public_doubles<L: Lanes>(
    lanes: L,
    multiples: &Multiples,
    factors: &[[u8; 32]],
) -> Vec<[u8; 32]> {
    let mut products = Vec::with_capacity(factors.len().div_ceil(L::COUNT));
    for factors in factors.chunks(L::COUNT) {
        let term = |lane: usize| (multiples, &factors[lane.min(factors.len() - 1)]);
        products.push(Multiples::add_to(lanes, Point::IDENTITY.splat(lanes), term, 0));
    }
    let mut encodings = vec![[0; 32]; products.len() * L::COUNT];
    encode_doubles(lanes, &products, |at, lane, bytes| encodings[at * L::COUNT + lane] = bytes);
    encodings.truncate(factors.len());
    encodings
}

/// For each step and then each factor, the masks that pass over each entry. The first says instead whether to negate it.
fn choices(factors: &[Factor]) -> Zeroizing<Vec<[Mask; ENTRIES]>> {
    // Read with -1 for each 0, the `n` bits of `(k + 2^n - 1) / 2` make `k`.
    let all_ones = (0..TABLES * TEETH * SPACING).fold(Factor::ZERO, |sum, _| sum + sum + Factor::ONE);
    let half = Factor::from(2).invert();
    let mut choices = Zeroizing::new(vec![[0; ENTRIES]; SPACING * TABLES * factors.len()]);
    for (index, factor) in factors.iter().enumerate() {
        let signs = Zeroizing::new(((*factor + all_ones) * half).to_bytes());
        let bit = |place: usize| signs.get(place / 8).map_or(0, |byte| byte >> (place % 8) & 1);
        for step in 0..SPACING * TABLES {
            let lowest = SPACING - 1 - step / TABLES + step % TABLES * TEETH * SPACING;
            let teeth = (0..TEETH).fold(0, |teeth, t| teeth | bit(lowest + SPACING * t) << t);
            let negate = (teeth >> (TEETH - 1)).wrapping_sub(1);
            let chosen = core::hint::black_box((teeth ^ negate) % ENTRIES as u8);
            let masks = &mut choices[step * factors.len() + index];
            for (mask, entry) in masks.iter_mut().zip(0u8..) {
                *mask = !((entry ^ chosen).wrapping_sub(1).cast_signed() >> 7).cast_unsigned();
            }
            masks[0] = negate;
        }
    }
    choices
}

/// Entry `e` is the sum of `±2^(SPACING t) power` over the teeth `t`, with a minus where `e` has bit `t` clear. The last
/// tooth always has a plus. Returns the next table's power.
#[inline(always)]
fn push_table<L: Lanes>(
    lanes: L,
    mut power: Point<L::Field>,
    tables: &mut Vec<Addend<L::Field>>,
) -> Point<L::Field> {
    let mut entries = [Point::IDENTITY.splat(lanes); ENTRIES];
    let mut doubles = [entries[0].addend(lanes); TEETH];
    for (tooth, double) in doubles.iter_mut().enumerate() {
        entries[0] = entries[0].add(&power.addend(lanes), if tooth + 1 < TEETH { Mask::MAX } else { 0 });
        power = power.doubled(1);
        *double = power.addend(lanes);
        power = power.doubled(SPACING - 1);
    }
    for entry in 0..ENTRIES {
        if entry > 0 {
            entries[entry] = entries[entry & (entry - 1)].add(&doubles[entry.trailing_zeros() as usize], 0);
        }
        tables.push(entries[entry].addend(lanes));
    }
    power
}

/// Gives `put` each point's position, each lane, and the encoding of the double there.
#[inline(always)]
fn encode_doubles<L: Lanes>(
    lanes: L,
    points: &[Point<L::Field>],
    mut put: impl FnMut(usize, usize, [u8; 32]),
) {
    let (zero, one, i) = (lanes.splat(&ZERO), lanes.splat(&ONE), lanes.splat(&SQRT_M1));
    let mut parts = Wiped(Vec::with_capacity(points.len()));
    let mut inverses = Wiped(Vec::with_capacity(points.len()));
    for &Point { x, y, z, t } in points {
        let (zz, dtt) = (z.square(), t.square() * lanes.splat(&D));
        let (e, f, g, h) = (x * (y + y), zz + dtt, y.square() + x.square(), zz - dtt);
        let (eg, fh) = (e * g, f * h);
        // The identity's zero would spoil every inverse in its lane.
        let is_identity = e.is_zero();
        inverses.0.push((eg * fh).select(one, is_identity));
        parts.0.push(([e, f, g, h, eg, fh], is_identity));
    }
    invert_lanes(lanes, &mut inverses.0);
    for (at, (&([e, f, g, h, eg, fh], is_identity), &inverse)) in parts.0.iter().zip(&inverses.0).enumerate()
    {
        let (z_inverse, t_inverse) = (eg * inverse, fh * inverse);
        let rotate = (eg * z_inverse).is_negative();
        let (e, g, h) = (e.select(g, rotate), g.select(zero - e, rotate), h.select(f * i, rotate));
        let g = g.select(zero - g, (h * e * z_inverse).is_negative());
        let s = (h - g) * lanes.splat(&INVSQRT_A_MINUS_D).select(i, rotate) * g * t_inverse;
        let s = s.select(zero - s, s.is_negative()).select(zero, is_identity);
        s.scatter(|lane, s| put(at, lane, s.to_bytes()));
    }
}

/// A buffer that is wiped when dropped. It must not grow, since that would leave a copy.
pub(crate) struct Wiped<T: Copy>(pub Vec<T>);

impl<T: Copy> Drop for Wiped<T> {
    fn drop(&mut self) {
        self.0.clear();
        self.0.spare_capacity_mut().zeroize();
    }
}
