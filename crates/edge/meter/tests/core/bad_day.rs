//! Whole devices that report every five minutes: on a thin cell behind a gateway, and when their backhaul returns.

use crate::collector::{Home, config};
use crate::world::World;
use gridsum_meter::exchange::SharedLink;
use gridsum_meter::{Address, Dealer, Device, Event, Meter, MeterSecret, Network};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, UnixMs, coap};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

const INTERVAL_MS: u64 = 300_000;
const GATEWAY: u16 = 11;
/// The meters boot in the intervals before it.
const FIRST: Interval = 5;

#[derive(Clone, Copy, Debug)]
struct Case {
    meters: usize,
    /// What the link carries for each 1,000 meters.
    bit_s: u64,
    /// A cell's meters know their link, and use a gateway that paces receipts. The others know nothing, and use relays.
    is_cell: bool,
    has_crystal: bool,
    /// The link is down from the first of these times to the second.
    outage: (UnixMs, UnixMs),
    /// Whether the meters boot when it returns.
    loses_power: bool,
    hands_over: bool,
    last: Interval,
    seed: u64,
}

const CELL: Case = Case {
    meters: 200,
    bit_s: 37_500,
    is_cell: true,
    has_crystal: false,
    outage: (0, 0),
    loses_power: false,
    hands_over: true,
    last: FIRST + 11,
    seed: 0,
};

/// The backhaul carries 5,000 bytes a meter by the cutoff, and returns 25 s after the close of interval 10.
const CARRIER: Case = Case {
    bit_s: 666_000,
    is_cell: false,
    outage: (6 * INTERVAL_MS - 10_000, 10 * INTERVAL_MS + 25_000),
    hands_over: false,
    last: 13,
    ..CELL
};

#[derive(Debug, Default)]
struct Outcome {
    /// By interval, from the link's return on.
    lost: Vec<usize>,
    unanswered: usize,
    /// What the meters have sent since then, for each reading that they had to deliver.
    datagrams: f64,
    /// The share of the bytes that was for the time, and for questions about handovers.
    upkeep: f64,
    followed: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Boot,
    Close,
    Alarm,
    Request(u16, Vec<u8>),
    Response(Vec<u8>),
    /// The gateway sends a receipt, if the link is under nine tenths full.
    Pace,
}

