//! Decides whether the values of a poll are what the meter's registers hold at that moment. Nothing here does I/O.
//!
//! An energy sensor that stands still may be frozen, or there may be no flow to count: export stands still all night.
//! Home Assistant's own timestamps do not tell the two apart, since they move only when a value does. The meter's power
//! sensor does. So a poll is used only if all of these hold:
//!
//! 1. Some sensor has changed since the poll before, and the change before that was recent. The device is then alive.
//! 2. In neither direction has the power sensor shown energy that the energy sensors have not yet counted.
//! 3. An energy sensor has been seen to rise, and every one that has risen counts single Wh.
//!
//! All times are uptimes, so neither machine's wall clock plays a part.

use super::HomeAssistant;
use super::api::SensorValues;

/// The most that may pass from the start of one poll to the end of the next. After more, a change cannot be dated.
const POLL_GAP_MS_MAX: u64 = 5000;
/// How much energy the power sensor may have shown beyond the energy sensors. They lag by up to 1 Wh when all is well.
const UNCOUNTED_WH_MAX: f64 = 3.0;
/// A sensor whose every value is a multiple of this many Wh is coarse.
const COARSE_WH: u64 = 10;
const MS_PER_HOUR: f64 = 3_600_000.0;

/// Follows one meter's sensors from poll to poll.
pub(super) struct Freshness<'a> {
    sensors: &'a HomeAssistant,
    /// The longest pause between changes that still puts a sample within the tolerance of every boundary.
    pause_ms_max: u64,
    history: Option<PollHistory<'a>>,
    /// When a poll was last used, or else when the first was made.
    used_ms: Option<u64>,
}

/// Why no poll has been used for a while.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum SensorFault {
    #[error("Home Assistant takes over {} s to answer, so its values cannot be dated", POLL_GAP_MS_MAX / 2000)]
    Slow,
    #[error(
        "the sensors are stale: none has changed for over {0} s. Check the meter's integration, and have it update every few seconds"
    )]
    Stale(u64),
    #[error(
        "the power sensor shows {0} that no {0} sensor counts. One is frozen or updates too seldom, or one that the meter has was not given"
    )]
    Frozen(&'static str),
    #[error(
        "{0} is too coarse: it moves in steps of {COARSE_WH} Wh or more. Use a sensor that counts single Wh"
    )]
    Coarse(String),
    #[error("no energy sensor has risen yet, so they may all be frozen")]
    Idle,
}

impl<'a> Freshness<'a> {
    pub fn new(sensors: &'a HomeAssistant, tolerance_ms: u64) -> Self {
        Self { sensors, pause_ms_max: 2 * tolerance_ms, history: None, used_ms: None }
    }

    /// Starts anew after a poll has failed. A Home Assistant that restarts may show old values, which are no change.
    pub fn forget(&mut self) {
        self.history = None;
    }

    /// Says whether a poll may be used as a sample. Most polls show nothing new, so a reason is given only when none
    /// has been used for so long that a reading could be lost.
    pub fn check(
        &mut self,
        values: SensorValues,
        asked_ms: u64,
        answered_ms: u64,
    ) -> Result<bool, SensorFault> {
        let verdict = match &mut self.history {
            Some(history) if answered_ms.saturating_sub(history.asked_ms) <= POLL_GAP_MS_MAX => {
                history.advance(values, asked_ms, answered_ms, self.pause_ms_max)
            }
            history => match history.replace(PollHistory::new(self.sensors, values, asked_ms)) {
                Some(_) => Err(SensorFault::Slow),
                None => Ok(false),
            },
        };
        let used_ms = self.used_ms.get_or_insert(answered_ms);
        if verdict == Ok(true) {
            *used_ms = answered_ms;
        }
        if answered_ms.saturating_sub(*used_ms) > self.pause_ms_max { verdict } else { verdict.or(Ok(false)) }
    }
}

/// What an unbroken run of polls has shown.
struct PollHistory<'a> {
    /// When the last poll began.
    asked_ms: u64,
    /// When any sensor last changed, or else when the run began.
    changed_ms: u64,
    power_w: f64,
    import: Direction<'a>,
    export: Direction<'a>,
}

