//! The reports under each list, which are kept until their stubs have been written for auditors.

use super::interval_store::IntervalStore;
use super::{Extent, ReportLog, StoreError};
use crate::Runtime;
use gridsum_aggregator::Chunk;
use gridsum_protocol::Interval;
use gridsum_protocol::report::Stub;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// For each chunk of a report log that has listed reports: where it is, and which those are.
type ListedChunks = Vec<(Extent, u32)>;

pub(super) struct Reports<E: Runtime> {
    /// Locked while a report log is opened, since the runtime allows one handle to each file.
    storage: tokio::sync::Mutex<E>,
    store: IntervalStore<E>,
    kept: Mutex<BTreeMap<Interval, KeptReports<E>>>,
}

struct KeptReports<E: Runtime> {
    listed: Arc<ListedChunks>,
    report_log: Option<Arc<ReportLog<E>>>,
    is_saved: bool,
}

impl<E: Runtime> Reports<E> {
    pub async fn open(storage: E) -> Result<Self, StoreError> {
        let (store, mut kept) =
            (IntervalStore::open(storage.child("listed"), "listed").await?, BTreeMap::new());
        for interval in store.index(Clone::clone) {
            if let Some(listed) = store.get(interval).await? {
                kept.insert(
                    interval,
                    KeptReports { listed: Arc::new(listed), report_log: None, is_saved: true },
                );
            }
        }
        let reports = Self { storage: storage.into(), store, kept: kept.into() };
        reports.reopen_report_logs().await;
        Ok(reports)
    }

    pub fn has(&self, interval: Interval) -> bool {
        self.kept.lock().get(&interval).is_some_and(|kept| kept.report_log.is_some())
    }

    /// As [`Self::has`], but also if its report log cannot be opened just now.
    pub fn is_kept(&self, interval: Interval) -> bool {
        self.kept.lock().contains_key(&interval)
    }

    pub fn intervals(&self) -> Vec<Interval> {
        self.select(|kept| kept.report_log.is_some())
    }

    pub async fn stubs(
        &self,
        interval: Interval,
        chunks: Range<usize>,
    ) -> Result<Option<Vec<Stub>>, StoreError> {
        let open = |kept: &KeptReports<E>| Some((kept.listed.clone(), kept.report_log.clone()?));
        let open = self.kept.lock().get(&interval).and_then(open);
        let (listed, report_log) =
            open.ok_or_else(|| StoreError::unreadable("the report log is not open"))?;
        let wanted = listed.get(chunks.start..chunks.end.min(listed.len())).unwrap_or_default();
        let (extents, members): (Vec<_>, Vec<_>) = wanted.iter().copied().unzip();
        let chunks = report_log.read_extents(&extents).await?.into_iter().zip(members);
        let chunks: Option<Vec<_>> = chunks.map(|(chunk, members)| Some((chunk?, members))).collect();
        Ok(chunks.and_then(|chunks| Chunk::stubs(&chunks)))
    }

    pub fn add(&self, interval: Interval, listed: ListedChunks, report_log: Arc<ReportLog<E>>) {
        self.kept.lock().insert(
            interval,
            KeptReports { listed: Arc::new(listed), report_log: Some(report_log), is_saved: false },
        );
    }

    /// Opens an interval's report log afresh, for its round.
    pub async fn report_log(&self, interval: Interval) -> Result<Arc<ReportLog<E>>, StoreError> {
        let storage = self.storage.lock().await;
        self.replace_report_log(interval, None);
        self.open_report_log(&storage, interval).await
    }

    /// Writes what has been added. What fails stays, to be tried again.
    pub async fn save(&self) -> Result<(), StoreError> {
        self.reopen_report_logs().await;
        for interval in self.select(|kept| !kept.is_saved) {
            let Some(listed) = self.kept.lock().get(&interval).map(|kept| kept.listed.clone()) else {
                continue;
            };
            self.store.put(interval, &*listed).await?;
            self.kept.lock().entry(interval).and_modify(|kept| kept.is_saved = true);
        }
        Ok(())
    }

    /// Stops offering an interval's reports.
    pub fn forget(&self, interval: Interval) {
        let old = self.kept.lock().remove(&interval);
        drop(old);
    }

    pub async fn remove(&self, interval: Interval) -> Result<(), StoreError> {
        self.forget(interval);
        self.store.remove(interval).await
    }

    pub async fn remove_if(&self, is_old: impl Fn(Interval) -> bool) -> Result<(), StoreError> {
        let old: Vec<_> = self.kept.lock().extract_if(.., |interval, _| is_old(*interval)).collect();
        drop(old);
        self.store.remove_if(is_old).await
    }

    /// Opens the report logs that are needed and not open. One that cannot be is tried again next time.
    async fn reopen_report_logs(&self) {
        let storage = self.storage.lock().await;
        for interval in self.select(|kept| kept.report_log.is_none()) {
            let _ = self.open_report_log(&storage, interval).await;
        }
    }

    async fn open_report_log(
        &self,
        storage: &E,
        interval: Interval,
    ) -> Result<Arc<ReportLog<E>>, StoreError> {
        let context = storage.child("report_log").with_attribute("interval", interval);
        let report_log = Arc::new(ReportLog::open(context, interval).await?);
        self.replace_report_log(interval, Some(report_log.clone()));
        Ok(report_log)
    }

    fn replace_report_log(&self, interval: Interval, report_log: Option<Arc<ReportLog<E>>>) {
        self.kept.lock().entry(interval).and_modify(|kept| kept.report_log = report_log);
    }

    fn select(&self, wanted: impl Fn(&KeptReports<E>) -> bool) -> Vec<Interval> {
        self.kept.lock().iter().filter(|(_, kept)| wanted(kept)).map(|(interval, _)| *interval).collect()
    }
}
