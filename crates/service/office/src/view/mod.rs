//! The settlement view: a page, and the JSON that it reads. It shows what homes owe, so it is the utility's alone.
//!
//! It only reads the store, and has a port and a process of its own, away from those that meters can reach.

mod downloads;
mod overview;

use crate::settlement::{Bill, Settlement, Tariffs};
use crate::store::{Location, Progress, Store};
use anyhow::ensure;
use axum::extract::{Path, Query, Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::{Next, from_fn_with_state, map_response};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Json, Router};
use gridsum_http::{Client, Problem, Server, Settings, Token};
use gridsum_protocol::label::Label;
use jiff::civil::Date;
use overview::{Invoices, Overview, Overviews};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// A bound view.
pub struct View {
    server: Server,
    router: Router,
    /// Its own, if the settings name none.
    token: Option<Token>,
}

struct ViewState {
    database: Location,
    tariff: PathBuf,
    overviews: Overviews,
    downloads: Arc<Semaphore>,
}

impl View {
    /// All data needs a token. If the settings name none, it makes one. Beyond loopback they must, and must have TLS.
    pub fn bind(
        address: SocketAddr,
        mut settings: Settings,
        database: Location,
        tariff: PathBuf,
    ) -> anyhow::Result<Self> {
        let has_tokens = !settings.access.clients.is_empty();
        ensure!(
            address.ip().is_loopback() || (has_tokens && settings.tls.is_some()),
            "the view shows homes' bills, so on {address} it needs a --config with a token from `gridsum token` \
             and a certificate from `gridsum certificate`"
        );
        let token = (!has_tokens).then(Token::generate);
        let client = |it: &Token| ("link".into(), Client { token_sha256: it.hash(), may_upload: false });
        settings.access.clients.extend(token.as_ref().map(client));
        settings.token_file.take_if(|_| !has_tokens);
        settings.access.anonymous_reads = false;
        let downloads = Semaphore::new(downloads::AT_ONCE).into();
        let state = Arc::new(ViewState { database, tariff, overviews: Overviews::default(), downloads });
        let router = Router::new()
            .route("/v1/periods", get(periods))
            .route("/v1/periods/{day}", get(overview))
            .route("/v1/periods/{day}/invoices", get(invoices))
            .route("/v1/periods/{day}/meters/{meter}", get(bills))
            .route("/v1/periods/{day}/files/{name}", get(downloads::file))
            .route_layer(from_fn_with_state(state.clone(), open_store))
            .with_state(state)
            .merge(gridsum_api::page::settlement_router())
            .layer(map_response(keep_private));
        Ok(Self { server: Server::bind(address, settings)?, router, token })
    }

    /// Where a browser finds it. That is a secret if it has made its own token.
    pub fn url(&self) -> io::Result<String> {
        let token = self.token.as_ref().map(|it| format!("#token={}", it.reveal()));
        Ok(format!("{}/{}", self.server.url()?, token.unwrap_or_default()))
    }

    /// Serves until `stop` completes.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> io::Result<()> {
        self.server.serve(self.router, stop).await
    }
}

impl ViewState {
    /// It is read each time, so that no bill has old prices.
    async fn tariff(&self, settlement: &Settlement) -> Result<Tariffs, Problem> {
        Tariffs::read(&self.tariff, settlement).await.map_err(failure)
    }
}

/// Each request connects anew. Connections that were kept could be to a database that a restore has since replaced.
async fn open_store(
    State(state): State<Arc<ViewState>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let store = state.database.open().await.map_err(failure)?;
    request.extensions_mut().insert(store.clone());
    let response = next.run(request).await;
    store.check_unreplaced().map_err(failure)?;
    Ok(response)
}

/// That of the period which includes this day.
async fn first_day(store: &Store, day: Date) -> Result<Date, Problem> {
    let periods = store.periods().await.map_err(failure)?;
    let period = periods.iter().find(|period| period.day(day).is_some());
    Ok(period.ok_or_else(|| Problem::not_found(format!("no calendar includes {day}")))?.first_day)
}

async fn periods(Extension(store): Extension<Store>) -> Result<Json<Vec<Progress>>, Problem> {
    store.progress().await.map(Json).map_err(failure)
}

async fn overview(
    State(state): State<Arc<ViewState>>,
    Extension(store): Extension<Store>,
    Path(day): Path<Date>,
) -> Result<Json<Overview>, Problem> {
    Ok(Json(state.settled(&store, day).await?.overview.clone()))
}

#[derive(serde::Deserialize)]
struct Filter {
    district: String,
}

async fn invoices(
    State(state): State<Arc<ViewState>>,
    Extension(store): Extension<Store>,
    Path(day): Path<Date>,
    Query(Filter { district }): Query<Filter>,
) -> Result<Json<Invoices>, Problem> {
    let invoices = state.settled(&store, day).await?.by_district.get(&district).cloned();
    invoices.map(Json).ok_or_else(|| Problem::not_found("no district had this name during this period"))
}

async fn bills(
    State(state): State<Arc<ViewState>>,
    Extension(store): Extension<Store>,
    Path((day, meter)): Path<(Date, String)>,
) -> Result<Json<Vec<Bill>>, Problem> {
    let meter = meter.parse::<Label>().map_err(|why| Problem::bad_request(why.to_string()))?;
    let settlement = match state.settled(&store, day).await {
        Ok(settled) => settled.settlement.in_store(&store).await,
        // What spoils the reconciliation, such as a damaged total, need not touch this bill.
        Err(_) => Settlement::open(&store, Some(first_day(&store, day).await?)).await,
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

async fn keep_private(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static("frame-ancestors 'none'"));
    response
}
