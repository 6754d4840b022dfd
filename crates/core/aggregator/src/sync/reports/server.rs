//! Serving a peer's requests for reports, at a pace that a busy node can afford.
//!
//! A liar can ask without end, and for reports that each lie in a chunk of their own, which makes a read for each. An
//! honest peer lacks either a few reports or long runs of them. So two rules cost an honest one little:
//!
//! - While this node is busy, a peer must wait after each request in proportion to what that request cost.
//! - A peer has a *ration* of reads. Beyond it, it waits far longer for each, until the cutoff.

use crate::message::{FETCH_REPORTS_MAX, FETCH_REQUESTS_MAX, PUSH};
use crate::params::{
    CHUNKS_PER_READ, METERS_PER_RATIONED_READ, RATIONED_READS_MIN, SERVE_CHUNK_US, SERVE_REPORT_US,
    UNRATIONED_READ_MS,
};
use crate::sync::RoundState;
use crate::{Context, Handled, Located, Message, Misbehaviour, Table, Task, Uptime, ensure};
use bytes::Bytes;
use gridsum_protocol::lane::Entry;
use gridsum_protocol::{Operator, Threshold};
use std::collections::{BTreeSet, VecDeque};

pub(in crate::sync) struct ReportServer {
    /// By operator.
    queues: Vec<RequestQueue>,
}

impl ReportServer {
    pub fn new(threshold: Threshold) -> Self {
        Self { queues: threshold.operators().map(|_| RequestQueue::default()).collect() }
    }

    /// Queues a peer's request, unless it is more than an honest peer would ask.
    pub fn queue(&mut self, from: Operator, request: u32, entries: Vec<Entry>) -> Handled {
        self.queues[from.index()].push(request, entries)
    }

    /// The job that reads the reports for a peer's next request, if its turn has come. [`Self::send`] must follow.
    ///
    /// A report that is not known to be signed is left out, since a peer that is served a forgery never asks again.
    pub fn next_task(&mut self, to: Operator, state: RoundState, table: &Table, now: Uptime) -> Option<Task> {
        let queue = &mut self.queues[to.index()];
        if state.is_admitting && now < queue.over_ration_until {
            return None;
        }
        // Votes run against timeouts, and need no reports.
        let (request, entries) = queue.take(now, state.is_voting || state.has_backlog)?;
        table.prefetch(entries.iter().map(|entry| entry.slot));
        let keys = entries.iter().filter_map(|entry| table.find(entry));
        let reports = table.locate(keys.filter(|&key| table[key].is_held()));
        queue.charge(now, &reports, table.slots());
        Some(Task::Serve { to, request, reports })
    }

    /// Sends the reports that such a job has read.
    pub fn send(&mut self, to: Operator, request: u32, reports: Vec<Bytes>, cx: &mut Context) {
        cx.send(to, Message::Reports { request, reports });
        self.queues[to.index()].is_serving &= request == PUSH;
    }
}

/// One peer's requests. They are served one at a time.
#[derive(Default)]
struct RequestQueue {
    waiting: VecDeque<(u32, Vec<Entry>)>,
    /// A job is reading the reports for one request.
    is_serving: bool,
    /// Until then, a busy node does not begin the next.
    next_turn: Uptime,
    /// How many reads the peer has caused. Neighbouring chunks share one.
    reads: usize,
    /// Until then, or until the cutoff, not even an idle node begins the next.
    over_ration_until: Uptime,
}

impl RequestQueue {
    fn push(&mut self, request: u32, entries: Vec<Entry>) -> Handled {
        ensure(entries.len() <= FETCH_REPORTS_MAX, Misbehaviour::MalformedRequest)?;
        ensure(
            self.waiting.len() + usize::from(self.is_serving) < FETCH_REQUESTS_MAX,
            Misbehaviour::Overflow,
        )?;
        self.waiting.push_back((request, entries));
        Ok(())
    }

