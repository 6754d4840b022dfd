//! One aggregator's part in one interval, as a state machine that touches no socket, disk or clock.
//!
//! A [`Round`] is fed [`Event`]s and the time. It answers with [`Action`]s for the disk and the network, and
//! with [`Job`]s, which hold all the heavy arithmetic and may run on any thread.
//!
//! # The protocol
//!
//! There are `3f + 1` operators, of which `f` may be Byzantine; the numbers here are for seven. Each writes a
//! *lane*, a signed hash chain of batches as in Autobahn (Giridharan et al., SOSP 2024), and follows the others'.
//!
//! | upon | do | in |
//! |---|---|---|
//! | a meter's first report, arrived by the cutoff | store it, unverified | `admission/` |
//! | its turn, or three passes for it | verify this operator's share; and the signature and range proof, unless three have passed it | `verify/` |
//! | a good report | add it to the running sums, and *pass* it in the lane: one for each meter, ever | `verify/` |
//! | a bad report that another lane passed | *fail* it in the lane | `verify/` |
//! | a peer's next batch | follow it; fetch and verify the reports that it names and no meter brings | `lanes/`, `sync/` |
//! | five passes, which *certify* a report | ack it, unless this operator has sealed | `admission/` |
//! | two batches in one place of a lane | follow that lane no further, and publish the proof | `sync/` |
//! | the cutoff, with all that came by then verified | *end* the lane | `round.rs` |
//! | five ended lanes, whose every pass is certified, invalid or in conflict | *seal*: sign the head of every lane | `lanes/` |
//! | a seal | backfill the batches that it reaches | `sync/` |
//! | five such seals, with those batches | propose them, or vote for them, in the consensus engine | `agreement.rs` |
//! | the decision | list each report with five passers in those batches, correct the sums to match, and answer all who wait | `totals/` |
//! | the corrected sums of all this operator's workers | send peers its shares of the totals that the privacy rule allows | `totals/opening/` |
//! | three shares that fit their commitments | reconstruct the totals and sign them; with five signatures, publish | `totals/opening/` |
//! | a peer's status | ask for what this operator lacks, and resend what the peer does | `sync/` |
//! | a restart | replay the log, sum again what the lane has passed, and sign nothing until four peers confirm that the log is whole | `totals/`, `sync/` |
//!
//! Links may lose any message. One that is of no use is dropped for a named [`Misbehaviour`].

mod admission;
mod agreement;
mod clock;
mod context;
mod interface;
mod job;
mod keyring;
mod lanes;
pub mod message;
mod misbehaviour;
mod params;
mod progress;
mod reports;
mod round;
mod seat;
mod stage;
mod sync;
mod totals;
mod verify;

pub use interface::{Action, Arrival, Asker, Counted, Decision, Event, Origin, Peer, Record, RequestId};
pub use job::{Done, Job};
pub use keyring::Keyring;
pub use lanes::{CompactBatch, Form};
pub use misbehaviour::Misbehaviour;
pub use params::Tuning;
pub use progress::{Counters, Phase, Progress};
pub use reports::{Chunk, ChunkId};
pub use round::Round;
pub use seat::{Seat, SliceRoster};
pub use totals::List;

// What nearly every part is handed.
use clock::{Clock, Uptime};
use context::Context;
use job::Task;
use lanes::Lanes;
use message::Message;
use misbehaviour::{Handled, ensure};
use reports::{Key, Located, Table, Verification};
use stage::Stage;

#[cfg(test)]
mod testing;
