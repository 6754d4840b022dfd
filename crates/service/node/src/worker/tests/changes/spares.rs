//! A machine waits for one peer more only if another may have served unknown to its committee.

use super::{Scene, prepare_for_a_newcomer};
use crate::peers::{AmendmentMessage, ArchiveMessage, Envelope, LivesMessage};
use crate::{Life, Participation};
use commonware_runtime::deterministic::{Context, Runner};
use commonware_runtime::{Clock, Runner as _, Supervisor};
use gridsum_aggregator::Standing;
use gridsum_protocol::amendment::Amendment;
use gridsum_protocol::certificate::Motion;
use gridsum_protocol::committee::Committee;
use std::sync::Arc;
use std::time::Duration;

#[test]
fn a_liar_that_takes_back_its_note_keeps_no_spare_out_after_a_rotation() {
    Runner::default().start(async |context| {
        let (mut it, _) = noted_spare(context).await;
        it.name(3, Life::default());
        let next = it.successor().sign().unwrap();
        it.hand_over(&next).await;
        assert!(it.worker.services.lives.clearance(&next).suffices_for(Standing::Sure));
    });
}

/// It was down for so long that it trusts its clock only after a moment. The newcomer has not noted it yet, but no other
/// machine can have served with the new members, as their epoch is still ahead.
#[test]
fn a_spare_that_restarts_during_the_notice_has_not_moved_again() {
    Runner::default().start(async |context| {
        let (mut it, record) = noted_spare(context).await;
        it.hand_over(&prepare_for_a_newcomer(&it).0).await;
        it.tasks.abort();
        let context = it.context.child("again");
        drop(it);
        context.sleep(Duration::from_secs(160)).await;
        let mut it = Scene::start(context, record.clone()).await;
        assert_eq!(it.worker.services.clock.trusted_ms(), None);
        it.wait(2_000).await;
        (1..3).for_each(|peer| it.name(peer, record.life().unwrap()));
        it.wait(500).await;
        assert!(it.worker.services.lives.clearance(&it.committee).suffices_for(Standing::Sure));
    });
}

/// One peer lies and one is silent. The third has noted a spare, or has not.
#[test]
fn a_process_goes_by_its_copy_of_approved_calendars_only_once_peers_know_of_no_other_machine() {
    Runner::default().start(async |context| {
        let (mut it, record) = noted_spare(context).await;
        record.note_earlier_calendars(0).unwrap();
        assert_eq!(record.earlier_calendars_end(), Some(0));
        it.tasks.abort();
        let (context, record) = (it.context.child("again"), record.snapshot());
        drop(it);
        it = Scene::start(context, record.clone()).await;
        let strange = borsh::from_slice(&[7; 8]).unwrap();
        for (named, end) in [(strange, None), (record.life().unwrap(), Some(0))] {
            it.name(1, record.life().unwrap());
            it.name(2, named);
            it.wait(500).await;
            assert_eq!(record.earlier_calendars_end(), end);
        }
    });
}

/// A worker that has just moved, and that all its peers have noted.
async fn noted_spare(context: Context) -> (Scene, Participation) {
    let record = Participation::default().moved(0);
    let mut it = Scene::start(context, record.clone()).await;
    it.wait(500).await;
    (1..4).for_each(|peer| it.name(peer, record.life().unwrap()));
    it.wait(500).await;
    assert!(!record.is_unknown_to(&it.committee));
    (it, record)
}

impl Scene {
    /// The member with this index says which life of the worker it has noted.
    pub(super) fn name(&mut self, member: usize, yours: Life) {
        let said = LivesMessage { claim: None, yours, asks: false, committee: self.committee.fingerprint() };
        let from = self.all.terms.members[member].workers[0].link_key;
        self.inbox.deliver(from, Envelope::Archive(ArchiveMessage::Lives(said)).encode());
    }

    pub(super) async fn hand_over(&mut self, next: &Committee) {
        let handover = Amendment::handing_over(self.history().next_place(), next.file().clone());
        self.publish(0, Some(handover.digest())).await;
        self.certify(Motion { interval: 0, head: handover.place(), last: handover.digest() }).await;
        self.send(AmendmentMessage::Amendment(Arc::new(handover))).await;
        assert_eq!(self.history().adoptions().len(), 1);
    }
}
