//! A sum of multiples of Edwards points, in a time that depends on them. They are all public.

use alloc::vec::Vec;
use curve25519_dalek::{EdwardsPoint, Scalar};

#[cfg(not(feature = "std"))]
pub(super) use small::Sum;

/// Leaves the work to the library, which uses vector instructions.
#[cfg(feature = "std")]
pub(super) struct Sum(Vec<Scalar>, Vec<EdwardsPoint>);

#[cfg(feature = "std")]
impl Sum {
    pub fn with_capacity(terms: usize) -> Self {
        Self(Vec::with_capacity(terms), Vec::with_capacity(terms))
    }

    pub fn add(&mut self, scalar: &Scalar, point: &EdwardsPoint) {
        self.0.push(*scalar);
        self.1.push(*point);
    }

    pub fn finish(self) -> EdwardsPoint {
        use curve25519_dalek::traits::VartimeMultiscalarMul;
        EdwardsPoint::vartime_multiscalar_mul(self.0, self.1)
    }
}

/// Straus's method with signed windows of four bits, for a microcontroller. The eleven terms of a receipt take 9 KB of its
/// heap. The library's tables are twice as large, and take 30 KB while their vector grows.
#[cfg(any(test, not(feature = "std")))]
mod small {
    use super::{EdwardsPoint, Scalar, Vec};

    pub struct Sum(Vec<Term>);

    struct Term {
        /// `P`, `3P`, `5P` and `7P`.
        multiples: [EdwardsPoint; 4],
        /// The digits of the scalar's non-adjacent form that are not zero, each after its place, lowest first.
        digits: Vec<(u8, i8)>,
    }

    impl Sum {
        pub fn with_capacity(terms: usize) -> Self {
            Self(Vec::with_capacity(terms))
        }

        pub fn add(&mut self, scalar: &Scalar, point: &EdwardsPoint) {
            let (mut multiples, double) = ([*point; 4], point + point);
            for index in 1..multiples.len() {
                multiples[index] = multiples[index - 1] + double;
            }
            self.0.push(Term { multiples, digits: digits(scalar.as_bytes()) });
        }

        pub fn finish(mut self) -> EdwardsPoint {
            let mut sum = EdwardsPoint::default();
            for place in (0..=253).rev() {
                sum += sum;
                for Term { multiples, digits } in &mut self.0 {
                    if let Some((_, digit)) = digits.pop_if(|(at, _)| *at == place) {
                        let multiple = &multiples[usize::from(digit.unsigned_abs() / 2)];
                        if digit > 0 { sum += multiple } else { sum -= multiple }
                    }
                }
            }
            sum
        }
    }

    /// A scalar is below `2^253`, so the last carry lands in place 253 at most.
    fn digits(bytes: &[u8; 32]) -> Vec<(u8, i8)> {
        let (mut digits, mut place, mut carry) = (Vec::with_capacity(64), 0, 0);
        while place <= 253 {
            let pair = u16::from_le_bytes([bytes[place / 8], *bytes.get(place / 8 + 1).unwrap_or(&0)]);
            let window = carry + (pair >> (place % 8) & 15) as i8;
            if window % 2 == 0 {
                place += 1;
            } else {
                carry = i8::from(window > 8);
                digits.push((place as u8, window - 16 * carry));
                place += 4;
            }
        }
        digits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use gridsum_crypto::hash;

    #[test]
    fn a_microcontroller_gets_the_library_s_sum_for_every_pattern_of_digits() {
        let random = |n: u8, k: u8| Scalar::from_bytes_mod_order(hash("test", &[&[n, k]]).0);
        for n in 0..=u8::MAX {
            let scalars = [Scalar::from_bytes_mod_order([n; 32]), n.into(), -Scalar::from(n), random(n, 9)];
            let (mut small, mut library) = (small::Sum::with_capacity(4), Sum::with_capacity(4));
            for (scalar, k) in scalars.iter().zip(0..) {
                let point = EdwardsPoint::mul_base(&random(n, k)) + EIGHT_TORSION[usize::from(k)];
                small.add(scalar, &point);
                library.add(scalar, &point);
            }
            assert_eq!(small.finish(), library.finish());
        }
    }
}
