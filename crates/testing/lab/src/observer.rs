//! Watching a committee from outside: every total from every operator, as soon as it is served.

use crate::clock::{Clock, Ms};
use anyhow::Result;
use futures::future::{join_all, select_all};
use gridsum_client::access::Access;
use gridsum_client::reader::{Failure, ReadError, Reader, WAIT_MAX, Which};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::list::Listed;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Interval, Operator, OperatorSet, Slice};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// The pause after a failed request. It bounds how late a total is seen at a node that has just come back.
const RETRY: Duration = Duration::from_millis(50);
/// Lists are large, so they are fetched only once the operators have had time to serve the totals.
const LIST_DELAY: Duration = Duration::from_millis(500);

/// Long-polls every operator for every interval, until it is dropped.
pub struct Observer {
    intervals: Vec<watch::Sender<Observed>>,
    tasks: JoinSet<()>,
}

/// What has been seen of one interval.
#[derive(Clone, Debug, Default)]
pub struct Observed {
    /// At most one from each operator, the earliest first.
    pub sightings: Vec<Sighting>,
    /// For each slice and each district, the list under the first sighting. Empty until all are fetched.
    pub lists: Vec<Vec<Vec<Listed>>>,
}

/// Verified totals, as one operator served them.
#[derive(Clone, Debug)]
pub struct Sighting {
    /// The totals.
    pub publication: Publication,
    /// Who served them.
    pub from: Operator,
    /// When they had arrived and were verified, counted from the interval's close.
    pub seen_ms: Ms,
}

impl Observer {
    /// Starts to watch the first `intervals` intervals.
    pub fn start(committee: Arc<Committee>, intervals: Interval) -> Result<Self> {
        let reader = Reader::new(committee, &Access::default())?;
        let mut observer = Self { intervals: Vec::new(), tasks: JoinSet::new() };
        for interval in 0..intervals {
            let observed = watch::Sender::default();
            for operator in reader.committee().threshold().operators() {
                observer.tasks.spawn(sight(reader.clone(), operator, interval, observed.clone()));
            }
            observer.tasks.spawn(fetch_lists(reader.clone(), observed.clone()));
            observer.intervals.push(observed);
        }
        Ok(observer)
    }

    /// Waits until every interval's lists are fetched, and these operators have served all totals.
    pub async fn complete(&self, operators: OperatorSet) {
        for interval in &self.intervals {
            let served = |seen: &Observed, operator| seen.sightings.iter().any(|s| s.from == operator);
            let whole = |seen: &Observed| !seen.lists.is_empty() && operators.iter().all(|o| served(seen, o));
            let _ = interval.subscribe().wait_for(whole).await;
        }
    }

    /// Neither waits for nor reports any interval after this one.
    pub fn end_with(&mut self, last: Interval) {
        self.intervals.truncate(usize::try_from(last.saturating_add(1)).unwrap_or(usize::MAX));
    }

    /// Stops, and returns what was seen of each interval.
    pub fn finish(mut self) -> Vec<Observed> {
        self.tasks.abort_all();
        self.intervals.iter().map(|interval| interval.send_replace(Observed::default())).collect()
    }
}

impl Observed {
    /// From the close to the first verified totals.
    pub fn publish_ms(&self) -> Option<Ms> {
        self.sightings.iter().map(|sighting| sighting.seen_ms).min()
    }
}

async fn sight(reader: Reader, from: Operator, interval: Interval, observed: watch::Sender<Observed>) {
    let close = Clock { zero: reader.committee().schedule().close(interval) };
    close.sleep_until(0).await;
    let ask = |slice| Box::pin(poll(reader.clone(), from, slice, interval));
    let (publication, ..) = select_all((0..reader.committee().slices()).map(ask)).await;
    let seen_ms = close.now();
    observed.send_modify(|observed| {
        if observed.sightings.is_empty() {
            let after_cutoff_ms = seen_ms - reader.committee().schedule().cutoff_ms.cast_signed();
            tracing::info!("interval {interval} is published, {after_cutoff_ms} ms after its cutoff");
        }
        observed.sightings.push(Sighting { publication, from, seen_ms });
    });
}

async fn poll(mut reader: Reader, from: Operator, slice: Slice, interval: Interval) -> Publication {
    loop {
        match reader
            .clone()
            .for_audit()
            .source(from, slice)
            .publication(Which::Interval(interval), WAIT_MAX)
            .await
        {
            Ok(publication) => return publication,
            // The totals may be a later epoch's. Their time then includes the pause below.
            Err(ReadError { failure: Failure::Wrong(_), .. }) => reader = reader.follow().await,
            Err(error) => tracing::trace!("interval {interval}: {error}"),
        }
        sleep(RETRY).await;
    }
}

async fn fetch_lists(reader: Reader, observed: watch::Sender<Observed>) {
    let first = async {
        Some(
            observed.subscribe().wait_for(|seen| !seen.sightings.is_empty()).await.ok()?.sightings[0].clone(),
        )
    };
    let Some(Sighting { publication, .. }) = first.await else { return };
    let fetch = async |slice| loop {
        sleep(LIST_DELAY).await;
        match reader.list(&publication, slice).await {
            Ok(list) => return list,
            Err(error) => tracing::debug!("interval {}'s list: {error}", publication.interval()),
        }
    };
    let lists = join_all((0..reader.committee().slices()).map(fetch)).await;
    tracing::info!("interval {}: the lists are fetched", publication.interval());
    observed.send_modify(|observed| observed.lists = lists);
}
