//! One interval's queue between the threads that read the network and its round.
//!
//! It never makes a sender wait, and never refuses a meter's first report: there is one for each meter, so the roster
//! bounds them. Every other arrival is a *repeat*, such as a poll or a second copy. Its sender can ask again, so
//! repeats get only a limited room.

use super::AnswerSink;
use super::pace::Throughput;
use crate::recovery::clock::MonotonicMs;
use gridsum_aggregator::relay::RelayMarks;
use gridsum_aggregator::{Arrival, Arrivals, Phase, Progress, RequestId, Seat};
use gridsum_protocol::answer::Answer;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::report::Report;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Interval, UnixMs};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU64, AtomicUsize};
use tokio::sync::mpsc;

/// How many repeats may be queued. The round empties the queue at every tick, so this is reached only when the round
/// itself is held up.
pub(super) const REPEATS_QUEUED_MAX: usize = 65_536;
/// So many reports take 3 MB, and still fill most of their chunks. At a million a second, a tick's would take 40 MB.
const LONG_QUEUE: usize = 8_192;
/// Time is cut into periods this long, and at most one of a meter's polls in each counts as fresh. No honest meter
/// polls more often.
const POLL_SPACING_MS: u64 = 250;

/// A round counts as behind if it needs this long to answer all who wait, or has no list this long after its cutoff. One that
/// keeps up needs about a second.
const BEHIND_MS: u64 = 2_000;

/// The channel on which a submission's answers are sent, each with the position of its report in that submission. It is
/// unbounded in type only, since it carries at most two answers for each report.
pub(crate) type AnswerSender = mpsc::UnboundedSender<Vec<(u16, Answer)>>;

/// The arrivals that wait for one round's next tick, and what the reading threads need to know in order to sort them.
pub(crate) struct AdmissionQueue {
    pub seat: Arc<Seat>,
    pub cutoff: UnixMs,
    pub relayed: Arc<RelayMarks>,
    /// Whether the round shares the cores with another's backlog, as the scheduler says.
    pub is_crowded: AtomicBool,
    /// How many of the files of reports that waited for it the round has been given.
    pub files_given: AtomicU16,
    /// For each slot: 0 until a report has come, 1 if only late ones have, and 2 once one has come on time.
    reported: Vec<AtomicU8>,
    /// For each slot, the meter's last fresh datagram. The low 32 bits are its counter, and the high 32 bits are the
    /// period of [`POLL_SPACING_MS`] in which it came.
    polled: Vec<AtomicU64>,
    queue: Mutex<(Vec<OpenRequest>, Arrivals)>,
    queued: AtomicUsize,
    repeats_queued: AtomicUsize,
    requests: AtomicU64,
    late_arrivals: AtomicU64,
    pace: Mutex<Throughput>,
    backlog_ms: AtomicU64,
    is_behind: AtomicBool,
    has_list: AtomicBool,
}

/// Arrivals that are answered together.
pub(crate) struct Submission {
    pub request: RequestId,
    pub arrivals: Vec<Arrival>,
    pub answers: AnswerSink,
}

/// What is left of a submission once its arrivals have joined the others.
pub(crate) struct OpenRequest {
    pub request: RequestId,
    pub reports: usize,
    pub answers: AnswerSink,
}

/// The request id of arrivals whose answers nobody waits for. No other submission has this id.
pub(super) const UNANSWERED: RequestId = RequestId(u64::MAX);

impl Submission {
    /// A submission of reports that are only to be stored. The request of each arrival's `asker` must be
    /// [`UNANSWERED`].
    pub(super) fn unanswered(arrivals: Vec<Arrival>) -> Self {
        Self { request: UNANSWERED, arrivals, answers: AnswerSink::Nowhere }
    }
}

/// How new a datagram with a good ticket is. Under load the kinds are served in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Novelty {
    /// Its meter's first report.
    First,
    /// A poll or another copy whose counter is new, so that the meter itself must have just sent it.
    Fresh,
    /// A datagram whose counter has been seen, which anyone could have replayed, or one that follows the last too
    /// closely.
    Replay,
}

