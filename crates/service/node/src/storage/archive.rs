//! What outlives a round: totals, lists, reports and evidence.
//!
//! All of it proves itself, so it is held in memory as soon as it is known and written afterwards.

use super::evidence::{EVIDENCE_PER_INTERVAL_MAX, EvidenceStore};
use super::interval_store::IntervalStore;
use super::late::LateIntervals;
use super::reports::Reports;
use super::totals::{TotalsHead, TotalsStore};
use super::{Held, Lists, ReportLog, RoundFolder, StoreError, files};
use crate::peers::TotalsPiece;
use crate::{Retention, Runtime};
use commonware_runtime::{Blob, WriteOptions};
use gridsum_aggregator::{ChunkId, Counted};
use gridsum_protocol::Interval;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::list::List;
use gridsum_protocol::report::Stub;
use gridsum_protocol::totals::{Publication, SignedSummary};
use gridsum_public::RecentTotals;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeBounds};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::watch;

const PROBE_FOLDER: &str = "probe";
/// The size of the test write in [`Archive::takes_writes`]. It is more than the few blocks that a full disk may still
/// have free.
const PROBE_BYTES: usize = 256 << 10;
/// How many intervals' totals are looked at in one call of [`Archive::thin_out`].
const THINNED_PER_PASS: usize = 64;

/// One worker's record of past intervals.
pub struct Archive<E: Runtime> {
    context: E,
    totals: TotalsStore<E>,
    lists: Lists<E>,
    reports: Reports<E>,
    evidence: EvidenceStore<E>,
    late: LateIntervals<E>,
    /// An empty file for each interval that has folders of its own, since folders cannot be listed. Only the names
    /// are ever read.
    rounds: IntervalStore<E>,
    /// The intervals whose rounds have begun, in this run or an earlier one, and have not been retired.
    live: Mutex<BTreeSet<Interval>>,
    pub(crate) is_from_format_2: bool,
    held: watch::Sender<Held>,
    recent_totals: Mutex<RecentTotals>,
    unsaved: Mutex<Unsaved>,
    /// Every interval before this one is published, though its totals may have yet to be fetched.
    settled: AtomicU64,
    /// Later intervals go on without those before this one that are stuck.
    foreseen: AtomicU64,
    /// The reports of intervals before this one go early, to make room.
    shed_below: AtomicU64,
    /// The intervals whose stubs are in the public folder.
    released: Mutex<BTreeSet<Interval>>,
    /// Those of `rounds` whose folders have been removed.
    removed: Mutex<BTreeSet<Interval>>,
    /// The intervals whose evidence has been written since the publisher last asked.
    evidence_changes: Mutex<BTreeSet<Interval>>,
    /// The same for totals.
    totals_changes: Mutex<BTreeSet<Interval>>,
    /// The intervals that [`Self::thin_out`] has dealt with since the start.
    thinned: Mutex<Held>,
}

/// What [`Archive::save`] has yet to write.
#[derive(Default)]
struct Unsaved {
    totals: BTreeMap<Interval, Arc<Publication>>,
    evidence: BTreeMap<Interval, Vec<Evidence>>,
}

impl<E: Runtime> Archive<E> {
    pub(crate) async fn open(context: E) -> Result<Self, StoreError> {
        let totals = TotalsStore::open(context.child("totals")).await?;
        let evidence = EvidenceStore::open(context.child("evidence")).await?;
        let interrupted = evidence.interrupted().into_iter().map(|interval| (interval, Vec::new())).collect();
        let mut held = Held::default();
        for interval in totals.files.index(Clone::clone) {
            held.insert(interval);
        }
        let archive = Self {
            totals,
            lists: Lists::open(context.child("lists")).await?,
            reports: Reports::open(context.child("reports")).await?,
            evidence,
            late: LateIntervals::open(context.child("late")).await?,
            rounds: IntervalStore::open_unchecked(context.child("rounds"), "rounds").await?,
            live: Mutex::default(),
            is_from_format_2: !files::scan(&context, super::FROM_FORMAT_2).await?.is_empty(),
            held: watch::Sender::new(held),
            recent_totals: Mutex::default(),
            unsaved: Mutex::new(Unsaved { evidence: interrupted, ..Unsaved::default() }),
            settled: AtomicU64::new(0),
            foreseen: AtomicU64::new(0),
            shed_below: AtomicU64::new(0),
            released: Mutex::default(),
            removed: Mutex::default(),
            evidence_changes: Mutex::default(),
            totals_changes: Mutex::default(),
            thinned: Mutex::default(),
            context,
        };
        // A crash may have torn these files, so they are read now. If a torn one were taken to be whole, the
        // write-ahead log from which it can be made again would be removed.
        for interval in archive.unfinished().await? {
            archive.live.lock().insert(interval);
            archive.read_totals(interval).await?;
            archive.lists.check(interval).await?;
        }
        Ok(archive)
    }

