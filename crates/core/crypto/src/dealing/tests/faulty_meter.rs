//! An honest meter with a wrong nonce, a damaged pad or a glitch.

use super::*;

const DIGIT: i64 = 33_188;

/// The digits near a household's zero that pass this test.
fn candidates(fits: impl Fn([i64; 4]) -> bool) -> Vec<i64> {
    (32_000..34_000).filter(|&digit| fits(witness(digit).0)).collect()
}

/// Trap 4. So the format says which witness to take, and the vectors have a hash of them all.
#[test]
fn another_witness_of_the_same_reading_would_be_a_second_good_report() {
    let (committee, [x, y1, y2, y3]) = (Committee::new(4), witness(DIGIT).0);
    let other = [Witness([x, y3, y2, y1])];
    let mut draft =
        committee.prover().begin(&HEADER, Width::Bits16, &committee.prover().nonce(&HEADER, &other));
    draft.finish(&other);
    let [first, again] = [(); 2].map(|()| committee.honest(Width::Bits16, DIGIT as u32));
    assert_eq!(committee.passers(&Report::from(&draft)), [1, 2, 3, 4]);
    assert!(first == again && first != Report::from(&draft));
}

/// Trap 4. `V(0)` is still zero, so only making the report twice shows the glitch. `gridsum-meter` tests that it does.
#[test]
fn one_skipped_addition_in_a_claim_would_give_two_operators_the_reading() {
    let committee = Committee::new(7);
    let draft = committee.prover().deal(&HEADER, Width::Bits16, DIGIT as u32).unwrap();
    let e0 = Small::from(Report::from(&draft).offsets()[0]);
    let weight = small(4) * (e0 + e0 - Small::from(DIGIT_MAX));
    let glitched =
        Report::from(&draft).with(Part::Claims, 0, |v1| v1 + weight * draft.masks[1].digits[0].r[0]);

    // The pair knows what the claim should be. That gives it one coefficient of `[r_0]`, beside its own two points.
    let r1 = (glitched.number(Part::Claims, 0) - committee.aim(&glitched, &[1, 2]).number(Part::Claims, 0))
        * weight.invert();
    let [at1, at2] = [1, 2].map(|who| committee.view(who, &glitched).masks.digits[0].r[0]);
    let r0 = (small(4) * at1 - at2 - small(2) * r1) * small(3).invert();
    assert!((e0 - r0 - Small::from(DIGIT as u64)).is_zero());
}

/// Trap 5.
#[test]
fn two_readings_under_one_nonce_would_give_both_to_anyone() {
    let committee = Committee::new(7);
    let reveal = |[first, second]: [Report; 2]| {
        let gap: [i64; 4] = from_fn(|k| first.offsets()[k].wrapping_sub(second.offsets()[k]).cast_signed());
        candidates(|w| witness(w[0] - gap[0]).0 == from_fn(|k| w[k] - gap[k]))
    };
    assert_eq!(reveal([DIGIT, 32_900].map(|digit| committee.deal(&[witness(digit)]).0)), [DIGIT]);
    assert!(reveal([DIGIT, 32_900].map(|digit| committee.honest(Width::Bits16, digit as u32))).is_empty());
}

/// Trap 5. One bit of one pad flips between two tries. Both runs of each try agree, and `V(0)` is zero.
#[test]
fn a_damaged_pad_would_give_the_reading_to_one_operator_if_the_nonce_left_the_pads_out() {
    let (sound, mut damaged) = (Committee::new(7), Committee::new(7));
    damaged.pads[0].0[5] ^= 8;
    let [first, second] = [&sound, &damaged].map(|it| it.deal(&[witness(DIGIT)]).0);

    // Operator 3 holds that pad, and finds the bit from the offsets.
    let pad = u128::from_le_bytes(sound.held[2][0].0);
    let masks_of = |pad: u128| sound.part_of(&[Pad(pad.to_le_bytes())], &first).masks.digits[0];
    let (old, e) = (masks_of(pad), [&first, &second].map(|it| it.offsets().map(Small::from)));
    let mut flips = (0..128).map(|bit| masks_of(pad ^ 1 << bit));
    let new = flips.find(|new| (e[1][0] - e[0][0] - new.r[0] + old.r[0]).is_zero()).unwrap();
    let a1 = |r| factors(&r).0[0];
    let [c, other_c] = [&first, &second].map(|it| sound.view(3, it).c);
    let responses = second.number(Part::Norms, 2) - first.number(Part::Norms, 2);
    let gap = responses - (new.p[0] - old.p[0]) - other_c * (a1(new.r) - a1(old.r));
    let unmasked = a1(e[0]) - gap * (other_c - c).invert();
    assert_eq!(candidates(|w| (a1(w.map(|it| Small::from(it as u64))) - unmasked).is_zero()), [DIGIT]);

    let [first, second] = [&sound, &damaged].map(|it| it.honest(Width::Bits16, DIGIT as u32));
    assert_ne!(first.part(Part::Nonce), second.part(Part::Nonce));
}

/// This is why a meter derives its pads twice.
#[test]
fn a_pad_that_is_derived_wrongly_opens_readings_only_if_its_coalition_can_guess_it() {
    let (sound, mut faulty) = (Committee::new(7), Committee::new(7));
    let guessed = [&sound.pads[1..2], &sound.pads[1..]].concat();
    let [repeated, garbled] = [sound.pads[1].clone(), Pad(sound.pads[0].0.map(|byte| !byte))].map(|pad| {
        faulty.pads[0] = pad;
        let report = faulty.honest(Width::Bits16, DIGIT as u32);
        assert!(sound.passers(&report).len() <= 2);
        let unmasked =
            Small::from(report.offsets()[0]) - sound.part_of(&guessed, &report).masks.digits[0].r[0];
        (unmasked - Small::from(DIGIT as u64)).is_zero()
    });
    assert!(repeated && !garbled);
}
