//! The utility's side of a change: it applies for every row, asks which a quorum would sign for, and has those adopted.

use super::backlog::{Backlog, rows_of};
use super::overlaps::Overlaps;
use crate::amending::{POLL_PAUSE, SPREAD_PATIENCE, Waiting, refused};
use anyhow::{Context, bail};
use gridsum_cli::eprintln;
use gridsum_client::now_ms;
use gridsum_client::reader::{Failure, Reader, Unanswered};
use gridsum_protocol::amendment::{Amendment, AmendmentError, Place, RUN_AMENDMENTS_MAX, RosterChange};
use gridsum_protocol::application::{Application, Objection};
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::label::Label;
use gridsum_protocol::{MeterId, Operator, OperatorSet};
use gridsum_register::RowChange;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Once a quorum have answered, the others get an interval to read their registers, but no less or more than this.
const STRAGGLER_PATIENCE_MS: [u64; 2] = [10_000, 120_000];
/// So many of the rows that wait are named.
const ROWS_SHOWN: usize = 10;

/// What each operator that answered holds against each row.
type Opinions = BTreeMap<Operator, Vec<Option<Objection>>>;

/// The rows were signed for a place in the history that another change has just taken.
#[derive(Debug)]
pub struct Overtaken;

impl std::fmt::Display for Overtaken {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Another change was adopted while these rows were being signed")
    }
}

pub struct Applicant<'a> {
    pub waiting: &'a Waiting,
    pub reader: &'a Reader,
    pub key: SigningKey,
    pub history: History,
    pub backlog: Backlog,
    pub overlaps: Overlaps,
    /// If given, rows that are left are not adopted until they are applied for again, and these are shown beside them.
    pub foreseen: Option<Vec<RosterChange>>,
}

/// What came of an application that was not refused.
#[derive(Default)]
pub struct Outcome {
    pub adoption: Option<Arc<Adoption>>,
    pub left: Vec<Left>,
}

/// A row that too few operators would sign for.
pub struct Left {
    pub meter: MeterId,
    pub objectors: BTreeMap<Objection, Vec<Operator>>,
}

