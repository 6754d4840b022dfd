use super::*;
use crate::message::{Order, RUN_BYTES_MAX, WANT_IDS_MAX};
use crate::params::{LEAD_BATCHES_MAX, SKEW_BATCHES};
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Entry};

fn may_follow(rig: &mut Rig, author: u8) -> bool {
    rig.with(|sync, local| sync.lend_to_lanes(local).2.may_follow(Operator(author)))
}

/// Follows a branch, whatever the limits say.
fn force(rig: &mut Rig, branch: &[(Batch, Head)]) {
    branch.iter().for_each(|(batch, head)| rig.lanes.apply(*head, batch, &mut rig.table));
}

fn the_pull(sent: &[(u8, Message)]) -> (u8, u32, Order) {
    let [(peer, Message::Pull { after, order, .. })] = sent else { panic!("{sent:?}") };
    (*peer, *after, *order)
}

fn compact(batch: &Batch) -> Form {
    Form::new(batch.clone(), |_| true)
}

#[test]
fn a_lane_is_followed_only_a_lead_beyond_three_peers() {
    let by_batches = branch(7, vec![Body::End; LEAD_BATCHES_MAX as usize]);
    for (lane, lead_entries) in [(by_batches, u32::MAX), (one_by_one(7, 8, 1), 8)] {
        let (mut rig, (last, earlier)) = (Rig::new(), lane.split_last().unwrap());
        rig.cx.tuning.lead_entries = lead_entries;
        force(&mut rig, earlier);
        assert!(may_follow(&mut rig, 7));
        force(&mut rig, std::slice::from_ref(last));
        rig.hear_status(5, 7, Head::default());
        for peer in 2..=4 {
            assert!(!may_follow(&mut rig, 7));
            rig.hear_status(peer, 7, lane[0].1);
        }
        assert!(may_follow(&mut rig, 7));
    }
}

#[test]
fn a_lane_in_debt_goes_on_once_its_reports_have_come_or_three_peers_have_followed_further() {
    let in_debt = || {
        let mut rig = Rig::new();
        rig.cx.tuning.lead_entries = 16;
        rig.hear_lane(&one_by_one(7, 6, 1));
        assert_eq!((rig.followed(7), may_follow(&mut rig, 7)), (4, false));
        rig
    };
    let mut rig = in_debt();
    (2..=4).for_each(|peer| rig.hear_status(peer, 7, head(5, 5)));
    assert!(may_follow(&mut rig, 7));
    let mut rig = in_debt();
    crate::testing::store(&mut rig.table, entry(0, 1), crate::Origin::Meter);
    rig.run_to(0);
    assert!(may_follow(&mut rig, 7));
    assert!(may_follow(&mut Rig { stage: Stage::Recovering, ..in_debt() }, 7));
}

#[test]
fn a_branch_is_backfilled_only_as_long_as_an_honest_one_could_be_and_a_margin() {
    let mut rig = Rig::new();
    let most = rig.cx.tuning.batches_max(0) + SKEW_BATCHES;
    let may_backfill = |rig: &mut Rig, batches| {
        rig.with(|sync, local| sync.lend_to_lanes(local).2.may_backfill(Operator(7), &head(batches, batches)))
    };
    assert_eq!([most, most + 1].map(|batches| may_backfill(&mut rig, batches)), [true, false]);
    (2..=4).for_each(|peer| rig.hear_status(peer, 7, head(2_000, 2_000)));
    assert_eq!([2_000, 2_001].map(|batches| may_backfill(&mut rig, batches + SKEW_BATCHES)), [true, false]);
}

#[test]
fn an_operator_writes_between_ticks_only_while_its_lane_is_a_margin_short_of_the_limit() {
    let mut rig = Rig::new();
    rig.table = Table::new(1_000);
    let lane = one_by_one(1, rig.cx.tuning.batches_max(0) - SKEW_BATCHES, 1);
    for (part, may_hurry) in [(&lane[..lane.len() - 1], true), (&lane[lane.len() - 1..], false)] {
        force(&mut rig, part);
        assert_eq!(may_write_between_ticks(&rig.lanes, &rig.cx), may_hurry);
    }
}

#[test]
fn a_lost_batch_is_pulled_from_its_author_and_the_next_as_soon_as_that_has_come() {
    let (mut rig, lane) = (Rig::new(), one_by_one(7, 3, 1));
    rig.hear_status(7, 7, lane[2].1);
    let (peer, after, order) = the_pull(&rig.run_to(0));
    assert_eq!((peer, after, order.bytes as usize, order.whole), (7, 0, 3 * size_of::<Entry>(), false));
    rig.hear(7, Message::Run { request: order.request, batches: vec![Form::Whole(lane[0].0.clone())] })
        .unwrap();
    assert_eq!((the_pull(&rig.run_to(0)).1, rig.cx.counters.pulls), (1, 2));
}

