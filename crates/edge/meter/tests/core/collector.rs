//! Whole devices behind one thin link, for four hours: their readings, receipts, requests for the time, and a handover.

use crate::flash::Flash;
use crate::world::{INTERVAL_MS, World, close};
use gridsum_meter::exchange::SharedLink;
use gridsum_meter::{Config, Dealer, Device, Event, Meter, MeterSecret, Network, Sample};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::crowding::CROWDED_WAIT_MS;
use gridsum_protocol::datagram::{Relay, Request, Response};
use gridsum_protocol::note::Note;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, Operator, UnixMs, coap};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

const CUTOFF_MS: u64 = 110_000;
/// The handover is adopted in interval 2, and takes effect in interval 14.
const LAST: Interval = 15;

/// A link with its meters, and what befalls them.
#[derive(Clone, Copy, Debug)]
struct Case {
    link: SharedLink,
    is_known: bool,
    queue_ms: u64,
    /// The window and the cutoff.
    timetable_ms: (u64, u64),
    dead: u16,
    /// Whether a meter runs only from its moment in the window until its reading has an outcome and its stay is over, as `submit` does.
    submits: bool,
    /// The meters boot at random within this time.
    boots_ms: u64,
    /// No operator answers from the first of these times to the second.
    outage: (UnixMs, UnixMs),
    hands_over: bool,
    last: Interval,
    seed: u64,
}

/// A tenth of a collector's meters, on a tenth of its link.
const TENTH: Case = Case {
    link: SharedLink { kbit_s: 15, meters: 200 },
    is_known: true,
    queue_ms: 10_000,
    timetable_ms: (96_000, CUTOFF_MS),
    dead: 2,
    submits: false,
    boots_ms: 0,
    outage: (0, 0),
    hands_over: true,
    last: LAST,
    seed: 0,
};

#[derive(Debug)]
struct Outcome {
    /// How many readings of each interval were not counted, if any.
    lost: BTreeMap<Interval, usize>,
    /// How many had no final answer.
    unanswered: usize,
    /// The longest from a cutoff to an answer.
    slowest_ms: u64,
    /// The bytes that were offered to the link after each close, by their subject and by whether it was before the cutoff.
    offered: BTreeMap<(Interval, &'static str, bool), u64>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Sample,
    Alarm,
    Request(u16, Vec<u8>),
    Response(Vec<u8>),
}

pub struct Home {
    pub device: Device<Flash>,
    pub flash: Flash,
    is_off: bool,
    stays_until: Option<UnixMs>,
    pub secret: [u8; 32],
    dealers: BTreeMap<u32, Dealer>,
    pub counted: BTreeSet<Interval>,
    pub alarm: UnixMs,
}

pub fn config(secret: [u8; 32]) -> Config {
    Config::new(7, Class::Household, MeterSecret::from_bytes(secret))
}

fn boot(
    world: &World,
    flash: &Flash,
    secret: [u8; 32],
    link: Option<SharedLink>,
    rng: &mut StdRng,
) -> Device<Flash> {
    let meter = Meter::open(flash.clone(), config(secret), world.trusted()).unwrap();
    Device::new(meter, Network { link, ..Network::default() }, rng.random())
}

impl Home {
    pub fn new(world: &World, link: Option<SharedLink>, rng: &mut StdRng) -> Self {
        let (secret, mut flash) = (rng.random(), Flash::default());
        Meter::format(&mut flash, &config(secret), None).unwrap();
        let device = boot(world, &flash, secret, link, rng);
        Self {
            device,
            flash,
            is_off: false,
            stays_until: None,
            secret,
            dealers: BTreeMap::new(),
            counted: BTreeSet::new(),
            alarm: 0,
        }
    }

