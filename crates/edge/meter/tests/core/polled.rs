//! A meter that only a head-end talks to, at intervals of 15 minutes and a cutoff of six hours.

use crate::flash::Flash;
use crate::town::{Office, day_and_night};
use crate::world::{INTERVAL_MS, World, close, config};
use gridsum_meter::{Config, Device, Meter, Network, Sample};
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::report::Report;
use gridsum_protocol::{Interval, UnixMs, coap, mailbox, wire};
use std::collections::BTreeSet;
use std::ops::Range;

const MINUTE_MS: u64 = 60_000;
const CUTOFF_MS: u64 = 360 * MINUTE_MS;
const GATEWAY: u16 = 11;
/// The committee changes with the 36th.
const JUDGED: Range<Interval> = 2..48;

struct Polled {
    world: World,
    device: Device<Flash>,
    /// The true time, which is also the uptime.
    now: UnixMs,
    behind_ms: u64,
    /// From a read to the writing of its answers.
    round_ms: u64,
    /// From one sample to the next.
    pace_ms: u64,
    /// The intervals whose reports the operators had in time, signed for the committee in charge.
    counted: BTreeSet<Interval>,
    answers: Vec<Vec<u8>>,
    office: Office,
}

impl Polled {
    fn new(round_ms: u64) -> Self {
        Self::with_cutoff(CUTOFF_MS, round_ms)
    }

    fn with_cutoff(cutoff_ms: u64, round_ms: u64) -> Self {
        let world = World::with_timetable((INTERVAL_MS, 1_000, cutoff_ms), 26);
        let office = Office::new(world.sign(&day_and_night(6, 7), 5), &[]);
        let meter = Meter::open(world.factory().0, Config { bills: true, ..config() }, world.trusted());
        let (device, now) = (Device::new(meter.unwrap(), Network::default(), [1; 32]), close(1));
        Self {
            world,
            device,
            now,
            behind_ms: 0,
            round_ms,
            pace_ms: 10_000,
            counted: BTreeSet::new(),
            answers: Vec::new(),
            office,
        }
    }

    fn live_until(&mut self, end: UnixMs) {
        for uptime_ms in (self.now.next_multiple_of(self.pace_ms)..end).step_by(self.pace_ms as usize) {
            let (at_ms, import_wh) = (uptime_ms - self.behind_ms, 1 + uptime_ms / 1000);
            let sample = Sample { at_ms, uptime_ms, import_wh, export_wh: 0, device: 1 };
            self.device.meter().sample(at_ms, sample).unwrap();
        }
        self.now = self.now.max(end);
    }

    /// The least buffer is used. Returns how many rounds it took.
    fn visit(&mut self, rounds_max: usize) -> usize {
        for rounds in 0..rounds_max {
            let mut requests = [0; 1 + mailbox::PART_BYTES_MAX];
            let length =
                self.device.read_mailbox(self.now - self.behind_ms, self.now, &mut requests).unwrap();
            if length == 0 {
                return rounds;
            }
            let mut answers = vec![wire::DATAGRAM_VERSION];
            for request in mailbox::datagrams(&requests[..length]) {
                answers.extend(mailbox::part(&self.answer(request)));
            }
            assert!(answers.len() <= requests.len());
            self.live_until(self.now + self.round_ms);
            self.write(&answers);
            self.answers.push(answers);
        }
        rounds_max
    }

    fn write(&mut self, answers: &[u8]) {
        self.device.write_mailbox(self.now - self.behind_ms, self.now, answers).unwrap();
    }

    fn answer(&mut self, datagram: &[u8]) -> Vec<u8> {
        let (caller, request) = coap::read_request(datagram).unwrap();
        let response = match &request {
            Request::Time { .. } => self.world.times(GATEWAY, self.now),
            Request::FreshTime { challenge, .. } => self.world.fresh_times(GATEWAY, challenge, self.now),
            Request::Billing(request) => Response::Billing(self.office.answer(request)),
            request => self.world.answer(GATEWAY, request),
        };
        if let Request::Parcel(parcel) = request {
            let (report, interval) = (Report::decode(parcel.report().clone()).unwrap(), parcel.interval());
            let key = config().secret.enrolment(parcel.meter(), report.header().class).signing_key;
            let is_signed =
                report.claim(key).verify(&self.world.committee_chain.committee_at(interval).keyset());
            if is_signed && response.is_receipt() && self.now <= close(interval) + CUTOFF_MS {
                self.counted.insert(interval);
            }
        }
        self.world.respond(&caller, &response).unwrap()
    }
}

/// How many readings are lost across a boot and a rotation, if the first visit comes so long after a close.
fn lost(period_minutes: u64, round_ms: u64, first_ms: u64) -> usize {
    lost_by(Polled::new(round_ms), period_minutes * MINUTE_MS, first_ms)
}

fn lost_by(mut it: Polled, period_ms: u64, first_ms: u64) -> usize {
    it.world.hand_over(10);
    for visit in (it.now + first_ms..close(JUDGED.end) + 2 * period_ms).step_by(period_ms as usize) {
        it.live_until(visit);
        it.visit(30);
    }
    JUDGED.filter(|interval| !it.counted.contains(interval)).count()
}

#[test]
fn a_visit_every_45_minutes_loses_no_reading() {
    assert_eq!([1, 14, 29, 44].map(|first| lost(45, 2_000, first * MINUTE_MS)), [0; 4]);
}

