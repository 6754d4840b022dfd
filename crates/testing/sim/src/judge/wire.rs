//! What workers send each other. Any peer might be a liar, so all that leaves an operator counts as theirs.

use super::totals::{by_district, openable};
use super::{Judge, Rule};
use crate::disk::Disk;
use crate::log;
use crate::machine::{Machine, Process, elapsed_ms};
use crate::plan::{Effect, Role};
use crate::stock::Pick;
use bytes::Bytes;
use commonware_runtime::Supervisor;
use commonware_runtime::deterministic::Context;
use foldhash::fast::FixedState;
use futures::FutureExt;
use gridsum_aggregator::Record;
use gridsum_aggregator::message::Message;
use gridsum_crypto::Share;
use gridsum_node::peers::Envelope;
use gridsum_node::recovery::CLOCK_STEP_MS_MAX;
use gridsum_protocol::compact::{CompactBatch, Form};
use gridsum_protocol::keys::Signature;
use gridsum_protocol::lane::{Batch, Head};
use gridsum_protocol::totals::Summary;
use gridsum_protocol::{Interval, Operator, ProposalDigest, Slice};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

type Shares = Vec<[[u8; 32]; 2]>;

#[derive(Default)]
pub(super) struct Wire {
    /// Every distinct message that left an operator that follows the protocol.
    released: HashSet<Bytes, FixedState>,
    /// The partial sums that each operator released.
    sums: BTreeSet<(Interval, Operator, Shares)>,
    /// What has been looked for on disk, by host and interval.
    inspected: BTreeSet<(usize, Interval, &'static str)>,
    decisions: BTreeMap<(Interval, Slice), ProposalDigest>,
    summaries: BTreeMap<Interval, Summary>,
    /// Each honest host's signature at each place in its lane. It is the same only for the same batch.
    batches: BTreeMap<(usize, Interval, u32), Signature>,
}

impl Judge {
    pub fn overhear(
        &self,
        context: &Context,
        from: usize,
        to: &[usize],
        bytes: &Bytes,
        envelope: Option<&Envelope>,
    ) {
        let operator = self.plan.hosts[from].operator;
        if !self.plan.role(operator).follows_protocol() {
            if let Some(Envelope::Round(interval, message)) = envelope {
                self.note_liars_batches(from, *interval, message);
            }
            return;
        }
        envelope.into_iter().for_each(|envelope| self.require_caught_up(from, envelope));
        envelope.into_iter().for_each(|envelope| self.require_anchored(from, envelope));
        envelope.into_iter().for_each(|envelope| self.note_abstention(from, envelope));
        let leaves = to.iter().any(|&host| !self.plan.are_siblings(host, from));
        if leaves {
            self.wire.lock().released.insert(bytes.clone());
        }
        let Some(&Envelope::Round(interval, ref message)) = envelope else { return };
        self.require_signed(operator, message);
        match message {
            Message::Status(status) => self.require_frozen(from, status),
            Message::Tally(_) if leaves => {
                self.fail(Rule::Privacy, format!("host {from} sent its tally to another operator"));
            }
            Message::Tally(_) => {
                log::count("privacy.tallies_checked", 1);
                self.require_decision(context, from, interval);
            }
            Message::Sums(_, sums) => {
                self.require_decision(context, from, interval);
                self.wire.lock().sums.insert((interval, operator, sums.shares.clone()));
            }
            Message::Endorsed(summary, _) => {
                let early_ms = self.plan.schedule.cutoff(interval).saturating_sub(elapsed_ms(context));
                if early_ms > CLOCK_STEP_MS_MAX {
                    self.fail(
                        Rule::Early,
                        format!("host {from} signs interval {interval} {early_ms} ms early"),
                    );
                }
                self.require_signature(context, from, summary);
                let first = *self.wire.lock().summaries.entry(interval).or_insert(*summary);
                if first != *summary {
                    self.fail(
                        Rule::Agreement,
                        format!("honest operators sign two totals for interval {interval}"),
                    );
                }
            }
            _ if self.plan.role(operator) == Role::Honest => {
                if matches!(message, Message::Compact(_)) {
                    let (now_ms, schedule) = (elapsed_ms(context), self.plan.schedule);
                    log::count(
                        "lanes.compact_after_the_close",
                        u64::from(now_ms >= schedule.close(interval)),
                    );
                    log::count(
                        "lanes.compact_after_the_cutoff",
                        u64::from(now_ms >= schedule.cutoff(interval)),
                    );
                }
                for form in own_batches(operator, message) {
                    let (Form::Whole(Batch { previous, signature, .. })
                    | Form::Compact(CompactBatch { previous, signature, .. })) = form;
                    self.require_one_branch(from, interval, previous, signature);
                }
            }
            _ => {}
        }
    }

    fn require_one_branch(&self, host: usize, interval: Interval, previous: Head, signature: Signature) {
        if *self.wire.lock().batches.entry((host, interval, previous.batches)).or_insert(signature)
            != signature
        {
            self.fail(Rule::Evidence, format!("honest host {host} forked its lane in interval {interval}"));
        }
    }

