//! One interval of the reference deployment in miniature, on links that can fill.
//!
//! Seeds ask whether anything can go wrong. A [`Trial`] asks how long the close takes, and what crosses the
//! narrowest link. Each simulated meter stands for many real ones, so all that grows with the meters takes that
//! many times longer to cross and to process. The workers and the liars are the real ones.

mod backlog;
mod city;
mod cost;
mod host;
mod link;
mod tags;
mod world;

pub use backlog::{Absence, Backlog};
pub use city::City;
pub use gridsum_adversary::Strategy;

use crate::{log, machine};
use commonware_runtime::{Runner as _, deterministic};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// The reference deployment's.
const METERS: u64 = 2_000_000;
const CUTOFF_MS: u64 = 60_000;
/// When the interval closes, in a run's own time.
const CLOSE_MS: u64 = 5_500;

/// What to try.
#[derive(Clone, Debug)]
pub struct Trial {
    /// How the first two leaders lie, if they do.
    pub liars: Option<Strategy>,
    /// One honest operator's inbound link, in Mbit/s at full scale.
    pub narrow_mbit_s: u64,
    /// Every other operator's.
    pub others_mbit_s: u64,
    /// When meters send, in milliseconds after the close. The cutoff is at 60,000.
    pub sending_ms: Range<u64>,
    /// How they send.
    pub path: Path,
    /// Each strikes another honest operator on a wide link, for five seconds from the middle of the sending. At most four.
    pub accidents: &'static [Accident],
}

/// What can befall an honest operator in a trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Accident {
    /// Its wall clock is a day ahead.
    ClockJump,
    /// Every read of its disk fails.
    ReadErrors,
    /// Its syncs fail, so it must restart afterwards.
    FullDisk,
}

impl Accident {
    /// One of each.
    pub const ALL: &[Self] = &[Self::ClockJump, Self::ReadErrors, Self::FullDisk];
}

/// How reports reach the operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// In gateways' uploads, which wait for a full link, even past the cutoff.
    Uploads,
    /// The same, but in another order to each operator, so that each has other reports at the cutoff.
    Scattered,
    /// In datagrams, which a full link drops, and which are sent again until the cutoff.
    Datagrams,
    /// As in `Uploads`, but a tenth of the meters are hacked, and send to the first honest operator alone in the last 2 s.
    Hoarded,
    /// As in `Uploads`, but two sevenths never reach the first honest operator, as if two lying relays left it out.
    Bypassing,
    /// As in `Uploads`, but a tenth of the meters are hacked, and sign another reading for the first honest operator.
    TwoFaced,
}

/// What came of a [`Trial`].
#[derive(Clone, Debug, Default)]
pub struct Measure {
    /// From the cutoff until five honest operators have the totals, if they do within two minutes.
    pub close_ms: Option<u64>,
    /// The share of the readings that the totals count.
    pub counted: f64,
    /// The most that the first honest operator was behind an honest peer's lane before the cutoff, as a share of the readings.
    pub behind: f64,
    /// How often a worker exited and was started again.
    pub restarts: u32,
    /// How many messages the liars invented, changed, delayed or withheld.
    pub lies: u64,
    /// The bytes for each reading that peers sent into the narrow link: by kind of message, or as "from liars".
    pub bytes: BTreeMap<&'static str, f64>,
}

impl Trial {
    /// Plays it on this thread. With `trace`, the nodes' logs go to standard error.
    pub fn run(&self, city: &Arc<City>, trace: bool) -> Measure {
        let config = deterministic::Config::new()
            .with_cycle(Duration::from_micros(20))
            .with_start_time(machine::moment(0));
        let play = |context| world::play(context, self, city);
        let (measure, log) = log::keep(trace, || deterministic::Runner::new(config).start(play));
        let is_lie_sent = |name: &str| name.starts_with("lies.") && name != "lies.seen_to_arrive";
        let lies = log.counts.iter().filter(|(name, _)| is_lie_sent(name)).map(|(_, count)| count).sum();
        Measure { lies, ..measure }
    }
}
