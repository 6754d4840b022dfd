//! Threads of low priority, for work that no open interval waits for.
//!
//! Meters do wait for their receipts, and a low priority yields to every other program too. So their questions have the usual
//! priority, for a small part of one core. Anyone can ask, and what is beyond that part takes nothing from the rounds.

use super::bucket::Bucket;
use super::cores::processor_time;
use rustix::time::ClockId;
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

/// Each kind of question has the usual priority for one part in this many of a core's time, and so long at once.
const USUAL_PARTS: u32 = 8;
const USUAL_BURST: Duration = Duration::from_secs(1);

/// A pool of threads for late meters' questions, peers that catch up, and the utility's amendments.
pub struct BackgroundPool(Option<Threads>);

struct Threads {
    pool: rayon::ThreadPool,
    usual_pool: rayon::ThreadPool,
    queues: [Queue; KINDS.get()],
    runtime: Handle,
}

/// A fair queue for one thread. A caller first locks its own place and then the thread, and both locks are granted in
/// order of arrival. So each caller has only one piece of work in line for the thread, however much it brings.
struct Queue {
    places: [Arc<Mutex<()>>; PLACES],
    /// It holds what is left of the time at the usual priority.
    thread: Arc<Mutex<Bucket>>,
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
        let thread = || Mutex::new(Bucket::new(USUAL_BURST * USUAL_PARTS)).into();
        let queue = |_| Queue { places: std::array::from_fn(|_| Arc::default()), thread: thread() };
        let [pool, usual_pool] =
            [NICENESS, 0].map(|niceness| super::cores::pool("background", KINDS, niceness));
        let queues = std::array::from_fn(queue);
        Ok(Self(Some(Threads { pool: pool?, usual_pool: usual_pool?, queues, runtime: Handle::current() })))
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
        let Some(Threads { pool, usual_pool, queues, runtime }) = &self.0 else { return Some(work.await) };
        let (queue, caller) = match kind {
            BackgroundWork::Upload(caller) => (&queues[0], caller),
            BackgroundWork::Datagrams => (&queues[1], 0),
            BackgroundWork::CatchUp(caller) => (&queues[2], caller),
            BackgroundWork::Amendment(caller) => (&queues[3], caller),
        };
        let place = queue.places[caller as usize % PLACES].clone();
        let turn = async { (place.lock_owned().await, queue.thread.clone().lock_owned().await) };
        let mut turn = tokio::time::timeout(TIMEOUT, turn).await.ok()?;
        let is_usual = matches!(kind, BackgroundWork::Upload(_) | BackgroundWork::Datagrams)
            && turn.1.take(gridsum_os::clock::monotonic(), Duration::ZERO);
        let ((sender, receiver), runtime) = (oneshot::channel(), runtime.clone());
        // The locks move into the task, so that they are held until the work ends, even if the caller hangs up.
        (if is_usual { usual_pool } else { pool }).spawn(move || {
            let began = processor_time(ClockId::ThreadCPUTime);
            // A panic in the pool would abort the process, and one is to be expected when the runtime shuts down.
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| runtime.block_on(work)));
            if is_usual {
                let spent = processor_time(ClockId::ThreadCPUTime).saturating_sub(began);
                turn.1.charge(gridsum_os::clock::monotonic(), spent * USUAL_PARTS);
            }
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
    async fn meters_questions_about_a_list_yield_to_no_other_program() {
        let (pool, niceness) = (BackgroundPool::threads().unwrap(), || rustix::process::nice(0).unwrap());
        let found = pool.run(BackgroundWork::Datagrams, async move { niceness() }).await.unwrap();
        assert_eq!(found, niceness());
        assert_eq!(pool.run(BackgroundWork::Upload(1), async move { niceness() }).await, Some(niceness()));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn questions_without_end_fall_back_to_the_low_priority() {
        let (pool, niceness) = (BackgroundPool::threads().unwrap(), || rustix::process::nice(0).unwrap());
        let thread = &pool.0.as_ref().unwrap().queues[1].thread;
        thread.lock().await.charge(gridsum_os::clock::monotonic(), Duration::from_secs(3_600));
        let found = pool.run(BackgroundWork::Datagrams, async move { niceness() }).await;
        assert_eq!(found, Some((niceness() + NICENESS).min(19)));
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
