//! Lets the peers' clocks decide where only the anchor's own says that it has lost time.
//!
//! That clock may have stepped ahead. Or the anchor was resumed, and the node's clock has gone back by as much. So the
//! cell also keeps a limit on the anchor's start by the clocks of `2f` peers, of which `f` are honest. A delay can only
//! lower that limit, since it comes from heartbeats, and only raise the start, since that comes from replies to a nonce.

use super::whole::started_by;
use crate::Runtime;
use crate::peers::heartbeats::Heartbeats;
use crate::peers::{ArchiveMessage, Envelope};
use crate::recovery::clock::MonotonicMs;
use crate::worker::services::Services;
use gridsum_anchor::About;
use gridsum_protocol::UnixMs;
use gridsum_protocol::keys::PublicKey;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(50);
/// How often peers are asked, in case a message was lost or slow.
const POLLS_MAX: usize = 3;
/// How long they have each time. A reply that takes longer is of no use.
const POLL_MS: u64 = 2_000;

/// The nonce of the last question, and the time that each peer has replied.
#[derive(Default)]
pub(crate) struct Poll(Mutex<Option<(u64, BTreeMap<PublicKey, UnixMs>)>>);

impl Poll {
    /// Takes a reply, unless it is to an earlier question.
    pub fn note(&self, from: PublicKey, nonce: u64, time: UnixMs) {
        if let Some((_, times)) = self.0.lock().as_mut().filter(|(asked, _)| *asked == nonce) {
            times.entry(from).or_insert(time);
        }
    }

    fn time_of(&self, peer: &PublicKey) -> Option<UnixMs> {
        self.0.lock().as_ref()?.1.get(peer).copied()
    }
}

pub(crate) struct Umpire<E: Runtime> {
    pub services: Arc<Services<E>>,
    pub heartbeats: Heartbeats,
}

impl<E: Runtime> Umpire<E> {
    /// The limit on the start of an anchor that said this after it was `asked`, if enough peers are heard.
    pub(super) fn limit(&self, about: About, asked: MonotonicMs) -> Option<UnixMs> {
        let mut times = Vec::from_iter(self.peers_at(asked).into_values());
        times.sort_unstable();
        let time = times.into_iter().nth_back(self.needed()?.checked_sub(1)?)?;
        Some(started_by(time.saturating_sub(about.up_ms), time))
    }

    /// Whether enough peers find that an anchor which has just said this had started by the `limit`.
    ///
    /// It waits for as long as too few are up, since the worker can do nothing without them either.
    pub(super) async fn upholds(&self, about: About, limit: UnixMs) -> bool {
        let (services, mut polls) = (&self.services, 0);
        let (mut context, answered) = (services.context.child("umpire"), services.monotonic_ms());
        while let Some(needed) = self.needed().filter(|_| polls < POLLS_MAX) {
            let asked = services.monotonic_ms();
            if self.peers_at(asked).len() < needed {
                context.sleep(PERIOD).await;
                continue;
            }
            polls += 1;
            let nonce = context.next_u64();
            *services.anchor.poll.0.lock() = Some((nonce, BTreeMap::new()));
            let question = Envelope::Archive(ArchiveMessage::WantTime(nonce));
            services.outbox.send(Vec::from_iter(self.peers_at(asked).into_keys()), &question);
            let latest = limit.saturating_add(about.up_ms).saturating_add(asked.saturating_sub(answered));
            while services.monotonic_ms() < asked + POLL_MS {
                context.sleep(PERIOD).await;
                let times =
                    self.peers_at(asked).into_keys().filter_map(|peer| services.anchor.poll.time_of(&peer));
                if times.filter(|time| *time <= latest).count() >= needed {
                    return true;
                }
            }
        }
        false
    }

    /// This slice's peers that are up, each with the least that its wall clock showed at a moment.
    fn peers_at(&self, moment: MonotonicMs) -> BTreeMap<PublicKey, UnixMs> {
        let mut heard = self.heartbeats.recent(self.services.archive.front(), self.services.monotonic_ms());
        heard.retain(|(peer, ..)| peer.slice == self.heartbeats.membership.slice());
        let carried = |wall_ms: UnixMs, heard_ms| wall_ms.saturating_add(moment).saturating_sub(heard_ms);
        heard.into_iter().map(|(_, key, it)| (key, carried(it.clock.wall_ms, it.heard_ms))).collect()
    }

    fn needed(&self) -> Option<usize> {
        let (membership, front) = (&self.heartbeats.membership, self.services.archive.front());
        membership.current_or_next_committee(front).map(|(it, _)| 2 * it.threshold().faults())
    }
}
