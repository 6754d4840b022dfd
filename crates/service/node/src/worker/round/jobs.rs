//! Runs a round's jobs: each reads its reports and does its work on one of the verification threads.

use super::chunk_cache::ChunkCache;
use crate::Runtime;
use crate::cores::Priority;
use crate::store::{ReportLog, StoreError};
use crate::worker::Services;
use futures::FutureExt;
use gridsum_aggregator::{Chunk, ChunkId, Done, Job};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How long a job waits after the system has refused to read its reports.
const REREAD: Duration = Duration::from_millis(200);

pub(super) struct Jobs<E: Runtime> {
    context: E,
    services: Arc<Services<E>>,
    report_log: Arc<ReportLog<E>>,
    cache: ChunkCache,
    /// How many have been started, and not yet taken back.
    out: usize,
    pub priority: Priority,
    finish: mpsc::Sender<Done>,
    finished: mpsc::Receiver<Done>,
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
    pub fn new(context: E, services: Arc<Services<E>>, report_log: Arc<ReportLog<E>>, meters: usize) -> Self {
        // The channel's capacity is the limit on running jobs. It is a little above the number of cores, so that none
        // idles while the round picks its next job.
        let (finish, finished) = mpsc::channel(services.cores.count() * 3 / 2 + 1);
        Self {
            context,
            services,
            report_log,
            cache: ChunkCache::new(meters),
            out: 0,
            priority: Priority::default(),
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

    /// Takes jobs from `next` and starts them, until the limit on running jobs is reached or there are no more.
    pub fn start(&mut self, mut next: impl FnMut() -> Option<Job>) {
        while self.out < self.finish.max_capacity()
            && !self.services.outbox.hook.is_overloaded()
            && let Some(job) = next()
        {
            self.out += 1;
            let (services, report_log, finish) =
                (self.services.clone(), self.report_log.clone(), self.finish.clone());
            let (chunks, missing) = self.cache.find(job.chunks());
            let mut work = Box::new(Work { job, chunks, missing, report_log });
            let priority = self.priority;
            self.context.child("job").spawn(async move |context| {
                // A read that the system refuses is tried again. If the job ran without that chunk, the round would
                // treat its reports as lost.
                let mut was_refused = false;
                let done = loop {
                    let outcome = match context.root() {
                        Some(_) => services
                            .cores
                            .run(priority, || work.run().now_or_never())
                            .await
                            .expect("real reads block"),
                        None => work.run().await,
                    };
                    let error;
                    (work, error) = match outcome {
                        Ok(done) => break done,
                        Err(refused) => refused,
                    };
                    was_refused = true;
                    services.round_alarm.raise(None, &error);
                    context.sleep(REREAD).await;
                };
                if was_refused {
                    services.round_alarm.clear();
                }
                let _ = finish.send(done).await;
            });
        }
    }

    /// Waits for a job to finish, and returns its result.
    pub async fn next(&mut self) -> Option<Done> {
        self.finished.recv().await.inspect(|_| self.out -= 1)
    }

    /// The result of a job that has finished, if any has.
    pub fn try_next(&mut self) -> Option<Done> {
        self.finished.try_recv().ok().inspect(|_| self.out -= 1)
    }
}
