//! What a run notes on the side: counts of the paths that it reached, panics, and on request a trace.
//!
//! A run has one thread to itself, so this is that thread's. The nodes' own log lines feed it, which shows
//! that a rare branch was taken without any hook in the node.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::Once;
use tracing::field::Field;
use tracing::{Event, Level, Metadata, Subscriber, span};

/// How often each thing happened, by name.
pub type Counts = BTreeMap<&'static str, u64>;

/// The start of a node's log line, and what it counts as.
const MARKS: &[(&str, &str)] = &[
    ("the wall clock has jumped", "clock.jumps_ignored"),
    ("a leader failed", "engine.leader_changes"),
    ("took the totals from a peer", "catch_up.totals"),
    ("took the list from a peer", "catch_up.lists"),
    ("the write-ahead log is damaged", "store.ledgers_repaired"),
    ("the record of votes is damaged", "store.votes_damaged"),
    ("a file is damaged", "store.files_refetched"),
    ("cannot write to the data folder", "store.write_failures"),
    ("sitting out", "round.sat_out"),
    ("stopped by the anchor", "round.refused_by_the_anchor"),
    ("the anchor has lost what this node wrote", "anchor.fills"),
    ("fetching from peers what its anchor says", "anchor.recoveries"),
    ("taking back its votes", "anchor.recoveries_of_votes"),
    ("the engine stopped", "engine.failures"),
];

#[derive(Default)]
pub(crate) struct Log {
    pub counts: Counts,
    /// Each with the host whose task it ended, if it was a host's.
    pub panics: Vec<(Option<usize>, String)>,
    trace: bool,
    host: Option<usize>,
    now_ms: u64,
}

thread_local! {
    static LOG: RefCell<Option<Log>> = const { RefCell::new(None) };
}

/// Keeps a log while `work` runs on this thread.
pub(crate) fn keep<T>(trace: bool, work: impl FnOnce() -> T) -> (T, Log) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if with(|log| log.panics.push((log.host, panic.to_string()))).is_none_or(|()| is_tracing()) {
                usual(panic);
            }
        }));
    });
    LOG.set(Some(Log { trace, ..Log::default() }));
    let result = tracing::subscriber::with_default(Listener, work);
    (result, LOG.take().unwrap_or_default())
}

pub(crate) fn count(name: &'static str, times: u64) {
    with(|log| *log.counts.entry(name).or_default() += times);
}

/// Says whose task runs now, and when now is.
pub(crate) fn enter(host: Option<usize>, now_ms: impl FnOnce() -> u64) {
    with(|log| {
        log.host = host;
        log.now_ms = if log.trace { now_ms() } else { 0 };
    });
}

pub(crate) fn trace(line: fmt::Arguments<'_>) {
    if let Some((true, now_ms, host)) = with(|log| (log.trace, log.now_ms, log.host)) {
        eprintln!("{now_ms:>7} {:<7} {line}", host.map_or("world".into(), |host| format!("host {host}")));
    }
}

fn is_tracing() -> bool {
    with(|log| log.trace) == Some(true)
}

fn with<T>(change: impl FnOnce(&mut Log) -> T) -> Option<T> {
    LOG.with_borrow_mut(|log| log.as_mut().map(change))
}

struct Listener;

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && metadata.target().starts_with("gridsum") && *metadata.level() <= Level::INFO
    }

    fn event(&self, event: &Event<'_>) {
        let (mut message, mut fields) = (String::new(), String::new());
        let tracing = is_tracing();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            let _ = match field.name() {
                "message" => write!(message, "{value:?}"),
                name if tracing => write!(fields, " {name}={value:?}"),
                _ => Ok(()),
            };
        });
        if let Some((_, name)) = MARKS.iter().find(|(start, _)| message.starts_with(start)) {
            count(name, 1);
        }
        trace(format_args!("{message}{fields}"));
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
