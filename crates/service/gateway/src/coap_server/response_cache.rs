//! Answers that may be asked for again.

use gridsum_protocol::datagram::Response;
use gridsum_protocol::{Hash, wire};
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

/// Outlasts the longest wait between a meter's polls, and one of them being lost.
const KEPT: Duration = Duration::from_secs(60);

/// The latest responses, by parcel. Forgetting one only makes its meter send the parcel again.
pub(super) struct ResponseCache {
    /// Encoded, since a receipt is smaller so, and few are asked for.
    responses: HashMap<Hash, Box<[u8]>>,
    order: VecDeque<(Instant, Hash)>,
    count_max: usize,
}

impl ResponseCache {
    pub fn new(count_max: usize) -> Self {
        Self { responses: HashMap::new(), order: VecDeque::new(), count_max }
    }

    pub fn contains(&self, digest: &Hash) -> bool {
        self.responses.contains_key(digest)
    }

    pub fn get(&self, digest: &Hash) -> Option<Response> {
        wire::decode(self.responses.get(digest)?).ok()
    }

    /// `asked_from` is when its meter may first poll for it.
    pub fn insert(&mut self, now: Instant, asked_from: Instant, digest: Hash, response: &Response) {
        if self.responses.insert(digest, wire::encode(response)[..].into()).is_none() {
            self.order.push_back((asked_from + KEPT, digest));
        }
        self.prune(now);
    }

    pub fn prune(&mut self, now: Instant) {
        while let Some((_, digest)) =
            self.order.front().filter(|(expiry, _)| *expiry <= now || self.order.len() > self.count_max)
        {
            self.responses.remove(digest);
            self.order.pop_front();
        }
    }
}
