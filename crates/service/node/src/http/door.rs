//! `POST /v1/reports`.

use super::{Node, Problem};
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use gridsum_http::Caller;
use gridsum_protocol::upload::{UPLOAD_BYTES_MAX, Upload};
use std::convert::Infallible;
use std::sync::Arc;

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
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let received = caller.receive(body, UPLOAD_BYTES_MAX).await?;
    let arrived = node.worker.stamp();
    let upload = Upload::decode(&received.bytes);
    let upload = upload.map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    drop(received);
    let reply = node.worker.upload(caller.party(), arrived, upload).await;
    caller.credit(reply.firsts);
    let frames = futures::stream::unfold(reply, async |mut reply| {
        let mut bytes = Vec::new();
        reply.next().await?.iter().for_each(|frame| frame.write(&mut bytes));
        Some((Ok::<_, Infallible>(bytes), reply))
    });
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], Body::from_stream(frames)))
}
