//! The themes in which the committee changes. They have seeds of their own, since one more theme among the others
//! would give every recorded seed another meaning.

use super::attacks::Theme;
use super::{Cue, Draft, Effect, Hosts, Loss, Role, Start, one_of, peers, weighted};
use crate::stock::{Kind, Pick};
use crate::succession::{ADOPTION, ANNOUNCEMENT, BOUNDARY, NOTICE_INTERVALS, REPLACED};
use crate::town::METERS;
use gridsum_adversary::Strategy;
use gridsum_protocol::OperatorSet;
use rand::RngExt;

/// Each with its weight.
pub(super) const THEMES: &[(Theme, u32)] =
    &[(("plan.handover", Draft::handover), 2), (("plan.filibuster", Draft::filibuster), 1)];

/// After two changes of the roster, the utility hands over to a committee with one new operator.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Handover {
    /// Two rival committees are approved too, once the history is this long.
    pub rivals_at: Option<usize>,
    /// The operators that approve each rival. They are never enough to adopt it.
    pub backers: [OperatorSet; 2],
}

impl Draft {
    /// The changes, among any faulty operators.
    fn handover(&mut self) {
        self.invite_newcomer();
        self.add_faulty_operators();
        let honest = self.shuffled(self.plan.operators(|role| role == Role::Honest));
        let (one, other) = honest.split_at(self.plan.threshold.faults());
        let backers = [one, &other[..1]].map(|backers| backers.iter().copied().collect());
        let rivals_at = one_of(&mut self.rng, &[None, Some(0), Some(2)]);
        self.plan.handover = Some(Handover { rivals_at, backers });
        self.play_the_changes();
    }

    /// Liars forge certificates and withhold their votes. Each rival lacks just one honest operator's approval, so a
    /// single signature that should not count would certify it.
    fn filibuster(&mut self) {
        self.invite_newcomer();
        self.cast_all(Role::Liar(Strategy::Filibuster));
        let mut honest = self.shuffled(self.plan.operators(|role| role == Role::Honest));
        // A liar that leads does vote, for what it tells the first two honest operators. Of four, that is a
        // quorum, so no rival may have both.
        if self.plan.threshold.faults() == 1 {
            honest.sort();
            honest.swap(1, 2);
        }
        let backers = [&honest[1..], &honest[..honest.len() - 1]].map(|it| it.iter().copied().collect());
        let rivals_at = one_of(&mut self.rng, &[None, Some(0), Some(2)]);
        self.plan.handover = Some(Handover { rivals_at, backers });
        self.play_the_changes();
    }

    pub(super) fn invite_newcomer(&mut self) {
        (self.plan.intervals, self.plan.handover) = (BOUNDARY + 2, Some(Handover::default()));
        (self.plan.tuning.tick_ms, self.plan.tuning.status_ms) = (100, 400);
        self.plan.hosts.extend(peers(REPLACED, self.plan.workers));
    }

    fn play_the_changes(&mut self) {
        self.plan.amendment_to = self.split_honest(1).0.iter().next();
        (0..self.plan.intervals).for_each(|interval| self.add_meters(interval));
        let crowded = self.rng.random_range(BOUNDARY - 1..self.plan.intervals);
        self.add_meters_at_the_bound(crowded);
        let faults = weighted(&mut self.rng, &[(0, 1), (2, 3), (4, 3), (8, 1)]);
        (0..faults).for_each(|_| self.add_passing_fault());

        // The newcomer may start late, and the announcement must then wait for it.
        let newcomers = self.plan.everyone().iter().filter(|&host| self.plan.is_newcomer(host)).collect();
        let joins_ms =
            self.rng.random_range(1..self.plan.schedule.cutoff(ANNOUNCEMENT + NOTICE_INTERVALS) + 3_000);
        self.strike(newcomers, Effect::Kill(Loss::Memory), Start::At(0), Some(joins_ms));
        self.strike_at_a_change();

        // A crowd at the bound seldom gets a total, so the new committee has a whole town to open as well.
        let interval = if crowded == BOUNDARY + 1 { BOUNDARY } else { BOUNDARY + 1 };
        let town = (0..METERS).map(|meter| Pick { interval, meter, kind: Kind::Honest });
        self.send_to_all(self.plan.schedule.close(interval), interval, town.collect());
    }

    fn strike_at_a_change(&mut self) {
        let everyone = self.plan.everyone();
        let interval =
            one_of(&mut self.rng, &[0, 1, ANNOUNCEMENT, ADOPTION, ADOPTION, BOUNDARY - 1, BOUNDARY - 1]);
        let cue = one_of(&mut self.rng, &[Cue::Vote, Cue::Sums, Cue::Endorsement]);
        let start = Start::On { cue, interval, by: everyone, after_ms: self.rng.random_range(0..300) };
        // Up to four intervals, which is longer than the notice.
        let long_ms = Some(self.rng.random_range(1..4 * self.plan.schedule.interval_ms));
        match self.rng.random_range(0..4) {
            0 => self.strike(everyone, Effect::Kill(Loss::Unsynced), start, Some(300)),
            1 => {
                let hosts: Hosts = self.some_sites(0.3);
                self.strike(hosts, Effect::Kill(Loss::Unsynced), start, long_ms);
            }
            2 => {
                let count = one_of(&mut self.rng, &[1, self.plan.threshold.witnesses()]);
                let (side, _) = self.split_honest(count);
                self.partition(side, everyone.without(side), start, long_ms);
            }
            _ => {}
        }
    }
}
