//! The participation record: what a worker has taken part in, kept beside its key and not in its data folder.
//!
//! A worker that has forgotten its votes can vote again, and with `f` liars that gives an interval a second list and a
//! second opening. An empty or old data folder cannot show what is missing from it. So the record notes how long each
//! interval's write-ahead log was when the worker acted on it, and a worker whose log is shorter sits that interval
//! out. No clock comes into it.

use crate::store::StoreError;
use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_files::Draft;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Interval, Slice, wire};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// One worker's participation record. The default has no file, and lasts as long as any clone of it.
#[derive(Clone, Default)]
pub struct Participation {
    file: Option<PathBuf>,
    /// What the file holds.
    saved: Arc<Mutex<RecordContents>>,
    /// Held from reading `saved` until the file is replaced, so that no round's note overwrites another's.
    writing: Arc<Mutex<()>>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct RecordContents {
    /// The worker has seen the totals of every interval before this one, and never takes part in one again.
    floor: Interval,
    /// How many entries each later interval's log had. An interval that the operator has it rejoin starts again at 0.
    entries: BTreeMap<Interval, u64>,
}

impl Participation {
    /// Where a worker keeps its record. An operator's key may outlive a deployment, so the name says which it is for.
    pub fn path(key_file: &Path, first: &Committee, slice: Slice) -> PathBuf {
        let deployment = hex::encode(&first.fingerprint().0[..8]);
        // The settings may name a link to the key, in a folder that the node cannot write to.
        let key_file = key_file.canonicalize().unwrap_or_else(|_| key_file.into());
        gridsum_files::folder_of(&key_file).join(format!("worker-{slice}-{deployment}.participation"))
    }

    /// Reads the record. A missing file means that the worker has never served. Any other failure is an error.
    pub(crate) fn open(file: PathBuf) -> anyhow::Result<Self> {
        let folder = gridsum_files::folder_of(&file);
        rustix::fs::access(folder, rustix::fs::Access::WRITE_OK).with_context(|| {
            format!(
                "cannot write to {}, where a node notes its votes beside its key; let it, or move key_file",
                folder.display()
            )
        })?;
        let record = match std::fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => RecordContents::default(),
            read => RecordContents::decode(&read.with_context(|| format!("cannot read {}", file.display()))?)
                .with_context(|| {
                    format!(
                        "{} is damaged, or from a newer program. If it is damaged, wait until every interval \
                         that was open when the node stopped is published, and then remove it",
                        file.display()
                    )
                })?,
        };
        Ok(Self { file: Some(file), saved: Arc::new(record.into()), writing: Arc::default() })
    }

    /// How many entries an interval's log must have for the worker to go on with it. It is `u64::MAX` for an interval
    /// that the worker has finished, and must never take part in again.
    pub(crate) fn entries_needed(&self, interval: Interval) -> u64 {
        let record = self.saved.lock();
        if interval < record.floor { u64::MAX } else { record.entries.get(&interval).copied().unwrap_or(0) }
    }

    /// The first interval that the worker may yet take part in.
    pub(crate) fn floor(&self) -> Interval {
        self.saved.lock().floor
    }

    /// The first interval after all that the record knows of.
    pub(crate) fn end(&self) -> Interval {
        let record = self.saved.lock();
        record.entries.last_key_value().map_or(record.floor, |(last, _)| last + 1)
    }

    /// Whether the record has a line for this interval.
    pub(crate) fn mentions(&self, interval: Interval) -> bool {
        self.saved.lock().entries.contains_key(&interval)
    }

    /// Records that an interval's log has this many entries on disk. The lines for intervals before `oldest_live` are
    /// removed, and the floor is raised past them.
    pub(crate) async fn note(
        &self,
        interval: Interval,
        entries: u64,
        oldest_live: Interval,
    ) -> Result<(), StoreError> {
        if entries <= self.entries_needed(interval) {
            return Ok(());
        }
        self.change(move |record| {
            let finished = record.entries.extract_if(..oldest_live.min(interval), |_, _| true).last();
            record.floor = finished.map_or(record.floor, |(last, _)| last + 1);
            record.entries.insert(interval, entries);
        })
        .await
    }

    /// Lets the worker take part in an interval whatever it has forgotten of it, unless it has seen its totals.
    pub(crate) async fn waive(&self, interval: Interval) -> Result<(), StoreError> {
        self.change(move |record| {
            if interval >= record.floor {
                record.entries.insert(interval, 0);
            }
        })
        .await
    }

    async fn change(
        &self,
        change: impl FnOnce(&mut RecordContents) + Send + 'static,
    ) -> Result<(), StoreError> {
        let (Some(file), this) = (self.file.clone(), self.clone()) else {
            change(&mut self.saved.lock());
            return Ok(());
        };
        let write = move || {
            let _turn = this.writing.lock();
            let mut record = this.saved.lock().clone();
            change(&mut record);
            Draft::with(&file, 0o600, &record.encode())?.replace()?;
            *this.saved.lock() = record;
            Ok(())
        };
        let written = tokio::task::spawn_blocking(write).await.unwrap_or_else(|e| Err(io::Error::other(e)));
        written.map_err(|error| StoreError::Failed(format!("or to its record in the key folder: {error}")))
    }
}

impl RecordContents {
    /// The file's contents: a checksum, and then the record.
    fn encode(&self) -> Vec<u8> {
        let bytes = wire::encode_versioned(self);
        [blake3::hash(&bytes).as_bytes(), &bytes[..]].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (checksum, rest) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        (blake3::hash(rest) == *checksum).then(|| wire::decode_versioned(rest).ok())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_record_outlives_the_process_and_a_finished_interval_cannot_be_rejoined() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Participation::open(folder.path().join("record"));
        let record = open().unwrap();
        record.note(3, 10, 0).await.unwrap();
        record.note(5, 20, 0).await.unwrap();
        record.note(6, 30, 5).await.unwrap();
        record.waive(3).await.unwrap();
        record.waive(6).await.unwrap();
        let needed = [2, 3, 4, 5, 6].map(|interval| open().unwrap().entries_needed(interval));
        assert_eq!(needed, [u64::MAX, u64::MAX, 0, 20, 0]);

        std::fs::write(folder.path().join("record"), "").unwrap();
        assert!(open().is_err(), "a damaged record passed for a worker that has never served");
    }
}
