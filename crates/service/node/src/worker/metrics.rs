//! The metrics that a worker counts as events happen. Those that are read from its state at each scrape are in
//! `server::http::admin`.
//!
//! No name, label or value is about a single meter.

use crate::peers::{DropReason, TrafficKind};
use gridsum_aggregator::{Counters, Misbehaviour, Phase};
use gridsum_protocol::Operator;
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use prometheus::core::Collector;
use prometheus::{GaugeVec, Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, Opts, Registry};
use std::collections::BTreeMap;

/// In the order of [`answer_position`].
const ANSWERS: [&str; 17] = [
    "saved",
    "late",
    "conflict",
    "invalid",
    "pending",
    "busy",
    "future",
    "unknown",
    "malformed",
    "wrong_interval",
    "wrong_epoch",
    "unknown_meter",
    "wrong_class",
    "bad_signature",
    "wrong_worker",
    "bad_ticket",
    "missing",
];

/// What became of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DatagramFate {
    /// A meter's first report.
    First,
    Poll,
    Replay,
    /// A question about an interval that has its list.
    Past,
    /// These three got no answer, for want of room or of cores.
    PollShed,
    ReplayShed,
    PastShed,
    BadTicket,
    /// Its ticket could not be checked: another interval, epoch or worker, an unknown meter, or no pads yet.
    Misplaced,
    Malformed,
    /// A meter asks for a piece of a handover.
    Handover,
    /// A request for the time.
    Time,
    /// A meter asks this worker to be its relay.
    Relayed,
    /// A report that is kept until it has a round, or until its ticket can be checked.
    Waiting,
}

/// In the order of [`DatagramFate`].
const FATES: [&str; 14] = [
    "first",
    "poll",
    "replay",
    "past",
    "poll_shed",
    "replay_shed",
    "past_shed",
    "bad_ticket",
    "misplaced",
    "malformed",
    "handover",
    "time",
    "relayed",
    "waiting",
];

/// One worker's counters. Labels are resolved at the start, so that counting is one atomic addition.
pub(crate) struct Metrics {
    pub registry: Registry,
    pub peer_sent_bytes: IntCounter,
    pub disk_errors: IntCounter,
    pub publishing_errors: IntCounter,
    pub clock_unconfirmed: IntGauge,
    pub calendar_awaited_peers: IntGauge,
    pub sync_seconds: Histogram,
    received_bytes: [IntCounter; TrafficKind::LABELS.len()],
    answers: [IntCounter; ANSWERS.len()],
    datagrams: [IntCounter; FATES.len()],
    drops: [IntCounter; DropReason::ALL.len()],
    /// In the order of [`named`], and then of [`Misbehaviour::ALL`].
    events: Vec<IntCounter>,
    accusations: IntCounterVec,
    close_seconds: Histogram,
    step_seconds: GaugeVec,
}

impl Metrics {
    pub fn new() -> Self {
        let registry = Registry::new();
        let counter = |name, help| register(&registry, IntCounter::with_opts(about(name, help)));
        let family = |name, help, label| register(&registry, IntCounterVec::new(about(name, help), &[label]));
        let histogram = |name, help, buckets: &[f64]| {
            let options = HistogramOpts::from(about(name, help)).buckets(buckets.into());
            register(&registry, Histogram::with_opts(options))
        };
        let answers = family("answers_total", "Answers sent, one for each report or poll.", "answer");
        let datagrams = family("datagrams_total", "Datagrams read, by what became of them.", "fate");
        let events = family("round_events_total", "What has happened to reports and lanes.", "event");
        let drops = family("peer_messages_dropped_total", "Peers' messages that were of no use.", "reason");
        let received = family("peer_received_bytes_total", "Messages from peers, once decrypted.", "kind");
        let steps = about("last_close_step_seconds", "Time after the cutoff in each step of the last close.");
        let unconfirmed = about("clock_unconfirmed", "1 while the wall clock waits to be confirmed.");
        let awaited = about("calendar_awaited_peers", "Peers whose word it needs to sign a calendar.");
        Self {
            clock_unconfirmed: register(&registry, IntGauge::with_opts(unconfirmed)),
            calendar_awaited_peers: register(&registry, IntGauge::with_opts(awaited)),
            peer_sent_bytes: counter("peer_sent_bytes_total", "Messages to peers, before encryption."),
            disk_errors: counter("disk_errors_total", "Failures to use the data folder."),
            publishing_errors: counter("publishing_errors_total", "Failures to write the public folder."),
            sync_seconds: histogram(
                "disk_sync_seconds",
                "Time to sync a round's writes, which every ack waits for.",
                &[0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0],
            ),
            received_bytes: TrafficKind::LABELS.map(|kind| received.with_label_values(&[kind])),
            answers: ANSWERS.map(|answer| answers.with_label_values(&[answer])),
            datagrams: FATES.map(|fate| datagrams.with_label_values(&[fate])),
            drops: DropReason::ALL.map(|(_, why)| drops.with_label_values(&[why])),
            events: named(&Counters::default())
                .map(|(event, _)| events.with_label_values(&[event]))
                .chain(Misbehaviour::ALL.iter().map(|why| drops.with_label_values(&[why.label()])))
                .collect(),
            accusations: family(
                "accusations_total",
                "Proofs that an operator broke the protocol.",
                "accused",
            ),
            close_seconds: histogram(
                "close_seconds",
                "Time from the cutoff to the end of this worker's round.",
                &[0.25, 0.5, 1.0, 2.0, 4.0, 8.0, 15.0, 30.0, 60.0, 300.0],
            ),
            step_seconds: register(&registry, GaugeVec::new(steps, &["step"])),
            registry,
        }
    }

