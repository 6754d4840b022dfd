//! Many meters behind one shared link, with a model of the committee, in simulated time.

use crate::servers::{CLOSE, World};
use gridsum_meter::exchange::{Relayed, SharedLink};
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::datagram::{HOLD_MS, Request, Response};
use gridsum_protocol::note::Note;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Operator, OperatorSet, coap, wire};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// IPv4's and UDP's.
const HEADER_BYTES: u64 = 28;
const END_MS: u64 = 1_500_000;
/// How long a relay keeps a request.
const FOLLOW_UP_MS: u64 = 30_000;
/// From the cutoff to the list.
const LISTING_MS: u64 = 2_000;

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
    /// They bring notes whose quorum needs their own tags. At this time they tell all those meters that they lack the report.
    Recant(u64),
}

/// Times count from the close.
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
    /// The meters first send within this time.
    pub burst_ms: u64,
    pub fault: Fault,
    /// From a report's arrival to its acks, and to its copies' at the relay's peers.
    pub ack_ms: u64,
    pub forward_ms: u64,
    /// No operator hears anything before this.
    pub outage_ms: u64,
    pub seed: u64,
}

#[derive(Debug, Default)]
pub struct Figures {
    pub counted: u32,
    pub unanswered: u32,
    pub envelopes: u32,
    pub datagrams: u32,
    pub datagrams_max: u32,
    /// The bytes that the link carried by the cutoff, and those of them that were the first copy of a report to get across.
    pub bytes: u64,
    pub first_copy_bytes: u64,
    pub wait_ms_p99: u64,
    pub quiet_ms: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Alarm,
    Request(Operator, Vec<u8>),
    /// A response leaves its operator, and arrives.
    Respond(Vec<u8>),
    Response(Vec<u8>),
}

