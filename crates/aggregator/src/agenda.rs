//! The order in which held reports are judged.
//!
//! A range proof is most of the cost, and `f + 1` passes prove that an honest operator checked it. So for
//! each meter the operators stand in a line. The first `f + 1` check the proof at once. The rest check only
//! their share when those passes arrive; if they do not, each in turn loses patience and checks the proof.
//! Without faults that is 3/7 of the proofs each, and no operator has to decide that another is faulty.

use crate::Tuning;
use crate::table::{Judgement, Key, Table};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::{Interval, Operator, Threshold, UnixMs};
use std::collections::VecDeque;

/// Large enough that batch checks have paid off, small enough to share out between cores.
const JOB_REPORTS: usize = 512;

pub(crate) struct Agenda {
    threshold: Threshold,
    /// Turns a slot into this operator's position in its line.
    rotation: usize,
    /// Reports whose proofs others have vouched for.
    vouched: VecDeque<(Key, UnixMs)>,
    /// Reports whose proofs may need checking, by how many others go first.
    by_turn: Vec<VecDeque<(Key, UnixMs)>>,
}

impl Agenda {
    pub fn new(threshold: Threshold, me: Operator, interval: Interval) -> Self {
        let rotation = me.index() + (interval % threshold.size() as u64) as usize;
        let by_turn = vec![VecDeque::new(); threshold.size() - threshold.faults()];
        Self { threshold, rotation, vouched: VecDeque::new(), by_turn }
    }

    /// This operator's position in the line for a meter.
    pub fn position(&self, slot: Slot) -> usize {
        (slot as usize + self.rotation) % self.threshold.size()
    }

    /// Adds a report that was just spooled, or has just been vouched for.
    pub fn push(&mut self, now: UnixMs, key: Key, table: &Table) {
        let queue = if table[key].passes.len() >= self.threshold.witnesses() {
            &mut self.vouched
        } else {
            let turn = self.position(table[key].slot).saturating_sub(self.threshold.faults());
            &mut self.by_turn[turn]
        };
        queue.push_back((key, now));
    }

    /// Picks the reports for one job, and says whether their proofs are to be checked.
    pub fn take(&mut self, now: UnixMs, table: &mut Table, tuning: &Tuning) -> Option<(Vec<Key>, bool)> {
        let witnesses = self.threshold.witnesses();
        // Vouched reports go first: they are cheap, and two passes from an ack.
        let vouched = std::iter::once((&mut self.vouched, false, 0));
        let unvouched =
            self.by_turn.iter_mut().zip(0..).map(|(queue, turn)| (queue, true, turn * tuning.patience_ms));
        for (queue, proofs, patience_ms) in vouched.chain(unvouched) {
            let wanted = |table: &Table, key: Key| {
                let candidate = &table[key];
                candidate.judgement == Judgement::None
                    && candidate.is_held()
                    && (candidate.passes.len() < witnesses) == proofs
                    && !table.has_passed(candidate.slot)
            };
            while queue.pop_front_if(|(key, _)| !wanted(table, *key)).is_some() {}
            let has_waited =
                |index, wait_ms| queue.get(index).is_some_and(|(_, since)| since + wait_ms <= now);
            if !has_waited(0, patience_ms + tuning.linger_ms) && !has_waited(JOB_REPORTS - 1, patience_ms) {
                continue;
            }
            let mut keys = Vec::new();
            while keys.len() < JOB_REPORTS
                && let Some((key, _)) = queue.pop_front_if(|(_, since)| *since + patience_ms <= now)
            {
                if wanted(table, key) {
                    table[key].judgement = Judgement::Pending;
                    keys.push(key);
                }
            }
            return Some((keys, proofs));
        }
        None
    }
}
