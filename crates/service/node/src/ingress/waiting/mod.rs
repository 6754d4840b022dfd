//! Reports that came on time, and that no round could take.
//!
//! A worker has no round for an interval just after a start or a pause, while it doubts its clock, beyond the horizon,
//! and while it sits the interval out. Nor can it check a ticket before it has the meter's pads. A meter cannot send
//! its report again after the cutoff, so such a report waits here. That signs nothing and promises nothing: the meter
//! is told `Busy` all the same.
//!
//! The `courier` writes the reports to the disk, and gives them to their round once that is open. The round does not
//! end admission before then. Those that cannot be checked yet `spill` to the disk too, if there are many.

mod courier;
mod guesses;
mod places;
mod spill;

pub(crate) use courier::Courier;

use super::rate_limit::RateLimit;
use super::{AdmissionQueue, Incoming, ShownTicket, TicketedArrival};
use crate::Runtime;
use crate::membership::Membership;
use crate::worker::services::Services;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gridsum_aggregator::Seat;
use gridsum_protocol::Interval;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::lane::{Scope, Slot};
use gridsum_protocol::report::Report;
use guesses::Guesses;
use parking_lot::Mutex;
use places::{Place, Places};
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::Notify;

/// The length of each [`Queue`], over all intervals. A report takes under 1 KB.
const QUEUE_MAX: [usize; 3] = [1 << 18, 1 << 16, 1 << 15];
/// While the queue of unchecked reports is full, whoever reads them derives this many meters' pads a second. That takes
/// a tenth of one thread. More would let a stranger make a socket overflow.
const DERIVATIONS_PER_S: u32 = 500;
/// A file's name is its interval times this, plus its number.
const FILES_PER_INTERVAL: u64 = 1 << u16::BITS;

/// The reports that wait, by interval.
#[derive(Default)]
pub(crate) struct Waiting {
    intervals: Mutex<BTreeMap<Interval, WaitingInterval>>,
    /// Wakes the courier.
    news: Notify,
    derivations: Mutex<Option<RateLimit>>,
}

/// What a report in memory waits for. Each has its own bound, so that junk takes no room from good tickets.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Queue {
    /// Its ticket is good, and it waits for the disk or for its round.
    Ticketed,
    /// Its ticket cannot be checked without a seat and its meter's pads.
    Unchecked,
    /// The newest known terms refuse it, but others may hold by the time that its interval is within the horizon.
    Doubtful,
}

#[derive(Default)]
struct WaitingInterval {
    /// By [`Queue`]. Only the courier removes a report, and only once that is in its next place.
    queues: [VecDeque<WaitingReport>; 3],
    /// The places that ticketed reports have taken. They are emptied once no more can come.
    places: Places,
    /// The newest known terms when the first of those was taken. A report that is good under later ones needs a place too.
    terms: Option<Scope>,
    /// The most meters that have had the place of their present row.
    meters_heard: usize,
    /// How many files the interval has. They are numbered from 0.
    files: u16,
    /// Whether unchecked reports wait on the disk.
    has_spilled: bool,
    /// Whether doubtful ones do.
    has_doubtful: bool,
    guesses: Guesses,
}

/// A report, with all that its round needs to check it again. Its encoding is part of the data folder's format.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct WaitingReport {
    ticketed: TicketedArrival,
    bytes: Vec<u8>,
}

impl Waiting {
    /// Keeps a report that is being answered with `Busy`, if it is on time and may yet count. Returns whether its
    /// meter now has one waiting.
    pub(super) fn keep<E: Runtime>(
        &self,
        (services, membership): (&Services<E>, &Membership),
        report: &Report,
        ticketed: TicketedArrival,
    ) -> bool {
        let (interval, meter) = (report.header().interval, report.header().meter);
        if ticketed.arrived_ms > membership.latest_cutoff(interval)
            || !is_wanted(services, membership, interval)
        {
            return false;
        }
        let terms = membership.likely_seat(interval).map(|seat| seat.scope(interval));
        let has_missed = Cell::new(false);
        let place = sort(membership, report, ticketed, &has_missed);
        if let ShownTicket::Forwarded(relay, ticket) = ticketed.ticket {
            let is_wrong = has_missed.get() && !matches!(place, Some((Queue::Ticketed, _)));
            let mut intervals = self.intervals.lock();
            let guesses = &mut intervals.entry(interval).or_default().guesses;
            self.news.notify_one();
            if !guesses.allow(relay, meter, (report.id(), ticket), is_wrong) {
                return false;
            }
        }
        let Some((queue, place)) = place else { return false };
        let mut intervals = self.intervals.lock();
        if intervals.values().map(|it| it.queue(queue).len()).sum::<usize>() >= QUEUE_MAX[queue as usize] {
            drop(intervals);
            // With its pads the report is no longer unchecked, so this goes no deeper.
            return queue == Queue::Unchecked
                && self.may_derive(services.monotonic_ms())
                && membership.likely_seat(interval).is_some_and(|seat| has_pads(&seat, report))
                && self.keep((services, membership), report, ticketed);
        }
        let waiting = intervals.entry(interval).or_default();
        if std::mem::replace(&mut waiting.terms, terms) != terms {
            waiting.places = Default::default();
        }
        if queue != Queue::Ticketed || waiting.places.take(meter, place) {
            waiting.meters_heard = waiting.meters_heard.max(waiting.places.present_rows());
            // The bytes are copied, since a slice of an upload would keep all of it in memory.
            waiting.queues[queue as usize]
                .push_back(WaitingReport { ticketed, bytes: report.bytes().to_vec() });
            self.news.notify_one();
        }
        true
    }

