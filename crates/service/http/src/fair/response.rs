//! A response's body, counted until its bytes have left the process.

use super::memory::{Claim, Payload};
use crate::http2::Slot;
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

/// A request shows progress by moving this much, in either direction.
pub(crate) const PIECE_BYTES: usize = 16 << 10;

/// What the HTTP library keeps with each chunk, which matters when they are tiny.
const CHUNK_BYTES: usize = 256;

/// Opens the claim that a response's unsent bytes count against. It is called again whenever all have left.
pub(crate) type OpenClaim = Box<dyn Fn() -> Arc<Claim> + Send>;

/// Hands a body over in pieces, so that a caller who is taking a long one can be told from one who is not.
pub(crate) struct Counted {
    body: Body,
    rest: Bytes,
    request: Arc<Claim>,
    slot: Slot,
    unsent: Weak<Claim>,
    open: OpenClaim,
}

/// Lives for as long as any piece of it is in a buffer of the HTTP library's.
struct Chunk {
    bytes: Bytes,
    _payload: Payload,
    _request: (Arc<Claim>, Slot),
}

impl Counted {
    pub fn new(body: Body, request: Arc<Claim>, slot: Slot, open: OpenClaim) -> Self {
        let mut counted = Self { body, rest: Bytes::new(), request, slot, unsent: Weak::new(), open };
        // A body that was built whole takes its memory now, and the library may never ask for it.
        if counted.body.size_hint().exact().is_some() {
            let _ = counted.refill(&mut Context::from_waker(std::task::Waker::noop()));
        }
        counted
    }

    fn refill(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<(), axum::Error>>> {
        Poll::Ready(ready!(Pin::new(&mut self.body).poll_frame(context)).map(|frame| {
            let bytes = frame?.into_data().unwrap_or_default();
            let unsent = self.unsent.upgrade().unwrap_or_else(&self.open);
            self.unsent = Arc::downgrade(&unsent);
            let mut payload = Payload::new(unsent);
            payload.grow(CHUNK_BYTES + bytes.len());
            self.rest = Bytes::from_owner(Chunk {
                bytes,
                _payload: payload,
                _request: (self.request.clone(), self.slot.clone()),
            });
            Ok(())
        }))
    }
}

impl HttpBody for Counted {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if self.rest.is_empty() && ready!(self.refill(context)).transpose()?.is_none() {
            return Poll::Ready(None);
        }
        let piece = if self.rest.len() > PIECE_BYTES {
            self.unsent.upgrade().inspect(|unsent| unsent.progress());
            self.rest.split_to(PIECE_BYTES)
        } else {
            std::mem::take(&mut self.rest)
        };
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map_or_else(SizeHint::new, |bytes| SizeHint::with_exact(bytes + self.rest.len() as u64))
    }
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
