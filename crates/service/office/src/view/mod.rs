//! The settlement view: a page, and the JSON that it reads. It shows what homes owe, so it is the utility's alone.
//!
//! It only reads the store, and has a port and a process of its own, away from those that meters can reach.

mod downloads;
mod overview;

use crate::settlement::{Bill, Settlement, Tariffs};
use crate::store::{Progress, Store};
use anyhow::ensure;
use axum::extract::{Path, Query, Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, HOST};
use axum::http::{HeaderValue, StatusCode, uri::Authority};
use axum::middleware::{map_request, map_response};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use gridsum_http::{Problem, Server, Settings};
use gridsum_protocol::label::Label;
use jiff::civil::Date;
use overview::{Invoices, Overview, Overviews};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// A bound view.
pub struct View {
    server: Server,
    router: Router,
}

struct ViewState {
    store: Store,
    tariff: PathBuf,
    overviews: Overviews,
    downloads: Arc<Semaphore>,
}

impl View {
    /// If the settings name any client, all data needs a token. Beyond loopback they must, and must have TLS.
    pub fn bind(
        address: SocketAddr,
        mut settings: Settings,
        store: Store,
        tariff: PathBuf,
    ) -> anyhow::Result<Self> {
        let needs_token = !settings.access.clients.is_empty() || !settings.access.anonymous_reads;
        ensure!(
            address.ip().is_loopback() || (needs_token && settings.tls.is_some()),
            "the view shows homes' bills, so on {address} it needs a --config with a token from `gridsum token` \
             and a certificate from `gridsum certificate`"
        );
        settings.access.anonymous_reads = !needs_token;
        let downloads = Semaphore::new(downloads::AT_ONCE).into();
        let mut router = Router::new()
            .route("/v1/periods", get(periods))
            .route("/v1/periods/{day}", get(overview))
            .route("/v1/periods/{day}/invoices", get(invoices))
            .route("/v1/periods/{day}/meters/{meter}", get(bills))
            .route("/v1/periods/{day}/files/{name}", get(downloads::file))
            .with_state(Arc::new(ViewState { store, tariff, overviews: Overviews::default(), downloads }))
            .merge(gridsum_page::settlement_router())
            .layer(map_response(keep_private));
        if !needs_token {
            router = router.layer(map_request(only_this_machine));
        }
        Ok(Self { server: Server::bind(address, settings)?, router })
    }

    /// Where a browser finds it.
    pub fn url(&self) -> io::Result<String> {
        Ok(self.server.url()? + "/")
    }

    /// Serves until `stop` completes.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> io::Result<()> {
        self.server.serve(self.router, stop).await
    }
}

impl ViewState {
    /// That of the period which includes this day.
    async fn first_day(&self, day: Date) -> Result<Date, Problem> {
        let periods = self.store.periods().await.map_err(failure)?;
        let period = periods.iter().find(|period| period.day(day).is_some());
        Ok(period.ok_or_else(|| Problem::not_found(format!("no calendar includes {day}")))?.first_day)
    }

    /// It is read each time, so that no bill has old prices.
    async fn tariff(&self, settlement: &Settlement) -> Result<Tariffs, Problem> {
        Tariffs::read(&self.tariff, settlement).await.map_err(failure)
    }
}

async fn periods(State(state): State<Arc<ViewState>>) -> Result<Json<Vec<Progress>>, Problem> {
    state.store.progress().await.map(Json).map_err(failure)
}

async fn overview(
    State(state): State<Arc<ViewState>>,
    Path(day): Path<Date>,
) -> Result<Json<Overview>, Problem> {
    Ok(Json(state.settled(day).await?.overview.clone()))
}

#[derive(serde::Deserialize)]
struct Filter {
    district: String,
}

async fn invoices(
    State(state): State<Arc<ViewState>>,
    Path(day): Path<Date>,
    Query(Filter { district }): Query<Filter>,
) -> Result<Json<Invoices>, Problem> {
    let invoices = state.settled(day).await?.by_district.get(&district).cloned();
    invoices.map(Json).ok_or_else(|| Problem::not_found("no district had this name during this period"))
}

async fn bills(
    State(state): State<Arc<ViewState>>,
    Path((day, meter)): Path<(Date, String)>,
) -> Result<Json<Vec<Bill>>, Problem> {
    let meter = meter.parse::<Label>().map_err(|why| Problem::bad_request(why.to_string()))?;
    let settlement = match state.settled(day).await {
        Ok(settled) => settled.settlement.with_latest_moves().await,
        // What spoils the reconciliation, such as a damaged total, need not touch this bill.
        Err(_) => Settlement::open(&state.store, Some(state.first_day(day).await?)).await,
    };
    let settlement = &settlement.map_err(failure)?;
    let bills = settlement.invoices_of(meter.0, &state.tariff(settlement).await?).await.map_err(failure)?;
    match bills.is_empty() {
        true => Err(Problem::not_found(format!("meter {meter} was not enrolled during this period"))),
        false => Ok(Json(bills)),
    }
}

/// Whoever gets this far runs the office, and is told the cause.
fn failure(error: anyhow::Error) -> Problem {
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))
}

/// Any web site can point a name of its own at 127.0.0.1, and then read from there as from itself (DNS rebinding).
async fn only_this_machine(request: Request) -> Result<Request, Problem> {
    let header = || Authority::try_from(request.headers().get(HOST)?.as_bytes()).ok();
    let is_local = request.uri().authority().cloned().or_else(header).is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    });
    let refusal =
        || Problem::new(StatusCode::FORBIDDEN, "without a token, open this as localhost or 127.0.0.1");
    if is_local { Ok(request) } else { Err(refusal()) }
}

async fn keep_private(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static("frame-ancestors 'none'"));
    response
}
