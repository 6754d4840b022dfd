//! Carries billing calendars between a worker and its peers. What is done with them is in [`super`].

use super::{Counterparts, Reach};
use crate::membership::{Membership, neighbours};
use crate::peers::{Envelope, Outbox};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gridsum_protocol::billing::{CALENDAR_BYTES_MAX, SignedCalendar};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Hash, Interval, wire};
use tokio::sync::{Mutex, mpsc};

/// How many peers' messages may wait. Each peer sends three or four for a calendar.
const QUEUE_MAX: usize = 128;

/// What peers say to each other about calendars.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum CalendarMessage {
    /// With the strongest backing that the sender has from each operator.
    Calendar(Box<SignedCalendar>),
    /// The sender has started, and asks how far its peers' calendars reach.
    Question(Hash),
    Reach(Reach),
    /// Asks for the earliest published calendar that ends after the start of this interval.
    Want(Interval),
    /// The answer to that.
    Offer(Interval, Option<Box<SignedCalendar>>),
}

impl CalendarMessage {
    pub const BYTES_MAX: usize = CALENDAR_BYTES_MAX + 2 + size_of::<Interval>();
}

pub(crate) struct CalendarLink {
    outbox: Outbox,
    membership: Membership,
    received: Mutex<mpsc::Receiver<(PublicKey, Bytes)>>,
}

impl Envelope {
    /// Whether it asks a peer for a published calendar.
    pub fn asks_for_calendar(&self) -> bool {
        let Self::Calendar(bytes) = self else { return false };
        matches!(wire::decode_versioned(bytes), Ok(CalendarMessage::Want(_)))
    }
}

impl CalendarLink {
    /// Returns the link, and the queue on which the router hands it peers' messages.
    pub(crate) fn new(outbox: Outbox, membership: Membership) -> (Self, mpsc::Sender<(PublicKey, Bytes)>) {
        let (sender, received) = mpsc::channel(QUEUE_MAX);
        (Self { outbox, membership, received: Mutex::new(received) }, sender)
    }

    pub fn broadcast(&self, signed: &SignedCalendar) {
        self.send(self.membership.peer_keys(), &CalendarMessage::Calendar(signed.clone().into()));
    }

    pub fn ask(&self, question: Hash) {
        self.send(self.membership.peer_keys(), &CalendarMessage::Question(question));
    }

    /// Those in the committee that the worker serves in at an interval, or else in the next that it will.
    pub fn counterparts(&self, interval: Interval) -> Option<Counterparts> {
        let (committee, me) = self.membership.current_or_next_committee(interval)?;
        let others = neighbours(&committee, me).filter(|(peer, _)| peer.operator != me.operator);
        Some(Counterparts {
            keys: others.map(|(_, it)| it.link_key).collect(),
            threshold: committee.threshold(),
        })
    }

    pub fn send(&self, to: impl IntoIterator<Item = PublicKey>, message: &CalendarMessage) {
        self.outbox.send(to, &Envelope::Calendar(wire::encode_versioned(message).into()));
    }

    /// Waits for the next message from a peer. It is `None` if it cannot be decoded. Nothing in it has been checked.
    pub async fn receive(&self) -> Option<(PublicKey, CalendarMessage)> {
        let Some((from, bytes)) = self.received.lock().await.recv().await else {
            return std::future::pending().await;
        };
        let decoded = wire::decode_versioned(&bytes).map(|message| (from, message));
        decoded.inspect_err(|_| self.outbox.metrics.note_drop(crate::peers::DropReason::Undecodable)).ok()
    }
}
