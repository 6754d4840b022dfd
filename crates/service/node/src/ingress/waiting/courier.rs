//! The task that takes waiting reports to the disk, and to their round.

use super::spill::Spill;
use super::{
    QUEUE_MAX, Queue, TicketedArrival, WaitingInterval, WaitingReport, file_interval, file_name, has_pads,
    is_wanted, spill,
};
use crate::Runtime;
use crate::ingress::{AdmissionQueue, Incoming, Source, Submission, Watermark};
use crate::membership::Membership;
use crate::recovery::clock::MonotonicMs;
use crate::round::Rounds;
use crate::storage::{IntervalStore, StoreError, room};
use crate::worker::services::{Services, Views};
use gridsum_aggregator::{Arrival, Seat};
use gridsum_protocol::Interval;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::report::Report;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(20);
/// The most reports in one file, and the most that the rounds are given in one period. So the intervals that open
/// together after a stall are given their reports no faster than meters send them.
const FILE_REPORTS: usize = 8_192;
/// How long reports gather before a file that is not full is written, or one that failed is tried again.
const WRITE_MS: u64 = 250;
/// How many reports of a queue are checked in one period. Each may need its meter's pads derived.
const CHECKS: usize = 512;
/// How many files of spilled reports are read in one period, if they hold little but forgeries.
const REREAD_FILES: usize = 4;
/// None is read while this many of its interval's ticketed reports wait in memory, since a full queue would drop them.
const REREAD_AHEAD_MAX: usize = 4 * FILE_REPORTS;
/// For how many periods unchecked reports may hold up the end of admission. That is enough for a full queue, however
/// busy the machine is, so only a worker that has lost its seat gives up on any.
const CHECKING_PERIODS_MAX: usize = QUEUE_MAX[Queue::Unchecked as usize] / CHECKS + 1;
/// Unchecked reports go to the disk only while it has room for one more round, of at least this many meters.
const SPARE_ROUND_METERS: usize = 1 << 20;

pub(crate) struct Courier<E: Runtime> {
    services: Arc<Services<E>>,
    membership: Membership,
    rounds: Rounds,
    watermark: Watermark,
    files: IntervalStore<E>,
    spill: Spill<E>,
    doubtful: Spill<E>,
    next_write_ms: MonotonicMs,
    /// For each interval whose admission waits for unchecked reports, for how many periods it has.
    periods_held: BTreeMap<Interval, usize>,
    is_failing: bool,
}

impl<E: Runtime> Courier<E> {
    /// Finds what an earlier run has left waiting. No round may open before this returns.
    pub async fn open(context: E, views: &Views<E>, watermark: Watermark) -> Result<Self, StoreError> {
        let Views { services, membership, rounds, .. } = views.clone();
        let (spill, spilled) = Spill::open(context.child("unchecked"), "unchecked").await?;
        for interval in spilled {
            services.waiting.intervals.lock().entry(interval).or_default().has_spilled = true;
        }
        let (doubtful, spilled) = Spill::open(context.child("doubtful"), "doubtful").await?;
        for interval in spilled {
            services.waiting.intervals.lock().entry(interval).or_default().has_doubtful = true;
        }
        let files = IntervalStore::open(context, "waiting").await?;
        for name in files.scan().await? {
            let mut intervals = services.waiting.intervals.lock();
            intervals.entry(file_interval(name)).or_default().files = (name as u16).saturating_add(1);
        }
        let (next_write_ms, periods_held, is_failing) = Default::default();
        Ok(Self {
            services,
            membership,
            rounds,
            watermark,
            files,
            spill,
            doubtful,
            next_write_ms,
            periods_held,
            is_failing,
        })
    }

    pub async fn run(mut self, context: E) {
        loop {
            if self.services.waiting.intervals.lock().is_empty() {
                self.services.waiting.news.notified().await;
            }
            if let Err(error) = self.turn().await {
                self.services.metrics().disk_errors.inc();
                if !std::mem::replace(&mut self.is_failing, true) {
                    tracing::error!("reports that wait for their round: {error}");
                }
            }
            context.sleep(PERIOD).await;
        }
    }

