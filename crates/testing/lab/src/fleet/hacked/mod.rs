//! Hacked meters, at the worst that a scenario's rows cannot say.
//!
//! Every meter that has no row in an interval is played. It holds its real keys, so its tickets are good. Nothing
//! that it sends may be counted, so none of it is in the record, and a checker that finds it listed has found a bug.

mod sender;
mod trickle;

use super::datagrams::{Links, Network, Tally, Wire};
use super::{Flaw, Reading};
use super::{Part, Signed, reports};
use crate::cache::Cache;
use crate::clock::{Clock, Ms};
use crate::keys::Keys;
use crate::scenario::{Scenario, Script};
use anyhow::{Result, anyhow, ensure};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Interval, OperatorSet};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use tokio::task::JoinSet;

/// They keep it up for this long after a cutoff.
pub const HACKED_AFTERMATH_MS: Ms = 30_000;
/// They strike in this long before it, which leaves the committee no time to get ahead.
const STRIKE_MS: Ms = 2000;
/// How many reports the gateway holds back in each interval, over all parts of the fleet.
const HELD_BACK_REPORTS: usize = 1024;
const ACTS_A_THREAD: usize = 50_000;
const PORTS_A_THREAD: usize = 32;

/// The hacked meters of a scenario, or of a part of it, with all their reports made.
pub struct Hacked {
    reports: Vec<Signed>,
    acts: Vec<Act>,
    /// For each interval, the valid reports that a gateway holds back.
    held_back: Vec<(Interval, Vec<usize>)>,
    script: Script,
}

/// One report's first send.
#[derive(Clone, Copy, Debug)]
struct Act {
    at_ms: Ms,
    /// A position among the reports.
    report: usize,
    to: OperatorSet,
    /// Whether fresh polls follow it.
    polls: bool,
}

/// Hacked meters at work. Dropping it stops them.
pub(super) struct Raid {
    stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Tally>>,
    _uploads: JoinSet<()>,
}

impl Hacked {
    /// Deals out the parts to play, and makes the reports or takes them from the cache.
    pub fn prepare(scenario: &Scenario, part: Part, keys: Keys, cache: Option<&Cache>) -> Result<Self> {
        let (mut readings, mut acts, mut held_back) = (Vec::new(), Vec::new(), Vec::new());
        let (script, everyone) = (&scenario.script, keys.threshold.operators().collect());
        let has = part.of(scenario);
        for interval in 0..script.intervals {
            let idle: Vec<_> = scenario.idle(interval).filter(|&position| has(position)).collect();
            let (window, mut held) = (Self::window(script.cutoff_ms), Vec::new());
            for (turn, &position) in idle.iter().enumerate() {
                let meter = scenario.meters[position];
                let mut make = |wh, flaw| {
                    readings.push(Reading { meter: meter.id, class: meter.class, interval, wh, flaw });
                    readings.len() - 1
                };
                let into_ms = (window.end - window.start) * turn as Ms / idle.len() as Ms;
                let at_ms = script.close_ms(interval) + window.start + into_ms;
                if turn % 4 == 0 && held.len() < HELD_BACK_REPORTS.div_ceil(part.count) {
                    held.push(make(0, Flaw::None));
                } else if turn % 3 == 0 {
                    acts.push(Act { at_ms, report: make(0, Flaw::BadProof), to: everyone, polls: true });
                } else {
                    // Each operator gets its own, so none can spare the others any work.
                    let flaw = if turn % 3 == 1 { Flaw::BadSignature } else { Flaw::BadProof };
                    for operator in keys.threshold.operators() {
                        let (report, to) = (make(operator.0.into(), flaw), [operator].into_iter().collect());
                        acts.push(Act { at_ms, report, to, polls: false });
                    }
                }
            }
            held_back.push((interval, held));
        }
        ensure!(
            part != Part::WHOLE || !readings.is_empty(),
            "--hacked plays the meters that have no row in readings.csv, and there are none; \
             generate the scenario with --hacked"
        );
        let kind = format!("hacked-{}-of-{}", part.index, part.count);
        let reports = reports::prepare(
            &readings,
            &super::Maker::new(keys)?,
            cache.map(|cache| (cache, kind.as_str())),
        )?;
        Ok(Self { reports, acts, held_back, script: script.clone() })
    }

    /// When hacked meters send, counted from the close. The margin lets the last of them arrive in time.
    pub(crate) fn window(cutoff_ms: Ms) -> Range<Ms> {
        let length_ms = STRIKE_MS.min(cutoff_ms / 2).max(1);
        cutoff_ms - length_ms..cutoff_ms - length_ms / 20
    }

    pub(super) fn launch(
        self,
        committee: &Arc<Committee>,
        network: &Network,
        links: &Arc<Links>,
    ) -> Result<Raid> {
        let clock = Clock { zero: committee.schedule().first_close_ms };
        let mut uploads = JoinSet::new();
        for (interval, held) in &self.held_back {
            let reports: Vec<_> = held.iter().map(|&report| &self.reports[report].parcel).collect();
            let (close_ms, cutoff_ms) = (self.script.close_ms(*interval), self.script.cutoff_ms);
            let times = close_ms + Self::window(cutoff_ms).start..close_ms + cutoff_ms;
            for upload in trickle::plan(committee, network, &reports, times) {
                uploads.spawn(upload.send(clock));
            }
        }
        let cores = thread::available_parallelism()?.get();
        let count = (self.acts.len() / ACTS_A_THREAD).min(cores / 4).max(1);
        let (hacked, mut raid) =
            (Arc::new(self), Raid { stopped: Arc::default(), threads: Vec::new(), _uploads: uploads });
        for index in 0..count {
            let wire = Wire::open(network, Ipv4Addr::UNSPECIFIED, PORTS_A_THREAD)?.behind(links);
            let (hacked, committee, stopped) = (hacked.clone(), committee.clone(), raid.stopped.clone());
            let send = move || {
                let acts = hacked.acts.iter().copied().skip(index).step_by(count).collect();
                sender::run(&committee, &hacked.reports, acts, wire, &stopped)
            };
            raid.threads.push(thread::Builder::new().name("hacked".into()).spawn(send)?);
        }
        Ok(raid)
    }
}

impl Raid {
    pub fn stop(mut self) -> Result<Tally> {
        self.stopped.store(true, Relaxed);
        let join = |sum, thread: JoinHandle<Tally>| thread.join().map(|tally| sum + tally);
        let tally = self.threads.drain(..).try_fold(Tally::default(), join);
        tally.map_err(|_| anyhow!("a thread of the hacked meters panicked"))
    }
}

impl Drop for Raid {
    fn drop(&mut self) {
        self.stopped.store(true, Relaxed);
    }
}
