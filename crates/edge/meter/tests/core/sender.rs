//! One device among servers that change their ways at random, and what it may then put on its link.

use crate::collector::{Home, config};
use crate::world::World;
use gridsum_meter::exchange::SharedLink;
use gridsum_meter::{Address, Device, Event, Meter, Network};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::{Interval, coap};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;

/// The interval, the window and the cutoff.
const TIMETABLES: [(u64, u64, u64); 3] =
    [(900_000, 30_000, 60_000), (300_000, 96_000, 110_000), (60_000, 10_000, 20_000)];
/// The servers misbehave up to the first of these intervals, and by the second the meter must have caught up.
const CALM: Interval = 20;
const LAST: Interval = 80;

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Honest,
    Silent,
    Refusing,
    Dribbling,
    Garbling,
}

/// Returns how many requests were paid for: for the time, for handovers, and for old receipts.
fn live(seed: u64) -> [usize; 3] {
    let mut rng = StdRng::seed_from_u64(seed);
    let timetable @ (interval_ms, window_ms, cutoff_ms) = *TIMETABLES.choose(&mut rng).unwrap();
    let mut world = World::with_timetable(timetable, 12);
    // A meter's share of the link, in bytes of each interval. Without one it pays as if it had 900 in the window.
    let share = rng.random_bool(0.7).then(|| rng.random_range(4_000..14_000));
    let link = share.map(|bytes: u64| SharedLink { kbit_s: 8 * bytes as u32, meters: interval_ms as u32 });
    let (share, least_delay_ms) =
        share.map_or((900 * interval_ms / window_ms.min(interval_ms / 4), 1_001), |it| (it, 0));
    let gateways = Vec::from_iter(rng.random_bool(0.5).then(|| Address { host: "gateway".into(), port: 11 }));
    let mut home = Home::new(&world, link, &mut rng);
    let meter = Meter::open(home.flash.clone(), config(home.secret), world.trusted());
    home.device = Device::new(meter.unwrap(), Network { link, gateways, ..Network::default() }, rng.random());
    let (mut ways, mut on_their_way, handover) = ([Way::Honest; 12], Vec::new(), rng.random_range(2..CALM));
    let (mut counts, mut bytes, mut open_until, mut settled) = ([0; 3], 0, 0, BTreeSet::new());
    for interval in 1..=LAST {
        let (mut now, end) = (interval * interval_ms, (interval + 1) * interval_ms);
        if interval == handover {
            world.hand_over(interval - rng.random_range(0..interval));
        }
        if interval >= CALM || interval == 1 {
            ways.fill(Way::Honest);
        } else if rng.random_bool(0.4) {
            let choice = [Way::Honest, Way::Silent, Way::Refusing, Way::Dribbling, Way::Garbling];
            let (common, odds) = (*choice.choose(&mut rng).unwrap(), rng.random());
            ways.fill_with(|| if rng.random_bool(odds) { *choice.choose(&mut rng).unwrap() } else { common });
        }
        home.device.meter().post_by_clock(now, now, interval, 420).unwrap();
        let (mut is_suspicious, mut is_signed) = (false, false);
        for calls in 0.. {
            assert!(calls < 5_000, "seed {seed}: it never rests");
            for (_, datagram) in on_their_way.extract_if(.., |it: &mut (u64, Vec<u8>)| it.0 <= now) {
                home.device.handle_datagram(now, now, &datagram).unwrap();
                open_until = 0;
            }
            while let Some(event) = home.device.poll_event() {
                is_signed &= !matches!(event, Event::Handover { .. });
                settled.extend(if let Event::Settled { interval, .. } = event {
                    Some(interval)
                } else {
                    None
                });
            }
            if let Some(transmit) = home.device.poll_transmit(now).unwrap() {
                let ((caller, request), port) =
                    (coap::read_request(&transmit.datagram).unwrap(), transmit.to.port);
                let is_in_time = now % interval_ms < cutoff_ms;
                let (kind, is_free) = match &request {
                    Request::Time { .. } => (0, is_in_time && !is_signed),
                    Request::Handover(_) => (1, interval == 1 || (is_in_time && is_suspicious)),
                    Request::Relay(it) => (2, it.subject.interval == interval),
                    Request::Poll(_, it) => (2, it.interval == interval),
                    Request::Report(_, it) => (2, it.header().interval == interval),
                    Request::Parcel(it) => (2, it.interval() == interval),
                    _ => (2, true),
                };
                is_signed |= kind == 2 && is_free;
                if !is_free {
                    let is_quiet = (cutoff_ms + 5_000..interval_ms - 5_000).contains(&(now % interval_ms));
                    assert!(is_quiet && open_until <= now, "seed {seed}: {request:?} at {now}");
                    (counts[kind], open_until) = (counts[kind] + 1, now + 2_000);
                    // The next reading's time may be had on credit. Prices vary, and the last request is not yet paid for.
                    bytes += if kind == 0 { 0 } else { 2 * (28 + transmit.datagram.len() as u64) };
                    let earned = interval * share * (interval_ms - cutoff_ms - 10_000) / interval_ms * 7 / 10;
                    assert!(bytes <= earned * 5 / 4 + 6_000, "seed {seed}: {bytes} bytes for {earned}");
                }
                let way = ways[usize::from(port)];
                let response = match (way, &request) {
                    (Way::Silent, _) => continue,
                    (Way::Dribbling, Request::Handover(it)) => {
                        Response::Piece { total: 8_000, bytes: vec![0; it.bytes] }
                    }
                    (Way::Refusing, _) => Response::Hint { notice: Notice::WrongEpoch, wait_ms: 0 },
                    _ => home.answer(&world, port, now, &request),
                };
                let is_behind =
                    home.device.meter().epoch() < world.committee_chain.committee_at(interval).terms().epoch;
                is_suspicious |= way != Way::Honest || is_behind;
                let Some(mut datagram) = world.respond(&caller, &response) else { continue };
                if way == Way::Garbling {
                    let at = rng.random_range(0..datagram.len());
                    datagram[at] = rng.random();
                }
                on_their_way.push((now + least_delay_ms + (1 << rng.random_range(0..12)), datagram));
                continue;
            }
            now = on_their_way.iter().map(|it| it.0).fold(home.device.poll_timeout(), u64::min).max(now);
            if now >= end {
                break;
            }
        }
    }
    let waiting = Vec::from_iter(home.device.meter().agenda(LAST * interval_ms).map(|it| it.0));
    assert!(
        waiting.iter().all(|&it| it == LAST) && settled.contains(&(LAST - 1)),
        "seed {seed}: {waiting:?}"
    );
    assert_eq!(home.device.meter().epoch(), 1, "seed {seed}");
    counts
}

#[test]
fn whatever_the_servers_do_a_meter_keeps_to_the_quiet_time_and_to_its_share_and_then_catches_up() {
    let counts = Vec::from_iter((0..40).map(live));
    assert!((0..3).all(|kind| counts.iter().any(|it| it[kind] > 0)), "{counts:?}");
}

#[test]
#[ignore = "by hand: GRIDSUM_SEEDS=40..5000 chooses the lives"]
fn the_same_in_many_more_lives() {
    let seeds = std::env::var("GRIDSUM_SEEDS").unwrap();
    let (from, to) = seeds.split_once("..").unwrap();
    (from.parse().unwrap()..to.parse().unwrap()).for_each(|seed| _ = live(seed));
}

#[test]
fn it_rests_if_a_first_holder_is_heard_during_an_early_last_resort() {
    live(520_490);
}
