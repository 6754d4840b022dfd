//! Inclusion lists: whole, in pages, and as proof for one meter. A worker serves only its own slice's.

use crate::intervals::At;
use crate::selection::no_district;
use crate::service::Service;
use crate::{Archive, LongFile, Missing, Pieces, Problem};
use axum::Json;
use axum::extract::{Path, Query};
use axum::response::Response;
use gridsum_crypto::merkle;
use gridsum_protocol::label::Label;
use gridsum_protocol::list::{Counts, PAGE_ENTRIES, Page, page_count, slice_leaves};
use gridsum_protocol::schedule::Which;
use gridsum_protocol::totals::{Publication, SignedTotal, Statement};
use gridsum_protocol::{Hash, MeterId, ReportId, Slice, wire};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};

/// How many entries of a download are read at a time.
const PIECE_ENTRIES: usize = 4 * PAGE_ENTRIES;

/// One page of a district's inclusion list
///
/// This worker has `ceil(count / 256)` pages of it. Each leads to this worker's part in the district's statement or, if that
/// has none, in the system's.
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/list", tag = "audit", params(At, PageQuery),
    responses((status = OK, description = "Up to 256 entries in order of meter, with their proof.", body = Page)),
)]
pub async fn page(
    service: Service,
    Path(at): Path<At>,
    Query(query): Query<PageQuery>,
) -> Result<Response, Problem> {
    let at = at.written(&service, LongFile::List).await?;
    let cut = move |archive: &dyn Archive| {
        let (list, name) = (Lists::open(archive, at)?, Some(&*query.district));
        let district =
            list.publication.position(name).ok_or_else(|| no_district(&query.district, &list.publication))?;
        list.page(district, query.page.unwrap_or(0)).map(Json)
    };
    service.respond(1, cut).await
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
    params(At, ("meter" = String, Path, pattern = "^[0-9A-Za-z]{1,20}$", description = "The meter's id, or its number.")),
    responses((status = OK, description = "The meter is on the list.", body = Inclusion)),
)]
pub async fn inclusion(
    service: Service,
    Path((interval, meter)): Path<(Which, Label)>,
) -> Result<Response, Problem> {
    let committee = match interval {
        Which::Interval(interval) => service.archive.committee_chain().committee_at(interval).clone(),
        Which::Latest => service.archive.committee(),
    };
    let slice = committee.slice_of(meter.0);
    if slice != service.archive.slice() {
        return Err(Problem::not_found(format!(
            "meter {meter} is served by each operator's worker {slice}; ask there"
        )));
    }
    let at = At { interval }.written(&service, LongFile::List).await?;
    let prove = move |archive: &dyn Archive| {
        let lists = Lists::open(archive, at)?;
        let unlisted = || format!("meter {meter} is on no list of interval {}", lists.publication.interval());
        lists.prove(meter.0)?.map(Json).ok_or_else(|| Problem::not_found(unlisted()))
    };
    service.respond(1, prove).await
}

/// Proof that a meter is on a district's list.
#[derive(Serialize, ToSchema)]
pub struct Inclusion {
    /// The meter's number.
    meter: String,
    /// The id of its report.
    #[schema(value_type = Hash)]
    report: ReportId,
    /// The page that lists it.
    page: Page,
    /// The page's path leads to the root of this part of the statement's list.
    #[schema(value_type = u16)]
    slice: Slice,
    /// The statement that has that part, and the signatures on it: the district's, or with several workers the system's.
    total: SignedTotal,
}

/// How many entries each district has in this worker's list
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/counts", tag = "audit", params(At),
    responses((status = OK, description = "The counts, with their proof.", body = Counts)),
)]
pub async fn counts(service: Service, Path(at): Path<At>) -> Result<Response, Problem> {
    let at = at.written(&service, LongFile::List).await?;
    let prove = move |archive: &dyn Archive| {
        let lists = Lists::open(archive, at)?;
        let path = lists.slice_leaves()?.map_or(Vec::new(), |leaves| merkle::path(&leaves, leaves.len() - 1));
        Ok(Json(Counts { counts: lists.counts, path }))
    };
    service.respond(1, prove).await
}

/// This worker's whole list
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/entries", tag = "audit", params(At),
    responses((
        status = OK, content_type = "application/octet-stream",
        description = "40 bytes for each entry. Districts come in the order of their statements.",
    )),
)]
pub async fn entries(service: Service, Path(at): Path<At>) -> Result<Response, Problem> {
    let at = at.written(&service, LongFile::List).await?;
    let shared = service.archive.clone();
    let open = move |archive: &dyn Archive| {
        let lists = Lists::open(archive, at)?;
        let (interval, length) =
            (lists.publication.interval(), lists.parts().last().map_or(0, |last| last.end));
        archive.entries(interval, 0..0).map_err(|missing| lists.problem(missing))?;
        let piece = move |start| match shared.entries(interval, start..start + PIECE_ENTRIES) {
            Ok(entries) => Ok(wire::encode_each(&entries)),
            Err(_) => Err(std::io::Error::other("the list is gone")),
        };
        Ok(Box::new((0..length).step_by(PIECE_ENTRIES).map(piece)) as Pieces)
    };
    service.download(open).await
}

