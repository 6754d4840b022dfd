//! A node's inbound link, which peers and meters share.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// Connections get equal shares for as long as they have anything to send, as they do under TCP.
pub(super) struct Link<T> {
    bytes_per_ms: u64,
    /// By connection. Each message has how many of its bytes are still to cross.
    queues: BTreeMap<usize, VecDeque<(u64, T)>>,
}

impl<T> Link<T> {
    pub fn new(mbit_s: u64) -> Self {
        Self { bytes_per_ms: mbit_s * 125, queues: BTreeMap::new() }
    }

    pub fn push(&mut self, connection: usize, bytes: u64, message: T) {
        self.queues.entry(connection).or_default().push_back((bytes, message));
    }

    /// How long the link would take for what these connections have waiting.
    pub fn backlog_ms(&self, connections: Range<usize>) -> u64 {
        self.queues.range(connections).flat_map(|(_, queue)| queue).map(|(bytes, _)| bytes).sum::<u64>()
            / self.bytes_per_ms
    }

    /// Lets time pass, and returns the messages that have crossed.
    pub fn carry(&mut self, ms: u64) -> Vec<T> {
        let (mut room, mut crossed) = (ms * self.bytes_per_ms, Vec::new());
        while let Some(share) = room.checked_div(self.queues.len() as u64).filter(|&share| share > 0) {
            self.queues.retain(|_, queue| {
                let Some((bytes, _)) = queue.front_mut() else { return false };
                let taken = share.min(*bytes);
                (room, *bytes) = (room - taken, *bytes - taken);
                crossed.extend(queue.pop_front_if(|(bytes, _)| *bytes == 0).map(|(_, message)| message));
                !queue.is_empty()
            });
        }
        crossed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_connections_share_the_link_equally_and_idle_ones_take_nothing() {
        let mut link = Link::new(8);
        [(0, 10_000, "long"), (1, 1_000, "short")]
            .into_iter()
            .for_each(|(from, bytes, name)| link.push(from, bytes, name));
        assert_eq!([1, 1, 8, 1].map(|ms| link.carry(ms)), [vec![], vec!["short"], vec![], vec!["long"]]);
    }
}