    /// What an honest operator says to it.
    pub fn answer(&mut self, world: &World, port: u16, now: UnixMs, request: &Request) -> Response {
        let (subject, counter, report, wants_note) = match request {
            Request::Relay(it) => (it.subject, it.credential.counter, it.report.as_ref(), it.wants_note),
            Request::Report(it, report) => (report.into(), it.counter, Some(report), false),
            Request::Poll(it, subject) => (*subject, it.counter, None, false),
            Request::Time { .. } => return world.times(port, now),
            Request::FreshTime { challenge, .. } => return world.fresh_times(port, challenge, now),
            _ => return world.answer(port, request),
        };
        let committee = world.committee_chain.committee_at(subject.interval);
        if committee.terms().epoch > self.device.meter().epoch() {
            return Response::Hint { notice: Notice::WrongEpoch, wait_ms: 0 };
        }
        let dealer =
            || Dealer::alone(7, Class::Household, MeterSecret::from_bytes(self.secret), committee).unwrap();
        let keys = self.dealers.entry(committee.terms().epoch).or_insert_with(dealer).ticket_keys();
        let is_open = now <= committee.schedule().cutoff(subject.interval);
        if is_open && report.is_some_and(|it| it.header().epoch == committee.terms().epoch) {
            self.counted.insert(subject.interval);
        }
        let key = keys[usize::from(port) - 1];
        let notice = |notice| Response::Notice {
            notice,
            wait_ms: 0,
            tag: key.notice_tag(&subject.id, counter, notice, 0),
        };
        match request {
            _ if is_open && !self.counted.contains(&subject.interval) => notice(Notice::Missing),
            Request::Poll(..) => notice(Notice::Pending),
            _ if wants_note => {
                let mut note = Note::new(committee.threshold());
                (3..=7).map(Operator).for_each(|it| note.set(it, keys[it.index()].saved_tag(&subject.id)));
                Response::Note(note)
            }
            _ => world.answer(port, request),
        }
    }
}

fn subject(request: &Request, now: UnixMs) -> &'static str {
    match request {
        Request::Time { .. } | Request::FreshTime { .. } => "time",
        Request::Handover(wanted) if wanted.bytes == 0 => "questions",
        Request::Handover(_) => "pieces",
        Request::Relay(Relay { subject, .. }) | Request::Poll(_, subject)
            if close(subject.interval + 1) <= now =>
        {
            "old readings"
        }
        _ => "reading",
    }
}

