//! Keeps copies for the shelf from holding up the cells on a thin link, where both wait in one queue.
//!
//! Pieces go one at a time, and each is sized to add little to a round trip. Where that makes them small, they also give way.

use crate::shelf::PIECE_BYTES;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

const PIECE_BYTES_MIN: usize = 4 << 10;
/// How much longer than the smallest piece another may take, unless that takes longer still. A far anchor or a slow disk costs
/// every piece the same, and must not make them small.
const PIECE_TIME: Duration = Duration::from_millis(250);
/// How long a small piece waits for a moment at which no cell is being read or written.
const GIVE_WAY: Duration = Duration::from_secs(2);

pub(crate) struct Pace {
    turn: tokio::sync::Mutex<()>,
    /// The next piece's length, and how long the smallest last took.
    piece: Mutex<(usize, Duration)>,
    /// Each request for a cell holds a receiver.
    urgent: watch::Sender<()>,
}

impl Default for Pace {
    fn default() -> Self {
        let piece = (PIECE_BYTES_MIN, Duration::ZERO).into();
        Self { turn: Default::default(), piece, urgent: watch::Sender::default() }
    }
}

impl Pace {
    pub fn piece_bytes(&self) -> usize {
        self.piece.lock().0
    }

    /// Makes a request that acks or votes may wait for.
    pub async fn first<T>(&self, exchange: impl Future<Output = T>) -> T {
        let _urgent = self.urgent.subscribe();
        exchange.await
    }

    /// Makes a request of so many bytes that nothing waits for.
    pub async fn last<T, E>(
        &self,
        bytes: usize,
        exchange: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let _turn = self.turn.lock().await;
        if bytes >= PIECE_BYTES_MIN && self.piece_bytes() < PIECE_BYTES {
            let _ = timeout(GIVE_WAY, self.urgent.closed()).await;
        }
        let began = Instant::now();
        exchange.await.inspect(|_| self.note(bytes, began.elapsed()))
    }

    fn note(&self, bytes: usize, took: Duration) {
        let (piece, least) = &mut *self.piece.lock();
        if bytes < *piece {
            return;
        }
        *least = if *piece == PIECE_BYTES_MIN { took } else { took.min(*least) };
        let (excess, allowed) = (took - *least, PIECE_TIME.max(*least));
        if excess > allowed {
            *piece = PIECE_BYTES_MIN.max(*piece / 2);
        } else if 2 * excess < allowed {
            *piece = PIECE_BYTES.min(*piece * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The largest of the last pieces over such a link.
    fn settled(round_trip_ms: u64, bytes_per_ms: usize) -> usize {
        let pace = Pace::default();
        let next = || {
            let bytes = pace.piece_bytes();
            pace.note(bytes, Duration::from_millis(round_trip_ms + (bytes / bytes_per_ms) as u64));
            bytes
        };
        std::iter::repeat_with(next).take(20).skip(10).max().unwrap()
    }

    #[test]
    fn pieces_are_small_on_a_thin_link_and_large_on_a_far_one() {
        assert_eq!(
            [settled(1, 12), settled(1, 100_000), settled(900, 2_500)],
            [8 << 10, PIECE_BYTES, PIECE_BYTES]
        );
    }
}
