//! A connection's bytes, which reach the library only after their frames have been looked at.

use super::Account;
use super::frames::Frames;
use crate::{Counts, Refusal};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Fails at the first needless frame, and stops at the last of a turn. HTTP/1.1 passes untouched.
pub(crate) struct CheckedStream<S> {
    stream: S,
    frames: Frames,
    account: Arc<Account>,
    counts: Arc<Counts>,
}

impl<S> CheckedStream<S> {
    pub fn new(stream: S, account: Arc<Account>, counts: Arc<Counts>) -> Self {
        Self { stream, frames: Frames::default(), account, counts }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CheckedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, frames, account, counts } = &mut *self;
        let frames_left = account.frames_left.load(Relaxed);
        if frames_left == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut part =
            ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(frames.bytes_wanted())));
        ready!(Pin::new(stream).poll_read(context, &mut part))?;
        let begun = frames.scan(part.filled()).map_err(|needless| {
            counts.note(Refusal::Frames);
            io::Error::new(io::ErrorKind::InvalidData, needless)
        })?;
        account.frames_left.store(frames_left.saturating_sub(begun), Relaxed);
        account.buffer_bytes_max.fetch_max(frames.buffer_bytes(), Relaxed);
        let length = part.filled().len();
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CheckedStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.inner().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.inner().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.inner().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.inner().poll_shutdown(context)
    }
}

impl<S: Unpin> CheckedStream<S> {
    fn inner(self: Pin<&mut Self>) -> Pin<&mut S> {
        Pin::new(&mut self.get_mut().stream)
    }
}
