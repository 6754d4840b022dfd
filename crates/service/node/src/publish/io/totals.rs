//! Puts totals in the public folder: at once as a copy, since they must not wait for a disk, and then as a link to the
//! archive's file, which takes no room.

use super::Shared;
use crate::storage::{names_path, totals_path};
use gridsum_protocol::Interval;
use gridsum_public::Item;
use std::io;

/// A worker that has caught up on many totals writes only so many at a time, so that new ones never wait long.
const TOTALS_PER_PASS: usize = 64;
/// The same for links, which cost far less.
const LINKS_PER_PASS: usize = 512;

pub(super) async fn write(shared: &Shared) -> io::Result<()> {
    let Shared { node, folder, written, .. } = shared;
    let (archive, present) = (node.worker.archive(), written.lock().totals.clone());
    let missing = Vec::from_iter(archive.held().borrow().missing_from(&present).take(TOTALS_PER_PASS));
    for interval in missing {
        if !link(shared, interval).await?
            && let Some(totals) = archive.totals(interval).await
        {
            folder.write_totals(&totals)?;
            written.lock().totals.insert(interval);
        }
    }
    Ok(())
}

/// Links the files that the archive has written since, in place of copies or of its earlier files.
pub(super) async fn relink(shared: &Shared) -> io::Result<()> {
    shared.written.lock().unlinked.extend(shared.node.worker.archive().take_totals_changes());
    let unlinked = Vec::from_iter(shared.written.lock().unlinked.iter().rev().take(LINKS_PER_PASS).copied());
    for interval in unlinked {
        link(shared, interval).await?;
        shared.written.lock().unlinked.remove(&interval);
    }
    Ok(())
}

/// Returns whether the archive has a file that can be linked.
async fn link(Shared { node, folder, written, .. }: &Shared, interval: Interval) -> io::Result<bool> {
    let head = node.worker.archive().saved_head(interval).await.map_err(io::Error::other)?;
    let Some(names) = head.and_then(|head| head.names) else { return Ok(false) };
    folder.link(Item::Names(names), &names_path(&node.data_dir, names))?;
    folder.link(Item::Totals(interval), &totals_path(&node.data_dir, interval))?;
    written.lock().totals.insert(interval);
    Ok(true)
}
