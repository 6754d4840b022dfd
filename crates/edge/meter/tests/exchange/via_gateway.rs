//! A meter and a gateway.

use crate::network::Link;
use crate::servers::{CLOSE, CUTOFF, END, Servers, World, hint, respond_at_length};
use gridsum_meter::exchange::{SharedLink, ViaGateway, counter_at};
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::datagram::{Response, Subject};
use gridsum_protocol::{ReportId, coap};

fn verdict(meter: &ViaGateway) -> Option<Verdict> {
    meter.outcome().map(|(verdict, _)| *verdict)
}

#[test]
fn a_prompt_receipt_takes_one_datagram_each_way_and_a_slow_one_a_poll_more() {
    for world in [4, 7, 10].map(World::new) {
        for (start, ack_ms, outcome, counts) in [
            (CLOSE, 300, Verdict::Saved, (1, 0)),
            (CLOSE, 10_000, Verdict::Saved, (1, 1)),
            // A rejection in a full group is longer than the parcel, so it takes a padded poll.
            (CUTOFF + 1, 300, Verdict::Late, (1, 1)),
        ] {
            let (mut meter, mut gateway) = (world.via_gateway(start), Servers::new(&world, ack_ms));
            let log = Link::GOOD.run(&mut meter, start..END, |to, now, it| gateway.serve(to, now, it));
            assert_eq!((verdict(&meter), meter.poll_timeout(), log.counts()), (Some(outcome), None, counts));
        }
    }
}

#[test]
fn loss_duplication_and_reordering_cost_only_time() {
    let world = World::new(7);
    for seed in 0..200 {
        let link = Link { loss: 0.25, duplication: 0.25, delay_ms: 20, jitter_ms: 3_000, seed };
        let start = CLOSE + seed * 150;
        let (mut meter, mut gateway) = (world.via_gateway(start), Servers::new(&world, seed * 40));
        link.run(&mut meter, start..END, |to, now, it| gateway.serve(to, now, it));
        assert_eq!(verdict(&meter), Some(Verdict::Saved), "seed {seed}");
    }
}

#[test]
fn three_seconds_before_the_cutoff_leave_time_for_a_second_try_on_a_slow_link() {
    let world = World::new(7);
    for start in (CUTOFF - 4_000..=CUTOFF - 3_000).step_by(10) {
        let (mut meter, mut gateway, mut seen) = (world.via_gateway(start), Servers::new(&world, 0), 0);
        Link { delay_ms: 1_000, ..Link::GOOD }.run(&mut meter, start..END, |to, now, it| {
            seen += 1;
            (seen > 1).then(|| gateway.serve(to, now, it))?
        });
        assert_eq!(verdict(&meter), Some(Verdict::Saved), "{} ms before", CUTOFF - start);
    }
}

#[test]
fn a_receipt_that_follows_a_hint_unasked_saves_the_poll() {
    let world = World::new(7);
    let receipt = Response::Receipt(world.receipt(Verdict::Saved, 5, world.subject()));
    let mut meter = world.via_gateway(CLOSE);
    let log = Link::GOOD.run(&mut meter, CLOSE..END, |_, now, it| {
        let mut pushed = respond_at_length(it, &receipt);
        pushed[2] ^= 0xff;
        [(now + 900, hint(it, Notice::Pending, 4_000)), (now + 3_000, pushed)]
    });
    assert_eq!((verdict(&meter), log.counts()), (Some(Verdict::Saved), (1, 0)));
}

#[test]
fn a_gateway_that_restarts_is_sent_the_parcel_again() {
    let world = World::new(7);
    let (mut meter, mut before, mut after) =
        (world.via_gateway(CLOSE), Servers::new(&world, 5_000), Servers::new(&world, 0));
    let log = Link::GOOD.run(&mut meter, CLOSE..END, |to, now, it| match now < CLOSE + 2_000 {
        true => before.serve(to, now, it),
        false => after.serve(to, now, it),
    });
    assert_eq!((verdict(&meter), log.counts()), (Some(Verdict::Saved), (2, 1)));
}

