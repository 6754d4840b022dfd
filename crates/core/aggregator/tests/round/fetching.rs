//! When a report that a peer mentions is asked for.

use crate::bench::{ALL, Bench, CUTOFF_MS};
use gridsum_aggregator::message::{Message, PUSH, Status};
use gridsum_aggregator::{Event, Misbehaviour, Peer};
use gridsum_protocol::answer::{Answer, Verdict};
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use gridsum_protocol::report::{REPORT_BYTES_MAX, Report};
use gridsum_protocol::{Operator, OperatorSet};

#[test]
fn a_report_is_given_a_second_to_come_from_its_meter() {
    let mut bench = Bench::new(&[1]);
    bench.send(&[bench.report(0, 1)], &[7]);
    bench.run_until(1_000);
    assert_eq!(bench.counters(1).fetched, 0);
    bench.run_until(2_500);
    assert_eq!(bench.counters(1).fetched, 1);
}

#[test]
fn on_a_link_that_is_behind_fetching_starts_from_the_other_end() {
    let mut bench = Bench::new(&[2]);
    bench.link = |_, to, _| to != 7;
    for meter in 0..2 {
        bench.send(&[bench.report(meter, 1)], &[1, 2, 3, 4, 5, 6]);
        bench.run_until(bench.now + 200);
    }
    bench.link = |_, _, _| true;
    let first_request = loop {
        bench.run_until(bench.now + 1);
        if let Some((.., Message::Fetch { entries, .. })) =
            bench.in_flight.iter().find(|it| matches!(it.2, Message::Fetch { .. }))
        {
            break entries;
        }
    };
    assert!(first_request.iter().map(|entry| entry.slot).eq([1, 0]));
}

#[test]
fn a_link_whose_replies_all_come_late_is_given_longer() {
    const REPLY_MS: u64 = 5_000;
    let mut bench = Bench::new(&[1]);
    bench.link = |from, to, _| from <= 2 && to <= 2;
    bench.run_until(CUTOFF_MS);
    bench.send(&[bench.report(0, 1)], &[2]);
    let (mut delayed, mut asked) = (Vec::new(), 0);
    while bench.counters(1).fetched == 0 {
        assert!(bench.now < 60_000, "{asked} replies all came too late");
        bench.run_until(bench.now + 1);
        for (from, to, message) in std::mem::take(&mut bench.in_flight) {
            if matches!(message, Message::Reports { .. }) {
                asked += 1;
                delayed.push((bench.now + REPLY_MS, Event::Message(from, message)));
            } else {
                bench.in_flight.push_back((from, to, message));
            }
        }
        let now = bench.now;
        delayed.extract_if(.., |(due, _)| *due <= now).for_each(|(_, reply)| bench.tell(1, reply));
    }
    // Two are given up on before the first reply shows how slow the link is.
    assert_eq!(asked, 3);
}

#[test]
fn until_the_cutoff_fetching_leaves_the_link_to_the_meters() {
    let mut bench = Bench::new(&[8]);
    bench.link = |from, to, message| from <= 2 && to <= 2 && !matches!(message, Message::Reports { .. });
    let mut asked_at = Vec::new();
    while bench.now < CUTOFF_MS + 100 {
        if let meter @ 0..8 = bench.now as usize / 400
            && bench.now.is_multiple_of(400)
        {
            bench.send(&[bench.report(meter, 1)], &[2]);
        }
        bench.run_until(bench.now + 1);
        let requests = bench.in_flight.iter().filter(|it| matches!(it.2, Message::Fetch { .. }));
        asked_at.extend(requests.map(|_| bench.now));
    }
    // One request is open at a time, and is given up on after 2 s.
    let (before, after) = asked_at.split_at(asked_at.partition_point(|at| *at <= CUTOFF_MS));
    assert!(matches!(before, [first, second] if second - first == 2_000), "{asked_at:?}");
    assert_eq!(after.first(), Some(&(CUTOFF_MS + 20)));
}

