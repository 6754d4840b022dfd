//! The inclusion lists of past intervals.
//!
//! Every file stays open, so a question takes no lock that is held across a read: it costs the few blocks that hold
//! its answer, and waits for nobody.

use super::files::{BlobFile, FileReadError};
use super::{StoreError, files};
use crate::Runtime;
use bytes::Bytes;
use commonware_runtime::{Blob, Error, WriteOptions};
use gridsum_protocol::list::{List, Listed, page_leaves};
use gridsum_protocol::wire::DecodeError;
use gridsum_protocol::{Hash, Interval, MeterId, ReportId};
use gridsum_public::{ListFile, encode_list};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const FOLDER: &str = "lists";

/// This worker's part of each list that it keeps.
pub struct Lists<E: Runtime> {
    storage: E,
    kept: RwLock<BTreeMap<Interval, KeptList<E>>>,
    /// Sound files of an unknown version, with that version. They are never written over.
    foreign: BTreeMap<Interval, u8>,
}

/// This worker does not have the list: not yet, no longer, or not since the disk damaged it. Or it cannot read it now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoList;

enum KeptList<E: Runtime> {
    /// Until it is written.
    Memory(Arc<List>),
    Disk(Arc<ListFile<BlobFile<E::Blob>>>),
}

impl<E: Runtime> Lists<E> {
    /// Checks the newest file, which is the one that a crash would tear, and that a newer program would write.
    pub(super) async fn open(storage: E) -> Result<Self, StoreError> {
        let mut lists = Self { storage, kept: RwLock::default(), foreign: BTreeMap::new() };
        let intervals = files::scan(&lists.storage, FOLDER).await?;
        for &interval in &intervals {
            let open = async {
                let (blob, size) = lists.storage.open(FOLDER, &interval.to_be_bytes()).await?;
                ListFile::open(BlobFile(blob), size).await
            };
            match open.await {
                Ok(file) => drop(lists.kept.get_mut().insert(interval, KeptList::Disk(Arc::new(file)))),
                Err(FileReadError::Format(DecodeError::Version(version))) => {
                    lists.foreign.insert(interval, version);
                }
                Err(error) if error.is_refusal() => return Err(StoreError::unreadable(error)),
                Err(error) => files::note_damage(FOLDER, interval, &error),
            }
        }
        if let Some(&newest) = intervals.last() {
            lists.refuse_foreign(newest)?;
            lists.check(newest).await?;
        }
        Ok(lists)
    }

    /// Whether this worker has its part of an interval's list.
    pub fn has(&self, interval: Interval) -> bool {
        self.kept.read().contains_key(&interval)
    }

    /// Which report, if any, is listed for a meter. It takes at most two reads of 8 KiB, on the caller's runtime.
    pub async fn listed(&self, interval: Interval, meter: MeterId) -> Result<Option<ReportId>, NoList> {
        Ok(self.find(interval, meter).await?.map(|(_, report)| report))
    }

    /// The same, with the meter's position among the [`Self::entries`].
    pub async fn find(
        &self,
        interval: Interval,
        meter: MeterId,
    ) -> Result<Option<(usize, ReportId)>, NoList> {
        match self.get(interval)? {
            KeptList::Memory(list) => Ok(list.find(meter)),
            KeptList::Disk(file) => self.or_forget(interval, &file, file.find(meter).await),
        }
    }

    /// Those of the entries at these positions that exist. Districts follow each other in their statements' order.
    pub async fn entries(&self, interval: Interval, positions: Range<usize>) -> Result<Vec<Listed>, NoList> {
        match self.get(interval)? {
            KeptList::Memory(list) => {
                let entries = list.districts().iter().flat_map(|(_, entries)| entries);
                Ok(entries.skip(positions.start).take(positions.len()).copied().collect())
            }
            KeptList::Disk(file) => self.or_forget(interval, &file, file.entries(positions).await),
        }
    }

    /// The Merkle leaves of a district's pages.
    pub async fn leaves(&self, interval: Interval, district: usize) -> Result<Vec<Hash>, NoList> {
        match self.get(interval)? {
            KeptList::Memory(list) => {
                Ok(list.districts().get(district).map_or(Vec::new(), |(_, entries)| page_leaves(entries)))
            }
            KeptList::Disk(file) => {
                self.or_forget(interval, &file, file.leaves(district..district + 1).await)
            }
        }
    }

