//! How much of the time to the deadline the last intervals needed. It is shown to people, and decides nothing.

use gridsum_protocol::committee_chain::PUBLISHING_MS;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::status::Load;
use std::collections::VecDeque;
use std::time::Duration;

/// The median of so many is not moved by the two intervals that a pause, or the end of a stall, may overlap.
const SAMPLES: usize = 5;

/// What a round cost, from its opening until the worker had checked all that came on time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Effort {
    pub reports: u64,
    /// How long its checks kept all cores. That includes the time for which other programs took them away.
    pub verifying: Duration,
    /// The whole process's time on each core. That includes its sockets, its receipts and its rounds' own threads.
    pub process: Duration,
    /// How long after the cutoff it was done, whatever held it up.
    pub lag_ms: u64,
}

/// Each interval's share of its time, and its reports.
#[derive(Default)]
pub(crate) struct Loads(VecDeque<(f64, u64)>);

impl Loads {
    pub fn note(&mut self, effort: Effort, schedule: &Schedule) {
        let of = |spent: Duration, available_ms: u64| 1e3 * spent.as_secs_f64() / available_ms as f64;
        let available_ms = schedule.interval_ms.min(schedule.cutoff_ms.saturating_add(PUBLISHING_MS));
        // Under a long cutoff, the process has also worked for the intervals that overlap this one.
        let share =
            of(effort.process, available_ms.max(schedule.cutoff_ms.saturating_add(Schedule::EARLY_MS)))
                .max(of(effort.verifying, available_ms))
                .max(effort.lag_ms as f64 / PUBLISHING_MS as f64);
        self.0.push_front((share, effort.reports));
        self.0.truncate(SAMPLES);
    }

    /// It is rounded, since an exact count would tell of single meters.
    pub fn median(&self) -> Option<Load> {
        let mut sorted = Vec::from_iter(self.0.iter().copied());
        sorted.sort_by(|one, other| one.0.total_cmp(&other.0));
        let (share, reports) = *sorted.get(sorted.len().saturating_sub(1) / 2)?;
        let meters = (reports as f64 / share.max(0.001)) as u64;
        let unit = 10_u64.pow(meters.checked_ilog10().unwrap_or(0).saturating_sub(1));
        Some(Load { percent: (100.0 * share).round() as u16, meters_max: meters / unit * unit })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(interval_s: u64, efforts: &[(u64, u64, u64)]) -> Option<(u16, u64)> {
        let mut loads = Loads::default();
        for &(verifying_s, process_s, lag_s) in efforts {
            let [verifying, process] = [verifying_s, process_s].map(Duration::from_secs);
            let effort = Effort { reports: 1_234_567, verifying, process, lag_ms: 1_000 * lag_s };
            loads.note(effort, &Schedule::new(0, 1_000 * interval_s, 60_000));
        }
        loads.median().map(|it| (it.percent, it.meters_max))
    }

    #[test]
    fn the_load_is_the_worst_of_the_checks_the_process_and_the_lag_against_the_deadline_or_the_next_close() {
        for effort in [(90, 30, 1), (30, 90, 1), (30, 30, 45)] {
            assert_eq!(load(900, &[effort]), Some((75, 1_600_000)));
        }
        assert_eq!(load(60, &[(90, 30, 1)]), Some((150, 820_000)));
    }

    #[test]
    fn two_bad_intervals_raise_no_alarm_and_three_do() {
        let (calm, bad) = ((12, 12, 0), (120, 120, 0));
        assert_eq!(load(900, &[]), None);
        assert_eq!(load(900, &[bad, calm, calm, calm, bad, bad]), Some((10, 12_000_000)));
        assert_eq!(load(900, &[calm, calm, calm, bad, bad, bad]), Some((100, 1_200_000)));
    }
}
