//! A folder that holds one backup of a worker, with its present keys and settings.
//!
//! The backup's name ends in a digest of those, so nothing else need be remembered, and a step that was cut short is
//! finished by the next. Several workers and operators may share the folder.

use crate::backup::contents::{self, Kind, UNSOUND};
use anyhow::{Context, ensure};
use gridsum_ceremony::{KeyFolder, files};
use gridsum_node::Config;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// What [`renew`] has done.
#[derive(Debug)]
pub struct Renewed {
    /// The backup that the folder now has.
    pub backup: PathBuf,
    /// The files that it holds, if it is new.
    pub files: Option<Vec<PathBuf>>,
    /// The older backups.
    pub removed: Vec<PathBuf>,
    /// Whether the folder would be lost along with the keys.
    pub is_on_the_keys_disk: bool,
}

/// Writes a backup to the folder unless it has the present one, and only then removes the worker's older ones.
pub fn renew(settings: &Path, folder: &Path) -> anyhow::Result<Renewed> {
    let config = Config::load(settings)?;
    let keys = KeyFolder::around(&config.key_file);
    let (held, identity) = (keys.secrets_held(), keys.identity()?.public());
    let first = files::read_committee(&config.committee).context(UNSOUND)?;
    let own = format!("{}-worker-{}-", hex::encode(&identity.0[..8]), config.worker);
    let newest = keys.adopted().context(UNSOUND)?.unwrap_or(first);
    // The older backup may be the only copy of secrets that were lost here.
    if newest.operator_of(&identity).is_some() {
        keys.secrets(&newest).context(UNSOUND)?;
    }
    let epoch = held.lines().filter_map(epoch_in).fold(newest.terms().epoch, u32::max);
    let stamp = stamp(settings, &config, &held)?;
    let backup = folder.join(format!("{own}epoch-{epoch}-{stamp}.backup"));

    let is_own =
        |name: &str| name.starts_with(&own) && [".backup", ".draft"].iter().any(|end| name.ends_with(end));
    let mut removed = contents::files_in(folder, is_own)?;
    removed.retain(|file| *file != backup);
    for file in removed.iter().filter(|file| file.extension().is_some_and(|it| it == "backup")) {
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        ensure!(
            epoch_in(&name) <= Some(epoch),
            "{} has later keys than this node; restore it, or move it away",
            file.display()
        );
    }
    let files =
        (!backup.exists()).then(|| crate::backup::write(settings, &config, &held, &backup)).transpose()?;
    if !keys.is_backed_up() {
        crate::backup::note(&keys, &held)?;
    }
    for file in &removed {
        std::fs::remove_file(file).with_context(|| format!("cannot remove {}", file.display()))?;
    }
    let is_on_the_keys_disk = folder.metadata()?.dev() == config.key_file.metadata()?.dev();
    Ok(Renewed { backup, files, removed, is_on_the_keys_disk })
}

/// The epoch in the name of a backup, or of a file of secrets.
fn epoch_in(name: &str) -> Option<u32> {
    name.split_once("epoch-")?.1.split('-').next()?.parse().ok()
}

/// It changes with the secrets, the committee files, the settings, the certificates and the key for backups. The
/// register and the node's notes change too often, and a restore does not rely on them.
fn stamp(settings: &Path, config: &Config, held: &str) -> anyhow::Result<String> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(held.as_bytes());
    for (path, kind) in contents::list(settings, config)? {
        let is_setting = kind == Kind::File && contents::is_setting(&path.to_string_lossy());
        if is_setting || kind == Kind::Settings || path.ends_with(crate::backup::RECIPIENT) {
            let about = path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
            hasher.update(
                format!("{path:?} {} {} {}\n", about.len(), about.mtime(), about.mtime_nsec()).as_bytes(),
            );
        }
    }
    Ok(hex::encode(&hasher.finalize().as_bytes()[..8]))
}
