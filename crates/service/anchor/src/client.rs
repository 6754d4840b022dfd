//! A worker's side of its anchor.

use crate::message::{Answer, Call, Outcome, Request, Verb, Write, open_answer};
use crate::metrics::ClientMetrics;
use crate::shelf::{Content, Item, Order, PIECE_BYTES, Reply};
use crate::{
    About, CONTENT_BYTES_MAX, Cell, Edit, Key, Owner, Place, Refusal, Stamp, TAIL_PIECE_BYTES_MAX, Topic,
    tail,
};
use borsh::BorshDeserialize;
use futures::future::BoxFuture;
use gridsum_protocol::Interval;
use parking_lot::Mutex;
use prometheus::proto::MetricFamily;
use std::io::{self, Read as _, SeekFrom};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Carries a request to the anchor, and its answer back. It need not be trusted.
pub trait Transport: Send + Sync {
    /// Tries once, and gives up after a while. `failures` counts the earlier tries of this request, and unless it is 0,
    /// the transport pauses first.
    fn exchange(&self, request: Vec<u8>, failures: u32) -> BoxFuture<'_, io::Result<Vec<u8>>>;

    /// The same for a request about the shelf, for which no ack or vote waits.
    fn exchange_for_shelf(&self, request: Vec<u8>, failures: u32) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        self.exchange(request, failures)
    }

    /// How much of an item to send in one such request.
    fn piece_bytes(&self) -> usize {
        PIECE_BYTES
    }
}

/// Reads and writes one worker's cells. Each call asks until it has an authentic answer, however long that takes.
#[derive(Clone)]
pub struct Client(Arc<Shared>, MayVouch);

type MayVouch = bool;

struct Shared {
    transport: Arc<dyn Transport>,
    key: Key,
    owner: Owner,
    nonce: AtomicU64,
    trouble: Mutex<Option<String>>,
    metrics: ClientMetrics,
}

/// What a cell held. For a node that was resumed with its memory this may be a replay, and so out of date. It is sure
/// only once a write from its stamp has succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// The cell.
    pub cell: Cell,
    /// The worker's floor.
    pub floor: Interval,
    /// The anchor.
    pub about: About,
}

/// A write that is on the anchor's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written {
    /// What the next write must name.
    pub stamp: Stamp,
    /// Whether the anchor had lost earlier writes.
    pub was_behind: bool,
    /// The anchor.
    pub about: About,
}

impl Client {
    /// Its nonces count up from `nonce`, which should be random.
    pub fn new(transport: Arc<dyn Transport>, key: Key, owner: Owner, nonce: u64) -> Self {
        let (nonce, trouble, metrics) = (nonce.into(), Mutex::default(), ClientMetrics::new());
        Self(Arc::new(Shared { transport, key, owner, nonce, trouble, metrics }), true)
    }

    /// The same, for an anchor that restarts whenever its node does. That can stand in for no peer, so its node must not
    /// permit it to, or every restart would be in doubt.
    pub fn never_vouching(self) -> Self {
        Self(self.0, false)
    }

    /// Whether the anchor may be permitted to stand in for a peer.
    pub fn may_vouch(&self) -> bool {
        self.1
    }

    /// Reads a cell.
    pub async fn read(&self, topic: Topic) -> Read {
        self.ask(topic, Verb::Read, |Answer { outcome, about }| match outcome {
            Outcome::Holds { cell, floor } => Some(Read { cell, floor, about }),
            _ => None,
        })
        .await
    }

    /// Gives a cell its next version, if it is still as `from` says, or if the anchor has lost it altogether.
    ///
    /// The same write raises the worker's floor to `floor`, at most to the cell's own interval, and removes the cells below.
    /// If the future is dropped, the write may still happen.
    pub async fn write(
        &self,
        topic: Topic,
        from: Stamp,
        content: Vec<u8>,
        floor: Interval,
    ) -> Result<Written, Refusal> {
        self.write_with_tail(topic, from, content, floor, Edit::default()).await
    }

    /// The same, with a change to the cell's tail. The cell changes no sooner than the tail, and neither unless it is as `from` says.
    pub async fn write_with_tail(
        &self,
        topic: Topic,
        from: Stamp,
        content: Vec<u8>,
        floor: Interval,
        mut tail: Edit,
    ) -> Result<Written, Refusal> {
        let metrics = &self.0.metrics;
        let cell = Cell { version: from.version.saturating_add(1), content };
        let (stamp, timer) = (cell.stamp(), metrics.seconds.start_timer());
        let is_tail_long = tail.pieces.iter().any(|(_, piece)| piece.len() > TAIL_PIECE_BYTES_MAX);
        let written = if cell.content.len() > CONTENT_BYTES_MAX || is_tail_long {
            Err(Refusal::TooLarge)
        } else {
            while let Some(first) = tail.split_off_excess() {
                self.ask(topic, Verb::EditTail(from, first), Some).await;
            }
            let write = Write { from, content: cell.content, floor, tail };
            self.ask(topic, Verb::Write(write), |Answer { outcome, about }| match outcome {
                Outcome::Written { was_behind } => Some(Ok(Written { stamp, was_behind, about })),
                Outcome::Refused(refusal) => Some(Err(refusal)),
                Outcome::Holds { .. } | Outcome::Pieces(_) => None,
            })
            .await
        };
        timer.observe_duration();
        match written {
            Ok(Written { was_behind: true, .. }) => self.note_behind(),
            Ok(_) => {}
            Err(Refusal::Changed) if self.read(topic).await.cell.version < from.version => self.note_behind(),
            Err(_) => self.note_ahead(),
        }
        written
    }

