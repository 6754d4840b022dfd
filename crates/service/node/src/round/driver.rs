//! The task that owns one round: it feeds it events, and hands its jobs to the cores.

use super::RoundHandle;
use super::cell::{CellWriter, Ground, Starts};
use super::gate::Gate;
use super::jobs::Jobs;
use super::scheduler::{Demand, Effort, Turn};
use super::writer::{ActionWriter, WriterStep};
use crate::Runtime;
use crate::consensus::votes::Journalled;
use crate::consensus::{ConsensusEngine, votes};
use crate::ingress::{AdmissionQueue, AnswerSink, OpenRequest, Watermark};
use crate::membership::Membership;
use crate::peers::Envelope;
use crate::recovery::anchoring;
use crate::recovery::anchoring::Lapse;
use crate::recovery::sitting_out::ShortLog;
use crate::recovery::tail::TailKey;
use crate::storage::{RoundFolder, WalEntry, WriteAheadLog};
use crate::worker::metrics::Stopwatch;
use crate::worker::services::Services;
use commonware_runtime::Handle;
use futures::future::OptionFuture;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{
    Action, Counters, Event, Past, Phase, Progress, Record, Remembered, Round, Seat, Standing,
};
use gridsum_anchor::{Start, StoreId};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Interval, UnixMs};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot, watch};

/// How many events are handled in one *turn*, which is one pass of the driver's loop, before the round's actions and
/// jobs are collected.
const TURN_EVENTS: usize = 32;
/// How many turns' actions may wait for the writer. Beyond that the round waits too, and arrivals stay in their queue.
const TURNS_UNWRITTEN_MAX: usize = 4096;

/// How long after the totals a further worker waits for its slice's decision, before it looks for the list without one.
const DECISION_MS: u64 = 2_000;

/// A backlog of so many reports fills a job.
const BULK_REPORTS: usize = 512;
/// Rates are measured over so long.
const SAMPLE_MS: u64 = 1_000;
/// The ticks of a round whose turn is far off. Each sends a status, and peers take 2.5 s of silence to mean that it is gone.
const DORMANT_TICK_MS: u64 = 1_500;

