//! What a round is told, and what it asks for.

use crate::message::Message;
use crate::{Chunk, ChunkId, Done, List};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gridsum_protocol::answer::Answer;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::lane::{Batch, Entry, Proposal};
use gridsum_protocol::totals::Publication;
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{Hash, Operator, Slice};
use std::sync::Arc;

/// Something that has happened.
#[derive(Debug)]
pub enum Event {
    /// Time has passed. Due every [`crate::Tuning::tick_ms`].
    Tick,
    /// Reports have arrived. Each is answered at most once, under the ticket.
    Upload(Ticket, Source, Upload),
    /// Uploads have arrived that are being kept waiting, and may be on time.
    Queue,
    /// A peer has sent a message over an authenticated link.
    Message(Peer, Message),
    /// A job has finished.
    Done(Done),
    /// The engine wants a proposal from this operator. The reply is [`Action::Propose`].
    Lead,
    /// The engine wants a vote on this proposal. The reply, if there ever is one, is [`Action::Approve`].
    Examine(Hash),
    /// The engine has finalized a proposal, or has checked a peer's certificate.
    Decided(Decision),
    /// These amendments are on disk, and would continue the history as all earlier intervals left it.
    Amendments {
        /// The one to propose.
        propose: Option<Hash>,
        /// Those to vote for.
        accept: Vec<Hash>,
    },
}

/// Something to do.
///
/// **No action may take effect until every [`Action::Spool`] and [`Action::Record`] before it is synced.**
/// That one rule is why nothing is acked, passed, sealed, voted for or opened before it is on disk.
#[derive(Debug)]
pub enum Action {
    /// Store reports, for jobs to read back.
    Spool(ChunkId, Chunk),
    /// Append to the ledger, which is replayed after a restart.
    Record(Record),
    /// Send a message, which may be lost.
    Send(Vec<Peer>, Message),
    /// Send a new batch, as [`Message::announcing`] words it.
    Announce(Vec<Peer>, Batch),
    /// Answer the reports at these positions of an upload.
    Answer(Ticket, Vec<(u16, Answer)>),
    /// Start the engine for this interval: there is something to decide on.
    StartEngine,
    /// Reply to [`Event::Lead`].
    Propose(Hash),
    /// Reply to [`Event::Examine`].
    Approve(Hash),
    /// This peer has been caught cheating, so the engine is to refuse its proposals unseen.
    Depose(Peer),
    /// Have the engine check a peer's certificate, and report [`Event::Decided`] if it holds.
    CheckCertificate(Bytes),
    /// The decision is on disk, so the engine can stop.
    StopEngine,
    /// Keep and serve this worker's part of the inclusion list. This comes before its operator signs the totals.
    Counted(Counted),
    /// Keep and serve the totals.
    Publish(Publication),
    /// Keep and serve evidence.
    Accuse(Evidence),
}

/// One entry of a round's ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// What a chunk holds.
    Spooled {
        /// The chunk.
        chunk: ChunkId,
        /// Whether its reports came while the door was open, so that the lane must not end before they are judged.
        on_time: bool,
        /// Its reports, in order.
        reports: Vec<Entry>,
    },
    /// The next batch of the branch that this operator follows.
    Followed(Batch),
    /// A batch off the followed branch, which some seal reaches.
    Reached(Batch),
    /// A proposal that this operator made or examined.
    Proposed(Proposal),
    /// The decision.
    Decided(Decision),
}

/// What the engine decided.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// The digest of the proposal.
    pub proposal: Hash,
    /// The engine's proof, which convinces a peer that missed the vote.
    pub certificate: Bytes,
}

/// A worker's list, and where the listed reports are.
#[derive(Debug)]
pub struct Counted {
    /// The list.
    pub list: Arc<List>,
    /// For each chunk in turn, a bit for each of its reports that is listed. `None` if the disk lost one of them
    /// after it was summed: an auditor must get all or nothing.
    pub listed: Option<Vec<u32>>,
}

/// One worker of one operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer {
    /// The operator.
    pub operator: Operator,
    /// Which of its workers.
    pub slice: Slice,
}

/// Names an upload until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// Where an upload came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source {
    /// Whoever pays for forgeries: the holder of a token, or an address. A new connection costs nothing.
    pub party: u64,
    /// Which of the party's queues it joins. Queues take turns.
    pub queue: u64,
}
