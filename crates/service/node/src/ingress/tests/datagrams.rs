use super::{METERS, OPEN, PAST, Rig, play};
use crate::ingress::admission::REPEATS_QUEUED_MAX;
use crate::ingress::datagrams::{HINTS_PER_S, OVERFLOW_REPLAYS_PER_S, REPLAYS_PER_S};
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::coap;
use gridsum_protocol::datagram::{Credential, HOLD_MS, Request, Response, Subject, Wanted};
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// What each rate limit allows at one moment.
const REPLAYS: usize = REPLAYS_PER_S as usize / 10;
const HINTS: usize = HINTS_PER_S as usize / 10;
const ATTACKER: usize = 99;

fn verdicts(responses: Vec<Response>) -> Vec<Verdict> {
    let verdict =
        |response| if let Response::Verdict(signed) = response { Some(signed.verdict) } else { None };
    responses.into_iter().filter_map(verdict).collect()
}

#[test]
fn replays_have_a_rate_limit_and_cost_first_reports_and_fresh_polls_nothing() {
    play(async |mut rig| {
        let (replayed, other) = (rig.report(0, OPEN), rig.report(1, OPEN));
        rig.send(ATTACKER, &rig.copy(&replayed, 1), 10 * REPLAYS);
        assert_eq!(rig.arrivals().len(), 1 + REPLAYS);

        rig.wait(300).await;
        rig.send(ATTACKER, &rig.copy(&replayed, 1), 10 * REPLAYS);
        assert_eq!(rig.arrivals().len(), REPLAYS);
        rig.send(0, &rig.poll(&replayed, 2), 1);
        rig.send(1, &rig.copy(&other, 1), 1);
        let taken: Vec<_> =
            rig.arrivals().iter().map(|it| (it.entry.id, it.report.is_some(), it.waits)).collect();
        assert_eq!(taken, [(replayed.id(), false, false), (other.id(), true, true)]);
    });
}

#[test]
fn a_meter_gets_its_verdict_though_a_strangers_copies_overtake_its_report() {
    play(async |mut rig| {
        let copy = rig.copy(&rig.report(0, OPEN), 1);
        rig.send(ATTACKER, &copy, 2 * REPLAYS);
        rig.send(0, &copy, 1);
        for submission in rig.submissions() {
            let positions = 0..submission.arrivals.len() as u16;
            let _ =
                submission.answers.send(positions.map(|it| (it, Answer::Verdict(Verdict::Saved))).collect());
        }
        rig.wait(HOLD_MS).await;
        assert!(!verdicts(rig.responses(ATTACKER)).is_empty());
        assert_eq!(verdicts(rig.responses(0)), [Verdict::Saved]);
    });
}

impl Rig {
    /// Runs the reader for a second, beside a round that has saved every report.
    async fn save_for_a_second(&mut self) {
        for _ in 0..50 {
            self.intake.flush();
            for submission in self.submissions() {
                let saved =
                    (0..submission.arrivals.len() as u16).map(|it| (it, Answer::Verdict(Verdict::Saved)));
                let _ = submission.answers.send(saved.collect());
            }
            self.wait(20).await;
        }
    }
}

/// The last case is a term that is over, in which a stranger needs no ticket.
#[test]
fn nor_does_a_burst_from_forged_addresses_keep_it_from_its_verdict_in_an_open_or_a_past_interval() {
    const COPIES: usize = 40_000;
    for (interval, has_keys) in [(OPEN, true), (PAST, true), (PAST, false)] {
        play(async |mut rig| {
            if !has_keys {
                rig.membership_writer.leave_seat(0);
            }
            let (poll, now) = (rig.poll(&rig.report(0, interval), 1), rig.worker.now());
            (1..=COPIES).for_each(|from| rig.intake.take(from, now, &poll));
            // One has the meter's own address, and a token that the meter does not know.
            let mut altered = poll.clone();
            altered[4] ^= 1;
            rig.intake.take(0, now, &altered);
            rig.save_for_a_second().await;
            let answered = std::mem::take(&mut *rig.responses.lock()).len();
            assert!((1_000..COPIES / 2).contains(&answered), "{answered}");

            (1..=COPIES).for_each(|from| rig.intake.take(from, now + 100, &poll));
            [altered, poll].iter().for_each(|datagram| rig.intake.take(0, now + 100, datagram));
            rig.save_for_a_second().await;
            let sent = rig.responses.lock();
            let is_meters = |(to, bytes): &&(_, Vec<u8>)| *to == 0 && coap::token(bytes) == Some(b"token");
            let told =
                sent.iter().filter(is_meters).filter_map(|(_, bytes)| Some(coap::read_response(bytes)?.1));
            assert_eq!(verdicts(told.collect()), [Verdict::Saved]);
        });
    }
}

