//! An encrypted backup of all that a node cannot get from its peers, and its restore. `docs/runbooks.md` has the steps.
//!
//! A backup is sealed to a public key, so the node's machine cannot open its own old backups. Those hold the secrets
//! of past epochs, which it has erased.

mod contents;
mod folder;
mod node;
mod outline;
mod recipient;
mod restore;
mod rights;
mod sealing;
mod snapshot;

pub use folder::{Folder, Renewed};
pub use outline::Loss;
pub use recipient::new_key;
pub use restore::{Restored, restore};

use anyhow::Context;
use gridsum_os::files::Draft;
use std::path::{Path, PathBuf};

/// Writes a backup of the node with these settings to a new file. Returns the files that it holds.
pub fn back_up(settings: &Path, out: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let node = node::Node::load(settings)?;
    let snapshot = snapshot::Snapshot::take(&node)?;
    node.keep_outside(out)?;
    // Its owner is told to destroy the older ones.
    if let Some(committee) =
        node.in_charge().filter(|it| it.operator_of(&snapshot.outline.identity).is_some())
    {
        node.rights.run(|| node.keys.secrets(&committee).map(drop)).context(contents::UNSOUND)?;
    }
    let write = || {
        let mut draft = Draft::new(out, 0o600)?;
        let files = snapshot.seal(&mut draft)?;
        anyhow::Ok(draft.create().map(|()| files)?)
    };
    let files = write().with_context(|| format!("cannot create {}", out.display()))?;
    node.note(Some(&snapshot.held)).map(|()| files)
}
