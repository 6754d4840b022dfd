//! Many meters behind one shared link, with a model of the committee, in simulated time.

use crate::plan::{self, Sending};
use crate::round::{Reading, Round};
use crate::servers::World;
use gridsum_meter::exchange::{Relayed, SharedLink};
use gridsum_protocol::{Operator, wire};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// IPv4's and UDP's.
const HEADER_BYTES: u64 = 28;
/// An operator's link takes a burst of so much of a second's datagrams.
const CAP_BURST_US: u64 = 50_000;

/// What operators 1 and 2 do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    Dead,
    /// They say to wait for as long as can be said, and pass nothing on.
    Swallow,
    /// They pass reports on, but bring nothing back, and answer each probe so as to be made the relay.
    Withhold,
    /// They answer each probe so as to be made the relay, and then say nothing and pass nothing on.
    Lure,
    /// They behave as two operators that are cut off from the rest, and drop all that they hold.
    FeignCut,
    /// They bring notes whose quorum needs their own tags. At this time they tell all those meters that they lack the report.
    Recant(u64),
}

/// Times count from the first close.
#[derive(Clone, Copy, Debug)]
pub struct Mesh {
    pub meters: u32,
    pub kbit_s: u32,
    /// Whether the meters are told those two.
    pub is_known: bool,
    /// Whether each direction has that rate to itself.
    pub is_duplex: bool,
    pub queue_ms: u64,
    pub delay_ms: u64,
    pub loss: f64,
    /// The meters first send within `burst_ms` of this.
    pub first_ms: u64,
    pub burst_ms: u64,
    pub fault: Fault,
    /// From a report's arrival to its acks, and to its copies' at the relay's peers.
    pub ack_ms: u64,
    pub forward_ms: u64,
    /// No operator hears anything before this.
    pub outage_ms: u64,
    /// Between these times nothing is acked, and an operator reaches only those that have the same number in `sides`.
    pub stall_from_ms: u64,
    pub stall_ms: u64,
    pub sides: [usize; 7],
    /// How many datagrams reach each operator in a second, if that is limited.
    pub cap: Option<u64>,
    /// So many of the meters first send between the others and 3 s before the cutoff.
    pub stragglers: u32,
    /// Whether operators answer only for themselves once the totals are out, as after a restart.
    pub is_retired: bool,
    /// When the run is broken off.
    pub end_ms: u64,
    pub seed: u64,
}

#[derive(Debug, Default)]
pub struct Figures {
    /// The readings that reached an honest operator in time, and those that reached three.
    pub counted: u32,
    pub owed: u32,
    pub unanswered: u32,
    pub envelopes: u32,
    pub datagrams: u32,
    pub datagrams_max: u32,
    /// The bytes that the link carried by the cutoff, and those of them that were the first copy of a report to get across.
    pub bytes: u64,
    pub first_copy_bytes: u64,
    pub wait_ms_p99: u64,
    pub quiet_ms: u64,
    /// By the meters' link or by an operator's, for want of room.
    pub dropped: u32,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Alarm,
    Request(Operator, Vec<u8>),
    /// A response leaves its operator, and arrives.
    Respond(Vec<u8>),
    Response(Vec<u8>),
}

/// One meter in one interval.
struct Meter {
    exchange: Relayed,
    reading: Reading,
    began_ms: u64,
    alarm_ms: Option<u64>,
    datagrams: u32,
    has_crossed: bool,
}

impl Mesh {
    /// The collector's link that the project is sized for. It goes with a cutoff of 110 s.
    pub const COLLECTOR: Self = Self {
        meters: 2_000,
        kbit_s: 150,
        is_known: true,
        is_duplex: false,
        queue_ms: 2_000,
        delay_ms: 20,
        loss: 0.0,
        first_ms: 0,
        burst_ms: 96_000,
        fault: Fault::None,
        ack_ms: 400,
        forward_ms: 150,
        outage_ms: 0,
        stall_from_ms: 0,
        stall_ms: 0,
        sides: [0; 7],
        cap: None,
        stragglers: 0,
        is_retired: false,
        end_ms: 1_500_000,
        seed: 0,
    };
    pub const WIDE: Self = Self { kbit_s: 1_000_000, is_known: false, burst_ms: 30_000, ..Self::COLLECTOR };
    /// Slow and lossy, and the meters know nothing of it.
    pub const UNKNOWN: Self = Self { meters: 1_000, kbit_s: 150, is_duplex: true, loss: 0.05, ..Self::WIDE };

    /// A collector's meters that send so, on the slowest link for which `gridsum mesh` allows a cutoff of 110 s.
    pub fn planned(sending: Sending) -> Self {
        let mesh = Self { kbit_s: Self::COLLECTOR.plan(sending).kbit_s_min(900_000), ..Self::COLLECTOR };
        match sending {
            Sending::Even => Self { burst_ms: mesh.planned_window_ms(), ..mesh },
            Sending::AtOnce => Self { burst_ms: 8_000, ..mesh },
            Sending::Any => Self { first_ms: 59_583, burst_ms: mesh.planned_window_ms(), ..mesh },
        }
    }

    pub fn plan(self, sending: Sending) -> plan::Mesh {
        plan::Mesh { kbit_s: self.kbit_s, meters: self.meters, has_gateway: false, sending }
    }

    pub fn planned_window_ms(self) -> u64 {
        self.plan(Sending::Even).window_ms()
    }

    pub fn run(self, world: &World) -> Figures {
        self.run_intervals(std::slice::from_ref(world))
    }

