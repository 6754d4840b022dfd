//! The task that owns one round: it feeds it events, and hands its jobs to the cores.

use super::Worker;
use super::reply::Answers;
use super::writer::{Step, Writer};
use crate::Runtime;
use crate::engine::{Command, Engine};
use crate::metrics::Stopwatch;
use crate::store::{Ledger, Line, Spool, votes};
use commonware_runtime::Handle;
use gridsum_aggregator::{Action, Event, Progress, Round, Seat, Source, Ticket};
use gridsum_protocol::Interval;
use gridsum_protocol::upload::Upload;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// How many events, and how many reports, are taken in before the round's actions and jobs are seen to.
const TURN_EVENTS: usize = 32;
const TURN_REPORTS: usize = 4096;
/// Turns that may wait for the disk. When they are used up the round waits too, and so does the door.
const TURNS_UNWRITTEN_MAX: usize = 4096;
/// A tenth of a second of the fastest burst.
const REPORTS_QUEUED_MAX: usize = 32_768;
/// About 90 MB of reports.
const CHUNKS_UNWRITTEN_MAX: usize = 4096;

/// The ways in to an open round.
#[derive(Clone)]
pub(super) struct RoundHandle {
    pub seat: Arc<Seat>,
    pub events: mpsc::Sender<Event>,
    /// Apart from the other events, which must not queue behind a burst.
    pub uploads: Uploads,
    pub engine: mpsc::Sender<Command>,
    pub progress: Arc<Mutex<Option<Progress>>>,
}

/// A queue that is bounded in reports. A bound in uploads is either gigabytes of large ones, or too few small
/// ones to keep the round fed between the wake-ups of their senders.
#[derive(Clone)]
pub(super) struct Uploads {
    queue: mpsc::UnboundedSender<Submission>,
    room: Arc<Semaphore>,
}

impl Uploads {
    /// Waits for room. If the round ends meanwhile, the answers simply never come.
    pub async fn send(self, source: Source, upload: Upload, answers: Answers) {
        if let Ok(room) = self.room.acquire_many_owned(upload.reports.len() as u32).await {
            let _ = self.queue.send(Submission { source, upload, answers, _room: room });
        }
    }
}

struct Submission {
    source: Source,
    upload: Upload,
    answers: Answers,
    _room: OwnedSemaphorePermit,
}

/// Starts a round. Its task ends only if it cannot write.
pub(super) fn spawn<E: Runtime>(
    context: E,
    worker: Arc<Worker<E>>,
    seat: Arc<Seat>,
    interval: Interval,
    restarted: bool,
) -> (RoundHandle, Handle<anyhow::Result<()>>) {
    let (events, incoming) = mpsc::channel(256);
    let (queue, submissions) = mpsc::unbounded_channel();
    let uploads = Uploads { queue, room: Arc::new(Semaphore::new(REPORTS_QUEUED_MAX)) };
    let (engine, commands) = mpsc::channel(256);
    let handle = RoundHandle { seat: seat.clone(), events, uploads, engine, progress: Arc::default() };
    let own = handle.clone();
    let task = context.dedicated().spawn(async move |mut context| {
        let restarted = worker.archive.begin(interval).await? || restarted;
        let mut round = Round::new(seat.clone(), interval, restarted, worker.tuning, &mut context);
        if restarted {
            votes::check(context.child("votes"), interval).await?;
        }
        let spool = worker.archive.spool(interval).await?;
        let ledger = Ledger::open(context.child("ledger"), interval, |line| match line {
            Line::Record(record) => round.replay(record),
            Line::Chunk(chunk, extent) => spool.locate(chunk, extent),
        })
        .await?;

        let (turns, unwritten) = mpsc::channel(TURNS_UNWRITTEN_MAX);
        let writer = Writer::new(worker.clone(), seat.clone(), interval, spool.clone(), own.engine.clone());
        let writer = context.child("writer").spawn(|_| writer.run(ledger, unwritten));
        let (outbox, events) = (worker.outbox.clone(), own.events.clone());
        let engine = context.child("engine").spawn(async move |context| {
            Engine::new(context, &seat, seat.scope(interval), outbox).run(commands, events).await
        });
        let driver = Driver {
            context,
            worker,
            interval,
            round,
            spool,
            handle: own,
            steps: Vec::new(),
            jobs: 0,
            tickets: 0,
            stopwatch: Stopwatch::default(),
        };
        futures::try_join!(
            async { anyhow::Ok(writer.await??) },
            async { Ok(engine.await??) },
            driver.run(incoming, submissions, turns),
        )
        .map(drop)
    });
    (handle, task)
}

