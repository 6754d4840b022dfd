//! Holds the registers to the power that their source shows. Nothing here does I/O.
//!
//! A register that stands still may be frozen, or be updated only every hour, or have nothing to count. Who reported is
//! public, so a register that works must never be blamed, whatever the load. Every rule here errs that way.

use gridsum_meter::{Power, Sample};
use std::collections::VecDeque;

/// The coarsest step that gives readings.
const STEP_WH: f64 = 10.0;
/// A register that works lags by less than a step. That of a 32-bit float grows to 16 Wh.
const UNCOUNTED_WH_MAX: f64 = 2.0 * STEP_WH;
/// A meter may show a power that is below its starting current, and never count it.
const STARTING_W: i64 = 20;
/// Registers that have cost a reading and then caught up so often, with no quick movement between, are updated too seldom.
const LATE_MOVES_MAX: u8 = 3;
/// A home may draw this much that its power does not show: between two samples, or on phases that the sensor lacks.
const UNSEEN_W: f64 = 25_000.0;
/// A register's last movement may have been so old when it was seen.
const AGE_MS_MAX: u64 = 30_000;
/// Between samples that are further apart, the power says too little of what the registers should have done.
const DENSE_MS_MAX: u64 = 60_000;
/// A register that has moved by no more than this has no step that could pass for a leap.
const FINE_WH_MAX: f64 = 100.0;
const PEAKS_MAX: usize = 256;
const MS_PER_HOUR: f64 = 3_600_000.0;

/// Follows one source from sample to sample.
pub(crate) struct PowerWatch {
    interval_ms: u64,
    /// How long a register may stand under any load, since it may be updated less often than the power.
    patience_ms: u64,
    seen: Option<Seen>,
    /// What an earlier process has found, until the first sample.
    inherited: Option<LateMoves>,
}

/// See [`LATE_MOVES_MAX`].
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct LateMoves {
    device: u64,
    count: u8,
}

/// What one device has shown.
struct Seen {
    device: u64,
    /// The last power, and its uptime.
    power: Option<(i64, u64)>,
    /// All the energy that the power has shown, in both directions.
    shown_wh: f64,
    /// Import and export. With one sum, a rising export would vouch for a frozen import.
    registers: [Register; 2],
    is_distrusted: bool,
    /// See [`LATE_MOVES_MAX`].
    late_moves: u8,
    /// The uptime at which the power last changed its direction, unless a register has moved since.
    turned_ms: Option<u64>,
    /// The uptime of the last sample.
    sampled_ms: u64,
    /// The recent powers that no later one has reached, without their signs, and their uptimes. The highest comes first.
    peaks: VecDeque<(u64, u64)>,
    /// Whether a register has moved by a little that the power explains.
    has_agreed: bool,
}

#[derive(Default)]
struct Register {
    wh: u64,
    /// The uptime at which it last moved.
    moved_ms: Option<u64>,
    /// The energy that the power has shown since it last moved, and for how long that has flowed.
    uncounted_wh: f64,
    uncounted_ms: u64,
}

impl PowerWatch {
    pub fn new(interval_ms: u64, tolerance_ms: u64) -> Self {
        Self {
            interval_ms,
            patience_ms: (tolerance_ms * 5 / 2).min(interval_ms * 3 / 4),
            seen: None,
            inherited: None,
        }
    }

    /// Takes what an earlier process has found. It must come before the first sample.
    pub fn inherit(&mut self, late_moves: Option<LateMoves>) {
        self.inherited = late_moves;
    }

    pub fn late_moves(&self) -> Option<LateMoves> {
        let seen = self.seen.as_ref().filter(|seen| seen.late_moves > 0)?;
        Some(LateMoves { device: seen.device, count: seen.late_moves.min(LATE_MOVES_MAX) })
    }

