//! A meter and its operators.

use crate::network::Link;
use crate::servers::{CLOSE, CUTOFF, END, Servers, World, hint, respond};
use gridsum_meter::exchange::Direct;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::datagram::{Request, Response, Subject};
use gridsum_protocol::{Operator, ReportId, UnixMs, coap};

#[track_caller]
fn assert_proves(meter: &Direct, world: &World, verdict: Verdict) {
    assert_eq!((meter.outcome(), meter.poll_timeout()), (Some(verdict), None));
    assert_eq!(meter.receipt().unwrap().verify(&world.committee), Ok(verdict));
}

/// The datagrams that are due, by operator.
fn flush(meter: &mut Direct, now: UnixMs) -> Vec<Vec<u8>> {
    std::iter::from_fn(|| meter.poll_transmit(now)).map(|(_, datagram)| datagram).collect()
}

#[test]
fn prompt_acks_take_one_datagram_each_way_and_slow_ones_a_poll_more() {
    for world in [4, 7, 10].map(World::new) {
        let size = world.committee.threshold().size();
        for (ack_ms, polls_max) in [(300, 0), (10_000, size)] {
            let (mut meter, mut servers) = (world.direct(CLOSE), Servers::new(&world, ack_ms));
            let log = Link::GOOD.run(&mut meter, CLOSE..END, |to, now, it| servers.serve(to, now, it));
            assert_proves(&meter, &world, Verdict::Saved);
            assert!(log.counts().0 == size && log.counts().1 <= polls_max, "{:?}", log.counts());
        }
    }
}

#[test]
fn loss_duplication_and_reordering_cost_only_time_even_with_two_operators_down() {
    let world = World::new(7);
    for seed in 0..200 {
        let link = Link { loss: 0.25, duplication: 0.25, delay_ms: 20, jitter_ms: 3_000, seed };
        let start = CLOSE + seed * 150;
        let (mut meter, mut servers) = (world.direct(start), Servers::new(&world, seed * 40));
        link.run(&mut meter, start..END, |to, now, it| (to.0 > 2).then(|| servers.serve(to, now, it))?);
        assert_proves(&meter, &world, Verdict::Saved);
    }
}

/// When the last ack crosses such a path is a matter of luck. That the reading is owed its place must not be.
#[test]
fn on_such_a_path_every_report_reaches_three_living_operators_in_time() {
    let world = World::new(7);
    for seed in 0..6_000 {
        let link = Link { loss: 0.25, duplication: 0.25, delay_ms: 20, jitter_ms: 3_000, seed };
        let (start, mut servers) = (CLOSE + seed * 5, Servers::new(&world, 1_000_000));
        link.run(&mut world.direct(start), start..CUTOFF, |to, now, it| {
            (to.0 > 2 && now <= CUTOFF).then(|| servers.serve(to, now, it))?
        });
        assert!(servers.arrivals.len() >= 3, "seed {seed}");
    }
}

#[test]
fn operators_that_are_busy_are_sent_the_report_again_in_time_whatever_wait_they_ask_for() {
    let (world, start) = (World::new(7), CUTOFF - 25_000);
    let (mut meter, mut servers) = (world.direct(start), Servers::new(&world, 300));
    Link::GOOD.run(&mut meter, start..END, |to, now, it| match now < CUTOFF - 5_000 {
        true => Some((now, world.notice(to, it, Notice::Busy, 30_000))),
        false => servers.serve(to, now, it),
    });
    assert_proves(&meter, &world, Verdict::Saved);
}

#[test]
fn a_notice_counts_although_it_takes_longer_than_the_timeout() {
    let world = World::new(7);
    let (mut meter, mut servers) = (world.direct(CLOSE), Servers::new(&world, 40_000));
    let link = Link { delay_ms: 3_500, ..Link::GOOD };
    let log = link.run(&mut meter, CLOSE..END, |to, now, it| servers.serve(to, now, it));
    assert_proves(&meter, &world, Verdict::Saved);
    assert!(log.sent.iter().all(|sent| !sent.has_report || sent.at < CLOSE + 8_000), "{:?}", log.counts());
}

