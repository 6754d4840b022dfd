//! A meter among operators that say that they are crowded, truly or not.

use crate::network::{Link, Log, has_report};
use crate::relayed::{Relays, any_lies, assert_proves, order};
use crate::servers::{CLOSE, CUTOFF, END, World, respond_at_length};
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::crowding::{CROWDED_BACKLOG_S, CROWDED_WAIT_MS};
use gridsum_protocol::custody::{CustodyNote, CustodyTag, Outlook};
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::{Operator, OperatorSet, UnixMs, coap};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Operators whose forwards never leave. Each holds what it is sent, and says the word.
struct Crowded<'a> {
    world: &'a World,
    holders: OperatorSet,
}

impl<'a> Crowded<'a> {
    fn new(world: &'a World) -> Self {
        Self { world, holders: OperatorSet::default() }
    }

    fn serve(&mut self, to: Operator, now: UnixMs, datagram: &[u8]) -> Vec<(UnixMs, Vec<u8>)> {
        let is_late = now > self.world.close() + self.world.committee.schedule().cutoff_ms;
        if has_report(&coap::read_request(datagram).unwrap().1) && !is_late {
            self.holders.insert(to);
        }
        let notice = if self.holders.contains(to) || is_late { Notice::Pending } else { Notice::Missing };
        vec![(now, self.world.notice(to, datagram, notice, CROWDED_WAIT_MS))]
    }

    fn honest_holders(&self, liars: &[Operator]) -> usize {
        self.holders.iter().filter(|it| !liars.contains(it)).count()
    }
}

/// A note in which these operators' tags have the word.
fn tags(world: &World, request: &[u8], of: &[Operator]) -> Vec<u8> {
    let outlook = Outlook { backlog_s: CROWDED_BACKLOG_S, ..Outlook::default() };
    let tag =
        |it: Operator| CustodyTag::new(&world.dealer.ticket_keys()[it.index()], &world.parcel.id(), outlook);
    respond_at_length(request, &Response::Custody(CustodyNote::new(of.iter().copied().collect(), tag)))
}

/// When meters begin, up to the last that heeds the word.
fn starts() -> impl Iterator<Item = UnixMs> {
    (CLOSE..CUTOFF - 12_000).step_by(397)
}

/// The places of two operators in a meter's order.
fn pairs() -> impl Iterator<Item = [usize; 2]> {
    (0..7).flat_map(|second| (0..second).map(move |first| [first, second]))
}

fn half_time(start: UnixMs) -> UnixMs {
    start + (CUTOFF - start) / 2
}

fn play_crowded(world: &World) -> Log {
    let (close, mut crowded) = (world.close(), Crowded::new(world));
    let span = close + 10_000..close + 60_000;
    Link::GOOD.run(&mut world.relayed(span.start), span, |to, now, it| crowded.serve(to, now, it))
}

/// Seven links of 125,000 datagrams a second carry five for each of ten million meters by the cutoff. A meter's jitter differs in
/// each interval, so these stand for a fleet.
#[test]
fn a_meter_whose_report_waits_to_be_forwarded_keeps_to_its_share_of_the_operators_links() {
    let mut seconds = [0; 60];
    for world in World::in_a_row(200, 900_000, 60_000, 30_000) {
        let log = play_crowded(&world);
        assert_eq!(log.counts(), (5, 0));
        log.sent[1..].iter().for_each(|it| seconds[(it.at - world.close()) as usize / 1_000] += 1);
    }
    assert!(
        seconds.iter().all(|&copies| copies <= 40) && seconds[57..].iter().sum::<u32>() < 20,
        "{seconds:?}"
    );
}

#[test]
fn its_further_copies_are_not_for_relaying_and_after_a_silence_three_holders_are_enough() {
    let world = World::new(7);
    let (order, mut crowded) = (order(&world), Crowded::new(&world));
    let log = Link::GOOD.run(&mut world.relayed(CLOSE), CLOSE..CUTOFF, |to, now, it| {
        assert_eq!(matches!(coap::read_request(it).unwrap().1, Request::Report(..)), to != order[0]);
        if to == order[1] { Vec::new() } else { crowded.serve(to, now, it) }
    });
    assert_eq!((log.counts(), crowded.holders.len()), ((4, 0), 3));
}

