//! The door: reports waiting to have their signatures checked, and the rule for when no more may join them.
//!
//! Nothing is known about a report until its signature is checked, so this is where floods land. Arrivals
//! queue in flows that take turns, and a party that pours in forgeries has only samples of its queue checked. That
//! party may be an honest gateway, so it is not refused for what it sent before, only for what a sample shows.

mod inflow;
mod line;
mod overtime;

pub(crate) use overtime::{Backlog, Overtime};

use crate::Source;
use crate::waiters::Sender;
use gridsum_protocol::UnixMs;
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::report::Report;
use line::Line;
use std::collections::BTreeMap;

/// Enough to make a batch check cheap, and about as much work as one job of judging.
const JOB_REPORTS: usize = 2048;
/// With this many waiting, the node stops reading uploads. Senders are slowed and not refused, since a meter
/// that dies after sending cannot try again.
const CROWD_REPORTS: usize = 32_768;
/// Finding forgeries costs several times as much as checking good reports, so suspects get small jobs.
const SUSPECT_JOB_REPORTS: usize = 128;
/// A suspect's queue that is longer than this is turned away if a sample of it has nothing new.
const SUSPECT_REPORTS_CHECKED: usize = 32 * SUSPECT_JOB_REPORTS;
/// A party is a suspect while it owes more than this many forgeries. Only new, signed reports pay them off. Were
/// time to, a node that checks forgeries more slowly than it forgives them would never suspect anyone.
const DEBT_SUSPECT: u32 = 2048;
/// A gateway cannot tell forgeries from readings. So a few hundred readings clear any debt...
const DEBT_MAX: u32 = 2 * DEBT_SUSPECT;
/// ...and each pays for this many forgeries.
const FRESH_CREDIT: u32 = 8;
/// The next sample waits this long after one that had nothing new, so a flood gets a small part of one core.
const BARREN_PAUSE_MS: u64 = 100;
/// How many parties' forgeries are remembered.
const DEBTS_MAX: usize = 16_384;

/// A report at the door.
#[derive(Debug)]
pub(crate) struct Arrival {
    pub sender: Sender,
    pub flow: Flow,
    pub slot: Slot,
    /// How long it was on its way, if its sender is to be believed.
    pub lag_ms: u64,
    pub report: Report,
}

impl Arrival {
    pub fn entry(&self) -> Entry {
        Entry { slot: self.slot, id: self.report.id() }
    }
}

/// A source has two flows, so that forgeries in a few meters' names do not slow the rest of a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Flow {
    account: Account,
    queue: u64,
}

/// The flows that answer for each other's forgeries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Account {
    party: u64,
    impersonated: bool,
}

#[derive(Default)]
pub(crate) struct Door {
    trusted: Line,
    suspect: Line,
    debts: BTreeMap<Account, u32>,
    /// By slot: whether someone has forged a report in this meter's name.
    impersonated: Vec<bool>,
    /// Arrivals in jobs.
    checking: usize,
    /// Suspects have one job at a time.
    sample: Option<Sample>,
    next_sample: UnixMs,
    shut: bool,
}

impl Door {
    pub fn flow(&self, source: Source, slot: Slot) -> Flow {
        let impersonated = self.impersonated.get(slot as usize) == Some(&true);
        Flow { account: Account { party: source.party, impersonated }, queue: source.queue }
    }

    /// Queues an arrival. Returns false if there is no room.
    pub fn push(&mut self, now: UnixMs, arrival: Arrival) -> bool {
        if self.is_suspect(arrival.flow) {
            self.suspect.push(now, Arrival { flow: Flow { queue: 0, ..arrival.flow }, ..arrival })
        } else {
            self.trusted.push(now, arrival)
        }
    }

    /// Takes the arrivals for one job, and says whether they are a sample of a suspect's.
    pub fn take(&mut self, now: UnixMs, linger_ms: u64) -> Option<(Vec<Arrival>, bool)> {
        let may_sample = self.sample.is_none() && (self.shut || now >= self.next_sample);
        let ready = self.trusted.len >= JOB_REPORTS / 2
            || (self.trusted.len > 0 && now >= self.trusted.since + linger_ms);
        let (arrivals, suspects) = if may_sample && let Some((flow, arrivals)) = self.suspect.sample() {
            self.sample = Some(Sample { flow, rest: self.suspect.queued(flow) });
            (arrivals, true)
        } else if ready {
            (self.trusted.take(JOB_REPORTS), false)
        } else {
            return None;
        };
        self.checking += arrivals.len();
        Some((arrivals, suspects))
    }

