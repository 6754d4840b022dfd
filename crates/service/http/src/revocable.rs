//! A body that lasts only as long as its caller's token.

use crate::Refusal;
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use std::pin::Pin;
use std::task::{Context, Poll};

/// Breaks a body off once `is_revoked` says so. It ends in an error, so that no part passes for the whole.
pub(crate) fn revocable(
    body: Body,
    is_revoked: impl FnMut(&mut Context) -> bool + Send + Unpin + 'static,
) -> Body {
    Body::new(Revocable { body, is_revoked })
}

struct Revocable<F> {
    body: Body,
    is_revoked: F,
}

impl<F: FnMut(&mut Context) -> bool + Unpin> HttpBody for Revocable<F> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if (self.is_revoked)(context) {
            return Poll::Ready(Some(Err(axum::Error::new(Refusal::BadToken))));
        }
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
