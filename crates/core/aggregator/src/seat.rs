//! Who this worker is, and whom it serves.

use crate::{Keyring, Peer};
use gridsum_crypto::dealing::{MeterKeys, Submission, Verifier};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::committee::{Committee, CommitteeError};
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::lane::{Scope, Slot};
use gridsum_protocol::report::{Header, Report};
use gridsum_protocol::roster::Roster;
use gridsum_protocol::slice_roster::{ServedMeter, SliceRoster};
use gridsum_protocol::{Interval, MeterId, Slice, Threshold};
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
    pub roster: Arc<ServedRoster>,
    /// The pads that it shares with them.
    pub keyring: Keyring,
    /// In an overlap, a seat for the rows that have been replaced and still count. A meter has one place for both.
    pub former: Option<Arc<Seat>>,
    /// Checks reports, and takes this operator's shares of them.
    pub verifier: Verifier,
}

/// A slice of the roster without its exchange keys. The [`Keyring`] has those.
pub type ServedRoster = SliceRoster<ServedMeter>;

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
        let (roster, exchange_keys) = roster.split_off_exchange_keys();
        let (roster, keyring) = (Arc::new(roster), Keyring::new(exchange_keys));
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

    /// The same, if a report is under that row. Unless the two rows have one key, that takes a signature's check.
    pub fn former_row_of(&self, slot: Slot, report: &Report) -> Option<(&Seat, Slot)> {
        self.former_row(slot).filter(|(former, former_slot)| {
            let row = former.roster.meter(*former_slot);
            row.class == report.header().class
                && (row.signing_key == self.roster.meter(slot).signing_key
                    || report.claim(row.signing_key).verify(&self.committee.keyset()))
        })
    }

    /// The seat and the slot of the row that a report is judged by.
    pub(crate) fn row_of(&self, slot: Slot, report: &Report) -> (&Seat, Slot) {
        self.former_row_of(slot, report).unwrap_or((self, slot))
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
        let fits = |(seat, slot): (&Seat, Slot)| seat.roster.meter(slot).class == header.class;
        if fits((self, slot)) || self.former_row(slot).is_some_and(fits) {
            Ok(slot)
        } else {
            Err(Notice::WrongClass)
        }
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

    /// A signed report, with the keys and pads of the row in this slot. `None` if its exchange key is no group element.
    pub fn submission<'a>(&'a self, slot: Slot, report: &'a Report) -> Option<Submission<'a>> {
        let keys = MeterKeys {
            signing: self.roster.meter(slot).signing_key,
            exchange: self.keyring.exchange_key(slot),
        };
        Some(Submission { dealing: report.dealing(), keys, pads: self.keyring.pads(self, slot)? })
    }
}
