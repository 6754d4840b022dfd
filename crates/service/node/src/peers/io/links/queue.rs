//! What waits to be written to one peer.

use bytes::Bytes;
use std::collections::VecDeque;

/// What may wait of each urgency. It holds the longest reply, a branch of 24 MiB. Further messages are dropped.
const BYTES_MAX: usize = 32 << 20;
const MESSAGES_MAX: usize = 2048;
/// A write stops growing at this size, since a vote that comes next must wait for it.
const WRITE_BYTES: usize = 128 << 10;

/// Urgent messages overtake the bulk, and a full queue of bulk keeps none of them out.
#[derive(Default)]
pub(super) struct SendQueue {
    urgent: Fifo,
    bulk: Fifo,
}

#[derive(Default)]
struct Fifo {
    messages: VecDeque<Bytes>,
    bytes: usize,
}

impl SendQueue {
    /// Adds a message, unless there is no room for it.
    pub fn push(&mut self, message: Bytes, urgent: bool) {
        let fifo = if urgent { &mut self.urgent } else { &mut self.bulk };
        if fifo.messages.len() < MESSAGES_MAX && fifo.bytes + message.len() <= BYTES_MAX {
            fifo.bytes += message.len();
            fifo.messages.push_back(message);
        }
    }

    /// Moves the messages for one write to `batch`.
    pub fn take(&mut self, batch: &mut Vec<Bytes>) {
        let mut bytes = 0;
        for fifo in [&mut self.urgent, &mut self.bulk] {
            while let Some(message) = fifo.messages.pop_front_if(|_| bytes < WRITE_BYTES) {
                fifo.bytes -= message.len();
                bytes += message.len();
                batch.push(message);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lengths of the messages in each write, until the queue is empty.
    fn writes(queue: &mut SendQueue) -> Vec<Vec<usize>> {
        let next = || {
            let mut batch = Vec::new();
            queue.take(&mut batch);
            (!batch.is_empty()).then(|| batch.iter().map(Bytes::len).collect())
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_peer_that_reads_nothing_holds_only_so_much_and_votes_still_go_first() {
        let mut queue = SendQueue::default();
        for (length, fit) in [(1 << 20, 32), (100, MESSAGES_MAX)] {
            let bulk = Bytes::from(vec![0; length]);
            (0..5000).for_each(|_| queue.push(bulk.clone(), false));
            queue.push(Bytes::from_static(b"vote"), true);
            assert_eq!(writes(&mut queue).concat(), [vec![4], vec![length; fit]].concat());
        }
    }

    #[test]
    fn short_messages_share_a_write_and_long_ones_do_not() {
        let mut queue = SendQueue::default();
        [1, 2, WRITE_BYTES, WRITE_BYTES]
            .into_iter()
            .for_each(|length| queue.push(vec![0; length].into(), false));
        assert_eq!(writes(&mut queue), [vec![1, 2, WRITE_BYTES], vec![WRITE_BYTES]]);
    }
}
