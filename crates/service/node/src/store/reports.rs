//! The reports under each list, for auditors.
//!
//! Their spools stay open from one start to the next. Opening a file takes a lock that an open round needs too, so no
//! reader ever causes it.

use super::shelf::Shelf;
use super::{Extent, Spool, StoreError};
use crate::Runtime;
use gridsum_protocol::Interval;
use gridsum_protocol::report::Stub;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// For each chunk of a spool that has listed reports: where it is, and which those are.
type Listed = Vec<(Extent, u32)>;

pub(super) struct Reports<E: Runtime> {
    /// Locked while a spool is opened, since the runtime allows one handle to each file.
    storage: tokio::sync::Mutex<E>,
    shelf: Shelf<E>,
    kept: Mutex<BTreeMap<Interval, Kept<E>>>,
}

struct Kept<E: Runtime> {
    listed: Arc<Listed>,
    spool: Option<Arc<Spool<E>>>,
    is_saved: bool,
}

impl<E: Runtime> Reports<E> {
    pub async fn open(storage: E) -> Result<Self, StoreError> {
        let (shelf, mut kept) = (Shelf::open(storage.child("listed"), "listed").await?, BTreeMap::new());
        for interval in shelf.index(Clone::clone) {
            if let Some(listed) = shelf.get(interval).await {
                kept.insert(interval, Kept { listed: Arc::new(listed), spool: None, is_saved: true });
            }
        }
        let reports = Self { storage: storage.into(), shelf, kept: kept.into() };
        reports.reopen_spools().await;
        Ok(reports)
    }

    pub fn has(&self, interval: Interval) -> bool {
        self.kept.lock().get(&interval).is_some_and(|kept| kept.spool.is_some())
    }

    pub async fn stubs(&self, interval: Interval, chunks: Range<usize>) -> Option<Vec<Stub>> {
        let (listed, spool) = self
            .kept
            .lock()
            .get(&interval)
            .and_then(|kept| Some((kept.listed.clone(), kept.spool.clone()?)))?;
        let wanted = listed.get(chunks.start..chunks.end.min(listed.len())).unwrap_or_default();
        let mut stubs = Vec::new();
        for &(extent, members) in wanted {
            let chunk = spool.read_extent(extent).await?;
            for position in (0..u32::BITS as usize).filter(|position| members >> position & 1 == 1) {
                stubs.push(chunk.report(position)?.stub());
            }
        }
        Some(stubs)
    }

    pub fn add(&self, interval: Interval, listed: Listed, spool: Arc<Spool<E>>) {
        self.kept
            .lock()
            .insert(interval, Kept { listed: Arc::new(listed), spool: Some(spool), is_saved: false });
    }

    /// Opens an interval's spool afresh, for its round.
    pub async fn spool(&self, interval: Interval) -> Result<Arc<Spool<E>>, StoreError> {
        let storage = self.storage.lock().await;
        self.replace_spool(interval, None);
        self.open_spool(&storage, interval).await
    }

    /// Writes what has been added. What fails stays, to be tried again.
    pub async fn save(&self) -> Result<(), StoreError> {
        self.reopen_spools().await;
        for interval in self.select(|kept| !kept.is_saved) {
            let Some(listed) = self.kept.lock().get(&interval).map(|kept| kept.listed.clone()) else {
                continue;
            };
            self.shelf.put(interval, &*listed).await?;
            self.kept.lock().entry(interval).and_modify(|kept| kept.is_saved = true);
        }
        Ok(())
    }

    pub async fn remove_below(&self, floor: Interval) -> Result<(), StoreError> {
        let old: Vec<_> = self.kept.lock().extract_if(..floor, |_, _| true).collect();
        drop(old);
        self.shelf.remove_below(floor).await
    }

    /// A write that fails leaves a spool unreadable until it is opened again.
    async fn reopen_spools(&self) {
        let storage = self.storage.lock().await;
        let is_useless = |spool: &Arc<Spool<E>>| spool.is_broken() && Arc::strong_count(spool) == 1;
        for interval in self.select(|kept| kept.spool.as_ref().is_none_or(is_useless)) {
            self.replace_spool(interval, None);
            let _ = self.open_spool(&storage, interval).await;
        }
    }

    async fn open_spool(&self, storage: &E, interval: Interval) -> Result<Arc<Spool<E>>, StoreError> {
        let context = storage.child("spool").with_attribute("interval", interval);
        let spool = Arc::new(Spool::open(context, interval).await?);
        self.replace_spool(interval, Some(spool.clone()));
        Ok(spool)
    }

    fn replace_spool(&self, interval: Interval, spool: Option<Arc<Spool<E>>>) {
        self.kept.lock().entry(interval).and_modify(|kept| kept.spool = spool);
    }

    fn select(&self, wanted: impl Fn(&Kept<E>) -> bool) -> Vec<Interval> {
        self.kept.lock().iter().filter(|(_, kept)| wanted(kept)).map(|(interval, _)| *interval).collect()
    }
}
