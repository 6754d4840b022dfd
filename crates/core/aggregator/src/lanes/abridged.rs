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

    /// Adds the ids of the passes at these positions.
    pub(super) fn give_ids(&mut self, positions: &[u16], passes: &[Key], table: &Table) {
        let keys = || positions.iter().map(|&position| passes[usize::from(position)]);
        table.first_ids().prefetch(keys().map(|key| key.0));
        self.ids.extend(positions.iter().copied().zip(keys().map(|key| table.id(key))));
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

    /// Gives each pass a key. The batch that comes with those has no ids, until [`AbridgedBatch::give_ids`].
    pub(super) fn intern(self, table: &mut Table) -> (Vec<Key>, AbridgedBatch) {
        let Self(mut batch) = self;
        let mut keys: Vec<_> = batch.slots.iter().copied().map(Key).collect();
        for (position, id) in batch.ids.drain(..).map(|(position, id)| (usize::from(position), id)) {
            keys[position] = table.intern(&Entry { slot: batch.slots[position], id });
        }
        (keys, batch)
    }
}
