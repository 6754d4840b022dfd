//! The fixed points of commitments, and the tables that make their multiples cheap.
//!
//! A server or a fleet works out large tables on first use. A microcontroller has no RAM for them, so it reads small
//! ones from flash. The target decides which, and both give the same bytes.

#[cfg(not(target_os = "none"))]
mod hosted;
#[cfg(any(target_os = "none", test))]
mod small;

#[cfg(not(target_os = "none"))]
pub(crate) use hosted::{ExchangeKeys, commit, element, public_key, sum, sum_each};
#[cfg(target_os = "none")]
pub(crate) use small::{ExchangeKeys, commit, element, public_key, sum, sum_each};

/// The index of `G`, the group's usual generator.
pub(crate) const VALUE: usize = 0;
/// The index of `H`, which comes from a hash so that nobody knows its logarithm to `G`.
pub(crate) const BLINDING: usize = 1;

#[cfg(test)]
mod tests {
    extern crate std;

    use super::*;
    use crate::Point;
    use crate::group::{random_scalar, to_factor};
    use alloc::vec::Vec;
    use gridsum_curve::{Factor, StoredBases};
    use rand_core::SeedableRng;

    const COUNT: usize = 2;

    #[test]
    fn what_is_stored_is_what_the_definitions_give() {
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

        let keys: Vec<_> = scalars.iter().map(public_key).collect();
        assert!(scalars.iter().map(small::public_key).eq(keys.iter().copied()));
        let (small, hosted) = (small::ExchangeKeys::new(&keys), ExchangeKeys::new(&keys));
        assert_eq!(small.unwrap().shared(&scalars[0]), hosted.unwrap().shared(&scalars[0]));
        assert!(
            [Point::default(), Point([1; 32])].iter().all(|&key| small::ExchangeKeys::new(&[key]).is_none())
        );
    }
}
