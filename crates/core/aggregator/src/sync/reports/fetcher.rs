//! Fetching the reports that lanes mention and this operator lacks.

use super::congestion::CongestionDetector;
use super::wanted::WantedReports;
use crate::lanes::KnownBatch;
use crate::message::{FETCH_REPORTS_MAX, FETCH_REQUESTS_MAX, Message};
use crate::params::{BELATED_REPLIES_MAX, DEBT_SHARE};
use crate::sync::RoundState;
use crate::sync::scheduler::{Ask, Scheduler};
use crate::{Context, Key, Misbehaviour, Stage, Table, Task, ensure};
use bytes::Bytes;
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::report::{REPORT_BYTES_MAX, Report};
use gridsum_protocol::{Operator, OperatorSet, Threshold};
use std::collections::BTreeMap;

/// Lets this module, and no other, write whether a report has been asked for in the [`Table`].
pub(crate) struct Owner(());

const OWNER: Owner = Owner(());

pub(crate) struct ReportFetcher {
    /// By operator, the reports to ask it for.
    wanted: Vec<WantedReports>,
    /// The peers that have served a forged report. No honest one does, and forgeries are slow to check, so these are
    /// asked for nothing more.
    distrusted: OperatorSet,
    congestion: CongestionDetector,
    /// By operator, the lost requests whose replies are taken all the same: each one's number, and how many reports it was
    /// for, until the reply comes. None is ever removed, so a liar gains only a few jobs in all.
    belated: Vec<Vec<(u32, Option<usize>)>>,
}

/// What a reply has brought.
pub(crate) struct Fetched {
    /// The reports that are to be stored.
    pub fresh: Vec<(Key, Bytes)>,
    /// The reports that turn out not to be signed by their meters. An id covers the signature, so no better copy exists.
    pub forged: Vec<Key>,
}

impl ReportFetcher {
    pub fn new(threshold: Threshold) -> Self {
        Self {
            wanted: threshold.operators().map(|_| WantedReports::default()).collect(),
            distrusted: OperatorSet::default(),
            congestion: CongestionDetector::default(),
            belated: vec![Vec::new(); threshold.size()],
        }
    }

    /// Notes the reports that a newly followed batch mentions, in case they do not come from their meters.
    pub fn want_mentioned(&mut self, batch: Option<&KnownBatch>, table: &Table, cx: &Context) {
        let Some(KnownBatch { author, passes, fails, were_passes_stored, .. }) = batch else { return };
        let author = [*author].into_iter().collect();
        let passes = if *were_passes_stored { Default::default() } else { passes.unpack() };
        passes.iter().chain(fails).for_each(|&key| self.want(author, key, table, cx));
    }

    /// Has a report fetched from any of these peers, if it is lacking.
    pub fn want(&mut self, peers: OperatorSet, key: Key, table: &Table, cx: &Context) {
        if table[key].is_lacking() {
            let peers = peers.iter().filter(|&peer| peer != cx.me);
            peers.for_each(|peer| self.wanted[peer.index()].add(cx.now(), key));
        }
    }

    /// Picks from a checked reply the reports that were lacking. `signed` says which of them their meters signed.
    pub fn take_fetched(
        &mut self,
        from: Operator,
        reports: Vec<(Slot, Report)>,
        signed: &[bool],
        table: &Table,
        cx: &mut Context,
    ) -> Fetched {
        if signed.contains(&false) {
            self.distrusted.insert(from);
            cx.blame(Misbehaviour::ForgedReport);
        }
        let (mut fresh, mut forged) = (BTreeMap::new(), Vec::new());
        for ((slot, report), &signed) in reports.into_iter().zip(signed) {
            let key = table.find(&Entry { slot, id: report.id() }).filter(|&key| table[key].is_lacking());
            match key {
                Some(key) if signed => drop(fresh.insert(key, report.bytes().clone())),
                Some(key) => forged.push(key),
                None => {}
            }
        }
        cx.counters.fetched += fresh.len() as u64;
        self.congestion.note(fresh.len(), 0);
        Fetched { fresh: fresh.into_iter().collect(), forged }
    }

    /// Notes the reports that meters have just brought.
    ///
    /// If the link is so full that the lanes are late too, peers' passes cannot show that a report was overtaken. All
    /// are then taken to be.
    pub(in crate::sync) fn note_admitted(&mut self, reports: &[Key], are_lanes_late: bool, table: &Table) {
        let is_overtaken = |key: Key| are_lanes_late || !table[key].attesters().is_empty();
        self.congestion.note(reports.len(), reports.iter().filter(|key| is_overtaken(**key)).count());
    }

    pub(in crate::sync) fn tick(&mut self, cx: &Context) {
        self.congestion.tick(cx.now(), cx.tuning.fetch_delay_ms);
    }

    /// Whether meters' reports are queueing on the link. That counts for nothing after the cutoff, or any sender could
    /// use it to delay the totals.
    pub(in crate::sync) fn is_link_congested(&self, state: RoundState) -> bool {
        state.is_admitting && self.congestion.is_congested()
    }

    pub(in crate::sync) fn distrusts(&self, peer: Operator) -> bool {
        self.distrusted.contains(peer)
    }

    /// A peer's *debt*: how many reports it has mentioned that were lacking here. Some may have come since.
    pub(in crate::sync) fn debt(&self, peer: Operator) -> usize {
        self.wanted[peer.index()].len()
    }

    /// How many peers owe more reports than one request to a new peer would bring.
    pub(in crate::sync) fn peers_owing_much(&self, cx: &Context) -> usize {
        let few = cx.tuning.window_floor_bytes / REPORT_BYTES_MAX;
        self.wanted.iter().filter(|wanted| wanted.len() > few).count()
    }

