//! The theme of seeds in which more than `f` operators have each lost a worker for good.

use super::attacks::Theme;
use super::{Cue, Draft, Effect, Hosts, Loss, Role, Start, one_of, peers};
use crate::stock::Pick;
use crate::town::METERS;
use gridsum_adversary::Strategy;
use rand::RngExt;

/// Each with its weight.
pub(super) const THEMES: &[(Theme, u32)] = &[(("plan.dead_workers", Draft::dead_workers), 1)];

const SENT_MS: u64 = 1_500;

impl Draft {
    /// Only `f + 1` honest operators stay whole, and no slice has more than `f` workers that lie or are dead.
    fn dead_workers(&mut self) {
        let (threshold, any) = (self.plan.threshold, self.lone_report());
        self.plan.workers = 3;
        self.plan.hosts = threshold.operators().flat_map(|operator| peers(operator, 3)).collect();
        self.send_to_all(SENT_MS, 0, (0..METERS).map(|meter| Pick { meter, ..any }).collect());

        let liars = self.rng.random_range(0..threshold.faults().min(2));
        let strategy =
            one_of(&mut self.rng, &[Strategy::BadSums, Strategy::AckAndDrop, Strategy::Equivocate]);
        (0..liars).for_each(|_| _ = self.cast(Role::Liar(strategy)));
        let honest = self.shuffled(self.plan.operators(|role| role == Role::Honest));
        let struck = honest.into_iter().take(2 * threshold.faults() - liars);
        for (operator, slice) in struck.zip([1, 2, 0].into_iter().cycle()) {
            let host = |slice: usize| Hosts::from_iter([3 * operator.index() + slice]);
            let at_ms = self.rng.random_range(0..self.plan.schedule.cutoff(0));
            self.strike(host(slice), Effect::Kill(Loss::Memory), Start::At(at_ms), None);
            if slice > 0 && self.rng.random_bool(0.4) {
                let start = Start::On { cue: Cue::Endorsement, interval: 0, by: host(0), after_ms: 0 };
                self.strike(host(0), Effect::Kill(Loss::Unsynced), start, Some(500));
            }
        }
    }
}
