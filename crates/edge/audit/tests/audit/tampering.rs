//! Each kind of tampering is named exactly, also when a whole quorum has signed it.

use crate::world::{INTERVAL, LARGE_POOL, SMALL_POOL, TOO_FEW, World, in_district, in_system, meter};
use gridsum_audit::{Audit, Claims, Finding, Flaw, Subject};
use gridsum_crypto::Point;
use gridsum_protocol::list::Listed;
use gridsum_protocol::roster::Class;
use gridsum_protocol::roster::Enrolment;
use gridsum_protocol::totals::{Outcome, Refusal, TotalsError};

const SYSTEM: usize = 4;

fn add_one_wh(world: &mut World, position: usize) -> i64 {
    let Outcome::Published { wh, .. } = &mut world.statement(position).outcome else { unreachable!() };
    *wh += 1;
    *wh
}

#[test]
fn honest_intervals_pass() {
    for sizes in [SMALL_POOL, LARGE_POOL, &[0, 49], &[25, 25], &[600], &[]] {
        let conclusion = World::new(sizes).audit().conclude();
        assert_eq!(conclusion.findings, [], "{sizes:?}");
        assert_eq!(conclusion.reports, sizes.iter().sum::<u64>());
    }
}

#[test]
fn four_signatures() {
    let mut world = World::new(SMALL_POOL);
    world.published.publication.signed.signatures.pop();
    assert_eq!(
        world.findings(),
        [Finding::Unsigned(TotalsError::Signatures { valid: 4, given: 4, needed: 5 })]
    );
}

#[test]
fn total_changed_after_signing() {
    let mut world = World::new(SMALL_POOL);
    let wh = add_one_wh(&mut world, 1);
    assert_eq!(
        world.findings(),
        [Finding::Unsigned(TotalsError::NotCovered), in_district(1, Flaw::Sum { wh })]
    );
}

#[test]
fn district_total_off_by_one() {
    let mut world = World::new(SMALL_POOL);
    let wh = add_one_wh(&mut world, 0);
    assert_eq!(world.signed_findings(), [in_district(0, Flaw::Sum { wh })]);
}

#[test]
fn system_total_off_by_one() {
    let mut world = World::new(SMALL_POOL);
    let stated = add_one_wh(&mut world, SYSTEM);
    assert_eq!(world.signed_findings(), [in_system(Flaw::Districts { stated, actual: (stated - 1).into() })]);

    let mut world = World::new(LARGE_POOL);
    let wh = add_one_wh(&mut world, SYSTEM);
    assert_eq!(world.signed_findings(), [in_system(Flaw::Sum { wh })]);
}

#[test]
fn pool_of_49_hidden_in_the_system_total() {
    let mut world = World::new(SMALL_POOL);
    world.statement(SYSTEM).outcome = world.open(0..4);
    assert_eq!(world.signed_findings(), [in_system(Flaw::PoolOpened)]);
}

#[test]
fn pool_of_50_left_out() {
    let mut world = World::new(LARGE_POOL);
    world.statement(SYSTEM).outcome = world.open(0..2);
    assert_eq!(world.signed_findings(), [in_system(Flaw::PoolLeftOut)]);
}

#[test]
fn small_district_opened() {
    let mut world = World::new(SMALL_POOL);
    world.statement(2).outcome = world.open([2]);
    assert_eq!(world.signed_findings(), [in_district(2, Flaw::MustRefuse(Refusal::TooFewMeters))]);
}

#[test]
fn district_under_the_committees_coverage_opened() {
    let mut world = World::new(&[120, 50]);
    world.rehearsal.terms.coverage_min_percent = 99;
    world.committee = world.rehearsal.sign().unwrap();
    assert!(world.signed_findings().contains(&in_district(1, Flaw::MustRefuse(Refusal::LowCoverage))));
}

#[test]
fn dark_district_hidden_in_the_system_total() {
    let mut world = World::new(&[49, 1]);
    world.put_in_roster(|districts| {
        let row = districts[1].meters[0];
        districts[1].meters.extend((2..5000).map(|index| Enrolment { meter: meter(1, index), ..row }));
    });
    let findings = world.signed_findings();
    assert!(findings.contains(&in_district(1, Flaw::Enrolled { stated: 2, actual: 5000 })));
    assert!(findings.contains(&in_system(Flaw::MustRefuse(Refusal::LowCoverage))));
}

