//! The public folder, as the reading API sees it. The API calls from threads that may block.

use crate::mirror::watcher::Snapshot;
use crate::{Archive, LongFile, Missing, Pieces};
use futures::StreamExt;
use futures::executor::block_on;
use futures::stream::{self, BoxStream};
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::list::Listed;
use gridsum_protocol::totals::{Publication, SignedTotal};
use gridsum_protocol::{Hash, Interval, MeterId, Slice};
use gridsum_public::{Folder, Index, Item, LinkedFile, ListFile, PublicTotals, RecentTotals, Standing};
use parking_lot::{Mutex, MutexGuard};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use tokio::sync::watch;

/// For how many lists the head stays in memory.
const LIST_HEADS_CACHED: usize = 8;

pub(crate) struct Mirror {
    pub folder: Folder,
    pub snapshots: watch::Receiver<Snapshot>,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    /// The fingerprint of the first committee. That changes only if the folder is given to another deployment, whose
    /// intervals have the same numbers.
    deployment: Hash,
    totals: RecentTotals,
    /// Of the lists that were opened last.
    list_heads: VecDeque<(Interval, ListFile<()>)>,
}

impl Mirror {
    pub fn new(folder: Folder, snapshots: watch::Receiver<Snapshot>) -> Self {
        Self { folder, snapshots, cache: Mutex::default() }
    }

    pub fn index(&self) -> Arc<Index> {
        self.snapshots.borrow().index.clone()
    }

    fn cache(&self) -> MutexGuard<'_, Cache> {
        let (deployment, mut cache) = (self.committee_chain().trusted().fingerprint(), self.cache.lock());
        if cache.deployment != deployment {
            *cache = Cache { deployment, ..Cache::default() };
        }
        cache
    }

    fn totals(&self, interval: Interval) -> Result<PublicTotals, Missing> {
        if !self.has(interval) {
            return Err(Missing::Absent);
        }
        // The index has them, so a file that is gone is damage, and no ground to deny them.
        self.folder.totals(interval)?.ok_or(Missing::AtLead)
    }

    async fn list(&self, interval: Interval) -> io::Result<ListFile<LinkedFile>> {
        let (file, size) = self.folder.open_linked(Item::List(interval))?;
        if let Some((_, head)) = self.cache().list_heads.iter().find(|(of, _)| *of == interval) {
            return Ok(head.with_file(file));
        }
        let list = ListFile::open(file, size).await?;
        let heads = &mut self.cache().list_heads;
        heads.push_front((interval, list.with_file(())));
        heads.truncate(LIST_HEADS_CACHED);
        Ok(list)
    }

    fn ask_list<T>(
        &self,
        interval: Interval,
        question: impl AsyncFnOnce(ListFile<LinkedFile>) -> io::Result<T>,
    ) -> Result<T, Missing> {
        let answer = block_on(async { question(self.list(interval).await?).await });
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

    fn is_level(&self) -> bool {
        self.index().standing == Standing::Level
    }

    fn changes(&self) -> BoxStream<'static, ()> {
        let mut snapshots = self.snapshots.clone();
        snapshots.mark_unchanged();
        stream::unfold(snapshots, async |mut snapshots| Some((snapshots.changed().await.ok()?, snapshots)))
            .boxed()
    }

    fn publication(&self, interval: Interval) -> Result<Arc<Publication>, Missing> {
        if let Some(totals) = self.cache().totals.get(interval).filter(|_| self.has(interval)) {
            return Ok(totals);
        }
        let totals = Arc::new(self.totals(interval)?.publication()?);
        self.cache().totals.insert(totals.clone());
        Ok(totals)
    }

    fn around(&self, interval: Interval, district: Option<&str>) -> Result<Vec<SignedTotal>, Missing> {
        Ok(self.totals(interval)?.around(district)?)
    }

    fn lead_url(&self) -> Option<String> {
        let (chain, link_key) = (self.committee_chain(), self.index().link_key);
        let mut members = chain.epochs().flat_map(|(_, committee)| &committee.terms().members);
        let own = members.rfind(|member| member.workers.iter().any(|it| it.link_key.0 == link_key))?;
        Some(own.workers.first()?.url.clone())
    }

    fn totals_floor(&self) -> Interval {
        let index = self.index();
        if index.slice == 0 { 0 } else { index.lists_floor }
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

    fn roster_bytes(&self, digest: &Hash) -> Option<u64> {
        Some(self.folder.path(Item::Roster(*digest)).metadata().ok()?.len())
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
        self.ask_list(interval, async |list| list.leaves(district..district + 1).await)
    }

    fn all_leaves(&self, interval: Interval) -> Result<Vec<Hash>, Missing> {
        self.ask_list(interval, async |list| list.leaves(0..list.counts().len()).await)
    }

    fn counts(&self, interval: Interval) -> Result<Vec<u32>, Missing> {
        self.ask_list(interval, async |list| Ok(list.counts().to_vec()))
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