    /// A cell's tail, in order. An anchor that sends more than any can hold is read no further.
    pub async fn tail(&self, topic: Topic) -> Vec<(Place, Vec<u8>)> {
        let (mut pieces, mut bytes) = (Vec::<(Place, Vec<u8>)>::new(), 0);
        while bytes < tail::BYTES_MAX {
            let verb = Verb::ReadTail { after: pieces.last().map(|(place, _)| *place) };
            let take = |it: Answer| if let Outcome::Pieces(more) = it.outcome { Some(more) } else { None };
            let more = self.ask(topic, verb, take).await;
            if more.is_empty() {
                break;
            }
            bytes += more.iter().map(|(_, piece)| tail::weight(piece)).sum::<usize>();
            pieces.extend(more);
        }
        pieces
    }

    /// What the worker has on the shelf.
    pub async fn shelved(&self) -> Vec<Item> {
        if let Reply::Index(items) = self.order(Order::Index).await { items } else { Vec::new() }
    }

    /// Puts an item on the shelf. Returns `false` if there is no room for it, or the anchor cannot write it.
    pub async fn shelve(&self, item: Item, bytes: &[u8]) -> bool {
        self.shelve_from(item, io::Cursor::new(bytes)).await.unwrap_or(false)
    }

    /// The same for all of a file, of which only a piece is in memory at a time.
    pub async fn shelve_from(&self, item: Item, mut file: impl io::Read + io::Seek) -> io::Result<bool> {
        let (content, mut offset) = (Content::of(blake3::Hasher::new().update_reader(&mut file)?), 0);
        while offset < content.length {
            let piece_bytes = self.0.transport.piece_bytes();
            let mut bytes = Vec::with_capacity(piece_bytes.min(content.length as usize));
            file.seek(SeekFrom::Start(offset))?;
            if file.by_ref().take(piece_bytes as u64).read_to_end(&mut bytes)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let Reply::Filled(filled) = self.order(Order::Put { item, content, offset, bytes }).await else {
                return Ok(false);
            };
            offset = filled;
        }
        Ok(true)
    }

    /// An item from the shelf. One that is damaged is removed instead.
    pub async fn fetch(&self, item: Item) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.fetch_into(item, &mut bytes).await.ok()?.then_some(bytes)
    }

    /// The same, piece by piece. What has been written is of no use unless this returns `true`.
    pub async fn fetch_into(&self, item: Item, file: &mut impl io::Write) -> io::Result<bool> {
        let (mut hashed, mut first) = (blake3::Hasher::new(), None);
        loop {
            let order = Order::Get { item, offset: hashed.count() };
            let Reply::Piece(content, piece) = self.order(order).await else { return Ok(false) };
            if *first.get_or_insert(content) != content || piece.is_empty() {
                return Ok(false);
            }
            file.write_all(&piece)?;
            if hashed.update(&piece).count() >= content.length {
                if Content::of(&hashed) == content {
                    return Ok(true);
                }
                tracing::warn!(?item, "a copy at the anchor is damaged; check its disk");
                self.0.metrics.fills.inc();
                self.order(Order::Discard { item, content }).await;
                return Ok(false);
            }
        }
    }

    /// Raises the alert for an anchor that is blank or behind. A write does so by itself.
    pub fn note_behind(&self) {
        self.0.metrics.fills.inc();
        tracing::warn!("the anchor has lost what this node wrote, and is filled again; check its disk");
    }

    /// Raises the alert for an anchor that knows of something which this node does not. A write does so by itself.
    pub fn note_ahead(&self) {
        self.0.metrics.refusals.inc();
    }

    /// Why the last try failed, unless an answer has come since.
    pub fn trouble(&self) -> Option<String> {
        self.0.trouble.lock().clone()
    }

    /// What it has counted, for Prometheus.
    pub fn metrics(&self) -> Vec<MetricFamily> {
        self.0.metrics.registry.gather()
    }

    async fn ask<T>(&self, topic: Topic, verb: Verb, take: impl Fn(Answer) -> Option<T>) -> T {
        self.call(|nonce, owner| Call::Cell(Request { nonce, owner, topic, verb }), take).await
    }

    async fn order(&self, order: Order) -> Reply {
        self.call(|nonce, owner| Call::Shelf { nonce, owner, order }, Some).await
    }

    async fn call<A: BorshDeserialize, T>(
        &self,
        call: impl FnOnce(u64, Owner) -> Call,
        take: impl Fn(A) -> Option<T>,
    ) -> T {
        let Shared { transport, key, owner, nonce, trouble, metrics } = &*self.0;
        let call = call(nonce.fetch_add(1, Ordering::Relaxed), *owner);
        let (is_for_shelf, request, mut failures) = (matches!(call, Call::Shelf { .. }), call.seal(key), 0);
        drop(call);
        loop {
            let answer = match is_for_shelf {
                true => transport.exchange_for_shelf(request.clone(), failures).await,
                false => transport.exchange(request.clone(), failures).await,
            };
            let why = match answer.map(|bytes| open_answer(key, &request, &bytes).and_then(&take)) {
                Ok(Some(taken)) => {
                    *trouble.lock() = None;
                    return taken;
                }
                Ok(None) => "its answer is not authentic".into(),
                Err(error) => error.to_string(),
            };
            metrics.errors.inc();
            *trouble.lock() = Some(why);
            failures = failures.saturating_add(1);
        }
    }
}
