//! What a round is told, and what it asks for.

use crate::{Arrivals, Chunk, ChunkId, Done, Message, Past, Standing};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gridsum_protocol::answer::Answer;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::lane::{Batch, Entry, Head, Proposal};
use gridsum_protocol::list::List;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Hash, Operator, ProposalDigest, Slice, UnixMs};
use std::num::NonZeroU16;
use std::sync::Arc;

/// Something that has happened.
#[derive(Debug)]
pub enum Event {
    /// Time has passed. [`crate::Round::tick_ms`] says when the next is due.
    Tick,
    /// Reports and questions have arrived. All else that reached this machine before the given time has been handed
    /// over too. This is due with every tick, even if there are none.
    Arrived(Arrivals, UnixMs),
    /// A peer has sent a message over an authenticated link.
    Message(Peer, Message),
    /// These are now the peers that have closed their connections. It takes effect with the next event.
    HungUp(gridsum_protocol::OperatorSet),
    /// This peer sits the interval out. It takes effect with the next status.
    SitsOut(Operator, crate::Absence),
    /// A job has finished.
    Done(Done),
    /// The engine wants a proposal from this operator. The reply is [`Action::Propose`].
    Lead,
    /// The engine wants a vote on this proposal. The reply, if there ever is one, is [`Action::Approve`].
    Examine(ProposalDigest),
    /// The engine has finalized a proposal, or has checked a peer's certificate.
    Decided(Decision),
    /// The interval has these verified totals, and this worker still lacks its list.
    Published(Arc<Publication>),
    /// A person has commanded this operator to seal without waiting for lanes to settle. It is ignored unless the
    /// round has caught up, has ended its lane and is undecided. [`crate::Progress::is_forced`] says if it was obeyed.
    ForceSeal,
    /// The worker's record says this of its past. It is due before the log is replayed and after every tick, and takes
    /// effect with the next event.
    Past(Past),
    /// The log is lost, and had followed these heads, by the worker's anchor, which has given back these [`crate::Tails`]. This is
    /// the first event after the replay. The round fetches the rest from peers, and replies [`Action::Recovered`].
    Recover(Vec<Head>, Vec<Batch>),
    /// These changes are certified for this interval, are on disk, and would continue the history as all earlier
    /// intervals left it.
    Amendments {
        /// The last amendment of each. A leader proposes the first, and a voter votes for any.
        certified: Vec<Hash>,
        /// From this time on it does neither, since the totals would be late, or the change's notice cut short.
        until: UnixMs,
    },
}

/// A report, or a question about one, that came with its meter's ticket. It is answered at most once.
///
/// `R` is `()` once [`Arrivals`] has packed the report.
#[derive(Clone, Copy, Debug)]
pub struct Arrival<R = Option<Bytes>> {
    /// Where the answer goes.
    pub asker: Asker,
    /// Which report. The slot is one of the seat's.
    pub entry: Entry,
    /// The report, if it came too. It has passed [`crate::Seat::screen`], and has the entry's id.
    pub report: R,
    /// Whether it reached this machine by the cutoff.
    pub on_time: bool,
    /// Whether the asker waits for a verdict. If not, it gets a notice when there is none yet.
    pub waits: bool,
    /// Whether the asker is also to hear of [`Action::Custody`].
    pub wants_custody: bool,
    /// What it means for this worker as the report's relay, if anything.
    pub relaying: Option<Relaying>,
}

impl<R> Arrival<R> {
    pub(crate) fn with<T>(&self, report: T) -> Arrival<T> {
        let &Self { asker, entry, on_time, waits, wants_custody, relaying, .. } = self;
        Arrival { asker, entry, report, on_time, waits, wants_custody, relaying }
    }
}

/// A change in whether this worker, as a report's relay, is about to send it to its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relaying {
    /// The report has just come from its meter, and will be sent to the peers.
    Begun,
    /// Another relay's copy has come, so this worker will not send the report after all. That relay may be a liar that
    /// has sent it to nobody else, so this worker must not wait for a peer's pass.
    Overtaken,
}

