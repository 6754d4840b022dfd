//! The tuned numbers. None affects what is counted safely, only how soon and at what cost.

/// The reports in one job: enough that batch checks have paid off, few enough to share out between cores.
pub(crate) const JOB_REPORTS: usize = 512;
/// Work for peers goes first in one job of this many. Liars can supply it without end.
pub(crate) const JOBS_PER_SERVICE: u8 = 5;
/// In a backlog, peers may take one part in this many longer over their proofs before this operator steps in.
pub(crate) const SLACK_PARTS: u64 = 8;
/// The most such slack. A long wait says more about a pause or a partition than about anyone's pace.
pub(crate) const SLACK_MS_MAX: u64 = 1_000;
/// How many more askers than one may wait on a meter: a retry, a reboot and a second gateway.
pub(crate) const EXTRA_WAITERS_MAX: usize = 3;
/// How many meters' conflicts become evidence. Each takes two reads, and a few make the point.
pub(crate) const CONFLICTS_EXPOSED_MAX: usize = 64;
/// How long before the cutoff drafting the list starts. Any earlier, and most of it would be done over.
pub(crate) const DRAFT_LEAD_MS: u64 = 2_000;
/// How many meters are drafted at a time: some milliseconds of the round's thread.
pub(crate) const DRAFT_STEP_METERS: usize = 100_000;

/// How long a round waits for things, in milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How often batches and answers go out. Shorter means quicker acks, and more signatures and syncs.
    pub tick_ms: u64,
    /// How often peers hear where this worker stands, which is how losses and forks are noticed.
    pub status_ms: u64,
    /// How long a request may go unanswered before it is sent again, perhaps to another peer.
    pub retry_ms: u64,
    /// How long a few reports wait for company, since checking many at once is much cheaper.
    pub linger_ms: u64,
    /// How long each operator in line waits for those before it to check a proof, before it does so itself.
    pub patience_ms: u64,
    /// How long a report that a peer mentions may take to arrive from its meter, before it is fetched.
    pub fetch_delay_ms: u64,
    /// How long to wait, once five lanes are settled, for the lanes of other peers that show signs of life.
    pub grace_ms: u64,
}

impl Tuning {
    /// How many batches of a lane are followed, this long after its interval opened: a quarter more than one for
    /// each tick, and some for the close.
    pub fn batches_max(&self, age_ms: u64) -> u32 {
        (1024 + age_ms / self.tick_ms.max(1) * 5 / 4).try_into().unwrap_or(u32::MAX)
    }
}

const DEFAULT: Tuning = Tuning {
    tick_ms: 20,
    status_ms: 100,
    retry_ms: 500,
    linger_ms: 20,
    patience_ms: 250,
    fetch_delay_ms: 1_000,
    grace_ms: 150,
};

impl Default for Tuning {
    fn default() -> Self {
        DEFAULT
    }
}

const _: () = {
    let Tuning { tick_ms, status_ms, retry_ms, linger_ms, patience_ms, grace_ms, .. } = DEFAULT;
    assert!(tick_ms <= status_ms && status_ms < retry_ms, "a status can cancel a retry before it is sent");
    assert!(
        linger_ms + tick_ms < patience_ms,
        "those ahead in line get to send a pass before others step in"
    );
    assert!(linger_ms + tick_ms < grace_ms, "a peer gets to verify its last reports and end its lane");
    assert!(JOBS_PER_SERVICE > 1, "peers cannot take every job");
};