    /// Does one period's work, for the oldest interval first. A failure on the disk holds up no other interval.
    async fn turn(&mut self) -> Result<(), StoreError> {
        // A long stall leaves hundreds of intervals that need nothing until they can have a round, or have totals.
        let horizon = self.membership.configuration().horizon();
        let published = self.services.archive.held().borrow().latest();
        let has_work = |(interval, waiting): &(&Interval, &WaitingInterval)| {
            **interval < horizon || Some(**interval) <= published || !waiting.is_on_disk()
        };
        let intervals =
            Vec::from_iter(self.services.waiting.intervals.lock().iter().filter(has_work).map(|(it, _)| *it));
        let may_write = self.services.monotonic_ms() >= self.next_write_ms;
        let (mut outcome, mut given, mut over) = (Ok(()), 0, None);
        let mut is_rereading = false;
        for interval in intervals {
            let round = self.rounds.get(interval).map(|round| round.admission.clone());
            if !is_wanted(&self.services, &self.membership, interval) {
                self.services.waiting.with(interval, |it| {
                    (it.queues, it.places, it.files, it.has_spilled, it.has_doubtful) = Default::default()
                });
                over = over.or(Some(interval));
                continue;
            }
            outcome = outcome.and(self.spill(interval, Queue::Unchecked, &self.spill).await);
            outcome = outcome.and(self.spill(interval, Queue::Doubtful, &self.doubtful).await);
            // Only one file of each kind is held in memory, so one interval's are read at a time.
            let spilled = [
                (Queue::Unchecked, self.spill.has(interval)),
                (Queue::Doubtful, self.doubtful.has(interval)),
            ];
            for (queue, has_files) in spilled {
                if !is_rereading && has_files && self.seat_for(queue, interval).is_some() {
                    is_rereading = true;
                    outcome = outcome.and(self.reread(interval, queue, round.is_some()).await);
                }
            }
            self.check(interval, round.is_some());
            if round.is_none() {
                outcome = outcome.and(self.write(interval, may_write).await);
            }
            if let Some(admission) = round {
                outcome = outcome.and(self.give_some(interval, &admission, &mut given).await);
            }
        }
        match over.filter(|_| given == 0) {
            Some(interval) => outcome.and(self.remove(interval).await),
            None => outcome,
        }
    }

    /// The seat by which a queue's reports can be sorted, if there is one yet.
    fn seat_for(&self, queue: Queue, interval: Interval) -> Option<Arc<Seat>> {
        match queue {
            Queue::Doubtful => self.membership.seat(interval),
            _ => self.membership.likely_seat(interval),
        }
    }

    /// Moves a queue's reports to the disk once their meters cannot send them again, if there is still no seat to check
    /// them with. Unchecked ones also go for as long as a whole file of them waits in memory.
    async fn spill(&self, interval: Interval, queue: Queue, to: &Spill<E>) -> Result<(), StoreError> {
        let least = match self.seat_for(queue, interval).is_none() && self.is_past_cutoff(interval) {
            true => 1,
            false if queue == Queue::Unchecked => spill::FILE_REPORTS,
            false => return Ok(()),
        };
        for _ in 0..QUEUE_MAX[queue as usize] / spill::FILE_REPORTS {
            let count = self.services.waiting.with(interval, |it| it.queue(queue).len());
            if count < least || to.is_full() || !self.has_room_for(interval, true) {
                break;
            }
            let reports = self.oldest(interval, queue, spill::FILE_REPORTS);
            if to.put(interval, &reports).await? {
                self.note_spills(interval);
                self.forget(interval, queue, reports.len());
            }
        }
        Ok(())
    }

    fn note_spills(&self, interval: Interval) {
        let spills = (self.spill.has(interval), self.doubtful.has(interval));
        self.services.waiting.with(interval, |it| (it.has_spilled, it.has_doubtful) = spills);
    }

