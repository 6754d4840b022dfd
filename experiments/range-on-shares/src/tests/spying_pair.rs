//! Operators 6 and 7 pool their pads, and try to learn an honest meter's reading.
//!
//! Most tests run an attack twice: on a weakened scheme, where it must work, and on this one, where it must fail.

use super::{Committee, HOUSEHOLD, INDUSTRIAL, label};
use crate::masks::{Drawn, Masks};
use crate::meter::agreed;
use crate::proof::Proof;
use crate::squares::{DIGIT_MAX, Witness};
use crate::weights::Weights;
use crate::{Refusal, Report, Statement};
use bulletproofs::{Hash, Operator};
use gridsum_curve::Factor;

/// Where the pad of operators 6 and 7 comes among the 21. It is the only one that they lack.
const OWN_PAD: usize = 20;
const TRIALS: u64 = 400;

/// The first short mask of each pad.
fn short_masks(committee: &Committee, label: &Hash) -> Vec<u128> {
    let drawn = Drawn::new(&committee.pads, label);
    drawn.0.iter().map(|limbs| u128::from(limbs[0]) | u128::from(limbs[1]) << 64).collect()
}

/// The offset of one digit, less the masks that the pair knows.
fn stripped_offset(committee: &Committee, report: &Report, place: usize) -> u128 {
    let offset = report.proofs[place].e[0].iter().rev().fold(0, |sum, &byte| sum << 8 | u128::from(byte));
    let masks = short_masks(committee, &report.statement.label(&report.nonce, place));
    offset - masks[..OWN_PAD].iter().sum::<u128>()
}

fn reports(committee: &Committee, value: u32) -> impl Iterator<Item = Report> {
    (0..TRIALS).map(move |interval| committee.report(Statement { interval, ..HOUSEHOLD }, value))
}

#[test]
fn a_pair_does_not_learn_the_reading_modulo_its_product() {
    let committee = Committee::new(7);
    let mut seen = [false; 42];
    for report in reports(&committee, 425) {
        // Spread by (6 - X)(7 - X), as the shipped dealing spreads it, the pair's mask would count 42 times.
        let unnormalised = 425 + 42 * short_masks(&committee, &label(&report))[OWN_PAD];
        assert_eq!(unnormalised % 42, 425 % 42);
        seen[(stripped_offset(&committee, &report, 0) % 42) as usize] = true;
    }
    assert_eq!(seen, [true; 42]);
}

#[test]
fn only_shortened_masks_tell_a_high_reading_from_a_low_one() {
    let committee = Committee::new(7);
    for value in [0, 65_535] {
        let (mut kept, mut upper_half) = (0, 0);
        for report in reports(&committee, value) {
            // Masks of 16 bits leak, even if the meter rejects every offset that is far from the middle.
            let masks: Vec<_> =
                short_masks(&committee, &label(&report)).iter().map(|it| it & 0xffff).collect();
            if (10 << 16..12 << 16).contains(&(u128::from(value) + masks.iter().sum::<u128>())) {
                // What the pair sees rules out the other reading, unless it is exactly 65,535.
                let seen = u128::from(value) + masks[OWN_PAD];
                assert!(seen == 65_535 || (seen > 65_535) == (value != 0));
                kept += 1;
            }
            let stripped = stripped_offset(&committee, &report, 0);
            assert!(stripped > 1 << 80, "it is nowhere near the edge, where it would rule a reading out");
            upper_half += u64::from(stripped >> 111 != 0);
        }
        assert!(kept > 0 && upper_half.abs_diff(TRIALS / 2) < 50);
    }
}

/// What anyone can work out from two proofs: `a1`, if both have the same `a1` and the same masks.
fn extract(proofs: [(&Proof, Hash); 2]) -> Factor {
    let [first, second] = proofs.map(|(proof, label)| (proof.z[0], proof.challenges(&label).c));
    (first.0 - second.0) * (first.1 - second.1).invert()
}

fn with_other_squares(witness: &Witness) -> Witness {
    let [x, y1, y2, y3] = witness.0;
    Witness([x, y1, y3, y2])
}

#[test]
fn other_squares_for_one_reading_get_other_masks() {
    let committee = Committee::new(7);
    let (report, other) = (committee.report(HOUSEHOLD, 420), with_other_squares(&Witness::find(420)));
    let (first, masks) = ((&report.proofs[0], label(&report)), committee.meter.coefficients(&label(&report)));
    let a1 = first.0.factors(&masks[0]).0[0];

    let same_nonce = Proof::new(&label(&report), &other, &masks);
    assert!(extract([first, (&same_nonce, label(&report))]) == a1);
    let second = committee.meter.deal(&HOUSEHOLD, &[other]);
    assert_ne!(second.nonce, report.nonce);
    assert!(extract([first, (&second.proofs[0], label(&second))]) != a1);
}

