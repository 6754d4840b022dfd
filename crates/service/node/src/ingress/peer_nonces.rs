//! Has the peers sign the time with meters' nonces. Under a long cutoff a meter needs `f + 1` such times, and may hear only one
//! operator.
//!
//! No request is held for that. A meter that pads its request in full has its nonce passed on, and gets the times when it asks again.

use crate::recovery::clock::MonotonicMs;
use gridsum_protocol::signed_time::{FreshTimes, Nonces, SignedTime};
use gridsum_protocol::{Hash, Operator};
use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};

/// The peers are asked no more often, however many nonces strangers send.
const ASK_MS: u64 = 100;
/// So a nonce is kept for a minute at least.
const BATCHES_MAX: usize = 600;

#[derive(Default)]
pub(crate) struct PeerNonces(Mutex<Batches>);

#[derive(Default)]
struct Batches {
    /// The root that each nonce has been passed on under.
    roots: HashMap<Hash, Hash>,
    batches: HashMap<Hash, Batch>,
    /// The roots, oldest first.
    order: VecDeque<Hash>,
    asked_ms: Option<MonotonicMs>,
}

struct Batch {
    nonces: Vec<Hash>,
    own: SignedTime,
    peers: Vec<(Operator, SignedTime)>,
}

impl PeerNonces {
    /// Gathers those of these nonces that are new, and returns the root that the peers are to be asked to sign.
    pub fn gather(
        &self,
        now: MonotonicMs,
        nonces: &[Hash],
        sign: impl Fn(&Hash) -> Option<SignedTime>,
    ) -> Option<Hash> {
        let Batches { roots, batches, order, asked_ms } = &mut *self.0.lock();
        let new = nonces.iter().copied().filter(|it| !roots.contains_key(it));
        let nonces = Vec::from_iter(new.take(FreshTimes::OPERATOR_NONCES_MAX));
        if nonces.is_empty() || asked_ms.is_some_and(|it| it.abs_diff(now) < ASK_MS) {
            return None;
        }
        let root = Nonces::new(&nonces).root();
        let own = sign(&root)?;
        for oldest in order.drain(..order.len().saturating_sub(BATCHES_MAX - 1)) {
            batches.remove(&oldest).iter().flat_map(|it| &it.nonces).for_each(|it| _ = roots.remove(it));
        }
        roots.extend(nonces.iter().map(|&it| (it, root)));
        batches.insert(root, Batch { nonces, own, peers: Vec::new() });
        order.push_back(root);
        *asked_ms = Some(now);
        Some(root)
    }

    /// Takes a peer's time, which has been verified with this root.
    pub fn note(&self, root: &Hash, peer: Operator, time: SignedTime) {
        if let Some(batch) = self.0.lock().batches.get_mut(root)
            && batch.peers.iter().all(|(other, _)| *other != peer)
        {
            batch.peers.push((peer, time));
            // A meter's bounds are as loose as the times are far apart.
            batch.peers.sort_by_key(|(_, it)| it.time_ms.abs_diff(batch.own.time_ms));
        }
    }

    /// This operator's time and those of up to `faults` peers, if any has signed with this nonce.
    pub fn answer(&self, nonce: &Hash, faults: usize) -> Option<FreshTimes> {
        let Batches { roots, batches, .. } = &*self.0.lock();
        let Batch { nonces, own, peers } =
            batches.get(roots.get(nonce)?).filter(|it| !it.peers.is_empty())?;
        let times = [*own].into_iter().chain(peers.iter().take(faults).map(|(_, it)| *it)).collect();
        Nonces::new(nonces).answers(times).nth(nonces.iter().position(|it| it == nonce)?)
    }
}
