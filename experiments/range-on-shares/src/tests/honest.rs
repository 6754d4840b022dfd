//! An honest meter's reports pass everywhere, and open to its value.

use super::{Committee, HOUSEHOLD, INDUSTRIAL};
use crate::masks::Drawn;
use crate::scalars::ROOT_OF_MINUS_ONE;
use crate::squares::{DIGIT_MAX, SUM_OF_SQUARES, Witness};
use crate::weights::{Weights, denominator};
use crate::{Refusal, Report, Submission};
use bulletproofs::pad::Pad;
use bulletproofs::{Hash, Operator, Scalar, Threshold, open};
use gridsum_curve::Factor;
use rand_core::SeedableRng;

#[test]
fn the_search_finds_squares_for_every_digit() {
    for digit in 0..=u16::MAX {
        let [x, y1, y2, y3] = Witness::find(digit).0;
        assert_eq!(x, digit.into());
        assert_eq!(
            (2 * x - i128::from(DIGIT_MAX)).pow(2) + y1 * y1 + y2 * y2 + y3 * y3,
            SUM_OF_SQUARES.into()
        );
        assert!([y1, y2, y3].iter().all(|y| (0..=DIGIT_MAX.into()).contains(y)), "{digit}");
    }
    assert!(ROOT_OF_MINUS_ONE.square() == -Factor::ONE);
}

#[test]
fn reports_of_both_classes_pass_and_open_in_every_committee() {
    let households = [0, 1, 32_768, 65_535].map(|value| (HOUSEHOLD, value));
    let industry = [0, 65_535, 65_536, 1 << 31, u32::MAX].map(|value| (INDUSTRIAL, value));
    for committee in [4, 7, 10].map(Committee::new) {
        for &(statement, value) in households.iter().chain(&industry) {
            let shares = committee.shares(&committee.report(statement, value));
            assert_eq!(shares.len(), committee.threshold.size());
            let shares: Vec<_> = shares.iter().map(|(operator, share)| (*operator, share)).collect();
            for enough in shares.windows(committee.threshold.witnesses()) {
                assert_eq!(open(enough).value, Scalar::from(value));
            }
        }
    }
}

#[test]
fn a_meter_refuses_a_value_that_is_out_of_range() {
    assert_eq!(Committee::new(7).meter.report(&HOUSEHOLD, 65_536), Err(Refusal::OutOfRange));
}

#[test]
fn bad_reports_spoil_only_their_own_places_in_a_batch() {
    let committee = Committee::new(7);
    let good = committee.report(HOUSEHOLD, 420);
    let unsigned = Report { signature: [0; 64], ..good.clone() };
    let commitments = committee.report(HOUSEHOLD, 421).commitments;
    let miscommitted = committee.meter.sign(Report { commitments, ..good.clone() });
    let reports = [&unsigned, &good, &committee.report_unchecked(-1), &miscommitted, &good];
    let (key, pads) = (committee.meter.public_key(), &committee.pads_of(Operator(3)));
    let batch = reports.map(|report| Submission { report, key, pads });
    let shares =
        committee.verifier(Operator(3)).check_all(&batch, &mut rand_chacha::ChaCha20Rng::seed_from_u64(1));
    assert_eq!(shares.iter().map(Option::is_some).collect::<Vec<_>>(), [false, true, false, false, true]);
}

#[test]
fn the_most_negative_sum_of_masks_is_reduced_rightly() {
    let thresholds = [4, 7, 10].map(|size| Threshold::new(size).unwrap());
    assert_eq!(thresholds.map(denominator), [12, 2_520, 907_200]);
    let largest = Factor::reduce(&[0xff; 31]) * Factor::from(16) + Factor::from(15);
    for operator in thresholds[2].operators() {
        let mut weights = Weights::of_share(thresholds[2], operator);
        weights.numerators.iter_mut().for_each(|it| *it = -it.abs());
        let limbs = std::array::from_fn(|limb| if limb % 4 == 3 { u64::MAX >> 4 } else { u64::MAX });
        let masks = Drawn(vec![limbs; weights.numerators.len()]).combine(&weights);
        let weight = Factor::from(weights.numerators.iter().sum::<i64>().unsigned_abs());
        assert!(masks.m == -largest * weight * weights.inverse_denominator);
    }
}

#[test]
fn masks_are_the_output_of_blake3_cut_to_length() {
    let mut bytes = [0; 192];
    let input = [&b"gridsum/x masks\0"[..], &[3; 16], &[4; 32]].concat();
    blake3::Hasher::new().update(&input).finalize_xof().fill(&mut bytes);
    let weights = Weights { numerators: vec![1], inverse_denominator: Factor::ONE };
    let masks = Drawn::new(&[Pad([3; 16])], &Hash([4; 32])).combine(&weights);
    for (mask, bytes) in masks.r.iter().zip(bytes.chunks(16)) {
        assert!(*mask == Factor::reduce::<14>(bytes.first_chunk().unwrap()));
    }
    for (mask, bytes) in
        [masks.s, masks.p[0], masks.p[1], masks.m].iter().zip(bytes[64..].as_chunks_mut::<32>().0)
    {
        bytes[31] &= 0x0f;
        assert_eq!(mask.to_bytes(), *bytes);
    }
}
