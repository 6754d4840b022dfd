//! Racing: asking every holder at once for a branch that is slow to come.
//!
//! Peers that are asked in turn share one pace, which liars set: each can use up a patience, or deliver just enough to be
//! asked again. And one run for each round trip is too little from far away. So a slow branch is also asked of each peer
//! apart from all others, with a window that only that peer's own replies move. It then comes as fast as its fastest
//! honest holder can send it. The price is that it may come several times.
//!
//! Even the longest reply is too little for a round trip of seconds. So a holder that has shown that it can send more is asked
//! for each next part while the last is on its way. Those come in order, so every batch is still vouched for as it comes.

use super::backfill::SlowBranch;
use super::{LaneContext, LaneSync};
use crate::message::{Message, Order};
use crate::params::{
    RACE_AFTER_RETRIES, RACE_LAP_MS_MAX, RACE_SPACING_MS_MIN, RACE_WINDOW_FLOORS, SHORT_BRANCH_FLOORS,
};
use crate::sync::scheduler::Scheduler;
use crate::{Context, Uptime};
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::{Entry, Head};
use gridsum_protocol::{Operator, OperatorSet};
use std::collections::BTreeMap;

/// The most that a window grows from one lap to the next.
const GROWTH_MAX: u64 = 4;

/// By branch, how many of its first entries were left to ask for.
type Rests = BTreeMap<(Operator, Option<Head>), u32>;

/// One peer's part in the race. In a *lap* it is asked once for each slow branch, and for its whole window in all.
#[derive(Default)]
pub(super) struct Racer {
    /// Those under way, oldest first.
    laps: Vec<Lap>,
    /// How soon a lap may follow one that is under way, if the last showed that there is room.
    spacing_ms: Option<u64>,
    /// What the last lap that has ended was to leave.
    rests: Rests,
    /// In bytes. It is kept within [`RACE_WINDOW_FLOORS`] when a lap starts.
    window: usize,
    /// Its quickest lap, which is taken for the round trip.
    quickest_ms: Option<u64>,
    /// A peer that brought little is left alone until then.
    next_lap: Uptime,
    wants_whole: bool,
}

struct Lap {
    began: Uptime,
    /// The requests that have not had their last run.
    open: Vec<u32>,
    /// What each of them ordered, and what has come for all.
    ordered: usize,
    bytes: usize,
    rests: Rests,
}

impl LaneSync {
    /// Asks each holder, once, for the whole of a short branch that is slow to come.
    ///
    /// Other requests feel their way: they show that a branch exists, take it down to the followed length, and only then
    /// find it to be a fork. That is three round trips, and liars can make a far operator pay them several times over.
    pub(super) fn ask_for_short_branches(&mut self, scheduler: &mut Scheduler, lx: &mut LaneContext) {
        // Until the cutoff the links are for the meters, and nothing is late yet.
        if lx.state.is_admitting {
            return;
        }
        let (now, tuning) = (lx.cx.now(), lx.cx.tuning);
        let entries_max = SHORT_BRANCH_FLOORS * tuning.window_floor_bytes / size_of::<Entry>();
        for branch in self.backfill.slow_and_short(now, RACE_AFTER_RETRIES * tuning.retry_ms, entries_max) {
            let bytes = branch.head.entries.saturating_mul(size_of::<Entry>() as u32);
            for peer in lx.cx.others().filter(|&peer| branch.holders.contains(peer)) {
                let whole = self.racers[peer.index()].wants_whole;
                let order = Order { request: scheduler.next_number(), bytes, whole };
                lx.cx.send(peer, Message::Backfill { head: branch.head, after: 0, order });
            }
        }
    }

