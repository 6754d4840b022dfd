//! From a meter to each operator.

use super::Token;
use super::timer::{Timer, Times, dice};
use crate::Notices;
use bytes::Bytes;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Credential, Request, Response, Subject};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::{Placement, Receipt, Votes};
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Operator, OperatorSet, UnixMs, coap};
use std::sync::Arc;

/// One report on its way to all operators.
pub struct Direct {
    committee: Arc<Committee>,
    subject: Subject,
    /// `None` if the meter knows that it is late, and only asks for the verdict.
    report: Option<Bytes>,
    token: Token,
    times: Times,
    /// By operator.
    servers: Box<[(TicketKey, Timer)]>,
    /// The operators that are still to be asked.
    awaited: OperatorSet,
    /// Those that have shown that they have the report.
    holders: OperatorSet,
    /// Those that have said that they lack it.
    lacking: OperatorSet,
    /// Those that have said, under their keys, that asking again is no use.
    refusers: OperatorSet,
    votes: Votes,
    placements: Vec<Placement>,
    notices: Notices,
}

impl Direct {
    /// Starts at `now`. `keys` has one for each operator, and `first_sent_ms` is earlier only after a reboot.
    pub fn new(
        committee: Arc<Committee>,
        parcel: &Parcel,
        keys: &[TicketKey],
        token: Token,
        first_sent_ms: UnixMs,
        now: UnixMs,
    ) -> Self {
        let times = Times::new(committee.schedule(), parcel.interval(), now);
        Self {
            subject: parcel.into(),
            report: (first_sent_ms <= times.cutoff).then(|| parcel.report().clone()),
            token,
            times,
            servers: keys.iter().map(|key| (*key, Timer { due: now, ..Timer::default() })).collect(),
            awaited: committee.threshold().operators().take(keys.len()).collect(),
            holders: OperatorSet::default(),
            lacking: OperatorSet::default(),
            refusers: OperatorSet::default(),
            votes: Votes::default(),
            placements: Vec::new(),
            notices: Notices::default(),
            committee,
        }
    }

    /// The next datagram that is due, and whom it is for.
    pub fn poll_transmit(&mut self, now: UnixMs) -> Option<(Operator, Vec<u8>)> {
        let operator = self.awaited.iter().find(|operator| self.servers[operator.index()].1.due <= now)?;
        let report = self.report.as_ref().filter(|_| self.needs_report(operator));
        let (key, timer) = &mut self.servers[operator.index()];
        timer.sent(now, &self.times, dice(&self.subject.id, operator.index()));
        let credential =
            Credential { counter: timer.counter, ticket: key.ticket(&self.subject.id, timer.counter) };
        let payload = match report {
            Some(report) => Request::report(credential, report),
            None => Request::poll(credential, self.subject),
        };
        let token = [&self.token[..], &[operator.0]].concat();
        Some((operator, coap::request(timer.counter as u16, &token, payload)))
    }

    /// When the next datagram is due, or `None` if the exchange is over.
    pub fn poll_timeout(&self) -> Option<UnixMs> {
        self.awaited.iter().map(|operator| self.servers[operator.index()].1.due).min()
    }

    /// Takes a datagram from anywhere. Whatever does not verify changes nothing but [`Self::notices`].
    pub fn handle(&mut self, now: UnixMs, datagram: &[u8]) {
        let Some((token, response)) = coap::read_response(datagram) else { return };
        let Some(&[number]) = token.strip_prefix(&self.token) else { return };
        let Some(operator) = self.awaited.iter().find(|operator| operator.0 == number) else { return };
        match response {
            Response::Verdict(verdict) => self.take_verdict(operator, verdict.into_placement(operator)),
            Response::Notice { notice, wait_ms, tag } => {
                let (key, timer) = &mut self.servers[operator.index()];
                if tag == key.notice_tag(&self.subject.id, timer.counter, notice, wait_ms)
                    && timer.answered(now, wait_ms, &self.times, dice(&self.subject.id, operator.index()))
                {
                    self.take_notice(operator, notice);
                }
            }
            Response::Hint { notice, .. } => self.notices.set(operator, Some(notice)),
            Response::Receipt(_) => {}
        }
        let threshold = self.committee.threshold();
        if self.votes.is_conclusive(threshold) || self.refusers.len() >= threshold.witnesses() {
            self.awaited = OperatorSet::default();
        }
    }

    /// The final answer, once there is one.
    pub fn outcome(&self) -> Option<Verdict> {
        self.votes.outcome(self.committee.threshold())
    }

    /// The proof of the outcome, if there is an outcome.
    pub fn receipt(&self) -> Option<Receipt> {
        let saved = self.outcome()? == Verdict::Saved;
        let supports = |placement: &&Placement| {
            placement.verdicts.iter().all(|signed| (signed.verdict == Verdict::Saved) == saved)
        };
        let Subject { interval, meter, id: report } = self.subject;
        let placements = self.placements.iter().filter(supports).cloned().collect();
        Some(Receipt { epoch: self.committee.terms().epoch, meter, interval, report, placements })
    }

    /// The verdicts so far, all verified.
    pub fn votes(&self) -> Votes {
        self.votes
    }

    /// The operators that have shown that they have the report.
    pub fn holders(&self) -> OperatorSet {
        self.holders
    }

    /// What the operators without a verdict last said, or someone in their name.
    pub fn notices(&self) -> Notices {
        self.notices
    }

    /// A quorum of holders includes `f + 1` honest ones, from which the rest can fetch it. So a silent operator,
    /// which is probably down, is then only polled.
    fn needs_report(&self, operator: Operator) -> bool {
        let is_safe = self.holders.len() >= self.committee.threshold().quorum();
        self.lacking.contains(operator) || !(is_safe || self.holders.contains(operator))
    }

    fn take_verdict(&mut self, operator: Operator, placement: Placement) {
        if placement.verify(&self.committee, self.subject).is_ok() {
            placement.verdicts.iter().for_each(|signed| self.votes.add(operator, signed.verdict));
            self.placements.push(placement);
            self.notices.set(operator, None);
            self.holders.insert(operator);
            self.awaited.remove(operator);
        }
    }

    fn take_notice(&mut self, operator: Operator, notice: Notice) {
        self.notices.set(operator, Some(notice));
        match notice {
            Notice::Pending => {
                self.holders.insert(operator);
                self.lacking.remove(operator);
            }
            Notice::Missing => {
                self.holders.remove(operator);
                self.lacking.insert(operator);
            }
            _ if notice.is_passing() => {}
            _ => {
                self.refusers.insert(operator);
                self.awaited.remove(operator);
            }
        }
    }
}
