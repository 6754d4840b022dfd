//! Whole devices behind one thin link, for four hours: their readings, receipts, requests for the time, and a handover.

use crate::flash::Flash;
use crate::world::{INTERVAL_MS, World, close};
use gridsum_meter::exchange::SharedLink;
use gridsum_meter::{Config, Dealer, Device, Event, Meter, MeterSecret, Network, Sample};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Request, Response};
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
const DEAD: u16 = 2;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Sample,
    Alarm,
    Request(u16, Vec<u8>),
    Response(Vec<u8>),
}

struct Home {
    device: Device<Flash>,
    secret: [u8; 32],
    dealers: BTreeMap<u32, Dealer>,
    counted: BTreeSet<Interval>,
    alarm: UnixMs,
}

impl Home {
    fn new(world: &World, link: Option<SharedLink>, rng: &mut StdRng) -> Self {
        let (secret, mut flash) = (rng.random(), Flash::default());
        let config = Config::new(7, Class::Household, MeterSecret::from_bytes(secret));
        Meter::format(&mut flash, &config, None).unwrap();
        let meter = Meter::open(flash, config, world.trusted()).unwrap();
        let device = Device::new(meter, Network { link, ..Network::default() }, rng.random());
        Self { device, secret, dealers: BTreeMap::new(), counted: BTreeSet::new(), alarm: 0 }
    }

    /// What an honest operator says to it.
    fn answer(&mut self, world: &World, port: u16, now: UnixMs, request: &Request) -> Response {
        let (subject, counter, report, wants_note) = match request {
            Request::Relay(it) => (it.subject, it.credential.counter, it.report.as_ref(), it.wants_note),
            Request::Report(it, report) => (report.into(), it.counter, Some(report), false),
            Request::Poll(it, subject) => (*subject, it.counter, None, false),
            Request::Time { .. } => return world.times(port, now),
            _ => return world.answer(port, request),
        };
        let committee = world.committee_chain.committee_at(subject.interval);
        if committee.terms().epoch > self.device.meter().epoch() {
            return Response::Hint { notice: Notice::WrongEpoch, wait_ms: 0 };
        }
        let dealer =
            || Dealer::alone(7, Class::Household, MeterSecret::from_bytes(self.secret), committee).unwrap();
        let keys = self.dealers.entry(committee.terms().epoch).or_insert_with(dealer).ticket_keys();
        let is_open = now <= close(subject.interval) + CUTOFF_MS;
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

/// Returns how many readings were not counted, and how many had no final answer.
fn play(link: SharedLink, queue_ms: u64, is_known: bool, seed: u64) -> (usize, usize) {
    let (mut world, mut rng) = (World::with_window(CUTOFF_MS, 96_000), StdRng::seed_from_u64(seed));
    let mut homes =
        Vec::from_iter((0..link.meters).map(|_| Home::new(&world, is_known.then_some(link), &mut rng)));
    let samples = (0..homes.len())
        .flat_map(|index| (0..=LAST).map(move |it| Reverse((close(it), index, Step::Sample))));
    let (mut agenda, mut free_us, mut settled) = (BinaryHeap::from_iter(samples), 0, 0);
    while let Some(Reverse((now, index, step))) = agenda.pop().filter(|it| it.0.0 < close(LAST) + INTERVAL_MS)
    {
        if now > close(2) + CUTOFF_MS && world.committee_chain.newest().terms().epoch == 0 {
            world.hand_over(2);
        }
        let mut carry = |datagram: &[u8]| {
            (free_us <= (now + queue_ms) * 1000).then(|| {
                free_us =
                    free_us.max(now * 1000) + (28 + datagram.len() as u64) * 8_000 / u64::from(link.kbit_s);
                free_us / 1000 + 100
            })
        };
        let home = &mut homes[index];
        match step {
            Step::Sample => {
                let sample =
                    Sample { at_ms: now, uptime_ms: now, import_wh: now / 7_001, export_wh: 0, device: 1 };
                home.device.meter().sample(now, sample).unwrap();
            }
            Step::Request(..=DEAD, _) | Step::Alarm => {}
            Step::Request(port, datagram) => {
                let (caller, request) = coap::read_request(&datagram).unwrap();
                let response = world.respond(&caller, &home.answer(&world, port, now, &request)).unwrap();
                agenda.extend(carry(&response).map(|at| Reverse((at, index, Step::Response(response)))));
            }
            Step::Response(datagram) => _ = home.device.handle_datagram(now, now, &datagram).unwrap(),
        }
        while home.device.poll_timeout() <= now {
            if let Some(it) = home.device.poll_transmit(now).unwrap() {
                agenda.extend(
                    carry(&it.datagram)
                        .map(|at| Reverse((at, index, Step::Request(it.to.port, it.datagram)))),
                );
            }
        }
        let events = std::iter::from_fn(|| home.device.poll_event());
        settled += events.filter(|it| matches!(it, Event::Settled { .. })).count();
        if std::mem::replace(&mut home.alarm, home.device.poll_timeout()) != home.alarm {
            agenda.push(Reverse((home.alarm, index, Step::Alarm)));
        }
    }
    assert!(!is_known || homes.iter_mut().all(|it| it.device.meter().epoch() == 1));
    // A meter needs its first interval to learn how finely its register counts.
    let readings = homes.len() * (LAST as usize - 1);
    (readings - homes.iter().map(|it| it.counted.len()).sum::<usize>(), readings - settled)
}

/// It is a tenth of a collector's meters, on a tenth of its link.
#[test]
fn a_thin_link_loses_no_reading_to_a_handover_or_to_requests_for_the_time_though_two_operators_are_dead() {
    assert_eq!(play(SharedLink { kbit_s: 15, meters: 200 }, 10_000, true, 0), (0, 0));
}

#[test]
#[should_panic(expected = "known issue: untold-meters-fill-link")]
fn nor_does_it_if_the_meters_are_not_told_of_it() {
    let (lost, _) = play(SharedLink { kbit_s: 15, meters: 200 }, 10_000, false, 0);
    assert_eq!(lost, 0, "known issue: untold-meters-fill-link");
}

/// Each start asks for handovers. The link is too empty to be thin, and its queue has made all operators look silent.
#[test]
#[should_panic(expected = "known issue: handover-questions-fill-roomy-link")]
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
    assert!(bytes * 200 * 8 / 30 < CUTOFF_MS, "known issue: handover-questions-fill-roomy-link");
}

#[test]
#[ignore = "a benchmark"]
fn the_same_at_full_size() {
    std::thread::scope(|scope| {
        for (queue_ms, is_known, seed) in
            [(2_000, true, 1), (30_000, true, 2), (500, true, 3), (2_000, false, 1)]
        {
            scope.spawn(move || {
                let (lost, unanswered) = play(SharedLink { kbit_s: 150, meters: 2_000 }, queue_ms, is_known, seed);
                println!("queue of {queue_ms} ms, known: {is_known}. Of 28,000, {lost} are lost and {unanswered} unanswered.");
            });
        }
    });
}
