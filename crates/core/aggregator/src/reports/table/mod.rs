//! All that a round knows about each report that it has heard of. `writing.rs` says which part may change what.

mod ids;
mod writing;

pub(crate) use ids::FirstIds;

use super::Location;
use crate::{Asker, Seat};
use gridsum_protocol::lane::{Batch, Entry, Slot};
use gridsum_protocol::{Operator, OperatorSet, ReportId, Threshold};
use std::ops::Index;

/// Names a [`Candidate`] in four bytes, where an [`Entry`] takes 36.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(pub u32);

/// A report that has arrived or that a followed lane mentions, and that may therefore come to be counted.
///
/// Meters arrive in no order, so much of a round's own time goes in waiting for these to come from memory. So one has only
/// what each of a report's seven passes needs. The [`Table`] has its id and its waiter in other columns.
#[derive(Clone, Debug, Default)]
#[repr(align(16))]
pub(crate) struct Candidate {
    /// Where it is on disk.
    pub location: Option<Location>,
    /// Its meter signed it: that was checked here, or by one of `f + 1` passers. The id covers the signature.
    pub signed: bool,
    /// Who passed it, on the branches that this operator follows.
    pub passes: OperatorSet,
    /// Who failed it, likewise.
    pub fails: OperatorSet,
    pub verification: Verification,
    /// It came before admission ended, and the lane may not end until it is verified.
    pub due: bool,
    /// Some peer has been asked for it.
    pub asked: bool,
    inclusion: Inclusion,
    /// It has a waiter, so that the column of those is read only for one that is there.
    is_awaited: bool,
    place: Place,
}

/// Where a row is among its meter's candidates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Place {
    /// The meter has none.
    #[default]
    Blank,
    Last,
    NotLast,
}

const _: () = assert!(size_of::<Candidate>() == 16);

impl Candidate {
    pub fn is_stored(&self) -> bool {
        self.location.is_some()
    }

    /// Whether it is stored and known to be signed by its meter.
    ///
    /// A hacked meter can send junk with a good ticket. So only such a copy supports a conflict or evidence, or is
    /// served to a peer.
    pub fn is_held(&self) -> bool {
        self.is_stored() && self.signed
    }

    /// Whether a meter's first candidate is its only one.
    pub fn is_last(&self) -> bool {
        self.place == Place::Last
    }

    /// Whose lanes pass or fail it. They have it, unless they lie.
    pub fn attesters(&self) -> OperatorSet {
        OperatorSet(self.passes.0 | self.fails.0)
    }

    /// Whether a peer could supply it: it is not stored, and not known to be forged.
    pub fn is_lacking(&self) -> bool {
        !self.is_stored() && self.verification != Verification::Forged
    }

    /// A quorum passed it, so it is valid and can be fetched. Its meter has no other, unless an operator was restored.
    pub fn is_certified(&self, threshold: Threshold) -> bool {
        self.passes.len() >= threshold.quorum()
    }

    /// An honest operator found it bad. Then at most `f` shares fit, and no quorum can ever pass it.
    pub fn is_invalid(&self, threshold: Threshold) -> bool {
        matches!(self.verification, Verification::Bad | Verification::Failed)
            || self.fails.len() >= threshold.witnesses()
    }
}

/// Whether a report is in the sums, and on the list.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Inclusion {
    /// It is in the running sums.
    pub summed: bool,
    /// It is on the inclusion list, or before the decision on the draft of it.
    pub listed: bool,
}

impl Inclusion {
    pub fn disagree(self) -> bool {
        self.summed != self.listed
    }
}

/// How far this operator has got with verifying a report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Verification {
    #[default]
    None,
    /// It came to be relayed, and waits until a peer has passed it.
    Deferred,
    /// A job is working on it.
    Pending,
    /// Good, and chosen as this meter's one pass.
    Passed,
    /// A bad proof or share.
    Bad,
    /// Bad, and chosen as this meter's one fail.
    Failed,
    /// Its meter did not sign it.
    Forged,
}

/// What a job needs to read a stored report back, and to check it against its id.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Located {
    pub key: Key,
    pub entry: Entry,
    pub location: Location,
    pub signed: bool,
}

