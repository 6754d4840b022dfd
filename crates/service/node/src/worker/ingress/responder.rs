//! Answering the datagrams of one socket: each once, and within [`HOLD_MS`].
//!
//! Verdicts that are ready at the same moment share a signature, through a Merkle tree over their reports. A meter
//! whose verdict is not ready in time is told when to ask again, and is then forgotten.

use super::{Admission, Answers};
use crate::Runtime;
use crate::aside::Errand;
use crate::worker::Worker;
use gridsum_protocol::answer::{Answer, GROUP_REPORTS, Group, Notice, Verdict};
use gridsum_protocol::coap::Caller;
use gridsum_protocol::datagram::{GroupVerdict, HOLD_MS, Response, Subject};
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Interval, MeterId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How often answers go out. The longer, the fuller the groups.
const PERIOD: Duration = Duration::from_millis(20);
/// A second of batches.
const MAIL_MAX: usize = 1024;
/// Batches of questions about past intervals that may wait for the disk. The rest are told that the worker is busy.
const LOOKUPS_MAX: usize = 64;
/// About the time from a report to its ack, when there is no backlog.
const WAIT_MS_MIN: u64 = 500;

/// Answers what one [`super::Intake`] takes.
pub struct Responder<E: Runtime, A> {
    worker: Arc<Worker<E>>,
    mailbox: mpsc::Receiver<Mail<A>>,
    held: Vec<Held<A>>,
}

pub(super) enum Mail<A> {
    /// Their round has been asked.
    Open(Questions<A>, Arc<Admission>),
    /// The list is to be asked.
    Past(Questions<A>, Answers),
    Hints(Vec<(A, Vec<u8>)>),
}

/// Requests about one interval, each until it is answered.
pub(super) struct Questions<A> {
    interval: Interval,
    open: Vec<Option<Question<A>>>,
    answers: mpsc::UnboundedReceiver<Vec<(u16, Answer)>>,
}

pub(super) struct Question<A> {
    pub from: A,
    pub caller: Caller,
    pub meter: MeterId,
    pub id: Hash,
    /// `None` if the ticket could not be checked.
    pub key: Option<TicketKey>,
    pub counter: u32,
}

struct Held<A> {
    questions: Questions<A>,
    admission: Option<Arc<Admission>>,
    until: std::time::SystemTime,
}

type Lookup = (Vec<Subject>, Answers);

impl<E: Runtime, A: Copy> Responder<E, A> {
    pub(super) fn new(worker: Arc<Worker<E>>) -> (mpsc::Sender<Mail<A>>, Self) {
        let (sender, mailbox) = mpsc::channel(MAIL_MAX);
        (sender, Self { worker, mailbox, held: Vec::new() })
    }

    /// Gives `send` the responses as they come, until the intake is dropped.
    pub async fn run(mut self, mut send: impl FnMut(Vec<(A, Vec<u8>)>)) {
        let (worker, (lookups, wanted)) = (self.worker.clone(), mpsc::channel(LOOKUPS_MAX));
        let respond = async move {
            loop {
                let mut responses = Vec::new();
                if self.held.is_empty() {
                    let Some(mail) = self.mailbox.recv().await else { return };
                    self.receive(mail, &lookups, &mut responses);
                }
                self.worker.context.sleep(PERIOD).await;
                for _ in 0..self.mailbox.len() {
                    let Ok(mail) = self.mailbox.try_recv() else { break };
                    self.receive(mail, &lookups, &mut responses);
                }
                self.answer(&mut responses);
                send(responses);
            }
        };
        futures::join!(respond, look_up(&worker, wanted));
    }

    fn receive(&mut self, mail: Mail<A>, lookups: &mpsc::Sender<Lookup>, responses: &mut Vec<(A, Vec<u8>)>) {
        let (questions, admission) = match mail {
            Mail::Hints(hints) => return responses.extend(hints),
            Mail::Open(questions, admission) => (questions, Some(admission)),
            Mail::Past(questions, answers) => {
                let _ = lookups.try_send((questions.subjects().collect(), answers));
                (questions, None)
            }
        };
        let until = self.worker.context.current() + Duration::from_millis(HOLD_MS) - 2 * PERIOD;
        self.held.push(Held { questions, admission, until });
    }