struct Driver<E: Runtime> {
    context: E,
    worker: Arc<Worker<E>>,
    interval: Interval,
    round: Round,
    spool: Arc<Spool<E>>,
    handle: RoundHandle,
    /// What this turn has for the writer.
    steps: Vec<Step>,
    /// How many jobs are out.
    jobs: usize,
    tickets: u64,
    stopwatch: Stopwatch,
}

impl<E: Runtime> Driver<E> {
    async fn run(
        mut self,
        mut events: mpsc::Receiver<Event>,
        mut submissions: mpsc::UnboundedReceiver<Submission>,
        turns: mpsc::Sender<Vec<Step>>,
    ) -> anyhow::Result<()> {
        let period = Duration::from_millis(self.worker.tuning.tick_ms);
        let mut tick = Box::pin(self.context.sleep(Duration::ZERO));
        loop {
            let ticked = tokio::select! {
                biased;
                () = &mut tick => true,
                Some(event) = events.recv() => { self.handle(event); false }
                Some(submission) = submissions.recv(), if !self.is_crowded() => { self.submit(submission); false }
            };
            std::iter::from_fn(|| events.try_recv().ok())
                .take(TURN_EVENTS)
                .for_each(|event| self.handle(event));
            let mut reports = 0;
            while reports < TURN_REPORTS
                && !self.is_crowded()
                && let Ok(submission) = submissions.try_recv()
            {
                reports += submission.upload.reports.len();
                self.submit(submission);
            }
            if ticked {
                tick.set(self.context.sleep(period));
                if self.is_crowded() && !submissions.is_empty() {
                    self.handle(Event::Queue);
                }
                self.handle(Event::Tick);
            }
            self.collect_actions();
            self.start_jobs();
            self.report_progress();
            if !self.steps.is_empty() {
                // If the writer has gone, its own error is the one to report.
                let _ = turns.send(std::mem::take(&mut self.steps)).await;
            }
        }
    }

    /// When signatures or the disk fall behind, uploads are left in the network, which slows their senders.
    fn is_crowded(&self) -> bool {
        self.round.is_crowded() || self.spool.staged() >= CHUNKS_UNWRITTEN_MAX
    }

    fn handle(&mut self, event: Event) {
        self.jobs -= usize::from(matches!(event, Event::Done(_)));
        self.round.handle(self.worker.now(), event);
    }

    fn submit(&mut self, Submission { source, upload, answers, .. }: Submission) {
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        self.steps.push(Step::Expect { ticket, answers, reports: upload.reports.len() });
        self.handle(Event::Upload(ticket, source, upload));
    }

    fn collect_actions(&mut self) {
        while let Some(action) = self.round.poll_action() {
            if let Action::Spool(id, chunk) = &action {
                self.spool.stage(*id, chunk.clone());
            }
            self.steps.push(Step::Act(action));
        }
    }

    /// Keeps a few more jobs out than there are cores, so that none idles while its next job is being read.
    fn start_jobs(&mut self) {
        while self.jobs < self.worker.cores.count() * 3 / 2 + 1
            && let Some(job) = self.round.poll_job(self.worker.now())
        {
            self.jobs += 1;
            let (worker, spool, events) =
                (self.worker.clone(), self.spool.clone(), self.handle.events.clone());
            self.context.child("job").spawn(async move |_| {
                let chunks = spool.read(job.chunks()).await;
                let done = worker.cores.run(job.is_urgent(), move || job.run(&chunks)).await;
                let _ = events.send(Event::Done(done)).await;
            });
        }
    }

    fn report_progress(&mut self) {
        let progress = self.round.progress();
        let (phase, counters) = (progress.phase, progress.counters);
        let before = self.handle.progress.lock().replace(progress);
        let metrics = self.worker.metrics();
        metrics.note_counters(&before.as_ref().map(|before| before.counters).unwrap_or_default(), &counters);
        if before.is_none_or(|before| before.phase != phase) {
            let cutoff = self.worker.cutoff(self.interval);
            let after_cutoff_ms = self.worker.now() as i64 - cutoff as i64;
            self.stopwatch.enter(phase, after_cutoff_ms, metrics);
            tracing::info!(
                interval = self.interval,
                ?phase,
                after_cutoff_ms,
                certified = counters.certified,
                "round"
            );
            if phase == gridsum_aggregator::Phase::Done {
                tracing::info!(interval = self.interval, ?counters, "round");
            }
        }
    }
}
