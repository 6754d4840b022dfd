//! Reads each interval's verified list, to learn which enrolled meters it lacks.

use crate::follow::{READ_TIME_MAX, WRITE_TIME_MAX};
use crate::store::{Store, without};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_client::reader::{Reader, Which, WorkerSource};
use gridsum_protocol::evidence::Culprit;
use gridsum_protocol::history::History;
use gridsum_protocol::schedule::intervals_in;
use gridsum_protocol::{Interval, MeterId};
use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;
use tokio::sync::watch;

/// Nodes keep lists for so long by default. Older ones are not asked for.
const LISTS_KEPT_QUARTER_HOURS: u8 = 192;
/// A list that operators still lack after so many more intervals will not come.
const ABSENCE_INTERVALS: u64 = 8;
/// Every worker is asked for evidence, and one that hangs must not hold up the rest.
const EVIDENCE_PATIENCE: Duration = Duration::from_secs(3);

/// A reader, and a history whose meters are stored.
pub(crate) type Followed = Option<(Reader, History)>;

/// Catches up with the stored totals whenever `followed` is sent, for ever.
pub(crate) async fn follow(store: Store, mut followed: watch::Receiver<Followed>) -> Infallible {
    let (mut lists, mut is_failing) = (Lists { store, enrolled: None }, false);
    while followed.changed().await.is_ok() {
        let Some((reader, history)) = followed.borrow().clone() else { continue };
        let outcome = lists.catch_up(&reader, &history).await;
        if let (Err(error), false) = (&outcome, is_failing) {
            tracing::warn!("cannot learn which meters are silent: {error:#}; trying again");
        }
        is_failing = outcome.is_err();
    }
    std::future::pending().await
}

struct Lists {
    store: Store,
    /// The meters of one term, in rising order.
    enrolled: Option<(Interval, Vec<MeterId>)>,
}

impl Lists {
    async fn catch_up(&mut self, reader: &Reader, history: &History) -> anyhow::Result<()> {
        let Self { store, enrolled } = self;
        let range = async {
            let end = store.next_interval().await?.min(store.roster_known_until().await?);
            // While another office is ahead, this one's history does not say which meters an interval has.
            let end = if store.adoptions().await? == Some(history.adoptions().len()) { end } else { 0 };
            let next = store.newest_list().await?.map_or(0, |(newest, _)| newest + 1);
            let kept = intervals_in(LISTS_KEPT_QUARTER_HOURS, reader.committee().schedule().interval_ms);
            Ok(next.max(end.saturating_sub(kept))..end)
        };
        let range = store.within(READ_TIME_MAX, range).await?;
        for interval in range.clone() {
            let is_old = interval + ABSENCE_INTERVALS < range.end;
            let Some(listed) = listed(reader, interval, is_old).await? else { continue };
            let term = history.term_of(interval);
            let (_, meters) = match enrolled.take().filter(|(known, _)| *known == term) {
                Some(known) => enrolled.insert(known),
                None => enrolled.insert((term, store.within(READ_TIME_MAX, store.enrolled(interval)).await?)),
            };
            let (missing, reader) = (without(meters, &listed), reader.at(interval));
            let faults = store.within(READ_TIME_MAX, faults(store, &reader, interval, &missing)).await?;
            let add = store.add_list(reader.committee().terms(), interval, &missing, &faults);
            store.within(WRITE_TIME_MAX, add).await?;
        }
        Ok(())
    }
}

/// The meters on an interval's list, in rising order, or nothing if that can no longer be had.
async fn listed(reader: &Reader, interval: Interval, is_old: bool) -> anyhow::Result<Option<Vec<MeterId>>> {
    let publication = reader.publication(Which::Interval(interval), Duration::ZERO).await?;
    let (reader, mut meters) = (reader.at(interval), Vec::new());
    for slice in 0..reader.committee().slices() {
        match reader.list(&publication, slice).await {
            Err(why) if why.is_pruned() || (is_old && why.is_absent()) => return Ok(None),
            list => meters.extend(list?.iter().flatten().map(|listed| listed.meter)),
        }
    }
    meters.sort_unstable();
    Ok(Some(meters))
}

/// What evidence proves against missing meters. A false accuser is heard no further.
async fn faults(
    store: &Store,
    reader: &Reader,
    interval: Interval,
    missing: &[MeterId],
) -> anyhow::Result<HashMap<MeterId, &'static str>> {
    let ask = |source: WorkerSource| async move {
        tokio::time::timeout(EVIDENCE_PATIENCE, source.evidence(Some(interval))).await.ok()?.ok()
    };
    let slices = if missing.is_empty() { 0 } else { reader.committee().slices() };
    let (mut answers, mut faults) = (FuturesUnordered::new(), HashMap::new());
    (0..slices).for_each(|slice| answers.extend(reader.sources(slice).map(ask)));
    while let Some(answer) = answers.next().await {
        for evidence in answer.unwrap_or_default() {
            let Culprit::Meter(meter) = evidence.accused() else { continue };
            if evidence.interval() != interval
                || missing.binary_search(&meter).is_err()
                || faults.contains_key(&meter)
            {
                continue;
            }
            let row = store.enrolment(meter, interval).await?;
            if evidence.verify_with(reader.committee(), |_| row).is_none() {
                break;
            }
            faults.insert(meter, evidence.kind());
        }
    }
    Ok(faults)
}
