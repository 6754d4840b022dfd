//! Answering the datagrams of one socket, each within [`HOLD_MS`].
//!
//! Verdicts that are ready at the same moment share a signature, through a Merkle tree over their reports. A meter
//! whose verdict is not ready in time is told so, and the verdict follows unasked. It polls only if that is lost:
//! a poll from every meter would double what comes in, just when the link is fullest.

use super::custody::Answered;
use super::{AdmissionQueue, AnswerSender, Ingress, ListQuestion, Lookup};
use crate::Runtime;
use gridsum_aggregator::relay::{FOLLOW_UP, Question, follow_up_ms};
use gridsum_protocol::Interval;
use gridsum_protocol::answer::{Answer, GROUP_REPORTS, Group, Notice, Verdict};
use gridsum_protocol::datagram::{GroupVerdict, HOLD_MS, Response, Subject};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How often answers are sent. A longer period puts more verdicts under each signature.
const PERIOD: Duration = Duration::from_millis(20);
/// How many messages from the intake may wait. That is about a second's worth.
const QUEUE_MAX: usize = 1024;
/// Batches of questions about past intervals that may wait for the disk. The rest are told that the worker is busy.
const LOOKUPS_MAX: usize = 64;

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
        let (mut verdicts, lag_ms) = (BTreeMap::<(Interval, Verdict), Vec<_>>::new(), ingress.relay.lag_ms());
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
                        let word = if notice == Notice::Pending {
                            question.undecided(&Answered)
                        } else {
                            notice.into()
                        };
                        responses.extend(question.notice_in_backlog(word, backlog_ms, lag_ms))
                    }
                }
            });
            // A clock that is set back must not keep questions for ever.
            let age = now.duration_since(*since).unwrap_or(FOLLOW_UP);
            let is_due = !may_hear_more || age + 2 * PERIOD >= Duration::from_millis(HOLD_MS);
            let word_for = |question: &Question<A>| match admission {
                Some(_) => question.undecided(&ingress.custody(interval)),
                None => Notice::Busy.into(),
            };
            if is_due && !*is_pending {
                *is_pending = true;
                let wait_ms = follow_up_ms(backlog_ms);
                for question in questions.open.values_mut() {
                    let word = word_for(question);
                    ingress.services.metrics().note_answers(Answer::Notice(word.notice()), 1);
                    responses.extend(question.notice_for_now(word, wait_ms));
                }
            }
            let is_kept = may_hear_more && !questions.open.is_empty() && age < FOLLOW_UP;
            if !is_kept {
                responses
                    .extend(questions.open.values().filter_map(|it| it.give_up(word_for(it), backlog_ms)));
            }
            is_kept
        });
        for ((interval, verdict), questions) in verdicts {
            let committee = ingress.membership.committee_at(interval).fingerprint();
            for group in questions.chunks(GROUP_REPORTS) {
                let leaves: Vec<_> = group.iter().map(|it| Group::leaf(it.meter, &it.id)).collect();
                let signed = GroupVerdict::sign(&committee, interval, verdict, &leaves, |digest| {
                    ingress.signer.sign(digest)
                });
                // A probe has no room for a verdict. To be told to wait for no time says that it is ready.
                responses.extend(group.iter().zip(signed).filter_map(|(it, signed)| {
                    it.respond(Response::Verdict(signed)).or_else(|| it.notice(it.undecided(&Answered), 0))
                }));
            }
        }
    }
}

impl<A> Questions<A> {
    pub fn new(
        interval: Interval,
        questions: Vec<Question<A>>,
        answers: mpsc::UnboundedReceiver<Vec<(u16, Answer)>>,
    ) -> Self {
        Self { interval, open: (0..).zip(questions).collect(), answers }
    }

    fn subjects(&self) -> impl Iterator<Item = (u16, ListQuestion)> {
        self.open.iter().map(|(position, it)| {
            let subject = Subject { interval: self.interval, meter: it.meter, id: it.id };
            (*position, ListQuestion { subject, is_ticketed: it.key.is_some() })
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
