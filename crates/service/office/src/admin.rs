//! The administrator's own listener: `/metrics` and `/readyz`, without TLS or tokens.
//!
//! Both are read from the database when asked for, so a restart forgets nothing, and offices that share one agree.
//! Only failed writes are this process's own.

use crate::Intake;
use anyhow::ensure;
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use gridsum_client::now_ms;
use prometheus::{IntGauge, Opts, Registry, TextEncoder};

pub(crate) fn router(intake: Intake) -> Router {
    let metrics = async |State(intake): State<Intake>| {
        let text =
            metrics(&intake).await.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()));
        ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)
    };
    let readiness = async |State(intake): State<Intake>| match check_ready(&intake).await {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {why:#}\n")),
    };
    Router::new().route("/metrics", get(metrics)).route("/readyz", get(readiness)).with_state(intake)
}

/// Whether it can take statements. For that it needs the meters' keys, and not the committee.
async fn check_ready(intake: &Intake) -> anyhow::Result<()> {
    let adoptions =
        intake.store.adoptions().await.map_err(|error| error.context("cannot read the database"))?;
    ensure!(adoptions.is_some(), "it has not yet fetched the roster from the committee");
    intake.store.check_journal().await?;
    let periods = intake.store.periods().await?;
    // A new key's first calendar is published before the office has that key.
    for (period, advice) in intake.store.keyless(&periods, &intake.keys).await? {
        ensure!(now_ms() < intake.schedule.start(intake.call_interval(period)), advice);
    }
    intake.store.check_writes()
}

async fn metrics(intake: &Intake) -> prometheus::Result<String> {
    let mut gauges = match check_ready(intake).await {
        Ok(()) => survey(intake).await.unwrap_or_default(),
        Err(_) => Vec::new(),
    };
    gauges.push((
        "ready",
        "Whether it has the roster, and can use its database.",
        u64::from(!gauges.is_empty()),
    ));
    let registry = Registry::new();
    for (name, help, value) in gauges {
        let gauge = IntGauge::with_opts(Opts::new(name, help).namespace("gridsum_office"))?;
        gauge.set(value as i64);
        registry.register(Box::new(gauge))?;
    }
    TextEncoder.encode_to_string(&registry.gather())
}

/// Each gauge's name, help and value.
async fn survey(intake: &Intake) -> anyhow::Result<Vec<(&'static str, &'static str, u64)>> {
    let (Intake { store, schedule, .. }, now) = (intake, now_ms());
    let seconds_since = |interval| now.saturating_sub(schedule.start(interval)) / 1000;
    let mut periods = store.periods().await?;
    let hole = store.holes(&periods).await?.first().map(|hole| hole.intervals.start);
    // A calendar that names another key brings this office no statement, so it is as good as missing.
    periods.retain(|period| intake.secret_of(period).is_some());
    let covered_until = periods.last().map_or(0, |period| period.calendar.period().end);
    let covered_until = covered_until.min(hole.unwrap_or(covered_until));
    let mut gauges = vec![
        (
            "totals_age_seconds",
            "Since the end of the last stored total.",
            seconds_since(store.next_interval().await?),
        ),
        (
            "without_calendar_seconds",
            "Since the start of the first days that wait for a calendar.",
            seconds_since(covered_until),
        ),
    ];
    let ([enrolled, counted, thin], listed) = (store.coverage().await?, store.newest_list().await?);
    gauges.extend([
        ("enrolled_meters", "The meters of the newest totals.", enrolled),
        ("counted_meters", "Those of them that were counted.", counted),
        ("thin_districts", "Districts of 50 meters or more that count under 90%, or have no total.", thin),
        (
            "silent_meters",
            "Meters that have not been counted for three days.",
            store.count_silent(3 * 86_400).await?,
        ),
        (
            "lists_age_seconds",
            "Since the end of the last interval whose list was read.",
            seconds_since(listed.map_or(0, |(newest, _)| newest + 1)),
        ),
    ]);
    if let Some(period) = periods.iter().rev().find(|period| intake.is_called(period, now)) {
        let progress = store.progress_of(period).await?;
        gauges.extend([
            (
                "called_seconds",
                "Since the latest call for statements.",
                seconds_since(intake.call_interval(period)),
            ),
            ("called_meters", "Meters that were enrolled during that call's period.", progress.meters),
            ("stating_meters", "Those of them that have sent a statement.", progress.stating_meters),
            ("believed_meters", "Those whose statement can be billed.", store.believed_meters(period).await?),
        ]);
    }
    Ok(gauges)
}
