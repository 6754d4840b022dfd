//! What a client and a server count.

use prometheus::core::Collector;
use prometheus::{Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, Opts, Registry};

const BUCKETS_S: [f64; 10] = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.5, 2.0, 10.0];

pub(crate) struct ClientMetrics {
    pub registry: Registry,
    pub errors: IntCounter,
    pub fills: IntCounter,
    pub refusals: IntCounter,
    pub seconds: Histogram,
}

impl ClientMetrics {
    pub fn new() -> Self {
        let registry = Registry::new();
        let counter = |name, help| register(&registry, IntCounter::with_opts(about(name, help)));
        Self {
            errors: counter("errors_total", "Tries to reach the anchor that failed."),
            fills: counter("fills_total", "Times that the anchor was found blank or behind."),
            refusals: counter("refusals_total", "Times that the anchor knew more than this worker."),
            seconds: histogram(&registry, "seconds", "How long a write to the anchor takes."),
            registry,
        }
    }
}

pub(crate) struct ServerMetrics {
    pub registry: Registry,
    pub requests: IntCounterVec,
    pub strangers: IntCounter,
    pub cells: IntGauge,
    pub damaged: IntGauge,
    pub sync_seconds: Histogram,
}

impl ServerMetrics {
    pub fn new() -> Self {
        let registry = Registry::new();
        let gauge = |name, help| register(&registry, IntGauge::with_opts(about(name, help)));
        let requests = about("requests_total", "Requests that were answered.");
        let strangers = about("strangers_total", "Connections that were closed for want of the key.");
        #[cfg(target_os = "linux")]
        let _ = registry.register(Box::new(prometheus::process_collector::ProcessCollector::for_self()));
        Self {
            requests: register(&registry, IntCounterVec::new(requests, &["outcome"])),
            strangers: register(&registry, IntCounter::with_opts(strangers)),
            cells: gauge("cells", "Cells that the anchor holds."),
            damaged: gauge(
                "store_damaged",
                "Whether a damaged store has been set aside, and is still there.",
            ),
            sync_seconds: histogram(
                &registry,
                "sync_seconds",
                "How long the anchor's disk takes for a write.",
            ),
            registry,
        }
    }
}

fn about(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("gridsum").subsystem("anchor")
}

fn histogram(registry: &Registry, name: &str, help: &str) -> Histogram {
    register(registry, Histogram::with_opts(HistogramOpts::from(about(name, help)).buckets(BUCKETS_S.into())))
}

fn register<M: Collector + Clone + 'static>(registry: &Registry, metric: prometheus::Result<M>) -> M {
    let registered = metric.and_then(|metric| registry.register(Box::new(metric.clone())).map(|()| metric));
    registered.expect("every metric's name is a valid and distinct constant")
}