impl Applicant<'_> {
    /// Rows that too few would sign for are left with the operators, who can approve them. Returns nothing if the
    /// application was refused, having said why. `report` is called as soon as any rows are adopted.
    pub async fn pursue(
        &mut self,
        pieces: &[RosterChange],
        report: impl Fn(&History, &Adoption),
    ) -> anyhow::Result<Option<Outcome>> {
        let rows: Vec<_> = pieces.iter().flat_map(RowChange::all_of).collect();
        let Some(whole) = self.apply_first(pieces).await? else { return Ok(None) };
        self.backlog.forget();
        eprintln!(
            "Handed in. Waiting for the operators to sign for it, and to adopt it with an interval's totals."
        );
        let opinions = self.gather_opinions(&whole, rows.len()).await?;
        let quorum = self.reader.committee().threshold().quorum();
        let choices = match &opinions {
            Some(opinions) => choices(opinions, quorum),
            None => vec![vec![true; rows.len()]],
        };
        let opinions = opinions.unwrap_or_default();
        let rows_where = |chosen: &[bool], wanted| {
            self.overlaps.pack(rows.iter().zip(chosen).filter(|(_, it)| **it == wanted).map(|(row, _)| *row))
        };
        // A liar may promise its signature and withhold it, so each choice is tried in turn. One is the honest five's.
        for chosen in &choices {
            let is_whole = chosen.iter().all(|chosen| *chosen);
            if !is_whole {
                self.backlog.note(self.history.next_place(), pieces, &self.overlaps.at_once);
            }
            let applied =
                if is_whole { Some(whole.clone()) } else { self.apply(rows_where(chosen, true)).await? };
            let Some(Application { head, run, .. }) = applied else { return Ok(None) };
            if !await_rows(self.waiting, self.reader, &mut self.history, head).await {
                continue;
            }
            let is_ours = |it: &&Arc<Adoption>| {
                it.amendments.last().map(|it| it.signed_digest()) == run.last().copied()
            };
            let Some(adoption) = self.history.adoptions().iter().rfind(is_ours) else {
                // What the operators adopt or carry by themselves is no sign of a second applicant.
                let mut rivals = self.history.amendments().skip(head.sequence as usize);
                anyhow::ensure!(rivals.any(|it| rows_of(it).is_some() && !it.is_carried()), Overtaken);
                return refused(&"another change was adopted in its place; run this again").map(|_| None);
            };
            report(&self.history, adoption);
            let has_more = !is_whole || self.foreseen.as_ref().is_some_and(|rows| !rows.is_empty());
            if has_more && self.apply(self.to_leave(rows_where(chosen, false))).await?.is_some() {
                self.backlog.forget();
            }
            return Ok(Some(Outcome {
                adoption: Some(adoption.clone()),
                left: left(&rows, chosen, &opinions),
            }));
        }
        if choices.is_empty() {
            if self.foreseen.is_some() {
                self.apply(self.to_leave(pieces.to_vec())).await?;
            }
            return Ok(Some(Outcome {
                adoption: None,
                left: left(&rows, &vec![false; rows.len()], &opinions),
            }));
        }
        bail!("it is not adopted yet, and still may be; see `gridsum history`, and the operators' logs")
    }

    /// Leaves just these rows with the operators, and takes back any others. Returns whether they have taken that.
    pub async fn leave(&self, pieces: Vec<RosterChange>) -> anyhow::Result<bool> {
        let is_taken = self.apply_first(&self.to_leave(pieces)).await?.is_some();
        if is_taken {
            self.backlog.forget();
        }
        Ok(is_taken)
    }

    /// No node signs for a run that has an amendment of no rows. So one stands for an application of nothing, and
    /// keeps rows that are only shown from being adopted.
    pub fn to_leave(&self, mut pieces: Vec<RosterChange>) -> Vec<RosterChange> {
        if pieces.is_empty() || self.foreseen.is_some() {
            pieces.push(RosterChange::default());
        }
        pieces.extend(self.foreseen.iter().flatten().cloned());
        pieces
    }

    /// Operators adopt a change a moment apart, so those who refuse may be ahead of the history that was read, or behind.
    async fn apply_first(&self, pieces: &[RosterChange]) -> anyhow::Result<Option<Application>> {
        if pieces.len() > RUN_AMENDMENTS_MAX {
            return refused(&AmendmentError::RunLength).map(|_| None);
        }
        let (application, run) = self.sign(pieces.to_vec());
        let submit = async || self.reader.submit(&application, &run, &self.key).await;
        let mut outcome = submit().await;
        if outcome.as_ref().is_err_and(|errors| refusals(errors) > 0) {
            let mut longer = self.history.clone();
            self.reader.grow(&mut longer).await;
            if longer.next_place() != application.head {
                bail!(Overtaken);
            }
            if let Some(last) = self.history.adoptions().len().checked_sub(1) {
                let _ = tokio::time::timeout(SPREAD_PATIENCE, self.reader.await_spread(last)).await;
                outcome = submit().await;
            }
        }
        self.judge(application, outcome)
    }

    async fn apply(&self, pieces: Vec<RosterChange>) -> anyhow::Result<Option<Application>> {
        if pieces.len() > RUN_AMENDMENTS_MAX {
            return refused(&AmendmentError::RunLength).map(|_| None);
        }
        let (application, run) = self.sign(pieces);
        let outcome = self.reader.submit(&application, &run, &self.key).await;
        self.judge(application, outcome)
    }

    fn sign(&self, pieces: Vec<RosterChange>) -> (Application, Vec<Amendment>) {
        let overlaps = Vec::from_iter(pieces.iter().map(|piece| self.overlaps.of_piece(piece)));
        Application::sign_each(
            now_ms(),
            self.history.next_place(),
            pieces.into_iter().zip(overlaps),
            &self.key,
        )
    }

    /// Returns nothing if the operators have refused it, having said why.
    fn judge(
        &self,
        application: Application,
        outcome: Result<(), Unanswered>,
    ) -> anyhow::Result<Option<Application>> {
        let Err(errors) = outcome else { return Ok(Some(application)) };
        // It takes `f + 1` refusals to include an honest operator's.
        if refusals(&errors) >= self.reader.committee().threshold().witnesses() {
            return refused(&errors).map(|_| None);
        }
        Err(errors).context("cannot hand in the rows")
    }

    /// Returns nothing if the history has moved on meanwhile, as it does when all rows are adopted at once.
    async fn gather_opinions(
        &mut self,
        whole: &Application,
        rows: usize,
    ) -> anyhow::Result<Option<Opinions>> {
        let (threshold, [least, most]) = (self.reader.committee().threshold(), STRAGGLER_PATIENCE_MS);
        let grace = Duration::from_millis(self.reader.committee().schedule().interval_ms.clamp(least, most));
        let (start, mut opinions, mut quorum_since) = (Instant::now(), Opinions::new(), None);
        loop {
            opinions.extend(self.reader.opinions(whole, rows).await);
            let content = opinions.values().filter(|objections| objections.iter().all(Option::is_none));
            let is_late = start.elapsed() >= self.waiting.patience(self.reader);
            if opinions.len() >= threshold.quorum()
                && (content.count() >= threshold.quorum()
                    || opinions.len() == threshold.size()
                    || quorum_since.get_or_insert_with(Instant::now).elapsed() >= grace)
            {
                return Ok(Some(opinions));
            }
            self.reader.grow(&mut self.history).await;
            if !self.history.takes_rows_for(whole.head) {
                return Ok(None);
            }
            if is_late {
                bail!(
                    "it is not adopted yet, and still may be; {} operator(s) have judged it",
                    opinions.len()
                );
            }
            tokio::time::sleep(POLL_PAUSE).await;
        }
    }
}