/// Starts a round. Its task ends only if it cannot write, or must be sat out.
pub(crate) fn spawn<E: Runtime>(
    context: E,
    services: Arc<Services<E>>,
    (watermark, membership): (Watermark, Membership),
    seat: Arc<Seat>,
    interval: Interval,
    restarted: bool,
) -> (Arc<RoundHandle>, Handle<anyhow::Result<()>>) {
    let (events, incoming) = mpsc::channel(256);
    let admission = Arc::new(AdmissionQueue::new(seat.clone(), interval));
    let (engine, commands) = mpsc::channel(256);
    let progress = watch::Sender::default();
    let handle = Arc::new(RoundHandle {
        seat: seat.clone(),
        events,
        admission,
        engine,
        progress: progress.subscribe(),
    });
    let own = handle.clone();
    let task = context.dedicated().spawn(async move |mut context| {
        let past = past(&services, &seat.committee, interval);
        // What a worker wrote from a machine that peers have not cleared, it could forget unnoticed.
        let restarted = services.archive.begin(interval).await? || restarted || !past.is_cleared;
        let mut round = Round::new(seat.clone(), interval, restarted, services.tuning, &mut context);
        round.handle(services.now(), Event::Past(past));
        round.set_disowned(membership.disowned(interval).unwrap_or_default());
        if services.archive.is_from_format_2 {
            round.note_folder_of_format_2();
        }
        let (client, mut remembered) = (services.anchor.client.clone(), Remembered::default());
        let has_history = services.participation.floor() > 0;
        let lost = match services.anchor.lapse(interval) {
            Some(Lapse::Following(lost)) => Some(lost),
            _ => None,
        };
        let (mut entries_needed, mut entries) = (services.participation.entries_needed(interval), 0);
        let (votes_needed, mut lacks_votes) = (services.participation.votes_needed(interval), false);
        let mut journalled = Journalled::default();
        if let Some(lost) = &lost {
            // Any other vote on this disk never left, and the log may lack the batches that it was for.
            (journalled, entries_needed) = (lost.journal.clone(), 0);
            journalled.write(context.child("votes"), interval).await?;
        } else if restarted {
            match votes::read(context.child("votes"), interval).await? {
                Some(read) => (lacks_votes, journalled) = (!read.accounts_for(&votes_needed), read),
                None => {
                    anyhow::ensure!(entries_needed == 0, ShortLog);
                    RoundFolder::Votes.remove(&context, interval).await?;
                }
            }
        }
        journalled.add_to(&mut remembered);
        let began_ms = services.monotonic_ms();
        let report_log = services.archive.report_log(interval).await?;
        let mut jobs = Jobs::new(
            context.child("jobs"),
            services.clone(),
            (interval, report_log.clone()),
            seat.roster.meters().len(),
        );
        let demand = Demand {
            cutoff: own.admission.cutoff,
            interval_ms: seat.committee.schedule().interval_ms,
            is_late: services.now() > seat.committee.schedule().close(interval),
            is_published: services.archive.is_published(interval),
            meters: seat.roster.meters().len() as u64,
            ..Demand::default()
        };
        services.scheduler.note(services.now(), interval, demand, Default::default());
        let mut records = 0;
        let wal = WriteAheadLog::open(context.child("wal"), interval, |entry| {
            entries += 1;
            if client.is_some() {
                remembered.note_entry(entry.digest());
            }
            match entry {
                // The log is replayed on one thread. Meanwhile jobs on the other threads rebuild the running sums.
                WalEntry::Record(record) => {
                    records += 1;
                    // A round that has the decision never votes again.
                    if matches!(record, Record::Decided(_)) {
                        lacks_votes = false;
                        remembered.end_views_before(u64::MAX);
                    }
                    round.replay(record);
                    std::iter::from_fn(|| jobs.try_next()).for_each(|done| round.replay_done(done));
                    jobs.start(|| round.replay_job());
                }
                WalEntry::Chunk(chunk, extent) => report_log.locate(chunk, extent),
            }
        })
        .await?;
        anyhow::ensure!(entries >= entries_needed && !lacks_votes, ShortLog);
        services.outbox.hook.round_opened(&seat, interval, records);
        if restarted {
            tracing::info!(interval, took_ms = services.monotonic_ms().saturating_sub(began_ms), "replayed");
        }

        let (recovered, has_recovered) = oneshot::channel();
        let ground = match lost {
            Some(lost) => {
                round.handle(services.now(), Event::Recover(lost.heads.clone(), lost.batches.clone()));
                Ground::Followed(lost.stamp, has_recovered)
            }
            None if past.standing == Standing::Rejoined && entries_needed == 0 => Ground::Rejoined,
            None => Ground::Disk,
        };
        let gate = client.as_ref().map(|_| Gate::new(seat.me.operator, remembered));
        let (anchor_starts, anchor_store) = (Arc::default(), Arc::default());
        let cell = client.zip(gate.clone()).map(|(client, gate)| {
            let heads = seat.threshold().operators().zip(round.heads()).collect();
            gate.note_log(Vec::new(), heads, vec![round.take_tails()]);
            journalled.0.into_iter().for_each(|artifact| gate.note_artifact(artifact));
            let (key, starts) = (TailKey::new(&seat, interval), Arc::clone(&anchor_starts));
            let (services, store) = (services.clone(), Arc::clone(&anchor_store));
            let cell = CellWriter { services, client, interval, gate, key, starts, store, has_history };
            context.child("cell").spawn(move |context| cell.run(context, ground))
        });

        let (turns, unwritten) = mpsc::channel(TURNS_UNWRITTEN_MAX);
        let outlets = (own.engine.clone(), gate.clone());
        let writer = ActionWriter::new(
            (services.clone(), membership.clone()),
            seat.clone(),
            interval,
            report_log.clone(),
            outlets,
        );
        let writer = context.child("writer").spawn(move |_| writer.run((wal, entries), unwritten, recovered));
        let (outbox, events) = (services.outbox.clone(), own.events.clone());
        let records = (services.participation.clone(), gate);
        let engine = context.child("engine").spawn(async move |context| {
            ConsensusEngine::new(context, &seat, seat.scope(interval), outbox, records)
                .run(commands, events)
                .await
        });
        let driver = Driver {
            began_process_time: (!demand.is_late).then(|| services.scheduler.cores.process_time()),
            context,
            services,
            watermark,
            membership,
            interval,
            round,
            anchor_starts,
            anchor_store,
            is_vouched: false,
            admission: own.admission.clone(),
            progress,
            steps: Vec::new(),
            jobs,
            demand,
            sample: Default::default(),
            stopwatch: Stopwatch::default(),
            clock_offset_ms: 0,
            salvage_ms: None,
        };
        futures::try_join!(
            async { anyhow::Ok(writer.await??) },
            async { Ok(engine.await??) },
            async { OptionFuture::from(cell).await.transpose()?.transpose() },
            driver.run(incoming, turns),
        )
        .map(drop)
    });
    (handle, task)
}