#[test]
fn a_peer_whose_replies_are_slow_is_given_as_long_again_before_it_is_asked_for_its_lane() {
    let pulls_in_6_s = |reply_ms| {
        // Its batches are too long to be announced with their ids.
        let mut bench = Bench::new(&[400]);
        bench.link = |from, to, message| {
            from <= 2
                && to <= 2
                && !matches!(
                    message,
                    Message::Pull { .. } | Message::Ids { .. } | Message::Reports { request: PUSH, .. }
                )
        };
        bench.send(&[bench.report(0, 1)], &[2]);
        let (from, _, reply) = loop {
            bench.run_until(bench.now + 1);
            if let Some(at) = bench.in_flight.iter().position(|it| matches!(it.2, Message::Reports { .. })) {
                break bench.in_flight.remove(at).expect("it is there");
            }
        };
        bench.run_until(bench.now + reply_ms);
        bench.tell(1, Event::Message(from, reply));
        bench.send(&(1..400).map(|meter| bench.report(meter, 1)).collect::<Vec<_>>(), &[2]);
        bench.run_until(bench.now + 6_000);
        bench.counters(1).pulls
    };
    let (prompt, slow) = (pulls_in_6_s(0), pulls_in_6_s(1_500));
    assert!(prompt >= 5 && slow == 1, "{prompt} and {slow}");
}

#[test]
fn a_link_that_is_too_full_for_three_lanes_gets_a_trickle_of_reports_while_meters_send() {
    let first_request = |late_lanes: u8| {
        let mut bench = Bench::new(&[200]);
        bench.link = |from, to, _| from <= 2 && to <= 2;
        let heads = vec![Head { batches: 100, ..Head::default() }; 7];
        let status = Status {
            heads,
            decided: false,
            sums: OperatorSet::default(),
            endorsements: OperatorSet::default(),
            piece: 0,
            booted: false,
            cold: false,
            checking: false,
        };
        for operator in (3..3 + late_lanes).map(Operator) {
            bench.tell(1, Event::Message(Peer { operator, slice: 0 }, Message::Status(status.clone())));
        }
        // The batches that those statuses claim have a second to come.
        bench.run_until(1_100);
        bench.send(&(0..100).map(|meter| bench.report(meter, 1)).collect::<Vec<_>>(), &[2]);
        loop {
            if bench.now.is_multiple_of(100) {
                bench.send(&[bench.report(100 + bench.now as usize / 100, 1)], &[1, 2]);
            }
            bench.run_until(bench.now + 1);
            if let Some((.., Message::Fetch { entries, .. })) =
                bench.in_flight.iter().find(|it| matches!(it.2, Message::Fetch { .. }))
            {
                break entries.len();
            }
        }
    };
    // The peer passes three sevenths of them at once.
    let reports = [2, 3].map(first_request);
    assert!(matches!((reports[0], reports[1] * REPORT_BYTES_MAX), (40..=100, 1..18_000)), "{reports:?}");
}

#[test]
fn an_unsigned_report_is_not_stored_though_a_liar_has_passed_it_and_serves_it() {
    let mut bench = Bench::new(&[1]);
    bench.node(7).round = None;
    let mut bytes = bench.report(0, 1).bytes().to_vec();
    *bytes.last_mut().expect("it has a signature") ^= 1;
    let forgery = Report::decode(bytes.into()).expect("any bits will do there");
    let liar = bench.node(7).seat.clone();
    let body = Body::Attested { passes: vec![Entry { slot: 0, id: forgery.id() }], fails: Vec::new() };
    let (batch, _) =
        Batch::sign(&liar.scope(0), liar.me.operator, Head::default(), body, &liar.secrets.signing);
    bench.tell(1, Event::Message(liar.me, Message::Batches(vec![batch])));
    bench.run_until(1_200);
    bench.tell(
        1,
        Event::Message(liar.me, Message::Reports { request: 1, reports: vec![forgery.bytes().clone()] }),
    );
    assert_eq!(bench.counters(1).dropped[Misbehaviour::ForgedReport as usize], 1);
    assert!(bench.node(1).spool.is_empty());
}

#[test]
fn a_report_that_reached_only_a_far_operator_just_before_the_cutoff_counts() {
    for far_ms in [200, 500] {
        let mut bench = Bench::new(&[60]);
        bench.far = (7, far_ms);
        bench.send_own_numbers(0..59);
        bench.run_until(CUTOFF_MS - 20);
        bench.send(&[bench.report(59, 59)], &[7]);
        bench.run_until(CUTOFF_MS + 3_000);
        assert_eq!(bench.finish().statements[0].counted, 60, "{far_ms} ms away");
    }
}