#[test]
fn nor_does_one_every_four_hours_if_the_meter_has_declared_its_drift() {
    let lost = [1, 50, 120, 239].map(|first| {
        let mut it = Polled::new(2_000);
        it.device.meter().declare_drift(900);
        lost_by(it, 240 * MINUTE_MS, first * MINUTE_MS)
    });
    assert_eq!(lost, [0; 4]);
}

#[test]
#[should_panic(expected = "known issue: rare-polls-lose-readings")]
fn nor_if_it_has_not() {
    assert!(lost(240, 2_000, MINUTE_MS) == 0, "known issue: rare-polls-lose-readings");
}

/// Which of the intervals 3 to 8 count, if each has one visit so long after its close. The window is a minute long.
fn counted_by_one_visit(has_repeats: bool, pace_ms: u64, after_ms: u64) -> Vec<Interval> {
    let mut it = Polled::new(100);
    (it.world, it.pace_ms) = (World::with_timetable((INTERVAL_MS, MINUTE_MS, 50 * MINUTE_MS), 26), pace_ms);
    let meter = Meter::open(it.world.factory().0, Config { has_repeats, ..config() }, it.world.trusted());
    it.device = Device::new(meter.unwrap(), Network::default(), [1; 32]);
    let counts = |&interval: &Interval| {
        it.live_until(close(interval) + after_ms);
        it.visit(30);
        it.counted.contains(&interval)
    };
    (2..=8).filter(counts).filter(|&interval| interval > 2).collect()
}

/// The meter's clock is 2 s behind the head-end's.
#[test]
fn a_visit_at_the_windows_end_gets_the_reading_whatever_the_source() {
    for (has_repeats, pace_ms) in
        [(true, 1_000), (true, 47_000), (false, 47_000), (false, INTERVAL_MS + 1_300)]
    {
        let counted = counted_by_one_visit(has_repeats, pace_ms, MINUTE_MS - 2_000);
        assert_eq!(counted, Vec::from_iter(3..=8), "{has_repeats}, every {pace_ms} ms");
    }
}

#[test]
fn no_earlier_visit_shows_the_pace_of_a_source_that_may_follow_the_load() {
    for pace_ms in [1_000, 47_000] {
        assert_eq!(counted_by_one_visit(true, pace_ms, MINUTE_MS - 5_000), [0; 0], "every {pace_ms} ms");
    }
}

#[test]
#[ignore = "a benchmark"]
fn readings_that_are_lost_by_the_polling_period() {
    for (minutes, round_ms) in
        [45, 50, 55, 60, 75, 90, 120, 240].into_iter().flat_map(|it| [(it, 2_000), (it, 5_000)])
    {
        // The worst is to miss a reading by a moment.
        let moments = [1_000, 50_000, 450_000, 880_000];
        let firsts = (0..minutes / 15).flat_map(|closes| moments.map(|it| close(closes) + it));
        let lost = Vec::from_iter(firsts.map(|first_ms| lost(minutes, round_ms, first_ms)));
        println!("every {minutes} minutes in rounds of {round_ms} ms, of {}: {lost:?}", JUDGED.count());
    }
}

/// Its receipts date its readings, so only the wish to have its clock confirmed makes it ask for the time.
#[test]
fn a_meter_that_is_visited_only_before_each_cutoff_makes_a_statement_with_no_mark() {
    let mut it = Polled::with_cutoff(MINUTE_MS, 500);
    for interval in 2..6 + 8 * 96 {
        it.live_until(close(interval) + 35_000);
        assert!(it.visit(30) < 15);
    }
    let [statement] = &it.office.statements[..] else { panic!("{} statements", it.office.statements.len()) };
    assert!(!statement.is_blank() && statement.spread.iter().all(|&it| it == 0), "{statement:?}");
}

#[test]
fn a_handover_is_fetched_over_several_visits_if_each_is_cut_short() {
    let mut it = Polled::new(2_000);
    it.world.hand_over(1);
    for minutes in 1..=8 {
        it.live_until(close(1) + minutes * MINUTE_MS);
        it.visit(2);
    }
    assert_eq!(it.device.meter().epoch(), 1);
}

/// It would have a later interval's energy counted for an earlier one, well before that one's cutoff.
#[test]
fn a_head_end_that_holds_the_clock_back_and_replays_its_answers_gets_no_reading_signed() {
    let mut it = Polled::new(2_000);
    for interval in 2..=8 {
        it.live_until(close(interval) + MINUTE_MS);
        it.visit(100);
    }
    (it.now, it.behind_ms) = (it.now + 4 * INTERVAL_MS, 4 * INTERVAL_MS);
    let (flash, old) = (it.device.meter().storage().clone(), it.answers.clone());
    it.device = Device::new(it.world.boot(&flash), Network::default(), [1; 32]);
    for interval in 13..=18 {
        it.live_until(close(interval) + MINUTE_MS);
        for answers in &old {
            it.device.read_mailbox(it.now - it.behind_ms, it.now, &mut [0; mailbox::BYTES_MAX]).unwrap();
            it.write(answers);
        }
        it.visit(100);
    }
    assert!(it.device.meter().reading(12).is_some(), "it has made such readings");
    assert_eq!(it.counted, BTreeSet::from_iter(2..=8));
}
