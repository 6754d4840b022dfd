//! Random values almost never reach a limb's bounds, so these tests aim at them.

use super::narrow::Narrow;
use super::{Field, LIMB_MASK, Lanes, OneLane, Serial};
use alloc::vec::Vec;
use fiat_crypto::curve25519_64 as fiat;

const LIMB_LIMIT: u64 = (1 << 51) + (1 << 15);

/// Every combination of extreme limbs, which includes 0, `p - 1`, `p` and `p + 1`.
fn extremes() -> Vec<Serial> {
    let lowest = [0, 1, LIMB_MASK - 19, LIMB_MASK - 18, LIMB_MASK - 17, LIMB_MASK, LIMB_LIMIT - 1];
    let other = |choice: usize, i: u32| [0, LIMB_MASK, LIMB_MASK + 1, LIMB_LIMIT - 1][choice >> (2 * i) & 3];
    let value = |low, c| Serial([low, other(c, 0), other(c, 1), other(c, 2), other(c, 3)]);
    (0..256).flat_map(|choice| lowest.map(|low| value(low, choice))).collect()
}

/// The sum, difference, product and square, by fiat-crypto alone.
fn expected(a: Serial, b: Serial) -> [[u8; 32]; 4] {
    let tight = |value: Serial| fiat::fiat_25519_tight_field_element(Serial::from_bytes(value.to_bytes()).0);
    let mut results = [fiat::fiat_25519_loose_field_element([0; 5]); 2];
    fiat::fiat_25519_add(&mut results[0], &tight(a), &tight(b));
    fiat::fiat_25519_sub(&mut results[1], &tight(a), &tight(b));
    [Serial(results[0].0), Serial(results[1].0), a * b, a * a].map(Serial::to_bytes)
}

fn agrees<L: Lanes>(lanes: L) {
    let values = extremes();
    for left in values.chunks(L::COUNT) {
        let a = lanes.gather(|lane| &left[lane]);
        for (lane, value) in left.iter().enumerate() {
            assert_eq!(a.is_zero() >> lane & 1 == 1, value.to_bytes() == [0; 32]);
            assert_eq!(a.is_negative() >> lane & 1, value.to_bytes()[0] & 1);
        }
        for right in values.iter().rev().step_by(29) {
            let b = lanes.splat(right);
            for (operation, result) in [a + b, a - b, a * b, a.square()].into_iter().enumerate() {
                result.scatter(|lane, value| {
                    assert!(value.0.iter().all(|&limb| limb < LIMB_LIMIT));
                    assert_eq!(value.to_bytes(), expected(left[lane], *right)[operation]);
                });
            }
        }
    }
}

#[test]
fn extreme_limbs_give_right_answers_within_bounds() {
    agrees(OneLane);
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = super::FourLanes::detect() {
        agrees(lanes);
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = super::EightLanes::detect() {
        agrees(lanes);
    }
}

/// Eight full words can carry, or borrow, from the first all the way to the last.
#[test]
fn extreme_words_give_the_answers_of_verified_limbs() {
    let lowest = [0, 1, 18, 19, 38, u32::MAX - 37, u32::MAX - 19, u32::MAX - 18, u32::MAX];
    let highest = [0, 1, 2, (1 << 31) - 1, 1 << 31, (1 << 31) + 1, (1 << 31) + 2, u32::MAX - 1, u32::MAX];
    let mut values = Vec::new();
    for middle in 0..64 {
        let word = |i: usize| if middle >> i & 1 == 1 { u32::MAX } else { 0 };
        for (low, high) in lowest.into_iter().flat_map(|low| highest.map(|high| (low, high))) {
            values.push(Narrow([low, word(0), word(1), word(2), word(3), word(4), word(5), high]));
        }
    }
    // All zeros and all ones in the middle are where carries run furthest.
    let rights = values[..81].iter().chain(&values[63 * 81..]).chain(values.iter().step_by(97));
    for (&a, &b) in rights.flat_map(|b| values.iter().map(move |a| (a, b))) {
        let results = [a + b, a - b, a * b, a.square()].map(Narrow::to_bytes);
        assert_eq!(results, expected(a.into(), b.into()), "{a:?} {b:?}");
    }
    for &value in &values {
        assert_eq!(value.to_bytes(), Serial::from(value).to_bytes());
        assert_eq!(Narrow::from_bytes(value.to_bytes()).to_bytes(), value.to_bytes());
    }
    assert_eq!(Narrow::from_limbs(crate::constants::D.0).to_bytes(), crate::constants::D.to_bytes());
}

/// Without any of `Narrow`'s own arithmetic.
impl From<Narrow> for Serial {
    fn from(Narrow(words): Narrow) -> Self {
        let low = Serial::from_bytes(core::array::from_fn(|i| words[i / 4].to_le_bytes()[i % 4]));
        low + Serial([19 * u64::from(words[7] >> 31), 0, 0, 0, 0])
    }
}

/// Follows the largest that each number of an IFMA product can be, which covers every input.
#[test]
fn the_bounds_of_long_limbs_hold_by_calculation() {
    let largest = u128::from(LIMB_LIMIT - 1);
    assert!(largest < 1 << 52, "IFMA would drop a bit");
    assert!(super::TWICE_P.iter().all(|&limb| largest <= limb.into()), "a subtraction would borrow");
    let mut columns = [0u128; 10];
    for k in (0..5).flat_map(|i| i..i + 5) {
        columns[k] += (1 << 52) - 1;
        columns[k + 1] += 2 * ((largest * largest) >> 52);
    }
    assert!(columns.iter().all(|&column| column << 4 < 1 << 64), "a rotation would differ from a shift");
    for i in 0..5 {
        let folded = columns[i] + 19 * columns[i + 5];
        assert!(folded < 1 << 61 && u128::from(LIMB_MASK) + 19 * (folded >> 51) <= largest);
    }
}