#[test]
fn an_operator_that_restarts_empty_is_sent_the_report_again() {
    let world = World::new(4);
    let (mut meter, mut before, mut after) =
        (world.direct(CLOSE), Servers::new(&world, 5_000), Servers::new(&world, 0));
    let log = Link::GOOD.run(&mut meter, CLOSE..END, |to, now, it| match to.0 {
        1 => None,
        2 if now > CLOSE + 2_000 => after.serve(to, now, it),
        _ => before.serve(to, now, it),
    });
    assert_proves(&meter, &world, Verdict::Saved);
    assert_eq!(Vec::from_iter(log.to(2).map(|sent| sent.has_report)), [true, false, true]);
    assert_eq!(log.to(1).filter(|sent| sent.has_report).count(), 1, "a quorum had it, so polls were enough");
}

#[test]
fn silent_operators_get_the_report_ever_more_rarely_then_often_just_before_the_cutoff_and_then_polls() {
    let log = Link::GOOD.run(&mut World::new(7).direct(CLOSE), CLOSE..END, |_, _, _| None);
    for operator in 1..=7 {
        let between = |from, until| log.to(operator).filter(|sent| (from..until).contains(&sent.at)).count();
        assert!(between(CLOSE, CLOSE + 30_000) <= 4, "a full link is given room");
        assert!(between(CUTOFF - 10_000, CUTOFF) >= 3, "an operator that comes back hears in time");
        assert!(between(CUTOFF - 4_000, CUTOFF) >= 1 && between(CLOSE, END) < 25);
        assert!(log.to(operator).all(|sent| sent.has_report == (sent.at <= CUTOFF)));
        let times: Vec<_> = log.to(operator).map(|sent| sent.at).collect();
        for pair in times.windows(2).filter(|pair| pair[0] <= CUTOFF) {
            assert!(pair[1].min(CUTOFF) - pair[0] <= ((CUTOFF - pair[0]) / 2).max(1_800), "{times:?}");
        }
        assert!(times.last() > Some(&CUTOFF), "it never polled");
    }
}

#[test]
fn once_a_quorum_have_the_report_one_operator_is_polled_at_a_time() {
    let world = World::new(7);
    let pending = |to: Operator, now, it: &[u8]| {
        (to.0 <= 5).then(|| (now, world.notice(to, it, Notice::Pending, 3_000)))
    };
    let (reports, polls) = Link::GOOD.run(&mut world.direct(CLOSE), CLOSE..CUTOFF, pending).counts();
    assert!(reports == 7 && polls <= 9, "{reports} reports and {polls} polls");
}

#[test]
fn hints_of_refusal_end_no_exchange_and_hurry_no_datagram() {
    let world = World::new(7);
    let unanswered = Link::GOOD.run(&mut world.direct(CLOSE), CLOSE..END, |_, _, _: &[u8]| None).sent.len();
    for refusers in [2, 3, 7] {
        let mut meter = world.direct(CLOSE);
        let refuse = |to: Operator, now, it: &[u8]| {
            (to.0 <= refusers).then(|| (now, hint(it, Notice::UnknownMeter, 0)))
        };
        let log = Link::GOOD.run(&mut meter, CLOSE..END, refuse);
        assert!(meter.poll_timeout().is_some());
        assert_eq!(log.sent.len(), unanswered);
        assert!(log.sent.iter().any(|sent| sent.at > CUTOFF));
    }
}

#[test]
fn one_operator_cannot_give_hints_in_the_names_of_others() {
    let mut meter = World::new(7).direct(CLOSE);
    let mut forgery = hint(&flush(&mut meter, CLOSE)[0], Notice::UnknownMeter, 0);
    for number in 1..=7 {
        // The token's last byte names the operator.
        forgery[11] = number;
        meter.handle(CUTOFF + 1, &forgery);
    }
    assert_eq!(Vec::from_iter(meter.notices().iter()), [(Operator(1), Notice::UnknownMeter)]);
}

