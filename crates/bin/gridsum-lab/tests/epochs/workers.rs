//! The number of workers changes at a boundary.

use crate::deployment::{Deployment, METERS, eventually, own_keys, reports, row};
use gridsum_client::{Delivery, now_ms};
use gridsum_http::TokenHash;
use gridsum_protocol::Interval;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::receipt::Receipt;
use std::sync::Arc;

#[test]
fn workers_are_added_and_dropped_with_no_reading_lost_or_counted_twice() {
    let mut it = Deployment::start();
    let (one, operators) = (it.committee("epoch0"), [1, 2, 3, 4]);
    let two = it.ceremony("epoch1", &operators, 2, "--after epoch0");
    // No node signs for the handover until each of its operator's workers has the new secrets.
    it.publication(it.next_interval());
    assert_eq!(it.history().len(), 0);
    operators.into_iter().for_each(|operator| it.start_node((operator, 1)));
    eventually("the new workers", || operators.iter().all(|&op| it.ask((op, 1), "/healthz", None).is_some()));
    let grown = it.handover("epoch1");
    let receipt = cross(&it, grown, [&one, &two]);

    let one_again = it.ceremony("epoch2", &operators, 1, "--after epoch1");
    let shrunk = it.handover("epoch2");
    cross(&it, shrunk, [&two, &one_again]);

    // A meter that asks late, about an epoch whose keys are gone, still gets the same answer.
    eventually("epoch 0 to be erased", || {
        it.files("op1/keys", "epoch-0").iter().all(|n| n.ends_with(".toml"))
    });
    let again = it.deliver(&one, reports(&one, grown - 1, own_keys([receipt.meter, 200])));
    assert_eq!([again[0].outcome, again[1].outcome], [Some(Verdict::Saved), Some(Verdict::Late)]);
    assert_eq!(receipt.verify(&one), Ok(Verdict::Saved));

    eventually("the dropped workers to retire", || {
        let says_so = |(_, why): (_, String)| why.contains("retired");
        operators.into_iter().all(|operator| it.ask((operator, 1), "/readyz", None).is_some_and(says_so))
    });
    eventually("their pads to be erased", || it.files("op1/data-1/pads", "").is_empty());
    it.run(0, &format!("audit --interval {}", shrunk - 1));
    // An auditor who trusts only a later committee file finds the first from it.
    let later = "--committee epoch1/committee.toml";
    it.run(0, &format!("export {later} --interval {shrunk} --out later.bundle"));
    it.run(0, &format!("audit {later} --bundle later.bundle"));
    operators.into_iter().for_each(|operator| it.kill_node((operator, 1)));
    it.publication(it.next_interval());
}

#[test]
fn an_added_worker_takes_the_tokens_of_the_first_and_the_check_fails_if_it_would_not() {
    let (operators, rows) = ([1, 2, 3, 4], (1..=METERS).map(|meter| row(meter, "Harbour", meter)));
    let mut it = Deployment::found(&operators, rows.collect(), "--interval 2s --cutoff 2s --notice 6");
    let hash = TokenHash::of(b"gateway");
    for operator in operators {
        it.set(operator, &format!("access.clients.north = {{ token_sha256 = '{hash}', may_upload = true }}"));
        it.start_node_without_token((operator, 0));
    }
    eventually("the nodes", || operators.iter().all(|&operator| it.is_ready((operator, 0))));
    let two = it.ceremony("epoch1", &operators, 2, "--after epoch0");

    let settings = std::fs::read_to_string(it.path("op1/node-1.toml")).unwrap();
    it.write("op1/alone.toml", settings.replace("inherit =", "# inherit ="));
    assert!(it.run(1, "node --check --config op1/alone.toml").contains("takes uploads with other tokens"));
    assert!(
        it.run(0, "node --check --config op1/node-1.toml").contains("with the tokens that gateways show")
    );

    operators.into_iter().for_each(|operator| it.start_node_without_token((operator, 1)));
    let interval = it.handover("epoch1") + 1;
    let reports = reports(&two, interval, own_keys(1..=METERS));
    let deliveries = it.deliver_with("gateway", &two, reports);
    assert!(deliveries.iter().all(|delivery| delivery.outcome == Some(Verdict::Saved)));
    assert_eq!(it.publication(interval).districts()[0].counted, METERS);
}

