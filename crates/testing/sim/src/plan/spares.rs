//! Spare machines that some peers never hear. Each serves an interval with one side of a partition. The node then
//! returns without its files to its first machine, which has stayed up, and hears only the other side.

use super::restores::PUBLISHED_MS;
use super::{Draft, Effect, Fault, Hosts, Loss, Plan, Role, Start};
use crate::stock::{Kind, Pick};
use crate::succession::{BOUNDARY, REPLACED};
use crate::town::METERS;

impl Plan {
    /// The spare has the first machine's record or none, and starts before the first interval opens or after.
    pub fn unheard_spare(seed: u64, is_blank: bool, is_early: bool) -> Self {
        let mut draft = Self::draft(seed);
        draft.plan.schedule.first_close_ms += 3_000;
        let opening_ms = draft.plan.schedule.opening(0);
        let spare_ms = if is_early { opening_ms - 1_500 } else { opening_ms + 500 };
        let (hosts, back_ms) = draft.two_sides(1, 0);
        // The first machine starts on time, and is heard by nobody.
        draft.strike(hosts, Effect::Kill(Loss::Boot), Start::At(0), Some(1));
        draft.partition(hosts, draft.plan.everyone().without(hosts), Start::At(0), Some(spare_ms));
        let spare = if is_blank { Loss::Machine { since_ms: 0, with_memory: false } } else { Loss::Move };
        draft.stand_in(hosts, spare, spare_ms, back_ms);
        draft.plan
    }

    /// The same plan, in which a node that returns is not blamed for its forks. So a run goes on to the second total.
    pub fn without_blame_for_returns(mut self) -> Self {
        let returns = |fault: &&Fault| matches!(fault.effect, Effect::Kill(Loss::Machine { .. }));
        for host in self.faults.iter().filter(returns).flat_map(|fault| fault.hosts.iter()) {
            self.roles[self.hosts[host].operator.index()] = Role::Unreliable;
        }
        self
    }

    /// `2f + 1` peers note the spare just before a handover holds, and one of those is the operator that leaves.
    pub fn spare_across_a_handover(seed: u64) -> Self {
        let mut draft = Self::draft(seed);
        let lone = Pick { interval: BOUNDARY, ..draft.lone_report() };
        draft.invite_newcomer();
        let twins = draft.cast_all(Role::Twins);
        let plan = &draft.plan;
        let mut stayers = plan.operators(|role| role == Role::Honest).iter().filter(|it| *it != REPLACED);
        let mut take = |count| plan.hosts_of(stayers.by_ref().take(count).collect());
        let (hosts, unaware) = (take(1), take(plan.threshold.faults() - 1));
        let newcomers: Hosts = plan.everyone().iter().filter(|&host| plan.is_newcomer(host)).collect();
        let second_copies: Hosts = plan.hosts_of(twins).iter().filter(|&host| plan.is_second(host)).collect();
        let later = unaware.with(newcomers).with(second_copies);
        let earlier = plan.everyone().without(later).without(hosts);

        let (schedule, everyone) = (plan.schedule, plan.everyone());
        let (spare_ms, back_ms) =
            (schedule.opening(BOUNDARY) - 2_500, schedule.cutoff(BOUNDARY) + PUBLISHED_MS);
        draft.plan.amendment_to = hosts.iter().next();
        let crowd = (0..METERS).filter(|&meter| meter != lone.meter);
        let crowd = crowd.map(|meter| Pick { meter, kind: Kind::Honest, ..lone }).collect();
        draft.send_to_all(schedule.close(BOUNDARY), BOUNDARY, crowd);
        draft.send_once(schedule.cutoff(BOUNDARY) - 500, lone, earlier);

        let parted_ms = spare_ms - 200;
        draft.partition(second_copies, everyone.without(second_copies), Start::At(0), Some(parted_ms));
        draft.partition(earlier, later, Start::At(parted_ms), Some(back_ms + PUBLISHED_MS - parted_ms));
        draft.partition(hosts, later, Start::At(parted_ms), Some(back_ms - parted_ms));
        draft.partition(hosts, earlier, Start::At(back_ms), Some(PUBLISHED_MS));
        draft.stand_in(hosts, Loss::Move, spare_ms, back_ms);
        draft.plan
    }
}

impl Draft {
    pub(super) fn stand_in(&mut self, hosts: Hosts, spare: Loss, spare_ms: u64, back_ms: u64) {
        self.strike(hosts, Effect::Kill(spare), Start::At(spare_ms), Some(200));
        let first = Loss::Machine { since_ms: spare_ms - 1, with_memory: true };
        self.strike(hosts, Effect::Kill(first), Start::At(back_ms), Some(200));
    }
}