/// What the record and the peers have said so far of the worker's past in an interval.
pub(crate) fn past<E: Runtime>(services: &Services<E>, committee: &Committee, interval: Interval) -> Past {
    // These are read first, since a worker that finds that it has moved is put in doubt before it can be cleared.
    let is_pending = anchoring::permit::is_pending(services) || services.participation.life().is_none();
    let clearance = services.lives.clearance(committee);
    let (standing, is_first_start) =
        (services.participation.standing(interval), services.participation.is_first_start());
    let past = Past { is_first_start, is_cold: services.participation.is_cold(interval), ..Past::default() };
    match services.outbox.hook.is_reckless() {
        // A liar that says it is cold brings a restored machine nearer to the count.
        true => Past { standing: Standing::Rejoined, is_cold: true, ..past },
        false => Past { standing, is_cleared: !is_pending && clearance.suffices_for(standing), ..past },
    }
}

struct Driver<E: Runtime> {
    context: E,
    services: Arc<Services<E>>,
    watermark: Watermark,
    membership: Membership,
    interval: Interval,
    round: Round,
    /// Set once the anchor has found the disk whole.
    anchor_starts: Arc<Starts>,
    anchor_store: Arc<OnceLock<StoreId>>,
    is_vouched: bool,
    admission: Arc<AdmissionQueue>,
    progress: watch::Sender<Option<Progress>>,
    /// What this turn has for the writer.
    steps: Vec<WriterStep>,
    jobs: Jobs<E>,
    /// What the scheduler was last told.
    demand: Demand,
    /// When the rates in that were last worked out, the counts by then, and relays' questions since.
    sample: (u64, Counters, usize),
    /// Until its load is noted, if the round has run since before its close.
    began_process_time: Option<Duration>,
    stopwatch: Stopwatch,
    /// How far the time of day was ahead of the monotonic clock when the round was last told. A change in it is a step
    /// of the clock.
    clock_offset_ms: i64,
    /// When the round is to be given the published totals, if it has no list by then.
    salvage_ms: Option<u64>,
}