fn play(case: Case) -> Outcome {
    let Case { meters, is_cell, outage, last, .. } = case;
    let (window_ms, cutoff_ms) = if is_cell { (96_000, 110_000) } else { (30_000, 60_000) };
    let mut world = World::with_timetable((INTERVAL_MS, window_ms, cutoff_ms), 36);
    let mut rng = StdRng::seed_from_u64(case.seed);
    let link = is_cell.then_some(SharedLink { kbit_s: (case.bit_s / 100) as u32, meters: 10_000 });
    let gateways = Vec::from_iter(is_cell.then(|| Address { host: "gateway".into(), port: GATEWAY }));
    let network = Network { link, gateways, direct: !is_cell, ..Network::default() };
    let mut homes = Vec::from_iter((0..meters).map(|_| Home::new(&world, None, &mut rng)));
    let (mut agenda, mut readings) = (BinaryHeap::from([Reverse((0, 0, Step::Pace))]), 0);
    for (index, home) in homes.iter_mut().enumerate() {
        let boots = [INTERVAL_MS + rng.random_range(0..3 * INTERVAL_MS)]
            .into_iter()
            .chain(case.loses_power.then_some(outage.1));
        agenda.extend(boots.map(|at| Reverse((at, index, Step::Boot))));
        // As in the lab's towns, one meter in 25 is silent in each interval.
        let (silent, reporting): (Vec<_>, _) = (FIRST..=last).partition(|_| rng.random_ratio(1, 25));
        readings += reporting.len();
        home.counted.extend(silent);
        agenda.extend(reporting.into_iter().map(|it| Reverse((it * INTERVAL_MS, index, Step::Close))));
    }
    let (mut free_us, mut receipts, mut bytes) = (0, VecDeque::<(usize, Vec<u8>)>::new(), [0; 2]);
    let (mut dealers, mut paced_us) = (BTreeMap::new(), 0);
    let (mut parcels, mut sent, mut settled, mut settled_before) = (BTreeMap::new(), 0, 0, 0);
    while let Some(Reverse((now, index, step))) = agenda.pop().filter(|it| it.0.0 < (last + 1) * INTERVAL_MS)
    {
        if case.hands_over
            && now > (FIRST + 1) * INTERVAL_MS + cutoff_ms
            && world.committee_chain.newest().terms().epoch == 0
        {
            world.hand_over(FIRST + 1);
        }
        let (is_idle, entropy) = (paced_us <= (now + 50) * 1000, rng.random());
        // The link queues for 2 s, loses 2%, and takes 0.3 s each way on a cell.
        let mut carry = |datagram: &[u8], is_upkeep: bool| {
            let length = 28 + datagram.len() as u64;
            bytes[usize::from(is_upkeep)] += length * u64::from(now >= FIRST * INTERVAL_MS);
            let has_room = free_us <= (now + 2_000) * 1000 && !(outage.0..outage.1).contains(&now);
            has_room
                .then(|| {
                    let takes_us = length * 8_000_000_000 / (case.bit_s * meters as u64);
                    free_us = free_us.max(now * 1000) + takes_us;
                    paced_us = (paced_us.max(now * 1000) + takes_us * 10 / 9).min((now + 3_000) * 1000);
                    free_us / 1000 + if is_cell { 300 } else { 50 }
                })
                .filter(|_| !rng.random_ratio(2, 100))
        };
        let home = &mut homes[index];
        match step {
            Step::Pace => {
                let receipt = receipts.pop_front_if(|_| is_idle);
                agenda.extend(
                    receipt.and_then(|(to, it)| Some(Reverse((carry(&it, false)?, to, Step::Response(it))))),
                );
                agenda.push(Reverse((now + 20_000 / meters as u64, 0, Step::Pace)));
                continue;
            }
            Step::Boot => {
                let config = gridsum_meter::Config { boot: Some(1), ..config(home.secret) };
                let mut meter = Meter::open(home.flash.clone(), config, world.trusted()).unwrap();
                meter.declare_drift(if case.has_crystal { 100 } else { 31_250 });
                let sample = gridsum_meter::Sample {
                    at_ms: now,
                    uptime_ms: now,
                    import_wh: 0,
                    export_wh: 0,
                    device: 1,
                };
                meter.sample(now, sample).unwrap();
                home.device = Device::new(meter, network.clone(), entropy);
            }
            Step::Close => _ = home.device.meter().post_by_clock(now, now, now / INTERVAL_MS, 420).unwrap(),
            Step::Alarm if now != home.alarm => continue,
            Step::Alarm => {}
            Step::Request(1 | 2, _) => {}
            Step::Request(port, datagram) => {
                let (mut caller, request) = coap::read_request(&datagram).unwrap();
                if let Request::Parcel(parcel) = &request {
                    home.counted.extend(
                        (now <= parcel.interval() * INTERVAL_MS + cutoff_ms).then_some(parcel.interval()),
                    );
                    parcels.insert(parcel.digest(), parcel.clone());
                }
                let parcel = match &request {
                    Request::Parcel(parcel) => Some(parcel),
                    Request::ParcelPoll(digest) => parcels.get(digest),
                    _ => None,
                };
                let response = match parcel {
                    Some(parcel) => {
                        let (secret, committee) = (
                            MeterSecret::from_bytes(home.secret),
                            world.committee_chain.committee_at(parcel.interval()),
                        );
                        let dealer = dealers.entry(index).or_insert_with(|| {
                            Dealer::alone(7, Class::Household, secret, committee).unwrap()
                        });
                        let tags =
                            Vec::from_iter(dealer.ticket_keys().iter().map(|it| it.upload_tag(&parcel.id())));
                        let backlog_s =
                            receipts.len() as u64 * 2 * 400 * 8_000 / (case.bit_s * meters as u64);
                        let deferral = caller.defer(
                            cutoff_ms.saturating_sub(now % INTERVAL_MS) / 1000 + backlog_s + 30,
                            &tags,
                        );
                        let receipt =
                            world.respond(&caller, &world.answer(port, &Request::Parcel(parcel.clone())));
                        receipts.extend(receipt.map(|it| (index, it)));
                        deferral
                    }
                    None if matches!(request, Request::ParcelPoll(_)) => {
                        caller.respond(&Response::Hint { notice: Notice::Missing, wait_ms: 0 })
                    }
                    None if matches!(request, Request::Time { .. }) => caller
                        .respond(&world.times(GATEWAY, now))
                        .or_else(|| caller.respond(&world.times(port, now))),
                    None => world.respond(&caller, &home.answer(&world, port, now, &request)),
                };
                let response = response.unwrap();
                agenda.extend(
                    carry(&response, is_upkeep(&request))
                        .map(|at| Reverse((at, index, Step::Response(response)))),
                );
            }
            Step::Response(datagram) => _ = home.device.handle_datagram(now, now, &datagram).unwrap(),
        }
        while home.device.poll_timeout() <= now {
            if let Some(it) = home.device.poll_transmit(now).unwrap() {
                sent += usize::from(now >= outage.1.max(FIRST * INTERVAL_MS));
                let at = carry(&it.datagram, is_upkeep(&coap::read_request(&it.datagram).unwrap().1));
                agenda.extend(at.map(|at| Reverse((at, index, Step::Request(it.to.port, it.datagram)))));
            }
        }
        while let Some(event) = home.device.poll_event() {
            settled += usize::from(matches!(event, Event::Settled { .. }));
        }
        settled_before = if now < outage.1 { settled } else { settled_before };
        if std::mem::replace(&mut home.alarm, home.device.poll_timeout()) != home.alarm {
            agenda.push(Reverse((home.alarm, index, Step::Alarm)));
        }
    }
    let first = FIRST.max(outage.1 / INTERVAL_MS);
    Outcome {
        lost: (first..=last)
            .map(|it| homes.iter().filter(|home| !home.counted.contains(&it)).count())
            .collect(),
        unanswered: readings - settled,
        datagrams: sent as f64 / (readings - settled_before) as f64,
        upkeep: bytes[1] as f64 / (bytes[0] + bytes[1]) as f64,
        followed: homes.iter_mut().map(|it| it.device.meter().epoch() as usize).sum(),
    }
}

