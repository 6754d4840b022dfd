//! Signs this worker's verdicts for one relay. Each relay has a task of its own, which sleeps until a round answers.
//! So signing is spread over the runtime's threads, and a lying relay delays only its own verdicts.

use super::News;
use crate::Runtime;
use crate::ingress::{AnswerSink, Ingress};
use crate::peers::Envelope;
use gridsum_aggregator::relay::message::{GroupCustody, RelayMessage, SIGNATURES_MAX};
use gridsum_aggregator::relay::{Answers, Asked, DueFrame, ForwardId, Framer, OpenForwards};
use gridsum_protocol::answer::Answer;
use gridsum_protocol::keys::PublicKey;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Answerer {
    forwards: Mutex<OpenForwards>,
    stirred: Notify,
}

impl Answerer {
    /// Takes a forward, and returns where its answers go.
    pub(super) fn open(self: Arc<Self>, asked: Vec<Asked>, framer: Framer) -> AnswerSink {
        let mut forwards = self.forwards.lock();
        if forwards.next_due().is_none() {
            self.stirred.notify_one();
        }
        let forward = forwards.add(asked, framer);
        drop(forwards);
        AnswerSink::Forward(self, forward)
    }

    /// As [`OpenForwards::note`].
    pub fn note(&self, forward: ForwardId, answers: Vec<(u16, Answer)>) -> bool {
        let is_open = self.forwards.lock().note(forward, answers);
        self.stirred.notify_one();
        is_open
    }

    /// As [`OpenForwards::note_custody`].
    pub fn note_custody(&self, forward: ForwardId, positions: &[u16]) {
        self.forwards.lock().note_custody(forward, positions.iter().copied());
        self.stirred.notify_one();
    }

    pub fn has(&self, forward: ForwardId) -> bool {
        self.forwards.lock().has(forward)
    }

    /// Answers the relay with this link key, for ever.
    pub(super) async fn run<E: Runtime>(self: Arc<Self>, ingress: Arc<Ingress<E>>, relay: PublicKey) {
        let context = &ingress.services.context;
        loop {
            let custody = self.forwards.lock().take_custody();
            for groups in custody.chunks(SIGNATURES_MAX) {
                confirm_custody(&ingress, relay, groups.into()).await;
            }
            let frames = self.forwards.lock().take_due(context.current());
            if !frames.is_empty() {
                answer(&ingress, relay, frames).await;
            }
            let due = self.forwards.lock().next_due();
            match due {
                None => self.stirred.notified().await,
                Some(due) if due <= context.current() => commonware_runtime::reschedule().await,
                Some(due) => tokio::select! {
                    biased;
                    () = self.stirred.notified() => {}
                    () = context.sleep_until(due) => {}
                },
            }
        }
    }
}

async fn confirm_custody<E: Runtime>(ingress: &Ingress<E>, relay: PublicKey, groups: Vec<GroupCustody>) {
    if relay == ingress.membership.link_key() {
        let _ = ingress.tell_relay(News::Custody(relay, groups)).await;
    } else {
        ingress.services.outbox.send([relay], &Envelope::Relay(RelayMessage::Custody(groups)));
    }
}

async fn answer<E: Runtime>(ingress: &Ingress<E>, relay: PublicKey, frames: Vec<DueFrame>) {
    for DueFrame { frame, .. } in &frames {
        ingress.services.metrics().note_answers(frame.answer, frame.members.count_ones());
    }
    let answers = Answers::sign(frames, |digests| ingress.signer.sign_all(digests));
    if relay == ingress.membership.link_key() {
        let _ = ingress.tell_relay(News::OwnAnswers(answers)).await;
        return;
    }
    for signatures in answers.signatures.chunks(SIGNATURES_MAX) {
        ingress.services.outbox.send([relay], &Envelope::Relay(RelayMessage::Verdicts(signatures.into())));
    }
}
