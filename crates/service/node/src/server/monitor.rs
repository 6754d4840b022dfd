//! Looks for the failures that leave every round healthy: readings that never arrive.

use super::node::Node;
use super::reach::Probe;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const PROBE_PERIOD: Duration = Duration::from_secs(60);
/// The time between probes after one has failed. It is short, so that a repair shows at once.
const RETRY_PERIOD: Duration = Duration::from_secs(5);

/// Runs for as long as the node serves. Each change is logged; the state itself is in the metrics.
pub(crate) async fn run(node: Arc<Node>) -> ! {
    tokio::join!(probe_own_card(&node), watch_coverage(&node), node.anchor.watch()).0
}

async fn probe_own_card(node: &Node) -> ! {
    let mut mismatch = Ok(());
    loop {
        let (mut probes, card) = (Vec::new(), node.card());
        let before =
            std::mem::replace(&mut mismatch, card.as_ref().map_or(Ok(()), |it| node.endpoint.matches(it)));
        if let Some(why) = mismatch.as_ref().err().filter(|_| mismatch != before) {
            tracing::error!("{why}");
        }
        if let Some(card) = card {
            probes.extend(node.endpoint.probe(&card).await);
        }
        let before = std::mem::replace(&mut *node.probes.lock(), probes.clone());
        for (index, Probe { description, outcome, .. }) in probes.iter().enumerate() {
            match (before.get(index).is_none_or(|probe| probe.outcome.is_ok()), outcome) {
                (true, Err(why)) => tracing::warn!("cannot be reached {description}: {why}"),
                (false, Ok(())) => tracing::info!("can be reached {description} again"),
                _ => {}
            }
        }
        sleep(if probes.iter().all(|probe| probe.outcome.is_ok()) { PROBE_PERIOD } else { RETRY_PERIOD })
            .await;
    }
}

async fn watch_coverage(node: &Node) {
    let (mut held, mut was_outage) = (node.worker.archive().held(), false);
    while held.changed().await.is_ok() {
        let Some((totals, coverage)) = node.coverage().await else { continue };
        let (interval, counted, enrolled) =
            (totals.interval(), coverage.counted_meters, coverage.enrolled_meters);
        let (silenced, thin) = (coverage.silenced.len(), coverage.thin.len());
        match (std::mem::replace(&mut was_outage, coverage.outage), coverage.outage) {
            (false, true) => {
                tracing::warn!(interval, counted, enrolled, silenced, thin, "readings are being lost")
            }
            (true, false) => tracing::info!(interval, counted, enrolled, "readings are arriving again"),
            _ => {}
        }
    }
}
