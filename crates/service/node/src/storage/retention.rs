//! How long a node keeps each kind of data, and whether its disk can hold that.

use gridsum_protocol::schedule::{QUARTER_HOUR_MS, intervals_in};
use serde::{Deserialize, Serialize};

/// Two hours, in which an auditor can fetch an interval.
const REPORTS_QUARTER_HOURS: u8 = 8;
/// Two days, in which a meter can still ask what became of its reading.
const LISTS_QUARTER_HOURS: u8 = 192;
const STUB_BYTES_PER_METER: u64 = 160;
const LIST_BYTES_PER_METER: u64 = 52;

/// `[retention]`, in intervals. What is left out has a default in time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RetentionSettings {
    /// See [`Retention::reports`].
    pub reports: Option<u64>,
    /// See [`Retention::lists`].
    pub lists: Option<u64>,
}

impl RetentionSettings {
    /// Fills in the defaults for intervals of this length.
    pub fn resolve(self, interval_ms: u64) -> Retention {
        Retention {
            reports: self.reports.unwrap_or(intervals_in(REPORTS_QUARTER_HOURS, interval_ms)),
            lists: self.lists.unwrap_or(intervals_in(LISTS_QUARTER_HOURS, interval_ms)),
        }
    }
}

/// How many of the newest published intervals keep each kind of data. Totals are kept for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// The stubs of reports, which an audit needs.
    pub reports: u64,
    /// Inclusion lists, which answer meters that ask late.
    pub lists: u64,
}

impl Default for Retention {
    fn default() -> Self {
        RetentionSettings::default().resolve(QUARTER_HOUR_MS)
    }
}

impl Retention {
    /// What to tell the operator, if the free room will not hold the retention and a stall. The data of the `held` newest
    /// intervals is on the disk already.
    pub(crate) fn shortage(
        self,
        stall_bytes: u64,
        meters: usize,
        held: u64,
        free_bytes: u64,
    ) -> Option<String> {
        let gb = |intervals: u64, bytes: u64| intervals as f64 * bytes as f64 * meters as f64 / 1e9;
        let (Self { reports, lists }, free_gb) = (self, free_bytes as f64 / 1e9);
        let stubs_gb = gb(reports.saturating_sub(held), STUB_BYTES_PER_METER);
        let lists_gb = gb(lists.saturating_sub(held), LIST_BYTES_PER_METER);
        let stall_gb = stall_bytes as f64 / 1e9;
        let needed_gb = stubs_gb + lists_gb + stall_gb;
        (needed_gb > free_gb).then(|| {
            format!(
                "the disk is too small: {free_gb:.1} GB are free, and {meters} meters need {needed_gb:.1} GB beside what is \
                 stored. That is {stubs_gb:.1} for retention.reports = {reports}, {lists_gb:.1} for retention.lists = \
                 {lists}, and {stall_gb:.1} for a stall. Enlarge the disk, or lower those settings"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    #[test]
    fn defaults_last_as_long_at_any_real_interval_and_settings_count_intervals() {
        for (interval_s, reports, lists) in
            [(60, 120, 2880), (300, 24, 576), (900, 8, 192), (3600, 8, 192), (5, 8, 192)]
        {
            assert_eq!(RetentionSettings::default().resolve(interval_s * 1000), Retention { reports, lists });
            let set = RetentionSettings { reports: Some(8), lists: None };
            assert_eq!(set.resolve(interval_s * 1000), Retention { reports: 8, lists });
        }
    }

    #[test]
    fn a_disk_must_hold_a_stall_and_what_is_still_to_be_retained() {
        let minutes = RetentionSettings::default().resolve(60_000);
        let shortage = |held, free_gb| minutes.shortage(100 * GB, 2_400_000, held, free_gb * GB);
        assert!(shortage(0, 505).is_some_and(|it| it.contains("359.4 for retention.lists = 2880")));
        assert_eq!((shortage(0, 506), shortage(2880, 101)), (None, None));
        assert!(shortage(2880, 99).is_some());
    }
}