    /// Checks reports that were spilled, unless those in memory need the time. It stops when it has derived a period's
    /// pads, or found as many good reports as a round is given in a period.
    async fn reread(&mut self, interval: Interval, queue: Queue, has_round: bool) -> Result<(), StoreError> {
        let (services, membership) = (&*self.services, &self.membership);
        if services.waiting.with(interval, |it| it.queue(Queue::Ticketed).len() >= REREAD_AHEAD_MAX) {
            // A round is sure to take them once it has been given its files, so that is no reason to give up.
            self.periods_held.retain(|_, _| !has_round);
            return Ok(());
        }
        let is_behind = services.waiting.with(interval, |it| it.queue(Queue::Unchecked).len() > CHECKS);
        let Some(seat) = membership.likely_seat(interval).filter(|_| !is_behind) else { return Ok(()) };
        let (mut derived, mut kept) = (0, 0);
        let mut check = |waiting: WaitingReport| {
            if let Some((report, ticketed)) = waiting.decode() {
                derived += usize::from(ticketed.check(&seat, &report) == Err(Notice::Busy));
                let is_kept = has_pads(&seat, &report)
                    && services.waiting.keep((services, membership), &report, ticketed);
                kept += usize::from(is_kept);
            }
            derived < CHECKS && kept < FILE_REPORTS
        };
        let spill = if queue == Queue::Doubtful { &mut self.doubtful } else { &mut self.spill };
        for _ in 0..REREAD_FILES {
            if !spill.take(interval, &mut check).await? {
                break;
            }
        }
        self.note_spills(interval);
        // Nothing new comes after the cutoff, so this holds admission up only until the files have been read.
        self.periods_held.clear();
        Ok(())
    }

    /// Checks those of an interval's reports that could not be checked before, and now can.
    fn check(&mut self, interval: Interval, has_round: bool) {
        let (services, membership) = (&*self.services, &self.membership);
        let is_past_cutoff = self.is_past_cutoff(interval);
        for queue in [Queue::Unchecked, Queue::Doubtful] {
            let Some(seat) = self.seat_for(queue, interval) else { continue };
            let reports = self.oldest(interval, queue, CHECKS);
            let count = reports.len();
            for (report, ticketed) in reports.into_iter().filter_map(WaitingReport::decode) {
                if has_pads(&seat, &report) {
                    services.waiting.keep((services, membership), &report, ticketed);
                }
            }
            self.forget(interval, queue, count);
        }
        services.waiting.with(interval, |waiting| {
            let [_, unchecked, doubtful] = &mut waiting.queues;
            // Doubtful reports may stay for a whole stall, and anyone can send one.
            if is_past_cutoff && unchecked.is_empty() && !waiting.has_spilled {
                waiting.places = Default::default();
            }
            let left =
                unchecked.len() + doubtful.len() + usize::from(waiting.has_spilled || waiting.has_doubtful);
            let periods = self.periods_held.entry(interval).or_default();
            *periods = if is_past_cutoff && has_round && left > 0 { *periods + 1 } else { 0 };
            if *periods > CHECKING_PERIODS_MAX {
                tracing::warn!(interval, left, "giving up on reports whose tickets cannot be checked");
                (*unchecked, *doubtful, waiting.has_spilled, waiting.has_doubtful) = Default::default();
            }
        });
    }

    /// Gives a round as much as this period has room for. Meters decide how many files their reports take, so one period
    /// may take many.
    async fn give_some(
        &self,
        interval: Interval,
        admission: &AdmissionQueue,
        given: &mut usize,
    ) -> Result<(), StoreError> {
        while *given < FILE_REPORTS {
            let files_given = admission.files_given.load(Relaxed);
            *given += self.give(interval, admission).await?;
            if admission.files_given.load(Relaxed) == files_given {
                break;
            }
        }
        Ok(())
    }

    /// Gives a round its next file, or else what is in memory. Returns how many reports that was.
    ///
    /// The files stay until the interval is published, so that a round which is opened again is given them again.
    async fn give(&self, interval: Interval, admission: &AdmissionQueue) -> Result<usize, StoreError> {
        let files = self.services.waiting.with(interval, |it| it.files);
        let files_given = Some(&admission.files_given).filter(|given| given.load(Relaxed) < files);
        let reports = match files_given {
            Some(number) => {
                self.files.get(file_name(interval, number.load(Relaxed))).await?.unwrap_or_default()
            }
            None => self.oldest(interval, Queue::Ticketed, FILE_REPORTS),
        };
        let count = reports.len();
        let reports = Vec::from_iter(reports.into_iter().filter_map(WaitingReport::decode));
        let arrivals =
            reports.iter().filter_map(|(report, ticketed)| arrival(admission, interval, report, ticketed));
        let arrivals = Vec::from_iter(arrivals);
        if let refused @ 1.. = count - arrivals.len() {
            tracing::info!(
                interval,
                refused,
                "reports that waited do not fit the terms that have come to hold"
            );
        }
        admission.submit(Submission::unanswered(arrivals));
        if let Some(files_given) = files_given {
            files_given.fetch_add(1, Relaxed);
        } else {
            // If that round fails before it has stored them, these meters may wait again.
            self.services.waiting.with(interval, |waiting| {
                for (report, _) in &reports {
                    waiting.places.free_all_of(report.header().meter);
                }
            });
            self.forget(interval, Queue::Ticketed, count);
        }
        Ok(count)
    }