/// How many count, of reports that reach only a far operator.
fn lone_reports_counted(lone: usize, far_ms: u64, early_ms: u64) -> usize {
    let mut bench = Bench::new(&[50 + lone]);
    bench.far = (7, far_ms);
    bench.send_own_numbers(0..50);
    bench.run_until(CUTOFF_MS - early_ms);
    let lone = Vec::from_iter((50..50 + lone).map(|meter| bench.report(meter as _, 1)));
    bench.send(&lone, &[7]);
    bench.run_until(CUTOFF_MS + 10_000);
    bench.finish().statements[0].counted as usize - 50
}

/// They are more than a compact batch's parities supply.
#[test]
fn many_reports_that_reached_only_a_far_operator_just_before_the_cutoff_count() {
    for early_ms in [20, 1_000, 1_900, 2_200] {
        assert_eq!(lone_reports_counted(30, 490, early_ms), 30, "{early_ms} ms early");
    }
}

#[test]
fn so_do_hundreds_that_reached_it_at_once() {
    assert_eq!(lone_reports_counted(600, 490, 20), 600);
}

#[test]
fn so_do_many_that_reached_an_operator_a_second_away() {
    assert_eq!(lone_reports_counted(30, 1_000, 2_200), 30);
}

/// The request for their ids is given up before its reply comes. The batch itself would come a second later, and too late.
#[test]
fn so_do_many_that_reached_an_operator_two_seconds_away() {
    for early_ms in [2_200, 3_000] {
        assert_eq!(lone_reports_counted(30, 2_000, early_ms), 30, "{early_ms} ms early");
    }
}

/// By its own clock, it makes the first batches too long before the cutoff to announce them whole.
#[test]
fn so_do_those_that_keep_reaching_a_far_operator_whose_clock_is_slow() {
    let mut bench = Bench::new(&[50 + 180]);
    (bench.far, bench.node(7).slow_ms) = ((7, 700), 1_200);
    bench.send_own_numbers(0..50);
    for (first, at_ms) in (50..50 + 180).step_by(18).zip((100..).step_by(400)) {
        bench.run_until(at_ms);
        bench.send(&Vec::from_iter((first..first + 18).map(|meter| bench.report(meter, 1))), &[7]);
    }
    bench.run_until(CUTOFF_MS + 10_000);
    assert_eq!(bench.finish().statements[0].counted, 50 + 180);
}

#[test]
fn of_hundreds_that_reached_only_an_operator_two_seconds_away_all_count() {
    assert_eq!(lone_reports_counted(240, 2_000, 20), 240);
    assert_eq!(lone_reports_counted(280, 2_000, 20), 280);
    for early_ms in [20, 1_000, 2_200] {
        assert_eq!(lone_reports_counted(3_000, 2_000, early_ms), 3_000, "{early_ms} ms early");
    }
}

#[test]
fn so_they_do_if_it_was_held_back_for_another_round_at_the_cutoff() {
    let mut bench = Bench::new(&[50 + 3_000]);
    bench.far = (7, 2_000);
    bench.send_own_numbers(0..50);
    bench.run_until(CUTOFF_MS - 20);
    bench.send(&Vec::from_iter((50..3_050).map(|meter| bench.report(meter, 1))), &[7]);
    for (held_back, until_ms) in [(ALL, 1_000), (&[], 10_000)] {
        let round = bench.node(7).round.as_mut().expect("it is up");
        round.hold_back(held_back.iter().copied().map(Operator).collect());
        bench.run_until(CUTOFF_MS + until_ms);
    }
    assert_eq!(bench.finish().statements[0].counted, 3_050);
}