    /// How many entries each district has.
    pub fn counts(&self, interval: Interval) -> Result<Vec<u32>, NoList> {
        Ok(match self.get(interval)? {
            KeptList::Memory(list) => {
                list.districts().iter().map(|(_, entries)| entries.len() as u32).collect()
            }
            KeptList::Disk(file) => file.counts().to_vec(),
        })
    }

    /// All of a list: 80 MB at two million meters. It is for simulations, and no request leads here.
    pub async fn whole(&self, interval: Interval) -> Result<Arc<List>, NoList> {
        let file = match self.get(interval)? {
            KeptList::Memory(list) => return Ok(list),
            KeptList::Disk(file) => file,
        };
        self.or_forget(interval, &file, file.check().await)?;
        let (mut list, mut start) = (List::default(), 0);
        for &count in file.counts() {
            list.push(self.entries(interval, start..start + count as usize).await?);
            start += count as usize;
        }
        Ok(Arc::new(list))
    }

    /// Looks for damage throughout a list, and forgets the list if there is any.
    pub(crate) async fn check(&self, interval: Interval) -> Result<(), StoreError> {
        let Ok(KeptList::Disk(file)) = self.get(interval) else { return Ok(()) };
        match file.check().await {
            Err(error) if error.is_refusal() => return Err(StoreError::unreadable(error)),
            checked => drop(self.or_forget(interval, &file, checked)),
        }
        Ok(())
    }

    pub(super) fn add(&self, interval: Interval, list: Arc<List>) {
        self.kept.write().entry(interval).or_insert(KeptList::Memory(list));
    }

    /// The intervals whose list it has.
    pub(crate) fn intervals(&self) -> Vec<Interval> {
        self.kept.read().keys().copied().collect()
    }

    pub(crate) fn is_saved(&self, interval: Interval) -> bool {
        matches!(self.kept.read().get(&interval), Some(KeptList::Disk(_)))
    }

    /// Writes the lists that are in memory. One that fails stays there, to be tried again.
    pub(super) async fn save(&self) -> Result<(), StoreError> {
        while let Some((interval, list)) = self.first_unsaved() {
            self.refuse_foreign(interval)?;
            files::remove(&self.storage, FOLDER, interval).await?;
            let (blob, _) = self.storage.open(FOLDER, &interval.to_be_bytes()).await?;
            let file = write(blob, &list).await?;
            self.kept.write().insert(interval, KeptList::Disk(Arc::new(file)));
        }
        Ok(())
    }

    /// Goes by the folder, where a file that was found damaged still takes room.
    pub(super) async fn remove_if(&self, is_old: impl Fn(Interval) -> bool) -> Result<(), StoreError> {
        if !self.intervals().into_iter().any(&is_old) {
            return Ok(());
        }
        let mut old = files::scan(&self.storage, FOLDER).await?;
        old.extend(self.intervals());
        old.retain(|interval| is_old(*interval));
        for &interval in &old {
            if !self.foreign.contains_key(&interval) {
                files::remove(&self.storage, FOLDER, interval).await?;
            }
        }
        // Closing a file that is unlinked frees its blocks, which is too slow to do under the lock.
        let files: Vec<_> = self.kept.write().extract_if(.., |interval, _| old.contains(interval)).collect();
        drop(files);
        Ok(())
    }

    fn get(&self, interval: Interval) -> Result<KeptList<E>, NoList> {
        match self.kept.read().get(&interval).ok_or(NoList)? {
            KeptList::Memory(list) => Ok(KeptList::Memory(list.clone())),
            KeptList::Disk(file) => Ok(KeptList::Disk(file.clone())),
        }
    }

    fn first_unsaved(&self) -> Option<(Interval, Arc<List>)> {
        self.kept.read().iter().find_map(|(interval, kept)| match kept {
            KeptList::Memory(list) => Some((*interval, list.clone())),
            KeptList::Disk(_) => None,
        })
    }

    /// A file that turns out to be damaged is forgotten, so that it is fetched again.
    fn or_forget<T>(
        &self,
        interval: Interval,
        file: &Arc<ListFile<BlobFile<E::Blob>>>,
        read: Result<T, FileReadError>,
    ) -> Result<T, NoList> {
        read.map_err(|error| {
            if error.is_refusal() {
                tracing::warn!(store = FOLDER, interval, "{}", StoreError::unreadable(error));
                return NoList;
            }
            let mut kept = self.kept.write();
            if matches!(kept.get(&interval), Some(KeptList::Disk(current)) if Arc::ptr_eq(current, file)) {
                kept.remove(&interval);
                drop(kept);
                files::note_damage(FOLDER, interval, &error);
            }
            NoList
        })
    }

