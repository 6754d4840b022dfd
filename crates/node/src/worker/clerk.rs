//! Opening and retiring rounds, and keeping the archive in order.

use super::{Worker, driver};
use crate::Runtime;
use commonware_runtime::Handle;
use futures::FutureExt;
use gridsum_protocol::{Interval, UnixMs};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(200);
/// A round outlives its totals by this long, so that slower peers can finish counting and keep the reports.
const LINGER_MS: u64 = 10_000;
/// How long a round that failed waits before it is opened again.
const REOPEN_MS: u64 = 1_000;

struct Clerk<E: Runtime> {
    context: E,
    worker: Arc<Worker<E>>,
    /// An earlier run may have taken part in any interval up to this one.
    doubtful: Option<Interval>,
    open: BTreeMap<Interval, Open>,
    /// Intervals that have a ledger and no round, and when to open them.
    unfinished: BTreeMap<Interval, UnixMs>,
}

struct Open {
    task: Handle<anyhow::Result<()>>,
    published_ms: Option<UnixMs>,
}

pub(super) async fn run<E: Runtime>(context: E, worker: Arc<Worker<E>>) {
    let doubtful = worker.seat.committee.schedule().last_opened(worker.now());
    let unfinished = worker.archive.unfinished().await.into_iter().map(|interval| (interval, 0)).collect();
    let mut clerk = Clerk { context, worker, doubtful, open: BTreeMap::new(), unfinished };
    loop {
        clerk.reap();
        clerk.open_due();
        clerk.retire().await;
        clerk.context.sleep(PERIOD).await;
    }
}

/// Writes what rounds have left to the archive, and prunes it.
pub(super) async fn keep_archive<E: Runtime>(context: E, worker: Arc<Worker<E>>) {
    loop {
        let oldest_open = worker.rounds.read().keys().next().copied().unwrap_or(Interval::MAX);
        // Pruning comes first, as it may make the room that saving needs.
        let pruned = worker.archive.prune(&worker.retention, oldest_open).await;
        if let Err(error) = worker.archive.save().await.and(pruned) {
            worker.complain(None, &error);
        }
        context.sleep(2 * PERIOD).await;
    }
}

impl<E: Runtime> Clerk<E> {
    /// A round that could not write is dropped and opened again from its disk, exactly as after a crash.
    fn reap(&mut self) {
        self.open.retain(|&interval, open| {
            let Some(ended) = (&mut open.task).now_or_never() else { return true };
            let error = ended.unwrap_or_else(|error| Err(error.into())).err();
            self.worker
                .complain(Some(interval), &error.unwrap_or_else(|| anyhow::anyhow!("the round stopped")));
            self.worker.rounds.write().remove(&interval);
            self.unfinished.insert(interval, self.worker.now() + REOPEN_MS);
            false
        });
    }

    fn open_due(&mut self) {
        let (worker, now) = (self.worker.clone(), self.worker.now());
        let terms = worker.seat.committee.terms();
        let held = worker.archive.held().borrow().clone();
        let contacts = worker.contacts();
        // What an honest peer has published needs no round, only fetching.
        let is_over = |interval| {
            let claims = contacts.values().filter(|contact| contact.held.contains(interval)).count();
            held.contains(interval) || claims >= worker.seat.threshold().witnesses()
        };
        let end = terms.schedule.last_opened(now).map_or(0, |last| last + 1);
        let window = held.below..end.min(held.below.saturating_add(terms.notice_intervals));
        let fresh = window.filter(|interval| !is_over(*interval) && !self.unfinished.contains_key(interval));
        let resumed = self.unfinished.iter().filter(|(_, due)| **due <= now).map(|(interval, _)| *interval);
        for interval in
            fresh.chain(resumed).filter(|interval| !self.open.contains_key(interval)).collect::<BTreeSet<_>>()
        {
            let restarted = self.unfinished.remove(&interval).is_some() || Some(interval) <= self.doubtful;
            let context = self.context.child("round").with_attribute("interval", interval);
            let (round, task) = driver::spawn(context, worker.clone(), interval, restarted);
            worker.rounds.write().insert(interval, round);
            self.open.insert(interval, Open { task, published_ms: None });
        }
    }

    async fn retire(&mut self) {
        let (worker, now) = (&self.worker, self.worker.now());
        let finished = self.open.extract_if(.., |&interval, open| {
            let lingered = worker.archive.is_published(interval)
                && now.abs_diff(*open.published_ms.get_or_insert(now)) >= LINGER_MS;
            worker.is_pruned(interval) || (lingered && worker.archive.is_saved(interval))
        });
        for (interval, open) in finished.collect::<Vec<_>>() {
            worker.rounds.write().remove(&interval);
            open.task.abort();
            let _ = open.task.await;
            if let Err(error) = worker.archive.finish(interval).await {
                worker.complain(Some(interval), &error);
            }
        }
    }
}
