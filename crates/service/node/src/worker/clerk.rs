//! Opening and retiring rounds, and keeping the archive in order.

use super::{Worker, driver};
use crate::Runtime;
use commonware_runtime::Handle;
use futures::FutureExt;
use gridsum_protocol::{Interval, UnixMs};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(200);
/// A round outlives its totals by this long, so that slower peers can finish counting and keep the reports.
const LINGER_MS: u64 = 10_000;
/// How long a round that failed waits before it is opened again.
const REOPEN_MS: u64 = 1_000;

struct Clerk<E: Runtime> {
    context: E,
    worker: Arc<Worker<E>>,
    /// An earlier run, or an earlier round, may have taken part in any interval up to this one.
    doubtful: Option<Interval>,
    open: BTreeMap<Interval, Open>,
    /// Intervals that have a ledger and no round, and when to open them.
    unfinished: BTreeMap<Interval, UnixMs>,
}

struct Open {
    task: Handle<anyhow::Result<()>>,
    published_ms: Option<UnixMs>,
}

pub(super) async fn run<E: Runtime>(context: E, worker: Arc<Worker<E>>, unfinished: Vec<Interval>) {
    let doubtful = worker.tenure.last_opened(worker.now());
    let unfinished = unfinished.into_iter().map(|interval| (interval, 0)).collect();
    let mut clerk = Clerk { context, worker, doubtful, open: BTreeMap::new(), unfinished };
    loop {
        clerk.reap();
        clerk.close_finished().await;
        clerk.open_due();
        clerk.retire().await;
        clerk.note_oldest();
        clerk.context.sleep(PERIOD).await;
    }
}

/// Writes what rounds have left to the archive, and prunes it.
pub(super) async fn keep_archive<E: Runtime>(context: E, worker: Arc<Worker<E>>) {
    loop {
        // Pruning comes first, as it may make the room that saving needs. It spares a round that waits to be
        // opened again, which without its ledger would contradict what it has signed.
        let pruned = worker.archive.prune(&worker.retention, worker.oldest_live()).await;
        match worker.archive.save().await.and(pruned) {
            Ok(()) => worker.trouble.lock().archive = None,
            Err(error) => worker.complain(None, &error),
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
            let error = error.unwrap_or_else(|| anyhow::anyhow!("the round stopped"));
            self.worker.complain(Some(interval), &error);
            self.worker.rounds.write().remove(&interval);
            self.unfinished.insert(interval, self.worker.now() + REOPEN_MS);
            false
        });
    }

    /// An interval that was published while its round was down needs no round. Without this, a long spell on a
    /// full disk would have every interval in it opened again each second.
    async fn close_finished(&mut self) {
        let (worker, now) = (&self.worker, self.worker.now());
        let due = self.unfinished.iter().filter(|(_, due)| **due <= now).map(|(interval, _)| *interval);
        for interval in due.filter(|interval| worker.archive.is_published(*interval)).collect::<Vec<_>>() {
            let needless = worker.is_pruned(interval) || worker.archive.is_saved(interval);
            if needless && worker.archive.finish(interval).await.is_ok() {
                self.unfinished.remove(&interval);
                worker.trouble.lock().round = None;
            } else if worker.trouble.lock().archive.is_some() {
                self.unfinished.insert(interval, now + REOPEN_MS);
            }
        }
    }

    fn open_due(&mut self) {
        let (worker, now) = (self.worker.clone(), self.worker.now());
        let held = worker.archive.held().borrow().clone();
        // What an honest peer has published needs no round, only fetching.
        let is_over = |interval| {
            let claims = worker
                .contacts(interval)
                .iter()
                .filter(|(.., contact)| contact.held.contains(interval))
                .count();
            held.contains(interval) || claims >= worker.committee_at(interval).threshold().witnesses()
        };
        let end = worker.tenure.last_opened(now).map_or(0, |last| last + 1);
        let window = held.below..end.min(worker.standing().horizon());
        self.unfinished.retain(|interval, _| !is_of_ended_epoch(&worker, *interval));
        let fresh = window.filter(|interval| !is_over(*interval) && !self.unfinished.contains_key(interval));
        let resumed = self.unfinished.iter().filter(|(_, due)| **due <= now).map(|(interval, _)| *interval);
        for interval in
            fresh.chain(resumed).filter(|interval| !self.open.contains_key(interval)).collect::<BTreeSet<_>>()
        {
            let Some(seat) = worker.seat(interval) else { continue };
            let restarted = self.unfinished.remove(&interval).is_some() || Some(interval) <= self.doubtful;
            let context = self.context.child("round").with_attribute("interval", interval);
            let (round, task) = driver::spawn(context, worker.clone(), seat, interval, restarted);
            worker.rounds.write().insert(interval, round);
            self.open.insert(interval, Open { task, published_ms: None });
        }
    }

    fn note_oldest(&self) {
        let oldest = self.open.keys().chain(self.unfinished.keys()).copied();
        let oldest = oldest.fold(self.worker.standing().settled, Interval::min);
        self.worker.tenure.oldest_live.store(oldest, Ordering::Relaxed);
    }

    async fn retire(&mut self) {
        let (worker, now) = (&self.worker, self.worker.now());
        let finished = self.open.extract_if(.., |&interval, open| {
            let lingered = worker.archive.is_published(interval)
                && now.abs_diff(*open.published_ms.get_or_insert(now)) >= LINGER_MS;
            // A list that is slow to come does not keep an old epoch's secrets alive.
            let needless = worker.archive.is_saved(interval) || is_of_ended_epoch(worker, interval);
            worker.is_pruned(interval) || (lingered && needless)
        });
        for (interval, open) in finished.collect::<Vec<_>>() {
            worker.rounds.write().remove(&interval);
            // Should its totals rot on disk, a second round for it must not take itself for the first.
            self.doubtful = self.doubtful.max(Some(interval));
            open.task.abort();
            let _ = open.task.await;
            if let Err(error) = worker.archive.finish(interval).await {
                worker.complain(Some(interval), &error);
            }
        }
    }
}

/// Whether every interval of this one's epoch is published.
fn is_of_ended_epoch<E: Runtime>(worker: &Worker<E>, interval: Interval) -> bool {
    worker.committee_at(interval).terms().epoch < worker.committee_at(worker.standing().settled).terms().epoch
}
