//! Senders waiting for a verdict, and answers waiting to go out.

use crate::Ticket;
use crate::table::Table;
use gridsum_protocol::Hash;
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::lane::{Entry, Slot};
use std::collections::BTreeMap;
use std::num::NonZeroU16;

/// Room for a retry, a reboot and a second gateway. One more, and the oldest is told to ask again.
const EXTRAS_PER_METER: usize = 3;

/// Where an answer goes: one report of one upload.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(2))]
pub(crate) struct Sender {
    ticket: Ticket,
    /// Counted from 1, which leaves zero to stand for no sender.
    ordinal: NonZeroU16,
}

impl Sender {
    pub fn new(ticket: Ticket, position: u16) -> Self {
        Self { ticket, ordinal: NonZeroU16::MIN.saturating_add(position) }
    }
}

/// A known report's first waiter is kept in its candidate, where it costs no search. The rest are here.
#[derive(Default)]
pub(crate) struct Waiters {
    extras: BTreeMap<Slot, Vec<(Sender, Hash)>>,
    answers: BTreeMap<Ticket, Vec<(u16, Answer)>>,
}

impl Waiters {
    pub fn answer(&mut self, Sender { ticket, ordinal }: Sender, answer: Answer) {
        self.answers.entry(ticket).or_default().push((ordinal.get() - 1, answer));
    }

    pub fn wait(&mut self, sender: Sender, entry: Entry, table: &mut Table) {
        if let Some(key) = table.find(&entry).filter(|&key| table[key].waiter.is_none()) {
            table[key].waiter = Some(sender);
            return;
        }
        let extras = self.extras.entry(entry.slot).or_default();
        extras.push((sender, entry.id));
        if extras.len() > EXTRAS_PER_METER {
            let (oldest, _) = extras.remove(0);
            self.answer(oldest, Answer::Notice(Notice::Pending));
        }
    }

    /// Answers those of a meter's waiters for whom there now is a verdict.
    pub fn review(
        &mut self,
        slot: Slot,
        table: &mut Table,
        verdict: impl Fn(&Table, &Entry) -> Option<Verdict>,
    ) {
        let mut next = table.keys_of(slot).next();
        while let Some(key) = next {
            if let Some(sender) = table[key].waiter
                && let Some(verdict) = verdict(table, &table[key].entry())
            {
                table[key].waiter = None;
                self.answer(sender, Answer::Verdict(verdict));
            }
            next = table.after(key);
        }
        for (sender, id) in self.extras.remove(&slot).unwrap_or_default() {
            match verdict(table, &Entry { slot, id }) {
                Some(verdict) => self.answer(sender, Answer::Verdict(verdict)),
                None => self.extras.entry(slot).or_default().push((sender, id)),
            }
        }
    }

    /// The meters for which someone waits.
    pub fn slots(&self, table: &Table) -> Vec<Slot> {
        let firsts = table.keys().map(|key| &table[key]).filter(|candidate| candidate.waiter.is_some());
        firsts.map(|candidate| candidate.slot).chain(self.extras.keys().copied()).collect()
    }

    pub fn take_answers(&mut self) -> BTreeMap<Ticket, Vec<(u16, Answer)>> {
        std::mem::take(&mut self.answers)
    }
}
