//! What a backup holds.
//!
//! It has no data folder, since peers have that and an old one is worse than none. Nor has it the anchor's store, which
//! must never go back in time with the node.

use crate::backup::node::Node;
use crate::backup::rights::Rights;
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_ceremony::files;
use gridsum_node::Participation;
use gridsum_os::files::folder_of;
use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use zeroize::Zeroize;

/// In the key folder.
pub const APPROVALS: &str = "approved-rows";
/// A private authority's certificate and key, beside the node's own key for TLS.
pub const AUTHORITY: [&str; 2] = ["ca.pem", "ca-key.pem"];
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

/// A file or a folder that a backup holds.
pub struct Listed {
    pub kind: Kind,
    /// What it is opened with.
    pub rights: Rights,
    /// One that was only found in a folder is left out if the node cannot read it, since it is none of the node's.
    pub is_needed: bool,
}

pub fn list(node: &Node, recipient: &Path) -> anyhow::Result<BTreeMap<PathBuf, Listed>> {
    let Node { config, keys, settings, rights, .. } = node;
    let mut all = BTreeMap::new();
    // A later kind replaces an earlier one.
    let mut add = |file: &Path, kind, rights: Rights, is_needed| {
        let file = rights.run(|| from_the_root(file))?;
        for folder in file.ancestors().skip(1) {
            all.entry(folder.into()).or_insert(Listed { kind: Kind::Folder, rights, is_needed: true });
        }
        all.insert(file, Listed { kind, rights, is_needed });
        anyhow::Ok(())
    };
    let (found, records, own) = rights.run(|| {
        let folder = folder_of(&config.key_file);
        let (mut found, unsigned) =
            (files_in(folder, |name| !is_passing(name))?, keys.unsigned_rotation_files());
        found.retain(|file| !unsigned.contains(file));
        for within in [folder.join(APPROVALS), keys.signed_calendars()].iter().filter(|it| it.exists()) {
            found.extend(files_in(within, |name| !is_passing(name))?);
        }
        let first = files::read_committee(&config.committee).context(UNSOUND)?;
        let own = Participation::path(&config.key_file, &first, config.worker);
        Ok((found, files_in(folder_of(&own), |name| name.ends_with(".participation"))?, own))
    })?;
    found.iter().try_for_each(|file| add(file, Kind::File, *rights, false))?;
    // These names are fixed, so the node's user has a say only if it can write on the way to them.
    let beside = |file: &Path, is_wanted: fn(&str) -> bool| {
        rights.at(folder_of(file)).run(|| files_in(folder_of(file), is_wanted))
    };
    for file in beside(&settings[0], is_setting)? {
        add(&file, Kind::File, rights.at(&file), false)?;
    }
    let mut named = Vec::from_iter(settings[1..].iter().chain([&config.committee, &config.roster]).cloned());
    if let Some(tls) = &config.tls {
        for file in beside(&tls.key, |name| AUTHORITY.contains(&name))? {
            add(&file, Kind::File, rights.at(&file), true)?;
        }
        named.extend([tls.certificate.clone(), tls.key.clone()]);
    }
    named.extend(config.spot_prices.clone().filter(|file| file.exists()));
    named.iter().try_for_each(|file| add(file, Kind::File, node.rights_for(file), true))?;
    // A file in the key folder may name it.
    for file in config.anchor.iter().flat_map(|anchor| &anchor.key_file) {
        add(file, Kind::File, *rights, true)?;
    }
    add(recipient, Kind::File, rights.at(recipient), true)?;
    for record in records.iter().chain([&own]) {
        add(&Participation::restored_mark(record), Kind::Doubt, *rights, true)?;
    }
    records.iter().try_for_each(|record| add(record, Kind::Participation, *rights, true))?;
    for file in config.register.iter().map(Path::new).filter(|file| file.is_file()) {
        add(file, Kind::Register, node.rights_for(file), true)?;
    }
    add(&keys.backup_note(), Kind::File, *rights, true)?;
    add(&settings[0], Kind::Settings, rights.at(&settings[0]), true)?;
    add(&config.key_file, Kind::Identity, *rights, true)?;
    Ok(all)
}

fn is_setting(name: &str) -> bool {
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
pub fn from_the_root(file: &Path) -> anyhow::Result<PathBuf> {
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
