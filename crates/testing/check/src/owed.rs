//! What one interval is owed, worked out from the fault list alone. Safety is owed always.

use crate::Links;
use crate::committee::Committee;
use crate::fault::{Fault, Kind, Nodes, STRIKE_SLACK_MS};
use crate::scenario::{Reading, Scenario};
use std::ops::BitOr;

/// Totals are due this long after the close.
pub const DEADLINE_MS: f64 = 120_000.0;

/// What that deadline leaves after production's cutoff. A scenario's earlier cutoff buys no more.
pub const CLOSING_MS: f64 = 60_000.0;

/// A record shows when a reading left, not when it arrived. On adequate links, one sent this long before the
/// cutoff must be counted.
pub const MARGIN_MS: f64 = 3_000.0;

/// One trip on an idle link, together with the error between the clocks of two machines.
pub const TRANSIT_MS: f64 = 250.0;

/// Delays and clock errors up to these are an ordinary network, and excuse nothing.
const ORDINARY_DELAY_MS: f64 = 500.0;
const ORDINARY_SKEW_MS: f64 = 1_000.0;

/// One-way trips for a connection, a secure handshake and the report.
const TRIPS_TO_DELIVER: f64 = 5.0;

/// A node that comes back takes readings again within this time.
const RECOVERY_MS: f64 = 5_000.0;

/// A meter without an answer tries each node again within this time.
const RETRY_MS: f64 = 10_000.0;

pub struct Owed<'a> {
    scenario: &'a Scenario,
    pub committee: Committee,
    pub interval: usize,
    close_ms: f64,
    /// The nodes that have a worker that is faulty, or apart from the largest healthy group, at any time up to the deadline.
    pub faulty: Nodes,
    /// Totals are owed by the deadline.
    pub deadline: bool,
    /// Totals are owed within [`CLOSING_MS`] of the cutoff.
    pub closing: bool,
    /// Enough healthy workers are connected when the run ends, so every total and every answer is owed by then.
    pub completion: bool,
    /// The nodes that may go back on their word: liars, and those that lost their disk.
    pub untrusted: Nodes,
    /// For each node, the last send that surely reaches it before it stops taking readings.
    last_send_ms: Vec<f64>,
    /// The cutoff by the fastest clock. Before it, nothing can be known to be late.
    pub first_cutoff_ms: f64,
    /// Nothing sent after this can be counted. A liar can pass readings right up to the decision.
    pub countable_until_ms: f64,
    /// Nodes that are down from this time after the close to the end of the run.
    gone: Vec<(f64, Nodes)>,
}

impl<'a> Owed<'a> {
    pub fn new(scenario: &'a Scenario, interval: usize) -> Self {
        let close_ms = interval as f64 * scenario.interval_ms;
        let committee = scenario.committee;
        let during = |from_ms: f64, to_ms: f64| {
            let faults = scenario.faults.iter().filter(|f| f.overlaps(close_ms + from_ms, close_ms + to_ms));
            Window { committee, faults: faults.collect() }
        };
        // A lost disk is a fault for every interval that opened before the restart and is still undecided.
        let since_opening = |to_ms| during(-scenario.interval_ms, to_ms);

        let (faulty, is_bearable) = during(0.0, DEADLINE_MS).damage(&since_opening(DEADLINE_MS));
        let deadline = is_bearable && scenario.cutoff_ms < DEADLINE_MS;
        let closed_by_ms = scenario.cutoff_ms + CLOSING_MS;
        let closing = during(0.0, closed_by_ms).damage(&since_opening(closed_by_ms)).1;
        let decided_by_ms = if deadline { DEADLINE_MS } else { f64::MAX };
        let completion = during(f64::MAX, f64::MAX).damage(&since_opening(decided_by_ms)).1;

        let undecided = during(0.0, decided_by_ms);
        let liars = undecided.struck(|kind| kind == Kind::Lie);
        let behind_ms = committee.all().iter().map(|node| undecided.behind_ms(node)).fold(0.0, f64::max);
        let ahead_ms = committee.all().iter().map(|node| undecided.ahead_ms(node)).fold(0.0, f64::max);
        let lateness_ms = if liars.count() > 0 { f64::INFINITY } else { behind_ms + TRANSIT_MS };
        let margin_ms = if scenario.links == Links::Local { TRANSIT_MS } else { MARGIN_MS };

        let gone = (scenario.faults.iter())
            .filter(|f| scenario.faults_are_timed && f.kind.silences())
            .filter(|f| f.until_s.is_none() && f.worker.is_none())
            .map(|f| (f.at_ms() + STRIKE_SLACK_MS - close_ms, f.nodes));
        Self {
            scenario,
            committee,
            interval,
            close_ms,
            faulty,
            deadline,
            closing,
            completion,
            untrusted: liars | since_opening(decided_by_ms).struck(Kind::loses_disk),
            last_send_ms: during(0.0, scenario.cutoff_ms).last_send_ms(scenario.cutoff_ms, margin_ms),
            first_cutoff_ms: scenario.cutoff_ms - ahead_ms,
            countable_until_ms: scenario.cutoff_ms + lateness_ms,
            gone: gone.collect(),
        }
    }

