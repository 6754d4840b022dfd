//! The files that several commands write.

use anyhow::{Context, ensure};
use gridsum_os::files::Draft;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Writes a file that must not exist yet.
pub fn create(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    Draft::with(path, mode, text.as_bytes())
        .and_then(Draft::create)
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Root can read and write a service's files, so what works for root may then fail for the service.
pub fn refuse_root_in(path: &Path) -> anyhow::Result<()> {
    let is_anothers = path.metadata().is_ok_and(|about| about.uid() != 0);
    ensure!(
        !(is_anothers && rustix::process::geteuid().is_root()),
        "{} is not root's; run this as the node's user, as in `runuser -u gridsum -- gridsum ...`",
        path.display()
    );
    Ok(())
}
