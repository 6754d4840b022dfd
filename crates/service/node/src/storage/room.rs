//! How much room the disk has, and how much of it the open intervals still need.
//!
//! In a stall nothing is published, so nothing is pruned, and each new interval takes more. If they took all, the
//! oldest could not finish when the stall ended, and then nothing would ever make room again.

use super::RoundFolder;
use crate::round::round_limit::rounds_max;
use gridsum_protocol::Interval;
use gridsum_protocol::committee::{Terms, default_notice};
use std::path::PathBuf;

/// What an open interval takes for each meter: its report, its pass in every lane, and its place on the list.
const ROUND_BYTES_PER_METER: u64 = 1_200;
/// What it takes besides, whatever the number of meters: the files' headers, the votes and the totals.
const ROUND_BYTES_FIXED: u64 = 256 << 10;
/// What a report takes while its interval has no round.
const WAITING_BYTES_PER_METER: u64 = 740;

/// Measures the disk that the data folder is on.
pub trait DiskGauge: Send + Sync + 'static {
    /// The room that is left, if that is known.
    fn available_bytes(&self) -> Option<u64>;

    /// What an interval's logs take so far.
    fn used_bytes(&self, interval: Interval) -> u64;
}

/// A disk of unknown size, which is taken to have room.
pub struct Unmeasured;

/// The real disk, by the folder that holds the rounds' logs.
pub(crate) struct FolderGauge(pub PathBuf);

/// Whether these intervals, each with its number of meters, can all be finished in the room that is left.
pub(crate) fn suffices(gauge: &dyn DiskGauge, rounds: &[(Interval, usize)]) -> bool {
    let Some(available) = gauge.available_bytes() else { return true };
    let whole = |meters: usize| ROUND_BYTES_FIXED + ROUND_BYTES_PER_METER * meters as u64;
    // What an interval still needs. That is at least a tenth of the estimate, since one that has outgrown it still has
    // its list and its totals to write.
    let rest = |&(interval, meters): &(Interval, usize)| {
        whole(meters).saturating_sub(gauge.used_bytes(interval)).max(whole(meters) / 10)
    };
    rounds.iter().map(|(_, meters)| whole(*meters)).sum::<u64>() <= available
        || rounds.iter().map(rest).sum::<u64>() <= available
}

/// The room that a stall takes if it lasts for the notice. Of a long notice, that counts only the rounds and three hours.
pub(crate) fn stall_bytes(terms: &Terms, meters: usize) -> u64 {
    let rounds = rounds_max(terms, meters);
    let waiting =
        terms.notice_intervals.min(default_notice(terms.schedule.interval_ms)).saturating_sub(rounds);
    (rounds * ROUND_BYTES_PER_METER + waiting * WAITING_BYTES_PER_METER) * meters as u64
}

impl DiskGauge for Unmeasured {
    fn available_bytes(&self) -> Option<u64> {
        None
    }

    fn used_bytes(&self, _: Interval) -> u64 {
        0
    }
}

impl DiskGauge for FolderGauge {
    fn available_bytes(&self) -> Option<u64> {
        rustix::fs::statvfs(&self.0).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// A file that cannot be measured counts as empty, which only keeps more room for it.
    fn used_bytes(&self, interval: Interval) -> u64 {
        let folders = [RoundFolder::Wal, RoundFolder::Reports].map(|kind| self.0.join(kind.name(interval)));
        let files = folders.iter().flat_map(|folder| super::io::data_dir::list(folder).unwrap_or_default());
        files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
    }
}
