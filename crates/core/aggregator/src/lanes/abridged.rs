//! A long batch without the ids that its reader has. It never leaves the worker, so it needs neither tags nor parities.

use crate::{Key, Table};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::keys::Signature;
use gridsum_protocol::lane::{Batch, Body, Entry, Head, Scope, Slot};
use gridsum_protocol::{Operator, ReportId};

/// A batch of attestations, in which a pass has its id only if that is not *implied*.
///
/// In the write-ahead log, the implied id is that of the meter's only report with a pass in an earlier record. So an id is
/// logged with its first pass, and not with all seven.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbridgedBatch {
    /// Whose lane.
    pub author: Operator,
    /// The head that it makes.
    pub head: Head,
    pub(super) previous: Head,
    slots: Vec<Slot>,
    /// Each with its position among the passes.
    ids: Vec<(u16, ReportId)>,
    pub(super) fails: Vec<Entry>,
    pub(super) signature: Signature,
}

impl AbridgedBatch {
    /// `None` unless the batch is of attestations.
    fn new(head: Head, batch: &Batch, is_implied: impl Fn(&Entry) -> bool) -> Option<Self> {
        let &Batch { author, previous, body: Body::Attested { ref passes, ref fails }, signature } = batch
        else {
            return None;
        };
        let given = passes.iter().zip(0..).filter(|(entry, _)| !is_implied(entry));
        let ids = given.map(|(entry, position)| (position, entry.id)).collect();
        let slots = passes.iter().map(|entry| entry.slot).collect();
        Some(Self { author, head, previous, slots, ids, fails: fails.clone(), signature })
    }

    /// The batch of a record, given the table that the records before it have made. `None` if those are not the ones that
    /// it was written after.
    pub(crate) fn restore(self, table: &Table, scope: &Scope) -> Option<Batch> {
        table.prefetch(self.slots.iter().copied());
        table.first_ids().prefetch(self.slots.iter().copied());
        let implied = |slot| table.only_passed(slot).map(|key| table.id(key)).unwrap_or_default();
        let mut passes: Vec<_> = self.slots.iter().map(|&slot| Entry { slot, id: implied(slot) }).collect();
        for (position, id) in self.ids {
            passes.get_mut(usize::from(position))?.id = id;
        }
        let Self { author, previous, fails, signature, .. } = self;
        let batch = Batch { author, previous, body: Body::Attested { passes, fails }, signature };
        (batch.head(scope) == self.head).then_some(batch)
    }
}

/// A well-formed batch that its author has signed. Here the implied id is that of the meter's first report in the table.
#[derive(Debug)]
pub(crate) struct CheckedBatch(AbridgedBatch);

impl CheckedBatch {
    /// The caller has checked the batch, and `is_first` accepts only a meter's first report. `None` unless it is of attestations.
    pub fn new(head: Head, batch: &Batch, is_first: impl Fn(&Entry) -> bool) -> Option<Self> {
        AbridgedBatch::new(head, batch, is_first).map(Self)
    }

    pub fn previous(&self) -> Head {
        self.0.previous
    }

    /// Gives each pass a key, and makes the batch's record. That must come before its passes are counted.
    pub(super) fn intern(self, table: &mut Table) -> (Vec<Key>, AbridgedBatch) {
        let Self(mut batch) = self;
        table.prefetch(batch.slots.iter().copied());
        let mut keys: Vec<_> = batch.slots.iter().copied().map(Key).collect();
        for (position, id) in batch.ids.iter().map(|&(position, id)| (usize::from(position), id)) {
            keys[position] = table.intern(&Entry { slot: batch.slots[position], id });
        }
        let given = keys.iter().zip(0..).filter(|&(&key, _)| table.only_passed(table.slot(key)) != Some(key));
        let given: Vec<_> = given.collect();
        batch.ids = given.into_iter().map(|(&key, position)| (position, table.id(key))).collect();
        (keys, batch)
    }
}