    fn take(&mut self, now: Uptime, is_busy: bool) -> Option<(u32, Vec<Entry>)> {
        if self.is_serving || (is_busy && now < self.next_turn) {
            return None;
        }
        let request = self.waiting.pop_front()?;
        self.is_serving = true;
        Some(request)
    }

    /// Makes the peer wait for what it costs to read and send these reports.
    fn charge(&mut self, now: Uptime, reports: &[Located], meters: usize) {
        let chunks: BTreeSet<_> = reports.iter().map(|report| report.location.chunk()).collect();
        let cost_us = chunks.len() * SERVE_CHUNK_US + reports.len() * SERVE_REPORT_US;
        self.next_turn = now + (cost_us / 1000) as u64;
        let runs = chunks.iter().filter(|&chunk| !chunks.contains(&(chunk + 1))).count();
        let reads = runs + chunks.len() / CHUNKS_PER_READ;
        self.reads += reads;
        if self.reads > RATIONED_READS_MIN + meters / METERS_PER_RATIONED_READ {
            self.over_ration_until = now + reads as u64 * UNRATIONED_READ_MS;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Stage;
    use crate::reports::{Key, Location};
    use crate::testing::entry;

    #[test]
    fn a_busy_node_makes_a_peer_wait_for_each_chunk_and_each_report() {
        let located = |index: u32| Located {
            key: Key(0),
            entry: entry(0, 1),
            location: Location::new(index % 10, 0),
            signed: true,
        };
        let mut queue = RequestQueue::default();
        queue.charge(Uptime(100), &Vec::from_iter((0..100).map(located)), 0);
        queue.push(0, vec![entry(0, 1); FETCH_REPORTS_MAX]).unwrap();
        let paid_ms = 100 + (10 * SERVE_CHUNK_US + 100 * SERVE_REPORT_US) as u64 / 1000;
        assert_eq!([paid_ms - 1, paid_ms].map(|now| queue.take(Uptime(now), true).is_some()), [false, true]);
    }

    #[test]
    fn any_one_pass_over_the_log_is_within_the_ration_and_endless_scattered_requests_are_not() {
        const METERS: usize = 2_000_000;
        let ask = |server: &mut ReportServer, step: usize| {
            let located = |chunk| Located {
                key: Key(0),
                entry: entry(0, 1),
                location: Location::new(chunk, 0),
                signed: true,
            };
            let reports = Vec::from_iter((0..METERS as u32 / 32).step_by(step).map(located));
            reports
                .chunks(FETCH_REPORTS_MAX)
                .for_each(|request| server.queues[0].charge(Uptime(0), request, METERS));
        };
        let is_served = |server: &mut ReportServer, is_admitting| {
            let state = RoundState {
                stage: Stage::Listed,
                is_admitting,
                has_backlog: false,
                is_voting: false,
                is_decided: false,
                held_back: Default::default(),
            };
            server.queues[0].is_serving = false;
            server.queue(Operator(1), 0, Vec::new()).unwrap();
            server.next_task(Operator(1), state, &Table::new(1), Uptime(1)).is_some()
        };
        for step in [1, 2, 3, 7] {
            let mut server = ReportServer::new(Threshold::new(7).unwrap());
            ask(&mut server, step);
            assert!(is_served(&mut server, true));
            (0..4).for_each(|_| ask(&mut server, 7));
            assert_eq!([true, false].map(|is_admitting| is_served(&mut server, is_admitting)), [false, true]);
        }
    }

    #[test]
    fn the_request_that_is_being_served_counts_towards_the_limit() {
        let mut queue = RequestQueue::default();
        queue.push(0, Vec::new()).unwrap();
        queue.take(Uptime(0), false).unwrap();
        assert_eq!(
            (1..99).filter(|&request| queue.push(request, Vec::new()).is_ok()).count(),
            FETCH_REQUESTS_MAX - 1
        );
    }
}
