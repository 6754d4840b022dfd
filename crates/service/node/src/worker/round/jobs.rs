//! A round's jobs, from the report log to the cores and back.

use crate::store::ReportLog;
use crate::{Cores, Runtime};
use gridsum_aggregator::{Done, Job};
use std::sync::Arc;
use tokio::sync::mpsc;

pub(super) struct Jobs<E: Runtime> {
    context: E,
    cores: Arc<Cores>,
    report_log: Arc<ReportLog<E>>,
    /// How many have been started, and not yet taken back.
    out: usize,
    finish: mpsc::Sender<Done>,
    finished: mpsc::Receiver<Done>,
}

impl<E: Runtime> Jobs<E> {
    pub fn new(context: E, cores: Arc<Cores>, report_log: Arc<ReportLog<E>>) -> Self {
        // A few more than there are cores, so that none idles while its next job is being read.
        let (finish, finished) = mpsc::channel(cores.count() * 3 / 2 + 1);
        Self { context, cores, report_log, out: 0, finish, finished }
    }

    /// Starts as many as there is room for.
    pub fn start(&mut self, mut next: impl FnMut() -> Option<Job>) {
        while self.out < self.finish.max_capacity()
            && let Some(job) = next()
        {
            self.out += 1;
            let (cores, report_log, finish) =
                (self.cores.clone(), self.report_log.clone(), self.finish.clone());
            self.context.child("job").spawn(async move |_| {
                let chunks = report_log.read(job.chunks()).await;
                let _ = finish.send(cores.run(move || job.run(&chunks)).await).await;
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
