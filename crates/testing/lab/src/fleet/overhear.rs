//! What someone who listens on the network learns of a direct fleet.

use super::plan::Manner;
use super::{Fleet, Volley};
use crate::clock::{Clock, Ms};
use gridsum_meter::exchange::Direct;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Operator, UnixMs};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use std::sync::Arc;

/// Copies are of sends at most this much older than the latest, since those may still be undecided.
const RECENT_MS: Ms = 3000;

impl Fleet {
    /// The first datagrams of some recent send, as its meter made them, or as polls under the same tickets.
    ///
    /// Reports and tickets follow from the keys, so they are made again and need not be captured.
    pub(crate) fn overhear(
        &self,
        committee: &Arc<Committee>,
        now: UnixMs,
        as_polls: bool,
        rng: &mut impl Rng,
    ) -> Option<Volley> {
        let clock = Clock { zero: committee.schedule().first_close_ms };
        let past = &self.sends[..self.sends.partition_point(|send| send.at_ms < clock.at(now))];
        let since_ms = past.last()?.at_ms - RECENT_MS;
        let send = past[past.partition_point(|send| send.at_ms < since_ms)..].choose(rng)?;
        let (signed, sent) = (&self.reports[send.reading], clock.zero.saturating_add_signed(send.at_ms));
        // A meter that knows it is late only polls.
        let first_sent = if as_polls { UnixMs::MAX } else { sent };
        let mut direct =
            Direct::new(committee.clone(), &signed.parcel, &signed.keys, rng.random(), first_sent, sent);
        let was_sent = |(operator, _): &(Operator, _)| match send.manner {
            Manner::Persistent => true,
            Manner::Once(operators) | Manner::Dying(operators) => operators.contains(*operator),
        };
        Some((
            signed.parcel.meter(),
            std::iter::from_fn(|| direct.poll_transmit(sent)).filter(was_sent).collect(),
        ))
    }
}
