//! The HTTP API through which anyone reads what a committee has published.
//!
//! It serves an [`Archive`], and knows nothing else of the [`mirror`] that keeps one. Each handler is declared once,
//! and both the router and the OpenAPI document at `/openapi.json` are made from those declarations. The [`page`] reads it.

mod archive;
mod documents;
mod energy;
pub mod espi;
mod events;
mod green_button;
mod industry;
mod intervals;
mod lists;
pub mod mirror;
pub mod page;
mod problem;
mod selection;
mod service;
mod totals;
mod whole;

pub use archive::{Archive, LongFile, Missing, Pieces};
pub use gridsum_http::Problem;

use axum::body::Bytes;
use axum::http::Method;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, HeaderName, LINK};
use axum::{Router, middleware, routing};
use service::Shared;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tower_http::cors::{Any, CorsLayer};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

/// Serves `archive`, beside the caller's `own` routes. Every error of either becomes a [`Problem`].
///
/// It starts the threads that read the archive, which use the calling runtime for files.
pub fn router(archive: Arc<dyn Archive>, own: OpenApiRouter) -> io::Result<Router> {
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(totals::json))
        .routes(routes!(totals::csv))
        .routes(routes!(totals::green_button))
        .routes(routes!(totals::signed))
        .routes(routes!(energy::json))
        .routes(routes!(energy::csv))
        .routes(routes!(events::events))
        .routes(routes!(intervals::publication))
        .routes(routes!(intervals::total))
        .routes(routes!(intervals::coverage))
        .routes(routes!(intervals::publications))
        .routes(routes!(intervals::excerpts))
        .routes(routes!(lists::counts))
        .routes(routes!(lists::page))
        .routes(routes!(lists::inclusion))
        .routes(routes!(lists::entries))
        .routes(routes!(lists::stubs))
        .routes(routes!(documents::committee))
        .routes(routes!(documents::handover))
        .routes(routes!(documents::announcement))
        .routes(routes!(documents::adoption))
        .routes(routes!(documents::roster))
        .routes(routes!(documents::evidence))
        .with_state(Shared::new(archive.clone())?)
        .layer(middleware::map_response_with_state(archive, problem::point_to_lead))
        .layer(any_origin())
        .merge(own)
        .split_for_parts();
    problem::document(&mut document);
    let document = ([(CONTENT_TYPE, "application/json")], Bytes::from(serde_json::to_vec(&document)?));
    let router = router.route("/openapi.json", routing::get(document).layer(any_origin()));
    Ok(router.layer(middleware::map_response(problem::wrap_errors)))
}

/// Lets a page from any host read. One that verifies totals is best served from a host that its reader trusts,
/// which need not be an operator.
pub fn any_origin() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET, Method::HEAD])
        .allow_headers([AUTHORIZATION, CONTENT_TYPE, HeaderName::from_static("last-event-id")])
        .expose_headers([LINK])
        .max_age(Duration::from_secs(3600))
}

#[derive(OpenApi)]
#[openapi(
    info(
        title = "gridsum",
        description = "Exact energy totals while no party sees one household's reading. One operator may lie: \
            believe a total only once its signatures verify against a committee file that you trust.",
    ),
    components(schemas(Problem, selection::Scope, gridsum_protocol::period::Per)),
    tags(
        (name = "tables", description = "Totals as rows, on this operator's word alone."),
        (name = "signed", description = "Totals with all that is needed to verify them."),
        (name = "audit", description = "The public data under the totals."),
    )
)]
struct Document;
