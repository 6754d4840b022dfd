//! The proofs of cheating. No peer may have them, so a write of more must never cost those that are there.

use super::StoreError;
use super::interval_store::IntervalStore;
use crate::Runtime;
use gridsum_protocol::Interval;
use gridsum_protocol::evidence::Evidence;
use std::ops::RangeBounds;

/// Enough for every operator and a sample of meters.
pub(crate) const EVIDENCE_PER_INTERVAL_MAX: usize = 128;

pub(super) struct EvidenceStore<E> {
    files: IntervalStore<E>,
    /// The storage library cannot rename. So a file's next contents are written here before it is replaced.
    drafts: IntervalStore<E>,
}

impl<E: Runtime> EvidenceStore<E> {
    pub async fn open(storage: E) -> Result<Self, StoreError> {
        let files = IntervalStore::open(storage.child("files"), "evidence").await?;
        Ok(Self { files, drafts: IntervalStore::open(storage.child("drafts"), "evidence-drafts").await? })
    }

    /// The intervals whose last write was cut short. [`Self::add`] finishes it.
    pub fn interrupted(&self) -> Vec<Interval> {
        self.drafts.index(|index| index.iter().copied().collect())
    }

    pub fn intervals(&self, intervals: impl RangeBounds<Interval>) -> Vec<Interval> {
        self.files.index(|index| index.range(intervals).copied().collect())
    }

    pub async fn get(&self, interval: Interval) -> Result<Vec<Evidence>, StoreError> {
        Ok(self.files.get(interval).await?.unwrap_or_default())
    }

    pub async fn add(&self, interval: Interval, fresh: &[Evidence]) -> Result<(), StoreError> {
        if let Some(draft) = self.drafts.get::<Vec<Evidence>>(interval).await? {
            self.files.put(interval, &draft).await?;
        }
        let old = self.get(interval).await?;
        let all = merge_evidence(&old, fresh);
        if all != old {
            if !old.is_empty() {
                self.drafts.put(interval, &all).await?;
            }
            self.files.put(interval, &all).await?;
        }
        self.drafts.remove(interval).await
    }
}

/// One proof of each offence, and the old one where both have it.
pub(crate) fn merge_evidence(old: &[Evidence], fresh: &[Evidence]) -> Vec<Evidence> {
    let mut all = [old, fresh].concat();
    all.sort_by_key(|evidence| (evidence.accused(), evidence.kind()));
    all.dedup_by_key(|evidence| (evidence.accused(), evidence.kind()));
    all.truncate(EVIDENCE_PER_INTERVAL_MAX);
    all
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::tests::proof_against;
    use commonware_runtime::{Runner, Supervisor, deterministic};

    #[test]
    fn a_crash_while_a_file_of_evidence_is_replaced_loses_none() {
        deterministic::Runner::default().start(async |context| {
            let store = EvidenceStore::open(context.child("first")).await.unwrap();
            store.add(7, &[proof_against(2)]).await.unwrap();
            // The new draft is on disk, and the old file has just been removed.
            store.drafts.put(7, &vec![proof_against(2), proof_against(3)]).await.unwrap();
            store.files.remove(7).await.unwrap();
            drop(store);

            let store = EvidenceStore::open(context.child("second")).await.unwrap();
            assert_eq!(store.interrupted(), [7]);
            store.add(7, &[proof_against(4)]).await.unwrap();
            assert_eq!(store.get(7).await.unwrap(), [2, 3, 4].map(proof_against));
            assert!(store.interrupted().is_empty());
        });
    }
}