    /// Starts a lap with each peer whose next is due, and that should have a branch that is slow to come.
    pub(super) fn race(&mut self, scheduler: &mut Scheduler, lx: &mut LaneContext) {
        let (now, tuning) = (lx.cx.now(), lx.cx.tuning);
        let slow = self.backfill.slow(now, RACE_AFTER_RETRIES * tuning.retry_ms, lx.state.is_decided);
        // Liars have only `f` lanes. If more are slow then this operator's own link is full, and copies would only add
        // to that.
        let lanes: OperatorSet = slow.iter().map(|it| it.author).collect();
        if slow.is_empty() || lanes.len() > lx.cx.threshold.faults() {
            return;
        }
        for peer in lx.cx.others() {
            let racer = &mut self.racers[peer.index()];
            if racer.laps.first().is_some_and(|lap| now >= lap.began + RACE_LAP_MS_MAX) {
                (racer.laps, racer.spacing_ms, racer.window) = (Vec::new(), None, racer.window / 2);
            }
            if !racer.is_due(now) {
                continue;
            }
            let held = slow.iter().filter(|it| it.holders.contains(peer));
            let held = Vec::from_iter(held.map(|it| (it, racer.rest_of(it))).filter(|(_, rest)| *rest > 0));
            if held.is_empty() {
                continue;
            }
            let [least, most] = RACE_WINDOW_FLOORS.map(|floors| floors * tuning.window_floor_bytes);
            racer.window = racer.window.clamp(least, most);
            let (bytes, whole) = (racer.window.div_ceil(held.len()) as u32, racer.wants_whole);
            let mut lap =
                Lap { began: now, open: Vec::new(), ordered: bytes as usize, bytes: 0, rests: Rests::new() };
            for (&SlowBranch { author, head, seal, .. }, entries) in held {
                let order = Order { request: scheduler.next_number(), bytes, whole };
                let after = lx.base_of(author, head).batches;
                let message = match entries < head.entries {
                    true => Message::Deeper { head, entries, after, order },
                    false => Message::Backfill { head, after, order },
                };
                lx.cx.send(peer, message);
                lap.open.push(order.request);
                lap.rests.insert((author, seal), entries.saturating_sub(bytes / size_of::<Entry>() as u32));
            }
            racer.laps.push(lap);
        }
    }

    /// Notes a run that has come from a peer, whatever was asked of it.
    pub(super) fn note_lap(&mut self, from: Operator, request: u32, run: &[Form], cx: &Context) {
        let racer = &mut self.racers[from.index()];
        // Replies come in order, so one to a later lap shows that the rest of the earlier ones is lost.
        racer.laps.drain(..racer.laps.iter().position(|lap| lap.open.contains(&request)).unwrap_or(0));
        let Some(lap) = racer.laps.first_mut() else { return };
        let bytes: usize = run.iter().map(Form::bytes).sum();
        // A run that is mostly ids gains little by being compact, and a whole one is quicker to serve.
        racer.wants_whole |= 2 * bytes > run.iter().map(Form::entries).sum::<usize>() * size_of::<Entry>();
        lap.bytes += bytes;
        lap.open.retain(|&open| open != request);
        if lap.open.is_empty() {
            let lap = racer.laps.remove(0);
            racer.finish(lap, cx);
        }
    }
}

impl Racer {
    /// Notes that a run of this peer's lacked ids that are not known here.
    pub fn note_gaps(&mut self) {
        self.wants_whole |= !self.laps.is_empty() || self.quickest_ms.is_some();
    }

    fn is_due(&self, now: Uptime) -> bool {
        let has_room = |last: &Lap| self.spacing_ms.is_some_and(|ms| now >= last.began + ms);
        now >= self.next_lap && self.laps.last().is_none_or(has_room)
    }

    /// How many of a branch's first entries are missing, and not on their way.
    fn rest_of(&mut self, branch: &SlowBranch) -> u32 {
        let (key, missing) = ((branch.author, branch.seal), branch.head.entries);
        // A reply has left a gap, so nothing vouches for those that follow it.
        if self.rests.remove(&key).is_some_and(|rest| missing > rest) {
            self.laps.iter_mut().for_each(|lap| _ = lap.rests.remove(&key));
        }
        self.laps.iter().filter_map(|lap| lap.rests.get(&key).copied()).fold(missing, u32::min)
    }

    /// Sizes the window so that a lap spends about as long on its bytes as on its round trip, or on a short link for one
    /// retry period. Votes share the link, and must not wait behind a long queue.
    fn finish(&mut self, lap: Lap, cx: &Context) {
        let took_ms = cx.now() - lap.began;
        let quickest_ms = self.quickest_ms.unwrap_or(took_ms).min(took_ms);
        self.quickest_ms = Some(quickest_ms);
        let allowed_ms = quickest_ms.max(cx.tuning.retry_ms).max(1);
        let spent_ms = (took_ms - quickest_ms).max(allowed_ms.div_ceil(GROWTH_MAX));
        if lap.bytes < cx.tuning.window_floor_bytes {
            self.next_lap = lap.began + 2 * cx.tuning.retry_ms;
        }
        // One filled order is enough, since liars can add branches that this peer does not have.
        let used = if lap.bytes >= lap.ordered { self.window } else { lap.bytes };
        self.window = (used as u64 * allowed_ms / spent_ms) as usize;
        // A window that no one reply can fill is asked for in parts, over the same time.
        let most = RACE_WINDOW_FLOORS[1] * cx.tuning.window_floor_bytes;
        let spacing_ms = || (allowed_ms * most as u64 / self.window as u64).max(RACE_SPACING_MS_MIN);
        (self.spacing_ms, self.rests) = ((self.window > most).then(spacing_ms), lap.rests);
    }
}