/// All candidates. Nearly every meter has just one, whose key is the meter's slot. Any further ones get the keys after
/// the last slot, and are linked from their meter's first.
///
/// In an overlap a replaced meter has a second slot, for its former row. Until the list is drawn up the two are as two
/// meters, and "meter" in a round means one of them.
pub(crate) struct Table {
    meters: usize,
    slots: usize,
    /// How many meters of other slices a lane may name.
    afar: usize,
    /// By slot, the same meter's other slot, or else the slot itself. Empty outside an overlap.
    twins: Vec<Slot>,
    /// By slot, each meter's first candidate. The columns are empty until they are needed, so that past intervals in which
    /// nothing came take no memory.
    firsts: Vec<Candidate>,
    first_ids: FirstIds,
    others: Vec<(Entry, Candidate)>,
    /// By key, the same meter's next candidate. Empty until a meter has two.
    nexts: Vec<Key>,
    /// By key, the first asker to wait for the verdict. Admission keeps any others.
    waiters: Vec<Option<Asker>>,
    /// By slot, whose lanes have declared their pass of that meter lost. Empty until one does.
    losses: Vec<OperatorSet>,
    /// By slot, whose lanes passed a report of that meter after marking a boot. Empty until one does.
    provisional: Vec<OperatorSet>,
    stored: usize,
}

impl Table {
    pub fn new(meters: usize) -> Self {
        let (twins, firsts, first_ids, others, nexts, waiters, losses, provisional) = Default::default();
        Self {
            meters,
            slots: meters,
            afar: 0,
            twins,
            firsts,
            first_ids,
            others,
            nexts,
            waiters,
            losses,
            provisional,
            stored: 0,
        }
    }

    pub fn for_seat(seat: &Seat) -> Self {
        let (meters, slots) = (seat.roster.meters().len(), seat.slots());
        let mut twins = Vec::from_iter(0..if slots > meters { slots as Slot } else { 0 });
        (meters..slots).for_each(|former| twins.swap(former, seat.enrolled(former as Slot) as usize));
        let is_lead = seat.me.slice == 0 && seat.committee.slices() > 1;
        let afar =
            seat.roster.districts().iter().filter(|_| is_lead).map(|it| it.count.enrolled as usize).sum();
        Self { slots, afar, twins, ..Self::new(meters) }
    }

    pub fn meters(&self) -> usize {
        self.meters
    }

    pub fn slots(&self) -> usize {
        self.slots
    }

    /// The other slot of a meter that has two.
    #[inline]
    pub fn twin(&self, slot: Slot) -> Option<Slot> {
        self.twins.get(slot as usize).copied().filter(|&twin| twin != slot)
    }

    /// The roster's slot for the meter in this one.
    #[inline]
    pub fn enrolled(&self, slot: Slot) -> Slot {
        self.twin(slot).map_or(slot, |twin| twin.min(slot))
    }

    /// Whether a batch is well formed for a round with these slots.
    pub fn fits(&self, batch: &Batch, threshold: Threshold) -> bool {
        batch.is_well_formed_for(threshold, self.meters, self.slots, self.afar)
    }

    pub fn afar(&self) -> usize {
        self.afar
    }

    /// How many reports have been stored.
    pub fn stored(&self) -> usize {
        self.stored
    }

    /// A candidate's meter.
    #[inline]
    pub fn slot(&self, key: Key) -> Slot {
        self.other(key).map_or(key.0, |index| self.others[index].0.slot)
    }

    /// A candidate's id. It is not in the same cache line.
    #[inline]
    pub fn id(&self, key: Key) -> ReportId {
        self.other(key).map_or_else(|| self.first_ids.read(key.0), |index| self.others[index].0.id)
    }

    #[inline]
    pub fn entry(&self, key: Key) -> Entry {
        Entry { slot: self.slot(key), id: self.id(key) }
    }

    pub fn entries(&self, keys: &[Key]) -> Vec<Entry> {
        self.first_ids.prefetch(keys.iter().map(|key| key.0));
        keys.iter().map(|&key| self.entry(key)).collect()
    }

    pub fn first_ids(&self) -> &FirstIds {
        &self.first_ids
    }

    #[inline]
    pub fn waiter(&self, key: Key) -> Option<Asker> {
        self[key].is_awaited.then(|| self.waiters[key.0 as usize])?
    }

    /// Where those of these candidates are that are stored.
    pub fn locate(&self, keys: impl IntoIterator<Item = Key>) -> Vec<Located> {
        let located = |key: Key| {
            let candidate = &self[key];
            Some(Located {
                key,
                entry: self.entry(key),
                location: candidate.location?,
                signed: candidate.signed,
            })
        };
        let keys = Vec::from_iter(keys);
        self.first_ids.prefetch(keys.iter().map(|key| key.0));
        keys.into_iter().filter_map(located).collect()
    }

    /// The candidates that are listed but not summed, or summed but not listed.
    pub fn mismatched(&self) -> impl Iterator<Item = Key> {
        self.keys().filter(|&key| self.inclusion(key).disagree())
    }

