//! Why a request is turned away before anyone looks at its reports.

use crate::Problem;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};

/// Each reads as advice to the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("this needs a token from the operator, sent as `Authorization: Bearer <token>`")]
    NoToken,
    #[error("the token is not one of this operator's; each operator gives out its own")]
    BadToken,
    #[error("this token may read, but not upload")]
    ReadOnly,
    #[error("the upload is too long; split it")]
    TooLong,
    #[error("the upload took too long to arrive; send smaller ones")]
    TooSlow,
    #[error("the upload was cut off")]
    CutOff,
    #[error("your other requests hold all the memory that you may use; let them finish")]
    NoRoom,
    #[error("memory ran short while a request on this connection stalled")]
    Displaced,
    #[error("too many connections from this address, or with this token")]
    Connections,
    #[error("connections ran short, and this one was the oldest, or its address had the most")]
    Evicted,
    #[error("the TLS handshake failed")]
    Handshake,
    #[error(
        "HTTP/2 is served without trailers, with a request's headers in one frame, and with few changes of settings"
    )]
    Frames,
}

impl Refusal {
    /// Every kind with its name in metrics, in the order of the variants.
    pub const ALL: [(Self, &str); 12] = [
        (Self::NoToken, "no_token"),
        (Self::BadToken, "bad_token"),
        (Self::ReadOnly, "read_only"),
        (Self::TooLong, "too_long"),
        (Self::TooSlow, "too_slow"),
        (Self::CutOff, "cut_off"),
        (Self::NoRoom, "no_room"),
        (Self::Displaced, "displaced"),
        (Self::Connections, "connections"),
        (Self::Evicted, "evicted"),
        (Self::Handshake, "handshake"),
        (Self::Frames, "frames"),
    ];

    fn status(self) -> StatusCode {
        match self {
            Self::NoToken | Self::BadToken => StatusCode::UNAUTHORIZED,
            Self::ReadOnly => StatusCode::FORBIDDEN,
            Self::Connections | Self::Evicted => StatusCode::TOO_MANY_REQUESTS,
            Self::TooLong => StatusCode::PAYLOAD_TOO_LARGE,
            Self::TooSlow => StatusCode::REQUEST_TIMEOUT,
            Self::CutOff | Self::Handshake | Self::Frames => StatusCode::BAD_REQUEST,
            Self::NoRoom | Self::Displaced => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        Self::new(refusal.status(), refusal.to_string())
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let mut response = Problem::from(self).into_response();
        if self.status() == StatusCode::UNAUTHORIZED {
            let headers = response.headers_mut();
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
            // Or a page on another host could not tell a missing token from a dead server.
            headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        }
        response
    }
}
