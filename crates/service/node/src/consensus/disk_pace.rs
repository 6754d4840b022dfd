//! What a slow disk, or a slow anchor, adds to a view.
//!
//! Pings touch no disk, but a vote waits for the round's log, the participation record and Simplex's journal, first at
//! the leader and then at each voter. So a worker times its own syncs. It gives its views room for them, and holds its
//! echoes back, so that a peer which needs its vote measures its disk with its link.

use super::timeouts::ROUND_TRIPS_PER_VIEW;
use parking_lot::Mutex;
use std::time::Duration;

/// A view waits for about this many syncs, one after another.
const SYNCS_PER_VIEW: u32 = 14;
/// The shortest timeout already allows for syncs that are quicker than this.
const SYNC_MS_MIN: u64 = 50;
/// A disk that is slower still gets no longer views, since three of them must fit before the deadline.
const SYNC_MS_MAX: u64 = 1_200;

/// How long this worker's last two syncs took, and its last two writes to its anchor.
#[derive(Default)]
pub(crate) struct DiskPace {
    syncs: LastTwo,
    anchor: LastTwo,
}

#[derive(Default)]
struct LastTwo(Mutex<[u64; 2]>);

impl LastTwo {
    fn note(&self, took_ms: u64) {
        let mut last = self.0.lock();
        *last = [last[1], took_ms];
    }

    fn quicker_ms(&self) -> u64 {
        let [older, newer] = *self.0.lock();
        older.min(newer)
    }
}

impl DiskPace {
    pub fn note(&self, took_ms: u64) {
        self.syncs.note(took_ms);
    }

    /// A view waits for about as many of these as for syncs, since each may find another under way.
    pub fn note_anchor(&self, took_ms: u64) {
        self.anchor.note(took_ms);
    }

    /// The timeout that this disk calls for. It goes by the quicker sync, so that one stall lengthens no view.
    pub(super) fn view_timeout(&self) -> Duration {
        let took_ms = self.syncs.quicker_ms() + self.anchor.quicker_ms();
        let sync_ms = Some(took_ms).filter(|ms| *ms >= SYNC_MS_MIN).unwrap_or(0);
        Duration::from_millis(sync_ms.min(SYNC_MS_MAX)) * SYNCS_PER_VIEW
    }

    /// How long an echo is held back: so long that a peer which goes by it comes to the same timeout.
    pub(super) fn echo_delay(&self) -> Duration {
        self.view_timeout() / ROUND_TRIPS_PER_VIEW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_that_stays_slow_lengthens_views_and_only_so_far() {
        let disk = DiskPace::default();
        let timeouts_ms = [49, 49, 5_000, 400, 5_000, 5_000, 1].map(|took_ms| {
            disk.note(took_ms);
            disk.view_timeout().as_millis()
        });
        assert_eq!(timeouts_ms, [0, 0, 0, 5_600, 5_600, 16_800, 0]);
    }
}
