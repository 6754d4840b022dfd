//! The themes in which every operator has an anchor. They have seeds of their own, and any other plan can be given anchors too.

use super::attacks::{self, Theme};
use super::restores::PUBLISHED_MS;
use super::{
    AnchorFault, Anchors, Cue, Draft, Effect, Fault, Hosts, Loss, Plan, Role, Start, one_of, restores,
    weighted,
};
use crate::stock::{Kind, NOTICE_INTERVALS, Pick};
use crate::town::METERS;
use gridsum_protocol::OperatorSet;
use rand::RngExt;

/// Each with its weight.
pub(super) const THEMES: &[(Theme, u32)] = &[
    (("plan.failing_anchors", Draft::failing_anchors), 8),
    (("plan.crash_ahead_of_the_anchor", Draft::crash_ahead_of_the_anchor), 1),
    (("plan.resumed_machine", Draft::resumed_machine), 2),
    (("plan.restored_together", Draft::restored_together), 2),
    (("plan.live_clones", Draft::live_clones), 2),
    (("plan.restored_site", Draft::restored_site), 1),
    (("plan.spare_with_its_own_anchor", Draft::spare_with_its_own_anchor), 1),
    (("plan.boot_beside_absent", Draft::boot_beside_absent), 2),
];

impl Plan {
    /// The same plan with other anchors, or with none.
    pub fn with_anchors(self, anchors: Anchors) -> Self {
        Self { anchors, ..self }
    }

    /// The same plan, with every anchor's round trip this much longer throughout.
    pub fn with_slow_anchors(mut self, ms: u64) -> Self {
        self.anchor_ms = ms;
        self.with_anchors(Anchors::Kept)
    }

    /// The same plan four times. When a node returns to an earlier machine its anchor restarts, loses its disk, or goes
    /// back to when that machine last ran, without or with its memory.
    pub fn with_anchors_struck_at_returns(&self) -> [Self; 4] {
        let damage = |fault: &Fault| {
            let Effect::Kill(Loss::Machine { since_ms, .. }) = fault.effect else { return None };
            let restored = |with_memory| AnchorFault::Restore { since_ms: since_ms + 99, with_memory };
            let kinds = [AnchorFault::Kill, AnchorFault::Wipe, restored(false), restored(true)];
            Some(kinds.map(|it| Fault { effect: Effect::Anchor(it), ..*fault }))
        };
        std::array::from_fn(|kind| {
            let mut plan = self.clone();
            plan.faults.extend(self.faults.iter().filter_map(damage).map(|faults| faults[kind]));
            plan
        })
    }

    /// The same plan, in which links that are cut after the start stay cut. Liars who fall silent then never speak again.
    pub fn with_later_cuts_for_good(mut self) -> Self {
        for fault in &mut self.faults {
            if matches!((fault.effect, fault.start), (Effect::Lose { .. }, Start::At(1..))) {
                fault.lasts_ms = None;
            }
        }
        self
    }