    /// One more than the highest key.
    pub fn len(&self) -> usize {
        self.firsts.len() + self.others.len()
    }

    /// Brings these meters' first candidates into the processor's cache. In a loop this tight, the waits for memory
    /// overlap, where the real work would take them one at a time.
    pub fn prefetch(&self, slots: impl Iterator<Item = Slot>) {
        let firsts = slots.filter_map(|slot| self.firsts.get(slot as usize));
        std::hint::black_box(firsts.fold(0, |all, first| all | first.passes.0));
    }

    /// The same for their waiters.
    pub fn prefetch_waiters(&self, slots: impl Iterator<Item = Slot>) {
        let waiters = slots.filter_map(|slot| self.waiters.get(slot as usize));
        waiters.for_each(|waiter| _ = std::hint::black_box(*waiter));
    }

    /// The same for every column.
    pub fn prefetch_all(&self, slots: impl Iterator<Item = Slot> + Clone) {
        self.prefetch(slots.clone());
        self.first_ids.prefetch(slots.clone());
        self.prefetch_waiters(slots);
    }

    /// Every key. That includes the slots of meters that have no candidate yet, whose rows are blank.
    pub fn keys(&self) -> impl Iterator<Item = Key> + use<> {
        (0..self.len() as u32).map(Key)
    }

    pub fn inclusion(&self, key: Key) -> Inclusion {
        self[key].inclusion
    }

    #[inline]
    pub fn find(&self, entry: &Entry) -> Option<Key> {
        self.keys_of(entry.slot).find(|&key| self.id(key) == entry.id)
    }

    /// Takes the memory for the columns, unless that is done. It is slow enough to be worth doing before the burst.
    #[inline]
    pub fn reserve(&mut self) {
        if self.firsts.is_empty() {
            self.firsts.resize(self.slots, Candidate::default());
            self.first_ids = FirstIds::new(self.slots);
            grow(&mut self.waiters, self.slots, None);
        }
    }

    /// Finds a candidate, or adds it. The caller has checked that the slot exists.
    #[inline]
    pub fn intern(&mut self, entry: &Entry) -> Key {
        self.reserve();
        if self.firsts[entry.slot as usize].place == Place::Blank {
            self.firsts[entry.slot as usize].place = Place::Last;
            self.first_ids.set(entry.slot, &entry.id);
            return Key(entry.slot);
        }
        self.find(entry).unwrap_or_else(|| self.add_rival(entry))
    }

    fn add_rival(&mut self, entry: &Entry) -> Key {
        let (key, last) =
            (Key(self.len() as u32), self.keys_of(entry.slot).last().unwrap_or(Key(entry.slot)));
        self.others.push((*entry, Candidate { place: Place::Last, ..Candidate::default() }));
        self.row_mut(last).place = Place::NotLast;
        let len = self.len();
        grow(&mut self.nexts, len, key)[last.0 as usize] = key;
        key
    }

    /// The keys of one meter's candidates.
    #[inline]
    pub fn keys_of(&self, slot: Slot) -> impl Iterator<Item = Key> + Clone {
        let first =
            self.firsts.get(slot as usize).filter(|first| first.place != Place::Blank).map(|_| Key(slot));
        std::iter::successors(first, |&key| self.next(key))
    }

    #[inline]
    fn next(&self, key: Key) -> Option<Key> {
        (self[key].place == Place::NotLast).then(|| self.nexts[key.0 as usize])
    }

    /// Calls `visit` for each of one meter's candidates. Unlike an iterator, this lets it change the table.
    #[inline]
    pub fn update(&mut self, slot: Slot, mut visit: impl FnMut(&mut Self, Key)) {
        let mut next = self.keys_of(slot).next();
        while let Some(key) = next {
            visit(self, key);
            next = self.next(key);
        }
    }

    /// One meter's candidates.
    #[inline]
    pub fn of(&self, slot: Slot) -> impl Iterator<Item = &Candidate> {
        self.keys_of(slot).map(|key| &self[key])
    }

    /// A meter's one candidate that a lane has passed, unless it has none or several.
    #[inline]
    pub fn only_passed(&self, slot: Slot) -> Option<Key> {
        let mut passed = self.keys_of(slot).filter(|&key| !self[key].passes.is_empty());
        passed.next().filter(|_| passed.next().is_none())
    }

    /// The meters that have more than one candidate. One comes up once for each beyond its first.
    pub fn meters_with_rivals(&self) -> impl Iterator<Item = Slot> {
        self.others.iter().map(|(entry, _)| entry.slot)
    }

