//! What workers tell each other of the changes that wait, and how their signatures become certificates.

use super::{Configuration, Reconfiguration, SubmitError};
use crate::Runtime;
use crate::peers::{AmendmentMessage, DropReason, MOTIONS_MAX, Waiting};
use crate::storage::PendingRecord;
use gridsum_protocol::Operator;
use gridsum_protocol::certificate::{Backing, Certificate, Motion};
use gridsum_protocol::keys::PublicKey;
use std::collections::BTreeMap;

impl<E: Runtime> Reconfiguration<E> {
    /// Tells peers which changes wait here, with this worker's signatures and certificates. Every amendment that the
    /// message names is on this worker's disk, so peers can ask for it.
    pub(super) fn tell_peers(&self) {
        self.on_offer.send_replace(self.pending.amendments().clone());
        let (history, votable) = (self.membership.configuration().history, self.votable());
        let application = self.applied.borrow().as_ref().map(|applied| applied.application.clone());
        let certificates = self.pending.certificates.iter().filter(|it| votable.contains(&it.motion.last));
        let prepared = self.prepared().into_iter().map(|preparation| preparation.change);
        let waiting = Waiting {
            application: application.filter(|application| history.takes_rows_for(application.head)),
            confirmed: self.confirmed.borrow().as_ref().map(|applied| applied.application.digest()),
            backings: self.signed.clone(),
            certificates: certificates.take(MOTIONS_MAX).cloned().collect(),
            prepared: prepared.take(MOTIONS_MAX).collect(),
        };
        if waiting != Waiting::default() {
            self.send(self.membership.peer_keys(), AmendmentMessage::Waiting(Box::new(waiting)));
        }
    }

    /// Takes what a peer says is waiting there. Anything about another interval than the first unsettled one is
    /// ignored. That is no fault, since the peer may be a little ahead or behind, and will repeat itself in a moment.
    pub(super) async fn hear(&mut self, from: PublicKey, mut waiting: Waiting) -> Result<(), DropReason> {
        if !waiting.is_within_limits() {
            return Err(DropReason::RefusedAmendment);
        }
        let Configuration { history, settled, .. } = self.membership.configuration();
        let known = self.heard.remove(&from).map(|(_, before)| before.backings).unwrap_or_default();
        waiting.backings.retain(|signed @ (motion, backing)| {
            self.is_next(motion)
                && (known.contains(signed)
                    || backing.verify(motion, history.committee_chain().committee_at(settled)))
        });
        waiting.certificates.retain(|certificate| self.is_next(&certificate.motion));
        let mut outcome = Ok(());
        for certificate in waiting.certificates.clone() {
            outcome = outcome.and(self.take_certificate(certificate).await);
        }
        if let Some(application) = waiting.application.clone()
            && let Err(SubmitError::Store(error)) = self.admit_application(application).await
        {
            self.raise(&error);
        }
        self.heard.insert(from, (self.services.monotonic_ms(), waiting));
        outcome
    }

    /// Verifies a certificate and keeps it. It is written to disk before its change is voted for, since the history
    /// will need it.
    pub(super) async fn take_certificate(&mut self, certificate: Certificate) -> Result<(), DropReason> {
        let motion = certificate.motion;
        if !self.is_next(&motion) || self.pending.certificate(&motion).is_some() {
            return Ok(());
        }
        certificate
            .verify(&self.membership.committee_at(motion.interval))
            .or(Err(DropReason::RefusedAmendment))?;
        match self.store.add(&PendingRecord::Certificate(certificate.clone())).await {
            // If the change is already adopted, no vote rests on this write. The certificate is then used even if the
            // write fails, so that a full disk does not keep the worker from following the history.
            Err(error) if self.missing != Some(motion) => self.raise(&error),
            _ => self.pending.certificates.push(certificate),
        }
        Ok(())
    }

    /// Makes a certificate of each quorum of signatures.
    pub(super) async fn certify(&mut self) {
        for certificate in self.signatures() {
            let quorum = self.membership.committee_at(certificate.motion.interval).threshold().quorum();
            if certificate.backings.len() >= quorum {
                let _ = self.take_certificate(certificate).await;
            }
        }
    }

    /// The motions whose amendments this worker keeps, and fetches if it lacks them.
    ///
    /// These include every motion with `f + 1` signatures. Liars could complete such a certificate just before the
    /// cutoff, and fetching only then would delay the totals. They cannot complete any other, and every worker hears
    /// the honest signatures.
    pub(super) fn wanted_motions(&self) -> Vec<Motion> {
        let is_backed = |signed: &Certificate| {
            signed.backings.len()
                >= self.membership.committee_at(signed.motion.interval).threshold().witnesses()
        };
        let backed = self.signatures().into_iter().filter(is_backed).map(|signed| signed.motion);
        let certified = self.pending.certificates.iter().map(|certificate| certificate.motion);
        let own = self.signed.iter().map(|(motion, _)| *motion);
        self.missing.into_iter().chain(certified).chain(own).chain(backed).collect()
    }

    /// The signatures at hand, gathered into one certificate for each motion. These may have fewer than a quorum.
    fn signatures(&self) -> Vec<Certificate> {
        let heard = self.heard.values().flat_map(|(_, waiting)| &waiting.backings);
        let mut by_change = BTreeMap::<_, (Motion, BTreeMap<Operator, Backing>)>::new();
        for (motion, backing) in heard.chain(&self.signed).filter(|(motion, _)| self.is_next(motion)) {
            let (_, backings) = by_change.entry(motion.last).or_insert((*motion, BTreeMap::new()));
            backings.insert(backing.operator, *backing);
        }
        let gather = |(motion, backings): (_, BTreeMap<_, _>)| Certificate {
            motion,
            backings: backings.into_values().collect(),
        };
        by_change.into_values().map(gather).collect()
    }

    /// Whether a motion is for the first unsettled interval, and continues the history.
    fn is_next(&self, motion: &Motion) -> bool {
        let Configuration { history, settled, .. } = self.membership.configuration();
        motion.interval == settled && motion.head == history.next_place()
    }
}
