//! The public folder, as the reading API sees it. The API calls from threads that may block.

use crate::watcher::Snapshot;
use futures::StreamExt;
use futures::executor::block_on;
use futures::stream::{self, BoxStream};
use gridsum_api::{Archive, LongFile, Missing, Pieces};
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::list::Listed;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Hash, Interval, MeterId, Slice};
use gridsum_public::{Folder, Index, Item, LinkedList, ListFile};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use tokio::sync::watch;

/// How many of the newest totals stay decoded in memory.
const TOTALS_CACHED: usize = 32;

pub(crate) struct Mirror {
    pub folder: Folder,
    pub snapshots: watch::Receiver<Snapshot>,
    /// The newest totals, and the fingerprint of the first committee. That changes only if the folder is given to
    /// another deployment, whose intervals have the same numbers.
    cache: Mutex<(Hash, BTreeMap<Interval, Arc<Publication>>)>,
}

impl Mirror {
    pub fn new(folder: Folder, snapshots: watch::Receiver<Snapshot>) -> Self {
        Self { folder, snapshots, cache: Mutex::default() }
    }

    pub fn index(&self) -> Arc<Index> {
        self.snapshots.borrow().index.clone()
    }

    fn cached(&self, interval: Interval) -> Option<Arc<Publication>> {
        let (deployment, mut cache) = (self.committee_chain().trusted().fingerprint(), self.cache.lock());
        if cache.0 != deployment {
            *cache = (deployment, BTreeMap::new());
        }
        cache.1.get(&interval).cloned()
    }

    fn ask_list<T>(
        &self,
        interval: Interval,
        question: impl AsyncFnOnce(ListFile<LinkedList>) -> io::Result<T>,
    ) -> Result<T, Missing> {
        let answer = block_on(async { question(self.folder.list(interval).await?).await });
        answer.map_err(|error| missing(error, interval < self.index().lists_floor))
    }
}

impl Archive for Mirror {
    fn committee_chain(&self) -> Arc<CommitteeChain> {
        self.snapshots.borrow().committee_chain.clone()
    }

    fn slice(&self) -> Slice {
        self.index().slice
    }

    fn latest(&self) -> Option<Interval> {
        self.index().totals.latest()
    }

    fn changes(&self) -> BoxStream<'static, ()> {
        let mut snapshots = self.snapshots.clone();
        snapshots.mark_unchanged();
        stream::unfold(snapshots, async |mut snapshots| Some((snapshots.changed().await.ok()?, snapshots)))
            .boxed()
    }

    fn publication(&self, interval: Interval) -> Result<Arc<Publication>, Missing> {
        if !self.has(interval) {
            return Err(Missing::Absent);
        }
        if let Some(totals) = self.cached(interval) {
            return Ok(totals);
        }
        // The index has them, so a file that is gone is damage, and no ground to deny them.
        let totals = self.folder.value(Item::Totals(interval))?;
        let (totals, (_, cache)) = (Arc::<Publication>::new(totals), &mut *self.cache.lock());
        cache.insert(interval, totals.clone());
        if cache.len() > TOTALS_CACHED {
            cache.pop_first();
        }
        Ok(totals)
    }

    fn has(&self, interval: Interval) -> bool {
        self.index().totals.contains(interval)
    }

    fn is_being_written(&self, file: LongFile) -> bool {
        let Snapshot { index, .. } = &*self.snapshots.borrow();
        match file {
            LongFile::List(interval) => index.lists_pending.contains(&interval),
            LongFile::Stubs(interval) => index.stubs_pending.contains(&interval),
            LongFile::Adoption(number) => (index.adoptions_written..index.adoptions).contains(&number),
        }
    }

    fn roster(&self, digest: &Hash) -> Result<Pieces, Missing> {
        self.folder.pieces(Item::Roster(*digest)).map_err(|error| missing(error, false))
    }

    fn adoption(&self, number: u32) -> Result<Pieces, Missing> {
        if number >= self.index().adoptions {
            return Err(Missing::Absent);
        }
        // To say that it is absent would be to say that the history ends before it.
        Ok(self.folder.pieces(Item::Adoption(number))?)
    }

    fn entries(&self, interval: Interval, positions: Range<usize>) -> Result<Vec<Listed>, Missing> {
        self.ask_list(interval, async |list| list.entries(positions).await)
    }

    fn position(&self, interval: Interval, meter: MeterId) -> Result<Option<usize>, Missing> {
        self.ask_list(interval, async |list| Ok(list.find(meter).await?.map(|(position, _)| position)))
    }

    fn leaves(&self, interval: Interval, district: usize) -> Result<Vec<Hash>, Missing> {
        self.ask_list(interval, async |list| list.leaves(district).await)
    }

    fn stubs(&self, interval: Interval) -> Result<Pieces, Missing> {
        let stubs = self.folder.pieces(Item::Stubs(interval));
        stubs.map_err(|error| missing(error, interval < self.index().stubs_floor))
    }

    fn intervals_with_evidence(&self, intervals: RangeInclusive<Interval>) -> Vec<Interval> {
        self.index().evidence.range(intervals).copied().collect()
    }

    fn evidence(&self, interval: Interval) -> Vec<Evidence> {
        self.folder.value(Item::Evidence(interval)).unwrap_or_default()
    }
}

pub(crate) fn missing(error: io::Error, is_too_old: bool) -> Missing {
    match error.kind() {
        ErrorKind::NotFound if is_too_old => Missing::Pruned,
        ErrorKind::NotFound => Missing::Absent,
        _ => Missing::Io(error),
    }
}
