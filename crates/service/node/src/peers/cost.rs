//! What a peer's message costs its receiver. Each peer has a budget, so that a liar cannot crowd out the others.
//!
//! This is the processor's time only. `replies` counts the bytes that a message makes its receiver send.

use super::{AmendmentMessage, ArchiveMessage, EngineChannel, Envelope};
use gridsum_aggregator::message::{
    BACKFILL_ENTRIES_MAX, BACKFILL_RUNS_MAX, Message, RUN_BATCHES_MAX, RUN_BYTES_MAX,
};
use gridsum_aggregator::relay::message::RelayMessage;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Entry, Slot};

impl Envelope {
    /// Roughly how many microseconds it takes to deal with, at worst.
    pub fn cost_us(&self) -> u64 {
        match self {
            Self::Round(_, message) => round_cost_us(message),
            Self::Engine(_, EngineChannel::Ping | EngineChannel::Echo, _) => 20,
            Self::Engine(..) => 300,
            Self::Archive(ArchiveMessage::Holdings { .. } | ArchiveMessage::ListPiece { .. }) => 100,
            Self::Archive(ArchiveMessage::WantTotals { .. } | ArchiveMessage::Totals(_)) => 1_000,
            Self::Archive(
                ArchiveMessage::WantList { .. }
                | ArchiveMessage::WantFile(..)
                | ArchiveMessage::WantEvidence(..),
            ) => 5_000,
            Self::Archive(ArchiveMessage::FilePiece(_)) => 100,
            Self::Archive(
                ArchiveMessage::WantTime(_) | ArchiveMessage::Time(..) | ArchiveMessage::SitsOut(..),
            ) => 100,
            Self::Archive(ArchiveMessage::Lives(_) | ArchiveMessage::Tokens(_)) => 300,
            Self::Archive(ArchiveMessage::WantFreshTime(_) | ArchiveMessage::FreshTime(..)) => 300,
            Self::Amendment(AmendmentMessage::Waiting(waiting)) => {
                let certified = waiting.certificates.iter().map(|certificate| certificate.backings.len());
                500 + 60 * (waiting.backings.len() + certified.sum::<usize>()) as u64
            }
            Self::Amendment(AmendmentMessage::WantCertificate(_) | AmendmentMessage::Certificate(_)) => 1_000,
            Self::Amendment(AmendmentMessage::Want(_) | AmendmentMessage::Amendment(_)) => 10_000,
            Self::Amendment(AmendmentMessage::WantOutline(_) | AmendmentMessage::Outline(_)) => 10_000,
            Self::Amendment(AmendmentMessage::Abstentions(it)) => 500 + 60 * it.signatures.len() as u64,
            Self::Relay(message) => relay_cost_us(message),
            Self::Calendar(_) => 10_000,
        }
    }
}

/// The same for a message about relaying. A forwarded group costs a signature, and each of its members a few hashes.
fn relay_cost_us(message: &RelayMessage) -> u64 {
    let cost = match message {
        RelayMessage::Forward(forward) => {
            forward.groups.iter().map(|group| 20 + 2 * group.tickets.len()).sum()
        }
        RelayMessage::Received(_) => 0,
        RelayMessage::Verdicts(signatures) => 40 * signatures.len(),
        RelayMessage::Held(holdings) => holdings.len() / 4,
        RelayMessage::Custody(groups) => 2 * groups.len(),
    };
    10 + cost as u64
}

/// Roughly how many microseconds of the round's thread this message takes, at worst.
fn round_cost_us(message: &Message) -> u64 {
    const SIGNATURE: usize = 60;
    // A batch of disowned meters is one entry, but may take as long to hash as thousands.
    let as_entries = |bytes: usize| bytes / size_of::<gridsum_protocol::lane::Entry>();
    let cost = match message {
        Message::Batches(batches) => {
            batches.iter().map(|batch| SIGNATURE + as_entries(batch.body.bytes()) / 8).sum()
        }
        Message::Compact(compact) => SIGNATURE + (compact.passes.len() + compact.fails.len()) / 12,
        Message::Run { batches, .. } => {
            batches.iter().map(|form| SIGNATURE + form.entries().max(as_entries(form.bytes())) / 4).sum()
        }
        Message::WantIds { gaps, .. } => gaps.iter().map(Vec::len).sum::<usize>() / 8,
        Message::Ids { ids, .. } => ids.len() / 64,
        Message::Pull { order, .. } if order.bytes as usize <= RUN_BYTES_MAX => {
            BATCH_ENTRIES_MAX / 8 + order.bytes as usize / 32
        }
        Message::Pull { order, .. } => {
            let entry_bytes = if order.whole { size_of::<Entry>() } else { size_of::<Slot>() };
            let entries = BACKFILL_ENTRIES_MAX.min(order.bytes as usize / entry_bytes);
            (BATCH_ENTRIES_MAX + entries) / 8 + BACKFILL_RUNS_MAX * RUN_BATCHES_MAX / 4
        }
        Message::Backfill { head, order, .. } => {
            let entry_bytes = if order.whole { size_of::<Entry>() } else { size_of::<Slot>() };
            // A branch is found only by its true head, so the head's counts bound the reply.
            let entries =
                BACKFILL_ENTRIES_MAX.min(order.bytes as usize / entry_bytes).min(head.entries as usize);
            let batches =
                (BACKFILL_RUNS_MAX * RUN_BATCHES_MAX).min(order.bytes as usize / size_of::<Entry>());
            (BATCH_ENTRIES_MAX + entries) / 8 + batches.min(head.batches as usize) / 4
        }
        &Message::Deeper { head, after, order, .. } => {
            round_cost_us(&Message::Backfill { head, after, order }) as usize + head.batches as usize / 4
        }
        Message::Fetch { entries, .. } => 4 * entries.len(),
        Message::Reports { reports, .. } => reports.len(),
        Message::Proposal(proposal) => {
            proposal.seals.iter().map(|seal| SIGNATURE + as_entries(seal.body.bytes())).sum()
        }
        Message::Seal(seal) => SIGNATURE + as_entries(seal.body.bytes()) / 8,
        Message::Certificate(_) => 10 * SIGNATURE,
        // Checking and adding up are jobs, and happen once for each piece.
        Message::Sums(_, sums) => SIGNATURE + sums.shares.len() / 4,
        Message::Tally(tally) => tally.districts() / 4,
        Message::WantTally(_) | Message::WantSilent(_) => 10_000,
        Message::Disowned(piece) | Message::Silent(piece) => piece.meters.len() / 64,
        Message::Fork(_) | Message::Endorsed(..) => 2 * SIGNATURE,
        Message::Status(_) | Message::WantProposal(_) => 0,
    };
    20 + cost as u64
}
