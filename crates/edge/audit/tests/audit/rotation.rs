//! Audits after a rotation: an export while liars deny its adoption, and evidence that was saved before it.

use crate::world::{World, class, meter, secret};
use axum::extract::Path;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Json, Router, routing::get};
use gridsum_audit::bundle::{self, BundleError};
use gridsum_audit::{Claims, Conclusion, online};
use gridsum_client::access::Access;
use gridsum_client::reader::Reader;
use gridsum_fixtures::played::Signers;
use gridsum_meter::{Dealer, Recipient};
use gridsum_protocol::amendment::Amendment;
use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::history::History;
use gridsum_protocol::keys::Endorsement;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::totals::{SignedSummary, Summary};
use gridsum_protocol::{Operator, Threshold, wire};
use std::io::Cursor;
use std::sync::Arc;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

#[test]
fn a_bundle_from_after_a_rotation_passes_with_the_first_committee_file() {
    assert_eq!(export_and_audit_again(false), Some(Vec::new()));
}

/// An export may fail. But once it has passed, the nodes prune the reports, and its bundle is all that there is.
#[test]
fn an_export_that_passes_beside_two_liars_and_a_jam_leaves_a_bundle_that_passes() {
    assert_eq!(export_and_audit_again(true).unwrap_or_default(), Vec::<String>::new());
}

/// What an audit of the bundle finds, if the export passed. Operators 6 and 7 lie if the rest are jammed.
fn export_and_audit_again(is_jammed: bool) -> Option<Vec<String>> {
    let (runtime, mut world) = (Runtime::new().unwrap(), World::new(&[0]));
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    let (_, history) = rotate(&mut world, |operator| format!("http://{address}/{operator}"));
    let (first, adoption) = (history.committee_chain().trusted().clone(), history.adoptions()[0].clone());

    let (roster, adoption) = (world.first_roster.encode(), wire::encode_versioned(&*adoption));
    let answer = async move |Path((operator, path)): Path<(u8, String)>| match &*path {
        _ if is_jammed && operator <= 5 => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        "adoptions/0" if !is_jammed => adoption.into_response(),
        "evidence" => Json([(); 0]).into_response(),
        path if path.starts_with("rosters/") => roster.into_response(),
        path if path.ends_with("/entries") => StatusCode::OK.into_response(),
        _ => crate::DENIAL.into_response(),
    };
    runtime.spawn(
        axum::serve(listener, Router::new().route("/{operator}/v1/{*path}", get(answer))).into_future(),
    );

    // The reader has followed the handover, and has the totals.
    let reader = Reader::new(first.clone(), &Access::default()).unwrap();
    let (reader, mut file) = (reader.with_committee_chain(history.committee_chain().clone()), Vec::new());
    let publication = &world.published.publication;
    let fetched = online::audit(runtime.handle(), &reader, publication, Claims::default(), Some(&mut file));
    assert!(fetched.ok()?.audit.conclude().passed());

    let again = bundle::audit(&first, Cursor::new(&file), Claims::default()).unwrap().conclude();
    Some(again.findings.iter().map(ToString::to_string).collect())
}

/// Makes the world's totals those of epoch 1, which interval 0 adopted. Returns epoch 0 and the history.
fn rotate(world: &mut World, url: impl Fn(Operator) -> String + Copy) -> (Rehearsal, History) {
    let roster = world.first_roster.digest();
    let addresses = |operator, _| (String::new(), url(operator));
    let [mut old, mut new] =
        [(); 2].map(|()| Rehearsal::new(Threshold::new(7).unwrap(), 2, roster, addresses, &mut rand::rng()));
    old.terms.notice_intervals = 1;
    let first = Arc::new(old.sign().unwrap());
    (new.terms.epoch, new.terms.previous, new.terms.notice_intervals) = (1, first.fingerprint(), 1);
    (world.committee, world.rehearsal) = (new.sign().unwrap(), new);
    world.published.publication.signed.summary.epoch = 1;
    world.sign();

    let mut history = History::new(first.clone());
    let amendment = Amendment::handing_over(history.next_place(), world.committee.file().clone());
    history.extend(Signers { of: &old, count: 5, roster }.adopt(0, amendment).into()).unwrap();
    (old, history)
}

/// Audits interval 3, after a rotation, with evidence that is made from the first committee and its adoption's summary.
fn audit_with(evidence: impl Fn(&Rehearsal, SignedSummary) -> Evidence) -> Result<Conclusion, BundleError> {
    let mut world = World::new(&[0]);
    let (old, history) = rotate(&mut world, |_| String::new());
    let (mut bytes, roster) = (Vec::new(), Cursor::new(world.first_roster.encode()));
    let mut writer = bundle::Writer::new(&mut bytes, &history, roster, &world.published.publication).unwrap();
    for list in &world.published.lists {
        writer.begin_slice(list).and_then(|()| writer.end_slice(&[])).unwrap();
    }
    let claims =
        Claims { evidence: vec![evidence(&old, history.adoptions()[0].proof.clone())], receipts: vec![] };
    Ok(bundle::audit(history.committee_chain().trusted(), Cursor::new(&bytes), claims)?.conclude())
}

/// Operator 6 is said to have signed a rival of the summary, and the signature is this operator's.
fn false_root(old: &Rehearsal, signed: SignedSummary, signer: Operator) -> Evidence {
    let rival = Summary { statements: 1, ..signed.summary };
    let signature = old.operators[signer.index()].signing.sign(&rival.digest());
    Evidence::FalseRoot(Box::new((rival, Endorsement { operator: Operator(6), signature }, signed)))
}

#[test]
fn evidence_from_the_epoch_before_is_judged_by_that_epochs_keys() {
    let true_one = audit_with(|old, signed| false_root(old, signed, Operator(6))).unwrap();
    assert_eq!((true_one.findings, true_one.offences[0].culprit), (vec![], Culprit::Operator(Operator(6))));
    let false_one = audit_with(|old, signed| false_root(old, signed, Operator(5))).unwrap();
    assert!(!false_one.passed() && false_one.offences.is_empty());
}

#[test]
fn evidence_against_a_meter_is_judged_by_its_own_epoch_and_roster() {
    let two_readings = |old: &Rehearsal, _| {
        let cheat = meter(0, 0);
        let dealer = Dealer::new(cheat, class(cheat), secret(cheat), &Recipient::new(&old.terms).unwrap());
        Evidence::TwoReadings(Box::new([7, 8].map(|wh| dealer.report(0, wh).unwrap().stub())))
    };
    let conclusion = audit_with(two_readings).unwrap();
    assert_eq!((conclusion.findings, conclusion.offences[0].culprit), (vec![], Culprit::Meter(meter(0, 0))));
}

/// The keys may have changed again since the bundle was made.
#[test]
fn evidence_from_a_later_interval_that_does_not_hold_is_not_called_false() {
    let later = |old: &Rehearsal, mut signed: SignedSummary| {
        signed.summary.interval = 1000;
        false_root(old, signed, Operator(6))
    };
    assert!(audit_with(later).unwrap_err().to_string().contains("cannot be judged"));
}