#[test]
fn replays_over_the_limit_wait_while_the_link_is_full_and_leave_room_for_fresh_polls() {
    play(async |mut rig| {
        let has_room = Arc::new(AtomicBool::new(false));
        let gauge = has_room.clone();
        rig.intake = rig.intake.with_link_gauge(move || gauge.load(Relaxed));
        let (report, now) = (rig.report(0, OPEN), rig.worker.now());
        let poll = rig.poll(&report, 1);
        (1..10_000).for_each(|from| rig.send_at(now, from, &poll, 1));
        assert_eq!(rig.arrivals().len(), 1 + REPLAYS);
        has_room.store(true, Relaxed);
        rig.intake.flush();
        assert_eq!(rig.arrivals().len(), OVERFLOW_REPLAYS_PER_S as usize / 10);

        // The round is held up.
        for _ in 0..40 {
            rig.wait(100).await;
            (1..3_000).for_each(|from| rig.intake.take(from, rig.worker.now(), &poll));
            rig.intake.flush();
        }
        rig.send(0, &rig.poll(&rig.report(1, OPEN), 1), 1);
        assert!(rig.arrivals().last().is_some_and(|last| last.entry.slot == 1));
    });
}

#[test]
fn a_hacked_meter_cannot_make_more_fresh_polls_than_an_honest_one() {
    play(async |mut rig| {
        let report = rig.report(0, OPEN);
        (1..5_000).for_each(|counter| rig.send(0, &rig.poll(&report, counter), 1));
        assert_eq!(rig.arrivals().len(), 1 + REPLAYS);
    });
}

#[test]
fn a_round_that_is_held_up_queues_only_so_many_repeats_and_every_first_report() {
    play(async |mut rig| {
        let (replayed, now) = (rig.copy(&rig.report(0, OPEN), 1), rig.worker.now());
        for tenth in 0..(REPEATS_QUEUED_MAX / REPLAYS + 10) as u64 {
            rig.send_at(now + 100 * tenth, ATTACKER, &replayed, REPLAYS);
        }
        rig.send(1, &rig.copy(&rig.report(1, OPEN), 1), 1);
        let arrivals = rig.arrivals();
        assert_eq!(arrivals.len(), 2 + REPEATS_QUEUED_MAX);
        assert!(arrivals.last().is_some_and(|last| last.entry.slot == 1 && last.report.is_some()));
    });
}

#[test]
fn a_report_is_admitted_though_it_was_first_replayed_as_a_poll() {
    play(async |mut rig| {
        let report = rig.report(0, OPEN);
        rig.send(ATTACKER, &rig.poll(&report, 1), 10 * REPLAYS);
        rig.send(0, &rig.copy(&report, 1), 1);
        assert!(rig.arrivals().iter().any(|arrival| arrival.report.is_some()));
    });
}

/// With several sockets, or uploads, a late replay can be read before the report that lies in a backlog.
#[test]
fn a_late_replay_does_not_take_the_place_of_a_report_that_came_on_time() {
    play(async |mut rig| {
        let (copy, cutoff) = (rig.copy(&rig.report(0, OPEN), 1), rig.admission.cutoff);
        rig.send_at(cutoff + 1, ATTACKER, &copy, 10 * REPLAYS);
        rig.send_at(cutoff, 0, &copy, 1);
        assert_eq!(rig.arrivals().iter().filter(|arrival| arrival.on_time).count(), 1);
    });
}

