//! What a start counts as while the wall clock is wrong. There are three peers, so two are `2f`.

use super::{Scene, rehearsal};
use crate::peers::{ArchiveMessage, Envelope};
use crate::recovery::lives::Clearance;
use crate::worker::Parts;
use crate::worker::tests::anchor::anchored;
use crate::{FaultHook, Life, Participation};
use commonware_runtime::Runner as _;
use commonware_runtime::deterministic::{Context, Runner};
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

const OPENING_MS: UnixMs = 1_800_000_000_000;

/// One peer lies that it is 1970. The clock is set only after it has held for long enough to be offered.
#[test]
fn a_blank_machine_whose_clock_was_never_set_does_not_pass_for_the_first() {
    Runner::default().start(async |context| {
        let (mut it, record, clock) = blank_machine(context, 0).await;
        it.wait(16 * 60_000).await;
        it.hears_time(1..2, it.worker.now()).await;
        clock.0.store((OPENING_MS + 3_600_000 - it.worker.now()).cast_signed(), Relaxed);
        it.hears_time(1..3, OPENING_MS + 3_600_000).await;
        (1..3).for_each(|peer| it.name(peer, Life::default()));
        it.wait(500).await;
        assert!(it.worker.now() > OPENING_MS);
        let clearance = it.worker.services.lives.clearance(&it.committee);
        assert_eq!((record.is_first_machine(), clearance), (false, Clearance::Moving));
    });
}

/// Pins a limit: journal/bugs/bug-unset-clock-passes-for-first-start.md.
#[test]
fn an_early_start_is_a_first_one_once_peers_agree_or_in_the_last_two_minutes() {
    for has_peers in [true, false] {
        Runner::default().start(async |context| {
            let (mut it, record, _) = blank_machine(context, OPENING_MS - 130_000).await;
            it.wait(5_000).await;
            assert!(!record.is_first_machine());
            match has_peers {
                true => it.hears_time(1..3, it.worker.now()).await,
                false => it.wait(5_500).await,
            }
            assert!(record.is_first_machine());
        });
    }
}

/// The anchor is not as it was left. Alone the worker cannot tell the jump from a machine that has stood still.
#[test]
fn a_quick_restart_in_a_jump_is_no_boot_if_peers_bear_the_time_out() {
    let counts_as_boot = |peers, stood_still_ms: u64| {
        Runner::default().start(async |context| {
            let ((_, anchor, client), record) = (anchored(), Participation::default());
            let clock = Arc::new(Offset(10_000.into()));
            record.permit(0, 10_000 - stood_still_ms).await.unwrap();
            anchor.set_paused(true);
            let (participation, hook) = (record.clone(), clock.clone());
            let change = |parts| Parts { participation, anchor: Some(client), hook, ..parts };
            let mut it = Scene::start_with(context, rehearsal(1), change).await;
            it.hears_time(peers, it.worker.now()).await;
            clock.0.fetch_add(60_000, Relaxed);
            anchor.set_paused(false);
            it.wait(500).await;
            record.assured_for_ms(0).is_some()
        })
    };
    assert!(!counts_as_boot(1..3, 0));
    assert_eq!([counts_as_boot(1..2, 0), counts_as_boot(1..3, 6_000)], [true; 2]);
}

/// One peer has booted with the same clock. Then another is heard, whose clock is a minute behind theirs.
#[test]
fn after_a_boot_admission_ends_only_when_the_clocks_of_two_peers_show_the_cutoff() {
    Runner::default().start(async |context| {
        let (mut it, ..) = blank_machine(context, OPENING_MS + 30_000).await;
        let limit_ms = |it: &Scene| it.worker.services.clock.limit_ms(&it.worker.services.participation);
        let cutoff = it.committee.schedule().cutoff(0);
        for second in 0..100 {
            let now = it.worker.now();
            it.hears_time(1..2, now).await;
            it.hears_time(2..2 + usize::from(second >= 40), now - 60_000).await;
            assert!(limit_ms(&it) <= it.worker.now() - 60_000, "{second}");
        }
        assert!(limit_ms(&it) > cutoff);
    });
}

/// A worker with no record and no first anchor, whose wall clock shows this time.
async fn blank_machine(context: Context, time: UnixMs) -> (Scene, Participation, Arc<Offset>) {
    let (mut all, record) = (rehearsal(1), Participation::default().rebooted(0));
    all.terms.schedule = Schedule::new(OPENING_MS + Schedule::EARLY_MS, 900_000, 60_000);
    let clock = Arc::new(Offset(time.cast_signed().into()));
    let (participation, hook) = (record.clone(), clock.clone());
    (Scene::start_with(context, all, |parts| Parts { participation, hook, ..parts }).await, record, clock)
}

pub(crate) struct Offset(pub AtomicI64);

impl FaultHook for Offset {
    fn clock_offset_ms(&self) -> i64 {
        self.0.load(Relaxed)
    }
}

impl Scene {
    /// These members offer a time.
    async fn hears_time(&mut self, members: Range<usize>, now_ms: UnixMs) {
        let (committee, trusted_ms) = (self.committee.fingerprint(), Some(now_ms));
        let (below, others, lacks_lists, time) = Default::default();
        let said =
            ArchiveMessage::Holdings { below, others, lacks_lists, now_ms, trusted_ms, committee, time };
        for member in members {
            let from = self.all.terms.members[member].workers[0].link_key;
            self.inbox.deliver(from, Envelope::Archive(said.clone()).encode());
        }
        self.wait(500).await;
    }
}