#[test]
fn a_lane_is_pulled_from_a_peer_that_has_long_had_more_and_whole_if_its_ids_are_unknown() {
    let (mut rig, lane) = (Rig::new(), branch(7, [passes(0..60, 1)]));
    rig.hear_status(2, 7, lane[0].1);
    assert!(rig.run_to(0).is_empty() && rig.run_to(200).is_empty());
    let (peer, _, order) = the_pull(&rig.run_to(300));
    assert_eq!((peer, order.whole), (2, false));
    rig.hear(2, Message::Run { request: order.request, batches: vec![compact(&lane[0].0)] }).unwrap();
    let (_, _, order) = the_pull(&rig.run_to(300));
    assert!(order.whole);
    rig.hear(2, Message::Run { request: order.request, batches: Vec::new() }).unwrap();
    assert!(rig.run_to(300).is_empty(), "a peer that was of no help is not asked again at once");
}

#[test]
fn an_author_that_answers_a_pull_in_short_is_asked_for_the_ids_and_its_request_is_closed() {
    let (mut rig, lane) = (Rig::new(), branch(7, [passes(0..60, 1)]));
    rig.hear_status(7, 7, lane[0].1);
    let (_, _, order) = the_pull(&rig.run_to(0));
    rig.hear(7, Message::Run { request: order.request, batches: vec![compact(&lane[0].0)] }).unwrap();
    assert_eq!(rig.sync.scheduler.asked_of(Operator(7)).count(), 0);
    assert!(matches!(rig.run_to(0)[..], [(7, Message::WantIds { .. })]));
    assert_eq!(rig.cx.counters.ids_asked, 60);
}

#[test]
fn a_batch_that_waits_for_its_ids_is_not_pulled_whole() {
    let (mut rig, lane) = (Rig::new(), branch(7, [passes(0..60, 1)]));
    rig.hear(7, Message::announcing(&lane[0].0)).unwrap();
    [2, 7].into_iter().for_each(|peer| rig.hear_status(peer, 7, lane[0].1));
    assert!(matches!(rig.run_to(0)[..], [(7, Message::WantIds { after: 0, .. })]));
    let (peer, _, order) = the_pull(&rig.run_to(300));
    assert_eq!((peer, order.bytes), (2, 0));
    rig.hear(2, Message::Run { request: order.request, batches: vec![compact(&lane[0].0)] }).unwrap();
    assert!(rig.run_to(300).is_empty());
}

#[test]
fn late_lanes_that_are_far_behind_the_stored_reports_neither_wait_for_the_turn_nor_hold_it() {
    let asked = |late: &[u8], stored: Slot| {
        let mut rig = Rig { table: Table::new(1_000), ..Rig::new() };
        rig.cx.tuning.lead_entries = 100;
        (0..stored)
            .for_each(|slot| _ = crate::testing::store(&mut rig.table, entry(slot, 1), crate::Origin::Meter));
        late.iter().for_each(|&author| rig.hear_status(author, author, head(8, 240)));
        rig.tick();
        for author in 2..=5 {
            let lane = branch(author, (20..28).map(|index| passes(30 * index..30 * index + 30, 1)));
            lane.iter().for_each(|(batch, _)| rig.hear(author, Message::announcing(batch)).unwrap());
        }
        let batches =
            |(to, it)| if let Message::WantIds { gaps, .. } = it { Some((to, gaps.len())) } else { None };
        Vec::from_iter(rig.run_to(1_000).into_iter().filter_map(batches))
    };
    assert_eq!([asked(&[], 500), asked(&[2, 3, 5], 100)], [[(2, 1)]; 2]);
    assert_eq!(asked(&[2, 3, 5], 500), [(2, 4), (3, 4), (4, 1), (5, 4)]);
}

#[test]
fn a_relayed_batch_with_a_wrong_signature_is_held_against_the_peer_only_if_it_came_whole() {
    let (mut rig, (batch, _)) = (Rig::new(), branch(7, [passes(0..60, 1)]).remove(0));
    (0..60).for_each(|slot| _ = rig.table.intern(&entry(slot, 1)));
    let forgery = Batch { author: Operator(6), ..batch };
    let handled = [Form::Whole(forgery.clone()), compact(&forgery)]
        .map(|form| rig.hear(2, Message::Run { request: 0, batches: vec![form] }));
    assert_eq!((handled, rig.followed(6)), ([Err(Misbehaviour::ForgedBatch), Ok(())], 0));
}

