//! A round's jobs, from the report log to the cores and back.

use super::chunk_cache::ChunkCache;
use crate::Runtime;
use crate::store::ReportLog;
use crate::worker::Services;
use gridsum_aggregator::{Chunk, ChunkId, Done, Job};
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
    finish: mpsc::Sender<Done>,
    finished: mpsc::Receiver<Done>,
}

impl<E: Runtime> Jobs<E> {
    pub fn new(context: E, services: Arc<Services<E>>, report_log: Arc<ReportLog<E>>, meters: usize) -> Self {
        // A few more than there are cores, so that none idles while its next job is being read.
        let (finish, finished) = mpsc::channel(services.cores.count() * 3 / 2 + 1);
        Self { context, services, report_log, cache: ChunkCache::new(meters), out: 0, finish, finished }
    }

    /// Lets jobs read a new chunk, before it is written and for a while after.
    pub fn stage(&mut self, id: ChunkId, chunk: &Chunk) {
        self.report_log.stage(id, chunk.clone());
        self.cache.insert(id, chunk.clone());
    }

    /// Frees the memory of the chunks that were kept for jobs, when no report waits for one.
    pub fn clear_cache(&mut self) {
        self.cache.clear();
    }

    /// Starts as many as there is room for.
    pub fn start(&mut self, mut next: impl FnMut() -> Option<Job>) {
        while self.out < self.finish.max_capacity()
            && let Some(job) = next()
        {
            self.out += 1;
            let (services, report_log, finish) =
                (self.services.clone(), self.report_log.clone(), self.finish.clone());
            let (mut chunks, missing) = self.cache.find(job.chunks());
            self.context.child("job").spawn(async move |context| {
                // The round takes a report that its job was not given for lost, so a refused read is tried again.
                let mut read = report_log.read(missing.clone()).await;
                while let Err(error) = read {
                    services.round_alarm.raise(None, &error);
                    context.sleep(REREAD).await;
                    read = report_log.read(missing.clone()).await.inspect(|_| services.round_alarm.clear());
                }
                chunks.extend(read.unwrap_or_default());
                let _ = finish.send(services.cores.run(move || job.run(&chunks)).await).await;
            });
        }
    }

    /// Waits for one to finish.
    pub async fn next(&mut self) -> Option<Done> {
        self.finished.recv().await.inspect(|_| self.out -= 1)
    }

    /// One that has finished, if any has.
    pub fn try_next(&mut self) -> Option<Done> {
        self.finished.try_recv().ok().inspect(|_| self.out -= 1)
    }
}
