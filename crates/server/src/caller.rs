//! Whoever sent a request, and what they may still use.

use crate::{Counts, Limits, Refusal};
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::StreamExt;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

/// About what an open request costs before it has any body.
const REQUEST_BYTES: usize = 2048;
/// One caller's unfinished uploads may fill one part in this many of a pool.
const POOL_SHARES: usize = 4;
/// Uploads that have arrived may fill one part in this many, before reading pauses.
const QUEUE_SHARES: usize = 12;
/// One part in this many is kept free of stalled uploads, so that a newcomer need not wait for them to go.
const SPARE_SHARES: usize = 16;
/// A caller whose unfinished uploads fill no more than one part in this many never has one displaced.
const MODEST_SHARES: usize = 256;

/// Whoever sent a request. The server adds it to the request's extensions.
#[derive(Clone)]
pub struct Caller {
    pub(crate) id: u64,
    pub(crate) party: u64,
    pub(crate) account: Arc<Account>,
}

/// A body that has arrived. It counts against the memory for uploads until it is dropped.
pub struct Received<'a> {
    /// The body, in a buffer of its own size.
    pub bytes: Bytes,
    _claim: Claim<'a>,
    _place: Option<SemaphorePermit<'a>>,
}

impl Caller {
    /// The same for all requests with one token, or else for all requests on one connection.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// The same for all requests with one token, or else for all requests from one address.
    pub fn party(&self) -> u64 {
        self.party
    }

    /// Reads a body of at most `bytes_max`.
    pub async fn receive(&self, body: Body, bytes_max: usize) -> Result<Received<'_>, Refusal> {
        let pool = &self.account.pool;
        let received = tokio::time::timeout(pool.patience, self.account.read(body, bytes_max)).await;
        received.unwrap_or(Err(Refusal::TooSlow)).map_err(|refusal| pool.counts.note(refusal))
    }

    /// Takes reports out of the quota. The server has already taken one for the request.
    pub fn charge(&self, reports: usize) -> Result<(), Refusal> {
        let Some((quota, reports)) = self.account.quota.as_ref().zip(NonZeroU32::new(reports as u32)) else {
            return Ok(());
        };
        match quota.check_n(reports) {
            Ok(Ok(())) => Ok(()),
            _ => Err(self.account.pool.counts.note(Refusal::Quota)),
        }
    }
}

/// What one token, or one address, has used.
pub(crate) struct Account {
    pool: Arc<Pool>,
    quota: Option<DefaultDirectRateLimiter>,
    unfinished: Room,
}

impl Account {
    /// All of a quota can be spent at once, as meters report together, and it comes back over one interval.
    pub fn new(pool: Arc<Pool>, reports: Option<NonZeroU32>, interval: Duration) -> Arc<Self> {
        let quota = reports.and_then(|reports| {
            let period = (interval / reports.get()).max(Duration::from_nanos(1));
            Some(RateLimiter::direct(Quota::with_period(period)?.allow_burst(reports)))
        });
        Arc::new(Self { quota, unfinished: Room::new(pool.room.size / POOL_SHARES), pool })
    }

    /// Takes room only for bytes that have arrived, so that a sender cannot reserve it with promises.
    async fn read(&self, body: Body, bytes_max: usize) -> Result<Received<'_>, Refusal> {
        if body.size_hint().lower() > bytes_max as u64 {
            return Err(Refusal::TooLong);
        }
        let (mut own, mut shared) =
            (self.unfinished.claim(REQUEST_BYTES)?, self.pool.room.claim(REQUEST_BYTES)?);
        // Keeping the pieces instead would keep the connection's read buffers alive, uncounted.
        let mut bytes = Vec::new();
        let mut body = body.into_data_stream();
        loop {
            self.pool.make_room();
            let piece = tokio::select! {
                biased;
                piece = body.next() => piece,
                () = self.pool.displacement(), if self.is_hoarding() => {
                    drop(shared);
                    self.pool.make_room();
                    return Err(Refusal::Displaced);
                }
            };
            let Some(piece) = piece else { break };
            self.pool.wait_for_queue().await;
            let piece = piece.map_err(|_| Refusal::CutOff)?;
            if bytes.len() + piece.len() > bytes_max {
                return Err(Refusal::TooLong);
            }
            own.grow(piece.len())?;
            shared.grow(piece.len())?;
            bytes.extend_from_slice(&piece);
        }
        drop(own);
        let place = self.pool.queue.acquire_many(bytes.len().min(self.pool.queue_bytes) as u32).await.ok();
        Ok(Received { bytes: bytes.into_boxed_slice().into(), _claim: shared, _place: place })
    }

    fn is_hoarding(&self) -> bool {
        self.unfinished.used.load(Relaxed) > self.pool.room.size / MODEST_SHARES
    }
}

/// The memory that a class of callers shares.
pub(crate) struct Pool {
    room: Room,
    /// Places for uploads that have arrived and wait to be taken, by the byte.
    queue: Semaphore,
    queue_bytes: usize,
    /// Hoarders' uploads wait on this between pieces, so the first in line has been silent the longest.
    shortage: Notify,
    patience: Duration,
    counts: Arc<Counts>,
}

impl Pool {
    pub fn new(limits: &Limits, counts: Arc<Counts>) -> Arc<Self> {
        let room = Room::new((limits.upload_memory_mib.get() as usize).saturating_mul(1 << 20));
        let (queue_bytes, patience) =
            (room.size / QUEUE_SHARES, Duration::from_secs(limits.upload_s.get().into()));
        Arc::new(Self {
            room,
            queue: Semaphore::new(queue_bytes),
            queue_bytes,
            shortage: Notify::new(),
            patience,
            counts,
        })
    }

    /// Displaces one upload if the pool is nearly full. That one calls this again as it goes.
    fn make_room(&self) {
        if self.is_nearly_full() {
            self.shortage.notify_one();
        }
    }

    /// Completes when the upload that awaits it must give up its memory.
    async fn displacement(&self) {
        loop {
            self.shortage.notified().await;
            if self.is_nearly_full() {
                return;
            }
        }
    }

    fn is_nearly_full(&self) -> bool {
        self.room.used.load(Relaxed) > self.room.size - self.room.size / SPARE_SHARES
    }

    /// While the queue is full nothing more is read, so senders slow down and none has to be refused.
    /// Only whole uploads are in it, and they leave by themselves, so nobody can keep it full by stalling.
    async fn wait_for_queue(&self) {
        if self.queue.available_permits() == 0 {
            drop(self.queue.acquire().await);
        }
    }
}

/// A count of bytes with a ceiling. Nobody waits for it, so unlike a semaphore it needs no lock.
struct Room {
    size: usize,
    used: AtomicUsize,
}

impl Room {
    fn new(size: usize) -> Self {
        Self { size, used: AtomicUsize::new(0) }
    }

    fn claim(&self, bytes: usize) -> Result<Claim<'_>, Refusal> {
        let mut claim = Claim { room: self, bytes: 0 };
        claim.grow(bytes).map(|()| claim)
    }
}

struct Claim<'a> {
    room: &'a Room,
    bytes: usize,
}

impl Claim<'_> {
    /// After a failure the claim is too large, and must be dropped.
    fn grow(&mut self, bytes: usize) -> Result<(), Refusal> {
        self.bytes += bytes;
        let used = self.room.used.fetch_add(bytes, Relaxed) + bytes;
        if used <= self.room.size { Ok(()) } else { Err(Refusal::NoRoom) }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.room.used.fetch_sub(self.bytes, Relaxed);
    }
}
