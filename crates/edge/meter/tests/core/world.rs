//! A committee through its epochs, and what its honest servers answer.

use crate::flash::Flash;
use gridsum_crypto::merkle::Tree;
use gridsum_meter::{Config, Dealer, Meter, MeterSecret};
use gridsum_protocol::amendment::{Amendment, Place};
use gridsum_protocol::answer::{Group, Notice, Verdict};
use gridsum_protocol::billing::{Approval, Calendar, SignedCalendar};
use gridsum_protocol::coap::Caller;
use gridsum_protocol::committee::{Committee, CommitteeFile};
use gridsum_protocol::committee_chain::{CommitteeChain, Handover};
use gridsum_protocol::datagram::{GroupVerdict, Relay, Request, Response, Subject, poll_digest};
use gridsum_protocol::keys::Endorsement;
use gridsum_protocol::receipt::{JoinedAcks, Receipt};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::signed_time::{Challenge, Nonces, SignedTime};
use gridsum_protocol::totals::{SignedSummary, Summary};
use gridsum_protocol::{Hash, Interval, Operator, Threshold, UnixMs};
use rand::SeedableRng;
use std::sync::Arc;

pub const INTERVAL_MS: u64 = 900_000;

pub fn close(interval: Interval) -> UnixMs {
    interval * INTERVAL_MS
}

pub fn config() -> Config {
    Config::new(7, Class::Household, MeterSecret::from_bytes([7; 32]))
}

/// Operator `i` is at port `i`.
pub struct World {
    epochs: Vec<Rehearsal>,
    pub committee_chain: CommitteeChain,
    /// The next committee's timetable, if it is to have another.
    pub next_schedule: Option<Schedule>,
}

impl World {
    pub fn new() -> Self {
        Self::from_first(rehearsal(0))
    }

    pub fn with_cutoff(cutoff_ms: u64) -> Self {
        Self::with_window(cutoff_ms, 30_000)
    }

    pub fn with_window(cutoff_ms: u64, window_ms: u64) -> Self {
        let mut first = rehearsal(0);
        (first.terms.schedule.cutoff_ms, first.terms.schedule.window_ms) = (cutoff_ms, window_ms);
        Self::from_first(first)
    }

    /// Interval `k` starts at `k * interval_ms`.
    pub fn with_interval(interval_ms: u64) -> Self {
        let mut first = rehearsal(0);
        first.terms.schedule = Schedule::new(interval_ms, interval_ms, 20_000);
        Self::from_first(first)
    }

    /// Interval `k` closes at `k * interval_ms`.
    #[allow(dead_code, reason = "only the core's tests use it")]
    pub fn with_timetable((interval_ms, window_ms, cutoff_ms): (u64, u64, u64), notice: Interval) -> Self {
        let mut first = rehearsal(0);
        first.terms.schedule = Schedule { first_close_ms: 0, interval_ms, cutoff_ms, window_ms };
        first.terms.notice_intervals = notice;
        Self::from_first(first)
    }

    #[allow(dead_code, reason = "the program's tests use it")]
    pub fn at(operators: [std::net::SocketAddr; 7]) -> Self {
        let mut first = rehearsal(0);
        for (member, address) in first.terms.members.iter_mut().zip(operators) {
            member.workers[0].url = format!("https://{address}");
        }
        Self::from_first(first)
    }

    /// Another deployment, whose interval 0 closes at this time.
    pub fn beginning_at(first_close_ms: UnixMs) -> Self {
        let mut first = rehearsal(100);
        first.terms.schedule.first_close_ms = first_close_ms;
        Self::from_first(first)
    }

    fn from_first(first: Rehearsal) -> Self {
        let committee_chain = CommitteeChain::new(Arc::new(first.sign().unwrap()));
        Self { committee_chain, epochs: vec![first], next_schedule: None }
    }

    pub fn trusted(&self) -> Arc<Committee> {
        self.committee_chain.trusted().clone()
    }

    pub fn factory(&self) -> (Flash, Meter<Flash>) {
        let mut flash = Flash::default();
        Meter::format(&mut flash, &config(), None).unwrap();
        (flash.clone(), self.boot(&flash))
    }

    pub fn boot(&self, flash: &Flash) -> Meter<Flash> {
        Meter::open(flash.clone(), config(), self.trusted()).unwrap()
    }

    /// Adopts a new committee in this interval. It takes over twelve later.
    pub fn hand_over(&mut self, interval: Interval) -> Handover {
        let (handover, next) = self.prove(Amendment::handing_over, interval);
        self.committee_chain.extend(handover.clone()).unwrap();
        self.epochs.push(next);
        handover
    }