    /// Which intervals are published, now and as that changes.
    pub fn held(&self) -> watch::Receiver<Held> {
        self.held.subscribe()
    }

    /// Whether it has no totals, and no trace of a round.
    pub(crate) fn is_empty(&self) -> bool {
        self.held.borrow().latest().is_none() && self.rounds.index(|rounds| rounds.is_empty())
    }

    /// Whether an interval's totals are at hand.
    pub fn is_published(&self, interval: Interval) -> bool {
        self.held.borrow().contains(interval)
    }

    /// An interval's totals, for a caller that will ask again if they are not to be had now.
    pub async fn totals(&self, interval: Interval) -> Option<Arc<Publication>> {
        self.read_totals(interval).await.inspect_err(|error| tracing::warn!(interval, "{error}")).ok()?
    }

    /// An interval's totals, unless this worker keeps only their summary. If the read fails, they are still held.
    pub async fn read_totals(&self, interval: Interval) -> Result<Option<Arc<Publication>>, StoreError> {
        if let Some(totals) = self.totals_in_memory(interval) {
            return Ok(Some(totals));
        }
        let is_whole = |it: &Publication| !it.statements.is_empty() || it.signed.summary.statements == 0;
        Ok(self.or_lost(interval, self.totals.get(interval).await?).filter(is_whole).map(Arc::new))
    }

    /// An interval's signed summary, which every worker keeps for good. The statements are not read.
    pub async fn summary(&self, interval: Interval) -> Option<SignedSummary> {
        if let Some(totals) = self.totals_in_memory(interval) {
            return Some(totals.signed.clone());
        }
        let head = self.saved_head(interval).await.inspect_err(|error| tracing::warn!(interval, "{error}"));
        Some(head.ok()??.signed)
    }

    /// A piece of an interval's totals, for a peer. The file is preferred, since it has the other pieces' roots ready.
    pub(crate) async fn totals_piece(&self, interval: Interval, index: u32) -> Option<TotalsPiece> {
        let saved =
            self.totals.piece(interval, index).await.inspect_err(|error| tracing::warn!(interval, "{error}"));
        let saved = saved.ok().and_then(|piece| self.or_lost(interval, piece));
        saved.or_else(|| Some(TotalsPiece::of(&*self.totals_in_memory(interval)?, index)))
    }

    /// What an interval's file of totals says of itself, if it has been written.
    pub(crate) async fn saved_head(&self, interval: Interval) -> Result<Option<TotalsHead>, StoreError> {
        // New totals must not wait behind a write to learn that they have no file.
        let head = if self.totals.files.has(interval) { self.totals.head(interval).await? } else { None };
        Ok(self.or_lost(interval, head))
    }

    /// Looks for damage throughout an interval's file of totals.
    pub(crate) async fn check_totals(&self, interval: Interval) -> Result<(), StoreError> {
        self.or_lost(interval, self.totals.get(interval).await?);
        Ok(())
    }

    pub(crate) fn take_totals_changes(&self) -> BTreeSet<Interval> {
        std::mem::take(&mut self.totals_changes.lock())
    }

    fn totals_in_memory(&self, interval: Interval) -> Option<Arc<Publication>> {
        let unsaved = self.unsaved.lock().totals.get(&interval).cloned();
        unsaved.or_else(|| self.recent_totals.lock().get(interval))
    }

    /// Passes on what was read from a file of totals. If the disk has lost that file, the totals are written again from
    /// memory, or else fetched again.
    fn or_lost<T>(&self, interval: Interval, read: Option<T>) -> Option<T> {
        let is_unsaved = || self.unsaved.lock().totals.contains_key(&interval);
        if read.is_none() && self.is_published(interval) && !is_unsaved() && !self.totals.files.has(interval)
        {
            match self.totals_in_memory(interval) {
                Some(totals) => drop(self.unsaved.lock().totals.insert(interval, totals)),
                None => self.held.send_modify(|held| held.remove(interval)),
            }
        }
        read
    }

    /// Whether this worker has its part of an interval's list.
    pub fn has_list(&self, interval: Interval) -> bool {
        self.lists.has(interval)
    }

    /// This worker's part of each list.
    pub fn lists(&self) -> &Lists<E> {
        &self.lists
    }

