//! New keys and another class, while the rows that they replace still count.

use crate::deployment::{Deployment, METERS, eventually, own_keys, reports, row, uploading};
use gridsum_client::uploader::{SendOptions, Uploader};
use gridsum_protocol::answer::{Notice, Verdict};
use std::time::Duration;

#[test]
fn former_keys_and_classes_count_in_exact_totals_that_pass_the_audit_until_the_operators_end_that() {
    let mut it = Deployment::start();
    it.write(
        "enrol.csv",
        [row(1, "Harbour", 101), row(2, "Harbour", 102), "3,,industrial\n".into()].concat(),
    );
    let (from, committee) = (it.amend("roster change --enrol enrol.csv"), it.committee("epoch0"));
    assert_eq!(it.history()[0]["overlaps"], true);
    // A node that starts finds the former rows by itself.
    it.kill_node((1, 0));
    it.start_node((1, 0));

    // Only meter 1 has been switched over.
    let meters = [(1, 101)].into_iter().chain(own_keys(2..=METERS));
    let deliveries = it.deliver(&committee, reports(&committee, from, meters));
    assert!(deliveries.iter().all(|delivery| delivery.outcome == Some(Verdict::Saved)));
    assert_eq!(it.publication(from).districts()[0].wh(), Some((1..=METERS as i64).sum()));
    it.run(0, &format!("export --interval {from} --out overlap.bundle"));
    it.run(0, "audit --bundle overlap.bundle");

    eventually("the end of the overlap", || it.history().len() == 2);
    let end = it.history()[1]["holds_from"].as_u64().unwrap();
    assert!(
        end >= from + committee.terms().notice_intervals,
        "the overlap of {from} to {end} is under a notice"
    );
    let end = end.max(it.next_interval());
    let deliveries = it.deliver(&committee, reports(&committee, end, own_keys(2..=3)));
    let refusals = deliveries.iter().map(|it| it.notices.certain_refusal(committee.threshold()));
    assert_eq!(Vec::from_iter(refusals), [Some(Notice::BadTicket), Some(Notice::WrongClass)]);
}

/// Four nodes that sign for new keys by themselves.
fn on_the_utilitys_word(meters: u64, schedule: &str) -> Deployment {
    let meters = (1..=meters).map(|meter| row(meter, "Harbour", meter)).collect();
    let mut it = Deployment::found(&[1, 2, 3, 4], meters, schedule);
    for operator in 1..=4 {
        it.set(operator, "take_utilitys_word = true");
        it.start_node((operator, 0));
    }
    eventually("the nodes", || (1..=4).all(|operator| it.is_ready((operator, 0))));
    it
}

#[test]
fn at_once_ends_the_overlap_of_a_row_that_is_adopted_already_and_no_other_meters() {
    const CHANGE: &str = "roster change --enrol enrol.csv --utility-key utility.key --wait 180";
    let it = on_the_utilitys_word(METERS, "--interval 2s --cutoff 2s --notice 12");
    it.write("enrol.csv", row(1, "Harbour", 101) + &row(2, "Harbour", 102));
    it.run(0, CHANGE);
    it.write("enrol.csv", row(1, "Harbour", 101));
    it.run(0, &format!("{CHANGE} --at-once"));
    assert!(!it.run(0, &format!("{CHANGE} --at-once")).contains("Handed in"), "there is nothing left to end");
    let from = it.history().get(1).expect("nothing has ended the overlap")["holds_from"].as_u64().unwrap();

    let committee = it.committee("epoch0");
    let deliveries = it.deliver(&committee, reports(&committee, from, own_keys(1..=METERS)));
    assert_eq!(deliveries[0].notices.certain_refusal(committee.threshold()), Some(Notice::BadTicket));
    assert!(deliveries[1..].iter().all(|delivery| delivery.outcome == Some(Verdict::Saved)));
    assert_eq!(it.publication(from).districts()[0].wh(), Some((2..=METERS as i64).sum()));
    it.run(0, &format!("export --interval {from} --out overlap.bundle"));
    it.run(0, "audit --bundle overlap.bundle");
}

#[test]
fn a_row_that_waits_keeps_its_own_overlap_or_none_whichever_change_carries_it_on() {
    let it = Deployment::start();
    // A move has no overlap either, and must not pass that on to the row that replaces it.
    it.write("enrol.csv", "1,Hill\n".into());
    it.run(1, "roster change --enrol enrol.csv --utility-key utility.key --wait 180");
    for (meter, option) in [(1, ""), (2, " --at-once"), (3, "")] {
        it.write("enrol.csv", row(meter, "Harbour", 100 + meter));
        it.run(1, &format!("roster change --enrol enrol.csv --utility-key utility.key --wait 180{option}"));
    }
    it.approve_until_adopted(0);
    let said = it.run(0, "history");
    assert!(said.contains("1 meters enrolled, changed or moved, 0 removed\n"), "{said}");
    assert!(said.contains("2 meters enrolled, changed or moved, 0 removed; former keys"), "{said}");
}

