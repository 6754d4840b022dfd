//! Bills without readings: what a meter and the utility's office say to each other. `docs/billing.md` has the reasons.
//!
//! A [`Calendar`] puts each interval of a period in a band. The utility and a quorum of operators sign it.
//! Once the period is over, a meter has three things to ask, each a [`Request`] that fits one datagram:
//!
//! 1. It makes an [`Enquiry`]. The office answers with a [`Call`], which names the calendar and the home's moves.
//! 2. It fetches that calendar in pieces, and verifies it and the call.
//! 3. It sends a [`Statement`] for each [`Stay`], signed and [`Sealed`], until it has the office's [`Receipt`].
//!
//! A gateway relays these in [`batch`]es, and can read none of the figures or moves.

mod backing;
mod calendar;
mod call;
mod message;
mod office;
mod statement;

pub use backing::Backing;
pub use calendar::{Approval, Bands, Calendar, CalendarError, SignedCalendar, Stay};
pub use call::{Call, Enquiry, SealedCall, SignedCall};
pub use message::{PIECE_BYTES, Refusal, Request, Response, SMALL_PIECES, batch};
pub use office::{OfficeKeys, OfficeSecret};
pub use statement::{Figure, OpenFalls, Receipt, Sealed, SignedStatement, Statement};

use core::ops::RangeInclusive;

/// The most bands in a calendar.
pub const BANDS_MAX: usize = 16;
/// A band has at least so many intervals, and lasts for as many quarter hours: see [`Calendar::band_intervals_min`].
const BAND_SIZE_MIN: u8 = 50;
/// The fewest days in a stay.
pub const STAY_DAYS_MIN: u8 = 7;
/// The days in a period. The shortest is one stay, and the longest is what a meter can be expected to remember.
pub const PERIOD_DAYS: RangeInclusive<usize> = STAY_DAYS_MIN as usize..=35;
/// No signed calendar's encoding is longer: a meter must hold it twice. Any period fits, with a band for each
/// quarter hour.
pub const CALENDAR_BYTES_MAX: usize = 4 * PIECE_BYTES;
/// The longest name of a band, in bytes.
pub const BAND_NAME_MAX: usize = 24;
