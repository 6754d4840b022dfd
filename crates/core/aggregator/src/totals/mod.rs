//! From the running sums and the decision to the signed totals.
//!
//! Good reports are summed as they are verified, and the list is drafted from the certificates. So the work after
//! the decision follows the stragglers, and not the number of meters.

mod accumulator;
mod draft;
mod layout;
mod opening;
mod reconciliation;
mod recount;
mod salvage;

pub(crate) use accumulator::{Accumulator, Sum};
pub(crate) use layout::Layout;
pub(crate) use opening::{Heard, Step, StepOutcome};
pub(crate) use salvage::Salvage;

use crate::lanes::Lanes;
use crate::message::{DisownedPiece, Message, PIECE_DISTRICTS, Status, Tally};
use crate::params::{DISOWNED_RETRIES_MAX, DRAFT_LEAD_MS, TALLY_REPLY_PIECES};
use crate::reports::{Key, ReportIndex, Table};
use crate::{
    Action, Context, Counted, Handled, Misbehaviour, Peer, Phase, Seat, Task, Uptime, declarer, discounts,
    ensure,
};
use draft::Draft;
use gridsum_protocol::OperatorSet;
use gridsum_protocol::lane::{Batch, Proposal};
use opening::Opening;
use rand_chacha::ChaCha20Rng;
use reconciliation::Reconciliation;
use recount::Recount;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// Lets this module, and no other, write whether a report is summed and listed in the [`Table`].
pub(crate) struct Owner(());

const OWNER: Owner = Owner(());

/// The steps come in this order: `accumulator` holds the running sums, `draft` becomes the list, `reconciliation` makes
/// the sums match it, the `tally` goes to the lead worker, and its `opening` makes the totals.
pub(crate) struct Totals {
    pub accumulator: Accumulator,
    recount: Recount,
    seat: Arc<Seat>,
    pub draft: Draft,
    /// From the decision on.
    reconciliation: Option<Reconciliation>,
    /// By district, how many of the listed meters may be disowned.
    disowned: Vec<u32>,
    /// The meters that are not listed, for the lead worker.
    silent: Vec<DisownedPiece>,
    /// Once the sums match the list, the pieces of the tally that are yet to be made.
    untallied: Option<Range<usize>>,
    /// Those that have been sent to the lead worker, which may ask for them again.
    tally: BTreeMap<u16, Tally>,
    /// When to send one of them again unasked, and how often that has been done.
    repeats: Option<(Uptime, usize)>,
    /// Only the lead worker has one.
    opening: Option<Opening>,
    /// See [`Layout`].
    pub is_from_format_2: bool,
    /// Whether the list is a [`Salvage`]'s. Its proposal may disown other meters than the decided one, so it gets no tally.
    pub is_salvaged: bool,
}

impl Totals {
    pub fn new(seat: &Arc<Seat>) -> Self {
        Self {
            accumulator: Accumulator::new(seat.roster.districts().len()),
            recount: Recount::default(),
            seat: seat.clone(),
            draft: Draft::new(seat.roster.clone()),
            reconciliation: None,
            disowned: Vec::new(),
            silent: Vec::new(),
            untallied: None,
            tally: BTreeMap::new(),
            repeats: None,
            is_from_format_2: false,
            is_salvaged: false,
            opening: (seat.me.slice == 0).then(|| Opening::new(seat.clone())),
        }
    }

    /// The operators whose sums, and whose endorsements, have come. Only a lead worker is sent any.
    pub fn heard(&self) -> Heard {
        self.opening.as_ref().map(Opening::heard).unwrap_or_default()
    }

    /// This operator's sums and its endorsement, as far as a peer's status shows that it lacks them.
    pub fn missed_by(&self, status: &Status, now: Uptime) -> impl Iterator<Item = Message> {
        let theirs = Heard { piece: status.piece, sums: status.sums, endorsements: status.endorsements };
        self.opening.iter().flat_map(move |opening| opening.reminders(theirs, now))
    }

    /// The opening, for a message that is only ever sent to a lead worker. Any other worker drops that message.
    pub fn opening_mut(&mut self) -> Result<&mut Opening, Misbehaviour> {
        self.opening.as_mut().ok_or(Misbehaviour::Misdirected)
    }

    /// Hears that a job has verified a report. If it was good, the job has added it to the running sums.
    pub fn note_verified(key: Key, is_good: bool, table: &mut Table) {
        table.inclusion_mut(OWNER, key).summed = is_good;
    }

