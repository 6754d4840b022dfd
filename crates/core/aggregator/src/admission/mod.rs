//! Which arriving reports are stored, until when, and the answers that go back.
//!
//! Nothing is verified here, so admission keeps up with any link. The arrivals' tickets show that they came from
//! their meters, and each meter has one place, so the roster bounds what is stored.

mod verdict;
mod waiters;

pub(crate) use waiters::Owner;

use crate::reports::CHUNK_REPORTS;
use crate::{Action, Arrival, Context, Stage, Table};
use gridsum_protocol::answer::{Answer, Notice};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::{OperatorSet, UnixMs};
use verdict::{final_answer, has_custody};
use waiters::Waiters;

/// Whether reports are still admitted, and who waits for a verdict.
#[derive(Default)]
pub(crate) struct Admission {
    /// All that arrived by the cutoff has been admitted.
    closed: bool,
    waiters: Waiters,
    /// Every waiter is to be looked at again.
    review_due: bool,
}

impl Admission {
    pub fn is_open(&self) -> bool {
        !self.closed
    }

    /// Which reports of a chunk are to be stored, with a bit for each: at most one for each meter. The caller must store
    /// them before it asks about the next chunk.
    pub fn select(&self, arrivals: &[Arrival<()>], stage: Stage, table: &Table) -> u32 {
        table.prefetch_all(arrivals.iter().map(|arrival| arrival.entry.slot));
        let (mut admitted, mut taken) = (0, [Slot::MAX; CHUNK_REPORTS]);
        for (position, it) in arrivals.iter().enumerate() {
            if stage < Stage::Listed && self.has_place_for(it, table) && !taken.contains(&it.entry.slot) {
                (admitted, taken[position]) = (admitted | 1 << position, it.entry.slot);
            }
        }
        admitted
    }

    /// Whether an arriving report is to be stored.
    ///
    /// Each meter has one place. A meter that signs a second report is promised nothing, so that one is fetched only if
    /// a lane mentions it. A first report that comes late is stored only if a lane has mentioned it, which saves
    /// fetching it.
    fn has_place_for(&self, Arrival { entry, on_time, .. }: &Arrival<()>, table: &Table) -> bool {
        let is_mentioned = || table.find(entry).is_some_and(|key| table[key].is_lacking());
        !table.stores_any(entry.slot) && ((self.is_open() && *on_time) || is_mentioned())
    }

    /// Gives an asker the final answer if there is one. Otherwise the asker waits for it, or is told whether its report
    /// is here.
    pub fn answer_or_wait(&mut self, arrival: &Arrival<()>, stage: Stage, table: &mut Table, cx: &Context) {
        let Arrival { asker, entry, on_time, waits, wants_custody, .. } = *arrival;
        let is_kept = wants_custody && self.is_open() && has_custody(&entry, stage, table, cx);
        if is_kept {
            self.waiters.confirm_custody(asker);
        }
        let answer = match final_answer(&entry, stage, table, cx) {
            Some(answer) => answer,
            None if waits => return self.waiters.wait(asker, entry, table),
            // A notice waits for no anchor, and would end the request before its custody had left.
            None if is_kept => return,
            None if self.is_open() && on_time && !table.stores_any(entry.slot) => {
                Answer::Notice(Notice::Missing)
            }
            None => Answer::Notice(Notice::Pending),
        };
        self.waiters.answer(asker, answer);
    }

    /// Ends admission if all that arrived by the cutoff has been handed over. Nothing that a sender says or does comes
    /// into it.
    pub fn close_if_due(&mut self, arrived_until: UnixMs, ended_lanes: OperatorSet, cx: &mut Context) {
        // Among `2f` ended lanes some are honest, so the cutoff has passed whatever this clock says.
        if ended_lanes.len() >= 2 * cx.threshold.faults() {
            cx.clock.prove_cutoff();
        }
        self.closed |= cx.clock.was_past_cutoff(arrived_until);
    }

    /// Ends admission, because the lane has ended in an earlier run or the interval is decided.
    pub fn close(&mut self) {
        self.closed = true;
    }

    /// Answers whoever waits on this meter, if they now can be.
    pub fn review(&mut self, slot: Slot, stage: Stage, table: &mut Table, cx: &Context) {
        self.waiters.review(slot, table, stage, cx);
    }

    /// Has every waiter looked at again, since a new stage allows new answers. That takes a pass over the whole table,
    /// so it is left to the next tick, and the totals go first.
    pub fn review_all_soon(&mut self) {
        self.review_due = true;
    }

    /// Sends the answers that have gathered.
    pub fn tick(&mut self, stage: Stage, table: &mut Table, cx: &mut Context) {
        if std::mem::take(&mut self.review_due) {
            self.waiters.slots(table).into_iter().for_each(|slot| self.review(slot, stage, table, cx));
        }
        self.waiters.shrink();
        for (request, positions) in self.waiters.take_custody() {
            cx.act(Action::Custody(request, positions));
        }
        for (request, answers) in self.waiters.take_answers() {
            cx.act(Action::Answer(request, answers));
        }
    }
}

#[cfg(test)]
mod tests;
