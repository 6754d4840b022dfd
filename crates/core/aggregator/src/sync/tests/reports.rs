use super::*;
use crate::Origin;
use crate::message::{FETCH_REPORTS_MAX, FETCH_REQUESTS_MAX, PUSH, PUSHES_MAX};
use crate::testing::{operators, store};
use gridsum_protocol::report::REPORT_BYTES_MAX;

fn is_congested(rig: &Rig) -> bool {
    rig.sync.fetcher.is_link_congested(rig.state())
}

/// Has these meters' reports admitted, and then ends the period in which they are counted.
fn admit(rig: &mut Rig, slots: Range<Slot>, period: u64) {
    let reports: Vec<_> = slots.map(|slot| rig.table.intern(&entry(slot, 1))).collect();
    reports.chunks(2).for_each(|reports| rig.sync.note_admitted(reports, &rig.lanes, &rig.table, &rig.cx));
    rig.run_to(period * rig.cx.tuning.fetch_delay_ms);
}

/// How many reports each request asks for.
fn fetches(sent: Vec<(u8, Message)>) -> Vec<usize> {
    let count =
        |(_, sent)| if let Message::Fetch { entries, .. } = sent { Some(entries.len()) } else { None };
    sent.into_iter().filter_map(count).collect()
}

#[test]
fn a_link_is_behind_while_peers_pass_reports_first_at_over_a_third_of_its_best_rate() {
    let mut rig = Rig::new();
    admit(&mut rig, 0..12, 0);
    for slot in 12..21 {
        let key = rig.table.intern(&entry(slot, 1));
        rig.table[key].passes = operators(1);
    }
    admit(&mut rig, 12..16, 1);
    assert!(!is_congested(&rig));
    admit(&mut rig, 16..21, 2);
    rig.run_to(2_999);
    assert!(is_congested(&rig));
    rig.is_admitting = false;
    assert!(!is_congested(&rig));
    rig.is_admitting = true;
    rig.run_to(3_000);
    assert!(!is_congested(&rig));
}

#[test]
fn a_link_is_behind_too_while_three_lanes_are_more_than_a_second_late() {
    for (peers, late_ms, expected) in [(2..5, 1_000, true), (2..4, 1_000, false), (2..5, 999, false)] {
        let mut rig = Rig::new();
        peers.for_each(|peer| rig.hear_status(peer, peer, head(1, 1)));
        rig.run_to(0);
        rig.run_to(late_ms);
        admit(&mut rig, 0..4, 2);
        assert_eq!(is_congested(&rig), expected);
    }
}

#[test]
fn until_the_close_stragglers_wait_for_the_last_reply_and_then_several_requests_go_at_once() {
    for (is_admitting, requests) in [(true, 1), (false, FETCH_REQUESTS_MAX)] {
        let batches = FETCH_REQUESTS_MAX + 2;
        let (mut rig, lane) = (Rig { is_admitting, ..Rig::new() }, one_by_one(7, batches as Slot, 1));
        rig.cx.tuning.fetch_delay_ms = 20;
        let ask = |index: usize| {
            rig.hear_lane(&lane[index..=index]);
            fetches(rig.run_to(20 * (index as u64 + 1)))
        };
        assert_eq!((0..batches).flat_map(ask).count(), requests);
    }
}

#[test]
fn a_request_fills_the_peers_window_and_what_the_reply_lacks_is_asked_for_again_later() {
    let mut rig = Rig { is_admitting: false, ..Rig::new() };
    rig.cx.tuning.window_floor_bytes = 3 * REPORT_BYTES_MAX;
    rig.hear_lane(&branch(7, [passes(0..4, 1)]));
    assert_eq!(fetches(rig.run_to(100)), [3]);
    let reply = |count| Message::Reports { request: 1, reports: vec![Bytes::new(); count] };
    assert_eq!([4, 3].map(|count| rig.hear(7, reply(count))), [Err(Misbehaviour::Unneeded), Ok(())]);
    assert_eq!(rig.sync.scheduler.room(Operator(7), &rig.cx), 6 * REPORT_BYTES_MAX);
    rig.with(|sync, local| sync.finish_fetch(1, local));
    assert_eq!([599, 600].map(|now| fetches(rig.run_to(now))), [[1], [3]]);
}

