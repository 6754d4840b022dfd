//! One meter with its committee, and models of what honest servers say to it.

use gridsum_crypto::merkle::Tree;
use gridsum_meter::exchange::{Direct, Relayed, ViaGateway};
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::answer::{GROUP_REPORTS, Group, Notice, Verdict};
use gridsum_protocol::coap;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{
    GroupVerdict, HOLD_MS, Relay, Request, Response, Subject, poll_digest, relay_poll_digest,
};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::{JoinedAcks, Placement, Receipt, SignedVerdict};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Hash, Operator, Threshold, UnixMs};
use rand::SeedableRng;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Of interval 1, on production's timetable.
pub const CLOSE: UnixMs = 900_000;
pub const CUTOFF: UnixMs = CLOSE + 60_000;
/// A meter's usual patience is over.
pub const END: UnixMs = CLOSE + 180_000;

pub struct World {
    pub rehearsal: Rehearsal,
    pub committee: Arc<Committee>,
    pub dealer: Dealer,
    pub parcel: Parcel,
}

impl World {
    pub fn new(operators: usize) -> Self {
        Self::with(operators, Class::Household)
    }

    pub fn with(operators: usize, class: Class) -> Self {
        let (threshold, mut rng) = (Threshold::new(operators).unwrap(), rand::rngs::StdRng::seed_from_u64(0));
        let rehearsal = Rehearsal::new(threshold, 1, Hash::default(), |_, _| Default::default(), &mut rng);
        let recipient = Recipient::new(&rehearsal.terms).unwrap();
        let dealer = Dealer::new(7, class, MeterSecret::random(&mut rng), &recipient);
        let parcel = dealer.parcel(1, 420).unwrap();
        Self { committee: Arc::new(rehearsal.sign().unwrap()), rehearsal, dealer, parcel }
    }

    /// Seven operators, with another cutoff and window.
    pub fn on_timetable(cutoff_ms: u64, window_ms: u64) -> Self {
        let mut world = Self::new(7);
        let schedule = &mut world.rehearsal.terms.schedule;
        (schedule.cutoff_ms, schedule.window_ms) = (cutoff_ms, window_ms);
        Self { committee: Arc::new(world.rehearsal.sign().unwrap()), ..world }
    }

    /// The same for so many intervals of another length, one after another.
    pub fn in_a_row(count: u64, interval_ms: u64, cutoff_ms: u64, window_ms: u64) -> Vec<Self> {
        Vec::from_iter((1..=count).map(|interval| {
            let mut world = Self::on_timetable(cutoff_ms, window_ms);
            world.rehearsal.terms.schedule.interval_ms = interval_ms;
            let parcel = world.dealer.parcel(interval, 420).unwrap();
            Self { committee: Arc::new(world.rehearsal.sign().unwrap()), parcel, ..world }
        }))
    }

    pub fn close(&self) -> UnixMs {
        self.committee.schedule().close(self.parcel.interval())
    }

    pub fn direct(&self, now: UnixMs) -> Direct {
        self.rebooted(now, now)
    }

    pub fn rebooted(&self, first_sent: UnixMs, now: UnixMs) -> Direct {
        Direct::new(
            self.committee.clone(),
            &self.parcel,
            self.dealer.ticket_keys(),
            *b"abcd",
            first_sent,
            now,
        )
    }

    pub fn relayed(&self, now: UnixMs) -> Relayed {
        Relayed::new(
            self.committee.clone(),
            self.parcel.clone(),
            self.dealer.ticket_keys(),
            *b"abcd",
            now,
            now,
        )
    }

    pub fn via_gateway(&self, now: UnixMs) -> ViaGateway {
        ViaGateway::new(self.committee.clone(), self.parcel.clone(), self.dealer.ticket_keys(), *b"abcd", now)
    }

    /// An operator's verdict on a report, in a full group, which makes it as long as it can be.
    pub fn verdict(&self, operator: Operator, verdict: Verdict, subject: Subject) -> GroupVerdict {
        self.verdict_among(GROUP_REPORTS, operator, verdict, subject)
    }

    pub fn verdict_among(
        &self,
        count: usize,
        operator: Operator,
        verdict: Verdict,
        subject: Subject,
    ) -> GroupVerdict {
        let leaves = vec![Group::leaf(subject.meter, &subject.id); count];
        let sign = |digest: &Hash| self.rehearsal.operators[operator.index()].signing.sign(digest);
        GroupVerdict::sign(&self.committee.fingerprint(), subject.interval, verdict, &leaves, sign)
            .next()
            .unwrap()
    }

    /// A receipt from one upload, with the verdicts of the first operators.
    pub fn receipt(&self, verdict: Verdict, signers: u8, subject: Subject) -> Receipt {
        let placed =
            |number| self.verdict(Operator(number), verdict, subject).into_placement(Operator(number));
        let mut placement = placed(1);
        placement.verdicts.extend((2..=signers).flat_map(|number| placed(number).verdicts));
        Receipt::new(0, subject, vec![placement])
    }

