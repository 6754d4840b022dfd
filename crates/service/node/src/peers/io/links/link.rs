//! The link with one peer: a task that connects, writes what is queued, and hands over what it reads.
//!
//! While a link is down both ends dial, so it forms if either can reach the other. While it is up, calls are turned away.
//! Two calls can still cross. Both ends then keep the one that the lower key made.

use super::connection::{Connection, Connector, Ended, Reader, Writer};
use super::queue::SendQueue;
use super::{Deliver, LinkRuntime};
use crate::worker::bucket::Bucket;
use bytes::Bytes;
use gridsum_protocol::keys::PublicKey;
use parking_lot::Mutex;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Notify, mpsc, watch};

/// The least time from one dial to the next.
const DIAL_SPACING: Duration = Duration::from_millis(500);
/// How often the peer is pinged. Either end gives up a connection that has been silent for ten times as long.
const PING_PERIOD: Duration = Duration::from_secs(1);
/// A peer is read no faster than either rate, after a burst of one second's worth. What it sends beyond that waits on its own
/// side, and costs this worker nothing. A million readings a second through five relays take about half of this.
const READ_BYTES_PER_S: u32 = 250_000_000;
pub(super) const READ_RECORDS_PER_S: u32 = 20_000;
/// A peer that sends junk faster than this, after a burst of [`JUNK_BURST`]'s worth, is cut off until its average is back
/// there. It has shown that it is faulty, so nothing depends on it. A stray damaged message stays within the burst.
const JUNK_BYTES_PER_S: u32 = 1 << 20;
const JUNK_BURST: Duration = Duration::from_secs(3);
const SECOND: Duration = Duration::from_secs(1);

/// The side of a link that other threads see.
#[derive(Default)]
pub(super) struct Outlet {
    state: Mutex<State>,
    has_messages: Notify,
    /// Junk that the link's task has yet to charge.
    junk_bytes: AtomicU64,
}

#[derive(Default)]
enum State {
    #[default]
    Down,
    /// Closed or reset, by the peer or by something on the way.
    Closed,
    /// The same, and a dial has failed since.
    HungUp,
    /// Cut off for junk, and its calls are turned away.
    Banned,
    Up(SendQueue),
}

/// These outlast a connection, so a peer gains nothing by hanging up.
struct Limits {
    dials: Bucket,
    reads: Bucket,
    junk: Bucket,
}

impl Outlet {
    /// Queues a message, unless the link is down or its queue is full.
    pub fn send(&self, message: &Bytes, urgent: bool) {
        match &mut *self.state.lock() {
            State::Up(queue) => queue.push(message.clone(), urgent),
            _ => return,
        }
        self.has_messages.notify_one();
    }

    pub fn note_junk(&self, bytes: usize) {
        self.junk_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn takes_calls(&self) -> bool {
        matches!(*self.state.lock(), State::Down | State::Closed | State::HungUp)
    }

    pub fn has_hung_up(&self) -> bool {
        matches!(*self.state.lock(), State::HungUp | State::Banned)
    }
}

pub(super) struct Link {
    pub peer: PublicKey,
    pub has_lower_key: bool,
    pub address: watch::Receiver<String>,
    pub connector: Connector,
    pub outlet: Arc<Outlet>,
    pub deliver: Arc<Deliver>,
}

impl Link {
    /// Keeps the link up. `calls` brings the connections that the peer has made.
    pub async fn run<E: LinkRuntime>(self, context: E, mut calls: mpsc::Receiver<Connection<E>>) {
        let mut limits = Limits {
            dials: Bucket::new(DIAL_SPACING),
            reads: Bucket::new(SECOND),
            junk: Bucket::new(JUNK_BURST),
        };
        let peer = hex::encode(self.peer.0);
        loop {
            // Each `select` has a fixed order, so that a simulated run replays exactly.
            let mut connection = tokio::select! {
                biased;
                connection = self.dial(&context, &mut limits.dials) => connection,
                Some(connection) = calls.recv() => connection,
            };
            *self.outlet.state.lock() = State::Up(SendQueue::default());
            tracing::debug!(peer, "a link is up");
            let ended = loop {
                let Connection { writer, reader } = connection;
                connection = tokio::select! {
                    biased;
                    connection = self.preferred_call(&mut calls) => connection,
                    Err(ended) = self.write(&context, writer) => break ended,
                    Err(ended) = self.read(&context, reader, &mut limits) => break ended,
                };
            };
            tracing::debug!(peer, ?ended, "a link is down");
            if let Ended::Banned(time) = ended {
                *self.outlet.state.lock() = State::Banned;
                context.sleep(time).await;
            }
            *self.outlet.state.lock() = match ended {
                Ended::Failed => State::Down,
                Ended::HungUp => State::Closed,
                Ended::Banned(_) => State::HungUp,
            };
        }
    }

    async fn dial<E: LinkRuntime>(&self, context: &E, dials: &mut Bucket) -> Connection<E> {
        loop {
            if let Some(wait) = dials.clone().charge(context.current(), DIAL_SPACING) {
                context.sleep(wait).await;
            }
            // A dial is charged only now, since the peer's own call may have ended that wait.
            dials.charge(context.current(), DIAL_SPACING);
            let address = self.address.borrow().clone();
            if let Some(connection) = self.connector.dial(context, &self.peer, &address).await {
                return connection;
            }
            if let state @ State::Closed = &mut *self.outlet.state.lock() {
                *state = State::HungUp;
            }
        }
    }

    /// Waits for a call that has crossed this worker's own, and is to replace it. Any other is hung up on.
    async fn preferred_call<E: LinkRuntime>(
        &self,
        calls: &mut mpsc::Receiver<Connection<E>>,
    ) -> Connection<E> {
        while let Some(connection) = calls.recv().await {
            if !self.has_lower_key {
                return connection;
            }
        }
        std::future::pending().await
    }

    async fn write<E: LinkRuntime>(&self, context: &E, mut writer: Writer<E>) -> Result<Infallible, Ended> {
        let (mut batch, mut next_ping) = (Vec::new(), pin!(context.sleep(PING_PERIOD)));
        loop {
            if let State::Up(queue) = &mut *self.outlet.state.lock() {
                queue.take(&mut batch);
            }
            if !batch.is_empty() {
                writer.send(batch.drain(..)).await?;
                continue;
            }
            tokio::select! {
                biased;
                () = self.outlet.has_messages.notified() => {}
                () = &mut next_ping => {
                    writer.ping().await?;
                    next_ping.set(context.sleep(PING_PERIOD));
                }
            }
        }
    }

    async fn read<E: LinkRuntime>(
        &self,
        context: &E,
        mut reader: Reader<E>,
        limits: &mut Limits,
    ) -> Result<Infallible, Ended> {
        loop {
            let mut cost = SECOND / READ_RECORDS_PER_S;
            if let Some(message) = reader.receive().await? {
                cost += SECOND * message.len() as u32 / READ_BYTES_PER_S;
                (self.deliver)(self.peer, message);
            }
            let (now, junk_bytes) = (context.current(), self.outlet.junk_bytes.swap(0, Relaxed));
            if let Some(time) = limits.junk.charge(now, Duration::from_secs(junk_bytes) / JUNK_BYTES_PER_S) {
                return Err(Ended::Banned(time));
            }
            if let Some(wait) = limits.reads.charge(now, cost) {
                context.sleep(wait).await;
            }
        }
    }
}
