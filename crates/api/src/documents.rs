//! What belongs to no one interval: the committee file, rosters and evidence.

use crate::Problem;
use crate::service::Service;
use axum::Json;
use axum::extract::{Path, State};
use axum::response::Response;
use gridsum_protocol::Hash;
use gridsum_protocol::committee::CommitteeFile;
use gridsum_protocol::evidence::{Accusation, Labelled};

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
#[utoipa::path(get, path = "/v1/evidence", tag = "audit", responses((status = OK, description = "What this worker holds.", body = Vec<Labelled>)))]
pub async fn evidence(State(service): State<Service>) -> Result<Json<Vec<Labelled>>, Problem> {
    let evidence =
        service.read(|archive| archive.evidence().map_err(|missing| missing.problem("evidence"))).await?;
    Ok(Json(evidence.into_iter().map(Accusation).map(Labelled::from).collect()))
}
