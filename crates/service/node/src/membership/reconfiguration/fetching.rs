//! Asking peers for the amendments and certificates that a worker lacks, and answering them.

use super::{Configuration, Reconfiguration, check_adopted};
use crate::Runtime;
use crate::peers::heartbeats::SILENCE_MS;
use crate::peers::{AmendmentMessage, DropReason, Waiting};
use crate::recovery::clock::MonotonicMs;
use gridsum_protocol::Hash;
use gridsum_protocol::amendment::Amendment;
use gridsum_protocol::certificate::Motion;
use gridsum_protocol::keys::PublicKey;
use std::sync::Arc;

const RETRY_MS: u64 = 2_000;

/// One thing to ask a peer for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MissingItem {
    Amendment(Hash),
    Certificate(Motion),
}

/// What a peer has been asked for.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    item: MissingItem,
    sent_ms: MonotonicMs,
    /// Only the first answer is checked, since a long amendment takes a fifth of a second and may be refused at its end.
    is_answered: bool,
}

impl<E: Runtime> Reconfiguration<E> {
    /// Asks peers for what is missing, with at most one request open at each. Each item is asked of up to `f + 1` peers
    /// at once. The order of the peers rotates, so a retry goes to others first.
    pub(super) fn fetch(&mut self) {
        let (now, settled) = (self.services.monotonic_ms(), self.membership.configuration().settled);
        self.heard.retain(|_, (heard, _)| now.abs_diff(*heard) < SILENCE_MS);
        if self.missing.is_none() && self.heard.is_empty() {
            return;
        }
        let (mut asked, wanted) = (self.asked.clone(), self.wanted_motions());
        asked.retain(|_, it| now.abs_diff(it.sent_ms) < RETRY_MS && self.reply_to(it.item).is_none());
        let mut peers = self.membership.peer_keys();
        let turn = (now / RETRY_MS).checked_rem(peers.len() as u64).unwrap_or(0);
        peers.rotate_left(turn as usize);
        for peer in peers {
            let has_totals = self.heartbeats.get(&peer).is_some_and(|c| c.held.contains(settled));
            let adopted =
                self.missing.filter(|_| has_totals).and_then(|motion| self.next_missing_for(&motion));
            let offered = || self.heard.get(&peer).and_then(|(_, waiting)| self.offered(waiting, &wanted));
            let Some(item) = adopted.or_else(offered) else { continue };
            let askees = asked.values().filter(|request| request.item == item).count();
            if !asked.contains_key(&peer)
                && askees < self.membership.committee_at(settled).threshold().witnesses()
            {
                asked.insert(peer, Asked { item, sent_ms: now, is_answered: false });
                let request = match item {
                    MissingItem::Amendment(digest) => AmendmentMessage::Want(digest),
                    MissingItem::Certificate(motion) => AmendmentMessage::WantCertificate(motion),
                };
                self.send([peer], request);
            }
        }
        self.asked = asked;
    }

    pub(super) fn serve(&self, to: PublicKey, item: MissingItem) -> Result<(), DropReason> {
        self.send([to], self.reply_to(item).ok_or(DropReason::Unanswerable)?);
        Ok(())
    }

    /// Takes an amendment that a peer has sent. It is dropped unless it was asked for or is known to be adopted.
    pub(super) async fn take_amendment(
        &mut self,
        from: PublicKey,
        amendment: Arc<Amendment>,
    ) -> Result<(), DropReason> {
        let item = Some(MissingItem::Amendment(amendment.digest()));
        if self.missing.and_then(|motion| self.next_missing_for(&motion)) == item {
            let checked = check_adopted(&amendment, &self.membership.configuration().history);
            return checked.map(|()| self.pending.insert(amendment)).or(Err(DropReason::RefusedAmendment));
        }
        let request = self.asked.get_mut(&from).filter(|it| Some(it.item) == item && !it.is_answered);
        request.ok_or(DropReason::Unneeded)?.is_answered = true;
        self.admit_amendment(amendment).await.map_err(|error| {
            tracing::debug!(%error, "a peer sent an amendment that cannot be taken");
            DropReason::RefusedAmendment
        })
    }

    /// The next thing that this worker needs before it can adopt a motion.
    fn next_missing_for(&self, motion: &Motion) -> Option<MissingItem> {
        let amendment = self.pending.run(motion.head, motion.last).err().map(MissingItem::Amendment);
        amendment.or(self.pending.certificate(motion).is_none().then_some(MissingItem::Certificate(*motion)))
    }

    /// An amendment that this worker lacks and that a peer says it has. Those of motions that may come to a vote go
    /// before those of the application.
    fn offered(&self, waiting: &Waiting, wanted: &[Motion]) -> Option<MissingItem> {
        let certified = waiting.certificates.iter().map(|certificate| &certificate.motion);
        let motions = certified.chain(waiting.backings.iter().map(|(motion, _)| motion));
        let named = motions.filter(|motion| wanted.contains(motion));
        let gaps = named.filter_map(|motion| self.pending.run(motion.head, motion.last).err());
        let application =
            waiting.application.iter().filter(|_| waiting.application == self.pending.application);
        let applied = application.flat_map(|application| application.run.iter().copied());
        gaps.chain(applied).find(|digest| self.pending.get(digest).is_none()).map(MissingItem::Amendment)
    }

    /// The message that supplies an item, if this worker has it.
    fn reply_to(&self, item: MissingItem) -> Option<AmendmentMessage> {
        let Configuration { history, .. } = self.membership.configuration();
        match item {
            MissingItem::Amendment(digest) => {
                let adopted = || history.amendments().rfind(|amendment| amendment.digest() == digest);
                self.pending.get(&digest).or_else(adopted).cloned().map(AmendmentMessage::Amendment)
            }
            MissingItem::Certificate(motion) => {
                let mut certificates = history.adoptions().iter().map(|adoption| &adoption.certificate);
                let adopted = || certificates.rfind(|certificate| certificate.motion == motion);
                self.pending.certificate(&motion).or_else(adopted).cloned().map(AmendmentMessage::Certificate)
            }
        }
    }
}
