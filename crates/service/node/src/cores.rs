//! The thread pool that runs rounds' jobs, which is where all cryptography on reports is done.

use std::num::NonZeroUsize;
use tokio::sync::oneshot;

/// Runs heavy work away from the tasks that move messages.
pub struct Cores(Option<rayon::ThreadPool>);

impl Cores {
    /// Starts this many threads. Their priority is low, so that a backlog never keeps a socket from being read.
    pub fn threads(count: NonZeroUsize) -> Result<Self, rayon::ThreadPoolBuildError> {
        Ok(Self(Some(pool("verify", count, 10)?)))
    }

    /// Runs work on the caller's thread, as a deterministic simulation needs.
    pub fn inline() -> Self {
        Self(None)
    }

    pub(crate) fn count(&self) -> usize {
        self.0.as_ref().map_or(1, rayon::ThreadPool::current_num_threads)
    }

    pub(crate) async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Some(pool) = &self.0 else { return work() };
        let (sender, receiver) = oneshot::channel();
        pool.spawn_fifo(move || drop(sender.send(work())));
        receiver.await.expect("the pool runs all work, and aborts the process if any panics")
    }
}

/// A pool whose threads have this niceness.
pub(crate) fn pool(
    name: &'static str,
    count: NonZeroUsize,
    niceness: i32,
) -> Result<rayon::ThreadPool, rayon::ThreadPoolBuildError> {
    let builder =
        rayon::ThreadPoolBuilder::new().num_threads(count.get()).thread_name(move |_| name.to_owned());
    builder.start_handler(move |_| be_nice(niceness)).build()
}

/// Changes the calling thread's niceness. Only Linux gives each thread its own. Where this fails, the threads simply
/// compete as equals.
pub(crate) fn be_nice(_niceness: i32) {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(_niceness);
}
