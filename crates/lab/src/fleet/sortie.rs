//! A fleet at work: sending each report on time, and noting what becomes of it.

use super::Fleet;
use super::plan::{Manner, Send};
use crate::clock::{Clock, Ms, unix_ms};
use crate::record::{FleetFigures, Outcome, OwnFigures, Percentiles};
use anyhow::{Result, ensure};
use gridsum_client::{Courier, CourierConfig, Delivery, SendOptions};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::report::Report;
use gridsum_protocol::{Hash, OperatorSet, UnixMs};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize};
use std::time::Duration;
use tokio::runtime::Handle;

/// One thread starts a few hundred thousand sends a second. Timers of a busy runtime would be late.
const SENDS_PER_THREAD: usize = 250_000;
const THREADS_MAX: usize = 8;
/// How long the end waits for answers to senders that do not retry.
const PARTING: Duration = Duration::from_secs(2);

/// A fleet that has been launched. Dropping it stops the sends.
pub struct Sortie(Arc<Shared>);

struct Shared {
    fleet: Fleet,
    courier: Courier,
    clock: Clock,
    /// One for each reading.
    fates: Vec<Mutex<Fate>>,
    /// Sends that have not started, or whose living meter still waits for an answer.
    unfinished: AtomicUsize,
    /// Single requests that have not ended.
    unheard: AtomicUsize,
    saved: AtomicUsize,
    contradictions: AtomicUsize,
    lag_ms_max: AtomicI64,
    stopped: AtomicBool,
}

#[derive(Clone, Copy, Default)]
struct Fate {
    id: Hash,
    sent_ms: Option<UnixMs>,
    verdict: Option<(Verdict, UnixMs)>,
    ackers: OperatorSet,
}

impl Sortie {
    /// Starts the fleet's timetable. With `direct`, no gateway gathers reports into uploads.
    pub fn launch(fleet: Fleet, committee: Arc<Committee>, direct: bool) -> Result<Self> {
        ensure!(
            committee.keyset() == fleet.keys.keyset(),
            "the committee has other keys than this fleet; give both the same --seed and --operators"
        );
        let mut config = CourierConfig::default();
        config.batching = config.batching.filter(|_| !direct);
        let shared = Arc::new(Shared {
            clock: Clock { zero: committee.schedule().first_close_ms },
            courier: Courier::new(committee, config)?,
            fates: fleet.readings.iter().map(|_| Mutex::default()).collect(),
            unfinished: fleet.sends.len().into(),
            unheard: 0.into(),
            saved: 0.into(),
            contradictions: 0.into(),
            lag_ms_max: 0.into(),
            stopped: false.into(),
            fleet,
        });
        let threads = shared.fleet.sends.len().div_ceil(SENDS_PER_THREAD).min(THREADS_MAX);
        for thread in 0..threads {
            let (shared, runtime) = (shared.clone(), Handle::current());
            let work = move || shared.dispatch(|send| send.reading % threads == thread, &runtime);
            std::thread::Builder::new().name("dispatch".into()).spawn(work)?;
        }
        Ok(Self(shared))
    }

    /// How many readings are saved so far.
    pub fn saved(&self) -> usize {
        self.0.saved.load(Relaxed)
    }

