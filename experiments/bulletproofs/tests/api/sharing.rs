//! Dealing, opening, and what a coalition can and cannot learn.

use crate::world::{INTERVAL, KEYSET, METER, World};
use bulletproofs::pad::{CoalitionKeys, Pad, operator_pads};
use bulletproofs::{
    Commitments, Nonce, Operator, OperatorSet, Point, RistrettoPoint, Scalar, Share, ShareKey, Threshold,
    commit, open, scalar_from_i64, scalar_to_i64,
};

const NONCE: Nonce = [3; 16];

#[test]
fn any_f_plus_one_shares_open_a_reading() {
    for world in World::each() {
        let dealing = world.deal(&NONCE, scalar_from_i64(-1234));
        let shares = all_shares(&world, &NONCE, dealing.offset);
        for set in world.subsets(world.threshold.witnesses()) {
            let opening = open(&pick(set, &shares));
            assert_eq!(scalar_to_i64(&opening.value), Some(-1234));
            assert_eq!(opening, dealing.opening);
        }
        for set in world.subsets(world.threshold.faults()) {
            assert_eq!(scalar_to_i64(&open(&pick(set, &shares)).value), None);
        }
    }
}

#[test]
#[should_panic(expected = "one pad for each coalition")]
fn nothing_is_dealt_with_a_pad_missing() {
    let mut world = World::new(7);
    world.pads.pop();
    world.deal(&NONCE, Scalar::ONE);
}

#[test]
#[should_panic(expected = "every pad that its operator holds")]
fn no_share_is_taken_with_a_pad_missing() {
    let (world, operator) = (World::new(7), Operator(1));
    ShareKey::new(world.threshold, operator).share(&world.held(operator)[1..], INTERVAL, &NONCE, Scalar::ONE);
}

#[test]
fn summed_shares_open_the_sum_and_fit_the_summed_commitments() {
    for world in World::each() {
        let mut sums = vec![Share::default(); world.threshold.size()];
        let mut total = Commitments::default();
        for (index, wh) in [500, -32_768, 32_767, 9].into_iter().enumerate() {
            let nonce = [index as u8; 16];
            let dealing = world.deal(&nonce, scalar_from_i64(wh));
            let commitments = Commitments::decode(&dealing.commitments).unwrap();
            let shares = all_shares(&world, &nonce, dealing.offset);
            total += &commitments;
            sums.iter_mut().zip(&shares).for_each(|(sum, share)| *sum += share);
            // The last one is taken out again, as a report that missed the list is.
            if wh == 9 {
                total -= &commitments;
                sums.iter_mut().zip(&shares).for_each(|(sum, share)| *sum -= share);
            }
        }
        assert!(world.threshold.operators().all(|i| total.at(i) == sums[i.index()].commitment()));
        let opening = open(&pick(world.subsets(world.threshold.witnesses()).last().unwrap(), &sums));
        assert_eq!(scalar_to_i64(&opening.value), Some(499));
        assert_eq!(opening.commitment(), total.constant());
    }
}

/// For each coalition and any other reading, builds the mask of the one pad that the coalition lacks under
/// which everything that it sees is unchanged.
///
/// Finding the blinding half of that mask takes the logarithm of `H`, which nobody knows for the real `H`.
/// It exists all the same, so the commitments here use a base whose logarithm the test chose.
#[test]
fn what_any_f_operators_hold_fits_every_reading() {
    let logarithm = Scalar::from(0x5eed_u32);
    let committed = |share: &Share| share.value + logarithm * share.blinding;
    for world in World::each() {
        let reading = scalar_from_i64(777);
        let masks: Vec<_> = world.pads.iter().map(|pad| mask(pad, &NONCE)).collect();
        let (offset, coefficients) = deal_by_the_book(world.threshold, &masks, reading);
        let real = world.deal(&NONCE, reading);
        assert_eq!(offset, real.offset);
        assert!(coefficients.iter().map(|c| Point::from(c.commitment())).eq(real.commitments));

        for (hidden, coalition) in world.threshold.coalitions().enumerate() {
            let known: Vec<_> = coalition.iter().flat_map(|member| world.held(member)).collect();
            assert!(world.pads.iter().enumerate().all(|(i, pad)| known.contains(&pad) == (i != hidden)));
            for other in [-32_768, 0, 778, i64::MAX].map(scalar_from_i64) {
                let step = (other - reading) * vanishing(coalition)[0].invert();
                let mut masks = masks.clone();
                masks[hidden] += &Share { value: step, blinding: -step * logarithm.invert() };
                let (other_offset, others) = deal_by_the_book(world.threshold, &masks, other);
                assert_eq!(others[0].value, other);
                assert_eq!(other_offset, offset);
                assert!(others.iter().map(committed).eq(coefficients.iter().map(committed)));
                assert!(coalition.iter().all(|i| evaluate(&others, i) == world.share(i, &NONCE, offset)));
            }
        }
    }
}

