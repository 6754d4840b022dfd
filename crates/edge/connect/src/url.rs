//! The address in a server's URL.

use http::Uri;

/// A URL with no host, or of a scheme that no server has.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{:?} is not a URL of the form https://host:port", gridsum_protocol::quoted::shown_url(.0))]
pub struct UnusableUrl(pub String);

/// Parses a URL. Returns whether its scheme is `coap`, and its `host:port`.
pub fn split(url: &str) -> Result<(bool, String), UnusableUrl> {
    let unusable = || UnusableUrl(url.into());
    let uri: Uri = url.parse().map_err(|_| unusable())?;
    let (is_coap, usual_port) = match uri.scheme_str() {
        Some("http") => (false, 80),
        Some("https") => (false, 443),
        Some("coap") => (true, 5683),
        _ => return Err(unusable()),
    };
    Ok((is_coap, format!("{}:{}", uri.host().ok_or_else(unusable)?, uri.port_u16().unwrap_or(usual_port))))
}
