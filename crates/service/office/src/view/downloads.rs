//! A period's files, the same as the commands print.

use super::{Desk, failure};
use crate::settlement::Bill;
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

/// Each download of invoices reads every statement.
pub(super) const AT_ONCE: usize = 4;

pub(super) async fn file(
    State(desk): State<Arc<Desk>>,
    Path((day, name)): Path<(Date, String)>,
) -> Result<impl IntoResponse, Problem> {
    let settled = desk.overviews.get(day).await?;
    let (first_day, is_json) = (settled.settlement.period().first_day, name.ends_with(".jsonl"));
    let body = match name.as_str() {
        "reconciliation.csv" => {
            let mut csv = csv::Writer::from_writer(Vec::new());
            let written = settled.overview.balances.iter().try_for_each(|balance| csv.serialize(balance));
            written.map_err(anyhow::Error::from).and_then(|()| Ok(csv.into_inner()?)).map_err(failure)?.into()
        }
        "invoices.csv" | "invoices.jsonl" => {
            let busy =
                |_| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "too many downloads; try again shortly");
            let (turn, tariff) =
                (desk.downloads.clone().try_acquire_owned().map_err(busy)?, settled.tariff()?.clone());
            let (mut sender, chunks) = mpsc::channel(1);
            // An error cuts the response off, so that half a file is not taken for the whole.
            tokio::spawn(async move {
                let render =
                    |(page, bills): (_, anyhow::Result<Vec<_>>)| Bill::render(&bills?, is_json, page == 0);
                let has_any = |bills: &Vec<_>| std::future::ready(!bills.is_empty());
                let pages = settled.settlement.invoices(&tariff).try_filter(has_any).enumerate().map(render);
                let _ = sender.send_all(&mut pages.map(Ok::<anyhow::Result<_>, _>).boxed()).await;
                drop(turn);
            });
            Body::from_stream(chunks)
        }
        _ => return Err(Problem::not_found("there are invoices.csv, invoices.jsonl and reconciliation.csv")),
    };
    let media_type = if is_json { "application/jsonl" } else { "text/csv; charset=utf-8" };
    let disposition = format!("attachment; filename=\"{first_day}-{name}\"");
    Ok(([(CONTENT_TYPE, media_type.to_owned()), (CONTENT_DISPOSITION, disposition)], body))
}
