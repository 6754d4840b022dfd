//! Bounds the age of live telegrams.
//!
//! A telegram's arrival says nothing of when it was measured. An attacker who holds up the input could deliver an
//! interval's second telegram a quarter of an hour late. It would be taken for the interval's end, and the reading
//! would cover ten seconds.
//!
//! But delaying telegrams cannot make more of them. Nothing waits in an input that has just been opened, and from then
//! on the meter sends at most one telegram in each period. Counting them therefore gives the earliest moment at which
//! each can have been measured. When that moment falls too far behind, the input is opened anew, which discards
//! whatever waits in it.

/// A telegram up to this old always counts as fresh, even with a tight tolerance, since the slowest meters send one
/// every 10 s.
const AGE_MS_MIN: u64 = 15_000;

/// What is known of the telegrams that may be waiting in one open input.
pub(crate) struct TelegramBacklog {
    /// The uptime before which the next telegram cannot have been measured.
    earliest_ms: u64,
    tolerance_ms: u64,
}

/// How old a telegram can be at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    /// Within the tolerance.
    Fresh,
    /// Within twice the tolerance. It is used, and then the input is opened anew.
    Ageing,
    /// Older. It is not used, and the input is opened anew.
    Stale,
}

impl TelegramBacklog {
    /// `opened_ms` is an uptime from just before the input was opened.
    pub fn new(opened_ms: u64, tolerance_ms: u64) -> Self {
        Self { earliest_ms: opened_ms, tolerance_ms: tolerance_ms.max(AGE_MS_MIN) }
    }

    /// Takes the arrival of a telegram, after which its meter stays silent for at least `period_ms`.
    pub fn arrive(&mut self, uptime_ms: u64, period_ms: u64) -> Age {
        let age_ms = uptime_ms.saturating_sub(self.earliest_ms);
        self.earliest_ms = self.earliest_ms.min(uptime_ms) + period_ms;
        match age_ms / self.tolerance_ms {
            0 => Age::Fresh,
            1 => Age::Ageing,
            _ => Age::Stale,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ages of telegrams that arrive so many seconds apart, up to the first that is not fresh.
    fn ages(period_s: u64, gaps_s: impl IntoIterator<Item = u64>) -> (usize, Option<Age>) {
        let (mut backlog, mut uptime_ms, mut fresh) = (TelegramBacklog::new(0, 30_000), 0, 0);
        for gap_s in gaps_s {
            uptime_ms += gap_s * 1000;
            match backlog.arrive(uptime_ms, period_s * 1000) {
                Age::Fresh => fresh += 1,
                age => return (fresh, Some(age)),
            }
        }
        (fresh, None)
    }

    #[test]
    fn a_meter_that_keeps_its_period_is_never_interrupted() {
        assert_eq!(ages(10, [10; 1000]), (1000, None));
        assert_eq!(ages(1, [2, 0, 1].repeat(300)), (900, None));
    }

    #[test]
    fn a_dongle_that_passes_on_few_telegrams_loses_none() {
        assert_eq!(ages(1, [30]), (0, Some(Age::Ageing)));
        assert_eq!(ages(1, [29, 29]), (1, Some(Age::Ageing)));
    }

    #[test]
    fn telegrams_that_are_held_up_are_noticed_however_they_are_let_through() {
        assert_eq!(ages(10, [10, 890]), (1, Some(Age::Stale)));
        assert_eq!(ages(10, [11; 100]), (19, Some(Age::Ageing)));
        // A burst earns no credit for a later delay.
        assert_eq!(ages(10, [0; 100].into_iter().chain([890])), (100, Some(Age::Stale)));
    }
}
