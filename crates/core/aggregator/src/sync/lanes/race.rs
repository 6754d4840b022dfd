//! Racing: asking every holder at once for a branch that is slow to come.
//!
//! Peers that are asked in turn share one pace, which liars set: each can use up a patience, or deliver just enough to be
//! asked again. And one run for each round trip is too little from far away. So a slow branch is also asked of each peer
//! apart from all others, with a window that only that peer's own replies move. It then comes as fast as its fastest
//! honest holder can send it. The price is that it may come several times.

use super::{LaneContext, LaneSync};
use crate::message::{Message, Order};
use crate::params::{RACE_AFTER_RETRIES, RACE_LAP_MS_MAX, RACE_WINDOW_FLOORS};
use crate::sync::scheduler::Scheduler;
use crate::{Context, Uptime};
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::Entry;
use gridsum_protocol::{Operator, OperatorSet};

/// The most that a window grows from one lap to the next.
const GROWTH_MAX: u64 = 4;

/// One peer's part in the race. In a *lap* it is asked once for each slow branch, and for its whole window in all.
#[derive(Default)]
pub(super) struct Racer {
    lap: Option<Lap>,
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
}

impl LaneSync {
    /// Starts a lap with each peer that has none under way, and should have a branch that is slow to come.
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
            if racer.lap.take_if(|lap| now >= lap.began + RACE_LAP_MS_MAX).is_some() {
                racer.window /= 2;
            }
            let held = slow.iter().filter(|it| it.holders.contains(peer));
            let count = held.clone().count();
            if count == 0 || racer.lap.is_some() || now < racer.next_lap {
                continue;
            }
            let [least, most] = RACE_WINDOW_FLOORS.map(|floors| floors * tuning.window_floor_bytes);
            racer.window = racer.window.clamp(least, most);
            let (bytes, whole) = (racer.window.div_ceil(count) as u32, racer.wants_whole);
            let mut open = Vec::new();
            for branch in held {
                let order = Order { request: scheduler.next_number(), bytes, whole };
                let after = lx.base_of(branch.author, branch.head).batches;
                lx.cx.send(peer, Message::Backfill { head: branch.head, after, order });
                open.push(order.request);
            }
            racer.lap = Some(Lap { began: now, open, ordered: bytes as usize, bytes: 0 });
        }
    }

    /// Notes a run that has come from a peer, whatever was asked of it.
    pub(super) fn note_lap(&mut self, from: Operator, request: u32, run: &[Form], cx: &Context) {
        let racer = &mut self.racers[from.index()];
        let Some(lap) = &mut racer.lap else { return };
        let bytes: usize = run.iter().map(Form::bytes).sum();
        // A run that is mostly ids gains little by being compact, and a whole one is quicker to serve.
        racer.wants_whole |= 2 * bytes > run.iter().map(Form::entries).sum::<usize>() * size_of::<Entry>();
        lap.bytes += bytes;
        lap.open.retain(|&open| open != request);
        if let Some(lap) = racer.lap.take_if(|lap| lap.open.is_empty()) {
            racer.finish(&lap, cx);
        }
    }
}

impl Racer {
    /// Notes that a run of this peer's lacked ids that are not known here.
    pub fn note_gaps(&mut self) {
        self.wants_whole |= self.lap.is_some() || self.quickest_ms.is_some();
    }

    /// Sizes the window so that a lap spends about as long on its bytes as on its round trip, or on a short link for one
    /// retry period. Votes share the link, and must not wait behind a long queue.
    fn finish(&mut self, lap: &Lap, cx: &Context) {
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
    }
}