    fn refuse_foreign(&self, interval: Interval) -> Result<(), StoreError> {
        self.foreign.get(&interval).map_or(Ok(()), |version| Err(files::foreign(FOLDER, interval, *version)))
    }
}

/// Where a real node's runtime keeps a list, given the data folder.
pub(crate) fn list_path(data_dir: &Path, interval: Interval) -> PathBuf {
    data_dir.join(format!("store/{FOLDER}/{interval:016x}"))
}

/// Fills an empty file, and syncs it.
async fn write<B: Blob>(blob: B, list: &List) -> Result<ListFile<BlobFile<B>>, Error> {
    let ((head, runs), mut size) = (encode_list(list), 0);
    for run in runs {
        let offset = size;
        size += run.len() as u64;
        blob.write_at(offset, Bytes::from(run), WriteOptions::default()).await?;
    }
    blob.sync().await?;
    Ok(ListFile::with_head(BlobFile(blob), size, head))
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, Storage, Supervisor, deterministic};
    use gridsum_protocol::wire;

    /// Districts of awkward sizes, whose meters interleave. Only odd meters are listed.
    fn list() -> Arc<List> {
        let mut list = List::default();
        for (count, district) in [3, 0, 30_000, 256, 257].into_iter().zip(0..) {
            let meters = (0..count).map(|n| 11 + 10 * n + 2 * district);
            list.push(
                meters.map(|meter| Listed { meter, report: wire::digest("test", &meter).into() }).collect(),
            );
        }
        Arc::new(list)
    }

    async fn assert_answers(lists: &Lists<deterministic::Context>, list: &List) {
        let all: Vec<_> = list.districts().iter().flat_map(|(_, entries)| entries).copied().collect();
        for meter in (0..3000).chain(299_990..300_020).chain([MeterId::MAX]) {
            let position = all.iter().position(|listed| listed.meter == meter);
            assert_eq!(lists.find(7, meter).await, Ok(position.map(|at| (at, all[at].report))), "{meter}");
        }
        assert_eq!(lists.entries(7, 2..700).await.unwrap(), all[2..700]);
        assert_eq!(lists.entries(7, 30_500..usize::MAX).await.unwrap(), all[30_500..]);
        assert_eq!(lists.entries(7, 40_000..40_001).await.unwrap(), []);
        for (district, (_, entries)) in list.districts().iter().enumerate() {
            assert_eq!(lists.leaves(7, district).await.unwrap(), page_leaves(entries));
        }
        assert_eq!(lists.listed(8, 11).await, Err(NoList));
    }

    #[test]
    fn memory_and_disk_give_the_same_answers() {
        deterministic::Runner::default().start(async |context| {
            let (lists, list) = (Lists::open(context.child("first")).await.unwrap(), list());
            lists.add(7, list.clone());
            assert_answers(&lists, &list).await;
            lists.save().await.unwrap();
            drop(lists);
            let lists = Lists::open(context.child("second")).await.unwrap();
            assert_answers(&lists, &list).await;
            assert_eq!(lists.whole(7).await, Ok(list));
        });
    }

    #[test]
    fn a_question_reads_only_the_blocks_that_answer_it() {
        deterministic::Runner::default().start(async |context| {
            let lists = Lists::open(context.child("first")).await.unwrap();
            [7, 8].into_iter().for_each(|interval| lists.add(interval, list()));
            lists.save().await.unwrap();
            drop(lists);
            // Everything from the fourth block to the leaves is noise.
            let (blob, _) = context.open(FOLDER, &7u64.to_be_bytes()).await.unwrap();
            blob.write_at(3 * 4096, vec![1; 1_200_000], WriteOptions::SYNC).await.unwrap();
            drop(blob);

            let lists = Lists::open(context.child("second")).await.unwrap();
            assert_eq!(lists.listed(7, 21).await, Ok(Some(wire::digest("test", &21u64).into())));
            assert_eq!(lists.listed(7, 150_006).await, Ok(None));
            assert_eq!(lists.listed(7, 150_005).await, Err(NoList));
            assert!(!lists.has(7), "a damaged list is fetched again");
        });
    }
}
