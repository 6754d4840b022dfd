//! An operator's anchor: the real rules and the real messages, on a simulated machine.

use crate::machine::{Machine, ORIGIN_MS, elapsed_ms};
use crate::network::{Event, Network};
use crate::plan::{AnchorFault, Anchors, Effect, Fault, Loss, Plan, Start};
use crate::{Rng, log};
use commonware_runtime::Clock;
use futures::future::BoxFuture;
use gridsum_anchor::{About, Cells, Client, Key, Owner, Post, StoreId, Transport};
use gridsum_node::recovery::FirstAnchor;
use rand::RngExt;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;

/// One way, when no fault is on it.
const DELAY_MS: u64 = 1;
const RETRY: Duration = Duration::from_millis(100);
/// How long a node waits for an answer before it asks again.
const PATIENCE: Duration = Duration::from_secs(5);
const FIRST_STORE: StoreId = [0; 16];
const FIRST_POST: [u8; 16] = [0; 16];
/// When each host's anchor started, long before the run.
const FIRST_START_MS: u64 = 60_000;

/// A request on its way. It arrives even if its sender has died meanwhile.
pub(crate) struct Call {
    pub host: usize,
    pub owner: Owner,
    request: Vec<u8>,
    answer: oneshot::Sender<Vec<u8>>,
}

#[derive(Clone)]
struct Server {
    cells: Cells,
    /// When its process started. 0 is long before the run.
    started: u64,
    /// The name of its post. Only a copy or a new one has another.
    post: [u8; 16],
    /// The time that its machine has lost by being resumed.
    lost_ms: u64,
}

/// The anchor that one host's settings name.
pub(crate) struct Anchor {
    server: Server,
    /// What has reached it while it is paused.
    unread: Vec<Call>,
    /// By the number of a fault: the snapshot that it will restore, or the anchor to which the node will return.
    kept: BTreeMap<usize, Server>,
}

impl Server {
    fn blank(started: u64, rng: &mut Rng) -> Self {
        let store = rng.random();
        Self::new(store, store, started)
    }

    fn new(store: StoreId, post: [u8; 16], started: u64) -> Self {
        Self { cells: Cells::new(store), started, post, lost_ms: 0 }
    }
}

impl Default for Anchor {
    fn default() -> Self {
        Self {
            server: Server::new(FIRST_STORE, FIRST_POST, FIRST_START_MS),
            unread: Vec::new(),
            kept: BTreeMap::new(),
        }
    }
}

impl Anchor {
    pub fn take_snapshot(&mut self, fault: usize) {
        self.kept.insert(fault, self.server.clone());
    }

    pub fn strike(&mut self, index: usize, fault: AnchorFault, network: &Network, rng: &mut Rng) {
        let now = ORIGIN_MS + elapsed_ms(&network.context);
        let other_post = (index as u128 + 1).to_le_bytes();
        match fault {
            AnchorFault::Wipe => self.server = Server::blank(now, rng),
            AnchorFault::Restore { with_memory, since_ms } => {
                let Some(kept) = self.kept.remove(&index) else { return };
                // Its uptime goes on from the snapshot.
                let lost_ms = if with_memory { now - (ORIGIN_MS + since_ms) } else { 0 };
                let started = if with_memory { kept.started + lost_ms } else { now };
                self.server = Server { started, lost_ms: kept.lost_ms + lost_ms, ..kept };
            }
            AnchorFault::Damage { renames, .. } => {
                let Some(kept) = self.kept.remove(&index) else { return };
                self.server = Server { started: now, ..kept };
                self.server.cells.restart();
                self.server.cells.note_damage(if renames { rng.random() } else { FIRST_STORE });
            }
            AnchorFault::Replace { is_copy } => {
                self.take_snapshot(index);
                self.server = if is_copy {
                    Server { started: now, post: other_post, ..self.server.clone() }
                } else {
                    Server::blank(0, rng)
                };
            }
            AnchorFault::Original => {
                self.take_snapshot(index);
                self.server = Server::new(FIRST_STORE, other_post, 0);
            }
            AnchorFault::Kill
            | AnchorFault::Pause
            | AnchorFault::Slow { .. }
            | AnchorFault::Late { .. }
            | AnchorFault::Ahead { .. } => {}
        }
    }

