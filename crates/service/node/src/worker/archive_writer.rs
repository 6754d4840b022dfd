//! The task that writes what rounds have left to the archive, and prunes it.

use super::{Membership, Services};
use crate::Runtime;
use std::sync::Arc;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(400);

pub(super) async fn run<E: Runtime>(context: E, services: Arc<Services<E>>, membership: Membership) {
    loop {
        // Pruning comes first, as it may make the room that saving needs. It keeps the files of a round that waits to
        // be opened again, since without its write-ahead log that round could contradict what it has signed.
        let pruned = services.archive.prune(&services.retention, membership.oldest_live()).await;
        let schedule = *membership.committee_at(0).schedule();
        let due = schedule.last_closed(services.now().saturating_sub(schedule.cutoff_ms));
        let dated = services.archive.date(due.unwrap_or(0)).await;
        match services.archive.save().await.and(dated).and(pruned) {
            Ok(()) => services.archive_alarm.clear(),
            Err(error) => services.archive_alarm.raise(None, &error),
        }
        context.sleep(PERIOD).await;
    }
}