#[test]
fn reports_are_admitted_while_the_responder_is_stuck() {
    play(async |mut rig| {
        // Nothing else runs until the test waits.
        let (replayed, now) = (rig.poll(&rig.report(0, OPEN), 1), rig.worker.now());
        (0..5_000).for_each(|ms| rig.send_at(now + ms, ATTACKER, &replayed, 1));
        rig.send(1, &rig.copy(&rig.report(1, OPEN), 1), 1);
        assert!(rig.arrivals().iter().any(|arrival| arrival.report.is_some()));
    });
}

#[test]
fn a_request_is_answered_in_time_and_a_slow_verdict_follows_unasked() {
    play(async |mut rig| {
        let reports = [0, 1].map(|meter| rig.report(meter, OPEN));
        (0..2).for_each(|meter| rig.send(meter, &rig.copy(&reports[meter], 7), 1));
        let submissions = rig.submissions();
        (0..2).for_each(|_| assert!(submissions[0].answers.send(vec![(0, Answer::Verdict(Verdict::Saved))])));
        rig.wait(HOLD_MS).await;
        assert_eq!(verdicts(rig.responses(0)), [Verdict::Saved]);
        let [Response::Notice { notice: Notice::Pending, wait_ms, tag }] = rig.responses(1)[..] else {
            panic!("the other is told to wait");
        };
        let key = rig.meters[1].ticket_keys()[0];
        assert_eq!(tag, key.notice_tag(&reports[1].id(), 7, Notice::Pending, wait_ms));
        assert!(submissions[1].answers.send(vec![(0, Answer::Verdict(Verdict::Saved))]));
        rig.wait(HOLD_MS).await;
        assert_eq!(verdicts(rig.responses(1)), [Verdict::Saved]);
        assert!(submissions.iter().all(|submission| submission.answers.is_closed()), "both are forgotten");
    });
}

/// A meter takes `pending` to mean that the operator holds its report, and stops sending once a quorum say so.
#[test]
fn a_slow_round_does_not_make_a_worker_say_pending_of_a_report_that_it_lacks() {
    play(async |mut rig| {
        let reports = [0, 1].map(|meter| rig.report(meter, OPEN));
        rig.send(2, &rig.copy(&reports[1], 7), 1);
        rig.wait(HOLD_MS).await;
        (0..2).for_each(|meter| rig.send(meter, &rig.poll(&reports[meter], 8), 1));
        rig.wait(HOLD_MS).await;
        assert!(matches!(rig.responses(0)[..], [Response::Notice { notice: Notice::Busy, .. }]));
        assert!(matches!(rig.responses(1)[..], [Response::Notice { notice: Notice::Pending, .. }]));
    });
}

/// A client that does not observe gets only one response, which comes when the round fails or the worker gives up.
#[test]
fn nor_does_a_round_that_never_answers() {
    for has_failed in [false, true] {
        play(async |mut rig| {
            let report = rig.report(0, OPEN);
            let ticket = rig.meters[0].ticket_keys()[0]
                .ticket(&gridsum_protocol::datagram::poll_digest(OPEN, &report.id()), 7);
            let poll = Request::poll(Credential { counter: 7, ticket }, (&report).into());
            rig.send(0, &coap::request(1, b"token", poll), 1);
            let _kept = Some(rig.submissions()).filter(|_| !has_failed);
            rig.wait(31_000).await;
            assert!(matches!(rig.responses(0)[..], [Response::Notice { notice: Notice::Busy, .. }]));
        });
    }
}

#[test]
fn a_request_whose_round_never_answers_is_forgotten() {
    play(async |mut rig| {
        rig.send(0, &rig.copy(&rig.report(0, OPEN), 7), 1);
        let submissions = rig.submissions();
        rig.wait(31_000).await;
        assert_eq!(rig.responses(0).len(), 1);
        assert!(submissions[0].answers.is_closed());
    });
}

