//! A period's files. They are worked out afresh, so they are what the commands would print.

use super::{ViewState, failure, first_day};
use crate::settlement::{ALLOWANCE_DEFAULT, Bill};
use crate::{Settlement, Store};
use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::IntoResponse;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt, TryStreamExt};
use gridsum_http::Problem;
use jiff::civil::Date;
use std::sync::Arc;

/// Each download reads every statement.
pub(super) const AT_ONCE: usize = 4;

pub(super) async fn file(
    State(state): State<Arc<ViewState>>,
    Extension(store): Extension<Store>,
    Path((day, name)): Path<(Date, String)>,
) -> Result<impl IntoResponse, Problem> {
    let busy = |_| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "too many downloads; try again shortly");
    let turn = state.downloads.clone().try_acquire_owned().map_err(busy)?;
    let (day, is_json) = (first_day(&store, day).await?, name.ends_with(".jsonl"));
    let settlement = Settlement::open(&store, Some(day)).await.map_err(failure)?;
    let body = match name.as_str() {
        "reconciliation.csv" => balances(&settlement).await.map_err(failure)?.into(),
        "invoices.csv" | "invoices.jsonl" => {
            let too_early = |why: anyhow::Error| Problem::new(StatusCode::CONFLICT, why.to_string());
            settlement.ensure_over(None).await.map_err(too_early)?;
            let (tariff, (mut sender, chunks)) = (state.tariff(&settlement).await?, mpsc::channel(1));
            // An error cuts the response off, so that half a file is not taken for the whole.
            tokio::spawn(async move {
                let pages =
                    settlement.invoices(&tariff).try_filter(|bills| std::future::ready(!bills.is_empty()));
                let render =
                    |(page, bills): (_, anyhow::Result<Vec<_>>)| Bill::render(&bills?, is_json, page == 0);
                let _ = sender.send_all(&mut pages.enumerate().map(render).map(Ok).boxed()).await;
                drop(turn);
            });
            Body::from_stream(chunks)
        }
        _ => return Err(Problem::not_found("there are invoices.csv, invoices.jsonl and reconciliation.csv")),
    };
    let media_type = if is_json { "application/jsonl" } else { "text/csv; charset=utf-8" };
    let disposition = format!("attachment; filename=\"{day}-{name}\"");
    Ok(([(CONTENT_TYPE, media_type.to_owned()), (CONTENT_DISPOSITION, disposition)], body))
}

async fn balances(settlement: &Settlement) -> anyhow::Result<Vec<u8>> {
    let (balances, mut csv) =
        (settlement.reconcile(ALLOWANCE_DEFAULT).await?, gridsum_sheet::writer(Vec::new(), true));
    balances.iter().try_for_each(|balance| csv.serialize(balance))?;
    Ok(csv.into_inner()?.into_inner())
}