    /// Each world is an interval. A meter's exchanges go on side by side, and know nothing of each other.
    pub fn run_intervals(self, worlds: &[World]) -> Figures {
        let (mut rng, mut figures, mut waits_ms) =
            (StdRng::seed_from_u64(self.seed), Figures::default(), Vec::new());
        let (zero, cutoff_ms) = (worlds[0].close(), worlds[0].committee.schedule().cutoff_ms);
        let rounds = Vec::from_iter(worlds.iter().map(|world| Round::new(self, world, zero)));
        let readings = worlds.iter().flat_map(|world| (0..self.meters).map(move |number| (world, number)));
        let mut meters =
            Vec::from_iter(readings.map(|(world, number)| self.meter(world, zero, number, &mut rng)));
        let alarms = meters.iter().enumerate().map(|(index, it)| Reverse((it.began_ms, index, Event::Alarm)));
        let (mut agenda, mut free_us, mut capped_us) = (BinaryHeap::from_iter(alarms), [0; 2], [0; 7]);
        while let Some(Reverse((now_ms, index, event))) = agenda.pop().filter(|it| it.0.0 < self.end_ms) {
            let (meter, interval) = (&mut meters[index], index / self.meters as usize);
            let report = worlds[interval].parcel.report();
            let mut schedule = |at_ms, event| agenda.push(Reverse((at_ms, index, event)));
            let mut carry = |datagram: &[u8], is_down: bool, has_crossed: &mut bool| {
                let (free_us, bytes) = (
                    &mut free_us[usize::from(is_down && self.is_duplex)],
                    HEADER_BYTES + datagram.len() as u64,
                );
                if *free_us > (now_ms + self.queue_ms) * 1000 {
                    figures.dropped += 1;
                    return None;
                }
                *free_us = (now_ms * 1000).max(*free_us) + bytes * 8_000 / u64::from(self.kbit_s);
                figures.quiet_ms = *free_us / 1000;
                if figures.quiet_ms <= cutoff_ms {
                    let is_first = datagram.ends_with(report) && !std::mem::replace(has_crossed, true);
                    figures.bytes += bytes;
                    figures.first_copy_bytes += if is_first { bytes } else { 0 };
                }
                (!rng.random_bool(self.loss)).then_some(figures.quiet_ms + self.delay_ms)
            };
            match event {
                Event::Request(operator, datagram) => {
                    let capped_us = &mut capped_us[operator.index()];
                    if *capped_us > now_ms * 1000 + CAP_BURST_US {
                        figures.dropped += 1;
                        continue;
                    }
                    *capped_us = (now_ms * 1000).max(*capped_us) + self.cap.map_or(0, |it| 1_000_000 / it);
                    for (at_ms, response) in
                        rounds[interval].serve(&mut meter.reading, operator, now_ms, &datagram)
                    {
                        schedule(at_ms, Event::Respond(response));
                    }
                    continue;
                }
                Event::Respond(datagram) => {
                    if let Some(at_ms) = carry(&datagram, true, &mut meter.has_crossed) {
                        schedule(at_ms, Event::Response(datagram));
                    }
                    continue;
                }
                Event::Response(datagram) => _ = meter.exchange.handle(zero + now_ms, &datagram),
                Event::Alarm => {}
            }
            while let Some((operator, datagram)) = meter.exchange.poll_transmit(zero + now_ms) {
                meter.datagrams += 1;
                figures.envelopes += u32::from(datagram.ends_with(report));
                if let Some(at_ms) = carry(&datagram, false, &mut meter.has_crossed) {
                    schedule(at_ms, Event::Request(operator, datagram));
                }
            }
            let alarm_ms = meter.exchange.poll_timeout().map(|due| due - zero);
            match alarm_ms {
                _ if std::mem::replace(&mut meter.alarm_ms, alarm_ms) == alarm_ms => {}
                Some(alarm_ms) => schedule(alarm_ms, Event::Alarm),
                None => waits_ms.push(now_ms - meter.began_ms),
            }
            assert!(
                alarm_ms.is_none_or(|it| it > now_ms),
                "a meter that has nothing to send must be able to sleep"
            );
        }
        waits_ms.sort_unstable();
        let holders =
            |(index, it): (usize, &Meter)| rounds[index / self.meters as usize].honest_holders(&it.reading);
        Figures {
            counted: meters.iter().filter(|it| it.reading.arrived_ms().is_some()).count() as u32,
            owed: meters.iter().enumerate().map(holders).filter(|&it| it >= 3).count() as u32,
            unanswered: (meters.len() - waits_ms.len()) as u32,
            datagrams: meters.iter().map(|it| it.datagrams).sum(),
            datagrams_max: meters.iter().map(|it| it.datagrams).max().unwrap(),
            wait_ms_p99: waits_ms.get(waits_ms.len() * 99 / 100).copied().unwrap_or(self.end_ms),
            ..figures
        }
    }

    /// All have the same report, which saves making thousands. Nothing that a meter does depends on it.
    fn meter(self, world: &World, zero: u64, number: u32, rng: &mut StdRng) -> Meter {
        let keys = Vec::from_iter((0..7).map(|_| wire::decode(&rng.random::<[u8; 16]>()).unwrap()));
        let span_ms = match number < self.stragglers {
            true => self.first_ms + self.burst_ms..world.committee.schedule().cutoff_ms - 3_000,
            false => self.first_ms..self.first_ms + self.burst_ms,
        };
        let (link, now) = (
            SharedLink { kbit_s: self.kbit_s, meters: self.meters },
            world.close() + rng.random_range(span_ms),
        );
        let exchange = Relayed::new(world.committee.clone(), world.parcel.clone(), &keys, *b"abcd", now, now);
        Meter {
            exchange: exchange.on_link(self.is_known.then_some(link)),
            reading: Reading::new(keys),
            began_ms: now - zero,
            alarm_ms: Some(now - zero),
            datagrams: 0,
            has_crossed: false,
        }
    }
}
