//! Getting reports from peers, and giving them.

use super::fetcher::Pace;
use super::{Local, Synchronizer};
use crate::message::{FETCH_REQUESTS_MAX, Message};
use crate::{Context, Handled, Key, Misbehaviour, Stage, Table, Task, Uptime, Verification, ensure};
use bytes::Bytes;
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::report::Report;
use gridsum_protocol::{Operator, OperatorSet};
use std::collections::BTreeMap;

impl Synchronizer {
    /// Notes that a peer's lane mentions a report, in case it does not come from its meter.
    pub fn want_from(&mut self, peer: Operator, key: Key, table: &Table, cx: &Context) {
        if peer != cx.me && table[key].is_lacking() {
            self.peers[peer.index()].fetcher.want(cx.now(), key);
        }
    }

    pub fn want(&mut self, peers: OperatorSet, key: Key, table: &Table, cx: &Context) {
        peers.iter().for_each(|peer| self.want_from(peer, key, table, cx));
    }

    pub fn request_reports(&mut self, local: &mut Local) {
        let patient = local.is_admitting;
        let pace = Pace {
            delay_ms: if patient { local.cx.tuning.fetch_delay_ms } else { 0 },
            retry_ms: local.cx.tuning.retry_ms,
            requests_max: if patient { 1 } else { FETCH_REQUESTS_MAX },
            listed_only: local.stage == Stage::Listed,
            me: local.cx.me,
        };
        for peer in local.cx.others() {
            while let Some((request, keys)) =
                self.peers[peer.index()].fetcher.request(local.cx.now(), local.table, pace)
            {
                let entries = keys.iter().map(|&key| local.table[key].entry()).collect();
                local.cx.send(peer, Message::Fetch { request, entries });
            }
        }
    }

    pub fn receive_reports(
        &mut self,
        from: Operator,
        request: u32,
        reports: Vec<Bytes>,
        now: Uptime,
    ) -> Handled {
        ensure(self.peers[from.index()].fetcher.accept(now, request, reports.len()), Misbehaviour::Unneeded)?;
        self.tasks.push_back(Task::Receive { from, request, reports });
        Ok(())
    }

    /// Picks from a reply the reports that are to be stored. [`Self::finish_fetch`] follows once they are.
    pub fn take_fetched(
        &mut self,
        from: Operator,
        reports: Vec<(Slot, Report)>,
        signed: &[bool],
        local: &mut Local,
    ) -> Vec<(Key, Bytes)> {
        if signed.contains(&false) {
            self.peers[from.index()].fetcher.distrust();
            local.cx.blame(Misbehaviour::ForgedReport);
        }
        let mut fresh = BTreeMap::new();
        for ((slot, report), &signed) in reports.into_iter().zip(signed) {
            let key = local
                .table
                .find(&Entry { slot, id: report.id() })
                .filter(|&key| local.table[key].is_lacking());
            match key {
                Some(key) if signed => drop(fresh.insert(key, report.bytes().clone())),
                Some(key) => local.table[key].verification = Verification::Forged,
                None => {}
            }
        }
        local.cx.counters.fetched += fresh.len() as u64;
        fresh.into_iter().collect()
    }

    pub fn finish_fetch(&mut self, from: Operator, request: u32, local: &mut Local) {
        self.peers[from.index()].fetcher.finish(local.cx.now(), request, local.table);
    }

    pub fn serve_fetch(
        &mut self,
        to: Operator,
        request: u32,
        entries: Vec<Entry>,
        local: &mut Local,
    ) -> Handled {
        let queued = self.peers[to.index()].supplier.push(request, entries);
        self.serve_next(to, local);
        queued
    }

    pub fn send_reports(&mut self, to: Operator, request: u32, reports: Vec<Bytes>, local: &mut Local) {
        local.cx.send(to, Message::Reports { request, reports });
        self.peers[to.index()].supplier.finish();
        self.serve_next(to, local);
    }

    pub fn serve_next(&mut self, to: Operator, local: &mut Local) {
        // Votes run against timeouts, and need no reports.
        let busy = local.is_voting || local.has_backlog;
        if let Some((request, entries)) = self.peers[to.index()].supplier.take(local.cx.now(), busy) {
            let keys = entries.iter().filter_map(|entry| local.table.find(entry));
            let reports = local.table.locate(keys.filter(|&key| local.table[key].is_held()));
            self.peers[to.index()].supplier.charge(local.cx.now(), &reports);
            self.tasks.push_back(Task::Serve { to, request, reports });
        }
    }
}