    /// `f` operators are gone for good, and the process of one more is down for so long amid interval 0. Its anchor may
    /// lose its disk meanwhile.
    pub fn restart_beside_absent(seed: u64, down_ms: u64, is_anchor_wiped: bool) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, 1);
        draft.add_every_meter(0);
        let gone = draft.cast_all(Role::Unreliable);
        draft.strike(draft.plan.hosts_of(gone), Effect::Kill(Loss::Memory), Start::At(0), None);
        let (restarted, at_ms) = (draft.split_honest(1).0, draft.plan.schedule.cutoff(0) - 100);
        draft.strike(restarted, Effect::Kill(Loss::Memory), Start::At(at_ms), Some(down_ms));
        if is_anchor_wiped {
            draft.strike(restarted, Effect::Anchor(AnchorFault::Wipe), Start::At(at_ms), Some(0));
        }
        draft.plan
    }

    /// The same, but the `f` operators only keep their votes back, and the process dies as it seals.
    pub fn restart_beside_voteless(seed: u64, down_ms: u64, is_anchor_wiped: bool) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, 1);
        draft.add_every_meter(0);
        let (voteless, to) = (draft.cast_all(Role::Unreliable), draft.plan.everyone());
        for kind in [Cue::Vote, Cue::Certificate] {
            draft.strike(draft.plan.hosts_of(voteless), Effect::Withhold { to, kind }, Start::At(0), None);
        }
        let restarted = draft.split_honest(1).0;
        let on_seal = Start::On { cue: Cue::Seal, interval: 0, by: restarted, after_ms: 0 };
        draft.strike(restarted, Effect::Kill(Loss::Memory), on_seal, Some(down_ms));
        if is_anchor_wiped {
            draft.strike(restarted, Effect::Anchor(AnchorFault::Wipe), on_seal, Some(0));
        }
        draft.plan
    }

    /// `f` operators are gone for good, and one more loses its data amid interval 0. Nobody helps, and the run goes on until
    /// that interval would hold up later ones. Its anchor may have restarted meanwhile.
    pub fn wiped_beside_absent(seed: u64, has_anchor_restarted: bool) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, NOTICE_INTERVALS + 2);
        [0, NOTICE_INTERVALS + 1].into_iter().for_each(|interval| draft.add_every_meter(interval));
        let gone = draft.cast_all(Role::Unreliable);
        draft.strike(draft.plan.hosts_of(gone), Effect::Kill(Loss::Memory), Start::At(0), None);
        let (wiped, at_ms) = (draft.split_honest(1).0, draft.plan.schedule.cutoff(0) - 100);
        draft.strike(wiped, Effect::Kill(Loss::Everything), Start::At(at_ms), Some(200));
        if has_anchor_restarted {
            draft.strike(wiped, Effect::Anchor(AnchorFault::Kill), Start::At(at_ms), Some(100));
        }
        draft.plan
    }

    /// While `f` operators are away, one more loses its data or its whole machine at any moment. It is told again and again
    /// to recover, and crashes meanwhile. It stays honest for the judge.
    pub fn told_to_recover(seed: u64) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, 1);
        draft.add_every_meter(0);
        let (gone, schedule) = (draft.cast_all(Role::Unreliable), draft.plan.schedule);
        let (victim, at_ms) =
            (draft.split_honest(1).0, draft.rng.random_range(schedule.close(0)..schedule.cutoff(0) + 600));
        draft.strike(
            draft.plan.hosts_of(gone),
            Effect::Kill(Loss::Memory),
            Start::At(0),
            Some(at_ms + 20_000),
        );
        let since_ms = draft.rng.random_range(1_000..at_ms);
        let losses = [
            Loss::Everything,
            Loss::Since(since_ms),
            Loss::Machine { since_ms, with_memory: draft.rng.random() },
        ];
        let loss = one_of(&mut draft.rng, &losses);
        draft.strike(victim, Effect::Kill(loss), Start::At(at_ms), Some(200));
        for told_ms in [1_500, 4_000, 9_000].map(|after_ms| at_ms + after_ms) {
            draft.strike(victim, Effect::Recover, Start::At(told_ms), Some(0));
            if told_ms < at_ms + 9_000 && draft.rng.random_bool(0.6) {
                let (loss, crash_ms) =
                    (one_of(&mut draft.rng, &[Loss::Unsynced, Loss::Boot]), draft.rng.random_range(0..900));
                draft.strike(victim, Effect::Kill(loss), Start::At(told_ms + crash_ms), Some(100));
            }
        }
        draft.plan
    }

    /// A machine serves interval 1 and is restored, and its anchor is resumed with its memory. Before their snapshot, the
    /// anchor's answers were late or its clock was ahead, by more than the time that it then loses.
    pub fn resumed_anchor_that_seemed_younger(seed: u64, was_clock_ahead: bool) -> Self {
        let mut draft = Self::draft(seed);
        let (restored, _) = draft.resume_anchor_with_its_site();
        let (since_ms, ms) = (draft.plan.schedule.opening(1) - 500, 35_000);
        let fault = if was_clock_ahead { AnchorFault::Ahead { ms } } else { AnchorFault::Late { ms } };
        draft.strike(restored, Effect::Anchor(fault), Start::At(15_000), Some(since_ms - 15_000));
        draft.plan
    }

    /// A machine serves interval 1 and is restored, and its anchor is resumed with its memory. The machine's clock goes back
    /// with them, and so may the liars'. Only the anchor's own then shows that it has lost time.
    pub fn resumed_anchor_beside_a_clock_that_went_back(seed: u64, with_liars: bool) -> Self {
        let mut draft = Self::draft(seed);
        let (restored, restore_ms) = draft.resume_anchor_with_its_site();
        let plan = &draft.plan;
        let liars = plan.threshold.operators().filter(|it| with_liars && plan.role(*it) == Role::Twins);
        let hosts = restored.with(plan.hosts_of(liars.collect()));
        let ahead_ms = -(restore_ms - plan.schedule.opening(1)).cast_signed();
        draft.strike(hosts, Effect::Skew { ahead_ms }, Start::At(restore_ms), Some(2_000));
        draft.plan
    }

    /// A machine serves interval 0 and loses its data. Once it is back, its anchor is resumed with its memory from before
    /// the vote, and its operator tells it to recover.
    pub fn told_to_recover_from_a_resumed_anchor(seed: u64) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.schedule.interval_ms) = (Anchors::Kept, 70_000);
        let (wiped, wipe_ms) = draft.two_sides(0, 0);
        let since_ms = draft.plan.schedule.opening(0) + 400;
        let anchor = Effect::Anchor(AnchorFault::Restore { since_ms, with_memory: true });
        draft.strike(wiped, Effect::Kill(Loss::Everything), Start::At(wipe_ms), Some(200));
        draft.strike(wiped, anchor, Start::At(wipe_ms + 3_000), Some(0));
        draft.strike(wiped, Effect::Recover, Start::At(wipe_ms + 3_500), Some(0));
        draft.plan
    }

    /// `f` operators are gone for good. One more reboots in an open interval, in which its anchor's clock has stepped.
    pub fn boot_after_the_anchors_clock_stepped(ahead_ms: u64) -> Self {
        let (mut draft, host, opening_ms) = Draft::one_beside_absent();
        draft.strike(
            host,
            Effect::Anchor(AnchorFault::Ahead { ms: ahead_ms }),
            Start::At(opening_ms + 100),
            None,
        );
        draft.strike(host, Effect::Kill(Loss::Boot), Start::At(opening_ms + 500), Some(200));
        draft.plan.owes_receipts = false;
        draft.plan
    }

    /// `f` operators are gone for good. One more reboots in an open interval, with its own clock this far ahead for 2 s.
    pub fn boot_with_a_fast_clock(ahead_ms: i64) -> Self {
        let (mut draft, host, opening_ms) = Draft::one_beside_absent();
        draft.strike(host, Effect::Kill(Loss::Boot), Start::At(opening_ms + 500), Some(200));
        draft.strike(host, Effect::Skew { ahead_ms }, Start::At(opening_ms + 600), Some(2_100));
        draft.plan.owes_receipts = false;
        draft.plan
    }

    /// `f` operators are gone for good. All clocks jump ahead for so long in an open interval, and one more operator then reboots.
    pub fn boot_after_all_clocks_jumped(lasts_ms: u64) -> Self {
        let (mut draft, host, opening_ms) = Draft::one_beside_absent();
        let (everyone, at) = (draft.plan.everyone(), Start::At(opening_ms + 100));
        draft.strike(everyone, Effect::Skew { ahead_ms: 60_000 }, at, Some(lasts_ms));
        draft.strike(everyone, Effect::Anchor(AnchorFault::Ahead { ms: 60_000 }), at, Some(lasts_ms));
        // Otherwise the interval would be over before the jump.
        let held = Effect::Withhold { to: everyone, kind: Cue::Vote };
        draft.strike(everyone, held, at, Some(lasts_ms + 600));
        draft.strike(host, Effect::Kill(Loss::Boot), Start::At(opening_ms + lasts_ms + 500), Some(200));
        draft.plan.owes_receipts = false;
        draft.plan
    }

    /// `f` operators are gone for good, and one more reboots in an open interval. Its anchor's answers take 100 ms, but
    /// those that it makes so long after the boot take 3 s.
    pub fn boot_with_a_slow_answer(after_ms: u64) -> Self {
        let (mut draft, host, opening_ms) = Draft::one_beside_absent();
        draft.strike(host, Effect::Kill(Loss::Boot), Start::At(opening_ms + 500), Some(200));
        draft.hold_answers_back(host, opening_ms + 700 + after_ms);
        draft.plan
    }

    /// A machine serves interval 1 and is restored, and its anchor is resumed with its memory. Then the same happens.
    pub fn resumed_anchor_with_a_slow_answer(after_ms: u64) -> Self {
        let mut draft = Self::draft(0);
        let (restored, restore_ms) = draft.resume_anchor_with_its_site();
        draft.hold_answers_back(restored, restore_ms + 200 + after_ms);
        draft.plan
    }

    /// `f` operators are gone for good. One more boots three times in an open interval, and runs for so long in between.
    /// Its anchor stays up, but may be out of reach until the last boot.
    pub fn boots_beside_absent(up_ms: u64, is_anchor_cut_off: bool) -> Self {
        let (mut draft, host, opening_ms) = Draft::one_beside_absent();
        let (first_ms, period_ms) = (opening_ms + 500, 200 + up_ms);
        for boot in 0..3 {
            draft.strike(host, Effect::Kill(Loss::Boot), Start::At(first_ms + boot * period_ms), Some(200));
        }
        if is_anchor_cut_off {
            draft.strike(
                host,
                Effect::Anchor(AnchorFault::Pause),
                Start::At(first_ms),
                Some(2 * period_ms + 100),
            );
        }
        draft.plan.owes_receipts = false;
        draft.plan
    }

    /// A clone, which takes itself for the same machine, serves interval 0 with another anchor behind the same address. It
    /// is then restored to a moment soon after its start, and the address leads to the first anchor, which has run on.
    pub fn clone_restored_to_the_first_anchor(seed: u64) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.schedule.interval_ms) = (Anchors::Kept, 70_000);
        draft.plan.schedule.first_close_ms += 5_000;
        let since_ms = draft.plan.schedule.close(0) - 500;
        let (hosts, back_ms) = draft.two_sides(0, since_ms);
        draft.strike(hosts, Effect::Kill(Loss::Boot), Start::At(500), Some(200));
        let anchor = Effect::Anchor(AnchorFault::Replace { is_copy: false });
        draft.strike(hosts, anchor, Start::At(500), Some(back_ms - 500));
        let restore = Effect::Kill(Loss::Machine { since_ms, with_memory: false });
        draft.strike(hosts, restore, Start::At(back_ms), Some(200));
        draft.plan
    }

    /// A blank machine starts just before or after interval 0 opens, and hears one side. Another blank one then hears the
    /// other. They have one anchor, which runs on, or goes back between them, without or with its memory. Or the first has
    /// its own behind the same address: a copy, its original, or a blank one that has been up all along too.
    pub fn two_first_starts(seed: u64, is_first_late: bool) -> [Self; 6] {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.schedule.interval_ms) = (Anchors::Kept, 70_000);
        draft.plan.schedule.first_close_ms += 3_000;
        let opening_ms = draft.plan.schedule.opening(0);
        let start_ms = if is_first_late { opening_ms + 500 } else { opening_ms - 1_500 };
        let (hosts, back_ms) = draft.two_sides(0, 0);
        draft.strike(hosts, Effect::Kill(Loss::Boot), Start::At(0), Some(start_ms));
        let blank = Loss::Machine { since_ms: 0, with_memory: false };
        draft.strike(hosts, Effect::Kill(blank), Start::At(back_ms), Some(200));
        draft.plan.lost_keepers = 1;
        let restored = |with_memory| Some((AnchorFault::Restore { since_ms: 1, with_memory }, back_ms, 0));
        let own = |is_copy| Some((AnchorFault::Replace { is_copy }, 0, back_ms));
        [
            None,
            restored(false),
            restored(true),
            own(true),
            own(false),
            Some((AnchorFault::Original, 0, back_ms)),
        ]
        .map(|fault| {
            let plan = draft.plan.clone().without_blame_for_returns();
            fault.into_iter().fold(plan, |plan, (fault, at_ms, lasts_ms)| {
                plan.with_anchor_fault(hosts, fault, at_ms, lasts_ms)
            })
        })
    }

    /// `f` operators are gone for good, and one more moves. Its anchor is later down for a second, from so long before
    /// interval 1 opens, and may lose its disk.
    pub fn anchor_restart_after_a_move(before_ms: u64, is_wiped: bool) -> Self {
        let (mut draft, host, opening_ms) = Draft::one_beside_absent();
        draft.strike(host, Effect::Kill(Loss::Move), Start::At(1_000), Some(200));
        let at = Start::At(opening_ms - before_ms);
        draft.strike(host, Effect::Anchor(AnchorFault::Kill), at, Some(1_000));
        if is_wiped {
            draft.strike(host, Effect::Anchor(AnchorFault::Wipe), at, Some(0));
        }
        draft.plan
    }

    /// So many sites of seven lose power at once, with their anchors, before the cutoff or in the vote. Some of their
    /// nodes come back without their data.
    pub fn blackout_with_lost_disks(sites: usize, lost: usize, is_in_the_vote: bool) -> Self {
        let mut draft = Draft::of_seven();
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, 1);
        draft.add_every_meter(0);
        let (dark, everyone, cutoff_ms) =
            (draft.split_honest(sites).0, draft.plan.everyone(), draft.plan.schedule.cutoff(0));
        let at_ms = if is_in_the_vote { cutoff_ms + 3_000 } else { cutoff_ms - 100 };
        draft.strike(
            everyone,
            Effect::Withhold { to: everyone, kind: Cue::Vote },
            Start::At(0),
            Some(at_ms + 100),
        );
        let operators = OperatorSet::from_iter(dark.iter().map(|host| draft.plan.hosts[host].operator));
        let losers = OperatorSet::from_iter(operators.iter().take(lost));
        losers.iter().for_each(|loser| draft.plan.roles[loser.index()] = Role::Unreliable);
        draft.strike(dark, Effect::Kill(Loss::Boot), Start::At(at_ms), Some(200));
        draft.strike(dark, Effect::Anchor(AnchorFault::Kill), Start::At(at_ms), Some(100));
        draft.strike(
            draft.plan.hosts_of(losers),
            Effect::Kill(Loss::Everything),
            Start::At(at_ms + 1),
            Some(200),
        );
        draft.plan
    }

    /// Three sites lose power well before the cutoff, and two of them their data. The third's process may then restart.
    pub fn restart_after_a_blackout(restarts: bool) -> Self {
        let mut draft = Draft::of_seven();
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, 1);
        draft.plan.schedule.cutoff_ms += 5_000;
        draft.add_every_meter(0);
        let (losers, cutoff_ms) = (draft.cast_all(Role::Unreliable), draft.plan.schedule.cutoff(0));
        let (losers, third) = (draft.plan.hosts_of(losers), draft.split_honest(1).0);
        for (hosts, loss) in [(losers, Loss::Everything), (third, Loss::Boot)] {
            draft.strike(hosts, Effect::Kill(loss), Start::At(cutoff_ms - 4_000), Some(200));
            draft.strike(hosts, Effect::Anchor(AnchorFault::Kill), Start::At(cutoff_ms - 4_000), Some(100));
        }
        if restarts {
            draft.strike(third, Effect::Kill(Loss::Memory), Start::At(cutoff_ms - 500), Some(200));
        }
        draft.plan
    }

    /// One site is dark for over a notice, and may lose its data. It returns as two others come back from a power cut.
    pub fn return_into_a_blackout(loses_data: bool) -> Self {
        let (mut draft, last) = (Draft::of_seven(), NOTICE_INTERVALS + 2);
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, last + 1);
        draft.add_every_meter(last);
        let host = draft.split_honest(1).0.iter().next().expect("one was asked for");
        let away = draft.plan.hosts[host].operator;
        draft.plan.roles[away.index()] = Role::Unreliable;
        let (away, dark) = (draft.plan.hosts_of(OperatorSet::from_iter([away])), draft.split_honest(2).0);
        let (left_ms, at_ms) = (draft.plan.schedule.cutoff(0), draft.plan.schedule.cutoff(last) - 100);
        for (hosts, from_ms) in [(away, left_ms), (dark, at_ms)] {
            let (from, down_ms) = (Start::At(from_ms), at_ms - from_ms);
            draft.strike(hosts, Effect::Kill(Loss::Boot), from, Some(down_ms + 200));
            draft.strike(hosts, Effect::Anchor(AnchorFault::Kill), from, Some(down_ms + 100));
        }
        if loses_data {
            draft.strike(away, Effect::Kill(Loss::Everything), Start::At(at_ms), Some(200));
        }
        draft.plan
    }

    /// No machine of seven has rebooted since its first start. So many nodes are down for 7 s from just before the cutoff,
    /// and their anchors restart.
    pub fn slow_restarts_in_the_first_boot(sites: usize) -> Self {
        let mut draft = Draft::of_seven();
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, 1);
        draft.plan.schedule.first_close_ms += 3_000;
        draft.add_every_meter(0);
        draft.strike(draft.plan.everyone(), Effect::Kill(Loss::Boot), Start::At(0), Some(100));
        let (slow, at) = (draft.split_honest(sites).0, Start::At(draft.plan.schedule.cutoff(0) - 100));
        draft.strike(slow, Effect::Kill(Loss::Memory), at, Some(7_000));
        draft.strike(slow, Effect::Anchor(AnchorFault::Kill), at, Some(100));
        draft.plan
    }

    /// The same plan, in which each machine that lost its data is restored instead, to the start of the run.
    pub fn with_restores_for_lost_disks(mut self) -> Self {
        for fault in self.faults.iter_mut().filter(|it| matches!(it.effect, Effect::Kill(Loss::Everything))) {
            fault.effect = Effect::Kill(Loss::Machine { since_ms: 1, with_memory: false });
        }
        self
    }

    /// The same plan, in which each machine that is restored is new, and goes back to before its first start.
    pub fn with_restores_to_before_the_first_start(mut self) -> Self {
        let mut first_starts = Vec::new();
        for fault in &mut self.faults {
            if let Effect::Kill(Loss::Machine { since_ms, .. }) = &mut fault.effect {
                *since_ms = 0;
                first_starts.push(Fault {
                    effect: Effect::Kill(Loss::Boot),
                    start: Start::At(0),
                    lasts_ms: Some(100),
                    ..*fault
                });
            }
        }
        self.faults.extend(first_starts);
        self
    }

    /// The same plan, in which the ceremony met no anchor.
    pub fn without_first_anchors(self) -> Self {
        Self { has_first_anchors: false, ..self }
    }

    /// The same plan, in which every anchor has restarted since the ceremony.
    pub fn with_restarted_anchors(self) -> Self {
        let hosts = self.everyone();
        self.with_anchor_fault(hosts, AnchorFault::Kill, 0, 1)
    }

    /// The same plan, in which every anchor's machine has rebooted since the ceremony. Nothing tells that from a copy.
    pub fn with_rebooted_anchors(mut self) -> Self {
        let effect = Effect::Anchor(AnchorFault::Replace { is_copy: true });
        self.faults.push(Fault { hosts: self.everyone(), effect, start: Start::At(0), lasts_ms: None });
        self
    }

    fn with_anchor_fault(mut self, hosts: Hosts, fault: AnchorFault, at_ms: u64, lasts_ms: u64) -> Self {
        self.faults.push(Fault {
            hosts,
            effect: Effect::Anchor(fault),
            start: Start::At(at_ms),
            lasts_ms: Some(lasts_ms),
        });
        self
    }

    /// So many operators never start. The others first do before interval 0 opens, and one is rebuilt before that too.
    pub fn timely_first_starts_beside(absent: usize) -> Self {
        let mut draft = Draft::of_seven();
        draft.plan.intervals = 1;
        draft.plan.schedule.first_close_ms += 3_000;
        draft.add_every_meter(0);
        let gone = (0..absent).map(|_| draft.cast(Role::Unreliable)).collect();
        let (gone, rebuilt) = (draft.plan.hosts_of(gone), draft.split_honest(1).0);
        draft.strike(gone, Effect::Kill(Loss::Memory), Start::At(0), None);
        draft.strike(draft.plan.everyone().without(gone), Effect::Kill(Loss::Boot), Start::At(0), Some(100));
        let blank = Loss::Machine { since_ms: 0, with_memory: false };
        draft.strike(rebuilt, Effect::Kill(blank), Start::At(1_500), Some(200));
        draft.plan
    }

    /// A spare that all peers note serves interval 0, with an anchor of its own if so asked. The operator then moves to a
    /// third machine, with the first one's files and its anchor, which has run on.
    pub fn second_move_with_the_first_files(seed: u64, has_own_anchor: bool) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.schedule.interval_ms) = (Anchors::Kept, 70_000);
        let (hosts, back_ms) = draft.two_sides(0, draft.plan.schedule.close(0) - 500);
        draft.strike(hosts, Effect::Kill(Loss::Move), Start::At(500), Some(200));
        if has_own_anchor {
            let anchor = Effect::Anchor(AnchorFault::Replace { is_copy: false });
            draft.strike(hosts, anchor, Start::At(500), Some(back_ms - 500));
        }
        let first = Loss::Machine { since_ms: 450, with_memory: false };
        draft.strike(hosts, Effect::Kill(first), Start::At(back_ms), Some(200));
        draft.strike(hosts, Effect::Kill(Loss::Move), Start::At(back_ms + 100), Some(200));
        draft.plan
    }
}