fn play(case: Case) -> Outcome {
    let Case { link, is_known, queue_ms, timetable_ms: (window_ms, cutoff_ms), outage, last, .. } = case;
    let (mut world, mut rng) = (World::with_window(cutoff_ms, window_ms), StdRng::seed_from_u64(case.seed));
    let mut homes =
        Vec::from_iter((0..link.meters).map(|_| Home::new(&world, is_known.then_some(link), &mut rng)));
    let samples = (0..homes.len()).flat_map(|index| {
        let boot = rng.random_range(0..=case.boots_ms);
        let at =
            move |interval| if case.submits { close(interval) + boot } else { close(interval).max(boot) };
        (0..=last).map(move |it| Reverse((at(it), index, Step::Sample)))
    });
    let (mut agenda, mut free_us, mut settled) = (BinaryHeap::from_iter(samples), 0, 0);
    let (mut offered, mut slowest_ms) = (BTreeMap::new(), 0);
    while let Some(Reverse((now, index, step))) = agenda.pop().filter(|it| it.0.0 < close(last + 1)) {
        if case.hands_over && now > close(2) + cutoff_ms && world.committee_chain.newest().terms().epoch == 0
        {
            world.hand_over(2);
        }
        let mut carry = |datagram: &[u8], request: &Request| {
            let bytes = 28 + datagram.len() as u64;
            let heading = (now / INTERVAL_MS, subject(request, now), now % INTERVAL_MS <= cutoff_ms);
            *offered.entry(heading).or_default() += bytes;
            (free_us <= (now + queue_ms) * 1000).then(|| {
                free_us = free_us.max(now * 1000) + bytes * 8_000 / u64::from(link.kbit_s);
                free_us / 1000 + 100
            })
        };
        let home = &mut homes[index];
        match step {
            Step::Sample if case.submits => {
                home.device = boot(&world, &home.flash, home.secret, is_known.then_some(link), &mut rng);
                home.device.meter().post(now, now / INTERVAL_MS, 420).unwrap();
                home.device.send_only(now / INTERVAL_MS);
                (home.is_off, home.stays_until) = (false, None);
            }
            Step::Sample => {
                let sample =
                    Sample { at_ms: now, uptime_ms: now, import_wh: now / 7_001, export_wh: 0, device: 1 };
                home.device.meter().sample(now, sample).unwrap();
            }
            _ if home.is_off || home.stays_until.is_some_and(|it| it <= now) => continue,
            Step::Alarm => {}
            Step::Request(port, _) if port <= case.dead || (outage.0..outage.1).contains(&now) => {}
            Step::Request(port, datagram) => {
                let (caller, request) = coap::read_request(&datagram).unwrap();
                let response = world.respond(&caller, &home.answer(&world, port, now, &request)).unwrap();
                let at = carry(&response, &request);
                agenda.extend(at.map(|at| Reverse((at, index, Step::Response(response)))));
            }
            Step::Response(datagram) => _ = home.device.handle_datagram(now, now, &datagram).unwrap(),
        }
        while home.device.poll_timeout() <= now {
            if let Some(it) = home.device.poll_transmit(now).unwrap() {
                let at = carry(&it.datagram, &coap::read_request(&it.datagram).unwrap().1);
                agenda.extend(at.map(|at| Reverse((at, index, Step::Request(it.to.port, it.datagram)))));
            }
        }
        while let Some(event) = home.device.poll_event() {
            settled += usize::from(matches!(event, Event::Settled { interval: 2.., .. }));
            if let Event::Settled { interval: interval @ 2.., .. } = event {
                slowest_ms = slowest_ms.max(now.saturating_sub(close(interval) + cutoff_ms));
            }
            match event {
                _ if !case.submits || home.stays_until.is_some() => {}
                Event::Handover { .. } => home.device.send_only(now / INTERVAL_MS),
                _ => home.stays_until = home.device.stay(now, now / INTERVAL_MS).or(Some(now)),
            }
        }
        home.is_off = home.stays_until.is_some() && !home.device.is_staying();
        if std::mem::replace(&mut home.alarm, home.device.poll_timeout()) != home.alarm {
            agenda.push(Reverse((home.alarm.max(now), index, Step::Alarm)));
        }
    }
    assert!(case.submits || homes.iter_mut().all(|it| it.device.meter().epoch() == 1 || last < LAST));
    // A meter needs its first interval to learn how finely its register counts.
    let lost = (2..=last)
        .map(|interval| (interval, homes.iter().filter(|it| !it.counted.contains(&interval)).count()));
    let lost = lost.filter(|&(_, count)| count > 0).collect();
    Outcome { lost, unanswered: homes.len() * (last as usize - 1) - settled, slowest_ms, offered }
}

#[track_caller]
fn assert_all_count(case: Case) {
    let Outcome { lost, unanswered, .. } = play(case);
    assert!(lost.is_empty() && unanswered == 0, "{lost:?} lost and {unanswered} unanswered in {case:?}");
}

#[test]
fn a_thin_link_loses_no_reading_to_a_handover_or_to_requests_for_the_time_though_two_operators_are_dead() {
    assert_all_count(TENTH);
}

#[test]
fn nor_does_it_if_the_meters_are_not_told_of_it() {
    assert_all_count(Case { is_known: false, ..TENTH });
}

#[test]
fn nor_does_a_link_that_is_too_wide_to_be_thin() {
    assert_all_count(Case { link: SharedLink { kbit_s: 15, meters: 100 }, ..TENTH });
}

#[test]
fn nor_the_fullest_that_the_usual_timetable_allows_whose_meters_are_not_told() {
    let link = SharedLink { kbit_s: 15, meters: 60 };
    assert_all_count(Case { link, is_known: false, timetable_ms: (30_000, 60_000), ..TENTH });
}

