//! Which intervals a worker must sit out, because it may have taken part in them and its disk no longer says how.

use crate::membership::Membership;
use crate::worker::services::Services;
use crate::{Participation, Runtime};
use gridsum_aggregator::Standing;
use gridsum_protocol::Interval;
use std::collections::BTreeSet;

/// Compares the data folder with the participation record, for the supervisor.
pub(crate) struct SittingOut {
    participation: Participation,
    /// Intervals whose rounds found their logs to hold less than the record says.
    short_logs: BTreeSet<Interval>,
    /// Whether the data folder was empty at the start.
    began_empty: bool,
    /// Whether the record may have come from a backup, and so may leave out what the worker last did.
    is_record_in_doubt: bool,
}

/// The error with which a round ends if its logs are older than the participation record says, or damaged.
#[derive(Debug, thiserror::Error)]
#[error("the interval's logs hold less than this worker has written to them")]
pub(crate) struct ShortLog;

impl SittingOut {
    pub fn new(participation: Participation, began_empty: bool) -> Self {
        Self { participation, short_logs: BTreeSet::new(), began_empty, is_record_in_doubt: false }
    }

    pub fn note_short_log(&mut self, interval: Interval) {
        self.short_logs.insert(interval);
    }

    /// A round that is to recover its log starts afresh.
    pub fn forget_short_log(&mut self, interval: Interval) {
        self.short_logs.remove(&interval);
    }

    /// Works out whether the participation record may be out of date, and forgets short logs that no longer matter.
    ///
    /// A machine that is rebuilt gets its key folder, and so the record, from a backup. The signs are an empty data
    /// folder, and a record that ends before an interval which the worker's committee has published. A long absence
    /// looks the same, and is treated the same, unless the machine has stayed up and the record's copy with it.
    pub fn review(&mut self, membership: &Membership) {
        let last_settled = membership.configuration().settled.checked_sub(1);
        let missed = last_settled.filter(|last| self.began_empty && *last >= self.participation.end());
        self.is_record_in_doubt |=
            missed.is_some_and(|last| membership.place_in(&membership.committee_at(last)).is_some());
        self.short_logs
            .retain(|interval| (1..u64::MAX).contains(&self.participation.entries_needed(*interval)));
    }

    /// Whether the worker must sit an interval out. `has_log` says that the disk has a write-ahead log for it, and
    /// `was_open` that it had already opened when the worker started, and is not known to have been left alone.
    pub fn applies(&self, interval: Interval, has_log: bool, was_open: bool) -> bool {
        match self.participation.entries_needed(interval) {
            0 => {
                let is_unknown = was_open && !has_log && !self.participation.mentions(interval);
                self.is_record_in_doubt
                    && is_unknown
                    && self.participation.standing(interval) == Standing::InDoubt
            }
            u64::MAX => true,
            _ => !has_log || self.short_logs.contains(&interval),
        }
    }
}

/// Puts the record in doubt for the intervals that had opened at the first start in this boot. The clock must be trusted.
pub(crate) fn review_doubt<E: Runtime>(services: &Services<E>, membership: &Membership) {
    let assured_ms = services.participation.assured_for_ms(services.monotonic_ms());
    let booted = assured_ms.map(|ms| services.now().saturating_sub(ms));
    services.participation.doubt_through(booted.and_then(|booted| membership.last_opened(booted)));
}