    /// Reads the write-ahead log that a power cut would leave at this very moment, once for each `purpose`.
    fn inspect(
        &self,
        context: &Context,
        host: usize,
        interval: Interval,
        purpose: &'static str,
    ) -> Option<Vec<Record>> {
        let corrupt = self
            .plan
            .faults
            .iter()
            .any(|fault| fault.effect == Effect::Corrupt && fault.hosts.contains(host));
        if corrupt || !self.wire.lock().inspected.insert((host, interval, purpose)) {
            return None;
        }
        let mut disk = Disk::default();
        disk.restore(self.disks[host].lock().image());
        let machine = Machine::new(
            context.child("inspector"),
            Arc::new(Process::new(host, Arc::new(Mutex::new(disk)))),
        );
        let records = gridsum_node::storage::records(machine, interval).now_or_never().and_then(Result::ok);
        Some(records.unwrap_or_default())
    }

    /// With several workers, a lead's log alone does not fix the totals, so it must say which were signed.
    fn require_signature(&self, context: &Context, host: usize, summary: &Summary) {
        let (operator, interval) = (self.plan.hosts[host].operator, summary.interval);
        let records = (self.plan.workers > 1).then(|| self.inspect(context, host, interval, "signature"));
        let Some(records) = records.flatten() else { return };
        let has_opened = self.wire.lock().sums.iter().any(|sums| (sums.0, sums.1) == (interval, operator));
        log::count("totals.countersigned", u64::from(!has_opened));
        if !records.contains(&Record::Signed(*summary)) {
            self.fail(
                Rule::Agreement,
                format!("host {host} signed interval {interval}, and its disk does not say so"),
            );
        }
    }

    fn require_decision(&self, context: &Context, host: usize, interval: Interval) {
        let Some(records) = self.inspect(context, host, interval, "decision") else { return };
        let decided =
            |record| if let Record::Decided(decision) = record { Some(decision.proposal) } else { None };
        let Some(decision) = records.into_iter().find_map(decided) else {
            let detail =
                format!("host {host} sent sums for interval {interval} with no decision on its disk");
            return self.fail(Rule::Privacy, detail);
        };
        let slice = self.plan.hosts[host].slice;
        if *self.wire.lock().decisions.entry((interval, slice)).or_insert(decision) != decision {
            self.fail(Rule::Agreement, format!("slice {slice} of interval {interval} has two decisions"));
        }
    }

    /// Partial sums must be over exactly the sets that the final list allows.
    pub(super) fn check_sums(&self, interval: Interval, counted: &BTreeSet<Pick>) {
        let sets = openable(self.term(interval), counted, self.plan.has_registers);
        for (_, operator, shares) in self.wire.lock().sums.iter().filter(|(during, ..)| *during == interval) {
            log::count("privacy.sums_checked", shares.len() as u64);
            if !sets.iter().map(|set| self.sum(*operator, set).to_bytes()).eq(shares.iter().copied()) {
                let detail =
                    format!("operator {operator} released sums over other sets than interval {interval}'s");
                self.fail(Rule::Privacy, detail);
            }
        }
    }

    /// Searches every released byte, whatever message it was in, for a share of one reading, of a refused
    /// district, or of one worker's part of a district.
    pub(super) fn check_leaks(&self) {
        let mut sets: Vec<_> = self.readings.lock().picks().map(|pick| vec![pick]).collect();
        for interval in self.published() {
            let (term, Some(counted)) = (self.term(interval), self.counted(interval)) else { continue };
            let allowed = openable(term, &counted, self.plan.has_registers);
            for district in by_district(term, &counted) {
                let on = |slice| district.iter().filter(move |pick| self.stock.slice_of(pick.meter) == slice);
                let parts = (0..self.plan.workers).map(|slice| on(slice).copied().collect::<Vec<_>>());
                sets.extend(
                    parts.chain([district.clone()]).filter(|set| set.len() > 1 && !allowed.contains(set)),
                );
            }
        }
        let shares = sets
            .iter()
            .flat_map(|set| self.plan.threshold.operators().map(|operator| self.sum(operator, set)));
        let secrets: HashSet<_, FixedState> =
            shares.flat_map(|share| share.to_bytes()).map(|bytes| start(&bytes)).collect();
        let wire = self.wire.lock();
        log::count("privacy.bytes_searched", wire.released.iter().map(|bytes| bytes.len() as u64).sum());
        if wire.released.iter().any(|bytes| bytes.windows(32).any(|window| secrets.contains(&start(window))))
        {
            self.fail(Rule::Privacy, "a share of a set that may not be opened has left its operator".into());
        }
    }

    fn sum(&self, operator: Operator, set: &[Pick]) -> Share {
        let mut sum = Share::default();
        set.iter().for_each(|pick| sum += &self.stock.report(*pick).shares[operator.index()]);
        sum
    }
}

/// The batches of an operator's own lane that a message carries.
pub(super) fn own_batches(operator: Operator, message: &Message) -> impl Iterator<Item = Form> {
    let forms = match message {
        Message::Batches(batches) => batches.iter().cloned().map(Form::Whole).collect(),
        Message::Compact(compact) => vec![Form::Compact(compact.clone())],
        Message::Run { batches, .. } => batches.clone(),
        Message::Seal(seal) => vec![Form::Whole(seal.clone())],
        _ => Vec::new(),
    };
    forms.into_iter().filter(move |form| form.place().0 == operator)
}

/// Enough of a scalar to know it by.
fn start(scalar: &[u8]) -> u128 {
    scalar.first_chunk().map_or(0, |bytes| u128::from_le_bytes(*bytes))
}
