//! Keeps an interval's stubs on the anchor's shelf if its list is there, and takes back those that the folder has lost.
//!
//! Peers may have none, and without them totals that have come back from the anchors could not be audited.

use super::{PERIOD, Shared};
use crate::worker::runtime::Context;
use commonware_runtime::Clock;
use gridsum_anchor::{Client, Item as Shelved};
use gridsum_protocol::Interval;
use gridsum_public::Item;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::time::{Duration, Instant};

/// After a failure, so that a full disk is not filled again and again.
const RETRY: Duration = Duration::from_secs(60);

pub(super) async fn run(context: &Context, shared: &Shared) {
    let (worker, mut tried) = (&shared.node.worker, BTreeMap::<Shelved, Instant>::new());
    while let Some((client, shelved)) = worker.shelf() {
        tried.retain(|_, at| at.elapsed() < RETRY);
        for &item in &shelved {
            let (Shelved::List(interval) | Shelved::Stubs(interval)) = item else { continue };
            let is_here = shared.written.lock().stubs.contains(&interval);
            let outcome = match item {
                _ if tried.contains_key(&item) => continue,
                Shelved::List(_) if is_here && !shelved.contains(&Shelved::Stubs(interval)) => {
                    // They would only push out newer ones.
                    if shelved.last() > Some(&Shelved::Stubs(interval)) {
                        continue;
                    }
                    shelve(shared, client, interval).await
                }
                Shelved::Stubs(_)
                    if !is_here
                        && !worker.are_reports_pruned(interval)
                        && worker.archive().is_published(interval)
                        && !worker.archive().has_reports(interval) =>
                {
                    take_back(shared, client, interval).await
                }
                _ => continue,
            };
            outcome.unwrap_or_else(|error| {
                tracing::warn!(interval, "cannot copy stubs to or from the anchor: {error}")
            });
            tried.insert(item, Instant::now());
        }
        context.sleep(PERIOD).await;
    }
}

async fn shelve(shared: &Shared, client: &Client, interval: Interval) -> io::Result<()> {
    let file = File::open(shared.folder.path(Item::Stubs(interval)))?;
    let is_taken = client.shelve_from(Shelved::Stubs(interval), file).await?;
    is_taken.then_some(()).ok_or_else(|| io::Error::other("it has no room; check its disk and --shelf-mib"))
}

async fn take_back(shared: &Shared, client: &Client, interval: Interval) -> io::Result<()> {
    let mut draft = gridsum_os::files::Draft::new(&shared.folder.path(Item::Stubs(interval)), 0o640)?;
    if client.fetch_into(Shelved::Stubs(interval), &mut draft).await? {
        draft.replace()?;
        shared.written.lock().stubs.insert(interval);
        shared.written.lock().damaged_stubs.remove(&interval);
        tracing::info!(interval, "took the stubs back from the anchor");
    }
    Ok(())
}
