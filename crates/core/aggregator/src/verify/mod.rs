//! Verifying stored reports, and choosing what this operator attests: at most one pass and one fail for each meter.

pub(crate) mod checks;
pub(crate) mod order;
mod queue;

use crate::params::CONFLICTS_EXPOSED_MAX;
use crate::{Context, Key, Located, Table, Task, Verification};
use checks::{Checks, Finding};
use gridsum_protocol::Operator;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Body};
use queue::{LaneProgress, VerificationQueue};
use std::collections::VecDeque;

/// A token that only this module can make. The [`Table`] asks for it in the methods that write a report's verification
/// state, so no other module can call them.
pub(crate) struct Owner(());

const OWNER: Owner = Owner(());

/// Decides which stored reports to verify next, and turns the results into attestations for this operator's lane.
pub(crate) struct Verifier {
    queue: VerificationQueue,
    /// Every report that [`Self::defer`] has put off. Some may have been resumed since, which only the table shows.
    deferred: Vec<Key>,
    /// How many reports are *due*, which means that they must be verified before this operator's lane may end.
    backlog: usize,
    /// Attestations for the next batch of this operator's lane.
    passes: VecDeque<Key>,
    fails: VecDeque<Key>,
    /// Pairs of different reports that one meter signed, which wait for a job to turn them into evidence.
    conflicts_to_prove: VecDeque<Vec<Located>>,
    /// How many such pairs have been queued in this round, which is limited.
    exposed: usize,
}

impl Verifier {
    pub fn new(cx: &Context) -> Self {
        Self {
            queue: VerificationQueue::new(cx.threshold, cx.me, cx.scope.interval),
            deferred: Vec::new(),
            backlog: 0,
            passes: VecDeque::new(),
            fails: VecDeque::new(),
            conflicts_to_prove: VecDeque::new(),
            exposed: 0,
        }
    }

    /// How many reports must be verified before the lane may end.
    pub fn backlog(&self) -> usize {
        self.backlog
    }

    /// Whether every report that is due has been verified, and what was found has been handed to the lane.
    pub fn has_attested_all(&self) -> bool {
        self.backlog == 0 && self.passes.is_empty() && self.fails.is_empty()
    }

    /// Queues a stored report for verification, if it needs that. If it is `due`, the lane may not end before it is
    /// verified.
    pub fn enqueue(&mut self, key: Key, due: bool, table: &mut Table, cx: &Context) {
        if table.needs_verifying(key) {
            let due = due && !table.has_passed(table.slot(key));
            if due && !table.set_due(OWNER, key, true) {
                self.backlog += 1;
            }
            self.queue.push(cx.now(), key, table);
        }
    }

    /// Puts off verifying a report that this operator is relaying, until a peer has passed it.
    ///
    /// In a burst a relay has its reports many seconds before its peers do. If it passed them at once, its lane would
    /// begin with reports that no peer has. Peers follow a lane only in order, and only while they lack few of its
    /// reports, so nothing would be certified until the links had carried everything.
    pub fn defer(&mut self, key: Key, table: &mut Table) {
        if table[key].verification == Verification::None && table[key].passes.is_empty() {
            table.set_verification(OWNER, key, Verification::Deferred);
            self.deferred.push(key);
        }
    }

    /// Resumes every deferred report, and returns them for the caller to enqueue. They came on time, and so are due.
    pub fn take_deferred(&mut self, table: &mut Table) -> Vec<Key> {
        let mut keys = std::mem::take(&mut self.deferred);
        keys.retain(|&key| Self::resume(key, table));
        keys
    }

    /// Marks a report as no longer due, so that the lane may end without it.
    pub fn clear_due(&mut self, key: Key, table: &mut Table) {
        self.backlog -= usize::from(table.set_due(OWNER, key, false));
    }

    /// Notes how many entries this operator's lane has, and how many of them `f + 1` peers have followed.
    pub fn note_lane(&mut self, written: u32, followed: Option<u32>) {
        let unwritten = (self.passes.len() + self.fails.len()) as u32;
        self.queue.lane_progress = LaneProgress { attested: written.saturating_add(unwritten), followed };
    }

    /// Has the reports with at most `f` passes verified first. Call it only once a quorum of lanes has ended.
    ///
    /// Peers may then seal without this operator, and can count such a report only if it passes it soon. And `f + 1` lanes
    /// have ended without it, so waiting would hardly have spared its signature. Any sooner, this would repeat peers' work.
    pub fn put_lone_first(&mut self, table: &Table) {
        self.queue.put_lone_first(table);
    }

    /// The checks for the next job, if it is time for one. If `may_wait` is false, no signature is held back in the hope
    /// that peers will check it.
    pub fn next_checks(&mut self, may_wait: bool, table: &mut Table, cx: &mut Context) -> Option<Checks> {
        let (keys, is_unattested) = self.queue.take(cx.now(), may_wait, table, &cx.tuning)?;
        if is_unattested {
            cx.counters.signatures_checked += keys.len() as u64;
        }
        Some(Checks { reports: table.locate(keys) })
    }

    /// Notes that a report has been fetched from a peer, and that its signature is good.
    pub fn note_fetched(key: Key, table: &mut Table) {
        table.set_signed(OWNER, key);
    }

    /// Notes that a report fetched from a peer has a bad signature, so that it is not asked for again.
    pub fn note_forged(key: Key, table: &mut Table) {
        table.set_verification(OWNER, key, Verification::Forged);
    }

