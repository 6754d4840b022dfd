//! Fetching the application that waits, so that the utility's next one can keep its rows.

use super::body::Body;
use super::{Failure, ReadError, Reader, Unanswered, WorkerSource};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_protocol::amendment::{AMENDMENT_BYTES_MAX, Amendment, Change};
use gridsum_protocol::application::{APPLICATION_BYTES_MAX, Application};
use gridsum_protocol::history::History;
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::{Hash, wire};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// Once enough operators have answered, the others get this long.
const STRAGGLER_PATIENCE: Duration = Duration::from_secs(3);

impl Reader {
    /// The newest application that this key has signed and any operator holds, with its amendments. An operator can
    /// only withhold one or give an older one, so more must answer than can be lying.
    ///
    /// Honest operators hold none once theirs is adopted, so that a liar's would be the newest. One that adopted rows
    /// have overtaken therefore counts only if more hold it than can be lying. So does one whose rows nobody gives, once a
    /// quorum has answered.
    pub async fn application(
        &self,
        utility: &SigningKey,
        history: &History,
    ) -> Result<Option<(Application, Vec<Amendment>)>, Unanswered> {
        let ask =
            |source: WorkerSource| async move { source.application(utility).await.map(|it| (source, it)) };
        let mut running: FuturesUnordered<_> = self.sources(0).map(ask).collect();
        let needed = self.committee.threshold().witnesses().min(running.len());
        let (mut answers, mut errors) = (Vec::new(), Vec::new());
        while answers.len() < needed {
            match running.next().await {
                Some(Ok(answer)) => answers.push(answer),
                Some(Err(error)) => errors.push(error),
                None => return Err(Unanswered::sorted(errors)),
            }
        }
        let deadline = Instant::now() + STRAGGLER_PATIENCE;
        while let Ok(Some(answer)) = timeout_at(deadline, running.next()).await {
            answers.extend(answer.ok());
        }
        let answered = answers.len();
        let held = Vec::from_iter(answers.into_iter().filter_map(|(source, it)| Some((source, it?))));
        let newer = |one, other| if Application::replaces(other, one) { other } else { one };
        let last_rows = history.amendments().rfind(|it| matches!(it.change(), Change::Roster(_)));
        let is_witnessed =
            |application: &Application| held.iter().filter(|(_, it)| it == application).count() >= needed;
        let may_wait = |application: &&Application| {
            last_rows.is_none_or(|rows| rows.place().sequence < application.head.sequence)
                || is_witnessed(application)
        };
        let mut candidates = Vec::from_iter(held.iter().map(|(_, it)| it).filter(may_wait));
        while let Some(newest) = candidates.iter().copied().reduce(newer) {
            for (source, _) in held.iter().filter(|(_, application)| application == newest) {
                match source.applied_run(newest, utility).await {
                    Ok(run) => return Ok(Some((newest.clone(), run))),
                    Err(error) => errors.push(error),
                }
            }
            if is_witnessed(newest) || answered < self.committee.threshold().quorum() {
                return Err(Unanswered::sorted(errors));
            }
            candidates.retain(|it| *it != newest);
        }
        Ok(None)
    }
}

impl WorkerSource {
    /// One that another key has signed counts as none. That key may have been stolen, and replaced for it.
    async fn application(&self, utility: &SigningKey) -> Result<Option<Application>, ReadError> {
        self.blame(async {
            let body =
                Body::open(self.post("application", utility)?, Duration::ZERO, APPLICATION_BYTES_MAX).await?;
            let held: Option<Application> =
                wire::decode_versioned(&body.all().await?).map_err(Failure::wrong)?;
            Ok(held.filter(|it| utility.public().verify(&it.digest(), &it.signature)))
        })
        .await
    }

    async fn applied_run(&self, of: &Application, utility: &SigningKey) -> Result<Vec<Amendment>, ReadError> {
        let fetch = async |digest: &Hash| {
            let request = self.post(&format!("application/{digest}"), utility)?;
            let bytes = Body::open(request, Duration::ZERO, AMENDMENT_BYTES_MAX).await?.all().await?;
            let amendment: Amendment = wire::decode_versioned(&bytes).map_err(Failure::wrong)?;
            (amendment.digest() == *digest)
                .then_some(amendment)
                .ok_or_else(|| Failure::wrong("it is another amendment"))
        };
        let mut run = Vec::new();
        for digest in &of.run {
            run.push(self.blame(fetch(digest)).await?);
        }
        Ok(run)
    }
}