    /// Whether a quorum passed it without a provisional pass. No other report of its meter can have that, whoever has been
    /// restored.
    #[inline]
    pub fn is_firm(&self, key: Key, threshold: Threshold) -> bool {
        let provisional = self.provisional.get(self.slot(key) as usize).copied().unwrap_or_default();
        OperatorSet(self[key].passes.0 & !provisional.0).len() >= threshold.quorum()
    }

    /// Whether any report of the meter is stored, so that admission takes no other.
    #[inline]
    pub fn stores_any(&self, slot: Slot) -> bool {
        self.of(slot).any(Candidate::is_stored)
    }

    /// Whether this operator holds two reports that the meter signed.
    pub fn has_conflict(&self, slot: Slot) -> bool {
        self.of(slot).filter(|candidate| candidate.is_held()).nth(1).is_some()
    }

    /// Whether this operator has used its one pass for the meter.
    #[inline]
    pub fn has_passed(&self, slot: Slot) -> bool {
        self.of(slot).any(|candidate| candidate.verification == Verification::Passed)
    }

    /// Whether a lane has used its one fail for the meter.
    pub fn has_failed(&self, operator: Operator, slot: Slot) -> bool {
        self.of(slot).any(|candidate| candidate.fails.contains(operator))
    }

    /// Whether an operator has declared that it lost the report which it passed for the meter.
    pub fn has_lost(&self, operator: Operator, slot: Slot) -> bool {
        self.losses.get(slot as usize).is_some_and(|authors| authors.contains(operator))
    }

    /// Whether this operator, `me`, may still fail a report of the meter, or declare its pass lost. A lane has room for only
    /// one of the two, and only a meter that signs two reports can give cause for both.
    pub fn may_fail_or_lose(&self, me: Operator, slot: Slot) -> bool {
        let has_chosen_a_fail = self.of(slot).any(|candidate| candidate.verification == Verification::Failed);
        !has_chosen_a_fail && !self.has_failed(me, slot) && !self.has_lost(me, slot)
    }

    /// Whether a stored report is still to be verified. Once another report of its meter has been passed here, only its
    /// signature matters, since that would prove a conflict.
    #[inline]
    pub fn needs_verifying(&self, key: Key) -> bool {
        let candidate = &self[key];
        candidate.verification == Verification::None
            && candidate.is_stored()
            && !(candidate.signed && self.has_passed(self.slot(key)))
    }

    /// Whether no more of the meter's reports need to be fetched before the decision.
    ///
    /// With two that the meter signed, every pass of that meter is settled here. Peers need two as well. They get their
    /// second from this operator, `me`, once its lane has passed or failed one.
    pub fn has_enough(&self, slot: Slot, me: Operator) -> bool {
        let mentioned = |it: &Candidate| {
            matches!(it.verification, Verification::Passed | Verification::Failed) || it.fails.contains(me)
        };
        self.has_conflict(slot) && self.of(slot).any(mentioned)
    }

    /// Whether nothing more need be learnt about an author's pass before sealing.
    ///
    /// Every pass of an honest lane gets here: the other honest operators fetch the report, and then pass it,
    /// fail it, or mention another report of the same meter, which this operator fetches in turn.
    ///
    /// A declaration of loss settles only its own author's pass. If it settled the report, a liar could pass any
    /// report, declare it lost, and so have honest operators seal without its certificate.
    #[inline]
    pub fn is_settled(&self, author: Operator, key: Key, threshold: Threshold) -> bool {
        let candidate = &self[key];
        candidate.is_certified(threshold)
            || candidate.is_invalid(threshold)
            || self.has_conflict(self.slot(key))
            || self.has_lost(author, self.slot(key))
    }

    /// The index in `others` of a candidate that is not its meter's first.
    #[inline]
    fn other(&self, key: Key) -> Option<usize> {
        (key.0 as usize).checked_sub(self.slots)
    }

    #[inline]
    fn row_mut(&mut self, key: Key) -> &mut Candidate {
        match self.other(key) {
            None => &mut self.firsts[key.0 as usize],
            Some(index) => &mut self.others[index].1,
        }
    }
}

/// Lengthens a column. Left to itself, a vector would double for the sake of one rival.
fn grow<T: Clone>(column: &mut Vec<T>, len: usize, blank: T) -> &mut [T] {
    if column.len() < len {
        if column.capacity() < len {
            column.reserve_exact(len + len / 16 - column.len());
        }
        column.resize(len, blank);
    }
    column
}

impl Index<Key> for Table {
    type Output = Candidate;

    #[inline]
    fn index(&self, key: Key) -> &Candidate {
        match self.other(key) {
            None => &self.firsts[key.0 as usize],
            Some(index) => &self.others[index].1,
        }
    }
}
