//! The last heartbeat from each peer, which shows whether it is up, what its clocks say and which totals it has.
//!
//! A heartbeat travels as [`super::ArchiveMessage::Holdings`]. `catch_up` records them, and the router records
//! messages in another version of the protocol. All other parts can only read.

use super::PEER_PROTOCOL;
use crate::membership::{Membership, neighbours};
use crate::recovery::clock::{MonotonicMs, PeerClock};
use crate::storage::Held;
use gridsum_aggregator::Peer;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::signed_time::SignedTime;
use gridsum_protocol::{Hash, Interval, OperatorSet};
use std::collections::BTreeMap;
use tokio::sync::watch;

/// A peer that has been silent this long is taken to be down. Each sends a heartbeat twice a second.
pub(crate) const SILENCE_MS: u64 = 3_000;

/// A read-only view of what each peer last sent, by its link key.
#[derive(Clone)]
pub(crate) struct Heartbeats {
    pub latest: watch::Receiver<BTreeMap<PublicKey, Heartbeat>>,
    pub version_mismatches: watch::Receiver<BTreeMap<PublicKey, VersionMismatch>>,
    pub membership: Membership,
}

#[derive(Clone, Debug)]
pub(crate) struct Heartbeat {
    /// When the heartbeat came, by this worker's monotonic clock.
    pub heard_ms: MonotonicMs,
    /// What the peer's own clocks showed when it was sent.
    pub clock: PeerClock,
    /// The totals that it claims to have.
    pub held: Held,
    /// The newest of those whose lists it has yet to get.
    pub lacks_lists: Vec<Interval>,
    /// The fingerprint of its first committee file.
    pub committee: Hash,
    /// Its word on the time, which has not been verified.
    pub time: Option<SignedTime>,
}

impl Heartbeat {
    pub fn has_list(&self, interval: Interval) -> bool {
        self.held.contains(interval) && !self.lacks_lists.contains(&interval)
    }
}

/// A peer's last message in another version of the protocol. Only its first byte, the version, can be read.
pub(crate) struct VersionMismatch {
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

    /// The peers that have sent a heartbeat lately, in an interval's committee or else in the next that this worker is
    /// in.
    pub fn recent(&self, interval: Interval, now: MonotonicMs) -> Vec<(Peer, PublicKey, Heartbeat)> {
        let Some((committee, me)) = self.membership.current_or_next_committee(interval) else {
            return Vec::new();
        };
        let recent = |key| self.get(&key).filter(|heartbeat| heartbeat.heard_ms.abs_diff(now) < SILENCE_MS);
        neighbours(&committee, me)
            .filter_map(|(peer, worker)| Some((peer, worker.link_key, recent(worker.link_key)?)))
            .collect()
    }

    /// Whether `f + 1` peers claim an interval's totals, so that an honest one can supply them.
    pub fn is_published_elsewhere(&self, interval: Interval, now: MonotonicMs) -> bool {
        let claims = self.recent(interval, now).iter().filter(|(.., it)| it.held.contains(interval)).count();
        claims >= self.membership.committee_at(interval).threshold().witnesses()
    }

    /// The peers that last claimed the totals of some interval after this one.
    pub fn with_totals_after(&self, interval: Interval) -> Vec<PublicKey> {
        let latest = self.latest.borrow();
        latest.iter().filter(|(_, it)| it.held.latest() > Some(interval)).map(|(key, _)| *key).collect()
    }

    /// The protocol that a peer has lately spoken, if it is not this worker's.
    pub fn other_protocol(&self, peer: &PublicKey, now: MonotonicMs) -> Option<u8> {
        self.version_mismatches
            .borrow()
            .get(peer)
            .filter(|last| last.is_recent(now))
            .map(|last| last.protocol)
    }

    /// Messages for the operator about peers that are connected but cannot be worked with, since their protocol or
    /// their committee file differs.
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
