//! What belongs to no one interval: the committee file, rosters and evidence.

use crate::Problem;
use crate::service::Service;
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use gridsum_protocol::committee::CommitteeFile;
use gridsum_protocol::evidence::{Accusation, Labelled};
use gridsum_protocol::{Hash, Interval};
use serde::Deserialize;
use utoipa::IntoParams;

/// One proof can take 130 KB, and a liar may leave one in every interval.
const EVIDENCE_INTERVALS: Interval = 96;

/// The committee file
///
/// Compare its fingerprint with one from a source that you trust before you verify anything against it.
#[utoipa::path(get, path = "/v1/committee", tag = "signed", responses((status = OK, description = "The file.", body = CommitteeFile)))]
pub async fn committee(State(service): State<Service>) -> Json<CommitteeFile> {
    Json(service.archive.committee().file().clone())
}

/// A roster
///
/// Which meters there are, their keys, and their districts.
#[utoipa::path(
    get, path = "/v1/rosters/{digest}", tag = "audit",
    params(("digest" = Hash, Path, description = "As a summary's `roster` gives it.")),
    responses((status = OK, description = "The roster file.", content_type = "application/octet-stream")),
)]
pub async fn roster(State(service): State<Service>, Path(digest): Path<Hash>) -> Result<Response, Problem> {
    service
        .download(move |archive| archive.roster(&digest).map_err(|missing| missing.problem("that roster")))
        .await
}

/// Evidence against operators and meters
///
/// Anyone can accuse. `gridsum audit --evidence` checks the proofs.
#[utoipa::path(
    get, path = "/v1/evidence", tag = "audit", params(About),
    responses((status = OK, description = "What this worker holds.", body = Vec<Labelled>)),
)]
pub async fn evidence(
    State(service): State<Service>,
    Query(about): Query<About>,
) -> Result<Json<Vec<Labelled>>, Problem> {
    let recent = service.archive.latest().unwrap_or(0).saturating_sub(EVIDENCE_INTERVALS - 1)..=Interval::MAX;
    let intervals = about.interval.map_or(recent, |interval| interval..=interval);
    let evidence = service
        .read(|archive| archive.evidence(intervals).map_err(|missing| missing.problem("evidence")))
        .await?;
    Ok(Json(evidence.into_iter().map(Accusation).map(Labelled::from).collect()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct About {
    /// Only about this interval. The default is the latest 96 that are published, and any after them.
    interval: Option<u64>,
}
