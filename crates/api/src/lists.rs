//! Inclusion lists: whole, in pages, and as proof for one meter. A worker serves only its own slice's.

use crate::intervals::{At, no_district};
use crate::service::Service;
use crate::{Archive, Problem, Seekable};
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use gridsum_protocol::list::{Listed, PAGE_ENTRIES, Page, Part};
use gridsum_protocol::schedule::Which;
use gridsum_protocol::totals::{Publication, SignedTotal};
use gridsum_protocol::{Hash, MeterId, Slice, wire};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::io::SeekFrom;
use std::ops::Range;
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};

/// One page of a district's inclusion list
///
/// The district's statement has one part for each worker. This worker's has `ceil(count / 256)` pages.
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/list", tag = "audit", params(At, PageQuery),
    responses((status = OK, description = "Up to 256 entries in order of meter, with their proof.", body = Page)),
)]
pub async fn page(
    State(service): State<Service>,
    Path(at): Path<At>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page>, Problem> {
    let cut = move |archive: &dyn Archive| {
        let (mut list, name) = (List::open(archive, at)?, Some(&*query.district));
        let district = list.publication.position(name).ok_or_else(|| no_district(name))?;
        list.page(district, query.page.unwrap_or(0))
    };
    service.read(cut).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct PageQuery {
    /// The district's name.
    district: String,
    /// Counted from 0, the default.
    page: Option<u32>,
}

/// Proof that one meter was counted
///
/// A 404 proves nothing. That a meter was not counted shows in the pages on either side of its place.
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/meters/{meter}", tag = "audit",
    params(At, ("meter" = String, Path, pattern = "^[0-9]{1,20}$", description = "The meter's number.")),
    responses((status = OK, description = "The meter is on the list.", body = Inclusion)),
)]
pub async fn inclusion(
    State(service): State<Service>,
    Path((interval, meter)): Path<(Which, MeterId)>,
) -> Result<Json<Inclusion>, Problem> {
    let slice = service.archive.committee().slice_of(meter);
    if slice != service.archive.slice() {
        return Err(Problem::not_found(format!(
            "meter {meter} is served by each operator's worker {slice}; ask there"
        )));
    }
    service.read(move |archive| List::open(archive, At { interval })?.prove(meter)).await.map(Json)
}

/// Proof that a meter is on a district's list.
#[derive(Serialize, ToSchema)]
pub struct Inclusion {
    /// The meter's number.
    meter: String,
    /// The id of its report.
    report: Hash,
    /// The page that lists it.
    page: Page,
    /// The page's path leads to the root of this part of the statement's list.
    #[schema(value_type = u16)]
    slice: Slice,
    /// The district's statement, and the signatures on it.
    total: SignedTotal,
}

/// This worker's whole list
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/entries", tag = "audit", params(At),
    responses((
        status = OK, content_type = "application/octet-stream",
        description = "40 bytes for each entry. Districts come in the order of their statements.",
    )),
)]
pub async fn entries(State(service): State<Service>, Path(at): Path<At>) -> Result<Response, Problem> {
    service.download(move |archive| Ok(List::open(archive, at)?.file)).await
}

/// The reports on this worker's list, without their range proofs
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/stubs", tag = "audit", params(At),
    responses((status = OK, description = "Stubs back to back, in any order.", content_type = "application/octet-stream")),
)]
pub async fn stubs(State(service): State<Service>, Path(at): Path<At>) -> Result<Response, Problem> {
    let open = move |archive: &dyn Archive| {
        let interval = at.publication(archive)?.interval();
        archive
            .stubs(interval)
            .map_err(|missing| missing.problem(format_args!("every report of interval {interval}")))
    };
    service.download(open).await
}

/// A slice's list, read only where it is needed.
struct List {
    publication: Arc<Publication>,
    slice: Slice,
    file: Box<dyn Seekable>,
    /// Each district's part, and where its entries are.
    parts: Vec<(Part, Range<u64>)>,
}

impl List {
    fn open(archive: &dyn Archive, at: At) -> Result<Self, Problem> {
        let (publication, slice) = (at.publication(archive)?, archive.slice());
        let interval = publication.interval();
        let file = archive
            .list(interval)
            .map_err(|missing| missing.problem(format_args!("the list of interval {interval}")))?;
        let mut end = 0;
        let parts = publication.districts().iter().map(|statement| {
            let part = statement.list.get(usize::from(slice)).copied().unwrap_or_default();
            let start = end;
            end += u64::from(part.count);
            (part, start..end)
        });
        Ok(Self { parts: parts.collect(), publication, slice, file })
    }

    fn page(&mut self, district: usize, index: u32) -> Result<Page, Problem> {
        let (part, span) = self.parts[district].clone();
        let past_end = || {
            Problem::not_found(format!(
                "this worker's part of that list has {} pages, counted from 0",
                part.pages()
            ))
        };
        let page = Page::of(&self.read(span)?, index).ok_or_else(past_end)?;
        // Readers would take a damaged disk for a lie.
        if part.holds(&page) {
            Ok(page)
        } else {
            Err(Problem::internal("a stored list is not the one that was signed"))
        }
    }

    fn prove(&mut self, meter: MeterId) -> Result<Inclusion, Problem> {
        for district in 0..self.parts.len() {
            let span = self.parts[district].1.clone();
            if let Some((position, report)) = self.search(span.clone(), meter)?
                && let Some(total) = self.publication.total(district)
            {
                let page = self.page(district, ((position - span.start) / PAGE_ENTRIES as u64) as u32)?;
                return Ok(Inclusion { meter: meter.to_string(), report, page, slice: self.slice, total });
            }
        }
        Err(Problem::not_found(format!(
            "meter {meter} is on no list of interval {}",
            self.publication.interval()
        )))
    }

    /// A binary search on disk, so that a proof costs a few reads in each district and not the whole list.
    fn search(&mut self, mut span: Range<u64>, meter: MeterId) -> Result<Option<(u64, Hash)>, Problem> {
        while !span.is_empty() {
            let middle = span.start.midpoint(span.end);
            let listed = self.read(middle..middle + 1)?[0];
            match listed.meter.cmp(&meter) {
                Ordering::Less => span.start = middle + 1,
                Ordering::Greater => span.end = middle,
                Ordering::Equal => return Ok(Some((middle, listed.report))),
            }
        }
        Ok(None)
    }

    fn read(&mut self, span: Range<u64>) -> Result<Vec<Listed>, Problem> {
        let mut bytes = vec![0; (span.end - span.start) as usize * Listed::BYTES];
        self.file.seek(SeekFrom::Start(span.start * Listed::BYTES as u64)).map_err(Problem::internal)?;
        self.file.read_exact(&mut bytes).map_err(Problem::internal)?;
        bytes.chunks(Listed::BYTES).map(|entry| wire::decode(entry).map_err(Problem::internal)).collect()
    }
}
