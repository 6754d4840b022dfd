//! A fleet at work: sending each report on time, and noting what becomes of it.

use super::Fleet;
use super::plan::{Manner, Send};
use crate::clock::{Clock, Ms};
use crate::record::{FleetFigures, Outcome, OwnFigures, Percentiles};
use anyhow::{Result, ensure};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use gridsum_client::courier::{Batching, PendingDelivery};
use gridsum_client::{Courier, CourierConfig, Delivery, SendOptions, now_ms};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{OperatorSet, Threshold, UnixMs};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize};
use std::time::Duration;
use tokio::runtime::Handle;

/// Sends that are due together are started in waves of at most this many, with one look at the clock.
const WAVE_SENDS: usize = 512;
/// Beyond this, the record shows the fleet's limits and not the committee's.
const LAG_TOLERATED_MS: Ms = 250;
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
    sent_ms: Option<UnixMs>,
    verdict: Option<(Verdict, UnixMs)>,
    /// Whether the verdict's reason is only what a sender says when it knows none.
    lacks_reason: bool,
    ackers: OperatorSet,
}

impl Fate {
    /// Takes a reading's first verdict. But a send to only some operators can end on rejections that disagree,
    /// which reads as `late`, so a later send may still supply the reason.
    fn note(&mut self, verdict: Option<Verdict>, delivery: &Delivery, threshold: Threshold) {
        let has_reason =
            verdict.is_some_and(|verdict| delivery.votes.of(verdict).len() >= threshold.witnesses());
        let explains = self.lacks_reason && has_reason && verdict != Some(Verdict::Saved);
        if self.verdict.is_none() || explains {
            self.verdict = verdict.map(|verdict| (verdict, delivery.finished_ms));
            self.lacks_reason = !has_reason;
            if verdict.is_some() || delivery.ackers().len() > self.ackers.len() {
                self.ackers = delivery.ackers();
            }
        }
    }
}

impl Sortie {
    /// Starts the fleet's timetable. Without `batching`, no gateway gathers reports into uploads.
    pub fn launch(fleet: Fleet, committee: Arc<Committee>, batching: Option<Batching>) -> Result<Self> {
        ensure!(
            committee.keyset() == fleet.keys.keyset(),
            "the committee has other keys than this fleet; give both the same --seed and --operators"
        );
        let config = CourierConfig { batching, ..CourierConfig::default() };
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
        // A thread of its own, because the timers of a busy runtime would be late.
        let (dispatcher, runtime) = (shared.clone(), Handle::current());
        std::thread::Builder::new().name("dispatch".into()).spawn(move || dispatcher.dispatch(&runtime))?;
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
        let Fleet { readings, reports, .. } = &self.0.fleet;
        readings.iter().zip(reports).zip(&self.0.fates).filter_map(|((reading, report), fate)| {
            let (fate, close) = (*fate.lock(), Clock { zero: schedule.close(reading.interval) });
            Some(Outcome {
                meter: reading.meter,
                interval: reading.interval,
                wh: reading.wh,
                report: report.parcel.id(),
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
    fn dispatch(self: &Arc<Self>, runtime: &Handle) {
        // Real meters do not wait for an aggregator's cores. Without the right to this, the thread competes as an equal.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(-20);
        let mut rest = &self.fleet.sends[..];
        while let Some(next) = rest.first().filter(|next| self.wait_until(next.at_ms)) {
            // The real time, not the planned one: a fleet that falls behind says so.
            let now = now_ms();
            let now_ms = self.clock.at(now);
            let lag_ms = now_ms - next.at_ms;
            if self.lag_ms_max.fetch_max(lag_ms, Relaxed) <= LAG_TOLERATED_MS && lag_ms > LAG_TOLERATED_MS {
                tracing::warn!("the fleet is {lag_ms} ms behind its timetable");
            }
            let wave;
            (wave, rest) =
                rest.split_at(rest.iter().take(WAVE_SENDS).take_while(|s| s.at_ms <= now_ms).count());
            let started: Vec<_> = wave.iter().map(|&send| (send, self.start(send, now))).collect();
            // Spawning from outside the runtime wakes a thread each time, so that is done once for the wave.
            runtime.spawn(self.clone().await_answers(started));
        }
    }

    async fn await_answers(self: Arc<Self>, started: Vec<(Send, PendingDelivery)>) {
        let answer =
            |(send, delivery): (Send, PendingDelivery)| delivery.map(move |delivery| (send, delivery));
        let mut meters: FuturesUnordered<_> = started.into_iter().map(answer).collect();
        while let Some((send, delivery)) = meters.next().await {
            self.note(send, &delivery);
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

    fn start(&self, send: Send, now: UnixMs) -> PendingDelivery {
        let first_sent_ms = *self.fates[send.reading].lock().sent_ms.get_or_insert(now);
        let options = match send.manner {
            Manner::Persistent => SendOptions::default(),
            Manner::Once(operators) | Manner::Dying(operators) => {
                self.unheard.fetch_add(1, Relaxed);
                self.unfinished.fetch_sub(1, Relaxed);
                SendOptions::once_to(operators)
            }
        };
        self.courier
            .deliver(self.fleet.reports[send.reading].parcel.clone(), options.first_sent(first_sent_ms))
    }

    fn note(&self, send: Send, delivery: &Delivery) {
        let heard =
            |verdict: &Verdict| *verdict == Verdict::Saved || !matches!(send.manner, Manner::Dying(_));
        let mut fate = self.fates[send.reading].lock();
        let (first, verdict) = (fate.verdict, delivery.outcome.filter(heard));
        fate.note(verdict, delivery, self.courier.committee().threshold());
        match (first, verdict) {
            (None, _) => {
                self.saved.fetch_add(usize::from(verdict == Some(Verdict::Saved)), Relaxed);
            }
            (Some((first, _)), Some(second)) if (first == Verdict::Saved) != (second == Verdict::Saved) => {
                let id = self.fleet.reports[send.reading].parcel.id();
                tracing::error!("report {id} was answered {first:?}, and then {second:?}");
                self.contradictions.fetch_add(1, Relaxed);
            }
            (Some(_), _) => {}
        }
        let count = if send.manner == Manner::Persistent { &self.unfinished } else { &self.unheard };
        count.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Verdict::{Conflict, Late, Saved};

    #[test]
    fn a_later_send_supplies_a_missing_reason_and_changes_nothing_else() {
        let threshold = Threshold::new(7).unwrap();
        let after = |sends: &[&[Verdict]]| {
            let mut fate = Fate::default();
            for verdicts in sends {
                let mut delivery = Delivery::default();
                threshold
                    .operators()
                    .zip(*verdicts)
                    .for_each(|(by, &verdict)| delivery.votes.add(by, verdict));
                fate.note(delivery.votes.outcome(threshold), &delivery, threshold);
            }
            fate.verdict.map(|(verdict, _)| verdict)
        };
        let disputed = &[Late, Conflict, Conflict];
        assert_eq!(after(&[disputed]), Some(Late));
        assert_eq!(after(&[disputed, &[Conflict; 3]]), Some(Conflict));
        assert_eq!(after(&[&[Conflict; 3], disputed]), Some(Conflict));
        assert_eq!(after(&[&[Late; 3], &[Conflict; 3]]), Some(Late));
        assert_eq!(after(&[disputed, &[Saved; 5]]), Some(Late));
        assert_eq!(after(&[&[Saved; 5], &[Conflict; 3]]), Some(Saved));
    }
}