impl Draft {
    pub(super) fn of_seven() -> Self {
        (0..).map(Plan::draft).find(|it| it.plan.threshold.size() == 7).expect("the seeds do not end")
    }

    /// `f` operators are gone for good. Returns one more, and when interval 1 opens.
    fn one_beside_absent() -> (Self, Hosts, u64) {
        let mut draft = Plan::draft(0);
        (draft.plan.schedule.interval_ms, draft.plan.intervals) = (30_000, 2);
        (0..2).for_each(|interval| draft.add_every_meter(interval));
        let gone = draft.cast_all(Role::Unreliable);
        draft.strike(draft.plan.hosts_of(gone), Effect::Kill(Loss::Memory), Start::At(0), None);
        let (host, opening_ms) = (draft.split_honest(1).0, draft.plan.schedule.opening(1));
        (draft, host, opening_ms)
    }

    /// A machine serves interval 1 on one side. It then goes back to just before that opened, and so does its anchor, with its
    /// memory. Returns the machine, and when.
    fn resume_anchor_with_its_site(&mut self) -> (Hosts, u64) {
        (self.plan.anchors, self.plan.schedule.interval_ms) = (Anchors::Kept, 70_000);
        let (restored, restore_ms) = self.two_sides(1, 0);
        let since_ms = self.plan.schedule.opening(1) - 500;
        let machine = Effect::Kill(Loss::Machine { since_ms, with_memory: false });
        let anchor = Effect::Anchor(AnchorFault::Restore { since_ms, with_memory: true });
        self.strike(restored, machine, Start::At(restore_ms), Some(200));
        self.strike(restored, anchor, Start::At(restore_ms), Some(0));
        (restored, restore_ms)
    }