    /// Hears of a pass that an earlier run wrote in this operator's lane. Its report is to be summed again.
    pub fn note_old_pass(&mut self, key: Key, table: &Table) {
        if let Some(location) = table[key].location {
            self.recount.push(key, location);
        }
    }

    /// A job that puts such reports back into the running sums. Those left at the decision are reconciled instead.
    pub fn next_recount(&mut self, table: &Table, cx: &Context) -> Option<Task> {
        let keys = self.recount.take(!cx.clock.is_running())?;
        Some(Task::Recount(table.locate(keys), self.accumulator.clone()))
    }

    /// Takes the result of such a job.
    pub fn take_recount(summed: Vec<Key>, table: &mut Table) {
        for key in summed {
            assert!(
                !std::mem::replace(&mut table.inclusion_mut(OWNER, key).summed, true),
                "a report is summed once"
            );
        }
    }

    /// Drafts a little more of the list, if it is time to. A delayed round would do it over at every tick.
    pub fn extend_draft(&mut self, table: &mut Table, cx: &Context) {
        if self.reconciliation.is_none() && !cx.is_delayed() && cx.clock.is_near_cutoff(DRAFT_LEAD_MS) {
            self.draft.step(table, |table, key| table[key].is_certified(cx.threshold));
        }
    }

    /// Lists every report with a quorum of passers in the batches that the decided seals reach.
    ///
    /// Returns the reports on which the list and the sums disagree, each with its passers; or `None`, having done
    /// nothing, while a job is still adding to the sums.
    pub fn draw_up_list(
        &mut self,
        decided: &Proposal,
        lanes: &Lanes,
        table: &mut Table,
        cx: &Context,
    ) -> Option<Vec<(Key, OperatorSet)>> {
        assert!(self.reconciliation.is_none(), "an interval has one list");
        let sums = self.accumulator.take(cx.threshold)?;
        self.recount = Recount::default();
        let passers =
            lanes.passers_for_list(decided.seals.iter().flat_map(Batch::sealed_heads).copied(), table);
        let certified = |key: Key| passers[key.0 as usize].len() >= cx.threshold.quorum();
        let finished = self.draft.finish(table, certified);
        self.disowned = discounts::listed(decided, lanes, &finished.list, table, &self.seat.roster, cx);
        let mismatched = table.mismatched().map(|key| (key, passers[key.0 as usize])).collect();
        self.reconciliation = Some(Reconciliation::new(finished, sums, table));
        if let Some(opening) = &mut self.opening {
            let declared = discounts::Declared::new(decided, lanes, table, &self.seat.roster);
            opening.note_decision(declared, decided.amendment);
            if self.is_from_format_2 {
                opening.layout = Layout::after_format_2(&self.seat, decided, lanes);
            }
        }
        Some(mismatched)
    }

    /// Sends the lead worker a piece of the meters that are not listed, if the list is decided.
    pub fn send_silent(&self, piece: u16, cx: &mut Context) {
        if let Some(piece) = self.silent.get(usize::from(piece)) {
            cx.act(Action::Send(vec![Peer { operator: cx.me, slice: 0 }], Message::Silent(piece.clone())));
        }
    }

    /// Takes a report that has come to be on disk since the list was drawn up.
    pub fn enqueue(&mut self, key: Key, table: &Table) {
        if let Some(reconciliation) = &mut self.reconciliation {
            reconciliation.enqueue(key, table);
        }
    }

    /// Hears that a report could not be read. If it should have been taken out of the sums, they are made afresh.
    pub fn restart_if_uncorrectable(&mut self, key: Key, table: &mut Table) {
        if let Some(reconciliation) = &mut self.reconciliation {
            reconciliation.restart_if_uncorrectable(key, table);
        }
    }

    /// A job that reads reports which must be added to the sums, or taken out, to match the list.
    pub fn next_task(&mut self, table: &Table) -> Option<Task> {
        self.reconciliation.as_mut()?.next_task(table)
    }

    /// Takes the result of such a task.
    pub fn correct(&mut self, weights: Vec<(Key, Option<Sum>)>, table: &mut Table, cx: &mut Context) {
        if let Some(reconciliation) = &mut self.reconciliation {
            cx.counters.corrections += reconciliation.correct(weights, &self.seat.roster, table);
        }
    }