#[test]
fn once_there_is_a_list_only_its_reports_are_fetched() {
    let mut rig = Rig { is_admitting: false, stage: Stage::Listed, ..Rig::new() };
    rig.hear_lane(&branch(7, [passes(0..3, 1)]));
    let stored = store(&mut rig.table, entry(0, 1), Origin::Meter);
    [stored, Key(1)].into_iter().for_each(|key| rig.table.inclusion_for_test(key).listed = true);
    assert_eq!(fetches(rig.run_to(0)), [1]);
}

#[test]
fn a_peer_waits_for_what_it_cost_while_this_operator_votes_or_has_a_backlog() {
    for (is_voting, has_backlog) in [(false, false), (true, false), (false, true)] {
        let mut rig = Rig { is_voting, has_backlog, ..Rig::new() };
        let entries = Vec::from_iter((0..10).map(|slot| entry(slot, 1)));
        entries.iter().for_each(|entry| _ = store(&mut rig.table, *entry, Origin::Peer));
        (1..=2)
            .for_each(|request| rig.hear(2, Message::Fetch { request, entries: entries.clone() }).unwrap());
        rig.next_task().unwrap();
        rig.with(|sync, local| sync.send_reports(Operator(2), 1, Vec::new(), local));
        assert_eq!(rig.next_task().is_none(), is_voting || has_backlog);
    }
}

#[test]
fn a_peer_that_sends_many_replies_at_once_keeps_no_other_waiting_for_a_core() {
    let mut rig = Rig { is_admitting: false, ..Rig::new() };
    for (batch, request) in one_by_one(7, 3, 1).into_iter().zip(1..) {
        rig.hear_lane(&[batch]);
        rig.run_to(0);
        rig.hear(7, Message::Reports { request, reports: Vec::new() }).unwrap();
    }
    rig.hear(2, Message::Fetch { request: 1, entries: Vec::new() }).unwrap();
    let mut queue = crate::JobQueue::default();
    while let Some((owner, task)) = rig.next_task() {
        queue.push(crate::Claim { interval: 0, owner, reports: 0 }, task);
    }
    let are_served = std::iter::from_fn(|| queue.pop(Some)).map(|(_, it)| matches!(it, Task::Serve { .. }));
    assert_eq!(Vec::from_iter(are_served), [false, true, false, false]);
}

#[test]
fn a_reply_with_a_padded_report_does_not_wait_for_a_core() {
    let mut rig = Rig { is_admitting: false, ..Rig::new() };
    rig.hear_lane(&one_by_one(7, 1, 1));
    rig.run_to(0);
    let waits = [REPORT_BYTES_MAX + 1, REPORT_BYTES_MAX].map(|bytes| {
        let _ = rig.hear(7, Message::Reports { request: 1, reports: vec![vec![0; bytes].into()] });
        rig.next_task().is_some()
    });
    assert_eq!(waits, [false, true]);
}

#[test]
fn the_reply_to_a_lost_request_is_taken_once_from_its_peer_with_no_more_than_was_asked_and_earns_no_room() {
    let mut rig = Rig { is_admitting: false, ..Rig::new() };
    rig.hear_lane(&one_by_one(7, 1, 1));
    let requests = (0..=64).flat_map(|step| fetches(rig.run_to(step * 500))).count() as u32;
    let mut is_taken = |from, request, count| {
        rig.hear(from, Message::Reports { request, reports: vec![Bytes::new(); count] }).is_ok()
    };
    assert!(requests > 10 && !is_taken(7, 1, 1), "the first is too old to be remembered");
    assert!(!is_taken(6, 2, 1) && !is_taken(7, 2, 2));
    assert!((3..requests).all(|request| is_taken(7, request, 1) && !is_taken(7, request, 1)));
    assert!(rig.sync.scheduler.room(Operator(7), &rig.cx) <= rig.cx.tuning.window_floor_bytes);
}

#[test]
fn a_peer_that_answers_each_request_late_is_asked_no_more_while_a_full_window_of_replies_waits_for_a_core() {
    let mut rig = Rig { is_admitting: false, ..Rig::new() };
    rig.hear_lane(&one_by_one(7, 1, 1));
    let mut last = 0;
    for step in 0..2_000 {
        for (_, sent) in rig.run_to(step * 500) {
            let Message::Fetch { request, .. } = sent else { continue };
            let request = std::mem::replace(&mut last, request);
            let _ = rig.hear(7, Message::Reports { request, reports: vec![Bytes::new()] });
            // A peer whose replies are of no use has them checked in its own share, so they hold up no retry.
            rig.sync.fetcher.finish(request);
        }
    }
    let waiting = std::iter::from_fn(|| rig.next_task()).count();
    assert_eq!(waiting, FETCH_REQUESTS_MAX);
}