    /// Notes that arrivals from [`Self::take`] have been dealt with.
    pub fn release(&mut self, count: usize) {
        self.checking -= count;
    }

    /// Acts on a suspect's sample, once its debt is up to date. Returns the arrivals to turn away.
    pub fn end_sample(&mut self, now: UnixMs, barren: bool) -> Vec<Arrival> {
        let Some(Sample { flow, rest }) = self.sample.take() else { return Vec::new() };
        if !self.is_suspect(flow) {
            for arrival in self.suspect.remove(flow.account) {
                self.trusted.append(now, arrival);
            }
        } else if barren {
            self.next_sample = now + BARREN_PAUSE_MS;
            if rest > SUSPECT_REPORTS_CHECKED {
                // The sample says nothing of what has come since.
                let mut queue = self.suspect.remove(flow.account);
                queue.drain(rest..).for_each(|arrival| self.suspect.append(now, arrival));
                return queue;
            }
        }
        Vec::new()
    }

    /// Notes a forgery. If that makes a suspect, returns all that the suspect had queued, to queue again as one.
    pub fn blame(&mut self, flow: Flow, slot: Slot) -> Vec<Arrival> {
        if self.impersonated.len() <= slot as usize {
            self.impersonated.resize(slot as usize + 1, false);
        }
        self.impersonated[slot as usize] = true;
        if self.debts.len() >= DEBTS_MAX {
            self.debts.pop_first();
        }
        let debt = self.debts.entry(flow.account).or_default();
        *debt = (*debt + 1).min(DEBT_MAX);
        if self.is_suspect(flow) { self.trusted.remove(flow.account) } else { Vec::new() }
    }

    /// Notes a signed report that this worker had not seen. It pays for several forgeries.
    pub fn note_fresh(&mut self, flow: Flow) {
        if let Some(debt) = self.debts.get_mut(&flow.account) {
            *debt = debt.saturating_sub(FRESH_CREDIT);
        }
    }

    /// Arrivals that are sure to be checked, as a suspect's are not.
    pub fn unchecked(&self) -> usize {
        self.trusted.len + self.checking
    }

    pub fn is_crowded(&self) -> bool {
        self.trusted.len >= CROWD_REPORTS
    }

    pub fn shut(&mut self) {
        self.shut = true;
    }

    pub fn is_shut(&self) -> bool {
        self.shut
    }

    /// Arrivals that are queued or in jobs.
    pub fn len(&self) -> usize {
        self.trusted.len + self.suspect.len + self.checking
    }

    fn is_suspect(&self, flow: Flow) -> bool {
        self.debts.get(&flow.account).is_some_and(|&debt| debt > DEBT_SUSPECT)
    }
}

/// A suspect's job that is out.
struct Sample {
    flow: Flow,
    /// How many arrivals it left in the queue.
    rest: usize,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forger_gains_nothing_from_new_connections_and_costs_others_nothing() {
        let mut door = Door::default();
        let flow = |door: &Door, party, queue| door.flow(Source { party, queue }, Slot::MAX);
        // The numbers are written out, so that loosening a limit means changing this test.
        for queue in 0..100_000 {
            assert_eq!(door.is_suspect(flow(&door, 1, u64::MAX)), queue > 2048, "after {queue} forgeries");
            door.blame(flow(&door, 1, queue), queue as Slot);
        }
        assert!(!door.is_suspect(flow(&door, 2, 0)));
        assert!(!door.is_suspect(door.flow(Source { party: 2, queue: 0 }, 0)), "nor does its victim pay");

        for _ in 0..256 {
            assert!(door.is_suspect(flow(&door, 1, 0)));
            door.note_fresh(flow(&door, 1, 0));
        }
        assert!(!door.is_suspect(flow(&door, 1, 0)), "a gateway's readings clear its name");
    }
}
