//! One interval's queue between the threads that read the network and its round.
//!
//! It never makes a sender wait, and never refuses a meter's first report: there is one for each meter, so the
//! roster bounds them. All else is a repeat, which can be asked again, and gets what room is left.

use super::pace::Throughput;
use super::relay::RelayMarks;
use crate::worker::clock::MonotonicMs;
use gridsum_aggregator::{Arrival, Phase, Progress, RequestId, Seat};
use gridsum_protocol::answer::{Answer, Notice};
use gridsum_protocol::datagram::Credential;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Interval, UnixMs};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use tokio::sync::mpsc;

/// The round empties the queue at every tick, so this is only reached when the round itself is held up.
pub(super) const REPEATS_QUEUED_MAX: usize = 65_536;
/// Of one meter's polls, one in each stretch this long is fresh. No honest meter's are closer together.
const POLL_SPACING_MS: u64 = 250;

/// A round with this much to verify is behind. Without a backlog, about a second's reports are on their way to an ack.
const BEHIND_MS: u64 = 2_000;

/// Carries at most two answers for each report of one submission, which is its bound.
pub(crate) type AnswerSender = mpsc::UnboundedSender<Vec<(u16, Answer)>>;

pub(crate) struct AdmissionQueue {
    pub seat: Arc<Seat>,
    pub cutoff: UnixMs,
    pub relayed: RelayMarks,
    /// By slot: 0 until a report has come, 1 if only late ones have, and 2 once one came on time.
    reported: Vec<AtomicU8>,
    /// By slot: the counter of the meter's last fresh datagram, and above it when that came.
    polled: Vec<AtomicU64>,
    queue: Mutex<Vec<Submission>>,
    repeats_queued: AtomicUsize,
    requests: AtomicU64,
    late_arrivals: AtomicU64,
    pace: Mutex<Throughput>,
    backlog_ms: AtomicU64,
    has_list: AtomicBool,
}

/// Arrivals that are answered together.
pub(crate) struct Submission {
    pub request: RequestId,
    pub arrivals: Vec<Arrival>,
    pub answers: AnswerSender,
}

/// The request of arrivals that nobody waits for. No submission that is answered has this number.
pub(super) const UNANSWERED: RequestId = RequestId(u64::MAX);

impl Submission {
    /// Reports that are only to be stored. Their asker must be [`UNANSWERED`].
    pub(super) fn unanswered(arrivals: Vec<Arrival>) -> Self {
        Self { request: UNANSWERED, arrivals, answers: mpsc::unbounded_channel().0 }
    }
}

/// What a datagram with a good ticket is, in the order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Novelty {
    /// Its meter's first report.
    First,
    /// A poll, or another copy, that the meter has only just made.
    Fresh,
    /// What anyone who saw an earlier datagram could send, or more than any honest meter would.
    Replay,
}

impl AdmissionQueue {
    pub fn new(seat: Arc<Seat>, interval: Interval) -> Self {
        let meters = seat.roster.meters().len();
        Self {
            cutoff: seat.committee.schedule().cutoff(interval),
            seat,
            relayed: RelayMarks::new(meters),
            reported: (0..meters).map(|_| AtomicU8::default()).collect(),
            polled: (0..meters).map(|_| AtomicU64::default()).collect(),
            queue: Mutex::default(),
            repeats_queued: 0.into(),
            requests: 0.into(),
            late_arrivals: 0.into(),
            pace: Mutex::default(),
            backlog_ms: 0.into(),
            has_list: false.into(),
        }
    }

    /// Takes the meter's one place in the queue, if it is still free. The ticket must have been checked.
    ///
    /// A late copy leaves it free for one that came on time. That may still lie unread in another thread's socket,
    /// and anyone who saw it on its way can send the late one.
    pub fn is_first(&self, slot: Slot, on_time: bool) -> bool {
        let rank = 1 + u8::from(on_time);
        self.reported[slot as usize].fetch_max(rank, Relaxed) < rank
    }

    /// Whether a meter's report has come in time, by any way but fetching.
    pub fn has_report(&self, slot: Slot) -> bool {
        self.reported[slot as usize].load(Relaxed) == 2
    }

    /// Says what a datagram is. The ticket must have been checked.
    pub fn novelty(&self, slot: Slot, counter: u32, has_report: bool, now: UnixMs) -> Novelty {
        let stretch = (now / POLL_SPACING_MS) as u32;
        let next = u64::from(stretch) << u32::BITS | u64::from(counter);
        let is_fresh =
            |last: u64| last == 0 || (counter > last as u32 && stretch != (last >> u32::BITS) as u32);
        let polled =
            self.polled[slot as usize].fetch_update(Relaxed, Relaxed, |last| is_fresh(last).then_some(next));
        match polled {
            _ if has_report && self.is_first(slot, now <= self.cutoff) => Novelty::First,
            Ok(_) => Novelty::Fresh,
            Err(_) => Novelty::Replay,
        }
    }

    /// Takes room for one arrival that is not its meter's first report, if there is any.
    pub fn has_room_for_repeat(&self) -> bool {
        self.repeats_queued.fetch_add(1, Relaxed) < REPEATS_QUEUED_MAX
    }

    /// Names a submission that is being gathered.
    pub fn next_request(&self) -> RequestId {
        RequestId(self.requests.fetch_add(1, Relaxed))
    }

    pub fn submit(&self, submission: Submission) {
        if !submission.arrivals.is_empty() {
            let late = submission.arrivals.iter().filter(|arrival| !arrival.on_time);
            self.late_arrivals.fetch_add(late.count() as u64, Relaxed);
            self.queue.lock().push(submission);
        }
    }

    /// Empties the queue.
    pub fn take(&self) -> Vec<Submission> {
        self.repeats_queued.store(0, Relaxed);
        std::mem::take(&mut self.queue.lock())
    }

    pub fn note_progress(&self, progress: &Progress, now: MonotonicMs, cores: usize) {
        let mut pace = self.pace.lock();
        pace.note(now, progress.counters.admitted + progress.counters.fetched, progress.backlog as u64);
        self.backlog_ms.store(pace.time_ms(progress.unanswered, cores), Relaxed);
        self.has_list.store(progress.phase > Phase::Counting, Relaxed);
    }

    /// About how long it will take to answer all who wait.
    pub fn backlog_ms(&self) -> u64 {
        self.backlog_ms.load(Relaxed)
    }

    /// Whether a meter's report is waiting in a backlog, so that no operator could answer a question about it yet.
    pub fn is_in_backlog(&self, slot: Slot) -> bool {
        self.backlog_ms() >= BEHIND_MS && !self.has_list() && !self.relayed.is_certified(slot)
    }

    /// How many arrivals have come after the cutoff so far.
    pub fn late_arrivals(&self) -> u64 {
        self.late_arrivals.load(Relaxed)
    }

    /// Whether the round can give every verdict.
    pub fn has_list(&self) -> bool {
        self.has_list.load(Relaxed)
    }
}

/// Checks a ticket, and returns its key. Deriving pads is too slow to do here, so a meter waits until they are at hand.
pub(crate) fn check_ticket(
    seat: &Seat,
    slot: Slot,
    ticketed: Hash,
    credential: Credential,
) -> Result<TicketKey, Notice> {
    let key = seat.keyring.ticket_key(slot).ok_or(Notice::Busy)?;
    (key.ticket(&ticketed, credential.counter) == credential.ticket).then_some(key).ok_or(Notice::BadTicket)
}
