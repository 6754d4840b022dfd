//! An encrypted backup of all that a node cannot get from its peers, and its restore. `docs/runbooks.md` has the steps.
//!
//! A backup is sealed to a public key, so the node's machine cannot open its own old backups. Those hold the secrets
//! of past epochs, which it has erased.

mod contents;
mod folder;
mod restore;
mod sealing;

pub use folder::{Renewed, renew};
pub use restore::{Restored, restore};

use anyhow::{Context, bail, ensure};
use gridsum_ceremony::KeyFolder;
use gridsum_node::Config;
use gridsum_os::files::{Draft, folder_of};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

/// In the key folder: what backups are sealed to.
const RECIPIENT: &str = "backup.recipient";

/// Makes the key that opens a node's backups from now on.
///
/// The former recipient goes before the key appears. So however this ends, no later backup is sealed to a former key
/// while the new one lies ready to be taken for its own.
pub fn new_key(settings: &Path, key_file: &Path) -> anyhow::Result<()> {
    let (config, (key, text)) = (Config::load(settings)?, sealing::new_key()?);
    keep_outside(&config, key_file)?;
    let (recipient, name) = (recipient(&config), key_file.display());
    if key_file.symlink_metadata().is_ok() {
        match sealing::are_a_pair(key_file, &recipient) {
            true => bail!("{name} exists, and is the present key; leave --new-key out to keep it"),
            false => bail!("{name} exists, and backups are not sealed to it; give --new-key another name"),
        }
    }
    let cannot_write = |file: &Path| format!("cannot write {}; run this again as it is", file.display());
    let key = Draft::with(key_file, 0o600, key.as_bytes()).with_context(|| cannot_write(key_file))?;
    let void = || {
        let draft = draft_beside_keys(&recipient, &text)?;
        draft_beside_keys(&recipient, "")?.replace().map(|()| draft)
    };
    let draft = void().with_context(|| cannot_write(&recipient))?;
    key.create().with_context(|| cannot_write(key_file))?;
    draft.replace().with_context(|| cannot_write(&recipient))
}

/// Writes a backup of the node with these settings to a new file. Returns the files that it holds.
pub fn back_up(settings: &Path, out: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let config = Config::load(settings)?;
    let keys = KeyFolder::around(&config.key_file);
    let held = keys.secrets_held();
    let files = write(settings, &config, &held, out)?;
    note(&keys, &held).map(|()| files)
}

/// `held` is what the key folder says of its secrets.
fn write(settings: &Path, config: &Config, held: &str, out: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let keys = KeyFolder::around(&config.key_file);
    keys.identity()?;
    ensure!(
        recipient(config).exists(),
        "this node has no key for backups yet; add --new-key FILE, and keep that file elsewhere"
    );
    keep_outside(config, out)?;
    let write = || {
        let mut draft = Draft::new(out, 0o600)?;
        let files = contents::seal(settings, config, held, &mut draft)?;
        ensure!(keys.secrets_held() == held, "the keys changed while they were read; run this again");
        anyhow::Ok(draft.create().map(|()| files)?)
    };
    write().with_context(|| format!("cannot create {}", out.display()))
}

/// Tells the node which secrets are backed up.
fn note(keys: &KeyFolder, held: &str) -> anyhow::Result<()> {
    let note = keys.backup_note();
    draft_beside_keys(&note, held)
        .and_then(Draft::replace)
        .with_context(|| format!("cannot write {}", note.display()))
}

fn recipient(config: &Config) -> PathBuf {
    folder_of(&config.key_file).join(RECIPIENT)
}

/// Otherwise each backup would hold the one before it, or its own key.
fn keep_outside(config: &Config, file: &Path) -> anyhow::Result<()> {
    let [folder, keys] = [file, &config.key_file].map(|file| folder_of(file).canonicalize().ok());
    ensure!(folder.is_none() || folder != keys, "{} must not be in the node's key folder", file.display());
    Ok(())
}

/// The file belongs to the folder's owner, even if root writes it.
fn draft_beside_keys(path: &Path, text: &str) -> std::io::Result<Draft> {
    let (draft, folder) = (Draft::with(path, 0o600, text.as_bytes())?, folder_of(path).metadata()?);
    fchown(draft.file(), Some(folder.uid()), None).map(|()| draft)
}
