//! Turns the answers to one upload into signed frames, as they come.

use super::{AnswerReceiver, AnswerSender, Ingress, Signer};
use crate::Runtime;
use crate::worker::metrics::Metrics;
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse};
use gridsum_aggregator::relay::{Framer, UnsignedFrame};
use gridsum_protocol::Interval;
use gridsum_protocol::answer::{Frame, Group, Notice};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// After this long, whatever is undecided is answered `pending`, and the sender asks again.
const HOLD: Duration = Duration::from_secs(60);

/// The response to one upload, which comes as a series of frames.
pub struct Reply<E> {
    context: Arc<E>,
    signer: Arc<Signer>,
    metrics: Arc<Metrics>,
    answers: AnswerReceiver,
    framer: Framer,
    end: Fuse<BoxFuture<'static, ()>>,
}

impl<E: Runtime> Reply<E> {
    /// Makes the reply for these groups, and the channel on which to send it their answers.
    pub(super) fn new(
        ingress: &Ingress<E>,
        interval: Interval,
        groups: impl Iterator<Item = Group>,
    ) -> (AnswerSender, Self) {
        let (context, metrics) = (ingress.services.context.clone(), ingress.services.outbox.metrics.clone());
        let (signer, (sender, answers)) = (ingress.signer.clone(), mpsc::unbounded_channel());
        let framer = ingress.framer(interval, groups);
        (sender, Self { context, signer, metrics, answers, framer, end: Fuse::terminated() })
    }

    /// Waits for no more answers once `end` has completed.
    pub fn until(self, end: impl Future<Output = ()> + Send + 'static) -> Self {
        Self { end: end.boxed().fuse(), ..self }
    }

    /// The next frames, or `None` once every report has had one.
    pub async fn next(&mut self) -> Option<Vec<Frame>> {
        let deadline = self.framer.began() + HOLD;
        while !self.is_finished() {
            let answers = tokio::select! {
                biased;
                answers = self.answers.recv() => answers,
                () = &mut self.end => None,
                () = self.context.sleep_until(self.framer.flush_at().unwrap_or(deadline)) => {
                    // Before the deadline it is only time to flush, with no new answers.
                    (self.context.current() < deadline).then(Vec::new)
                }
            };
            match answers {
                Some(answers) => self.framer.note(answers),
                // The round has gone, and may not have stored them.
                None if self.answers.is_closed() => self.framer.give_up(Notice::Busy),
                None => self.framer.give_up(Notice::Pending),
            }
            let frames = self.framer.flush(self.context.current());
            if !frames.is_empty() {
                frames.iter().for_each(|it| self.metrics.note_answers(it.answer, it.members.count_ones()));
                return Some(UnsignedFrame::sign_all(frames.iter(), |digests| self.signer.sign_all(digests)));
            }
        }
        None
    }

    /// Whether every report has had its frame.
    pub fn is_finished(&self) -> bool {
        self.framer.is_finished()
    }
}
