//! What becomes of each reading, whichever way it travels.

use super::Fleet;
use super::plan::{Manner, Send};
use crate::clock::{Clock, Ms};
use crate::record::Outcome;
use foldhash::HashMap;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::receipt::Votes;
use gridsum_protocol::{OperatorSet, ReportId, Threshold, UnixMs};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize};

/// Beyond this, the record shows the fleet's limits and not the committee's.
const LAG_TOLERATED_MS: Ms = 250;

/// All that the threads of a running fleet share.
pub(super) struct Fates {
    pub fleet: Fleet,
    pub committee: Arc<Committee>,
    pub clock: Clock,
    /// One for each reading.
    fates: Vec<Mutex<Fate>>,
    /// The reports that meters made themselves, for a later committee.
    remade: Mutex<HashMap<usize, ReportId>>,
    /// Sends that have not started, or whose living meter still waits for an answer.
    pub unfinished: AtomicUsize,
    /// Single requests that have not ended.
    pub unheard: AtomicUsize,
    pub saved: AtomicUsize,
    pub contradictions: AtomicUsize,
    pub lag_ms_max: AtomicI64,
    pub stopped: AtomicBool,
}

impl Fates {
    pub fn new(fleet: Fleet, committee: Arc<Committee>) -> Self {
        Self {
            clock: Clock { zero: committee.schedule().first_close_ms },
            fates: fleet.readings.iter().map(|_| Mutex::default()).collect(),
            remade: Mutex::default(),
            unfinished: fleet.sends.len().into(),
            unheard: 0.into(),
            saved: 0.into(),
            contradictions: 0.into(),
            lag_ms_max: 0.into(),
            stopped: false.into(),
            fleet,
            committee,
        }
    }

    /// Notes that a send leaves, and returns when its report first did.
    ///
    /// `now` is the real time and not the planned one, so that a fleet that falls behind says so.
    pub fn begin(&self, send: Send, now: UnixMs) -> UnixMs {
        self.note_lag(self.clock.at(now) - send.at_ms);
        if send.manner != Manner::Persistent {
            self.unheard.fetch_add(1, Relaxed);
            self.unfinished.fetch_sub(1, Relaxed);
        }
        *self.fates[send.reading].lock().sent_ms.get_or_insert(now)
    }

    /// Notes how long after its time a meter got to send, at first or again.
    pub fn note_lag(&self, lag_ms: Ms) {
        if lag_ms > self.lag_ms_max.load(Relaxed)
            && self.lag_ms_max.fetch_max(lag_ms, Relaxed) <= LAG_TOLERATED_MS
            && lag_ms > LAG_TOLERATED_MS
        {
            tracing::warn!("the fleet is {lag_ms} ms behind its timetable");
        }
    }

    /// Notes which report a reading's answer was about.
    pub fn name(&self, reading: usize, id: ReportId) {
        if id != self.fleet.reports[reading].parcel.id() {
            self.remade.lock().insert(reading, id);
        }
    }

    /// Notes how a send ended: with these verified votes, the last of which came at `time`.
    pub fn end(&self, send: Send, votes: Votes, time: UnixMs) {
        let threshold = self.committee.threshold();
        let heard =
            |verdict: &Verdict| *verdict == Verdict::Saved || !matches!(send.manner, Manner::Dying(_));
        let mut fate = self.fates[send.reading].lock();
        let (first, verdict) = (fate.verdict, votes.outcome(threshold).filter(heard));
        fate.note(verdict, votes, time, threshold);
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

    /// What has become of each reading that was sent.
    pub fn outcomes(&self) -> impl Iterator<Item = Outcome> {
        let Fleet { readings, reports, .. } = &self.fleet;
        let remade = self.remade.lock().clone();
        readings.iter().zip(reports).zip(&self.fates).zip(0..).filter_map(
            move |(((reading, report), fate), at)| {
                let (fate, close) =
                    (*fate.lock(), Clock { zero: self.committee.schedule().close(reading.interval) });
                Some(Outcome {
                    meter: reading.meter,
                    interval: reading.interval,
                    wh: reading.wh,
                    report: remade.get(&at).copied().unwrap_or(report.parcel.id()),
                    sent_ms: close.at(fate.sent_ms?),
                    verdict: fate.verdict.map(|(verdict, time)| (verdict, close.at(time))),
                    ackers: fate.ackers,
                })
            },
        )
    }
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
    fn note(&mut self, verdict: Option<Verdict>, votes: Votes, time: UnixMs, threshold: Threshold) {
        let has_reason = verdict.is_some_and(|verdict| votes.of(verdict).len() >= threshold.witnesses());
        let explains = self.lacks_reason && has_reason && verdict != Some(Verdict::Saved);
        if self.verdict.is_none() || explains {
            self.verdict = verdict.map(|verdict| (verdict, time));
            self.lacks_reason = !has_reason;
            if verdict.is_some() || votes.of(Verdict::Saved).len() > self.ackers.len() {
                self.ackers = votes.of(Verdict::Saved);
            }
        }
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
                let mut votes = Votes::default();
                threshold.operators().zip(*verdicts).for_each(|(by, &verdict)| votes.add(by, verdict));
                fate.note(votes.outcome(threshold), votes, 0, threshold);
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
