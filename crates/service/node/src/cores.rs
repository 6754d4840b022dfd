//! The thread pool that runs rounds' jobs, which is where all cryptography on reports is done.

use std::num::NonZeroUsize;
use tokio::sync::oneshot;

/// Runs heavy work away from the tasks that move messages.
pub struct Cores(Option<[rayon::ThreadPool; 2]>);

/// Whom a job yields to. A thread cannot take back its niceness without a privilege, so each has its own pool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Priority {
    /// To everything, so that a backlog never keeps a socket from being read.
    #[default]
    Low,
    /// To nothing. Low priority would also yield to every other program, which can then hold up the totals for minutes.
    Usual,
}

impl Priority {
    /// The sockets have had this long to hand over what came by the cutoff.
    const OVERDUE_MS: u64 = 2_000;

    /// For the jobs of a round whose cutoff was so long ago.
    pub fn of(since_cutoff_ms: u64, is_published: bool) -> Self {
        if since_cutoff_ms >= Self::OVERDUE_MS && !is_published { Self::Usual } else { Self::Low }
    }
}

impl Cores {
    /// Starts this many threads for each priority.
    pub fn threads(count: NonZeroUsize) -> Result<Self, rayon::ThreadPoolBuildError> {
        Ok(Self(Some([pool("verify", count, 10)?, pool("overdue", count, 0)?])))
    }

    /// Runs work on the caller's thread, as a deterministic simulation needs.
    pub fn inline() -> Self {
        Self(None)
    }

    pub(crate) fn count(&self) -> usize {
        self.0.as_ref().map_or(1, |[pool, _]| pool.current_num_threads())
    }

    pub(crate) async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(pools) = &self.0 else { return work() };
        let (sender, receiver) = oneshot::channel();
        pools[priority as usize].spawn_fifo(move || drop(sender.send(work())));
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_that_overdue_totals_wait_for_yields_to_no_other_program() {
        let (cores, niceness) =
            (Cores::threads(NonZeroUsize::MIN).unwrap(), || rustix::process::nice(0).unwrap());
        let low = (niceness() + 10).min(19);
        for (since_cutoff_ms, is_published, expected) in
            [(0, false, low), (2_000, false, niceness()), (2_000, true, low)]
        {
            assert_eq!(cores.run(Priority::of(since_cutoff_ms, is_published), niceness).await, expected);
        }
    }
}
