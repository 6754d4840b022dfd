//! Inclusion lists: whole, in pages, and as proof for one meter. A worker serves only its own slice's.

use crate::intervals::{At, no_district};
use crate::service::Service;
use crate::{Archive, List, Pieces, Problem};
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use gridsum_protocol::list::{PAGE_ENTRIES, Page};
use gridsum_protocol::schedule::Which;
use gridsum_protocol::totals::{Publication, SignedTotal};
use gridsum_protocol::{Hash, MeterId, Slice, wire};
use serde::{Deserialize, Serialize};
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
        let (list, name) = (Lists::open(archive, at)?, Some(&*query.district));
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
    let committee = match interval {
        Which::Interval(interval) => service.archive.history().charter().committee_at(interval).clone(),
        Which::Latest => service.archive.committee(),
    };
    let slice = committee.slice_of(meter);
    if slice != service.archive.slice() {
        return Err(Problem::not_found(format!(
            "meter {meter} is served by each operator's worker {slice}; ask there"
        )));
    }
    let prove = move |archive: &dyn Archive| {
        let lists = Lists::open(archive, At { interval })?;
        let unlisted = || format!("meter {meter} is on no list of interval {}", lists.publication.interval());
        lists.prove(meter).ok_or_else(|| Problem::not_found(unlisted()))
    };
    service.read(prove).await.map(Json)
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
    service.download(move |archive| Ok(Lists::open(archive, at)?.into_pieces())).await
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
            .map_err(|missing| missing.problem(format_args!("the reports of interval {interval}")))
    };
    service.download(open).await
}

/// This worker's part of an interval's lists, with the totals over them.
struct Lists {
    publication: Arc<Publication>,
    slice: Slice,
    list: Box<dyn List>,
}

impl Lists {
    fn open(archive: &dyn Archive, at: At) -> Result<Self, Problem> {
        let publication = at.publication(archive)?;
        let interval = publication.interval();
        let list = archive
            .list(interval)
            .map_err(|missing| missing.problem(format_args!("the list of interval {interval}")))?;
        Ok(Self { publication, slice: archive.slice(), list })
    }

    fn page(&self, district: usize, index: u32) -> Result<Page, Problem> {
        let entries = self.list.district(district);
        let pages = entries.len().div_ceil(PAGE_ENTRIES);
        let past_end = || format!("this worker's part of that list has {pages} pages, counted from 0");
        Page::of(entries, index).ok_or_else(|| Problem::not_found(past_end()))
    }

    fn prove(&self, meter: MeterId) -> Option<Inclusion> {
        (0..self.publication.districts().len()).find_map(|district| {
            let entries = self.list.district(district);
            let position = entries.binary_search_by_key(&meter, |listed| listed.meter).ok()?;
            Some(Inclusion {
                meter: meter.to_string(),
                report: entries[position].report,
                page: Page::of(entries, (position / PAGE_ENTRIES) as u32)?,
                slice: self.slice,
                total: self.publication.total(district)?,
            })
        })
    }

    fn into_pieces(self) -> Pieces {
        let pages = |district| {
            (0..self.list.district(district).len().div_ceil(PAGE_ENTRIES)).map(move |page| (district, page))
        };
        let pages: Vec<_> = (0..self.publication.districts().len()).flat_map(pages).collect();
        Box::new(pages.into_iter().map(move |(district, page)| {
            let entries = self.list.district(district).iter().skip(page * PAGE_ENTRIES).take(PAGE_ENTRIES);
            Ok(wire::encode_each(entries))
        }))
    }
}
