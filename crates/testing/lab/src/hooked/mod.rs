//! Lab nodes: the ordinary node, with a [`FaultHook`] at its boundary that acts out `skew` and `lie` faults.

mod cues;

pub use cues::{Cues, Lie};

use crate::folder::NodeFolder;
use crate::keys::Keys;
use anyhow::{Context, Result};
use gridsum_adversary::{Liar, Orders, TICK_MS};
use gridsum_aggregator::Arrival;
use gridsum_aggregator::Seat;
use gridsum_ceremony::files::{read_committee, read_secrets};
use gridsum_client::now_ms;
use gridsum_node::peers::{Envelope, Transport};
use gridsum_node::{Config, FaultHook};
use gridsum_protocol::answer::Answer;
use gridsum_protocol::custody::Outlook;
use gridsum_protocol::keys::{OperatorSecrets, PublicKey};
use gridsum_protocol::{Interval, Operator};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// Runs a lab node until it is told to stop. Its `node.toml` must be in a [`NodeFolder`].
///
/// A liar has its accomplices' keys from the lab's seed, or from their key files if they come from a ceremony.
pub fn serve(config_file: &Path, config: &Config, accomplices: &[PathBuf]) -> Result<()> {
    let folder =
        NodeFolder::at(std::path::absolute(config_file)?.parent().context("--config names no file")?)?;
    let (committee, secrets) = (read_committee(&config.committee)?, read_secrets(&config.key_file)?);
    let keys = Keys { seed: folder.read_seed()?, threshold: committee.threshold() };
    let operator_of = |secrets: &OperatorSecrets| {
        committee
            .operator_of(&secrets.signing.public())
            .context("a lab node's keys must be of the first committee")
    };
    let mut operators = keys.operators();
    for key_file in accomplices {
        let secrets = read_secrets(key_file)?;
        operators[operator_of(&secrets)?.index()] = secrets.clone();
    }
    let overload = folder.overload();
    let cues = Cues::follow(folder, &committee, operator_of(&secrets)?, config.worker)?;
    let actor = Arc::new(Actor { cues, liar: Liar::new(keys.seed), overload });
    let prompted = actor.clone();
    std::thread::Builder::new().name("liar".into()).spawn(move || prompted.prompt(&operators))?;
    gridsum_node::serve(config, actor)
}

/// Does what its cues say.
struct Actor {
    cues: Arc<Cues>,
    liar: Liar,
    overload: PathBuf,
}

impl Actor {
    /// Gives the liar the time and its orders, for ever. Where lies overlap, they take turns by the second.
    fn prompt(&self, operators: &[OperatorSecrets]) {
        let key = |liar: Operator| Some((liar, operators.get(liar.index())?.signing.clone()));
        loop {
            let (now, lies) = (now_ms(), self.cues.lies());
            let lie = (now as usize / 1000).checked_rem(lies.len()).map(|turn| lies[turn]);
            let orders = lie.map(|lie| Orders {
                strategy: lie.strategy,
                keys: lie.liars.iter().filter_map(key).collect(),
            });
            let score = self.liar.tick(now, orders.as_ref());
            lie.inspect(|lie| self.cues.count(lie, score));
            std::thread::sleep(Duration::from_millis(TICK_MS));
        }
    }
}

impl FaultHook for Actor {
    fn attach(&self, from: Interval, seat: &Arc<Seat>, transport: Arc<dyn Transport>) {
        self.liar.attach(from, seat, transport);
    }

    fn clock_offset_ms(&self) -> i64 {
        self.cues.skew_ms()
    }

    fn is_reckless(&self) -> bool {
        !self.cues.lies().is_empty()
    }

    fn outbound(&self, to: &PublicKey, envelope: &Envelope) -> bool {
        self.liar.outbound(to, envelope)
    }

    fn inbound(&self, from: &PublicKey, envelope: &Envelope) -> bool {
        self.liar.inbound(from, envelope)
    }

    fn outlook(&self, truth: Outlook) -> Outlook {
        self.liar.outlook(truth)
    }

    fn crowding(&self, truth: bool) -> bool {
        self.liar.crowding(truth)
    }

    fn is_overloaded(&self) -> bool {
        self.overload.exists()
    }

    fn arrivals(&self, interval: Interval, arrivals: &[Arrival]) -> Vec<(u16, Answer)> {
        self.liar.arrivals(interval, arrivals)
    }
}
