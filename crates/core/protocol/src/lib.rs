//! What meters, operators and auditors say to each other, and how each message is verified.
//!
//! In the order that a reading meets them: the [`committee`] and the [`roster`] set the terms; a meter signs a
//! [`report`], which travels with a [`ticket`] in a [`datagram`], or as a [`parcel`] to a gateway and on in an
//! [`upload`]; operators vouch for it in their [`lane`]s, which travel in [`compact`] form, and send an
//! [`answer`], which the meter keeps as a [`receipt`]; a decision fixes the inclusion [`list`]; operators
//! exchange the [`sums`] that have [`cover`], and sign the [`totals`]. Whoever cheats on the way leaves [`evidence`].
//!
//! The terms change by [`amendment`], which needs the operators' [`certificate`], and for rows the utility's
//! [`application`]. Anyone can verify their [`history`], or only the [`committee_chain`].
//! The [`registry`] says what they make of the roster.
//!
//! For readers, totals become [`row`]s, [`energy`] by the [`period`], and word of an [`outage`].
//!
//! Apart from all that, a meter tells the utility's office what it needs for [`billing`].
//!
//! Messages are encoded with Borsh (see [`wire`]). Nothing here does I/O, and what a meter needs does without `std`.
//!
//! # Example
//!
//! Verifies an interval's totals, as a node serves them in JSON, against the committee file. Both are test vectors here.
//!
//! ```
//! use gridsum_protocol::committee::Committee;
//! use gridsum_protocol::totals::{Publication, TotalsError};
//! # let vector = |text: &str, key: &str| {
//! #     serde_json::from_str::<serde_json::Value>(text).map(|all| all[key].to_string())
//! # };
//! # let file = vector(include_str!("../../../../docs/vectors/committee.json"), "file")?;
//! # let committee_toml = Committee::new(serde_json::from_str(&file)?)?.to_toml();
//! # let json = vector(include_str!("../../../../docs/vectors/publication.json"), "publication")?;
//!
//! let committee = Committee::from_toml(&committee_toml)?;
//! let mut publication: Publication = serde_json::from_str(&json)?;
//! assert_eq!(publication.verify(&committee)?.len(), 5);
//!
//! // A district with too few meters has no total.
//! let totals: Vec<_> = publication.districts().iter().map(|it| (it.counted, it.wh().is_some())).collect();
//! assert!(totals.iter().all(|&(meters, has_total)| has_total == (meters >= 50)));
//!
//! publication.statements[0].counted += 1;
//! assert_eq!(publication.verify(&committee), Err(TotalsError::NotCovered));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![cfg_attr(not(feature = "std"), no_std)]

extern crate alloc;

pub mod amendment;
pub mod answer;
#[cfg(feature = "std")]
pub mod application;
pub mod billing;
#[cfg(feature = "std")]
pub mod certificate;
pub mod coap;
pub mod committee;
pub mod committee_chain;
#[cfg(feature = "std")]
pub mod compact;
pub mod cover;
pub mod crowding;
pub mod custody;
pub mod datagram;
#[cfg(feature = "std")]
pub mod energy;
#[cfg(feature = "std")]
pub mod estimate;
#[cfg(feature = "std")]
pub mod evidence;
#[cfg(feature = "std")]
pub mod excerpt;
#[cfg(feature = "std")]
pub mod history;
mod ids;
pub mod keys;
pub mod label;
#[cfg(feature = "std")]
pub mod lane;
pub mod list;
pub mod mailbox;
#[cfg(feature = "std")]
pub mod manifest;
pub mod note;
#[cfg(feature = "std")]
pub mod outage;
#[cfg(feature = "std")]
mod overlap;
pub mod parcel;
#[cfg(feature = "std")]
pub mod period;
pub mod quoted;
pub mod receipt;
#[cfg(feature = "std")]
pub mod registry;
#[cfg(feature = "std")]
pub mod rehearsal;
pub mod report;
pub mod roster;
#[cfg(feature = "std")]
pub mod row;
pub mod schedule;
mod shared;
pub mod signed_time;
#[cfg(feature = "std")]
pub mod slice_roster;
#[cfg(feature = "std")]
pub mod status;
pub mod stub;
#[cfg(feature = "std")]
pub mod sums;
pub mod ticket;
pub mod totals;
#[cfg(feature = "std")]
pub mod upload;
pub mod utility_token;
pub mod wire;

pub use gridsum_crypto::{Hash, Operator, OperatorSet, Threshold};
pub use ids::{ProposalDigest, ReportId};
pub use shared::{Bytes, Shared};

/// A meter's number, chosen by the utility. People type and read it as a [`label::Label`].
pub type MeterId = u64;
/// The number of an interval, counted from the schedule's first.
pub type Interval = u64;
/// Milliseconds since the Unix epoch.
pub type UnixMs = u64;
/// Which of an operator's workers is meant, counted from 0. Each serves one slice of the meters.
pub type Slice = u16;
