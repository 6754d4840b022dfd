//! The fixed points of commitments and proofs, and the tables that make their multiples cheap.
//!
//! A server or a fleet works out large tables on first use. A microcontroller has no RAM for them, so it reads small
//! ones from flash. The target decides which, and both give the same bytes.

#[cfg(not(target_os = "none"))]
mod hosted;
#[cfg(any(target_os = "none", test))]
mod small;

use crate::Point;
#[cfg(not(target_os = "none"))]
pub(crate) use hosted::{ExchangeKeys, commit, element, sum};
#[cfg(target_os = "none")]
pub(crate) use small::{ExchangeKeys, commit, element, sum};

/// The index of `G`, the group's usual generator.
pub(crate) const VALUE: usize = 0;
/// The index of `H`, which comes from a hash so that nobody knows its logarithm to `G`.
pub(crate) const BLINDING: usize = 1;
/// The most bits that a range proof has. Each has two bases.
const BITS_MAX: usize = 32;

/// The index of a range proof's `G_i`.
pub(crate) const fn g(i: usize) -> usize {
    2 + i
}

/// The index of a range proof's `H_i`.
pub(crate) const fn h(i: usize) -> usize {
    2 + BITS_MAX + i
}

/// `G` and `H`.
pub(crate) const PEDERSEN: [Point; 2] = [
    Point([
        0xe2, 0xf2, 0xae, 0x0a, 0x6a, 0xbc, 0x4e, 0x71, 0xa8, 0x84, 0xa9, 0x61, 0xc5, 0x00, 0x51, 0x5f, 0x58,
        0xe3, 0x0b, 0x6a, 0xa5, 0x82, 0xdd, 0x8d, 0xb6, 0xa6, 0x59, 0x45, 0xe0, 0x8d, 0x2d, 0x76,
    ]),
    Point([
        0x70, 0xfe, 0xed, 0xb1, 0x8a, 0x2d, 0x10, 0x09, 0xa8, 0x66, 0xce, 0x51, 0x30, 0x47, 0x10, 0xad, 0x28,
        0x77, 0xa8, 0xfa, 0xe1, 0xbc, 0x49, 0xbb, 0x09, 0x57, 0x56, 0x3e, 0xe2, 0x2c, 0xb6, 0x6f,
    ]),
];

#[cfg(test)]
mod tests {
    extern crate std;

    use super::*;
    use crate::group::{random_scalar, to_factor};
    use alloc::vec::Vec;
    use gridsum_curve::{Factor, StoredBases};
    use rand_core::SeedableRng;

    const COUNT: usize = h(BITS_MAX);

    #[test]
    fn what_is_stored_is_what_the_definitions_give() {
        assert_eq!(PEDERSEN, Point::encode_each([VALUE, BLINDING].map(element)));
        let tables: Vec<_> = (0..COUNT).flat_map(|index| StoredBases::table(&element(index))).collect();
        if std::env::var_os("GRIDSUM_WRITE_VECTORS").is_some() {
            std::fs::write(concat!(env!("CARGO_MANIFEST_DIR"), "/src/bases/tables.bin"), &tables).unwrap();
        }
        assert!(tables == small::TABLES, "to write tables.bin anew, set GRIDSUM_WRITE_VECTORS");
        assert!((0..COUNT).all(|index| small::element(index) == element(index)));
    }

    #[test]
    fn small_tables_give_the_same_answers() {
        let mut rng = rand_chacha::ChaCha20Rng::from_seed([1; 32]);
        let scalars: Vec<_> = (0..COUNT).map(|_| random_scalar(&mut rng)).collect();
        let terms: Vec<_> = scalars.iter().map(to_factor).enumerate().collect();
        assert!((0..=COUNT).all(|length| small::sum(&terms[..length]) == sum(&terms[..length])));
        // Among these are the factors whose recoded bits are all clear, and those next to a wrap at the order.
        let power = |n| (0..n).fold(Factor::ONE, |power, _| power + power);
        let half = Factor::from(2).invert();
        for edge in (0..=256).flat_map(|n| [power(n), -power(n), half - power(n), -half - power(n)]) {
            assert_eq!(small::sum(&[(BLINDING, edge)]), sum(&[(BLINDING, edge)]));
        }
        assert!(small::sum(&[(VALUE, Factor::ZERO)]).is_identity());
        assert_eq!(small::commit(&scalars[0], &scalars[1]), commit(&scalars[0], &scalars[1]));

        let keys = Point::encode_each([g(0), g(1), h(0)].map(element));
        let (small, hosted) = (small::ExchangeKeys::new(&keys), ExchangeKeys::new(&keys));
        assert_eq!(small.unwrap().shared(&scalars[0]), hosted.unwrap().shared(&scalars[0]));
        assert!(
            [Point::default(), Point([1; 32])].iter().all(|&key| small::ExchangeKeys::new(&[key]).is_none())
        );
    }
}