/// Operator 7 alone gets 30 reports. Its messages are held back during each of these times, which count from the close,
/// and then all come at once. Returns how many of the 30 count, and how long after the cutoff operator 1 has the totals.
fn close_with_silences(silences: &[std::ops::Range<u64>]) -> (u64, u64) {
    let (mut bench, mut held) = (Bench::new(&[50 + 30]), Vec::new());
    bench.send_own_numbers(0..50);
    while bench.node(1).totals.is_none() {
        assert!(bench.now < CUTOFF_MS + 60_000, "the totals are overdue");
        if bench.now == CUTOFF_MS - 100 {
            bench.send(&Vec::from_iter((50..50 + 30).map(|meter| bench.report(meter, 1))), &[7]);
        }
        let is_silent = silences.iter().any(|silence| silence.contains(&bench.now));
        let waiting = std::mem::take(&mut held).into_iter().chain(bench.in_flight.drain(..));
        let going: Vec<_>;
        (held, going) = waiting.partition(|(from, _, _)| is_silent && from.operator.0 == 7);
        bench.in_flight.extend(going);
        bench.run_until(bench.now + 20);
    }
    let counted = bench.node(1).totals.as_ref().expect("it has them").statements[0].counted;
    (counted - 50, bench.now - CUTOFF_MS)
}

/// They wait for two syncs of its disk, or for a round trip of its link.
#[test]
fn so_do_those_of_an_operator_whose_messages_come_in_bursts() {
    for gap_ms in [1_000, 1_400, 2_100] {
        let starts = (0..2).map(|burst| CUTOFF_MS - 100 + burst * (gap_ms + 20));
        let silences = Vec::from_iter(starts.map(|start| start..start + gap_ms));
        assert_eq!(close_with_silences(&silences).0, 30, "{gap_ms} ms apart");
    }
}

#[test]
fn a_peer_that_falls_silent_for_good_is_waited_for_until_a_fixed_time_after_its_last_word() {
    for (early_ms, due_ms) in [(100, 2_300), (1_500, 900), (3_000, 0)] {
        let (counted, took_ms) = close_with_silences(std::slice::from_ref(&(CUTOFF_MS - early_ms..u64::MAX)));
        assert!(counted == 0 && (due_ms..due_ms + 500).contains(&took_ms), "{early_ms} ms: {took_ms} ms");
    }
}

/// It has ended its lane, but never sees its passes certified.
#[test]
fn a_peer_that_keeps_the_ids_of_a_batch_to_itself_is_waited_for_no_longer_than_one_that_is_checking() {
    let mut bench = Bench::new(&[50 + 600]);
    bench.link = |from, _, message| {
        from != 7
            || !matches!(
                message,
                Message::Ids { .. } | Message::Run { .. } | Message::Reports { request: PUSH, .. }
            )
    };
    bench.send_own_numbers(0..50);
    bench.run_until(CUTOFF_MS - 1_000);
    bench.send(&Vec::from_iter((50..50 + 600).map(|meter| bench.report(meter, 1))), &[7]);
    bench.run_until(CUTOFF_MS + 8_900);
    assert!(bench.node(1).totals.is_none(), "it was not waited for");
    bench.run_until(CUTOFF_MS + 9_500);
    assert_eq!(bench.node(1).totals.as_ref().expect("the wait is over").statements[0].counted, 50);
}

/// To its peers, an operator that is two seconds away is as one that is two seconds behind with its checks.
#[test]
fn a_report_that_reached_only_an_operator_that_lags_by_seconds_counts() {
    let mut bench = Bench::new(&[60]);
    bench.far = (7, 2_000);
    bench.send_own_numbers(0..59);
    bench.run_until(CUTOFF_MS - 20);
    bench.send(&[bench.report(59, 59)], &[7]);
    bench.run_until(CUTOFF_MS + 10_000);
    assert_eq!(bench.finish().statements[0].counted, 60);
}

/// Operator 7 alone has one report. It checks nothing until so long after the cutoff, and neither do the others until
/// their own time. Returns how long after the cutoff operator 1 has the totals, and how many meters they count.
fn close_with_lags(others_ms: u64, holder_ms: u64) -> (u64, u64) {
    let mut bench = Bench::new(&[60]);
    bench.send_own_numbers(0..58);
    bench.run_until(CUTOFF_MS - 1_000);
    bench.nodes.iter_mut().for_each(|node| node.is_busy = true);
    bench.send_own_numbers(58..59);
    bench.send(&[bench.report(59, 59)], &[7]);
    while bench.node(1).totals.is_none() {
        let since_ms = bench.now.saturating_sub(CUTOFF_MS);
        assert!(since_ms < 60_000, "the totals are overdue");
        bench.nodes.iter_mut().for_each(|node| node.is_busy = since_ms < others_ms);
        bench.node(7).is_busy = since_ms < holder_ms;
        bench.run_until(bench.now + 100);
    }
    (bench.now - CUTOFF_MS, bench.node(1).totals.as_ref().expect("it has them").statements[0].counted)
}

