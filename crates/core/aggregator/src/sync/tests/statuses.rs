use super::*;
use crate::message::Order;

fn confirmers(rig: &Rig) -> Vec<u8> {
    let confirmers = rig.restart.confirmers(&rig.lanes, rig.is_decided, &rig.cx);
    confirmers.iter().map(|operator| operator.0).collect()
}

#[test]
fn a_peer_confirms_a_restart_once_all_that_it_first_knew_is_known_here() {
    let mut rig = Rig::new();
    rig.restart.doubt_disk();
    let (own, theirs) = (one_by_one(1, 1, 1), one_by_one(3, 1, 1));
    rig.hear_status(2, 1, own[0].1);
    rig.hear_status(3, 3, theirs[0].1);
    rig.hear_status(4, 4, head(1, 1));
    rig.hear(5, Message::Status(Status { decided: true, ..status(1, Head::default()) })).unwrap();
    rig.hear_status(6, 7, head(1, 1));
    assert_eq!(confirmers(&rig), [1, 6]);
    rig.hear(2, Message::Batches(vec![own[0].0.clone()])).unwrap();
    rig.hear_lane(&theirs);
    rig.hear_status(3, 3, head(9, 9));
    assert_eq!((confirmers(&rig), rig.restart.has_caught_up()), (vec![1, 2, 3, 6], false));
    rig.lanes.convict(Operator(4));
    rig.hear_status(6, 7, head(1, 1));
    assert_eq!((confirmers(&rig), rig.restart.has_caught_up()), (vec![1, 2, 3, 4, 6], true));
    rig.is_decided = true;
    assert_eq!(confirmers(&rig), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_peer_is_alive_for_ten_periods_after_its_status() {
    let mut rig = Rig::new();
    rig.cx.clock.set(500);
    rig.hear_status(2, 2, Head::default());
    for (now, alive) in [(1_499, 2), (1_500, 1)] {
        rig.cx.clock.set(now);
        assert_eq!(rig.sync.statuses.alive(&rig.cx).len(), alive);
    }
}

#[test]
fn a_claim_is_witnessed_only_if_three_peers_make_it() {
    let mut rig = Rig::new();
    for (peer, claim, witnessed) in [(2, 9, 0), (3, 8, 0), (4, 5, 5), (5, 7, 7)] {
        rig.hear_status(peer, 7, head(claim, claim));
        assert_eq!(rig.sync.statuses.witnessed(&rig.cx, |status| status.heads[6].batches), witnessed);
    }
}

#[test]
fn a_status_goes_out_once_in_each_period() {
    let mut rig = Rig::new();
    let is_sent = |now: &u64| {
        rig.cx.clock.set(*now);
        rig.tick();
        !rig.sent().is_empty()
    };
    assert_eq!((0..300).step_by(20).filter(is_sent).collect::<Vec<_>>(), [0, 100, 200]);
}

#[test]
fn a_peer_without_the_decision_is_sent_it_once_in_each_retry() {
    let mut rig = Rig { is_decided: true, ..Rig::new() };
    rig.hear(2, Message::Status(Status { decided: true, ..status(1, Head::default()) })).unwrap();
    assert!(rig.sent().is_empty());
    let is_reminded = |now: &u64| {
        rig.cx.clock.set(*now);
        rig.hear_status(2, 2, Head::default());
        matches!(rig.sent()[..], [(2, Message::Certificate(_))])
    };
    assert_eq!((100..1_200).step_by(100).filter(is_reminded).collect::<Vec<_>>(), [100, 600, 1_100]);
}

#[test]
fn a_head_off_the_followed_branch_is_asked_for_until_the_fork_is_proved() {
    let (mut rig, followed, rival) = (Rig::new(), one_by_one(7, 1, 1), one_by_one(7, 1, 2));
    rig.hear_lane(&followed);
    rig.hear_status(2, 7, followed[0].1);
    rig.hear_status(3, 7, rival[0].1);
    let order = Order { request: 0, bytes: 0, whole: true };
    assert_eq!(rig.sent(), [(3, Message::Backfill { head: rival[0].1, after: 0, order })]);
    rig.lanes.convict(Operator(7));
    rig.hear_status(4, 7, rival[0].1);
    assert!(rig.sent().is_empty());
}

#[test]
fn a_proof_of_a_fork_is_taken_once_and_only_for_this_interval() {
    let mut rig = Rig::new();
    let links = Box::new([1, 2].map(|version| one_by_one(7, 1, version)[0].0.link(&rig.cx.scope)));
    rig.cx.scope.interval = 1;
    assert_eq!(rig.hear(2, Message::Fork(links.clone())), Err(Misbehaviour::FalseFork));
    rig.cx.scope.interval = 0;
    let handled = [2, 3].map(|peer| rig.hear(peer, Message::Fork(links.clone())));
    assert_eq!(handled, [Ok(()), Err(Misbehaviour::Unneeded)]);
    assert_eq!((rig.lanes.lane(Operator(7)).convicted, rig.cx.counters.forks), (true, 1));
}

#[test]
fn a_proposal_is_asked_for_once_in_each_period_until_a_peer_has_sent_it() {
    let (mut rig, proposal) = (Rig::new(), Proposal { seals: Vec::new(), amendment: None });
    let digest = proposal.digest(&rig.cx.scope);
    for requests in [1, 0] {
        assert_eq!(
            (rig.sync.proposals.take_or_request(digest, &mut rig.cx), rig.sent().len()),
            (None, requests)
        );
    }
    rig.run_to(100);
    rig.sync.proposals.keep(Operator(2), proposal.clone(), &rig.cx);
    assert_eq!(
        (rig.sync.proposals.take_or_request(digest, &mut rig.cx), rig.sent().len()),
        (Some(proposal), 0)
    );
    assert_eq!((rig.sync.proposals.take_or_request(digest, &mut rig.cx), rig.sent().len()), (None, 1));
}