#[test]
fn a_worker_with_an_old_copy_of_the_settings_takes_its_leads_tokens() {
    let rows = (1..=METERS).map(|meter| row(meter, "Harbour", meter)).collect();
    let mut it =
        Deployment::found_with_workers(&[1, 2, 3, 4], 2, rows, "--interval 2s --cutoff 2s --notice 6");
    let places = Vec::from_iter((1..=4).flat_map(|operator| [(operator, 0), (operator, 1)]));
    let new =
        format!("access.clients.new = {{ token_sha256 = '{}', may_upload = true }}", TokenHash::of(b"new"));
    (2..=4).for_each(|operator| it.set(operator, &new));
    for &place in &places {
        if place == (1, 1) { it.start_node_without_token(place) } else { it.start_node(place) }
    }
    eventually("the workers", || places.iter().all(|&place| it.is_ready(place)));
    it.publication(it.next_interval());
    let status = |it: &Deployment, worker| it.ask((1, worker), "/v1/time", Some(Vec::new())).unwrap().0;
    assert_eq!(status(&it, 0), 200);
    eventually("the lead's token", || status(&it, 1) == 200);

    it.kill_node((1, 0));
    assert_eq!(status(&it, 1), 200);
    it.kill_node((1, 1));
    it.start_node_without_token((1, 1));
    let answer = |it: &Deployment, place| {
        it.ask(place, "/v1/time", Some(Vec::new())).map(|it| it.0).into_iter().next()
    };
    eventually("the worker that starts without its lead", || answer(&it, (1, 1)).is_some());
    assert_eq!(status(&it, 1), 200);

    // This worker's own copy still names the token.
    it.kill_node((2, 0));
    it.start_node_without_token((2, 0));
    eventually("the end of a token that only the lead has dropped", || answer(&it, (2, 1)) == Some(401));
    it.set(1, &new);
    it.start_node_without_token((1, 0));
    eventually("the end of a token that the lead has dropped", || status(&it, 1) == 403);

    // Each receipt of that slice now needs the worker with the old copy.
    it.kill_node((4, 1));
    let committee = it.committee("epoch0");
    let deliveries =
        it.deliver_with("new", &committee, reports(&committee, it.next_interval() + 1, own_keys(1..=METERS)));
    assert!(deliveries.iter().all(|delivery| delivery.outcome == Some(Verdict::Saved)));
}

/// Every meter reports in the last interval of one committee and in the first of the next. Returns an old receipt.
pub fn cross(it: &Deployment, boundary: Interval, committees: [&Arc<Committee>; 2]) -> Receipt {
    let side = |interval, committee: &Arc<Committee>| {
        let reports = reports(committee, interval, own_keys(1..=METERS));
        let spare_ms = committee.schedule().cutoff(interval).cast_signed() - now_ms().cast_signed();
        let deliveries = it.deliver(committee, reports);
        for Delivery { outcome, .. } in &deliveries {
            assert_eq!(*outcome, Some(Verdict::Saved), "interval {interval}, with {spare_ms} ms to spare");
        }
        let totals = it.publication(interval);
        totals.verify(committee).unwrap();
        let district = &totals.districts()[0];
        assert_eq!((district.counted, district.wh()), (METERS, Some((1..=METERS as i64).sum())));
        let expected = if committee.slices() == 1 { [1, 0] } else { [0, usize::from(committee.slices())] };
        assert_eq!([district.list.len(), totals.statements.last().unwrap().list.len()], expected);
        deliveries[0].receipt().unwrap()
    };
    std::thread::scope(|scope| {
        scope.spawn(|| side(boundary, committees[1]));
        side(boundary - 1, committees[0])
    })
}
