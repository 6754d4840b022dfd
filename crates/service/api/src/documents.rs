//! What belongs to no one interval: committee files, amendments, rosters and evidence.

use crate::service::Service;
use crate::{Archive, LongFile, Missing, Problem};
use axum::Json;
use axum::extract::{Path, Query};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use gridsum_protocol::committee::CommitteeFile;
use gridsum_protocol::committee_chain::Handover;
use gridsum_protocol::evidence::{Accusation, Labelled};
use gridsum_protocol::{Hash, Interval};
use serde::Deserialize;
use std::iter::once;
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
pub async fn committee(service: Service, Query(of): Query<Of>) -> Result<Json<CommitteeFile>, Problem> {
    let (committee_chain, epoch) =
        (service.archive.committee_chain(), of.epoch.unwrap_or(service.archive.committee().terms().epoch));
    let found = committee_chain.epochs().find(|(_, committee)| committee.terms().epoch == epoch);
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
pub async fn handover(service: Service, Path(epoch): Path<u32>) -> Result<Json<Handover>, Problem> {
    let handover = service.archive.committee_chain().handover(epoch).cloned();
    handover
        .map(Json)
        .ok_or_else(|| Problem::not_found(format!("no committee has handed over to epoch {epoch}")))
}

/// Proof that an epoch's committee is announced
///
/// It has the form of a handover, and is served until the handover is. Only meters and gateways need it.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/announcement", tag = "signed",
    params(("epoch" = u32, Path, description = "From 1.")),
    responses((status = OK, description = "The committee file, and the old committee's signatures.", body = Handover)),
)]
pub async fn announcement(service: Service, Path(epoch): Path<u32>) -> Result<Json<Handover>, Problem> {
    let announcement = service.archive.committee_chain().announcement(epoch).cloned();
    announcement
        .map(Json)
        .ok_or_else(|| Problem::not_found(format!("no announcement of epoch {epoch} waits")))
}

/// Amendments that one interval adopted
///
/// Together, the adoptions are the history of the roster and the committee. `gridsum history` verifies them.
#[utoipa::path(
    get, path = "/v1/adoptions/{number}", tag = "audit",
    params(("number" = u32, Path, description = "From 0.")),
    responses((status = OK, description = "The adoption.", content_type = "application/octet-stream")),
)]
pub async fn adoption(service: Service, Path(number): Path<u32>) -> Result<Response, Problem> {
    service.wait_for(LongFile::Adoption(number)).await?;
    let open = move |archive: &dyn Archive| {
        archive.adoption(number).map_err(|missing| match missing {
            Missing::Absent => Problem::not_found(format!("there is no adoption {number}")),
            other => other.problem(format_args!("adoption {number}")),
        })
    };
    service.download(open).await
}

/// The first roster
///
/// Which meters there are, their keys, and their districts. Later rosters follow from it and the adoptions, and are not served.
#[utoipa::path(
    get, path = "/v1/rosters/{digest}", tag = "audit",
    params(("digest" = Hash, Path, description = "As the committee file's `first_roster` gives it.")),
    responses((status = OK, description = "The roster file.", content_type = "application/octet-stream")),
)]
pub async fn roster(service: Service, Path(digest): Path<Hash>) -> Result<Response, Problem> {
    let open = move |archive: &dyn Archive| {
        archive.roster(&digest).map_err(|missing| missing.problem("that roster"))
    };
    let mut response = service.download(open).await?;
    // Nothing signed gives its length. With this a reader can refuse one that is too long before it has come.
    let length = service.read(move |archive| Ok(archive.roster_bytes(&digest))).await?;
    response.headers_mut().extend(length.map(|length| (axum::http::header::CONTENT_LENGTH, length.into())));
    Ok(response)
}

/// Evidence against operators and meters
///
/// Anyone can accuse. `gridsum audit --evidence` checks the proofs.
#[utoipa::path(
    get, path = "/v1/evidence", tag = "audit", params(About),
    responses((status = OK, description = "What this worker holds.", body = Vec<Labelled>)),
)]
pub async fn evidence(service: Service, Query(about): Query<About>) -> impl IntoResponse {
    let recent = service.archive.latest().unwrap_or(0).saturating_sub(EVIDENCE_INTERVALS - 1)..=Interval::MAX;
    let intervals = about.interval.map_or(recent, |interval| interval..=interval);
    let (archive, mut separator) = (service.archive.clone(), "");
    // One interval at a time, since all of them together can take 100 MB.
    let items = move |interval| {
        let mut text = Vec::new();
        for evidence in archive.evidence(interval) {
            text.extend(std::mem::replace(&mut separator, ",").as_bytes());
            serde_json::to_writer(&mut text, &Labelled::from(Accusation(evidence)))?;
        }
        Ok(text)
    };
    let items = service.archive.intervals_with_evidence(intervals).into_iter().map(items);
    let pieces = once(Ok(b"[".into())).chain(items).chain(once(Ok(b"]".into())));
    ([(CONTENT_TYPE, "application/json")], service.stream(Box::new(pieces)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct About {
    /// Only about this interval. The default is the latest 96 that are published, and any after them.
    interval: Option<u64>,
}
