//! Who this worker is, and whom it serves.

use crate::verify::checks::authenticate;
use crate::verify::order;
use crate::{Keyring, Peer};
use gridsum_crypto::dealing::{MeterKeys, Submission, Verifier};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::committee::{Committee, CommitteeError};
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::lane::{Scope, Slot};
use gridsum_protocol::report::{Header, Report};
use gridsum_protocol::roster::Roster;
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Interval, MeterId, OperatorSet, Slice, Threshold};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::sync::Arc;

/// One worker's place under one committee and one roster. Rounds and their jobs share it.
pub struct Seat {
    /// The committee.
    pub committee: Committee,
    /// This worker.
    pub me: Peer,
    /// Its operator's secrets.
    pub secrets: OperatorSecrets,
    /// The meters of its slice.
    pub roster: Arc<SliceRoster>,
    /// The pads that it shares with them.
    pub keyring: Keyring,
    /// In an overlap, a seat for the rows that have been replaced and still count. In a round they have the slots after
    /// the roster's, so that a device and its replacement never compete for a place or a pass.
    pub former: Option<Arc<Seat>>,
    /// Checks reports, and takes this operator's shares of them.
    pub verifier: Verifier,
}

impl Seat {
    /// Checks that the secrets are a member's, and picks this worker's meters out of the roster.
    pub fn new(
        committee: Committee,
        roster: &Roster,
        secrets: OperatorSecrets,
        slice: Slice,
    ) -> Result<Self, CommitteeError> {
        let roster = SliceRoster::new(roster, |meter| committee.slice_of(meter) == slice);
        Self::with_slice(committee, roster, secrets, slice)
    }

    /// The same, given this worker's meters.
    pub fn with_slice(
        committee: Committee,
        roster: SliceRoster,
        secrets: OperatorSecrets,
        slice: Slice,
    ) -> Result<Self, CommitteeError> {
        let operator = committee.identify(&secrets)?;
        if slice >= committee.slices() {
            return Err(CommitteeError::Rule("the committee file lists no worker with this number"));
        }
        let (keyring, roster) =
            (Keyring::new(roster.meters().len(), secrets.coalitions.len()), Arc::new(roster));
        let verifier = Verifier::new(committee.threshold(), committee.keyset(), operator);
        Ok(Self { committee, me: Peer { operator, slice }, secrets, roster, keyring, former: None, verifier })
    }

    /// Lets the rows count that [`SliceRoster::replaced_in`] has found.
    pub fn with_former(self, replaced: SliceRoster) -> Result<Self, CommitteeError> {
        let former = Self::with_slice(self.committee.clone(), replaced, self.secrets.clone(), self.me.slice)?;
        Ok(Self { former: Some(Arc::new(former)), ..self })
    }

    /// The seat and the slot of a meter's former row, if it has one that counts.
    pub fn former_row(&self, slot: Slot) -> Option<(&Seat, Slot)> {
        let former = self.former.as_deref()?;
        Some((former, former.roster.slot(self.roster.meter(slot).meter)?))
    }

    /// How many slots a round has: one for each meter, and one for each former row.
    pub fn slots(&self) -> usize {
        self.roster.meters().len() + self.former.as_ref().map_or(0, |former| former.slots())
    }

    /// A slot's *line*. The reports of one line have the same checkers, so those that come together are certified together.
    pub fn line(&self, slot: Slot) -> usize {
        order::line(self.threshold(), slot)
    }

    /// The `f + 1` operators that check the signature of a slot's report without waiting for others.
    pub fn first_checkers(&self, interval: Interval, slot: Slot) -> OperatorSet {
        let threshold = self.threshold();
        let position = |operator| order::CheckingOrder::new(threshold, operator, interval).position(slot);
        threshold.operators().filter(|&operator| position(operator) <= threshold.faults()).collect()
    }

    /// How many lines there are: at most 30.
    pub fn lines(&self) -> usize {
        order::lines(self.threshold())
    }

    /// The slot that a meter's former row has in a round.
    pub fn former_slot(&self, slot: Slot) -> Option<Slot> {
        self.former_row(slot).map(|(_, former)| self.roster.meters().len() as Slot + former)
    }

    /// The seat that has the row of one of a round's slots, and its slot there.
    pub(crate) fn row(&self, slot: Slot) -> (&Seat, Slot) {
        self.former
            .as_deref()
            .zip(slot.checked_sub(self.roster.meters().len() as Slot))
            .unwrap_or((self, slot))
    }

