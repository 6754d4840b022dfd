//! `POST /v1/reports`.

use super::{Node, Problem};
use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::StreamExt;
use gridsum_aggregator::Source;
use gridsum_protocol::upload::{UPLOAD_BYTES_MAX, Upload};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::SemaphorePermit;

/// The most that uploads may hold in memory before a round has taken them.
pub(super) const ROOM_BYTES: usize = 768 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// Hand in reports
///
/// The response stays open until each report has had one frame, with a signed verdict or a notice.
#[utoipa::path(
    post, path = "/v1/reports", tag = "meters",
    request_body(description = "An upload.", content_type = "application/octet-stream"),
    responses((status = OK, description = "A stream of frames.", content_type = "application/octet-stream")),
)]
pub(super) async fn upload(
    State(node): State<Arc<Node>>,
    Extension(source): Extension<Source>,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let slow = |_| {
        Problem::new(StatusCode::REQUEST_TIMEOUT, "the upload took over 30 s to arrive; send smaller ones")
    };
    let (bytes, _room) = tokio::time::timeout(BODY_TIMEOUT, read(&node, body)).await.map_err(slow)??;
    let upload =
        Upload::decode(&bytes).map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    let reply = node.worker.upload(source, upload).await;
    let frames = futures::stream::unfold(reply, async |mut reply| {
        let mut bytes = Vec::new();
        reply.next().await?.iter().for_each(|frame| frame.write(&mut bytes));
        Some((Ok::<_, Infallible>(bytes), reply))
    });
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], Body::from_stream(frames)))
}

/// Takes room only for bytes that have arrived, so that a sender cannot reserve it with promises.
async fn read(node: &Node, body: Body) -> Result<(Bytes, Vec<SemaphorePermit<'_>>), Problem> {
    let too_long = || {
        Problem::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("an upload is at most {UPLOAD_BYTES_MAX} bytes; split it"),
        )
    };
    let full = |_| {
        Problem::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "the node has no room for this upload; try again shortly",
        )
    };
    if body.size_hint().lower() > UPLOAD_BYTES_MAX as u64 {
        return Err(too_long());
    }
    let (mut pieces, mut room, mut length) = (Vec::new(), Vec::new(), 0);
    let mut body = body.into_data_stream();
    while let Some(piece) = body.next().await {
        let piece = piece.map_err(|error| {
            Problem::new(StatusCode::BAD_REQUEST, format!("the upload was cut off: {error}"))
        })?;
        length += piece.len();
        if length > UPLOAD_BYTES_MAX {
            return Err(too_long());
        }
        room.push(node.upload_room.try_acquire_many(piece.len() as u32).map_err(full)?);
        pieces.push(piece);
    }
    Ok((pieces.concat().into(), room))
}
