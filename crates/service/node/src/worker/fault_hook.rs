//! The boundary between a worker and the world, where a test can listen in or interfere.

use crate::peers::Envelope;
use gridsum_aggregator::{Action, Arrival, Seat};
use gridsum_protocol::Interval;
use gridsum_protocol::answer::Answer;
use gridsum_protocol::custody::Outlook;
use gridsum_protocol::keys::PublicKey;
use std::sync::Arc;

/// Sees everything that crosses the boundary. By default it changes nothing.
pub trait FaultHook: Send + Sync + 'static {
    /// Called with each seat that the worker takes, the first interval that it is for, and the means to send peers
    /// anything at any time.
    fn attach(&self, _from: Interval, _seat: &Arc<Seat>, _transport: Arc<dyn crate::peers::Transport>) {}

    /// How far ahead the worker's wall clock is.
    fn clock_offset_ms(&self) -> i64 {
        0
    }

    /// How far both of the worker's clocks have been wound on, as if its machine had been suspended for that long.
    fn skipped_ms(&self) -> i64 {
        0
    }

    /// Whether a message is to be sent as it is.
    fn outbound(&self, _to: &PublicKey, _envelope: &Envelope) -> bool {
        true
    }

    /// Whether a message is to be received.
    fn inbound(&self, _from: &PublicKey, _envelope: &Envelope) -> bool {
        true
    }

    /// May answer some of a request's arrivals in the worker's place, by their positions.
    fn arrivals(&self, _interval: Interval, _arrivals: &[Arrival]) -> Vec<(u16, Answer)> {
        Vec::new()
    }

    /// What the worker is to say in its tags of custody.
    fn outlook(&self, truth: Outlook) -> Outlook {
        truth
    }

    /// Whether the worker is to tell meters that it is crowded.
    fn crowding(&self, truth: bool) -> bool {
        truth
    }

    /// Whether the worker starts no job, as if its cores had an endless backlog.
    fn is_overloaded(&self) -> bool {
        false
    }

    /// Whether the worker acks and votes without waiting for witnesses, as a liar is free to.
    fn is_reckless(&self) -> bool {
        false
    }

    /// Called when a round has opened, with how many records it replayed from its write-ahead log.
    fn round_opened(&self, _seat: &Arc<Seat>, _interval: Interval, _records: usize) {}

    /// Called with each action that a round asks for, before it is carried out.
    fn action(&self, _interval: Interval, _action: &Action) {}
}

/// What every real node has.
pub struct NoFaults;

impl FaultHook for NoFaults {}