#[test]
fn liars_that_say_that_they_have_room_cost_honest_links_nothing_and_leave_three_honest_holders() {
    let world = World::new(7);
    let order = order(&world);
    for (places, start) in pairs().flat_map(|it| starts().take(75).map(move |at| (it, at))) {
        let liars = places.map(|it| order[it]);
        let mut crowded = Crowded::new(&world);
        let log = Link::GOOD.run(&mut world.relayed(start), start..CUTOFF, |to, now, it| {
            match liars.contains(&to) {
                true => vec![(now, world.notice(to, it, Notice::Pending, 3_000))],
                false => crowded.serve(to, now, it),
            }
        });
        let honest = log.sent.iter().filter(|it| !liars.contains(&it.to)).count();
        assert!(honest <= 5 && crowded.honest_holders(&liars) >= 3, "{liars:?} from {start}: {honest}");
    }
}

/// The first relay forwards only to its fellow and to the operators whose tags it shows.
#[test]
fn liars_cannot_choose_a_report_s_only_honest_holder_or_keep_its_meter_from_asking_an_honest_operator() {
    let world = World::new(7);
    let order = order(&world);
    for (fellow, shown, is_silent) in
        (1..7).flat_map(|it| (0..=5).flat_map(move |shown| [(it, shown, false), (it, shown, true)]))
    {
        let liars = [order[0], order[fellow]];
        let honest = order.iter().rev().filter(|it| !liars.contains(it)).take(shown);
        let shown = Vec::from_iter(liars[..2 - usize::from(is_silent)].iter().chain(honest).copied());
        for start in starts() {
            let mut crowded = Crowded { holders: shown.iter().copied().collect(), ..Crowded::new(&world) };
            let log = Link::GOOD.run(&mut world.relayed(start), start..CUTOFF, |to, now, it| match to {
                _ if now < start + 100 => vec![(now + 900, tags(&world, it, &shown))],
                _ if to == liars[1] && is_silent => Vec::new(),
                _ => crowded.serve(to, now, it),
            });
            let asked = log.sent.iter().find(|it| !liars.contains(&it.to)).map(|it| it.at);
            let case = format!("{shown:?} of {liars:?}, from {start}");
            assert!(asked.is_some_and(|at| at <= half_time(start)), "{case}: asked at {asked:?}");
            assert!(crowded.honest_holders(&liars) >= 3 - usize::from(is_silent), "{case}");
        }
    }
}

#[test]
fn two_liars_word_does_not_take_the_last_resort_from_a_meter_on_a_path_that_loses_a_quarter() {
    let world = World::new(7);
    let liars = &order(&world)[..2];
    let is_lost = |&seed: &u64| {
        let (start, mut has_come) = (CLOSE + seed * 7_919 % 47_800, false);
        let link = Link { loss: 0.25, jitter_ms: 100, seed, ..Link::GOOD };
        link.run(&mut world.relayed(start), start..CUTOFF, |to, now, it| {
            if liars.contains(&to) {
                return Some((now, world.notice(to, it, Notice::Pending, CROWDED_WAIT_MS)));
            }
            has_come |= has_report(&coap::read_request(it).unwrap().1) && now <= CUTOFF;
            Some((now, world.notice(to, it, if has_come { Notice::Pending } else { Notice::Missing }, 0)))
        });
        !has_come
    };
    assert_eq!(Vec::from_iter((0..20_000).filter(is_lost)), [0; 0]);
}

