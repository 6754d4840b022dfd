//! A deterministic simulator: the node's own code, engine included, on a simulated clock, network and disk.
//!
//! A seed makes a [`Plan`]: the committee, what its meters do, who lies, and which faults strike. The `world`
//! plays it. Each worker runs on a `host`, whose `machine` and `disk` can fail, as can its `anchor`; a `network` joins them, in some runs through `tcp`, and
//! `meters` send them reports from a `stock` that all seeds share, in uploads or to a `socket`. Some get a `liar` around them, and now and
//! then the utility is `amending` the roster, or brings about a `succession` of committees. A `judge` watches from outside and holds what it sees against
//! the promises. The `log` counts the rare paths that were reached. A [`history`] of what honest nodes did can be replayed against the formal model.
//!
//! Nothing depends on the real time, on threads or on the system's randomness, so a seed replays exactly.

mod amending;
mod anchor;
mod campaign;
mod disk;
#[cfg(test)]
mod hidden_changes;
pub mod history;
mod host;
mod judge;
mod liar;
pub mod load;
mod log;
mod machine;
mod meters;
mod network;
mod plan;
mod record;
mod socket;
mod stock;
mod succession;
mod tcp;
mod town;
mod waking;
mod world;

pub use campaign::{Failure, Summary, campaign, campaign_of};
pub use judge::{Rule, Violation};
pub use log::Counts;
pub use plan::{
    ACCIDENT_SEEDS, AIMED_SEEDS, ANCHOR_SEEDS, Anchors, DEAD_WORKER_SEEDS, HANDOVER_SEEDS, Lag, Plan,
    REGISTER_SEEDS, RELAY_SEEDS, RESTORE_SEEDS, RestoredAnchor, STALL_SEEDS, THIN_LINK_SEEDS, Unaware,
};

use commonware_runtime::{Runner as _, deterministic};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

/// What came of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The first promise that was broken, if any was.
    pub violation: Option<Violation>,
    /// How often each path was reached.
    pub counts: Counts,
    /// Covers every step of every task, and every byte sent between workers.
    pub fingerprint: String,
}

/// Plays a plan. With `trace`, faults and the nodes' logs go to standard error as they happen.
pub fn run(plan: &Plan, trace: bool) -> Outcome {
    let config = deterministic::Config::new()
        .with_seed(plan.seed)
        .with_cycle(Duration::from_micros(20))
        .with_start_time(machine::moment(0))
        // As in a real node. The log hears of each panic, and the judge decides whether it was called for.
        .with_catch_panics(true);
    let play = || deterministic::Runner::new(config).start(|context| world::play(context, plan));
    let (played, log) = log::keep(trace, || catch_unwind(AssertUnwindSafe(play)));
    let (violation, fingerprint) = played.unwrap_or_default();
    let violation = judge::unexpected(plan, &log.panics).or(violation);
    Outcome { violation, counts: log.counts, fingerprint }
}

type Rng = rand_chacha::ChaCha8Rng;
