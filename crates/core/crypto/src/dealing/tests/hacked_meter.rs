//! A meter that has its keys, and follows no rule.

use super::*;
use crate::dealing::field::P;
use crate::dealing::weights::offset_limit;

const HUGE: i64 = 1_000_000_000_000;

#[test]
fn a_digit_out_of_range_passes_nowhere_or_at_f_chosen_operators() {
    for committee in [4, 7, 10].map(Committee::new) {
        let targets: Vec<_> = (2..).take(committee.threshold.faults()).collect();
        for bad in [-1, 65_536, 1 << 40, -(1 << 40)].map(witness) {
            for witnesses in [vec![bad.clone()], vec![bad.clone(), witness(9)], vec![witness(9), bad]] {
                let (report, at_zero) = committee.deal(&witnesses);
                assert!(!at_zero.is_zero());
                assert_eq!(committee.passers(&report), NOBODY);
                assert_eq!(committee.passers(&committee.aim(&report, &targets)), targets);
            }
        }
    }
}

/// Trap 3. Operators 1 and 2 lie, and the others see each pass before they check.
#[test]
fn a_huge_value_would_be_certified_if_three_passes_let_the_proof_be_skipped() {
    let committee = Committee::new(7);
    let cheat = committee.aim(&committee.deal(&[witness(HUGE)]).0, &[3, 4]);
    assert_eq!(committee.passers(&cheat), [3, 4]);
    assert!((5..=7).all(|who| committee.view(who, &cheat).fits_commitments(who, &cheat)));
}

/// Trap 6. A report with the length of one for ten operators is well formed. Three honest passes and two liars' are a quorum.
#[test]
fn one_claim_too_many_would_fit_three_operators() {
    let committee = Committee::new(7);
    let deal = |nonce| {
        let mut draft = committee.prover().begin(&HEADER, Width::Bits16, &[nonce; 16]);
        draft.finish(&[witness(HUGE)]);
        let (front, rest) = draft.bytes.split_at(draft.shape.range(Part::Commitments).end);
        Report {
            bytes: [front, &Point::default().0, rest, &[0; 16]].concat(),
            width: Width::Bits16,
            faults: 3,
        }
    };
    let cheat = (0..=255).map(deal).find(|it| it.offsets().iter().all(|&e| e < offset_limit(3))).unwrap();
    let cheat = committee.aim(&cheat, &[3, 4, 5]);
    assert!(Dealing::parse(&cheat.bytes[..], Width::Bits16).is_some());
    assert!((1..=7).filter(|&who| committee.view(who, &cheat).fits(who, &cheat)).eq([3, 4, 5]));
    assert_eq!(committee.passers(&cheat), NOBODY);
}

/// Trap 6. These squares add up to `K + P`, and their offsets fit in eight bytes.
#[test]
fn a_witness_that_wraps_round_the_prime_is_stopped_by_the_limit_alone() {
    let committee = Committee::new(7);
    let wrapped = [1 << 62, 9_223_372_036_854_796_695, 8_973_924_325_193_691_180, 9_466_248_764_223_714_913];
    let (report, _) = committee.deal(&[Witness(wrapped.map(u64::cast_signed))]);
    assert_eq!(committee.passers_of(report.dealing()).len(), 7);
    assert_eq!(committee.passers(&report), NOBODY);
}

/// Trap 2. If `u` did not cover `tau`, the meter could choose `tau` last, to cancel any error.
#[test]
fn a_false_tau_would_cover_any_value_under_the_old_challenge() {
    let committee = Committee::new(7);
    let (dealt, at_zero) = committee.deal(&[witness(HUGE)]);
    let old = committee.view(1, &dealt);
    let cheat = dealt.with(Part::Tag, 0, |tau| tau - at_zero * old.u4().invert());
    assert!((1..=7).all(|who| View { u: old.u, ..committee.view(who, &cheat) }.fits(who, &cheat)));
    assert_eq!(committee.passers(&cheat), NOBODY);
    assert_eq!(committee.passers(&committee.aim(&cheat, &[6, 7])), [6, 7]);
}

/// Trap 8. The argument needs the masks fixed before the challenges. No way is known to find a key that gives chosen masks,
/// so the last step here takes one for granted.
#[test]
fn without_the_exchange_key_in_the_label_a_meter_could_choose_its_masks_after_the_challenges() {
    let mut committee = Committee::new(7);
    let (cheat, at_zero) = committee.deal(&[witness(HUGE)]);
    let mut chosen = committee.part_of(&committee.pads, &cheat);
    let blind = MeterKeys { exchange: Point::default(), ..committee.row };
    let views = |it: &Committee| [blind, it.row].map(|keys| it.view_under(keys, 1, &cheat));
    let before = views(&committee);
    committee.enrol(1, MeterKeys { exchange: ExchangeSecret::from_seed(&[9; 32]).public(), ..committee.row });
    let after = views(&committee);
    let kept = |k: usize| {
        let (a, b) = (&before[k], &after[k]);
        [a.c - b.c, a.u - b.u, a.tag - b.tag, a.masks.digits[0].g - b.masks.digits[0].g].map(Small::is_zero)
    };
    assert_eq!([kept(0), kept(1)], [[true, true, false, false], [false; 4]]);
    chosen.tag = chosen.tag + at_zero * chosen.u4().invert();
    assert!(!at_zero.is_zero() && chosen.v(&cheat).is_zero());
}

