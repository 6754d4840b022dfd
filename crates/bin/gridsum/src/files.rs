//! The files that several commands write.

use anyhow::Context;
use gridsum_files::Draft;
use std::path::Path;

/// Writes a file that must not exist yet.
pub fn create(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    Draft::with(path, mode, text.as_bytes())
        .and_then(Draft::create)
        .with_context(|| format!("cannot create {}", path.display()))
}
