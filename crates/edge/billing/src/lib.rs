//! Billing as people read it. [`gridsum_protocol::billing`] has what machines exchange.
//!
//! The utility writes a standing [`file`](mod@file), which compiles to the calendars that are signed. [`civil`] turns that
//! back into dates and hours. An [`invoice`] prices a statement, and a home can check it against its meter's own.
//!
//! # Example
//!
//! Compiles a week's calendar with two bands, and prices a figure exactly.
//!
//! ```
//! use gridsum_billing::{Decimal, file::Standing, invoice::Flow};
//! # use gridsum_protocol::{Threshold, billing::OfficeSecret, rehearsal::Rehearsal};
//! # let rng = &mut <rand_chacha::ChaCha20Rng as rand_core::SeedableRng>::seed_from_u64(1);
//! # let nowhere = |_, _| Default::default();
//! # let mut rehearsal = Rehearsal::new(Threshold::new(7)?, 1, Default::default(), nowhere, rng);
//! # rehearsal.terms.schedule.first_close_ms = 1_800_000_000_000;
//! # let committee = rehearsal.sign()?;
//! # let (office, folder) = (OfficeSecret::from_seed(&[1; 32]).public(), tempfile::tempdir()?);
//! # let path = folder.path().join("week.toml");
//!
//! let text = r#"
//!     time_zone = "Europe/Brussels"
//!     first_day = 2027-03-01
//!     every = "7 days"
//!     band = [{ name = "night", hours = "22:00-07:00" }, { name = "day" }]
//! "#;
//! std::fs::write(&path, Standing::office_line(&office) + text)?;
//! let calendar = Standing::read(&path)?.compile(0, &committee, None)?.calendar;
//! assert_eq!(calendar.names, ["night", "day"]);
//! assert_eq!(calendar.band_intervals(0), 7 * 9 * 4);
//!
//! let price: Decimal = "0.185".parse()?;
//! assert_eq!(Flow::Import.amount(62, price), Some("11.47".parse()?));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod carried;
pub mod civil;
pub mod file;
pub mod hole;
pub mod invoice;
mod spot;
pub mod unbelieved;

pub use rust_decimal::Decimal;
