//! One interval's signed totals.

use crate::selection::{PAGE_INTERVALS_MAX, no_district};
use crate::service::Service;
use crate::{Archive, LongFile, Missing, Problem};
use axum::Json;
use axum::extract::{Path, Query};
use axum::http::header::{ACCEPT, CONTENT_TYPE, VARY};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use gridsum_protocol::excerpt::Excerpt;
use gridsum_protocol::outage::Coverage;
use gridsum_protocol::schedule::Which;
use gridsum_protocol::totals::{Publication, SUMMARY_MEDIA_TYPE, SignedTotal};
use gridsum_protocol::{Interval, wire};
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

const WAIT_MS_MAX: u64 = 30_000;
/// A reader holds an answer whole before it verifies it, so it must know a bound.
const RUN_BYTES: usize = 4 << 20;
/// With more statements than this, a reader that accepts only the summary is given that.
const SHORT_STATEMENTS_MAX: usize = 1024;
/// So many intervals' excerpts are sent at a time.
const PIECE_EXCERPTS: usize = 32;

/// An interval's totals
///
/// One statement for each district, then the system's, under one signed root. With over 1,023 districts, a reader that
/// accepts `application/vnd.gridsum.summary+json` gets only `signed`, and can fetch the rest from `/v1/publications`.
#[utoipa::path(
    get, path = "/v1/intervals/{interval}", tag = "signed", params(At, Wait),
    responses((status = OK, description = "The totals.", body = Publication)),
)]
pub async fn publication(
    service: Service,
    Path(at): Path<At>,
    Query(wait): Query<Wait>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let accepted = headers.get(ACCEPT).and_then(|accepted| accepted.to_str().ok());
    let takes_summary = accepted.is_some_and(|accepted| accepted.contains(SUMMARY_MEDIA_TYPE));
    let render = move |found: Arc<Publication>| match takes_summary
        && found.statements.len() > SHORT_STATEMENTS_MAX
    {
        true => ([(VARY, "accept"), (CONTENT_TYPE, SUMMARY_MEDIA_TYPE)], Json(&found.signed)).into_response(),
        false => ([(VARY, "accept")], Json(&*found)).into_response(),
    };
    let wait_ms = wait.wait_ms.unwrap_or(0);
    if wait_ms > WAIT_MS_MAX {
        return Err(Problem::bad_request(format!("wait_ms may be at most {WAIT_MS_MAX}")));
    }
    let deadline = Instant::now() + Duration::from_millis(wait_ms);
    let mut changes = service.archive.changes();
    loop {
        let answer =
            move |archive: &dyn Archive| Ok(at.find(archive)?.map(render).ok_or(StatusCode::NOT_FOUND));
        let response = service.respond(1, answer).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        if !matches!(timeout_at(deadline, changes.next()).await, Ok(Some(()))) {
            return Err(at.unpublished());
        }
    }
}

/// One total, with its proof
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/total", tag = "signed", params(At, Whose),
    responses((status = OK, description = "The total, or the signed refusal to give it.", body = SignedTotal)),
)]
pub async fn total(
    service: Service,
    Path(at): Path<At>,
    Query(whose): Query<Whose>,
) -> Result<Json<SignedTotal>, Problem> {
    let find = move |archive: &dyn Archive| {
        let district = whose.district.as_deref();
        match at
            .read(archive, |interval| signed_total(archive, interval, district))?
            .ok_or_else(|| at.unpublished())?
        {
            Some(total) => Ok(total),
            None => Err(no_district(district.unwrap_or_default(), &*at.publication(archive)?)),
        }
    };
    service.read(find).await.map(Json)
}

/// `None` if the interval has no such district.
pub fn signed_total(
    archive: &dyn Archive,
    interval: Interval,
    district: Option<&str>,
) -> Result<Option<SignedTotal>, Missing> {
    Ok(archive
        .around(interval, district)?
        .into_iter()
        .find(|it| it.statement.district.as_deref() == district))
}

/// Whether readings are going missing
///
/// It tells districts that are refused for want of readings from those that are too small.
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/coverage", tag = "tables", params(At),
    responses((status = OK, description = "What the interval's figures show.", body = Coverage)),
)]
pub async fn coverage(service: Service, Path(at): Path<At>) -> Result<Response, Problem> {
    let judge = move |archive: &dyn Archive| {
        let publication = at.publication(archive)?;
        let rule = archive.committee_chain().committee_at(publication.interval()).terms().rule();
        Ok(Json(Coverage::of(rule, publication.districts())))
    };
    service.respond(1, judge).await
}

