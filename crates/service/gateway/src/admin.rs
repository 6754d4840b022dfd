//! The administrator's own listener: `/metrics`, without TLS or tokens.

use crate::gateway::Gateway;
use axum::Router;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use gridsum_client::Uploader;
use gridsum_http::Refusal;
use prometheus::process_collector::ProcessCollector;
use prometheus::{IntCounterVec, IntGauge, Opts, Registry, TextEncoder};
use std::sync::Arc;

pub(crate) fn router(gateway: Arc<Gateway>) -> Router {
    let metrics = async |State(gateway): State<Arc<Gateway>>| {
        ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], metrics(&gateway).map_err(|error| error.to_string()))
    };
    Router::new().route("/metrics", get(metrics)).route("/healthz", get(async || "ok\n")).with_state(gateway)
}

/// Those that a node has too go by the same names, so that one alert serves both.
fn metrics(gateway: &Gateway) -> prometheus::Result<String> {
    let registry = Registry::new();
    let gauge = |name: &str, help: &str, value: usize| {
        let gauge = IntGauge::with_opts(Opts::new(name, help).namespace("gridsum"))?;
        gauge.set(value as i64);
        registry.register(Box::new(gauge))
    };
    let counters = |name: &str, help: &str, label: &str, counts: &[(&str, u64)]| {
        let family = IntCounterVec::new(Opts::new(name, help).namespace("gridsum"), &[label])?;
        counts.iter().for_each(|(value, count)| family.with_label_values(&[value]).inc_by(*count));
        registry.register(Box::new(family))
    };
    let (status, callers) = (gateway.status(), &gateway.callers);
    let backlog = gateway.uploaders.all().iter().map(Uploader::backlog).sum();
    let events: Vec<_> = gateway.metrics.counts().collect();
    let refusals = Refusal::ALL.map(|(refusal, reason)| (reason, callers.refusals(refusal)));
    gauge("gateway_backlog_reports", "Reports in uploads that have not finished.", backlog)?;
    gauge("gateway_unreachable_operators", "Operators whose last request failed.", status.unreachable.len())?;
    gauge("connections", "Open connections from meters and readers.", callers.connections())?;
    if let Some(expiry) = status.certificate_expires_ms {
        let help = "When the certificate in use expires.";
        gauge("certificate_expiry_timestamp_seconds", help, (expiry.0 / 1000) as usize)?;
    }
    counters("gateway_events_total", "What has happened to parcels and datagrams.", "event", &events)?;
    counters("refusals_total", "Requests and connections turned away.", "reason", &refusals)?;
    counters("kernel_drops_total", "What the kernel dropped unread.", "kind", &status.dropped.by_kind())?;
    registry.register(Box::new(ProcessCollector::for_self()))?;
    TextEncoder.encode_to_string(&registry.gather())
}