#[test]
fn what_has_no_good_ticket_gets_only_a_hint() {
    play(async |mut rig| {
        let (report, ticketless) =
            (rig.report(0, OPEN), Credential { counter: 1, ticket: Default::default() });
        let poll = |subject| coap::request(1, b"token", Request::poll(ticketless, subject));
        let cases = [
            (coap::request(1, b"token", Request::report(ticketless, report.bytes())), Notice::BadTicket),
            (poll((&report).into()), Notice::BadTicket),
            (poll(Subject { meter: 1_000, ..(&report).into() }), Notice::UnknownMeter),
            (poll(Subject { interval: u64::MAX, ..(&report).into() }), Notice::Future),
            (rig.copy(&rig.report(METERS - 1, OPEN), 1), Notice::Busy),
        ];
        for (datagram, notice) in cases {
            rig.send(ATTACKER, &datagram, 10 * HINTS);
            rig.wait(100).await;
            assert_eq!(rig.responses(ATTACKER), vec![Response::Hint { notice, wait_ms: 0 }; HINTS]);
        }
        rig.send(0, &rig.copy(&report, 1), 1);
        assert!(matches!(&rig.arrivals()[..], [only] if only.waits), "the meter's place was still free");
    });
}

#[test]
fn a_past_interval_is_answered_from_its_list_with_and_without_keys() {
    play(async |mut rig| {
        let reports = [rig.report(0, PAST), rig.meters[0].report(PAST, 2).unwrap(), rig.report(1, PAST)];
        let forged = Request::poll(rig.credential(&reports[0], 1), (&reports[2]).into());
        for has_keys in [true, false] {
            reports.iter().for_each(|report| rig.send(0, &rig.poll(report, 1), 1));
            rig.send(ATTACKER, &coap::request(1, b"token", forged.clone()), 10 * HINTS);
            rig.wait(HOLD_MS).await;
            assert_eq!(verdicts(rig.responses(0)), [Verdict::Saved, Verdict::Late, Verdict::Conflict]);
            let for_strangers = if has_keys { 0 } else { HINTS - reports.len() };
            assert_eq!(verdicts(rig.responses(ATTACKER)).len(), for_strangers);
            rig.membership_writer.leave_seat(0);
        }
    });
}

#[test]
fn where_lists_are_private_a_poll_whose_ticket_cannot_be_checked_does_not_show_who_has_reported() {
    play(async |mut rig| {
        rig.ingress.set_private_lists(true);
        rig.membership_writer.leave_seat(0);
        let reports = [rig.report(0, PAST), rig.meters[0].report(PAST, 2).unwrap(), rig.report(1, PAST)];
        (0..3).for_each(|from| rig.send(from, &rig.poll(&reports[from], 1), 1));
        rig.wait(HOLD_MS).await;
        assert_eq!(verdicts(rig.responses(0)), [Verdict::Saved]);
        let [listed, unlisted] = [1, 2].map(|from| rig.responses(from));
        assert_eq!((listed.len(), &listed), (1, &unlisted));
    });
}

#[test]
fn where_lists_are_private_a_late_meter_is_told_so_after_a_change_of_the_roster_and_no_stranger_is() {
    play(async |mut rig| {
        rig.ingress.set_private_lists(true);
        rig.move_to_a_later_term();
        let report = rig.report(1, PAST);
        let ticketless = Credential { counter: 1, ticket: Default::default() };
        rig.send(0, &rig.copy(&report, 1), 1);
        rig.send(1, &rig.poll(&report, 2), 1);
        rig.send(2, &coap::observe(1, b"token", Request::poll(ticketless, (&report).into())), 1);
        rig.wait(HOLD_MS).await;
        assert_eq!([0, 1].map(|from| verdicts(rig.responses(from))), [[Verdict::Late]; 2]);
        assert!(matches!(rig.responses(2)[..], [Response::Hint { notice: Notice::Unknown, .. }]));
    });
}

