//! Tells from an anchor's answer whether it has run without a break.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_anchor::{About, Client, Read, Start, Topic};
use gridsum_protocol::UnixMs;

/// The anchor's start is worked out from its uptime, and so seems to move by a round trip and by the clocks' differences.
/// One that was resumed from a snapshot seems to have started later by all the time that it has lost.
const START_SLACK_MS: u64 = 2_000;
/// How often a cell is read, while only the answer's delay may make the anchor seem to have had a break.
pub(super) const READS_MAX: usize = 4;

/// One run of an anchor, which has seen all that the worker has said since some time, on any machine.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Whole {
    pub since: UnixMs,
    started_by: Start,
}

/// What an anchor said of itself, at some moment between two readings of the node's clock.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub asked: UnixMs,
    pub about: About,
    pub answered: UnixMs,
}

impl Whole {
    /// No answer comes from it.
    pub const NONE: Self = Self { since: UnixMs::MAX, started_by: [0; 2] };

    /// The run that gave a [prompt](Sighting::is_prompt) answer.
    pub fn new(since: UnixMs, Sighting { asked, about, answered }: Sighting) -> Self {
        let (start, clocks) = (about.start(asked), [answered, about.now_ms]);
        Self { since, started_by: std::array::from_fn(|at| started_by(start[at], clocks[at])) }
    }

    /// Whether an answer came from that run. An anchor that seems to have started later has restarted or been resumed.
    pub fn has_answered(&self, start: Start) -> bool {
        start.iter().zip(self.started_by).all(|(start, limit)| *start <= limit)
    }

    /// Whether an answer came from a run that had started before this one.
    pub fn began_after(&self, seen: Sighting) -> bool {
        seen.start().iter().zip(self.started_by).any(|(start, limit)| start + 2 * START_SLACK_MS < limit)
    }

    /// Whether only the anchor's own clock shows a break.
    pub fn is_disputed(&self, seen: Sighting) -> bool {
        seen.start()[0] <= self.started_by[0] && !self.has_answered(seen.start())
    }

    /// Whether what the node's clock shows depends on the moment at which the answer was made.
    pub fn is_unclear(&self, seen: Sighting) -> bool {
        (seen.about.start(seen.asked)[0]..seen.start()[0]).contains(&self.started_by[0])
    }
}

impl Sighting {
    pub async fn read(client: &Client, topic: Topic, now: impl Fn() -> UnixMs) -> (Read, Self) {
        let (asked, read) = (now(), client.read(topic).await);
        let seen = Self { asked, about: read.about, answered: now() };
        (read, seen)
    }

    /// The latest at which the anchor can have started.
    pub fn start(&self) -> Start {
        self.about.start(self.answered)
    }

    /// The limit on the anchor's start that this answer gives, by the node's clock.
    pub fn limit(&self) -> UnixMs {
        started_by(self.about.start(self.asked)[0], self.answered)
    }

    /// A slow answer cannot show when the anchor started, and a limit that came from it would hide as much lost time.
    pub fn is_prompt(&self) -> bool {
        self.answered.abs_diff(self.asked) <= START_SLACK_MS
    }
}

/// The limit for later answers, by a clock that shows this start and this time. No restart can keep it.
pub(super) fn started_by(start: UnixMs, now: UnixMs) -> UnixMs {
    now.min(start.saturating_add(START_SLACK_MS))
}
