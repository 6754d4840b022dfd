//! Waiting for totals that are not published yet, beside operators who hold a request for as long as they may.

use super::{Failure, HEAD_START, ReadError, Reader, Unanswered, WorkerSource};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::time::Duration;
use tokio::time::sleep;

/// How long after its last answer an operator is asked again.
const PAUSE: Duration = Duration::from_secs(1);

impl Reader {
    /// The first good answer. It gives up once a quorum have none, or everyone has answered, and its caller asks again.
    ///
    /// Until then those whose wait has ended are asked again, or a liar that never ends would be the only one listened to.
    pub(super) async fn awaited<T, F>(&self, read: impl Fn(WorkerSource) -> F) -> Result<T, Unanswered>
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        let (failures, mut failed) = futures::channel::mpsc::unbounded();
        let once = |source: WorkerSource| {
            let (answer, failures) = (read(source.clone()), failures.clone());
            async move {
                answer.await.inspect_err(|error| {
                    if !matches!(error.failure, Failure::Wrong(_)) {
                        // Each operator comes here once, which bounds the queue.
                        let _ = failures.unbounded_send(source);
                    }
                })
            }
        };
        let read = &read;
        let again = |source: WorkerSource| async move {
            loop {
                sleep(PAUSE).await;
                if let Ok(answer) = read(source.clone()).await {
                    return answer;
                }
            }
        };
        let mut repeats = FuturesUnordered::new();
        let quorum = self.committee.threshold().quorum();
        let mut firsts = std::pin::pin!(self.first_unless_denied(0, HEAD_START, quorum, once));
        loop {
            tokio::select! {
                outcome = &mut firsts => return outcome,
                Some(source) = failed.next() => repeats.push(again(source)),
                Some(answer) = repeats.next() => return Ok(answer),
            }
        }
    }
}
