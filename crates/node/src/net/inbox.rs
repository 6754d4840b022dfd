//! The way in from peers. Each has its own queue and its own budget, so a flood costs only its sender.

use super::Envelope;
use crate::Runtime;
use crate::worker::Worker;
use bytes::Bytes;
use gridsum_protocol::keys::PublicKey;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// What one peer may have waiting. Beyond that its messages are dropped, as a full link would drop them.
const QUEUE_BYTES_MAX: usize = 32 << 20;
const QUEUE_MESSAGES_MAX: usize = 4096;
/// A peer may keep a round's thread busy for one part in this many of the time...
const BUDGET_SHARE: u32 = 6;
/// ...averaged over this long.
const BUDGET_WINDOW: Duration = Duration::from_secs(3);

/// Hands what arrives from authenticated peers to a worker.
pub struct Inbox<E: Runtime> {
    context: E,
    worker: Arc<Worker<E>>,
    queues: BTreeMap<PublicKey, Queue>,
}

struct Queue {
    messages: mpsc::Sender<(Bytes, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
}

impl<E: Runtime> Inbox<E> {
    /// Its tasks run under `context`.
    pub fn new(context: E, worker: Arc<Worker<E>>) -> Self {
        Self { context, worker, queues: BTreeMap::new() }
    }

    /// Queues a message, without waiting.
    pub fn deliver(&mut self, from: PublicKey, bytes: Bytes) {
        let queue = self.queues.entry(from).or_insert_with(|| {
            let (messages, receiver) = mpsc::channel(QUEUE_MESSAGES_MAX);
            let worker = self.worker.clone();
            self.context.child("peer").spawn(move |context| drain(context, worker, from, receiver));
            Queue { messages, room: Arc::new(Semaphore::new(QUEUE_BYTES_MAX)) }
        });
        let metrics = self.worker.metrics();
        metrics.peer_received_bytes.inc_by(bytes.len() as u64);
        let room = queue.room.clone().try_acquire_many_owned(bytes.len() as u32);
        if !room.is_ok_and(|room| queue.messages.try_send((bytes, room)).is_ok()) {
            metrics.peer_messages_dropped.inc();
        }
    }
}

async fn drain<E: Runtime>(
    context: E,
    worker: Arc<Worker<E>>,
    from: PublicKey,
    mut queue: mpsc::Receiver<(Bytes, OwnedSemaphorePermit)>,
) {
    let (mut debt, mut last) = (Duration::ZERO, context.current());
    while let Some((bytes, _room)) = queue.recv().await {
        let envelope = Envelope::decode(&bytes);
        let cost_us = bytes.len() as u64 / 1000 + envelope.as_ref().map_or(10, Envelope::cost_us);
        let now = context.current();
        debt = debt.saturating_sub(now.duration_since(std::mem::replace(&mut last, now)).unwrap_or_default());
        debt += Duration::from_micros(cost_us) * BUDGET_SHARE;
        if let Some(excess) = debt.checked_sub(BUDGET_WINDOW) {
            context.sleep(excess).await;
        }
        match envelope {
            Ok(envelope) => worker.receive(from, envelope).await,
            Err(error) => tracing::debug!(%error, "a peer sent a message that cannot be read"),
        }
    }
}
