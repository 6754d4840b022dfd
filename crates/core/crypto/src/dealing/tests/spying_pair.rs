//! Operators 1 and 2 pool their pads. They may also write the roster, or have the meter's signing key.

use super::*;

const PAIR: [u8; 2] = [1, 2];

/// The real design has both defences. The tests leave out either, to show what it is for.
#[derive(Clone, Copy)]
struct Design {
    key_in_label: bool,
    tag: bool,
}

const REAL: Design = Design { key_in_label: true, tag: true };

impl Design {
    fn keys(self, keys: MeterKeys) -> MeterKeys {
        if self.key_in_label { keys } else { MeterKeys { signing: Point::default(), ..keys } }
    }

    fn view(self, committee: &Committee, who: u8, report: &Report) -> View {
        let view = committee.view_under(self.keys(committee.row), who, report);
        if self.tag { view } else { View { tag: report.number(Part::Tag, 0), ..view } }
    }

    /// The claims that the pair works out from its own two points and `V(0) = 0`.
    fn complete(self, committee: &Committee, report: Report) -> Report {
        let points = PAIR.map(|who| (who, self.view(committee, who, &report).v(&report)));
        report.claiming(&points)
    }

    /// Moves the digit up by one, and aims at each of two operators as if its guess were the digit.
    fn forge(self, committee: &Committee, report: Report, guesses: [(u8, u64); 2]) -> Report {
        let moved = self.complete(committee, report.moved([1, 0, 0, 0]));
        let points = guesses.map(|(who, guess)| (who, moved.claimed(who) + error(guess) * h(who)));
        moved.claiming(&points)
    }

    /// How many of 30 right guesses, and of 30 wrong ones, an honest operator passes if the pair can sign with this seed.
    fn passed_guesses(self, seed: &[u8; 32]) -> [usize; 2] {
        let mut committee = Committee::new(7);
        committee.enrol(1, MeterKeys { signing: SigningKey::from_seed(seed).public(), ..committee.row });
        committee.keys = self.keys(committee.keys);
        (0..30).fold([0, 0], |[right, wrong], turn| {
            let digit = 32_768 + 19 * turn;
            let real = committee.honest(Width::Bits16, digit as u32);
            let forged = self.forge(&committee, real, [(3, digit), (4, digit + 1 + turn)]);
            let passes = |who| match self.key_in_label && self.tag {
                true => committee.passers(&forged).contains(&who),
                false => self.view(&committee, who, &forged).fits(who, &forged),
            };
            [right + usize::from(passes(3)), wrong + usize::from(passes(4))]
        })
    }
}

/// `h_T` of the pair.
fn h(who: u8) -> Small {
    (small(who) - small(1)) * (small(who) - small(2)) * small(2).invert()
}

/// `D0(0)`, once this digit has been moved up by one.
fn error(digit: u64) -> Small {
    Small::from(8 * digit + 4) - Small::from(4 * DIGIT_MAX)
}

/// Trap 1.
#[test]
fn a_new_signing_key_in_the_roster_would_test_guesses_if_the_label_lacked_it_and_there_were_no_tag() {
    assert_eq!(Design { key_in_label: false, tag: false }.passed_guesses(&[9; 32]), [30, 0]);
    assert_eq!(Design { key_in_label: true, tag: false }.passed_guesses(&[9; 32]), [0, 0]);
    assert_eq!(Design { key_in_label: false, tag: true }.passed_guesses(&[9; 32]), [0, 0]);
    assert_eq!(REAL.passed_guesses(&[9; 32]), [0, 0]);
}

/// Trap 2.
#[test]
fn a_stolen_signing_key_would_test_guesses_without_the_tag() {
    assert_eq!(Design { key_in_label: true, tag: false }.passed_guesses(&SEED), [30, 0]);
    assert_eq!(REAL.passed_guesses(&SEED), [0, 0]);
}

#[test]
fn the_claims_tell_a_pair_nothing_that_it_could_not_work_out() {
    let committee = Committee::new(7);
    for real in WIDTHS.map(|width| committee.honest(width, 1234)) {
        assert_eq!(REAL.complete(&committee, real.clone()), real);
    }
}

/// So with a stolen key the check of the commitments is reached only by the meter's own front.
#[test]
fn another_front_or_other_offsets_fail_the_proof_at_every_honest_operator() {
    let committee = Committee::new(7);
    let [real, rival] = [1234, 1235].map(|value| committee.honest(Width::Bits16, value));
    // The pair knows all of the new tag but its own part, and can hope that this has not changed.
    let known = |it: &Report| committee.part_of(&committee.pads[1..], it).tag;
    let borrowing = |parts: &[Part]| {
        let mut forged = real.clone();
        parts.iter().for_each(|&part| forged.part_mut(part).copy_from_slice(rival.part(part)));
        forged
    };
    let mut redated = real.clone();
    redated.bytes[13] += 1;
    for forged in [
        real.clone().moved(from_fn(|k| witness(0).0[k] - witness(1234).0[k])),
        borrowing(&[Part::Offsets, Part::Tag]),
        borrowing(&[Part::Commitments]),
        borrowing(&[Part::Nonce]),
        real.clone().with(Part::Norms, 0, |q| q + small(1)),
        real.clone().with(Part::Norms, 2, |z1| z1 + small(1)),
        redated,
    ] {
        let hoped = real.number(Part::Tag, 0) - known(&real) + known(&forged);
        for tau in [forged.number(Part::Tag, 0), known(&forged), hoped] {
            let forged = REAL.complete(&committee, forged.clone().with(Part::Tag, 0, |_| tau));
            assert!(
                (3..=7).all(|who| !(committee.view(who, &forged).v(&forged) - forged.claimed(who)).is_zero())
            );
        }
    }
}