    pub fn note_answers(&self, answer: Answer, reports: u32) {
        self.answers[answer_position(answer)].inc_by(reports.into());
    }

    pub fn note_datagram(&self, fate: DatagramFate) {
        self.datagrams[fate as usize].inc();
    }

    pub fn note_received(&self, kind: TrafficKind, bytes: usize) {
        self.received_bytes[kind as usize].inc_by(bytes as u64);
    }

    pub fn note_drop(&self, why: DropReason) {
        self.drops[why as usize].inc();
    }

    #[cfg(test)]
    pub fn drops(&self, why: DropReason) -> u64 {
        self.drops[why as usize].get()
    }

    pub fn note_counters(&self, before: &Counters, now: &Counters) {
        if before != now {
            let values =
                |counters: &Counters| named(counters).map(|(_, value)| value).chain(counters.dropped);
            for (event, (before, now)) in self.events.iter().zip(values(before).zip(values(now))) {
                event.inc_by(now.saturating_sub(before));
            }
        }
    }

    /// Counts proofs against an operator. A count of 0 creates the series, without which Prometheus would see no
    /// increase at the first proof.
    pub fn note_accusations(&self, operator: Operator, count: u64) {
        self.accusations.with_label_values(&[operator.to_string()]).inc_by(count);
    }
}

/// Times the steps of one round. Only the time after the cutoff counts.
#[derive(Default)]
pub(crate) struct Stopwatch {
    current: Option<(Phase, i64)>,
    spent_ms: BTreeMap<Phase, i64>,
}

impl Stopwatch {
    pub fn enter(&mut self, phase: Phase, after_cutoff_ms: i64, metrics: &Metrics) {
        let now = after_cutoff_ms.max(0);
        if let Some((left, since)) = self.current.replace((phase, now)) {
            *self.spent_ms.entry(left).or_default() += (now - since).max(0);
        }
        if phase == Phase::Done {
            metrics.close_seconds.observe(now as f64 / 1e3);
            metrics.step_seconds.reset();
            for (step, ms) in &self.spent_ms {
                metrics.step_seconds.with_label_values(&[step.to_string()]).set(*ms as f64 / 1e3);
            }
        }
    }
}

pub(crate) fn about(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("gridsum")
}

pub(crate) fn register<M: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<M>,
) -> M {
    let registered = metric.and_then(|metric| registry.register(Box::new(metric.clone())).map(|()| metric));
    registered.expect("every metric's name is a valid and distinct constant")
}

fn answer_position(answer: Answer) -> usize {
    match answer {
        Answer::Verdict(Verdict::Saved) => 0,
        Answer::Verdict(Verdict::Late) => 1,
        Answer::Verdict(Verdict::Conflict) => 2,
        Answer::Verdict(Verdict::Invalid) => 3,
        Answer::Notice(Notice::Pending) => 4,
        Answer::Notice(Notice::Busy) => 5,
        Answer::Notice(Notice::Future) => 6,
        Answer::Notice(Notice::Unknown) => 7,
        Answer::Notice(Notice::Malformed) => 8,
        Answer::Notice(Notice::WrongInterval) => 9,
        Answer::Notice(Notice::WrongEpoch) => 10,
        Answer::Notice(Notice::UnknownMeter) => 11,
        Answer::Notice(Notice::WrongClass) => 12,
        Answer::Notice(Notice::BadSignature) => 13,
        Answer::Notice(Notice::WrongWorker(_)) => 14,
        Answer::Notice(Notice::BadTicket) => 15,
        Answer::Notice(Notice::Missing) => 16,
    }
}

fn named(counters: &Counters) -> impl Iterator<Item = (&'static str, u64)> + use<> {
    [
        ("admitted", counters.admitted),
        ("fetched", counters.fetched),
        ("forged", counters.forged),
        ("signature_checked", counters.signatures_checked),
        ("invalid", counters.invalid),
        ("certified", counters.certified),
        ("conflict", counters.conflicts),
        ("fork", counters.forks),
        ("pull", counters.pulls),
        ("id_asked", counters.ids_asked),
        ("wrong_reconstruction", counters.wrong_reconstructions),
        ("unreadable", counters.unreadable),
        ("declared_lost", counters.declared_lost),
        ("correction", counters.corrections),
    ]
    .into_iter()
}
