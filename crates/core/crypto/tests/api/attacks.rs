//! What meters that work together, and have read the verifier, would try.

use crate::world::{KEYSET, rng};
use gridsum_crypto::check::{self, Item};
use gridsum_crypto::schnorr::{self, Claim, SigningKey};
use gridsum_crypto::{
    Commitments, Hash, Operator, Point, RistrettoPoint, Scalar, Share, scalar_from_i64, sums,
};

/// But for the weights, the first would pass for one error at the honest middle, and the others for none.
const ERRORS: [&[i64]; 4] = [&[1, 0, 1], &[1, 0, -1], &[1, -2, 1], &[1, -3, 3, -1]];

/// Each pattern at the start of a batch, across the first halvings, and across two spans.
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
fn planned_errors_in_shares_neither_hide_nor_frame_a_neighbour() {
    let share = |error: &i64| Share { value: scalar_from_i64(7 + error), blinding: 9u8.into() };
    let commitments = &Commitments::decode(&[share(&0).commitment().into()]).unwrap();
    for errors in plots(70) {
        let shares: Vec<_> = errors.iter().map(share).collect();
        let items: Vec<_> = shares.iter().map(|share| Item { share, commitments }).collect();
        assert_eq!(check::shares(Operator(3), &items, &mut rng(1)), honest(&errors));
    }
}

#[test]
fn planned_errors_in_many_sums_never_cancel_out() {
    let share = |error: &i64| Share { value: scalar_from_i64(7 + error), blinding: 9u8.into() };
    let sum = Commitments::decode(&[share(&-5).commitment().into()]).unwrap().plus(5);
    for errors in plots(70).chain([vec![0; 70], Vec::new()]) {
        let (shares, sums) = (Vec::from_iter(errors.iter().map(share)), vec![sum.clone(); errors.len()]);
        let is_honest = !honest(&errors).contains(&false);
        assert_eq!(sums::all_fit(Operator(3), &shares, &sums, &mut rng(1)), is_honest);
        let two = [(Operator(2), vec![share(&0); errors.len()]), (Operator(3), shares.clone())];
        assert_eq!(sums::open_all(&two, &sums, &mut rng(1)), is_honest.then_some(shares));
    }
    assert!(!sums::all_fit(Operator(3), &[share(&0), share(&0)], &[sum], &mut rng(1)));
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
