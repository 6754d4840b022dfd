//! The open intervals. The `supervisor` opens a round for each, and ends it by the rules of `retirement`. The `scheduler`
//! shares the cores and the links among them.
//!
//! In one round, the `driver` feeds the state machine its events, and starts its `jobs`. The `writer` carries out its actions
//! once the writes before them are synced and in its `cell` at the anchor, for which it waits at the `gate`. It sends its
//! answers to the open `requests`.

pub(crate) mod cell;
mod chunk_cache;
mod driver;
pub(crate) mod force_seal;
pub(crate) mod gate;
mod jobs;
mod requests;
pub(crate) mod retirement;
pub(crate) mod round_limit;
pub(crate) mod scheduler;
pub(crate) mod supervisor;
mod writer;

pub(crate) use cell::Refused;
pub(crate) use driver::{past, spawn};
pub use force_seal::ForceRefusal;

use crate::consensus::EngineCommand;
use crate::ingress::AdmissionQueue;
use gridsum_aggregator::{Event, Progress, Seat};
use gridsum_protocol::Interval;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::{mpsc, watch};

/// How many bytes of equally long messages may wait for a round.
const QUEUED_BYTES: usize = 16 << 20;

/// The open rounds. Only the supervisor can change which they are.
#[derive(Clone)]
pub(crate) struct Rounds(pub watch::Receiver<BTreeMap<Interval, Arc<RoundHandle>>>);

/// The channels and queues by which other parts reach an open round.
#[derive(Clone)]
pub(crate) struct RoundHandle {
    pub seat: Arc<Seat>,
    pub events: mpsc::Sender<Event>,
    pub admission: Arc<AdmissionQueue>,
    pub engine: mpsc::Sender<EngineCommand>,
    /// `None` until its log is replayed.
    pub progress: watch::Receiver<Option<Progress>>,
}

impl RoundHandle {
    /// Waits until so few events are queued that [`QUEUED_BYTES`] would hold them, were each of this size.
    ///
    /// The queue counts only events, and a round that replays its log or waits for its disk takes none. With this rule the
    /// `n`th has at most an `n`th of those bytes, beside one more from each peer.
    pub async fn await_room(&self, bytes: usize) {
        let free = self.events.max_capacity().saturating_sub(QUEUED_BYTES / bytes.max(1));
        if free > self.events.capacity() {
            drop(self.events.reserve_many(free).await);
        }
    }
}

impl Rounds {
    pub fn get(&self, interval: Interval) -> Option<Arc<RoundHandle>> {
        self.0.borrow().get(&interval).cloned()
    }

    pub fn intervals(&self) -> Vec<Interval> {
        self.0.borrow().keys().copied().collect()
    }

    pub fn progress(&self) -> BTreeMap<Interval, Progress> {
        let rounds = self.0.borrow();
        rounds
            .iter()
            .filter_map(|(interval, round)| Some((*interval, round.progress.borrow().clone()?)))
            .collect()
    }
}
