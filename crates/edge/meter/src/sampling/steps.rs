//! Finds out that a register counts in coarse steps, whatever its offset and its step.
//!
//! Its values need not show that, but its movements are all multiples of the step. So are those of a fine register under
//! a steady load, or for a while by chance. So only movements that differ from the one before, in their size or in the
//! wait for them, are evidence, and it takes many.
//! A fine movement starts the count again, since a register may be reset by hand or be made coarser.

use super::register_history::{RATIOS, STEP_MAX_WH, at_most, common_step};
use crate::Sample;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::schedule::{QUARTER_HOUR_MS, REAL_INTERVAL_MS_MIN};

/// So many changing movements with a coarse step in common show that the register has it. With 12, some of the Swiss
/// homes would lose a reading after their meter's first start.
const CHANGES_MIN: i8 = 16;
/// It takes so many more after a fine movement, since chance then has a meter's whole life to bring them.
const CHANGES_MORE: i8 = 48;
/// Registers that have stood for four weeks have nothing to count, whatever their step. One at 0 could have any.
const STILL_MINUTES_MAX: u16 = 28 * 24 * 60;

/// What the movements of one device's registers have had in common, since they last showed a fine step.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Steps {
    /// Their greatest common divisor, which is coarse, or 0 until there has been one.
    step_wh: u64,
    /// The low bits of the last one. Until there is one, it counts the minutes of standstill, so that the record is no longer.
    last_wh: u16,
    /// How many samples without a movement came before it, and how many have come since. Both wrap round.
    last_wait: u8,
    wait: u8,
    /// How many were neither 0 nor the same as the last, up to [`CHANGES_MIN`]. A fine step sets it back below 0.
    changes: i8,
}

impl Steps {
    /// Takes the movement between two samples. It does not branch, so its time does not depend on the load.
    pub fn observe(&mut self, earlier: &Sample, sample: &Sample) {
        let both = |it: &Sample| it.import_wh.wrapping_add(it.export_wh);
        let moved_wh = both(sample).wrapping_sub(both(earlier));
        let difference = (moved_wh as u16 ^ self.last_wh) | u16::from(self.wait ^ self.last_wait);
        let (is_still, is_same) = (at_most(moved_wh, 0), at_most(difference.into(), 0));
        let is_change = !(is_still | is_same) & self.lacks_changes();
        let step_wh = common_step(self.step_wh, moved_wh);
        // All ones unless the step is fine. One of 0 is not, and wraps round.
        let keep = core::hint::black_box(at_most(step_wh.wrapping_sub(1), STEP_MAX_WH - 1).wrapping_sub(1));
        let changes = self.changes.wrapping_add(is_change as i8);
        self.changes = (changes & keep as i8) | (-CHANGES_MORE & !keep as i8);
        self.step_wh = step_wh & keep;
        let still = core::hint::black_box(is_still.wrapping_neg());
        self.last_wh = (self.last_wh & still as u16) | moved_wh as u16;
        self.last_wait = (self.last_wait & still as u8) | (self.wait & !still as u8);
        self.wait = self.wait.wrapping_add(1) & still as u8;
    }

    /// Hears that a sample may have been wrong, and so may have passed for a fine movement.
    pub fn doubt(&mut self) {
        if self.changes <= 0 {
            *self = Self::default();
        }
    }

    /// Whether there has been no movement to go by.
    pub fn are_unknown(&self) -> bool {
        self.step_wh == 0 && self.changes == 0
    }

    /// Hears that a whole interval has passed. A rehearsal's stands for a quarter hour.
    pub fn pass_interval(&mut self, interval_ms: u64) {
        let interval_ms = if interval_ms < REAL_INTERVAL_MS_MIN { QUARTER_HOUR_MS } else { interval_ms };
        // It does not branch on the movements.
        let unknown = at_most(self.step_wh | u64::from(self.changes as u8), 0).wrapping_neg();
        let minutes = (interval_ms as u32 / 60_000) as u16 & core::hint::black_box(unknown) as u16;
        let sum = u32::from(self.last_wh) + u32::from(minutes);
        self.last_wh = (sum | core::hint::black_box(sum >> u16::BITS).wrapping_neg()) as u16;
    }

    /// Whether registers that have never moved have stood for so long that their home uses one fine step in a quarter hour
    /// at most, even if they count in the coarsest round step that their values allow.
    pub fn show_idle_home(&self, sample: &Sample) -> bool {
        let step_wh = common_step(RATIOS, common_step(sample.import_wh, sample.export_wh));
        self.last_wh >= STILL_MINUTES_MAX
            || step_wh <= (u32::from(self.last_wh) * STEP_MAX_WH as u32 / 15).into()
    }

    pub fn are_coarse(&self) -> bool {
        self.lacks_changes() == 0
    }

    /// 1 if there have been too few to show a coarse step, and else 0.
    fn lacks_changes(&self) -> u64 {
        at_most(self.changes.wrapping_add(CHANGES_MORE) as u8 as u64, (CHANGES_MORE + CHANGES_MIN - 1) as u64)
    }
}
