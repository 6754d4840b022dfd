//! Montgomery products on a 32-bit processor, as loops. A report needs few of them, and fiat-crypto's unrolled code, which
//! the test holds these to, takes 7 KB of a Cortex-M0's flash.

use super::{Factor, Montgomery, Plain};
use crate::field::narrow::multiply_add;
use core::array::from_fn;
use core::hint::black_box;

const ORDER: [u64; 4] = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60];
/// Minus the order's inverse, modulo `2^32`.
const NEGATIVE_INVERSE: u32 = 0x1254_7e1b;

/// `a b / 2^256`.
#[inline(never)]
pub fn multiply(product: &mut Montgomery, a: &Montgomery, b: &Montgomery) {
    let mut sum = [0; 16];
    for row in 0..8 {
        let carry = add_multiple(&mut sum[row..], word(&a.0, row), &b.0);
        let factor = sum[row].wrapping_mul(NEGATIVE_INVERSE);
        // Both numbers are below `2^253`, so each carry is at most `2^29`.
        sum[row + 8] = carry + add_multiple(&mut sum[row..], factor, &ORDER);
    }
    // The sum is below twice the order. So taking the order away, and adding it back if that borrows, reduces it.
    let sum = Factor(from_fn(|i| u64::from(sum[8 + 2 * i]) | u64::from(sum[9 + 2 * i]) << 32));
    product.0 = (sum - Factor(ORDER)).0;
}

/// `a / 2^256`.
pub fn from_montgomery(plain: &mut Plain, a: &Montgomery) {
    let mut product = Montgomery([0; 4]);
    multiply(&mut product, a, &Montgomery([1, 0, 0, 0]));
    plain.0 = product.0;
}

/// Adds `factor number` to the first eight words, and returns what is carried out of them.
#[inline(never)]
fn add_multiple(sum: &mut [u32], factor: u32, number: &[u64; 4]) -> u32 {
    let mut carry = 0;
    // The count is hidden from the optimiser, which would unroll the loop.
    for (i, it) in sum.iter_mut().enumerate().take(black_box(8)) {
        *it = multiply_add(factor, word(number, i), *it, &mut carry);
    }
    carry
}

fn word(number: &[u64; 4], index: usize) -> u32 {
    (number[index / 2] >> (32 * (index % 2))) as u32
}

#[cfg(all(test, target_pointer_width = "64"))]
mod tests {
    use super::*;
    use alloc::vec::Vec;

    #[test]
    fn products_are_those_of_the_verified_code() {
        let powers = core::iter::successors(Some(Factor([1, 0, 0, 0])), |&it| Some(it + it)).take(254);
        let around = |it: Factor| [it, -it, it - Factor([1, 0, 0, 0]), it * it];
        let numbers = Vec::from_iter(powers.flat_map(around));
        for &a in &numbers {
            assert!(numbers.iter().all(|&b| a.apply(multiply, b) == a * b));
            let mut plain = Plain([0; 4]);
            from_montgomery(&mut plain, &Montgomery(a.0));
            assert_eq!(plain.0.map(u64::to_le_bytes).as_flattened(), a.to_bytes());
        }
    }
}
