//! What a meter refuses, or fails at.

use crate::{Refusal, StorageError};

/// Why a [`crate::Meter`] did not do what was asked. None of these quotes a reading, so all may be logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nothing that rests on the write has left the meter. The call may be made again.
    #[error("the meter's storage failed")]
    Storage,
    /// See [`crate::Meter::format`].
    #[error("the meter's storage has never been formatted")]
    Blank,
    /// See [`crate::Meter::format`].
    #[error("both records of the intervals that this meter has signed for are damaged, or are another key's")]
    Damaged,
    /// Intervals are only numbers, so one deployment's readings would pass for another's.
    #[error(
        "the meter's records are of a deployment with another timetable; give it that committee's file, or start again \
         with only its key"
    )]
    OtherDeployment,
    /// The class does not allow it.
    #[error("the reading is outside this meter's class; a household's is -32,768 to 32,767 Wh")]
    OutOfRange,
    /// Signing it would put the first reading at risk.
    #[error("this meter has already signed a different reading for the interval, and will not sign a second")]
    SecondReading,
    /// It may be the same reading, but the meter can no longer tell.
    #[error(
        "this meter may have signed a reading for the interval that it no longer keeps, and will not sign a second"
    )]
    Forgotten,
    /// The same reading in two formats would be two reports.
    #[error(
        "this meter may have signed the interval's reading before it was upgraded, and will not sign it again"
    )]
    OtherFormat,
    /// Had it been signed, the real reading would be refused when its time came.
    #[error("the interval has not closed yet; check the number and the clock")]
    Future,
    /// Whoever sets the clock could otherwise have one time's energy counted as another's.
    #[error(
        "the operators have not confirmed that the interval had closed when the reading was taken; check this \
         machine's clock, and that they can be reached"
    )]
    Undated,
    /// Nothing was posted, or it has been pruned.
    #[error("this meter has no reading for the interval")]
    NoReading,
    /// Its keys are unusable, or it does not follow the newest that the meter knows.
    #[error("the committee cannot be used")]
    Committee,
    /// A report came out differently twice, or failed its own proof. Nothing has left the meter, and the call may be made again.
    #[error("the processor or the memory made a mistake in a report; replace the device if this recurs")]
    Glitch,
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::OutOfRange(_) => Self::OutOfRange,
            Refusal::Glitch => Self::Glitch,
        }
    }
}

impl From<StorageError> for Error {
    fn from(_: StorageError) -> Self {
        Self::Storage
    }
}
