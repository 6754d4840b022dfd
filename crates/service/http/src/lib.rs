//! Accepting HTTP from strangers. The node and the gateway both stand behind this.
//!
//! A [`Server`] bounds connections, ends TLS, and finds out who each request is from. A handler gets that
//! [`Caller`] as an extension, and reads the body through it, so that memory is charged to whoever uses it.
//!
//! Uploads and reads are two sides, each with its own threads and memory, which it shares fairly among its callers.
//! A connection is on the uploads' side until it asks for anything else. `docs/resource-bounds.md` has the bounds.
//!
//! None of this protects a reading: reports are hidden and signed before they travel. It protects a machine's
//! time and memory, and keeps who reports when from eavesdroppers.

mod addresses;
mod authority;
mod caller;
mod connection;
mod counts;
mod crew;
mod crowd;
mod drops;
mod gate;
mod listener;
mod memory;
mod precedence;
mod problem;
mod quota;
mod refusal;
mod request;
mod response;
mod server;
mod session;
mod settings;
mod signal;
mod tls;
mod token;
mod valve;

pub use authority::{Authority, Issued};
pub use caller::{Caller, Received};
pub use counts::Counts;
pub use crew::{Crew, Party, Priority};
pub use precedence::{Enrolment, Precedence};
pub use problem::Problem;
pub use quota::{Application, Payload, QuotaServer, TokenHolder};
pub use refusal::Refusal;
pub use server::Server;
pub use settings::{Access, Client, Limits, Settings, Tls, load};
pub use signal::stop_signal;
pub use token::{Token, TokenHash};
