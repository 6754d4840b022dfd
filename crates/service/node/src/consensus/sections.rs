//! Makes the files of Simplex's journal before the vote needs them.
//!
//! The journal has a *section* for each view, which is a file, and to create one takes three syncs. An operator must
//! record the end of every view before it can vote in the next. So on a slow disk it would fall further behind with each
//! short view, and liars could use that time up.

use crate::Runtime;
use crate::storage::RoundFolder;
use commonware_runtime::Error;
use gridsum_protocol::Interval;
use std::time::Duration;

/// Enough for all the short views, and for as many long ones as fit before the deadline.
pub(super) const SECTIONS: u64 = 14;

/// How long to wait before the next is made. A quick disk has them all by the usual cutoff, in case it turns slow then.
pub(super) fn pause(is_disk_slow: bool) -> Duration {
    Duration::from_millis(if is_disk_slow { 100 } else { 4_000 })
}

/// Makes a view's section, unless it is there. Nothing depends on that, so a failure is left for Simplex to meet.
pub(super) async fn prepare(context: &impl Runtime, interval: Interval, view: u64) {
    let (folder, name) = (RoundFolder::Votes.name(interval), view.to_be_bytes());
    let is_missing = match context.scan(&folder).await {
        Ok(names) => names.iter().all(|other| *other != name),
        Err(error) => matches!(error, Error::PartitionMissing(_)),
    };
    if is_missing && context.open(&folder, &name).await.is_err() {
        // A file whose first sync has failed could not be opened again.
        let _ = context.remove(&folder, Some(&name)).await;
    }
}