/// It has lost its link to the operators, and asks for ever longer waits until its restart.
#[test]
fn however_long_it_had_said_to_wait() {
    let world = World::new(7);
    for (start_s, restart_s) in (0..=30).flat_map(|start_s| [35, 40, 50, 55].map(|it| (start_s, it))) {
        let (start, mut gateway) = (CLOSE + 1_000 * start_s, Servers::new(&world, 0));
        let mut meter = world.via_gateway(start);
        Link::GOOD.run(&mut meter, start..END, |to, now, it| match now < CLOSE + 1_000 * restart_s {
            true => Some((now, hint(it, Notice::Pending, 30_000))),
            false => gateway.serve(to, now, it),
        });
        assert_eq!(verdict(&meter), Some(Verdict::Saved), "sent at {start_s} s, and lost at {restart_s} s");
    }
}

#[test]
fn no_receipt_is_believed_but_a_whole_one_for_this_very_report() {
    let (world, stranger) = (World::new(7), World::new(10));
    let ours = world.subject();
    let mut repeated = world.receipt(Verdict::Saved, 4, ours);
    repeated.placements[0].verdicts.extend_from_within(..1);
    let mut meter = world.via_gateway(CLOSE);
    let request = meter.poll_transmit(CLOSE).unwrap();
    let due = meter.poll_timeout();
    for lie in [
        world.receipt(Verdict::Saved, 4, ours),
        world.receipt(Verdict::Late, 2, ours),
        world.receipt(Verdict::Saved, 5, Subject { meter: 8, ..ours }),
        world.receipt(Verdict::Saved, 5, Subject { interval: 0, ..ours }),
        world.receipt(Verdict::Saved, 5, Subject { id: ReportId::default(), ..ours }),
        stranger.receipt(Verdict::Saved, 5, ours),
        repeated,
    ] {
        meter.handle(CLOSE + 1, &respond_at_length(&request, &Response::Receipt(lie)));
        assert_eq!((verdict(&meter), meter.poll_timeout()), (None, due));
    }
    for signers in [5, 4] {
        let receipt = world.receipt(Verdict::Saved, signers, ours);
        meter.handle(CLOSE + 2, &respond_at_length(&request, &Response::Receipt(receipt)));
    }
    assert_eq!(verdict(&meter), Some(Verdict::Saved));
}

#[test]
fn a_hint_counts_once_and_only_with_the_token() {
    let world = World::new(7);
    let mut meter = world.via_gateway(CLOSE);
    let request = meter.poll_transmit(CLOSE).unwrap();
    let (pending, mut guessed) =
        (hint(&request, Notice::Pending, 5_000), hint(&request, Notice::UnknownMeter, 0));
    let mut changes = |now, datagram: &[u8], then_polls: bool| {
        let due = meter.poll_timeout();
        meter.handle(now, datagram);
        let has_changed = meter.poll_timeout() != due;
        assert!(!then_polls || meter.poll_transmit(CLOSE + 7_000).is_some());
        has_changed
    };
    guessed[4] ^= 1;
    assert!(!changes(CLOSE + 1, &guessed, false));
    assert!(changes(CLOSE + 900, &pending, false));
    assert!(!changes(CLOSE + 4_000, &pending, true));
    assert!(!changes(CLOSE + 7_010, &pending, false));
}

#[test]
fn neither_a_refusal_nor_stalling_ends_the_exchange_and_both_cost_few_datagrams() {
    let world = World::new(7);
    let unanswered =
        Link::GOOD.run(&mut world.via_gateway(CLOSE), CLOSE..END, |_, _, _: &[u8]| None).sent.len();
    for (notice, datagrams_max) in
        [(Notice::UnknownMeter, unanswered.min(35)), (Notice::Missing, 35), (Notice::Pending, 35)]
    {
        let mut meter = world.via_gateway(CLOSE);
        let log = Link::GOOD.run(&mut meter, CLOSE..END, |_, now, it| Some((now, hint(it, notice, 0))));
        assert_eq!((verdict(&meter), meter.notice()), (None, Some(notice)));
        assert!(meter.poll_timeout().is_some());
        assert!(log.sent.len() <= datagrams_max, "{} datagrams for {notice:?}", log.sent.len());
    }
}

