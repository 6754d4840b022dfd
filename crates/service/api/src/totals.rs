//! Totals by district and time, in each format.

use crate::intervals::signed_total;
use crate::selection::{Scope, Selection, Totals, found};
use crate::service::Service;
use crate::whole::{self, Format};
use crate::{Archive, Missing, Problem};
use axum::Json;
use axum::http::Uri;
use axum::http::header::{CONTENT_TYPE, LINK};
use axum::response::{IntoResponse, Response};
use gridsum_protocol::Interval;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::estimate::Classes;
use gridsum_protocol::row::Row;
use gridsum_protocol::totals::{Publication, SignedTotal, Statement};
use serde::Serialize;
use utoipa::ToSchema;

/// Totals as JSON
///
/// With no parameters: the latest interval, for every district and the system.
#[utoipa::path(
    get, path = "/v1/totals", tag = "tables", operation_id = "totals", params(Selection),
    responses((status = OK, description = "One page of rows.", body = Totals<Row>)),
)]
pub async fn json(service: Service, uri: Uri, selection: Selection) -> Result<Response, Problem> {
    table(service, uri, selection, |page, _| Ok(Json(page))).await
}

/// Totals as CSV
///
/// The columns are the fields of a row in JSON. It is never paged: it is whole, or an error.
#[utoipa::path(
    get, path = "/v1/totals.csv", tag = "tables", operation_id = "totals_csv", params(Selection),
    responses((status = OK, description = "A header, and all the rows.", body = String, content_type = "text/csv")),
)]
pub async fn csv(service: Service, selection: Selection) -> Result<Response, Problem> {
    selection.refuse_periods()?;
    let selection = selection.with_roster(&service).await?;
    let schedule = *service.archive.committee().schedule();
    let rows = move |selection: &Selection, publication: Option<&Publication>| {
        let Some(publication) = publication else { return Vec::new() };
        selection
            .among(publication)
            .map(|each| Row::new(&schedule, publication, each, selection.classes(each)))
            .collect()
    };
    whole::table(service, Format::Csv(&Row::COLUMNS), selection, rows).await
}

/// Totals as Green Button XML
///
/// One usage point for each district, with readings of net flow in Wh. A refused total has no reading.
#[utoipa::path(
    get, path = "/v1/totals.xml", tag = "tables", operation_id = "totals_xml", params(Selection),
    responses((status = OK, description = "One page, as an ESPI feed.", body = String, content_type = "application/atom+xml")),
)]
pub async fn green_button(service: Service, uri: Uri, selection: Selection) -> Result<Response, Problem> {
    let render = |page: Totals<Row>, committee: &Committee| {
        let feed = crate::green_button::Feed { page: &page, committee };
        Ok(([(CONTENT_TYPE, "application/atom+xml; charset=utf-8")], feed.to_string()))
    };
    table(service, uri, selection, render).await
}

/// One district's totals over time, or the system's, each with its proof
///
/// Without `district`, the system's. For all districts at once, fetch each interval's totals.
#[utoipa::path(
    get, path = "/v1/signed-totals", tag = "signed", operation_id = "signed_totals", params(Selection),
    responses((status = OK, description = "One page of rows with proofs.", body = Totals<SignedRow>)),
)]
pub async fn signed(service: Service, uri: Uri, mut selection: Selection) -> Result<Response, Problem> {
    let is_one = match selection.district.len() {
        0 => *selection.scope.get_or_insert(Scope::System) == Scope::System,
        count => count == 1,
    };
    if !is_one {
        return Err(Problem::bad_request(
            "name one district; /v1/intervals/latest proves all of them at once",
        ));
    }
    let selection = selection.with_roster(&service).await?;
    let span = selection.span(&*service.archive)?;
    let answer = move |archive: &dyn Archive| {
        let district = selection.district.first().map(String::as_str);
        let row = |interval| {
            let row = SignedRow::read(archive, interval, district, |total| selection.classes(total));
            Ok(Vec::from_iter(found(interval, row)?.flatten()))
        };
        let page = selection.page(archive, uri.path(), row)?;
        Ok((link(&page), Json(page)).into_response())
    };
    service.respond(span, answer).await
}

/// A row with its proof. Only the proof is signed, so whoever verifies it should read the figures from it too.
#[derive(Serialize, ToSchema)]
pub struct SignedRow {
    #[serde(flatten)]
    row: Row,
    proof: SignedTotal,
}

impl SignedRow {
    /// `None` if the interval has no such district.
    pub fn read(
        archive: &dyn Archive,
        interval: Interval,
        district: Option<&str>,
        classes: impl Fn(&Statement) -> Classes,
    ) -> Result<Option<Self>, Missing> {
        let Some(proof) = signed_total(archive, interval, district)? else { return Ok(None) };
        // Only the system's estimate rests on other statements.
        let whole = district.is_none().then(|| archive.publication(interval)).transpose()?;
        let (parts, classes) = (whole.iter().flat_map(|it| it.districts()), classes(&proof.statement));
        let row = Row::of_parts(archive.committee().schedule(), interval, &proof.statement, parts, classes);
        Ok(Some(Self { row, proof }))
    }
}

async fn table<R: IntoResponse>(
    service: Service,
    uri: Uri,
    selection: Selection,
    render: impl FnOnce(Totals<Row>, &Committee) -> Result<R, Problem> + Send + 'static,
) -> Result<Response, Problem> {
    let selection = selection.with_roster(&service).await?;
    let span = selection.span(&*service.archive)?;
    let answer = move |archive: &dyn Archive| {
        let committee = archive.committee();
        let rows = |interval| {
            let Some(totals) = selection.read(archive, interval)? else { return Ok(Vec::new()) };
            let row = |total| Row::new(committee.schedule(), &totals, total, selection.classes(total));
            Ok(selection.among(&totals).map(row).collect())
        };
        let page = selection.page(archive, uri.path(), rows)?;
        Ok((link(&page), render(page, &committee)?).into_response())
    };
    service.respond(span, answer).await
}

fn link<T>(page: &Totals<T>) -> Option<[(axum::http::HeaderName, String); 1]> {
    page.next.as_ref().map(|next| [(LINK, format!("<{next}>; rel=\"next\""))])
}
