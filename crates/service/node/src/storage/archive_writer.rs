//! The task that writes what rounds have left to the archive, and prunes it.

use super::StoreError;
use crate::Runtime;
use crate::membership::Membership;
use crate::peers::heartbeats::Heartbeats;
use crate::worker::services::Services;
use gridsum_aggregator::Peer;
use std::sync::Arc;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(400);

pub(crate) async fn run<E: Runtime>(
    context: E,
    services: Arc<Services<E>>,
    membership: Membership,
    heartbeats: Heartbeats,
) {
    loop {
        // Pruning comes first, as it may make the room that saving needs. It keeps the files of a round that waits to
        // be opened again, since without its write-ahead log that round could contradict what it has signed.
        let pruned = services.archive.prune(&services.retention, membership.oldest_live()).await;
        let schedule = *membership.committee_at(0).schedule();
        let due = schedule.last_closed(services.now().saturating_sub(schedule.cutoff_ms));
        let dated = services.archive.date(due.unwrap_or(0)).await;
        let saved = services.archive.save().await;
        match saved.and(dated).and(pruned).and(thin_out(&services, &membership, &heartbeats).await) {
            Ok(()) => services.archive_alarm.clear(),
            Err(error) => services.archive_alarm.raise(None, &error),
        }
        context.sleep(PERIOD).await;
    }
}

/// Any worker but the lead gives up old totals once its lead says that it has them.
async fn thin_out<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
    heartbeats: &Heartbeats,
) -> Result<(), StoreError> {
    let interval = membership.oldest_live();
    let lead = membership.current_or_next_committee(interval).map(|(_, me)| Peer { slice: 0, ..me });
    match heartbeats
        .recent(interval, services.monotonic_ms())
        .into_iter()
        .find(|(peer, ..)| Some(*peer) == lead)
    {
        Some((.., heard)) => {
            services.archive.thin_out(&services.retention, |it| heard.held.contains(it)).await
        }
        None => Ok(()),
    }
}