    /// Moves ticketed reports to a new file. While the disk has no room or fails, they stay in memory.
    async fn write(&mut self, interval: Interval, is_due: bool) -> Result<(), StoreError> {
        let (number, count) =
            self.services.waiting.with(interval, |it| (it.files, it.queue(Queue::Ticketed).len()));
        let is_full = count >= FILE_REPORTS && !self.is_failing;
        if count == 0 || !(is_due || is_full) || number == u16::MAX {
            return Ok(());
        }
        self.next_write_ms = self.services.monotonic_ms() + WRITE_MS;
        if !self.has_room_for(interval, false) {
            return Ok(());
        }
        let reports = self.oldest(interval, Queue::Ticketed, FILE_REPORTS);
        if let Err(error) = self.files.put(file_name(interval, number), &reports).await {
            let _ = self.files.remove(file_name(interval, number)).await;
            return Err(error);
        }
        self.is_failing = false;
        self.services.waiting.with(interval, |waiting| waiting.files = number + 1);
        self.forget(interval, Queue::Ticketed, reports.len());
        Ok(())
    }

    /// Whether a whole round of this interval would fit beside those that must finish before anything is pruned, and if
    /// `to_spare`, another.
    fn has_room_for(&self, interval: Interval, to_spare: bool) -> bool {
        let mut rounds = self.rounds.intervals();
        rounds.extend([self.membership.configuration().settled, interval]);
        rounds.retain(|interval| !self.services.archive.is_published(*interval));
        rounds.sort_unstable();
        rounds.dedup();
        let meters =
            |interval| self.membership.likely_seat(interval).map_or(0, |it| it.roster.meters().len());
        let spare = to_spare.then(|| (Interval::MAX, meters(interval).max(SPARE_ROUND_METERS)));
        let rounds = rounds.into_iter().map(|it| (it, meters(it))).chain(spare);
        room::suffices(&*self.services.disk, &Vec::from_iter(rounds))
    }

    /// Removes one file of an interval that needs no round any more, or else the interval itself.
    async fn remove(&mut self, interval: Interval) -> Result<(), StoreError> {
        let names = file_name(interval, 0)..=file_name(interval, u16::MAX);
        if let Some(name) = self.files.index(|files| files.range(names.clone()).next().copied()) {
            return self.files.remove(name).await;
        }
        // A damaged file is not in the index, and still holds reports.
        for name in self.files.scan().await?.range(names) {
            self.files.remove(*name).await?;
        }
        self.spill.clear(interval).await?;
        self.doubtful.clear(interval).await?;
        self.services.waiting.intervals.lock().remove(&interval);
        self.periods_held.remove(&interval);
        Ok(())
    }

    fn is_past_cutoff(&self, interval: Interval) -> bool {
        self.watermark.read(|| self.services.now()) > self.membership.latest_cutoff(interval)
    }

    /// Copies the oldest reports of a queue. They stay in it, and so hold admission open, until they are forgotten.
    fn oldest(&self, interval: Interval, queue: Queue, count: usize) -> Vec<WaitingReport> {
        self.services.waiting.with(interval, |it| it.queue(queue).iter().take(count).cloned().collect())
    }

    fn forget(&self, interval: Interval, queue: Queue, count: usize) {
        self.services.waiting.with(interval, |waiting| {
            let queue = &mut waiting.queues[queue as usize];
            queue.drain(..count.min(queue.len()));
            if queue.is_empty() {
                queue.shrink_to_fit();
            }
        });
    }
}

/// Checks a report under the terms of its round, which may not be those under which it was kept.
fn arrival(
    admission: &AdmissionQueue,
    interval: Interval,
    report: &Report,
    ticketed: &TicketedArrival,
) -> Option<Arrival> {
    let incoming =
        has_pads(&admission.seat, report).then(|| Incoming::report(interval, report, *ticketed))?;
    admission.admit(admission.check_kept(incoming).ok()?, Source::Waiting, None)
}
