//! A connection's byte stream, which is read only as far as someone is charged for what it brings.
//!
//! HTTP/2 lets a few bytes open a stream, and its library parses all that it can read before it hands over the first
//! request. It also queues responses that have no body, where no quota sees them. So a connection is read a little at
//! a time, and not at all once it is refused, while the other end takes nothing, or past its first request on probation.

use super::Mark;
use futures::task::AtomicWaker;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio_util::sync::CancellationToken;

/// Room for HTTP/2's greeting, and for one request's headers after a proxy has added to them.
const PROBATION_BYTES: usize = 2048;
/// After reading this much, a connection lets the requests in it be judged and charged.
const TURN_BYTES: usize = 64 << 10;

/// Whether a connection has shown a token.
#[derive(Default)]
pub(super) struct Standing {
    /// Cancelled when it is to have no more requests answered.
    pub refused: CancellationToken,
    /// The newest mark before which all of its bytes have been parsed.
    pub mark: watch::Sender<Option<Mark>>,
    /// Its place among its client's connections.
    place: OnceLock<OwnedSemaphorePermit>,
    reader: AtomicWaker,
}

impl Standing {
    pub fn is_on_probation(&self) -> bool {
        self.place.get().is_none()
    }

    pub fn end_probation(&self, place: OwnedSemaphorePermit) {
        let _ = self.place.set(place);
        self.reader.wake();
    }
}

pub(super) struct LimitedStream<S> {
    stream: S,
    standing: Arc<Standing>,
    /// What may be read of this turn, or on probation in all.
    bytes_left: usize,
    is_write_blocked: bool,
}

impl<S> LimitedStream<S> {
    pub fn new(stream: S, standing: Arc<Standing>) -> Self {
        Self { stream, standing, bytes_left: PROBATION_BYTES, is_write_blocked: false }
    }

    fn note_write<T>(&mut self, outcome: Poll<T>) -> Poll<T> {
        if std::mem::replace(&mut self.is_write_blocked, outcome.is_pending()) && outcome.is_ready() {
            self.standing.reader.wake();
        }
        outcome
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for LimitedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        this.standing.reader.register(context.waker());
        if this.is_write_blocked || this.standing.refused.is_cancelled() {
            return Poll::Pending;
        }
        if this.bytes_left == 0 {
            if !this.standing.is_on_probation() {
                this.bytes_left = TURN_BYTES;
                context.waker().wake_by_ref();
            }
            return Poll::Pending;
        }
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(this.bytes_left)));
        ready!(Pin::new(&mut this.stream).poll_read(context, &mut part))?;
        let length = part.filled().len();
        this.bytes_left -= length;
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for LimitedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.note_write(outcome)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
