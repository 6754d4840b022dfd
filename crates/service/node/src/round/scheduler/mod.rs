//! Shares the cores and the links among a worker's rounds, by one [`ranking`].
//!
//! All jobs wait in one [`JobQueue`], and the choice is made when a core comes free. A round fetches in bulk from a peer only
//! while no better one needs that peer, or has jobs waiting. What peers must serve, and what the disk must read and write,
//! follows from those two.

mod load;
mod ranking;
#[cfg(test)]
mod tests;

pub(crate) use load::Effort;
pub(crate) use ranking::{Demand, Turn};

use crate::Cores;
use crate::worker::cores::Priority;
use gridsum_aggregator::{Claim, JobQueue};
use gridsum_protocol::{Interval, OperatorSet, UnixMs};
use parking_lot::Mutex;
use ranking::Ranking;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;

/// The time that a check takes is averaged over about so many of the last reports for each core, or some seconds.
const AVERAGED_REPORTS: f64 = 50_000.0;

pub(crate) struct Scheduler {
    pub cores: Cores,
    pub loads: Mutex<load::Loads>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    ranking: Ranking,
    queue: JobQueue<Work>,
    /// How many jobs are running, by [`Priority`].
    running: [usize; 2],
    /// The recent checks of many reports: the seconds that they took, and how many those were. Both fade.
    checked: (f64, f64),
}

type Work = Box<dyn FnOnce(Core) + Send>;

/// A job's hold on a core. The next job starts when it is dropped.
pub(crate) struct Core(Arc<Scheduler>, Priority);

/// Takes a job out of the queue, if its round ends first.
struct Queued<'a>(&'a Scheduler, u64);

impl Scheduler {
    pub fn new(cores: Cores) -> Arc<Self> {
        Arc::new(Self { cores, loads: Mutex::default(), state: Mutex::default() })
    }

    /// Takes what a round says of itself, and returns the peers that it is to ask only for what is little.
    pub fn note(&self, now: UnixMs, interval: Interval, demand: Demand, peers: OperatorSet) -> OperatorSet {
        let State { ranking, queue, checked: (seconds, reports), .. } = &mut *self.state.lock();
        let waiting = || queue.claims().filter(|claim| claim.is_bulk()).map(|claim| claim.interval);
        let report_time = Duration::from_secs_f64(*seconds / reports.max(1.0) / self.cores.count() as f64);
        ranking.note(now, interval, demand, report_time);
        let rank = ranking.rank(interval);
        match waiting().any(|it| ranking.rank(it) < rank) {
            true => peers,
            false => ranking.ahead_of(interval).flat_map(|it| it.suppliers.iter()).collect(),
        }
    }

    /// As [`Ranking::turn`].
    pub fn turn(&self, interval: Interval) -> Turn {
        self.state.lock().ranking.turn(interval)
    }

    /// Forgets a round that has ended.
    pub fn forget(&self, interval: Interval) {
        self.state.lock().ranking.remove(interval);
    }

    /// Notes how long one core took to verify so many reports.
    pub fn note_checks(&self, reports: usize, took: Duration) {
        let checked = &mut self.state.lock().checked;
        let kept = 1.0 - reports as f64 / (AVERAGED_REPORTS * self.cores.count() as f64);
        *checked = (checked.0 * kept + took.as_secs_f64(), checked.1 * kept + reports as f64);
    }

    /// Waits for a job's turn, and runs it on a core's own thread.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        claim: Claim,
        work: impl FnOnce(Core) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let number = self.state.lock().queue.push(claim, Box::new(move |core| drop(sender.send(work(core)))));
        let _queued = Queued(self, number);
        self.start_jobs();
        receiver.await.expect("a pool runs all work, and aborts the process if any panics")
    }

    fn start_jobs(self: &Arc<Self>) {
        while let Some((priority, job)) = self.next_job() {
            let core = Core(self.clone(), priority);
            self.cores.spawn(priority, move || job(core));
        }
    }

    /// Other programs can starve a job of low priority, so one of the usual priority never waits for it.
    fn next_job(&self) -> Option<(Priority, Work)> {
        let State { ranking, queue, running, .. } = &mut *self.state.lock();
        let (cores, [low, usual]) = (self.cores.count(), *running);
        if usual >= cores {
            return None;
        }
        let mut priorities = BTreeMap::new();
        for claim in queue.claims() {
            priorities.entry(claim.interval).or_insert_with(|| ranking.priority(claim.interval));
        }
        let may_start = |interval| priorities[&interval] == Priority::Usual || low + usual < cores;
        let (claim, job) = queue.pop(|interval| may_start(interval).then(|| ranking.rank(interval)))?;
        let priority = priorities[&claim.interval];
        running[priority as usize] += 1;
        Some((priority, job))
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        self.0.state.lock().running[self.1 as usize] -= 1;
        self.0.start_jobs();
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        let job = self.0.state.lock().queue.remove(self.1);
        drop(job);
    }
}
