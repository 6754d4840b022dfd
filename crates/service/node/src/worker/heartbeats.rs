//! What peers last said of themselves. Only those who hear it, `catch_up` and the router, can change it.

use super::clock::{MonotonicMs, PeerClock};
use super::{Membership, neighbours};
use crate::net::PEER_PROTOCOL;
use crate::store::Held;
use gridsum_aggregator::Peer;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Hash, Interval, OperatorSet};
use std::collections::BTreeMap;
use tokio::sync::watch;

/// A peer that has been silent this long is taken to be down. Idle peers speak twice a second.
pub(super) const SILENCE_MS: u64 = 3_000;

#[derive(Clone)]
pub(super) struct Heartbeats {
    pub latest: watch::Receiver<BTreeMap<PublicKey, Heartbeat>>,
    pub version_mismatches: watch::Receiver<BTreeMap<PublicKey, VersionMismatch>>,
    pub membership: Membership,
}

#[derive(Clone, Debug)]
pub(super) struct Heartbeat {
    /// When it spoke, by this worker's monotonic clock.
    pub heard_ms: MonotonicMs,
    /// When, by its own.
    pub clock: PeerClock,
    /// The totals that it claims to have.
    pub held: Held,
    /// The fingerprint of its first committee file.
    pub committee: Hash,
}

/// A peer's last message in another protocol, of which only the first byte can be read.
pub(super) struct VersionMismatch {
    pub protocol: u8,
    pub heard_ms: MonotonicMs,
}

impl VersionMismatch {
    pub fn is_recent(&self, now: MonotonicMs) -> bool {
        self.heard_ms.abs_diff(now) < SILENCE_MS
    }
}

impl Heartbeats {
    pub fn get(&self, peer: &PublicKey) -> Option<Heartbeat> {
        self.latest.borrow().get(peer).cloned()
    }

    /// The neighbours that have spoken lately, in an interval's committee or the next that this worker is in.
    pub fn recent(&self, interval: Interval, now: MonotonicMs) -> Vec<(Peer, PublicKey, Heartbeat)> {
        let Some((committee, me)) = self.membership.current_or_next_committee(interval) else {
            return Vec::new();
        };
        let recent = |key| self.get(&key).filter(|heartbeat| heartbeat.heard_ms.abs_diff(now) < SILENCE_MS);
        neighbours(&committee, me)
            .filter_map(|(peer, worker)| Some((peer, worker.link_key, recent(worker.link_key)?)))
            .collect()
    }

    /// The protocol that a peer has lately spoken, if it is not this worker's.
    pub fn other_protocol(&self, peer: &PublicKey, now: MonotonicMs) -> Option<u8> {
        self.version_mismatches
            .borrow()
            .get(peer)
            .filter(|last| last.is_recent(now))
            .map(|last| last.protocol)
    }

    /// Names the neighbours whose links work, but with whom nothing can be done, and says why.
    pub fn mismatches(&self, interval: Interval, now: MonotonicMs) -> Vec<String> {
        self.protocol_mismatch(interval, now)
            .into_iter()
            .chain(self.committee_mismatch(interval, now))
            .collect()
    }

    fn protocol_mismatch(&self, interval: Interval, now: MonotonicMs) -> Option<String> {
        let (committee, me) = self.membership.current_or_next_committee(interval)?;
        let others: BTreeMap<_, _> = neighbours(&committee, me)
            .filter_map(|(peer, worker)| Some((peer.operator, self.other_protocol(&worker.link_key, now)?)))
            .collect();
        let others: Vec<_> = others
            .iter()
            .map(|(operator, protocol)| {
                format!("operator {operator} sends what claims to be protocol {protocol}")
            })
            .collect();
        (!others.is_empty()).then(|| {
            format!(
                "this is gridsum {}, which speaks peer protocol {PEER_PROTOCOL}, but {}; that is either junk \
                 or another version, so compare versions with them, and upgrade the older if they differ",
                env!("CARGO_PKG_VERSION"),
                others.join(", ")
            )
        })
    }

    /// Names the neighbours that say they started from another committee file. Nothing that they sign verifies here.
    fn committee_mismatch(&self, interval: Interval, now: MonotonicMs) -> Option<String> {
        let (mine, heartbeats) = (self.membership.first_fingerprint(), self.recent(interval, now));
        let others = heartbeats.iter().filter(|(.., heartbeat)| heartbeat.committee != mine);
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