    /// The honest nodes that a reading first sent at `sent_ms` surely reached on time, on adequate links.
    pub fn reached(&self, reading: &Reading, sent_ms: f64) -> Nodes {
        let cutoff_ms = self.scenario.cutoff_ms;
        let needed_from_ms = if reading.retries { sent_ms.max(cutoff_ms - RETRY_MS) } else { sent_ms };
        let away = (self.faults(needed_from_ms - RECOVERY_MS, cutoff_ms + TRANSIT_MS))
            .filter(|fault| fault.kind.silences())
            .fold(self.untrusted, |nodes, fault| nodes | fault.nodes);
        reading.targets.filter(|node| !away.contains(node) && sent_ms <= self.last_send_ms[node as usize - 1])
    }

    /// Whether the node is down for good at this time after the close.
    pub fn is_gone(&self, node: u32, time_ms: f64) -> bool {
        self.gone.iter().any(|&(since_ms, nodes)| nodes.contains(node) && since_ms < time_ms)
    }

    /// Whether one partition kept any five nodes apart from before the close could begin until `time_ms`.
    pub fn is_split_until(&self, time_ms: f64) -> bool {
        let ahead_ms: f64 = self.scenario.faults.iter().map(|fault| fault.offset_ms.max(0.0)).sum();
        let from_ms = self.close_ms + self.scenario.cutoff_ms - ahead_ms - STRIKE_SLACK_MS;
        self.scenario.faults_are_timed
            && self.scenario.faults.iter().any(|fault| {
                let largest_side = fault.nodes.count().max(self.committee.size - fault.nodes.count());
                (fault.kind == Kind::Partition
                    && fault.worker.is_none()
                    && largest_side < self.committee.quorum())
                    && (fault.at_ms() <= from_ms && self.close_ms + time_ms < fault.until_ms())
            })
    }

    /// The faults in force at any time between these two, counted from the close.
    pub fn faults(&self, from_ms: f64, to_ms: f64) -> impl Iterator<Item = &Fault> {
        let (from_ms, to_ms) = (self.close_ms + from_ms, self.close_ms + to_ms);
        self.scenario.faults.iter().filter(move |fault| fault.overlaps(from_ms, to_ms))
    }
}

/// The faults of some span of time, taken as if all were in force throughout.
struct Window<'a> {
    committee: Committee,
    faults: Vec<&'a Fault>,
}

