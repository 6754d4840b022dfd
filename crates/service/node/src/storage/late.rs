//! The intervals that were published late, whose lists and stubs are kept for as long after that as any other's.

use super::StoreError;
use super::interval_store::IntervalStore;
use crate::Runtime;
use gridsum_protocol::Interval;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};

/// Gives each interval that this worker has counted a date: the newest interval that was due when it was published.
/// Retention goes by that. Only a date that is later than its interval is stored.
pub(super) struct LateIntervals<E> {
    store: IntervalStore<E>,
    dates: Mutex<BTreeMap<Interval, Interval>>,
    /// Counted, and not yet both published and dated on disk. Nothing of these is pruned.
    undated: Mutex<BTreeSet<Interval>>,
}

impl<E: Runtime> LateIntervals<E> {
    pub async fn open(storage: E) -> Result<Self, StoreError> {
        let (store, mut dates) = (IntervalStore::open(storage, "late").await?, BTreeMap::new());
        for interval in store.index(Clone::clone) {
            dates.extend(store.get::<Interval>(interval).await?.map(|date| (interval, date)));
        }
        Ok(Self { store, dates: dates.into(), undated: Mutex::default() })
    }

    pub fn note_counted(&self, interval: Interval) {
        if !self.dates.lock().contains_key(&interval) {
            self.undated.lock().insert(interval);
        }
    }

    pub fn is_late(&self, interval: Interval) -> bool {
        self.dates.lock().contains_key(&interval)
    }

    pub fn is_undated(&self, interval: Interval) -> bool {
        self.undated.lock().contains(&interval)
    }

    /// Whether an interval is older than `floor`, and was published before that one was due.
    pub fn is_before(&self, interval: Interval, floor: Interval) -> bool {
        // In this order, since an interval gets its date before it ceases to be undated.
        !self.is_undated(interval) && self.dates.lock().get(&interval).copied().unwrap_or(interval) < floor
    }

    /// The intervals before `floor` that are kept all the same.
    pub fn kept_below(&self, floor: Interval) -> Vec<Interval> {
        let dates = self.dates.lock();
        dates.range(..floor).filter(|(_, date)| **date >= floor).map(|(interval, _)| *interval).collect()
    }

    /// Dates those that have been published. What fails stays, to be tried again.
    pub async fn date(
        &self,
        due: Interval,
        is_published: impl Fn(Interval) -> bool,
    ) -> Result<(), StoreError> {
        let undated = self.undated.lock().clone();
        for interval in undated.into_iter().filter(|interval| is_published(*interval)) {
            if due > interval {
                self.store.put(interval, &due).await?;
                self.dates.lock().insert(interval, due);
            }
            self.undated.lock().remove(&interval);
        }
        Ok(())
    }

    pub async fn remove_before(&self, floor: Interval) -> Result<(), StoreError> {
        self.dates.lock().retain(|_, date| *date >= floor);
        self.store.remove_if(|interval| self.is_before(interval, floor)).await
    }
}
