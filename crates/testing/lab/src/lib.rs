//! The lab: everything that is needed to put a committee to work, and to make its life hard.
//!
//! A [`scenario`] says what meters do and which faults strike; [`generate`] makes one. From one seed come all
//! the [`keys`], and from those the nodes' [`provisions`] and the reports of a [`fleet`], which
//! sends them by some [`transport`], perhaps through [`gateways`]. A [`testbed`] runs the
//! nodes, each in its [`folder`], and strikes them; those that skew or lie are [`hooked`]. An [`observer`]
//! fetches the totals, and what happened goes in a [`record`].
//!
//! [`run`] does all this on one machine, [`remote`] on many, and the [`demo`] for show. A [`week`] is played up to its bills.

pub mod anchor;
pub mod cache;
pub mod clock;
pub mod demo;
mod flash;
pub mod fleet;
pub mod flood;
pub mod folder;
pub mod gateways;
pub mod gather;
mod gauge;
pub mod generate;
pub mod hooked;
pub mod keys;
pub mod mirror;
pub mod observer;
pub mod past;
pub mod provisions;
pub mod record;
pub mod remote;
pub mod run;
pub mod scenario;
mod sidecar;
pub mod siege;
pub mod stand_ins;
pub mod testbed;
pub mod transport;
pub mod utility;
pub mod week;
