//! Finds out that import is a count of coarse pulses, whose step may be no whole number of Wh.
//!
//! Rounded to whole Wh, such a register's movements have no common divisor. But each of its values lies within 1 Wh of a
//! whole number of pulses from any other. Only the values at boundaries are tried, since a fine register under an
//! almost steady load may fit for a great many samples.

use super::register_history::{STEP_MAX_WH, at_most};
use crate::Sample;
use core::hint::black_box;
use core::ops::Range;

/// The numbers of pulses to the kWh that are tried. Any lower one divides one of them. With higher ones, a quiet home's
/// register in steps of 10 Wh would fit.
const RATES: Range<u32> = 46..91;
/// So many intervals that differ from the one before show that a rate is the register's. With 16, none of the Swiss
/// homes loses a reading in a week, but chance has a meter's whole life.
const CHANGES_MIN: u32 = 64;
/// 1 Wh, in 2^64 parts of a kWh.
const WH: u64 = u64::MAX / 1000;

/// What one device's import has shown, since the last value that fitted no rate.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pulses {
    /// A bit for each rate that has fitted all values.
    rates: u64,
    /// The first of those values, less its whole kWh, in 2^32 parts of one.
    first: u32,
    /// The low bits of the last interval's import.
    last_wh: u32,
    changes: u32,
}

impl Pulses {
    /// Takes the samples at both ends of an interval. It does not branch, so its time does not depend on the load.
    #[inline(never)]
    pub fn observe(&mut self, start: &Sample, end: &Sample) {
        // Whole kWh overflow, and are whole pulses at any rate.
        let value = (end.import_wh.wrapping_mul(WH) >> u32::BITS) as u32;
        let part = value.wrapping_sub(self.first);
        let wh = (WH >> u32::BITS) as u32;
        let fits = RATES.fold(0, |fits, rate| {
            // In parts of a pulse, the error is a whole number of thousandths, and must be below `rate` of them.
            let error_max = rate * wh - wh / 2;
            fits << 1
                | at_most(part.wrapping_mul(rate).wrapping_add(error_max).into(), (2 * error_max).into())
        });
        let rates = self.rates & fits;
        let keep = black_box(at_most(rates, 0).wrapping_sub(1));
        let moved_wh = end.import_wh.wrapping_sub(start.import_wh) as u32;
        // Rounding alone moves a steady load's intervals apart, by one step of a fine register.
        let apart_wh = moved_wh.wrapping_sub(self.last_wh).wrapping_add(STEP_MAX_WH as u32);
        let is_same = at_most(moved_wh.into(), 0) | at_most(apart_wh.into(), 2 * STEP_MAX_WH);
        // A whole step fits many rates, and a fine value may fit some of those. So any misfit starts the count again.
        let goes_on = black_box(at_most(rates ^ self.rates, 0).wrapping_neg()) as u32;
        self.changes = self.changes.wrapping_add((!is_same & self.lacks_changes()) as u32) & goes_on;
        self.first = (self.first & keep as u32) | (value & !keep as u32);
        (self.rates, self.last_wh) = (rates | !keep, moved_wh);
    }

    pub fn are_coarse(&self) -> bool {
        self.lacks_changes() == 0
    }

    /// 1 if there have been too few to show a rate, and else 0.
    fn lacks_changes(&self) -> u64 {
        at_most(self.changes.into(), (CHANGES_MIN - 1).into())
    }
}
