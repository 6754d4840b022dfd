//! Threads of low priority, for work that no open interval waits for.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, oneshot};

/// The niceness of every thread whose work no open interval waits for.
pub(crate) const NICENESS: i32 = 15;

/// The number of kinds of [`BackgroundWork`]. Each has its own queue and the use of one thread, so that no kind can
/// crowd out another.
const KINDS: NonZeroUsize = NonZeroUsize::new(4).unwrap();
/// The number of places in a queue. A caller's number, modulo this, says which place it uses.
const PLACES: usize = 64;
/// Work that has not started after this long is given up.
const TIMEOUT: Duration = Duration::from_secs(20);

/// A pool of threads for late meters' questions, peers that catch up, and the utility's amendments.
pub struct BackgroundPool(Option<Threads>);

struct Threads {
    pool: rayon::ThreadPool,
    queues: [Queue; KINDS.get()],
    runtime: Handle,
}

/// A fair queue for one thread. A caller first locks its own place and then the thread, and both locks are granted in
/// order of arrival. So each caller has only one piece of work in line for the thread, however much it brings.
struct Queue {
    places: [Arc<Mutex<()>>; PLACES],
    thread: Arc<Mutex<()>>,
}

/// The kind of a piece of work. The number identifies the caller, so that callers can take turns.
#[derive(Clone, Copy)]
pub(crate) enum BackgroundWork {
    /// An upload's questions about a past interval.
    Upload(u64),
    /// The same from datagrams, whose senders cannot be told apart.
    Datagrams,
    /// A peer's request for what it missed.
    CatchUp(u64),
    /// An amendment, or something that claims to be one.
    Amendment(u64),
}

impl BackgroundPool {
    /// Starts the threads, which use the calling runtime for files.
    pub fn threads() -> Result<Self, rayon::ThreadPoolBuildError> {
        let queue = |_| Queue { places: std::array::from_fn(|_| Arc::default()), thread: Arc::default() };
        let pool = crate::cores::pool("background", KINDS, NICENESS)?;
        Ok(Self(Some(Threads { pool, queues: std::array::from_fn(queue), runtime: Handle::current() })))
    }

    /// Runs work in the caller's task, as a deterministic simulation needs.
    pub fn inline() -> Self {
        Self(None)
    }

    /// Waits for the caller's turn, and runs the work. Returns `None` if the turn did not come in time.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        kind: BackgroundWork,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let Some(Threads { pool, queues, runtime }) = &self.0 else { return Some(work.await) };
        let (queue, caller) = match kind {
            BackgroundWork::Upload(caller) => (&queues[0], caller),
            BackgroundWork::Datagrams => (&queues[1], 0),
            BackgroundWork::CatchUp(caller) => (&queues[2], caller),
            BackgroundWork::Amendment(caller) => (&queues[3], caller),
        };
        let place = queue.places[caller as usize % PLACES].clone();
        let turn = async { (place.lock_owned().await, queue.thread.clone().lock_owned().await) };
        let turn = tokio::time::timeout(TIMEOUT, turn).await.ok()?;
        let ((sender, receiver), runtime) = (oneshot::channel(), runtime.clone());
        // The locks move into the task, so that they are held until the work ends, even if the caller hangs up.
        pool.spawn(move || {
            // A panic in the pool would abort the process, and one is to be expected when the runtime shuts down.
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| runtime.block_on(work)));
            drop(turn);
            let _ = sender.send(outcome.ok());
        });
        receiver.await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    #[cfg(target_os = "linux")]
    #[tokio::test]
    #[should_panic(expected = "known issue: busy-neighbour-delays-receipts")]
    async fn meters_questions_about_a_list_yield_to_no_other_program() {
        let (pool, niceness) = (BackgroundPool::threads().unwrap(), || rustix::process::nice(0).unwrap());
        let found = pool.run(BackgroundWork::Datagrams, async move { niceness() }).await.unwrap();
        // No niceness is above 19, so there the two could not differ.
        assert!(found <= niceness().min(18), "known issue: busy-neighbour-delays-receipts");
    }

    #[tokio::test]
    async fn a_caller_with_a_hundred_jobs_takes_turns_with_one_that_has_one() {
        let (pool, order) =
            (BackgroundPool::threads().unwrap(), Arc::new(parking_lot::Mutex::new(Vec::new())));
        let (open, gate) = tokio::sync::watch::channel(false);
        let job = |caller| {
            let (order, mut gate) = (order.clone(), gate.clone());
            tokio::task::unconstrained(pool.run(BackgroundWork::Upload(caller), async move {
                drop(gate.wait_for(|is_open| *is_open).await);
                order.lock().push(caller);
            }))
        };
        let mut jobs = std::pin::pin!(join_all([1; 100].into_iter().chain([2]).map(job)));
        assert!(futures::poll!(&mut jobs).is_pending());
        assert_eq!(
            pool.run(BackgroundWork::CatchUp(1), async { 7 }).await,
            Some(7),
            "another kind does not wait"
        );
        open.send_replace(true);
        jobs.await;
        assert_eq!(order.lock()[..3], [1, 2, 1]);
    }
}
