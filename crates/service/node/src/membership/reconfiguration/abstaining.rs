//! Moving the horizon past an interval that is stuck.
//!
//! An undecided interval may adopt a change, so the terms of those a notice later are unknown. Once it is too late to vote
//! for one, each lead worker that has not done so *abstains*. A quorum of [`Abstentions`] tells any worker what the totals
//! would: that the interval adopts nothing. It stays open, and is still settled only by its totals.

use super::{Configuration, Reconfiguration};
use crate::Runtime;
use crate::peers::{Abstentions, AmendmentMessage, DropReason};
use crate::recovery::clock::MonotonicMs;
use crate::recovery::participation::Stance;
use crate::recovery::stance;
use crate::storage::{PendingRecord, StoreError};
use commonware_runtime::Handle;
use futures::FutureExt;
use gridsum_protocol::Interval;
use gridsum_protocol::committee::OPEN_INTERVALS_MAX;
use gridsum_protocol::keys::{Endorsement, PublicKey};
use std::collections::BTreeMap;

/// An overdue interval is stuck once nothing has been settled for this long. After an outage many are overdue, and they
/// only wait their turn.
const STUCK_MS: u64 = 30_000;
/// The same, if a later interval has its totals, or can get no round.
const IN_THE_WAY_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Abstaining {
    /// The verified quorums for unsettled intervals.
    pub quorums: BTreeMap<Interval, Abstentions>,
    /// The verified signatures for the first interval that may yet adopt a change.
    gathered: Abstentions,
    /// The first unsettled interval, and since when it has been that.
    front: Option<(Interval, MonotonicMs)>,
    /// The noting of this worker's own abstention. It has a task to itself, since the anchor may be down.
    noting: Option<(Interval, Handle<Result<bool, StoreError>>)>,
}

impl<E: Runtime> Reconfiguration<E> {
    /// Passes over each interval that is known to adopt nothing, by its totals or by a quorum's word.
    pub(super) async fn move_horizon(&mut self) {
        let Configuration { settled, mut foreseen, .. } = self.membership.configuration();
        let (archive, Abstaining { quorums, gathered, .. }) = (&self.services.archive, &mut self.abstaining);
        quorums.retain(|interval, _| *interval >= settled);
        while quorums.contains_key(&foreseen)
            || archive.is_published(foreseen)
                && archive.summary(foreseen).await.is_some_and(|it| it.summary.amendment.is_none())
        {
            foreseen += 1;
        }
        archive.note_foreseen(foreseen);
        if gathered.interval != foreseen {
            *gathered = Abstentions { interval: foreseen, signatures: Vec::new() };
        }
        let stuck = quorums
            .range(..foreseen)
            .map(|(interval, _)| *interval)
            .filter(|it| !archive.is_published(*it))
            .collect();
        self.configuration.send_if_modified(|it| {
            it.stuck = stuck;
            std::mem::replace(&mut it.foreseen, foreseen) != foreseen
        });
    }

    /// Abstains in an interval that is stuck, and tells peers who has. One that has a quorum replies with that.
    pub(super) async fn abstain(&mut self, context: &E) {
        if !self.is_stuck() {
            return;
        }
        if let Some(own) = self.own_abstention(context) {
            self.abstaining.gathered.signatures.push(own);
        }
        let gathered = self.abstaining.gathered.clone();
        self.send(self.membership.peer_keys(), AmendmentMessage::Abstentions(gathered));
        self.keep_quorum().await;
    }

    /// Whether the first interval that may yet adopt a change is worth abstaining in. No safety rests on this.
    fn is_stuck(&mut self) -> bool {
        let configuration = self.membership.configuration();
        let is_beyond_horizon =
            self.membership.last_opened(self.services.now()) >= Some(configuration.horizon());
        let Configuration { history, settled, .. } = configuration;
        let (interval, now) = (self.abstaining.gathered.interval, self.services.monotonic_ms());
        self.abstaining.front.take_if(|(front, _)| *front != settled);
        let (_, since) = *self.abstaining.front.get_or_insert((settled, now));
        let is_overtaken = self.services.archive.held().borrow().latest() > Some(interval);
        self.services.clock.trusted_ms() >= Some(history.committee_chain().adoption_deadline(interval))
            && now >= since + if is_overtaken || is_beyond_horizon { IN_THE_WAY_MS } else { STUCK_MS }
            && self.abstaining.quorums.len() < OPEN_INTERVALS_MAX as usize
            && !self.services.archive.is_published(interval)
            && !self.heartbeats.is_published_elsewhere(interval, now)
    }

    /// This worker's signature, if it is lacking and has been noted. Otherwise this sees to the noting.
    fn own_abstention(&mut self, context: &E) -> Option<Endorsement> {
        let Abstaining { gathered, noting, .. } = &mut self.abstaining;
        let (interval, committee) = (gathered.interval, self.membership.committee_at(gathered.interval));
        let operator = self.membership.place_in(&committee).filter(|me| me.slice == 0)?.operator;
        if gathered.signatures.iter().any(|it| it.operator == operator) {
            return None;
        }
        let (noted, task) = noting.get_or_insert_with(|| {
            let (services, membership) = (self.services.clone(), self.membership.clone());
            let note = async move |_| stance::take(&services, &membership, Stance::Abstains, interval).await;
            (interval, context.child("abstention").spawn(note))
        });
        let (is_current, outcome) = (*noted == interval, task.now_or_never()?);
        let digest = gathered.digest(&committee);
        *noting = None;
        let may_sign = outcome.ok()?.inspect_err(|error| self.raise(error)).ok()? && is_current;
        may_sign.then(|| Endorsement { operator, signature: self.membership.key().sign(&digest) })
    }

    pub(super) async fn take_abstentions(
        &mut self,
        from: PublicKey,
        theirs: Abstentions,
    ) -> Result<(), DropReason> {
        let committee = self.membership.committee_at(theirs.interval);
        if let Some(quorum) = self.abstaining.quorums.get(&theirs.interval) {
            if theirs.signatures.len() < committee.threshold().quorum() {
                self.send([from], AmendmentMessage::Abstentions(quorum.clone()));
            }
            return Ok(());
        }
        let gathered = &mut self.abstaining.gathered;
        if theirs.interval != gathered.interval {
            return Err(DropReason::Unneeded);
        }
        let digest = gathered.digest(&committee);
        for signed @ Endorsement { operator, signature } in theirs.signatures {
            if gathered.signatures.iter().all(|it| it.operator != operator) {
                if !committee.signed_by(operator, &digest, &signature) {
                    return Err(DropReason::RefusedAmendment);
                }
                gathered.signatures.push(signed);
            }
        }
        self.keep_quorum().await;
        Ok(())
    }

    async fn keep_quorum(&mut self) {
        let gathered = self.abstaining.gathered.clone();
        let interval = gathered.interval;
        if gathered.signatures.len() >= self.membership.committee_at(interval).threshold().quorum() {
            tracing::warn!(
                interval,
                "it is overdue and will adopt no change, so later intervals go on without it"
            );
            // A failure is harmless: the next start asks peers for it.
            let _ = self.store.add(&PendingRecord::Abstentions(gathered.clone())).await;
            self.abstaining.quorums.insert(interval, gathered);
            self.move_horizon().await;
        }
    }
}
