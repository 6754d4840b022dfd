//! How far a round has got, for operators. Nothing here is about a single meter.

use crate::Misbehaviour;
use gridsum_protocol::OperatorSet;
pub use gridsum_protocol::status::Phase;

/// A snapshot of one round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The step that it is on.
    pub phase: Phase,
    /// The operators that this step still waits for. It may need only some of them.
    pub waiting_for: OperatorSet,
    /// Whether it would obey [`crate::Event::ForceSeal`] now.
    pub may_force: bool,
    /// Whether it has obeyed that since it was opened.
    pub is_forced: bool,
    /// Whether it may have forgotten acks or votes, and so can seal or vote only after enough peers have.
    pub is_restrained: bool,
    /// What keeps a cold quorum from ending that, or its doubt, if that is known.
    pub impasse: Option<Impasse>,
    /// Reports that have arrived and are not yet verified.
    pub backlog: usize,
    /// About how many meters wait for a verdict.
    pub unanswered: usize,
    /// The length of each lane, in entries, as this worker follows it.
    pub lane_entries: Vec<u32>,
    /// What has happened so far.
    pub counters: Counters,
}

/// Why a worker that may have forgotten something is not freed by `2f + 1` operators that have booted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impasse {
    /// It has been shown a batch of its own that its disk lacks.
    HasForgotten,
    /// Too few have booted. These peers confirm its disk and have not, and with them there would be enough.
    StayedUp(OperatorSet),
}

/// Running counts for one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Reports that came with their tickets, and were stored.
    pub admitted: u64,
    /// Signed reports that came from peers.
    pub fetched: u64,
    /// Admitted reports whose signatures did not verify.
    pub forged: u64,
    /// Signatures checked here, and not taken on the word of other passers.
    pub signatures_checked: u64,
    /// Reports with a bad proof or share.
    pub invalid: u64,
    /// Reports that have a quorum of passes.
    pub certified: u64,
    /// Meters seen to sign two reports.
    pub conflicts: u64,
    /// Lanes seen to fork.
    pub forks: u64,
    /// Batches fetched off the followed branches.
    pub batches_backfilled: u64,
    /// Requests for batches that were missed.
    pub pulls: u64,
    /// Ids that could not be put back into compact batches, and were asked for.
    pub ids_asked: u64,
    /// Compact batches that were put back together, and turned out not to be what their author signed.
    pub wrong_reconstructions: u64,
    /// Stored reports that could not be read back.
    pub unreadable: u64,
    /// Reports that this operator had passed, and has declared lost.
    pub declared_lost: u64,
    /// Reports added to the sums, or taken out, after the decision.
    pub corrections: u64,
    /// Messages from peers that were dropped, for each of [`Misbehaviour::ALL`].
    pub dropped: [u64; Misbehaviour::ALL.len()],
}