    /// Whether this worker has the reports on its part of an interval's list.
    pub fn has_reports(&self, interval: Interval) -> bool {
        self.reports.has(interval)
    }

    /// The stubs in some of the chunks that hold listed reports: 1 to 32 in each, and none past the last.
    /// `None` if the disk has lost some.
    pub async fn stubs(
        &self,
        interval: Interval,
        chunks: Range<usize>,
    ) -> Result<Option<Vec<Stub>>, StoreError> {
        self.reports.stubs(interval, chunks).await
    }

    pub(crate) fn intervals_with_reports(&self) -> Vec<Interval> {
        self.reports.intervals()
    }

    /// Gives up on making an interval's stubs, because its report log is damaged.
    pub(crate) fn forget_reports(&self, interval: Interval) {
        self.reports.forget(interval);
    }

    /// Says which intervals have their stubs on disk. Their report logs go as soon as their rounds are retired.
    pub(crate) fn release_reports(&self, intervals: BTreeSet<Interval>) {
        *self.released.lock() = intervals;
    }

    pub(crate) fn take_evidence_changes(&self) -> BTreeSet<Interval> {
        std::mem::take(&mut self.evidence_changes.lock())
    }

    /// Those of these intervals about which there is evidence.
    pub fn intervals_with_evidence(&self, intervals: impl RangeBounds<Interval>) -> Vec<Interval> {
        self.evidence.intervals(intervals)
    }

    /// The evidence about an interval.
    pub async fn evidence(&self, interval: Interval) -> Vec<Evidence> {
        let read = self.evidence.get(interval).await.inspect_err(|error| tracing::warn!(interval, "{error}"));
        read.unwrap_or_default()
    }

    /// Takes totals that have been verified.
    pub(crate) fn add_totals(&self, totals: Publication) {
        let (interval, totals) = (totals.interval(), Arc::new(totals));
        if self.is_published(interval) {
            return;
        }
        self.unsaved.lock().totals.insert(interval, totals.clone());
        self.recent_totals.lock().insert(totals);
        self.held.send_if_modified(|held| held.insert(interval));
    }

    /// Writes verified totals of the past. They take no room in memory, and new totals never queue behind them.
    pub(crate) async fn save_past_totals(&self, batch: &[Publication]) -> Result<(), StoreError> {
        for totals in batch.iter().filter(|totals| !self.is_published(totals.interval())) {
            self.totals.put(totals).await?;
            self.totals_changes.lock().insert(totals.interval());
        }
        self.held.send_modify(|held| batch.iter().for_each(|totals| _ = held.insert(totals.interval())));
        Ok(())
    }

    /// Takes a list that came from a peer and matches the totals.
    pub(crate) fn add_list(&self, interval: Interval, list: Arc<List>) {
        self.lists.add(interval, list);
    }

    /// Takes a list that this worker counted itself, and so has the reports for.
    pub(crate) fn add_counted(&self, interval: Interval, counted: Counted, report_log: &Arc<ReportLog<E>>) {
        // An empty list has nothing to audit, and a long stall makes any number of them.
        if counted.list.districts().iter().any(|(_, entries)| !entries.is_empty()) {
            self.late.note_counted(interval);
        }
        let locate = |listed: Vec<u32>| {
            let chunks = listed.into_iter().zip(0..).filter(|(members, _): &(u32, ChunkId)| *members != 0);
            chunks.map(|(members, chunk)| Some((report_log.extent(chunk)?, members))).collect()
        };
        if let Some(listed) = counted.listed.and_then(locate) {
            self.reports.add(interval, listed, report_log.clone());
        }
        self.add_list(interval, counted.list);
    }

    pub(crate) fn add_evidence(&self, evidence: Evidence) {
        let mut unsaved = self.unsaved.lock();
        let kept = unsaved.evidence.entry(evidence.interval()).or_default();
        if kept.len() < EVIDENCE_PER_INTERVAL_MAX {
            kept.push(evidence);
        }
    }

    /// Starts the retention of what has been counted and published. `due` is the newest interval past its cutoff.
    pub(crate) async fn date(&self, due: Interval) -> Result<(), StoreError> {
        self.late.date(due, |interval| self.is_published(interval)).await
    }

