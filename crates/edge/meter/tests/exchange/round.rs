//! A model of what the operators say about one interval to the meters of a [`Mesh`].

use crate::mesh::{Fault, Mesh};
use crate::servers::World;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::datagram::{HOLD_MS, Request, Response};
use gridsum_protocol::note::Note;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Operator, OperatorSet, UnixMs, coap};

/// How long a relay keeps a request.
const FOLLOW_UP_MS: u64 = 30_000;
/// From the cutoff to the list.
const LISTING_MS: u64 = 2_000;
/// An operator cannot know when a stall will end, and asks for its shortest wait.
const STALLED_WAIT_MS: u64 = 500;
/// A relay that has no note by then says who holds the report.
const OVERDUE_MS: u64 = 2_000;
/// Its peers tell it that only once their own meters have waited this long, or their forwards lag.
const BEHIND_MS: u64 = 3_000;
const LAG_MS_MIN: u64 = 1_000;
/// No round stays for longer after its totals.
const STAY_MS_MAX: u64 = 600_000;

/// What the operators have of one meter's report.
pub struct Reading {
    keys: Vec<TicketKey>,
    /// When it first came to each side, and who has had it from the meter.
    arrivals_ms: [Option<u64>; 7],
    reached: OperatorSet,
    is_with_liars: bool,
}

impl Reading {
    pub fn new(keys: Vec<TicketKey>) -> Self {
        Self { keys, arrivals_ms: [None; 7], reached: OperatorSet::default(), is_with_liars: false }
    }

    pub fn arrived_ms(&self) -> Option<u64> {
        self.arrivals_ms.into_iter().flatten().min()
    }
}

pub struct Round<'a> {
    mesh: Mesh,
    world: &'a World,
    close_ms: u64,
    cutoff_ms: u64,
    /// For a report that is saved, and one that is late: a relay's answer, and each operator's own.
    receipts: [Response; 2],
    verdicts: [[Response; 7]; 2],
}

impl<'a> Round<'a> {
    pub fn new(mesh: Mesh, world: &'a World, zero: UnixMs) -> Self {
        let outcomes = [Verdict::Saved, Verdict::Late];
        let mut receipts = outcomes.map(|it| world.answer(it, 4));
        if let Response::Receipt(late) = &mut receipts[1] {
            late.placements[0].verdicts.truncate(3);
        }
        let verdicts = outcomes.map(|it| {
            std::array::from_fn(|index| {
                Response::Verdict(world.verdict_among(2, Operator(index as u8 + 1), it, world.subject()))
            })
        });
        let close_ms = world.close() - zero;
        Self {
            mesh,
            world,
            close_ms,
            cutoff_ms: close_ms + world.committee.schedule().cutoff_ms,
            receipts,
            verdicts,
        }
    }

    /// How many honest operators have a report by the cutoff, or have it on its way to them.
    pub fn honest_holders(&self, reading: &Reading) -> usize {
        let honest = (1..=7).map(Operator).filter(|&it| self.fault(it) == Fault::None);
        honest.filter(|&it| self.holds(it, reading, self.cutoff_ms + self.mesh.forward_ms)).count()
    }

