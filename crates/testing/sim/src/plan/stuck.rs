//! Plans in which the first interval is stuck for longer than the notice.

use super::restores::PUBLISHED_MS;
use super::{AnchorFault, Anchors, Cue, Effect, Fault, Hosts, Loss, Plan, Role, Start, one_of};
use crate::stock::NOTICE_INTERVALS;
use rand::RngExt;

impl Plan {
    /// `f` operators are gone for good, and one more forgets its part in interval 0 as it votes, so that it cannot recover.
    /// Others may crash later. The totals are owed from interval 2 on, until well beyond the notice.
    pub fn stuck_beside_absent(seed: u64) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.first_owed, draft.plan.intervals) = (2, NOTICE_INTERVALS + 4);
        draft.plan.anchors = one_of(&mut draft.rng, &[Anchors::Declined, Anchors::Kept, Anchors::Kept]);
        draft.add_every_meter(NOTICE_INTERVALS + 3);
        let gone = draft.cast_all(Role::Unreliable);
        draft.strike(draft.plan.hosts_of(gone), Effect::Kill(Loss::Memory), Start::At(0), None);

        let (victim, everyone) = (draft.split_honest(1).0, draft.plan.everyone());
        let (since_ms, loss_ms) =
            (draft.rng.random_range(2_000..6_000), draft.plan.schedule.cutoff(0) + 3_000);
        let losses =
            [Loss::Everything, Loss::Since(since_ms), Loss::Machine { since_ms, with_memory: false }];
        // Without an anchor, a machine that has gone back cannot know how it has voted.
        let kinds = if draft.plan.anchors == Anchors::Kept { 3 } else { 2 };
        let loss = one_of(&mut draft.rng, &losses[..kinds]);
        for kind in [Cue::Vote, Cue::Certificate] {
            draft.strike(victim, Effect::Withhold { to: everyone, kind }, Start::At(0), Some(loss_ms + 100));
        }
        draft.strike(victim, Effect::Kill(loss), Start::At(loss_ms), Some(200));
        if !matches!(loss, Loss::Machine { .. }) && draft.rng.random() {
            draft.strike(victim, Effect::Anchor(AnchorFault::Wipe), Start::At(loss_ms), Some(0));
        }
        let (crashed, crash_ms) = (draft.some_sites(0.5), draft.rng.random_range(20_000..85_000));
        draft.strike(crashed, Effect::Kill(Loss::Unsynced), Start::At(crash_ms), Some(200));
        draft.plan
    }

    /// `f` operators are gone for good. One more loses its data and its anchor's in the vote of interval 0, which is then stuck. Another
    /// loses only its data, amid interval 3. Nobody helps, and the totals are owed from there on.
    pub fn wiped_behind_a_stuck_interval(seed: u64) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.first_owed, draft.plan.intervals) =
            (Anchors::Kept, 3, NOTICE_INTERVALS + 5);
        draft.add_every_meter(3);
        let gone = draft.cast_all(Role::Unreliable);
        draft.strike(draft.plan.hosts_of(gone), Effect::Kill(Loss::Memory), Start::At(0), None);
        let (first, others) = draft.split_honest(1);
        let (second, schedule) =
            (others.iter().take(draft.plan.workers.into()).collect(), draft.plan.schedule);
        let (loss_ms, to) = (schedule.cutoff(0) + 3_000, draft.plan.everyone());
        for kind in [Cue::Vote, Cue::Certificate] {
            draft.strike(first, Effect::Withhold { to, kind }, Start::At(0), Some(loss_ms + 100));
        }
        draft.strike(first, Effect::Kill(Loss::Everything), Start::At(loss_ms), Some(200));
        draft.strike(first, Effect::Anchor(AnchorFault::Wipe), Start::At(loss_ms), Some(0));
        draft.strike(second, Effect::Kill(Loss::Everything), Start::At(schedule.cutoff(3) - 100), Some(200));
        draft.plan
    }

    /// One operator loses its disk with batches that no peer has: its own, and perhaps the last of the `f` that then go for
    /// good. It is told to recover.
    pub fn wiped_before_sending(seed: u64) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, 1);
        draft.add_every_meter(0);
        let (gone, schedule) = (draft.cast_all(Role::Unreliable), draft.plan.schedule);
        let (gone, victim) = (draft.plan.hosts_of(gone), draft.split_honest(1).0);
        let others = draft.plan.everyone().without(gone).without(victim);
        let cut_ms = draft.rng.random_range(schedule.close(0)..schedule.cutoff(0));
        let gone_ms = one_of(&mut draft.rng, &[0, cut_ms + 500]);
        let loss_ms = schedule.cutoff(0) + 4_000;
        draft.partition(victim.with(gone), others, Start::At(cut_ms), Some(loss_ms + 100 - cut_ms));
        draft.strike(gone, Effect::Kill(Loss::Memory), Start::At(gone_ms), None);
        draft.strike(victim, Effect::Kill(Loss::Everything), Start::At(loss_ms), Some(200));
        draft.strike(victim, Effect::Recover, Start::At(loss_ms + 4_000), Some(0));
        draft.plan
    }

    /// `f` operators are gone for good, and one more loses its data or its machine at some step of the vote on a change. Its last
    /// votes and certificates may have reached nobody. Nobody helps, and every total is owed until well beyond the notice.
    pub fn wiped_in_the_vote_on_a_change(seed: u64) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.anchors, draft.plan.intervals) = (Anchors::Kept, NOTICE_INTERVALS + 2);
        [0, NOTICE_INTERVALS + 1].into_iter().for_each(|interval| draft.add_every_meter(interval));
        let gone = draft.cast_all(Role::Unreliable);
        draft.strike(draft.plan.hosts_of(gone), Effect::Kill(Loss::Memory), Start::At(0), None);
        let (victim, everyone) = (draft.split_honest(1).0, draft.plan.everyone());
        draft.plan.amendment_to = victim.iter().next();

        let (since_ms, loss_ms) =
            (draft.rng.random_range(2_000..6_000), draft.plan.schedule.cutoff(0) + 4_000);
        // Its engine runs on with what it hears, and so gets ahead of its peers.
        let cue = one_of(&mut draft.rng, &[Cue::Seal, Cue::Seal, Cue::Certificate]);
        let unheard = Start::On { cue, interval: 0, by: victim, after_ms: 0 };
        for kind in [Cue::Vote, Cue::Certificate, Cue::Endorsement] {
            let start = if kind == Cue::Vote && cue == Cue::Certificate { unheard } else { Start::At(0) };
            draft.strike(victim, Effect::Withhold { to: everyone, kind }, start, Some(loss_ms));
        }
        let losses =
            [Loss::Everything, Loss::Since(since_ms), Loss::Machine { since_ms, with_memory: false }];
        let loss = one_of(&mut draft.rng, &losses);
        draft.strike(victim, Effect::Kill(loss), Start::At(loss_ms), Some(200));
        draft.plan
    }

    /// The same plan, but each node that loses anything loses its whole disk and its anchor's. The first intervals are not owed.
    pub fn with_anchors_lost_too(mut self) -> Self {
        let loses = |fault: &&mut Fault| matches!(fault.effect, Effect::Kill(loss) if loss != Loss::Memory);
        let wipe = |fault: &mut Fault| {
            fault.effect = Effect::Kill(Loss::Everything);
            Fault { effect: Effect::Anchor(AnchorFault::Wipe), ..*fault }
        };
        let wipes = Vec::from_iter(self.faults.iter_mut().filter(loses).map(wipe));
        self.faults.extend(wipes);
        Self { first_owed: 2, ..self }
    }

    /// One side of a partition adopts a change in interval 0. One of its voters then forgets that, and joins the other side,
    /// where the liars' twins and `f` honest operators abstain. Its word would let them go on under the old roster.
    pub fn stuck_on_a_hidden_change(seed: u64) -> Self {
        let mut draft = Self::draft(seed);
        (draft.plan.intervals, draft.plan.reports_kept) = (NOTICE_INTERVALS + 3, 1);
        draft.plan.anchors = one_of(&mut draft.rng, &[Anchors::Declined, Anchors::Kept, Anchors::Kept]);
        draft.add_every_meter(NOTICE_INTERVALS);
        let twins = draft.cast_all(Role::Twins);
        let (twins, everyone) = (draft.plan.hosts_of(twins), draft.plan.everyone());
        let honest = draft.shuffled(draft.plan.operators(|role| role == Role::Honest));
        let hosts_of = |operators: &[_]| draft.plan.hosts_of(operators.iter().copied().collect());
        let (victim, voters) = (hosts_of(&honest[..1]), hosts_of(&honest[1..=draft.plan.threshold.faults()]));
        let near = voters.with(twins.iter().filter(|host| !draft.plan.is_second(*host)).collect::<Hosts>());
        let far = everyone.without(near).without(victim);
        draft.plan.amendment_to = voters.iter().next();

        let schedule = draft.plan.schedule;
        let (loss_ms, healed_ms) = (schedule.cutoff(0) + PUBLISHED_MS, schedule.cutoff(NOTICE_INTERVALS + 2));
        draft.partition(near, far, Start::At(0), Some(healed_ms));
        draft.partition(victim, far, Start::At(0), Some(loss_ms + 100));
        draft.partition(victim, near, Start::At(loss_ms), Some(healed_ms - loss_ms));
        let (since_ms, is_anchored) =
            (draft.rng.random_range(2_000..6_000), draft.plan.anchors == Anchors::Kept);
        let machine = |with_memory| Loss::Machine { since_ms, with_memory };
        let loss = one_of(&mut draft.rng, &[Loss::Everything, machine(false), machine(is_anchored)]);
        draft.strike(victim, Effect::Kill(loss), Start::At(loss_ms), Some(200));
        if loss != machine(true) && draft.rng.random() {
            let faults =
                [AnchorFault::Wipe, AnchorFault::Restore { since_ms, with_memory: draft.rng.random() }];
            let fault = one_of(&mut draft.rng, &faults);
            draft.strike(victim, Effect::Anchor(fault), Start::At(loss_ms), Some(0));
        }
        draft.plan
    }
}