/// A false norm makes `D0` zero for a digit of -1. Then `D3` is not, unless a response is false too.
#[test]
fn a_false_norm_is_caught_and_so_is_a_false_response_that_covers_it() {
    let (committee, bad) = (Committee::new(7), [witness(-1)]);
    let mut cheat = committee.prover().begin(&HEADER, Width::Bits16, &[7; 16]);
    let lower = |cheat: &mut Draft<'_>, k: usize, by: Small| {
        let number = &mut cheat.part_mut(Part::Norms).as_chunks_mut::<16>().0[k];
        *number = (Small::read(number) - by).to_bytes();
    };
    let (excess, secret) = (cheat.finish(&bad), cheat.masks[0].digits[0]);
    lower(&mut cheat, 0, excess);
    cheat.respond();
    for zeros in [[true, true, true, false], [true, false, true, true]] {
        let checks = cheat.dealing().checks(0, cheat.first_challenge(), &secret);
        assert_eq!(checks.map(Small::is_zero), zeros);
        cheat.finish(&bad);
        assert_eq!(committee.passers(&Report::from(&cheat)), NOBODY);
        lower(&mut cheat, 2, checks[3] * factors(&secret.r).1[0].invert());
    }
}

#[test]
fn commitments_to_another_value_pass_nowhere() {
    let committee = Committee::new(7);
    for degree in 0..3 {
        let mut cheat = committee.prover().begin(&HEADER, Width::Bits16, &[7; 16]);
        let point = &mut cheat.part_mut(Part::Commitments).as_chunks_mut().0[degree];
        *point = Point::from(Point(*point).decode().unwrap() + crate::commit(&1u8.into(), &0u8.into())).0;
        assert!(cheat.finish(&[witness(9)]).is_zero());
        assert_eq!(committee.passers(&Report::from(&cheat)), NOBODY);
    }
}

#[test]
fn a_report_with_any_byte_changed_passes_nowhere_even_if_it_is_signed_again() {
    let committee = Committee::new(4);
    for report in WIDTHS.map(|width| committee.honest(width, 9)) {
        assert_eq!(committee.passers(&report), [1, 2, 3, 4]);
        for place in report.shape().span(Part::Header, Part::Claims) {
            let mut changed = report.clone();
            changed.bytes[place] ^= 2;
            assert_eq!(committee.passers(&changed), NOBODY, "byte {place}");
        }
    }
}

#[test]
fn other_lengths_and_numbers_that_are_too_large_are_not_read() {
    let is_read = |bytes: &[u8], width| Dealing::parse(bytes, width).is_some();
    let lengths = WIDTHS.map(|width| Vec::from_iter((0..600).filter(|&it| is_read(&[0; 600][..it], width))));
    assert_eq!(lengths, [[294, 342, 390], [390, 438, 486]]);
    for (width, faults) in WIDTHS.into_iter().flat_map(|width| [1, 2, 3].map(|faults| (width, faults))) {
        let (shape, limit) = (Shape::new(width, faults), offset_limit(faults));
        let has = |place: usize, number: &[u8]| {
            let mut bytes = vec![0; shape.bytes()];
            bytes[place..][..number.len()].copy_from_slice(number);
            is_read(&bytes, width)
        };
        for place in shape.range(Part::Norms).chain(shape.span(Part::Tag, Part::Claims)).step_by(16) {
            assert!(has(place, &(P - 1).to_le_bytes()) && !has(place, &P.to_le_bytes()));
        }
        for place in shape.range(Part::Offsets).step_by(8) {
            assert!(has(place, &(limit - 1).to_le_bytes()) && !has(place, &limit.to_le_bytes()));
        }
    }
}

/// Every third report is just outside its range, and aimed. There are enough of each width to fill the lanes, and some over.
#[test]
fn in_one_batch_cheats_fit_only_their_targets_and_their_neighbours_open_to_their_values() {
    for committee in [4, 7, 10].map(Committee::new) {
        let (size, faults) = (committee.threshold.size(), committee.threshold.faults());
        let targets = |k: usize| Vec::from_iter((k..k + faults).map(|it| (it % size + 1) as u8));
        let value = |k: usize| [0, u32::MAX, 65_536, 65_535, 1][k % 5] >> (16 * (1 - k % 2));
        let make = |k: usize| {
            let mut witnesses = vec![witness(65_535); 1 + k % 2];
            witnesses[k % 2 * (k / 6 % 2)] = witness([-1, 65_536][k / 12 % 2]);
            match k % 3 {
                0 => committee.aim(&committee.deal(&witnesses).0, &targets(k)),
                _ => committee.honest(WIDTHS[k % 2], value(k)),
            }
        };
        let reports = Vec::from_iter((0..38).map(make));
        let check = |who: Operator| {
            let (keys, pads) = (committee.row, &committee.held[who.index()]);
            let batch = reports.iter().map(|it| Submission { dealing: it.dealing(), keys, pads });
            Verifier::new(committee.threshold, KEYSET, who).check_all(&Vec::from_iter(batch), &mut rng())
        };
        let dealt = Vec::from_iter(committee.threshold.operators().map(|who| (who, check(who))));
        for k in 0..reports.len() {
            let shares =
                Vec::from_iter(dealt.iter().filter_map(|(who, it)| Some((*who, &it[k].as_ref()?.0))));
            if k % 3 == 0 {
                assert!(shares.len() == faults && shares.iter().all(|(who, _)| targets(k).contains(&who.0)));
            } else {
                assert_eq!(shares.len(), size);
                assert!(shares.windows(faults + 1).all(|some| crate::open(some).value == value(k).into()));
            }
        }
    }
}