#[test]
fn a_holder_that_is_still_checking_is_waited_for_and_no_longer_than_it_needs() {
    for (others_ms, holder_ms) in [(0, 3_000), (0, 8_500), (7_300, 8_500), (9_000, 17_500)] {
        let (took_ms, counted) = close_with_lags(others_ms, holder_ms);
        assert!(counted == 60 && took_ms < holder_ms + 1_000, "{holder_ms} ms: {counted} after {took_ms} ms");
    }
}

#[test]
fn a_peer_that_says_for_ever_that_it_is_checking_is_waited_for_until_a_fixed_time() {
    for (others_ms, due_ms) in
        [(0, 9_000), (4_000, 9_000), (7_000, 14_000), (15_000, 20_000), (30_000, 30_750)]
    {
        let (took_ms, _) = close_with_lags(others_ms, u64::MAX);
        assert!((due_ms..due_ms + 1_000).contains(&took_ms), "{others_ms} ms: {took_ms} ms");
    }
}

/// Busy cores or full links make several operators lag, each by its own time. A liar can play the sixth.
#[test]
fn a_holder_is_waited_for_though_another_operator_has_lagged_too() {
    for (sixth_ms, holder_ms) in [(1_500, 3_900), (5_000, 8_500)] {
        let mut bench = Bench::new(&[60]);
        bench.send_own_numbers(0..58);
        bench.run_until(CUTOFF_MS - 1_000);
        (bench.node(6).is_busy, bench.node(7).is_busy) = (true, true);
        bench.send_own_numbers(58..59);
        bench.send(&[bench.report(59, 59)], &[7]);
        for (operator, lag_ms) in [(6, sixth_ms), (7, holder_ms)] {
            bench.run_until(CUTOFF_MS + lag_ms);
            bench.node(operator).is_busy = false;
        }
        bench.run_until(CUTOFF_MS + holder_ms + 1_000);
        assert_eq!(bench.node(1).totals.as_ref().expect("it is done").statements[0].counted, 60);
    }
}

/// Operator 6 is near, but hears of no batch until it returns.
#[test]
fn nor_is_one_that_returns_after_the_cutoff_taken_for_far() {
    for back_ms in [1_000, 3_300] {
        let mut bench = Bench::new(&[60]);
        bench.link = |from, to, _| from != 6 && to != 6;
        bench.run_until(500);
        bench.send_own_numbers(0..59);
        bench.run_until(CUTOFF_MS - 1_000);
        bench.node(7).is_busy = true;
        bench.send(&[bench.report(59, 59)], &[7]);
        bench.run_until(CUTOFF_MS + back_ms);
        bench.link = |_, _, _| true;
        bench.run_until(CUTOFF_MS + 8_000);
        bench.node(7).is_busy = false;
        assert_eq!(bench.finish().statements[0].counted, 60, "{back_ms} ms");
    }
}

/// It alone has six jobs' worth, and must check each and read it for each peer.
#[test]
fn a_holder_is_waited_for_beyond_nine_seconds_while_that_brings_readings() {
    const LONE: usize = 6 * 512;
    let mut bench = Bench::new(&[50 + LONE]);
    bench.send_own_numbers(0..50);
    bench.run_until(CUTOFF_MS - 20);
    bench.node(7).job_ms = 200;
    bench.send(&Vec::from_iter((50..50 + LONE).map(|meter| bench.report(meter, 1))), &[7]);
    while bench.node(1).totals.is_none() {
        bench.run_until(bench.now + 500);
    }
    let took_ms = bench.now - CUTOFF_MS;
    assert_eq!(bench.finish().statements[0].counted, 50 + LONE as u64);
    assert!(took_ms > 12_000, "the holder was not slow enough");
}