/// A cheating meter adds a polynomial to the committed one. It can make that vanish on `f` operators at most.
#[test]
fn commitments_fit_all_shares_or_at_most_f() {
    for world in World::each() {
        let dealing = world.deal(&NONCE, Scalar::from(5u8));
        let fitting = |points: &[Point], offset| -> OperatorSet {
            let commitments = Commitments::decode(points).unwrap();
            let fits = |&i: &Operator| commitments.at(i) == world.share(i, &NONCE, offset).commitment();
            world.threshold.operators().filter(fits).collect()
        };
        assert_eq!(fitting(&dealing.commitments, dealing.offset).len(), world.threshold.size());
        assert!(fitting(&dealing.commitments, dealing.offset + Scalar::ONE).is_empty());
        for fooled in (0..=world.threshold.faults()).flat_map(|count| world.subsets(count)) {
            let error = vanishing(fooled).into_iter().chain(std::iter::repeat(Scalar::ZERO));
            let bend = |(point, e): (&Point, Scalar)| Point::from(point.decode().unwrap() + commit(&e, &e));
            let bent: Vec<_> = dealing.commitments.iter().zip(error).map(bend).collect();
            assert_eq!(fitting(&bent, dealing.offset), fooled);
        }
    }
}

#[test]
fn pads_are_bound_to_the_keyset_and_the_meter() {
    let world = World::new(4);
    let key = Point::from(RistrettoPoint::mul_base(&Scalar::from(9u8)));
    let pads = |keyset, meter| operator_pads(&keyset, meter, &key, &world.secrets).unwrap();
    for other in [pads(KEYSET, METER + 1), pads(Default::default(), METER)] {
        assert!(pads(KEYSET, METER).iter().all(|pad| !other.contains(pad)));
    }
}

#[test]
fn unusable_keys_are_refused_without_a_panic() {
    let world = World::new(4);
    assert!(operator_pads(&KEYSET, METER, &Point([0xff; 32]), &world.secrets).is_none());
    // A meter that enrols the identity gives away only its own readings.
    assert!(operator_pads(&KEYSET, METER, &Point::default(), &world.secrets).is_some());
    for key in [Point::default(), Point([0xff; 32])] {
        assert!(CoalitionKeys::new([(OperatorSet(1), key)]).is_none());
    }
}

#[test]
fn numbers_and_shares_have_one_encoding() {
    for number in [i64::MIN, -1, 0, 1, i64::MAX] {
        assert_eq!(scalar_to_i64(&scalar_from_i64(number)), Some(number));
    }
    assert_eq!(scalar_to_i64(&(scalar_from_i64(i64::MAX) + Scalar::ONE)), None);
    assert_eq!(scalar_to_i64(&(scalar_from_i64(i64::MIN) - Scalar::ONE)), None);
    let share = Share { value: -Scalar::ONE, blinding: Scalar::ONE };
    assert_eq!(Share::from_bytes(&share.to_bytes()), Some(share));
    assert_eq!(Share::from_bytes(&[[0xff; 32], [0; 32]]), None);
}

#[test]
fn only_three_committee_sizes_exist() {
    let coalitions = |size| Some((size, Threshold::new(size).ok()?.coalitions().count()));
    assert_eq!((0..20).filter_map(coalitions).collect::<Vec<_>>(), [(4, 4), (7, 21), (10, 120)]);
}

fn all_shares(world: &World, nonce: &Nonce, offset: Scalar) -> Vec<Share> {
    world.threshold.operators().map(|operator| world.share(operator, nonce, offset)).collect()
}

fn pick(set: OperatorSet, shares: &[Share]) -> Vec<(Operator, &Share)> {
    set.iter().map(|operator| (operator, &shares[operator.index()])).collect()
}

/// The dealing as `docs/wire-format.md` gives it, from masks that the caller may choose.
fn deal_by_the_book(threshold: Threshold, masks: &[Share], value: Scalar) -> (Scalar, Vec<Share>) {
    let mut coefficients = vec![Share::default(); threshold.witnesses()];
    for (coalition, mask) in threshold.coalitions().zip(masks) {
        for (coefficient, factor) in coefficients.iter_mut().zip(vanishing(coalition)) {
            *coefficient += &Share { value: mask.value * factor, blinding: mask.blinding * factor };
        }
    }
    let offset = value - coefficients[0].value;
    coefficients[0].value += offset;
    (offset, coefficients)
}

fn mask(pad: &Pad, nonce: &Nonce) -> Share {
    let input = [b"gridsum/1 mask\0".as_slice(), &pad.0, &INTERVAL.to_le_bytes(), nonce].concat();
    let mut halves = [[0; 32]; 2];
    blake3::Hasher::new().update(&input).finalize_xof().fill(halves.as_flattened_mut());
    halves.iter_mut().for_each(|half| half[31] &= 0x0f);
    Share::from_bytes(&halves).unwrap()
}

fn vanishing(set: OperatorSet) -> Vec<Scalar> {
    set.iter().fold(vec![Scalar::ONE], |product, t| {
        let at = |k: usize| product.get(k).copied().unwrap_or_default();
        (0..=product.len()).map(|k| at(k) * Scalar::from(t.0) - at(k.wrapping_sub(1))).collect()
    })
}

fn evaluate(coefficients: &[Share], operator: Operator) -> Share {
    let x = Scalar::from(operator.0);
    coefficients.iter().rev().fold(Share::default(), |sum, c| Share {
        value: sum.value * x + c.value,
        blinding: sum.blinding * x + c.blinding,
    })
}