impl<E: Runtime> Driver<E> {
    async fn run(
        mut self,
        mut events: mpsc::Receiver<Event>,
        turns: mpsc::Sender<Vec<WriterStep>>,
    ) -> anyhow::Result<()> {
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
                self.membership
                    .disowned(self.interval)
                    .into_iter()
                    .for_each(|it| self.round.set_disowned(it));
                let tick_ms =
                    if self.review_rank() == Turn::FarOff { DORMANT_TICK_MS } else { self.round.tick_ms() };
                tick.set(self.context.sleep(Duration::from_millis(tick_ms)));
                self.take_arrivals();
                self.review_links();
                self.handle(Event::Tick);
                self.review_past();
                self.review_totals().await;
            } else if self.admission.is_long() {
                self.take_arrivals();
            }
            self.collect_actions();
            let now = self.now();
            self.jobs.start(|| self.round.poll_job(now));
            std::iter::from_fn(|| self.round.poll_peer_job()).for_each(|job| self.jobs.start_for_peer(job));
            self.report_progress();
            if !self.steps.iter().all(|step| !ticked && step.can_wait()) {
                if self.services.anchor.client.is_some() {
                    self.steps.push(WriterStep::Tails(self.round.take_tails()));
                }
                // If the writer has gone, its own error is the one to report.
                let _ = turns.send(std::mem::take(&mut self.steps)).await;
            }
        }
    }

    fn handle(&mut self, event: Event) {
        let now = self.now();
        self.round.handle(now, event);
    }

    /// Reads the time of day, and tells the round of any step in it.
    fn now(&mut self) -> UnixMs {
        let reading = self.services.clock.read();
        let now = self.services.clock.time_of(reading);
        let offset_ms = now.wrapping_sub(reading.monotonic_ms).cast_signed();
        self.round.note_clock_step(offset_ms - self.clock_offset_ms);
        self.clock_offset_ms = offset_ms;
        now
    }

    /// Hands the round what has arrived, with the watermark. The watermark is read before the queue is emptied, so that
    /// everything from before it is included.
    fn take_arrivals(&mut self) {
        let until = self.watermark.read(|| self.services.now());
        let Services { archive, clock, participation, waiting, .. } = &*self.services;
        let has_come = || self.round.has_heard_many_meters() || archive.held().borrow().latest().is_some();
        // Reports that had to wait may be of any age. They pass from the sockets to there, and from there to the queue.
        let may_end =
            clock.may_end_admission(has_come) && !waiting.has_more_for(self.interval, &self.admission);
        let until = if may_end { until.min(clock.limit_ms(participation)) } else { 0 };
        let (requests, arrivals) = self.admission.take();
        for OpenRequest { request, reports, answers } in requests {
            // A gateway repeats its uploads for as long as the checks take, so to yield to those could last for ever.
            self.sample.2 += if matches!(answers, AnswerSink::Forward(..)) { reports } else { 0 };
            self.steps.push(WriterStep::Expect { request, answers, reports });
        }
        self.handle(Event::Arrived(arrivals, until));
    }

    fn collect_actions(&mut self) {
        while let Some(mut action) = self.round.poll_action() {
            if let Action::Send(_, Message::Status(status)) = &mut action {
                // A liar has not rejoined, and would rather be taken for a reliable witness.
                status.booted &= !self.services.outbox.hook.is_reckless();
            }
            self.services.outbox.hook.action(self.interval, &action);
            match action {
                Action::Store(id, chunk) => {
                    self.jobs.stage(id, &chunk);
                    self.steps.push(WriterStep::Staged(id));
                }
                // A transfer takes many round trips, and a slow disk must not lengthen each.
                Action::Send(to, message) if message.rests_on_no_record() => {
                    let committee = &self.admission.seat.committee;
                    let workers = to.iter().filter_map(|peer| committee.worker(peer.operator, peer.slice));
                    let envelope = Envelope::Round(self.interval, message);
                    self.services.outbox.send(workers.map(|worker| worker.link_key), &envelope);
                }
                action => self.steps.push(WriterStep::Act(action)),
            }
        }
    }

    /// Tells the scheduler what the round needs, and the round whom it may ask for much.
    fn review_rank(&mut self) -> Turn {
        let (services, threshold) = (&self.services, self.admission.seat.threshold());
        let (progress, suppliers, now_ms) =
            (self.round.progress(), self.round.bulk_suppliers(), services.monotonic_ms());
        let (counters @ Counters { admitted, fetched, certified, .. }, (then_ms, then, questions)) =
            (progress.counters, self.sample);
        if now_ms >= then_ms + SAMPLE_MS {
            self.sample = (now_ms, counters, 0);
            self.demand.is_receiving = questions.max((admitted - then.admitted) as usize) >= BULK_REPORTS;
            self.demand.is_certifying = certified >= then.certified + BULK_REPORTS as u64;
            self.demand.fetched_per_s = 1e3 * (fetched - then.fetched) as f64 / (now_ms - then_ms) as f64;
        }
        let checked = (admitted + fetched).saturating_sub(progress.backlog as u64);
        self.demand = Demand {
            is_nearly_done: progress.phase >= Phase::Counting && checked >= certified - certified / 10,
            is_published: services.archive.is_published(self.interval),
            admitted,
            certified,
            has_bulk: self.jobs.has_bulk() || progress.backlog >= BULK_REPORTS,
            suppliers,
            has_honest_supplier: suppliers.len() > threshold.faults(),
            ..self.demand
        };
        let peers = threshold.operators().collect();
        self.round.hold_back(services.scheduler.note(services.now(), self.interval, self.demand, peers));
        let turn = services.scheduler.turn(self.interval);
        self.admission.is_crowded.store(turn != Turn::Free, Relaxed);
        turn
    }

    fn review_links(&mut self) {
        let (seat, links) = (&self.admission.seat, &self.services.outbox.transport);
        let has_hung_up = |&operator: &_| {
            let worker = seat.committee.worker(operator, seat.me.slice);
            worker.is_some_and(|it| links.has_hung_up(&it.link_key))
        };
        self.handle(Event::HungUp(seat.threshold().operators().filter(has_hung_up).collect()));
    }

    fn review_past(&mut self) {
        let (services, interval) = (&self.services, self.interval);
        let vouches = |start: &Start| services.anchor.vouches(self.membership.opening(interval), *start);
        // Its word was about the disk as the round found it, and still holds if the anchor restarts later.
        self.is_vouched = !services.lives.has_rival()
            && (self.is_vouched
                || self.anchor_starts.lock().iter().flatten().any(vouches)
                    && anchoring::may_stand_in(services, &self.membership, interval));
        let past = past(services, &self.admission.seat.committee, interval);
        // Statuses can come before the first heartbeats. A round that took part without those could not end its admission.
        let has_heard_clocks = services.clock.limit_ms(&services.participation) > 0;
        let (is_cleared, is_vouched) = (past.is_cleared && has_heard_clocks, self.is_vouched);
        let takes_count = |store| anchoring::allows_count(services, &self.membership, interval, store);
        let may_count = has_heard_clocks
            && !services.archive.is_published(interval)
            && self.anchor_store.get().is_some_and(takes_count);
        self.handle(Event::Past(Past {
            is_cleared: is_cleared || is_vouched,
            is_vouched,
            may_count,
            ..past
        }));
    }

    /// Every signer has the first slice's list, so only the others can need this.
    async fn review_totals(&mut self) {
        let (archive, now) = (&self.services.archive, self.services.monotonic_ms());
        if self.admission.seat.me.slice > 0
            && archive.is_published(self.interval)
            && !archive.has_list(self.interval)
            && now >= *self.salvage_ms.get_or_insert(now + DECISION_MS)
        {
            let totals = archive.totals(self.interval).await;
            self.salvage_ms = Some(if totals.is_some() { u64::MAX } else { now + DECISION_MS });
            totals.into_iter().for_each(|totals| self.handle(Event::Published(totals)));
        }
    }

    fn report_progress(&mut self) {
        let progress = self.round.progress();
        self.round.take_certified().into_iter().for_each(|slot| self.admission.relayed.note_certified(slot));
        self.jobs.note_backlog(progress.backlog);
        self.admission.note_progress(
            &progress,
            self.services.monotonic_ms(),
            self.services.now(),
            self.services.scheduler.cores.count(),
        );
        let (phase, counters) = (progress.phase, progress.counters);
        let before = self.progress.send_replace(Some(progress));
        let metrics = self.services.metrics();
        metrics.note_counters(&before.as_ref().map(|before| before.counters).unwrap_or_default(), &counters);
        if before.is_none_or(|before| before.phase != phase) {
            let cutoff = self.admission.cutoff;
            let after_cutoff_ms = self.services.now() as i64 - cutoff as i64;
            self.stopwatch.enter(phase, after_cutoff_ms, metrics);
            if let Some(began) = self.began_process_time.take_if(|_| phase > Phase::Judging) {
                let scheduler = &self.services.scheduler;
                let effort = Effort {
                    reports: counters.admitted + counters.fetched,
                    verifying: self.jobs.verifying / scheduler.cores.count() as u32,
                    process: scheduler.cores.process_time().saturating_sub(began),
                    lag_ms: after_cutoff_ms.max(0) as u64,
                };
                scheduler.loads.lock().note(effort, self.admission.seat.committee.schedule());
            }
            tracing::info!(
                interval = self.interval,
                ?phase,
                after_cutoff_ms,
                certified = counters.certified,
                "round"
            );
            if phase == Phase::Done {
                tracing::info!(interval = self.interval, ?counters, "round");
            }
        }
    }
}