impl<'a> PollHistory<'a> {
    fn new(sensors: &'a HomeAssistant, values: SensorValues, asked_ms: u64) -> Self {
        Self {
            asked_ms,
            changed_ms: asked_ms,
            power_w: values.power_w,
            import: Direction::new("import", &sensors.import_energy, &values.import_wh, asked_ms),
            export: Direction::new("export", &sensors.export_energy, &values.export_wh, asked_ms),
        }
    }

    fn advance(
        &mut self,
        values: SensorValues,
        asked_ms: u64,
        now_ms: u64,
        pause_ms_max: u64,
    ) -> Result<bool, SensorFault> {
        self.asked_ms = asked_ms;
        let (before_w, now_w) = (std::mem::replace(&mut self.power_w, values.power_w), values.power_w);
        let has_power_changed = before_w != now_w;
        if has_power_changed {
            // Nobody knows when the power went from one value to the other. Taking the lesser blames no sensor unjustly.
            self.import.add_flow(before_w.min(now_w), now_ms);
            self.export.add_flow(-before_w.max(now_w), now_ms);
        }
        let has_import_risen = self.import.count(&values.import_wh, now_ms);
        let has_export_risen = self.export.count(&values.export_wh, now_ms);
        let has_changed = has_power_changed || has_import_risen || has_export_risen;

        let pause_ms = now_ms.saturating_sub(self.changed_ms);
        if has_changed {
            self.changed_ms = now_ms;
        }
        if pause_ms > pause_ms_max {
            return Err(SensorFault::Stale(pause_ms_max / 1000));
        }
        let registers = || self.import.registers.iter().chain(&self.export.registers);
        if let Some(coarse) = registers().find(|register| register.has_risen && !register.is_fine) {
            return Err(SensorFault::Coarse(coarse.sensor.into()));
        }
        if let Some(behind) = [&self.import, &self.export].into_iter().find(|it| it.is_behind()) {
            return Err(SensorFault::Frozen(behind.name));
        }
        if !registers().any(|register| register.has_risen) {
            return Err(SensorFault::Idle);
        }
        Ok(has_changed)
    }
}

/// The energy sensors for import, or those for export, beside what the power sensor has shown in that direction.
struct Direction<'a> {
    name: &'static str,
    registers: Vec<EnergySensor<'a>>,
    /// The energy that the power sensor has shown since one of the registers last rose.
    uncounted_wh: f64,
    /// The time up to which that has been added up.
    until_ms: u64,
}

/// One energy sensor.
struct EnergySensor<'a> {
    sensor: &'a str,
    wh: u64,
    has_risen: bool,
    /// Whether it has shown a value that a coarse sensor could not.
    is_fine: bool,
}

impl<'a> Direction<'a> {
    fn new(name: &'static str, sensors: &'a [String], values_wh: &[u64], now_ms: u64) -> Self {
        let register = |(sensor, &wh): (&'a String, &u64)| EnergySensor {
            sensor,
            wh,
            has_risen: false,
            is_fine: !wh.is_multiple_of(COARSE_WH),
        };
        let registers = sensors.iter().zip(values_wh).map(register).collect();
        Self { name, registers, uncounted_wh: 0.0, until_ms: now_ms }
    }

    /// Notes the power that has flowed until now. It is negative if it went the other way.
    fn add_flow(&mut self, power_w: f64, now_ms: u64) {
        self.uncounted_wh += power_w.max(0.0) * now_ms.saturating_sub(self.until_ms) as f64 / MS_PER_HOUR;
        self.until_ms = now_ms;
    }

    /// Takes the registers' new values, and says whether any rose. One that fell is the interval recorder's to notice.
    fn count(&mut self, values_wh: &[u64], now_ms: u64) -> bool {
        let mut has_any_risen = false;
        for (register, &wh) in self.registers.iter_mut().zip(values_wh) {
            has_any_risen |= wh > register.wh;
            register.has_risen |= wh > register.wh;
            register.is_fine |= !wh.is_multiple_of(COARSE_WH);
            register.wh = wh;
        }
        if has_any_risen {
            (self.uncounted_wh, self.until_ms) = (0.0, now_ms);
        }
        has_any_risen
    }

    fn is_behind(&self) -> bool {
        self.uncounted_wh > UNCOUNTED_WH_MAX
    }
}
