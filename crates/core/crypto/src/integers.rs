//! Scalars as plain integers, which are added up first and reduced once. Nothing here branches on one.

use gridsum_curve::Factor;
use zeroize::DefaultIsZeroes;

/// The group's order, lowest limb first.
pub(crate) const ORDER: Integer = Integer([0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60, 0]);

/// A number of 320 bits, which stands for its remainder by the group's order.
#[derive(Clone, Copy, Default)]
pub(crate) struct Integer(pub [u64; 5]);

impl Integer {
    /// Reads a little-endian number.
    pub fn new(bytes: &[u8; 32]) -> Self {
        Self(core::array::from_fn(|k| bytes.as_chunks().0.get(k).map_or(0, |limb| u64::from_le_bytes(*limb))))
    }

    /// The same, unless it is the order or more. It must be public.
    pub fn canonical(bytes: &[u8; 32]) -> Option<Self> {
        Some(Self::new(bytes)).filter(|it| it.0.iter().rev().lt(ORDER.0.iter().rev()))
    }

    pub fn reduce(&self) -> Factor {
        let mut bytes = [0; 40];
        bytes.as_chunks_mut().0.iter_mut().zip(self.0).for_each(|(word, limb)| *word = limb.to_le_bytes());
        Factor::reduce(&bytes)
    }
}

/// A sum of up to 2^60 integers or their multiples, in columns of 64 bits that are carried only at the end.
#[derive(Clone, Copy, Default)]
pub(crate) struct IntegerSum([u128; 7]);

impl IntegerSum {
    #[inline]
    pub fn add(&mut self, number: &Integer) {
        self.0.iter_mut().zip(number.0).for_each(|(column, limb)| *column = column.wrapping_add(limb.into()));
    }

    #[inline]
    pub fn add_multiple(&mut self, weight: u128, number: &Integer) {
        for (i, half) in [weight as u64, (weight >> 64) as u64].into_iter().enumerate() {
            for (j, &limb) in number.0.iter().enumerate() {
                let product = u128::from(half).wrapping_mul(limb.into());
                self.0[i + j] = self.0[i + j].wrapping_add((product as u64).into());
                self.0[i + j + 1] = self.0[i + j + 1].wrapping_add(product >> 64);
            }
        }
    }

    pub fn reduce(&self) -> Factor {
        let (mut bytes, mut carry) = (zeroize::Zeroizing::new([0; 64]), 0u128);
        for (place, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            carry = carry.wrapping_add(*self.0.get(place).unwrap_or(&0));
            *word = (carry as u64).to_le_bytes();
            carry >>= 64;
        }
        Factor::reduce(&bytes)
    }
}

impl DefaultIsZeroes for Integer {}
impl DefaultIsZeroes for IntegerSum {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_of_the_largest_numbers_are_those_of_their_remainders() {
        let numbers = [Integer([u64::MAX; 5]), ORDER, Integer::new(&[0x9d; 32]), Integer::default()];
        let (mut sum, mut expected) = (IntegerSum::default(), Factor::ZERO);
        for (number, weight) in
            numbers.iter().cycle().zip([u128::MAX, 1, 1 << 64].into_iter().cycle()).take(999)
        {
            sum.add_multiple(weight, number);
            sum.add(number);
            expected += (Factor::reduce(&weight.to_le_bytes()) + Factor::ONE) * number.reduce();
        }
        assert!(sum.reduce() == expected && ORDER.reduce() == Factor::ZERO);
    }
}
