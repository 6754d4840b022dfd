//! An operator's grounds for signing rows of the roster.
//!
//! The utility applies for rows, and a node [`assess`]es each. It signs by itself for what its operator's [`Register`]
//! confirms, within limits that hold whatever a register says. All else waits in a [`Review`] until a person gives
//! an [`Approval`].
//!
//! The roster itself is held against the register too, in a [`RosterCheck`]. A [`Snapshot`] of the register tells which
//! meters give no cover under each roster.
//!
//! The utility works out its rows from the roster that it wants, in a [`Plan`].
//!
//! Registers and rosters share one format, which [`roster_csv`] reads.

mod allowance;
mod approval;
mod assessment;
mod ceiling;
mod disowned;
mod register;
mod renaming;
mod review;
mod revoked;
pub mod roster_csv;
mod row;
mod snapshot;
mod turns;
mod wanted;

pub use allowance::{Allowance, UNATTENDED_PERCENT};
pub use approval::{Approval, ApprovalFolder};
pub use assessment::{Assessment, Basis, Case, assess};
pub use ceiling::Ceiling;
pub use disowned::{RosterCheck, is_mass_disowning};
pub use register::Register;
pub use review::{Review, WaitingRow};
pub use row::RowChange;
pub use snapshot::{Snapshot, TermCheck};
pub use wanted::{Miss, Plan, Situation, is_swap};
