//! A meter that knows all its pads tries to have a bad value counted, or to split the honest operators.

use super::{Committee, HOUSEHOLD, INDUSTRIAL, label};
use crate::proof::{Challenges, OFFSET_BYTES};
use crate::scalars::ROOT_OF_MINUS_ONE;
use crate::squares::{DIGIT_MAX, SUM_OF_SQUARES, Witness};
use crate::{Report, Statement};
use bulletproofs::{Operator, OperatorSet, Point};
use gridsum_curve::Factor;

#[test]
fn a_value_out_of_range_fits_no_operator() {
    let committee = Committee::new(7);
    for digit in [-1, 65_536, 1 << 32, -(1 << 100), 1 << 118] {
        assert_eq!(committee.passers(&committee.report_unchecked(digit)), [], "{digit}");
    }
}

/// With `f` liars, this cheat has `2f` passes. That is more than the `f + 1` on which a public proof is skipped.
#[test]
fn the_best_cheat_fits_f_operators_and_so_misses_a_quorum() {
    for committee in [4, 7, 10].map(Committee::new) {
        let (threshold, report) = (committee.threshold, committee.report_unchecked(65_536));
        for chosen in threshold.coalitions() {
            let passers = committee.passers(&fitted_to(&committee, report.clone(), chosen));
            assert_eq!(passers, chosen.iter().map(|operator| operator.0).collect::<Vec<_>>());
            assert!(
                (threshold.witnesses()..threshold.quorum()).contains(&(passers.len() + threshold.faults()))
            );
        }
    }
}

/// Takes `V(0) h_T` away from `V`. What is left is zero at zero, and still right on `T`.
fn fitted_to(committee: &Committee, mut report: Report, chosen: OperatorSet) -> Report {
    let label = label(&report);
    let proof = &mut report.proofs[0];
    let mut error = vec![proof.evaluate(&proof.challenges(&label), &committee.meter.coefficients(&label)[0])];
    for member in chosen.iter() {
        let inverse = Factor::from(u64::from(member.0)).invert();
        error.push(Factor::ZERO);
        (1..error.len()).rev().for_each(|degree| error[degree] = error[degree] - error[degree - 1] * inverse);
    }
    proof.v.iter_mut().zip(&error[1..]).for_each(|(v, &error)| *v = *v - error);
    report
}

#[test]
fn solving_for_a_message_after_its_challenge_fails() {
    let committee = Committee::new(7);
    let report = committee.report_unchecked(65_536);
    let (label, honest) = (label(&report), &report.proofs[0]);
    let (coefficients, challenges) = (committee.meter.coefficients(&label), honest.challenges(&label));
    let error = honest.evaluate(&challenges, &coefficients[0]);
    let (_, b) = honest.factors(&coefficients[0]);
    let mut cheats = [honest.clone(), honest.clone(), honest.clone()];
    cheats[0].t += error;
    (0..2).for_each(|k| cheats[k + 1].z[k] += -error * (b[k] + challenges.u[k]).invert());
    for mut cheat in cheats {
        assert!(cheat.evaluate(&challenges, &coefficients[0]) == Factor::ZERO, "it works on old challenges");
        cheat.v = cheat.higher_coefficients(&label, &coefficients);
        assert_eq!(committee.passers(&Report { proofs: vec![cheat], ..report.clone() }), []);
    }
}

#[test]
fn no_offset_can_be_chosen_after_the_first_challenge() {
    let report = Committee::new(7).report(HOUSEHOLD, 420);
    let (label, honest) = (label(&report), &report.proofs[0]);
    for k in 0..4 {
        let mut changed = honest.clone();
        changed.e[k][OFFSET_BYTES - 1] ^= 1;
        assert!(changed.challenges(&label).c != honest.challenges(&label).c);
    }
}

#[test]
fn a_false_response_is_caught_by_the_second_challenge() {
    let committee = Committee::new(7);
    for k in 0..2 {
        let mut report = committee.report_unchecked(65_536);
        let (label, proof) = (label(&report), &mut report.proofs[0]);
        let coefficients = committee.meter.coefficients(&label);
        let without_u = Challenges { u: [Factor::ZERO; 2], ..proof.challenges(&label) };
        let (_, b) = proof.factors(&coefficients[0]);
        let error = proof.evaluate(&without_u, &coefficients[0]);
        proof.z[k] += -error * b[k].invert();
        assert!(proof.evaluate(&without_u, &coefficients[0]) == Factor::ZERO, "it works without u");
        proof.v = proof.higher_coefficients(&label, &coefficients);
        assert_eq!(committee.passers(&report), []);
    }
}

