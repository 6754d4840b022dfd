//! Getting reports from peers, and giving them.

use super::Round;
use crate::Origin;
use crate::fetcher::Pace;
use crate::job::{Located, Task};
use crate::message::{FETCH_REQUESTS_MAX, Message};
use crate::table::{Judgement, Key};
use bytes::Bytes;
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::report::Report;
use gridsum_protocol::{Operator, OperatorSet};
use std::collections::BTreeMap;

impl Round {
    /// Notes that a peer's lane mentions a report, in case it does not come from its meter.
    pub(super) fn want_from(&mut self, peer: Operator, key: Key) {
        if peer != self.me && self.table[key].is_lacking() {
            self.peers[peer.index()].fetcher.want(self.now, key);
        }
    }

    pub(super) fn want_from_all(&mut self, peers: OperatorSet, key: Key) {
        peers.iter().for_each(|peer| self.want_from(peer, key));
    }

    pub(super) fn request_reports(&mut self) {
        let patient = self.admitting;
        let pace = Pace {
            delay_ms: if patient { self.tuning.fetch_delay_ms } else { 0 },
            retry_ms: self.tuning.retry_ms,
            requests_max: if patient { 1 } else { FETCH_REQUESTS_MAX },
            listed_only: self.count.is_some(),
            me: self.me,
        };
        for peer in self.seat.counterparts().map(|peer| peer.operator) {
            while let Some((request, keys)) =
                self.peers[peer.index()].fetcher.request(self.now, &mut self.table, pace)
            {
                let entries = keys.iter().map(|&key| self.table[key].entry()).collect();
                self.send(peer, Message::Fetch { request, entries });
            }
        }
    }

    pub(super) fn receive_reports(&mut self, from: Operator, request: u32, reports: Vec<Bytes>) {
        if self.peers[from.index()].fetcher.accept(self.now, request, reports.len()) {
            self.services.push_back(Task::Receive { from, request, reports });
        }
    }

    pub(super) fn take_fetched(
        &mut self,
        from: Operator,
        request: u32,
        reports: Vec<(Slot, Report)>,
        signed: &[bool],
    ) {
        if signed.contains(&false) {
            self.peers[from.index()].fetcher.distrust();
        }
        let mut fresh = BTreeMap::new();
        for ((slot, report), &signed) in reports.into_iter().zip(signed) {
            let key =
                self.table.find(&Entry { slot, id: report.id() }).filter(|&key| self.table[key].is_lacking());
            match key {
                Some(key) if signed => drop(fresh.insert(key, report.bytes().clone())),
                Some(key) => self.table[key].judgement = Judgement::Forged,
                None => {}
            }
        }
        self.counters.fetched += fresh.len() as u64;
        self.spool(fresh.into_iter().collect(), Origin::Peer);
        self.peers[from.index()].fetcher.finish(self.now, request, &mut self.table);
    }

    pub(super) fn serve_fetch(&mut self, to: Operator, request: u32, entries: Vec<Entry>) {
        self.peers[to.index()].supplier.push(request, entries);
        self.serve_next(to);
    }

    pub(super) fn send_reports(&mut self, to: Operator, request: u32, reports: Vec<Bytes>) {
        self.send(to, Message::Reports { request, reports });
        self.peers[to.index()].supplier.finish();
        self.serve_next(to);
    }

    pub(super) fn serve_next(&mut self, to: Operator) {
        // Votes run against timeouts, and need no reports.
        let voting = self.vote.started && self.vote.decision.is_none();
        let busy = voting || self.due > 0;
        if let Some((request, entries)) = self.peers[to.index()].supplier.take(self.now, busy) {
            let keys = entries.iter().filter_map(|entry| self.table.find(entry));
            let reports = self.locate(keys.filter(|&key| self.table[key].is_held()));
            self.peers[to.index()].supplier.charge(self.now, &reports);
            self.services.push_back(Task::Serve { to, request, reports });
        }
    }

    /// Forgets a report that the disk did not give back, and asks for it again.
    pub(super) fn lose(&mut self, &Located { key, place, .. }: &Located) {
        let candidate = &mut self.table[key];
        // It may have been fetched anew since the job was made; then only the job needs doing again.
        let current = candidate.place.filter(|current| *current != place);
        candidate.place = current;
        if let Some(current) = current {
            return self.store(key, current, false);
        }
        let mentioners = OperatorSet(candidate.passes.0 | candidate.fails.0);
        self.counters.unreadable += 1;
        self.excuse(key);
        self.want_from_all(mentioners, key);
        self.recount_if_stuck(key);
    }
}
