//! A batch check must say of each item exactly what a single check says.

use crate::world::{HEADER, KEYSET, Report, World, rng};
use gridsum_crypto::check::{self, Item};
use gridsum_crypto::dealing::{Dealing, Part, Width, Witness};
use gridsum_crypto::schnorr::{self, Claim, SigningKey};
use gridsum_crypto::{Commitments, Hash, Operator, Point, Scalar, commit, hash};

/// Which of `count` items to spoil: none, the ends, neighbours, a scattering and all.
fn patterns(count: usize) -> [Vec<usize>; 6] {
    let scattered = (2..count).step_by(7).collect();
    [vec![], vec![0], vec![count - 1], vec![count / 2 - 1, count / 2], scattered, (0..count).collect()]
}

fn claims(count: usize) -> Vec<Claim> {
    let claim = |i: usize| {
        let digest = hash("test digest", &[&i.to_le_bytes()]);
        let key = SigningKey::from_seed(&digest.0);
        Claim { key: key.public(), digest, signature: key.sign(&KEYSET, &digest) }
    };
    (0..count).map(claim).collect()
}

#[test]
fn a_batch_finds_exactly_the_bad_signatures() {
    for count in [2, 37, 300] {
        let good = claims(count);
        for bad in patterns(count) {
            let mut claims = good.clone();
            for &i in &bad {
                match i % 5 {
                    0 => claims[i].digest.0[0] ^= 1,
                    1 => claims[i].key = good[i - 1].key,
                    2 => claims[i].signature[32] ^= 1,
                    3 => claims[i].signature[0] ^= 1,
                    _ => claims[i].key = Point([0xff; 32]),
                }
            }
            let expected: Vec<_> = (0..count).map(|i| !bad.contains(&i)).collect();
            assert_eq!(claims.iter().map(|claim| claim.verify(&KEYSET)).collect::<Vec<_>>(), expected);
            assert_eq!(schnorr::verify_all(&KEYSET, &claims, &mut rng(1)), expected);
        }
    }
    assert!(schnorr::verify_all(&KEYSET, &[], &mut rng(1)).is_empty());
}

/// The hunt takes different turns for one, two or more culprits in a span, so this tries every arrangement.
#[test]
fn every_subset_of_a_small_batch_is_found() {
    let good = claims(9);
    for bad in 0..1u32 << good.len() {
        let expected: Vec<_> = (0..good.len()).map(|i| bad >> i & 1 == 0).collect();
        let mut claims = good.clone();
        claims.iter_mut().zip(&expected).for_each(|(claim, &good)| claim.digest.0[0] ^= u8::from(!good));
        assert_eq!(schnorr::verify_all(&KEYSET, &claims, &mut rng(bad.into())), expected);
    }
}

#[test]
fn two_signature_errors_do_not_cancel() {
    let mut claims = claims(2);
    for (claim, error) in claims.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let s = claim.signature.last_chunk_mut().unwrap();
        *s = (Scalar::from_bytes_mod_order(*s) + error).to_bytes();
    }
    assert_eq!(schnorr::verify_all(&KEYSET, &claims, &mut rng(1)), [false, false]);
}

#[test]
fn a_signature_has_one_encoding_and_one_keyset() {
    let mut claim = claims(1)[0];
    assert!(!claim.verify(&Hash::default()));
    let s = claim.signature.last_chunk_mut().unwrap();
    *s = plus_order(*s);
    assert!(!claim.verify(&KEYSET));
    assert_eq!(schnorr::verify_all(&KEYSET, &[claim], &mut rng(1)), [false]);
}

fn plus_order(mut bytes: [u8; 32]) -> [u8; 32] {
    let mut carry = 1;
    for (byte, addend) in bytes.iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    bytes
}

