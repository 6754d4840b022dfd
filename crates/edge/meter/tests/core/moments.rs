//! When readings are due, under committees whose timetables differ and samples at any pace. Time passes in tenths of a second.

use crate::flash::Flash;
use crate::world::{World, close, config};
use gridsum_meter::exchange::SharedLink;
use gridsum_meter::{Config, Device, Meter, MeterSecret, Network, Sample};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};

/// A committee that is adopted in interval 1 is in charge from this one on.
const TAKEOVER: Interval = 13;

fn timetable(window_s: u64, cutoff_s: u64) -> Schedule {
    Schedule { window_ms: window_s * 1000, cutoff_ms: cutoff_s * 1000, ..*World::new().trusted().schedule() }
}

/// Its next committee has the second timetable.
fn world(first: Schedule, next: Schedule) -> World {
    let mut world = World::with_window(first.cutoff_ms, first.window_ms);
    world.next_schedule = Some(next);
    world
}

fn sample(at_ms: UnixMs) -> Sample {
    Sample { at_ms, uptime_ms: at_ms, import_wh: 1 + at_ms / 997, export_wh: 0, device: 1 }
}

/// Lives through an interval, and says how long after its close its reading is first due.
fn due_ms(meter: &mut Meter<Flash>, interval: Interval, is_sampled: impl Fn(UnixMs) -> bool) -> u64 {
    let is_due = |&now: &UnixMs| {
        if is_sampled(now) {
            meter.sample(now, sample(now)).unwrap();
        }
        meter.handle_timeout(now).unwrap();
        meter.agenda(now).any(|(it, due)| it == interval && due <= now)
    };
    let mut times = (close(interval - 1) - 30_000..close(interval + 1)).step_by(100);
    times.find(is_due).expect("there is a reading") - close(interval)
}

/// A telegram comes every 10 s, 8 s after each close.
fn dsmr_4(now: UnixMs) -> bool {
    now % 10_000 == 8_000
}

#[test]
fn a_reading_is_held_by_the_cutoff_of_its_own_committee() {
    let (long, short) = (timetable(2, 60), timetable(2, 15));
    for (first, next, expected_ms) in [(long, short, [18_000, 8_000]), (short, long, [8_000, 18_000])] {
        let mut world = world(first, next);
        let (flash, mut meter) = world.factory();
        meter.adopt(world.hand_over(1)).unwrap();
        assert_eq!(due_ms(&mut meter, TAKEOVER - 3, dsmr_4), expected_ms[0]);
        assert_eq!(due_ms(&mut meter, TAKEOVER, dsmr_4), expected_ms[1]);
        assert_eq!(due_ms(&mut world.boot(&flash), TAKEOVER + 3, dsmr_4), expected_ms[1], "after a boot");
    }
}

#[test]
fn so_is_one_whose_samples_stop_just_before_the_close() {
    let mut world = world(timetable(2, 60), timetable(2, 15));
    let (_, mut meter) = world.factory();
    meter.adopt(world.hand_over(1)).unwrap();
    assert!(due_ms(&mut meter, TAKEOVER, |now| dsmr_4(now) && now < close(TAKEOVER)) < 12_000);
}

#[test]
fn a_handover_that_comes_to_light_while_a_reading_is_held_lets_it_go() {
    let mut world = world(timetable(2, 60), timetable(2, 15));
    let ((_, mut meter), now) = (world.factory(), close(TAKEOVER) + 8_000);
    for at_ms in (close(TAKEOVER - 1) - 2_000..=now).step_by(10_000) {
        meter.sample(at_ms, sample(at_ms)).unwrap();
    }
    assert!(meter.agenda(now).all(|(_, due)| due > now));
    meter.adopt(world.hand_over(1)).unwrap();
    assert!(meter.agenda(now).any(|(_, due)| due <= now));
}

/// A stall may hide that it has taken over.
#[test]
fn a_reading_is_in_time_for_a_committee_that_is_only_announced() {
    let mut world = world(timetable(40, 60), timetable(2, 15));
    let (_, mut meter) = world.factory();
    meter.announce(world.announce(1)).unwrap();
    assert_eq!(due_ms(&mut meter, 2 * TAKEOVER, dsmr_4), 8_000);
}

/// Its last sample was too high, which the next shows after the next committee's cutoff, and before its own.
#[test]
fn a_wrong_reading_is_withdrawn_for_as_long_as_its_own_committee_would_count_it() {
    let (mut world, interval) = (world(timetable(30, 60), timetable(2, 15)), TAKEOVER - 3);
    let ((_, mut meter), now) = (world.factory(), close(interval) + 18_000);
    meter.adopt(world.hand_over(1)).unwrap();
    for at_ms in (close(interval - 1) - 2_000..=now).step_by(10_000) {
        let import_wh = sample(at_ms).import_wh + if at_ms == now - 10_000 { 300 } else { 0 };
        meter.sample(at_ms, Sample { import_wh, ..sample(at_ms) }).unwrap();
    }
    assert_eq!(meter.agenda(now).count(), 0);
}

/// The moments of eight meters that are not told the pace, whose register moves once in `pace_ms`.
fn moments(schedule: Schedule, has_repeats: bool, link: Option<SharedLink>, pace_ms: u64) -> Vec<u64> {
    let world = world(schedule, schedule);
    let moment = |seed| {
        let secret = MeterSecret::from_bytes([seed; 32]);
        let (mut flash, config) = (Flash::default(), Config { has_repeats, secret, ..config() });
        Meter::format(&mut flash, &config, None).unwrap();
        let meter = Meter::open(flash, config, world.trusted()).unwrap();
        let mut device = Device::new(meter, Network { link, ..Network::default() }, [1; 32]);
        due_ms(device.meter(), 3, |now| now % pace_ms == 0)
    };
    (1..=8).map(moment).collect()
}

#[test]
fn a_fixed_moment_shows_no_pace_under_any_timetable_and_on_any_link() {
    for (window_s, cutoff_s) in [(30, 60), (10, 20), (6, 12), (96, 110), (96, 240)] {
        for link in [None, Some(SharedLink { kbit_s: 150, meters: 600 })] {
            let [fast, slow, slower] =
                [700, 9_700, 28_700].map(|it| moments(timetable(window_s, cutoff_s), true, link, it));
            assert!(fast == slow && slow == slower, "{cutoff_s} s, {link:?}: {fast:?}, {slow:?}, {slower:?}");
        }
    }
}

#[test]
fn on_a_shared_link_such_moments_spread_over_most_of_the_window_and_leave_time_for_retries() {
    let moments = moments(timetable(96, 110), true, Some(SharedLink { kbit_s: 150, meters: 2000 }), 700);
    let (first, last) = (*moments.iter().min().unwrap(), *moments.iter().max().unwrap());
    assert!(first >= 21_000 && last <= 96_000 && last - first > 48_000, "{moments:?}");
}

/// Firmware that takes a sample whenever its register moves, against its guide.
#[test]
#[should_panic(expected = "known issue: untold-pace-shows-load")]
fn nor_does_the_moment_of_firmware() {
    let [fast, slow] = [700, 9_700].map(|it| moments(timetable(30, 60), false, None, it));
    assert!(fast == slow, "known issue: untold-pace-shows-load");
}
