//! Intervals that cannot close by themselves. Of the four operators, the fourth never starts.

use crate::deployment::{Deployment, METERS, eventually, own_keys, reports, row};
use gridsum_client::{SendOptions, Uploader};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::status::{Phase, Status};
use std::time::Duration;

const PRESENT: [usize; 3] = [1, 2, 3];

#[test]
fn totals_resume_after_one_operator_is_gone_and_another_has_lost_a_report_with_its_disk() {
    let mut it = with_saved_readings();
    // Operator 1 passes a last report while nobody can fetch it.
    [2, 3].into_iter().for_each(|operator| it.kill_node((operator, 0)));
    let (committee, meter) = (it.committee("epoch0"), tokio::runtime::Runtime::new().unwrap());
    let report = reports(&committee, 0, own_keys([METERS])).remove(0);
    meter.spawn(async move {
        Uploader::new(committee, crate::deployment::uploading())
            .unwrap()
            .deliver(report, SendOptions::default())
            .await
    });
    eventually("the report", || events(&it, 1, "admitted") == METERS);
    drop(meter);
    std::thread::sleep(Duration::from_secs(1));

    // The others are to hear of the pass and never get the report, so the report log goes before the rest of the disk.
    it.kill_node((1, 0));
    std::fs::remove_dir_all(it.path("op1/data/store/spool-0")).unwrap();
    PRESENT.into_iter().for_each(|operator| it.start_node((operator, 0)));
    eventually("the pass to be heard", || PRESENT.iter().all(|&op| phase(&it, op) > Some(Phase::Recovering)));
    it.kill_node((1, 0));
    std::fs::remove_dir_all(it.path("op1/data")).unwrap();
    it.start_node((1, 0));
    // The interval needs operator 1, which sits it out until it is told to rejoin.
    eventually("it to sit out", || status(&it, 1).is_some_and(|status| status.sitting_out.contains(&0)));
    // On a slow machine it sits out later intervals too, and one command covers them all.
    it.run(0, "rejoin --config op1/node.toml --interval 0 --accept-risk");
    eventually("it to rejoin", || status(&it, 1).is_some_and(|status| status.sitting_out.is_empty()));

    assert_counts_the_saved_readings(&it);
    assert_eq!(events(&it, 1, "declared_lost"), 1);
    it.ceremony("epoch1", &[1, 2, 3, 5], 1, "--after epoch0");
    it.start_node((5, 0));
    let first = it.handover("epoch1");
    it.publication(first).verify(&it.committee("epoch1")).unwrap();
}

#[test]
fn only_its_own_operator_can_force_a_nodes_seal_and_only_when_that_can_help() {
    let mut it = with_saved_readings();
    let force = |it: &Deployment, code, (key, node), options: &str| {
        let admin = admin_address(it, node);
        it.run(code, &format!("force-seal --config op{key}/node.toml --admin {admin} {options}"))
    };
    let go = "--interval 0 --accept-risk";
    assert!(force(&it, 3, (1, 1), go).contains("still taking or checking reports"));
    it.kill_node((3, 0));
    eventually("the stall", || [1, 2].iter().all(|&operator| phase(&it, operator) == Some(Phase::Settling)));

    assert!(force(&it, 1, (1, 1), "--interval 0").contains("not yet saved may be left out"));
    assert!(force(&it, 3, (2, 1), go).contains("not signed with this worker's key"));
    assert!(force(&it, 3, (1, 1), "--interval 900 --accept-risk").contains("not taking part"));
    assert_eq!(
        it.ask((1, 0), "/intervals/0/force-seal", Some(vec![0; 64])).map(|(status, _)| status / 100),
        Some(4)
    );
    assert_eq!(phase(&it, 1), Some(Phase::Settling));

    force(&it, 0, (1, 1), go);
    assert_eq!([1, 2].map(|operator| phase(&it, operator)), [Some(Phase::Sealed), Some(Phase::Settling)]);
    it.start_node((3, 0));
    assert_counts_the_saved_readings(&it);
    eventually("the totals", || {
        it.ask((1, 0), "/v1/intervals/0", None).is_some_and(|(status, _)| status == 200)
    });
    assert!(force(&it, 3, (1, 1), go).contains("already published"));
}

/// Every meter but the last has its reading for interval 0 saved, and the cutoff is some seconds away.
fn with_saved_readings() -> Deployment {
    let meters = (1..=METERS).map(|meter| row(meter, "Harbour", meter)).collect();
    let mut it = Deployment::found(&[1, 2, 3, 4], meters, "--interval 4s --cutoff 12s --notice 5");
    // The first interval opens a second or two after the ceremony has begun.
    PRESENT.into_iter().for_each(|operator| it.begin_record(operator));
    PRESENT.into_iter().for_each(|operator| it.start_node((operator, 0)));
    eventually("the nodes", || PRESENT.iter().all(|&operator| it.is_ready((operator, 0))));
    let committee = it.committee("epoch0");
    let deliveries = it.deliver(&committee, reports(&committee, 0, own_keys(1..METERS)));
    assert!(deliveries.iter().all(|delivery| delivery.outcome == Some(Verdict::Saved)));
    it
}

fn assert_counts_the_saved_readings(it: &Deployment) {
    let totals = it.publication(0);
    let district = &totals.districts()[0];
    assert_eq!((district.counted, district.wh()), (METERS - 1, Some((1..METERS as i64).sum())));
}

/// Where a node stands in interval 0.
fn phase(it: &Deployment, operator: usize) -> Option<Phase> {
    Some(status(it, operator)?.intervals.iter().find(|open| open.interval == 0)?.phase)
}

/// It is asked of the node itself, since the mirror's copy is up to a quarter of a second old.
fn status(it: &Deployment, operator: usize) -> Option<Status> {
    it.ask((operator, 0), "/healthz", None)?;
    let client = gridsum_client::access::Access::default().client().unwrap().build().unwrap();
    let request = client.get(format!("http://{}/v1/status", admin_address(it, operator)));
    serde_json::from_str(&it.runtime.block_on(async { request.send().await?.text().await }).ok()?).ok()
}

/// How often a node's rounds have counted this event since it started.
fn events(it: &Deployment, operator: usize, event: &str) -> u64 {
    metric(it, operator, &format!("gridsum_round_events_total{{event=\"{event}\"}}"))
}

pub fn metric(it: &Deployment, operator: usize, series: &str) -> u64 {
    let client = gridsum_client::access::Access::default().client().unwrap().build().unwrap();
    let request = client.get(format!("http://{}/metrics", admin_address(it, operator)));
    let metrics = it.runtime.block_on(async { request.send().await?.text().await }).unwrap();
    let series = format!("{series} ");
    metrics.lines().find_map(|line| line.strip_prefix(&series)).unwrap().parse().unwrap()
}

/// The nodes share a machine, so most are not at the default port. Each start logs its address.
fn admin_address(it: &Deployment, operator: usize) -> String {
    let log = std::fs::read_to_string(it.path(&format!("logs/{operator}"))).unwrap();
    let line = log.lines().rfind(|line| line.contains("listening")).unwrap();
    let address = line.rsplit_once("http://").unwrap().1;
    address.chars().take_while(|it| it.is_ascii_digit() || ".:".contains(*it)).collect()
}
