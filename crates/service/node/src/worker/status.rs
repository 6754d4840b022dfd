//! A worker's account of itself.

use super::{Worker, neighbours};
use crate::Runtime;
use gridsum_aggregator::{Peer, Progress};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::status::{Dropped, OpenInterval, PeerStatus, Status};
use gridsum_protocol::{Interval, Operator, OperatorSet};

impl<E: Runtime> Worker<E> {
    /// What anyone may know of this worker's state. What the kernel dropped is for the owner of the sockets to add.
    pub fn status(&self) -> Status {
        let next = self.archive.held().borrow().below;
        let engagement = self.engagement(next);
        Status {
            operator: engagement.as_ref().map_or(Operator(0), |(_, me)| me.operator),
            worker: self.slice(),
            version: env!("CARGO_PKG_VERSION").into(),
            now_ms: self.now(),
            trouble: self.readiness().err(),
            dropped: Dropped::default(),
            next,
            intervals: self
                .progress()
                .iter()
                .map(|(interval, round)| self.describe(*interval, round))
                .collect(),
            peers: engagement
                .iter()
                .flat_map(|(committee, me)| neighbours(committee, *me))
                .map(|(peer, worker)| self.describe_peer(peer, &worker.link_key))
                .collect(),
        }
    }

    /// Whether this worker can save readings now, or as soon as its epoch begins; if not, why.
    pub fn readiness(&self) -> Result<(), String> {
        if let Some(trouble) = self.disk_trouble() {
            return Err(trouble);
        }
        let below = self.standing().settled.min(self.archive.held().borrow().below);
        let Some((committee, _)) = self.engagement(below) else {
            return Err(
                "retired: the committee no longer has this worker, which now only serves its archive".into(),
            );
        };
        let threshold = committee.threshold();
        let mut contacts = self.contacts(below);
        contacts.retain(|(peer, _, contact)| {
            peer.slice == self.slice() && contact.committee == self.tenure.first
        });
        if contacts.len() + 1 < threshold.quorum() {
            let (linked, needed) = (contacts.len(), threshold.quorum() - 1);
            let mismatch = self.committee_mismatch(below).map_or(String::new(), |why| format!("; {why}"));
            return Err(format!("linked to {linked} of the {needed} peers that are needed{mismatch}"));
        }
        // One interval's lag is only the moment between two workers learning of the same totals.
        if contacts.iter().filter(|(.., contact)| contact.held.below > below + 1).count()
            >= threshold.witnesses()
        {
            return Err(format!("catching up from interval {below}"));
        }
        if self.place_in(&self.committee_at(below)).is_some() && self.seat(below).is_none() {
            return Err(format!("it lacks its keys or its roster for interval {below}; see the log"));
        }
        Ok(())
    }

    /// Names the neighbours that say they started from another committee file. Their links work, but nothing
    /// that they sign verifies here.
    pub(super) fn committee_mismatch(&self, interval: Interval) -> Option<String> {
        let (mine, contacts) = (self.tenure.first, self.contacts(interval));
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

    /// Exact counts would let anyone who polls time single reports, and so tie an address to a meter.
    fn describe(&self, interval: Interval, progress: &Progress) -> OpenInterval {
        let meters = self.seat(interval).map_or(0, |seat| seat.roll.meters().len());
        let percent = |count: u64| (count * 100 / meters.max(1) as u64).min(100) as u8;
        OpenInterval {
            interval,
            phase: progress.phase,
            waiting_for: progress.waiting_for.iter().collect(),
            after_cutoff_ms: self.now().wrapping_sub(self.cutoff(interval)) as i64,
            saved_percent: percent(progress.counters.certified),
            backlog_percent: percent(progress.backlog as u64),
            published: self.archive.is_published(interval),
        }
    }

    fn describe_peer(&self, peer: Peer, key: &PublicKey) -> PeerStatus {
        let contact = self.contacts.lock().get(key).cloned();
        let silent_ms = contact.as_ref().map(|contact| self.now().abs_diff(contact.heard_ms));
        PeerStatus {
            operator: peer.operator,
            worker: peer.slice,
            up: silent_ms.is_some_and(|silent| silent < super::SILENCE_MS),
            silent_ms,
            clock_offset_ms: contact.as_ref().map(|last| last.clock_ms.wrapping_sub(last.heard_ms) as i64),
            next: contact.map(|contact| contact.held.below),
        }
    }
}
