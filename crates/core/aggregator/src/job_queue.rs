//! Which job gets a core that has come free. One queue holds the jobs of all of a worker's rounds, and has one rule:
//!
//! 1. A job whose *account* is within its share goes first. Each peer is an account, for the work that it causes. The
//!    rounds' own short jobs are one more. So the few reports that a seal waits for pass any bulk.
//! 2. Then come the rounds' own jobs, by the rank of their rounds.
//! 3. Peers take turns in whatever time is left.
//!
//! Liars can supply work without end, in every round. While anything else waits, each gets only its share.

use crate::params::{JOB_REPORTS, SHARE_PARTS};
use gridsum_protocol::{Interval, Operator};
use std::collections::BTreeMap;

/// What the queue must know of a [`crate::Job`].
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The interval of its round.
    pub interval: Interval,
    /// Whose work it is.
    pub owner: Owner,
    /// How many reports it handles.
    pub reports: usize,
}

/// Whose work a job is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    /// The round's own, of which there is only so much.
    Round,
    /// It serves this peer, or checks replies of one that has sent little of use.
    Peer(Operator),
    /// The same, but it cannot wait for that peer's share. A peer has one such in a round.
    PeerOutOfTurn(Operator),
}

impl Claim {
    /// Whether it is a round's own work on many reports.
    pub fn is_bulk(&self) -> bool {
        self.owner == Owner::Round && self.is_long()
    }

    fn is_long(&self) -> bool {
        self.reports >= JOB_REPORTS / 2
    }

    fn account(&self) -> Option<Operator> {
        match self.owner {
            Owner::Round => None,
            Owner::Peer(peer) | Owner::PeerOutOfTurn(peer) => Some(peer),
        }
    }
}

/// The jobs that wait for a core.
pub struct JobQueue<T> {
    /// By their numbers, which rise.
    waiting: BTreeMap<u64, (Claim, T)>,
    /// `None` has the short jobs.
    accounts: BTreeMap<Option<Operator>, Account>,
    last_number: u64,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// The reports of its jobs that have gone first, less its share of all jobs since. No job counts as less than a full one.
    debt: usize,
    /// A number from when it last had a core.
    last_turn: u64,
}

impl<T> Default for JobQueue<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), accounts: BTreeMap::new(), last_number: 0 }
    }
}

impl<T> JobQueue<T> {
    /// Adds a job, and returns its number.
    pub fn push(&mut self, claim: Claim, job: T) -> u64 {
        self.last_number += 1;
        self.waiting.insert(self.last_number, (claim, job));
        self.last_number
    }

    /// Takes a job back, if it is still waiting.
    pub fn remove(&mut self, number: u64) -> Option<T> {
        self.waiting.remove(&number).map(|(_, job)| job)
    }

    /// What is waiting.
    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.waiting.values().map(|(claim, _)| claim)
    }

    /// The job for a free core. The lowest `rank` is the best, and the jobs of a round that has none are passed over.
    pub fn pop<R: Ord>(&mut self, rank: impl Fn(Interval) -> Option<R>) -> Option<(Claim, T)> {
        let place = |(&number, (claim, _)): (&u64, &(Claim, T))| {
            let account = self.accounts.get(&claim.account()).copied().unwrap_or_default();
            let class = match claim.owner {
                Owner::PeerOutOfTurn(_) => (0, 0),
                _ if account.debt == 0 && !claim.is_bulk() => (0, u64::from(claim.is_long())),
                Owner::Round => (1, 0),
                Owner::Peer(_) => (2, account.last_turn),
            };
            Some((class, rank(claim.interval)?, claim.is_long(), number))
        };
        let ((class, _), .., number) = self.waiting.iter().filter_map(place).min()?;
        let (claim, job) = self.waiting.remove(&number)?;
        let (account, cost) =
            (self.accounts.entry(claim.account()).or_default(), claim.reports.max(JOB_REPORTS));
        self.last_number += 1;
        account.last_turn = self.last_number;
        account.debt += if class == 0 { cost } else { 0 };
        self.accounts
            .values_mut()
            .for_each(|it| it.debt = it.debt.saturating_sub(cost.div_ceil(SHARE_PARTS)));
        Some((claim, job))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn claim(interval: Interval, peer: u8, reports: usize) -> Claim {
        Claim { interval, owner: if peer == 0 { Owner::Round } else { Owner::Peer(Operator(peer)) }, reports }
    }

    /// Each of these jobs comes again as soon as it has run. Returns how many of a hundred turns each has.
    fn turns<const N: usize>(claims: [Claim; N]) -> [u64; N] {
        let (mut queue, mut turns) = (JobQueue::default(), [0; N]);
        (0..N).for_each(|index| _ = queue.push(claims[index], index));
        for _ in 0..100 {
            let (claim, index) = queue.pop(Some).unwrap();
            turns[index] += 1;
            queue.push(claim, index);
        }
        turns
    }

    #[test]
    fn bulk_goes_by_rank_and_the_few_reports_of_a_worse_round_pass_it() {
        let mut queue = JobQueue::default();
        let claims = [claim(2, 0, 512), claim(1, 0, 512), claim(1, 7, 512), claim(3, 7, 9), claim(3, 0, 9)];
        (0..).zip(claims).for_each(|(index, claim)| _ = queue.push(claim, index));
        let order = std::iter::from_fn(|| queue.pop(Some)).map(|(_, index)| index);
        assert_eq!(Vec::from_iter(order), [3, 4, 1, 0, 2]);
    }

    #[test]
    fn liars_in_the_best_round_and_short_jobs_in_the_worst_take_only_their_shares_from_the_bulk() {
        assert_eq!(
            turns([claim(2, 0, 512), claim(1, 6, 512), claim(1, 7, 0), claim(3, 0, 1)]),
            [70, 10, 10, 10]
        );
        assert_eq!(turns([claim(9, 0, 512), claim(1, 7, 512), claim(2, 7, 512)]), [90, 10, 0]);
    }

    #[test]
    fn peers_take_turns_at_idle_cores_whatever_rounds_they_ask_about() {
        assert_eq!(turns([claim(1, 7, 512), claim(1, 7, 512), claim(9, 2, 512)]), [25, 25, 50]);
    }

    #[test]
    fn a_lone_report_is_served_at_once_to_a_peer_that_has_just_had_its_share() {
        let mut queue = JobQueue::default();
        let lone = Claim { owner: Owner::PeerOutOfTurn(Operator(7)), ..claim(1, 7, 1) };
        queue.push(claim(1, 7, 512), 0);
        queue.pop(Some);
        (1..)
            .zip([claim(1, 0, 512), claim(1, 7, 1), lone])
            .for_each(|(index, claim)| _ = queue.push(claim, index));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop(Some)).map(|(_, index)| index)), [3, 1, 2]);
    }
}
