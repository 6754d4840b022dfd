//! One meter on a thin link, and relays that lie to it.

use crate::network::{Link, Log};
use crate::servers::{CLOSE, CUTOFF, World, respond_at_length};
use gridsum_meter::exchange::{Relayed, SharedLink};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::Response;
use gridsum_protocol::note::Note;
use gridsum_protocol::{Operator, OperatorSet, ReportId};

const THIN: SharedLink = SharedLink { kbit_s: 150, meters: 1_000 };

fn meter(world: &World) -> Relayed {
    world.relayed(CLOSE).on_link(Some(THIN))
}

/// The first operators' tags are for the meter's report, and the others' for another.
fn note(world: &World, good: usize) -> Response {
    let mut note = Note::new(world.committee.threshold());
    for (operator, key) in world.committee.threshold().operators().zip(world.dealer.ticket_keys()) {
        let id = if operator.index() < good { world.parcel.id() } else { ReportId::default() };
        note.set(operator, key.saved_tag(&id));
    }
    Response::Note(note)
}

#[test]
fn only_a_note_with_a_quorum_of_good_tags_stops_a_meter() {
    for world in [4, 7, 10].map(World::new) {
        let threshold = world.committee.threshold();
        for good in 0..=threshold.size() {
            let (mut meter, note) = (meter(&world), note(&world, good));
            let log = Link::GOOD
                .run(&mut meter, CLOSE..CUTOFF, |_, now, it| Some((now, respond_at_length(it, &note))));
            match good < threshold.quorum() {
                true => assert!(
                    log.sent.len() > threshold.witnesses() && log.counts().0 > 1,
                    "{:?}",
                    log.counts()
                ),
                false => assert_eq!(log.counts(), (1, 0)),
            }
            assert!(
                meter.poll_timeout().is_some() && meter.direct().outcome().is_none(),
                "a note is no receipt"
            );
        }
    }
}

#[test]
fn a_relay_has_four_guesses_for_each_request_and_uses_up_none_of_the_next_relay_s() {
    let world = World::new(7);
    let mut meter = meter(&world);
    let (_, request) = meter.poll_transmit(CLOSE).unwrap();
    for good in [0, 0, 0, 0, 7] {
        assert!(!meter.handle(CLOSE + 1, &respond_at_length(&request, &note(&world, good))));
    }
    let now = meter.poll_timeout().unwrap();
    let (_, request) = meter.poll_transmit(now).unwrap();
    assert!(meter.handle(now, &respond_at_length(&request, &note(&world, 7))) && meter.direct().is_safe());
}

#[test]
fn polls_for_a_receipt_keep_out_of_the_way_of_later_readings() {
    let world = World::new(7);
    let log = Link::GOOD.run(&mut meter(&world), CLOSE..20 * CLOSE, |_, _, _| None);
    let polls = Vec::from_iter(log.sent.iter().map(|sent| sent.at).filter(|&at| at > CUTOFF));
    assert!(
        polls.len() > 100 && polls.iter().all(|at| (65_000..895_000).contains(&(at % 900_000))),
        "{polls:?}"
    );
}

#[test]
fn so_does_the_first_poll_of_an_exchange_that_is_resumed() {
    let (world, resumed) = (World::new(7), 2 * CLOSE + 10_000);
    let (parcel, keys) = (world.parcel.clone(), world.dealer.ticket_keys());
    let mut meter =
        Relayed::new(world.committee.clone(), parcel, keys, *b"abcd", CLOSE, resumed).on_link(Some(THIN));
    let log = Link::GOOD.run(&mut meter, resumed..3 * CLOSE, |_, _, _| None);
    assert!(log.sent[0].at > CLOSE + CUTOFF);
}

#[test]
fn only_good_tags_of_three_holders_quieten_a_meter_in_a_stall() {
    let world = World::new(7);
    for good in 0..=7 {
        let mut tags = Note::new(world.committee.threshold());
        for (operator, key) in world.committee.threshold().operators().zip(world.dealer.ticket_keys()) {
            let id = if operator.index() < good { world.parcel.id() } else { ReportId::default() };
            tags.set(operator, key.held_tag(&id));
        }
        let holders = Response::Holders(tags);
        let log = Link::GOOD.run(&mut meter(&world), CLOSE..CUTOFF, |_, now, it| {
            Some((now, respond_at_length(it, &holders)))
        });
        assert_eq!(log.sent.len() == 1, good >= 3, "{good} tags draw {:?}", log.counts());
    }
}