#[test]
fn replies_are_the_rounds_own_work_only_while_half_of_their_reports_are_lacking() {
    for (fresh, owner) in [(5, Owner::Round), (1, Owner::Peer(Operator(7)))] {
        let mut rig = Rig { is_admitting: false, ..Rig::new() };
        rig.cx.tuning.retry_ms = 2;
        rig.hear_lane(&branch(7, [passes(0..9, 1)]));
        let reply = |request: u32| {
            rig.run_to(2 * u64::from(request));
            rig.hear(7, Message::Reports { request, reports: vec![Bytes::new(); 9] }).unwrap();
            rig.sync.fetcher.note_checked(Operator(7), fresh, &rig.cx);
            rig.with(|sync, local| sync.finish_fetch(request, local));
            rig.next_task().unwrap().0
        };
        assert_eq!(Vec::from_iter((1..3_000).map(reply)).pop(), Some(owner));
    }
}

#[test]
fn a_peer_that_is_held_back_is_asked_only_for_what_is_little() {
    for (held_back, owed, lacked, expected) in
        [(2..6, 4, 999, [1, 1]), (2..8, 4, 999, [0, 0]), (2..8, 3, 9, [1, 1])]
    {
        let mut rig = Rig { is_admitting: false, held_back: held_back.map(Operator).collect(), ..Rig::new() };
        rig.cx.tuning.window_floor_bytes = 3 * REPORT_BYTES_MAX;
        rig.hear_lane(&branch(7, [passes(0..owed, 1)]));
        rig.hear_status(6, 6, head(1, lacked));
        let sent = rig.run_to(100);
        let pulls = sent.iter().filter(|(_, it)| matches!(it, Message::Pull { .. })).count();
        assert_eq!([fetches(sent).len(), pulls], expected);
    }
}

#[test]
fn a_peer_keeps_its_link_from_other_rounds_only_while_it_brings_reports() {
    let mut rig = Rig { is_admitting: false, held_back: (2..8).map(Operator).collect(), ..Rig::new() };
    rig.cx.tuning.window_floor_bytes = 3 * REPORT_BYTES_MAX;
    (5..8).for_each(|peer| rig.hear_lane(&branch(peer, [passes(0..9, 1)])));
    rig.run_to(0);
    [(6, 0), (7, 1)]
        .into_iter()
        .for_each(|(peer, fresh)| rig.sync.fetcher.note_checked(Operator(peer), fresh, &rig.cx));
    for (now, expected) in [(999, vec![Operator(7)]), (1_000, vec![])] {
        rig.run_to(now);
        assert_eq!(Vec::from_iter(rig.sync.fetcher.bulk_suppliers(&rig.cx).iter()), expected);
    }
}

#[test]
fn a_peer_may_send_only_so_much_unasked_only_near_the_cutoff_and_from_its_own_share() {
    let mut rig = Rig::new();
    let push = |rig: &mut Rig, count| {
        rig.hear(7, Message::Reports { request: PUSH, reports: vec![Bytes::new(); count] }).is_ok()
    };
    rig.run_to(0);
    assert!(!push(&mut rig, 1));
    rig.run_to(60_000);
    assert!(!push(&mut rig, FETCH_REPORTS_MAX + 1));
    assert_eq!((0..99).filter(|_| push(&mut rig, FETCH_REPORTS_MAX)).count(), PUSHES_MAX);
    assert!(std::iter::from_fn(|| rig.next_task()).all(|(owner, _)| owner == Owner::Peer(Operator(7))));
}

#[test]
fn reports_whose_reply_waits_for_a_core_are_not_asked_of_another_peer_meanwhile() {
    let mut rig = Rig { is_admitting: false, ..Rig::new() };
    (6..8).for_each(|peer| rig.hear_lane(&one_by_one(peer, 1, 1)));
    assert_eq!(fetches(rig.run_to(0)), [1]);
    rig.hear(6, Message::Reports { request: 1, reports: vec![Bytes::new()] }).unwrap();
    assert!(fetches(rig.run_to(9_000)).is_empty());
    rig.with(|sync, local| sync.finish_fetch(1, local));
    assert_eq!(fetches(rig.run_to(9_000)), [1], "it had only junk");
}