#[test]
fn large_enough_district_or_system_refused() {
    let mut world = World::new(SMALL_POOL);
    world.statement(1).outcome = TOO_FEW;
    world.statement(SYSTEM).outcome = TOO_FEW;
    assert_eq!(world.signed_findings(), [in_district(1, Flaw::MustPublish), in_system(Flaw::MustPublish)]);
}

#[test]
fn refused_for_the_wrong_reason() {
    let mut world = World::new(SMALL_POOL);
    let (stated, actual) = (Refusal::LowCoverage, Refusal::TooFewMeters);
    world.statement(2).outcome = Outcome::Refused { reason: stated };
    assert_eq!(world.signed_findings(), [in_district(2, Flaw::Reason { stated, actual })]);
}

#[test]
fn a_district_may_be_refused_for_disowned_meters_and_is_then_in_no_total() {
    let disowned = Outcome::Refused { reason: Refusal::Disowned };
    let mut world = World::new(&[60, 8, 22, 20]);
    world.statement(1).outcome = disowned;
    assert!(!world.signed_findings().is_empty(), "the pool has too few without it");
    let outcome = world.open([0]);
    (world.statement(SYSTEM).outcome, world.statement(SYSTEM).counted) = (outcome, 60);
    assert_eq!(world.signed_findings(), []);

    world.statement(0).outcome = disowned;
    assert!(!world.signed_findings().is_empty(), "the system has no total without it");
    let refused = Outcome::Refused { reason: Refusal::LowCoverage };
    (world.statement(SYSTEM).outcome, world.statement(SYSTEM).counted) = (refused, 0);
    assert_eq!(world.signed_findings(), []);
}

#[test]
fn false_counts() {
    let mut world = World::new(SMALL_POOL);
    world.statement(0).enrolled = 60;
    world.statement(2).counted = 50;
    world.statement(SYSTEM).counted = 159;
    let expected = [
        in_district(0, Flaw::Enrolled { stated: 60, actual: 61 }),
        in_district(2, Flaw::Counted { stated: 50, actual: 20 }),
        in_system(Flaw::Counted { stated: 159, actual: 110 }),
    ];
    assert_eq!(world.signed_findings(), expected);
}

#[test]
fn district_left_out_or_renamed() {
    let mut world = World::new(SMALL_POOL);
    world.statement(1).district = Some("D0".into());
    assert_eq!(
        world.signed_findings(),
        [Finding::Misplaced { position: 1, expected: Subject::District("D1".into()) }]
    );
    world.published.publication.statements.remove(1);
    assert_eq!(world.signed_findings(), [Finding::StatementCount { stated: 4, actual: 5 }]);
}

#[test]
fn slice_left_out() {
    let mut world = World::new(SMALL_POOL);
    world.statement(2).list.pop();
    world.sign_statements();
    assert!(world.findings().contains(&in_district(2, Flaw::Parts { stated: 1, actual: 2 })));
}

#[test]
fn lists_that_the_systems_statement_stands_for() {
    let findings = |before: fn(&mut World), after: fn(&mut World)| {
        let mut world = World::new(LARGE_POOL);
        before(&mut world);
        world.sign_under_system();
        after(&mut world);
        world.findings()
    };
    assert_eq!(findings(|_| (), |_| ()), []);
    assert!(matches!(
        findings(|it| _ = add_one_wh(it, 0), |_| ())[..],
        [Finding::Statement(_, Flaw::Sum { .. })]
    ));
    let unsigned = [in_system(Flaw::ListRoot { slice: 1 })];
    assert_eq!(findings(|_| (), |it| _ = it.published.lists[1][0].pop()), unsigned);
    let miscount = |it: &mut World| (it.statement(2).counted, it.statement(3).counted) = (21, 29);
    let flaws = [(2, 21, 20), (3, 29, 30)]
        .map(|(at, stated, actual)| in_district(at, Flaw::Counted { stated, actual }));
    assert_eq!(findings(miscount, |_| ()), flaws);
}

#[test]
fn another_roster() {
    let mut world = World::new(SMALL_POOL);
    world.published.roster = World::new(LARGE_POOL).published.roster;
    assert!(matches!(world.findings()[..], [Finding::OtherRoster { .. }]));
}

#[test]
fn list_changed_after_signing() {
    let mut world = World::new(SMALL_POOL);
    world.published.lists[1][0].pop();
    assert_eq!(world.findings(), [in_district(0, Flaw::ListRoot { slice: 1 })]);
}

#[test]
fn list_out_of_order() {
    let mut world = World::new(SMALL_POOL);
    world.published.lists[0][1].swap(3, 4);
    let meter = world.published.lists[0][1][4].meter;
    assert_eq!(world.signed_findings(), [in_district(1, Flaw::Unsorted { slice: 0, meter })]);
}

