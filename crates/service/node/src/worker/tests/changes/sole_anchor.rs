//! What a worker makes of an anchor that vouches, and what it tells the signer of calendars. There are three peers, so two are `2f`.

use super::{INTERVAL_MS, Scene, rehearsal};
use crate::recovery::anchoring::Lapse;
use crate::worker::Parts;
use crate::{Life, Participation};
use commonware_runtime::deterministic::{Context, Runner};
use commonware_runtime::{Runner as _, Supervisor};
use gridsum_aggregator::Remembered;
use gridsum_anchor::{Client, InMemory, Key, Owner, Stamp, Topic};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Hash, UnixMs, wire};
use std::ops::Range;
use std::sync::Arc;

#[test]
fn after_a_reboot_the_anchor_is_the_sole_one_again_once_two_peers_knew_of_no_stranger() {
    Runner::default().start(async |context| {
        let (it, since) = Spare::noted(context).await;
        let earlier = it.life();
        let mut it = it.restart(true).await;
        assert_eq!(it.hears(1..3, earlier).await, None);
        assert_eq!(it.hears(1..2, it.life()).await, None);
        assert_eq!(it.hears(2..3, it.life().after_stranger()).await, None);
        assert_eq!(it.hears(2..3, it.life()).await, Some(since));
    });
}

#[test]
fn an_anchor_that_has_restarted_is_the_sole_one_only_from_then() {
    Runner::default().start(async |context| {
        let (it, _) = Spare::noted(context).await;
        it.scene.wait(5_000).await;
        let restarted = it.scene.worker.now();
        it.anchor.restore(it.anchor.snapshot());
        it.scene.wait(10_000).await;
        assert!(it.record.sole_anchor_since() >= Some(restarted));
    });
}

/// Too few peers have cleared the machine, so it serves on its anchor's word. That restarts just before the worker renews its
/// own cell, on a disk which has the last renewal and nothing of interval 9.
#[test]
fn an_anchor_whose_disk_is_only_seconds_old_is_filled_without_delay() {
    Runner::default().start(async |context| {
        let mut it = Spare::noted(context).await.0;
        it.scene.tasks.abort();
        it.record = it.record.moved(it.scene.worker.services.monotonic_ms());
        let mut it = it.restart(true).await;
        it.hears(1..3, it.life()).await;
        let client = it.scene.worker.services.anchor.client.clone().unwrap();
        let version = async |topic| client.read(topic).await.cell.version;
        let before = version(Topic::Machine).await;
        while version(Topic::Machine).await == before {
            it.scene.wait(10).await;
        }
        it.scene.wait(9_990).await;
        it.record.note(9, 5, 0).await.unwrap();
        it.anchor.restore(it.anchor.snapshot());
        for tenth in 1..=101 {
            it.scene.wait(100).await;
            it.anchor.set_up_ms(100 * tenth);
        }
        assert!(version(Topic::Interval(9)).await > 0);
    });
}

#[test]
fn once_peers_tell_of_a_rival_the_anchor_is_the_sole_one_only_from_its_next_cell() {
    Runner::default().start(async |context| {
        let mut it = Spare::noted(context).await.0.restart(false).await;
        it.anchor.set_paused(true);
        it.hears(1..3, borsh::from_slice(&[7; 8]).unwrap()).await;
        assert_eq!(it.hears(1..4, it.life()).await, None);
        let reached = it.scene.worker.now();
        it.anchor.set_paused(false);
        assert!(it.hears(1..4, it.life()).await >= Some(reached));
    });
}

#[test]
fn a_boot_holds_its_claim_back_from_when_peers_clear_it_until_it_reaches_its_anchor() {
    Runner::default().start(async |context| {
        let (it, _) = Spare::noted(context).await;
        let earlier = it.life();
        it.anchor.set_paused(true);
        let mut it = it.restart(true).await;
        let state = |it: &Spare| (it.record.is_claim_held_back(), it.record.life().is_some());
        assert_eq!(state(&it), (false, false));
        it.hears(1..3, earlier).await;
        assert_eq!(state(&it), (true, false));
        it.anchor.set_paused(false);
        it.scene.wait(500).await;
        assert_eq!(state(&it), (false, true));
    });
}

