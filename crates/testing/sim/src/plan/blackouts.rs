//! Sites that lose power with their anchors beside faulty operators, and the restores that look the same.

use super::{AnchorFault, Anchors, Cue, Draft, Effect, Hosts, Loss, Plan, Role, Start};
use gridsum_adversary::Strategy;
use rand::RngExt;

/// What becomes of the anchor of a node that is restored.
#[derive(Clone, Copy, Debug)]
pub enum RestoredAnchor {
    /// It restarts on its own disk.
    Restarted,
    /// It restarts on an empty one.
    Blank,
    /// It restarts on a file that has only its beginning left.
    Damaged,
    /// The same, with a version that keeps its store's name.
    DamagedAndOld,
    /// It goes back with the node, which the manual forbids.
    Restored,
}

/// When the honest operators that knew nothing of a restored node's first life start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unaware {
    /// They reboot as it is restored.
    Reboot,
    /// They then start for the first time.
    FirstStart,
}

impl Plan {
    /// All sites lose power at any moment from the close to the totals. Up to `f` operators stay dark, or lie in any way.
    /// In every other seed, liars say that they have not booted.
    pub fn blackout_beside_faulty(seed: u64) -> Self {
        let mut draft = Self::draft(seed).with_one_long_interval();
        for _ in 0..draft.rng.random_range(1..=draft.plan.threshold.faults()) {
            let lies = [Strategy::Equivocate, Strategy::Stall, Strategy::Phantom, Strategy::All];
            match lies.get(draft.rng.random_range(0..2 * lies.len())) {
                Some(&strategy) => _ = draft.cast(Role::Liar(strategy)),
                None => draft.leave_dark(1),
            }
        }
        let (everyone, schedule) = (draft.plan.everyone(), draft.plan.schedule);
        // Without a first start, a record has no life, and a boot before its first line would pass for one.
        draft.strike(everyone, Effect::Kill(Loss::Boot), Start::At(0), Some(100));
        let at_ms = draft.rng.random_range(schedule.close(0)..schedule.cutoff(0) + 3_000);
        let liars = draft.plan.hosts_of(draft.plan.operators(|role| matches!(role, Role::Liar(_))));
        if seed.is_multiple_of(2) {
            draft.strike(liars, Effect::DenyBoots, Start::At(0), None);
        }
        if draft.rng.random() {
            let held = Effect::Withhold { to: everyone, kind: Cue::Vote };
            draft.strike(everyone, held, Start::At(0), Some(at_ms + 100));
        }
        for operator in draft.plan.threshold.operators() {
            let down_ms = draft.rng.random_range(200..4_000);
            draft.cut_power(draft.plan.hosts_of([operator].into_iter().collect()), at_ms, down_ms);
        }
        draft.plan
    }

    /// Two of seven sites stay dark after a blackout, two come back before interval 1 opens, and three after. The early nodes
    /// may then be rebooted, without their anchors.
    pub fn uneven_return(are_early_rebooted: bool) -> Self {
        let mut draft = Draft::of_seven();
        (draft.plan.anchors, draft.plan.schedule.interval_ms, draft.plan.intervals) =
            (Anchors::Kept, 70_000, 2);
        (0..2).for_each(|interval| draft.add_every_meter(interval));
        draft.leave_dark(2);
        let ((early, late), schedule) = (draft.split_honest(2), draft.plan.schedule);
        let (at_ms, opening_ms) = (schedule.opening(1) - 10_000, schedule.opening(1));
        draft.cut_power(early, at_ms, 5_000);
        draft.cut_power(late, at_ms, opening_ms + 300 - at_ms);
        if are_early_rebooted {
            draft.strike(early, Effect::Kill(Loss::Boot), Start::At(schedule.cutoff(1) + 20_000), Some(200));
        }
        draft.plan.owes_receipts = false;
        draft.plan
    }

    /// Five of seven sites come back from a blackout. One node's clock is 40 s ahead for 3 s, and three more intervals open in 40 s.
    pub fn blackout_with_a_fast_clock() -> Self {
        let mut draft = Draft::of_seven().with_one_long_interval();
        (draft.plan.schedule.interval_ms, draft.plan.intervals) = (12_000, 4);
        draft.leave_dark(2);
        let (at_ms, fast) = (draft.plan.schedule.cutoff(0) - 100, draft.split_honest(1).0);
        draft.cut_power(draft.plan.everyone(), at_ms, 200);
        draft.strike(fast, Effect::Skew { ahead_ms: 40_000 }, Start::At(at_ms + 100), Some(3_100));
        draft.plan.owes_receipts = false;
        draft.plan
    }

    /// So many of seven machines boot just before interval 1 opens, with their clocks a minute ahead for 17 s. Anchors stay up.
    pub fn boots_with_one_wrong_time(count: usize) -> Self {
        let mut draft = Draft::of_seven().with_one_long_interval();
        (draft.plan.intervals, draft.plan.recalls_time) = (2, true);
        draft.add_every_meter(1);
        let (booted, at_ms) = (draft.split_honest(count).0, draft.plan.schedule.opening(1) - 2_000);
        draft.strike(booted, Effect::Kill(Loss::Boot), Start::At(at_ms), Some(200));
        draft.strike(booted, Effect::Skew { ahead_ms: 60_000 }, Start::At(at_ms + 100), Some(17_000));
        draft.plan
    }

