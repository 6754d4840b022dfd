//! Shares the threads among tokens, and not among connections.
//!
//! The runtime gives every task that is ready a turn, so a client with a thousand busy connections would have a thousand
//! turns for each of another's. Here only a few of one client's connections wait for a thread. The rest wait for those.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use tokio::sync::Semaphore;

/// As many as a node has threads for HTTP at most, so that one client alone can use them all.
const READY_MAX: usize = 8;

/// The places of one client's connections in the line for the threads.
#[derive(Clone)]
pub(super) struct Turns(Arc<Semaphore>);

impl Default for Turns {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(READY_MAX)))
    }
}

/// Runs a connection, each poll of which takes one of the turns that `whose` then gives.
pub(super) async fn in_turns<T>(whose: impl Fn() -> Turns, connection: impl Future<Output = T>) -> T {
    let mut connection = pin!(connection);
    loop {
        let turns = whose();
        let turn = turns.0.acquire().await;
        // The place is held while all else that is ready goes first, and the sockets are looked at.
        tokio::task::yield_now().await;
        if let Poll::Ready(outcome) = futures::poll!(connection.as_mut()) {
            return outcome;
        }
        drop(turn);
        let mut is_woken = false;
        poll_fn(|_| if std::mem::replace(&mut is_woken, true) { Poll::Ready(()) } else { Poll::Pending })
            .await;
    }
}
