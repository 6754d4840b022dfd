//! Decides which polls are samples. Nothing here does I/O.
//!
//! Home Assistant's own timestamps move only when a value does, so they do not tell a device that has hung from a home
//! that uses nothing. A *sign of life* does. It is a change of a [sensor for that](HomeAssistant::alive), and counts
//! only if the change before it was recent.
//!
//! Every poll near a sign is a sample, so that the samples keep the polls' pace even if the signs are irregular. A device
//! that has hung gives none beyond that reach. Each such sample is told with the time of its sign, since it is only a
//! [stand-in](crate::daemon::stand_ins). All times are uptimes, so neither machine's wall clock plays a part.

use super::HomeAssistant;
use super::api::SensorValues;
use crate::daemon::clock::ClockReading;
use crate::daemon::sample::SourceEvent;
use gridsum_meter::Sample;
use std::collections::VecDeque;
use std::time::Duration;

/// The most that may pass from the start of one poll to the end of the next. After more, a change cannot be dated.
const POLL_GAP_MS_MAX: u64 = 5000;
/// A sign reaches no further than the interval divided by this number, since its values are repeated that far.
const REACH_PARTS: u64 = 8;
/// A sensor whose every value is a multiple of this many Wh is coarse. In a sum with a fine one, that would not show.
const COARSE_WH: u64 = 100;

/// Follows one meter's sensors from poll to poll.
pub(crate) struct Freshness<'a> {
    sensors: &'a HomeAssistant,
    device: u64,
    /// How far from a sign a poll may be.
    reach_ms: u64,
    /// The longest pause between signs that still puts one within the tolerance of every boundary.
    pause_ms_max: u64,
    history: Option<PollHistory>,
    /// When a poll was last used, or else when the first was made.
    used_ms: Option<u64>,
}

/// Why no poll has been used for a while.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum SensorFault {
    #[error("Home Assistant takes over {} s to answer, so its values cannot be dated", POLL_GAP_MS_MAX / 2000)]
    Slow,
    #[error(
        "the sensors are stale: no sign of life has come for over {0} s. Check the meter's integration, and give \
         --alive-sensor one of its sensors that changes every few seconds, whatever the load"
    )]
    Stale(u64),
    #[error(
        "{0} is too coarse: it moves in steps of {COARSE_WH} Wh or more. Use a sensor that counts in steps of 10 Wh or less"
    )]
    Coarse(String),
}

/// What an unbroken run of polls has shown.
struct PollHistory {
    /// When the last poll began.
    asked_ms: u64,
    values: SensorValues,
    /// When the last sign came, or else when the run began.
    signed_ms: u64,
    /// Whether that sign counted.
    is_alive: bool,
    /// The latest polls since then that were out of its reach. The next sign may reach them.
    withheld: VecDeque<ClockReading>,
    energy: Vec<EnergySensor>,
}

#[derive(Clone, Default)]
struct EnergySensor {
    has_risen: bool,
    /// Whether it has shown a value that a coarse sensor could not.
    is_fine: bool,
}

impl<'a> Freshness<'a> {
    pub fn new(sensors: &'a HomeAssistant, interval_ms: u64, tolerance_ms: u64) -> Self {
        // Other sensors have other values, so the interval recorder must take a change of the names for a change of meter.
        let device = Sample::device_of(&format!("{:?} {:?}", sensors.import_energy, sensors.export_energy));
        let reach_ms = tolerance_ms.min(interval_ms / REACH_PARTS);
        Self { sensors, device, reach_ms, pause_ms_max: 2 * tolerance_ms, history: None, used_ms: None }
    }

    /// Starts anew after a poll has failed. A Home Assistant that restarts may show old values, which are no change.
    pub fn forget(&mut self) {
        self.history = None;
    }

