//! The tuned numbers. None affects what is counted safely, only how soon and at what cost.

/// The reports in one job: enough that batch checks have paid off, few enough to share out between cores.
pub(crate) const JOB_REPORTS: usize = 512;
/// Work for peers goes first in one job of this many. Liars can supply it without end.
pub(crate) const JOBS_PER_SERVICE: u8 = 5;
/// In a backlog, peers may take one part in this many longer over their proofs before this operator steps in.
pub(crate) const SLACK_PARTS: u64 = 8;
/// The most such slack. A long wait says more about a pause or a partition than about anyone's pace.
pub(crate) const SLACK_MS_MAX: u64 = 1_000;
/// How long before the cutoff a round goes from its relaxed ticks to the short ones. What is then on its way to a
/// certificate has about time to get there.
pub(crate) const SHORT_TICKS_LEAD_MS: u64 = 1_000;
/// How much longer than its patience an operator waits to step in, while its peers have not had its own passes.
pub(crate) const ECHO_MS_MAX: u64 = 4_000;
/// How long before the cutoff a relay stops waiting for its peers, and verifies the reports that none has passed.
pub(crate) const DEFERRED_LEAD_MS: u64 = 3_000;
/// How many more askers than one may wait on a meter: a retry, a reboot and a second gateway.
pub(crate) const EXTRA_WAITERS_MAX: usize = 3;
/// How many meters' conflicts become evidence. Each takes two reads, and a few make the point.
pub(crate) const CONFLICTS_EXPOSED_MAX: usize = 64;
/// How long a report that this operator has passed, and lacks, has to turn up before it is declared lost. That is ten
/// retries of a request, and short beside the minute from the cutoff to the deadline.
pub(crate) const LOSS_REVIEW_MS: u64 = 5_000;
/// A tally is sent again after one retry period for each this many districts. The largest takes two megabytes, and
/// repeating that twice a second for every open round would crowd out all else between a worker and its lead.
pub(crate) const TALLY_RETRY_DISTRICTS: usize = 512;
/// How long before the cutoff drafting the list starts. Any earlier, and most of it would be done over.
pub(crate) const DRAFT_LEAD_MS: u64 = 2_000;
/// How many meters are drafted at a time: some milliseconds of the round's thread.
pub(crate) const DRAFT_STEP_METERS: usize = 100_000;

/// How many batches a lane is followed beyond what peers have reported: seconds of an honest lane's growth.
pub(crate) const LEAD_BATCHES_MAX: u32 = 128;
/// A margin in a lane's batches, for clocks that differ by some seconds.
pub(crate) const SKEW_BATCHES: u32 = 512;
/// A lane may name one part in this many of its lead in reports that are not in hand: 1 MB of a liar's inventions.
pub(crate) const DEBT_SHARE: usize = 4;
/// What one peer may have waiting: a whole lane of two million meters, compact.
pub(crate) const WAITING_BYTES_MAX: usize = 16 << 20;
/// A part of the window grows to this many times its floor, which by default is the longest run.
pub(crate) const WINDOW_GROWTH_MAX: usize = 8;
/// One part in this many of the floor is too little to matter to any link.
const TRICKLE_SHARE: usize = 8;
/// A link is congested if reports that peers have already passed arrive faster than the peak arrival rate divided by
/// this number. `sync/reports/congestion.rs` explains.
pub(crate) const CONGESTION_DIVISOR: usize = 3;
/// A peer is taken to be alive for the time of this many statuses after its last.
pub(crate) const ALIVE_STATUSES: u64 = 10;
/// This many requests for a branch go to its sealers first, however slow the links. That is enough for a usual fork.
pub(crate) const SEALER_REQUESTS: u32 = 6;
/// After this many requests, a branch that only an abandoned proposal reaches is left alone.
pub(crate) const SPECULATIVE_REQUESTS_MAX: u32 = 12;
/// The longest that one peer is waited for. Slower replies say more about a pause than about a link.
pub(crate) const PATIENCE_MS_MAX: u64 = 4_000;
/// How long a busy node makes a peer wait for each chunk read and each report sent: ten times what they cost.
pub(crate) const SERVE_CHUNK_US: usize = 300;
pub(crate) const SERVE_REPORT_US: usize = 80;

/// How long a round waits for things, and the two sizes that a simulation must scale down.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How often arrivals are stored, and batches and answers go out, from shortly before the cutoff on. Shorter means
    /// earlier totals.
    pub tick_ms: u64,
    /// The same until then. Shorter means quicker receipts, and more signatures, syncs and small jobs.
    pub relaxed_tick_ms: u64,
    /// How often peers hear where this worker stands, which is how losses and forks are noticed.
    pub status_ms: u64,
    /// How long until what may have been lost is sent again. The window holds this much of a full link.
    pub retry_ms: u64,
    /// How far apart jobs that are not full start, until the cutoff. A receipt waits for up to three, or seven beside faults.
    pub job_spacing_ms: u64,
    /// How long each operator in line waits for those before it to check a proof, before it does so itself.
    pub patience_ms: u64,
    /// How long a report that a peer mentions may take to arrive from its meter, before it is fetched.
    pub fetch_delay_ms: u64,
    /// How long to wait, once five lanes are settled, for the lanes of other peers that show signs of life.
    pub grace_ms: u64,
    /// How many entries a lane is followed beyond what peers have reported: most of a second of the fastest burst.
    pub lead_entries: u32,
    /// What may be asked of a peer that has delivered nothing lately. A liar can sit on this much.
    pub window_floor_bytes: usize,
}

impl Tuning {
    pub(crate) fn trickle_bytes(&self) -> usize {
        self.window_floor_bytes / TRICKLE_SHARE
    }

    /// How many batches of a lane are followed, this long after its interval opened: a quarter more than one for
    /// each tick, and some for the close.
    pub fn batches_max(&self, age_ms: u64) -> u32 {
        (1024 + age_ms / self.tick_ms.max(1) * 5 / 4).try_into().unwrap_or(u32::MAX)
    }
}

const DEFAULT: Tuning = Tuning {
    tick_ms: 20,
    relaxed_tick_ms: 100,
    status_ms: 100,
    retry_ms: 500,
    job_spacing_ms: 200,
    patience_ms: 250,
    fetch_delay_ms: 1_000,
    grace_ms: 150,
    lead_entries: 1 << 17,
    window_floor_bytes: 128 << 10,
};

impl Default for Tuning {
    fn default() -> Self {
        DEFAULT
    }
}

const _: () = {
    let Tuning { tick_ms, status_ms, retry_ms, job_spacing_ms, patience_ms, grace_ms, .. } = DEFAULT;
    assert!(tick_ms <= status_ms && status_ms < retry_ms, "a status can cancel a retry before it is sent");
    assert!(
        job_spacing_ms + tick_ms < patience_ms,
        "those ahead in line get to send a pass before others step in"
    );
    assert!(DEFAULT.relaxed_tick_ms <= status_ms, "a relaxed round still sends its statuses");
    assert!(2 * tick_ms < grace_ms, "a peer gets to verify its last reports and end its lane");
    assert!(JOBS_PER_SERVICE > 1, "peers cannot take every job");
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_may_have_a_quarter_more_batches_than_ticks_and_some_for_the_close() {
        assert_eq!([0, 8_000].map(|age_ms| DEFAULT.batches_max(age_ms)), [1_024, 1_524]);
    }

    #[test]
    fn a_trickle_is_a_small_part_of_the_window() {
        assert_eq!(DEFAULT.trickle_bytes(), 16 << 10);
    }
}
