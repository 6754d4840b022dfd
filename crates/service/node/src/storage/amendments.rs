//! Changes on disk: those that wait, and those that were adopted.

use super::StoreError;
use super::interval_store::IntervalStore;
use crate::Runtime;
use crate::peers::Abstentions;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::amendment::Amendment;
use gridsum_protocol::application::Application;
use gridsum_protocol::certificate::Certificate;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::{Hash, Interval, wire};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The files of waiting and adopted changes. Every adoption is kept for good, since the roster is derived from them.
pub(crate) struct AmendmentStore<E> {
    adoptions: IntervalStore<E>,
    /// One file for each [`PendingRecord`], numbered in order of arrival and not by interval.
    waiting: IntervalStore<E>,
    /// The number of each file in `waiting`, by [`PendingRecord::name`].
    files: BTreeMap<Hash, u64>,
    /// One file that says how far the totals have been read, so that a start need not read all those since the last
    /// adoption.
    bookmark: IntervalStore<E>,
    /// While totals that were skipped have yet to be read, an empty file with the number of the first.
    unread: IntervalStore<E>,
}

impl<E: Runtime> AmendmentStore<E> {
    pub async fn open(context: E) -> Result<Self, StoreError> {
        let store = |name| IntervalStore::open(context.child(name), name);
        Ok(Self {
            adoptions: store("adoptions").await?,
            waiting: store("amendments").await?,
            bookmark: store("bookmark").await?,
            unread: store("unread").await?,
            files: BTreeMap::new(),
        })
    }

    /// Adds the stored adoptions to a history, up to the first that is damaged. Returns the interval before which the
    /// history is then known to be complete.
    pub async fn replay(&self, history: &mut History) -> Result<Interval, StoreError> {
        for interval in self.adoptions.index(Clone::clone) {
            let adoption = self.adoptions.get::<Adoption>(interval).await?;
            if adoption.is_none_or(|adoption| history.extend(Arc::new(adoption)).is_err()) {
                break;
            }
        }
        let bookmark = self.bookmark.get::<(Interval, Hash)>(0).await?;
        let marked = bookmark.filter(|(_, tip)| *tip == history.next_place().previous);
        let adopted = history.adoptions().last().map(|adoption| adoption.interval() + 1);
        Ok(marked.map(|(settled, _)| settled).max(adopted).unwrap_or(0))
    }

    /// What was waiting, oldest first.
    pub async fn waiting(&mut self) -> Result<Vec<PendingRecord>, StoreError> {
        let mut waiting = Vec::new();
        for file in self.waiting.index(Clone::clone) {
            if let Some(kept) = self.waiting.get::<PendingRecord>(file).await? {
                self.files.insert(kept.name(), file);
                waiting.push(kept);
            }
        }
        Ok(waiting)
    }

    pub async fn add(&mut self, kept: &PendingRecord) -> Result<(), StoreError> {
        if !self.files.contains_key(&kept.name()) {
            let file = self.waiting.index(|files| files.last().map_or(0, |last| last + 1));
            self.waiting.put(file, kept).await?;
            self.files.insert(kept.name(), file);
        }
        Ok(())
    }

    /// Removes the files of what no longer waits.
    pub async fn retain(&mut self, waits: impl Fn(&Hash) -> bool) -> Result<(), StoreError> {
        for (_, file) in self.files.extract_if(.., |digest, _| !waits(digest)).collect::<Vec<_>>() {
            self.waiting.remove(file).await?;
        }
        Ok(())
    }

    pub async fn adopt(&self, adoption: &Adoption) -> Result<(), StoreError> {
        self.adoptions.put(adoption.interval(), adoption).await
    }

    /// The first interval that was skipped, and whose totals have not been read since.
    pub fn unread(&self) -> Option<Interval> {
        self.unread.index(|files| files.first().copied())
    }

    pub async fn mark_unread(&self, first: Option<Interval>) -> Result<(), StoreError> {
        if let Some(first) = first.filter(|first| !self.unread.has(*first)) {
            self.unread.put(first, &()).await?;
        }
        for old in self.unread.index(Clone::clone).into_iter().filter(|old| Some(*old) != first) {
            self.unread.remove(old).await?;
        }
        Ok(())
    }

    /// Notes that `history` has every adoption before `settled`.
    pub async fn mark(&self, settled: Interval, history: &History) -> Result<(), StoreError> {
        self.bookmark.put(0, &(settled, history.next_place().previous)).await
    }
}

/// An amendment, application or certificate that waits. Each has a file of its own, so that a torn write cannot damage
/// another, on which a signature or a vote may rest.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum PendingRecord {
    Amendment(Arc<Amendment>),
    Application(Application),
    Certificate(Certificate),
    /// A quorum of them, while their interval waits for its totals.
    Abstentions(Abstentions),
}

impl PendingRecord {
    pub fn name_of_certificate(certificate: &Certificate) -> Hash {
        wire::digest("gridsum/1 kept certificate", &certificate.motion)
    }

    pub fn name_of_abstentions(quorum: &Abstentions) -> Hash {
        wire::digest("gridsum/1 kept abstentions", &quorum.interval)
    }

    fn name(&self) -> Hash {
        match self {
            Self::Amendment(amendment) => amendment.digest(),
            Self::Application(application) => application.digest(),
            Self::Certificate(certificate) => Self::name_of_certificate(certificate),
            Self::Abstentions(quorum) => Self::name_of_abstentions(quorum),
        }
    }
}
