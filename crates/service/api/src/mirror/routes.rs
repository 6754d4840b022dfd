//! The routes that only a real worker has, and the rule for a mirror whose node has gone silent.

use crate::Problem;
use crate::mirror::archive::{Mirror, missing};
use axum::Router;
use axum::extract::{Path, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use gridsum_protocol::status::{NAME_HEADER, Status};
use gridsum_public::{Item, Standing};
use serde::Deserialize;
use std::ops::Bound;
use std::sync::Arc;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

const ROTATION_FILES: [&str; 4] = ["card", "contribution", "kept", "signature"];

pub(crate) fn router(mirror: Arc<Mirror>) -> std::io::Result<Router> {
    let own = OpenApiRouter::new()
        .routes(routes!(alive))
        .routes(routes!(ready))
        .routes(routes!(status))
        .layer(crate::any_origin())
        .routes(routes!(calendar))
        .routes(routes!(opinion))
        .routes(routes!(rotation_file))
        .with_state(mirror.clone());
    let page = crate::page::router(&crate::page::Config::default());
    let router = crate::router(mirror.clone(), own.merge(page.into()))?;
    Ok(router.layer(middleware::from_fn_with_state(mirror, deny_only_while_current)))
}

/// Turns every 404 into a 503 while the node is not writing the folder.
///
/// Readers rely on denials: they believe totals to be current because enough operators know of no later epoch. A node
/// that is down denies nothing, and a mirror that outlived its node must not go on denying in its name. Nor
/// may a node deny anything until it has caught up, since its disk may be old or empty. A folder that the node has refused
/// is not served at all.
///
/// One that is adrift denies only handovers. Without that, no verified total could be read while three operators are down.
async fn deny_only_while_current(
    State(mirror): State<Arc<Mirror>>,
    request: Request,
    next: Next,
) -> Response {
    let is_data = request.uri().path().starts_with("/v1/");
    if is_data && mirror.snapshots.borrow().is_refused {
        let detail = "this mirror's node has refused its data folder as another's; ask another operator";
        return Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail).into_response();
    }
    let is_of_epoch = request.uri().path().starts_with("/v1/epochs/");
    let response = next.run(request).await;
    let is_running = mirror.snapshots.borrow().status().is_some();
    let may_deny = match mirror.index().standing {
        Standing::CatchingUp => false,
        Standing::Level => true,
        Standing::Adrift => is_of_epoch,
    };
    if !is_data || response.status() != StatusCode::NOT_FOUND || (is_running && may_deny) {
        return response;
    }
    let ((mut denial, _), (silence, body)) = (response.into_parts(), silence().into_response().into_parts());
    denial.status = silence.status;
    denial.headers.remove(CONTENT_LENGTH);
    denial.headers.extend(silence.headers);
    Response::from_parts(denial, body)
}

fn silence() -> Problem {
    let detail = "this is a mirror, and its node is down or cut off, is catching up or cannot write to its disk; ask another operator";
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail)
}

/// Whether the mirror is up
#[utoipa::path(get, path = "/healthz", tag = "probes", responses((status = OK, description = "It is.", body = String)))]
async fn alive(State(mirror): State<Arc<Mirror>>) -> impl IntoResponse {
    ([(NAME_HEADER, hex::encode(mirror.index().link_key))], "ok\n")
}

/// Whether the worker is running, linked to a quorum, caught up, set up as its card says, and has its pads and a valid certificate
#[utoipa::path(get, path = "/readyz", tag = "probes", responses((status = OK, description = "It is.", body = String)))]
async fn ready(State(mirror): State<Arc<Mirror>>) -> Result<&'static str, Problem> {
    let status = mirror.snapshots.borrow().status().ok_or_else(silence)?;
    let status: Status = serde_json::from_slice(&status).map_err(Problem::internal)?;
    status.trouble.map_or(Ok("ready\n"), |why| Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why)))
}

/// Where the open intervals stand, and which peers are up
///
/// This is one worker's word, and unsigned. It is renewed four times a second.
#[utoipa::path(get, path = "/v1/status", tag = "probes", responses((status = OK, description = "Its view.", body = Status)))]
async fn status(State(mirror): State<Arc<Mirror>>) -> Result<impl IntoResponse, Problem> {
    let status = mirror.snapshots.borrow().status().ok_or_else(silence)?;
    Ok(([(CONTENT_TYPE, "application/json")], status))
}

/// A billing calendar
///
/// The earliest whose period ends after the start of an interval. `gridsum calendar list` verifies them all.
#[utoipa::path(
    get, path = "/v1/calendars", tag = "utility", params(Starting),
    responses((status = OK, description = "The signed calendar.", content_type = "application/octet-stream")),
)]
async fn calendar(
    State(mirror): State<Arc<Mirror>>,
    Query(Starting { from }): Query<Starting>,
) -> Result<Response, Problem> {
    let end = mirror
        .index()
        .calendars
        .range((Bound::Excluded(from.unwrap_or(0)), Bound::Unbounded))
        .next()
        .copied();
    let end = end.ok_or_else(|| Problem::not_found("there is no such calendar"))?;
    file(&mirror, Item::Calendar(end), "there is no such calendar")
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Starting {
    /// The interval. The default is 0.
    from: Option<u64>,
}

/// Which rows of the waiting application this operator would sign for
///
/// Only an operator's first worker has one. It is unsigned, and binds nobody.
#[utoipa::path(
    get, path = "/v1/opinion", tag = "utility",
    responses((status = OK, description = "The opinion.", content_type = "application/octet-stream")),
)]
async fn opinion(State(mirror): State<Arc<Mirror>>) -> Result<Response, Problem> {
    file(&mirror, Item::Opinion, "no application has been judged here")
}

/// This operator's file in a rotation
///
/// `gridsum ceremony rotate` leaves it here for the other operators. It is signed, and its secrets are sealed.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/rotation/{file}", tag = "signed",
    params(
        ("epoch" = u32, Path, description = "The epoch that the rotation makes."),
        ("file" = String, Path, description = "`card`, `contribution`, `kept` or `signature`."),
    ),
    responses((status = OK, description = "The file.", content_type = "application/octet-stream")),
)]
async fn rotation_file(
    State(mirror): State<Arc<Mirror>>,
    Path((epoch, name)): Path<(String, String)>,
) -> Result<Response, Problem> {
    let absent = "this operator has not taken that step of the rotation";
    let named = epoch.parse().ok().zip(ROTATION_FILES.into_iter().find(|known| *known == name));
    let (epoch, name) = named.ok_or_else(|| Problem::not_found(absent))?;
    file(&mirror, Item::Rotation(epoch, name), absent)
}

/// Streams one of the folder's files. These are few and are read often, so they come from the system's cache.
fn file(mirror: &Mirror, item: Item, if_absent: &str) -> Result<Response, Problem> {
    match mirror.folder.pieces(item).map_err(|error| missing(error, false)) {
        Ok(pieces) => {
            let body = axum::body::Body::from_stream(futures::stream::iter(pieces));
            Ok(([(CONTENT_TYPE, "application/octet-stream")], body).into_response())
        }
        Err(crate::Missing::Io(error)) => Err(Problem::internal(error)),
        Err(_) => Err(Problem::not_found(if_absent)),
    }
}