/// Waits until rows that were signed for a place have been adopted, or never can be. Returns whether that came in time.
/// An amendment of the operators' own takes an interval, so the wait begins again after each.
async fn await_rows(waiting: &Waiting, reader: &Reader, history: &mut History, head: Place) -> bool {
    while history.takes_rows_for(head) {
        let known = history.next_place();
        if !waiting.until(reader, history, |now| now.next_place() != known).await {
            return false;
        }
    }
    true
}

fn refusals(errors: &Unanswered) -> usize {
    errors.0.iter().filter(|error| matches!(error.failure, Failure::Refused(422, _))).count()
}

/// For each quorum of those who answered, the rows that all of it would sign for. Those with the most rows come first.
fn choices(opinions: &Opinions, quorum: usize) -> Vec<Vec<bool>> {
    let rows = opinions.values().next().map_or(0, Vec::len);
    let willing = |row: usize| -> OperatorSet {
        opinions.iter().filter(|(_, objections)| objections[row].is_none()).map(|(it, _)| *it).collect()
    };
    let (willing, answered): (Vec<_>, OperatorSet) =
        ((0..rows).map(willing).collect(), opinions.keys().copied().collect());
    let quorums =
        (0..=answered.0).map(OperatorSet).filter(|set| set.0 & !answered.0 == 0 && set.len() == quorum);
    let mut choices: Vec<Vec<bool>> = Vec::new();
    for quorum in quorums {
        let chosen: Vec<_> = willing.iter().map(|willing| willing.0 & quorum.0 == quorum.0).collect();
        if chosen.contains(&true) && !choices.contains(&chosen) {
            choices.push(chosen);
        }
    }
    choices.sort_by_cached_key(|chosen| chosen.iter().filter(|chosen| !**chosen).count());
    choices
}

fn left(rows: &[RowChange], chosen: &[bool], opinions: &Opinions) -> Vec<Left> {
    let left = |row: usize| {
        let mut objectors = BTreeMap::<_, Vec<_>>::new();
        for (operator, objections) in opinions {
            objections[row].iter().for_each(|why| objectors.entry(*why).or_default().push(*operator));
        }
        Left { meter: rows[row].meter(), objectors }
    };
    (0..rows.len()).filter(|row| !chosen[*row]).map(left).collect()
}

/// Says which rows were not adopted, and what those who object hold against each.
pub fn explain(left: &[Left]) -> String {
    let mut text = format!("{} row(s) wait, since too few operators would sign for them:", left.len());
    for Left { meter, objectors } in left.iter().take(ROWS_SHOWN) {
        let names = |who: &[Operator]| Vec::from_iter(who.iter().map(Operator::to_string)).join(", ");
        let reasons = objectors.iter().map(|(why, who)| format!("{why} (operator {})", names(who)));
        text += &format!("\n  meter {}: {}", Label(*meter), Vec::from_iter(reasons).join("; "));
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liars_that_promise_everything_or_nothing_cannot_hide_what_the_honest_five_would_sign_for() {
        let (yes, no) = (None, Some(Objection::Move));
        let honest = [[yes, yes, no], [yes, yes, no], [yes, yes, no], [yes, no, no], [yes, no, yes]];
        let with = |liar: [Option<Objection>; 3]| {
            let all = honest.iter().chain([&liar, &liar]).map(|objections| objections.to_vec());
            choices(&(1..).map(Operator).zip(all).take(7).collect(), 5)
        };
        assert_eq!(with([yes; 3]), [[true, true, false], [true, false, false]]);
        assert_eq!(with([no; 3]), [[true, false, false]]);
    }
}
