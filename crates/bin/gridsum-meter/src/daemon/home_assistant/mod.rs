//! Samples from the sensors of a Home Assistant.
//!
//! Home Assistant goes on serving a sensor's last value when the device behind it has hung. A reading made from such
//! values would be too small, which falsifies the total and leaves the neighbours' readings less well hidden in it. So
//! [`api`] only fetches values, and [`freshness`] decides which of them may be used as samples.

pub(crate) mod api;
pub(crate) mod freshness;
mod outages;
mod signs;
mod telegram_times;
#[cfg(test)]
mod tests;

use crate::daemon::clock::{self, ClockReading};
use crate::daemon::error::DaemonError;
use crate::daemon::sample::SourceEvent;
use api::{ApiClient, ApiError};
use freshness::Freshness;
use outages::Outages;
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
    /// looked for among the meter's sensors. Failing that, the times of its telegrams serve.
    pub alive: Option<String>,
    /// A binary sensor that is on while the home's supply is off.
    pub outage: Option<String>,
}

/// Where the signs of life come from.
enum Signs {
    Sensors(Vec<String>),
    /// See [`telegram_times`].
    Telegrams,
}

impl Signs {
    fn log(&self) {
        match self {
            Self::Sensors(alive) => tracing::info!("taking signs of life from {}", alive.join(", ")),
            Self::Telegrams => tracing::info!("taking signs of life from the times of the meter's telegrams"),
        }
    }
}

impl HomeAssistant {
    /// Polls the sensors and tells of every sample, until `tell` fails.
    pub(crate) fn read(
        &self,
        interval_ms: u64,
        tolerance_ms: u64,
        mut tell: impl FnMut(SourceEvent) -> Result<(), DaemonError>,
    ) -> Result<(), DaemonError> {
        let mut api = ApiClient::new(self).map_err(|error| DaemonError::Input(self.url.clone(), error))?;
        let mut freshness = Freshness::new(self, interval_ms, tolerance_ms);
        let mut signs = self.alive.clone().map(|sensor| Signs::Sensors(vec![sensor]));
        let mut outages = Outages::default();
        loop {
            let asked_ms = clock::uptime_ms();
            let fetched = match &signs {
                Some(Signs::Sensors(alive)) => api.fetch(alive),
                Some(Signs::Telegrams) => api.fetch_with_telegram(),
                None => match self.find_signs(&mut api) {
                    // To go by the load, and stop when the home is first idle, would show that.
                    Ok(None) => return Err(DaemonError::NoAliveSensor),
                    Ok(Some(found)) => {
                        signs.insert(found).log();
                        continue;
                    }
                    Err(error) => Err(error),
                },
            };
            let values = match fetched.and_then(|values| outages.poll(self, &api).map(|()| values)) {
                Ok(values) => values,
                Err(error) => {
                    freshness.forget();
                    outages.forget_counters();
                    outages.poll_alone(self, &api).into_iter().try_for_each(&mut tell)?;
                    tell(SourceEvent::Skipped(format!("cannot read {}: {error}; trying again", self.url)))?;
                    std::thread::sleep(RETRY_PAUSE);
                    continue;
                }
            };
            match freshness.check(values, asked_ms, ClockReading::now()) {
                Ok(events) => outages.surround(events).try_for_each(&mut tell)?,
                Err(fault) => tell(SourceEvent::Skipped(format!("no readings are made: {fault}")))?,
            }
            std::thread::sleep(POLL_PAUSE);
        }
    }

    fn find_signs(&self, api: &mut ApiClient) -> Result<Option<Signs>, ApiError> {
        let alive = self.find_alive(api)?;
        if !alive.is_empty() {
            return Ok(Some(Signs::Sensors(alive)));
        }
        if api.last_telegram().is_some() {
            return Ok(Some(Signs::Telegrams));
        }
        // A refusal ends the program, so it waits for a sensor that may come back.
        let down = signs::candidates(self).into_iter().flatten().find(|it| api.is_down(it));
        down.map_or(Ok(None), |sensor| Err(ApiError::Unavailable(sensor)))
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
