//! Reading and auditing over HTTP while operators are down or lie.

use crate::bundle;
use crate::server::Conduct::{
    self, Crowded, Dawdling, Flooding, Hanging, Honest, Lacking, Lagging, Stale, Tampering,
};
use crate::server::serve;
use crate::world::{INTERVAL, LARGE_POOL, World, in_district, meter};
use gridsum_audit::online::{self, FetchError};
use gridsum_audit::{Claims, Finding, Flaw};
use gridsum_client::reader::{Failure, NoTotals, ReadError, Which};
use gridsum_protocol::Operator;
use gridsum_protocol::evidence::Culprit;
use std::time::Duration;
use tokio::runtime::Runtime;

const WHICH: Which = Which::Interval(INTERVAL);
const NOW: Duration = Duration::ZERO;

fn is_wrong<T>(read: Result<T, ReadError>) -> bool {
    matches!(read, Err(ReadError { failure: Failure::Wrong(_), .. }))
}

#[tokio::test]
async fn no_changed_or_endless_answer_is_believed() {
    let (world, reader) =
        serve(World::new(LARGE_POOL), [Tampering, Flooding, Honest, Honest, Honest, Honest, Honest]).await;
    let publication = &world.published.publication;
    for (operator, lies) in [(1, true), (2, true), (3, false)] {
        let source = reader.source(Operator(operator), 1);
        assert_eq!(is_wrong(source.publication(WHICH, NOW).await), lies);
        assert_eq!(is_wrong(source.total(WHICH, Some("D0")).await), lies);
        assert_eq!(is_wrong(source.list(publication).await), lies);
        assert_eq!(is_wrong(source.page(INTERVAL, &publication.statements[0], 0).await), lies);
        assert_eq!(
            is_wrong(source.roster_file(publication.signed.summary.roster, 164, tempfile::tempfile()).await),
            lies
        );
    }
}

#[tokio::test]
async fn one_honest_operator_is_enough_to_read() {
    let conduct = [Hanging, Tampering, Stale, Honest, Flooding, Lacking, Hanging];
    let (world, reader) = serve(World::new(LARGE_POOL), conduct).await;
    let publication = &world.published.publication;
    assert_eq!(&reader.publication(WHICH, NOW).await.unwrap(), publication);
    assert_eq!(reader.total(WHICH, None).await.ok(), publication.total(4));
    let page = reader.page(INTERVAL, &publication.statements[1], 1, 0).await.unwrap();
    assert_eq!(page.entries, world.published.lists[1][1]);
}

#[tokio::test]
async fn old_totals_do_not_pass_for_the_ones_asked_for_or_the_latest() {
    let (_, reader) = serve(World::new(&[50]), [Stale, Stale, Stale, Stale, Honest, Honest, Honest]).await;
    let is_wrong = |error| matches!(error, NoTotals::Unanswered(errors) if errors.is_wrong());
    assert!(is_wrong(reader.only(Operator(1)).publication(WHICH, NOW).await.unwrap_err()));
    assert!(is_wrong(reader.only(Operator(1)).total(WHICH, None).await.unwrap_err()));
    assert_eq!(reader.publication(Which::Latest, NOW).await.unwrap().interval(), INTERVAL);
}

#[tokio::test]
async fn a_list_is_awaited_from_workers_that_are_a_moment_behind_the_totals() {
    let (world, reader) = serve(World::new(&[50]), [Lagging; 7]).await;
    assert_eq!(reader.list(&world.published.publication, 1).await.unwrap(), world.published.lists[1]);
}

