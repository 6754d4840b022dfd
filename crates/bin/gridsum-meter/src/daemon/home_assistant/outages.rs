//! Tells when the home's supply has been off, by the meter's counts of power failures and by a sensor for that.

use super::api::{ApiClient, ApiError};
use super::{HomeAssistant, signs};
use crate::daemon::power_failures::{self, Counts};
use crate::daemon::sample::SourceEvent;

#[derive(Default)]
pub(super) struct Outages {
    /// The meter's sensors for [`Counts`], once they have been looked for.
    counters: Option<[Option<String>; 2]>,
    counts: Counts,
    /// What has yet to be told.
    has_new_counts: bool,
    was_off: bool,
}

impl Outages {
    /// Call it after the energy has been fetched, so that what it finds is at least as new.
    pub fn poll(&mut self, source: &HomeAssistant, api: &ApiClient) -> Result<(), ApiError> {
        if let Some(sensor) = &source.outage {
            let state = api.state(sensor);
            self.was_off |= !state.as_ref().is_ok_and(|it| it == "off");
            if !matches!(state?.as_str(), "on" | "off") {
                return Err(ApiError::NotBinary(sensor.clone()));
            }
        }
        let counters = match &self.counters {
            Some(counters) => counters,
            None => self.counters.insert(find_counters(source, api)?),
        };
        let mut counts = self.counts;
        for (count, sensor) in counts.iter_mut().zip(counters) {
            let state = match sensor.as_ref().map(|it| api.state(it)).transpose() {
                // The DSMR integration shows a count of 0 as `unknown`.
                Err(ApiError::Unavailable(sensor)) => {
                    (count.is_none() && !api.is_down(&sensor)).then(|| "0".into())
                }
                state => state?,
            };
            *count = state.and_then(|it| it.parse::<f64>().ok()).map(|it| it as u64).or(*count);
        }
        self.was_off |= power_failures::differ(self.counts, counts);
        self.has_new_counts |= std::mem::replace(&mut self.counts, counts) != counts;
        Ok(())
    }

    /// Reads the sensor for outages after a poll has failed, since the meter's own sensors are away while its supply is off.
    pub fn poll_alone(&mut self, source: &HomeAssistant, api: &ApiClient) -> Option<SourceEvent> {
        let is_off = match api.state(source.outage.as_ref()?) {
            Ok(state) => state != "off",
            Err(error) => matches!(error, ApiError::Unavailable(_)),
        };
        self.was_off |= is_off;
        is_off.then_some(SourceEvent::Interrupted)
    }

    /// Looks for the counters again. A poll fails while a sensor is being enabled.
    pub fn forget_counters(&mut self) {
        self.counters = None;
    }

    /// Puts what has been found around a poll's samples. Those may have been withheld since before a boundary, so an
    /// outage is told on both sides.
    pub fn surround(&mut self, samples: Vec<SourceEvent>) -> impl Iterator<Item = SourceEvent> + use<> {
        let counts =
            std::mem::take(&mut self.has_new_counts).then_some(SourceEvent::PowerFailures(self.counts));
        let [before, after] = [self.was_off; 2].map(|it| it.then_some(SourceEvent::Interrupted));
        self.was_off &= samples.is_empty();
        before.into_iter().chain(counts).chain(samples).chain(after)
    }
}

fn find_counters(source: &HomeAssistant, api: &ApiClient) -> Result<[Option<String>; 2], ApiError> {
    let mut found = [None, None];
    for (found, group) in found.iter_mut().zip(signs::counters(source)) {
        for sensor in group {
            match api.state(&sensor) {
                Ok(_) | Err(ApiError::Unavailable(_)) => *found = Some(sensor),
                Err(ApiError::NoSuchSensor(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
    match Vec::from_iter(found.iter().flatten().chain(&source.outage).map(String::as_str)).join(", ") {
        names if names.is_empty() => tracing::warn!(
            "nothing tells of outages, so whoever switches this home off knows its reading. Enable the meter's counts \
             of power failures, or give --outage-sensor"
        ),
        names => tracing::info!("learning of outages from {names}"),
    }
    Ok(found)
}
