//! How the utility submits an application to a worker, one amendment at a time.

use super::QUEUE_MAX;
use crate::Runtime;
use crate::storage::StoreError;
use crate::worker::background::BackgroundWork;
use crate::worker::services::Services;
use bytes::Bytes;
use gridsum_protocol::Hash;
use gridsum_protocol::amendment::{Amendment, AmendmentError, Place};
use gridsum_protocol::application::Application;
use gridsum_protocol::history::History;
use gridsum_protocol::wire::{self, DecodeError};
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot, watch};

/// Submits amendments to the worker's reconfiguration task, and shows which application waits there.
pub struct AmendmentSubmitter<E: Runtime> {
    services: Arc<Services<E>>,
    requests: mpsc::Sender<AmendmentRequest>,
    applied: watch::Receiver<Option<Arc<Applied>>>,
    confirmed: watch::Receiver<Option<Arc<Applied>>>,
}

impl<E: Runtime> AmendmentSubmitter<E> {
    pub(crate) fn new(services: Arc<Services<E>>) -> (Self, SubmitterChannels) {
        let ((requests, receiver), (sender, applied)) = (mpsc::channel(QUEUE_MAX), watch::channel(None));
        let ends =
            SubmitterChannels { requests: receiver, applied: sender, confirmed: watch::Sender::default() };
        (Self { services, requests, applied, confirmed: ends.confirmed.subscribe() }, ends)
    }

    /// The application that waits here, if all its amendments have come. It may be out of date, if other rows have
    /// been adopted in its place.
    pub fn applied(&self) -> Option<Arc<Applied>> {
        self.applied.borrow().clone()
    }

    /// The last application that at least one honest operator has confirmed. Pads are derived for no other.
    pub fn confirmed(&self) -> Option<Arc<Applied>> {
        self.confirmed.borrow().clone()
    }

    /// Decodes an amendment from anyone, and submits it. `party` identifies the sender.
    ///
    /// One amendment is handled at a time, and senders take turns. So strangers can delay the reconfiguration task's
    /// own work by one check at most.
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

    /// Checks an application and one of its amendments, and writes them to disk. They are then sent to peers, and
    /// checked against the operator's register.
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
    /// The end of the history when this was made.
    pub(super) head: Place,
    /// The run as it would be adopted there, if it still could be.
    pub(super) next: Option<Vec<Arc<Amendment>>>,
}

impl Applied {
    /// The run as it would be adopted after this history, if it still can be.
    pub fn run_after(&self, history: &History) -> Option<&Vec<Arc<Amendment>>> {
        self.next.as_ref().filter(|_| self.head == history.next_place())
    }

    /// What a motion for that run names.
    pub(super) fn last(&self) -> Option<Hash> {
        Some(self.next.as_ref()?.last()?.digest())
    }
}

/// The reconfiguration task's ends of an [`AmendmentSubmitter`]'s channels.
pub(crate) struct SubmitterChannels {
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
    /// The amendment or its application is invalid. Every honest worker with the same history would refuse it.
    #[error(transparent)]
    Refused(#[from] AmendmentError),
    /// The worker is too busy. It is worth trying again.
    #[error("the node is busy; try again")]
    Full,
    /// It could not be written to the disk.
    #[error(transparent)]
    Store(#[from] StoreError),
}
