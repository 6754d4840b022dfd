//! The tuned numbers. None affects what is counted safely, only how soon and at what cost.

/// The reports in one job: enough that batch checks have paid off, few enough to share out between cores.
pub(crate) const JOB_REPORTS: usize = 512;
/// In a backlog a job of verification takes one part in this many of what is due, since longer sums are cheaper by the term.
pub(crate) const BACKLOG_JOBS: usize = 16;
/// But it takes no more reports than this. Each needs some kilobytes while it is checked.
pub(crate) const JOB_REPORTS_MAX: usize = 2_048;
/// Each peer's jobs may go first for one part in this many of the cores' work, and so may the rounds' short jobs.
pub(crate) const SHARE_PARTS: usize = 10;
/// In a backlog, peers may take one part in this many longer over their checks before this operator steps in.
pub(crate) const SLACK_PARTS: u64 = 8;
/// The most such slack. A long wait says more about a pause or a partition than about anyone's pace.
pub(crate) const SLACK_MS_MAX: u64 = 1_000;
/// How long before the cutoff a round goes from its relaxed ticks to the short ones. What is then on its way to a
/// certificate has about time to get there.
pub(crate) const SHORT_TICKS_LEAD_MS: u64 = 1_000;
/// How long after the cutoff a worker that has booted still only follows its peers, although its anchor vouches for it.
/// Most intervals are decided by then, without resting on the anchor's word.
pub(crate) const VOUCHED_RESTRAINT_MS: u64 = 5_000;
/// How long a cold quorum must have confirmed a worker's disk before it goes on. A peer that can show the disk to be old has
/// had several statuses' time to do so.
pub(crate) const COUNT_WAIT_MS: u64 = 5_000;

/// How long peers have to report another lane's batches, before the anchor is given them. Statuses take a fifth of that.
pub(crate) const TAIL_WAIT_MS: u64 = 1_000;
/// How much longer than its patience an operator waits to step in, while its peers have not had its own passes.
pub(crate) const UNFOLLOWED_WAIT_MS: u64 = 4_000;
/// How long before the cutoff a relay stops waiting for its peers, and verifies the reports that none has passed.
pub(crate) const DEFERRED_LEAD_MS: u64 = 3_000;
/// How many askers beyond the first may wait for the verdict on one meter: enough for a retry, a reboot and a second
/// gateway or relay. The oldest is then told to ask again.
pub(crate) const EXTRA_WAITERS_MAX: usize = 3;
/// How many meters' conflicts become evidence. Each takes two reads, and a few make the point.
pub(crate) const CONFLICTS_EXPOSED_MAX: usize = 64;
/// How long a report that this operator has passed, and lacks, has to turn up before it is declared lost. That is ten
/// retries of a request, and short beside the minute from the cutoff to the deadline.
pub(crate) const LOSS_REVIEW_MS: u64 = 5_000;
/// A worker sends so many pieces of its tally when its lead asks again: seven megabytes, inside one operator's network.
pub(crate) const TALLY_REPLY_PIECES: usize = 32;
/// A peer that lacks sums is sent so many pieces in a retry period: half a megabyte, which is all that a liar can draw.
pub(crate) const SUMS_REMINDER_PIECES: usize = 8;
/// A lead worker repeats the disowned meters to another after one retry period for each this many. That is 64 KB a second.
pub(crate) const DISOWNED_RETRY_METERS: usize = 4_096;
/// But it repeats even the longest list within this many periods, so that a worker that starts late is soon told.
pub(crate) const DISOWNED_RETRIES_MAX: usize = 10;
/// How long before the cutoff drafting the list starts. Any earlier, and most of it would be done over.
pub(crate) const DRAFT_LEAD_MS: u64 = 2_000;
/// How many rows of the table are prefetched at a time. With more, the processor forgets the first ones' pages before it uses them.
pub(crate) const PREFETCH_ROWS: usize = 128;
/// How many meters are drafted at a time: some milliseconds of the round's thread.
pub(crate) const DRAFT_STEP_METERS: usize = 100_000;