#[test]
fn a_witness_that_wraps_round_the_order_fits_in_no_offset() {
    // For x = -1 and y1 = 0, the other two squares must add up to a negative number. Modulo the order, they can.
    let left = Factor::from(SUM_OF_SQUARES) - Factor::from(DIGIT_MAX + 2).square();
    let half = Factor::from(2).invert();
    let (y2, y3) = ((left + Factor::ONE) * half, (left - Factor::ONE) * half * *ROOT_OF_MINUS_ONE);
    assert!(y2.square() + y3.square() == left);

    let committee = Committee::new(7);
    let low_bytes = |y: Factor| i128::from_le_bytes(y.to_bytes().as_chunks().0[0]) & ((1 << 120) - 1);
    let y2 = -low_bytes(-y2);
    let report = committee.meter.deal(&HOUSEHOLD, &[Witness([-1, 0, y2, low_bytes(y3)])]);
    assert_eq!(committee.passers(&report), [], "cut to length, it solves nothing");

    let offset = (y3 + committee.meter.coefficients(&label(&report))[0].r[3]).to_bytes();
    assert!(offset[OFFSET_BYTES..].iter().any(|&byte| byte != 0));
    let (mut bytes, last_offset) = (report.to_bytes(), 16 + 96 + 3 * OFFSET_BYTES);
    bytes.splice(last_offset..last_offset + OFFSET_BYTES, offset);
    assert!(Report::parse(committee.threshold, HOUSEHOLD, &bytes).is_none(), "whole, it is not read");
}

#[test]
fn an_error_that_would_split_a_rounded_check_fails_everywhere() {
    let committee = Committee::new(7);
    let mut report = committee.report(HOUSEHOLD, 420);
    report.proofs[0].v[0] += -Factor::from(9 << 31);
    // If each v lost its low 32 bits, operator i would have to forgive an error of up to (i + i^2) 2^32.
    let forgives = |&i: &u8| {
        let (label, operator) = (label(&report), Operator(i));
        let residue = report.proofs[0].residue(&label, operator, &committee.masks_of(operator, &label));
        let [low, high] = [0, 1].map(|half| u128::from_le_bytes(residue.to_bytes().as_chunks().0[half]));
        high == 0 && low < u128::from(i + i * i) << 32
    };
    assert_eq!((1..=7).filter(forgives).collect::<Vec<_>>(), [4, 5, 6, 7]);
    assert_eq!(committee.passers(&report), []);
}

#[test]
fn either_industrial_digit_out_of_range_fails_the_report() {
    let committee = Committee::new(7);
    for place in 0..2 {
        let mut witnesses = [Witness::find(0), Witness::find(0)];
        witnesses[place].0[0] = 65_536;
        assert_eq!(committee.passers(&committee.meter.deal(&INDUSTRIAL, &witnesses)), []);
    }
    let bytes = committee.report(INDUSTRIAL, 1 << 20).to_bytes();
    assert!(Report::parse(committee.threshold, HOUSEHOLD, &bytes).is_none());
}

#[test]
fn a_proof_holds_for_its_own_statement_alone() {
    let committee = Committee::new(7);
    let report = committee.report(HOUSEHOLD, 420);
    let other_key = Statement { exchange_key: Point([6; 32]), ..HOUSEHOLD };
    for statement in [Statement { interval: 2, ..HOUSEHOLD }, Statement { meter: 2, ..HOUSEHOLD }, other_key]
    {
        let moved = Report { statement, ..report.clone() };
        assert_eq!(committee.passers(&moved), []);
        let masks = [&report, &moved].map(|it| committee.masks_of(Operator(1), &label(it)).r);
        assert!(masks[0] != masks[1], "even one nonce gives other masks");
    }
}

#[test]
fn a_scalar_plus_the_order_is_not_read() {
    let committee = Committee::new(7);
    let honest = committee.report(HOUSEHOLD, 420).to_bytes();
    for start in (16 + 96 + 4 * OFFSET_BYTES..honest.len() - 64).step_by(32) {
        let (mut bytes, mut carry) = (honest.clone(), 1);
        for (byte, order_less_one) in bytes[start..].iter_mut().zip((-Factor::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(order_less_one);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
        let scalar = |bytes: &[u8]| Factor::reduce::<32>(bytes[start..].first_chunk().unwrap());
        assert!(scalar(&bytes) == scalar(&honest));
        assert!(Report::parse(committee.threshold, HOUSEHOLD, &bytes).is_none());
    }
}

#[test]
fn a_change_to_any_byte_fails_even_when_signed() {
    let committee = Committee::new(7);
    let honest = committee.report(HOUSEHOLD, 420).to_bytes();
    for position in 0..honest.len() - 64 {
        let mut bytes = honest.clone();
        bytes[position] ^= 1 << (position % 8);
        let report = Report::parse(committee.threshold, HOUSEHOLD, &bytes);
        assert!(report.is_none_or(|report| committee.passers(&report).is_empty()), "byte {position}");
        assert!(Report::parse(committee.threshold, HOUSEHOLD, &honest[..position]).is_none());
    }
}
