//! Parcels that wait while the operators are asked about their tickets.

use gridsum_client::Uploader;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::upload::UPLOAD_REPORTS_MAX;
use gridsum_protocol::{Interval, Slice};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The most parcels that may wait, at a kilobyte each. If the operators answer in 100 ms, that is more than a gateway
/// can read in the time.
const PARCELS_MAX: usize = 100_000;
/// How long a parcel waits for others to share its manifest.
const LINGER: Duration = Duration::from_millis(10);

/// A callback that gets the parcel back if it is worth forwarding, or else the reason why it is not.
type OnVetted = Box<dyn FnOnce(Result<Parcel, Notice>) + Send>;

/// The epoch, the interval and the slice.
type BatchKey = (u32, Interval, Slice);

#[derive(Clone)]
pub(crate) struct Vetting {
    batches: Arc<Mutex<HashMap<BatchKey, ManifestBatch>>>,
    room: Arc<Semaphore>,
}

#[derive(Default)]
struct ManifestBatch {
    parcels: Vec<Parcel>,
    waiters: Vec<(OnVetted, OwnedSemaphorePermit)>,
}

impl Vetting {
    pub fn new() -> Self {
        Self { batches: Arc::default(), room: Arc::new(Semaphore::new(PARCELS_MAX)) }
    }

    /// Call it inside the runtime. `then` is called later, unless there is no room.
    pub fn submit(&self, uploader: &Uploader, parcel: Parcel, then: OnVetted) -> Result<(), Notice> {
        let place = self.room.clone().try_acquire_owned().or(Err(Notice::Busy))?;
        let key = (parcel.epoch(), parcel.interval(), uploader.committee().slice_of(parcel.meter()));
        let mut batches = self.batches.lock();
        let batch = batches.entry(key).or_default();
        if batch.parcels.is_empty() {
            let (vetting, uploader) = (self.clone(), uploader.clone());
            tokio::spawn(async move {
                tokio::time::sleep(LINGER).await;
                let batch = vetting.batches.lock().remove(&key);
                if let Some(batch) = batch {
                    batch.vet(uploader, key).await;
                }
            });
        }
        batch.parcels.push(parcel);
        batch.waiters.push((then, place));
        if batch.parcels.len() == UPLOAD_REPORTS_MAX {
            batches.remove(&key).map(|batch| tokio::spawn(batch.vet(uploader.clone(), key)));
        }
        Ok(())
    }
}

impl ManifestBatch {
    async fn vet(self, uploader: Uploader, (_, interval, slice): BatchKey) {
        let (parcels, mut waiters) = (self.parcels, Vec::from_iter(self.waiters.into_iter().map(Some)));
        let settle = |at: usize, result: Result<(), Notice>| {
            if let Some((then, _place)) = waiters[at].take() {
                then(result.map(|()| parcels[at].clone()));
            }
        };
        uploader.vet(interval, slice, &parcels, settle).await;
    }
}