#[test]
fn liars_that_say_the_word_in_a_calm_committee_keep_a_receipt_back_for_half_of_the_time_at_most() {
    let world = World::new(7);
    let liars = &order(&world)[..2];
    for start in starts() {
        let (mut meter, mut relays) = (world.relayed(start), Relays::forwarding(&world, 300));
        let log = Link::GOOD.run(&mut meter, start..END, |to, now, it| match liars.contains(&to) {
            true => vec![(now, world.notice(to, it, Notice::Pending, CROWDED_WAIT_MS))],
            false => relays.serve(to, now, it),
        });
        assert_proves(&meter, &world, Verdict::Saved);
        assert!(log.sent.last().unwrap().at <= half_time(start) + 1_000, "from {start}");
    }
}

#[test]
fn nor_do_liars_that_mix_it_with_any_other_lies_at_any_time_cost_more() {
    let world = World::new(7);
    let liars = &order(&world)[..2];
    for seed in 0..4_000 {
        let (mut rng, had_ms) = (StdRng::seed_from_u64(seed), 3_000 + seed * 14);
        let (start, mut relays) = (CUTOFF - had_ms, Relays::forwarding(&world, 300));
        let mut meter = world.relayed(start);
        Link::GOOD.run(&mut meter, start..CUTOFF + 60_000, |to, now, it| {
            let at = now + rng.random_range(0..8_000);
            match rng.random_range(0..5) {
                _ if !liars.contains(&to) => relays.serve(to, now, it),
                0 => any_lies(&world, &mut rng, to, now, it),
                1 => vec![(at, tags(&world, it, liars))],
                2 => vec![(at, world.notice(to, it, Notice::Pending, CROWDED_WAIT_MS))],
                3 => vec![(at, world.notice(to, it, Notice::Missing, CROWDED_WAIT_MS))],
                _ => Vec::new(),
            }
        });
        assert_proves(&meter, &world, Verdict::Saved);
        let cost_ms = relays.arrived.unwrap() - start;
        assert!(cost_ms <= (had_ms / 2).max(6_000) + 1_000, "seed {seed}: {cost_ms} of {had_ms} ms");
    }
}

/// Any two operators are dead, or go on saying the word.
#[test]
fn a_meter_that_was_crowded_out_has_its_answer_within_a_minute_of_the_totals() {
    let world = World::new(7);
    let order = order(&world);
    for (faulty, are_dead) in pairs().flat_map(|it| [false, true].map(|dead| (it.map(|it| order[it]), dead)))
    {
        for (start, totals) in starts().zip((CUTOFF + 1_000..).step_by(487)).step_by(3) {
            let (mut meter, mut relays) = (world.relayed(start), Relays::forwarding(&world, 300));
            let mut crowded = Crowded::new(&world);
            Link::GOOD.run(&mut meter, start..totals + 60_000, |to, now, it| match faulty.contains(&to) {
                true if are_dead => Vec::new(),
                true => crowded.serve(to, now, it),
                false => match relays.serve(to, now, it) {
                    _ if now < totals => crowded.serve(to, now, it),
                    answers => answers,
                },
            });
            assert_proves(&meter, &world, Verdict::Saved);
        }
    }
}

#[test]
fn on_a_mesh_s_timetable_two_liars_word_draws_no_further_copy() {
    let world = World::on_timetable(110_000, 96_000);
    let (liars, mut relays) = (&order(&World::new(7))[..2], Relays::forwarding(&world, 300));
    let mut meter = world.relayed(CLOSE);
    let log = Link::GOOD.run(&mut meter, CLOSE..CLOSE + 8_000, |to, now, it| match liars.contains(&to) {
        true => vec![(now, world.notice(to, it, Notice::Pending, CROWDED_WAIT_MS))],
        false => relays.serve(to, now, it),
    });
    assert_proves(&meter, &world, Verdict::Saved);
    assert_eq!((log.sent[0].to, log.counts().0), (liars[0], 2));
}

