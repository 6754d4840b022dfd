//! Messages between workers, and the links that carry them.
//!
//! An [`Envelope`] leaves by the `Outbox`. It arrives in the [`Inbox`], which keeps each peer to its budget, and the
//! [`Router`] hands it to the part that it is for. `heartbeats` has the last word from each peer. The sockets are in `io`.

mod abstentions;
mod cost;
mod drops;
pub(crate) mod heartbeats;
mod inbox;
pub(crate) mod io;
mod junk;
pub(crate) mod keys;
#[cfg(test)]
pub(crate) mod largest;
mod outline;
mod replies;
pub(crate) mod router;
mod totals_piece;
mod traffic;

pub use abstentions::Abstentions;
pub(crate) use drops::DropReason;
pub use inbox::Inbox;
pub use io::bare::BareLink;
pub use io::links::Links;
pub(crate) use outline::OUTLINE_ADOPTIONS_MAX;
pub use outline::Outline;
pub use router::Router;
pub(crate) use totals_piece::PIECE_STATEMENTS;
pub use totals_piece::TotalsPiece;
pub(crate) use traffic::TrafficKind;

use crate::FaultHook;
use crate::worker::metrics::Metrics;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gridsum_aggregator::message::{MESSAGE_BYTES_MAX, Message};
use gridsum_aggregator::relay::message::RelayMessage;
use gridsum_protocol::amendment::{Amendment, RUN_AMENDMENTS_MAX};
use gridsum_protocol::application::Application;
use gridsum_protocol::certificate::{Backing, Certificate, Motion};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::lane::Batch;
use gridsum_protocol::{Hash, Interval, wire};
use replies::ReplyPacer;
use std::sync::Arc;

/// The first byte of every message between workers. Only workers that agree on it can share a committee.
///
/// It goes up, with a row in CHANGELOG.md, whenever the last release would misread a message or reach another result
/// from it. The links' handshake and this byte's place never change, so versions from 13 on can name each other.
pub const PEER_PROTOCOL: u8 = 15;

/// No honest vote or certificate is longer.
pub(crate) const ENGINE_MESSAGE_BYTES_MAX: usize = 16 << 10;
/// How many scattered intervals a worker says that it holds.
pub(crate) const HOLDINGS_MAX: usize = 256;
/// The most lists that a heartbeat names as lacking.
pub(crate) const LACKED_LISTS_MAX: usize = 64;
/// The entries in a piece of a list: a megabyte.
pub(crate) const PIECE_ENTRIES: usize = 25_000;
/// The bytes in a piece of a file.
pub(crate) const FILE_PIECE_BYTES: u64 = 1 << 20;
/// The size of the largest committee.
const OPERATORS_MAX: usize = 10;
/// How many changes a worker signs for in one interval: one run of rows, and committees that its operator has approved.
pub const MOTIONS_MAX: usize = 8;

/// Carries bytes to workers, named by their link keys. It authenticates and encrypts, and may lose anything.
pub trait Transport: Send + Sync + 'static {
    /// Sends at most [`MESSAGE_BYTES_MAX`] bytes without waiting. Urgent ones may overtake others.
    fn send(&self, to: &[PublicKey], bytes: Bytes, urgent: bool);

    /// Notes that a peer has sent so many bytes of a kind that no honest one sends.
    fn note_junk(&self, _peer: &PublicKey, _bytes: usize) {}

    /// Whether a peer has closed its connection and takes no new one, as when its process has died, or is cut off for junk.
    fn has_hung_up(&self, _peer: &PublicKey) -> bool {
        false
    }
}

/// Everything that one worker says to another. The tests in `largest.rs` hold each kind to the limit on a message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Envelope {
    /// Between the state machines of an interval.
    Round(Interval, Message),
    /// Between the engines of an interval.
    Engine(Interval, EngineChannel, Bytes),
    /// About intervals that are over.
    Archive(ArchiveMessage),
    /// About changes to the roster and the committee.
    Amendment(AmendmentMessage),
    /// About the reports that meters have asked a worker to pass on.
    Relay(RelayMessage),
    /// A message about billing calendars, encoded.
    Calendar(Bytes),
}