    /// Announces that committee.
    pub fn announce(&mut self, interval: Interval) -> Handover {
        let (announcement, _) = self.prove(Amendment::announcing, interval);
        self.committee_chain.announce(announcement.clone()).unwrap();
        announcement
    }

    fn prove(
        &self,
        amend: fn(Place, CommitteeFile) -> Amendment,
        interval: Interval,
    ) -> (Handover, Rehearsal) {
        let (old, mut next) = (self.epochs.last().unwrap(), rehearsal(self.epochs.len() as u64));
        let (epoch, committee) = (old.terms.epoch, old.terms.fingerprint());
        (next.terms.epoch, next.terms.previous) = (epoch + 1, committee);
        next.terms.schedule = self.next_schedule.unwrap_or(old.terms.schedule);
        next.terms.notice_intervals = old.terms.notice_intervals;
        for (member, old) in next.terms.members.iter_mut().zip(&old.terms.members) {
            member.workers[0].url.clone_from(&old.workers[0].url);
        }
        (next.terms.utility, next.utility) = (old.terms.utility, old.utility.clone());
        let (place, file) = (Place { sequence: 0, previous: committee }, next.sign().unwrap().file().clone());
        let amendment = amend(place, file.clone());
        let (amendment, (roster, root)) = (Some(amendment.digest()), Default::default());
        let summary = Summary { committee, epoch, interval, roster, amendment, statements: 0, root };
        let endorse = |operator: Operator| Endorsement {
            operator,
            signature: old.operators[operator.index()].signing.sign(&summary.digest()),
        };
        let adoption = SignedSummary { summary, signatures: (1..=5).map(Operator).map(endorse).collect() };
        (Handover { place, committee: file, adoption }, next)
    }

    /// Has the utility and so many of the newest committee sign.
    pub fn sign(&self, calendar: &Calendar, signers: usize) -> SignedCalendar {
        let Rehearsal { operators, utility, .. } = self.epochs.last().unwrap();
        let approvals = operators[..signers].iter().map(|it| Approval::sign(calendar, &it.signing)).collect();
        SignedCalendar { approvals, ..SignedCalendar::propose(calendar.clone(), utility) }
    }

    /// What an operator or a gateway says of the time.
    pub fn times(&self, server: u16, true_ms: UnixMs) -> Response {
        let interval = self.trusted().schedule().last_closed(true_ms).unwrap_or(0);
        let epoch = self.committee_chain.committee_at(interval).terms().epoch;
        let signers = if server <= 7 { server..=server } else { 5..=7 };
        Response::Times(signers.map(|operator| self.signed_time(epoch, operator, true_ms)).collect())
    }

    /// The same with a meter's nonce, which at a gateway shares its signatures with another.
    pub fn fresh_times(&self, server: u16, challenge: &Challenge, time_ms: UnixMs) -> Response {
        let nonces =
            Nonces::new([&challenge.nonce].into_iter().chain((server > 7).then_some(&Hash([0; 32]))));
        let epoch =
            challenge.epoch.max(self.committee_chain.committee_at(time_ms / INTERVAL_MS).terms().epoch);
        let operators = &self.epochs[epoch as usize].operators;
        let signers = if server <= 7 { &operators[usize::from(server) - 1..][..1] } else { &operators[4..] };
        let sign = |key| SignedTime::sign_with(&self.trusted(), key, time_ms, Some(&nonces.root()));
        let times = signers.iter().map(|it| sign(&it.signing)).collect();
        Response::FreshTimes(nonces.answers(times).next().unwrap())
    }

    pub fn signed_time(&self, epoch: u32, operator: u16, time_ms: UnixMs) -> SignedTime {
        let key = &self.epochs[epoch as usize].operators[usize::from(operator) - 1].signing;
        SignedTime::sign(&self.trusted(), key, time_ms)
    }

    /// The receipt that says `late` in the place of this one.
    pub fn rejection(&self, receipt: &Receipt) -> Receipt {
        let (rehearsal, leaves) =
            (&self.epochs[receipt.epoch as usize], [Group::leaf(receipt.meter, &receipt.report)]);
        let committee = rehearsal.terms.fingerprint();
        let late = |operator: Operator| {
            let sign = |digest: &Hash| rehearsal.operators[operator.index()].signing.sign(digest);
            let mut signed = GroupVerdict::sign(&committee, receipt.interval, Verdict::Late, &leaves, sign);
            signed.next().unwrap().into_placement(operator)
        };
        Receipt { placements: (1..=3).map(Operator).map(late).collect(), short: None, ..*receipt }
    }

