//! Keeps the ledger on disk, and puts its readings in the outbox.

use crate::desks::Desks;
use crate::error::StationError;
use crate::ledger::{Entry, Ledger, Loss, Mark};
use crate::sample::{Event, Timing};
use gridsum_client::now_ms;
use gridsum_meter::OutboxError;
use gridsum_meter::store::{self, StoreError};
use gridsum_protocol::Interval;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// A recording may run this far ahead of the clock, and is then waited for. Further ahead, its times are wrong.
const AHEAD_MAX: Duration = Duration::from_secs(3600);
/// A live fault repeats with every telegram, so the same complaint is logged no more often than this.
const COMPLAINT_PAUSE: Duration = Duration::from_secs(60);

pub(crate) struct Bookkeeper<'a> {
    desks: &'a Desks,
    ledger: Ledger,
    path: PathBuf,
    saved: Position,
    complaint: Option<(String, Instant)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Position {
    mark: Option<Mark>,
}

impl<'a> Bookkeeper<'a> {
    pub fn open(desks: &'a Desks, timing: Timing) -> Result<Self, StoreError> {
        let path = desks.folder.join("position.json");
        let saved: Position = match store::read(&path) {
            Err(error @ StoreError::Damaged(_)) => {
                tracing::warn!("{error}, or do nothing: readings resume after the next boundary");
                Position::default()
            }
            position => position?.unwrap_or_default(),
        };
        let ledger = Ledger::new(desks.schedule, timing.tolerance_ms, saved.mark.clone());
        Ok(Self { desks, ledger, path, saved, complaint: None })
    }

    /// Returns the intervals whose readings this put in the outbox.
    pub fn handle(&mut self, event: Event) -> Result<Vec<Interval>, StationError> {
        let entries = match event {
            Event::Sample(sample) => self.ledger.handle(sample),
            Event::ClockStepped => self.ledger.reset(Loss::Clock).into_iter().collect(),
            Event::Skipped(reason) => {
                self.complain(reason);
                Vec::new()
            }
        };
        let mut posted = Vec::new();
        for entry in entries {
            match entry {
                Entry::Reading { interval, wh } => posted.extend(self.post(interval, wh)?),
                Entry::Lost(loss) => tracing::warn!("an interval gets no reading: {loss}"),
            }
        }
        // After the reading, so that a crash between the two loses nothing.
        if self.ledger.mark() != self.saved.mark.as_ref() {
            self.saved.mark = self.ledger.mark().cloned();
            store::replace(&self.path, &self.saved)?;
        }
        Ok(posted)
    }

    fn post(&self, interval: Interval, wh: i64) -> Result<Option<Interval>, StationError> {
        let early = self.desks.time_to_opening(interval);
        if early > AHEAD_MAX {
            tracing::warn!(interval, "an interval gets no reading: it is in the future; check the clocks");
            return Ok(None);
        }
        std::thread::sleep(early);
        match self.desks.at(interval)?.outbox.post(interval, wh, now_ms()) {
            Ok(_) => Ok(Some(interval)),
            Err(error @ OutboxError::Store(StoreError::Io(..))) => Err(error.into()),
            Err(refusal) => {
                tracing::warn!(interval, "a reading is not sent: {refusal}");
                Ok(None)
            }
        }
    }

    fn complain(&mut self, reason: String) {
        if !matches!(&self.complaint, Some((last, when)) if *last == reason && when.elapsed() < COMPLAINT_PAUSE)
        {
            tracing::warn!("{reason}");
            self.complaint = Some((reason, Instant::now()));
        }
    }
}
