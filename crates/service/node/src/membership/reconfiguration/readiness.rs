//! Which changes are worth deriving pads for, and when enough workers have those pads for a lead worker to sign.
//!
//! What peers say here is unsigned, and none of it is needed for safety. A liar that falsely claims to have the pads
//! only makes others stop waiting for it. One that never claims them delays a change by a bounded time.

use super::{Applied, Reconfiguration};
use crate::Runtime;
use crate::membership::neighbours;
use crate::peers::Waiting;
use gridsum_protocol::Hash;
use gridsum_protocol::committee::{self, Committee};
use std::sync::Arc;

/// Says that a worker has on disk all the pads that a change needs.
#[derive(Clone, Debug)]
pub struct Preparation {
    /// The digest of the change's last amendment.
    pub change: Hash,
    /// The committee that will serve when the change first holds.
    pub committee: Arc<Committee>,
    /// Whether the worker still waits for that committee's other members to have their pads. It waits for as long as
    /// its own took to derive.
    pub is_patient: bool,
}

impl<E: Runtime> Reconfiguration<E> {
    /// Marks the application as confirmed, so that its pads are derived. That happens once this operator has grounds
    /// for it, or `f + 1` others say that it is confirmed.
    ///
    /// So an operator whose register lags behind derives the pads at the same time as the rest. It will have to serve
    /// the new rows if they are adopted without it.
    pub(super) fn note_confirmation(&self) {
        let history = self.membership.configuration().history;
        let (newest, is_next) =
            (history.committee_chain().newest(), |it: &Arc<Applied>| it.run_after(&history).is_some());
        self.confirmed.send_if_modified(|confirmed| confirmed.take_if(|it| !is_next(it)).is_some());
        let (applied, before) =
            (self.applied.borrow().clone().filter(is_next), self.confirmed.borrow().clone());
        let (Some(applied), Some(me)) = (applied, self.membership.place_in(newest)) else { return };
        // Returns whether this operator's lead worker says that an application is confirmed, and how many other
        // operators do.
        let named_by = |applied: &Applied| {
            let digest = Some(applied.application.digest());
            let peers = neighbours(newest, me)
                .filter(|(_, worker)| self.has_said(worker, |it| it.confirmed == digest));
            let (own, others): (Vec<_>, Vec<_>) = peers.partition(|(peer, _)| peer.operator == me.operator);
            (me.slice > 0 && !own.is_empty(), others.len())
        };
        // A run that has been signed for may yet be adopted. So it stays confirmed even if the utility replaces its
        // application, or its pads would be thrown away.
        let is_kept = |before: Arc<Applied>| {
            before.application == applied.application
                || named_by(&before).0
                || self.wanted_motions().iter().any(|it| Some(it.last) == before.last())
        };
        if before.is_some_and(is_kept) {
            return;
        }
        let has_grounds =
            self.membership.confirmation().is_some_and(|it| it.application == applied.application.digest());
        let (by_lead, by_others) = named_by(&applied);
        if has_grounds || by_lead || by_others >= newest.threshold().witnesses() {
            self.confirmed.send_replace(Some(applied));
        }
    }

    /// The changes that this worker has the pads for. A lead worker counts one only if all its operator's workers do.
    pub(super) fn prepared(&self) -> Vec<Preparation> {
        let mut prepared = self.membership.prepared();
        prepared.retain(|Preparation { change, committee, .. }| {
            let Some(me) = self.membership.place_in(committee).filter(|me| me.slice == 0) else {
                return true;
            };
            let mut own = neighbours(committee, me).filter(|(peer, _)| peer.operator == me.operator);
            own.all(|(_, worker)| self.has_said(worker, |waiting| waiting.prepared.contains(change)))
        });
        prepared
    }

    /// The changes that a lead worker of the committee in charge may sign for, as far as pads are concerned.
    ///
    /// It waits for every other member to have its pads. Five signers may include two liars, so the two honest
    /// operators that did not sign may be needed for every ack. But waiting for ever would give each member a veto, so
    /// the wait is limited.
    ///
    /// The exception is newcomers. One that first starts after its epoch has must sit out, so a handover waits for all
    /// of them without limit. Each could have blocked the ceremony anyway. Rows wait so if more than `f` are unready.
    pub(super) fn ready_changes(&self, in_charge: &Committee) -> Vec<Hash> {
        let me = self.membership.key().public();
        let adopted = self.membership.configuration().history.committee_chain().newest().terms().epoch;
        let is_ready = |Preparation { change, committee, is_patient }: &Preparation| {
            let is_prepared =
                |lead: &committee::Worker| self.has_said(lead, |it| it.prepared.contains(change));
            let others = committee.terms().members.iter().filter(|member| member.key != me);
            let unready: Vec<_> =
                others.filter(|member| !member.workers.first().is_some_and(is_prepared)).collect();
            let newcomers = unready.iter().filter(|member| in_charge.operator_of(&member.key).is_none());
            let spared = if committee.terms().epoch > adopted { 0 } else { committee.threshold().faults() };
            unready.is_empty() || (!is_patient && newcomers.count() <= spared)
        };
        self.prepared().into_iter().filter(is_ready).map(|preparation| preparation.change).collect()
    }

    /// Whether a worker's last message about waiting changes satisfies `holds`.
    fn has_said(&self, worker: &committee::Worker, holds: impl FnOnce(&Waiting) -> bool) -> bool {
        self.heard.get(&worker.link_key).is_some_and(|(_, waiting)| holds(waiting))
    }
}
