//! Limits how much a connection may read each time that it is polled, which is called a *turn*.
//!
//! The HTTP/2 library parses all that it can read before it hands over one request, and keeps taking requests while
//! the answers cannot be written. Both take memory that no request has yet been charged for.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A connection's first turn is short, since nobody knows yet which side it belongs on.
const FIRST_TURN_BYTES: usize = 1 << 10;
const READER_TURN_BYTES: usize = 1 << 10;
const UPLOADER_TURN_BYTES: usize = 32 << 10;
/// While writes have to wait, one byte may be read for this many written: enough for acknowledgements and pings.
const WRITTEN_PER_READ: usize = 16;

/// A stream that reads no more than its [`ReadBudget`].
pub(crate) struct LimitedStream<S> {
    stream: S,
    budget: Arc<ReadBudget>,
}

/// What a connection may still read, shared by its stream and by the task that polls it.
#[derive(Default)]
pub(crate) struct ReadBudget {
    bytes: AtomicUsize,
    /// Whether writes are waiting for the other end to take what was sent.
    is_backed_up: AtomicBool,
    /// Whether a read was put off, and so nothing will wake the connection for it.
    is_wanted: AtomicBool,
    written: AtomicUsize,
}

impl ReadBudget {
    /// Polls a connection once. `is_reader` is `None` until its first request.
    pub fn turn<T>(
        &self,
        is_reader: Option<bool>,
        context: &mut Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        let turn = match is_reader {
            None => FIRST_TURN_BYTES,
            Some(true) => READER_TURN_BYTES,
            Some(false) => UPLOADER_TURN_BYTES,
        };
        let earned = if self.is_backed_up.load(Relaxed) { self.bytes.load(Relaxed) } else { turn };
        self.bytes.store(earned.min(turn), Relaxed);
        let outcome = poll(context);
        let may_read = !self.is_backed_up.load(Relaxed) || self.bytes.load(Relaxed) > 0;
        if may_read && self.is_wanted.swap(false, Relaxed) {
            context.waker().wake_by_ref();
        }
        outcome
    }

    /// Whether so many bytes have been written since this last returned true.
    pub fn has_written(&self, bytes: usize) -> bool {
        self.written.fetch_update(Relaxed, Relaxed, |written| (written >= bytes).then_some(0)).is_ok()
    }

    fn note_write(&self, outcome: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let Poll::Ready(Ok(bytes)) = outcome {
            self.written.fetch_add(bytes, Relaxed);
        }
        match outcome {
            Poll::Ready(Ok(bytes)) if self.is_backed_up.load(Relaxed) => {
                self.bytes.fetch_add(bytes / WRITTEN_PER_READ, Relaxed);
            }
            Poll::Ready(_) => {}
            Poll::Pending => self.is_backed_up.store(true, Relaxed),
        }
        outcome
    }
}

impl<S> LimitedStream<S> {
    pub fn new(stream: S, budget: Arc<ReadBudget>) -> Self {
        Self { stream, budget }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for LimitedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let allowed = self.budget.bytes.load(Relaxed);
        if allowed == 0 {
            self.budget.is_wanted.store(true, Relaxed);
            return Poll::Pending;
        }
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(allowed.min(buffer.remaining())));
        let outcome = Pin::new(&mut self.stream).poll_read(context, &mut part);
        let bytes = part.filled().len();
        buffer.advance(bytes);
        self.budget.bytes.store(allowed - bytes, Relaxed);
        outcome
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for LimitedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.budget.note_write(outcome)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.budget.note_write(outcome)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// The library flushes only once its own buffers are empty.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let outcome = Pin::new(&mut self.stream).poll_flush(context);
        self.budget.is_backed_up.store(outcome.is_pending(), Relaxed);
        outcome
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