#[test]
fn meter_listed_twice() {
    let mut world = World::new(SMALL_POOL);
    let list = &mut world.published.lists[0][0];
    list[1] = list[0];
    let meter = list[0].meter;
    assert_eq!(world.signed_findings(), [Finding::ListedTwice { meter }]);
}

#[test]
fn meter_of_another_district_listed() {
    let mut world = World::new(SMALL_POOL);
    let meter = meter(2, 0);
    let report = world.stubs[&meter].id();
    world.list_of(meter, 0)[0] = Listed { meter, report };
    assert_eq!(world.signed_findings(), [in_district(0, Flaw::Stranger { meter })]);
}

#[test]
fn meter_listed_in_another_slice() {
    let mut world = World::new(SMALL_POOL);
    let moved = world.published.lists[0][0].remove(0);
    world.published.lists[1][0].push(moved);
    world.published.lists[1][0].sort_by_key(|listed| listed.meter);
    assert_eq!(world.signed_findings(), [in_district(0, Flaw::OtherSlice { slice: 1, meter: moved.meter })]);
}

#[test]
fn meter_listed_in_its_own_slice_and_in_another() {
    let mut world = World::new(SMALL_POOL);
    let copied = world.published.lists[0][0][0];
    world.published.lists[1][0][0] = copied;
    world.published.lists[1][0].sort_by_key(|listed| listed.meter);
    assert_eq!(world.signed_findings(), [in_district(0, Flaw::OtherSlice { slice: 1, meter: copied.meter })]);
}

#[test]
fn reading_in_the_total_but_not_on_the_list() {
    let mut world = World::new(SMALL_POOL);
    world.published.lists[0][0].pop();
    world.statement(0).counted -= 1;
    world.statement(SYSTEM).counted -= 1;
    let [district, system] =
        [0, SYSTEM].map(|position| Flaw::Sum { wh: world.statement(position).wh().unwrap() });
    assert_eq!(world.signed_findings(), [in_district(0, district), in_system(system)]);
}

#[test]
fn listed_report_that_nobody_can_show() {
    let mut world = World::new(SMALL_POOL);
    world.stubs.remove(&meter(1, 4));
    world.stubs.get_mut(&meter(1, 9)).unwrap().hidden.0[0] ^= 1;
    assert_eq!(world.findings(), [in_district(1, Flaw::Unshown { count: 2, meter: meter(1, 4) })]);
}

#[test]
fn listed_report_that_the_meter_never_signed() {
    let (mut world, meter) = (World::new(SMALL_POOL), meter(0, 5));
    world.substitute(world.report(self::meter(0, 6), |stub| stub.meter = meter));
    assert_eq!(world.signed_findings(), [Finding::Forged { meter }]);
}

#[test]
fn signed_reports_that_must_not_count() {
    let mut world = World::new(SMALL_POOL);
    let [replayed, promoted, garbled] = [4, 3, 1].map(|index| meter(0, index));
    world.substitute(world.report(replayed, |stub| stub.interval -= 1));
    world.substitute(world.report(promoted, |stub| stub.class = Class::Industrial));
    world.substitute(world.report(garbled, |stub| stub.commitment = Point([0xff; 32])));
    let expected = [
        Finding::OtherInterval { meter: replayed, epoch: 0, interval: INTERVAL - 1 },
        Finding::OtherClass { meter: promoted },
        Finding::Commitment { meter: garbled },
    ];
    let findings = world.signed_findings();
    assert!(findings.len() == 3 && expected.iter().all(|finding| findings.contains(finding)), "{findings:?}");
}

#[test]
fn repeated_and_unlisted_reports_are_passed_over() {
    let world = World::new(SMALL_POOL);
    let mut stubs =
        vec![world.report(meter(0, 60), |_| {}), world.report(meter(0, 1), |stub| stub.hidden.0[0] ^= 1)];
    stubs.extend(world.stubs.values().chain(world.stubs.values()).cloned());
    let mut audit = Audit::new(&world.committee, world.published.publication.clone(), Claims::default());
    for (list, slice) in world.published.lists.iter().zip(0..) {
        let mut audit = audit.next_slice(world.roster_of(slice), list.clone());
        assert_eq!(audit.add_stubs(&stubs).len(), list.concat().len());
        assert_eq!(audit.add_stubs(&stubs).len(), 0);
    }
    assert_eq!(audit.conclude().findings, []);
}
