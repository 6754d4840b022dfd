//! Whether a server can be reached at its URL, by each way that its callers take and at each address of its name.

use crate::access::{Access, UNKNOWN_ISSUER, cause, is_unknown_issuer};
use crate::connection::{Broken, Dialer};
use crate::dial;
use crate::port::UdpPort;
use crate::url::split;
use futures::future::join_all;
use gridsum_protocol::datagram::{Request, Response, Wanted};
use gridsum_protocol::{Hash, coap};
use reqwest::header::HeaderMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// What a probe asks for: no bytes of the handover to an epoch that cannot exist. Every worker and gateway answers such
/// a request from anyone, and no meter ever makes it.
pub const QUESTION: Wanted = Wanted { epoch: u32::MAX, offset: 0, bytes: 0 };

/// How an error begins to name an IPv6 address.
pub const BY_IPV6: &str = "by IPv6";

const TIMEOUT: Duration = Duration::from_secs(5);
const DATAGRAMS: u32 = 5;

/// Runs a probe at each address of a `host:port`. The error names those at which it has failed, if there are several.
///
/// An address to which this machine has no route proves nothing against the server, and counts only if no other is left.
pub async fn at_each_address<F: Future<Output = Result<(), String>>>(
    authority: &str,
    probe: impl Fn(SocketAddr) -> F,
) -> Result<(), String> {
    let all = in_time(async { dial::resolve(authority).await.map_err(|error| error.to_string()) }).await?;
    let mut routed = Vec::new();
    for &address in &all {
        routed.extend(crate::port::connect(address).await.map(|_| address));
    }
    let tried = if routed.is_empty() { &all } else { &routed };
    let outcomes = join_all(tried.iter().map(|&address| in_time(probe(address)))).await;
    let name = |address: &SocketAddr, why: String| match address {
        _ if all.len() == 1 && address.is_ipv4() => why,
        SocketAddr::V4(_) => format!("at {address}: {why}"),
        SocketAddr::V6(_) => format!("{BY_IPV6} at {address}: {why}"),
    };
    let failures = tried.iter().zip(outcomes).filter_map(|(address, it)| Some(name(address, it.err()?)));
    let failures = Vec::from_iter(failures);
    if failures.is_empty() { Ok(()) } else { Err(failures.join("; ")) }
}

/// The same for the host and port of a URL.
pub async fn at_each_address_of<F: Future<Output = Result<(), String>>>(
    url: &str,
    probe: impl Fn(SocketAddr) -> F,
) -> Result<(), String> {
    at_each_address(&split(url).map_err(|error| error.to_string())?.1, probe).await
}

async fn in_time<T>(probe: impl Future<Output = Result<T, String>>) -> Result<T, String> {
    timeout(TIMEOUT, probe).await.unwrap_or_else(|_| Err(silence()))
}

fn silence() -> String {
    format!("no answer within {} s", TIMEOUT.as_secs())
}

/// Opens a TCP connection, and closes it.
pub async fn by_tcp(address: SocketAddr) -> Result<(), String> {
    dial::tcp(&address.to_string()).await.map(drop).map_err(|error| error.to_string())
}

/// Sends datagrams to each address of the URL until one is answered.
pub async fn by_datagram(url: &str) -> Result<(), String> {
    at_each_address_of(url, |address| async move { ask(address.to_string(), QUESTION).await.map(drop) }).await
}

/// Whether the worker there says that an epoch has been adopted, or with [`Wanted::ANNOUNCEMENT`], announced. Nothing is verified.
pub async fn knows_epoch(url: &str, epoch: u32) -> Result<bool, String> {
    let (_, authority) = split(url).map_err(|error| error.to_string())?;
    Ok(matches!(ask(authority, Wanted { epoch, ..QUESTION }).await?, Response::Piece { total: 1.., .. }))
}

async fn ask(authority: String, wanted: Wanted) -> Result<Response, String> {
    let (mut port, token) = (UdpPort::open(authority), rand::random::<[u8; 8]>());
    for _ in 0..DATAGRAMS {
        port.send(coap::request(rand::random(), &token, Request::handover(wanted)));
        if let Ok(Some(answer)) = timeout(TIMEOUT / DATAGRAMS, port.receive()).await {
            let answer = coap::read_response(&answer.map_err(|error| error.to_string())?);
            return answer
                .map(|(_, response)| response)
                .ok_or_else(|| "another program answers there".into());
        }
    }
    Err(silence())
}

/// Asks for `/healthz` as a reader does, on a new connection so that the certificate is checked afresh. Returns the answer's
/// headers.
///
/// `authority` is the one that the operator's card names.
pub async fn as_reader(
    url: &str,
    address: SocketAddr,
    access: &Access,
    authority: Option<Hash>,
) -> Result<HeaderMap, String> {
    let client = access.operator_client(authority).map_err(|error| error.to_string())?;
    let uri = health(url)?;
    let client = client.resolve(uri.host().unwrap_or_default(), address);
    let ask = async { client.build()?.get(uri.to_string()).send().await?.error_for_status() };
    ask.await
        .map(|response| response.headers().clone())
        .map_err(|error| format!("no answer: {}", cause(&error)))
}

/// The same as a gateway or a meter does: at this address, or else at whichever answers.
pub async fn as_sender(
    url: &str,
    address: Option<SocketAddr>,
    tls: &rustls::ClientConfig,
) -> Result<HeaderMap, String> {
    let uri = health(url)?;
    let tls = (uri.scheme_str() == Some("https")).then(|| Arc::new(tls.clone()).into());
    let dialer = Dialer::new(uri.clone(), tls, Arc::default());
    let ask = async {
        let connection =
            if let Some(it) = address { dialer.connect_to(&[it]).await } else { dialer.connect().await };
        let response = connection?.send(http::Request::get(uri).body(())?, &[]).await?;
        match response.status().is_success() {
            true => Ok(response.into_parts().0.headers),
            false => Err(response.status().to_string().into()),
        }
    };
    let explain = |error: Broken| match is_unknown_issuer(&*error) {
        true => format!("no answer: {UNKNOWN_ISSUER}"),
        false => format!("no answer: {error}"),
    };
    in_time(async { ask.await.map_err(explain) }).await
}

fn health(url: &str) -> Result<http::Uri, String> {
    format!("{}/healthz", url.trim_end_matches('/')).parse().map_err(|_| format!("{url:?} is no URL"))
}

/// The port that a URL names, or implies by its scheme.
pub fn port(url: &str) -> Option<u16> {
    split(url).ok()?.1.rsplit_once(':')?.1.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_failure_names_its_ipv6_address() {
        let refused = at_each_address("[::1]:7100", async |_| Err("refused".into())).await;
        assert_eq!(refused, Err("by IPv6 at [::1]:7100: refused".into()));
    }
}