    /// An operator's responses, each with when it leaves. This fails if they outgrow the request.
    pub fn serve(
        &self,
        reading: &mut Reading,
        operator: Operator,
        now_ms: u64,
        datagram: &[u8],
    ) -> Vec<(u64, Vec<u8>)> {
        let (&Self { mesh, world, cutoff_ms, .. }, fault) = (self, self.fault(operator));
        if fault == Fault::Dead || now_ms < mesh.outage_ms {
            return Vec::new();
        }
        let ((mut caller, request), id) = (coap::read_request(datagram).unwrap(), world.parcel.id());
        let id = if let Request::Poll(_, subject) = request { subject.id } else { id };
        let (counter, has_report, wants_note) = match &request {
            Request::Relay(it) => (it.credential.counter, it.report.is_some(), it.wants_note),
            Request::Report(it, _) => (it.counter, true, false),
            Request::Poll(it, _) => (it.counter, false, false),
            _ => panic!("that is for a gateway"),
        };
        if has_report && fault == Fault::Lure {
            return Vec::new();
        }
        reading.is_with_liars |= has_report && fault == Fault::FeignCut;
        if has_report && now_ms <= cutoff_ms && !matches!(fault, Fault::Swallow | Fault::FeignCut) {
            reading.arrivals_ms[mesh.sides[operator.index()]].get_or_insert(now_ms);
            reading.reached.insert(operator);
        }
        let notice = |notice, wait_ms: u64| {
            let wait_ms = wait_ms.try_into().unwrap_or(u16::MAX);
            let tag = reading.keys[operator.index()].notice_tag(&id, counter, notice, wait_ms);
            Response::Notice { notice, wait_ms, tag }
        };
        let note = |operators: std::ops::RangeInclusive<u8>| {
            let mut note = Note::new(world.committee.threshold());
            operators.map(Operator).for_each(|it| note.set(it, reading.keys[it.index()].saved_tag(&id)));
            Response::Note(note)
        };
        let only = |at_ms, response: Response| vec![(at_ms, caller.respond(&response).unwrap())];
        let (is_stalled, listed_ms) = (self.is_stalled(now_ms), cutoff_ms.max(mesh.stall_ms) + LISTING_MS);
        let ready_ms = reading
            .arrived_ms()
            .map_or(listed_ms, |it| mesh.ack_ms + if self.is_stalled(it) { mesh.stall_ms } else { it });
        let is_retired =
            now_ms > listed_ms.max(mesh.outage_ms) + if mesh.is_retired { 0 } else { STAY_MS_MAX };
        let is_cut = is_stalled && mesh.sides != [0; 7];
        let lag_ms = if is_cut { now_ms - self.close_ms.max(mesh.stall_from_ms) } else { mesh.forward_ms };
        let outcome = usize::from(reading.arrived_ms().is_none());
        let verdict = &self.verdicts[outcome][operator.index()];
        let answer = match (fault, request) {
            (Fault::Withhold | Fault::Lure, _) if !has_report && now_ms <= cutoff_ms => {
                return only(now_ms, notice(Notice::Missing, 0));
            }
            (Fault::FeignCut, _) if !reading.is_with_liars && now_ms <= cutoff_ms => {
                return only(now_ms, notice(Notice::Missing, u64::MAX));
            }
            (Fault::FeignCut, _) if wants_note => {
                let (mut tags, other) = (Note::new(world.committee.threshold()), Operator(3 - operator.0));
                tags.set(other, reading.keys[other.index()].held_tag(&id));
                let words =
                    [(HOLD_MS, notice(Notice::Pending, u64::MAX)), (OVERDUE_MS, Response::Holders(tags))];
                return words.map(|(ms, it)| (now_ms + ms, caller.respond_for_now(&it).unwrap())).into();
            }
            (Fault::Swallow | Fault::Withhold | Fault::FeignCut, _) => {
                return only(now_ms + HOLD_MS, notice(Notice::Pending, u64::MAX));
            }
            _ if !self.holds(operator, reading, now_ms) && now_ms <= cutoff_ms => {
                return only(now_ms, notice(Notice::Missing, lag_ms));
            }
            (_, Request::Poll(..)) if now_ms < ready_ms || caller.respond(verdict).is_none() => {
                let wait_ms = if is_stalled { STALLED_WAIT_MS } else { ready_ms.saturating_sub(now_ms) };
                return only(now_ms + if is_stalled { HOLD_MS } else { 0 }, notice(Notice::Pending, wait_ms));
            }
            (_, Request::Poll(..) | Request::Report(..)) => verdict.clone(),
            _ if is_retired => verdict.clone(),
            _ if reading.arrived_ms().is_none() || !wants_note => self.receipts[outcome].clone(),
            (Fault::Recant(at_ms), _) => {
                let missing = caller.respond_for_now(&notice(Notice::Missing, 0)).unwrap();
                let note = caller.respond(&note(1..=5)).unwrap();
                return vec![(ready_ms.max(now_ms), note), (at_ms.max(now_ms + HOLD_MS), missing)];
            }
            _ => note(3..=7),
        };
        let (at_ms, mut responses) = (ready_ms.max(now_ms + 300), Vec::new());
        if at_ms > now_ms + HOLD_MS {
            let pending = notice(
                Notice::Pending,
                2 * mesh.ack_ms.max(if now_ms <= cutoff_ms { lag_ms } else { 0 }) + 3_000,
            );
            responses.push((now_ms + HOLD_MS, caller.respond_for_now(&pending).unwrap()));
        }
        let waited_ms = match is_stalled {
            true => now_ms - self.close_ms.max(mesh.stall_from_ms),
            false => mesh.ack_ms.min(now_ms - self.close_ms),
        };
        if wants_note && at_ms > now_ms + OVERDUE_MS && (waited_ms >= BEHIND_MS || lag_ms >= LAG_MS_MIN) {
            let holds = |it: &Operator| {
                *it != operator
                    && self.fault(*it) == Fault::None
                    && self.holds(*it, reading, now_ms + OVERDUE_MS)
            };
            let is_near =
                |it: &Operator| !is_stalled || mesh.sides[it.index()] == mesh.sides[operator.index()];
            let peers = Vec::from_iter((1..=7).map(Operator).filter(holds).filter(is_near));
            let mut tags = Note::new(world.committee.threshold());
            peers.iter().for_each(|&it| tags.set(it, reading.keys[it.index()].held_tag(&id)));
            let holders = (!peers.is_empty()).then(|| caller.respond_for_now(&Response::Holders(tags)));
            responses.extend(holders.flatten().map(|it| (now_ms + OVERDUE_MS, it)));
        }
        responses
            .extend(caller.respond(&answer).filter(|_| at_ms < now_ms + FOLLOW_UP_MS).map(|it| (at_ms, it)));
        responses
    }

    fn is_stalled(&self, now_ms: u64) -> bool {
        (self.mesh.stall_from_ms..self.mesh.stall_ms).contains(&now_ms)
    }

    fn fault(&self, operator: Operator) -> Fault {
        if operator.0 <= 2 { self.mesh.fault } else { Fault::None }
    }

    fn holds(&self, operator: Operator, reading: &Reading, now_ms: u64) -> bool {
        let forwarded_ms =
            match self.is_stalled(now_ms) && reading.arrived_ms().is_some_and(|it| self.is_stalled(it)) {
                true => reading.arrivals_ms[self.mesh.sides[operator.index()]],
                false => reading.arrived_ms(),
            };
        reading.reached.contains(operator)
            || forwarded_ms.is_some_and(|it| it + self.mesh.forward_ms <= now_ms)
    }
}
