//! A batch check must say of each item exactly what a single check says.

use crate::library::plus_order;
use crate::world::{KEYSET, World, rng};
use bulletproofs::check::{self, Item, Outlook};
use bulletproofs::range::{Statement, Width};
use bulletproofs::schnorr::{self, Claim, SigningKey};
use bulletproofs::{Commitments, Hash, Operator, Point, Scalar, Share, commit, hash};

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

#[derive(Clone)]
struct Dealt {
    share: Share,
    commitments: Commitments,
    proof: Option<(Statement, Vec<u8>)>,
}

impl Dealt {
    /// Most are 16 bits wide, some 32, and some come without a proof.
    fn new(world: &World, operator: Operator, i: usize) -> Self {
        let (nonce, value) = ((i as u128).to_le_bytes(), i as u64 * 97);
        let dealing = world.deal(&nonce, value.into());
        let width = if i % 5 == 4 { Width::Bits32 } else { Width::Bits16 };
        let context = hash("test context", &[&nonce]);
        let statement = Statement { width, context, commitment: dealing.commitments[0] };
        let prove = || (statement, statement.prove(value, &dealing.opening.blinding, &context.0).unwrap());
        Self {
            share: world.share(operator, &nonce, dealing.offset),
            commitments: Commitments::decode(&dealing.commitments).unwrap(),
            proof: (i % 4 != 3).then(prove),
        }
    }

    fn spoil(&mut self, how: usize) {
        match (&mut self.proof, how % 6) {
            (Some((statement, _)), 0) => statement.context.0[0] ^= 1,
            (Some((_, proof)), 1) => proof[1] ^= 1,
            (Some((_, proof)), 2) => proof[33] ^= 1,
            (Some((_, proof)), 3) => proof.truncate(100),
            (_, 4) => self.share.blinding += Scalar::ONE,
            _ => self.share.value += Scalar::ONE,
        }
    }

    fn item(&self) -> Item<'_> {
        let proof = self.proof.as_ref().map(|(statement, proof)| (*statement, &proof[..]));
        Item { share: &self.share, commitments: &self.commitments, proof }
    }

    fn holds(&self, operator: Operator) -> bool {
        self.commitments.at(operator) == self.share.commitment()
            && self.proof.as_ref().is_none_or(|(statement, proof)| statement.verify(proof))
    }
}

fn check(operator: Operator, batch: &[Dealt]) -> Vec<bool> {
    let items: Vec<_> = batch.iter().map(Dealt::item).collect();
    let verdicts = check::dealings(operator, &items, Outlook::Hostile, &mut rng(2));
    assert_eq!(check::dealings(operator, &items, Outlook::Clean, &mut rng(2)), verdicts);
    verdicts
}

#[test]
fn a_bad_report_spoils_the_outlook_until_many_good_proofs_have_paid_for_it() {
    assert_eq!(Outlook::after(0, 0), Outlook::Clean);
    assert_eq!(Outlook::after(2047, 1), Outlook::Hostile);
    assert_eq!(Outlook::after(2048, 1), Outlook::Clean);
    assert_eq!(Outlook::after(1_000_000, 1_000), Outlook::Hostile);
}

#[test]
fn a_batch_finds_exactly_the_bad_shares_and_proofs() {
    for (world, count) in World::each().zip([2, 150, 21]) {
        let operator = Operator(world.threshold.size() as u8);
        let good: Vec<_> = (0..count).map(|i| Dealt::new(&world, operator, i)).collect();
        for bad in patterns(count) {
            let mut batch = good.clone();
            bad.iter().for_each(|&i| batch[i].spoil(i));
            let expected: Vec<_> = (0..count).map(|i| !bad.contains(&i)).collect();
            assert_eq!(batch.iter().map(|dealt| dealt.holds(operator)).collect::<Vec<_>>(), expected);
            assert_eq!(check(operator, &batch), expected);
        }
        assert!(check(operator, &[]).is_empty());
    }
}

#[test]
fn every_operator_accepts_its_own_share_and_no_other() {
    for world in World::each() {
        let batch: Vec<_> = world.threshold.operators().map(|owner| Dealt::new(&world, owner, 3)).collect();
        for operator in world.threshold.operators() {
            let expected: Vec<_> = world.threshold.operators().map(|owner| owner == operator).collect();
            assert_eq!(check(operator, &batch), expected);
        }
    }
}

/// A proof's `d1` enters its equation on the same base as a share's blinding, so the two need separate weights.
#[test]
fn errors_in_shares_and_proofs_do_not_cancel() {
    let (world, operator) = (World::new(7), Operator(3));
    for error in [Scalar::ONE, -Scalar::ONE] {
        let mut batch = [0, 1].map(|i| Dealt::new(&world, operator, i));
        for (dealt, sign) in batch.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            dealt.share.blinding += sign;
            let d1 = dealt.proof.as_mut().unwrap().1[1..].first_chunk_mut().unwrap();
            *d1 = (Scalar::from_bytes_mod_order(*d1) + sign * error).to_bytes();
        }
        assert_eq!(check(operator, &batch), [false, false]);
    }
}

#[test]
fn a_proof_covers_its_whole_range_and_nothing_else() {
    let blinding = Scalar::from(99u8);
    for (width, other) in [(Width::Bits16, Width::Bits32), (Width::Bits32, Width::Bits16)] {
        let about = |value: u64| Statement {
            width,
            context: KEYSET,
            commitment: commit(&value.into(), &blinding).into(),
        };
        let limit = 1 << width.bits();
        for value in [0, limit - 1] {
            let proof = about(value).prove(value, &blinding, &[1; 32]).unwrap();
            assert_eq!(proof.len(), width.proof_bytes());
            assert_eq!(about(value).prove(value, &blinding, &[1; 32]).unwrap(), proof);
            assert!(about(value).verify(&proof));
            assert!(!about(value + 1).verify(&proof));
            assert!(!Statement { width: other, ..about(value) }.verify(&proof));
        }
        assert_eq!(about(limit).prove(limit, &blinding, &[1; 32]), None);
        assert_eq!(about(1).prove(2, &blinding, &[1; 32]), None);
    }
}

#[test]
fn one_undecodable_dealing_does_not_shift_its_neighbours() {
    let points = World::new(7).deal(&[0; 16], Scalar::ONE).commitments;
    let broken = [points[0], Point([0xff; 32]), points[2]];
    let dealings = [&points[..], &broken, &[], &points[1..], &points];
    let again =
        |(decoded, points): (Option<Commitments>, &[Point])| Some(decoded?.encode(points.len()) == points);
    let results: Vec<_> = Commitments::decode_all(&dealings).into_iter().zip(dealings).map(again).collect();
    assert_eq!(results, [Some(true), None, Some(true), Some(true), Some(true)]);
}
