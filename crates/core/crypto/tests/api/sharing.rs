//! Dealing, opening, and what a coalition can and cannot learn.

use crate::world::{HEADER, KEYSET, METER, Report, World};
use gridsum_crypto::dealing::{Part, Submission, Width};
use gridsum_crypto::pad::{CoalitionKeys, Pad, operator_pads, operator_pads_all};
use gridsum_crypto::{
    Commitments, Operator, OperatorSet, Point, RistrettoPoint, Scalar, Share, Threshold, commit, hash, open,
    scalar_from_i64, scalar_to_i64,
};
use std::sync::LazyLock;

#[test]
fn any_f_plus_one_shares_open_a_reading() {
    for world in World::each() {
        let dealing = world.deal(Width::Bits16, 1234);
        let shares = all_shares(&world, &dealing);
        for set in world.subsets(world.threshold.witnesses()) {
            let opening = open(&pick(set, &shares));
            assert_eq!(scalar_to_i64(&opening.value), Some(1234));
            assert_eq!(Point::from(opening.commitment()), world.points(&dealing)[0]);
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
    world.deal(Width::Bits16, 1);
}

#[test]
#[should_panic(expected = "every pad that its operator holds")]
fn no_share_is_taken_with_a_pad_missing() {
    let (world, operator) = (World::new(7), Operator(1));
    let report = world.deal(Width::Bits16, 1);
    let short = Submission { pads: &world.held(operator)[1..], ..world.submission(operator, &report) };
    world.verifier(operator).extract_all(&[short]);
}

#[test]
fn summed_shares_open_the_sum_and_fit_the_summed_commitments() {
    for world in World::each() {
        let mut sums = vec![Share::default(); world.threshold.size()];
        let mut total = Commitments::default();
        for wh in [500, -32_768, 32_767, 9] {
            let dealing = world.deal(Width::Bits16, (wh + 32_768) as u32);
            let commitments = Commitments::of(&dealing.borrowed()).unwrap();
            let shares = all_shares(&world, &dealing);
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
        assert_eq!(scalar_to_i64(&opening.value), Some(499 + 3 * 32_768));
        assert_eq!(opening.commitment(), total.constant());
    }
}

/// For each coalition and any other reading, builds the mask of the one pad that the coalition lacks under
/// which its shares, the offset and the commitments are unchanged.
///
/// Finding the blinding half of that mask takes the logarithm of `H`, which nobody knows for the real `H`.
/// It exists all the same, so the commitments here use a base whose logarithm the test chose.
#[test]
fn what_any_f_operators_hold_fits_every_reading() {
    let logarithm = Scalar::from(0x5eed_u32);
    let committed = |share: &Share| share.value + logarithm * share.blinding;
    for world in World::each() {
        let reading = scalar_from_i64(777);
        let real = world.deal(Width::Bits16, 777);
        let masks: Vec<_> = world.pads.iter().map(|pad| mask(&world, pad, &real)).collect();
        let (offset, coefficients) = deal_by_the_book(world.threshold, &masks, reading);
        assert_eq!(offset, real.offset().into());
        assert!(coefficients.iter().map(|c| Point::from(c.commitment())).eq(world.points(&real)));

        for (hidden, coalition) in world.threshold.coalitions().enumerate() {
            let known: Vec<_> = coalition.iter().flat_map(|member| world.held(member)).collect();
            assert!(world.pads.iter().enumerate().all(|(i, pad)| known.contains(&pad) == (i != hidden)));
            for other in [0, 778, 32_768, 65_535].map(scalar_from_i64) {
                let step = other - reading;
                let mut masks = masks.clone();
                masks[hidden] += &Share { value: step, blinding: -step * logarithm.invert() };
                let (other_offset, others) = deal_by_the_book(world.threshold, &masks, other);
                assert_eq!(others[0].value, other);
                assert_eq!(other_offset, offset);
                assert!(others.iter().map(committed).eq(coefficients.iter().map(committed)));
                assert!(coalition.iter().all(|i| evaluate(&others, i) == world.share(i, &real)));
            }
        }
    }
}

/// A cheating meter adds a polynomial to the committed one. It can make that vanish on `f` operators at most.
#[test]
fn commitments_fit_all_shares_or_at_most_f() {
    for world in World::each() {
        let dealing = world.deal(Width::Bits16, 5);
        let (points, shares) = (world.points(&dealing), all_shares(&world, &dealing));
        let fitting = |points: &[Point], offset| -> OperatorSet {
            let commitments = Commitments::decode(points).unwrap().plus(offset);
            let fits = |&i: &Operator| commitments.at(i) == shares[i.index()].commitment();
            world.threshold.operators().filter(fits).collect()
        };
        assert_eq!(fitting(&points, 0).len(), world.threshold.size());
        assert!(fitting(&points, 1).is_empty());
        for fooled in (0..=world.threshold.faults()).flat_map(|count| world.subsets(count)) {
            let error = vanishing(fooled).into_iter().chain(std::iter::repeat(Scalar::ZERO));
            let bend = |(point, e): (&Point, Scalar)| Point::from(point.decode().unwrap() + commit(&e, &e));
            let bent: Vec<_> = points.iter().zip(error).map(bend).collect();
            assert_eq!(fitting(&bent, 0), fooled);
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
fn pads_in_lanes_are_those_of_each_meter_alone_beside_unusable_keys() {
    let key = |meter: u64| match meter % 7 {
        2 => Point::default(),
        5 => Point([0xff; 32]),
        _ => RistrettoPoint::mul_base(&meter.into()).into(),
    };
    let (meters, secrets) = (Vec::from_iter((1..60).map(|meter| (meter, key(meter)))), World::new(7).secrets);
    let alone = meters.iter().map(|(meter, key)| operator_pads(&KEYSET, *meter, key, &secrets));
    assert!(operator_pads_all(&KEYSET, &meters, &secrets).into_iter().eq(alone));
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

fn all_shares(world: &World, report: &Report) -> Vec<Share> {
    world.threshold.operators().map(|operator| world.share(operator, report)).collect()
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

/// `(-r_0, s)` of one pad, for a household.
fn mask(world: &World, pad: &Pad, report: &Report) -> Share {
    let (keys, bits) = (world.keys, [59, 57, 54][world.threshold.faults() - 1]);
    let label = hash(
        "gridsum/2 label",
        &[&KEYSET.0, &keys.signing.0, &keys.exchange.0, &HEADER, report.part(Part::Nonce)],
    );
    let (input, mut stream) = ([b"gridsum/2 masks\0".as_slice(), &pad.0, &label.0].concat(), [0; 80]);
    blake3::Hasher::new().update(&input).finalize_xof().fill(&mut stream);
    stream[31] &= 0x0f;
    let r: u64 = stream[64..].as_chunks().0.iter().map(|half| u64::from_le_bytes(*half) % (1 << bits)).sum();
    Share { value: -Scalar::from(r), blinding: Scalar::from_bytes_mod_order(stream.as_chunks().0[0]) }
}

/// `h_T`.
fn vanishing(set: OperatorSet) -> Vec<Scalar> {
    static INVERSES: LazyLock<Vec<Scalar>> =
        LazyLock::new(|| (1..=10u8).map(|t| Scalar::from(t).invert()).collect());
    set.iter().fold(vec![Scalar::ONE], |product, t| {
        let at = |k: usize| product.get(k).copied().unwrap_or_default();
        (0..=product.len()).map(|k| at(k) - at(k.wrapping_sub(1)) * INVERSES[t.index()]).collect()
    })
}

fn evaluate(coefficients: &[Share], operator: Operator) -> Share {
    let x = Scalar::from(operator.0);
    coefficients.iter().rev().fold(Share::default(), |sum, c| Share {
        value: sum.value * x + c.value,
        blinding: sum.blinding * x + c.blinding,
    })
}
