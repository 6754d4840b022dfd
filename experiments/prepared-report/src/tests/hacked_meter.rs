//! A meter that has its keys, and follows no rule.

use super::*;
use crate::Refusal;
use crate::field::Small;
use crate::proof;
use crate::report::early_id;

/// Adds `change` to the claim at `place`.
fn add_to_claim(unsigned: &mut [u8], place: usize, change: Small) {
    let claim = &mut unsigned[32..].as_chunks_mut::<16>().0[place];
    *claim = (Small::decode(*claim).unwrap() + change).to_bytes();
}

#[test]
fn a_digit_out_of_range_passes_nowhere_and_an_honest_meter_would_not_sign_it() {
    for committee in [4, 7, 10].map(Committee::new) {
        for digit in [-1, 65_536, 1 << 40, -(1 << 40)] {
            let (good, bad) = (witness(9), witness(digit));
            let cases = [
                (HOUSEHOLD, &[bad.clone()][..]),
                (INDUSTRIAL, &[bad.clone(), good.clone()]),
                (INDUSTRIAL, &[good.clone(), bad.clone()]),
            ];
            for (statement, witnesses) in cases {
                let prepared = committee.prepare(statement);
                assert_eq!(
                    committee.passers(&prepared.early, prepared.unsigned_closing(witnesses).0),
                    NOBODY
                );
                assert_eq!(committee.meter.close_with(&prepared, witnesses), Err(Refusal::Glitch));
            }
        }
    }
}

#[test]
fn the_best_cheat_fits_f_operators_and_so_misses_a_quorum() {
    let committee = Committee::new(7);
    let prepared = committee.prepare(HOUSEHOLD);
    for pair in committee.threshold.coalitions() {
        let (mut unsigned, at_zero) = prepared.unsigned_closing(&[witness(-1)]);
        // Adding V(0) (1 - h_T) to the claim makes it equal to V on the pair.
        let members: Vec<_> = pair.iter().map(|it| it.0).collect();
        let [a, b] = [0, 1].map(|k| Small::from(u64::from(members[k])).invert());
        add_to_claim(&mut unsigned, 0, at_zero * (a + b));
        add_to_claim(&mut unsigned, 1, Small::default() - at_zero * a * b);
        assert_eq!(committee.passers(&prepared.early, unsigned), members);
    }
}

/// A false norm makes `D4` zero for a digit of -1. Then `D3` is not, unless a response is false too.
#[test]
fn a_false_norm_is_caught_and_so_is_a_false_response_that_covers_it() {
    let committee = Committee::new(7);
    let (bad, mut prepared) = ([witness(-1)], committee.prepare(HOUSEHOLD));
    let (secret, excess) = (prepared.masks[0].digits[0], prepared.unsigned_closing(&bad).1);
    prepared.early.proofs[0].q = prepared.early.proofs[0].q - excess;
    proof::respond(&prepared.label, &[secret], &mut prepared.early.proofs);
    let c = proof::first_challenge(&prepared.label, &prepared.early.proofs);

    for zeros in [[true, true, false], [false, true, true]] {
        let checks = prepared.early.proofs[0].fold(c, &secret).checks;
        assert_eq!(checks.map(Small::is_zero), zeros);
        prepared.early.id = early_id(&prepared.early());
        let (unsigned, _) = prepared.unsigned_closing(&bad);
        assert_eq!(committee.passers(&prepared.early, unsigned), NOBODY);
        let z = &mut prepared.early.proofs[0].z[0];
        *z = *z - checks[2] * proof::factors(secret.r).1[0].invert();
    }
}

/// These squares add up to `K + P`, and their offsets fit in eight bytes.
#[test]
fn a_witness_that_wraps_round_the_prime_is_stopped_by_the_limit_alone() {
    let committee = Committee::new(7);
    let prepared = committee.prepare(HOUSEHOLD);
    let wrapped =
        Witness([1 << 62, 9_223_372_036_854_796_695, 8_973_924_325_193_691_180, 9_466_248_764_223_714_913]);
    let (unsigned, _) = prepared.unsigned_closing(&[wrapped]);
    assert_eq!(committee.careless_passers(&prepared.early, &unsigned).len(), 7);
    assert_eq!(committee.passers(&prepared.early, unsigned), NOBODY);
}

#[test]
fn commitments_to_another_value_pass_nowhere() {
    let committee = Committee::new(7);
    for degree in 0..3 {
        let mut prepared = committee.prepare(HOUSEHOLD);
        let point = &mut prepared.early.commitments[degree];
        *point = (point.decode().unwrap() + bulletproofs::commit(&1u8.into(), &0u8.into())).into();
        prepared.early.id = early_id(&prepared.early());
        assert_eq!(committee.passers(&prepared.early, prepared.unsigned_closing(&[witness(9)]).0), NOBODY);
    }
}

#[test]
fn a_report_with_any_byte_changed_and_signed_again_passes_nowhere() {
    let committee = Committee::new(4);
    let report = committee.meter.report(&HOUSEHOLD, 9).unwrap();
    for place in 22..report.len() - 64 {
        let mut changed = report[..report.len() - 64].to_vec();
        changed[place] ^= 2;
        let (early, unsigned) = changed.split_at(HOUSEHOLD.early_bytes(committee.threshold));
        let early = Early::parse(committee.threshold, HOUSEHOLD, early).unwrap();
        assert_eq!(committee.passers(&early, unsigned.to_vec()), NOBODY, "byte {place}");
    }
}

#[test]
fn a_proof_holds_for_its_own_statement_alone() {
    let committee = Committee::new(7);
    let prepared = committee.prepare(HOUSEHOLD);
    let (unsigned, _) = prepared.unsigned_closing(&[witness(9)]);
    assert_eq!(committee.passers(&prepared.early, unsigned.clone()).len(), 7);
    for statement in [
        Statement { meter: 2, ..HOUSEHOLD },
        Statement { interval: 2, ..HOUSEHOLD },
        Statement { epoch: 2, ..HOUSEHOLD },
        Statement { exchange_key: Point([6; 32]), ..HOUSEHOLD },
    ] {
        let mut early = Early { statement, ..prepared.early.clone() };
        early.id = early_id(&early.to_bytes());
        assert_eq!(committee.passers(&early, unsigned.clone()), NOBODY);
    }
}

#[test]
fn other_lengths_and_numbers_that_are_too_large_are_not_read() {
    let Committee { threshold, meter, .. } = Committee::new(7);
    let report = meter.report(&HOUSEHOLD, 9).unwrap();
    let is_read = |report: &[u8]| {
        let Some((early, closing)) = report.split_at_checked(198) else { return false };
        Early::parse(threshold, HOUSEHOLD, early).is_some()
            && Closing::parse(threshold, Width::Bits16, closing).is_some()
    };
    let with =
        |place: usize, bytes: &[u8]| [&report[..place], bytes, &report[place + bytes.len()..]].concat();
    assert!(
        (0..report.len()).all(|length| !is_read(&report[..length]))
            && !is_read(&[&report[..], &[0]].concat())
    );
    for place in [134, 150, 166, 182, 230, 246] {
        assert!(is_read(&with(place, &(crate::field::P - 1).to_le_bytes())));
        assert!(!is_read(&with(place, &crate::field::P.to_le_bytes())));
    }
    let limit = crate::weights::offset_limit(threshold);
    for place in [198, 206, 214, 222] {
        assert!(
            is_read(&with(place, &(limit - 1).to_le_bytes())) && !is_read(&with(place, &limit.to_le_bytes()))
        );
    }
}
