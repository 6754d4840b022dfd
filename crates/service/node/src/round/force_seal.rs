//! The receiving side of an operator's command to force a seal. It hands the command to the round, or says why that
//! would not help.

use crate::Runtime;
use crate::worker::Worker;
use gridsum_aggregator::{Event, Phase, Progress};
use gridsum_protocol::Interval;

/// Why a worker did not force its seal. Unless it says otherwise, the command never takes effect later.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForceRefusal {
    /// The interval has its totals.
    #[error("the interval is already published")]
    Published,
    /// No round is open for it.
    #[error("this worker is not taking part in that interval; check its number, and what /readyz says")]
    NoRound,
    /// Its disk may be old, and a seal could contradict an earlier one.
    #[error("this worker has not caught up since it started; it needs links to a quorum of operators first")]
    Recovering,
    /// Its own lane has not ended.
    #[error(
        "this worker is still taking or checking reports; the command is for an interval that is overdue"
    )]
    TooEarly,
    /// The list is fixed.
    #[error(
        "the interval is already decided, so a seal would change nothing; `gridsum status` shows what it waits for"
    )]
    Decided,
    /// It may have forgotten acks, which a seal of its own making would not reach.
    #[error(
        "this worker has not sealed: its start counted as a reboot, so it will seal only once enough peers have; see \
         \"A reboot, a move or a snapshot\" in docs/runbooks.md"
    )]
    Restrained,
    /// Too few peers have any of its lane, so it could forget a seal unnoticed.
    #[error(
        "this worker has taken the command, but may not seal until it has heard more from its peers; `gridsum status` shows what it waits for"
    )]
    Deferred,
}

impl<E: Runtime> Worker<E> {
    /// Makes an interval's round seal without waiting for lanes to settle. Only a person may cause this.
    pub async fn force_seal(&self, interval: Interval) -> Result<(), ForceRefusal> {
        if self.archive().is_published(interval) {
            return Err(ForceRefusal::Published);
        }
        let round = self.rounds.get(interval).ok_or(ForceRefusal::NoRound)?;
        let mut progress = round.progress.clone();
        may_force(progress.borrow().as_ref())?;
        round.events.send(Event::ForceSeal).await.or(Err(ForceRefusal::NoRound))?;
        let is_answered = |it: &Option<Progress>| it.as_ref().is_some_and(|it| it.is_forced || !it.may_force);
        let answer = progress.wait_for(is_answered).await.or(Err(ForceRefusal::NoRound))?.clone();
        outcome(answer.as_ref())?;
        tracing::warn!(interval, "the operator has forced the seal");
        Ok(())
    }
}

fn may_force(progress: Option<&Progress>) -> Result<(), ForceRefusal> {
    match progress {
        Some(Progress { may_force: true, .. }) => Ok(()),
        None | Some(Progress { phase: Phase::Recovering, .. }) => Err(ForceRefusal::Recovering),
        Some(Progress { phase, .. }) if *phase > Phase::Deciding => Err(ForceRefusal::Decided),
        Some(_) => Err(ForceRefusal::TooEarly),
    }
}

fn outcome(answer: Option<&Progress>) -> Result<(), ForceRefusal> {
    match answer.filter(|it| it.is_forced) {
        Some(it) if it.is_restrained && it.phase < Phase::Sealed => Err(ForceRefusal::Restrained),
        Some(it) if it.phase < Phase::Sealed => Err(ForceRefusal::Deferred),
        Some(_) => Ok(()),
        None => Err(ForceRefusal::Decided),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_that_may_only_follow_its_peers_does_not_claim_a_seal_that_it_has_not_made() {
        let answer = |phase, is_restrained| Progress {
            phase,
            waiting_for: Default::default(),
            may_force: true,
            is_forced: true,
            is_restrained,
            impasse: None,
            backlog: 0,
            unanswered: 0,
            lane_entries: Vec::new(),
            counters: Default::default(),
        };
        let cases = [(Phase::Settling, true), (Phase::Sealed, true), (Phase::Sealed, false)];
        let outcomes = cases.map(|(phase, is_restrained)| outcome(Some(&answer(phase, is_restrained))));
        assert_eq!(outcomes, [Err(ForceRefusal::Restrained), Ok(()), Ok(())]);
    }
}