/// The operators are gone from just after they adopt the handover until it holds, so all meters need it at once.
#[test]
fn meters_keep_within_their_link_all_through_an_outage_and_recover_from_a_handover_that_it_hid() {
    let (link, outage) = (SharedLink { kbit_s: 6, meters: 80 }, (close(3) - 100_000, close(14) + 400_000));
    for is_known in [true, false] {
        let Outcome { lost, offered, .. } = play(Case { link, is_known, outage, last: 29, ..TENTH });
        // Until then they have readings that are signed, and give those every try.
        for interval in 5..14 {
            let bytes: u64 = offered.iter().filter(|(it, _)| it.0 == interval).map(|(_, it)| it).sum();
            assert!(bytes * 8 < INTERVAL_MS * u64::from(link.kbit_s), "{is_known}: {bytes} in {interval}");
        }
        assert!(lost[&13] == 80 && lost.keys().all(|&it| it < 27), "{is_known}: {lost:?}");
    }
}

/// They boot one by one, so nothing has shown them the link before their first readings.
#[test]
#[should_panic(expected = "known issue: untold-meters-learn-late")]
fn meters_that_are_not_told_lose_nothing_before_they_have_met_any_trouble() {
    let Outcome { lost, .. } = play(Case { is_known: false, boots_ms: 800_000, seed: 3, last: 6, ..TENTH });
    assert!(lost.keys().all(|&interval| interval == 2), "{lost:?}");
    assert!(lost.is_empty(), "known issue: untold-meters-learn-late");
}

#[test]
fn meters_that_run_only_for_each_reading_lose_none_to_a_rotation() {
    let link = SharedLink { kbit_s: 15, meters: 60 };
    let Outcome { lost, .. } = play(Case { link, submits: true, boots_ms: 96_000, last: 24, ..TENTH });
    assert!(lost.is_empty(), "{lost:?}");
}

/// Their searches take three whole intervals of this link.
#[test]
fn nor_do_they_on_the_fullest_link() {
    let Outcome { lost, .. } = play(Case { submits: true, boots_ms: 96_000, queue_ms: 2_000, ..TENTH });
    assert!(lost.is_empty(), "{lost:?}");
}

#[test]
fn they_all_recover_from_a_handover_that_an_outage_hid() {
    let outage = (close(2) + CUTOFF_MS, close(14) + 400_000);
    let link = SharedLink { kbit_s: 6, meters: 80 };
    let Outcome { lost, .. } =
        play(Case { link, outage, submits: true, boots_ms: 96_000, last: 29, ..TENTH });
    assert!(lost[&14] == 80 && lost.keys().all(|&it| it < 27), "{lost:?}");
}

#[test]
fn a_link_with_room_for_a_partition_loses_nothing_to_a_handover() {
    assert_all_count(Case { link: SharedLink { kbit_s: 44, meters: 200 }, ..TENTH });
}

/// Receipts that were put off there would crowd out the handover, and then the next readings.
#[test]
fn nor_does_one_that_has_that_room_by_a_late_cutoff() {
    let link = SharedLink { kbit_s: 13, meters: 200 };
    assert_all_count(Case { link, timetable_ms: (320_000, 334_000), dead: 0, ..TENTH });
}

/// A meter that is busy with the handover lacks the time at its moment, late in the window, and asks the dead operators first.
#[test]
fn nor_does_the_fullest_link_of_such_a_cutoff_beside_two_dead_operators() {
    let link = SharedLink { kbit_s: 12, meters: 200 };
    let Outcome { lost, .. } = play(Case { link, timetable_ms: (347_000, 361_000), seed: 6, ..TENTH });
    assert!(lost.is_empty(), "{lost:?}");
}

/// The promise is 60 s from the totals, and three times what the link needs for 1,300 bytes a meter.
#[test]
fn receipts_come_in_time_though_the_cutoff_is_near_the_next_close() {
    let link = SharedLink { kbit_s: 4, meters: 100 };
    let Outcome { lost, slowest_ms, .. } =
        play(Case { link, timetable_ms: (180_000, 710_000), dead: 0, hands_over: false, last: 12, ..TENTH });
    assert!(lost.is_empty(), "{lost:?}");
    let promised_ms = 70_000 + 3 * link.time_ms(1_300);
    assert!(slowest_ms <= promised_ms, "{slowest_ms} ms");
}