    /// Has all answers take 100 ms, and those that these hosts' anchors make in as long from `at_ms` take 3 s more.
    fn hold_answers_back(&mut self, hosts: Hosts, at_ms: u64) {
        self.plan.anchor_ms = 100;
        self.strike(hosts, Effect::Anchor(AnchorFault::Late { ms: 3_000 }), Start::At(at_ms), Some(100));
    }

    /// Any other theme, and meanwhile any number of anchors die, hang, crawl or lose their disks.
    fn failing_anchors(&mut self) {
        let themes = weighted(&mut self.rng, &[(attacks::THEMES, 3), (&restores::THEMES[1..2], 1)]);
        weighted(&mut self.rng, themes).1(self);
        self.plan.owes_receipts = false;
        for _ in 0..self.rng.random_range(1..=3) {
            let hosts = if self.rng.random_bool(0.2) { self.plan.everyone() } else { self.some_sites(0.4) };
            let slow = AnchorFault::Slow { ms: one_of(&mut self.rng, &[40, 300, 1_500]) };
            let fault =
                one_of(&mut self.rng, &[AnchorFault::Kill, AnchorFault::Pause, AnchorFault::Wipe, slow]);
            let (start, lasts_ms) = (self.some_start(hosts), self.rng.random_range(1..12_000));
            self.strike(hosts, Effect::Anchor(fault), start, Some(lasts_ms));
        }
    }

