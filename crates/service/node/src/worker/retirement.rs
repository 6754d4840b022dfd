//! When a round is retired, once its totals are published.
//!
//! A round answers meters from memory, many times faster than its list can be read from the disk. After an outage all
//! meters wait for their receipts, and they are told to come back over half a minute. So the round stays for as long as
//! many of them still ask.

use super::clock::MonotonicMs;

/// The shortest stay. It lets slower peers finish counting, and keep the reports.
const STAY_MS_MIN: u64 = 10_000;
/// How long the round stays after a burst of questions. Meters that got no answer ask again within this time.
const STAY_AFTER_BURST_MS: u64 = 35_000;
/// The longest stay, so that hacked meters cannot keep a round in memory, or an old epoch's secrets from being erased.
const STAY_MS_MAX: u64 = 90_000;
/// This many more questions after the cutoff count as a burst. The list on disk could answer fewer just as well.
const BURST_QUESTIONS: u64 = 20_000;

/// Decides when one published round is retired.
pub(super) struct RetirementTimer {
    published_ms: MonotonicMs,
    until_ms: MonotonicMs,
    /// How many questions had come when the last burst was noted.
    questions: u64,
}

impl RetirementTimer {
    pub fn new(now: MonotonicMs) -> Self {
        Self { published_ms: now, until_ms: now + STAY_MS_MIN, questions: 0 }
    }

    /// Whether the round has stayed long enough. `questions` is how many it has had since the cutoff.
    pub fn is_over(&mut self, now: MonotonicMs, questions: u64) -> bool {
        if questions >= self.questions + BURST_QUESTIONS {
            (self.until_ms, self.questions) = (now + STAY_AFTER_BURST_MS, questions);
        }
        now >= self.until_ms.min(self.published_ms + STAY_MS_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_stays_while_a_crowd_asks_but_not_for_ever() {
        let stays_s = |before: u64, per_s: u64, for_s: u64| {
            let mut retirement = RetirementTimer::new(0);
            (0..).find(|&second| retirement.is_over(second * 1000, before + per_s * for_s.min(second)))
        };
        assert_eq!([stays_s(0, 1_000, 999), stays_s(BURST_QUESTIONS, 0, 0)], [Some(10), Some(35)]);
        assert_eq!([stays_s(0, 50_000, 30), stays_s(0, 50_000, 999)], [Some(65), Some(90)]);
    }
}
