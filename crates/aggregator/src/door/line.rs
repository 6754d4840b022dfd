//! A line at the door: one queue for each flow, served in turn.

use super::{Account, Arrival, CROWD_REPORTS, Flow, SUSPECT_JOB_REPORTS};
use gridsum_protocol::UnixMs;
use std::collections::{BTreeMap, VecDeque};

/// How many one flow gives to a job before the next has its turn.
const TURN_REPORTS: usize = 256;
/// Only a suspect, or a caller that ignores the crowd, gets this far, and is told to try again.
const LINE_REPORTS_MAX: usize = 4 * CROWD_REPORTS;

/// Flows that take turns.
#[derive(Default)]
pub(super) struct Line {
    queues: BTreeMap<Flow, VecDeque<Arrival>>,
    turns: VecDeque<Flow>,
    pub len: usize,
    /// When it was last empty.
    pub since: UnixMs,
}

impl Line {
    pub fn queued(&self, flow: Flow) -> usize {
        self.queues.get(&flow).map_or(0, VecDeque::len)
    }

    pub fn push(&mut self, now: UnixMs, arrival: Arrival) -> bool {
        // When the line is half full, only short queues may grow, so a few senders cannot fill it.
        let has_room = self.len < LINE_REPORTS_MAX / 2
            || (self.len < LINE_REPORTS_MAX && self.queued(arrival.flow) < LINE_REPORTS_MAX / 8);
        if has_room {
            self.append(now, arrival);
        }
        has_room
    }

    /// For arrivals that have had room at the door already.
    pub fn append(&mut self, now: UnixMs, arrival: Arrival) {
        if self.len == 0 {
            self.since = now;
        }
        let queue = self.queues.entry(arrival.flow).or_default();
        if queue.is_empty() {
            self.turns.push_back(arrival.flow);
        }
        queue.push_back(arrival);
        self.len += 1;
    }

    /// Takes a small job from all along the next flow's queue, so that readings cannot hide behind forgeries.
    pub fn sample(&mut self) -> Option<(Flow, Vec<Arrival>)> {
        let flow = self.turns.pop_front()?;
        let mut queue = self.queues.remove(&flow)?;
        let (len, count) = (queue.len(), queue.len().min(SUSPECT_JOB_REPORTS));
        let arrivals = (0..count).rev().filter_map(|n| queue.swap_remove_back(n * len / count)).collect();
        self.len -= count;
        if !queue.is_empty() {
            self.queues.insert(flow, queue);
            self.turns.push_back(flow);
        }
        Some((flow, arrivals))
    }

    pub fn take(&mut self, wanted: usize) -> Vec<Arrival> {
        let mut arrivals = Vec::with_capacity(wanted.min(self.len));
        while arrivals.len() < wanted
            && let Some(flow) = self.turns.pop_front()
            && let Some(queue) = self.queues.get_mut(&flow)
        {
            let count = queue.len().min(TURN_REPORTS).min(wanted - arrivals.len());
            arrivals.extend(queue.drain(..count));
            if queue.is_empty() {
                self.queues.remove(&flow);
            } else {
                self.turns.push_back(flow);
            }
        }
        self.len -= arrivals.len();
        arrivals
    }

    pub fn remove(&mut self, account: Account) -> Vec<Arrival> {
        let flows = Flow { account, queue: 0 }..=Flow { account, queue: u64::MAX };
        let arrivals: Vec<_> =
            self.queues.extract_if(flows, |_, _| true).flat_map(|(_, queue)| queue).collect();
        if !arrivals.is_empty() {
            self.turns.retain(|flow| flow.account != account);
            self.len -= arrivals.len();
        }
        arrivals
    }
}
