//! `POST /v1/reports`, `POST /v1/manifests` and `POST /v1/time`.

use crate::ingress::Stamp;
use crate::server::node::Node;
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::IntoResponse;
use gridsum_http::Problem;
use gridsum_http::{Mark, TokenHolder};
use gridsum_protocol::manifest::MANIFEST_BYTES_MAX;
use gridsum_protocol::upload::{TAGS_HEADER, TIME_HEADER, UPLOAD_BYTES_MAX, Upload, write_tags};
use gridsum_protocol::wire;
use std::convert::Infallible;
use std::sync::Arc;

/// Takes an upload of reports.
///
/// The response stays open until each report has had one frame, with a signed verdict or a notice. The notices come early
/// if the caller's later uploads need the room.
pub(crate) async fn upload(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<TokenHolder>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let passing = |start: &[u8], old: &Mark, new: Option<&Mark>| {
        if let Some(old) = old.downcast_ref() {
            node.worker.ingress.upload_start(start, old, new.and_then(|it| it.downcast_ref()));
        }
    };
    let (received, mark) = caller.receive_marked(body, UPLOAD_BYTES_MAX, passing).await?;
    let unread_since = mark.as_ref().and_then(|mark| mark.downcast_ref::<Stamp>());
    let arrived = node.worker.ingress.stamp().backdated(unread_since);
    let upload = Upload::decode(&received.bytes);
    let upload = upload.map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    drop((received, mark));
    let to_tag = (headers.contains_key(TAGS_HEADER) && node.worker.ingress.has_round(upload.interval))
        .then(|| upload.clone());
    let reply = node.worker.ingress.upload(caller.number(), arrived, upload).await;
    let tags = to_tag.map(|upload| [(TAGS_HEADER, write_tags(&node.worker.ingress.upload_tags(&upload)))]);
    let reply = reply.until(caller.hold().withdrawn());
    let frames = futures::stream::unfold(reply, async |mut reply| {
        let mut bytes = Vec::new();
        reply.next().await?.iter().for_each(|frame| frame.write(&mut bytes));
        Some((Ok::<_, Infallible>(bytes), reply))
    });
    let time = [(TIME_HEADER, node.worker.now().to_string())];
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], time, tags, Body::from_stream(frames)))
}

/// Says which reports in a manifest have good tickets.
///
/// A gateway asks this to keep junk off its link. Nothing is delivered or remembered.
pub(crate) async fn vet(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<TokenHolder>,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    let manifest = wire::decode_versioned(&caller.receive(body, MANIFEST_BYTES_MAX).await?.bytes);
    let manifest = manifest.map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    Ok(wire::encode_versioned(&node.worker.ingress.vet(&manifest)))
}

/// Gives a gateway this operator's signed time, for its meters. It is a fresh one if the body has the root of their nonces.
pub(crate) async fn time(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<TokenHolder>,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    let body = caller.receive(body, 1 + size_of::<gridsum_protocol::Hash>()).await?;
    let time = match wire::decode_versioned(&body.bytes) {
        Ok(root) => node.worker.ingress.fresh_time(&root),
        Err(_) => Some(node.worker.ingress.signed_time()),
    };
    let unsure = || Problem::new(StatusCode::SERVICE_UNAVAILABLE, "this node's clock is not confirmed yet");
    Ok(wire::encode_versioned(&time.ok_or_else(unsure)?))
}

/// `GET /v1/time?NONCE` needs no token, since a gateway whose clock is wrong cannot tell whom it would show that to.
pub(crate) fn open_time(node: &Node, url: &Uri) -> Option<Vec<u8>> {
    let nonce = url.query().filter(|_| url.path() == gridsum_protocol::signed_time::PATH)?.parse().ok()?;
    Some(wire::encode_versioned(&node.worker.ingress.fresh_time(&nonce)?))
}