/// Where an answer goes: one report of one request.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(2))]
pub struct Asker {
    request: RequestId,
    /// The position plus one. It is never zero, so an `Option` of an asker takes no more room.
    ordinal: NonZeroU16,
}

impl Asker {
    /// The report at this position of a request.
    pub fn new(request: RequestId, position: u16) -> Self {
        Self { request, ordinal: NonZeroU16::MIN.saturating_add(position) }
    }

    /// That request.
    pub fn request(self) -> RequestId {
        self.request
    }

    /// That position.
    pub fn position(self) -> u16 {
        self.ordinal.get() - 1
    }
}

/// Something to do.
///
/// **No action may take effect until every [`Action::Store`] and [`Action::Record`] before it is synced.**
/// That one rule is why nothing is acked, passed, sealed, voted for or opened before it is on disk. Only a message that
/// [rests on no record](Message::rests_on_no_record) may go ahead.
#[derive(Debug)]
pub enum Action {
    /// Store reports, for jobs to read back.
    Store(ChunkId, Chunk),
    /// Append to the write-ahead log, which is replayed after a restart.
    Record(Record),
    /// Note in the worker's record that its doubt has ended, and with what standing.
    Confirm(Standing),
    /// Reply to [`Event::Recover`]. No action before this may take effect before it has.
    Recovered,
    /// Send a message, which may be lost.
    Send(Vec<Peer>, Message),
    /// Send a new batch, as [`Message::announcing`] words it.
    Announce(Vec<Peer>, Batch),
    /// Answer the reports at these positions of a request.
    Answer(RequestId, Vec<(u16, Answer)>),
    /// Say that the reports at these positions of a request are stored, and will be judged before the lane ends.
    Custody(RequestId, Vec<u16>),
    /// Start the engine for this interval: there is something to decide on.
    StartEngine,
    /// Have the engine send no votes, but only the certificates that its own complete.
    Second {
        /// The peer whose votes it must not take meanwhile. `None` lets it vote as usual again.
        without: Option<Peer>,
    },
    /// Reply to [`Event::Lead`].
    Propose(Ballot),
    /// Reply to [`Event::Examine`].
    Approve(Ballot),
    /// This peer has been caught cheating, so the engine is to refuse its proposals unseen.
    RefuseLeader(Peer),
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

/// A proposal that this operator is to vote for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ballot {
    /// Its digest.
    pub proposal: ProposalDigest,
    /// Whether it adopts a change. An operator that has abstained in the interval must not cast such a vote.
    pub has_change: bool,
}

/// One entry of a round's write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// What a chunk holds.
    Stored {
        /// The chunk.
        chunk: ChunkId,
        /// Where its reports came from.
        origin: Origin,
        /// Whether they came before admission ended, so that the lane must not end before they are verified.
        due: bool,
        /// Its reports, in order.
        reports: Vec<Entry>,
    },
    /// The next batch of the branch that this operator follows.
    Followed(Batch),
    /// A batch off the followed branch, which some seal reaches.
    Backfilled(Batch),
    /// A proposal that this operator made or examined.
    Proposed(Proposal),
    /// The decision.
    Decided(Decision),
    /// What a lead worker tells the worker of this slice, of the meters that its own lane began with.
    Telling(gridsum_protocol::Slice, crate::message::DisownedPiece),
    /// The totals that a lead worker has signed, if its operator has other workers too.
    Signed(gridsum_protocol::totals::Summary),
    /// As [`Self::Followed`], for a long batch of attestations.
    Abridged(Box<crate::AbridgedBatch>),
}

/// What the engine decided.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// The digest of the proposal.
    pub proposal: ProposalDigest,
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

/// Names an upload, or some datagrams that were read together, until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Where a stored report came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// With a ticket, which does not show that it is signed.
    Meter,
    /// On request, and with its signature checked.
    Peer,
}