#[test]
fn while_the_totals_are_overdue_one_operator_is_polled_at_a_time_and_each_in_turn() {
    let (from, until) = (CUTOFF + 16_000, CUTOFF + 80_000);
    let log = Link::GOOD.run(&mut World::new(7).direct(CLOSE), CLOSE..until, |_, _, _| None);
    let polls = |operator| log.to(operator).filter(|sent| (from..until).contains(&sent.at)).count();
    assert!((1..=7).all(|operator| polls(operator) >= 1));
    assert_eq!((1..=7).map(polls).sum::<usize>(), 8);
}

#[test]
fn spoofed_answers_change_nothing_but_the_notices() {
    let (world, stranger) = (World::new(7), World::new(10));
    let mut meter = world.direct(CLOSE);
    let requests = flush(&mut meter, CLOSE);
    let due = meter.poll_timeout();
    for (operator, request) in world.committee.threshold().operators().zip(&requests) {
        let (key, id) = (world.dealer.ticket_keys()[(operator.index() + 1) % 7], world.parcel.id());
        let (_, Request::Report(credential, _)) = coap::read_request(request).unwrap() else { panic!() };
        let (notice, wait_ms) = (Notice::Pending, u16::MAX);
        let other_report = Subject { id: ReportId::default(), ..world.subject() };
        let other_interval = Subject { interval: 0, ..world.subject() };
        for forgery in [
            Response::Notice {
                notice,
                wait_ms,
                tag: key.notice_tag(&id, credential.counter, notice, wait_ms),
            },
            Response::Notice { notice, wait_ms, tag: credential.ticket },
            Response::Verdict(stranger.verdict(operator, Verdict::Late, world.subject())),
            Response::Verdict(world.verdict(Operator(operator.0 % 7 + 1), Verdict::Late, world.subject())),
            Response::Verdict(world.verdict(operator, Verdict::Saved, other_report)),
            Response::Verdict(world.verdict(operator, Verdict::Saved, other_interval)),
            Response::Hint { notice, wait_ms },
            Response::Hint { notice: Notice::UnknownMeter, wait_ms },
        ] {
            meter.handle(CLOSE + 1, &respond(request, &forgery));
        }
    }
    assert_eq!((meter.poll_timeout(), meter.awaited().len(), meter.holders().len()), (due, 7, 0));
    assert_eq!(
        (meter.votes(), meter.notices().main_refusal()),
        (Default::default(), Some(Notice::UnknownMeter))
    );
}

#[test]
fn no_bit_of_a_notice_s_payload_can_be_changed() {
    let world = World::new(4);
    let request = flush(&mut world.direct(CLOSE), CLOSE).remove(0);
    let notice = world.notice(Operator(1), &request, Notice::Pending, 700);
    let is_believed = |datagram: &[u8]| {
        let mut meter = world.direct(CLOSE);
        flush(&mut meter, CLOSE);
        meter.handle(CLOSE + 1, datagram);
        meter.notices().iter().next().is_some() || !meter.holders().is_empty()
    };
    assert!(is_believed(&notice));
    // CoAP's first byte only says what kind of message this is, and the next bit which of two codes for success it has.
    for bit in 9..notice.len() * 8 {
        let mut changed = notice.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_believed(&changed), "bit {bit}");
    }
}

