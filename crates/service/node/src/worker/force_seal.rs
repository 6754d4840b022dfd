//! The receiving side of an operator's command to force a seal. It hands the command to the round, or says why that
//! would not help.

use super::Worker;
use crate::Runtime;
use gridsum_aggregator::{Event, Phase, Progress};
use gridsum_protocol::Interval;

/// Why a worker did not force its seal. Nothing is remembered, so the command never takes effect later.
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
        if !answer.is_some_and(|it| it.is_forced) {
            return Err(ForceRefusal::Decided);
        }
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