/// The holder is five full jobs behind. While its peers wait, its cores get to just six jobs, of any kind.
#[test]
fn a_holder_that_is_too_slow_to_be_waited_for_checks_first_what_only_it_has() {
    const SHARED: usize = 5 * 512;
    let mut bench = Bench::new(&[SHARED + 1]);
    bench.node(7).is_busy = true;
    bench.send_own_numbers(0..SHARED);
    bench.run_until(CUTOFF_MS - 20);
    bench.send(&[bench.report(SHARED, 1)], &[7]);
    bench.run_until(CUTOFF_MS + 1_000);
    (bench.node(7).is_busy, bench.node(7).job_ms) = (false, 200);
    bench.run_until(CUTOFF_MS + 2_100);
    bench.node(7).is_busy = true;
    bench.run_until(CUTOFF_MS + 10_000);
    let totals = bench.node(1).totals.as_ref().expect("the wait is no longer than for any lag");
    assert_eq!(totals.statements[0].counted, SHARED as u64 + 1);
    assert!(bench.progress(7).backlog > 0, "the holder was not slow enough");
}

/// The same, but the report has reached a liar too. That shows the holder a pass of it, and gives it to nobody.
#[test]
fn a_liars_pass_does_not_keep_a_slow_holder_from_checking_a_report_first() {
    const SHARED: usize = 5 * 512;
    let mut bench = Bench::new(&[SHARED + 1]);
    (bench.node(6).round, bench.node(7).is_busy) = (None, true);
    bench.send_own_numbers(0..SHARED);
    bench.run_until(CUTOFF_MS - 20);
    let (report, liar) = (bench.report(SHARED, 1), bench.node(6).seat.clone());
    let passes = vec![Entry { slot: SHARED as u32, id: report.id() }];
    let body = Body::Attested { passes, fails: Vec::new() };
    let (batch, _) =
        Batch::sign(&liar.scope(0), liar.me.operator, Head::default(), body, &liar.secrets.signing);
    bench.send(&[report], &[7]);
    bench.tell(7, Event::Message(liar.me, Message::Batches(vec![batch])));
    bench.run_until(CUTOFF_MS + 200);
    (bench.node(7).is_busy, bench.node(7).job_ms) = (false, 200);
    bench.run_until(CUTOFF_MS + 1_300);
    bench.node(7).is_busy = true;
    bench.run_until(CUTOFF_MS + 15_000);
    let totals = bench.node(1).totals.as_ref().expect("five operators are prompt");
    assert_eq!(totals.statements[0].counted, SHARED as u64 + 1);
}

/// Operator 7 is so many full jobs behind, and alone has one report more. From a second after the cutoff it starts a job
/// every `job_ms`.
fn slow_holder(jobs: usize, job_ms: u64) -> (Bench, Report) {
    let mut bench = Bench::new(&[jobs * 512 + 1]);
    bench.node(7).is_busy = true;
    bench.send_own_numbers(0..jobs * 512);
    bench.run_until(CUTOFF_MS - 20);
    let lone = bench.report(jobs * 512, 1);
    bench.send(std::slice::from_ref(&lone), &[7]);
    bench.run_until(CUTOFF_MS + 1_000);
    (bench.node(7).is_busy, bench.node(7).job_ms) = (false, job_ms);
    (bench, lone)
}

/// The first two that it serves keep the report to themselves, so the third has given its request up by its turn.
#[test]
fn a_holder_whose_every_job_takes_a_second_hands_over_what_only_it_has() {
    let (mut bench, _) = slow_holder(9, 1_000);
    bench.link = |from, to, message| from != 7 || to > 2 || !matches!(message, Message::Reports { .. });
    bench.run_until(CUTOFF_MS + 10_000);
    let totals = bench.node(1).totals.as_ref().expect("the wait is no longer than for any lag");
    assert_eq!(totals.statements[0].counted, 9 * 512 + 1);
    assert!(bench.progress(7).backlog > 0, "the holder was not slow enough");
}

