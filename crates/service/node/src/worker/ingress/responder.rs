//! Answering the datagrams of one socket, each within [`HOLD_MS`].
//!
//! Verdicts that are ready at the same moment share a signature, through a Merkle tree over their reports. A meter
//! whose verdict is not ready in time is told so, and the verdict follows unasked. It polls only if that is lost:
//! a poll from every meter would double what comes in, just when the link is fullest.

use super::{AdmissionQueue, AnswerSender, Ingress, Lookup};
use crate::Runtime;
use gridsum_protocol::answer::{Answer, GROUP_REPORTS, Group, Notice, Verdict};
use gridsum_protocol::coap::Caller;
use gridsum_protocol::datagram::{GroupVerdict, HOLD_MS, Response, Subject};
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Interval, MeterId, ReportId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How often answers are sent. A longer period puts more verdicts under each signature.
const PERIOD: Duration = Duration::from_millis(20);
/// How long after its question a verdict may still be sent unasked. By then a NAT has forgotten the meter, or soon
/// will.
pub(super) const FOLLOW_UP: Duration = Duration::from_secs(30);
/// The least time that a meter is told to wait for such a verdict before it polls.
const FOLLOW_UP_MS_MIN: u16 = 3_000;
/// How many messages from the intake may wait. That is about a second's worth.
const QUEUE_MAX: usize = 1024;
/// Batches of questions about past intervals that may wait for the disk. The rest are told that the worker is busy.
const LOOKUPS_MAX: usize = 64;
/// About the time from a report to its ack, when there is no backlog.
const WAIT_MS_MIN: u64 = 500;

/// Answers what one [`super::DatagramIntake`] takes.
pub struct Responder<E: Runtime, A> {
    ingress: Arc<Ingress<E>>,
    messages: mpsc::Receiver<ResponderMessage<A>>,
    held: Vec<Outstanding<A>>,
}

/// What the intake hands to its responder.
pub(super) enum ResponderMessage<A> {
    /// Questions about an open interval, which have been submitted to its round.
    Open(Questions<A>, Arc<AdmissionQueue>),
    /// Questions about a past interval, which the responder must have looked up in the list.
    Past(Questions<A>, AnswerSender),
    Hints(Vec<(A, Vec<u8>)>),
}

/// A batch of questions about one interval, and the channel on which their answers come.
pub(super) struct Questions<A> {
    interval: Interval,
    /// The questions that have no answer yet, by their position in the batch.
    open: BTreeMap<u16, Question<A>>,
    answers: mpsc::UnboundedReceiver<Vec<(u16, Answer)>>,
}

/// One meter's request for a verdict, with all that is needed to respond to it.
pub(super) struct Question<A> {
    pub from: A,
    pub caller: Caller,
    pub meter: MeterId,
    pub id: ReportId,
    /// The key that authenticates notices to the meter. It is `None` if the ticket could not be checked, and notices
    /// then go as hints.
    pub key: Option<TicketKey>,
    pub counter: u32,
}

struct Outstanding<A> {
    questions: Questions<A>,
    admission: Option<Arc<AdmissionQueue>>,
    since: std::time::SystemTime,
    /// Whether the questions that are still open have had their notice.
    is_pending: bool,
}

impl<E: Runtime, A: Copy> Responder<E, A> {
    pub(super) fn new(ingress: Arc<Ingress<E>>) -> (mpsc::Sender<ResponderMessage<A>>, Self) {
        let (sender, messages) = mpsc::channel(QUEUE_MAX);
        (sender, Self { ingress, messages, held: Vec::new() })
    }

    /// Gives `send` the responses as they come, until the intake is dropped.
    pub async fn run(mut self, mut send: impl FnMut(Vec<(A, Vec<u8>)>)) {
        let (ingress, (lookups, wanted)) = (self.ingress.clone(), mpsc::channel(LOOKUPS_MAX));
        let respond = async move {
            loop {
                let mut responses = Vec::new();
                if self.held.is_empty() {
                    let Some(message) = self.messages.recv().await else { return };
                    self.receive(message, &lookups, &mut responses);
                }
                self.ingress.services.context.sleep(PERIOD).await;
                for _ in 0..self.messages.len() {
                    let Ok(message) = self.messages.try_recv() else { break };
                    self.receive(message, &lookups, &mut responses);
                }
                self.answer(&mut responses);
                send(responses);
            }
        };
        futures::join!(respond, ingress.look_up(wanted));
    }

    fn receive(
        &mut self,
        message: ResponderMessage<A>,
        lookups: &mpsc::Sender<Lookup>,
        responses: &mut Vec<(A, Vec<u8>)>,
    ) {
        let (questions, admission) = match message {
            ResponderMessage::Hints(hints) => return responses.extend(hints),
            ResponderMessage::Open(questions, admission) => (questions, Some(admission)),
            ResponderMessage::Past(questions, answers) => {
                let _ = lookups.try_send((questions.subjects().collect(), answers));
                (questions, None)
            }
        };
        self.held.push(Outstanding {
            questions,
            admission,
            since: self.ingress.services.context.current(),
            is_pending: false,
        });
    }

