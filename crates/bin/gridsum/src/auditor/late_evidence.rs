//! When to ask again for an interval's evidence.
//!
//! No moment is the last at which evidence can appear: a liar may sign its second root late, and the only node that has
//! a proof may be down. So an interval is asked about for a day after its audit, each time after as long again.

use gridsum_audit::Offence;
use gridsum_audit::online::EVIDENCE_LAG;
use gridsum_audit::record::Entry;
use gridsum_protocol::Interval;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const WATCH: Duration = Duration::from_secs(24 * 3600);
/// So many intervals are asked about at once.
const BATCH: usize = 8;

/// The recent entries of the record.
#[derive(Default)]
pub struct Watched(BTreeMap<Interval, Watch>);

struct Watch {
    entry: Entry,
    since: Instant,
    due: Instant,
}

impl Watched {
    /// Begins afresh with those that were being watched when the auditor stopped.
    pub fn resume(recent: &[Entry]) -> Self {
        let (mut watched, stopped_ms) = (Self::default(), recent.last().map_or(0, |last| last.audited_ms));
        let was_watched =
            |it: &&Entry| Duration::from_millis(stopped_ms.saturating_sub(it.audited_ms)) < WATCH;
        recent.iter().filter(was_watched).for_each(|entry| watched.begin(entry.clone()));
        watched
    }

    pub fn begin(&mut self, entry: Entry) {
        let since = Instant::now();
        self.0.insert(entry.interval, Watch { entry, since, due: since + EVIDENCE_LAG });
    }

    /// How long it is until one is due, if that is shorter than `longest`.
    pub fn rest(&self, longest: Duration) -> Duration {
        self.0
            .values()
            .map(|it| it.due.saturating_duration_since(Instant::now()))
            .fold(longest, Duration::min)
    }

    /// Some that are due, the longest due first. Their next turn is set, whatever becomes of this one.
    pub fn take_due(&mut self) -> Vec<Interval> {
        let now = Instant::now();
        self.0.retain(|_, it| it.due < it.since + 2 * WATCH);
        let mut due = Vec::from_iter(self.0.values_mut().filter(|it| it.due <= now));
        due.sort_by_key(|it| it.due);
        let put_off = |it: &mut Watch| {
            it.due = now + (now - it.since);
            it.entry.interval
        };
        due.into_iter().take(BATCH).map(put_off).collect()
    }

    pub fn lacks(&self, offence: &Offence) -> bool {
        self.0.get(&offence.interval).is_some_and(|it| it.entry.lacks(offence))
    }

    pub fn entry(&mut self, interval: Interval) -> Option<&mut Entry> {
        self.0.get_mut(&interval).map(|it| &mut it.entry)
    }
}