    /// Nodes crash while their anchors are down, so that their disks have what the anchors lack.
    fn crash_ahead_of_the_anchor(&mut self) {
        self.busy_intervals().into_iter().for_each(|interval| self.add_every_meter(interval));
        let count = self.rng.random_range(1..=self.plan.threshold.size());
        let (hosts, cue) = (self.split_honest(count).0, one_of(&mut self.rng, &Cue::STEPS[..6]));
        let after = |after_ms| Start::On { cue, interval: 0, by: self.plan.everyone(), after_ms };
        let (down, crash) = (after(0), after(self.rng.random_range(0..1_000)));
        self.strike(hosts, Effect::Anchor(AnchorFault::Kill), down, Some(1_100));
        self.strike(hosts, Effect::Kill(Loss::Unsynced), crash, Some(1_100));
    }

    /// As `restored_machine`, but with its memory, and from any moment up to the vote. Only its anchor can tell.
    fn resumed_machine(&mut self) {
        let (resumed, resume_ms) = self.two_sides(0, 0);
        let since_ms = self.rng.random_range(0..self.plan.schedule.cutoff(0) + 200);
        let loss = Loss::Machine { since_ms, with_memory: true };
        self.strike(resumed, Effect::Kill(loss), Start::At(resume_ms), Some(200));
    }

