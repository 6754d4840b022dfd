//! How an operator makes its worker take part in the intervals that it sits out.
//!
//! The request is an empty file in the data folder, so only whoever owns the node's files can make one. The worker
//! renames the file once it has obeyed, or removes it and writes another that says why it cannot. It ignores requests from
//! before its start, since the disk may have lost more since they were made.

use crate::Runtime;
use crate::storage::io::data_dir;
use crate::worker::Worker;
use anyhow::{Context as _, bail, ensure};
use gridsum_protocol::Interval;
use std::convert::Infallible;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const FOLDER: &str = "rejoin";
const PERIOD: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(10);

/// How long a worker tries to recover its logs before it answers that it has not yet.
const RECOVERY: Duration = Duration::from_secs(15);

/// Asks the worker that runs on this data folder to rejoin, if it sits out this interval, and waits until it has.
pub fn rejoin(data_dir: &Path, interval: Interval) -> anyhow::Result<()> {
    ask(&data_dir.join(FOLDER).join(interval.to_string()), interval, TIMEOUT)
}

/// Asks it instead to recover its logs from its anchor and its peers. Returns why it has not, if it has not.
pub fn recover(data_dir: &Path, interval: Interval) -> anyhow::Result<Option<String>> {
    let (request, refusal) = recovery_files(data_dir, interval);
    let _ = fs::remove_file(&refusal);
    let outcome = ask(&request, interval, TIMEOUT + RECOVERY);
    match fs::read_to_string(&refusal) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => outcome.map(|()| None),
        why => Ok(Some(why.with_context(|| format!("cannot read {}", refusal.display()))?)),
    }
}

fn recovery_files(data_dir: &Path, interval: Interval) -> (PathBuf, PathBuf) {
    ["recover", "refused"].map(|kind| data_dir.join(FOLDER).join(format!("{interval}.{kind}"))).into()
}

fn done(request: &Path) -> PathBuf {
    request.with_added_extension("done")
}

fn ask(request: &Path, interval: Interval, timeout: Duration) -> anyhow::Result<()> {
    let start = Instant::now();
    if done(request).exists() {
        fs::remove_file(done(request)).context("cannot remove an earlier answer")?;
    }
    fs::create_dir_all(gridsum_os::files::folder_of(request))
        .and_then(|()| fs::write(request, ""))
        .with_context(|| format!("cannot write {}", request.display()))?;
    while request.try_exists()? {
        if start.elapsed() > timeout && fs::remove_file(request).is_ok() {
            bail!("nothing was changed: the node is not running, or does not sit out interval {interval}");
        }
        std::thread::sleep(PERIOD / 5);
    }
    ensure!(
        done(request).exists(),
        "the node has not answered, perhaps since it has just started; run this again"
    );
    Ok(())
}

/// Removes the requests that an earlier run left.
pub(crate) fn discard_requests(data_dir: &Path) -> io::Result<()> {
    data_dir::list(&data_dir.join(FOLDER))?.iter().try_for_each(fs::remove_file)
}

/// Carries out requests for as long as the worker runs.
pub(crate) async fn obey<E: Runtime>(data_dir: &Path, worker: &Worker<E>) -> Infallible {
    loop {
        tokio::time::sleep(PERIOD).await;
        for interval in worker.sitting_out() {
            let (request, refusal) = recovery_files(data_dir, interval);
            if request.exists() {
                let _ = match try_recovery(worker, interval).await {
                    Ok(()) => fs::rename(&request, done(&request)),
                    Err(why) => fs::write(refusal, why).and_then(|()| fs::remove_file(request)),
                };
            }
            let request = data_dir.join(FOLDER).join(interval.to_string());
            if !request.exists() {
                continue;
            }
            match worker.rejoin(interval).await {
                Ok(()) => drop(fs::rename(&request, done(&request))),
                Err(error) => tracing::error!(interval, "{error}"),
            }
        }
    }
}

async fn try_recovery<E: Runtime>(worker: &Worker<E>, interval: Interval) -> Result<(), String> {
    let deadline = tokio::time::Instant::now() + RECOVERY;
    let begun = tokio::time::timeout_at(deadline, worker.recover(interval))
        .await
        .or(Err("its anchor does not answer"))?;
    begun.map_err(|why| why.to_string())?;
    while worker.sitting_out().contains(&interval) {
        if tokio::time::Instant::now() > deadline {
            return Err("its peers have not sent all that it had followed; it goes on asking".into());
        }
        tokio::time::sleep(PERIOD).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_a_starting_node_discards_is_no_success() {
        for command in [|folder: &Path| rejoin(folder, 3), |folder: &Path| recover(folder, 3).map(drop)] {
            let folder = tempfile::tempdir().unwrap();
            std::thread::scope(|scope| {
                let asking = scope.spawn(|| command(folder.path()));
                while !asking.is_finished() {
                    discard_requests(folder.path()).unwrap();
                    std::thread::sleep(PERIOD / 25);
                }
                assert!(asking.join().unwrap().is_err());
            });
        }
    }
}
