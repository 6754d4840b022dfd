//! What anyone may read.

use super::{Node, Problem};
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use futures::StreamExt;
use gridsum_aggregator::List;
use gridsum_protocol::committee::CommitteeFile;
use gridsum_protocol::list::Page;
use gridsum_protocol::totals::{Publication, SignedTotal};
use gridsum_protocol::{Hash, Interval, wire};
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;

type Shared = State<Arc<Node>>;

pub(super) fn router() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/committee", get(committee))
        .route("/v1/rosters/{digest}", get(roster))
        .route("/v1/intervals/{interval}", get(publication))
        .route("/v1/intervals/{interval}/total", get(total))
        .route("/v1/intervals/{interval}/list", get(page))
        .route("/v1/intervals/{interval}/entries", get(entries))
        .route("/v1/intervals/{interval}/stubs", get(stubs))
        .route("/v1/evidence", get(evidence))
}

#[derive(Deserialize)]
struct Options {
    wait_ms: Option<u64>,
    district: Option<String>,
    page: Option<u32>,
}

async fn committee(State(node): Shared) -> Json<CommitteeFile> {
    Json(node.worker.seat(0).committee.file().clone())
}

async fn roster(State(node): Shared, Path(digest): Path<Hash>) -> Result<Vec<u8>, Problem> {
    if digest != node.worker.seat(0).roll.roster() {
        return Err(absent("no roster has this digest"));
    }
    tokio::fs::read(&node.roster_file).await.map_err(|_| absent("the roster file cannot be read"))
}

async fn publication(
    State(node): Shared,
    Path(which): Path<String>,
    Query(options): Query<Options>,
) -> Result<Json<Publication>, Problem> {
    let wanted = match which.as_str() {
        "latest" => None,
        number => Some(
            number
                .parse()
                .map_err(|_| Problem::new(StatusCode::BAD_REQUEST, "an interval is a number, or latest"))?,
        ),
    };
    let mut held = node.worker.archive().held();
    let wait = Duration::from_millis(options.wait_ms.unwrap_or(0).min(30_000));
    let _ = tokio::time::timeout(
        wait,
        held.wait_for(|held| wanted.map_or(held.latest().is_some(), |k| held.contains(k))),
    )
    .await
    .map(drop);
    let interval = wanted.or(held.borrow().latest()).ok_or_else(|| absent("nothing is published yet"))?;
    Ok(Json(Publication::clone(&*totals(&node, interval).await?)))
}

async fn total(
    State(node): Shared,
    Path(interval): Path<Interval>,
    Query(options): Query<Options>,
) -> Result<Json<SignedTotal>, Problem> {
    let totals = totals(&node, interval).await?;
    totals
        .position(options.district.as_deref())
        .and_then(|at| totals.total(at))
        .map(Json)
        .ok_or_else(|| absent("no such district"))
}

async fn page(
    State(node): Shared,
    Path(interval): Path<Interval>,
    Query(options): Query<Options>,
) -> Result<Json<Page>, Problem> {
    let position = totals(&node, interval).await?.position(options.district.as_deref());
    let list = list(&node, interval).await?;
    let (_, entries) =
        position.and_then(|at| list.districts().get(at)).ok_or_else(|| absent("no such district"))?;
    Page::of(entries, options.page.unwrap_or(0)).map(Json).ok_or_else(|| absent("no such page"))
}

async fn entries(State(node): Shared, Path(interval): Path<Interval>) -> Result<Body, Problem> {
    let list = list(&node, interval).await?;
    let district =
        move |index: usize| Ok::<_, std::io::Error>(wire::encode(&list.districts()[index].1).split_off(4));
    let count = totals(&node, interval).await?.districts().len();
    Ok(Body::from_stream(futures::stream::iter(0..count).map(district)))
}

async fn stubs(State(node): Shared, Path(interval): Path<Interval>) -> Result<Body, Problem> {
    let stubs = node
        .worker
        .archive()
        .stubs(interval)
        .await
        .ok_or_else(|| absent("this node lacks the reports; ask another"))?;
    let encode = |stubs: Option<Vec<_>>| {
        stubs
            .map(|stubs| wire::encode(&stubs).split_off(4))
            .ok_or_else(|| std::io::Error::other("unreadable"))
    };
    Ok(Body::from_stream(stubs.map(encode)))
}

async fn evidence(State(node): Shared) -> Json<Vec<serde_json::Value>> {
    let item = |evidence: &gridsum_protocol::evidence::Evidence| {
        serde_json::json!({
            "interval": evidence.interval(),
            "kind": evidence.kind(),
            "accused": evidence.accused().to_string(),
            "proof": hex::encode(wire::encode_versioned(evidence)),
        })
    };
    Json(node.worker.archive().evidence(..).await.iter().map(item).collect())
}

async fn totals(node: &Node, interval: Interval) -> Result<Arc<Publication>, Problem> {
    node.worker.archive().totals(interval).await.ok_or_else(|| absent("this interval is not published yet"))
}

async fn list(node: &Node, interval: Interval) -> Result<Arc<List>, Problem> {
    node.worker.archive().list(interval).await.ok_or_else(|| match node.worker.is_pruned(interval) {
        true => Problem::new(StatusCode::GONE, "this list has been pruned"),
        false => absent("this node does not have the list yet"),
    })
}

fn absent(detail: &str) -> Problem {
    Problem::new(StatusCode::NOT_FOUND, detail)
}