#[test]
fn rows_that_wait_past_the_end_of_an_overlap_are_adopted_once_they_are_approved() {
    let mut it = on_the_utilitys_word(METERS, "--interval 1s --cutoff 1s --notice 12");
    it.write("enrol.csv", row(1, "Harbour", 101) + &row(2, "Hill", 2));
    it.run(1, "roster change --enrol enrol.csv --utility-key utility.key --wait 180");
    eventually("the end of the overlap", || it.history().len() == 2);
    (1..=3).for_each(|operator| eventually("an approval", || it.approve(operator)));
    eventually("the rows that waited", || it.history().len() == 3);

    it.kill_node((1, 0));
    it.start_node((1, 0));
    let from = it.history()[2]["holds_from"].as_u64().unwrap();
    assert_eq!(it.publication(from).districts().len(), 2);
    it.run(0, &format!("export --interval {from} --out carried.bundle"));
    it.run(0, "audit --bundle carried.bundle");
    eventually("the node that has read them from its disk", || it.is_ready((1, 0)));
    assert!(!it.run(0, "roster change --enrol enrol.csv --utility-key utility.key").contains("Handed in"));
    assert_eq!(it.history().len(), 3, "they are adopted once");
}

/// The notice is longer than the test, so no turn comes free.
#[test]
fn a_stolen_key_passes_three_routine_changes_and_sync_keeps_the_next_one_that_must_wait() {
    const CHANGE: &str = "roster change --enrol enrol.csv --utility-key utility.key";
    let it = on_the_utilitys_word(100, "--interval 2s --cutoff 2s --notice 400");
    for (meter, option) in [(1, ""), (2, ""), (3, ""), (1, " --at-once")] {
        it.write("enrol.csv", row(meter, "Harbour", 100 + meter));
        it.run(0, &format!("{CHANGE} --wait 180{option}"));
    }
    // A move waits for approval.
    it.write("enrol.csv", row(2, "Hill", 102));
    it.run(1, &format!("{CHANGE} --wait 180 --at-once"));

    let wanted =
        |meter| row(meter, if meter == 2 { "Hill" } else { "Harbour" }, meter + 100 * u64::from(meter <= 3));
    it.write("wanted.csv", (1..=100).map(wanted).collect());
    let said = it.run(1, "roster sync wanted.csv --utility-key utility.key --wait 180");
    assert!(said.contains("Applying for 1 row(s)") && said.contains("1 row(s) wait"), "{said}");
    it.approve_until_adopted(4);
    assert_eq!([2, 4].map(|at| it.history()[at]["overlaps"] == true), [true, false]);
}

/// The stall begins with more changes yet to hold than a node has seats for.
#[test]
fn stolen_keys_wait_for_no_turn_and_a_stall_after_seven_of_them_loses_no_reading() {
    let mut it = on_the_utilitys_word(200, "--interval 2s --cutoff 2s --notice 30");
    for meter in 1..=7 {
        it.write("enrol.csv", row(meter, "Harbour", 200 + meter));
        it.run(0, "roster change --enrol enrol.csv --utility-key utility.key --wait 180 --at-once");
    }
    let [third, last] = [2, 6].map(|at| it.history()[at]["holds_from"].as_u64().unwrap());
    let committee = it.committee("epoch0");
    [3, 4].into_iter().for_each(|operator| it.kill_node((operator, 0)));
    assert!(it.next_interval() < third, "fewer than five changes have yet to hold");

    let meters = (1..=7).map(|meter| (meter, 200 + meter)).chain(own_keys(8..=METERS));
    eventually("the last change to hold", || it.next_interval() > last);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        let uploader = Uploader::new(committee.clone(), uploading()).unwrap();
        let send = |report| uploader.deliver(report, SendOptions::default());
        let all = futures::future::join_all(reports(&committee, last, meters).into_iter().map(send));
        assert!(tokio::time::timeout(Duration::from_secs(5), all).await.is_err(), "there is no stall");
    });
    drop(runtime);
    [3, 4].into_iter().for_each(|operator| it.start_node((operator, 0)));
    assert_eq!(it.publication(last).districts()[0].wh(), Some((1..=METERS as i64).sum()));
}
