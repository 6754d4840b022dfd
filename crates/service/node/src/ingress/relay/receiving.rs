//! Takes peers' messages about relaying, and admits the groups that their relays forward. This runs in the task that drains
//! the sender's queue, so it uses only that sender's budget of time.

use super::News;
use super::unpacking::Unpacked;
use crate::Runtime;
use crate::ingress::{AnswerSink, Ingress, Route, Source, Submission};
use crate::peers::{DropReason, Envelope};
use gridsum_aggregator::relay::counterpart;
use gridsum_aggregator::relay::message::{Forward, HELD_MAX, RelayMessage, SIGNATURES_MAX};
use gridsum_aggregator::{Arrival, Asker};
use gridsum_protocol::Operator;
use gridsum_protocol::answer::{Answer, GROUP_REPORTS, Notice};
use gridsum_protocol::keys::PublicKey;
use std::cell::LazyCell;

impl<E: Runtime> Ingress<E> {
    /// Takes a peer's message about relaying, and waits for room at this worker's own relay.
    pub(crate) async fn receive_relayed(
        &self,
        from: PublicKey,
        message: RelayMessage,
    ) -> Result<(), DropReason> {
        let news = match message {
            RelayMessage::Forward(forward) => {
                let (number, committee) = (forward.number, self.membership.committee_at(forward.interval));
                let relay = counterpart(&committee, self.membership.slice(), from);
                self.take_forward((relay.ok_or(DropReason::Misdirected)?, from), forward)?;
                News::Forward(from, number)
            }
            RelayMessage::Received(number) => News::Received(from, number),
            RelayMessage::Verdicts(signatures)
                if signatures.len() > SIGNATURES_MAX
                    || signatures.iter().any(|it| it.tags.len() > GROUP_REPORTS) =>
            {
                return Err(DropReason::MalformedRelay);
            }
            RelayMessage::Verdicts(signatures) => News::Verdicts(from, signatures),
            RelayMessage::Held(holdings) if holdings.len() > HELD_MAX => {
                return Err(DropReason::MalformedRelay);
            }
            RelayMessage::Held(holdings) => News::Held(from, holdings),
            RelayMessage::Custody(groups)
                if groups.len() > SIGNATURES_MAX || groups.iter().any(|it| it.tags.len() > GROUP_REPORTS) =>
            {
                return Err(DropReason::MalformedRelay);
            }
            RelayMessage::Custody(groups) => News::Custody(from, groups),
        };
        self.tell_relay(news).await
    }

    /// Admits what a relay has forwarded. Each member has its meter's ticket, so nothing is taken on the relay's word,
    /// and a report is on time only if it has reached this worker by the cutoff.
    ///
    /// If the interval has no round yet, the reports wait for it, and get no answer. If its round is over,
    /// no answer is given, since each would take a read of the disk for which no ticket
    /// has been checked.
    pub(super) fn take_forward(
        &self,
        (relay, link_key): (Operator, PublicKey),
        forward: Forward,
    ) -> Result<(), DropReason> {
        let (arrived, interval) = (self.stamp(), forward.interval);
        let mut unpacked = Unpacked::new(&forward).ok_or(DropReason::MalformedRelay)?;
        let clued = std::mem::take(&mut unpacked.clued);
        let all = unpacked.incoming(relay, arrived.time());
        let admission = match self.route(interval) {
            Ok(Route::Round(admission)) => admission,
            Ok(Route::List) => return Ok(()),
            Err(notice) => {
                all.into_iter().for_each(|incoming| _ = self.keep_if_busy(notice, incoming));
                return Ok(());
            }
        };
        let checked = Vec::from_iter(admission.check_all(&all));
        let key_of = |member: usize| checked[member].as_ref().ok().map(|(_, key)| *key);
        let (asked, groups) = unpacked.asked(key_of, LazyCell::new(|| self.outlook(interval)));
        let wanting_custody = Vec::from_iter(asked.iter().map(|it| it.custody));
        let answers = match asked.is_empty() {
            true => AnswerSink::Nowhere,
            false => self.relay.answerer(link_key).open(asked, self.framer(interval, groups.into_iter())),
        };
        let request = admission.next_request();
        let (mut arrivals, mut unanswered, mut at_once) =
            (Vec::with_capacity(all.len()), Vec::new(), Vec::new());
        for (((incoming, checked), position), clued) in
            all.iter().zip(&checked).zip(unpacked.positions()).zip(clued)
        {
            let asker = position.map(|it| Asker::new(request, it));
            let admitted = checked.inspect_err(|notice| _ = self.keep_if_busy(*notice, *incoming)).and_then(
                |(checked, _)| admission.admit(checked, Source::Forward(relay), asker).ok_or(Notice::Busy),
            );
            let admitted =
                admitted.map(|it| Arrival { report: it.report.map(|bare| clued.unwrap_or(bare)), ..it });
            match (admitted, position) {
                (Ok(arrival), Some(position)) => {
                    let (group, member) =
                        (usize::from(position) / GROUP_REPORTS, position % GROUP_REPORTS as u16);
                    arrivals
                        .push(Arrival { wants_custody: wanting_custody[group] >> member & 1 == 1, ..arrival })
                }
                (Ok(arrival), None) => unanswered.push(arrival),
                (Err(notice), position) => at_once.extend(position.map(|it| (it, Answer::Notice(notice)))),
            }
        }
        at_once.extend(self.services.outbox.hook.arrivals(interval, &arrivals));
        if !at_once.is_empty() {
            answers.send(at_once);
        }
        admission.submit(Submission { request, arrivals, answers });
        admission.submit(Submission::unanswered(unanswered));
        if link_key != self.membership.link_key() && self.relay.is_stalled() {
            let holdings = unpacked.holdings(|member| {
                let (checked, key) = checked[member].ok()?;
                admission.has_report(checked.entry.slot).then_some(key)
            });
            if !holdings.is_empty() {
                self.services.outbox.send([link_key], &Envelope::Relay(RelayMessage::Held(holdings)));
            }
        }
        Ok(())
    }
}