/// Many intervals' totals, in binary
///
/// The version byte, then publications back to back, oldest first. Those that this worker lacks are left out. It ends
/// once it has 4 MiB, or has spanned 3,000 intervals: ask again for the rest.
#[utoipa::path(
    get, path = "/v1/publications", tag = "signed", params(Run),
    responses((status = OK, description = "The publications.", content_type = "application/octet-stream")),
)]
pub async fn publications(service: Service, Query(run): Query<Run>) -> Response {
    if run.first < service.archive.totals_floor() {
        return Missing::AtLead.problem("such old totals").into_response();
    }
    let (archive, mut sent_bytes) = (service.archive.clone(), 0);
    let piece = move |interval| {
        let found = (sent_bytes < RUN_BYTES).then(|| archive.publication(interval))?;
        let piece = found.map(|publication| wire::encode(&*publication)).unwrap_or_default();
        sent_bytes += piece.len();
        Some(piece)
    };
    let pieces = (run.first..=run.last).take(PAGE_INTERVALS_MAX).map_while(piece);
    binary(&service, pieces)
}

/// One district over many intervals, with proofs, in binary
///
/// The version byte, then excerpts back to back, oldest first: each about a kilobyte. An interval without that district has
/// one that proves it. Intervals that this worker lacks are left out. It ends once it has spanned 3,000.
#[utoipa::path(
    get, path = "/v1/excerpts", tag = "signed", params(DistrictRun),
    responses((status = OK, description = "The excerpts.", content_type = "application/octet-stream")),
)]
pub async fn excerpts(
    service: Service,
    Query(DistrictRun { district, first, last }): Query<DistrictRun>,
) -> Response {
    if first < service.archive.totals_floor() {
        return Missing::AtLead.problem("such old totals").into_response();
    }
    let (archive, chain) = (service.archive.clone(), service.archive.committee_chain());
    let excerpt = move |interval| {
        Excerpt::of(
            archive.around(interval, Some(&district)).ok()?,
            chain.committee_at(interval).threshold().quorum(),
        )
    };
    let mut intervals = (first..=last).take(PAGE_INTERVALS_MAX).peekable();
    let piece = move || {
        intervals.peek()?;
        Some(wire::encode_each(&Vec::from_iter(intervals.by_ref().take(PIECE_EXCERPTS).filter_map(&excerpt))))
    };
    binary(&service, std::iter::from_fn(piece))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct DistrictRun {
    /// The district's name.
    district: String,
    /// The number of the first interval.
    first: u64,
    /// That of the last.
    last: u64,
}

fn binary(service: &Service, pieces: impl Iterator<Item = Vec<u8>> + Send + 'static) -> Response {
    let pieces = [vec![wire::VERSION]].into_iter().chain(pieces).map(Ok);
    ([(CONTENT_TYPE, "application/octet-stream")], service.stream_intervals(Box::new(pieces))).into_response()
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Run {
    /// The number of the first interval.
    first: u64,
    /// That of the last.
    last: u64,
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct At {
    /// The interval's number, or `latest`.
    #[param(value_type = String, pattern = "^(latest|[0-9]{1,19})$", example = "latest")]
    pub interval: Which,
}

impl At {
    /// Settles which interval `latest` is, and waits until this file of it is no longer being written.
    pub async fn written(self, service: &Service, file: fn(Interval) -> LongFile) -> Result<Self, Problem> {
        let Some(interval) = self.number(&*service.archive) else { return Ok(self) };
        service.wait_for(file(interval)).await.map(|()| Self { interval: Which::Interval(interval) })
    }

    fn number(self, archive: &dyn Archive) -> Option<Interval> {
        match self.interval {
            Which::Interval(interval) => Some(interval),
            Which::Latest => archive.latest(),
        }
    }

    pub fn publication(self, archive: &dyn Archive) -> Result<Arc<Publication>, Problem> {
        self.find(archive)?.ok_or_else(|| self.unpublished())
    }

    pub fn find(self, archive: &dyn Archive) -> Result<Option<Arc<Publication>>, Problem> {
        self.read(archive, |interval| archive.publication(interval))
    }

    fn read<T>(
        self,
        archive: &dyn Archive,
        read: impl FnOnce(Interval) -> Result<T, Missing>,
    ) -> Result<Option<T>, Problem> {
        let Some(interval) = self.number(archive) else { return Ok(None) };
        match read(interval) {
            Ok(found) => Ok(Some(found)),
            Err(Missing::Absent) => Ok(None),
            Err(missing) => Err(missing.problem(format_args!("the totals of interval {interval}"))),
        }
    }

    fn unpublished(self) -> Problem {
        Problem::not_found(match self.interval {
            Which::Latest => "no interval is published here yet".into(),
            Which::Interval(interval) => format!("interval {interval} is not published here yet"),
        })
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    /// Hold the request for up to this many milliseconds, until the totals are published.
    #[param(maximum = 30_000)]
    wait_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Whose {
    /// The district's name. Without it, the system.
    pub district: Option<String>,
}