/// The reports on this worker's list, without their range proofs
#[utoipa::path(
    get, path = "/v1/intervals/{interval}/stubs", tag = "audit", params(At),
    responses((status = OK, description = "A run of stubs, in any order.", content_type = "application/octet-stream")),
)]
pub async fn stubs(service: Service, Path(at): Path<At>) -> Result<Response, Problem> {
    let at = at.written(&service, LongFile::Stubs).await?;
    let open = move |archive: &dyn Archive| {
        let interval = own_totals(archive, at)?.interval();
        archive
            .stubs(interval)
            .map_err(|missing| missing.problem(format_args!("the reports of interval {interval}")))
    };
    service.download(open).await
}

/// This worker's part of an interval's lists, with the totals over them.
struct Lists<'a> {
    archive: &'a dyn Archive,
    publication: Arc<Publication>,
    /// How many entries each district has.
    counts: Vec<u32>,
}

/// The lead worker has another slice's list and reports, so nobody who asks for those is sent there.
fn own_totals(archive: &dyn Archive, at: At) -> Result<Arc<Publication>, Problem> {
    match at.interval {
        Which::Interval(interval)
            if interval < archive.totals_floor()
                && matches!(archive.around(interval, None), Err(Missing::AtLead)) =>
        {
            Err(Missing::Pruned.problem(format_args!("the list of interval {interval}")))
        }
        _ => at.publication(archive),
    }
}

impl<'a> Lists<'a> {
    fn open(archive: &'a dyn Archive, at: At) -> Result<Self, Problem> {
        let mut lists = Self { archive, publication: own_totals(archive, at)?, counts: Vec::new() };
        let count = |it: &Statement| it.list.get(usize::from(archive.slice())).map_or(0, |part| part.count);
        lists.counts = match lists.is_under_system() {
            true => archive.counts(lists.publication.interval()).map_err(|missing| lists.problem(missing))?,
            false => lists.publication.districts().iter().map(count).collect(),
        };
        Ok(lists)
    }

    fn is_under_system(&self) -> bool {
        self.publication.slice_part(self.archive.slice()).is_some()
    }

    /// The leaves of this worker's part in the system's statement, if it has one there.
    fn slice_leaves(&self) -> Result<Option<Vec<Hash>>, Problem> {
        let pages = self.is_under_system().then(|| self.archive.all_leaves(self.publication.interval()));
        let pages = pages.transpose().map_err(|missing| self.problem(missing))?;
        Ok(pages.map(|pages| slice_leaves(pages, &self.counts)))
    }

    fn page(&self, district: usize, index: u32) -> Result<Page, Problem> {
        let (interval, part) = (self.publication.interval(), self.parts().nth(district).unwrap_or_default());
        let leaves = self.archive.leaves(interval, district).map_err(|missing| self.problem(missing))?;
        let Some(start) = part.clone().step_by(PAGE_ENTRIES).nth(index as usize) else {
            let pages = leaves.len();
            return Err(Problem::not_found(format!(
                "this worker's part of that list has {pages} pages, counted from 0"
            )));
        };
        let entries = self.archive.entries(interval, start..part.end.min(start + PAGE_ENTRIES));
        let entries = entries.map_err(|missing| self.problem(missing))?;
        let (index, leaves) = match self.slice_leaves()? {
            Some(all) => (page_count(&self.counts[..district]) as u32 + index, all),
            None => (index, leaves),
        };
        Ok(Page { index, entries, path: merkle::path(&leaves, index as usize) })
    }

    fn prove(&self, meter: MeterId) -> Result<Option<Inclusion>, Problem> {
        let position = self.archive.position(self.publication.interval(), meter);
        let Some(position) = position.map_err(|missing| self.problem(missing))? else { return Ok(None) };
        let Some((district, part)) = self.parts().enumerate().find(|(_, part)| part.contains(&position))
        else {
            return Ok(None);
        };
        let page = self.page(district, ((position - part.start) / PAGE_ENTRIES) as u32)?;
        let report = page.entries.iter().find(|listed| listed.meter == meter).map(|listed| listed.report);
        let (meter, slice) = (meter.to_string(), self.archive.slice());
        let holder = if self.is_under_system() { self.publication.districts().len() } else { district };
        let found = report.zip(self.publication.total(holder));
        Ok(found.map(|(report, total)| Inclusion { meter, report, page, slice, total }))
    }

    /// Where each district's entries are in this worker's list.
    fn parts(&self) -> impl Iterator<Item = Range<usize>> {
        self.counts.iter().scan(0, |end, count| {
            let start = *end;
            *end += *count as usize;
            Some(start..*end)
        })
    }

    fn problem(&self, missing: Missing) -> Problem {
        missing.problem(format_args!("the list of interval {}", self.publication.interval()))
    }
}
