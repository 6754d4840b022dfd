//! What every part of a worker uses, and none owns: the clock, the threads, the way out to peers, and the disk.

use super::Parts;
use super::metrics::Metrics;
use crate::ingress::Waiting;
use crate::membership::Membership;
use crate::peers::Outbox;
use crate::peers::heartbeats::Heartbeats;
use crate::recovery::anchoring::Anchoring;
use crate::recovery::clock::{MonotonicMs, WorkerClock};
use crate::recovery::lives::Clearing;
use crate::round::Rounds;
use crate::round::scheduler::Scheduler;
use crate::storage::{Archive, StoreError};
use crate::{BackgroundPool, DiskGauge, Participation, Retention, Runtime};
use gridsum_aggregator::Tuning;
use gridsum_protocol::{Interval, UnixMs};
use parking_lot::Mutex;
use std::fmt::Display;
use std::sync::Arc;

pub(crate) struct Services<E: Runtime> {
    /// The runtime. It is shared and not cloned, since making a child of a context takes time in proportion to the
    /// children that it has.
    pub context: Arc<E>,
    pub clock: WorkerClock<E>,
    pub outbox: Outbox,
    pub scheduler: Arc<Scheduler>,
    pub background: BackgroundPool,
    pub tuning: Tuning,
    pub retention: Retention,
    pub archive: Archive<E>,
    pub participation: Participation,
    pub lives: Clearing,
    pub anchor: Anchoring,
    /// Held while a stance is checked and noted, so that two cannot pass each other.
    pub stance_turn: tokio::sync::Mutex<()>,
    pub disk: Arc<dyn DiskGauge>,
    /// The reports that no round could take yet.
    pub waiting: Waiting,
    /// Raised while a round's logs, or the amendments, cannot be written.
    pub round_alarm: DiskAlarm,
    pub archive_alarm: DiskAlarm,
}

/// The services, and the state that most parts read. Each piece of it has one owner, and no view can change it.
pub(crate) struct Views<E: Runtime> {
    pub services: Arc<Services<E>>,
    pub membership: Membership,
    pub rounds: Rounds,
    pub heartbeats: Heartbeats,
}

impl<E: Runtime> Clone for Views<E> {
    fn clone(&self) -> Self {
        let (services, membership) = (self.services.clone(), self.membership.clone());
        Self { services, membership, rounds: self.rounds.clone(), heartbeats: self.heartbeats.clone() }
    }
}

impl<E: Runtime> Services<E> {
    pub async fn open(context: &E, parts: Parts, outbox: Outbox) -> Result<Self, StoreError> {
        let clock = WorkerClock::new(context.child("clock"), parts.hook.clone(), &parts.participation);
        // A liar is free to do without its anchor.
        let anchor = parts.anchor.filter(|_| !parts.hook.is_reckless());
        Ok(Self {
            anchor: Anchoring::new(anchor, parts.first_anchor, clock.monotonic_ms()),
            archive: Archive::open(context.child("archive")).await?,
            context: Arc::new(context.child("shared")),
            clock,
            round_alarm: DiskAlarm::new(outbox.metrics.clone()),
            archive_alarm: DiskAlarm::new(outbox.metrics.clone()),
            outbox,
            waiting: Default::default(),
            scheduler: Scheduler::new(parts.cores),
            background: parts.background,
            tuning: parts.tuning,
            retention: parts.retention,
            participation: parts.participation,
            lives: Default::default(),
            stance_turn: Default::default(),
            disk: parts.disk,
        })
    }

    /// The time of day, for comparing with the schedule. It can step, so it measures no duration.
    pub fn now(&self) -> UnixMs {
        self.clock.now()
    }

    /// The time for timers, rates and ages.
    pub fn monotonic_ms(&self) -> MonotonicMs {
        self.clock.monotonic_ms()
    }

    pub fn metrics(&self) -> &Metrics {
        &self.outbox.metrics
    }

    /// Whether an interval is too old for its list to be kept.
    pub fn is_pruned(&self, interval: Interval) -> bool {
        self.archive.is_list_pruned(interval, &self.retention)
    }
}

/// Holds the last failure of one kind of write, until that kind works again. The worker is not ready meanwhile.
pub(crate) struct DiskAlarm {
    failure: Mutex<Option<String>>,
    metrics: Arc<Metrics>,
}

impl DiskAlarm {
    pub fn new(metrics: Arc<Metrics>) -> Self {
        Self { failure: Mutex::default(), metrics }
    }

    /// Records a failure. Of several in a row, only the first is logged.
    pub fn raise(&self, interval: Option<Interval>, error: &dyn Display) {
        self.metrics.disk_errors.inc();
        if self.failure.lock().replace(error.to_string()).is_none() {
            tracing::error!(interval, "{error}");
        }
    }

    pub fn clear(&self) {
        *self.failure.lock() = None;
    }

    pub fn failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }
}