    /// Takes every step that has become possible.
    pub fn advance(&mut self, table: &Table, log: &ReportIndex, rng: &mut ChaCha20Rng, cx: &mut Context) {
        if self.untallied.is_none()
            && let Some(reconciled) = self.reconciliation.as_ref().filter(|it| it.is_complete())
        {
            // The list is filed first, so whoever sees the totals can at once fetch it from an operator that opened them.
            cx.act(Action::Counted(Counted { list: reconciled.list(), listed: log.listed(table) }));
            let pieces = if self.is_salvaged { 0 } else { piece_count(self.seat.roster.districts().len()) };
            self.untallied = Some(0..pieces);
            if self.opening.is_none() && !self.is_salvaged {
                self.silent = declarer::pieces(&discounts::silent(table, &self.seat.roster));
                // The lead may need them, and its requests may not get through.
                self.send_silent(0, cx);
            }
        }
        // A lone piece has nothing to run beside, so it would only lose time in the queue for a core.
        let is_small = self.seat.roster.districts().len() <= PIECE_DISTRICTS;
        loop {
            self.opening.iter_mut().for_each(|opening| opening.advance(cx));
            let Some(step) = is_small.then(|| self.next_step(cx)).flatten() else {
                return self.repeat_tally(cx);
            };
            self.finish_step(step.run(&self.seat, cx.scope.interval, rng), cx);
        }
    }

    /// The lead may restart and forget, and its requests may not get through. So it is sent one piece after another, for as
    /// long as this round lives.
    fn repeat_tally(&mut self, cx: &mut Context) {
        if self.tally.is_empty() {
            return;
        }
        let (due, count) = self.repeats.get_or_insert((cx.now() + cx.tuning.retry_ms, 0));
        if cx.now() >= *due {
            self.tally
                .values()
                .nth(*count % self.tally.len())
                .into_iter()
                .for_each(|piece| send_to_lead(piece, cx));
            (*due, *count) = (cx.now() + cx.tuning.retry_ms, *count + 1);
            if count.is_multiple_of(DISOWNED_RETRIES_MAX) {
                let piece = *count / DISOWNED_RETRIES_MAX % self.silent.len().max(1);
                self.send_silent(piece as u16, cx);
            }
        }
    }

    /// The next arithmetic on the way from the sums to the totals.
    pub fn next_step(&mut self, cx: &mut Context) -> Option<Step> {
        match self.untallied.as_mut()?.next() {
            Some(piece) => Some(self.reconciliation.as_ref()?.tally(piece, &self.disowned)),
            None => self.opening.as_mut()?.next_step(cx),
        }
    }

    /// Takes the result of a step.
    pub fn finish_step(&mut self, outcome: StepOutcome, cx: &mut Context) {
        match (&mut self.opening, outcome) {
            (Some(opening), outcome) => opening.finish_step(outcome, cx),
            (None, StepOutcome::Tallied(piece)) => {
                send_to_lead(&piece, cx);
                self.tally.insert(piece.piece, piece);
            }
            (None, _) => unreachable!("only a lead worker opens sums"),
        }
    }

    /// Answers the lead worker, which lacks the tally from this piece on.
    pub fn resend_tally(&self, from: Peer, first: u16, cx: &mut Context) -> Handled {
        ensure(from.slice == 0 && self.opening.is_none(), Misbehaviour::Misdirected)?;
        self.tally.range(first..).take(TALLY_REPLY_PIECES).for_each(|(_, piece)| send_to_lead(piece, cx));
        Ok(())
    }

    /// The step that it is on once there is a list, and the operators that have done their part in it.
    pub fn phase(&self, cx: &Context) -> (Phase, OperatorSet) {
        match (&self.untallied, &self.opening) {
            (None, _) => (Phase::Counting, cx.others().collect()),
            (Some(_), Some(opening)) => opening.phase(cx),
            (Some(_), None) => (Phase::Done, cx.threshold.operators().collect()),
        }
    }
}

fn send_to_lead(piece: &Tally, cx: &mut Context) {
    cx.act(Action::Send(vec![Peer { operator: cx.me, slice: 0 }], Message::Tally(piece.clone())));
}

/// How many pieces so many districts or sets make. Even none make one, which tells peers that there are none.
fn piece_count(items: usize) -> usize {
    items.div_ceil(PIECE_DISTRICTS).max(1)
}

#[cfg(test)]
mod tests;
