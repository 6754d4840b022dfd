//! Fetching the reports that lanes mention and this operator lacks.

use super::congestion::CongestionDetector;
use super::wanted::WantedReports;
use crate::lanes::KnownBatch;
use crate::message::{FETCH_REPORTS_MAX, FETCH_REQUESTS_MAX, Message, PUSH, PUSHES_MAX};
use crate::params::{DEBT_SHARE, WHOLE_LEAD_MS};
use crate::sync::RoundState;
use crate::sync::scheduler::{Ask, Scheduler};
use crate::{Context, Key, Misbehaviour, Stage, Table, Task, Uptime, ensure};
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
    /// By operator.
    yields: Vec<Yield>,
    /// The replies whose checks are the round's own work, and not yet done: each one's request, and when it came.
    at_the_cores: Vec<(u32, Uptime)>,
    /// Until then a delayed round leaves alone the debts of the peers that are held back.
    next_recount: Uptime,
}

/// What one peer's replies have brought.
#[derive(Clone, Copy, Default)]
struct Yield {
    /// How many of them wait for their jobs.
    unchecked: usize,
    /// How many it has sent unasked.
    pushes: usize,
    /// The reports in them, and one more for each reply.
    received: usize,
    /// Those that were lacking, and when the last of these came.
    fresh: usize,
    last_fresh: Option<Uptime>,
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
            at_the_cores: Vec::new(),
            next_recount: Uptime::default(),
            yields: vec![Yield::default(); threshold.size()],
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
        self.note_checked(from, fresh.len(), cx);
        Fetched { fresh: fresh.into_iter().collect(), forged }
    }

    pub(in crate::sync) fn note_checked(&mut self, from: Operator, fresh: usize, cx: &Context) {
        self.congestion.note(fresh, 0);
        let it = &mut self.yields[from.index()];
        (it.unchecked, it.fresh) = (it.unchecked.saturating_sub(1), it.fresh + fresh);
        it.last_fresh = it.last_fresh.max((fresh > 0).then_some(cx.now()));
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
        self.wanted.iter().filter(|wanted| wanted.len() > few(cx)).count()
    }

    /// The peers that owe many reports which will not come from their meters, and have just sent some. One that has gone
    /// keeps no other round waiting, and a liar does so only for its own link.
    pub fn bulk_suppliers(&self, cx: &Context) -> OperatorSet {
        let is_recent = |at: Uptime| cx.now() < at + 2 * cx.tuning.retry_ms;
        let owing = cx.others().filter(|peer| self.wanted[peer.index()].overdue() > few(cx));
        owing.filter(|peer| self.yields[peer.index()].last_fresh.is_some_and(is_recent)).collect()
    }

    /// Whether some peer is not asked for what it owes, for the sake of another round, or a reply has long waited for a core.
    pub fn is_held_up(&self, state: RoundState, cx: &Context) -> bool {
        self.at_the_cores.first().is_some_and(|&(_, came)| cx.now() >= came + 2 * cx.tuning.retry_ms)
            || state
                .held_back
                .iter()
                .any(|peer| self.wanted.get(peer.index()).is_some_and(|it| it.len() > few(cx)))
    }

    /// Strikes the reports that have come off the debts that stop a lane, which may let it go on. So they are off those of
    /// peers that are held back, which are asked again once they owe little.
    ///
    /// That takes a pass over the whole debt. So one that is many times `debt_max` is left to shrink as it is fetched.
    pub(in crate::sync) fn recount_debts(
        &mut self,
        debt_max: usize,
        state: RoundState,
        table: &Table,
        cx: &Context,
    ) {
        let is_due = !cx.is_delayed() || cx.now() >= self.next_recount;
        if is_due {
            self.next_recount = cx.now() + 2 * cx.tuning.retry_ms;
        }
        let is_near_the_limit = |(peer, wanted): &(Operator, &mut WantedReports)| {
            let (is_held_back, limits) = (state.held_back.contains(*peer), wanted.len() / debt_max);
            limits < DEBT_SHARE && if is_held_back { is_due } else { limits > 0 }
        };
        for (_, wanted) in cx.threshold.operators().zip(&mut self.wanted).filter(is_near_the_limit) {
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
        // A reply that waits for a core may well have what would be asked for again.
        let retry_until = self.at_the_cores.first().map_or(now, |&(_, came)| came);
        for peer in scheduler.peers() {
            let wanted = &mut self.wanted[peer.index()];
            wanted.note_overdue(now, delay_ms, |key| is_needed(key, state, table, me));
            // Before the cutoff, a few reports wait for the last request's reply, so that many come to one request.
            let is_urgent = !state.is_admitting || wanted.len() >= FETCH_REPORTS_MAX;
            let is_probed = scheduler.asked_of(peer).any(Ask::is_probe);
            let requests_max = if is_urgent { FETCH_REQUESTS_MAX } else { 1 + usize::from(is_probed) };
            while !self.distrusted.contains(peer)
                && (!state.held_back.contains(peer) || wanted.len() <= few(cx))
                && self.yields[peer.index()].unchecked < FETCH_REQUESTS_MAX
                && scheduler.asked_of(peer).filter(|ask| is_reports(ask)).count() < requests_max
            {
                let room = match is_congested {
                    true => tuning.trickle_bytes().saturating_sub(scheduler.awaited(now, is_reports)),
                    false => scheduler.room(peer, cx),
                };
                let count = room.div_ceil(REPORT_BYTES_MAX).min(FETCH_REPORTS_MAX);
                let is_needed = |key| is_needed(key, state, table, me);
                let keys = wanted.take([now + scheduler.patience_ms(), retry_until], count, table, is_needed);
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

    /// Notes that the reply to this request has been checked.
    pub(in crate::sync) fn finish(&mut self, request: u32) {
        self.at_the_cores.retain(|(number, _)| *number != request);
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

    /// Takes the reply to a [`Message::Fetch`], and returns the job that checks its signatures. It may be late: a
    /// busy peer would otherwise only ever answer requests that have been given up.
    ///
    /// That job is the round's own while half of what the peer sends is lacking, but for a full window.
    pub(in crate::sync) fn accept_reply(
        &mut self,
        from: Operator,
        request: u32,
        reports: Vec<Bytes>,
        scheduler: &mut Scheduler,
        cx: &Context,
    ) -> Result<(crate::Owner, Task), Misbehaviour> {
        // It may have to wait for a core, so it must be no longer than an honest one.
        ensure(reports.iter().all(|report| report.len() <= REPORT_BYTES_MAX), Misbehaviour::ForgedReport)?;
        let fits = |ask: &Ask| matches!(ask, Ask::Reports(keys) if reports.len() <= keys.len());
        let bytes = reports.len() * REPORT_BYTES_MAX;
        let is_awaited = scheduler.answered(cx.now(), from, request, bytes, fits).is_some();
        let it = &mut self.yields[from.index()];
        let is_push = request == PUSH
            && it.pushes < PUSHES_MAX
            && reports.len() <= FETCH_REPORTS_MAX
            && cx.clock.is_near_cutoff(WHOLE_LEAD_MS);
        ensure(
            is_awaited || is_push || scheduler.answered_late(from, request, reports.len()),
            Misbehaviour::Unneeded,
        )?;
        it.pushes += usize::from(is_push);
        (it.unchecked, it.received) = (it.unchecked + 1, it.received + reports.len() + 1);
        let is_of_use = it.received <= 2 * it.fresh + FETCH_REQUESTS_MAX * FETCH_REPORTS_MAX;
        let owner = if is_of_use && !is_push && !reports.is_empty() {
            crate::Owner::Round
        } else {
            crate::Owner::Peer(from)
        };
        self.at_the_cores.extend((owner == crate::Owner::Round).then_some((request, cx.now())));
        Ok((owner, Task::Receive { from, request, reports }))
    }
}

/// How many reports one request to a new peer brings.
fn few(cx: &Context) -> usize {
    cx.tuning.window_floor_bytes / REPORT_BYTES_MAX
}

/// Whether a report is still worth fetching. Once there is a list, only the listed ones are.
fn is_needed(key: Key, state: RoundState, table: &Table, me: Operator) -> bool {
    table[key].is_lacking()
        && match state.stage {
            Stage::Listed => table.inclusion(key).listed,
            _ => !table.has_enough(table.slot(key), me),
        }
}
