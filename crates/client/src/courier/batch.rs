//! Reports waiting to become one upload.

use super::SendOptions;
use bytes::Bytes;
use gridsum_meter::Delivery;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::report::Report;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Interval, MeterId, OperatorSet, Slice, UnixMs};
use std::time::Duration;
use tokio::sync::oneshot;

/// As much of a report as it takes to deliver it. A fleet keeps millions of these ready, already hashed.
#[derive(Clone, Debug)]
pub struct Parcel {
    meter: MeterId,
    interval: Interval,
    id: Hash,
    bytes: Bytes,
}

impl Parcel {
    /// The report's id.
    pub fn id(&self) -> Hash {
        self.id
    }
}

impl From<Report> for Parcel {
    fn from(report: Report) -> Self {
        let header = report.header();
        Self {
            meter: header.meter,
            interval: header.interval,
            id: report.id(),
            bytes: report.bytes().clone(),
        }
    }
}

pub(super) struct Batch {
    pub key: BatchKey,
    /// Tells this batch from later ones with the same key.
    pub serial: u64,
    /// When the newest report was first sent.
    pub sent_ms: UnixMs,
    pub reports: Vec<Bytes>,
    pub names: Vec<(MeterId, Hash)>,
    pub replies: Vec<Option<oneshot::Sender<Delivery>>>,
}

impl Batch {
    pub fn new(key: BatchKey, serial: u64) -> Self {
        Self { key, serial, sent_ms: 0, reports: Vec::new(), names: Vec::new(), replies: Vec::new() }
    }

    pub fn push(&mut self, report: Parcel, sent_ms: UnixMs, reply: oneshot::Sender<Delivery>) {
        self.sent_ms = self.sent_ms.max(sent_ms);
        self.names.push((report.meter, report.id));
        self.reports.push(report.bytes);
        self.replies.push(Some(reply));
    }
}

/// What the reports of one upload must have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct BatchKey {
    pub interval: Interval,
    pub slice: Slice,
    pub targets: OperatorSet,
    pub once: bool,
    /// One late report would make its whole upload late.
    late: bool,
}

impl BatchKey {
    pub fn new(committee: &Committee, report: &Parcel, options: &SendOptions, sent_ms: UnixMs) -> Self {
        let interval = report.interval;
        let chosen = |operator: &_| options.only.is_none_or(|only| only.contains(*operator));
        Self {
            interval,
            slice: committee.slice_of(report.meter),
            targets: committee.threshold().operators().filter(chosen).collect(),
            once: options.once,
            late: sent_ms > committee.schedule().cutoff(interval),
        }
    }

    /// How long a batch begun at `now` may wait: the usual time, but an on-time one not past the cutoff.
    pub fn linger(&self, schedule: &Schedule, usual: Duration, now: UnixMs) -> Duration {
        let left = Duration::from_millis(schedule.cutoff(self.interval).saturating_sub(now));
        if self.late { usual } else { usual.min(left) }
    }
}
