//! A courier for each epoch.

use gridsum_client::{Courier, Follower};
use gridsum_protocol::Interval;
use gridsum_protocol::committee::Committee;
use parking_lot::Mutex;
use std::sync::Arc;

/// Late reports may still come for the epoch before. Any other's courier is made again if it is ever needed.
const COURIERS_MAX: usize = 3;

/// Makes a courier, or says why it cannot.
pub type MakeCourier = Box<dyn Fn(Arc<Committee>) -> Result<Courier, String> + Send + Sync>;

/// A gateway's ways to whichever committee is in charge.
pub struct Couriers {
    pub(crate) follower: Follower,
    make: MakeCourier,
    made: Mutex<Vec<Courier>>,
}

impl Couriers {
    /// `make` is called with an epoch's first report, so it can read a newcomer's token as late as possible.
    pub fn new(follower: Follower, make: MakeCourier) -> Self {
        Self { follower, make, made: Mutex::default() }
    }

    /// The courier to the committee of an interval.
    pub fn to(&self, interval: Interval) -> Result<Courier, String> {
        let committee = self.follower.charter().committee_at(interval).clone();
        let mut made = self.made.lock();
        if let Some(courier) = made.iter().find(|c| c.committee().fingerprint() == committee.fingerprint()) {
            return Ok(courier.clone());
        }
        let courier = (self.make)(committee).inspect_err(|error| tracing::error!("{error}"))?;
        if made.len() == COURIERS_MAX {
            made.pop();
        }
        made.push(courier.clone());
        made.sort_by_key(|courier| std::cmp::Reverse(courier.committee().terms().epoch));
        Ok(courier)
    }

    /// The newest epoch's first.
    pub(crate) fn all(&self) -> Vec<Courier> {
        self.made.lock().clone()
    }
}
