//! How a request fails.

use crate::access::{AccessError, UNKNOWN_ISSUER, is_unknown_issuer};
use crate::server_text::detail;
use gridsum_connect::connection::Broken;
use gridsum_connect::url::UnusableUrl;
use http::StatusCode;
use std::sync::Arc;

/// Why a request brought no answer, or could never bring one.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LinkError {
    /// Not a usable URL.
    #[error("{:?} is not a URL of the form https://host:port", gridsum_protocol::quoted::shown_url(.0))]
    Url(String),
    /// An unusable certificate or token.
    #[error(transparent)]
    Access(#[from] AccessError),
    /// No connection.
    #[error("cannot connect: {0}")]
    Connect(Arc<std::io::Error>),
    /// The usual first mistake on a private network.
    #[error("{UNKNOWN_ISSUER}")]
    UnknownIssuer,
    /// The connection broke, or the server broke the protocol.
    #[error("the request broke off: {0}")]
    Broken(Arc<dyn std::error::Error + Send + Sync>),
    /// Silence.
    #[error("no answer in time")]
    Timeout,
    /// A response other than 200, and the reason that it gave.
    #[error("it answered {0} ({1})")]
    Status(StatusCode, String),
    /// A response that goes on and on.
    #[error("its response is too long")]
    TooLong,
    /// A response that no honest server gives.
    #[error(transparent)]
    Misconduct(#[from] gridsum_meter::Misconduct),
}

impl LinkError {
    pub(crate) fn refusal(status: StatusCode, problem: &[u8]) -> Self {
        Self::Status(status, detail(problem).unwrap_or_else(|| "no reason given".into()))
    }

    /// Whether the server was reached, and TLS then failed, as it does for a certificate that is out of date.
    pub(crate) fn is_of_tls(&self) -> bool {
        match self {
            Self::Connect(error) => error.get_ref().is_some_and(|it| it.is::<rustls::Error>()),
            other => matches!(other, Self::UnknownIssuer),
        }
    }
}

impl From<UnusableUrl> for LinkError {
    fn from(UnusableUrl(url): UnusableUrl) -> Self {
        Self::Url(url)
    }
}

impl From<std::io::Error> for LinkError {
    fn from(error: std::io::Error) -> Self {
        if is_unknown_issuer(&error) { Self::UnknownIssuer } else { Self::Connect(error.into()) }
    }
}

impl From<Broken> for LinkError {
    fn from(error: Broken) -> Self {
        Self::Broken(error.into())
    }
}