/// How many batches of a lane are followed beyond what `f + 1` peers say that they have. An honest lane takes seconds
/// to grow by that much, and statuses come far more often.
pub(crate) const LEAD_BATCHES_MAX: u32 = 128;
/// A margin on how many batches a lane may have by now, since operators' clocks may differ by some seconds.
pub(crate) const SKEW_BATCHES: u32 = 512;
/// A lane is no longer followed once the reports that it mentions and that are lacking here exceed
/// [`Tuning::lead_entries`] divided by this number. That holds the ids which a liar invents to about 1 MB.
pub(crate) const DEBT_SHARE: usize = 4;
/// The memory for one peer's batches that cannot be followed yet. It holds a whole compact lane of two million meters,
/// and what does not fit is pulled later.
pub(crate) const WAITING_BYTES_MAX: usize = 16 << 20;
/// A peer's part of the request window grows to at most this many times [`Tuning::window_floor_bytes`]. By default that
/// is the size of the longest run of batches.
pub(crate) const WINDOW_GROWTH_MAX: usize = 8;
/// A far peer's window may be stretched beyond that, to one floor for each so many milliseconds of its round trip. By
/// default that is 16 MiB a second, which brings the reports of a tenth of two million meters in 13 s.
pub(crate) const STRETCH_MS_PER_FLOOR: u64 = 8;
/// The most floors that it then has, which is what the open requests for reports can hold.
pub(crate) const STRETCHED_FLOORS_MAX: usize = 128;
/// The most floors in one pull of whole batches. That is about as far as a lane is followed ahead of peers.
pub(crate) const PULL_FLOORS_MAX: usize = 32;
/// A *trickle* is the window's floor divided by this number. It is too little to matter even to a congested link.
const TRICKLE_SHARE: usize = 8;
/// A link is congested if reports that peers have already passed arrive faster than the peak arrival rate divided by
/// this number. `sync/reports/congestion.rs` explains.
pub(crate) const CONGESTION_DIVISOR: usize = 3;
/// A peer that is checking, and whose lane has ended, gets at least this many times [`Tuning::grace_ms`]. A report that only
/// that peer has must cross the link after its pass and the request for it have, and must then be verified.
pub(crate) const GRACES_TO_SETTLE: u64 = 3;
/// A peer that says that it is done gets a *moment*, which is one part in this many of a grace. The passes that it has seen
/// were sent to everyone at once, so this need only allow for queues.
pub(crate) const GRACE_MOMENTS: u64 = 3;
/// How long after the cutoff a peer that lags is waited for, or twice as long as this operator's own checks took if that
/// is more. It covers a peer that is two seconds away. Liars can add it to every close.
pub(crate) const LAG_MS: u64 = 9_000;
/// How long after the cutoff any such wait ends. Three views of 8 s still fit before the deadline, and an operator that
/// comes back later than this waits for no lag.
pub(crate) const LAG_MS_MAX: u64 = 20_000;
/// It is also at most one part in this many of an interval. Where those are short, totals are due and changes lapse sooner.
pub(crate) const LAG_PARTS: u64 = 3;
/// Liars can make a far operator fetch for long after the seals. So the wait ends earlier than [`LAG_MS_MAX`] by this many of that
/// operator's round trips. That leaves [`LAG_MS`] at a second's distance, and nothing at two. journal/seal-wait.md has the trials.
pub(crate) const ROUND_TRIPS_TO_CLOSE: u64 = 5;
/// The wait goes on beyond [`LAG_MS`] for this long after each report that is newly certified.
pub(crate) const YIELD_MS: u64 = 3_000;
/// It does so for at most one part in this many of an interval, since totals of short intervals are wanted within seconds.
pub(crate) const YIELD_PARTS: u64 = 15;
/// Totals are due this long after the close, whatever the cutoff, unless that is later still.
pub(crate) const DEADLINE_MS: u64 = 120_000;
/// Nor does the wait go on beyond [`LAG_MS`] with less than this left, since beside liars the rest can take so long.
pub(crate) const YIELD_RESERVE_MS: u64 = 40_000;
/// A peer is taken to be alive for the time of this many statuses after its last.
pub(crate) const ALIVE_STATUSES: u64 = 10;
/// A seal waits for a silent peer for the time of this many. That spans a round trip of 2 s, which TCP can take between two
/// flights, or three syncs of 0.7 s. A peer that has just been paused or cut off delays the totals by as much.
pub(crate) const AWAITED_STATUSES: u64 = 25;
/// This many requests for a missing branch go to the operators that sealed it, before others are asked in turn. That is
/// enough for a usual fork, however slow the links.
pub(crate) const SEALER_REQUESTS: u32 = 6;
/// After this many requests, a branch that only an abandoned proposal reaches is left alone.
pub(crate) const SPECULATIVE_REQUESTS_MAX: u32 = 12;
/// A branch that has been missing for this many times [`Tuning::retry_ms`] is asked of all its holders at once. A usual
/// fork has come by then.
pub(crate) const RACE_AFTER_RETRIES: u64 = 2;
/// A branch is *short* if all of it takes at most this many times [`Tuning::window_floor_bytes`]. By default that is any
/// branch in a slice of 29,000 meters.
pub(crate) const SHORT_BRANCH_FLOORS: usize = 16;
/// The least and the most that one holder is then asked for, in times [`Tuning::window_floor_bytes`]. By default the most
/// is the longest reply that a peer gives.
pub(crate) const RACE_WINDOW_FLOORS: [usize; 2] = [4, 192];
/// A holder whose window is the most is asked for the next part after this long, even before it has replied. A shorter time
/// would exceed its share of the asker's thread, and its replies would be dropped.
pub(crate) const RACE_SPACING_MS_MIN: u64 = 1_250;
/// A holder is asked again after this long without its whole reply: twice the round trip of the farthest link, and a margin.
pub(crate) const RACE_LAP_MS_MAX: u64 = 10_000;
/// The longest that one peer is waited for. Slower replies say more about a pause than about a link.
pub(crate) const PATIENCE_MS_MAX: u64 = 4_000;
/// How long a busy node makes a peer wait for each chunk that was read for it. That is ten times what the read costs.
pub(crate) const SERVE_CHUNK_US: usize = 300;
/// The same for each report that the peer was sent.
pub(crate) const SERVE_REPORT_US: usize = 80;
/// A peer's ration has one read for each so many meters. One pass over the log needs as many if it skips every other chunk.
pub(crate) const METERS_PER_RATIONED_READ: usize = 60;
/// The bytes of so many chunks cost about as much as one more read.
pub(crate) const CHUNKS_PER_READ: usize = 16;
/// It has so many more, since the chunks of few meters are far from full.
pub(crate) const RATIONED_READS_MIN: usize = 2_048;
/// Until the cutoff, a peer waits so long for each read beyond its ration. That is a hundred times what the read costs.
pub(crate) const UNRATIONED_READ_MS: u64 = 3;
/// From this long before the cutoff, short batches are announced with all their ids. Peers wait for those of an earlier
/// batch, which an operator that is two seconds away supplies just in time for its reports to be fetched.
pub(crate) const WHOLE_LEAD_MS: u64 = 2_000;

