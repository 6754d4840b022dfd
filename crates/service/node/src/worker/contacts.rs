//! What peers last said of themselves. Only `catch_up`, which hears it, can change it.

use super::{Membership, neighbours};
use crate::store::Held;
use gridsum_aggregator::Peer;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Hash, Interval, OperatorSet, UnixMs};
use std::collections::BTreeMap;
use tokio::sync::watch;

/// A peer that has been silent this long is taken to be down. Idle peers speak twice a second.
pub(super) const SILENCE_MS: u64 = 3_000;

#[derive(Clone)]
pub(super) struct Contacts {
    pub latest: watch::Receiver<BTreeMap<PublicKey, Contact>>,
    pub membership: Membership,
}

#[derive(Clone, Debug)]
pub(super) struct Contact {
    /// When it spoke, by this worker's clock.
    pub heard_ms: UnixMs,
    /// When, by its own.
    pub clock_ms: UnixMs,
    /// The totals that it claims to have.
    pub held: Held,
    /// The fingerprint of its first committee file.
    pub committee: Hash,
}

impl Contacts {
    pub fn get(&self, peer: &PublicKey) -> Option<Contact> {
        self.latest.borrow().get(peer).cloned()
    }

    /// The neighbours that have spoken lately, in an interval's committee or the next that this worker is in.
    pub fn recent(&self, interval: Interval, now: UnixMs) -> Vec<(Peer, PublicKey, Contact)> {
        let Some((committee, me)) = self.membership.engagement(interval) else { return Vec::new() };
        let recent = |key| self.get(&key).filter(|contact| contact.heard_ms.abs_diff(now) < SILENCE_MS);
        neighbours(&committee, me)
            .filter_map(|(peer, worker)| Some((peer, worker.link_key, recent(worker.link_key)?)))
            .collect()
    }

    /// Names the neighbours that say they started from another committee file. Their links work, but nothing
    /// that they sign verifies here.
    pub fn committee_mismatch(&self, interval: Interval, now: UnixMs) -> Option<String> {
        let (mine, contacts) = (self.membership.first_fingerprint(), self.recent(interval, now));
        let others = contacts.iter().filter(|(.., contact)| contact.committee != mine);
        let others: OperatorSet = others.map(|(peer, ..)| peer.operator).collect();
        let others: Vec<_> = others.iter().map(|operator| format!("operator {operator}")).collect();
        (!others.is_empty()).then(|| {
            format!(
                "the committee file here ({mine}) differs from that of {}; compare fingerprints, and restart \
                 whoever is wrong with the file that was published",
                others.join(", ")
            )
        })
    }
}
