//! Whether a worker can be reached at its URL, by each of the ways that a meter would try.

use crate::access::{Access, cause};
use crate::port::UdpPort;
use crate::url::split;
use gridsum_protocol::datagram::{Request, Response, Wanted};
use gridsum_protocol::{Hash, coap};
use reqwest::header::HeaderMap;
use std::time::Duration;
use tokio::time::timeout;

/// What a probe asks for: no bytes of the handover to an epoch that cannot exist. Every worker and gateway answers such
/// a request from anyone, and no meter ever makes it.
pub const QUESTION: Wanted = Wanted { epoch: u32::MAX, offset: 0, bytes: 0 };

const TIMEOUT: Duration = Duration::from_secs(5);
const DATAGRAMS: u32 = 5;

/// Sends datagrams to the URL's host and port until one is answered.
pub async fn by_datagram(url: &str) -> Result<(), String> {
    ask(url, QUESTION).await.map(drop)
}

/// Whether the worker there says that an epoch has been adopted, or with [`Wanted::ANNOUNCEMENT`], announced. Nothing is verified.
pub async fn knows_epoch(url: &str, epoch: u32) -> Result<bool, String> {
    Ok(matches!(ask(url, Wanted { epoch, ..QUESTION }).await?, Response::Piece { total: 1.., .. }))
}

async fn ask(url: &str, wanted: Wanted) -> Result<Response, String> {
    let (_, authority) = split(url).map_err(|error| error.to_string())?;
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
    Err(format!("no answer within {} s", TIMEOUT.as_secs()))
}

/// Asks for `/healthz` on a new connection, so that the certificate is checked afresh. Returns the answer's headers.
///
/// `authority` is the one that the operator's card names.
pub async fn by_http(url: &str, access: &Access, authority: Option<Hash>) -> Result<HeaderMap, String> {
    let client = access.operator_client(authority).map_err(|error| error.to_string())?.timeout(TIMEOUT);
    let ask = async {
        client.build()?.get(format!("{}/healthz", url.trim_end_matches('/'))).send().await?.error_for_status()
    };
    ask.await
        .map(|response| response.headers().clone())
        .map_err(|error| format!("no answer: {}", cause(&error)))
}

/// The port that a URL names, or implies by its scheme.
pub fn port(url: &str) -> Option<u16> {
    split(url).ok()?.1.rsplit_once(':')?.1.parse().ok()
}