#[test]
fn audit_and_export_go_round_liars() {
    let runtime = Runtime::new().unwrap();
    let conduct = [Tampering, Tampering, Flooding, Honest, Lacking, Tampering, Tampering];
    let (world, reader) = runtime.block_on(serve(World::new(LARGE_POOL), conduct));
    let mut file = Vec::new();
    let fetched = online::audit(
        runtime.handle(),
        &reader,
        &world.published.publication,
        Claims::default(),
        Some(&mut file),
    )
    .unwrap();
    assert!(fetched.complaints.iter().any(|error| error.operator == Operator(1)));
    assert!(fetched.complaints.iter().all(|error| error.operator != Operator(4)));

    for audit in [fetched.audit, bundle::read(&world.committee, &file[..]).unwrap()] {
        let conclusion = audit.conclude();
        assert_eq!((&conclusion.findings[..], conclusion.reports), (&[][..], 160));
        let culprits: Vec<_> = conclusion.offences.iter().map(|offence| offence.culprit).collect();
        assert_eq!(culprits, [Culprit::Operator(Operator(7))]);
    }
}

#[test]
fn missing_report_is_a_finding_only_if_more_than_two_operators_leave_it_out() {
    let runtime = Runtime::new().unwrap();
    let audit = |conduct: [Conduct; 7]| {
        let mut world = World::new(&[50]);
        world.stubs.remove(&meter(0, 1));
        let (world, reader) = runtime.block_on(serve(world, conduct));
        online::audit(runtime.handle(), &reader, &world.published.publication, Claims::default(), None)
    };
    let two = audit([Honest, Honest, Lacking, Lacking, Lacking, Lacking, Lacking]);
    assert!(matches!(two, Err(FetchError::Unanswered("reports", _))));
    let three = audit([Honest, Honest, Honest, Lacking, Lacking, Lacking, Lacking]).unwrap().audit.conclude();
    assert_eq!(three.findings, [in_district(0, Flaw::Unshown { count: 1, meter: meter(0, 1) })]);
}

#[test]
fn a_roster_that_no_amendment_made_is_a_finding() {
    let (runtime, mut world, mut file) = (Runtime::new().unwrap(), World::new(&[50]), Vec::new());
    world.put_in_roster(|districts| _ = districts[0].meters.pop());
    let (world, reader) = runtime.block_on(serve(world, [Honest; 7]));
    let fetched = online::audit(
        runtime.handle(),
        &reader,
        &world.published.publication,
        Claims::default(),
        Some(&mut file),
    )
    .unwrap();
    for audit in [fetched.audit, bundle::read(&world.committee, &file[..]).unwrap()] {
        let (signed, given) = (world.published.roster.digest(), world.first_roster.digest());
        assert_eq!(audit.conclude().findings, [Finding::OtherRoster { signed, given }]);
    }
}

fn findings_after_cuts(cuts: u8) -> Option<Vec<Finding>> {
    let runtime = Runtime::new().unwrap();
    let conduct = [Crowded(cuts), Lacking, Lacking, Lacking, Lacking, Lacking, Lacking];
    let (world, reader) = runtime.block_on(serve(World::new(&[50]), conduct));
    let fetched =
        online::audit(runtime.handle(), &reader, &world.published.publication, Claims::default(), None);
    Some(fetched.ok()?.audit.conclude().findings)
}

#[test]
fn an_audit_asks_again_where_a_crowded_mirror_has_cut_it_off() {
    assert_eq!(findings_after_cuts(1).unwrap(), []);
}

#[test]
fn an_audit_outlasts_a_mirror_that_cuts_each_download_four_times() {
    assert_eq!(findings_after_cuts(4).unwrap(), []);
}

#[test]
fn slow_operator_gets_its_time_when_nobody_is_faster() {
    let runtime = Runtime::new().unwrap();
    let conduct = [Dawdling, Tampering, Lacking, Lacking, Lacking, Lacking, Lacking];
    let (world, reader) = runtime.block_on(serve(World::new(&[50]), conduct));
    let fetched =
        online::audit(runtime.handle(), &reader, &world.published.publication, Claims::default(), None)
            .unwrap();
    assert_eq!(fetched.audit.conclude().findings, []);
}

#[tokio::test]
async fn a_roster_that_is_said_to_be_too_long_is_refused_unread() {
    let (_, reader) = serve(World::new(&[50]), [Conduct::Boasting; 7]).await;
    let error = reader.first_roster().await.unwrap_err().to_string();
    assert!(error.contains("longer than any right one"), "{error}");
}