impl Envelope {
    /// The bytes that travel.
    pub fn encode(&self) -> Bytes {
        // Measuring first costs less than the copies that a growing vector makes.
        let mut bytes = Vec::with_capacity(1 + borsh::object_length(self).unwrap_or(0));
        (PEER_PROTOCOL, self).serialize(&mut bytes).expect("a vector accepts every write");
        bytes.into()
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, wire::DecodeError> {
        match bytes {
            [PEER_PROTOCOL, rest @ ..] => wire::decode(rest),
            [other, ..] => Err(wire::DecodeError::Version(*other)),
            [] => Err(wire::DecodeError::Malformed("empty".into())),
        }
    }

    /// Whether it goes ahead of bulk on its way out.
    ///
    /// Bulk is what can be large, or can be asked for without end. All else either runs against a timeout, as votes do,
    /// or lies on the way to an ack, as lanes and statuses do.
    pub fn is_urgent(&self) -> bool {
        !matches!(
            self,
            Self::Round(_, Message::Reports { .. } | Message::Run { .. } | Message::Ids { .. })
                | Self::Round(_, Message::Sums(..) | Message::Tally(_) | Message::Certificate(_))
                | Self::Round(_, Message::Disowned(_) | Message::Silent(_))
                | Self::Relay(RelayMessage::Forward(_))
                | Self::Calendar(_)
                | Self::Archive(_)
                | Self::Amendment(AmendmentMessage::Want(_) | AmendmentMessage::Amendment(_))
                | Self::Amendment(AmendmentMessage::WantCertificate(_) | AmendmentMessage::Certificate(_))
                | Self::Amendment(AmendmentMessage::WantOutline(_) | AmendmentMessage::Outline(_))
        )
    }
}

/// The engine's kinds of traffic. The first three are Simplex's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EngineChannel {
    /// One node's votes.
    Votes,
    /// Quorums of votes.
    Certificates,
    /// Requests for missed certificates, and their replies.
    Repair,
    /// The sender's time, by which it measures how long a view should last.
    Ping,
    /// A ping, sent back.
    Echo,
}

/// How a worker that was away gets what was published without it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ArchiveMessage {
    /// A heartbeat, which says which intervals' totals the sender has.
    Holdings {
        /// Every interval before this one.
        below: Interval,
        /// And these.
        others: Vec<Interval>,
        /// The newest of them whose lists the sender has yet to get.
        lacks_lists: Vec<Interval>,
        /// The sender's wall clock.
        now_ms: gridsum_protocol::UnixMs,
        /// The time that it trusts, if any. With these two, peers confirm a jump of their own wall clocks.
        trusted_ms: Option<gridsum_protocol::UnixMs>,
        /// The fingerprint of the sender's first committee file, which is only ever shown to operators.
        committee: Hash,
        /// Its word on the time, if it has one to give. The receiver passes that on to meters.
        time: Option<gridsum_protocol::signed_time::SignedTime>,
    },
    /// Asks for a piece of an interval's totals.
    WantTotals {
        /// The interval.
        interval: Interval,
        /// How many pieces the sender has.
        piece: u32,
    },
    /// The reply.
    Totals(TotalsPiece),
    /// Asks for a piece of the receiver's list.
    WantList {
        /// The interval.
        interval: Interval,
        /// How many entries the sender has.
        after: u32,
    },
    /// The reply.
    ListPiece {
        /// The interval.
        interval: Interval,
        /// How many entries come before these.
        after: u32,
        /// How many entries each district has. Only the first piece says.
        counts: Vec<u32>,
        /// The entries.
        entries: Vec<gridsum_protocol::list::Listed>,
    },
    /// Where the two last ran.
    Lives(LivesMessage),
    /// Asks for a piece of a file, of which the sender's own copy is damaged or lost.
    WantFile(PublicFile, u64),
    /// The reply.
    FilePiece(FilePiece),
    /// From a lead to its operator's other workers: a tag for each token that may upload.
    Tokens(Vec<Hash>),
    /// Asks for the receiver's wall clock, with a nonce. A heartbeat has that too, but may be of any age.
    WantTime(u64),
    /// The reply, with that nonce.
    Time(u64, gridsum_protocol::UnixMs),
    /// The reply to a status: the sender sits that interval out, and will send none.
    SitsOut(Interval, gridsum_aggregator::Absence),
    /// Asks for the evidence about an interval, but for these offences. The reply is one [`FilePiece`], with only the other proofs.
    WantEvidence(Interval, Vec<Offence>),
    /// Asks the receiver to sign the time with the root of some meters' nonces.
    WantFreshTime(Hash),
    /// The reply.
    FreshTime(Hash, gridsum_protocol::signed_time::SignedTime),
}

/// The number of whom a proof accuses, and its kind.
pub type Offence = (u64, String);

/// A file of the public folder that a peer can ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PublicFile {
    /// The first roster, by its digest.
    Roster(Hash),
    /// An interval's stubs.
    Stubs(Interval),
    /// The index, which names the intervals that have evidence.
    Index,
    /// The evidence about an interval.
    Evidence(Interval),
}

/// Part of a [`PublicFile`], as it lies on the sender's disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FilePiece {
    /// Which file.
    pub file: PublicFile,
    /// How long all of it is.
    pub length: u64,
    /// How many bytes precede these.
    pub offset: u64,
    /// A megabyte, or all that is left.
    pub bytes: Bytes,
}

