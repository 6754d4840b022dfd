//! Reports waiting to become one upload.

use super::{SendOptions, UploadTags};
use gridsum_meter::Delivery;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, OperatorSet, Slice, UnixMs};
use std::time::Duration;
use tokio::sync::oneshot;

/// A batch waits for more reports for at most the time left to the cutoff divided by this number. A report is on time
/// only once it has reached the operators.
const LINGER_SHARE: u32 = 32;

pub(super) struct UploadBatch {
    pub key: BatchKey,
    /// A number that is higher in each later batch.
    pub serial: u64,
    pub parcels: Vec<Parcel>,
    pub replies: Vec<Option<Completion>>,
}

impl UploadBatch {
    pub fn new(key: BatchKey, serial: u64) -> Self {
        Self { key, serial, parcels: Vec::new(), replies: Vec::new() }
    }

    pub fn push(&mut self, parcel: Parcel, reply: Completion) {
        self.parcels.push(parcel);
        self.replies.push(Some(reply));
    }
}

/// Who is told what became of a report.
pub(super) enum Completion {
    /// A caller that may stop waiting.
    Awaited(oneshot::Sender<Delivery>),
    /// A function, which is called in any case, and where the operators' tags go if they are wanted.
    Called(Box<dyn FnOnce(Delivery) + Send>, Option<UploadTags>),
}

impl Completion {
    pub fn send(self, delivery: Delivery) {
        match self {
            Self::Awaited(sender) => drop(sender.send(delivery)),
            Self::Called(call, _) => call(delivery),
        }
    }

    pub fn tags(&self) -> Option<&UploadTags> {
        if let Self::Called(_, tags) = self { tags.as_ref() } else { None }
    }

    pub fn is_abandoned(&self, out_of_patience: bool) -> bool {
        match self {
            Self::Awaited(sender) => sender.is_closed(),
            Self::Called(..) => out_of_patience,
        }
    }
}

/// What the reports of one upload must have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct BatchKey {
    pub interval: Interval,
    pub slice: Slice,
    pub targets: OperatorSet,
    pub once: bool,
    /// Whether the reports were first sent after the cutoff. An upload has one such flag, so late reports must not
    /// share one with reports that are on time.
    pub late: bool,
}

impl BatchKey {
    pub fn new(committee: &Committee, parcel: &Parcel, options: &SendOptions, sent_ms: UnixMs) -> Self {
        let interval = parcel.interval();
        let chosen = |operator: &_| options.only.is_none_or(|only| only.contains(*operator));
        Self {
            interval,
            slice: committee.slice_of(parcel.meter()),
            targets: committee.threshold().operators().filter(chosen).collect(),
            once: options.once,
            late: sent_ms > committee.schedule().cutoff(interval),
        }
    }

    /// How long a batch begun at `now` may wait: the usual time, but less as the cutoff nears.
    pub fn linger(&self, schedule: &Schedule, usual: Duration, now: UnixMs) -> Duration {
        let left = Duration::from_millis(schedule.cutoff(self.interval).saturating_sub(now));
        if self.late { usual } else { usual.min(left / LINGER_SHARE) }
    }
}
