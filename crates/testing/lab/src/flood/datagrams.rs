//! A stranger who has no meter's key, and sends datagrams at a steady rate.

use super::SOURCE;
use crate::clock::Clock;
use crate::fleet::{Fleet, Network, Tally, Volley, Wire};
use anyhow::{Result, anyhow, ensure};
use gridsum_client::now_ms;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Credential, Request, Subject};
use gridsum_protocol::report::Header;
use gridsum_protocol::roster::Class;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::{MeterId, OperatorSet, ReportId, UnixMs, coap};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

/// What one thread is asked to send in a second.
const DATAGRAMS_A_THREAD: u64 = 50_000;
const PORTS_A_THREAD: usize = 32;
/// How long answers are awaited after the last datagram. A node holds a request for less.
const LINGER: Duration = Duration::from_millis(1500);
/// How many datagrams go out between two reads.
const WAVE_DATAGRAMS: u64 = 256;

/// What the datagrams are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fake {
    /// Well-formed reports, and some polls, in every meter's name, with guessed tickets.
    Forged,
    /// Honest meters' own datagrams of the last moments: as they were, turned into polls, or with a bit changed.
    Replayed,
}

/// One such stranger.
pub struct DatagramFlood {
    committee: Arc<Committee>,
    network: Network,
    meters: Vec<(MeterId, Class)>,
    /// The meters that it overhears.
    overheard: Option<Fleet>,
}

/// What a flood of datagrams sent, and what it drew. Bytes include the headers of IP and UDP.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Exchange {
    /// Datagrams sent.
    pub sent: u64,
    /// Their bytes.
    pub bytes_sent: u64,
    /// Datagrams that came back.
    pub drawn: u64,
    /// Their bytes.
    pub bytes_drawn: u64,
}

impl DatagramFlood {
    /// Prepares to misuse these meters' names. It can replay only the fleet that it overhears.
    pub fn new(
        committee: Arc<Committee>,
        meters: Vec<(MeterId, Class)>,
        overheard: Option<Fleet>,
    ) -> Result<Self> {
        let network = Network::of(&committee)?;
        let is_local = network.workers.iter().flatten().all(|address| address.ip().is_loopback());
        ensure!(is_local, "the committee is not on loopback, and a flood goes nowhere else");
        ensure!(!meters.is_empty(), "there are no meters");
        Ok(Self { committee, network, meters, overheard })
    }

    /// Sends each victim `rate` datagrams a second, of these kinds in turn, from time zero on. It blocks.
    pub fn run(
        &self,
        fakes: &[Fake],
        victims: OperatorSet,
        rate: u64,
        duration: Duration,
    ) -> Result<Exchange> {
        ensure!(
            victims.iter().all(|victim| self.committee.threshold().has(victim)),
            "there is no such operator"
        );
        let total = rate.saturating_mul(victims.len() as u64);
        let count =
            total.div_ceil(DATAGRAMS_A_THREAD).clamp(1, thread::available_parallelism()?.get() as u64);
        let open = |_| Wire::open(&self.network, SOURCE, PORTS_A_THREAD);
        let wires: Vec<_> = (0..count).map(open).collect::<Result<_>>()?;
        thread::sleep(Clock { zero: self.committee.schedule().first_close_ms }.until(0));
        let Tally { figures, .. } = thread::scope(|scope| {
            let send =
                |wire| scope.spawn(move || self.send(wire, fakes, victims, total.div_ceil(count), duration));
            let threads: Vec<_> = wires.into_iter().map(send).collect();
            threads
                .into_iter()
                .try_fold(Tally::default(), |sum, thread| thread.join().map(|tally| sum + tally))
        })
        .map_err(|_| anyhow!("a thread of the flood panicked"))?;
        Ok(Exchange {
            sent: figures.datagrams.sent,
            bytes_sent: figures.meter_bytes_out,
            drawn: figures.datagrams.received,
            bytes_drawn: figures.meter_bytes_in,
        })
    }

    fn send(
        &self,
        mut wire: Wire,
        fakes: &[Fake],
        victims: OperatorSet,
        rate: u64,
        duration: Duration,
    ) -> Tally {
        crate::fleet::be_punctual();
        let (start, rng, mut turn) = (Instant::now(), &mut rand::make_rng::<SmallRng>(), 0);
        while start.elapsed() < duration + LINGER {
            let due =
                if start.elapsed() < duration { start.elapsed().as_secs_f64() * rate as f64 } else { 0.0 };
            let (now, until) = (now_ms(), (due as u64).min(turn + WAVE_DATAGRAMS));
            let is_behind = until == turn + WAVE_DATAGRAMS;
            while turn < until {
                let (meter, datagrams) = match fakes.choose(rng) {
                    Some(Fake::Replayed) => self.replay(now, rng),
                    _ => self.forge(victims, now, rng),
                }
                .unwrap_or_default();
                let port = (turn / 64) as usize;
                let before = turn;
                for (victim, datagram) in datagrams.into_iter().filter(|(to, _)| victims.contains(*to)) {
                    wire.send(
                        port,
                        wire.network.worker(victim, self.committee.slice_of(meter)),
                        datagram,
                        now,
                    );
                    turn += 1;
                }
                turn = turn.max(before + 1);
            }
            wire.flush();
            while wire.receive(Duration::ZERO).len() as u64 >= WAVE_DATAGRAMS {}
            if !is_behind {
                thread::sleep(Duration::from_millis(1));
            }
        }
        wire.close()
    }

    fn forge(&self, victims: OperatorSet, now: UnixMs, rng: &mut SmallRng) -> Option<Volley> {
        let (&(meter, class), interval) =
            (self.meters.choose(rng)?, self.committee.schedule().last_opened(now)?);
        let credential = Credential { counter: rng.random(), ticket: Ticket(rng.random()) };
        let payload = if rng.random_ratio(1, 8) {
            Request::poll(credential, Subject { interval, meter, id: ReportId(rng.random()) })
        } else {
            let header = Header { epoch: self.committee.terms().epoch, meter, class, interval };
            let report = gridsum_fixtures::blank(&header, &rng.random(), self.committee.threshold());
            Request::report(credential, &report)
        };
        let datagram = coap::request(rng.random(), &rng.random::<[u8; 5]>(), payload);
        Some((meter, victims.iter().map(|victim| (victim, datagram.clone())).collect()))
    }

    fn replay(&self, now: UnixMs, rng: &mut SmallRng) -> Option<Volley> {
        let turn = rng.random_range(0..4);
        let (meter, mut datagrams) =
            self.overheard.as_ref()?.overhear(&self.committee, now, turn == 0, rng)?;
        for (_, datagram) in datagrams.iter_mut().filter(|_| turn == 1) {
            let bit = rng.random_range(0..8 * datagram.len());
            datagram[bit / 8] ^= 1 << (bit % 8);
        }
        Some((meter, datagrams))
    }
}
