//! The threads that run rounds' jobs, which is where all cryptography on reports is done.

use rustix::time::ClockId;
use std::num::NonZeroUsize;
use std::time::Duration;

/// Runs heavy work away from the tasks that move messages.
pub struct Cores {
    /// One for each [`Priority`]. A simulation has none.
    pools: Option<[rayon::ThreadPool; 2]>,
    /// How long a simulated job takes to verify a report.
    pub(crate) report_time: Duration,
}

/// Whom a job yields to. A thread cannot take back its niceness without a privilege, so each has its own pool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Priority {
    /// To everything, so that a backlog never keeps a socket from being read.
    #[default]
    Low,
    /// To nothing. Low priority would also yield to every other program, which can then hold up the totals for minutes.
    Usual,
}

impl Cores {
    /// Starts this many threads for each priority.
    pub fn threads(count: NonZeroUsize) -> Result<Self, rayon::ThreadPoolBuildError> {
        let pools = Some([pool("verify", count, 10)?, pool("overdue", count, 0)?]);
        Ok(Self { pools, report_time: Duration::ZERO })
    }

    /// Runs work on the caller's thread, as a deterministic simulation needs.
    pub fn inline() -> Self {
        Self::simulated(Duration::ZERO)
    }

    /// The same, as one core that needs so long of the simulation's time to verify a report.
    pub fn simulated(report_time: Duration) -> Self {
        Self { pools: None, report_time }
    }

    pub(crate) fn count(&self) -> usize {
        self.pools.as_ref().map_or(1, |[pool, _]| pool.current_num_threads())
    }

    /// Starts work at once. The worker's scheduler sees to it that a thread is free.
    pub(crate) fn spawn(&self, priority: Priority, work: impl FnOnce() + Send + 'static) {
        match &self.pools {
            Some(pools) => pools[priority as usize].spawn_fifo(work),
            None => work(),
        }
    }

    /// The processor time of all of the process's threads so far, for each of its cores. A simulation has none.
    pub(crate) fn process_time(&self) -> Duration {
        let cores = std::thread::available_parallelism().map_or(self.count(), NonZeroUsize::get) as u32;
        self.pools.as_ref().map_or(Duration::ZERO, |_| processor_time(ClockId::ProcessCPUTime) / cores)
    }
}

pub(crate) fn processor_time(clock: ClockId) -> Duration {
    rustix::time::clock_gettime(clock).try_into().unwrap_or_default()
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
