//! From a meter to each operator.

use super::Token;
use super::timer::{Timer, Times, dice};
use crate::{Misconduct, Notices};
use alloc::boxed::Box;
use alloc::vec::Vec;
use gridsum_protocol::answer::{Frame, FrameBody, Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Credential, GroupVerdict, Request, Response, Subject};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::{Placement, Receipt, Votes};
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Bytes, Operator, OperatorSet, Shared, UnixMs, coap};

/// After the cutoff, polls are as far apart as the wait has been long, but no further than this.
const CALM_MS_MAX: u64 = 8_000;

/// One report on its way to all operators.
pub struct Direct {
    committee: Shared<Committee>,
    subject: Subject,
    report: Bytes,
    /// Whether the meter believes that it missed the cutoff. It then only asks for the verdict.
    is_late: bool,
    token: Token,
    times: Times,
    /// By operator.
    servers: Box<[(TicketKey, Timer)]>,
    /// No operator is polled before this. While the totals are overdue, one can say so as well as seven, and polls
    /// to all seven could fill the links that the operators need to finish.
    calm_until: UnixMs,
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
        committee: Shared<Committee>,
        parcel: &Parcel,
        keys: &[TicketKey],
        token: Token,
        first_sent_ms: UnixMs,
        now: UnixMs,
    ) -> Self {
        let times = Times::new(committee.schedule(), parcel.interval(), now);
        Self {
            subject: parcel.into(),
            report: parcel.report().clone(),
            is_late: first_sent_ms > times.cutoff,
            token,
            times,
            servers: keys.iter().map(|key| (*key, Timer::new(now))).collect(),
            calm_until: 0,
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
        let due = self.awaited.iter().filter(|&operator| self.due(operator) <= now);
        let operator = due.min_by_key(|operator| self.servers[operator.index()].1.due)?;
        let needs_report = self.needs_report(operator, now);
        if needs_report && now > self.times.cutoff {
            self.lacking.remove(operator);
        }
        if !needs_report && now > self.times.cutoff {
            let waited_ms = now.saturating_sub(self.times.cutoff.max(self.times.began));
            self.calm_until = now.saturating_add(waited_ms.min(CALM_MS_MAX));
        }
        let (key, timer) = &mut self.servers[operator.index()];
        timer.sent(now, &self.times, dice(&self.subject.id, operator.index()));
        let credential =
            Credential { counter: timer.counter, ticket: key.ticket(&self.subject.id, timer.counter) };
        let payload = match needs_report {
            true => Request::report(credential, &self.report),
            false => Request::poll(credential, self.subject),
        };
        let token = [&self.token[..], &[operator.0]].concat();
        Some((operator, coap::request(timer.counter as u16, &token, payload)))
    }

    /// When the next datagram is due, or `None` if the exchange is over.
    pub fn poll_timeout(&self) -> Option<UnixMs> {
        self.awaited.iter().map(|operator| self.due(operator)).min()
    }

    /// Takes a datagram from anywhere. Whatever does not verify changes nothing but [`Self::notices`].
    pub fn handle(&mut self, now: UnixMs, datagram: &[u8]) {
        let Some((token, response)) = coap::read_response(datagram) else { return };
        let Some(&[number]) = token.strip_prefix(&self.token) else { return };
        let Some(operator) = self.awaited.iter().find(|operator| operator.0 == number) else { return };
        match response {
            Response::Verdict(verdict) => drop(self.take_verdict(operator, verdict)),
            Response::Notice { notice, wait_ms, tag } => {
                let (key, timer) = &mut self.servers[operator.index()];
                let counter = coap::message_id(datagram).and_then(|id| timer.request(id));
                if counter.is_some_and(|it| tag == key.notice_tag(&self.subject.id, it, notice, wait_ms)) {
                    timer.answered(now, wait_ms, &self.times, dice(&self.subject.id, operator.index()));
                    self.take_notice(operator, notice);
                }
            }
            Response::Hint { notice, .. } => self.notices.set(operator, Some(notice)),
            Response::Receipt(_) | Response::Piece { .. } | Response::Billing(_) => {}
        }
    }

    /// Whom a datagram claims to be from. Each operator sees enough of the token to give hints in another's name, so a
    /// caller that acts on hints should hold this against the datagram's address.
    pub fn claimed_sender(datagram: &[u8]) -> Option<Operator> {
        coap::token(datagram)?.last().copied().map(Operator)
    }

    /// The same report as an upload, for an operator that datagrams do not reach.
    #[cfg(feature = "std")]
    pub fn upload(&self, operator: Operator) -> Bytes {
        let ticket = self.servers.get(operator.index()).map(|(key, _)| key.ticket(&self.subject.id, 0));
        let reports = [(&self.report[..], ticket.unwrap_or_default())];
        gridsum_protocol::upload::Upload::encode(self.subject.interval, self.is_late, reports.into_iter())
    }

    /// Takes an operator's whole response to [`Self::upload`]. The connection vouches for a notice in it.
    pub fn handle_upload_response(
        &mut self,
        operator: Operator,
        mut response: &[u8],
    ) -> Result<(), Misconduct> {
        let Some(Frame { group: 0, members: 1, body }) = Frame::read(&mut response)? else {
            return Err(Misconduct::Unasked);
        };
        match body {
            _ if !self.awaited.contains(operator) => {}
            FrameBody::Verdict(verdict, signature) => {
                let alone = GroupVerdict { verdict, position: 0, count: 1, path: Vec::new(), signature };
                self.take_verdict(operator, alone)?;
            }
            FrameBody::Notice(notice) if notice.is_passing() => self.notices.set(operator, Some(notice)),
            FrameBody::Notice(notice) => self.take_notice(operator, notice),
        }
        Ok(())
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

    /// The operators that are still to be asked.
    pub fn awaited(&self) -> OperatorSet {
        self.awaited
    }

    /// Since when an operator has owed an answer to a datagram, if it owes one. A hint is no answer.
    pub fn silent_since(&self, operator: Operator) -> Option<UnixMs> {
        self.servers.get(operator.index())?.1.silent_since()
    }

    /// Whether a quorum have the report. They include `f + 1` honest operators, from which the rest can fetch it.
    pub fn is_safe(&self) -> bool {
        self.holders.len() >= self.committee.threshold().quorum()
    }

    fn due(&self, operator: Operator) -> UnixMs {
        let due = self.servers[operator.index()].1.due;
        if self.lacking.contains(operator) { due } else { due.max(self.calm_until) }
    }

    /// A silent operator is only polled once the report is safe, or the cutoff has passed. If it still takes reports
    /// then, it says so.
    fn needs_report(&self, operator: Operator, now: UnixMs) -> bool {
        let may_lack = now <= self.times.cutoff && !self.is_safe() && !self.holders.contains(operator);
        !self.is_late && (may_lack || self.lacking.contains(operator))
    }

    fn take_verdict(&mut self, operator: Operator, signed: GroupVerdict) -> Result<(), Misconduct> {
        let (verdict, placement) = (signed.verdict, signed.into_placement(operator));
        placement.verify(&self.committee, self.subject).map_err(|_| Misconduct::BadSignature)?;
        self.votes.add(operator, verdict);
        self.calm_until = 0;
        self.placements.push(placement);
        self.notices.set(operator, None);
        self.holders.insert(operator);
        self.dismiss(operator);
        Ok(())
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
                // If an honest operator says that there is still time, the meter's clock is ahead.
                self.is_late &= self.lacking.len() < self.committee.threshold().witnesses();
            }
            _ if notice.is_passing() => {}
            _ => {
                self.refusers.insert(operator);
                self.dismiss(operator);
            }
        }
    }

    /// Stops asking an operator that has had its last word, and everyone if that settles the matter.
    fn dismiss(&mut self, operator: Operator) {
        self.awaited.remove(operator);
        let threshold = self.committee.threshold();
        if self.votes.is_conclusive(threshold) || self.refusers.len() >= threshold.witnesses() {
            self.awaited = OperatorSet::default();
        }
    }
}