#[test]
fn a_glitch_in_either_run_releases_no_report() {
    let committee = Committee::new(7);
    let sound = committee.report(HOUSEHOLD, 420);
    let (masks, wrong_label) = (committee.meter.coefficients(&label(&sound)), Hash([9; 32]));
    let glitched =
        Report { proofs: vec![Proof::new(&wrong_label, &Witness::find(420), &masks)], ..sound.clone() };
    let leaked = extract([(&sound.proofs[0], label(&sound)), (&glitched.proofs[0], wrong_label)]);
    assert!(leaked == sound.proofs[0].factors(&masks[0]).0[0]);

    for mut runs in [vec![&sound, &glitched], vec![&glitched, &sound]] {
        assert_eq!(agreed(|| Ok(runs.remove(0).to_bytes())), Err(Refusal::Glitch));
    }
    assert_eq!(committee.meter.report(&HOUSEHOLD, 420), Ok(sound.to_bytes()), "a retry is the same bytes");
}

#[test]
fn the_two_industrial_digits_have_masks_of_their_own() {
    let committee = Committee::new(7);
    let report = committee.report(INDUSTRIAL, 5 << 16 | 7);
    // Under one mask, the offsets would differ by just as much as the digits.
    let [low, high] = [0, 1].map(|place| stripped_offset(&committee, &report, place));
    assert!(low.abs_diff(high) > 1 << 96);
}

/// The sharings of the masks that would explain the report to the pair, if the witness were `guess`.
/// This is the simulator of the privacy argument, and it does not use the pair's own pad.
fn masks_that_explain(committee: &Committee, report: &Report, guess: &Witness) -> Vec<Masks> {
    let (label, proof) = (label(report), &report.proofs[0]);
    let r = std::array::from_fn(|k| Factor::reduce(&proof.e[k]) - Factor::from(guess.0[k] as u64));
    let (a, b) = proof.factors(&Masks { r, s: Factor::ZERO, p: [Factor::ZERO; 2], m: Factor::ZERO });
    let p = [0, 1].map(|k| proof.z[k] - proof.challenges(&label).c * a[k]);
    let m = proof.t - p[0] * b[0] - p[1] * b[1];

    let mut drawn = Drawn::new(&committee.pads, &label);
    drawn.0[OWN_PAD].fill(0);
    let known = [0, 1, 2].map(|degree| drawn.combine(&Weights::of_coefficient(committee.threshold, degree)));
    let h = [Factor::from(42), -Factor::from(13), Factor::ONE].map(|it| it * Factor::from(42).invert());
    let coefficient = |(masks, h): (&Masks, Factor)| Masks {
        r: std::array::from_fn(|k| masks.r[k] + (r[k] - known[0].r[k]) * h),
        s: Factor::ZERO,
        p: [0, 1].map(|k| masks.p[k] + (p[k] - known[0].p[k]) * h),
        m: masks.m + (m - known[0].m) * h,
    };
    known.iter().zip(h).map(coefficient).collect()
}

#[test]
fn every_guess_explains_the_proof_that_a_pair_sees() {
    let committee = Committee::new(7);
    let report = committee.report(HOUSEHOLD, 420);
    for guess in [0, 419, 420, 32_768, 65_535].map(Witness::find) {
        let proof = Proof::new(&label(&report), &guess, &masks_that_explain(&committee, &report, &guess));
        assert_eq!(Report { proofs: vec![proof], ..report.clone() }.to_bytes(), report.to_bytes());
    }
}

/// The pair makes a new proof under the meter's nonce, from the masks that its guess implies.
fn forgery(committee: &Committee, report: &Report, guess: u16) -> Report {
    let guess = Witness::find(guess);
    let masks = masks_that_explain(committee, report, &guess);
    Report { proofs: vec![Proof::new(&label(report), &with_other_squares(&guess), &masks)], ..report.clone() }
}

#[test]
fn a_forged_proof_cannot_test_a_guess_at_the_reading() {
    let committee = Committee::new(7);
    let (report, honest) = (committee.report(HOUSEHOLD, 420), Operator(1));
    for guess in [0, 419, 420, 421, DIGIT_MAX as u16] {
        let forged = forgery(&committee, &report, guess);
        let without_signature = committee.verifier(honest).share(&forged, &committee.pads_of(honest));
        assert_eq!(without_signature.is_some(), guess == 420);
        assert!(committee.shares(&forged).is_empty());
    }
}

/// This is why no residue may be logged, returned, or compared in a time that depends on it.
#[test]
fn one_leaked_residue_would_give_away_the_reading() {
    let committee = Committee::new(7);
    let (report, honest) = (committee.report(HOUSEHOLD, 420), Operator(1));
    let (label, forged) = (label(&report), forgery(&committee, &report, 0));
    let leaked = forged.proofs[0].residue(&label, honest, &committee.masks_of(honest, &label));
    let predicts = |&guess: &u16| {
        let masks = masks_that_explain(&committee, &report, &Witness::find(guess));
        // Operator 1's shares are the sums of the coefficients.
        let sum = |part: &dyn Fn(&Masks) -> Factor| masks.iter().fold(Factor::ZERO, |sum, it| sum + part(it));
        let (r, p) = (std::array::from_fn(|k| sum(&|it| it.r[k])), [0, 1].map(|k| sum(&|it| it.p[k])));
        forged.proofs[0].residue(&label, honest, &Masks { r, s: Factor::ZERO, p, m: sum(&|it| it.m) })
            == leaked
    };
    assert_eq!((400..440).filter(predicts).collect::<Vec<_>>(), [420]);
}