/// How long a round waits for things, and the sizes that a simulation must scale down.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How often arrivals are stored, and batches and answers go out, from shortly before the cutoff on. Shorter means
    /// earlier totals.
    pub tick_ms: u64,
    /// The same until then. Shorter means quicker receipts, and more signatures, syncs and small jobs.
    pub relaxed_tick_ms: u64,
    /// How often peers hear where this worker stands, which is how losses and forks are noticed.
    pub status_ms: u64,
    /// How long until a message that may have been lost is sent again. The window for requests also holds about what
    /// the link delivers in this time.
    pub retry_ms: u64,
    /// How far apart jobs that are not full start, until the cutoff. A receipt waits for up to three, or seven beside faults.
    pub job_spacing_ms: u64,
    /// How long each operator in line waits for those before it to check a signature, before it does so itself.
    pub patience_ms: u64,
    /// How long a report that a peer mentions may take to arrive from its meter, before it is fetched.
    pub fetch_delay_ms: u64,
    /// The least that a peer which is checking is waited for, once five lanes are settled.
    /// It allows for one that is half a second away.
    pub grace_ms: u64,
    /// How many entries of a lane are followed beyond what `f + 1` peers say that they have. In the fastest burst, an
    /// honest lane grows by that much in a little under a second.
    pub lead_entries: u32,
    /// How many bytes may be asked at once of a peer that has delivered nothing lately. A liar can hold up this much by
    /// not answering.
    pub window_floor_bytes: usize,
    /// The most entries of a batch that is announced with all its ids because the cutoff is near. By default they take 4 KB.
    pub whole_entries_max: usize,
    /// A batch of this many entries is *long*: a job checks it, and its record leaves out the ids that the log has. For a shorter
    /// one, waking another thread would cost more than it spares.
    pub long_entries: usize,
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
    grace_ms: 750,
    lead_entries: 1 << 17,
    window_floor_bytes: 128 << 10,
    whole_entries_max: 128,
    long_entries: 1024,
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
