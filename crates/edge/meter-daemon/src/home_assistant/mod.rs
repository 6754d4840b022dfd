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
use freshness::{Freshness, SensorFault};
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
    /// looked for among the meter's sensors. Failing that, the power and the energy serve until they first stand still.
    pub alive: Option<String>,
    /// Made when they have. The meter is then refused, since it would be silent whenever the home is idle.
    pub refusal_file: PathBuf,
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
        let (mut alive, mut follows_load) = (Vec::from_iter(self.alive.clone()), false);
        loop {
            let asked_ms = clock::uptime_ms();
            let fetched = if alive.is_empty() {
                match self.find_alive(&api) {
                    Ok(found) if found.is_empty() && self.refusal_file.exists() => {
                        return Err(DaemonError::NoAliveSensor);
                    }
                    Ok(found) if found.is_empty() => {
                        tracing::warn!(
                            "the meter's clock and voltage were not found, so it runs only until its power and \
                             energy first stand still. Enable one of them, and give --alive-sensor"
                        );
                        (alive, follows_load) = (self.load_sensors(), true);
                        continue;
                    }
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
                Err(SensorFault::Stale(_)) if follows_load => {
                    let file = &self.refusal_file;
                    std::fs::write(file, "")
                        .map_err(|error| DaemonError::Input(file.display().to_string(), error))?;
                    return Err(DaemonError::NoAliveSensor);
                }
                Err(fault) => tell(SourceEvent::Skipped(format!("no readings are made: {fault}")))?,
            }
            std::thread::sleep(POLL_PAUSE);
        }
    }

    fn load_sensors(&self) -> Vec<String> {
        let energy = self.import_energy.iter().chain(&self.export_energy);
        energy.chain([&self.power]).chain(&self.export_power).cloned().collect()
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
