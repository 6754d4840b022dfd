//! Measures how fast a round verifies reports, so that a meter can be told when its verdict will be ready.
//!
//! An estimate from the number of cores is not enough. A node that shares its machine would tell meters to poll far too
//! soon, and answering those polls would slow it further.

use crate::recovery::clock::MonotonicMs;

/// A little under the number of readings that one core with AVX2 takes in a second. A lying relay can keep its meters waiting
/// for one and a half times the backlog that is stated, so this must follow the node's speed.
const VERDICTS_PER_CORE_S: u64 = 25_000;
const SAMPLE_MS: u64 = 500;
/// The rate is measured only while the backlog is at least this long. With a shorter one the cores may have been idle,
/// so the rate would be too low.
const BUSY_REPORTS: u64 = 2_000;
/// Whatever is measured, the estimate is at most this many times slower than the nominal rate of the cores.
const SLOWDOWN_MAX: u64 = 64;
/// The rate of arrivals is measured over this time, and expected to last for as long as a meter waits if it is told of no backlog.
const INFLOW_SAMPLE_MS: u64 = 100;
const INFLOW_LASTS_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Throughput {
    /// When the current sample began, and how many reports had been verified by then.
    since: Option<(MonotonicMs, u64)>,
    /// The reports verified a second in the last sample, if the node is still busy.
    measured: Option<u64>,
    /// When the current sample of arrivals began, how many there had been by then, and how many came a second in the last.
    inflow: (MonotonicMs, u64, u64),
}

impl Throughput {
    /// Takes the number of reports that have come so far, and how many of them wait to be verified.
    pub fn note(&mut self, now: MonotonicMs, arrived: u64, backlog: u64) {
        let verified = arrived.saturating_sub(backlog);
        let (then, before, _) = self.inflow;
        if now >= then + INFLOW_SAMPLE_MS {
            self.inflow = (now, arrived, arrived.saturating_sub(before) * 1000 / (now - then));
        }
        match self.since {
            _ if backlog < BUSY_REPORTS => (self.since, self.measured) = (None, None),
            Some((then, _)) if (then..then + SAMPLE_MS).contains(&now) => {}
            since => {
                let rate = |(then, before)| {
                    (verified.saturating_sub(before) * 1000).checked_div(now.saturating_sub(then))
                };
                (self.since, self.measured) = (Some((now, verified)), since.and_then(rate));
            }
        }
    }

    /// The time that this many verdicts will take, in a round of so many meters.
    ///
    /// The first reports of a burst find no backlog, and still wait, since the rest take the cores to be admitted. So while
    /// reports come faster than the cores could verify them, it is at least the backlog that they are about to make.
    pub fn time_ms(&self, verdicts: usize, meters: usize, cores: usize) -> u64 {
        let (nominal, (_, arrived, inflow)) = (cores.max(1) as u64 * VERDICTS_PER_CORE_S, self.inflow);
        let to_come = (meters as u64).saturating_sub(arrived);
        let excess = to_come.min(inflow.saturating_sub(nominal) * INFLOW_LASTS_MS / 1000);
        let pace = self.measured.unwrap_or(nominal).clamp(nominal / SLOWDOWN_MAX, nominal);
        (verdicts as u64 * 1000 / pace).max(excess * 1000 / nominal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_verifies_slowly_says_so_until_its_backlog_is_gone() {
        let mut pace = Throughput::default();
        let mut after = |now, arrived, backlog| {
            pace.note(now, arrived, backlog);
            pace.time_ms(100_000, 200_000, 4)
        };
        assert_eq!(after(0, 100_000, 100_000), 1000, "nothing is measured yet");
        assert_eq!(after(499, 100_000, 99_000), 1000);
        assert_eq!(after(500, 200_000, 195_000), 10_000, "5,000 in half a second");
        assert_eq!(after(1000, 200_000, 195_000), 64_020, "a stall is not for ever");
        assert_eq!(after(1500, 200_000, 5000), 1000, "a lucky half second promises no more");
        assert_eq!(after(9000, 200_000, 0), 1000);
    }

    #[test]
    fn the_first_reports_of_a_burst_are_told_of_the_backlog_that_the_rest_will_make() {
        let after_a_tick = |arrived, meters| {
            let mut pace = Throughput::default();
            pace.note(1000, 0, 0);
            pace.note(1100, arrived, arrived);
            pace.time_ms(arrived as usize, meters, 4)
        };
        assert_eq!(after_a_tick(7_000, 2_000_000), 70, "the cores keep up with that");
        assert_eq!(after_a_tick(35_000, 2_000_000), 12_500);
        assert_eq!(after_a_tick(35_000, 135_000), 1_000, "few are left to come");
    }
}
