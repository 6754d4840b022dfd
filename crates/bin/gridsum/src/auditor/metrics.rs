//! What `gridsum audit --follow` tells Prometheus. It all comes from the record, so a restart ends no alert.

use axum::Router;
use axum::routing::get;
use gridsum_audit::record::{Entry, Outcome};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};
use prometheus::{IntGauge, Opts, Registry, TextEncoder};

pub struct Metrics {
    registry: Registry,
    reached: IntGauge,
    failed: IntGauge,
    missed: IntGauge,
    /// An overdue interval gets its line after later ones.
    newest: Interval,
}

impl Metrics {
    pub fn new(start_ms: UnixMs) -> prometheus::Result<Self> {
        let registry = Registry::new();
        let gauge = |name, help| {
            let gauge =
                IntGauge::with_opts(Opts::new(format!("gridsum_audit_{name}_timestamp_seconds"), help))?;
            registry.register(Box::new(gauge.clone())).map(|()| gauge)
        };
        let reached =
            gauge("reached", "The end of the last interval in the record, or else the auditor's start.")?;
        let failed = gauge("failed", "When an interval last failed its audit, or 0.")?;
        let missed = gauge("missed", "When an interval was last given up, or 0.")?;
        reached.set(seconds(start_ms));
        Ok(Self { registry, reached, failed, missed, newest: 0 })
    }

    pub fn note(&mut self, entry: &Entry, schedule: &Schedule) {
        self.newest = self.newest.max(entry.interval);
        self.reached.set(seconds(schedule.close(self.newest)));
        match entry.outcome {
            Outcome::Passed => {}
            Outcome::Failed => self.failed.set(seconds(entry.audited_ms)),
            Outcome::Missed => self.missed.set(seconds(entry.audited_ms)),
        }
    }

    pub fn router(&self) -> Router {
        let registry = self.registry.clone();
        let text = async move || {
            let text = TextEncoder.encode_to_string(&registry.gather()).unwrap_or_default();
            ([("content-type", prometheus::TEXT_FORMAT)], text)
        };
        Router::new().route("/metrics", get(text))
    }
}

fn seconds(moment: UnixMs) -> i64 {
    (moment / 1000) as i64
}