    /// The roster's slot for the meter in one of a round's slots.
    pub fn enrolled(&self, slot: Slot) -> Slot {
        if (slot as usize) < self.roster.meters().len() {
            return slot;
        }
        let (former, slot) = self.row(slot);
        self.roster.slot(former.roster.meter(slot).meter).expect("a former row is an enrolled meter's")
    }

    /// The district that a report in one of a round's slots counts in.
    pub(crate) fn district_of(&self, slot: Slot) -> usize {
        self.roster.district_of(self.enrolled(slot))
    }

    /// Those of a meter's slots whose rows have a report's class.
    pub(crate) fn slots_for(&self, slot: Slot, header: &Header) -> impl Iterator<Item = Slot> {
        let class = header.class;
        [slot].into_iter().chain(self.former_slot(slot)).filter(move |&slot| {
            let (seat, slot) = self.row(slot);
            seat.roster.meter(slot).class == class
        })
    }

    /// Which of a meter's slots a screened report, or a question, is for. `key` is that of its good ticket.
    pub fn place(&self, slot: Slot, report: Option<&Report>, key: TicketKey) -> Slot {
        let Some(former) = self.former_slot(slot) else { return slot };
        let fits = |slot| {
            let (seat, slot) = self.row(slot);
            seat.keyring.ticket_key(slot) == Some(key)
                && report.is_none_or(|report| report.header().class == seat.roster.meter(slot).class)
        };
        // Only rows that differ in nothing but the signing key need this. The report is verified in its slot all the same.
        let is_signed = |report| {
            authenticate(self, [(former, report)].into_iter(), &mut ChaCha20Rng::seed_from_u64(0))[0]
        };
        if fits(former) && (!fits(slot) || report.is_some_and(is_signed)) { former } else { slot }
    }

    /// `n` and `f`.
    pub fn threshold(&self) -> Threshold {
        self.committee.threshold()
    }

    /// The same slice's workers at the other operators.
    pub fn counterparts(&self) -> impl Iterator<Item = Peer> + Clone + use<> {
        let me = self.me;
        let others = self.threshold().operators().filter(move |&operator| operator != me.operator);
        others.map(move |operator| Peer { operator, ..me })
    }

    /// Names this worker's lanes for an interval.
    pub fn scope(&self, interval: Interval) -> Scope {
        let committee = self.committee.fingerprint();
        Scope { committee, roster: self.roster.digest(), interval, slice: self.me.slice }
    }

    /// Finds the meter of a report that belongs here, by the checks that need no cryptography.
    pub fn screen(&self, interval: Interval, header: &Header) -> Result<Slot, Notice> {
        if header.interval != interval {
            return Err(Notice::WrongInterval);
        }
        if header.epoch != self.committee.terms().epoch {
            return Err(Notice::WrongEpoch);
        }
        let slot = self.find(header.meter)?;
        self.slots_for(slot, header).next().map(|_| slot).ok_or(Notice::WrongClass)
    }

    /// Finds a meter that this worker serves.
    pub fn find(&self, meter: MeterId) -> Result<Slot, Notice> {
        self.roster.slot(meter).ok_or_else(|| match self.committee.slice_of(meter) {
            slice if slice == self.me.slice => Notice::UnknownMeter,
            slice => Notice::WrongWorker(slice),
        })
    }

    /// Derives a meter's pads now, if they are not yet known, so that its report need not wait for it.
    pub fn warm(&self, slot: Slot) {
        self.keyring.pads(self, slot);
        self.former_row(slot).into_iter().for_each(|(former, slot)| former.warm(slot));
    }

    /// The same for many, which is quicker for each.
    pub fn warm_all(&self, slots: impl Iterator<Item = Slot> + Clone) {
        self.keyring.derive_all(self, slots.clone());
        slots.for_each(|slot| self.warm(slot));
    }

    /// A signed report, with the keys and pads of the row in this slot. `None` if its exchange key is no group element.
    pub fn submission<'a>(&'a self, slot: Slot, report: &'a Report) -> Option<Submission<'a>> {
        let row = self.roster.meter(slot);
        let keys = MeterKeys { signing: row.signing_key, exchange: row.exchange_key };
        Some(Submission { dealing: report.dealing(), keys, pads: self.keyring.pads(self, slot)? })
    }
}