#[test]
fn only_an_authors_own_later_batches_wait_and_not_once_it_is_frozen() {
    let (mut rig, lane) = (Rig::new(), one_by_one(7, 4, 1));
    let unneeded = |rig: &Rig| rig.cx.counters.dropped[Misbehaviour::Unneeded as usize];
    rig.hear_lane(&lane[..1]);
    rig.hear_lane(&lane[2..3]);
    assert_eq!(unneeded(&rig), 0);
    rig.hear_lane(&lane[..1]);
    rig.hear(2, Message::Batches(vec![lane[3].0.clone()])).unwrap();
    rig.hear_lane(&lane[1..2]);
    assert_eq!((rig.followed(7), unneeded(&rig)), (3, 2));
    rig.lanes.convict(Operator(7));
    rig.hear_lane(&lane[3..]);
    assert_eq!(unneeded(&rig), 3);
}

#[test]
fn ids_are_served_for_passes_that_exist_and_not_too_many() {
    let mut rig = Rig::new();
    force(&mut rig, &branch(1, [passes(0..2, 1), passes(2..4, 2)]));
    let mut ask = |after, gaps: &[&[u16]]| {
        rig.hear(2, Message::WantIds { request: 5, after, gaps: gaps.iter().map(|it| it.to_vec()).collect() })
    };
    assert_eq!(ask(0, &[&[2]]), Err(Misbehaviour::MalformedRequest));
    assert_eq!(ask(2, &[&[0]]), Err(Misbehaviour::Unanswerable));
    assert_eq!(ask(0, &[&vec![0; WANT_IDS_MAX + 1]]), Err(Misbehaviour::MalformedRequest));
    assert_eq!(ask(0, &[&[1], &[0]]), Ok(()));
    assert_eq!(rig.sent(), [(2, Message::Ids { request: 5, ids: vec![entry(1, 1).id, entry(2, 2).id] })]);
}

#[test]
fn the_last_batches_go_out_whole_unless_much_is_still_to_be_fetched_from_three_peers() {
    let is_whole = |is_admitting, has_backlog, owing: Range<u8>, owed: Slot| {
        let mut rig = Rig { is_admitting, has_backlog, ..Rig::new() };
        rig.cx.tuning.window_floor_bytes = 2 * REPORT_BYTES_MAX;
        owing.for_each(|peer| rig.hear_lane(&branch(peer, [passes(0..owed, 1)])));
        rig.sync.announce(one_by_one(1, 1, 1).remove(0).0, rig.state(), &mut rig.cx);
        !rig.sent().is_empty()
    };
    assert!(is_whole(false, false, 2..4, 3) && is_whole(false, false, 2..5, 2));
    assert!(
        !is_whole(true, false, 0..0, 0)
            && !is_whole(false, true, 0..0, 0)
            && !is_whole(false, false, 2..5, 3)
    );
}

#[test]
fn a_lane_is_followed_up_to_the_batches_that_an_honest_one_could_have_by_now() {
    let mut rig = Rig::new();
    let lane = branch(7, vec![Body::End; rig.cx.tuning.batches_max(0) as usize]);
    (2..=4).for_each(|peer| rig.hear_status(peer, 7, lane[lane.len() - 10].1));
    for (part, expected) in [(&lane[..lane.len() - 1], true), (&lane[lane.len() - 1..], false)] {
        force(&mut rig, part);
        assert_eq!(may_follow(&mut rig, 7), expected);
    }
}

#[test]
fn a_batch_whose_ids_do_not_come_is_pulled_whole_from_its_author() {
    let (mut rig, lane) = (Rig::new(), branch(7, [passes(0..1, 1), passes(1..60, 1)]));
    rig.hear_lane(&lane[..1]);
    rig.hear(7, Message::announcing(&lane[1].0)).unwrap();
    rig.hear_status(7, 7, lane[1].1);
    rig.cx.tuning.fetch_delay_ms = 60_000;
    assert!(matches!(rig.run_to(0)[..], [(7, Message::WantIds { after: 1, .. })]));
    assert!(matches!(the_pull(&rig.run_to(1_000)), (7, 1, Order { whole: true, .. })));
}

#[test]
fn the_ids_for_a_request_that_was_given_up_are_taken_once_if_they_fit() {
    let (mut rig, lane) = (Rig::new(), branch(7, [passes(0..30, 1), passes(30..60, 1), Body::End]));
    lane.iter().for_each(|(batch, _)| rig.hear(7, Message::announcing(batch)).unwrap());
    let [(7, Message::WantIds { request, .. })] = rig.run_to(0)[..] else { panic!("no request") };
    rig.run_to(1_000);
    assert_eq!(rig.sync.scheduler.asked_of(Operator(7)).count(), 0);
    let replies =
        [(6, request, 60), (7, request + 1, 60), (7, request, 59), (7, request, 60), (7, request, 60)];
    let outcomes = replies.map(|(from, request, count)| {
        let ids = (0..count).map(|slot| entry(slot, 1).id).collect();
        (rig.hear(from, Message::Ids { request, ids }).is_ok(), rig.followed(7))
    });
    assert_eq!(outcomes, [(false, 0), (false, 0), (false, 0), (true, 3), (false, 3)]);
}

