//! How operators who share no secret make a committee's keys, and where each keeps its own.
//!
//! 1. Each operator publishes a [`Card`]: its name, addresses and public keys.
//! 2. A host puts the cards and the terms in a [`Plan`]. Operators make sure that all have the same, by a
//!    [`RollCall`] or by its fingerprint.
//! 3. Each operator makes a few coalition keys, and seals each to the operators outside that coalition: its
//!    [`Contribution`].
//! 4. Each opens and checks every secret that is meant for it, and only then gives its [`Assent`].
//! 5. Anyone puts the assents together into the committee file.
//!
//! A [`Participant`] is one operator's secret part in this. Everything else is public or sealed, and travels
//! through an [`Exchange`]. What an operator keeps afterwards is in its [`KeyFolder`].
//! Where only the keys change, a [`Rotation`] needs neither a host nor a roll call.

mod address;
mod card;
mod contribution;
mod error;
mod exchange;
pub mod files;
mod flaw;
mod key_folder;
mod participant;
mod plan;
mod roll_call;
mod rotation;
mod round;
mod sealing;

pub use address::{Address, Endpoints, usual_upload_port};
pub use card::Card;
pub use contribution::{Assent, Contribution, Offer};
pub use error::{CeremonyError, Fault};
pub use exchange::{Exchange, decode, encode};
pub use flaw::Flaw;
pub use key_folder::KeyFolder;
pub use participant::Participant;
pub use plan::Plan;
pub use roll_call::{Code, Misheard, Nonce, RollCall};
pub use rotation::{KeysKept, Rotation, RotationFile};
pub use round::{Receipt, Round};
