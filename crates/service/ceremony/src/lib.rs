//! How operators who share no secret make a committee's keys, and where each keeps its own.
//!
//! 1. Each operator publishes a [`Card`]: its name, addresses and public keys.
//! 2. The utility puts the cards and the terms in a [`Plan`]. Everyone compares its fingerprint.
//! 3. Each operator makes a few coalition keys, and seals each to the operators outside that coalition: its
//!    [`Contribution`].
//! 4. Each opens and checks every secret that is meant for it, and only then gives its [`Assent`].
//! 5. Anyone puts the assents together into the committee file.
//!
//! A [`Participant`] is one operator's secret part in this. Everything else is public or sealed, and travels
//! through an [`Exchange`]. What an operator keeps afterwards is in its [`KeyFolder`].

mod card;
mod contribution;
mod error;
mod exchange;
pub mod files;
mod key_folder;
mod participant;
mod plan;
mod sealing;

pub use card::Card;
pub use contribution::{Assent, Contribution, Offer};
pub use error::{CeremonyError, Fault};
pub use exchange::Exchange;
pub use key_folder::KeyFolder;
pub use participant::Participant;
pub use plan::Plan;
