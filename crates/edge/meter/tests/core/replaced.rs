//! Timetables whose cutoff is longer than an interval, so that a newer report replaces one that can still count.

use crate::flash::Flash;
use crate::world::{INTERVAL_MS, World, close};
use gridsum_meter::{Address, Device, Event, Network, Sample};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::datagram::{Relay, Request};
use gridsum_protocol::{Interval, UnixMs, coap};
use std::collections::{BTreeSet, VecDeque};

struct Rig {
    world: World,
    device: Device<Flash>,
    now: UnixMs,
    /// When each report left, with its interval and its epoch.
    sent: Vec<(UnixMs, Interval, u32)>,
    /// The answers that are on their way, each with the time at which it comes.
    answers: VecDeque<(UnixMs, Vec<u8>)>,
    events: Vec<Event>,
}

impl Rig {
    /// The cutoff comes so many intervals after the close. The meter has one gateway, or else the operators.
    fn new(intervals: u64, replaced_max: usize, direct: bool) -> Self {
        let world = World::with_cutoff(intervals * INTERVAL_MS);
        let gateway = Address { host: "gateway.example".into(), port: 11 };
        let (gateways, patience_ms) = (Vec::from_iter((!direct).then_some(gateway)), 100 * INTERVAL_MS);
        let network = Network { gateways, direct, patience_ms, replaced_max, ..Network::default() };
        let device = Device::new(world.factory().1, network, [1; 32]);
        Self { world, device, now: close(1), sent: Vec::new(), answers: VecDeque::new(), events: Vec::new() }
    }

    /// Posts each of these readings at its close, and runs until the next.
    fn live(&mut self, intervals: std::ops::RangeInclusive<Interval>, answer_ms: Option<u64>) {
        for interval in intervals {
            self.device.meter().post(self.now, interval, 420).unwrap();
            self.run(close(interval + 1), answer_ms);
        }
    }

    /// A report is answered after `answer_ms`, or never. All else is answered at once.
    fn run(&mut self, until: UnixMs, answer_ms: Option<u64>) {
        for _ in 0..10_000 {
            while let Some((_, datagram)) = self.answers.front().filter(|it| it.0 <= self.now) {
                self.device.handle_datagram(self.now, self.now, datagram).unwrap();
                self.answers.pop_front();
            }
            while let Some(transmit) = self.device.poll_transmit(self.now).unwrap() {
                let (caller, request) = coap::read_request(&transmit.datagram).unwrap();
                match &request {
                    Request::Parcel(parcel) => self.sent.push((self.now, parcel.interval(), parcel.epoch())),
                    Request::Report(_, report) | Request::Relay(Relay { report: Some(report), .. }) => {
                        self.sent.push((self.now, report.header().interval, report.header().epoch))
                    }
                    _ => {}
                }
                let time = self.world.tell_time(transmit.to.port, &request, self.now);
                let is_other = time.is_some() || matches!(request, Request::Handover(_));
                let Some(at) = (if is_other { Some(0) } else { answer_ms }).map(|it| self.now + it) else {
                    continue;
                };
                let response = time.unwrap_or_else(|| self.world.answer(transmit.to.port, &request));
                let position = self.answers.partition_point(|it| it.0 <= at);
                self.answers
                    .insert(position, (at, self.world.respond_to((&caller, &request), &response).unwrap()));
            }
            self.events.extend(std::iter::from_fn(|| self.device.poll_event()));
            let next = self.device.poll_timeout().min(self.answers.front().map_or(until, |it| it.0));
            self.now = self.now.max(next.min(until));
            if next >= until {
                return;
            }
        }
        panic!("it never rests")
    }

    /// The intervals whose reports left in this time.
    fn sent_in(&self, times: std::ops::Range<UnixMs>) -> BTreeSet<Interval> {
        self.sent.iter().filter(|it| times.contains(&it.0)).map(|it| it.1).collect()
    }
}

