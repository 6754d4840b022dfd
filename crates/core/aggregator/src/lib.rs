//! One aggregator's part in one interval, as a state machine that touches no socket, disk or clock.
//!
//! A [`Round`] is fed [`Event`]s and the time. It answers with [`Action`]s for the disk and the network, and
//! with [`Job`]s, which hold all the heavy arithmetic and may run on any thread.
//!
//! # The way of one report
//!
//! With seven operators, of which two may be faulty:
//!
//! 1. **Admission** (`round/intake.rs`). The report, whose ticket the caller has checked, is spooled to disk if it
//!    arrived by the cutoff and is its meter's first.
//! 2. **Vouching** (`round/vouching.rs`). If its signature, its range proof and this operator's share are good, the
//!    operator *passes* it in its lane: one report for each meter, ever. Three passes include an honest one, so a
//!    report that has three needs only its share checked. Five passes *certify* it, and it is acked.
//!    A report that a peer mentions and this operator lacks is fetched and judged too (`round/fetching.rs`).
//!    Passes travel without their ids, which the receiver puts back (`short.rs`, `round/guessing.rs`).
//! 3. **Closing** (`round/closing.rs`). When all that arrived by the cutoff is judged, the lane *ends*. Once five lanes
//!    have ended and every pass in them is settled, the operator *seals*: it signs the head of each lane.
//! 4. **Deciding** (`round/deciding.rs`). The engine agrees on five seals. An operator votes only when it has
//!    every batch that they reach (`reach/`). Limits on how fast a lane may grow keep that small (`round/pacing.rs`).
//! 5. **Counting** (`round/counting.rs`). The list is every report with five passers in those batches. The
//!    running sums are corrected to cover exactly the list.
//! 6. **Opening** (`opening/`). Operators exchange their sums over sets of 50 or more, and sign the totals.
//!
//! Links may lose any message. Peers tell each other where they stand, and ask again for what they lack
//! (`round/syncing.rs`). The same exchange brings a restarted operator up to date before it acts.

mod agenda;
mod chunk;
mod draft;
mod fetcher;
mod interface;
mod job;
mod keyring;
mod lanes;
mod list;
pub mod message;
mod opening;
mod progress;
mod reach;
mod round;
mod seat;
mod short;
mod supplier;
mod table;
mod tally;
mod tuning;
mod verdict;
mod waiters;
mod waiting;

pub use chunk::{Chunk, ChunkId};
pub use interface::{Action, Arrival, Counted, Decision, Event, Origin, Peer, Record, RequestId};
pub use job::{Done, Job};
pub use keyring::Keyring;
pub use list::List;
pub use progress::{Counters, Phase, Progress};
pub use round::Round;
pub use seat::{Roll, Seat};
pub use short::ShortBatch;
pub use tuning::Tuning;
pub use waiters::Asker;