    /// Waits until all is sent, and every living meter has its final answer.
    pub async fn finished(&self) {
        let drained = async |count: &AtomicUsize| {
            while count.load(Relaxed) > 0 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        drained(&self.0.unfinished).await;
        let _ = tokio::time::timeout(PARTING, drained(&self.0.unheard)).await;
    }

    /// Waits until slow operators have had their copies too, which a process that exits would cut off.
    pub async fn idle(&self) {
        self.0.courier.idle().await;
    }

    /// What has become of each reading that was sent.
    pub fn outcomes(&self) -> impl Iterator<Item = Outcome> {
        let schedule = self.0.courier.committee().schedule();
        self.0.fleet.readings.iter().zip(&self.0.fates).filter_map(|(reading, fate)| {
            let (fate, close) = (*fate.lock(), Clock { zero: schedule.close(reading.interval) });
            Some(Outcome {
                meter: reading.meter,
                interval: reading.interval,
                wh: reading.wh,
                report: fate.id,
                sent_ms: close.at(fate.sent_ms?),
                verdict: fate.verdict.map(|(verdict, time)| (verdict, close.at(time))),
                ackers: fate.ackers,
            })
        })
    }

    /// The fleet's figures so far.
    pub fn figures(&self) -> FleetFigures {
        let traffic = self.0.courier.traffic();
        let waits: Vec<_> = self.outcomes().filter_map(|outcome| outcome.ack_ms()).collect();
        FleetFigures {
            readings: self.outcomes().count(),
            saved: waits.len(),
            ack_ms: Percentiles::of(waits),
            own: Some(OwnFigures {
                send_lag_ms_max: self.0.lag_ms_max.load(Relaxed),
                contradictions: self.0.contradictions.load(Relaxed),
                meter_bytes_out: traffic.sent,
                meter_bytes_in: traffic.received,
            }),
        }
    }
}

impl Drop for Sortie {
    fn drop(&mut self) {
        self.0.stopped.store(true, Relaxed);
    }
}

impl Shared {
    fn dispatch(self: &Arc<Self>, mine: impl Fn(&Send) -> bool, runtime: &Handle) {
        for send in self.fleet.sends.iter().filter(|send| mine(send)) {
            let report = Report::decode(self.fleet.reports[send.reading].clone());
            if !self.wait_until(send.at_ms) {
                return;
            }
            match report {
                Ok(report) => self.start(*send, report, runtime),
                Err(error) => tracing::error!("a cached report is damaged; delete the state folder: {error}"),
            }
        }
    }

    /// Returns false if the sortie was dropped first.
    fn wait_until(&self, time: Ms) -> bool {
        while !self.stopped.load(Relaxed) {
            match self.clock.until(time) {
                Duration::ZERO => return true,
                left => std::thread::sleep(left.min(Duration::from_millis(100))),
            }
        }
        false
    }

    fn start(self: &Arc<Self>, send: Send, report: Report, runtime: &Handle) {
        // The real time, not the planned one: a fleet that falls behind says so.
        let now = unix_ms();
        self.lag_ms_max.fetch_max(self.clock.at(now) - send.at_ms, Relaxed);
        let first_sent_ms = {
            let mut fate = self.fates[send.reading].lock();
            fate.id = report.id();
            *fate.sent_ms.get_or_insert(now)
        };
        let options = match send.manner {
            Manner::Persistent => SendOptions::default(),
            Manner::Once(operators) | Manner::Dying(operators) => {
                self.unheard.fetch_add(1, Relaxed);
                self.unfinished.fetch_sub(1, Relaxed);
                SendOptions::once_to(operators)
            }
        };
        let delivery = self.courier.deliver(report, options.first_sent(first_sent_ms));
        let shared = self.clone();
        runtime.spawn(async move { shared.note(send, &delivery.await) });
    }

    fn note(&self, send: Send, delivery: &Delivery) {
        let heard =
            |verdict: &Verdict| *verdict == Verdict::Saved || !matches!(send.manner, Manner::Dying(_));
        let mut fate = self.fates[send.reading].lock();
        match (fate.verdict, delivery.outcome.filter(heard)) {
            (None, verdict) => {
                fate.verdict = verdict.map(|verdict| (verdict, delivery.finished_ms));
                if verdict.is_some() || delivery.ackers().len() > fate.ackers.len() {
                    fate.ackers = delivery.ackers();
                }
                self.saved.fetch_add(usize::from(verdict == Some(Verdict::Saved)), Relaxed);
            }
            (Some((first, _)), Some(second)) if (first == Verdict::Saved) != (second == Verdict::Saved) => {
                tracing::error!("report {} was answered {first:?}, and then {second:?}", fate.id);
                self.contradictions.fetch_add(1, Relaxed);
            }
            (Some(_), _) => {}
        }
        let count = if send.manner == Manner::Persistent { &self.unfinished } else { &self.unheard };
        count.fetch_sub(1, Relaxed);
    }
}
