use super::*;
use crate::Origin;
use crate::message::FETCH_REQUESTS_MAX;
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
        rig.sync.next_task().unwrap();
        rig.with(|sync, local| sync.send_reports(Operator(2), 1, Vec::new(), local));
        assert_eq!(rig.sync.next_task().is_none(), is_voting || has_backlog);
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
    let are_served = std::iter::from_fn(|| rig.sync.next_task()).map(|it| matches!(it, Task::Serve { .. }));
    assert_eq!(Vec::from_iter(are_served), [false, true, false, false]);
}

#[test]
fn a_reply_with_a_padded_report_does_not_wait_for_a_core() {
    let mut rig = Rig { is_admitting: false, ..Rig::new() };
    rig.hear_lane(&one_by_one(7, 1, 1));
    rig.run_to(0);
    let waits = [REPORT_BYTES_MAX + 1, REPORT_BYTES_MAX].map(|bytes| {
        let _ = rig.hear(7, Message::Reports { request: 1, reports: vec![vec![0; bytes].into()] });
        rig.sync.next_task().is_some()
    });
    assert_eq!(waits, [false, true]);
}

#[test]
fn only_a_few_lost_requests_are_answered_all_the_same_each_once_and_with_no_more_than_was_asked() {
    let cx = crate::testing::context();
    let (mut fetcher, mut scheduler) = (ReportFetcher::new(cx.threshold), Scheduler::new(&cx));
    let mut is_taken = |fetcher: &mut ReportFetcher, from, request, reports| {
        let reports = vec![bytes::Bytes::new(); reports];
        fetcher.accept_reply(Operator(from), request, reports, &mut scheduler, &cx).is_ok()
    };
    fetcher.expect_belated(Operator(2), 1, 1);
    assert!(!is_taken(&mut fetcher, 3, 1, 1) && !is_taken(&mut fetcher, 2, 1, 2));
    let mut taken = 0;
    for request in 2..99 {
        fetcher.expect_belated(Operator(2), request, 1);
        taken += (0..2).filter(|_| is_taken(&mut fetcher, 2, request, 1)).count();
    }
    assert_eq!(taken, crate::params::BELATED_REPLIES_MAX - 1);
}