impl AdmissionQueue {
    pub fn new(seat: Arc<Seat>, interval: Interval) -> Self {
        let meters = seat.slots();
        Self {
            cutoff: seat.committee.schedule().cutoff(interval),
            seat,
            relayed: RelayMarks::new(meters).into(),
            files_given: Default::default(),
            reported: (0..meters).map(|_| AtomicU8::default()).collect(),
            polled: (0..meters).map(|_| AtomicU64::default()).collect(),
            queue: Mutex::default(),
            queued: 0.into(),
            repeats_queued: 0.into(),
            requests: 0.into(),
            late_arrivals: 0.into(),
            pace: Mutex::default(),
            backlog_ms: 0.into(),
            is_behind: false.into(),
            has_list: false.into(),
            is_crowded: false.into(),
        }
    }

    /// Records that a meter's report has come, and returns whether it is the first. The ticket must have been checked.
    ///
    /// A copy that came on time counts as first even after a late one. It may have lain unread in another thread's
    /// socket, and anyone who saw it on its way could have sent the late one.
    pub fn is_first(&self, slot: Slot, on_time: bool) -> bool {
        let rank = 1 + u8::from(on_time);
        self.reported[slot as usize].fetch_max(rank, Relaxed) < rank
    }

    /// Whether a meter's report has come on time, from the meter, a gateway or a relay. A fetched one does not count.
    pub fn has_report(&self, slot: Slot) -> bool {
        self.reported[slot as usize].load(Relaxed) == 2
    }

    /// The same, or whether one is certified, so that `f + 1` honest operators hold it.
    pub fn knows_report(&self, slot: Slot) -> bool {
        self.has_report(slot) || self.relayed.is_certified(slot)
    }

    /// Brings what is known of these meters into the processor's cache. In a loop this tight, the waits for memory overlap.
    pub fn prefetch(&self, slots: impl Iterator<Item = Slot>) {
        let touch = |slot| {
            self.seat.roster.meter(slot).class as u8
                ^ u8::from(self.has_report(slot) ^ self.relayed.was_forwarded(slot))
        };
        std::hint::black_box(slots.map(touch).fold(0, |all, byte| all ^ byte));
    }

    /// Which of its meter's slots a report or a question is for. `key` is its good ticket's.
    ///
    /// Rows that differ only in their class have one key. A question is then about the one that has reported.
    pub fn place(&self, slot: Slot, report: Option<&Report>, key: TicketKey) -> Slot {
        let has_key = |(former, slot): (&Seat, Slot)| former.keyring.ticket_key(slot) == Some(key);
        let is_asked_about = |&former: &Slot| {
            report.is_none()
                && self.has_report(former)
                && !self.has_report(slot)
                && self.seat.former_row(slot).is_some_and(has_key)
        };
        self.seat
            .former_slot(slot)
            .filter(is_asked_about)
            .unwrap_or_else(|| self.seat.place(slot, report, key))
    }

    /// Classifies a meter's datagram, and records its counter if that is new. The ticket must have been checked.
    pub fn novelty(&self, slot: Slot, counter: u32, has_report: bool, now: UnixMs) -> Novelty {
        let period = (now / POLL_SPACING_MS) as u32;
        let next = u64::from(period) << u32::BITS | u64::from(counter);
        let is_fresh = |last: u64| {
            let (last_period, last_counter) = ((last >> u32::BITS) as u32, last as u32);
            last == 0 || (counter > last_counter && period != last_period)
        };
        let polled =
            self.polled[slot as usize].fetch_update(Relaxed, Relaxed, |last| is_fresh(last).then_some(next));
        match polled {
            _ if has_report && self.is_first(slot, now <= self.cutoff) => Novelty::First,
            Ok(_) => Novelty::Fresh,
            Err(_) => Novelty::Replay,
        }
    }

