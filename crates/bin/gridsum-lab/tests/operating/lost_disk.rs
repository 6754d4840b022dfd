//! Nodes that come back with an empty or an old disk.

use crate::anchor::site_with_lasting_anchor;
use crate::site::{Burst, Site, refusal, until};
use crate::support::{copy_whole, gridsum};
use gridsum_client::now_ms;
use gridsum_fixtures::process::expect;
use gridsum_node::Participation;
use gridsum_protocol::Interval;
use gridsum_protocol::status::Status;
use std::fs;

/// Node 1 never hears of the first decision, node 2 is cut off after it, and node 3 lies by forgetting it. With node 0
/// those would be a quorum for a second list.
#[test]
fn a_wiped_node_does_not_help_a_liar_to_open_an_interval_twice() {
    let mut site = Site::running();
    site.nodes[1].kill();
    let burst = site.burst();
    site.assert_served(2, &burst);
    let totals = site.nodes[2].folder.data().join(format!("store/lists/{:016x}", burst.interval));
    until("node 2 has it on disk", || totals.exists().then_some(()));
    site.nodes[2].kill();
    [0, 3].into_iter().for_each(|node| wipe(&mut site, node));
    [0, 3].into_iter().for_each(|node| site.empty_shelf(node));
    // Without its record, an honest node would now wait for node 2. A liar does not.
    site.nodes[3].folder.forget(&site.committee, 0).unwrap();
    [0, 1, 3].into_iter().for_each(|node| site.nodes[node].start());

    let later = site.burst();
    site.assert_served(0, &later);
    for node in [0, 1, 3] {
        let path = format!("http://{}/v1/intervals/{}", site.nodes[node].public.address(), burst.interval);
        assert_eq!(site.get(&Default::default(), &path).unwrap().0, 404, "there is a second total");
    }
    let has_round =
        |node| status(&site, node).unwrap().intervals.iter().any(|it| it.interval == burst.interval);
    assert!(has_round(1) && !has_round(0), "node 1 is to be willing, and node 0 not");

    site.nodes[2].start();
    (0..4).for_each(|node| site.assert_served(node, &burst));
}

#[test]
fn a_node_on_an_old_disk_sits_out_until_its_operator_accepts_the_risk() {
    let mut site = Site::running();
    [1, 2].into_iter().for_each(|node| site.nodes[node].kill());
    let (interval, reports) = site.reports();
    let (data, copy) = (site.nodes[0].folder.data(), site.folder.path().join("copy"));
    let pending = site.send(reports);
    // Two nodes cannot seal, so this copy is from before any vote.
    until("node 0 has a log", || data.join(format!("store/ledger-{interval}")).exists().then_some(()));
    site.nodes[0].kill();
    copy_whole(&data, &copy);
    [0, 2].into_iter().for_each(|node| site.nodes[node].start());
    let burst = Burst::of(interval, &site.outcomes(pending));
    site.assert_served(0, &burst);

    // The others are kept away, so that node 0 cannot simply fetch the totals.
    [0, 2, 3].into_iter().for_each(|node| site.nodes[node].kill());
    site.empty_shelf(0);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&copy, &data).unwrap();
    site.nodes[0].start();
    until("it sits out", || sits_out(&site, interval).then_some(()));
    assert!(site.metric(0, "gridsum_sat_out_intervals") >= Some(1.0));

    let rejoin = |option: &str| {
        let mut command = gridsum(&format!("rejoin --interval {interval} {option} --config"));
        command.arg(site.nodes[0].folder.config());
        command
    };
    assert!(expect(1, &mut rejoin("")).contains("two signed totals"));
    assert!(sits_out(&site, interval));
    expect(0, &mut rejoin("--accept-risk"));
    until("it has a round", || status(&site, 0)?.intervals.into_iter().find(|it| it.interval == interval));
}

