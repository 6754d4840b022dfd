//! Tables that are never paged, because a spreadsheet or `read_csv` would take the first page for all there is.
//!
//! They are written as the reader takes them. What can go wrong is ruled out before the first byte; after that, a
//! failure breaks the connection, which every HTTP client reports.

use crate::selection::Selection;
use crate::service::Service;
use crate::{Archive, Problem};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use gridsum_protocol::Interval;
use gridsum_protocol::totals::Publication;
use serde::Serialize;
use std::io;
use std::sync::Arc;

#[derive(Clone, Copy)]
pub enum Format {
    /// With these columns.
    Csv(&'static [&'static str]),
    /// An object whose `totals` are the rows.
    Json,
}

/// Streams the rows that `rows` makes of each interval's totals in turn, and at the end of `None`.
pub async fn table<T: Serialize>(
    service: Service,
    format: Format,
    selection: Selection,
    mut rows: impl FnMut(&Selection, Option<&Publication>) -> Vec<T> + Send + 'static,
) -> Result<Response, Problem> {
    let span = selection.span(&*service.archive)?;
    let check = move |archive: &dyn Archive| Ok((selection.whole(archive)?, selection));
    let (intervals, selection) = service.read_intervals(span, check).await?;
    let (media_type, head, tail) = match format {
        Format::Csv(columns) => ("text/csv; charset=utf-8", columns.join(",") + "\n", ""),
        Format::Json => ("application/json", r#"{"totals":["#.into(), "]}"),
    };
    let (archive, mut separator) = (service.archive.clone(), "");
    let piece = move |interval: Option<Interval>| {
        let rows = match interval.map(|interval| read(&*archive, &selection, interval)).transpose()? {
            Some(None) => Vec::new(),
            publication => rows(&selection, publication.flatten().as_deref()),
        };
        let mut text = Vec::new();
        if let Format::Csv(_) = format {
            let mut writer = gridsum_sheet::writer(&mut text, false);
            rows.iter().try_for_each(|row| writer.serialize(row))?;
        } else {
            for row in rows {
                text.extend(std::mem::replace(&mut separator, ",").as_bytes());
                serde_json::to_writer(&mut text, &row)?;
            }
        }
        Ok(text)
    };
    let pieces = intervals.map(Some).chain([None]).map(piece);
    let pieces = [Ok(head.into())].into_iter().chain(pieces).chain([Ok(tail.into())]);
    Ok(([(CONTENT_TYPE, media_type)], service.stream_intervals(Box::new(pieces))).into_response())
}

fn read(
    archive: &dyn Archive,
    selection: &Selection,
    interval: Interval,
) -> io::Result<Option<Arc<Publication>>> {
    let unreadable = || io::Error::other(format!("cannot read the totals of interval {interval}"));
    let found = selection.read(archive, interval).map_err(|_: Problem| unreadable())?;
    if found.is_some() || selection.allows_gaps() { Ok(found) } else { Err(unreadable()) }
}
