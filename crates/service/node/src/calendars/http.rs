//! `POST /v1/calendars`, where the utility proposes a calendar.

use super::Refusal;
use super::exchange::{in_turn, last_opened, newest, take};
use crate::server::node::Node;
use axum::Extension;
use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use gridsum_http::Problem;
use gridsum_http::TokenHolder;
use gridsum_protocol::billing::{CALENDAR_BYTES_MAX, SignedCalendar};
use gridsum_protocol::wire;
use std::sync::Arc;

/// Takes a billing calendar that the utility has signed. A 202 means that it lacks a quorum, and a 204 that it has one.
///
/// The node signs it too if its operator's standing file makes the same or a quorum consents, and passes it to its peers.
/// With `?dry_run=true` the body is the utility's question, and the answer is a 202 with the node's consent.
pub(crate) async fn submit(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<TokenHolder>,
    RawQuery(query): RawQuery,
    body: Body,
) -> Result<(StatusCode, Vec<u8>), Problem> {
    let signed: SignedCalendar =
        wire::decode_versioned(&caller.receive(body, CALENDAR_BYTES_MAX).await?.bytes)
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    let committee = newest(&node);
    let (first_interval, is_question) = (signed.calendar.first, query.as_deref() == Some("dry_run=true"));
    // Bytes that the utility has not signed get no thread, and no line in the log.
    let verified =
        if is_question { signed.verify_question(&committee) } else { signed.verify_proposal(&committee) };
    verified.map_err(|error| problem(&error.into()))?;
    let answer = in_turn(&node, move |node| {
        if is_question {
            let consent = node.calendars.consent(&signed, &committee, last_opened(node))?;
            return Ok((StatusCode::ACCEPTED, wire::encode_versioned(&consent)));
        }
        Ok((if take(node, signed)? { StatusCode::NO_CONTENT } else { StatusCode::ACCEPTED }, Vec::new()))
    });
    answer.await.map_err(|refusal| {
        let cause = std::error::Error::source(&refusal).map(ToString::to_string);
        tracing::warn!(first_interval, cause, "a calendar is refused: {refusal}");
        problem(&refusal)
    })
}

fn problem(refusal: &Refusal) -> Problem {
    let status = match refusal {
        Refusal::RivalPublished(_) | Refusal::RivalSigned(_) => StatusCode::CONFLICT,
        Refusal::Disk(_) | Refusal::Unanchored => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::UNPROCESSABLE_ENTITY,
    };
    Problem::new(status, refusal.to_string())
}