/// Node 1 is away throughout, so every interval needs node 0, and too few peers are left to confirm its disk. Its anchor
/// restarts with it, as in a blackout.
#[test]
fn beside_an_absent_operator_a_restart_needs_nobody_and_a_reboot_needs_one_rejoin() {
    let mut site = Site::running();
    [0, 1].into_iter().for_each(|node| site.nodes[node].kill());
    let (interval, reports) = site.reports();
    site.nodes[0].start();
    let burst = Burst::of(interval, &site.outcomes(site.send(reports)));
    site.assert_served(0, &burst);

    site.nodes[0].kill();
    fs::remove_dir_all(site.nodes[0].folder.memory()).unwrap();
    let (interval, reports) = site.reports();
    site.nodes[0].start();
    until("it sits out", || sits_out(&site, interval).then_some(()));
    assert!(site.metric(0, "gridsum_sat_out_intervals") >= Some(1.0));
    let mut rejoin = gridsum(&format!("rejoin --interval {interval} --accept-risk --config"));
    expect(0, rejoin.arg(site.nodes[0].folder.config()));
    let burst = Burst::of(interval, &site.outcomes(site.send(reports)));
    site.assert_served(0, &burst);
    site.wait_ready(0);
}

#[test]
fn beside_an_absent_operator_a_reboot_on_an_intact_disk_needs_nobody() {
    let (mut site, _anchor) = site_with_lasting_anchor();
    [0, 1].into_iter().for_each(|node| site.nodes[node].kill());
    fs::remove_dir_all(site.nodes[0].folder.memory()).unwrap();
    let (interval, _) = site.reports();
    site.nodes[0].start();
    let is_published = until("it sits out, or the totals come", || {
        let status = status(&site, 0)?;
        (status.sitting_out.contains(&interval) || status.next > interval).then_some(status.next > interval)
    });
    assert!(is_published);
}

#[test]
fn beside_an_absent_operator_a_wiped_node_that_has_not_voted_rejoins_without_risk() {
    let (mut site, _anchor) = site_with_lasting_anchor();
    // Two nodes cannot seal, so node 0 does not vote.
    [1, 2].into_iter().for_each(|node| site.nodes[node].kill());
    let (interval, reports) = site.reports();
    let pending = site.send(reports);
    // Until its record has the log, a node has said nothing, and has nothing to sit out.
    let record = Participation::path(&site.nodes[0].folder.path().join("operator.key"), &site.committee, 0);
    until("node 0 has noted a log", || Participation::demands_log(&record, interval).then_some(()));
    until("it is past the cutoff", || (now_ms() > site.committee.schedule().cutoff(interval)).then_some(()));
    wipe(&mut site, 0);
    [0, 2].into_iter().for_each(|node| site.nodes[node].start());
    until("it sits out", || sits_out(&site, interval).then_some(()));
    expect(0, gridsum(&format!("rejoin --interval {interval} --config")).arg(site.nodes[0].folder.config()));
    let burst = Burst::of(interval, &site.outcomes(pending));
    site.assert_served(0, &burst);
}

#[test]
fn a_node_refuses_the_data_folder_of_another_deployment() {
    let mut site = Site::running();
    site.nodes[0].kill();
    let file = site.nodes[0].folder.path().join("committee.toml");
    fs::write(&file, site.other_committee().to_toml()).unwrap();
    assert!(refusal(&mut site.nodes[0].command()).contains("belongs to another deployment"));
    fs::write(&file, site.committee.to_toml()).unwrap();
    site.start_all();
}

#[test]
fn a_wiped_node_takes_evidence_back_from_its_peers() {
    let mut site = Site::running();
    let has_evidence = |site: &Site, node: usize, interval: Interval| {
        let url = format!("http://{}/v1/evidence?interval={interval}", site.nodes[node].public.address());
        site.get(&Default::default(), &url).is_some_and(|(_, body)| body.contains("two_readings"))
    };
    let interval = until("a peer has evidence too", || {
        Some(site.cheat()).filter(|interval| (1..4).any(|node| has_evidence(&site, node, *interval)))
    });
    let data = site.nodes[0].folder.data();
    until("the round is retired", || (!data.join(format!("store/ledger-{interval}")).exists()).then_some(()));
    wipe(&mut site, 0);
    site.start_all();
    let later = site.burst();
    site.assert_served(0, &later);
    until("it has the evidence again", || has_evidence(&site, 0, interval).then_some(()));
}

fn wipe(site: &mut Site, node: usize) {
    site.nodes[node].kill();
    fs::remove_dir_all(site.nodes[node].folder.data()).unwrap();
}

fn sits_out(site: &Site, interval: Interval) -> bool {
    status(site, 0).is_some_and(|status| status.sitting_out.contains(&interval))
}

fn status(site: &Site, node: usize) -> Option<Status> {
    let url = format!("http://{}/v1/status", site.nodes[node].public.address());
    serde_json::from_str(&site.get(&Default::default(), &url)?.1).ok()
}
