//! Askers waiting for a verdict, and answers waiting to go out.

use super::verdict::{final_answer, final_answer_on};
use crate::params::EXTRA_WAITERS_MAX;
use crate::{Asker, Context, RequestId, Stage, Table};
use foldhash::fast::FixedState;
use gridsum_protocol::ReportId;
use gridsum_protocol::answer::{Answer, GROUP_REPORTS, Notice};
use gridsum_protocol::lane::{Entry, Slot};
use std::collections::{BTreeMap, HashMap};

/// Lets this module, and no other, write a report's first waiter in the [`Table`].
pub(crate) struct Owner(());

const OWNER: Owner = Owner(());

/// The first asker to wait for a known report is kept in that report's candidate, where finding it costs no search. All
/// other waiters are here.
#[derive(Default)]
pub(super) struct Waiters {
    /// By meter, each further waiter with the report that it asks about, the oldest first. When receipts are slow, most
    /// meters ask a second relay, and so have an entry here.
    extras: HashMap<Slot, Vec<(Asker, ReportId)>, FixedState>,
    /// The answers that go out at the next tick.
    answers: HashMap<RequestId, Vec<(u16, Answer)>, FixedState>,
    /// The positions in each request whose custody goes out then.
    custody: BTreeMap<RequestId, Vec<u16>>,
}

impl Waiters {
    pub fn answer(&mut self, asker: Asker, answer: Answer) {
        let answers =
            self.answers.entry(asker.request()).or_insert_with(|| Vec::with_capacity(GROUP_REPORTS));
        answers.push((asker.position(), answer));
    }

    pub fn confirm_custody(&mut self, asker: Asker) {
        self.custody.entry(asker.request()).or_default().push(asker.position());
    }

    pub fn take_custody(&mut self) -> BTreeMap<RequestId, Vec<u16>> {
        std::mem::take(&mut self.custody)
    }

    /// Has an asker wait for the verdict on a report. If too many wait for that meter, the oldest is told to ask again.
    pub fn wait(&mut self, asker: Asker, entry: Entry, table: &mut Table) {
        if let Some(key) = table.find(&entry).filter(|&key| table.waiter(key).is_none()) {
            table.set_waiter(OWNER, key, Some(asker));
            return;
        }
        let extras = self.extras.entry(entry.slot).or_default();
        let oldest = (extras.len() == EXTRA_WAITERS_MAX).then(|| extras.remove(0));
        // Left to itself, a vector would make room for four.
        extras.reserve_exact(1);
        extras.push((asker, entry.id));
        if let Some((oldest, _)) = oldest {
            self.answer(oldest, Answer::Notice(Notice::Pending));
        }
    }

    /// Answers those of a meter's waiters for whom there now is a final answer.
    pub fn review(&mut self, slot: Slot, table: &mut Table, stage: Stage, cx: &Context) {
        // The closure is called for each of the meter's candidates, which are its reports that the table knows of.
        table.update(slot, |table, key| {
            if let Some(asker) = table.waiter(key)
                && let Some(answer) = final_answer_on(key, stage, table, cx)
            {
                table.set_waiter(OWNER, key, None);
                self.answer(asker, answer);
            }
        });
        let Some(mut extras) = self.extras.remove(&slot) else { return };
        extras.retain(|&(asker, id)| {
            let answer = final_answer(&Entry { slot, id }, stage, table, cx);
            answer.inspect(|&answer| self.answer(asker, answer)).is_none()
        });
        if !extras.is_empty() {
            self.extras.insert(slot, extras);
        }
    }

    /// The meters for which someone waits.
    pub fn slots(&self, table: &Table) -> Vec<Slot> {
        let mut extras: Vec<_> = self.extras.keys().copied().collect();
        extras.sort_unstable();
        let firsts = table.keys().filter(|&key| table.waiter(key).is_some());
        firsts.map(|key| table.slot(key)).chain(extras).collect()
    }

    /// Gives back the memory that a burst took, once most of its waiters are answered.
    pub fn shrink(&mut self) {
        self.extras.shrink_to(4 * self.extras.len());
    }

    /// Each request's answers, with their positions. The oldest request comes first.
    pub fn take_answers(&mut self) -> BTreeMap<RequestId, Vec<(u16, Answer)>> {
        std::mem::take(&mut self.answers).into_iter().collect()
    }
}