#[test]
fn one_wrong_batch_is_dropped_alone_and_a_second_with_all_that_wait_behind_it() {
    let (mut rig, lane) = (Rig::new(), branch(7, [passes(0..60, 1), Body::End]));
    (0..60).for_each(|slot| _ = crate::testing::store(&mut rig.table, entry(slot, 1), crate::Origin::Meter));
    let wrong = Batch { signature: lane[1].0.signature, ..lane[0].0.clone() };
    rig.hear_lane(&lane[1..]);
    for (count, is_kept) in [(1, true), (2, false)] {
        rig.hear(7, Message::announcing(&wrong)).unwrap();
        let waiting = &rig.sync.lanes.incoming[Operator(7).index()].waiting;
        assert_eq!((rig.cx.counters.wrong_reconstructions, waiting.get(1).is_some()), (count, is_kept));
    }
}

#[test]
fn batches_that_wait_are_searched_for_missing_ids_once_however_often_the_one_before_them_is_replaced() {
    let mut rig = Rig::new();
    let lane = branch(7, [passes(0..1, 1), passes(1..20, 1), passes(20..40, 1)]);
    let announce = |rig: &mut Rig, batch| rig.hear(7, Message::announcing(batch)).unwrap();
    rig.hear_lane(&lane[..1]);
    announce(&mut rig, &lane[2].0);
    // It extends nothing, so it is dropped as soon as it has its ids.
    let decoy = Batch { previous: head(1, 1), ..lane[1].0.clone() };
    let searched = [0, 1, 2].map(|now| {
        announce(&mut rig, &decoy);
        let [(7, Message::WantIds { request, gaps, .. })] = &rig.run_to(now)[..] else {
            panic!("no request")
        };
        // The ids do not help the batch behind, since the liar sends that again without them.
        let ids = vec![entry(0, 1).id; gaps.iter().flatten().count()];
        rig.hear(7, Message::Ids { request: *request, ids }).unwrap();
        announce(&mut rig, &lane[2].0);
        gaps.len()
    });
    assert_eq!(searched, [2, 1, 1]);
}

#[test]
fn a_lane_that_was_misread_twice_is_pulled_whole_from_then_on_and_from_far_away_in_growing_steps() {
    let (mut rig, lane) = (Rig::new(), branch(7, [passes(0..60, 1), Body::End, Body::End, Body::End]));
    (0..60).for_each(|slot| _ = crate::testing::store(&mut rig.table, entry(slot, 1), crate::Origin::Meter));
    rig.cx.tuning.window_floor_bytes = 1;
    let wrong = Batch { signature: lane[1].0.signature, ..lane[0].0.clone() };
    (0..2).for_each(|_| rig.hear(7, Message::announcing(&wrong)).unwrap());
    rig.hear_status(7, 7, head(100, 1_000));
    let (_, _, first) = the_pull(&rig.run_to(0));
    rig.cx.clock.set(900);
    rig.hear(7, Message::Run { request: first.request, batches: vec![Form::Whole(lane[0].0.clone())] })
        .unwrap();
    let (_, after, second) = the_pull(&rig.run_to(900));
    assert_eq!((first.bytes, after, second.bytes, second.whole), (1, 1, 3, true));
}

#[test]
fn a_pull_for_more_than_a_run_is_answered_in_several_which_are_all_followed() {
    let batches = (3 * RUN_BYTES_MAX / size_of::<Entry>() / BATCH_ENTRIES_MAX) as Slot;
    let size = BATCH_ENTRIES_MAX as Slot;
    let lane = branch(7, (0..batches).map(|index| passes(index * size..(index + 1) * size, 1)));
    let rig = || Rig { table: Table::new((batches * size) as usize), stage: Stage::Recovering, ..Rig::new() };
    let (mut server, mut puller) = (rig(), rig());
    force(&mut server, &lane);
    let mut pull = |bytes: usize| {
        let order = Order { request: 5, bytes: bytes as u32, whole: true };
        server.hear(2, Message::Pull { author: Operator(7), after: 0, order }).unwrap();
        server.sent()
    };
    assert_eq!(pull(RUN_BYTES_MAX).len(), 1);
    pull(4 * RUN_BYTES_MAX).into_iter().for_each(|(_, run)| puller.hear(2, run).unwrap());
    assert_eq!(puller.followed(7), batches);
}
