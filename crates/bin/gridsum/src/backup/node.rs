//! The node that is backed up.

use crate::backup::rights::Rights;
use anyhow::{Context, ensure};
use gridsum_ceremony::KeyFolder;
use gridsum_node::Config;
use gridsum_os::files::{Draft, folder_of};
use std::path::{Path, PathBuf};

/// Its settings as they are now, and who could have written them.
pub struct Node {
    pub config: Config,
    pub keys: KeyFolder,
    /// The file that it is started with, and then those that this inherits from.
    pub settings: Vec<PathBuf>,
    pub rights: Rights,
    /// Whether its user can alter none of the settings, so that the files which they name are root's choice.
    pub has_roots_settings: bool,
}

impl Node {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let chain = || [path.to_owned()].into_iter().chain(gridsum_http::inherited(path));
        let key_file =
            || anyhow::Ok(path.with_file_name("").join(gridsum_http::load_worker::<Config>(path)?.key_file));
        let rights = match chain().map(|file| Rights::of(&file)).find(|it| it.0.is_some()) {
            Some(rights) => rights,
            None => Rights::of(&key_file()?),
        };
        let (config, settings) = rights.run(|| {
            chain().try_for_each(|file| refuse_special(&file))?;
            let keys = folder_of(&key_file()?).to_owned();
            let listed = keys.read_dir().with_context(|| format!("cannot read {}", keys.display()))?;
            listed.flatten().try_for_each(|entry| refuse_special(&entry.path()))?;
            Ok((Config::load(path)?, Vec::from_iter(chain())))
        })?;
        let has_roots_settings = !settings.iter().any(|file| rights.can_alter(file));
        Ok(Self { keys: KeyFolder::around(&config.key_file), config, settings, rights, has_roots_settings })
    }

    /// The rights for a file that the settings name.
    pub fn rights_for(&self, file: &Path) -> Rights {
        if self.has_roots_settings { self.rights.at(file) } else { self.rights }
    }

    /// Tells the node which secrets are backed up, or that none are known to be.
    pub fn note(&self, held: Option<&str>) -> anyhow::Result<()> {
        let note = self.keys.backup_note();
        let write = || match held {
            _ if std::fs::read_to_string(&note).ok().as_deref() == held => Ok(()),
            Some(held) => Ok(Draft::with(&note, 0o600, held.as_bytes())?.replace()?),
            None => Ok(std::fs::remove_file(&note)?),
        };
        self.rights.run(write).with_context(|| format!("cannot write {}", note.display()))
    }

    /// Otherwise each backup would hold the one before it, or its own key.
    pub fn keep_outside(&self, file: &Path) -> anyhow::Result<()> {
        let [folder, keys] = [file, &self.config.key_file].map(|file| folder_of(file).canonicalize().ok());
        ensure!(
            folder.is_none() || folder != keys,
            "{} must not be in the node's key folder",
            file.display()
        );
        Ok(())
    }
}

/// To read a pipe or a device may never end.
fn refuse_special(file: &Path) -> anyhow::Result<()> {
    let is_special = file.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir());
    ensure!(!is_special, "{} is a pipe, a socket or a device, and no file of a node's", file.display());
    Ok(())
}
