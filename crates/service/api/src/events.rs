//! Totals as they are published, as server-sent events.

use crate::selection::{find, found, no_district};
use crate::service::Service;
use crate::totals::SignedRow;
use crate::{Archive, Problem};
use axum::extract::Query;
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::{Stream, StreamExt, stream};
use gridsum_protocol::Interval;
use gridsum_protocol::estimate::Classes;
use serde::Deserialize;
use std::collections::BTreeSet;
use std::convert::Infallible;
use utoipa::IntoParams;

/// How far behind the latest interval a stream looks for totals that it has not sent: a day of quarter hours.
const BACKLOG_MAX: Interval = 96;

#[derive(Clone, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Subscription {
    /// The district's name. Without it, the system.
    district: Option<String>,
    /// Give each estimate its margin, if the roster has never had an industrial meter there.
    homes_only: Option<bool>,
}

/// Totals as they are published
///
/// Server-sent events named `total`, whose id is the interval and whose data is a `SignedRow`. The stream starts
/// with the latest interval, or after the one in `Last-Event-ID` (at most 96 back). If an interval is published
/// out of order, its id has a leading zero for each step back to the gap, where a stream that resumes with that id
/// starts. A bare `id` follows the event, and names the last interval before the gap.
#[utoipa::path(
    get, path = "/v1/events", tag = "signed",
    params(Subscription, ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "The last interval received.")),
    responses((status = OK, description = "An endless stream.", body = String, content_type = "text/event-stream")),
)]
pub async fn events(
    service: Service,
    headers: HeaderMap,
    Query(subscription): Query<Subscription>,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Problem> {
    let parse = |id: &axum::http::HeaderValue| {
        let start = id.to_str().ok().and_then(start_after);
        start.ok_or_else(|| Problem::bad_request("Last-Event-ID must be an interval's number"))
    };
    let start = headers.get("last-event-id").map(parse).transpose()?;
    let changes = service.archive.changes();
    let start = start.unwrap_or(service.archive.latest().unwrap_or(0));

    let mut subscriber =
        Subscriber { service, changes, subscription, start, sent: BTreeSet::new(), resume_after: None };
    let first = subscriber.news().await?;
    // On any failure the stream ends, and the client connects again with the last id that it has.
    let later = stream::unfold(subscriber, async |mut subscriber| {
        loop {
            if let Some(event) = subscriber.news().await.ok()? {
                return Some((event, subscriber));
            }
            subscriber.changes.next().await?;
        }
    });
    Ok(Sse::new(stream::iter(first).chain(later).map(Ok)).keep_alive(KeepAlive::default()))
}

struct Subscriber {
    service: Service,
    changes: stream::BoxStream<'static, ()>,
    subscription: Subscription,
    /// No earlier interval is sent.
    start: Interval,
    /// Those sent since then. After a partition, intervals may be published out of order.
    sent: BTreeSet<Interval>,
    /// The id that the client is to be left with, in place of its last event's.
    resume_after: Option<Interval>,
}

impl Subscriber {
    /// One event at a time, so that a subscriber who takes none holds none.
    async fn news(&mut self) -> Result<Option<Event>, Problem> {
        if let Some(id) = self.resume_after.take() {
            return Ok(Some(Event::default().id(id.to_string())));
        }
        while let Some(latest) = self.service.archive.latest() {
            self.start = self.start.max(latest.saturating_sub(BACKLOG_MAX - 1));
            self.sent = self.sent.split_off(&self.start);
            let unsent: Vec<_> =
                (self.start..=latest).filter(|interval| !self.sent.contains(interval)).collect();
            if unsent.is_empty() {
                break;
            }
            let subscription = self.subscription.clone();
            let classes = match subscription.homes_only {
                Some(true) => self.service.mixed().await?.classes(subscription.district.as_deref()),
                _ => Classes::Unknown,
            };
            let next =
                self.service.read(move |archive| read(archive, &unsent, latest, &subscription, classes));
            let Some((interval, event)) = next.await? else { break };
            let overtakes = self.first_unsent() < interval;
            if overtakes && !self.service.archive.is_level() {
                break;
            }
            self.sent.insert(interval);
            if event.is_some() {
                self.resume_after = self.first_unsent().checked_sub(1).filter(|id| *id != interval);
                return Ok(event);
            }
        }
        Ok(None)
    }

    fn first_unsent(&self) -> Interval {
        self.start
            + self.sent.iter().zip(self.start..).take_while(|(sent, due)| *sent == due).count() as Interval
    }
}

/// An event's id. Its number must be its interval, and yet a client that leaves with it must not miss a gap before that.
fn id_of(interval: Interval, first_unsent: Interval) -> String {
    format!("{}{interval}", "0".repeat((interval - first_unsent) as usize))
}

/// Where a stream starts for a client whose last id was this.
fn start_after(id: &str) -> Option<Interval> {
    let received: Interval = id.parse().ok()?;
    Some(match id.trim_start_matches('+').len() - received.to_string().len() {
        0 => received.saturating_add(1),
        zeros => received.saturating_sub(zeros as Interval),
    })
}

/// The first of these unsent intervals that is published, with its event if it has the district.
fn read(
    archive: &dyn Archive,
    intervals: &[Interval],
    latest: Interval,
    subscription: &Subscription,
    classes: Classes,
) -> Result<Option<(Interval, Option<Event>)>, Problem> {
    let district = subscription.district.as_deref();
    for &interval in intervals {
        let Some(row) = found(interval, SignedRow::read(archive, interval, district, |_| classes))? else {
            continue;
        };
        if row.is_none()
            && interval == latest
            && let Some(publication) = find(archive, interval)?
        {
            return Err(no_district(district.unwrap_or_default(), &publication));
        }
        let id = id_of(interval, intervals[0]);
        let event = row.map(|row| Event::default().event("total").id(id).json_data(row));
        return Ok(Some((interval, event.transpose().map_err(Problem::internal)?)));
    }
    Ok(None)
}
