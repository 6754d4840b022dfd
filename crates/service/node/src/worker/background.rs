//! Threads for work on the past and on changes, apart from the rounds' own.
//!
//! A low priority yields to every other program too, and so is only for work that nobody waits for, or that anyone can ask for
//! without end. Meters wait for their receipts, and the utility for its changes. So those have the usual priority for a small
//! part of one core, and what is beyond that takes nothing from the rounds. A peer opens no round until it has the totals that it
//! missed, so serving those always has the usual priority. Each peer's budget in the inbox bounds that.

use super::bucket::Bucket;
use super::cores::processor_time;
use rustix::time::ClockId;
use std::num::NonZeroUsize;
use std::sync::{Arc, Barrier, OnceLock};
use std::time::Duration;
use tokio::runtime::{Builder, Handle, Runtime};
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

/// So many threads read and write files for all work of low priority.
const FILE_THREADS: usize = 8;

/// The runtime of those threads. It lasts as long as the process.
static FILES: OnceLock<Runtime> = OnceLock::new();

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
    /// Starts the threads. Those of the usual priority use the calling runtime for files.
    pub fn threads() -> anyhow::Result<Self> {
        if FILES.get().is_none() {
            FILES.set(start_file_threads()?).unwrap_or_else(Runtime::shutdown_background);
        }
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
        let is_usual = matches!(kind, BackgroundWork::CatchUp(_))
            || turn.1.take(gridsum_os::clock::monotonic(), Duration::ZERO);
        let ((sender, receiver), runtime) = (oneshot::channel(), runtime.clone());
        // The locks move into the task, so that they are held until the work ends, even if the caller hangs up.
        (if is_usual { usual_pool } else { pool }).spawn(move || {
            let began = processor_time(ClockId::ThreadCPUTime);
            // A panic in the pool would abort the process, and one is to be expected when the runtime shuts down.
            let run =
                || if is_usual { runtime.block_on(work) } else { runtime.block_on(with_own_files(work)) };
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run));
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

/// All that a thread of low priority runs must be wrapped in this.
///
/// A runtime starts its threads for files from whichever thread needs one, and they inherit its niceness. They would then sync the
/// rounds' logs too, and hold the lock on the data folder. So this work uses threads that were started beforehand.
pub(crate) async fn with_own_files<T>(work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    std::future::poll_fn(|context| {
        let _entered = FILES.get().map(Runtime::enter);
        work.as_mut().poll(context)
    })
    .await
}

fn start_file_threads() -> std::io::Result<Runtime> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(FILE_THREADS)
        .thread_keep_alive(Duration::from_secs(u32::MAX.into()))
        .thread_name("files")
        .enable_all()
        .build()?;
    // None can finish before the last has begun, so each gets a thread.
    for all in std::iter::repeat_n(Arc::new(Barrier::new(FILE_THREADS)), FILE_THREADS) {
        runtime.spawn_blocking(move || all.wait());
    }
    Ok(runtime)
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

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn what_a_peer_has_missed_never_does_and_nor_does_a_first_amendment() {
        let (pool, niceness) = (BackgroundPool::threads().unwrap(), || rustix::process::nice(0).unwrap());
        let thread = &pool.0.as_ref().unwrap().queues[2].thread;
        thread.lock().await.charge(gridsum_os::clock::monotonic(), Duration::from_secs(3_600));
        for kind in [BackgroundWork::CatchUp(1), BackgroundWork::Amendment(1)] {
            assert_eq!(pool.run(kind, async move { niceness() }).await, Some(niceness()));
        }
    }

    /// A new thread has its starter's niceness, and the runtime keeps it for whoever next reads or syncs a file.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn work_of_low_priority_leaves_the_rounds_no_such_thread_for_their_files() {
        let (pool, niceness) = (BackgroundPool::threads().unwrap(), || rustix::process::nice(0).unwrap());
        let thread = &pool.0.as_ref().unwrap().queues[1].thread;
        thread.lock().await.charge(gridsum_os::clock::monotonic(), Duration::from_secs(3_600));
        let of_files = move || async move {
            let all = join_all((0..100).map(|_| tokio::task::spawn_blocking(niceness))).await;
            all.into_iter().map(Result::unwrap).max()
        };
        let of_low_work = pool.run(BackgroundWork::Datagrams, of_files()).await.unwrap();
        assert_eq!([of_files().await, of_low_work], [Some(niceness()); 2]);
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
