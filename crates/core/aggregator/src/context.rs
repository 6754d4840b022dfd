//! What every part of a round is handed: which operator this is, the time, and the queue of actions.

use crate::params::LAG_MS_MAX;
use crate::{Action, Clock, Counters, Message, Misbehaviour, Peer, Record, Tuning, Uptime};
use gridsum_protocol::lane::Scope;
use gridsum_protocol::{Operator, Threshold};
use std::collections::VecDeque;

/// The surroundings of a round's parts. It holds no keys and no protocol state, so a part can be tested with nothing
/// else. Variables of this type are named `cx`.
pub(crate) struct Context {
    pub scope: Scope,
    pub me: Operator,
    pub threshold: Threshold,
    pub tuning: Tuning,
    pub clock: Clock,
    /// How far apart ticks are at present: one of the two periods in `tuning`.
    pub tick_ms: u64,
    /// For metrics only. No decision reads these, so a part that decides by a count keeps its own.
    pub counters: Counters,
    actions: VecDeque<Action>,
}

impl Context {
    pub fn new(scope: Scope, me: Operator, threshold: Threshold, tuning: Tuning, clock: Clock) -> Self {
        let (counters, actions) = Default::default();
        Self { scope, me, threshold, tuning, clock, tick_ms: tuning.tick_ms, counters, actions }
    }

    pub fn now(&self) -> Uptime {
        self.clock.now()
    }

    /// Whether the cutoff is so long ago that no seal waits for a slow peer any more.
    pub fn is_delayed(&self) -> bool {
        self.clock.since_cutoff_ms() >= LAG_MS_MAX
    }

    /// The other operators.
    pub fn others(&self) -> impl Iterator<Item = Operator> + use<> {
        let me = self.me;
        self.threshold.operators().filter(move |&operator| operator != me)
    }

    /// An operator's worker for this slice.
    pub fn peer(&self, operator: Operator) -> Peer {
        Peer { operator, slice: self.scope.slice }
    }

    /// This slice's workers at the other operators.
    pub fn peers(&self) -> Vec<Peer> {
        self.others().map(|operator| self.peer(operator)).collect()
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn record(&mut self, record: Record) {
        self.act(Action::Record(record));
    }

    pub fn send(&mut self, to: Operator, message: Message) {
        self.act(Action::Send(vec![self.peer(to)], message));
    }

    pub fn broadcast(&mut self, message: Message) {
        self.act(Action::Send(self.peers(), message));
    }

    /// Counts something that a peer did wrong. A handler of messages returns the reason instead.
    pub fn blame(&mut self, why: Misbehaviour) {
        self.counters.dropped[why as usize] += 1;
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
