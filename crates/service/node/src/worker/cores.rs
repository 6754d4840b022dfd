//! The threads that run rounds' jobs, which is where all cryptography on reports is done.

use parking_lot::Mutex;
use rustix::time::ClockId;
use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::Thread;
use std::time::Duration;

/// Runs heavy work away from the tasks that move messages.
pub struct Cores {
    /// One for each [`Priority`]. A simulation has none.
    pools: Option<[Pool; 2]>,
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
    pub fn threads(count: NonZeroUsize) -> std::io::Result<Self> {
        let pools = Some([Pool::start("verify", count, 10)?, Pool::start("overdue", count, 0)?]);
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
        self.pools.as_ref().map_or(1, |[pool, _]| pool.threads)
    }

    /// Starts work at once. The worker's scheduler sees to it that a thread is free.
    pub(crate) fn spawn(&self, priority: Priority, work: impl FnOnce() + Send + 'static) {
        match &self.pools {
            Some(pools) => pools[priority as usize].push(Some(Box::new(work))),
            None => work(),
        }
    }

    /// The processor time of all of the process's threads so far, for each of its cores. A simulation has none.
    pub(crate) fn process_time(&self) -> Duration {
        let cores = std::thread::available_parallelism().map_or(self.count(), NonZeroUsize::get) as u32;
        self.pools.as_ref().map_or(Duration::ZERO, |_| processor_time(ClockId::ProcessCPUTime) / cores)
    }
}

/// Threads that sleep as soon as they have no job. Rayon's spin and wake each other first, which takes longer than a short job.
struct Pool {
    threads: usize,
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// The last to fall asleep is woken first. Each thread that works keeps megabytes of the allocator's.
    asleep: Vec<Thread>,
}

/// `None` ends a thread.
type Job = Option<Box<dyn FnOnce() + Send>>;

impl Pool {
    fn start(name: &str, count: NonZeroUsize, niceness: i32) -> std::io::Result<Self> {
        let pool = Self { threads: count.get(), queue: Arc::default() };
        for _ in 0..pool.threads {
            let queue = pool.queue.clone();
            let next = move || loop {
                let (me, mut queue) = (std::thread::current(), queue.lock());
                // It may have woken by itself.
                queue.asleep.retain(|it| it.id() != me.id());
                if let Some(job) = queue.jobs.pop_front() {
                    return job;
                }
                queue.asleep.push(me);
                drop(queue);
                std::thread::park();
            };
            std::thread::Builder::new().name(name.into()).spawn(move || {
                be_nice(niceness);
                // A round would wait for ever for a job that has panicked.
                catch_unwind(AssertUnwindSafe(|| std::iter::from_fn(next).for_each(|job| job())))
                    .unwrap_or_else(|_| std::process::abort());
            })?;
        }
        Ok(pool)
    }

    fn push(&self, job: Job) {
        let mut queue = self.queue.lock();
        queue.jobs.push_back(job);
        let sleeper = queue.asleep.pop();
        drop(queue);
        sleeper.iter().for_each(Thread::unpark);
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        (0..self.threads).for_each(|_| self.push(None));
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Barrier, mpsc};

    #[test]
    fn jobs_that_come_together_get_a_thread_each_and_lone_ones_all_get_the_same() {
        let pool = Pool::start("test", NonZeroUsize::new(4).unwrap(), 0).unwrap();
        let threads_of = |count| {
            while pool.queue.lock().asleep.len() < pool.threads {
                std::thread::yield_now();
            }
            let (barrier, (done, threads)) = (Arc::new(Barrier::new(count)), mpsc::channel());
            for (barrier, done) in vec![(barrier, done); count] {
                pool.push(Some(Box::new(move || {
                    barrier.wait();
                    done.send(std::thread::current().id()).unwrap();
                })));
            }
            Vec::from_iter(threads)
        };
        assert_eq!(threads_of(4).len(), 4);
        assert_eq!(threads_of(1), threads_of(1));
    }
}