    /// Signs the verdicts that have come, sends a notice to the meters that have waited long enough without one, and
    /// drops the batches that are finished or too old.
    fn answer(&mut self, responses: &mut Vec<(A, Vec<u8>)>) {
        let (ingress, now) = (&self.ingress, self.ingress.services.context.current());
        let mut verdicts = BTreeMap::<(Interval, Verdict), Vec<_>>::new();
        self.held.retain_mut(|Outstanding { questions, admission, since, is_pending }| {
            let (interval, backlog_ms) =
                (questions.interval, admission.as_ref().map_or(0, |it| it.backlog_ms()));
            let may_hear_more = questions.take_answers(&mut |question, answer| {
                ingress.services.metrics().note_answers(answer, 1);
                match answer {
                    Answer::Verdict(verdict) => {
                        verdicts.entry((interval, verdict)).or_default().push(question)
                    }
                    Answer::Notice(notice) => {
                        responses.extend(question.notice(notice, wait_ms(notice, backlog_ms)))
                    }
                }
            });
            // A clock that is set back must not keep questions for ever.
            let age = now.duration_since(*since).unwrap_or(FOLLOW_UP);
            let is_due = !may_hear_more || age + 2 * PERIOD >= Duration::from_millis(HOLD_MS);
            if is_due && !*is_pending {
                *is_pending = true;
                let notice = if admission.is_some() { Notice::Pending } else { Notice::Busy };
                let wait_ms = follow_up_ms(backlog_ms);
                ingress.services.metrics().note_answers(Answer::Notice(notice), questions.open.len() as u32);
                responses
                    .extend(questions.open.values_mut().filter_map(|it| it.notice_for_now(notice, wait_ms)));
            }
            let is_kept = may_hear_more && !questions.open.is_empty() && age < FOLLOW_UP;
            if !is_kept {
                responses.extend(questions.open.values().filter_map(|it| it.give_up(backlog_ms)));
            }
            is_kept
        });
        for ((interval, verdict), questions) in verdicts {
            let committee = ingress.membership.committee_at(interval).fingerprint();
            for group in questions.chunks(GROUP_REPORTS) {
                let leaves: Vec<_> = group.iter().map(|it| Group::leaf(it.meter, &it.id)).collect();
                let signed = GroupVerdict::sign(&committee, interval, verdict, &leaves, |digest| {
                    ingress.membership.key().sign(digest)
                });
                responses.extend(
                    group.iter().zip(signed).filter_map(|(it, signed)| it.respond(Response::Verdict(signed))),
                );
            }
        }
    }
}

/// How long a meter is told to wait before it polls: the time that the round needs to answer all who wait. So a meter
/// polls about once, and all polls together come no faster than verdicts could, however long a round is stalled.
fn wait_ms(notice: Notice, backlog_ms: u64) -> u16 {
    if notice == Notice::Missing { 0 } else { backlog_ms.max(WAIT_MS_MIN).try_into().unwrap_or(u16::MAX) }
}

/// How long a meter is told to wait for an answer that will follow unasked. Its poll should come well after that answer.
pub(super) fn follow_up_ms(backlog_ms: u64) -> u16 {
    wait_ms(Notice::Pending, backlog_ms).saturating_mul(2).saturating_add(FOLLOW_UP_MS_MIN)
}

impl<A> Questions<A> {
    pub fn new(
        interval: Interval,
        questions: Vec<Question<A>>,
        answers: mpsc::UnboundedReceiver<Vec<(u16, Answer)>>,
    ) -> Self {
        Self { interval, open: (0..).zip(questions).collect(), answers }
    }

    fn subjects(&self) -> impl Iterator<Item = (u16, Subject)> {
        self.open.iter().map(|(position, it)| {
            (*position, Subject { interval: self.interval, meter: it.meter, id: it.id })
        })
    }

    /// Calls `give` with each question that has got its answer. Only a question's first answer counts. Returns whether
    /// more may come.
    fn take_answers(&mut self, give: &mut impl FnMut(Question<A>, Answer)) -> bool {
        loop {
            let answers = match self.answers.try_recv() {
                Ok(answers) => answers,
                Err(error) => return error == mpsc::error::TryRecvError::Empty,
            };
            for (position, answer) in answers {
                if let Some(question) = self.open.remove(&position) {
                    give(question, answer);
                }
            }
        }
    }
}

impl<A: Copy> Question<A> {
    /// The datagram of a response that ends the exchange, and its address.
    pub fn respond(&self, response: Response) -> Option<(A, Vec<u8>)> {
        Some((self.from, self.caller.respond(&response)?))
    }

    /// A notice that ends the exchange, so that the meter must ask again.
    pub fn notice(&self, notice: Notice, wait_ms: u16) -> Option<(A, Vec<u8>)> {
        self.respond(self.notice_response(notice, wait_ms))
    }

    /// A notice that leaves the exchange open, so that the verdict can follow unasked.
    pub fn notice_for_now(&mut self, notice: Notice, wait_ms: u16) -> Option<(A, Vec<u8>)> {
        Some((self.from, self.caller.respond_for_now(&self.notice_response(notice, wait_ms))?))
    }

    /// What to send when the question is dropped without an answer: a last notice, if the meter is still owed a
    /// response.
    pub fn give_up(&self, backlog_ms: u64) -> Option<(A, Vec<u8>)> {
        if !self.caller.is_owed_response() {
            return None;
        }
        self.notice(Notice::Pending, wait_ms(Notice::Pending, backlog_ms))
    }

    fn notice_response(&self, notice: Notice, wait_ms: u16) -> Response {
        match self.key {
            Some(key) => Response::Notice {
                notice,
                wait_ms,
                tag: key.notice_tag(&self.id, self.counter, notice, wait_ms),
            },
            None => Response::Hint { notice, wait_ms },
        }
    }
}