const MESH: Option<SharedLink> = Some(SharedLink { kbit_s: 100, meters: 2_000 });

/// The first operators' tags are for the meter's report, and the others' for another.
fn deferral(world: &World, request: &[u8], wait_s: u64, good: usize) -> Vec<u8> {
    let id = |index| if index < good { world.parcel.id() } else { ReportId::default() };
    let keys = world.dealer.ticket_keys().iter().enumerate();
    let tags = Vec::from_iter(keys.map(|(index, key)| key.upload_tag(&id(index))));
    coap::read_request(request).unwrap().0.defer(wait_s, &tags).unwrap()
}

#[test]
fn only_the_tags_of_an_honest_operator_spare_a_deferral_its_check() {
    for world in [4, 7, 10].map(World::new) {
        for good in 0..=world.committee.threshold().size() {
            let mut meter = world.via_gateway(CLOSE).on_link(MESH);
            let log = Link::GOOD.run(&mut meter, CLOSE..CUTOFF, |_, now, it| {
                let deferral = deferral(&world, it, 150, good);
                assert_eq!(coap::read_response(&deferral).unwrap().1, Response::deferral(150));
                Some((now, deferral))
            });
            assert_eq!(log.counts(), (1, usize::from(good <= world.committee.threshold().faults())));
        }
    }
}

/// Pins a limit: journal/bugs/bug-deferral-is-checked-once.md
#[test]
fn but_on_a_link_that_has_room_for_parcels_and_not_for_tags_none_is_checked() {
    let world = World::new(7);
    // A meter has 577 and 585 bytes by the cutoff.
    for (kbit_s, checks) in [(77, 0), (78, 1)] {
        let mut meter = world.via_gateway(CLOSE).on_link(Some(SharedLink { kbit_s, meters: 1_000 }));
        let log =
            Link::GOOD.run(&mut meter, CLOSE..CUTOFF, |_, now, it| Some((now, deferral(&world, it, 150, 0))));
        assert_eq!(log.counts(), (1, checks));
    }
}

#[test]
fn there_alone_an_empty_acknowledgement_is_a_deferral_and_only_with_one_id_that_is_not_the_clocks() {
    let world = World::new(7);
    for (kbit_s, is_full) in [(77, true), (78, false)] {
        let mut meter = world.via_gateway(CLOSE).on_link(Some(SharedLink { kbit_s, meters: 1_000 }));
        let [_, id] =
            [CLOSE, CUTOFF - 1].map(|at| coap::message_id(&meter.poll_transmit(at).unwrap()).unwrap());
        assert_ne!(id, counter_at(world.committee.schedule(), world.parcel.interval(), CUTOFF - 1) as u16);
        let mut is_believed = |id: u16| meter.handle(CUTOFF, &[[0x60, 0], id.to_be_bytes()].concat());
        assert!(!(0..=u16::MAX).filter(|&it| it != id).any(&mut is_believed) && is_believed(id) == is_full);
        assert_eq!(meter.poll_timeout() > Some(CUTOFF + 100_000), is_full);
    }
}

#[test]
fn a_deferral_is_believed_only_on_a_thin_link_and_for_as_long_as_that_can_need() {
    let world = World::new(7);
    let due = |link, wait_s| {
        let mut meter = world.via_gateway(CLOSE).on_link(link);
        let request = meter.poll_transmit(CLOSE).unwrap();
        assert!(meter.handle(CLOSE, &deferral(&world, &request, wait_s, 7)));
        meter.poll_timeout().unwrap()
    };
    assert_eq!((due(MESH, 150), due(MESH, 5_000)), (CLOSE + 150_000, CUTOFF + 208_000));
    for wide in [None, Some(SharedLink { kbit_s: 10_000, meters: 2_000 })] {
        assert!(due(wide, 150) < CLOSE + 35_000);
    }
}

