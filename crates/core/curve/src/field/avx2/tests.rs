//! Values that come through [`Lanes::gather`] never reach the short limbs' bounds, so these are built by hand.

use super::{Field, FourLanes, Quad, Serial, cast};

const fn width(i: usize) -> u32 {
    26 - (i % 2) as u32
}

const fn largest(i: usize) -> u64 {
    (1 << width(i)) + (1 << 16) - 1
}

/// Follows the largest that each number can be, which covers every input.
#[test]
fn the_bounds_hold_by_calculation() {
    let (mut columns, loose) = ([0u128; 10], |i| largest(i) + (2 << width(i)));
    for (i, j) in (0..10).flat_map(|i| (0..10).map(move |j| (i, j))) {
        let (left, right) = (loose(i) << (i & j & 1), loose(j) * if i + j < 10 { 1 } else { 19 });
        // A square doubles the left once more, and has the same columns.
        assert!(2 * left < 1 << 32 && right < 1 << 32);
        columns[(i + j) % 10] += u128::from(left) * u128::from(right);
    }
    assert!(columns.iter().all(|&column| column < 1 << 63));

    let mut limbs = columns.map(|column| column as u64);
    for i in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0] {
        limbs[(i + 1) % 10] += (limbs[i] >> width(i)) * if i == 9 { 19 } else { 1 };
        limbs[i] = (1 << width(i)) - 1;
    }
    for i in 0..10 {
        assert!(limbs[i] <= largest(i));
        assert!(largest(i) <= 2 * ((1 << width(i)) - 19), "a subtraction would borrow");
    }
}

#[test]
#[ignore = "needs AVX2"]
fn short_limbs_at_their_bounds_give_right_answers() {
    let cpu = FourLanes::detect().expect("the processor has AVX2");
    let value = |choice: usize| {
        let limbs: [u64; 10] = core::array::from_fn(|i| largest(i) * (choice >> i & 1) as u64);
        let serial = Serial::carry(core::array::from_fn(|i| limbs[2 * i] + (limbs[2 * i + 1] << 26)));
        (Quad { cpu, limbs: limbs.map(|limb| cpu.all(limb)) }, serial)
    };
    for (a, x) in (0..1024).map(value) {
        for (b, y) in (0..1024).step_by(33).map(value) {
            let (sum, difference) = a.plus_minus(b);
            let tight = [(a + b, x + y), (a - b, x - y), (a * b, x * y), (a.square(), x * x)];
            let loose = [(&sum * &sum, (x + y).square()), (&difference * &difference, (x - y).square())];
            for (ours, theirs) in tight.into_iter().chain(loose) {
                assert!((0..10).all(|i| cast::<_, [u64; 4]>(ours.limbs[i])[0] <= largest(i)));
                ours.scatter(|_, lane| assert_eq!(lane.to_bytes(), theirs.to_bytes()));
            }
        }
    }
}
