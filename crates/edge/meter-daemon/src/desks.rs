//! What a meter needs for each epoch, and how it learns of the next.

use crate::StationError;
use gridsum_client::uplink::Uplink;
use gridsum_client::{Follower, now_ms};
use gridsum_meter::store::{self, StoreError};
use gridsum_meter::{Identity, Outbox};
use gridsum_protocol::charter::{Charter, Handover};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// A meter's outbox and uplink under one committee.
pub(crate) struct Desk {
    pub committee: Arc<Committee>,
    pub outbox: Outbox,
    pub uplink: Uplink,
}

pub(crate) struct Desks {
    pub folder: PathBuf,
    /// For the closes, which are the same in every epoch.
    pub schedule: Schedule,
    identity: Identity,
    uplink: Uplink,
    follower: Follower,
    /// By epoch.
    open: Mutex<BTreeMap<u32, Arc<Desk>>>,
}

/// The handovers that the meter has seen. They are verified again each time that they are read.
#[derive(Default, Serialize, Deserialize)]
struct Remembered {
    handovers: Vec<Handover>,
}

impl Desks {
    pub fn open(folder: &Path, trusted: Arc<Committee>, uplink: Uplink) -> Result<Self, StationError> {
        let schedule = *trusted.schedule();
        let (identity, mut charter) = (Identity::load(folder)?, Charter::new(trusted));
        let remembered: Remembered = store::read(&file(folder)).ok().flatten().unwrap_or_default();
        for handover in remembered.handovers {
            // One that does not follow is from before the trusted committee, or from another deployment.
            let _ = charter.extend(handover);
        }
        let follower = uplink.follower(charter)?;
        Ok(Self { folder: folder.into(), schedule, identity, uplink, follower, open: Mutex::default() })
    }

    /// The desk for an interval, as far as the meter knows.
    pub fn at(&self, interval: Interval) -> Result<Arc<Desk>, StationError> {
        let committee = self.follower.charter().committee_at(interval).clone();
        let (mut open, epoch) = (self.open.lock(), committee.terms().epoch);
        if let Some(desk) = open.get(&epoch) {
            return Ok(desk.clone());
        }
        let outbox = Outbox::open(&self.folder, &self.identity, &committee)?;
        open.retain(|other, _| other.abs_diff(epoch) <= 1);
        let desk = Desk { uplink: self.uplink.to(committee.clone()), committee, outbox };
        Ok(open.entry(epoch).or_insert(Arc::new(desk)).clone())
    }

    /// An interval's cutoff, as far as the meter knows.
    pub fn cutoff(&self, interval: Interval) -> UnixMs {
        self.follower.charter().cutoff(interval)
    }

    /// How long it is until operators take readings for an interval.
    pub fn time_to_opening(&self, interval: Interval) -> Duration {
        Duration::from_millis(self.schedule.opening(interval).saturating_sub(now_ms()))
    }

    /// How long it is until this meter's own moment in the window after an interval's close.
    pub fn time_to_turn(&self, interval: Interval) -> Duration {
        let schedule = *self.follower.charter().committee_at(interval).schedule();
        Duration::from_millis(
            schedule.send_time(interval, self.identity.secret.phase()).saturating_sub(now_ms()),
        )
    }

    /// Asks everyone whether there is a new epoch.
    pub async fn refresh(&self) -> Result<(), StoreError> {
        if self.follower.refresh().await { self.remember() } else { Ok(()) }
    }

    /// Asks one source at a time, and `f + 1` of them between any handover's adoption and its effect.
    pub async fn watch(&self) -> StoreError {
        // Each meter has its own moment, or they would all ask at once.
        let phase_ms = self.identity.secret.phase().into();
        loop {
            let committee = self.follower.charter().newest().clone();
            let notice_ms = self.schedule.interval_ms.saturating_mul(committee.terms().notice_intervals);
            let period_ms = (notice_ms / (committee.threshold().witnesses() as u64 + 1)).max(1000);
            tokio::time::sleep(Duration::from_millis(
                period_ms - now_ms().wrapping_add(phase_ms) % period_ms,
            ))
            .await;
            if self.follower.poll().await
                && let Err(error) = self.remember()
            {
                return error;
            }
        }
    }

    fn remember(&self) -> Result<(), StoreError> {
        let charter = self.follower.charter();
        tracing::info!(epoch = charter.newest().terms().epoch, "learned of a new committee");
        store::replace(&file(&self.folder), &Remembered { handovers: charter.handovers().cloned().collect() })
    }
}

fn file(folder: &Path) -> PathBuf {
    folder.join("epochs.json")
}
