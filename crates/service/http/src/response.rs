//! A response's body, counted until its bytes have left the process.

use crate::memory::{Claim, Payload};
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

/// A request shows progress by moving this much, in either direction.
pub(crate) const PIECE_BYTES: usize = 16 << 10;

/// Hands a body over in pieces, so that a caller who is taking a long one can be told from one who is not.
pub(crate) struct Counted {
    body: Body,
    rest: Bytes,
    claim: Arc<Claim>,
}

/// Lives for as long as any piece of it is in a buffer of the HTTP library's.
struct Chunk {
    bytes: Bytes,
    _payload: Payload,
}

impl Counted {
    pub fn new(body: Body, claim: Arc<Claim>) -> Self {
        let mut counted = Self { body, rest: Bytes::new(), claim };
        // A body that was built whole takes its memory now, and the library may never ask for it.
        if counted.body.size_hint().exact().is_some() {
            let _ = counted.refill(&mut Context::from_waker(std::task::Waker::noop()));
        }
        counted
    }

    fn refill(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<(), axum::Error>>> {
        Poll::Ready(ready!(Pin::new(&mut self.body).poll_frame(context)).map(|frame| {
            let (bytes, mut payload) =
                (frame?.into_data().unwrap_or_default(), Payload::new(self.claim.clone()));
            payload.grow(bytes.len());
            self.rest = Bytes::from_owner(Chunk { bytes, _payload: payload });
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
            self.claim.progress();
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