#[test]
fn a_refusal_that_follows_a_deferral_is_heard() {
    let world = World::new(7);
    let mut meter = world.via_gateway(CLOSE).on_link(MESH);
    let request = meter.poll_transmit(CLOSE).unwrap();
    meter.handle(CLOSE + 900, &respond_at_length(&request, &Response::deferral(150)));
    meter.handle(CLOSE + 2_000, &hint(&request, Notice::WrongEpoch, 0));
    assert!(meter.hints_at_refusal());
}

#[test]
fn a_parcel_that_the_gateway_lacks_is_sent_again_despite_a_deferral() {
    let world = World::new(7);
    let [wide, thin] = [None, MESH].map(|link| {
        let (mut meter, mut gateway) = (world.via_gateway(CLOSE).on_link(link), Servers::new(&world, 0));
        let lost = meter.poll_transmit(CLOSE).unwrap();
        meter.handle(CLOSE, &respond_at_length(&lost, &Response::deferral(150)));
        Link::GOOD.run(&mut meter, CLOSE..END, |to, now, it| gateway.serve(to, now, it));
        verdict(&meter)
    });
    assert_eq!(wide, Some(Verdict::Saved));
    assert_eq!(thin, Some(Verdict::Saved));
}

#[test]
fn a_gateway_that_says_to_wait_and_then_falls_silent_gets_the_parcel_again_on_a_thin_link() {
    let world = World::new(7);
    let mut meter = world.via_gateway(CLOSE).on_link(Some(SharedLink { kbit_s: 150, meters: 1_000 }));
    let first = meter.poll_transmit(CLOSE).unwrap();
    meter.handle(CLOSE, &hint(&first, Notice::Pending, 4_000));
    assert!(Link::GOOD.run(&mut meter, CLOSE..CUTOFF, |_, _, _| None).counts().0 > 0);
}

#[test]
fn a_receipt_that_was_not_ready_is_fetched_over_a_path_that_drops_polls_for_their_length() {
    let world = World::new(7);
    let (mut meter, mut gateway, mut dropped) = (world.via_gateway(CLOSE), Servers::new(&world, 3_000), 0);
    Link::GOOD.run(&mut meter, CLOSE..END, |to, now, it| {
        dropped += usize::from(it.len() > 512);
        (it.len() <= 512).then(|| gateway.serve(to, now, it)).flatten()
    });
    assert_eq!((verdict(&meter), dropped > 0), (Some(Verdict::Saved), true));
}

#[test]
fn even_if_a_forger_answers_every_request_first() {
    let world = World::new(7);
    for forged in [Response::deferral(150), Response::Hint { notice: Notice::Pending, wait_ms: 30_000 }] {
        for (link, start) in [(None, CLOSE), (MESH, CLOSE), (MESH, CUTOFF - 14_000)] {
            let (mut meter, mut gateway) = (world.via_gateway(start).on_link(link), Servers::new(&world, 0));
            Link::GOOD.run(&mut meter, start..20 * END, |to, now, it| {
                let true_one = (now > start + 100).then(|| gateway.serve(to, now + 50, it)).flatten();
                true_one.into_iter().chain([(now, respond_at_length(it, &forged))])
            });
            assert_eq!(verdict(&meter), Some(Verdict::Saved), "{forged:?} on {link:?}");
        }
    }
}

/// Pins a limit: journal/bugs/bug-deferral-is-checked-once.md
#[test]
fn a_gateway_that_forgets_a_parcel_after_the_first_check_loses_it_only_on_a_link_with_no_room_for_another() {
    let world = World::new(7);
    for (link, is_saved) in [(MESH, false), (Some(SharedLink { kbit_s: 250, meters: 2_000 }), true)] {
        let (mut meter, mut restarted) = (world.via_gateway(CLOSE).on_link(link), Servers::new(&world, 0));
        Link::GOOD.run(&mut meter, CLOSE..20 * END, |to, now, it| match now < CLOSE + 30_000 {
            true => Some((now, respond_at_length(it, &Response::deferral(150)))),
            false => restarted.serve(to, now, it),
        });
        assert_eq!(verdict(&meter), Some(if is_saved { Verdict::Saved } else { Verdict::Late }));
    }
}
