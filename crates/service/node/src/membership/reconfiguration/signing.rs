//! When a lead worker signs for a change.
//!
//! It signs anew for each interval, and only for what it has on disk, pads included. Its grounds come from its
//! operator's own files, through [`crate::membership::MembershipWriter`].

use super::{Configuration, Reconfiguration, Services};
use crate::Runtime;
use crate::peers::MOTIONS_MAX;
use gridsum_protocol::amendment::{Amendment, Change, Overlap, Place};
use gridsum_protocol::certificate::{Ground, Motion};
use gridsum_protocol::history::{COMING_TERMS_MAX, History};
use gridsum_protocol::{Hash, Interval};
use std::sync::Arc;

/// Says that an operator has grounds for every row of an application, given one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// The application's digest.
    pub application: Hash,
    /// The end of that history.
    pub head: Place,
    /// The grounds.
    pub ground: Ground,
    /// Whether it ends some meter's former keys at once.
    pub is_urgent: bool,
}

impl<E: Runtime> Reconfiguration<E> {
    /// Signs for each change that is ready, and that it has not signed for in this interval. Returns whether there was
    /// any.
    pub(super) async fn sign(&mut self) -> bool {
        let Configuration { history, settled, .. } = self.membership.configuration();
        let (committee_chain, head) = (history.committee_chain(), history.next_place());
        let committee = committee_chain.committee_at(settled);
        let Some(me) = self.membership.place_in(committee).filter(|me| me.slice == 0) else { return false };
        if self.services.now() >= committee_chain.adoption_deadline(settled)
            || self.missing.is_some()
            || self.skipping.unread.is_some()
        {
            return false;
        }
        let ready = self.ready_changes(committee);
        let mut changes = Vec::from_iter(self.confirmed_rows().filter(|(last, _)| ready.contains(last)));
        let steps = self.steps_to_a_committee(&history, &ready).into_iter();
        for step in steps.chain(end_of_overlap(&history, settled)) {
            let last = step.digest();
            if history.is_in_turn(&step, settled) {
                match self.admit_amendment(Arc::new(step)).await {
                    Ok(()) => changes.push((last, Ground::Approval)),
                    Err(error) => self.raise(&error),
                }
            }
        }
        let before = self.signed.len();
        for (last, ground) in changes {
            let motion = Motion { interval: settled, head, last };
            if self.signed.len() < MOTIONS_MAX && self.signed.iter().all(|(signed, _)| *signed != motion) {
                self.signed
                    .push((motion, motion.back(committee, me.operator, ground, self.membership.key())));
            }
        }
        self.signed.len() > before
    }

    /// The announcement of each committee that is approved and ready, or else the handover to the one that is announced.
    ///
    /// That needs no approval, since the announcement is for good. But this worker must have served it for a whole
    /// notice. Every meter has then asked, and can deal to both committees if a stall hides the handover.
    fn steps_to_a_committee(&self, history: &History, ready: &[Hash]) -> Vec<Amendment> {
        let newest = history.committee_chain().newest();
        if let Some((_, next)) = history.committee_chain().announced() {
            let notice_ms = newest.schedule().interval_ms.saturating_mul(newest.terms().notice_intervals);
            let is_known = self.services.monotonic_ms().saturating_sub(self.announced_ms) >= notice_ms;
            return Vec::from_iter(is_known.then(|| history.step_towards(next)));
        }
        let approved = self.membership.approved().borrow().clone();
        let following = approved.iter().filter(|next| next.terms().may_follow(newest).is_ok());
        following.map(|next| history.step_towards(next)).filter(|it| ready.contains(&it.digest())).collect()
    }

    /// The run of rows to sign for now, if there is one: the digest of its last amendment, and the grounds.
    ///
    /// A signer must keep a run until its interval is settled, so it signs for only one run in each interval. It waits
    /// until the interval opens, so that the utility can replace its application until then. A run that came after the
    /// close waits for the next interval, since voters who are still fetching it at the cutoff would hold up the
    /// totals.
    fn confirmed_rows(&self) -> Option<(Hash, Ground)> {
        let Configuration { history, settled, .. } = self.membership.configuration();
        let schedule = history.committee_chain().trusted().schedule();
        let Confirmation { application, head, ground, is_urgent } = self.membership.confirmation()?;
        let applied = self.applied.borrow().clone()?;
        let last = applied.run_after(&history)?.last()?.digest();
        let is_rows = |amendment: &Arc<Amendment>| matches!(amendment.change(), Change::Roster(_));
        let coming = history.terms().rev().take_while(|from| *from > settled);
        // A stolen key would count on, and a swap would miss its visit.
        let cannot_wait = is_urgent || applied.run.iter().any(|it| it.overlap() != Overlap::None);
        let may_sign = applied.application.digest() == application
            && (coming.count() < COMING_TERMS_MAX || cannot_wait)
            && head == history.next_place()
            && self.pending.run(head, last).is_ok()
            && self.applied_since < schedule.close(settled)
            && self.services.now() >= schedule.opening(settled)
            && !self.signed.iter().any(|(motion, _)| self.pending.get(&motion.last).is_some_and(is_rows));
        may_sign.then_some((last, ground))
    }
}

/// The amendment that ends the overlaps, once the newest has begun. So former keys count for a notice, which leaves time to
/// change the device, and the utility cannot keep them alive for two.
fn end_of_overlap(history: &History, settled: Interval) -> Option<Amendment> {
    (history.overlaps_end_due()? <= settled).then(|| Amendment::ending_overlap(history.next_place()))
}

/// For how long earlier runs have served the last announcement. Only intervals that were published on time count, since
/// the node may have been down in the others.
pub(super) fn served_before_ms<E: Runtime>(services: &Services<E>, history: &History) -> u64 {
    let Some(announcement) = history.adoptions().iter().rfind(|it| it.is_announcement()) else { return 0 };
    let terms = history.committee_chain().trusted().terms();
    let since = (announcement.interval() + 1..).take_while(|it| services.archive.is_published(*it));
    let on_time = since.filter(|it| services.archive.was_on_time(*it)).take(terms.notice_intervals as usize);
    terms.schedule.interval_ms.saturating_mul(on_time.count() as u64)
}
