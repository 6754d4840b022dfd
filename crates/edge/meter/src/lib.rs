//! The meter's side of gridsum. Outside [`home`] it needs no `std`, does no I/O and reads no clock.
//!
//! A [`Meter`] turns samples of the registers into readings, keeps them in its outbox on a [`Storage`], follows the
//! committee's handovers, and says which report is due. It never signs two readings for one interval. A [`Device`]
//! adds the sending, for firmware that has only datagrams. On Linux the same meter lives in a folder, and its sender
//! can fall back on HTTP. Either way it can also make the statements for [`billing`].
//!
//! Beneath both, and all that a simulated fleet needs: a [`Dealer`] turns a reading into a report, an [`exchange`]
//! delivers one report in datagrams, and a [`Tracker`] follows an upload of many.

#![cfg_attr(not(feature = "std"), no_std)]

extern crate alloc;

mod backoff;
pub mod billing;
mod book;
mod dealer;
mod delivery;
mod device;
mod epochs;
mod error;
pub mod exchange;
#[cfg(feature = "std")]
pub mod home;
mod ledger;
mod meter;
mod spent;
mod storage;
mod tracker;

pub use backoff::Backoff;
pub use dealer::{Dealer, MeterSecret, OutOfRange, Recipient};
pub use delivery::{Delivery, Notices};
pub use device::{Address, Device, Event, Network, Transmit};
pub use error::Error;
#[cfg(feature = "std")]
pub use home::{Identity, IdentityError, store};
pub use ledger::{Entry, Loss, Sample};
pub use meter::{Config, Meter, Posted};
pub use storage::{Record, Storage, StorageError};
pub use tracker::{Attempt, Misconduct, Tracker};