    /// One of seven operators is restored to before its last boot, while a peer is away. Five others note that. After a blackout,
    /// that peer is one of the five that come back. It may have stayed instead.
    pub fn blackout_after_a_missed_restore(is_missed: bool) -> Self {
        let mut draft = Draft::of_seven().with_one_long_interval();
        draft.plan.intervals = 2;
        draft.strike(draft.plan.everyone(), Effect::Kill(Loss::Boot), Start::At(0), Some(100));
        let dark = draft.cast_all(Role::Unreliable);
        let ((restored, others), schedule) = (draft.split_honest(1), draft.plan.schedule);
        let (away, at_ms) =
            (others.iter().take(draft.plan.workers.into()).collect(), schedule.cutoff(1) - 100);
        draft.strike(restored, Effect::Kill(Loss::Boot), Start::At(32_000), Some(200));
        if is_missed {
            draft.strike(away, Effect::Kill(Loss::Memory), Start::At(38_000), Some(at_ms + 100 - 38_000));
        }
        let machine = Loss::Machine { since_ms: 30_000, with_memory: false };
        draft.strike(restored, Effect::Kill(machine), Start::At(40_000), Some(200));
        draft.strike(draft.plan.hosts_of(dark), Effect::Kill(Loss::Memory), Start::At(at_ms), None);
        draft.cut_power(draft.plan.everyone(), at_ms, 200);
        draft.plan
    }

    /// A node publishes with `f` honest operators and `f` liars, and is restored. It then hears only the liars, who say that they
    /// have booted, and the other `f` honest operators, who have.
    pub fn restore_beside_boots(seed: u64, anchor: RestoredAnchor, unaware: Unaware) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.schedule.interval_ms) = (Anchors::Kept, 70_000);
        draft.plan.lost_keepers = 1;
        let (restored, restore_ms) = draft.two_sides(1, 0);
        let (plan, since_ms) = (&draft.plan, draft.plan.schedule.opening(1) - 500);
        let others = plan.hosts_of(plan.operators(|role| role == Role::Honest)).without(restored);
        let booted: Hosts = others.iter().take(plan.threshold.faults() * usize::from(plan.workers)).collect();
        let down_ms = if unaware == Unaware::FirstStart { 0 } else { restore_ms };
        draft.strike(booted, Effect::Kill(Loss::Boot), Start::At(down_ms), Some(restore_ms + 200 - down_ms));
        let machine = Effect::Kill(Loss::Machine { since_ms, with_memory: false });
        draft.strike(restored, machine, Start::At(restore_ms), Some(200));
        let anchor = match anchor {
            RestoredAnchor::Restarted => AnchorFault::Kill,
            RestoredAnchor::Blank => AnchorFault::Wipe,
            RestoredAnchor::Damaged => AnchorFault::Damage { since_ms, renames: true },
            RestoredAnchor::DamagedAndOld => AnchorFault::Damage { since_ms, renames: false },
            RestoredAnchor::Restored => AnchorFault::Restore { since_ms, with_memory: false },
        };
        draft.strike(restored, Effect::Anchor(anchor), Start::At(restore_ms), Some(100));
        draft.plan.without_blame_for_returns()
    }

    /// The same plan, in which no link is cut once a machine has been restored.
    pub fn with_no_cuts_after_the_restore(mut self) -> Self {
        let restore = self.faults.iter().find(|it| matches!(it.effect, Effect::Kill(Loss::Machine { .. })));
        let Some(Start::At(restore_ms)) = restore.map(|it| it.start) else { return self };
        self.faults.retain_mut(|fault| {
            let (Effect::Lose { .. }, Start::At(at_ms)) = (fault.effect, fault.start) else { return true };
            fault.lasts_ms = Some(restore_ms.saturating_sub(at_ms));
            at_ms < restore_ms
        });
        self
    }

    /// `f` operators are gone for good, and one more loses its data as it votes. So long after its next start, that process is
    /// killed too. Nobody helps, and the run ends long before the interval is a notice old.
    pub fn restart_in_a_recovery(after_ms: u64) -> Self {
        let mut draft = Draft::of_seven().with_one_long_interval();
        draft.plan.anchor_ms = 100;
        draft.leave_dark(2);
        let wiped = draft.split_honest(1).0;
        let after = |after_ms| Start::On { cue: Cue::Vote, interval: 0, by: wiped, after_ms };
        draft.strike(wiped, Effect::Kill(Loss::Everything), after(0), Some(200));
        draft.strike(wiped, Effect::Kill(Loss::Memory), after(200 + after_ms), Some(200));
        draft.plan
    }
}

impl Draft {
    /// The anchors have been in use for a while when it opens.
    fn with_one_long_interval(mut self) -> Self {
        (self.plan.anchors, self.plan.schedule.interval_ms, self.plan.intervals) = (Anchors::Kept, 70_000, 1);
        self.plan.schedule.first_close_ms += 3_000;
        self.add_every_meter(0);
        self
    }

    fn leave_dark(&mut self, count: usize) {
        let gone = (0..count).map(|_| self.cast(Role::Unreliable)).collect();
        self.strike(self.plan.hosts_of(gone), Effect::Kill(Loss::Memory), Start::At(0), None);
    }

    fn cut_power(&mut self, sites: Hosts, at_ms: u64, down_ms: u64) {
        self.strike(sites, Effect::Kill(Loss::Boot), Start::At(at_ms), Some(down_ms));
        self.strike(sites, Effect::Anchor(AnchorFault::Kill), Start::At(at_ms), Some(down_ms - 100));
    }
}
