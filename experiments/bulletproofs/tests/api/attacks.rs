//! What meters that work together, and have read the verifier, would try.

use crate::oracle;
use crate::world::{KEYSET, rng};
use bulletproofs::check::{self, Item, Outlook};
use bulletproofs::range::{Statement, Width};
use bulletproofs::schnorr::{self, Claim, SigningKey};
use bulletproofs::{
    Commitments, Hash, Operator, Point, RistrettoPoint, Scalar, Share, commit, scalar_from_i64,
};
use rand_core::Rng;

/// But for the weights, the first would pass for one error at the honest middle, and the others for none.
const ERRORS: [&[i64]; 4] = [&[1, 0, 1], &[1, 0, -1], &[1, -2, 1], &[1, -3, 3, -1]];

/// Each pattern at the start of a batch, across the first halvings, and across two groups of proofs.
fn plots(count: usize) -> impl Iterator<Item = Vec<i64>> {
    let plot = move |start: usize, errors: &[i64]| {
        (0..count).map(|i| errors.get(i.wrapping_sub(start)).copied().unwrap_or(0)).collect()
    };
    [0, 31, 34, 62, 63].into_iter().flat_map(move |start| ERRORS.map(|errors| plot(start, errors)))
}

fn shift(scalar: &mut [u8], error: i64) {
    let bytes = scalar.first_chunk_mut().unwrap();
    *bytes = (Scalar::from_bytes_mod_order(*bytes) + scalar_from_i64(error)).to_bytes();
}

fn honest(errors: &[i64]) -> Vec<bool> {
    errors.iter().map(|&error| error == 0).collect()
}

#[test]
fn planned_errors_in_signatures_neither_hide_nor_frame_a_neighbour() {
    let key = SigningKey::from_seed(&[1; 32]);
    let good = Claim { key: key.public(), digest: KEYSET, signature: key.sign(&KEYSET, &KEYSET) };
    for errors in plots(70) {
        let mut claims = vec![good; errors.len()];
        claims.iter_mut().zip(&errors).for_each(|(claim, &error)| shift(&mut claim.signature[32..], error));
        assert_eq!(schnorr::verify_all(&KEYSET, &claims, &mut rng(1)), honest(&errors));
    }
}

#[test]
fn planned_errors_in_shares_and_proofs_neither_hide_nor_frame_a_neighbour() {
    let share = Share { value: 7u8.into(), blinding: 9u8.into() };
    let statement =
        Statement { width: Width::Bits16, context: KEYSET, commitment: share.commitment().into() };
    let proof = statement.prove(7, &share.blinding, &[0; 32]).unwrap();
    let commitments = &Commitments::decode(&[statement.commitment]).unwrap();
    for (errors, in_proofs) in plots(70).flat_map(|errors| [(errors.clone(), false), (errors, true)]) {
        let mut dealt = vec![(share.clone(), proof.clone()); errors.len()];
        for ((share, proof), &error) in dealt.iter_mut().zip(&errors) {
            match in_proofs {
                true => shift(&mut proof[1..], error),
                false => share.value += scalar_from_i64(error),
            }
        }
        let items: Vec<_> = dealt
            .iter()
            .map(|(share, proof)| Item { share, commitments, proof: Some((statement, proof)) })
            .collect();
        for outlook in [Outlook::Clean, Outlook::Hostile] {
            assert_eq!(check::dealings(Operator(3), &items, outlook, &mut rng(1)), honest(&errors));
        }
    }
}

/// The single check is dalek's and the batch is ours, so this is where they could part.
#[test]
fn identities_and_zeros_get_the_same_verdict_alone_and_in_a_batch() {
    let points = [Point::default(), RistrettoPoint::mul_base(&Scalar::ONE).into(), Point([0xff; 32])];
    let mut claims = Vec::new();
    for (key, r) in points.into_iter().flat_map(|key| points.map(|r| (key, r))) {
        for s in [Scalar::ZERO, Scalar::ONE, -Scalar::ONE] {
            let signature = [r.0, s.to_bytes()].concat().try_into().unwrap();
            claims.push(Claim { key, digest: Hash::default(), signature });
        }
    }
    let alone: Vec<_> = claims.iter().map(|claim| claim.verify(&KEYSET)).collect();
    assert_eq!(schnorr::verify_all(&KEYSET, &claims, &mut rng(1)), alone);
    // Two of these satisfy the equation, since anyone can sign for the identity.
    assert!(!alone.contains(&true));
}

#[test]
fn a_proof_does_not_carry_over_to_a_related_commitment() {
    for width in [Width::Bits16, Width::Bits32] {
        let about = |value: i64, blinding: i64| {
            let commitment = commit(&scalar_from_i64(value), &scalar_from_i64(blinding)).into();
            Statement { width, context: KEYSET, commitment }
        };
        let proof = about(0, 1).prove(0, &Scalar::ONE, &[0; 32]).unwrap();
        for statement in [about(-1, 1), about(1 << width.bits(), 1), about(0, -1), about(0, 0)] {
            // With r1 and s1 zero, most of the equation's terms in the fixed bases vanish.
            let mut zeroed = proof.clone();
            zeroed[129..193].fill(0);
            for proof in [&proof, &zeroed] {
                assert!(!statement.verify(proof) && !oracle::verify(&statement, proof));
            }
        }
    }
}

/// Enough proofs of both widths for more than one long sum, with some that drop out at each stage before it.
#[test]
fn long_mixed_batches_get_the_librarys_verdicts() {
    let mut cases = Vec::new();
    for (width, value, blinding) in
        [(Width::Bits16, 0u64, 0u8), (Width::Bits16, 65_535, 9), (Width::Bits32, 1 << 31, 0)]
    {
        let share = Share { value: value.into(), blinding: blinding.into() };
        let statement = Statement { width, context: KEYSET, commitment: share.commitment().into() };
        let commitments = Commitments::decode(&[statement.commitment]).unwrap();
        let good = statement.prove(value, &share.blinding, &[0; 32]).unwrap();
        let spoilers: [fn(&mut Vec<u8>); 7] = [
            |_| {},
            |proof| shift(&mut proof[1..], 1),
            |proof| shift(&mut proof[1..], -1),
            |proof| proof.copy_within(33..65, 65),
            |proof| proof[65..97].fill(0),
            |proof| proof[97..129].fill(0xff),
            |proof| proof.resize(449 + 513 - proof.len(), 2),
        ];
        cases.push(spoilers.map(|spoil| {
            let mut proof = good.clone();
            spoil(&mut proof);
            (oracle::verify(&statement, &proof), share.clone(), commitments.clone(), statement, proof)
        }));
    }
    assert!(cases.iter().all(|kind| kind[0].0 && kind[1..].iter().all(|case| !case.0)));
    let rng = &mut rng(3);
    for (count, one_in) in [(771, 400), (900, 100), (1_601, 30), (803, 3)] {
        let mut below = |limit: usize| rng.next_u32() as usize % limit;
        let pick = |_| &cases[below(3)][if below(one_in) == 0 { 1 + below(6) } else { 0 }];
        let (expected, items): (Vec<_>, Vec<_>) = (0..count)
            .map(pick)
            .map(|(holds, share, commitments, statement, proof)| {
                (*holds, Item { share, commitments, proof: Some((*statement, &proof[..])) })
            })
            .unzip();
        for outlook in [Outlook::Clean, Outlook::Hostile] {
            assert_eq!(check::dealings(Operator(3), &items, outlook, rng), expected);
        }
    }
}