/// Such a report can make a conflict, as any that is signed with a stolen key can. Its fate says nothing of the reading.
#[test]
fn another_tau_fits_whom_the_pair_chooses_with_no_guess_at_all() {
    let committee = Committee::new(7);
    for real in [0, 1234, 65_535].map(|value| committee.honest(Width::Bits16, value)) {
        let forged = REAL.complete(&committee, real.with(Part::Tag, 0, |tau| tau + small(1)));
        let points = [4, 6].map(|who| (who, forged.claimed(who) + committee.view(1, &forged).u4() * h(who)));
        assert_eq!(committee.passers(&forged.claiming(&points)), [4, 6]);
    }
}

/// Trap 7. The tag hides one difference, and not two. So they stay secret, and the signature is still checked first.
#[test]
fn two_leaked_differences_would_give_the_reading_in_spite_of_the_tag() {
    let committee = Committee::new(7);
    let moved = committee.honest(Width::Bits16, 1234).moved([1, 0, 0, 0]);
    // Each is D0(0) + u^4 (tau - tag), here with the known part taken away.
    let [(first, first_power), (second, second_power)] = [0, 1].map(|tau| {
        let forged = REAL.complete(&committee, moved.clone().with(Part::Tag, 0, |_| small(tau)));
        assert_eq!(committee.passers(&forged), PAIR);
        let (leaked, power) =
            (committee.view(3, &forged).v(&forged) - forged.claimed(3), committee.view(1, &forged).u4());
        (leaked * h(3).invert() - power * small(tau), power)
    });
    let d0 = (first * second_power - second * first_power) * (second_power - first_power).invert();
    assert!((0..=DIGIT_MAX).filter(|&it| (error(it) - d0).is_zero()).eq([1234]));
}

#[test]
fn a_row_that_copies_either_key_or_both_passes_no_copy_and_no_guess() {
    let mut committee = Committee::new(7);
    let (victim, real) = (committee.row, committee.honest(Width::Bits16, 1234));
    let (mut renumbered, mut industrial) = (real.clone(), Report { width: Width::Bits32, ..real.clone() });
    renumbered.bytes[5] += 1;
    industrial.bytes.resize(industrial.shape().bytes(), 0);
    industrial.bytes[21] += 1;
    for (part, times) in [(Part::Norms, 2), (Part::Offsets, 2), (Part::Tag, 1), (Part::Claims, 1)] {
        industrial.part_mut(part).copy_from_slice(&real.part(part).repeat(times));
    }
    let other = ExchangeSecret::from_seed(&[9; 32]).public();
    for (copy, number, exchange) in
        [(renumbered, 2, victim.exchange), (industrial, 1, victim.exchange), (real, 1, other)]
    {
        for signing in [victim.signing, SigningKey::from_seed(&[9; 32]).public()] {
            committee.enrol(number, MeterKeys { signing, exchange });
            let guess = REAL.forge(&committee, copy.clone(), [(3, 1234), (4, 1234)]);
            for forged in [copy.clone(), REAL.complete(&committee, copy.clone()), guess] {
                assert_eq!(committee.passers(&forged), NOBODY);
            }
        }
    }
}

/// Trap 11. With the product of `t - X` for `h_T`, the mask that operators 6 and 7 lack would count 42 times.
#[test]
fn a_polynomial_that_is_not_1_at_zero_would_show_the_reading_modulo_42() {
    let committee = Committee::new(7);
    let shown = |weight: u128| {
        let shows = |digit: &u32| {
            let report = committee.honest(Width::Bits16, *digit);
            let known = committee.part_of(&committee.pads[..20], &report).masks.digits[0].r[0];
            let missing =
                u128::from(report.offsets()[0] - u64::from(*digit)) - u128::from_le_bytes(known.to_bytes());
            (u128::from(*digit) + weight * missing) % 42 == u128::from(digit % 42)
        };
        (1000..1100).filter(shows).count()
    };
    assert!(shown(42) == 100 && shown(1) < 10);
}

/// A coalition takes all the masks that it knows off the offsets. If two of the rest were equal, or one were short, it
/// would show a reading.
#[test]
fn the_masks_that_a_coalition_lacks_never_repeat_and_vary_in_every_bit() {
    for committee in [4, 7, 10].map(Committee::new) {
        let (last, bits) = (committee.pads.len() - 1, half_bits(committee.threshold));
        let reports = Vec::from_iter((0..200).map(|digit| committee.honest(Width::Bits32, digit * 0x1_0001)));
        let mut seen = alloc::collections::BTreeSet::new();
        for known in [&committee.pads[1..], &committee.pads[..last]] {
            let lacked = Vec::from_iter((0..).zip(&reports).map(|(digit, report)| -> [u64; 8] {
                let (known, witness) = (committee.part_of(known, report).masks.digits, witness(digit));
                from_fn(|k| {
                    let offset = u64::from_le_bytes(report.part(Part::Offsets).as_chunks().0[k]);
                    offset
                        - u128::from_le_bytes(known[k / 4].r[k % 4].to_bytes()) as u64
                        - witness.0[k % 4] as u64
                })
            }));
            assert!(lacked.as_flattened().iter().all(|&mask| seen.insert(mask)));
            let ones = |k: usize, bit: u32| lacked.iter().filter(|masks| masks[k] >> bit & 1 == 1).count();
            assert!((0..8).all(|k| (0..=bits).all(|bit| (60..=140).contains(&ones(k, bit)))));
        }
    }
}
