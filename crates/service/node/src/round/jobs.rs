//! Runs a round's jobs: each reads its reports and does its work on one of the verification threads.

use super::chunk_cache::ChunkCache;
use crate::Runtime;
use crate::storage::{ReportLog, StoreError};
use crate::worker::services::Services;
use futures::FutureExt;
use gridsum_aggregator::{Chunk, ChunkId, Done, Job};
use gridsum_protocol::Interval;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;

/// How long a job waits after the system has refused to read its reports.
const REREAD: Duration = Duration::from_millis(200);

/// In a simulation, other jobs on reports take one part in this many of the time that verifying them does.
const SIMULATED_PARTS: u32 = 4;

pub(super) struct Jobs<E: Runtime> {
    context: E,
    services: Arc<Services<E>>,
    report_log: Arc<ReportLog<E>>,
    cache: ChunkCache,
    interval: Interval,
    /// How many from [`Self::start`] have not yet been taken back.
    out: usize,
    /// The same for the jobs on many reports, of either origin.
    bulk_out: usize,
    /// How long the cores have spent on verifying.
    pub verifying: Duration,
    finish: mpsc::UnboundedSender<Finished>,
    finished: mpsc::UnboundedReceiver<Finished>,
}

struct Finished {
    done: Done,
    is_counted: bool,
    is_bulk: bool,
    verifying: Duration,
}

/// A job, with the chunks that were in memory, and what it needs of the others.
struct Work<E: Runtime> {
    job: Job,
    chunks: BTreeMap<ChunkId, Chunk>,
    missing: Vec<(ChunkId, u32)>,
    report_log: Arc<ReportLog<E>>,
}

impl<E: Runtime> Work<E> {
    async fn run(mut self: Box<Self>) -> Result<Done, (Box<Self>, StoreError)> {
        match self.report_log.read(&self.missing).await {
            Ok(read) => self.chunks.extend(read),
            Err(error) => return Err((self, error)),
        }
        // A round that starts again must be able to open the log.
        drop(self.report_log);
        Ok(self.job.run(&self.chunks))
    }
}

impl<E: Runtime> Jobs<E> {
    pub fn new(
        context: E,
        services: Arc<Services<E>>,
        (interval, report_log): (Interval, Arc<ReportLog<E>>),
        meters: usize,
    ) -> Self {
        let ((finish, finished), cache) = (mpsc::unbounded_channel(), ChunkCache::new(meters));
        Self {
            context,
            services,
            report_log,
            cache,
            interval,
            out: 0,
            bulk_out: 0,
            verifying: Duration::ZERO,
            finish,
            finished,
        }
    }

    /// Lets jobs read a new chunk, before it is written and for a while after.
    pub fn stage(&mut self, id: ChunkId, chunk: &Chunk) {
        self.report_log.stage(id, chunk.clone());
        self.cache.insert(id, chunk.clone());
    }

    /// Says how many reports wait for a job.
    pub fn note_backlog(&mut self, reports: usize) {
        self.cache.note_backlog(reports);
    }

    /// Takes the round's own jobs from `next` and queues them. They are a few more than the cores, so that none idles or
    /// goes to a lesser round while this one picks its next.
    pub fn start(&mut self, mut next: impl FnMut() -> Option<Job>) {
        while self.out <= self.services.scheduler.cores.count() * 3 / 2
            && !self.services.outbox.hook.is_overloaded()
            && let Some(job) = next()
        {
            self.out += 1;
            self.spawn(job, true);
        }
    }

    /// Queues a job for a peer, or on what one has sent. The round bounds their number.
    pub fn start_for_peer(&mut self, job: Job) {
        self.spawn(job, false);
    }

    fn spawn(&mut self, job: Job, is_counted: bool) {
        let (services, report_log, finish) =
            (self.services.clone(), self.report_log.clone(), self.finish.clone());
        let ((chunks, missing), claim, is_verification) =
            (self.cache.find(job.chunks()), job.claim(), job.is_verification());
        self.bulk_out += usize::from(claim.is_bulk());
        let mut work = Box::new(Work { job, chunks, missing, report_log });
        self.context.child("job").spawn(async move |context| {
            // A read that the system refuses is tried again. If the job ran without that chunk, the round would
            // treat its reports as lost.
            let (mut was_refused, scheduler) = (false, &services.scheduler);
            let (done, took) = loop {
                let (outcome, took) = if context.root().is_some() {
                    let run = |_core| {
                        let began = Instant::now();
                        (work.run().now_or_never().expect("real reads block"), began.elapsed())
                    };
                    scheduler.run(claim, run).await
                } else {
                    let _core = scheduler.run(claim, |core| core).await;
                    let parts = if is_verification { 1 } else { SIMULATED_PARTS };
                    let took = scheduler.cores.report_time * claim.reports as u32 / parts;
                    if !took.is_zero() {
                        context.sleep(took).await;
                    }
                    (work.run().await, took)
                };
                let error;
                (work, error) = match outcome {
                    Ok(done) => break (done, took),
                    Err(refused) => refused,
                };
                was_refused = true;
                services.round_alarm.raise(None, &error);
                context.sleep(REREAD).await;
            };
            if was_refused {
                services.round_alarm.clear();
            }
            if is_verification && claim.is_bulk() {
                scheduler.note_checks(claim.reports, took);
            }
            let verifying = if is_verification { took } else { Duration::ZERO };
            let _ = finish.send(Finished { done, is_counted, is_bulk: claim.is_bulk(), verifying });
        });
    }

    /// Whether a job on many reports is waiting or running.
    pub fn has_bulk(&self) -> bool {
        self.bulk_out > 0
    }

    /// Waits for a job to finish, and returns its result.
    pub async fn next(&mut self) -> Option<Done> {
        self.finished.recv().await.map(|it| self.take_back(it))
    }

    /// The result of a job that has finished, if any has.
    pub fn try_next(&mut self) -> Option<Done> {
        self.finished.try_recv().ok().map(|it| self.take_back(it))
    }

    fn take_back(&mut self, Finished { done, is_counted, is_bulk, verifying }: Finished) -> Done {
        self.out -= usize::from(is_counted);
        self.bulk_out -= usize::from(is_bulk);
        self.verifying += verifying;
        done
    }
}

impl<E: Runtime> Drop for Jobs<E> {
    fn drop(&mut self) {
        self.services.scheduler.forget(self.interval);
    }
}
