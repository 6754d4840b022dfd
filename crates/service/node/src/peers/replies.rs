//! Bounds the bytes that a peer can make this worker send.
//!
//! A short request can have a long reply, and only the part that serves it knows how long. So replies are counted on
//! their way out, whatever was asked for. Each peer has a share of the link, and what is beyond its share waits.

use super::{Envelope, Transport};
use crate::Runtime;
use crate::worker::metrics::Metrics;
use bytes::Bytes;
use gridsum_aggregator::Seat;
use gridsum_aggregator::message::Message;
use gridsum_protocol::keys::PublicKey;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;

/// By docs/scaling.md, a worker's link carries this much for each of its meters in one window.
const LINK_BYTES_PER_METER: usize = 1_500;
/// The smallest share that a peer has, however few the meters are.
const SHARE_BYTES_PER_S_MIN: usize = 1 << 20;
/// Urgent replies are short, and have a share of their own so that they never wait behind long ones.
const URGENT_BYTES_PER_S: usize = 128 << 10;
/// What a message takes on the link besides itself.
const OVERHEAD_BYTES: usize = 100;
/// How many bytes of replies may wait for one peer. An honest one never asks for so much at once. Further replies are
/// dropped, as a full link would drop them.
const WAITING_BYTES_MAX: usize = 32 << 20;
const TICKS_PER_S: usize = 50;
/// A peer that has been quiet may have this many ticks' share at once.
const BURST_TICKS: usize = TICKS_PER_S / 2;

/// Sends replies, each peer's no faster than its share of the link.
pub(crate) struct ReplyPacer {
    transport: Arc<dyn Transport>,
    metrics: Arc<Metrics>,
    state: Mutex<PacerState>,
    has_accounts: Notify,
}

struct PacerState {
    share_bytes_per_s: usize,
    /// By peer and urgency. An account is removed once its debt is paid off.
    accounts: BTreeMap<(PublicKey, bool), Account>,
}

#[derive(Default)]
struct Account {
    /// The bytes that have been sent, less what the peer's share has paid off since.
    debt_bytes: usize,
    waiting: VecDeque<Bytes>,
    waiting_bytes: usize,
}

impl ReplyPacer {
    pub fn new(transport: Arc<dyn Transport>, metrics: Arc<Metrics>) -> Self {
        let state = PacerState { share_bytes_per_s: SHARE_BYTES_PER_S_MIN, accounts: BTreeMap::new() };
        Self { transport, metrics, state: Mutex::new(state), has_accounts: Notify::new() }
    }

    /// Sets the share so that `f` liars get half of the link that this seat calls for. A peer that catches up asks `2f`
    /// honest ones, and so can still fill its own.
    pub fn size_for(&self, seat: &Seat) {
        let window_ms = seat.committee.schedule().window_ms.max(1_000) as usize;
        let link_bytes_per_s =
            (seat.roster.meters().len() * LINK_BYTES_PER_METER / window_ms).saturating_mul(1_000);
        let share = link_bytes_per_s / (2 * seat.threshold().faults());
        self.state.lock().share_bytes_per_s = share.max(SHARE_BYTES_PER_S_MIN);
    }

    /// Sends a reply now or later. Returns `false` if it was dropped.
    pub fn send(&self, to: PublicKey, bytes: Bytes, urgent: bool) -> bool {
        let state = &mut *self.state.lock();
        let (tick_bytes, size) = (tick_bytes(state.share_bytes_per_s, urgent), bytes.len() + OVERHEAD_BYTES);
        let account = state.accounts.entry((to, urgent)).or_default();
        if account.waiting_bytes + size > WAITING_BYTES_MAX {
            return false;
        }
        account.waiting_bytes += size;
        account.waiting.push_back(bytes);
        self.release(account, tick_bytes, (to, urgent));
        self.has_accounts.notify_one();
        true
    }

    /// Pays off each account's debt at every tick, and sends the replies that then fit. It counts ticks and never reads
    /// a clock, so a step of the clock cannot affect it.
    pub async fn run(self: Arc<Self>, context: impl Runtime) {
        loop {
            self.has_accounts.notified().await;
            while !self.state.lock().accounts.is_empty() {
                context.sleep(Duration::from_secs(1) / TICKS_PER_S as u32).await;
                self.tick();
            }
        }
    }

    fn tick(&self) {
        let PacerState { share_bytes_per_s, accounts } = &mut *self.state.lock();
        accounts.retain(|&(to, urgent), account| {
            let tick_bytes = tick_bytes(*share_bytes_per_s, urgent);
            account.debt_bytes = account.debt_bytes.saturating_sub(tick_bytes);
            self.release(account, tick_bytes, (to, urgent));
            account.debt_bytes > 0
        });
    }

    fn release(&self, account: &mut Account, tick_bytes: usize, (to, urgent): (PublicKey, bool)) {
        while account.debt_bytes < BURST_TICKS * tick_bytes
            && let Some(bytes) = account.waiting.pop_front()
        {
            account.waiting_bytes -= bytes.len() + OVERHEAD_BYTES;
            account.debt_bytes += bytes.len() + OVERHEAD_BYTES;
            self.metrics.peer_sent_bytes.inc_by(bytes.len() as u64);
            self.transport.send(&[to], bytes, urgent);
        }
    }
}

fn tick_bytes(share_bytes_per_s: usize, urgent: bool) -> usize {
    (if urgent { URGENT_BYTES_PER_S } else { share_bytes_per_s }) / TICKS_PER_S
}

impl Envelope {
    /// Whether this message, when it is sent to one peer alone, counts against that peer's share.
    ///
    /// The exceptions are listed, so that a new kind of message is paced by default. This worker's own requests and
    /// forwards have congestion windows of their own. The answers to a forward are bounded by its sender's budget in
    /// the inbox. A tally and the disowned or silent meters go only to this operator's own workers.
    pub(super) fn is_reply(&self) -> bool {
        use Message::{
            Backfill, Deeper, Disowned, Fetch, Pull, Silent, Tally, WantIds, WantSilent, WantTally,
        };
        !matches!(
            self,
            Self::Round(_, Pull { .. } | Backfill { .. } | Fetch { .. } | WantIds { .. } | Tally(_))
                | Self::Round(_, Deeper { .. } | Disowned(_) | Silent(_) | WantSilent(_) | WantTally(_))
                | Self::Relay(_)
        )
    }
}