/// Most are 16 bits wide, and some 32. Each way to spoil one is caught by another check.
fn report(world: &World, i: usize, is_bad: bool) -> Report {
    let (width, how) = (if i % 5 == 4 { Width::Bits32 } else { Width::Bits16 }, is_bad.then_some(i % 4));
    let mut draft = world.prover().begin(&HEADER, width, &(i as u128).to_le_bytes());
    let (point, mut witness) =
        (&mut draft.part_mut(Part::Commitments).as_chunks_mut().0[1], Witness::find(i as u16 * 97));
    match how {
        Some(0) => witness.0[0] += 1 << 16,
        Some(1) => *point = [0xff; 32],
        Some(2) => {
            *point = Point::from(Point(*point).decode().unwrap() + commit(&Scalar::ONE, &Scalar::ZERO)).0
        }
        Some(_) => {
            *point = Point::from(Point(*point).decode().unwrap() + commit(&Scalar::ZERO, &Scalar::ONE)).0
        }
        None => {}
    }
    draft.finish(&vec![witness; width.digits()]);
    Dealing::parse(draft.sign(|_| [0; 64]).to_vec(), width).unwrap()
}

#[test]
fn a_batch_finds_exactly_the_bad_shares_and_proofs() {
    for (world, count) in World::each().zip([2, 150, 21]) {
        let operator = Operator(world.threshold.size() as u8);
        let check = |reports: &[Report]| {
            let batch: Vec<_> = reports.iter().map(|it| world.submission(operator, it)).collect();
            let checked = world.verifier(operator).check_all(&batch, &mut rng(2));
            Vec::from_iter(checked.into_iter().map(|it| it.map(|(share, _)| share)))
        };
        for bad in patterns(count) {
            let reports: Vec<_> = (0..count).map(|i| report(&world, i, bad.contains(&i))).collect();
            let expected: Vec<_> =
                (0..count).map(|i| (!bad.contains(&i)).then(|| world.share(operator, &reports[i]))).collect();
            assert_eq!(reports.chunks(1).flat_map(check).collect::<Vec<_>>(), expected);
            assert_eq!(check(&reports), expected);
        }
        assert!(check(&[]).is_empty());
    }
}

#[test]
fn every_operator_accepts_its_own_share_and_no_other() {
    for world in World::each() {
        let report = world.deal(Width::Bits16, 3);
        let commitments = &Commitments::of(&report.borrowed()).unwrap();
        let shares: Vec<_> = world.threshold.operators().map(|owner| world.share(owner, &report)).collect();
        let items: Vec<_> = shares.iter().map(|share| Item { share, commitments }).collect();
        for operator in world.threshold.operators() {
            let expected: Vec<_> = world.threshold.operators().map(|owner| owner == operator).collect();
            assert_eq!(check::shares(operator, &items, &mut rng(2)), expected);
        }
    }
}

#[test]
fn a_proof_covers_its_whole_range_and_nothing_else() {
    let wide = [0, 65_535, 65_536, u32::MAX].map(|value| (Width::Bits32, value));
    for world in World::each() {
        for (width, value) in [(Width::Bits16, 0), (Width::Bits16, 65_535)].into_iter().chain(wide) {
            let report = world.deal(width, value);
            let share =
                |who| world.verifier(who).check_all(&[world.submission(who, &report)], &mut rng(2)).remove(0);
            let shares: Vec<_> = world.threshold.operators().map(|who| share(who).unwrap().0).collect();
            let openers = world.threshold.operators().zip(&shares).take(world.threshold.witnesses());
            assert_eq!(gridsum_crypto::open(&Vec::from_iter(openers)).value, value.into());
        }
        assert!(world.prover().deal(&HEADER, Width::Bits16, 65_536).is_none());
    }
}

#[test]
fn one_undecodable_dealing_does_not_shift_its_neighbours() {
    let world = World::new(7);
    let points = world.points(&world.deal(Width::Bits16, 1));
    let broken = [points[0], Point([0xff; 32]), points[2]];
    let dealings = [&points[..], &broken, &[], &points[1..], &points];
    let again =
        |(decoded, points): (Option<Commitments>, &[Point])| Some(decoded?.encode(points.len()) == points);
    let results: Vec<_> = Commitments::decode_all(&dealings).into_iter().zip(dealings).map(again).collect();
    assert_eq!(results, [Some(true), None, Some(true), Some(true), Some(true)]);
}