    /// Writes what has been added. What fails stays, to be tried again.
    pub(crate) async fn save(&self) -> Result<(), StoreError> {
        // Totals wait for their date. After a crash their interval would look finished, and never get one.
        while let Some((interval, totals)) = self.first_unsaved(|unsaved| &unsaved.totals)
            && !self.late.is_undated(interval)
        {
            self.totals.put(&totals).await?;
            self.totals_changes.lock().insert(interval);
            self.unsaved.lock().totals.remove(&interval);
        }
        self.reports.save().await?;
        self.lists.save().await?;
        while let Some((interval, fresh)) = self.first_unsaved(|unsaved| &unsaved.evidence) {
            self.evidence.add(interval, &fresh).await?;
            self.evidence_changes.lock().insert(interval);
            self.unsaved.lock().evidence.retain(|other, now| *other != interval || now.len() > fresh.len());
        }
        Ok(())
    }

    /// Whether the totals and the list are on disk, so that the round's write-ahead log is no longer needed.
    pub(crate) fn is_saved(&self, interval: Interval) -> bool {
        self.totals.files.has(interval) && self.lists.is_saved(interval) && !self.late.is_undated(interval)
    }

    /// The intervals that have a write-ahead log.
    pub(crate) async fn unfinished(&self) -> Result<Vec<Interval>, StoreError> {
        let mut unfinished = Vec::new();
        for interval in self.rounds.index(Clone::clone) {
            if RoundFolder::Wal.exists(&self.context, interval).await? {
                unfinished.push(interval);
            }
        }
        Ok(unfinished)
    }

    /// Notes that an interval is about to get folders. Returns whether it has had them before.
    pub(crate) async fn begin(&self, interval: Interval) -> Result<bool, StoreError> {
        self.live.lock().insert(interval);
        self.removed.lock().remove(&interval);
        if self.rounds.has(interval) {
            return Ok(true);
        }
        self.rounds.put(interval, &()).await.map(|()| false)
    }

    /// Whether the disk takes and syncs a new file now.
    pub(crate) async fn takes_writes(&self) -> bool {
        let probe = async {
            files::remove(&self.context, PROBE_FOLDER, 0).await?;
            let (file, _) = self.context.open(PROBE_FOLDER, &Interval::to_be_bytes(0)).await?;
            Ok::<_, StoreError>(file.write_at(0, vec![0; PROBE_BYTES], WriteOptions::SYNC).await?)
        };
        probe.await.and(files::remove(&self.context, PROBE_FOLDER, 0).await).is_ok()
    }

    /// Removes what only an open round needs.
    pub(crate) async fn finish(&self, interval: Interval) -> Result<(), StoreError> {
        RoundFolder::Votes.remove(&self.context, interval).await?;
        RoundFolder::Wal.remove(&self.context, interval).await?;
        self.live.lock().remove(&interval);
        Ok(())
    }

    /// An interval's report log, shared by its round and its auditors.
    pub(crate) async fn report_log(&self, interval: Interval) -> Result<Arc<ReportLog<E>>, StoreError> {
        self.reports.report_log(interval).await
    }

    /// Whether an interval has its totals, and is not known to have had them only after the next one was due.
    pub(crate) fn was_on_time(&self, interval: Interval) -> bool {
        self.is_published(interval) && !self.late.is_late(interval)
    }

    pub(crate) fn note_settled(&self, settled: Interval) {
        self.settled.store(settled, Ordering::Relaxed);
    }

    pub(crate) fn note_foreseen(&self, foreseen: Interval) {
        self.foreseen.store(foreseen, Ordering::Relaxed);
    }

    /// Retention counts back from here. It passes stuck intervals, since there may be any number of totals after those.
    fn retention_end(&self) -> Interval {
        let end = self.held.borrow().latest().map_or(0, |latest| latest + 1);
        self.front().max(end.min(self.foreseen.load(Ordering::Relaxed)))
    }

    /// Nothing of an interval is too old while it has yet to be published.
    fn is_past(&self, interval: Interval) -> bool {
        interval < self.front() || self.is_published(interval)
    }

    /// The first interval that is not known to be published.
    pub(crate) fn front(&self) -> Interval {
        self.held.borrow().below.max(self.settled.load(Ordering::Relaxed))
    }

    /// The oldest interval whose list is kept, but for those that were published late.
    pub fn lists_floor(&self, retention: &Retention) -> Interval {
        self.retention_end().saturating_sub(retention.lists.max(1))
    }

    /// Whether an interval is too old for its list to be kept.
    pub(crate) fn is_list_pruned(&self, interval: Interval, retention: &Retention) -> bool {
        self.late.is_before(interval, self.lists_floor(retention)) && self.is_past(interval)
    }

    /// The published intervals whose lists are to be kept.
    pub(crate) fn lists_to_keep(&self, retention: &Retention) -> impl Iterator<Item = Interval> + use<E> {
        let (floor, held) = (self.lists_floor(retention), self.held.borrow().clone());
        self.late
            .kept_below(floor)
            .into_iter()
            .chain(floor..held.below)
            .chain(held.others.into_iter().filter(move |it| *it >= floor))
    }

