//! What a backup holds.
//!
//! It has no data folder, since peers have that and an old one is worse than none. Nor has it the anchor's store, which
//! must never go back in time with the node.

use crate::backup::sealing::Sealer;
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_ceremony::{KeyFolder, files};
use gridsum_node::{Config, Participation, check_keys, sound_roster};
use gridsum_os::files::folder_of;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use zeroize::Zeroize;

/// In the key folder.
pub const APPROVALS: &str = "approved-rows";
pub const UNSOUND: &str = "no node could serve from these files, so keep the older backups. To get a sound file from one, run \
                       `gridsum restore` with --root FOLDER";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub kind: Kind,
    /// From the root.
    pub path: String,
    pub mode: u32,
    /// Whether its user is the node's, and whether its group is. Their numbers differ between machines.
    pub is_nodes: [bool; 2],
    /// Its contents, in format 1.
    pub bytes: Vec<u8>,
}

/// In the order in which they are restored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Folder,
    /// Tells a worker that it has been restored.
    Doubt,
    /// A worker's participation record. One that is there already is newer.
    Participation,
    File,
    /// It may confirm keys that have since been stolen, so it is not put back in use.
    Register,
    /// The file that the node is started with.
    Settings,
    /// The operator's key. No node starts without it, so none starts from half a restore.
    Identity,
}

/// The files and folders that a backup holds.
pub fn list(settings: &Path, config: &Config) -> anyhow::Result<BTreeMap<PathBuf, Kind>> {
    let (folder, keys) = (folder_of(&config.key_file), KeyFolder::around(&config.key_file));
    let mut found = files_in(folder, |name| !is_passing(name))?;
    let unsigned = keys.unsigned_rotation_files();
    found.retain(|file| !unsigned.contains(file));
    for within in [folder.join(APPROVALS), keys.signed_calendars()].iter().filter(|it| it.exists()) {
        found.extend(files_in(within, |name| !is_passing(name))?);
    }
    found.extend(files_in(folder_of(settings), is_setting)?);
    found.extend(gridsum_http::inherited(settings));
    if let Some(tls) = &config.tls {
        found.extend(files_in(folder_of(&tls.key), |name| ["ca.pem", "ca-key.pem"].contains(&name))?);
        found.extend([tls.certificate.clone(), tls.key.clone()]);
    }
    found.extend([config.committee.clone(), config.roster.clone()]);
    found.extend(config.anchor.iter().filter_map(|anchor| anchor.key_file.clone()));
    found.extend(config.spot_prices.clone().filter(|file| file.exists()));

    let first = files::read_committee(&config.committee).context(UNSOUND)?;
    let own = Participation::path(&config.key_file, &first, config.worker);
    let records = files_in(folder_of(&own), |name| name.ends_with(".participation"))?;
    let register = config.register.iter().map(PathBuf::from).filter(|file| file.exists());
    // A later kind replaces an earlier one.
    let kinds = (found.into_iter().map(|file| (file, Kind::File)))
        .chain(records.iter().chain([&own]).map(|record| (Participation::restored_mark(record), Kind::Doubt)))
        .chain(records.iter().map(|record| (record.clone(), Kind::Participation)))
        .chain(register.map(|file| (file, Kind::Register)))
        .chain([(keys.backup_note(), Kind::File), (settings.into(), Kind::Settings)])
        .chain([(config.key_file.clone(), Kind::Identity)]);
    let mut all = BTreeMap::new();
    for (file, kind) in kinds {
        let file = from_the_root(&file)?;
        all.extend(file.ancestors().skip(1).map(|folder| (folder.to_owned(), Kind::Folder)));
        all.insert(file, kind);
    }
    Ok(all)
}

/// Writes a backup, and returns the files that it holds. `held` is the note that says which secrets are backed up.
pub fn seal(settings: &Path, config: &Config, held: &str, out: impl Write) -> anyhow::Result<Vec<PathBuf>> {
    let note = from_the_root(&KeyFolder::around(&config.key_file).backup_note())?;
    let (node, roster) = (config.key_file.metadata()?, from_the_root(&config.roster)?);
    let describe = |path: &Path, kind| {
        let about = if kind == Kind::Doubt || path == note { node.clone() } else { path.metadata()? };
        let is_nodes =
            [(about.uid(), node.uid()), (about.gid(), node.gid())].map(|(it, node)| it == node && it != 0);
        let path = path.to_str().context("its name is not UTF-8")?.into();
        anyhow::Ok(Entry { kind, path, mode: about.mode() & 0o1777, is_nodes, bytes: Vec::new() })
    };
    let cannot_read = |path: &Path| format!("cannot read {}; run this as root", path.display());
    let all = list(settings, config)?;
    let entries = all.iter().map(|(path, kind)| describe(path, *kind).with_context(|| cannot_read(path)));
    let mut entries = entries.collect::<anyhow::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| entry.kind);

    let first = files::read_committee(&config.committee).context(UNSOUND)?;
    let mut sealer = Sealer::begin(&crate::backup::recipient(config), &entries, out)?;
    for (path, kind) in entries.iter().map(|entry| (Path::new(&entry.path), entry.kind)) {
        match kind {
            Kind::Folder | Kind::Doubt => sealer.add(std::io::empty()),
            _ if path == note => sealer.add(held.as_bytes()),
            _ if path == roster => sealer.add(sound_roster(config, &first).context(UNSOUND)?),
            _ => sealer.add(File::open(path).with_context(|| cannot_read(path))?),
        }
        .with_context(|| format!("at {}", path.display()))?;
    }
    check_keys(config, &first).context(UNSOUND)?;
    Ok(entries.iter().filter(|it| it.kind != Kind::Folder).map(|it| it.path.as_str().into()).collect())
}

pub fn is_setting(name: &str) -> bool {
    [".toml", ".env", ".pem"].iter().any(|end| name.ends_with(end))
}

/// Whether a file of the key folder must not come back: an operator's word that nothing was restored, a key of an open
/// ceremony, which would forget the plan that it had answered, or what an earlier restore has moved aside.
fn is_passing(name: &str) -> bool {
    ["not-restored", "ceremony.key"].contains(&name)
        || [".draft", ".opener", "-rotation.key", ".before-restore", ".toml.old"]
            .iter()
            .any(|end| name.ends_with(end))
}

pub fn files_in(folder: &Path, is_wanted: impl Fn(&str) -> bool) -> anyhow::Result<Vec<PathBuf>> {
    let listed = folder.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut files: Vec<_> =
        listed.with_context(|| format!("cannot read {}; run this as root", folder.display()))?;
    files.retain(|it| it.is_file() && it.file_name().is_some_and(|name| is_wanted(&name.to_string_lossy())));
    Ok(files)
}

/// A link is kept as the file that it leads to, under the name by which the settings know it.
fn from_the_root(file: &Path) -> anyhow::Result<PathBuf> {
    let file = std::path::absolute(file)?;
    match file.file_name().filter(|_| file.components().any(|it| it == Component::ParentDir)) {
        Some(name) => Ok(folder_of(&file).canonicalize()?.join(name)),
        None => Ok(file),
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.bytes.zeroize();
    }
}