    /// Encodes a response as a server does, which joins a quorum's acks. `None` if it is longer than its request.
    pub fn respond(&self, caller: &Caller, response: &Response) -> Option<Vec<u8>> {
        let Response::Receipt(receipt) = response else { return caller.respond(response) };
        let leaves = [Group::leaf(receipt.meter, &receipt.report)];
        let verdicts = Vec::from_iter(receipt.placements.iter().flat_map(|it| &it.verdicts).copied());
        let committee = self.committee_chain.committee_at(receipt.interval);
        match JoinedAcks::new(committee, &Group::new(receipt.interval, &leaves), &verdicts) {
            Some(acks) => caller.respond(&Response::ShortReceipt(acks.receipt(&Tree::new(&leaves), 0))),
            None => caller.respond(response),
        }
    }

    /// The same, but a verdict that has no room in a probe becomes the notice that it is ready.
    pub fn respond_to(&self, (caller, request): (&Caller, &Request), response: &Response) -> Option<Vec<u8>> {
        self.respond(caller, response).or_else(|| {
            let (Request::Poll(shown, subject), Response::Verdict(_)) = (request, response) else {
                return None;
            };
            let (Config { meter, class, secret, .. }, notice) = (config(), Notice::Pending);
            let dealer =
                Dealer::alone(meter, class, secret, self.committee_chain.committee_at(subject.interval))
                    .unwrap();
            let digest = poll_digest(subject.interval, &subject.id);
            let key =
                dealer.ticket_keys().iter().find(|key| key.ticket(&digest, shown.counter) == shown.ticket);
            caller.respond(&match key.map(|key| key.notice_tag(&subject.id, shown.counter, notice, 0)) {
                Some(tag) => Response::Notice { notice, wait_ms: 0, tag },
                None => Response::Hint { notice: Notice::BadTicket, wait_ms: 0 },
            })
        })
    }

    /// The answer to a request for the time, if this is one.
    pub fn tell_time(&self, server: u16, request: &Request, now: UnixMs) -> Option<Response> {
        match request {
            Request::Time { .. } => Some(self.times(server, now)),
            Request::FreshTime { challenge, .. } => Some(self.fresh_times(server, challenge, now)),
            _ => None,
        }
    }

    /// Every report is saved at once.
    pub fn answer(&self, server: u16, request: &Request) -> Response {
        let (epoch, subject) = match request {
            Request::Report(_, report) => (report.header().epoch, Subject::from(report)),
            Request::Poll(_, subject) => {
                (self.committee_chain.committee_at(subject.interval).terms().epoch, *subject)
            }
            Request::Parcel(parcel) => (parcel.epoch(), Subject::from(parcel)),
            Request::Relay(Relay { subject, report, .. }) => {
                let usual = self.committee_chain.committee_at(subject.interval).terms().epoch;
                (report.as_ref().map_or(usual, |report| report.header().epoch), *subject)
            }
            Request::Handover(wanted) => return self.committee_chain.piece(*wanted),
            _ => return Response::Hint { notice: Notice::Missing, wait_ms: 0 },
        };
        let (Subject { interval, meter, id }, committee) =
            (subject, self.committee_chain.committee_at(subject.interval));
        if epoch != committee.terms().epoch {
            return Response::Hint { notice: Notice::WrongEpoch, wait_ms: 0 };
        }
        let ack = |operator: Operator| {
            let sign =
                |digest: &Hash| self.epochs[epoch as usize].operators[operator.index()].signing.sign(digest);
            let leaves = [Group::leaf(meter, &id)];
            GroupVerdict::sign(&committee.fingerprint(), interval, Verdict::Saved, &leaves, sign)
                .next()
                .unwrap()
        };
        if matches!(request, Request::Report(..) | Request::Poll(..)) {
            return Response::Verdict(ack(Operator(server as u8)));
        }
        let placements = (1..=5).map(Operator).map(|it| ack(it).into_placement(it)).collect();
        Response::Receipt(Receipt { epoch, meter, interval, report: id, placements, short: None })
    }
}

fn rehearsal(seed: u64) -> Rehearsal {
    let addresses = |operator: Operator, _| (String::new(), format!("https://operators.example:{operator}"));
    let rng = &mut rand::rngs::StdRng::seed_from_u64(seed);
    Rehearsal::new(Threshold::new(7).unwrap(), 1, Hash::default(), addresses, rng)
}
