//! When a round is retired, once its totals are published.
//!
//! A round answers meters from memory, many times faster than its list can be read from the disk. After an outage all
//! meters wait for their receipts, and they are told to come back over half a minute. So the round stays for as long as
//! many of them still ask. Meters on thin links fetch their receipts over minutes, and without the round each would have to
//! ask a quorum in place of one relay. So if there are any, it stays while anyone asks, for as long as so many could need.
//! A round holds its epoch's secrets, so none of this keeps it once that epoch is over.

use crate::recovery::clock::MonotonicMs;

/// The shortest stay. It lets slower peers finish counting, and keep the reports.
const STAY_MS_MIN: u64 = 10_000;
/// How long the round stays after a burst of questions. Meters that got no answer ask again within this time.
const STAY_AFTER_BURST_MS: u64 = 35_000;
/// The longest stay, so that hacked meters cannot keep a round in memory.
const STAY_MS_MAX: u64 = 90_000;
/// The same if many meters have taken notes.
const NOTED_STAY_MS_MAX: u64 = 600_000;
/// What each adds that has asked this relay for one. A full link needs minutes however few meters share it, and a relay sees
/// only a seventh of them.
const STAY_PER_NOTE_MS: u64 = 25_000;
/// This many more questions after the cutoff count as a burst. The list on disk could answer fewer just as well.
const BURST_QUESTIONS: u64 = 20_000;

/// Decides when one published round is retired.
pub(crate) struct RetirementTimer {
    published_ms: MonotonicMs,
    until_ms: MonotonicMs,
    /// How many questions had come when the last burst was noted.
    questions: u64,
    /// How long meters that have taken notes may all keep still. They ask nothing from the next close to its cutoff.
    noted_lull_ms: u64,
}

impl RetirementTimer {
    pub fn new(now: MonotonicMs, cutoff_ms: u64) -> Self {
        // Their pauses between polls grow with the link, as the cutoff does.
        let noted_lull_ms =
            cutoff_ms.saturating_mul(2).saturating_add(STAY_AFTER_BURST_MS).min(NOTED_STAY_MS_MAX);
        Self { published_ms: now, until_ms: now, questions: 0, noted_lull_ms }
    }

    /// Whether the round has stayed as long as slower peers need.
    pub fn has_served_peers(&self, now: MonotonicMs) -> bool {
        now >= self.published_ms + STAY_MS_MIN
    }

    /// Whether it has stayed long enough for the meters too. `questions` is how many it has had since the cutoff, and `noted` how many
    /// meters have asked it for notes.
    pub fn is_over(&mut self, now: MonotonicMs, questions: u64, noted: u64) -> bool {
        let needed_ms = STAY_MS_MAX.max(self.noted_lull_ms + noted * STAY_PER_NOTE_MS);
        let (burst, lull_ms, least_ms, most_ms) = match noted > 0 {
            true => (1, self.noted_lull_ms, self.noted_lull_ms, needed_ms.min(NOTED_STAY_MS_MAX)),
            false => (BURST_QUESTIONS, STAY_AFTER_BURST_MS, STAY_MS_MIN, STAY_MS_MAX),
        };
        if questions >= self.questions + burst {
            (self.until_ms, self.questions) = (now + lull_ms, questions);
        }
        now >= self.until_ms.clamp(self.published_ms + least_ms, self.published_ms + most_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One relay's share of 130 meters.
    const MESH: u64 = 18;

    #[test]
    fn a_round_stays_while_a_crowd_asks_but_not_for_ever() {
        let stays_s = |before: u64, per_s: u64, for_s: u64| {
            let mut retirement = RetirementTimer::new(0, 60_000);
            (0..).find(|&second| retirement.is_over(second * 1000, before + per_s * for_s.min(second), 0))
        };
        assert_eq!([stays_s(0, 1_000, 999), stays_s(BURST_QUESTIONS, 0, 0)], [Some(10), Some(35)]);
        assert_eq!([stays_s(0, 50_000, 30), stays_s(0, 50_000, 999)], [Some(65), Some(90)]);
    }

    #[test]
    fn it_stays_while_meters_on_a_thin_link_leave_the_next_window_to_readings() {
        let mut retirement = RetirementTimer::new(0, 55_000);
        let questions = |second: u64| second.min(105) + second.saturating_sub(175);
        assert_eq!((0..300).find(|&second| retirement.is_over(second * 1000, questions(second), MESH)), None);
    }

    #[test]
    fn it_stays_for_a_few_stragglers_of_a_mesh_but_for_ten_minutes_at_most() {
        let stays_s = |for_s: u64| {
            let mut retirement = RetirementTimer::new(0, 60_000);
            (0..).find(|&second| retirement.is_over(second * 1000, for_s.min(second) / 20, MESH))
        };
        assert_eq!([0, 200, 999].map(stays_s), [155, 355, 600].map(Some));
    }

    /// A full link needs some 400 s for its receipts.
    #[test]
    fn it_stays_as_long_as_the_smallest_mesh_needs() {
        let mut retirement = RetirementTimer::new(0, 110_000);
        assert_eq!((0..).find(|&second| retirement.is_over(second * 1000, second, 50 / 7)), Some(430));
    }
}
