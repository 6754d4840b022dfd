//! Senders waiting for a verdict, and answers waiting to go out.

use crate::Ticket;
use foldhash::fast::FixedState;
use gridsum_protocol::Hash;
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::lane::{Entry, Slot};
use std::collections::{BTreeMap, HashMap};

/// Room for a retry, a reboot and a second gateway. One more, and the oldest is told to ask again.
const WAITERS_PER_METER: usize = 4;

#[derive(Default)]
pub(crate) struct Waiters {
    by_slot: HashMap<Slot, Vec<Waiter>, FixedState>,
    answers: BTreeMap<Ticket, Vec<(u16, Answer)>>,
}

struct Waiter {
    ticket: Ticket,
    position: u16,
    id: Hash,
}

impl Waiters {
    pub fn answer(&mut self, ticket: Ticket, position: u16, answer: Answer) {
        self.answers.entry(ticket).or_default().push((position, answer));
    }

    pub fn wait(&mut self, ticket: Ticket, position: u16, entry: Entry) {
        let waiters = self.by_slot.entry(entry.slot).or_insert_with(|| Vec::with_capacity(1));
        waiters.push(Waiter { ticket, position, id: entry.id });
        if waiters.len() > WAITERS_PER_METER {
            let oldest = waiters.remove(0);
            self.answer(oldest.ticket, oldest.position, Answer::Notice(Notice::Pending));
        }
    }

    /// Answers those of a meter's waiters for whom there now is a verdict.
    pub fn review(&mut self, slot: Slot, verdict: impl Fn(&Entry) -> Option<Verdict>) {
        let Some(waiters) = self.by_slot.get_mut(&slot) else { return };
        waiters.retain(|waiter| {
            let Some(verdict) = verdict(&Entry { slot, id: waiter.id }) else { return true };
            self.answers.entry(waiter.ticket).or_default().push((waiter.position, Answer::Verdict(verdict)));
            false
        });
        if waiters.is_empty() {
            self.by_slot.remove(&slot);
        }
    }

    /// The meters for which someone waits.
    pub fn slots(&self) -> Vec<Slot> {
        self.by_slot.keys().copied().collect()
    }

    pub fn take_answers(&mut self) -> BTreeMap<Ticket, Vec<(u16, Answer)>> {
        std::mem::take(&mut self.answers)
    }
}