/// What one worker says to another of the machines that they run on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LivesMessage {
    /// The sender's life, which the receiver is to note. There is none while the sender only asks.
    pub claim: Option<crate::Life>,
    /// The receiver's life, as the sender has it on disk.
    pub yours: crate::Life,
    /// Whether the sender waits for a reply.
    pub asks: bool,
    /// The fingerprint of the sender's first committee file. Its keys may have other lives in another deployment.
    pub committee: Hash,
}

/// How changes spread and are certified before they are adopted, and reach a worker that missed them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AmendmentMessage {
    /// What waits at the sender.
    Waiting(Box<Waiting>),
    /// Asks for an amendment.
    Want(Hash),
    /// The reply.
    Amendment(Arc<Amendment>),
    /// Asks for the certificate of a change that was adopted.
    WantCertificate(Motion),
    /// The reply.
    Certificate(Certificate),
    /// Asks for the changes from this interval on. The sender is far behind.
    WantOutline(Interval),
    /// The reply.
    Outline(Box<Outline>),
    /// Those that the sender has for an interval that is stuck. If they are no quorum, it asks for one.
    Abstentions(Abstentions),
}

/// The changes that wait at a worker. It has all their amendments, and says this again four times a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Waiting {
    /// The utility's newest application.
    pub application: Option<Application>,
    /// The sender's own signatures for the first unsettled interval.
    pub backings: Vec<(Motion, Backing)>,
    /// The certificates that it has for that interval.
    pub certificates: Vec<Certificate>,
    /// The digest of the application whose pads it derives, since an honest operator has had grounds for it.
    pub confirmed: Option<Hash>,
    /// The changes whose pads it has on disk, each by its last amendment. A lead worker speaks for all its operator's.
    pub prepared: Vec<Hash>,
}

impl Waiting {
    /// Whether it is no longer than an honest worker's can be.
    pub(crate) fn is_within_limits(&self) -> bool {
        let Self { application, backings, certificates, prepared, confirmed: _ } = self;
        [backings.len(), certificates.len(), prepared.len()].iter().all(|count| *count <= MOTIONS_MAX)
            && application.iter().all(|application| application.run.len() <= RUN_AMENDMENTS_MAX)
            && certificates.iter().all(|certificate| certificate.backings.len() <= OPERATORS_MAX)
    }
}

/// The way out to peers.
#[derive(Clone)]
pub(crate) struct Outbox {
    pub transport: Arc<dyn Transport>,
    pub hook: Arc<dyn FaultHook>,
    pub metrics: Arc<Metrics>,
    pub replies: Arc<ReplyPacer>,
    /// Votes wait for the disk, so what is sent about them must allow for it.
    pub disk: Arc<crate::consensus::DiskPace>,
}

impl Outbox {
    pub fn new(transport: Arc<dyn Transport>, hook: Arc<dyn FaultHook>, metrics: Arc<Metrics>) -> Self {
        let replies = Arc::new(ReplyPacer::new(transport.clone(), metrics.clone()));
        Self { transport, hook, metrics, replies, disk: Arc::default() }
    }

    pub fn send(&self, to: impl IntoIterator<Item = PublicKey>, envelope: &Envelope) {
        self.send_as(to, envelope, envelope);
    }

    /// Sends a new batch of this operator's lane in its compact form. The fault hook is shown the whole batch, since it
    /// could do nothing with the compact one.
    pub fn announce(&self, to: impl IntoIterator<Item = PublicKey>, interval: Interval, batch: Batch) {
        let short = Envelope::Round(interval, Message::announcing(&batch));
        self.send_as(to, &Envelope::Round(interval, Message::Batches(vec![batch])), &short);
    }

    /// Sends `envelope` to those peers for which the fault hook allows `meaning`. A reply to one peer goes through the
    /// [`ReplyPacer`].
    fn send_as(&self, to: impl IntoIterator<Item = PublicKey>, meaning: &Envelope, envelope: &Envelope) {
        let mut to: Vec<_> = to.into_iter().collect();
        let is_reply = to.len() == 1 && envelope.is_reply();
        to.retain(|peer| self.hook.outbound(peer, meaning));
        if to.is_empty() {
            return;
        }
        match envelope.encode() {
            bytes if bytes.len() <= MESSAGE_BYTES_MAX && is_reply => {
                if !self.replies.send(to[0], bytes, envelope.is_urgent()) {
                    self.metrics.note_drop(DropReason::Overflow);
                }
            }
            bytes if bytes.len() <= MESSAGE_BYTES_MAX => {
                self.metrics.peer_sent_bytes.inc_by((bytes.len() * to.len()) as u64);
                self.transport.send(&to, bytes, envelope.is_urgent())
            }
            bytes => tracing::error!(
                bytes = bytes.len(),
                "a message is too long to send, which no roster or committee should cause; please report this"
            ),
        }
    }
}
