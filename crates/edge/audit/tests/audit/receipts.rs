//! Receipts and evidence.

use crate::world::{INTERVAL, SMALL_POOL, World, meter};
use gridsum_audit::{Claims, Finding, Offence};
use gridsum_protocol::Operator;
use gridsum_protocol::answer::{Group, Verdict};
use gridsum_protocol::evidence::{Accusation, Culprit, Evidence};
use gridsum_protocol::receipt::{Placement, Receipt, ReceiptError, SignedVerdict};
use gridsum_protocol::report::Stub;
use gridsum_protocol::totals::Summary;

pub fn receipt(world: &World, stub: &Stub, verdict: Verdict, operators: u8) -> Receipt {
    let (meter, interval, report) = (stub.meter, stub.interval, stub.id());
    let group = Group::new(interval, &[Group::leaf(meter, &report)]);
    let digest = group.digest(&world.committee.fingerprint(), verdict, 1);
    let sign = |operator: Operator| {
        let signature = world.rehearsal.operators[operator.index()].signing.sign(&digest);
        SignedVerdict { operator, verdict, members: 1, signature }
    };
    let verdicts = (1..=operators).map(Operator).map(sign).collect();
    Receipt {
        epoch: 0,
        meter,
        interval,
        report,
        placements: vec![Placement { position: 0, count: 1, path: vec![], verdicts }],
        short: None,
    }
}

/// `operator` signs another root than the published one.
pub fn false_root(world: &World, operator: u8) -> Evidence {
    let signed = world.published.publication.signed.clone();
    let other = Summary { root: Default::default(), ..signed.summary };
    Evidence::FalseRoot(Box::new((other, world.endorse(operator, &other), signed)))
}

/// Blames `operator` for a signature that another made.
pub fn slander(world: &World, operator: u8) -> Evidence {
    let Evidence::FalseRoot(mut proof) = false_root(world, operator % 7 + 1) else { unreachable!() };
    proof.1.operator = Operator(operator);
    Evidence::FalseRoot(proof)
}

#[test]
fn receipts_that_agree_with_the_list_pass() {
    let world = World::new(SMALL_POOL);
    let (saved, late) = (meter(0, 1), meter(0, 60));
    let mut claims = Claims::default();
    claims.receipts.push(receipt(&world, &world.stubs[&saved], Verdict::Saved, 5));
    claims.receipts.push(receipt(&world, &world.report(late, |_| {}), Verdict::Late, 3));
    claims.receipts.push(receipt(
        &world,
        &world.report(saved, |stub| stub.hidden.0[0] ^= 1),
        Verdict::Conflict,
        3,
    ));
    let conclusion = world.audit_with(claims).conclude();
    assert_eq!(conclusion.findings, []);
    assert_eq!(
        Vec::from_iter(conclusion.receipts.iter().map(|it| (it.meter, it.verdict))),
        [(saved, Verdict::Saved), (late, Verdict::Late), (saved, Verdict::Conflict)]
    );
}

#[test]
fn each_wrong_receipt_is_named() {
    let world = World::new(SMALL_POOL);
    let (listed, silent) = (meter(0, 1), meter(0, 60));
    let mut claims = Claims::default();
    claims.receipts.push(receipt(&world, &world.report(silent, |_| {}), Verdict::Saved, 5));
    claims.receipts.push(receipt(
        &world,
        &world.report(listed, |stub| stub.hidden.0[0] ^= 1),
        Verdict::Saved,
        5,
    ));
    claims.receipts.push(receipt(&world, &world.stubs[&listed], Verdict::Late, 3));
    claims.receipts.push(receipt(&world, &world.stubs[&listed], Verdict::Saved, 4));
    claims.receipts.push(receipt(&world, &world.report(listed, |stub| stub.interval = 9), Verdict::Saved, 5));
    let expected = [
        Finding::SavedNotListed { meter: silent },
        Finding::SavedNotListed { meter: listed },
        Finding::RejectedListed { meter: listed, verdict: Verdict::Late },
        Finding::Receipt { meter: listed, error: ReceiptError::TooFew },
        Finding::ReceiptInterval { meter: listed, interval: 9 },
    ];
    assert_eq!(world.audit_with(claims).conclude().findings, expected);
}

#[test]
fn evidence_names_its_culprit_and_the_totals_still_pass() {
    let (world, cheat) = (World::new(SMALL_POOL), meter(1, 2));
    let readings = [world.stubs[&cheat], world.report(cheat, |stub| stub.hidden.0[0] ^= 1)];
    let mut claims = Claims::default();
    claims.evidence.push(false_root(&world, 6));
    claims.evidence.push(Evidence::TwoReadings(Box::new(readings)));
    let conclusion = world.audit_with(claims).conclude();
    assert!(conclusion.passed());
    let offence = |culprit, kind| Offence { culprit, interval: INTERVAL, kind };
    let expected = [
        offence(Culprit::Operator(Operator(6)), "false_root"),
        offence(Culprit::Meter(cheat), "two_readings"),
    ];
    assert_eq!(conclusion.offences, expected);
}

#[test]
fn slander_names_nobody() {
    let world = World::new(SMALL_POOL);
    let mut claims = Claims::default();
    claims.evidence.push(slander(&world, 2));
    let conclusion = world.audit_with(claims).conclude();
    assert_eq!(conclusion.offences, []);
    assert_eq!(
        conclusion.findings,
        [Finding::FalseAccusation { kind: "false_root", accused: Culprit::Operator(Operator(2)) }]
    );
}

#[test]
fn true_proof_under_a_false_label_is_unreadable() {
    let json = serde_json::to_string(&Accusation(false_root(&World::new(&[]), 6))).unwrap();
    assert!(serde_json::from_str::<Accusation>(&json).is_ok());
    assert!(serde_json::from_str::<Accusation>(&json.replace("operator 6", "operator 1")).is_err());
}