    /// Takes the next sample, with its net power if that is known.
    pub fn observe(&mut self, sample: &Sample, power_w: Option<i64>) -> Power {
        let values_wh = [sample.import_wh, sample.export_wh];
        self.seen.take_if(|seen| seen.device != sample.device);
        let seen = self.seen.get_or_insert_with(|| Seen {
            device: sample.device,
            power: None,
            shown_wh: 0.0,
            registers: values_wh.map(|wh| Register { wh, ..Register::default() }),
            is_distrusted: false,
            late_moves: self
                .inherited
                .take()
                .filter(|it| it.device == sample.device)
                .map_or(0, |it| it.count),
            turned_ms: None,
            sampled_ms: sample.uptime_ms,
            peaks: VecDeque::new(),
            has_agreed: false,
        });
        let is_recent = |since_ms: u64| sample.uptime_ms.wrapping_sub(since_ms) <= self.patience_ms;
        let has_any_moved = seen.registers.iter().zip(values_wh).any(|(register, wh)| wh != register.wh);
        seen.turned_ms.take_if(|_| has_any_moved);
        // A meter may net a power that swings to and fro, as a diverter of surplus sun makes it, and count nothing.
        if seen.turns_to(power_w) && seen.turned_ms.replace(sample.uptime_ms).is_some_and(is_recent) {
            seen.registers.iter_mut().for_each(Register::excuse);
            seen.is_distrusted = false;
        }
        let before_ms = seen.power.map(|(_, uptime_ms)| uptime_ms);
        let is_quick = |moved_ms| is_recent(moved_ms) || Some(moved_ms) == before_ms;
        let (flow_w, span_ms) = seen.flow_until(sample.uptime_ms, power_w, self.interval_ms);
        let flow_wh = flow_w.abs() as f64 * span_ms as f64 / MS_PER_HOUR;
        seen.shown_wh += flow_wh;
        let lags = |it: &Register| it.uncounted_wh > UNCOUNTED_WH_MAX && it.uncounted_ms > self.patience_ms;
        let is_dense = sample.uptime_ms.wrapping_sub(seen.sampled_ms) <= DENSE_MS_MAX;
        let is_lagging = seen.registers.iter().any(lags);
        let is_outrun = seen.is_outrun(sample, self.patience_ms) && is_dense && !is_lagging;
        for ((register, wh), own_w) in seen.registers.iter_mut().zip(values_wh).zip([flow_w, -flow_w]) {
            if wh != register.wh {
                seen.is_distrusted &= lags(register);
                seen.late_moves = match register.moved_ms.is_some_and(is_quick) {
                    true => 0,
                    false => seen.late_moves.saturating_add(seen.is_distrusted.into()),
                };
                *register = Register { wh, moved_ms: Some(sample.uptime_ms), ..Register::default() };
            } else if own_w > STARTING_W && has_any_moved {
                // The other register counts what flows, so the power's sign does not say which way that is.
                register.excuse();
            } else if own_w > STARTING_W {
                register.uncounted_wh += flow_wh;
                register.uncounted_ms += span_ms;
            }
        }
        match seen.registers.iter().find(|it| lags(it)) {
            Some(Register { moved_ms: None, .. }) => Power::NeverCounted,
            Some(_) => Power::Uncounted,
            None if seen.is_distrusted || seen.late_moves >= LATE_MOVES_MAX => Power::Uncounted,
            None if is_outrun => Power::Outrun,
            None => match (seen.power, seen.shown_wh <= STEP_WH) {
                (Some((w, _)), is_idle) if is_dense && w.unsigned_abs() <= STARTING_W.unsigned_abs() => {
                    Power::Quiet { is_idle }
                }
                (Some(_), true) => Power::Idle,
                _ => Power::Counted,
            },
        }
    }

    /// Blames the registers until one moves in time. One that is updated every hour would otherwise give readings
    /// whenever its home used next to nothing, and so show that.
    pub fn distrust(&mut self) {
        self.seen.iter_mut().for_each(|seen| seen.is_distrusted = true);
    }
}

impl Register {
    fn excuse(&mut self) {
        (self.uncounted_wh, self.uncounted_ms) = (0.0, 0);
    }
}

impl Seen {
    /// Whether a register has risen by far more than the highest recent power explains. The last power must be this sample's.
    fn is_outrun(&mut self, sample: &Sample, patience_ms: u64) -> bool {
        let since = |uptime_ms: u64| sample.uptime_ms.wrapping_sub(uptime_ms);
        let gap_ms = since(std::mem::replace(&mut self.sampled_ms, sample.uptime_ms));
        let Some(now_w) = self.power.map(|(w, _)| w.unsigned_abs()) else { return false };
        let reach_ms = gap_ms.saturating_add(patience_ms);
        self.peaks.retain(|&(w, uptime_ms)| w > now_w && since(uptime_ms) <= reach_ms);
        self.peaks.truncate(PEAKS_MAX);
        self.peaks.push_back((now_w, sample.uptime_ms));

        let (had_agreed, mut is_outrun) = (self.has_agreed, false);
        for (register, wh) in self.registers.iter().zip([sample.import_wh, sample.export_wh]) {
            let span_ms =
                register.moved_ms.map_or(reach_ms, |it| since(it).min(reach_ms)).saturating_add(AGE_MS_MAX);
            let (rise_wh, hours) = (wh.saturating_sub(register.wh) as f64, span_ms as f64 / MS_PER_HOUR);
            let shown_wh = self.peaks[0].0 as f64 * hours;
            self.has_agreed |= rise_wh > 0.0 && rise_wh <= FINE_WH_MAX.min(shown_wh + UNCOUNTED_WH_MAX);
            is_outrun |= rise_wh > 2.0 * shown_wh + UNSEEN_W * hours;
        }
        is_outrun && had_agreed
    }

    /// Whether this power flows the other way than the last.
    fn turns_to(&self, power_w: Option<i64>) -> bool {
        let both = self.power.zip(power_w);
        both.is_some_and(|((from_w, _), to_w)| {
            from_w.min(to_w) < -STARTING_W && from_w.max(to_w) > STARTING_W
        })
    }

    /// The power since the last that was known, and for how long. Nobody knows when it went from one value to the
    /// other, so the one that is nearer to zero counts.
    fn flow_until(&mut self, uptime_ms: u64, power_w: Option<i64>, span_ms_max: u64) -> (i64, u64) {
        let Some(now_w) = power_w else { return (0, 0) };
        let Some((before_w, since_ms)) = self.power.replace((now_w, uptime_ms)) else { return (0, 0) };
        let span_ms = uptime_ms.wrapping_sub(since_ms).cast_signed().max(0).cast_unsigned();
        (0.clamp(before_w.min(now_w), before_w.max(now_w)), span_ms.min(span_ms_max))
    }
}
