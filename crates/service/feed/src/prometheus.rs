//! `/metrics` and `/readyz`.
//!
//! A figure that is stale or refused has no series of power, so a graph shows a gap. A partial one has a series of
//! another name, so no query takes it for the whole by mistake. So has each figure that nobody has signed.

use crate::figure::{Figure, Quality};
use crate::{Feed, Snapshot};
use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use gridsum_areas::Level;
use gridsum_client::now_ms;
use std::fmt::{self, Write};
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::watch;

/// `broker` says whether MQTT is being delivered, if that is an output.
pub fn router(feed: Feed, broker: Option<watch::Receiver<bool>>) -> Router {
    let state = move || {
        let is_held_up = !feed.stuck.is_closed() || !feed.unheard.is_closed();
        let areas_faulty = feed.context.areas_faulty.load(Relaxed);
        (feed.current(), broker.as_ref().map(|it| *it.borrow()), is_held_up, areas_faulty)
    };
    let (for_metrics, for_readiness) = (state.clone(), state);
    let metrics = async move || {
        let ((snapshot, is_connected, is_held_up, areas_faulty), mut text) = (for_metrics(), String::new());
        let written = write(&mut text, snapshot.as_deref(), is_connected, is_held_up, areas_faulty, now_ms());
        let text = written.map(|()| text).or(Err(StatusCode::INTERNAL_SERVER_ERROR));
        ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
    };
    let readiness = async move || match for_readiness() {
        (snapshot, ..) if !snapshot.as_ref().is_some_and(|it| it.is_fresh(now_ms())) => (
            StatusCode::SERVICE_UNAVAILABLE,
            "not ready: it has no fresh totals; `gridsum status` says why\n",
        ),
        (_, Some(false), ..) => {
            (StatusCode::SERVICE_UNAVAILABLE, "not ready: the broker takes nothing; the log says why\n")
        }
        (.., true, _) => {
            (StatusCode::SERVICE_UNAVAILABLE, "not ready: it cannot catch up; the log says why\n")
        }
        (.., true) => (StatusCode::SERVICE_UNAVAILABLE, "not ready: --areas has a fault; the log names it\n"),
        _ => (StatusCode::OK, "ready\n"),
    };
    Router::new().route("/metrics", get(metrics)).route("/readyz", get(readiness))
}

type Value = fn(&Figure) -> Option<f64>;

/// Each has its name, its help, its value, and that while it is stale.
const FAMILIES: [(&str, &str, Value, Option<f64>); 9] = [
    ("load_kilowatts", "Mean net power, negative for export.", |it| it.kw.filter(|_| !is_partial(it)), None),
    (
        "partial_load_kilowatts",
        "The same for an area or the system, if it lacks a district.",
        |it| it.kw.filter(|_| is_partial(it)),
        None,
    ),
    (
        "estimated_load_kilowatts",
        "An unsigned estimate that adds the silent meters, as typical homes.",
        |it| it.unsigned.estimate_kw.filter(|_| !is_partial(it)),
        None,
    ),
    (
        "estimated_partial_load_kilowatts",
        "The same for a partial load. It adds no dark district.",
        |it| it.unsigned.estimate_kw.filter(|_| is_partial(it)),
        None,
    ),
    (
        "estimate_margin_kilowatts",
        "The truth is within this of the estimate 9 times in 10.",
        |it| it.unsigned.estimate_margin_kw,
        None,
    ),
    (
        "if_powered_load_kilowatts",
        "The load if the power is on in dark districts, which may be in a blackout. Never good.",
        |it| it.unsigned.if_powered_kw,
        None,
    ),
    (
        "dark_districts",
        "How many districts an area or the system lacks for want of readings.",
        |it| (it.level != Level::District).then_some(it.dark_districts as f64),
        None,
    ),
    (
        "load_coverage_ratio",
        "The share of the enrolled meters that were counted.",
        |it| Some(it.coverage),
        None,
    ),
    (
        "load_quality",
        "0 stale, 1 good, 2 low coverage, 3 partial, 4 refused.",
        |it| Some(f64::from(it.quality as u8)),
        Some(0.0),
    ),
];

fn is_partial(figure: &Figure) -> bool {
    figure.quality == Quality::Partial
}

fn write(
    out: &mut String,
    snapshot: Option<&Snapshot>,
    is_connected: Option<bool>,
    is_held_up: bool,
    areas_faulty: bool,
    now: u64,
) -> fmt::Result {
    let head = |out: &mut String, name, help| {
        writeln!(out, "# HELP gridsum_{name} {help}\n# TYPE gridsum_{name} gauge")
    };
    let is_fresh = snapshot.is_some_and(|it| it.is_fresh(now));
    for (name, help, value) in [
        ("feed_fresh", "Whether the figures are the latest that are due.", Some(i64::from(is_fresh))),
        ("feed_interval", "The interval of the figures.", snapshot.map(|it| it.times.interval as i64)),
        (
            "feed_end_timestamp_seconds",
            "When that interval ended.",
            snapshot.map(|it| it.times.end_utc.as_second()),
        ),
        ("feed_mqtt_up", "Whether the broker takes what it is sent.", is_connected.map(i64::from)),
        (
            "feed_held_up",
            "Whether an output is owed intervals that cannot go out.",
            Some(i64::from(is_held_up)),
        ),
        (
            "feed_areas_faulty",
            "Whether the figures go by an older file of areas.",
            Some(i64::from(areas_faulty)),
        ),
    ] {
        if let Some(value) = value {
            head(out, name, help)?;
            writeln!(out, "gridsum_{name} {value}")?;
        }
    }
    let figures = snapshot.map_or(&[][..], |it| &it.figures);
    let labels = Vec::from_iter(figures.iter().map(labels));
    for (name, help, value, stale) in FAMILIES {
        head(out, name, help)?;
        for (figure, labels) in figures.iter().zip(&labels) {
            if let Some(value) = if is_fresh { value(figure) } else { stale } {
                writeln!(out, "gridsum_{name}{{{labels}}} {value}")?;
            }
        }
    }
    Ok(())
}

fn labels(figure: &Figure) -> String {
    let escaped = |text: &str| text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
    let (name, parent) = (escaped(&figure.name), escaped(figure.parent.as_deref().unwrap_or_default()));
    format!(r#"level="{}",name="{name}",parent="{parent}""#, figure.level)
}
