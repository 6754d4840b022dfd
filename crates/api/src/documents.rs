//! What belongs to no one interval: committee files, amendments, rosters and evidence.

use crate::service::Service;
use crate::{Archive, Pieces, Problem};
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use gridsum_protocol::charter::Handover;
use gridsum_protocol::committee::CommitteeFile;
use gridsum_protocol::evidence::{Accusation, Labelled};
use gridsum_protocol::{Hash, Interval, wire};
use serde::Deserialize;
use utoipa::IntoParams;

/// One proof can take 130 KB, and a liar may leave one in every interval.
const EVIDENCE_INTERVALS: Interval = 96;

/// The committee file
///
/// Compare its fingerprint with one from a source that you trust before you verify anything against it.
#[utoipa::path(
    get, path = "/v1/committee", tag = "signed", params(Of),
    responses((status = OK, description = "The file.", body = CommitteeFile)),
)]
pub async fn committee(
    State(service): State<Service>,
    Query(of): Query<Of>,
) -> Result<Json<CommitteeFile>, Problem> {
    let (history, epoch) =
        (service.archive.history(), of.epoch.unwrap_or(service.archive.committee().terms().epoch));
    let found = history.charter().epochs().find(|(_, committee)| committee.terms().epoch == epoch);
    let file = found.map(|(_, committee)| Json(committee.file().clone()));
    file.ok_or_else(|| Problem::not_found(format!("there is no epoch {epoch}")))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Of {
    /// The epoch. The default is that of the newest totals.
    epoch: Option<u32>,
}

/// Proof that an epoch's committee took over
///
/// Verify it against the committee file of the epoch before. A 404 means that this worker knows of no such epoch.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}", tag = "signed",
    params(("epoch" = u32, Path, description = "From 1.")),
    responses((status = OK, description = "The committee file, and the old committee's signatures.", body = Handover)),
)]
pub async fn handover(
    State(service): State<Service>,
    Path(epoch): Path<u32>,
) -> Result<Json<Handover>, Problem> {
    let handover = service.archive.history().charter().handover(epoch).cloned();
    handover
        .map(Json)
        .ok_or_else(|| Problem::not_found(format!("no committee has handed over to epoch {epoch}")))
}

/// Amendments that one interval adopted
///
/// Together, the adoptions are the history of the roster and the committee. `gridsum history` verifies them.
#[utoipa::path(
    get, path = "/v1/adoptions/{number}", tag = "audit",
    params(("number" = u32, Path, description = "From 0.")),
    responses((status = OK, description = "The adoption.", content_type = "application/octet-stream")),
)]
pub async fn adoption(State(service): State<Service>, Path(number): Path<u32>) -> Result<Response, Problem> {
    let pieces = move |archive: &dyn Archive| {
        let adoption = archive.history().adoptions().get(number as usize).cloned();
        let adoption =
            adoption.ok_or_else(|| Problem::not_found(format!("there is no adoption {number}")))?;
        // One amendment at a time, since an adoption may hold millions of rows.
        let start = wire::encode_versioned(&(&adoption.proof, adoption.amendments.len() as u32));
        let amendments = adoption.amendments.clone().into_iter().map(|amendment| wire::encode(&amendment));
        Ok(Box::new([start].into_iter().chain(amendments).map(Ok)) as Pieces)
    };
    service.download(pieces).await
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