#[test]
fn a_replayed_notice_puts_nothing_off() {
    let world = World::new(4);
    let mut meter = world.direct(CLOSE);
    let requests = flush(&mut meter, CLOSE);
    let notices = [1, 2, 3, 4].map(|number| {
        world.notice(Operator(number), &requests[usize::from(number) - 1], Notice::Pending, 5_000)
    });
    let replay = |meter: &mut Direct, now| {
        let due = meter.poll_timeout();
        notices.iter().for_each(|notice| _ = meter.handle(now, notice));
        meter.poll_timeout() != due
    };
    assert!(replay(&mut meter, CLOSE + 900));
    assert!(!replay(&mut meter, CLOSE + 4_000));
    for now in (1..=4).map(|turn| CLOSE + turn * 8_000) {
        let polls = flush(&mut meter, now);
        assert_eq!(polls.len(), 1, "the report is safe, so they are polled in turn");
        // The pause between polls would hide a timer that was put off. But a notice that is believed replaces a hint.
        meter.handle(now + 5, &hint(&polls[0], Notice::Busy, 0));
        let hinted = Vec::from_iter(meter.notices().iter());
        assert!(hinted.iter().any(|(_, notice)| *notice == Notice::Busy));
        assert!(!replay(&mut meter, now + 10));
        assert_eq!(Vec::from_iter(meter.notices().iter()), hinted, "a replay was taken for an answer");
    }

    let mut rebooted = world.rebooted(CLOSE, CLOSE + 8_000);
    flush(&mut rebooted, CLOSE + 8_000);
    assert!(!replay(&mut rebooted, CLOSE + 8_010));
}

#[test]
fn the_counter_goes_on_rising_after_a_reboot() {
    let world = World::new(4);
    let mut counters = Vec::new();
    for span in [CLOSE..CLOSE + 20_000, CLOSE + 20_010..CUTOFF, CUTOFF + 10..END] {
        Link::GOOD.run(&mut world.rebooted(CLOSE, span.start), span, |to, now, it| {
            let (_, Request::Report(credential, _) | Request::Poll(credential, _)) =
                coap::read_request(it).unwrap()
            else {
                panic!()
            };
            counters.extend((to.0 == 1).then_some(credential.counter));
            Some((now, world.notice(to, it, Notice::Missing, 0)))
        });
    }
    assert!(counters[0] > 0 && counters.is_sorted_by(|a, b| a < b), "{counters:?}");
}

#[test]
fn two_liars_can_neither_change_the_outcome_nor_drain_the_battery() {
    let world = World::new(7);
    let verdict =
        |to, it: &[u8], said| respond(it, &Response::Verdict(world.verdict(to, said, world.subject())));
    type Lie<'a> = &'a dyn Fn(Operator, &[u8]) -> Vec<u8>;
    let lies: [Lie; _] = [
        &|to, it| verdict(to, it, Verdict::Invalid),
        &|to, it| verdict(to, it, Verdict::Saved),
        &|to, it| world.notice(to, it, Notice::UnknownMeter, 0),
        &|to, it| world.notice(to, it, Notice::Missing, 0),
        &|to, it| world.notice(to, it, Notice::Pending, 1),
        &|to, it| world.notice(to, it, Notice::Pending, u16::MAX),
        &|_, it| hint(it, Notice::Missing, 0),
    ];
    for lie in lies {
        for (start, outcome) in [(CLOSE, Verdict::Saved), (CUTOFF + 1, Verdict::Late)] {
            let (mut meter, mut servers) = (world.direct(start), Servers::new(&world, 100_000));
            let log = Link::GOOD.run(&mut meter, start..END, |to, now, it| match to.0 {
                1 | 2 => Some((now, lie(to, it))),
                _ => servers.serve(to, now, it),
            });
            assert_proves(&meter, &world, outcome);
            assert!((1..35).contains(&log.to(1).count()), "{} datagrams to one liar", log.to(1).count());
        }
    }
}

#[test]
fn liars_who_claim_to_hold_the_report_do_not_keep_it_from_the_others() {
    let world = World::new(7);
    let (mut meter, mut servers) = (world.direct(CLOSE), Servers::new(&world, 0));
    Link::GOOD.run(&mut meter, CLOSE..END, |to, now, it| match to.0 {
        1 | 2 => Some((now, world.notice(to, it, Notice::Pending, u16::MAX))),
        3 | 4 => servers.serve(to, now, it),
        _ => (now > CUTOFF - 3_000).then(|| servers.serve(to, now, it))?,
    });
    assert_proves(&meter, &world, Verdict::Saved);
    assert_eq!(servers.arrivals.len(), 5);
}

