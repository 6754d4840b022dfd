//! The task that owns one round: it feeds it events, and hands its jobs to the cores.

use super::Worker;
use super::ingress::{Admission, Submission};
use super::jobs::Jobs;
use super::writer::{Step, Writer};
use crate::Runtime;
use crate::engine::{Command, Engine};
use crate::metrics::Stopwatch;
use crate::store::{Ledger, Line, Spool, votes};
use commonware_runtime::Handle;
use gridsum_aggregator::{Action, Event, Progress, Round, Seat};
use gridsum_protocol::Interval;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How many events are taken in before the round's actions and jobs are seen to.
const TURN_EVENTS: usize = 32;
/// Turns that may wait for the disk. When they are used up the round waits too, and arrivals stay in their queue.
const TURNS_UNWRITTEN_MAX: usize = 4096;

/// The ways in to an open round.
#[derive(Clone)]
pub(super) struct RoundHandle {
    pub seat: Arc<Seat>,
    pub events: mpsc::Sender<Event>,
    pub admission: Arc<Admission>,
    pub engine: mpsc::Sender<Command>,
    pub progress: Arc<Mutex<Option<Progress>>>,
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
    let admission = Arc::new(Admission::new(seat.clone(), interval));
    let (engine, commands) = mpsc::channel(256);
    let handle = RoundHandle { seat: seat.clone(), events, admission, engine, progress: Arc::default() };
    let own = handle.clone();
    let task = context.dedicated().spawn(async move |mut context| {
        let restarted = worker.archive.begin(interval).await? || restarted;
        let mut round = Round::new(seat.clone(), interval, restarted, worker.tuning, &mut context);
        if restarted {
            votes::check(context.child("votes"), interval).await?;
        }
        let began_ms = worker.now();
        let spool = worker.archive.spool(interval).await?;
        let mut jobs = Jobs::new(context.child("jobs"), worker.cores.clone(), spool.clone());
        let ledger = Ledger::open(context.child("ledger"), interval, |line| match line {
            // Replaying takes one thread, so meanwhile the others rebuild the sums.
            Line::Record(record) => {
                round.replay(record);
                std::iter::from_fn(|| jobs.try_next()).for_each(|done| round.replay_done(done));
                jobs.start(|| round.replay_job());
            }
            Line::Chunk(chunk, extent) => spool.locate(chunk, extent),
        })
        .await?;
        if restarted {
            tracing::info!(interval, took_ms = worker.now().saturating_sub(began_ms), "replayed");
        }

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
            jobs,
            stopwatch: Stopwatch::default(),
        };
        futures::try_join!(
            async { anyhow::Ok(writer.await??) },
            async { Ok(engine.await??) },
            driver.run(incoming, turns),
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
    jobs: Jobs<E>,
    stopwatch: Stopwatch,
}

impl<E: Runtime> Driver<E> {
    async fn run(
        mut self,
        mut events: mpsc::Receiver<Event>,
        turns: mpsc::Sender<Vec<Step>>,
    ) -> anyhow::Result<()> {
        let period = Duration::from_millis(self.worker.tuning.tick_ms);
        let mut tick = Box::pin(self.context.sleep(Duration::ZERO));
        loop {
            let ticked = tokio::select! {
                biased;
                () = &mut tick => true,
                Some(done) = self.jobs.next() => { self.handle(Event::Done(done)); false }
                Some(event) = events.recv() => { self.handle(event); false }
            };
            while let Some(done) = self.jobs.try_next() {
                self.handle(Event::Done(done));
            }
            std::iter::from_fn(|| events.try_recv().ok())
                .take(TURN_EVENTS)
                .for_each(|event| self.handle(event));
            if ticked {
                tick.set(self.context.sleep(period));
                self.take_arrivals();
                self.handle(Event::Tick);
            }
            self.collect_actions();
            self.jobs.start(|| self.round.poll_job(self.worker.now()));
            self.report_progress();
            if !self.steps.is_empty() {
                // If the writer has gone, its own error is the one to report.
                let _ = turns.send(std::mem::take(&mut self.steps)).await;
            }
        }
    }

    fn handle(&mut self, event: Event) {
        self.round.handle(self.worker.now(), event);
    }

    /// The watermark is read first, so all that it covers is in the queue.
    fn take_arrivals(&mut self) {
        let until = self.worker.watermark.read(|| self.worker.now());
        let mut all = Vec::new();
        for Submission { request, arrivals, answers } in self.handle.admission.take() {
            self.steps.push(Step::Expect { request, answers, reports: arrivals.len() });
            all.extend(arrivals);
        }
        self.handle(Event::Arrived(all, until));
    }

    fn collect_actions(&mut self) {
        while let Some(action) = self.round.poll_action() {
            if let Action::Spool(id, chunk) = &action {
                self.spool.stage(*id, chunk.clone());
            }
            self.steps.push(Step::Act(action));
        }
    }

    fn report_progress(&mut self) {
        let progress = self.round.progress();
        self.handle.admission.note_progress(&progress, self.worker.now(), self.worker.cores.count());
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
