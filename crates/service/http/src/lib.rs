//! Serving HTTP: TLS, tokens, settings, and two servers.
//!
//! | server | answers | used by | bounds each caller with |
//! |---|---|---|---|
//! | [`QuotaServer`], in `quota` | only holders of tokens | the node | a fixed quota for each token |
//! | [`Server`], in `fair` | anyone | the mirror, the gateway, the office and a ceremony's relay | a fair share of what there is |
//!
//! The first is short, since it stands beside the keys. The second schedules threads and takes memory back, and no
//! process that holds an operator's keys runs it. `docs/scaling.md` has the bounds of both.
//!
//! None of this protects a reading: reports are hidden and signed before they travel. It protects a machine's
//! time and memory, and keeps who reports when from eavesdroppers.

mod authority;
mod counts;
mod drops;
mod fair;
mod http2;
mod listener;
mod precedence;
mod problem;
mod quota;
mod refusal;
mod request;
mod revocable;
mod settings;
mod signal;
mod tls;
mod token;

pub use authority::{Authority, Issued};
pub use counts::Counts;
pub use fair::{Caller, Charge, FairPool, Party, Priority, Received, Server};
pub use gridsum_os::udp::listen;
pub use precedence::{Enrolment, Precedence};
pub use problem::Problem;
pub use quota::{Application, Hold, Mark, Marks, Payload, QuotaServer, TokenHolder, Tokens};
pub use refusal::Refusal;
pub use settings::{Access, Client, Limits, Settings, Tls, TokenFile, inherited, load, load_worker, parse};
pub use signal::stop_signal;
pub use token::{Token, TokenHash};
