//! One interval's signed totals.

use crate::service::Service;
use crate::{Archive, Missing, Problem};
use axum::Json;
use axum::extract::{Path, Query};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use gridsum_protocol::schedule::Which;
use gridsum_protocol::totals::{Publication, SignedTotal};
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

const WAIT_MS_MAX: u64 = 30_000;

/// An interval's totals
///
/// One statement for each district, then the system's, under one signed root.
#[utoipa::path(
    get, path = "/v1/intervals/{interval}", tag = "signed", params(At, Wait),
    responses((status = OK, description = "The totals.", body = Publication)),
)]
pub async fn publication(
    service: Service,
    Path(at): Path<At>,
    Query(wait): Query<Wait>,
) -> Result<Response, Problem> {
    let wait_ms = wait.wait_ms.unwrap_or(0);
    if wait_ms > WAIT_MS_MAX {
        return Err(Problem::bad_request(format!("wait_ms may be at most {WAIT_MS_MAX}")));
    }
    let deadline = Instant::now() + Duration::from_millis(wait_ms);
    let mut changes = service.archive.changes();
    loop {
        let answer =
            move |archive: &dyn Archive| Ok(at.find(archive)?.map(|found| Json(&*found).into_response()));
        if let Some(response) = service.read(answer).await? {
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
        let (publication, district) = (at.publication(archive)?, whose.district.as_deref());
        signed_total(&publication, district).ok_or_else(|| no_district(district))
    };
    service.read(find).await.map(Json)
}

pub fn signed_total(publication: &Publication, district: Option<&str>) -> Option<SignedTotal> {
    publication.total(publication.position(district)?)
}

pub fn no_district(name: Option<&str>) -> Problem {
    Problem::not_found(format!(
        "there is no district {:?}; /v1/totals lists them all",
        name.unwrap_or_default()
    ))
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct At {
    /// The interval's number, or `latest`.
    #[param(value_type = String, pattern = "^(latest|[0-9]{1,19})$", example = "latest")]
    pub interval: Which,
}

impl At {
    pub fn publication(self, archive: &dyn Archive) -> Result<Arc<Publication>, Problem> {
        self.find(archive)?.ok_or_else(|| self.unpublished())
    }

    pub fn find(self, archive: &dyn Archive) -> Result<Option<Arc<Publication>>, Problem> {
        let interval = match self.interval {
            Which::Interval(interval) => Some(interval),
            Which::Latest => archive.latest(),
        };
        let Some(interval) = interval else { return Ok(None) };
        match archive.publication(interval) {
            Ok(publication) => Ok(Some(publication)),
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