    /// `f + 1` honest operators publish with `f` liars, and are all restored. The liars deny everything for a while.
    fn restored_together(&mut self) {
        let twins = self.cast_all(Role::Twins);
        let (restored, unaware) = self.split_honest(self.plan.threshold.witnesses());
        let (first_copies, second_copies) = self.copies(self.plan.hosts_of(twins));
        let earlier = restored.with(first_copies);
        let (restore_ms, later) = (self.split_readings(earlier) + PUBLISHED_MS, unaware.with(second_copies));
        self.partition(earlier, later, Start::At(0), Some(restore_ms));
        let others = self.plan.everyone().without(first_copies);
        self.partition(first_copies, others, Start::At(restore_ms), Some(PUBLISHED_MS));
        let since_ms = self.rng.random_range(0..self.plan.schedule.close(0));
        let loss = Loss::Machine { since_ms, with_memory: false };
        self.strike(restored, Effect::Kill(loss), Start::At(restore_ms), Some(200));
    }

    /// Two copies of an honest operator run at once with one anchor, each with `f` honest operators and the `f` liars.
    fn live_clones(&mut self) {
        let twins = self.cast_all(Role::Twins);
        let clones = self.cast(Role::Twins);
        self.plan.clones = Some(clones);
        let (first_copies, _) = self.copies(self.plan.hosts_of(twins.iter().chain([clones]).collect()));
        let one_side = self.split_honest(self.plan.threshold.faults()).0.with(first_copies);
        let heal_ms = self.split_readings(one_side) + PUBLISHED_MS;
        self.partition(one_side, self.plan.everyone().without(one_side), Start::At(0), Some(heal_ms));
    }