/// Readings 1 to 12 get no answer. With a cutoff of eight intervals, most find no room at first.
#[test]
fn every_report_is_repeated_just_before_its_cutoff_and_few_are_on_their_way_at_once() {
    for (intervals, replaced_max, direct) in [(2, 1, true), (8, 1, false), (8, 1, true), (8, 3, true)] {
        let mut rig = Rig::new(intervals, replaced_max, direct);
        rig.live(1..=12, None);
        for interval in 1..=13 - intervals {
            let cutoff = close(interval + intervals);
            assert!(rig.sent_in(cutoff - 10_000..cutoff).contains(&interval), "{interval} of {intervals}");
            // One may end as another begins.
            assert!(rig.sent_in(cutoff - INTERVAL_MS..cutoff).len() <= replaced_max + 2);
        }
    }
}

/// The meter is held up until reading 1 has freed its place and reading 4 is due. Reading 2 needs that place before 3.
#[test]
fn the_report_whose_cutoff_comes_next_gets_a_place_that_is_free() {
    let mut rig = Rig::new(4, 1, false);
    rig.live(1..=3, None);
    rig.run(close(5) - 1, None);
    rig.now = close(6) - 60_000;
    rig.device.meter().post(rig.now, 4, 420).unwrap();
    rig.run(close(6), None);
    assert!(rig.sent_in(close(5)..close(6)).contains(&2));
}

#[test]
fn a_replaced_report_takes_its_receipt_though_that_is_slower_than_an_interval() {
    for direct in [false, true] {
        let mut rig = Rig::new(4, 1, direct);
        rig.live(1..=6, Some(INTERVAL_MS * 3 / 2));
        let saved = [1, 2, 3].map(|interval| Event::Settled { interval, verdict: Verdict::Saved });
        assert!(rig.events.starts_with(&saved), "{:?}", rig.events);
    }
}

/// A sample then shows that the clock was ahead, though it is not put back.
#[test]
fn a_replaced_report_that_is_withdrawn_is_not_repeated() {
    let mut rig = Rig::new(6, 3, false);
    let sample =
        |at_ms, uptime_ms| Sample { at_ms, uptime_ms, import_wh: uptime_ms / 999, export_wh: 0, device: 1 };
    for interval in 1..=7 {
        rig.device.meter().sample(rig.now, sample(rig.now, rig.now)).unwrap();
        rig.run(close(interval + 1), None);
    }
    let now = rig.now;
    assert!(rig.sent_in(0..now).len() > 1);
    rig.device.meter().sample(now, sample(close(5), now)).unwrap();
    rig.run(now + 3 * INTERVAL_MS, None);
    assert!(rig.sent.iter().all(|&(at, interval, _)| at < now || close(interval + 6) < at));
}

#[test]
fn a_replaced_report_is_made_anew_for_the_committee_that_has_taken_over() {
    let mut rig = Rig::new(16, 3, true);
    rig.now = close(20);
    rig.live(20..=29, None);
    assert!(rig.sent.iter().any(|it| it.1 == 21));
    rig.world.hand_over(1);
    while !rig.events.contains(&Event::Handover { epoch: 1 }) {
        rig.run(rig.now + 60_000, None);
    }
    rig.sent.clear();
    rig.run(rig.now + INTERVAL_MS, None);
    assert!(!rig.sent.is_empty() && rig.sent.iter().all(|it| it.2 == 1), "{:?}", rig.sent);
}

#[test]
fn where_the_cutoff_is_shorter_than_an_interval_the_room_changes_nothing() {
    let sent = [0, 3].map(|replaced_max| {
        let mut rig = Rig::new(1, replaced_max, true);
        rig.world = World::new();
        rig.device =
            Device::new(rig.world.factory().1, Network { replaced_max, ..Network::default() }, [1; 32]);
        rig.live(1..=4, None);
        rig.live(5..=6, Some(70_000));
        (rig.sent, rig.events)
    });
    assert_eq!(sent[0], sent[1]);
}
