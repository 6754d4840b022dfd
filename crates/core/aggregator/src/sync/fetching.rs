//! Getting reports from peers, and giving them.

use super::scheduler::{Ask, Request};
use super::{Local, Synchronizer};
use crate::lanes::Kept;
use crate::message::{FETCH_REPORTS_MAX, FETCH_REQUESTS_MAX, Message};
use crate::{Context, Handled, Key, Misbehaviour, Stage, Table, Task, Uptime, Verification};
use bytes::Bytes;
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::report::{REPORT_BYTES_MAX, Report};
use gridsum_protocol::{Operator, OperatorSet};
use std::collections::BTreeMap;

impl Synchronizer {
    /// Notes the reports that a newly followed batch mentions, in case they do not come from their meters.
    pub fn want_mentioned(&mut self, batch: Option<&Kept>, table: &Table, cx: &Context) {
        let Some(Kept { author, passes, fails, .. }) = batch else { return };
        let author = [*author].into_iter().collect();
        passes.iter().chain(fails).for_each(|&key| self.want(author, key, table, cx));
    }

    pub fn want(&mut self, peers: OperatorSet, key: Key, table: &Table, cx: &Context) {
        if table[key].is_lacking() {
            let peers = peers.iter().filter(|&peer| peer != cx.me);
            peers.for_each(|peer| self.peers[peer.index()].fetcher.want(cx.now(), key));
        }
    }

    /// Each peer is asked for as many as its part of the window holds. On a link that is behind, all share a trickle.
    pub(super) fn request_reports(&mut self, local: &mut Local) {
        let (now, tuning) = (local.cx.now(), local.cx.tuning);
        let is_reports = |ask: &Ask| matches!(ask, Ask::Reports(_));
        let delay_ms = if local.is_admitting { tuning.fetch_delay_ms } else { 0 };
        for peer in self.scheduler.peers() {
            let (fetcher, scheduler) = (&mut self.peers[peer.index()].fetcher, &mut self.scheduler);
            fetcher.ripen(now, delay_ms, |key| local.needs(key));
            // Until the close, stragglers wait for the last reply, and so come many to a request.
            let is_urgent = !local.is_admitting || fetcher.len() >= FETCH_REPORTS_MAX;
            let requests_max = if is_urgent { FETCH_REQUESTS_MAX } else { 1 };
            while !fetcher.is_distrusted
                && scheduler.asked_of(peer).filter(|ask| is_reports(ask)).count() < requests_max
            {
                let room = match self.inflow.is_behind(local) {
                    true => tuning.trickle_bytes().saturating_sub(scheduler.awaited(now, is_reports)),
                    false => scheduler.room(peer, local.cx),
                };
                let count = room.div_ceil(REPORT_BYTES_MAX).min(FETCH_REPORTS_MAX);
                let keys =
                    fetcher.take(now, scheduler.patience_ms(), count, local.table, |key| local.needs(key));
                if keys.is_empty() {
                    break;
                }
                keys.iter().for_each(|&key| local.table[key].asked = true);
                let entries = keys.iter().map(|&key| local.table[key].entry()).collect();
                let (bytes, ask) = (keys.len() * REPORT_BYTES_MAX, Ask::Reports(keys));
                scheduler.send(peer, ask, bytes, local.cx, |request| Message::Fetch { request, entries });
            }
        }
    }

    pub(super) fn receive_reports(
        &mut self,
        from: Operator,
        request: u32,
        reports: Vec<Bytes>,
        now: Uptime,
    ) -> Handled {
        let fits = |ask: &Ask| matches!(ask, Ask::Reports(keys) if reports.len() <= keys.len());
        let bytes = reports.len() * REPORT_BYTES_MAX;
        self.scheduler.answered(now, from, request, bytes, fits).ok_or(Misbehaviour::Unneeded)?;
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
            self.peers[from.index()].fetcher.is_distrusted = true;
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
        self.inflow.note(fresh.len(), 0);
        fresh.into_iter().collect()
    }

    pub fn finish_fetch(&mut self, request: u32, local: &mut Local) {
        self.scheduler.close(request).into_iter().for_each(|request| self.end(request, local));
    }

    /// Arranges for what a request has not brought to be asked for again.
    pub(super) fn end(&mut self, Request { peer, ask, .. }: Request, local: &mut Local) {
        let peer = &mut self.peers[peer.index()];
        match ask {
            Ask::Reports(keys) => {
                keys.iter().for_each(|&key| local.table[key].asked = false);
                let again_at = local.cx.now() + local.cx.tuning.retry_ms;
                peer.fetcher.retry(again_at, keys.into_iter().filter(|&key| local.needs(key)));
            }
            Ask::Ids(after, _) => {
                peer.waiting.drop_before(after + 1);
                peer.wants_whole = true;
            }
            Ask::Lane(_) | Ask::Branch(..) => {}
        }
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

impl Local<'_> {
    /// Whether a report is still worth fetching. After the decision, only the listed ones are.
    pub(super) fn needs(&self, key: Key) -> bool {
        let (table, is_listed) = (&*self.table, self.stage == Stage::Listed);
        let is_of_use = || !table.has_enough(table[key].slot, self.cx.me);
        table[key].is_lacking() && if is_listed { table.marks(key).listed } else { is_of_use() }
    }
}
