//! Hears PostgreSQL's warnings, which sqlx passes only to the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tracing::instrument::WithSubscriber;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

const TARGET: &str = "sqlx::postgres::notice";

/// What a query gives, and whether the server warned during it.
pub(super) async fn heeding<T>(query: impl Future<Output = T>) -> (T, bool) {
    let has_warned = Arc::new(AtomicBool::new(false));
    (query.with_subscriber(Listener(has_warned.clone())).await, has_warned.load(Relaxed))
}

struct Listener(Arc<AtomicBool>);

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.target() == TARGET && *metadata.level() <= Level::WARN
    }

    fn event(&self, event: &Event<'_>) {
        self.0.fetch_or(self.enabled(event.metadata()), Relaxed);
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