    /// Strikes the reports that have come off the debts that stop a lane, which may let it go on.
    ///
    /// That takes a pass over the whole debt. So one that is many times `debt_max` is left to shrink as it is fetched.
    pub(in crate::sync) fn recount_debts(
        &mut self,
        debt_max: usize,
        state: RoundState,
        table: &Table,
        cx: &Context,
    ) {
        let is_near_the_limit = |debt: usize| (1..DEBT_SHARE).contains(&(debt / debt_max));
        for wanted in self.wanted.iter_mut().filter(|wanted| is_near_the_limit(wanted.len())) {
            wanted.retain(|key| is_needed(key, state, table, cx.me));
        }
    }

    /// Asks each peer for as many reports as its part of the window holds. On a congested link, all peers together
    /// are asked for only a trickle.
    pub(in crate::sync) fn request(
        &mut self,
        scheduler: &mut Scheduler,
        state: RoundState,
        table: &mut Table,
        cx: &mut Context,
    ) {
        let (now, tuning, me) = (cx.now(), cx.tuning, cx.me);
        let is_reports = |ask: &Ask| matches!(ask, Ask::Reports(_));
        let delay_ms = if state.is_admitting { tuning.fetch_delay_ms } else { 0 };
        let is_congested = self.is_link_congested(state);
        for peer in scheduler.peers() {
            let wanted = &mut self.wanted[peer.index()];
            wanted.note_overdue(now, delay_ms, |key| is_needed(key, state, table, me));
            // Before the cutoff, a few reports wait for the last request's reply, so that many come to one request.
            let is_urgent = !state.is_admitting || wanted.len() >= FETCH_REPORTS_MAX;
            let is_probed = scheduler.asked_of(peer).any(Ask::is_probe);
            let requests_max = if is_urgent { FETCH_REQUESTS_MAX } else { 1 + usize::from(is_probed) };
            while !self.distrusted.contains(peer)
                && scheduler.asked_of(peer).filter(|ask| is_reports(ask)).count() < requests_max
            {
                let room = match is_congested {
                    true => tuning.trickle_bytes().saturating_sub(scheduler.awaited(now, is_reports)),
                    false => scheduler.room(peer, cx),
                };
                let count = room.div_ceil(REPORT_BYTES_MAX).min(FETCH_REPORTS_MAX);
                let is_needed = |key| is_needed(key, state, table, me);
                let keys = wanted.take(now, scheduler.patience_ms(), count, table, is_needed);
                if keys.is_empty() {
                    break;
                }
                keys.iter().for_each(|&key| table.set_asked(OWNER, key, true));
                let entries = keys.iter().map(|&key| table.entry(key)).collect();
                let (bytes, ask) = (keys.len() * REPORT_BYTES_MAX, Ask::Reports(keys));
                scheduler.send(peer, ask, bytes, cx, |request| Message::Fetch { request, entries });
            }
        }
    }

    /// Takes back the reports of a request that is over. The peer is asked again later for those that are still needed.
    pub(in crate::sync) fn retry_later(
        &mut self,
        peer: Operator,
        keys: Vec<Key>,
        state: RoundState,
        table: &mut Table,
        cx: &Context,
    ) {
        keys.iter().for_each(|&key| table.set_asked(OWNER, key, false));
        let needed = keys.into_iter().filter(|&key| is_needed(key, state, table, cx.me));
        self.wanted[peer.index()].retry(cx.now() + cx.tuning.retry_ms, needed);
    }

    /// Has the reply to a lost request taken if it still comes. A peer that lags may need longer for each reply than it is
    /// given, and would otherwise only ever answer requests that have been given up.
    pub(in crate::sync) fn expect_belated(&mut self, peer: Operator, request: u32, reports: usize) {
        let belated = &mut self.belated[peer.index()];
        if reports > 0 && belated.len() < BELATED_REPLIES_MAX {
            belated.push((request, Some(reports)));
        }
    }

    /// Takes the reply to a [`Message::Fetch`], if one is awaited, and returns the job that checks its signatures.
    pub(in crate::sync) fn accept_reply(
        &mut self,
        from: Operator,
        request: u32,
        reports: Vec<Bytes>,
        scheduler: &mut Scheduler,
        cx: &Context,
    ) -> Result<Task, Misbehaviour> {
        // It may have to wait for a core, so it must be no longer than an honest one.
        ensure(reports.iter().all(|report| report.len() <= REPORT_BYTES_MAX), Misbehaviour::ForgedReport)?;
        let fits = |ask: &Ask| matches!(ask, Ask::Reports(keys) if reports.len() <= keys.len());
        let bytes = reports.len() * REPORT_BYTES_MAX;
        let is_awaited = scheduler.answered(cx.now(), from, request, bytes, fits).is_some();
        let belated = self.belated[from.index()].iter_mut().find(|(number, _)| *number == request);
        let is_belated =
            belated.and_then(|(_, asked)| asked.take()).is_some_and(|asked| reports.len() <= asked);
        ensure(is_awaited || is_belated, Misbehaviour::Unneeded)?;
        Ok(Task::Receive { from, request, reports })
    }
}

/// Whether a report is still worth fetching. Once there is a list, only the listed ones are.
fn is_needed(key: Key, state: RoundState, table: &Table, me: Operator) -> bool {
    table[key].is_lacking()
        && match state.stage {
            Stage::Listed => table.inclusion(key).listed,
            _ => !table.has_enough(table.slot(key), me),
        }
}