/// The last write of the process that lost the log lands between the recovery's read and its write.
#[test]
fn a_recovery_whose_write_is_refused_begins_again() {
    Runner::default().start(async |context| {
        let scene = Spare::noted(context).await.0.scene;
        let (anchor, mut lost) = (&scene.worker.services.anchor, Remembered::default());
        lost.note_entry(Hash([1; 32]));
        let (client, cell) = (anchor.client.as_ref().unwrap(), wire::encode_versioned(&lost.cell()));
        let write = async |from| client.write(Topic::Interval(2), from, cell.clone(), 0).await.unwrap().stamp;
        let stamp = write(Stamp::NONE).await;
        for interval in 0..2 {
            scene.publish(interval, None).await;
        }
        let comes_to = async |is_there: fn(Option<Lapse>) -> bool, within_ms: u64| {
            let end = scene.worker.now() + within_ms;
            while !is_there(anchor.lapse(2)) && scene.worker.now() < end {
                scene.wait(1).await;
            }
            is_there(anchor.lapse(2))
        };
        assert!(comes_to(|it| matches!(it, Some(Lapse::Following(..))), 16 * INTERVAL_MS).await);
        write(stamp).await;
        assert!(comes_to(|it| matches!(it, Some(Lapse::Refused(_))), 2_000).await);
        scene.wait(12_000).await;
        assert!(anchor.lapse(2).is_none() && scene.worker.rounds.get(2).is_some());
    });
}

#[test]
fn a_log_that_was_lost_before_its_cell_was_first_written_is_recovered() {
    Runner::default().start(async |context| {
        let Spare { scene, record, .. } = Spare::noted(context).await.0;
        record.note(2, 1, 0).await.unwrap();
        scene.wait(scene.committee.schedule().close(2) - scene.worker.now()).await;
        assert!(scene.worker.sitting_out().contains(&2));
        scene.worker.recover(2).await.unwrap();
        scene.wait(2_000).await;
        assert!(!scene.worker.sitting_out().contains(&2) && scene.worker.rounds.get(2).is_some());
    });
}

/// The first is a late first start, or a machine that was restored to before its first. Neither is one of the faults.
#[test]
fn a_worker_that_sits_out_counts_as_a_lost_disk_only_if_its_record_shows_that() {
    let is_lost = [0, 9].map(|entries| {
        Runner::default().start(async |context| {
            commonware_runtime::Clock::sleep(&context, std::time::Duration::from_millis(20 * INTERVAL_MS))
                .await;
            let record = Participation::default().rebooted(20 * INTERVAL_MS);
            record.note(19, entries, 0).await.unwrap();
            let it = Scene::start(context, record).await;
            futures::future::join_all((0..19).map(|interval| it.publish(interval, None))).await;
            it.wait(1_000).await;
            assert!(it.worker.sitting_out().contains(&19) && it.worker.rounds.get(19).is_none());
            it.worker.withheld.borrow().lost.contains(&19)
        })
    });
    assert_eq!(is_lost, [false, true]);
}

struct Spare {
    scene: Scene,
    record: Participation,
    anchor: Arc<InMemory>,
}

impl Spare {
    /// One that has just moved and that all its peers have noted, and since when its anchor is the sole one.
    async fn noted(context: Context) -> (Self, UnixMs) {
        let anchor = InMemory::new(key());
        anchor.set_up_ms(u64::MAX);
        let mut it = Self::start(context, Participation::default().moved(0), anchor).await;
        assert_eq!(it.hears(1..3, it.life()).await, None);
        let noted = it.scene.worker.now();
        let since = it.hears(1..4, it.life()).await.unwrap();
        assert!((noted..it.scene.worker.now()).contains(&since));
        (it, since)
    }

    async fn start(context: Context, record: Participation, anchor: Arc<InMemory>) -> Self {
        let owner = Owner { deployment: Hash::default(), operator: PublicKey([1; 32]), slice: 0 };
        let (client, participation) = (Client::new(anchor.clone(), key(), owner, 0), record.clone());
        let change = |parts| Parts { participation, anchor: Some(client), ..parts };
        let scene = Scene::start_with(context, rehearsal(1), change).await;
        scene.wait(500).await;
        Self { scene, record, anchor }
    }

    async fn restart(self, has_booted: bool) -> Self {
        let Self { scene, record, anchor } = self;
        scene.tasks.abort();
        let (context, now) = (scene.context.child("again"), scene.worker.services.monotonic_ms());
        drop(scene);
        Self::start(context, if has_booted { record.rebooted(now) } else { record.snapshot() }, anchor).await
    }

    fn life(&self) -> Life {
        self.record.life().unwrap()
    }

    /// Has these members name a life. Returns since when the anchor is then the sole one.
    async fn hears(&mut self, members: Range<usize>, life: Life) -> Option<UnixMs> {
        members.for_each(|member| self.scene.name(member, life));
        self.scene.wait(500).await;
        self.record.sole_anchor_since()
    }
}

fn key() -> Key {
    Key::from_bytes([7; 32])
}
