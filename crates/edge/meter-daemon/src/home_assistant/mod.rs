//! Samples from the sensors of a Home Assistant.
//!
//! Home Assistant goes on serving a sensor's last value when the device behind it has hung. A reading made from such
//! values would be too small, which falsifies the total and leaves the neighbours' readings less well hidden in it. So
//! [`api`] only fetches values, and [`freshness`] decides which of them may be used as samples.

pub(crate) mod api;
pub(crate) mod freshness;
mod signs;
#[cfg(test)]
mod tests;

use crate::clock::{self, ClockReading};
use crate::error::DaemonError;
use crate::sample::SourceEvent;
use api::{ApiClient, ApiError};
use freshness::Freshness;
use std::path::PathBuf;
use std::time::Duration;

/// The pause between two polls. A change is dated by the poll that sees it, so this is how wrong its time may be.
const POLL_PAUSE: Duration = Duration::from_millis(500);
/// The pause after a poll that failed. Home Assistant logs every request that has a wrong token.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// A Home Assistant, and the entity ids of one meter's sensors in it.
#[derive(Clone, Debug)]
pub struct HomeAssistant {
    /// Its address, such as `http://homeassistant.local:8123`.
    pub url: String,
    /// The file that holds a long-lived access token.
    pub token_file: PathBuf,
    /// The energy that has been taken from the grid. A meter may have one sensor for each tariff, and they are added up.
    pub import_energy: Vec<String>,
    /// The energy that has been given to the grid, likewise.
    pub export_energy: Vec<String>,
    /// The power that is being taken from the grid. It may be negative during export.
    pub power: String,
    /// The power that is being given to the grid, if the meter has a separate sensor for that.
    pub export_power: Option<String>,
    /// A sensor that changes every few seconds whatever the load, such as the meter's clock. If none is given, one is
    /// looked for among the meter's sensors. A meter that has none is refused: when idle, it would look as if it had hung.
    pub alive: Option<String>,
}

impl HomeAssistant {
    /// Polls the sensors and tells of every sample, until `tell` fails.
    pub(crate) fn read(
        &self,
        interval_ms: u64,
        tolerance_ms: u64,
        mut tell: impl FnMut(SourceEvent) -> Result<(), DaemonError>,
    ) -> Result<(), DaemonError> {
        let api = ApiClient::new(self).map_err(|error| DaemonError::Input(self.url.clone(), error))?;
        let mut freshness = Freshness::new(self, interval_ms, tolerance_ms);
        let mut alive = Vec::from_iter(self.alive.clone());
        loop {
            let asked_ms = clock::uptime_ms();
            let fetched = if alive.is_empty() {
                match self.find_alive(&api) {
                    Ok(found) if found.is_empty() => return Err(DaemonError::NoAliveSensor),
                    Ok(found) => {
                        tracing::info!("taking signs of life from {}", found.join(", "));
                        alive = found;
                        continue;
                    }
                    Err(error) => Err(error),
                }
            } else {
                api.fetch(&alive)
            };
            let values = match fetched {
                Ok(values) => values,
                Err(error) => {
                    freshness.forget();
                    tell(SourceEvent::Skipped(format!("cannot read {}: {error}; trying again", self.url)))?;
                    std::thread::sleep(RETRY_PAUSE);
                    continue;
                }
            };
            match freshness.check(values, asked_ms, ClockReading::now()) {
                Ok(events) => events.into_iter().try_for_each(&mut tell)?,
                Err(fault) => tell(SourceEvent::Skipped(format!("no readings are made: {fault}")))?,
            }
            std::thread::sleep(POLL_PAUSE);
        }
    }

    /// The meter's own sensors that change whatever the load, if it has any.
    fn find_alive(&self, api: &ApiClient) -> Result<Vec<String>, ApiError> {
        // While Home Assistant starts, a sensor that is missing may be yet to come.
        api.fetch(&[])?;
        let mut found = Vec::new();
        for group in signs::candidates(self) {
            for sensor in group {
                match api.state(&sensor) {
                    Ok(_) => found.push(sensor),
                    Err(ApiError::NoSuchSensor(_) | ApiError::Unavailable(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            if !found.is_empty() {
                break;
            }
        }
        Ok(found)
    }
}