    fn answer(&mut self, responses: &mut Vec<(A, Vec<u8>)>) {
        let (worker, now) = (&self.worker, self.worker.context.current());
        let mut verdicts = BTreeMap::<(Interval, Verdict), Vec<_>>::new();
        self.held.retain_mut(|Held { questions, admission, until }| {
            let (interval, backlog_ms) =
                (questions.interval, admission.as_ref().map_or(0, |it| it.backlog_ms()));
            let mut give = |question: Question<A>, answer| {
                worker.metrics().note_answers(answer, 1);
                match answer {
                    Answer::Verdict(verdict) => {
                        verdicts.entry((interval, verdict)).or_default().push(question)
                    }
                    Answer::Notice(notice) => {
                        responses.extend(question.notice(notice, wait_ms(notice, backlog_ms)));
                    }
                }
            };
            // A clock that is set back must not keep questions for ever.
            let is_held = now < *until && *until <= now + Duration::from_millis(HOLD_MS);
            let may_hear_more = questions.take_answers(&mut give) && is_held;
            if !may_hear_more {
                let notice = if admission.is_some() { Notice::Pending } else { Notice::Busy };
                questions
                    .open
                    .drain(..)
                    .flatten()
                    .for_each(|question| give(question, Answer::Notice(notice)));
            }
            may_hear_more
        });
        for ((interval, verdict), questions) in verdicts {
            let committee = worker.committee_at(interval).fingerprint();
            for group in questions.chunks(GROUP_REPORTS) {
                let leaves: Vec<_> = group.iter().map(|it| Group::leaf(it.meter, &it.id)).collect();
                let signed = GroupVerdict::sign(&committee, interval, verdict, &leaves, |digest| {
                    worker.tenure.key.sign(digest)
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

async fn look_up<E: Runtime>(worker: &Arc<Worker<E>>, mut wanted: mpsc::Receiver<Lookup>) {
    while let Some((subjects, answers)) = wanted.recv().await {
        worker.answer_from_lists(Errand::Datagrams, (0..=u16::MAX).zip(subjects).collect(), &answers).await;
    }
}

impl<A> Questions<A> {
    pub fn new(
        interval: Interval,
        questions: Vec<Question<A>>,
        answers: mpsc::UnboundedReceiver<Vec<(u16, Answer)>>,
    ) -> Self {
        Self { interval, open: questions.into_iter().map(Some).collect(), answers }
    }

    fn subjects(&self) -> impl Iterator<Item = Subject> {
        self.open.iter().flatten().map(|it| Subject { interval: self.interval, meter: it.meter, id: it.id })
    }

    /// Only a question's first answer counts. Returns whether more may come.
    fn take_answers(&mut self, give: &mut impl FnMut(Question<A>, Answer)) -> bool {
        loop {
            let answers = match self.answers.try_recv() {
                Ok(answers) => answers,
                Err(error) => return error == mpsc::error::TryRecvError::Empty,
            };
            for (position, answer) in answers {
                if let Some(question) = self.open.get_mut(usize::from(position)).and_then(Option::take) {
                    give(question, answer);
                }
            }
        }
    }
}

impl<A: Copy> Question<A> {
    fn notice(&self, notice: Notice, wait_ms: u16) -> Option<(A, Vec<u8>)> {
        self.respond(match self.key {
            Some(key) => Response::Notice {
                notice,
                wait_ms,
                tag: key.notice_tag(&self.id, self.counter, notice, wait_ms),
            },
            None => Response::Hint { notice, wait_ms },
        })
    }

    fn respond(&self, response: Response) -> Option<(A, Vec<u8>)> {
        Some((self.from, self.caller.respond(&response)?))
    }
}
