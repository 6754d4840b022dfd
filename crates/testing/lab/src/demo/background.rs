//! Runs work on half of the machine's cores, so that the other half is always free for the town.
//!
//! The town keeps to the wall clock, and loses readings if it waits for a core. The week of billing takes every core
//! that it can get, and only runs longer on fewer. A low priority for the week would not do: on a busy machine it
//! would never end.

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::thread::JoinHandle;
use tokio::sync::oneshot;

/// Runs `work` on a thread and a runtime of its own. The threads and processes that it starts inherit its cores.
///
/// Dropping the future drops `work`, and waits until that is done, so that its processes end before their files go.
pub async fn on_half_of_the_cores<T: Send + 'static>(
    work: impl AsyncFnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    // Declared before the receiver, whose drop is what ends the thread.
    let _joined;
    let (mut sender, receiver) = oneshot::channel();
    let run = move || {
        // Where this is refused, the work shares all cores with the town.
        let _ = keep_to_half_of_the_cores();
        let result = tokio::runtime::Runtime::new().map_err(Into::into).and_then(|runtime| {
            let result = runtime.block_on(async {
                tokio::select! {
                    result = work() => result,
                    () = sender.closed() => anyhow::bail!("nobody waits for the result"),
                }
            });
            runtime.shutdown_background();
            result
        });
        drop(sender.send(result));
    };
    _joined = JoinedOnDrop(Some(std::thread::Builder::new().name("background".into()).spawn(run)?));
    receiver.await.context("the background thread has panicked")?
}

/// Confines the calling thread. A container's quota may allow fewer cores than it can see, and then it gets half of those.
fn keep_to_half_of_the_cores() -> Result<()> {
    let (allowed, mut half) = (sched_getaffinity(None)?, CpuSet::new());
    let count = (std::thread::available_parallelism()?.get() / 2).max(1);
    (0..CpuSet::MAX_CPU)
        .rev()
        .filter(|&core| allowed.is_set(core))
        .take(count)
        .for_each(|core| half.set(core));
    Ok(sched_setaffinity(None, &half)?)
}

struct JoinedOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinedOnDrop {
    fn drop(&mut self) {
        drop(self.0.take().map(JoinHandle::join));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use std::thread::available_parallelism;

    #[tokio::test]
    async fn what_the_work_starts_has_half_of_the_cores_and_the_caller_keeps_all() {
        let all = available_parallelism().unwrap().get();
        let count = async || Ok(tokio::task::spawn_blocking(available_parallelism).await??.get());
        assert_eq!(on_half_of_the_cores(count).await.unwrap(), (all / 2).max(1));
        assert_eq!(available_parallelism().unwrap().get(), all);
    }

    #[tokio::test]
    async fn work_that_is_given_up_has_been_dropped_by_the_time_the_caller_goes_on() {
        let (owned, (begin, begun)) = (Arc::new(()), oneshot::channel());
        let held = owned.clone();
        let endless = async move || {
            let (_held, _) = (held, begin.send(()));
            std::future::pending::<Result<()>>().await
        };
        tokio::select! {
            _ = on_half_of_the_cores(endless) => unreachable!(),
            _ = begun => {}
        }
        assert_eq!(Arc::strong_count(&owned), 1);
    }
}
