//! The threads that make membership from the operator's files, and those files.
//!
//! `epochs` gives the worker its keys, roster and [`pads`] for each term, and `preparer` derives those that a change will
//! need. `registrar` assesses the rows that the utility applies for over `http`, and `disowner` finds the meters that give
//! no cover. Both go by the operator's register.

mod disowned_file;
pub(crate) mod disowner;
pub(crate) mod epochs;
pub(crate) mod first_roster;
pub(crate) mod http;
pub mod pads;
mod preparer;
pub(crate) mod register_source;
pub(crate) mod registrar;
pub(crate) mod retired_tickets;
pub mod slice_file;