#[test]
fn a_relay_that_shows_only_liars_as_holders_is_passed_over_by_half_of_the_time() {
    let world = World::new(7);
    for delay_ms in [20, 700, 3_000] {
        let (mut liars, mut tags) = (Vec::new(), Note::new(world.committee.threshold()));
        let link = Link { delay_ms, ..Link::GOOD };
        let log = link.run(&mut meter(&world), CLOSE..(CLOSE + CUTOFF) / 2, |to, now, it| {
            if liars.len() < 2 && !liars.contains(&to) {
                liars.push(to);
                tags.set(to, world.dealer.ticket_keys()[to.index()].held_tag(&world.parcel.id()));
            }
            let holders = respond_at_length(it, &Response::Holders(tags.clone()));
            [(now + 900, world.notice(to, it, Notice::Pending, u16::MAX)), (now + 2_000, holders)]
        });
        assert!(log.sent.iter().any(|it| !liars.contains(&it.to)), "{delay_ms} ms each way");
    }
}

/// The link is the fullest that `gridsum mesh` allows.
#[test]
fn so_are_two_that_show_all_seven_as_holders_and_withhold_the_note() {
    let (world, planned) = (World::new(7), SharedLink { kbit_s: 150, meters: 216 });
    let mut tags = Note::new(world.committee.threshold());
    for (operator, key) in world.committee.threshold().operators().zip(world.dealer.ticket_keys()) {
        tags.set(operator, key.held_tag(&world.parcel.id()));
    }
    let holders = Response::Holders(tags);
    for start in [CLOSE, CLOSE + 30_000, CUTOFF - 14_000] {
        for after_ms in [0, 2_000, 3_400, 5_000] {
            let mut meter = world.relayed(start).on_link(Some(planned));
            let log = Link::GOOD.run(&mut meter, start..(start + CUTOFF) / 2 + 1, |to, now, it| {
                let pending = world.notice(to, it, Notice::Pending, u16::MAX);
                [(now + 900, pending), (now + after_ms, respond_at_length(it, &holders))]
            });
            let asked: OperatorSet = log.sent.iter().map(|it| it.to).collect();
            assert!(asked.len() > 2, "{asked:?} from {start}, with tags after {after_ms} ms");
        }
    }
}

/// How many operators a late meter asks in half of its time, if the first shows one holder and the second two more.
fn asked_beside_two_that_show_three_holders(link: SharedLink) -> usize {
    let (world, start) = (World::on_timetable(110_000, 96_000), CLOSE + 95_000);
    let (mut meter, mut first) = (world.relayed(start).on_link(Some(link)), None);
    let log = Link::GOOD.run(&mut meter, start..start + 7_500, |to, now, it| {
        let mut tags = Note::new(world.committee.threshold());
        let shown = world.committee.threshold().operators().zip(world.dealer.ticket_keys());
        for (operator, key) in shown.take(if *first.get_or_insert(to) == to { 1 } else { 3 }) {
            tags.set(operator, key.held_tag(&world.parcel.id()));
        }
        let pending = world.notice(to, it, Notice::Pending, 4_000);
        [(now + 100, pending), (now + 200, respond_at_length(it, &Response::Holders(tags)))]
    });
    log.sent.iter().map(|it| it.to).collect::<OperatorSet>().len()
}

#[test]
fn and_two_that_show_three_holders() {
    assert!(asked_beside_two_that_show_three_holders(SharedLink { kbit_s: 150, meters: 692 }) > 2);
}

#[test]
#[should_panic(expected = "known issue: held-meter-gives-way")]
fn also_on_a_link_of_the_older_plan() {
    let asked = asked_beside_two_that_show_three_holders(SharedLink { kbit_s: 150, meters: 2_000 });
    assert!(asked > 2, "known issue: held-meter-gives-way");
}

#[test]
fn when_and_to_whom_a_meter_sends_does_not_depend_on_its_reading() {
    let mut world = World::new(7);
    let sends = |log: Log| -> Vec<(u64, Operator)> { log.sent.iter().map(|it| (it.at, it.to)).collect() };
    let [low, high] = [0, 30_000].map(|wh| {
        world.parcel = world.dealer.parcel(1, wh).unwrap();
        let logs = [None, Some(THIN)].map(|link| {
            Link::GOOD.run(&mut world.relayed(CLOSE).on_link(link), CLOSE..2 * CLOSE, |_, _, _| None)
        });
        logs.map(|log| (log.bytes, sends(log)))
    });
    assert_eq!(low, high);
}

#[test]
fn no_setting_of_a_link_keeps_a_meter_from_sending_or_from_sleeping() {
    let world = World::new(7);
    for (kbit_s, meters) in [0, 1, u32::MAX].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, u32::MAX)]) {
        let mut meter = world.relayed(CLOSE).on_link(Some(SharedLink { kbit_s, meters }));
        assert!(Link::GOOD.run(&mut meter, CLOSE..2 * CLOSE, |_, _, _| None).counts().0 >= 2);
    }
}
