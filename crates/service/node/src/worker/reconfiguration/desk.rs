//! Handing an amendment in.

use super::QUEUE_MAX;
use crate::Runtime;
use crate::aside::SideWork;
use crate::store::StoreError;
use crate::worker::Services;
use bytes::Bytes;
use gridsum_protocol::amendment::{Amendment, AmendmentError};
use gridsum_protocol::wire::{self, DecodeError};
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

/// A worker's way in for amendments.
pub struct AmendmentDesk<E: Runtime> {
    services: Arc<Services<E>>,
    requests: mpsc::Sender<AmendmentRequest>,
}

impl<E: Runtime> AmendmentDesk<E> {
    pub(in crate::worker) fn new(services: Arc<Services<E>>) -> (Self, mpsc::Receiver<AmendmentRequest>) {
        let (requests, receiver) = mpsc::channel(QUEUE_MAX);
        (Self { services, requests }, receiver)
    }

    /// Reads an amendment from anyone, and submits it. One is taken at a time, and parties take turns, so all that
    /// strangers can put before the worker's own amendments is one check.
    pub(crate) async fn hand_in(
        &self,
        party: u64,
        bytes: Bytes,
    ) -> Result<Result<(), SubmitError>, DecodeError> {
        let desk = Self { services: self.services.clone(), requests: self.requests.clone() };
        let submit = async move { Ok(desk.submit(wire::decode_versioned(&bytes)?).await) };
        self.services
            .aside
            .run(SideWork::Amendment(party), submit)
            .await
            .unwrap_or(Ok(Err(SubmitError::Full)))
    }

    /// Checks an amendment and puts it on disk, to be spread and voted for.
    pub async fn submit(&self, amendment: Amendment) -> Result<(), SubmitError> {
        let (reply, outcome) = oneshot::channel();
        self.requests.send((Arc::new(amendment), reply)).await.or(Err(SubmitError::Full))?;
        outcome.await.unwrap_or(Err(SubmitError::Full))
    }
}

/// An amendment that was handed in, and who waits for the answer.
pub(in crate::worker) type AmendmentRequest = (Arc<Amendment>, oneshot::Sender<Result<(), SubmitError>>);

/// Why a worker does not take an amendment.
#[derive(Debug, thiserror::Error)]
pub enum SubmitError {
    /// No honest worker with the same history would.
    #[error(transparent)]
    Refused(#[from] AmendmentError),
    /// Worth trying again.
    #[error("too many amendments are waiting; try again once some have been adopted")]
    Full,
    /// The disk.
    #[error(transparent)]
    Store(#[from] StoreError),
}