    /// What an honest relay or gateway makes of a quorum's verdicts, in a group of this size.
    pub fn answer(&self, verdict: Verdict, count: usize) -> Response {
        let (subject, threshold) = (self.subject(), self.committee.threshold());
        let leaves = vec![Group::leaf(subject.meter, &subject.id); count];
        let (group, tree) = (Group::new(subject.interval, &leaves), Tree::new(&leaves));
        let members = Group::everyone(group.count);
        let digest = group.digest(&self.committee.fingerprint(), verdict, members);
        let sign = |operator: Operator| {
            let signature = self.rehearsal.operators[operator.index()].signing.sign(&digest);
            SignedVerdict { operator, verdict, members, signature }
        };
        let verdicts: Vec<_> = threshold.operators().take(threshold.quorum()).map(sign).collect();
        if let Some(acks) = JoinedAcks::new(&self.committee, &group, &verdicts) {
            return Response::ShortReceipt(acks.receipt(&tree, 0));
        }
        let placement = Placement { position: 0, count: group.count, path: tree.path(0), verdicts };
        Receipt::new(0, subject, vec![placement]).into()
    }

    pub fn subject(&self) -> Subject {
        Subject::from(&self.parcel)
    }

    /// An operator's notice in answer to a request, whose ticket must be good.
    pub fn notice(&self, operator: Operator, request: &[u8], notice: Notice, wait_ms: u16) -> Vec<u8> {
        let (key, read) =
            (self.dealer.ticket_keys()[operator.index()], coap::read_request(request).unwrap().1);
        let id = if let Request::Poll(_, subject) = read { subject.id } else { self.parcel.id() };
        assert!([self.parcel.id(), self.subject().without_id().id].contains(&id));
        let (credential, ticket) = match read {
            Request::Report(it, _) => (it, key.ticket(&id, it.counter)),
            Request::Poll(it, subject) => (it, key.ticket(&poll_digest(subject.interval, &id), it.counter)),
            Request::Relay(Relay { credential: it, subject, tickets, report: None, .. }) => {
                (it, key.ticket(&relay_poll_digest(subject.interval, &id, &tickets), it.counter))
            }
            Request::Relay(Relay { credential: it, tickets, wants_note, .. }) => {
                (it, key.envelope_ticket(&id, it.counter, &tickets, wants_note))
            }
            _ => panic!("that is for a gateway"),
        };
        assert_eq!(credential.ticket, ticket);
        let tag = key.notice_tag(&id, credential.counter, notice, wait_ms);
        respond(request, &Response::Notice { notice, wait_ms, tag })
    }
}

/// This fails if the response is longer than the request.
pub fn respond(request: &[u8], response: &Response) -> Vec<u8> {
    coap::read_request(request).unwrap().0.respond(response).unwrap()
}

/// As a liar may, with no regard for the request's length.
pub fn respond_at_length(request: &[u8], response: &Response) -> Vec<u8> {
    coap::read_request(request).unwrap().0.unlimited().respond(response).unwrap()
}

pub fn hint(request: &[u8], notice: Notice, wait_ms: u16) -> Vec<u8> {
    respond(request, &Response::Hint { notice, wait_ms })
}

/// Honest operators, or an honest gateway, for whom an ack takes `ack_ms` from a report's arrival.
pub struct Servers<'a> {
    world: &'a World,
    ack_ms: u64,
    /// When each got the report, if it did in time.
    pub arrivals: BTreeMap<Operator, UnixMs>,
}

impl<'a> Servers<'a> {
    pub fn new(world: &'a World, ack_ms: u64) -> Self {
        Self { world, ack_ms, arrivals: BTreeMap::new() }
    }

    pub fn serve(&mut self, server: Operator, now: UnixMs, datagram: &[u8]) -> Option<(UnixMs, Vec<u8>)> {
        let (world, (caller, request)) = (self.world, coap::read_request(datagram).unwrap());
        let is_gateway = matches!(request, Request::Parcel(_) | Request::ParcelPoll(_));
        let has_report = matches!(request, Request::Report(..) | Request::Parcel(_));
        let is_first = has_report && now <= CUTOFF && !self.arrivals.contains_key(&server);
        if is_first {
            self.arrivals.insert(server, now);
        }
        let notice = |notice, wait_ms| match is_gateway {
            true => hint(datagram, notice, wait_ms),
            false => world.notice(server, datagram, notice, wait_ms),
        };
        let fitting = |verdict| match is_gateway {
            true => caller.respond(&world.answer(verdict, GROUP_REPORTS)),
            false => caller.respond(&Response::Verdict(world.verdict(server, verdict, world.subject()))),
        };
        let verdict = |verdict| fitting(verdict).unwrap_or_else(|| notice(Notice::Pending, 0));
        let held = now + if is_first { HOLD_MS } else { 0 };
        Some(match self.arrivals.get(&server).map(|arrival| arrival + self.ack_ms) {
            Some(ready) if ready <= held => (ready.max(now), verdict(Verdict::Saved)),
            Some(ready) => (held, notice(Notice::Pending, (ready - held).min(20_000) as u16)),
            None if now <= CUTOFF => (now, notice(Notice::Missing, 0)),
            None => (now, verdict(if self.arrivals.is_empty() { Verdict::Late } else { Verdict::Saved })),
        })
    }
}
