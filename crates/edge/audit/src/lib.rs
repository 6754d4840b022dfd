//! Checks a published interval with nothing but the committee file and public data.
//!
//! An [`Audit`] is handed the data and does no I/O. It checks the statements against the roster and the rules,
//! the lists against the statements, and each listed report against the lists, and it ends in a [`Conclusion`]
//! that names every [`Finding`]. The data comes from the operators ([`online`]) or from a file ([`bundle`]).
//! What only the lists of many intervals show is in [`flapping`].

mod audit;
pub mod bundle;
mod finding;
pub mod flapping;
mod list;
pub mod online;
mod statements;
mod sums;

pub use audit::{Audit, Conclusion, Offence, Published};
pub use finding::{FINDINGS_MAX, Finding, Flaw, Subject};
