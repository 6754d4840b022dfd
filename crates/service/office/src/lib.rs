//! The utility's side of billing. `docs/billing.md` describes it for those who run it.
//!
//! A running office does two things, which share only the [`Store`]. It [`follow`]s the committee, for verified totals,
//! lists, calendars and meters' keys. And it [`serve`]s meters: it calls for their statements, and signs for each once it is on
//! disk twice: in the database, and in a journal from which a restored database catches up.
//!
//! Everything else is computed from the store on demand, by any process: a [`Settlement`] gives one period's invoices,
//! export, reconciliation, final series and losses, and a [`View`] shows them in a browser.

mod admin;
mod calls;
mod days;
mod displays;
mod follow;
mod intake;
mod lists;
mod moves;
mod rows;
mod serve;
pub mod settlement;
pub mod store;
mod view;

pub use days::Days;
pub use displays::{Recorded, record_displays};
pub use follow::follow;
pub use intake::Intake;
pub use moves::record_moves;
pub use rows::BadRow;
pub use serve::{Listener, serve};
pub use settlement::Settlement;
pub use store::{Location, Period, Store};
pub use view::View;
