//! Which round goes first: those that are nearly done, the *live* ones, the other unpublished ones, and then the rest. Of
//! each kind the oldest goes first.
//!
//! A round is live until its deadline, or until the next cutoff if that is sooner. So after a stall the present interval
//! passes the backlog, which then clears one interval at a time.
//!
//! In an overload that alone would publish nothing, since each round would be displaced before it was done. So a round stays
//! live for as long as the live ones have more work than the worker can clear. All is then done oldest first, and operators
//! work on the same intervals without having to agree on any.

use crate::worker::cores::Priority;
use gridsum_protocol::committee_chain::PUBLISHING_MS;
use gridsum_protocol::{Interval, OperatorSet, UnixMs};
use std::collections::BTreeMap;
use std::time::Duration;

/// The sockets have had this long to hand over what came by the cutoff.
const OVERDUE_MS: u64 = 2_000;
/// An overload is over once an interval's work would take at most this part of an interval.
const FITS: f64 = 0.75;
/// So many rounds of a backlog go at full pace: the one that is being checked, and the next, which peers may have reached.
const AWAKE_ROUNDS: usize = 2;

/// What a round last said of itself.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    pub cutoff: UnixMs,
    pub interval_ms: u64,
    /// It was opened after its close, as at a return from an outage.
    pub is_late: bool,
    /// It is decided, and this worker has checked nine tenths of its reports. Liars can help to decide any number that it has not.
    pub is_nearly_done: bool,
    pub is_published: bool,
    pub meters: u64,
    /// How many reports meters have brought, and whether many new ones, or relayed questions, have just come.
    pub admitted: u64,
    pub is_receiving: bool,
    /// Many have just been certified. An operator that has stayed up through a stall sees its peers' backlog only by that.
    pub is_certifying: bool,
    /// How many are, in all. If that is most, the round has not stalled, though it may have little left to do.
    pub certified: u64,
    /// Many reports wait to be checked.
    pub has_bulk: bool,
    /// The peers from which it is fetching many, and whether an honest one must be among them.
    pub suppliers: OperatorSet,
    pub has_honest_supplier: bool,
    pub fetched_per_s: f64,
}

/// How a round stands beside the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Turn {
    Free,
    Crowded,
    /// It is crowded, and in a backlog behind [`AWAKE_ROUNDS`] others. Merely to tick, a dozen would take the cores from those.
    FarOff,
}

/// The lowest goes first.
pub(super) type Rank = (Class, Interval);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    NearlyDone,
    Live,
    /// It was opened late, and may yet meet its deadline. An interval that the outage has not touched goes before it.
    Late,
    Backlog,
    Published,
}

#[derive(Default)]
pub(super) struct Ranking {
    rounds: BTreeMap<Interval, (Class, Demand)>,
    now: UnixMs,
}

impl Ranking {
    /// Takes a round's word, and ranks all anew. All cores together now need `report_time` to check a report.
    pub fn note(&mut self, now: UnixMs, interval: Interval, demand: Demand, report_time: Duration) {
        self.now = now;
        let is_in_time = |it: &Demand| now < it.cutoff.saturating_add(PUBLISHING_MS.min(it.interval_ms));
        self.rounds.entry(interval).or_insert((Class::Backlog, demand)).1 = demand;
        let is_overloaded = self.is_overloaded(report_time);
        let has_missed = |it: &Demand| now >= it.cutoff.saturating_add(PUBLISHING_MS);
        // A worker that has restarted in an overload must come to the same order as its peers. A pause leaves one round behind.
        let behind = || self.live().filter(|it| it.has_bulk && !is_in_time(it));
        let is_lasting = is_overloaded && behind().count() > 1 && behind().any(has_missed);
        for (class, it) in self.rounds.values_mut() {
            let may_finish =
                (it.has_bulk || it.has_honest_supplier || 2 * it.certified > it.admitted) && !has_missed(it);
            *class = match *class {
                _ if it.is_published => Class::Published,
                _ if it.is_nearly_done => Class::NearlyDone,
                _ if is_lasting => Class::Live,
                _ if is_in_time(it) && it.is_late => Class::Late,
                _ if is_in_time(it) => Class::Live,
                Class::Live if may_finish || is_overloaded => Class::Live,
                _ => Class::Backlog,
            };
        }
    }

    pub fn remove(&mut self, interval: Interval) {
        self.rounds.remove(&interval);
    }

    fn live(&self) -> impl DoubleEndedIterator<Item = &Demand> {
        self.rounds.values().filter(|(class, _)| *class == Class::Live).map(|(_, it)| it)
    }

    /// Whether live rounds wait for cores, or for links, that are too slow for the newest whole interval.
    fn is_overloaded(&self, report_time: Duration) -> bool {
        let live = || self.live();
        let Some(newest) = live().rfind(|it| it.cutoff <= self.now) else { return false };
        let (fitting_s, missing) =
            (FITS * newest.interval_ms as f64 / 1e3, newest.meters.saturating_sub(newest.admitted));
        live().any(|it| it.has_bulk) && newest.admitted as f64 * report_time.as_secs_f64() > fitting_s
            || live().any(|it| it.has_honest_supplier)
                && missing as f64 > fitting_s * live().map(|it| it.fetched_per_s).sum::<f64>()
    }

    pub fn rank(&self, interval: Interval) -> Rank {
        (self.rounds.get(&interval).map_or(Class::Published, |(class, _)| *class), interval)
    }

    /// The rounds that rank before this one.
    pub fn ahead_of(&self, interval: Interval) -> impl Iterator<Item = &Demand> {
        let rank = self.rank(interval);
        self.rounds.iter().filter(move |(it, (class, _))| (*class, **it) < rank).map(|(_, (_, it))| it)
    }

    /// Whether a round is *crowded*: its cutoff has passed and another is busy, or it waits for a busy one whose cutoff has.
    /// That takes an overload or a stall.
    pub fn is_crowded(&self, interval: Interval) -> bool {
        let is_busy =
            |it: &Demand| (it.has_bulk || it.has_honest_supplier || it.is_certifying) && !it.is_published;
        match self.rounds.get(&interval).is_some_and(|(_, it)| self.now > it.cutoff) {
            true => self.rounds.iter().any(|(other, (_, it))| *other != interval && is_busy(it)),
            false => self.ahead_of(interval).any(|it| is_busy(it) && self.now > it.cutoff),
        }
    }

    pub fn turn(&self, interval: Interval) -> Turn {
        let earlier = self.rounds.range(..interval).filter(|(_, (class, _))| *class == Class::Backlog);
        match self.is_crowded(interval) {
            false => Turn::Free,
            true if self.rank(interval).0 == Class::Backlog && earlier.count() >= AWAKE_ROUNDS => {
                Turn::FarOff
            }
            true => Turn::Crowded,
        }
    }

    /// Jobs yield to no other program once totals are overdue, unless a better round that is not needs the cores. In a crowded
    /// round they also yield while any round has much to answer, since meters whose answers are slow ask every operator in turn.
    pub fn priority(&self, interval: Interval) -> Priority {
        let is_overdue = |it: &Demand| self.now >= it.cutoff.saturating_add(OVERDUE_MS);
        let is_awaited = self.rounds.get(&interval).is_some_and(|(_, it)| is_overdue(it) && !it.is_published);
        let must_yield = || {
            self.ahead_of(interval).any(|it| (it.is_receiving || it.has_bulk) && !is_overdue(it))
                || self.is_crowded(interval) && self.rounds.values().any(|(_, it)| it.is_receiving)
        };
        if is_awaited && !must_yield() { Priority::Usual } else { Priority::Low }
    }
}
