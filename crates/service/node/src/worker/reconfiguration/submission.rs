//! Handing in an application, one amendment at a time.

use super::QUEUE_MAX;
use crate::Runtime;
use crate::background::BackgroundWork;
use crate::store::StoreError;
use crate::worker::Services;
use bytes::Bytes;
use gridsum_protocol::amendment::{Amendment, AmendmentError};
use gridsum_protocol::application::Application;
use gridsum_protocol::wire::{self, DecodeError};
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot, watch};

/// A worker's way in for amendments.
pub struct AmendmentSubmitter<E: Runtime> {
    services: Arc<Services<E>>,
    requests: mpsc::Sender<AmendmentRequest>,
    applied: watch::Receiver<Option<Arc<Applied>>>,
    confirmed: watch::Receiver<Option<Arc<Applied>>>,
}

impl<E: Runtime> AmendmentSubmitter<E> {
    pub(in crate::worker) fn new(services: Arc<Services<E>>) -> (Self, SubmitterChannels) {
        let ((requests, receiver), (sender, applied)) = (mpsc::channel(QUEUE_MAX), watch::channel(None));
        let ends =
            SubmitterChannels { requests: receiver, applied: sender, confirmed: watch::Sender::default() };
        (Self { services, requests, applied, confirmed: ends.confirmed.subscribe() }, ends)
    }

    /// The application that waits here, if all its amendments have come. Another change may have taken its place.
    pub fn applied(&self) -> Option<Arc<Applied>> {
        self.applied.borrow().clone()
    }

    /// The last application that an honest operator has had grounds for. No other is worth deriving pads for.
    pub fn confirmed(&self) -> Option<Arc<Applied>> {
        self.confirmed.borrow().clone()
    }

    /// Reads an amendment from anyone, and submits it. One is taken at a time, and parties take turns, so all that
    /// strangers can put before the worker's own amendments is one check.
    pub(crate) async fn hand_in(
        &self,
        party: u64,
        bytes: Bytes,
    ) -> Result<Result<(), SubmitError>, DecodeError> {
        let (services, requests) = (self.services.clone(), self.requests.clone());
        let submitter =
            Self { services, requests, applied: self.applied.clone(), confirmed: self.confirmed.clone() };
        let submit = async move {
            let (application, amendment) = wire::decode_versioned(&bytes)?;
            Ok(submitter.submit(application, amendment).await)
        };
        self.services
            .background
            .run(BackgroundWork::Amendment(party), submit)
            .await
            .unwrap_or(Ok(Err(SubmitError::Full)))
    }

    /// Checks an application and one of its amendments, and puts them on disk to be spread and judged.
    pub async fn submit(&self, application: Application, amendment: Amendment) -> Result<(), SubmitError> {
        let (reply, outcome) = oneshot::channel();
        let request = AmendmentRequest { application, amendment: Arc::new(amendment), reply };
        self.requests.send(request).await.or(Err(SubmitError::Full))?;
        outcome.await.unwrap_or(Err(SubmitError::Full))
    }
}

/// An application with all its amendments.
#[derive(Debug)]
pub struct Applied {
    /// The application.
    pub application: Application,
    /// Its amendments, in order.
    pub run: Vec<Arc<Amendment>>,
}

/// The other ends of a desk's channels.
pub(in crate::worker) struct SubmitterChannels {
    pub(super) requests: mpsc::Receiver<AmendmentRequest>,
    pub(super) applied: watch::Sender<Option<Arc<Applied>>>,
    pub(super) confirmed: watch::Sender<Option<Arc<Applied>>>,
}

/// An amendment that was handed in, and who waits for the answer.
pub(super) struct AmendmentRequest {
    pub application: Application,
    pub amendment: Arc<Amendment>,
    pub reply: oneshot::Sender<Result<(), SubmitError>>,
}

/// Why a worker does not take an amendment.
#[derive(Debug, thiserror::Error)]
pub enum SubmitError {
    /// No honest worker with the same history would.
    #[error(transparent)]
    Refused(#[from] AmendmentError),
    /// Worth trying again.
    #[error("the node is busy; try again")]
    Full,
    /// The disk.
    #[error(transparent)]
    Store(#[from] StoreError),
}
