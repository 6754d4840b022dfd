//! Carries billing calendars between a worker and its peers. What is done with them is in [`crate::calendars`].

use super::Membership;
use crate::net::{Envelope, Outbox};
use bytes::Bytes;
use gridsum_protocol::billing::SignedCalendar;
use gridsum_protocol::wire;
use tokio::sync::{Mutex, mpsc};

/// How many peers' messages may wait. Each peer sends two or three for a calendar.
const QUEUE_MAX: usize = 128;

pub(crate) struct CalendarLink {
    outbox: Outbox,
    membership: Membership,
    received: Mutex<mpsc::Receiver<Bytes>>,
}

impl CalendarLink {
    /// Returns the link, and the queue on which the router hands it peers' messages.
    pub(super) fn new(outbox: Outbox, membership: Membership) -> (Self, mpsc::Sender<Bytes>) {
        let (sender, received) = mpsc::channel(QUEUE_MAX);
        (Self { outbox, membership, received: Mutex::new(received) }, sender)
    }

    pub fn broadcast(&self, signed: &SignedCalendar) {
        let bytes = wire::encode_versioned(signed).into();
        self.outbox.send(self.membership.peer_keys(), &Envelope::Calendar(bytes));
    }

    /// Waits for the next calendar from a peer. It is `None` if the message cannot be decoded. Nothing in it has been
    /// checked.
    pub async fn receive(&self) -> Option<SignedCalendar> {
        let Some(bytes) = self.received.lock().await.recv().await else {
            return std::future::pending().await;
        };
        let decoded = wire::decode_versioned(&bytes);
        decoded.inspect_err(|_| self.outbox.metrics.note_drop(crate::net::DropReason::Undecodable)).ok()
    }
}