impl Window<'_> {
    fn struck(&self, by: impl Fn(Kind) -> bool) -> Nodes {
        self.faults
            .iter()
            .filter(|fault| by(fault.kind))
            .map(|fault| fault.nodes)
            .fold(Nodes::default(), Nodes::bitor)
    }

    /// The nodes that have a faulty worker, and whether totals are owed all the same: no slice has more than `f` faulty
    /// workers, and `f + 1` nodes have none. A disk that is lost within `since_opening` counts too.
    fn damage(&self, since_opening: &Self) -> (Nodes, bool) {
        let of_slice =
            |slice| self.of_slice(slice).faulty(since_opening.of_slice(slice).struck(Kind::loses_disk));
        let by_slice = Vec::from_iter((0..self.committee.workers).map(of_slice));
        let faulty = by_slice.iter().copied().fold(Nodes::default(), Nodes::bitor);
        let all_decide = by_slice.iter().all(|faulty| faulty.count() <= self.committee.faults());
        (faulty, all_decide && self.committee.size - faulty.count() >= self.committee.witnesses())
    }

    fn of_slice(&self, slice: u32) -> Self {
        let hits =
            |fault: &&Fault| fault.worker.is_none_or(|worker| worker % self.committee.workers == slice);
        Self { faults: self.faults.iter().copied().filter(hits).collect(), ..*self }
    }

    /// Everyone outside the largest group of healthy nodes that all reach each other.
    fn faulty(&self, forgetful: Nodes) -> Nodes {
        let broken = forgetful | self.struck(|kind| kind.silences() || kind == Kind::Lie);
        let healthy = self.committee.all().filter(|node| {
            !broken.contains(node)
                && self.delay_ms(node) <= ORDINARY_DELAY_MS
                && self.ahead_ms(node).max(self.behind_ms(node)) <= ORDINARY_SKEW_MS
        });
        let connected = |a, b| {
            self.faults
                .iter()
                .all(|f| f.kind != Kind::Partition || f.nodes.contains(a) == f.nodes.contains(b))
        };
        let groups = healthy.iter().map(|a| healthy.filter(|b| connected(a, b)));
        let largest = groups.max_by_key(|group| group.count()).unwrap_or_default();
        self.committee.all().filter(|node| !largest.contains(node))
    }

    fn last_send_ms(&self, cutoff_ms: f64, margin_ms: f64) -> Vec<f64> {
        let liars = self.struck(|kind| kind == Kind::Lie);
        let nodes = self.committee.all();
        let own_end_ms = |node| if liars.contains(node) { f64::MIN } else { cutoff_ms - self.ahead_ms(node) };
        // A node also stops once `2f` others have, whatever its own clock says.
        let mut ends_ms = Vec::from_iter(nodes.iter().map(own_end_ms));
        ends_ms.sort_by(f64::total_cmp);
        let last_ms = |node| {
            // A clock far behind may not have opened the interval yet.
            if self.behind_ms(node) > ORDINARY_SKEW_MS {
                return f64::MIN;
            }
            // The margin is there to absorb delay and skew, so they excuse only what goes beyond it.
            let journey_ms = TRANSIT_MS + TRIPS_TO_DELIVER * self.delay_ms(node);
            (own_end_ms(node).min(ends_ms[2 * self.committee.faults() - 1]) - journey_ms)
                .min(cutoff_ms - margin_ms)
        };
        nodes.iter().map(last_ms).collect()
    }

    fn delay_ms(&self, node: u32) -> f64 {
        self.sum(Kind::Slow, node, |fault| fault.delay_ms)
    }

    fn ahead_ms(&self, node: u32) -> f64 {
        self.sum(Kind::Skew, node, |fault| fault.offset_ms.max(0.0))
    }

    fn behind_ms(&self, node: u32) -> f64 {
        self.sum(Kind::Skew, node, |fault| (-fault.offset_ms).max(0.0))
    }

    fn sum(&self, kind: Kind, node: u32, amount: impl Fn(&Fault) -> f64) -> f64 {
        self.faults.iter().filter(|f| f.kind == kind && f.nodes.contains(node)).map(|f| amount(f)).sum()
    }
}