    /// Gives the samples that a poll leads to. A reason for none is given only when that has gone on for so long that a
    /// reading could be lost.
    pub fn check(
        &mut self,
        values: SensorValues,
        asked_ms: u64,
        answered: ClockReading,
    ) -> Result<Vec<SourceEvent>, SensorFault> {
        let now_ms = answered.uptime_ms;
        let verdict = match self.history.take() {
            Some(mut history) if now_ms.saturating_sub(history.asked_ms) <= POLL_GAP_MS_MAX => {
                history.asked_ms = asked_ms;
                let verdict = self.advance(&mut history, values, answered);
                self.history = Some(history);
                verdict
            }
            broken => {
                self.history = Some(PollHistory::new(values, asked_ms));
                broken.map_or(Ok(Vec::new()), |_| Err(SensorFault::Slow))
            }
        };
        let used_ms = self.used_ms.get_or_insert(now_ms);
        if verdict.as_ref().is_ok_and(|events| !events.is_empty()) {
            *used_ms = now_ms;
        }
        if now_ms.saturating_sub(*used_ms) > self.pause_ms_max - self.reach_ms {
            verdict
        } else {
            verdict.or(Ok(Vec::new()))
        }
    }

    fn advance(
        &self,
        history: &mut PollHistory,
        values: SensorValues,
        answered: ClockReading,
    ) -> Result<Vec<SourceEvent>, SensorFault> {
        let has_changed = values != history.values;
        let is_sign = values.alive != history.values.alive;
        let coarse = history.take(values);
        let pause_ms = answered.uptime_ms.saturating_sub(history.signed_ms);
        history.withheld.retain(|poll| answered.uptime_ms.saturating_sub(poll.uptime_ms) <= self.reach_ms);
        history.withheld.push_back(answered);
        if is_sign {
            (history.signed_ms, history.is_alive) = (answered.uptime_ms, pause_ms <= self.pause_ms_max);
        }
        if pause_ms > self.pause_ms_max {
            history.withheld.clear();
            return Err(SensorFault::Stale(self.pause_ms_max / 1000));
        }
        let mut names = self.sensors.import_energy.iter().chain(&self.sensors.export_energy);
        if let Some(name) = coarse.and_then(|position| names.nth(position)) {
            return Err(SensorFault::Coarse(name.clone()));
        }
        let is_within_reach = is_sign || (history.is_alive && pause_ms <= self.reach_ms);
        if !is_within_reach {
            return Ok(Vec::new());
        }
        let SensorValues { import_wh, export_wh, power_w, .. } = &history.values;
        let (import_wh, export_wh, device) = (import_wh.iter().sum(), export_wh.iter().sum(), self.device);
        let mut power = has_changed.then_some(SourceEvent::Power(power_w.round() as i64));
        let signed_ms = history.signed_ms;
        let events = history.withheld.drain(..).flat_map(|ClockReading { now_ms, uptime_ms, .. }| {
            let sample = Sample { at_ms: now_ms, uptime_ms, import_wh, export_wh, device };
            let taken_ms = (now_ms + signed_ms).saturating_sub(uptime_ms);
            let note = (taken_ms != now_ms).then_some(SourceEvent::TakenAt(taken_ms));
            let news = power.take().unwrap_or(SourceEvent::Repeat);
            note.into_iter().chain([news, SourceEvent::Sample(sample, Duration::ZERO)])
        });
        Ok(events.collect())
    }
}

impl PollHistory {
    fn new(values: SensorValues, asked_ms: u64) -> Self {
        let energy = vec![EnergySensor::default(); values.energy_wh().count()];
        Self { asked_ms, values, signed_ms: asked_ms, is_alive: false, withheld: VecDeque::new(), energy }
    }

    /// Takes the next values. Returns the position of an energy sensor that has risen, and only in coarse steps.
    fn take(&mut self, values: SensorValues) -> Option<usize> {
        for (sensor, (from_wh, to_wh)) in
            self.energy.iter_mut().zip(self.values.energy_wh().zip(values.energy_wh()))
        {
            sensor.has_risen |= to_wh > from_wh;
            sensor.is_fine |= !from_wh.is_multiple_of(COARSE_WH) || !to_wh.is_multiple_of(COARSE_WH);
        }
        self.values = values;
        self.energy.iter().position(|sensor| sensor.has_risen && !sensor.is_fine)
    }
}