    pub fn heal(&mut self, index: usize, fault: AnchorFault, network: &Network) {
        let now_ms = elapsed_ms(&network.context);
        match fault {
            AnchorFault::Kill => {
                self.server.started = ORIGIN_MS + now_ms;
                self.server.cells.restart();
            }
            AnchorFault::Replace { .. } | AnchorFault::Original => {
                self.server = self.kept.remove(&index).expect("it has struck")
            }
            _ => self.unread.drain(..).for_each(|call| network.schedule(now_ms, Event::Call(call))),
        }
    }

    /// Answers a request, as far as the faults allow. Returns the cells, for the judge.
    pub fn take(&mut self, call: Call, network: &Network, rng: &mut Rng) -> &Cells {
        let (faults, now) = (faults(network, call.host), ORIGIN_MS + elapsed_ms(&network.context));
        if faults.contains(&AnchorFault::Pause) {
            self.unread.push(call);
        } else if !faults.contains(&AnchorFault::Kill) {
            if network.plan.anchors == Anchors::Forgetful {
                self.server = Server::blank(now, rng);
            }
            log::count("anchor.calls", 1);
            let ahead_ms = |fault| if let AnchorFault::Ahead { ms } = fault { ms } else { 0 };
            let wall_ms = now + faults.into_iter().map(ahead_ms).sum::<u64>();
            let Server { cells, started, post, lost_ms } = &mut self.server;
            cells.post = Some(Post { name: *post, since_ms: *started - *lost_ms });
            let answer = cells.answer(&key(), &call.request, *started - *lost_ms, now - *started, wall_ms);
            let _ = call.answer.send(answer.expect("a node's request is authentic"));
        }
        &self.server.cells
    }
}

/// What a host's key folder has from its ceremony, just before the run. Other hosts have been up since long before.
pub(crate) fn first(plan: &Plan, host: usize) -> Option<FirstAnchor> {
    let is_first_boot = |it: &Fault| {
        matches!((it.effect, it.start), (Effect::Kill(Loss::Boot), Start::At(0))) && it.hosts.contains(host)
    };
    let is_new = plan.is_newcomer(host) || plan.faults.iter().any(is_first_boot);
    let now_ms = ORIGIN_MS - 60_000;
    let about = About {
        store: FIRST_STORE,
        run: FIRST_START_MS,
        up_ms: now_ms - FIRST_START_MS,
        post: Some(Post { name: FIRST_POST, since_ms: FIRST_START_MS }),
        now_ms,
        was_damaged: false,
    };
    (is_new && plan.has_first_anchors && plan.anchors == Anchors::Kept).then(|| FirstAnchor::of(about))
}

/// A process's way to its anchor.
pub(crate) fn client(machine: Machine, network: Arc<Network>, host: usize, owner: Owner) -> Client {
    // Every process counts from the same nonce, as copies of one would.
    Client::new(Arc::new(Line { machine, network, host, owner }), key(), owner, 0)
}

struct Line {
    machine: Machine,
    network: Arc<Network>,
    host: usize,
    owner: Owner,
}

impl Line {
    fn delay_ms(&self) -> u64 {
        let slow_ms = |fault| if let AnchorFault::Slow { ms } = fault { ms / 2 } else { 0 };
        DELAY_MS
            + self.network.plan.anchor_ms / 2
            + faults(&self.network, self.host).into_iter().map(slow_ms).sum::<u64>()
    }
}

impl Transport for Line {
    fn exchange(&self, request: Vec<u8>, failures: u32) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        Box::pin(async move {
            if failures > 0 {
                log::count("anchor.retries", 1);
                self.machine.sleep(RETRY).await;
            }
            let (answer, answered) = oneshot::channel();
            let call = Call { host: self.host, owner: self.owner, request, answer };
            self.network.schedule(elapsed_ms(&self.network.context) + self.delay_ms(), Event::Call(call));
            let answer = tokio::select! {
                biased;
                answer = answered => answer.or(Err(io::ErrorKind::ConnectionRefused))?,
                () = self.machine.sleep(PATIENCE) => return Err(io::ErrorKind::TimedOut.into()),
            };
            let late_ms = |fault| if let AnchorFault::Late { ms } = fault { ms } else { 0 };
            let late_ms = faults(&self.network, self.host).into_iter().map(late_ms).sum::<u64>();
            self.machine.sleep(Duration::from_millis(self.delay_ms() + late_ms)).await;
            Ok(answer)
        })
    }
}

fn faults(network: &Network, host: usize) -> Vec<AnchorFault> {
    let of_anchor = |effect| if let Effect::Anchor(fault) = effect { Some(fault) } else { None };
    network.effects(host).into_iter().filter_map(of_anchor).collect()
}

fn key() -> Key {
    Key::from_bytes([7; 32])
}