    /// Applies the result of verifying a report. A good report is passed, unless another of its meter has been. A bad
    /// one is failed if another lane has passed it.
    pub fn conclude(&mut self, key: Key, finding: Finding, table: &mut Table, cx: &mut Context) {
        table.set_verification(OWNER, key, Verification::None);
        if matches!(finding, Finding::Good | Finding::Bad) {
            self.note_signed(key, table, cx);
        }
        match finding {
            Finding::Unreadable => {}
            Finding::Forged => {
                cx.counters.forged += 1;
                table.set_verification(OWNER, key, Verification::Forged);
                self.clear_due(key, table);
            }
            Finding::Good if table.has_passed(table.slot(key)) => {}
            Finding::Good => {
                self.choose(key, table);
                self.passes.push_back(key);
            }
            Finding::Bad => {
                cx.counters.invalid += 1;
                table.set_verification(OWNER, key, Verification::Bad);
                self.clear_due(key, table);
                self.fail_if_passed(key, table, cx.me);
            }
        }
    }

    /// Notes that operator `by` has passed a report, which now has this many `passes`.
    #[inline]
    pub fn note_pass(&mut self, by: Operator, key: Key, passes: u8, table: &mut Table, cx: &mut Context) {
        // When its own lane is replayed after a restart, this is how an operator learns which reports it had passed.
        if by == cx.me {
            self.note_signed(key, table, cx);
            self.choose(key, table);
        }
        self.fail_if_passed(key, table, cx.me);
        if Self::resume(key, table) {
            self.enqueue(key, true, table, cx);
        }
        if usize::from(passes) == cx.threshold.witnesses() {
            self.note_signed(key, table, cx);
            self.enqueue(key, false, table, cx);
        }
    }

    /// The next batch of what has been verified and not yet attested. It is sorted, so that peers check it sooner and
    /// keep it in half the room.
    pub fn next_attestations(&mut self, table: &Table) -> Option<Body> {
        let take = |waiting: &mut VecDeque<Key>| {
            let mut keys: Vec<_> = waiting.drain(..waiting.len().min(BATCH_ENTRIES_MAX / 2)).collect();
            keys.sort_unstable();
            table.entries(&keys)
        };
        let has_any = !(self.passes.is_empty() && self.fails.is_empty());
        has_any.then(|| Body::Attested { passes: take(&mut self.passes), fails: take(&mut self.fails) })
    }

    /// Called when a report has just come to be held. If it is the second that its meter signed, this counts a conflict
    /// and queues the pair to be turned into evidence.
    pub fn note_conflict(&mut self, key: Key, table: &Table, cx: &mut Context) {
        let held = table.keys_of(table.slot(key)).filter(|&key| table[key].is_held());
        if table[key].is_held() && held.clone().count() == 2 {
            cx.counters.conflicts += 1;
            if self.exposed < CONFLICTS_EXPOSED_MAX {
                self.exposed += 1;
                self.conflicts_to_prove.push_back(table.locate(held));
            }
        }
    }

    /// The next job that turns a conflict into evidence, if one is waiting.
    pub fn next_conflict_proof(&mut self) -> Option<Task> {
        self.conflicts_to_prove.pop_front().map(Task::ProveConflict)
    }

    /// Takes a report out of the deferred state. Returns whether it was in it, in which case the caller must enqueue
    /// it.
    #[inline]
    pub fn resume(key: Key, table: &mut Table) -> bool {
        let was_deferred = table[key].verification == Verification::Deferred;
        if was_deferred {
            table.set_verification(OWNER, key, Verification::None);
        }
        was_deferred
    }

    /// Notes that a report's signature is good, and looks for a conflict the first time that this is known.
    fn note_signed(&mut self, key: Key, table: &mut Table, cx: &mut Context) {
        // The clock does not run while the log is replayed. Conflicts in the log were reported before the restart.
        if !table.set_signed(OWNER, key) && cx.clock.is_running() {
            self.note_conflict(key, table, cx);
        }
    }

    /// Spends this operator's one pass for a meter on this report.
    ///
    /// The meter's other reports then need not be verified. Every peer will see this pass and fetch the report. One
    /// that has passed another report then holds two, and that conflict settles the passes of both.
    fn choose(&mut self, key: Key, table: &mut Table) {
        assert!(
            table[key].verification == Verification::Passed || !table.has_passed(table.slot(key)),
            "one_choice_a_meter: an operator passes one report of a meter"
        );
        table.set_verification(OWNER, key, Verification::Passed);
        table.update(table.slot(key), |table, key| self.clear_due(key, table));
    }

    /// Fails a report if it was found bad here and another lane has passed it.
    ///
    /// Up to `f` shares can fit a bad report, so honest operators may have passed it, and their passes settle only when
    /// others fail it. One fail for each meter is enough. An operator that passed another report of the meter will
    /// fetch this one, and so see the conflict.
    #[inline]
    fn fail_if_passed(&mut self, key: Key, table: &mut Table, me: Operator) {
        let candidate = &table[key];
        if candidate.verification == Verification::Bad
            && !candidate.passes.is_empty()
            && table.may_fail_or_lose(me, table.slot(key))
        {
            self.fails.push_back(key);
            table.set_verification(OWNER, key, Verification::Failed);
        }
    }
}

#[cfg(test)]
mod tests;
