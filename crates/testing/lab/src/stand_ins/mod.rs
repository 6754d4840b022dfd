//! Stand-ins for one node's peers and meters, to find how many readings a second that node takes.
//!
//! Six real peers would need six times its cores. These do only what the node can see, over real links and sockets: they
//! forward six sevenths of the reports, write their lanes, and sign verdicts on the seventh that the node relays. They verify and
//! store no report, and take no part in the close.

mod meters;
mod peer;
mod script;
mod verdicts;

use crate::clock::Clock;
use crate::fleet::{Fleet, Network};
use crate::keys::Keys;
use anyhow::{Context, Result, anyhow, ensure};
use gridsum_aggregator::Seat;
use gridsum_node::peers::{BareLink, Envelope};
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::roster::Roster;
use meters::Meters;
use peer::StandIn;
use script::{STEP_READINGS, Script};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// The operator whose node is real.
const NODE: Operator = Operator(1);
/// The run fails if the node finishes no reading for this long.
const STALL: Duration = Duration::from_secs(30);

/// What the node did. A reading is *finished* once it has both passed and acked it.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Throughput {
    /// How many it finished, which is all.
    pub readings: usize,
    /// From the first that was sent to the last that was finished.
    pub seconds: f64,
    /// Readings a second while its backlog neither grew nor drained. `None` if there were too few for that.
    pub steady_rate: Option<f64>,
    /// Datagrams that were sent again.
    pub resent: usize,
}

/// What the stand-ins share.
struct Stage {
    script: Script,
    network: Network,
    /// The most readings that are sent and not finished.
    backlog: usize,
    /// For each stand-in, how many steps the node has said that it has read.
    read: Vec<AtomicUsize>,
    passed: AtomicUsize,
    acked: AtomicUsize,
    resent: AtomicUsize,
    is_over: AtomicBool,
}

/// Sends operator 1's node the fleet's reports of interval 0, from time zero on, as fast as it finishes them.
pub fn run(
    committee: Committee,
    roster: &Roster,
    fleet: Fleet,
    keys: Keys,
    backlog: usize,
) -> Result<Throughput> {
    let network = Network::of(&committee)?;
    let is_local = network.workers.iter().flatten().all(|address| address.ip().is_loopback());
    ensure!(
        is_local && committee.slices() == 1,
        "the committee must be on loopback, with one worker an operator"
    );
    let clock = Clock { zero: committee.schedule().first_close_ms };
    let script = Script::new(Seat::new(committee, roster, keys.operators().remove(NODE.index()), 0)?, fleet)?;
    let read = script.seat.counterparts().map(|_| AtomicUsize::new(0)).collect();
    let (passed, acked, resent, is_over) = Default::default();
    let stage = &Stage { script, network, backlog, read, passed, acked, resent, is_over };
    thread::scope(|scope| {
        let play = |operator: Operator| {
            let secrets = keys.operators().remove(operator.index());
            let played = stage.end(stage.play(operator, &secrets.signing, clock));
            played.with_context(|| format!("the stand-in for operator {operator} failed"))
        };
        let peers: Vec<_> =
            stage.script.seat.counterparts().map(|it| scope.spawn(move || play(it.operator))).collect();
        thread::sleep(clock.until(0));
        let throughput = stage.watch();
        stage.is_over.store(true, Relaxed);
        peers.into_iter().try_for_each(join)?;
        throughput
    })
}

fn join(thread: thread::ScopedJoinHandle<Result<()>>) -> Result<()> {
    thread.join().map_err(|_| anyhow!("a stand-in panicked"))?
}

impl Stage {
    /// Plays one peer, on three threads, so that none of them limits the node.
    fn play(&self, me: Operator, key: &SigningKey, clock: Clock) -> Result<()> {
        let committee = &self.script.seat.committee;
        let (own, node) =
            committee.worker(me, 0).zip(committee.worker(NODE, 0)).context("it has no worker")?;
        let link =
            &BareLink::open(key.link_key(0), own.peer_address.parse()?, node.link_key, &node.peer_address)?;
        let (to_answer, forwards) = mpsc::channel();
        let answer = |forward| {
            let messages = verdicts::answer(forward, &committee.fingerprint(), key)?;
            messages.into_iter().for_each(|it| link.send(Envelope::Relay(it).encode(), true));
            Ok(())
        };
        thread::scope(|scope| {
            let meters = scope
                .spawn(|| self.end(Meters::new(self).and_then(|it| it.play(self.script.meters(me), clock))));
            let verdicts = scope.spawn(move || self.end(forwards.into_iter().try_for_each(answer)));
            let played = self.end(StandIn::new(self, (me, key), link, to_answer).play(clock));
            join(meters).and(join(verdicts)).and(played)
        })
    }

    /// When one thread ends, all do.
    fn end(&self, result: Result<()>) -> Result<()> {
        self.is_over.store(true, Relaxed);
        result
    }

    fn finished(&self) -> usize {
        self.passed.load(Relaxed).min(self.acked.load(Relaxed))
    }

    /// How many steps the node has read from all.
    fn steps_read(&self) -> usize {
        self.read.iter().map(|steps| steps.load(Relaxed)).min().unwrap_or(0)
    }

    /// Only an eighth of the backlog may be unread, so that the node's sockets lose no datagram.
    fn may_send(&self, step: usize) -> bool {
        step * STEP_READINGS <= self.finished() + self.backlog
            && step <= self.steps_read() + self.backlog / 8 / STEP_READINGS
    }

    /// The steady part runs from when one backlog has been finished until only one is left.
    fn watch(&self) -> Result<Throughput> {
        let (began, readings) = (Instant::now(), self.script.readings());
        let (mut last, mut steady) = ((began, 0), Vec::new());
        while last.1 < readings {
            ensure!(
                last.0.elapsed() < STALL && !self.is_over.load(Relaxed),
                "of {readings} readings, the node passed {:?} and acked {:?}; see its log",
                self.passed,
                self.acked
            );
            thread::sleep(Duration::from_millis(2));
            if self.finished() > last.1 {
                last = (Instant::now(), self.finished());
            }
            if last.1 >= self.backlog && last.1 + self.backlog <= readings {
                steady.push((began.elapsed().as_secs_f64(), last.1 as f64));
            }
        }
        let (seconds, resent) = ((last.0 - began).as_secs_f64(), self.resent.load(Relaxed));
        Ok(Throughput { readings, seconds, steady_rate: slope(&steady), resent })
    }
}

/// By least squares, since the count rises in jumps, with each of the node's ticks.
fn slope(points: &[(f64, f64)]) -> Option<f64> {
    let mean = points.iter().map(|(x, _)| x).sum::<f64>() / points.len() as f64;
    let (xy, xx) =
        points.iter().fold((0.0, 0.0), |(xy, xx), (x, y)| (xy + (x - mean) * y, xx + (x - mean).powi(2)));
    (xx > 0.0).then(|| xy / xx)
}
