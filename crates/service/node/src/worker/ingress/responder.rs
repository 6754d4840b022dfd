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

/// How often answers go out. The longer, the fuller the groups.
const PERIOD: Duration = Duration::from_millis(20);
/// How long a verdict may follow its notice. A NAT has forgotten the meter by then, or soon will.
pub(super) const FOLLOW_UP: Duration = Duration::from_secs(30);
/// The least time that a meter is told to give it.
const FOLLOW_UP_MS_MIN: u16 = 3_000;
/// A second of batches.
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

pub(super) enum ResponderMessage<A> {
    /// Their round has been asked.
    Open(Questions<A>, Arc<AdmissionQueue>),
    /// The list is to be asked.
    Past(Questions<A>, AnswerSender),
    Hints(Vec<(A, Vec<u8>)>),
}

/// Requests about one interval, each until it is answered.
pub(super) struct Questions<A> {
    interval: Interval,
    open: BTreeMap<u16, Question<A>>,
    answers: mpsc::UnboundedReceiver<Vec<(u16, Answer)>>,
}

pub(super) struct Question<A> {
    pub from: A,
    pub caller: Caller,
    pub meter: MeterId,
    pub id: ReportId,
    /// `None` if the ticket could not be checked.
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
            if is_due && !std::mem::replace(is_pending, true) {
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

/// The time that it takes to answer all who wait. So a meter polls about once, and all polls together come no faster
/// than verdicts could, however long a round is stalled.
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

    /// Only a question's first answer counts. Returns whether more may come.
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
    /// The last response.
    pub fn respond(&self, response: Response) -> Option<(A, Vec<u8>)> {
        Some((self.from, self.caller.respond(&response)?))
    }

    /// A notice that nothing will follow.
    pub fn notice(&self, notice: Notice, wait_ms: u16) -> Option<(A, Vec<u8>)> {
        self.respond(self.notice_response(notice, wait_ms))
    }

    /// A notice that the answer may follow.
    pub fn notice_for_now(&mut self, notice: Notice, wait_ms: u16) -> Option<(A, Vec<u8>)> {
        Some((self.from, self.caller.respond_for_now(&self.notice_response(notice, wait_ms))?))
    }

    /// Ends the wait of a caller that has had no notice, when its question is forgotten without an answer.
    pub fn give_up(&self, backlog_ms: u64) -> Option<(A, Vec<u8>)> {
        self.caller
            .is_owed_response()
            .then(|| self.notice(Notice::Pending, wait_ms(Notice::Pending, backlog_ms)))?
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