    /// The anchor goes back with the machine, and says yes. The other rules must stop it.
    fn restored_site(&mut self) {
        let (restored, restore_ms) = self.two_sides(0, 0);
        let since_ms = self.rng.random_range(0..self.plan.schedule.cutoff(0) - 500);
        let anchor = AnchorFault::Restore { since_ms, with_memory: self.rng.random() };
        self.strike(
            restored,
            Effect::Kill(Loss::Machine { since_ms, with_memory: false }),
            Start::At(restore_ms),
            Some(200),
        );
        self.strike(restored, Effect::Anchor(anchor), Start::At(restore_ms), Some(0));
    }

    /// A spare that one side never hears has a blank anchor that has been up all along, or a copy of the first. It must not
    /// serve, since the first machine and its anchor would know nothing of that.
    fn spare_with_its_own_anchor(&mut self) {
        let (hosts, back_ms) = self.two_sides(1, 0);
        let anchor = AnchorFault::Replace { is_copy: self.rng.random() };
        self.stand_in(hosts, Loss::Move, 1_000, back_ms);
        self.strike(hosts, Effect::Anchor(anchor), Start::At(1_100), Some(back_ms - 1_000));
    }

    /// `f` operators are gone for good, and one more reboots or moves at any moment. That needs nobody.
    fn boot_beside_absent(&mut self) {
        self.busy_intervals().into_iter().for_each(|interval| self.add_meters(interval));
        let gone = self.cast_all(Role::Unreliable);
        self.strike(self.plan.hosts_of(gone), Effect::Kill(Loss::Memory), Start::At(0), None);
        let (booted, loss) = (self.split_honest(1).0, one_of(&mut self.rng, &[Loss::Boot, Loss::Move]));
        let (start, down_ms) = (self.some_start(booted), self.rng.random_range(1..3_000));
        self.strike(booted, Effect::Kill(loss), start, Some(down_ms));
    }

    /// The first and the second copies among these hosts.
    fn copies(&self, hosts: Hosts) -> (Hosts, Hosts) {
        let second = hosts.iter().filter(|host| self.plan.is_second(*host)).collect();
        (hosts.without(second), second)
    }

    /// Has all meters report once, and one only to these hosts, so that two sides would sign two totals. Returns the cutoff.
    fn split_readings(&mut self, side: Hosts) -> u64 {
        let (lone, schedule) = (Pick { interval: 0, ..self.lone_report() }, self.plan.schedule);
        self.plan.intervals = 1;
        let crowd = (0..METERS).filter(|&meter| meter != lone.meter);
        self.send_to_all(
            schedule.close(0),
            0,
            crowd.map(|meter| Pick { meter, kind: Kind::Honest, ..lone }).collect(),
        );
        self.send_once(schedule.cutoff(0) - 500, lone, side);
        schedule.cutoff(0)
    }
}
