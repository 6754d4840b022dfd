//! How an operator makes its worker take part in the intervals that it sits out.
//!
//! The request is an empty file in the data folder, so only whoever owns the node's files can make one. The worker
//! removes the file once it has obeyed. It ignores requests from before its start, since the disk may have lost more
//! since they were made.

use crate::worker::Worker;
use crate::{Runtime, data_dir};
use anyhow::{Context as _, bail};
use gridsum_protocol::Interval;
use std::convert::Infallible;
use std::fs;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

const FOLDER: &str = "rejoin";
const PERIOD: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(10);

/// Asks the worker that runs on this data folder to rejoin, if it sits out this interval, and waits until it has.
pub fn rejoin(data_dir: &Path, interval: Interval) -> anyhow::Result<()> {
    let (folder, start) = (data_dir.join(FOLDER), Instant::now());
    let request = folder.join(interval.to_string());
    fs::create_dir_all(&folder)
        .and_then(|()| fs::write(&request, ""))
        .with_context(|| format!("cannot write {}", request.display()))?;
    while request.try_exists()? {
        if start.elapsed() > TIMEOUT && fs::remove_file(&request).is_ok() {
            bail!("nothing was changed: the node is not running, or does not sit out interval {interval}");
        }
        std::thread::sleep(PERIOD / 5);
    }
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
            let request = data_dir.join(FOLDER).join(interval.to_string());
            if !request.exists() {
                continue;
            }
            match worker.rejoin(interval).await {
                Ok(()) => drop(fs::remove_file(request)),
                Err(error) => tracing::error!(interval, "{error}"),
            }
        }
    }
}