    /// Whether a meter has asked this worker anything but to relay.
    pub fn was_polled(&self, slot: Slot) -> bool {
        self.polled[slot as usize].load(Relaxed) != 0
    }

    /// Reserves room in the queue for one repeat, and returns whether there was any.
    pub fn has_room_for_repeat(&self) -> bool {
        self.repeats_queued.fetch_add(1, Relaxed) < REPEATS_QUEUED_MAX
    }

    /// The same for one that is over its rate limit. Those leave half of the room to the rest.
    pub fn has_room_for_overflow(&self) -> bool {
        self.repeats_queued.load(Relaxed) < REPEATS_QUEUED_MAX / 2 && self.has_room_for_repeat()
    }

    /// A new id for a submission.
    pub fn next_request(&self) -> RequestId {
        RequestId(self.requests.fetch_add(1, Relaxed))
    }

    /// Queues arrivals. Their reports are copied into the chunks that will be logged, which is all that the lock is held for.
    pub fn submit(&self, Submission { request, arrivals, answers }: Submission) {
        if !arrivals.is_empty() {
            let late = arrivals.iter().filter(|arrival| !arrival.on_time);
            self.late_arrivals.fetch_add(late.count() as u64, Relaxed);
            let (requests, queued) = &mut *self.queue.lock();
            self.queued.fetch_add(arrivals.len(), Relaxed);
            requests.push(OpenRequest { request, reports: arrivals.len(), answers });
            arrivals.iter().for_each(|arrival| queued.push(self.seat.line(arrival.entry.slot), arrival));
        }
    }

    /// Empties the queue.
    pub fn take(&self) -> (Vec<OpenRequest>, Arrivals) {
        self.repeats_queued.store(0, Relaxed);
        let mut queue = self.queue.lock();
        self.queued.store(0, Relaxed);
        std::mem::take(&mut queue)
    }

    /// Whether the queue is so long that it should be emptied before the next tick.
    pub fn is_long(&self) -> bool {
        self.queued.load(Relaxed) >= LONG_QUEUE
    }

    /// Takes the round's progress, from which the reading threads learn its backlog and whether it has its list.
    pub fn note_progress(&self, progress: &Progress, now: MonotonicMs, time_of_day: UnixMs, cores: usize) {
        let mut pace = self.pace.lock();
        pace.note(now, progress.counters.admitted + progress.counters.fetched, progress.backlog as u64);
        self.backlog_ms.store(pace.time_ms(progress.unanswered, self.reported.len(), cores), Relaxed);
        self.is_behind
            .store(self.backlog_ms().max(time_of_day.saturating_sub(self.cutoff)) >= BEHIND_MS, Relaxed);
        self.has_list.store(progress.phase > Phase::Counting, Relaxed);
    }

    /// About how long it will take to answer all who wait.
    pub fn backlog_ms(&self) -> u64 {
        self.backlog_ms.load(Relaxed)
    }

    /// Whether a meter's report is waiting in a backlog, so that no operator could answer a question about it yet. After a stall
    /// that backlog is the returning operators', and this worker may have nothing to check.
    pub fn is_in_backlog(&self, slot: Slot) -> bool {
        self.is_behind.load(Relaxed) && !self.has_list() && !self.relayed.is_certified(slot)
    }

    /// Whether a request that no reading depends on is to be dropped unanswered, and counts it if so.
    ///
    /// In an overload the meters of all unpublished intervals ask, and to answer or relay that would leave the checks no time.
    /// Such a meter slows down as for an operator that is away, and is served once its report is certified. No allowance comes
    /// into it, so a stranger can use none up.
    pub fn sheds(&self, slot: Slot, on_time: bool) -> bool {
        let sheds = self.is_crowded.load(Relaxed) && self.is_in_backlog(slot);
        self.late_arrivals.fetch_add((sheds && !on_time).into(), Relaxed);
        sheds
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
