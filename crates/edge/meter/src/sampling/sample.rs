//! What a meter is given: its registers, and what their source knows beside them.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::UnixMs;

/// The registers of one meter at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    /// When they were read.
    pub at_ms: UnixMs,
    /// The same moment by a counter that nobody can set. It may start anywhere, and anew at each [boot](crate::Config::boot).
    pub uptime_ms: u64,
    /// All the energy that has been taken from the grid.
    pub import_wh: u64,
    /// All that has been given to it.
    pub export_wh: u64,
    /// Any number that changes when the meter is replaced, since the registers of two meters must not be subtracted.
    pub device: u64,
}

impl Sample {
    /// Hashes a serial number into a value for [`Self::device`].
    pub fn device_of(serial: &str) -> u64 {
        let hash = gridsum_crypto::hash("gridsum/1 device", &[serial.as_bytes()]).0;
        u64::from_le_bytes(core::array::from_fn(|index| hash[index]))
    }

    /// A number that stays the same, but for the uptime's jitter, when a recording is played again. That of a sample which
    /// was taken later differs even if nothing was used meanwhile, since whoever sets the clock would learn that.
    pub(crate) fn tag(&self) -> u64 {
        let values = gridsum_protocol::wire::digest("gridsum/1 sample", &Self { uptime_ms: 0, ..*self }).0;
        self.uptime_ms.wrapping_add(u64::from_le_bytes(core::array::from_fn(|index| values[index])))
    }

    /// Whether the same meter could have given this sample after `earlier`.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.device == earlier.device
            && self.import_wh >= earlier.import_wh
            && self.export_wh >= earlier.export_wh
    }
}

/// What a source knows of a sample. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SampleNotes {
    /// Whether the source has only shown that it is alive, and these are its last values again. They may stand for a
    /// boundary, but are no second witness to those values. See [`crate::Config::has_repeats`].
    pub is_repeat: bool,
    /// What its power says of the registers.
    pub power: Power,
}

/// What the power that a source shows says of its registers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Power {
    /// Nothing, or that they keep up with it.
    #[default]
    Counted,
    /// They have had nothing to count. Registers that have never moved then give readings, whatever their values.
    Idle,
    /// It shows next to nothing now, and none lags. So if they have stood still, they were not frozen.
    Quiet {
        /// Whether they are [idle](Self::Idle) too.
        is_idle: bool,
    },
    /// One has risen by far more than it explains, which is a leap unless the meter is industrial.
    Outrun,
    /// One lags behind it, so no reading starts or ends at this sample.
    Uncounted,
    /// One lags, and has never been seen to move. So it may have lagged at the last boundary too.
    NeverCounted,
}