#[test]
fn three_refusals_under_the_operators_keys_end_the_exchange() {
    let world = World::new(7);
    let mut meter = world.direct(CLOSE);
    let refuse = |to: Operator, now, it: &[u8]| {
        (to.0 <= 3).then(|| (now, world.notice(to, it, Notice::WrongClass, 0)))
    };
    assert_eq!(Link::GOOD.run(&mut meter, CLOSE..END, refuse).counts(), (7, 0));
    assert_eq!((meter.poll_timeout(), meter.receipt()), (None, None));
    assert_eq!(meter.notices().main_refusal(), Some(Notice::WrongClass));
}

#[test]
fn a_late_meter_only_asks_for_its_verdict_whatever_two_liars_say() {
    let world = World::new(7);
    let mut meter = world.direct(CUTOFF + 1);
    let mut servers = Servers::new(&world, 0);
    let log = Link::GOOD.run(&mut meter, CUTOFF + 1..END, |to, now, it| match to.0 {
        1 | 2 => Some((now, world.notice(to, it, Notice::Missing, 0))),
        _ => (now > CUTOFF + 5_000).then(|| servers.serve(to, now, it))?,
    });
    assert_proves(&meter, &world, Verdict::Late);
    assert_eq!(log.counts().0, 0);
}

#[test]
fn a_meter_whose_clock_is_ahead_is_told_that_there_is_still_time() {
    const AHEAD_MS: u64 = 20_000;
    let world = World::new(7);
    for first_sent in [CUTOFF, CUTOFF + 1] {
        let (mut meter, mut servers) = (world.rebooted(first_sent, CUTOFF + 1), Servers::new(&world, 0));
        Link::GOOD.run(&mut meter, CUTOFF + 1..END, |to, now, it| {
            servers.serve(to, now - AHEAD_MS, it).map(|(at, response)| (at + AHEAD_MS, response))
        });
        assert_proves(&meter, &world, Verdict::Saved);
    }
}

#[test]
fn a_meter_that_reboots_after_the_cutoff_learns_that_it_was_saved() {
    let world = World::new(7);
    let mut servers = Servers::new(&world, 5_000);
    Link::GOOD.run(&mut world.direct(CLOSE), CLOSE..CLOSE + 100, |to, now, it| servers.serve(to, now, it));
    let mut meter = world.rebooted(CLOSE, CUTOFF + 30_000);
    Link::GOOD.run(&mut meter, CUTOFF + 30_000..END, |to, now, it| servers.serve(to, now, it));
    assert_proves(&meter, &world, Verdict::Saved);
}

#[test]
fn operators_that_are_busy_after_a_stall_keep_no_meter_from_its_receipt_for_a_minute() {
    assert_saved_within_a_minute_beside_operators_that_are_busy_for(40_000);
}

#[test]
fn nor_do_operators_that_are_busy_for_most_of_that_minute() {
    assert_saved_within_a_minute_beside_operators_that_are_busy_for(55_000);
}

fn assert_saved_within_a_minute_beside_operators_that_are_busy_for(busy_ms: u64) {
    let (world, mut late) = (World::new(7), Vec::new());
    for (stall_s, prompt) in (90..150).flat_map(|stall_s| (0..5).map(move |prompt| (stall_s, prompt))) {
        let totals = CLOSE + stall_s * 1_000;
        let (mut meter, mut servers) = (world.direct(CLOSE), Servers::new(&world, 0));
        Link::GOOD.run(&mut meter, CLOSE..totals + 60_000, |to, now, it| {
            if now < totals {
                Some((now, world.notice(to, it, Notice::Pending, 4_000)))
            } else if now < totals + busy_ms && to.0 > prompt {
                Some((now, world.notice(to, it, Notice::Busy, 4_000)))
            } else {
                servers.arrivals.insert(to, CLOSE);
                servers.serve(to, now, it)
            }
        });
        late.extend((meter.outcome() != Some(Verdict::Saved)).then_some((stall_s, prompt)));
    }
    assert_eq!(late, [], "late, by seconds of stall and prompt operators");
}
