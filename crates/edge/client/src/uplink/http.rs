//! Makes a meter's request over HTTP, in place of a datagram. Nothing that comes back has been verified.

use super::{HANDOVER_BYTES_MAX, RELAY_PATH};
use crate::access::Access;
use crate::follower::Proof;
use crate::link::{Link, LinkError};
use crate::server_text::{denial, printable};
use bytes::Bytes;
use futures::future::BoxFuture;
use gridsum_protocol::billing::{self, batch};
use gridsum_protocol::committee_chain::Handover;
use gridsum_protocol::datagram::{Request, Response, Wanted};
use gridsum_protocol::{signed_time, wire};
use http::StatusCode;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// No honest receipt is longer.
const RESPONSE_BYTES_MAX: usize = 8192;
/// How long a server may take over a request that it has no reason to hold.
const PATIENCE: Duration = Duration::from_secs(60);

/// An HTTP request in progress. The error says why it brought no reply.
pub(super) type HttpCall = BoxFuture<'static, Result<HttpReply, String>>;

pub(super) enum HttpReply {
    Response(Response),
    /// A whole handover, encoded. It is empty if the server knows of none.
    Handover(Vec<u8>),
    /// The gateway has refused the parcel, or sent an unreadable receipt. This says why, for the user.
    Refused(String),
    /// The gateway says that the parcel's interval has not closed.
    TooEarly,
}

/// Starts the HTTP equivalent of a request, to the gateway or the office at `url`.
pub(super) fn call(url: &str, request: &Request, access: &Access) -> HttpCall {
    let (url, request, access) = (url.to_owned(), request.clone(), access.anonymous());
    Box::pin(async move {
        match request {
            Request::Parcel(parcel) => relay(&url, &access, parcel.encode().into()).await,
            Request::Handover(wanted) => promptly(handover(&url, &access, wanted)).await,
            Request::Time { .. } => times(&url, &access, vec![wire::VERSION], Response::Times).await,
            Request::FreshTime { challenge, .. } => {
                times(&url, &access, wire::encode_versioned(&challenge), Response::FreshTimes).await
            }
            Request::Billing(request) => promptly(billing(&url, &access, request)).await,
            _ => Err("it does not answer datagrams".into()),
        }
    })
}

async fn promptly(call: impl Future<Output = Result<HttpReply, String>>) -> Result<HttpReply, String> {
    timeout(PATIENCE, call).await.map_err(|_| LinkError::Timeout.to_string())?
}

async fn relay(url: &str, access: &Access, parcel: Bytes) -> Result<HttpReply, String> {
    let link = Link::new(&format!("{url}{RELAY_PATH}"), access, 1, Arc::default());
    match async { link?.held().fetch(parcel, RESPONSE_BYTES_MAX).await }
        .await
        .map(|it| wire::decode_versioned(&it))
    {
        Ok(Ok(receipt)) => Ok(HttpReply::Response(Response::Receipt(receipt))),
        Ok(Err(error)) => Ok(HttpReply::Refused(format!("its receipt is {error}"))),
        Err(LinkError::Status(StatusCode::UNPROCESSABLE_ENTITY, reason)) => Ok(HttpReply::Refused(reason)),
        Err(LinkError::Status(StatusCode::TOO_EARLY, _)) => Ok(HttpReply::TooEarly),
        Err(error) => Err(error.to_string()),
    }
}

async fn times<T: borsh::BorshDeserialize>(
    url: &str,
    access: &Access,
    body: Vec<u8>,
    wrap: fn(T) -> Response,
) -> Result<HttpReply, String> {
    let answer = post(&format!("{url}{}", signed_time::PATH), access, body.into()).await;
    let times = wire::decode_versioned(&answer.map_err(|error| error.to_string())?);
    Ok(HttpReply::Response(wrap(times.map_err(|error| error.to_string())?)))
}

async fn handover(url: &str, access: &Access, wanted: Wanted) -> Result<HttpReply, String> {
    let (proof, epoch) =
        wanted.announced_epoch().map_or((Proof::Handover, wanted.epoch), |it| (Proof::Announcement, it));
    if let Some(handover) = fetch_proof(url, access, proof, epoch).await? {
        return Ok(HttpReply::Handover(wire::encode(&handover)));
    }
    // A datagram's denial says whether the epoch is announced, and so whether the one before is in charge. HTTP's does not.
    let is_announced = wanted.epoch < Wanted::PREDECESSOR
        && fetch_proof(url, access, Proof::Announcement, epoch).await?.is_some();
    Ok(if is_announced {
        HttpReply::Response(Response::only_announced())
    } else {
        HttpReply::Handover(Vec::new())
    })
}

async fn fetch_proof(
    url: &str,
    access: &Access,
    proof: Proof,
    epoch: u32,
) -> Result<Option<Handover>, String> {
    let link = Link::new(&proof.url(url, epoch.into()), access, 1, Arc::default());
    // The limit is on the binary encoding, and the JSON that HTTP brings is a few times longer.
    match async { link?.get(4 * HANDOVER_BYTES_MAX).await }.await.map_err(|error| error.to_string())? {
        (StatusCode::OK, json) => {
            serde_json::from_slice(&json).map(Some).map_err(|error| printable(&error.to_string()))
        }
        (StatusCode::NOT_FOUND, problem) if denial(&problem).is_some() => Ok(None),
        (status, problem) => Err(LinkError::refusal(status, &problem).to_string()),
    }
}

async fn billing(url: &str, access: &Access, request: billing::Request) -> Result<HttpReply, String> {
    let answer = post(&format!("{url}{}", batch::PATH), access, batch::encode(&[request]).into()).await;
    let responses = batch::decode_responses(&answer.map_err(|error| error.to_string())?, 1);
    Ok(HttpReply::Response(Response::Billing(responses.map_err(|error| error.to_string())?.remove(0))))
}

async fn post(url: &str, access: &Access, body: Bytes) -> Result<Vec<u8>, LinkError> {
    Link::new(url, access, 1, Arc::default())?.fetch(body, RESPONSE_BYTES_MAX).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncWriteExt;

    /// The proxy refuses HTTP/2, and then holds the parcel. Its clock runs only from then on.
    #[tokio::test]
    async fn a_parcel_that_waits_for_its_receipt_draws_no_further_connection() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let call = tokio::spawn(async move { relay(&url, &Access::default(), Bytes::new()).await.is_ok() });
        listener.accept().await.unwrap().0.write_all(b"HTTP/1.1 505").await.unwrap();
        let (held, _) = listener.accept().await.unwrap();
        held.peek(&mut [0]).await.unwrap();
        tokio::time::pause();
        assert!(timeout(Duration::from_secs(100), listener.accept()).await.is_err() && !call.is_finished());
    }
}
