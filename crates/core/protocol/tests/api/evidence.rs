//! Each kind of evidence names its culprit, and none can be built from what an honest party signs.

use crate::totals::statements;
use crate::world::{INTERVAL, World, secret, some_hash};
use gridsum_crypto::schnorr::SigningKey;
use gridsum_crypto::{Point, Scalar};
use gridsum_fixtures::signed_by;
use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::lane::{Batch, Body, Head, Scope};
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::Class;
use gridsum_protocol::sums::{Basis, PartialSums};
use gridsum_protocol::totals::Summary;
use gridsum_protocol::{Operator, wire};

const ACCUSED: Operator = Operator(4);
const FRAMER: Operator = Operator(1);
const GUILTY: Option<Culprit> = Some(Culprit::Operator(ACCUSED));

fn judge(world: &World, evidence: Evidence) -> Option<Culprit> {
    let received: Evidence = wire::decode_versioned(&wire::encode_versioned(&evidence)).unwrap();
    received.verify(&world.committee, Some(&world.roster))
}

#[test]
fn a_fork_is_two_batches_at_one_place() {
    for world in World::each() {
        let (committee, roster) = (world.committee.fingerprint(), world.roster.digest());
        let scope = Scope { committee, roster, interval: INTERVAL, slice: 0 };
        let sign = |scope: Scope, author, previous, body, signer| {
            let (batch, head) = Batch::sign(&scope, author, previous, body, world.key(signer));
            (batch.link(&scope), head)
        };
        let (first, head) = sign(scope, ACCUSED, Head::default(), Body::End, ACCUSED);
        let against = |scope, author, previous, signer| {
            let (second, _) = sign(scope, author, previous, Body::Seal(Vec::new()), signer);
            judge(&world, Evidence::Fork(Box::new([first.clone(), second])))
        };
        let start = Head::default();
        assert_eq!(against(scope, ACCUSED, start, ACCUSED), GUILTY);
        assert_eq!(against(scope, ACCUSED, head, ACCUSED), None);
        assert_eq!(against(scope, ACCUSED, start, FRAMER), None);
        assert_eq!(against(scope, FRAMER, start, FRAMER), None);
        assert_eq!(against(Scope { interval: INTERVAL + 1, ..scope }, ACCUSED, start, ACCUSED), None);
        assert_eq!(against(Scope { slice: 1, ..scope }, ACCUSED, start, ACCUSED), None);
        assert_eq!(judge(&world, Evidence::Fork(Box::new([first.clone(), first]))), None);
    }
}

#[test]
fn bad_sums_do_not_fit_the_basis_that_they_name() {
    for world in World::each() {
        let report = world.report(1, 10);
        let commitments = vec![world.commitments(&report)];
        let basis = Basis { committee: world.committee.fingerprint(), interval: INTERVAL, commitments };
        let accuse = |shown: &Basis, shares, signer| {
            let sums = PartialSums::sign(ACCUSED, basis.digest(), shares, world.key(signer));
            judge(&world, Evidence::BadSums(Box::new((shown.clone(), sums))))
        };
        let good = world.share(ACCUSED, &report);
        let mut bad = good.clone();
        bad.value += Scalar::ONE;
        for shares in [vec![bad.to_bytes()], vec![[[0xff; 32]; 2]], Vec::new()] {
            assert_eq!(accuse(&basis, shares.clone(), ACCUSED), GUILTY);
            assert_eq!(accuse(&basis, shares, FRAMER), None);
        }
        let other = Basis { commitments: vec![world.commitments(&world.report(1, 11))], ..basis };
        assert_eq!(accuse(&basis, vec![good.to_bytes()], ACCUSED), None);
        assert_eq!(accuse(&other, vec![good.to_bytes()], ACCUSED), None);
    }
}

#[test]
fn two_roots_and_a_false_root_are_rivals_for_one_interval() {
    for world in World::each() {
        let published = world.publish(statements(1)).signed;
        let right = published.summary;
        let wrong = Summary { root: some_hash(1), ..right };
        let signed = |operator, summary| (summary, world.endorse(operator, &summary));
        let forged = (wrong, world.endorse(ACCUSED, &right));
        let two = |second| judge(&world, Evidence::TwoRoots(Box::new([signed(ACCUSED, right), second])));
        let false_root =
            |(summary, by), published| judge(&world, Evidence::FalseRoot(Box::new((summary, by, published))));

        assert_eq!(two(signed(ACCUSED, wrong)), GUILTY);
        assert_eq!(two(signed(FRAMER, wrong)), None);
        assert_eq!(false_root(signed(ACCUSED, wrong), published.clone()), GUILTY);
        let next = Summary { interval: INTERVAL + 1, ..wrong };
        let elsewhere = Summary { committee: some_hash(2), ..wrong };
        for innocent in [signed(ACCUSED, right), signed(ACCUSED, next), signed(ACCUSED, elsewhere), forged] {
            assert_eq!(two(innocent), None);
            assert_eq!(false_root(innocent, published.clone()), None);
        }
        // Short of a quorum, the other summary is only the liars' word.
        let mut unpublished = published;
        unpublished.signatures.pop();
        assert_eq!(false_root(signed(ACCUSED, wrong), unpublished), None);
    }
}

/// Trap 9 of `docs/cryptography.md`.
#[test]
fn a_basis_without_the_offsets_would_make_an_honest_operators_sums_evidence_against_it() {
    let world = World::new(7);
    let report = world.report(1, 10);
    let culprits =
        [report.dealing().commitments().iter().copied().map(Point).collect(), world.commitments(&report)]
            .map(|set| {
                let basis = Basis {
                    committee: world.committee.fingerprint(),
                    interval: INTERVAL,
                    commitments: vec![set],
                };
                let shares = vec![world.share(ACCUSED, &report).to_bytes()];
                let sums = PartialSums::sign(ACCUSED, basis.digest(), shares, world.key(ACCUSED));
                judge(&world, Evidence::BadSums(Box::new((basis, sums))))
            });
    assert_eq!(culprits, [GUILTY, None]);
}

#[test]
fn two_readings_are_both_signed_by_the_meter_for_one_interval() {
    for world in World::each() {
        let first = world.report(1, 10);
        let pair = |second: &Report| Evidence::TwoReadings(Box::new([first.stub(), second.stub()]));
        let second = world.report(1, 11);
        assert_eq!(judge(&world, pair(&second)), Some(Culprit::Meter(1)));
        assert_eq!(pair(&second).verify(&world.committee, None), None);

        let retry = world.report(1, 10);
        let next = world.dealer(1, Class::Household).report(INTERVAL + 1, 11).unwrap();
        let reclassed = world.dealer(1, Class::Industrial).report(INTERVAL, 10).unwrap();
        let forged =
            signed_by(&second, &SigningKey::from_seed(secret(3).as_bytes()), &world.committee.keyset())
                .unwrap();
        for innocent in [retry, next, reclassed, forged, world.report(3, 11)] {
            assert_eq!(judge(&world, pair(&innocent)), None);
        }
    }
}