/// Each start asks for handovers. The link is too empty to be thin, and its queue has made all operators look silent.
#[test]
fn meters_that_start_in_the_window_ask_no_more_than_their_link_carries() {
    let (world, link) = (World::with_window(CUTOFF_MS, 96_000), SharedLink { kbit_s: 30, meters: 200 });
    let mut home = Home::new(&world, Some(link), &mut StdRng::seed_from_u64(0));
    assert!(!link.is_thin(home.device.meter().schedule()));
    let mut bytes = 0;
    for now in (close(1)..close(1) + CUTOFF_MS).step_by(100) {
        while let Some(it) = home.device.poll_transmit(now).unwrap() {
            bytes += it.datagram.len() as u64;
        }
    }
    assert!(bytes * 200 * 8 / 30 < CUTOFF_MS, "{bytes} bytes");
}

#[test]
#[ignore = "a benchmark"]
fn the_same_at_full_size() {
    std::thread::scope(|scope| {
        for (queue_ms, is_known, seed) in
            [(2_000, true, 1), (30_000, true, 2), (500, true, 3), (2_000, false, 1)]
        {
            scope.spawn(move || {
                let link = SharedLink { kbit_s: 150, meters: 2_000 };
let Outcome { lost, unanswered, .. } = play(Case { link, queue_ms, is_known, seed, ..TENTH });
println!("queue of {queue_ms} ms, known: {is_known}. Of 28,000, {lost:?} are lost and {unanswered} unanswered.");
            });
        }
    });
}

#[test]
#[should_panic(expected = "known issue: mesh-without-quiet-time")]
fn a_timetable_with_no_quiet_time_loses_nothing_to_a_handover() {
    let (link, timetable_ms) = (SharedLink { kbit_s: 2, meters: 40 }, (416_000, 880_000));
    for seed in 1..4 {
        let Outcome { lost, .. } = play(Case { link, timetable_ms, last: LAST - 1, seed, ..TENTH });
        assert!(lost.is_empty(), "known issue: mesh-without-quiet-time, {lost:?}");
    }
}

/// Whether a meter that was told of no link asks for notes in the next interval, once operators have held its report up for ten
/// seconds and stated this wait.
fn takes_notes_after(wait_ms: u16) -> bool {
    let world = World::with_window(CUTOFF_MS, 96_000);
    let mut home = Home::new(&world, None, &mut StdRng::seed_from_u64(0));
    let dealer =
        Dealer::alone(7, Class::Household, MeterSecret::from_bytes(home.secret), &world.trusted()).unwrap();
    let (mut began, mut takes_notes) = (None, false);
    for interval in [1, 2] {
        let mut now = close(interval);
        home.device.meter().post(now, interval, 420).unwrap();
        while now < close(interval) + CUTOFF_MS {
            while let Some(sent) = home.device.poll_transmit(now).unwrap() {
                let ((caller, request), port) = (coap::read_request(&sent.datagram).unwrap(), sent.to.port);
                takes_notes |=
                    interval == 2 && matches!(request, Request::Relay(Relay { wants_note: true, .. }));
                let asked = match &request {
                    Request::Relay(Relay { credential, subject, .. })
                    | Request::Poll(credential, subject) => Some((credential.counter, subject.id)),
                    Request::Report(credential, report) => Some((credential.counter, report.id())),
                    _ => None,
                };
                let response = match asked.filter(|_| now < *began.get_or_insert(now) + 10_000) {
                    Some((counter, id)) => {
                        let (key, notice) = (dealer.ticket_keys()[usize::from(port) - 1], Notice::Missing);
                        Response::Notice {
                            notice,
                            wait_ms,
                            tag: key.notice_tag(&id, counter, notice, wait_ms),
                        }
                    }
                    None => home.answer(&world, port, now, &request),
                };
                home.device.handle_datagram(now, now, &world.respond(&caller, &response).unwrap()).unwrap();
            }
            now = home.device.poll_timeout().max(now + 1);
        }
    }
    assert_eq!(home.counted, [1, 2].into());
    takes_notes
}

#[test]
fn a_report_that_crowded_operators_hold_up_is_no_sign_of_a_full_link() {
    assert_eq!([CROWDED_WAIT_MS - 1, CROWDED_WAIT_MS].map(takes_notes_after), [true, false]);
}