struct Meter {
    exchange: Relayed,
    keys: Vec<TicketKey>,
    began_ms: u64,
    alarm_ms: Option<u64>,
    datagrams: u32,
    has_crossed: bool,
    /// When its report was first forwarded, and who has had it from the meter.
    arrived_ms: Option<u64>,
    reached: OperatorSet,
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
        burst_ms: 96_000,
        fault: Fault::None,
        ack_ms: 400,
        forward_ms: 150,
        outage_ms: 0,
        seed: 0,
    };
    pub const WIDE: Self = Self { kbit_s: 1_000_000, is_known: false, burst_ms: 30_000, ..Self::COLLECTOR };
    /// Slow and lossy, and the meters know nothing of it.
    pub const UNKNOWN: Self = Self { meters: 1_000, kbit_s: 150, is_duplex: true, loss: 0.05, ..Self::WIDE };

    pub fn run(self, world: &World) -> Figures {
        let (mut rng, mut figures, mut waits_ms) =
            (StdRng::seed_from_u64(self.seed), Figures::default(), Vec::new());
        let mut meters = Vec::from_iter((0..self.meters).map(|_| self.meter(world, &mut rng)));
        let alarms = meters.iter().enumerate().map(|(index, it)| Reverse((it.began_ms, index, Event::Alarm)));
        let (mut agenda, mut free_us) = (BinaryHeap::from_iter(alarms), [0; 2]);
        let cutoff_ms = world.committee.schedule().cutoff_ms;
        let mut receipts = [Verdict::Saved, Verdict::Late].map(|it| world.answer(it, 4));
        if let Response::Receipt(late) = &mut receipts[1] {
            late.placements[0].verdicts.truncate(3);
        }
        while let Some(Reverse((now_ms @ ..END_MS, index, event))) = agenda.pop() {
            let meter = &mut meters[index];
            let mut schedule = |at_ms, event| agenda.push(Reverse((at_ms, index, event)));
            let mut carry = |datagram: &[u8], is_down: bool, has_crossed: &mut bool| {
                let (free_us, bytes) = (
                    &mut free_us[usize::from(is_down && self.is_duplex)],
                    HEADER_BYTES + datagram.len() as u64,
                );
                if *free_us > (now_ms + self.queue_ms) * 1000 {
                    return None;
                }
                *free_us = (now_ms * 1000).max(*free_us) + bytes * 8_000 / u64::from(self.kbit_s);
                figures.quiet_ms = *free_us / 1000;
                if figures.quiet_ms <= cutoff_ms {
                    let is_first =
                        datagram.ends_with(world.parcel.report()) && !std::mem::replace(has_crossed, true);
                    figures.bytes += bytes;
                    figures.first_copy_bytes += if is_first { bytes } else { 0 };
                }
                (!rng.random_bool(self.loss)).then_some(figures.quiet_ms + self.delay_ms)
            };
            match event {
                Event::Request(operator, datagram) => {
                    for (at_ms, response) in self.serve(world, &receipts, meter, operator, now_ms, &datagram)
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
                Event::Response(datagram) => _ = meter.exchange.handle(CLOSE + now_ms, &datagram),
                Event::Alarm => {}
            }
            while let Some((operator, datagram)) = meter.exchange.poll_transmit(CLOSE + now_ms) {
                meter.datagrams += 1;
                figures.envelopes += u32::from(datagram.ends_with(world.parcel.report()));
                if let Some(at_ms) = carry(&datagram, false, &mut meter.has_crossed) {
                    schedule(at_ms, Event::Request(operator, datagram));
                }
            }
            let alarm_ms = meter.exchange.poll_timeout().map(|due| due - CLOSE);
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
        Figures {
            counted: meters.iter().filter(|it| it.arrived_ms.is_some()).count() as u32,
            unanswered: self.meters - waits_ms.len() as u32,
            datagrams: meters.iter().map(|it| it.datagrams).sum(),
            datagrams_max: meters.iter().map(|it| it.datagrams).max().unwrap(),
            wait_ms_p99: waits_ms[waits_ms.len() * 99 / 100],
            ..figures
        }
    }

    /// All have the same report, which saves making thousands. Nothing that a meter does depends on it.
    fn meter(self, world: &World, rng: &mut StdRng) -> Meter {
        let keys = Vec::from_iter((0..7).map(|_| wire::decode(&rng.random::<[u8; 16]>()).unwrap()));
        let began_ms = rng.random_range(0..self.burst_ms);
        let (link, now) = (SharedLink { kbit_s: self.kbit_s, meters: self.meters }, CLOSE + began_ms);
        let exchange = Relayed::new(world.committee.clone(), world.parcel.clone(), &keys, *b"abcd", now, now);
        Meter {
            exchange: exchange.on_link(self.is_known.then_some(link)),
            keys,
            began_ms,
            alarm_ms: Some(began_ms),
            datagrams: 0,
            has_crossed: false,
            arrived_ms: None,
            reached: OperatorSet::default(),
        }
    }

    /// An operator's responses, each with when it leaves. This fails if they outgrow the request.
    fn serve(
        self,
        world: &World,
        [saved, late]: &[Response; 2],
        meter: &mut Meter,
        operator: Operator,
        now_ms: u64,
        datagram: &[u8],
    ) -> Vec<(u64, Vec<u8>)> {
        let fault = if operator.0 <= 2 { self.fault } else { Fault::None };
        if fault == Fault::Dead || now_ms < self.outage_ms {
            return Vec::new();
        }
        let ((mut caller, request), id) = (coap::read_request(datagram).unwrap(), world.parcel.id());
        let (counter, has_report, wants_note) = match &request {
            Request::Relay(it) => (it.credential.counter, it.report.is_some(), it.wants_note),
            Request::Report(it, _) => (it.counter, true, false),
            Request::Poll(it, _) => (it.counter, false, false),
            _ => panic!("that is for a gateway"),
        };
        if has_report && fault == Fault::Lure {
            return Vec::new();
        }
        let cutoff_ms = world.committee.schedule().cutoff_ms;
        if has_report && now_ms <= cutoff_ms && fault != Fault::Swallow {
            meter.arrived_ms.get_or_insert(now_ms);
            meter.reached.insert(operator);
        }
        let notice = |notice, wait_ms: u64| {
            let wait_ms = wait_ms.try_into().unwrap_or(u16::MAX);
            let tag = meter.keys[operator.index()].notice_tag(&id, counter, notice, wait_ms);
            Response::Notice { notice, wait_ms, tag }
        };
        let only = |at_ms, response: Response| vec![(at_ms, caller.respond(&response).unwrap())];
        let is_held = meter.reached.contains(operator)
            || meter.arrived_ms.is_some_and(|it| it + self.forward_ms <= now_ms);
        let ready_ms = meter.arrived_ms.map_or(cutoff_ms + LISTING_MS, |it| it + self.ack_ms);
        let answer = match (fault, request) {
            (Fault::Withhold | Fault::Lure, _) if !has_report && now_ms <= cutoff_ms => {
                return only(now_ms, notice(Notice::Missing, 0));
            }
            (Fault::Swallow | Fault::Withhold, _) => {
                return only(now_ms + HOLD_MS, notice(Notice::Pending, u64::MAX));
            }
            _ if !is_held && now_ms <= cutoff_ms => {
                return only(now_ms, notice(Notice::Missing, self.forward_ms));
            }
            (_, Request::Poll(..)) => {
                return only(now_ms, notice(Notice::Pending, ready_ms.saturating_sub(now_ms)));
            }
            (_, Request::Report(..)) => {
                let verdict = if meter.arrived_ms.is_some() { Verdict::Saved } else { Verdict::Late };
                Response::Verdict(world.verdict(operator, verdict, world.subject()))
            }
            _ if meter.arrived_ms.is_none() => late.clone(),
            (Fault::Recant(at_ms), _) if wants_note => {
                let mut note = Note::new(world.committee.threshold());
                (1..=5).map(Operator).for_each(|it| note.set(it, meter.keys[it.index()].saved_tag(&id)));
                let missing = caller.respond_for_now(&notice(Notice::Missing, 0)).unwrap();
                let note = caller.respond(&Response::Note(note)).unwrap();
                return vec![(ready_ms.max(now_ms), note), (at_ms.max(now_ms + HOLD_MS), missing)];
            }
            _ if wants_note => {
                let mut note = Note::new(world.committee.threshold());
                (3..=7).map(Operator).for_each(|it| note.set(it, meter.keys[it.index()].saved_tag(&id)));
                Response::Note(note)
            }
            _ => saved.clone(),
        };
        let (at_ms, mut responses) = (ready_ms.max(now_ms + 300), Vec::new());
        if at_ms > now_ms + HOLD_MS {
            let pending = notice(Notice::Pending, 2 * self.ack_ms + 3_000);
            responses.push((now_ms + HOLD_MS, caller.respond_for_now(&pending).unwrap()));
        }
        responses
            .extend(caller.respond(&answer).filter(|_| at_ms < now_ms + FOLLOW_UP_MS).map(|it| (at_ms, it)));
        responses
    }
}