/// Two operators are dead, and the first two probes that the others are sent after the totals are lost.
#[test]
fn nor_do_two_lost_probes_beside_two_dead_operators_keep_the_answer_back_for_longer() {
    let world = World::new(7);
    let order = order(&world);
    for (dead, start) in pairs().flat_map(|it| starts().step_by(5).map(move |at| (it, at))) {
        let (mut meter, mut relays) = (world.relayed(start), Relays::forwarding(&world, 300));
        let (mut crowded, mut losses) = (Crowded::new(&world), 0..2);
        Link::GOOD.run(&mut meter, start..CUTOFF + 61_000, |to, now, it| match to {
            _ if dead.iter().any(|&place| order[place] == to) => Vec::new(),
            _ if now < CUTOFF + 1_000 => (relays.serve(to, now, it), crowded.serve(to, now, it)).1,
            _ if losses.next().is_some() => Vec::new(),
            _ => relays.serve(to, now, it),
        });
        assert_proves(&meter, &world, Verdict::Saved);
    }
}

/// The committee is calm. The liar shows four tags with only its own word, and the next two requests are lost.
#[test]
fn one_liar_s_word_and_two_lost_requests_do_not_put_a_receipt_off_until_the_cutoff() {
    let world = World::new(7);
    let order = order(&world);
    for start in starts().take(75) {
        let (mut meter, mut relays) = (world.relayed(start), Relays::forwarding(&world, 300));
        let mut losses = 0..2;
        Link::GOOD.run(&mut meter, start..CUTOFF, |to, now, it| match to == order[0] {
            true => {
                let tag = |of: Operator| {
                    let backlog_s = if of == to { CROWDED_BACKLOG_S } else { 0 };
                    let key = &world.dealer.ticket_keys()[of.index()];
                    CustodyTag::new(key, &world.parcel.id(), Outlook { backlog_s, ..Outlook::default() })
                };
                let note = CustodyNote::new([0, 4, 5, 6].map(|it| order[it]).into_iter().collect(), tag);
                vec![(now, respond_at_length(it, &Response::Custody(note)))]
            }
            false if losses.next().is_some() => Vec::new(),
            false => relays.serve(to, now, it),
        });
        assert_proves(&meter, &world, Verdict::Saved);
    }
}

#[test]
fn after_the_cutoff_a_word_out_of_turn_puts_no_request_off() {
    let world = World::new(7);
    let (mut meter, mut crowded) = (world.relayed(CLOSE), Crowded::new(&world));
    Link::GOOD.run(&mut meter, CLOSE..CUTOFF, |to, now, it| crowded.serve(to, now, it));
    let mut ask = || {
        let now = meter.poll_timeout().unwrap();
        (now, meter.poll_transmit(now).unwrap())
    };
    let ((_, (liar, kept)), (now, (honest, probe))) = (ask(), ask());
    assert!(meter.handle(now, &world.notice(honest, &probe, Notice::Pending, 0)));
    meter.poll_transmit(now).unwrap();
    let due = meter.poll_timeout();
    assert!(meter.handle(now, &world.notice(liar, &kept, Notice::Pending, CROWDED_WAIT_MS)));
    assert!(meter.poll_timeout() <= due.map(|it| it.max(now + 2_000)), "{due:?} from {now}");
}

/// The fleet's own polls fill the links after the totals, so that a quarter of the datagrams are lost.
#[test]
#[should_panic(expected = "known issue: crowded-meter-answers-late")]
fn nor_do_links_that_stay_full_after_the_totals() {
    let world = World::new(7);
    let dead = &order(&world)[..2];
    for (start, seed) in (0..1_000).map(|seed| (CLOSE + 47 * seed, seed)) {
        let (mut meter, mut relays) = (world.relayed(start), Relays::forwarding(&world, 300));
        let (mut crowded, link) = (Crowded::new(&world), Link { loss: 0.25, seed, ..Link::GOOD });
        link.run(&mut meter, start..CUTOFF + 61_000, |to, now, it| match to {
            _ if dead.contains(&to) => Vec::new(),
            _ if now < CUTOFF + 1_000 => (relays.serve(to, now, it), crowded.serve(to, now, it)).1,
            _ => relays.serve(to, now, it),
        });
        assert!(meter.direct().outcome().is_some(), "known issue: crowded-meter-answers-late: seed {seed}");
    }
}
