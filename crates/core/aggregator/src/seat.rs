//! Who this worker is, and whom it serves.

use crate::{Keyring, Peer};
use gridsum_crypto::{Scalar, Share, ShareKey};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::committee::{Committee, CommitteeError};
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::lane::{Scope, Slot};
use gridsum_protocol::report::Header;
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
    share_key: ShareKey,
}

/// A slice of the roster without its exchange keys. The [`Keyring`] has those, for as long as it needs them.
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
        let share_key = ShareKey::new(committee.threshold(), operator);
        Ok(Self { committee, me: Peer { operator, slice }, secrets, roster, keyring, share_key })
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
        if self.roster.meter(slot).class == header.class { Ok(slot) } else { Err(Notice::WrongClass) }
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
    }

    /// This operator's share of a report. `None` if the dealing is malformed.
    pub(crate) fn extract(&self, slot: Slot, header: &Header) -> Option<Share> {
        if header.commitments.len() != self.threshold().witnesses() {
            return None;
        }
        let offset = Option::from(Scalar::from_canonical_bytes(header.offset))?;
        Some(self.share_key.share(self.keyring.pads(self, slot)?, header.interval, &header.nonce, offset))
    }
}
