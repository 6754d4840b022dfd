//! Error codes. Their numbers never change.

use gridsum_meter::Error;

/// What a call came to. None says anything about a reading but that it is out of range, so all may be logged.
#[repr(i32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GridsumStatus {
    /// Done.
    Ok = 0,
    /// There is no datagram, event or receipt to fetch.
    Nothing = 1,
    /// A pointer is null, or a setting is not one of those allowed.
    Argument = -1,
    /// `gridsum_init` was not given enough for these settings, or its memory is in use.
    Memory = -2,
    /// A storage callback failed. Nothing that rests on it has left the meter, and the call may be made again.
    Storage = -3,
    /// The storage is empty. Call `gridsum_format`.
    Blank = -4,
    /// The meter cannot tell which intervals it has signed for. Call `gridsum_format`.
    Damaged = -5,
    /// The committee file does not verify, or is longer than `handover_bytes_max`.
    Committee = -6,
    /// The reading is outside the meter's class.
    OutOfRange = -7,
    /// The meter has signed, or may have signed, another reading for this interval. Has the clock gone back?
    Spent = -8,
    /// By the time given, the interval has not closed, or it is after the year 9999.
    Clock = -9,
    /// An interval gets no reading, because no sample came near its start or its end, or the meter booted in it.
    SampleGap = -10,
    /// An interval gets no reading, because the samples' clock was set.
    SampleClock = -11,
    /// An interval gets no reading, because the registers went down or are another device's.
    SampleSwap = -12,
    /// The datagram answers nothing that was asked, and changed nothing.
    Stray = -13,
    /// The reading that was due is no longer in the outbox.
    NoReading = -14,
    /// An interval gets no reading, because the home's supply was off.
    SampleSwitchedOff = -15,
    /// An interval gets no reading, because the registers have not yet shown that they count in steps of 10 Wh or less.
    SampleCoarse = -16,
    /// The processor or the memory made a mistake in a report, which was not sent. It is made again later.
    Glitch = -17,
}

impl From<Error> for GridsumStatus {
    fn from(error: Error) -> Self {
        match error {
            Error::Storage => Self::Storage,
            Error::Blank => Self::Blank,
            Error::Damaged => Self::Damaged,
            Error::OutOfRange => Self::OutOfRange,
            Error::SecondReading | Error::Forgotten | Error::OtherFormat => Self::Spent,
            Error::Future | Error::Undated => Self::Clock,
            Error::NoReading => Self::NoReading,
            Error::Committee | Error::OtherDeployment => Self::Committee,
            Error::Glitch => Self::Glitch,
        }
    }
}

pub(crate) type Result<T = ()> = core::result::Result<T, GridsumStatus>;

/// Lets a function's body use `?`.
pub(crate) fn status(body: impl FnOnce() -> Result) -> GridsumStatus {
    body().err().unwrap_or(GridsumStatus::Ok)
}
