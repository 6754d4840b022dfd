//! Requests and answers. Each is its encoding, followed by a MAC.
//!
//! A nonce cannot show that an answer is fresh, since a node that is resumed with its memory repeats its nonces. So an
//! answer's MAC covers the whole request, and the answer to a write states a fact that stays true: that this cell had
//! this content at this version. Replayed, it lets a resumed copy say only what the original has said.

use crate::key::{Key, MAC_BYTES, Purpose};
use crate::shelf::{Order, PIECE_BYTES};
use crate::tail::EDIT_BYTES_MAX;
use crate::{Cell, Edit, Owner, Place, Post, Refusal, Stamp, StoreId, Topic};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::{Interval, UnixMs, wire};

/// No request or answer is longer.
pub(crate) const MESSAGE_BYTES_MAX: usize = EDIT_BYTES_MAX + PIECE_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Call {
    Cell(Request),
    Shelf { nonce: u64, owner: Owner, order: Order },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Request {
    pub nonce: u64,
    pub owner: Owner,
    pub topic: Topic,
    pub verb: Verb,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Verb {
    Read,
    Write(Write),
    ReadTail {
        after: Option<Place>,
    },
    /// Changes only the tail, ahead of a write from this stamp whose pieces do not fit one message.
    EditTail(Stamp, Edit),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Write {
    pub from: Stamp,
    pub content: Vec<u8>,
    pub floor: Interval,
    pub tail: Edit,
}

impl Call {
    pub fn seal(&self, key: &Key) -> Vec<u8> {
        seal(self, key, Purpose::Request, &[])
    }

    pub fn open(key: &Key, bytes: &[u8]) -> Option<Self> {
        open(bytes, key, Purpose::Request, &[])
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Answer {
    pub outcome: Outcome,
    pub about: About,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Outcome {
    Holds { cell: Cell, floor: Interval },
    Written { was_behind: bool },
    Refused(Refusal),
    Pieces(Vec<(Place, Vec<u8>)>),
}

/// `request` is as it was sent.
pub(crate) fn seal_answer(answer: &impl BorshSerialize, key: &Key, request: &[u8]) -> Vec<u8> {
    seal(answer, key, Purpose::Answer, subject(request))
}

pub(crate) fn open_answer<T: BorshDeserialize>(key: &Key, request: &[u8], bytes: &[u8]) -> Option<T> {
    open(bytes, key, Purpose::Answer, subject(request))
}

/// What an answer is bound to: the request's own MAC, which stands for all of it.
fn subject(request: &[u8]) -> &[u8] {
    &request[request.len().saturating_sub(MAC_BYTES)..]
}

/// What an anchor says of itself in every answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct About {
    /// The name of its store.
    pub store: StoreId,
    /// A random name of its process, which one that started from a copy of its disk does not share.
    pub run: u64,
    /// For how long its process has run. Its memory cannot have been restored from a disk in that time.
    pub up_ms: u64,
    /// Where it runs, if its system can tell.
    pub post: Option<Post>,
    /// What its wall clock showed.
    pub now_ms: UnixMs,
    /// Whether it has set a damaged store aside, which its operator has not yet removed.
    pub was_damaged: bool,
}

impl About {
    /// When the anchor seems to have started. That is too early if the node read its clock before it asked, and too late
    /// if it read it after the answer.
    pub fn start(&self, node_ms: UnixMs) -> Start {
        [node_ms, self.now_ms].map(|now_ms| now_ms.saturating_sub(self.up_ms))
    }
}

/// When an anchor started, by the node's clock and by its own. One that has restarted seems to have started later by both,
/// and one that was resumed with its memory by the node's. Each is compared only with itself, since either may be wrong.
pub type Start = [UnixMs; 2];

fn seal(message: &impl BorshSerialize, key: &Key, purpose: Purpose, subject: &[u8]) -> Vec<u8> {
    let mut bytes = wire::encode(message);
    bytes.extend(key.mac(purpose, subject, &bytes).as_bytes());
    bytes
}

fn open<T: BorshDeserialize>(bytes: &[u8], key: &Key, purpose: Purpose, subject: &[u8]) -> Option<T> {
    let (message, mac) = bytes.split_last_chunk::<MAC_BYTES>()?;
    (key.mac(purpose, subject, message) == *mac).then(|| wire::decode(message).ok())?
}