    fn may_derive(&self, now_ms: u64) -> bool {
        self.derivations.lock().get_or_insert_with(|| RateLimit::new(DERIVATIONS_PER_S)).take(now_ms)
    }

    /// Whether any report waits that this round has yet to be given.
    pub fn has_more_for(&self, interval: Interval, admission: &AdmissionQueue) -> bool {
        self.intervals.lock().get(&interval).is_some_and(|waiting| {
            waiting.queues.iter().any(|queue| !queue.is_empty())
                || waiting.has_spilled
                || waiting.has_doubtful
                || admission.files_given.load(Relaxed) < waiting.files
        })
    }

    /// How many meters have sent a ticketed report that had to wait, since this process started.
    pub fn meters_heard(&self, interval: Interval) -> usize {
        self.with(interval, |waiting| waiting.meters_heard)
    }

    #[cfg(test)]
    pub fn reports_in_memory(&self) -> usize {
        self.intervals.lock().values().flat_map(|waiting| &waiting.queues).map(VecDeque::len).sum()
    }

    #[cfg(test)]
    pub fn meters_in_memory(&self) -> usize {
        self.intervals.lock().values().map(|waiting| waiting.places.taken()).sum()
    }

    fn with<T: Default>(&self, interval: Interval, change: impl FnOnce(&mut WaitingInterval) -> T) -> T {
        self.intervals.lock().get_mut(&interval).map(change).unwrap_or_default()
    }
}

impl WaitingInterval {
    /// Whether all that it has is checked, and in its files.
    fn is_on_disk(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty) && self.places.taken() == 0 && !self.has_spilled
    }

    fn queue(&self, queue: Queue) -> &VecDeque<WaitingReport> {
        &self.queues[queue as usize]
    }
}

impl WaitingReport {
    fn decode(self) -> Option<(Report, TicketedArrival)> {
        Some((Report::decode(Bytes::from(self.bytes)).ok()?, self.ticketed))
    }
}

impl TicketedArrival {
    fn check(&self, seat: &Seat, report: &Report) -> Result<Slot, Notice> {
        let incoming = Incoming::report(report.header().interval, report, *self);
        let slot = incoming.screen(seat)?;
        incoming.key(seat, slot).map(|key| seat.place(slot, Some(report), key))
    }
}

fn file_name(interval: Interval, number: u16) -> u64 {
    interval.saturating_mul(FILES_PER_INTERVAL).saturating_add(number.into())
}

/// Derives the pads of a report's meter, if they are still missing. Returns `false` if that meter can have none.
fn has_pads(seat: &Seat, report: &Report) -> bool {
    let Ok(slot) = seat.find(report.header().meter) else { return true };
    seat.warm(slot);
    seat.keyring.ticket_key(slot).is_some()
}

fn file_interval(name: u64) -> Interval {
    name / FILES_PER_INTERVAL
}

/// Whether this worker may yet have a round for an interval. Just after a start, a newcomer cannot tell.
fn is_wanted<E: Runtime>(services: &Services<E>, membership: &Membership, interval: Interval) -> bool {
    interval >= membership.configuration().settled
        && !services.archive.is_published(interval)
        && (membership.current_or_next_committee(interval).is_some() || !membership.knows_approvals())
}

/// Checks a report by the newest known terms, and says where it waits, and which of its meter's places it takes if its
/// ticket is good. `None` means that it can never count.
/// `has_missed` is set if the ticket was held against a key, and failed.
fn sort(
    membership: &Membership,
    report: &Report,
    ticketed: TicketedArrival,
    has_missed: &Cell<bool>,
) -> Option<(Queue, Place)> {
    let check = |seat: &Seat| {
        let has_key = seat.find(report.header().meter).is_ok_and(|slot| seat.keyring.get(slot).is_some());
        ticketed.check(seat, report).inspect_err(|_| has_missed.set(has_missed.get() || has_key))
    };
    let interval = report.header().interval;
    // This is read first, since the terms cannot change once they are certain.
    let is_certain = membership.is_certain(interval);
    let likely_place = |seat: Arc<Seat>| {
        let slot = check(&seat)?;
        let former = seat.former_row(seat.enrolled(slot)).filter(|_| seat.enrolled(slot) != slot);
        Ok(former.map_or(Place::Present, |(former, slot)| Place::other(former, slot)))
    };
    let coming_place = Cell::new(Place::Present);
    let is_coming = |seat: &Seat| {
        check(seat).map(|slot| coming_place.set(Place::other(seat, seat.enrolled(slot)))).is_ok()
    };
    match membership.likely_seat(interval).ok_or(Notice::Busy).and_then(likely_place) {
        Ok(place) => Some((Queue::Ticketed, place)),
        // A newcomer has no other seat until it knows of the handover.
        Err(_) if !is_certain && membership.any_coming_seat(is_coming) => {
            Some((Queue::Ticketed, coming_place.get()))
        }
        Err(Notice::Busy) => Some((Queue::Unchecked, Place::Present)),
        Err(_) if is_certain => None,
        Err(_) => Some((Queue::Doubtful, Place::Present)),
    }
}