    /// Whether an interval is too old for its reports or stubs to be kept, or they have had to make room.
    pub(crate) fn are_reports_pruned(&self, interval: Interval, retention: &Retention) -> bool {
        let floor = self.retention_end().saturating_sub(retention.reports);
        (interval < self.shed_below.load(Ordering::Relaxed) || self.late.is_before(interval, floor))
            && self.is_past(interval)
    }

    /// The oldest interval whose reports are kept, but for those that were published late.
    pub fn reports_floor(&self, retention: &Retention) -> Interval {
        let due = self.retention_end().saturating_sub(retention.reports);
        due.max(self.shed_below.load(Ordering::Relaxed))
    }

    /// Has the next pruning remove the reports of the oldest finished interval, which only auditors would have read.
    pub(crate) fn shed_reports(&self, oldest_live: Interval) {
        let is_finished = |it: &Interval| *it < self.retention_end() && self.is_over(*it, oldest_live);
        let Some(interval) = self.rounds.index(Clone::clone).into_iter().find(is_finished) else { return };
        if self.shed_below.fetch_max(interval + 1, Ordering::Relaxed) <= interval {
            tracing::warn!(
                interval,
                "removing a published interval's reports early, to make room for open ones"
            );
        }
    }

    /// Keeps only the signed summary of totals whose lists are too old to be kept, and which `is_at_lead`. So an operator
    /// stores the statements once, however many workers it has.
    pub(crate) async fn thin_out(
        &self,
        retention: &Retention,
        is_at_lead: impl Fn(Interval) -> bool,
    ) -> Result<(), StoreError> {
        let (held, thinned) = (self.held.borrow().clone(), self.thinned.lock().clone());
        let candidates = (thinned.below..held.below).chain(held.others).filter(|it| !thinned.contains(*it));
        let due = candidates.filter(|it| is_at_lead(*it) && self.is_list_pruned(*it, retention));
        for interval in Vec::from_iter(due.take(THINNED_PER_PASS)) {
            let Some(TotalsHead { signed, is_whole, .. }) = self.saved_head(interval).await? else {
                continue;
            };
            if is_whole {
                self.totals.put(&Publication { signed, statements: Vec::new() }).await?;
                self.totals_changes.lock().insert(interval);
            }
            self.thinned.lock().insert(interval);
        }
        Ok(())
    }

    /// Whether an interval has no round, and will get none. An older one that is stuck does not matter.
    fn is_over(&self, interval: Interval, oldest_live: Interval) -> bool {
        interval < oldest_live || (self.is_published(interval) && !self.live.lock().contains(&interval))
    }

    /// Whether an interval's own folders, with their whole reports, are of any more use: to its round, or for its stubs.
    fn needs_folders(&self, interval: Interval, retention: &Retention, oldest_live: Interval) -> bool {
        !self.is_over(interval, oldest_live)
            || self.reports.is_kept(interval)
                && !self.released.lock().contains(&interval)
                && !self.are_reports_pruned(interval, retention)
    }

    /// Removes what is past its time. `oldest_live` is the oldest round that is open or will be.
    pub(crate) async fn prune(&self, retention: &Retention, oldest_live: Interval) -> Result<(), StoreError> {
        let is_old =
            |interval| self.is_over(interval, oldest_live) && self.are_reports_pruned(interval, retention);
        self.reports.remove_if(is_old).await?;
        for interval in self.rounds.index(Clone::clone) {
            if self.needs_folders(interval, retention, oldest_live) {
                continue;
            }
            if !self.removed.lock().contains(&interval) {
                self.finish(interval).await?;
                self.reports.remove(interval).await?;
                RoundFolder::Reports.remove(&self.context, interval).await?;
                self.removed.lock().insert(interval);
            }
            if is_old(interval) {
                self.rounds.remove(interval).await?;
                self.removed.lock().remove(&interval);
            }
        }
        self.lists.remove_if(|interval| self.is_list_pruned(interval, retention)).await?;
        self.late.remove_before(self.lists_floor(retention).min(self.reports_floor(retention))).await
    }

    fn first_unsaved<T: Clone>(
        &self,
        kind: impl Fn(&Unsaved) -> &BTreeMap<Interval, T>,
    ) -> Option<(Interval, T)> {
        kind(&self.unsaved.lock()).first_key_value().map(|(interval, value)| (*interval, value.clone()))
    }
}