/// A holder stalls once it has answered each peer. Its replies come three times each, at a time before the seals, about
/// then, or after the totals. In some runs they have a late report in place of the one that was asked for.
#[test]
fn replies_to_requests_that_were_given_up_count_no_late_report_and_hold_up_no_total() {
    const SHARED: usize = 2 * 512;
    for (held_ms, is_swapped, counts) in
        [(6_000, false, true), (6_000, true, false), (9_000, false, false), (12_000, false, false)]
    {
        let mut bench = Bench::new(&[SHARED + 2]);
        let (lone, late) = (bench.report(SHARED, 1), bench.report(SHARED + 1, 1));
        bench.node(7).is_busy = true;
        bench.send_own_numbers(0..SHARED);
        bench.send(std::slice::from_ref(&lone), &[7]);
        bench.run_until(CUTOFF_MS + 1_000);
        bench.send(std::slice::from_ref(&late), ALL);
        (bench.node(7).is_busy, bench.node(7).job_ms) = (false, 200);
        let (mut held, mut acks) = (Vec::new(), OperatorSet::default());
        while bench.now < CUTOFF_MS + 13_000 {
            bench.run_until(bench.now + 1);
            let is_reply =
                |it: &(Peer, Peer, _)| it.0.operator.0 == 7 && matches!(it.2, Message::Reports { .. });
            held.extend(bench.in_flight.iter().filter(|it| is_reply(it)).cloned());
            bench.in_flight.retain(|it| !is_reply(it));
            bench.node(7).is_busy |= held.len() == 6;
            if bench.now == CUTOFF_MS + held_ms {
                assert!(held.len() == 6 && bench.progress(7).backlog > 0);
                for (from, to, mut message) in held.drain(..) {
                    match &mut message {
                        Message::Reports { reports, .. } if is_swapped => reports.fill(late.bytes().clone()),
                        _ => {}
                    }
                    bench.in_flight.extend(vec![(from, to, message); 3]);
                }
            }
            for &operator in ALL {
                if bench.poll(&lone, operator) == Answer::Verdict(Verdict::Saved) {
                    acks.insert(Operator(operator));
                }
            }
            assert!(bench.now < CUTOFF_MS + 10_000 || bench.node(1).totals.is_some(), "{held_ms}");
        }
        (bench.node(7).is_busy, bench.node(7).job_ms) = (false, 0);
        assert_eq!(bench.finish().statements[0].counted, SHARED as u64 + u64::from(counts), "{held_ms}");
        assert!(counts || acks.len() <= 2, "with two liars' acks it would be saved: {held_ms}");
        assert!(bench.nodes.iter().all(|node| node.evidence.is_empty()));
    }
}

/// Nobody gets the report, so it stays lone, and every peer asks for it without end.
#[test]
fn each_peer_takes_only_one_job_out_of_turn_from_a_lagging_holder() {
    let (mut bench, lone) = slow_holder(3, 100);
    bench.link = |_, _, message| !matches!(message, Message::Reports { .. });
    let entries = vec![Entry { slot: 3 * 512, id: lone.id() }];
    // Four jobs of checks, six out of turn, and one in five for peers.
    while bench.now < CUTOFF_MS + 1_000 + 13 * 100 {
        for operator in (1..=6).map(Operator) {
            let fetch = Message::Fetch { request: 0, entries: entries.clone() };
            bench.tell(7, Event::Message(Peer { operator, slice: 0 }, fetch));
        }
        bench.run_until(bench.now + 1);
    }
    assert_eq!(bench.progress(7).backlog, 0);
}

/// With four lanes ended, two may be liars', and the three honest operators that remain may all be about to pass a report.
#[test]
fn until_five_lanes_have_ended_a_lagging_operator_checks_no_proof_sooner() {
    let proofs_in_first_job = |lagging: &[u8]| {
        let mut bench = Bench::new(&[2]);
        lagging.iter().for_each(|&operator| bench.node(operator).is_busy = true);
        bench.send_own_numbers(0..1);
        bench.send(&[bench.report(1, 1)], lagging);
        bench.run_until(CUTOFF_MS + 500);
        (bench.node(7).is_busy, bench.node(7).job_ms) = (false, 1_000);
        bench.run_until(CUTOFF_MS + 600);
        bench.counters(7).signatures_checked
    };
    assert_eq!([proofs_in_first_job(&[5, 6, 7]), proofs_in_first_job(&[6, 7])], [0, 1]);
}

/// Until it hands something over, it looks just like a liar that says for ever that it is checking.
#[test]
#[should_panic(expected = "known issue: stalled-lone-holder")]
fn a_report_that_reached_only_an_operator_that_lags_by_half_a_minute_counts() {
    let counted = close_with_lags(0, 30_000).1;
    assert!(counted >= 59);
    assert_eq!(counted, 60, "known issue: stalled-lone-holder");
}