#[test]
fn replays_about_a_past_interval_do_not_keep_a_late_meter_from_its_verdict() {
    play(async |mut rig| {
        rig.send(ATTACKER, &rig.poll(&rig.report(0, PAST), 1), 100 * HINTS);
        rig.send(1, &rig.poll(&rig.report(1, PAST), 1), 1);
        rig.wait(HOLD_MS).await;
        assert_eq!(verdicts(rig.responses(1)), [Verdict::Late]);
        assert!(rig.responses(ATTACKER).len() <= 1 + HINTS);
    });
}

#[test]
fn requests_for_a_handover_have_no_allowance_for_a_stranger_to_use_up() {
    play(async |mut rig| {
        let question =
            coap::request(1, b"token", Request::handover(Wanted { epoch: 1, offset: 0, bytes: 0 }));
        rig.send(ATTACKER, &question, 50_000);
        rig.send(0, &question, 1);
        assert!(rig.pieces.try_iter().flatten().any(|request| request.from == 0));
    });
}

#[test]
fn strangers_cannot_fill_the_responders_queue() {
    play(async |mut rig| {
        let (past, now) = (rig.poll(&rig.report(0, PAST), 1), rig.worker.now());
        for ms in 0..5_000 {
            rig.send_at(now + ms, ATTACKER, if ms % 2 == 0 { &past } else { &past[..20] }, 1);
        }
        rig.send(1, &rig.copy(&rig.report(1, OPEN), 1), 1);
        rig.wait(HOLD_MS).await;
        assert_eq!(rig.responses(1).len(), 1);
    });
}

#[test]
fn a_damaged_datagram_brings_in_no_other_report_and_draws_no_longer_response() {
    play(async |mut rig| {
        let (open, past) = (rig.report(0, OPEN), rig.report(0, PAST));
        let sound = [rig.copy(&open, 1), rig.poll(&open, 1), rig.copy(&past, 1), rig.poll(&past, 1)];
        let mut rng = rand::rngs::StdRng::seed_from_u64(2);
        for round in 0..20_000 {
            let mut datagram = sound[round % sound.len()].clone();
            for _ in 0..rng.random_range(0..3) {
                let span = [16, 80, datagram.len()][rng.random_range(0..3)];
                datagram[rng.random_range(0..span)] = rng.random();
            }
            let bytes_max = [100, 10_000][rng.random_range(0..2)];
            datagram.truncate(rng.random_range(0..bytes_max));
            rig.send(datagram.len(), &datagram, 1);
            for submission in rig.submissions() {
                assert!(submission.arrivals.iter().all(|arrival| arrival.entry.id == open.id()));
                let _ = submission.answers.send(vec![(0, Answer::Verdict(Verdict::Saved))]);
            }
            if round % 100 == 0 {
                rig.wait(100).await;
            }
        }
        let responses = rig.responses.lock();
        assert!(responses.len() > 5_000, "{} responses", responses.len());
        assert!(responses.iter().all(|(request_bytes, response)| response.len() <= *request_bytes));
    });
}

#[test]
fn one_meter_that_has_asked_for_a_note_cannot_keep_a_round_for_minutes() {
    play(async |mut rig| {
        let (report, mut timer) =
            (rig.report(0, OPEN), crate::round::retirement::RetirementTimer::new(0, 20_000));
        let (parcel, keys) = (rig.meters[0].parcel(OPEN, 1).unwrap(), rig.meters[0].ticket_keys().to_vec());
        for counter in 1..200 {
            let envelope =
                Request::envelope_for(true, &parcel, &keys, gridsum_protocol::Operator(1), counter);
            rig.send(0, &coap::observe(1, b"token", envelope), 1);
        }
        let stay_s = (1..1000).step_by(20).find(|&second: &u32| {
            let ms = u64::from(second) * 1000;
            rig.send_at(rig.admission.cutoff + ms, 0, &rig.poll(&report, second), 1);
            timer.is_over(ms, rig.admission.late_arrivals(), rig.admission.relayed.noted())
        });
        assert!((90..120).contains(&stay_s.unwrap()), "{stay_s:?}");
    });
}