fn is_upkeep(request: &Request) -> bool {
    matches!(request, Request::Time { .. }) || matches!(request, Request::Handover(it) if it.bytes == 0)
}

#[test]
fn a_backhaul_that_returns_in_the_window_loses_no_reading_and_takes_six_datagrams_for_each_at_most() {
    for loses_power in [false, true] {
        let Outcome { lost, unanswered, datagrams, .. } =
            play(Case { loses_power, outage: (CARRIER.outage.0, 10 * INTERVAL_MS + 15_000), ..CARRIER });
        assert!(lost == [0; 4] && unanswered == 0 && datagrams <= 6.0, "{lost:?}, {unanswered}, {datagrams}");
    }
}

#[test]
fn a_cell_loses_no_reading_to_a_handover_and_spends_little_on_the_time() {
    for (has_crystal, upkeep_max) in [(false, 0.25), (true, 0.1)] {
        let Outcome { lost, upkeep, followed, .. } = play(Case { bit_s: 50_000, has_crystal, ..CELL });
        assert!(lost == [0; 12] && upkeep <= upkeep_max && followed > 0, "{lost:?}, {upkeep}, {followed}");
    }
}

#[test]
#[ignore = "a benchmark"]
fn the_same_at_full_size() {
    let returns = |intervals: u64, after_ms| Case {
        outage: ((11 - intervals) * INTERVAL_MS - 10_000, 10 * INTERVAL_MS + after_ms),
        ..CARRIER
    };
    let cases = [
        ("37.5 kbit/s", CELL),
        ("with a crystal", Case { has_crystal: true, ..CELL }),
        ("50 kbit/s", Case { bit_s: 50_000, ..CELL }),
        ("to the notice's end", Case { bit_s: 50_000, last: FIRST + 36, ..CELL }),
        ("the same on 37.5", Case { last: FIRST + 36, ..CELL }),
        ("the same with a crystal", Case { has_crystal: true, last: FIRST + 36, ..CELL }),
        ("a return after 2 intervals", returns(2, 25_000)),
        ("after 5", returns(5, 25_000)),
        ("at the close", returns(5, 0)),
        ("at 45 s", returns(5, 45_000)),
        ("with the power", Case { loses_power: true, ..CARRIER }),
    ];
    std::thread::scope(|scope| {
        for (name, case) in cases {
            scope.spawn(move || println!("{name}: {:.2?}", play(Case { meters: 1_000, seed: 1, ..case })));
        }
    });
}
