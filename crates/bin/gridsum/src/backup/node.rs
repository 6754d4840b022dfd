//! The node that is backed up.

use crate::backup::rights::Rights;
use anyhow::{Context, ensure};
use gridsum_ceremony::KeyFolder;
use gridsum_ceremony::files::read_committee;
use gridsum_client::now_ms;
use gridsum_node::Config;
use gridsum_os::files::{Draft, folder_of};
use gridsum_protocol::committee::Committee;
use gridsum_public::{CommitteeChainFile, Folder, Item};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Files that are read whole have these endings. No sound one is nearly so long.
const SHORT: [&str; 6] = ["toml", "key", "adopted", "public", "calendar", "recipient"];
const SHORT_BYTES_MAX: u64 = 64 << 20;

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
            let key_file = key_file()?;
            let keys = folder_of(&key_file);
            let listed = keys.read_dir().with_context(|| format!("cannot read {}", keys.display()))?;
            let notes = KeyFolder::around(&key_file).signed_calendars().read_dir().into_iter().flatten();
            listed.chain(notes).flatten().try_for_each(|entry| refuse_special(&entry.path()))?;
            let config = Config::load(path)?;
            [&config.committee, &config.roster].into_iter().try_for_each(|file| refuse_special(file))?;
            Ok((config, Vec::from_iter(chain())))
        })?;
        let has_roots_settings = !settings.iter().any(|file| rights.can_alter(file));
        Ok(Self { keys: KeyFolder::around(&config.key_file), config, settings, rights, has_roots_settings })
    }

    /// The rights for a file that the settings name.
    pub fn rights_for(&self, file: &Path) -> Rights {
        if self.has_roots_settings { self.rights.at(file) } else { self.rights }
    }

    /// The committee that is in charge, if the public folder shows that. The key folder names the next from its announcement on.
    pub fn in_charge(&self) -> Option<Arc<Committee>> {
        let public = Folder::at(self.config.data_dir.join(gridsum_public::FOLDER_NAME));
        let read = || {
            for item in [Item::CommitteeChain, Item::Index] {
                let about = public.path(item).metadata()?;
                ensure!(about.is_file() && about.len() <= SHORT_BYTES_MAX);
            }
            let chain = public.value::<CommitteeChainFile>(Item::CommitteeChain)?.verify()?;
            ensure!(chain.trusted().fingerprint() == read_committee(&self.config.committee)?.fingerprint());
            // Only the chain is signed, so the totals cannot take it past the clock.
            let ends = [public.index()?.totals.latest(), chain.trusted().schedule().last_opened(now_ms())];
            Ok(chain.committee_at(ends[0].min(ends[1]).map_or(0, |last| last.saturating_add(1))).clone())
        };
        self.rights.run(read).ok()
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

/// To read a pipe or a device may never end, and a sparse file can be longer than all memory.
fn refuse_special(file: &Path) -> anyhow::Result<()> {
    let (Ok(about), name) = (file.metadata(), file.display()) else { return Ok(()) };
    ensure!(
        about.is_file() || about.is_dir(),
        "{name} is a pipe, a socket or a device, and no file of a node's"
    );
    let is_short =
        file.ends_with("backed-up") || SHORT.iter().any(|end| file.extension() == Some(end.as_ref()));
    ensure!(!is_short || about.len() <= SHORT_BYTES_MAX, "{name} is far too long for a file of a node's");
    Ok(())
}
