//! What the node's machine can know of a backup, which it cannot open: enough to tell whether a newer one replaces it.
//!
//! Digests are keyed with the operator's secret, so whoever stores a backup can try no guess of a file against them.

use crate::backup::contents::{AUTHORITY, Entry, Kind, from_the_root};
use crate::backup::node::Node;
use crate::backup::sealing::Recipient;
use crate::backup::snapshot::{Contents, bytes_of};
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_os::files::folder_of;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::{OperatorSecrets, PublicKey};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

type Digest = [u8; 16];

/// Of a longer file of settings, no cut is noticed after so many lines.
const LINES_MAX: usize = 4096;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// It changes with all that a restore needs. The register and the participation record change too often, and a
    /// restore does not rely on them.
    pub stamp: Digest,
    pub identity: PublicKey,
    pub recipient: Digest,
    /// Of the first committee, and of where the settings are.
    origin: Digest,
    /// The last epoch that the node has seen adopted, its members, and how many of them include an honest one.
    adopted: u32,
    members: Vec<PublicKey>,
    witnesses: u64,
    /// Each file of secrets, with its epoch.
    secrets: Vec<(u32, Digest)>,
    /// Of the authority's key. Another takes a ceremony.
    authority: Option<Digest>,
    settings: Vec<Setting>,
}

/// A file that nothing but a person can tell from one that was cut short.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Setting {
    path: Digest,
    bytes: u64,
    /// Of none of its lines, of the first, of the first two, and so on.
    beginnings: Vec<Digest>,
}

/// What would be lost with an older backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Loss {
    #[error("it has secrets of an epoch that is not over, and the node has lost them")]
    Secrets,
    #[error("the node's committee files or settings do not follow from those in it")]
    Lineage,
    #[error("it has a ca-key.pem that the node no longer has, or may have")]
    Authority,
    #[error("the node's backup.recipient has changed since it was written")]
    Key,
    #[error(
        "a file of settings or certificates has since gone, or lost its end, as when the last token is revoked"
    )]
    Setting,
}

impl Outline {
    /// It is made from the very bytes that are to be sealed.
    pub fn of(node: &Node, recipient: &Recipient, files: &[(Entry, Contents)]) -> anyhow::Result<Self> {
        let (config, keys) = (&node.config, from_the_root(folder_of(&node.config.key_file))?);
        let text = |path: &Path| bytes_of(files, path).map(str::from_utf8).transpose();
        let unusable = |path: &Path| format!("cannot use {}", path.display());
        let committee = |path: &Path| {
            let read = || anyhow::Ok(text(path)?.map(Committee::from_toml).transpose()?);
            read().with_context(|| unusable(path))
        };
        let own = || anyhow::Ok(OperatorSecrets::from_toml(text(&config.key_file)?.unwrap_or_default())?);
        let own = own().with_context(|| unusable(&config.key_file))?.signing;
        let first = committee(&config.committee)?.with_context(|| unusable(&config.committee))?;
        let adopted = committee(&keys.join("adopted.toml"))?.unwrap_or_else(|| first.clone());

        let keyed =
            blake3::Hasher::new_keyed(&blake3::derive_key("gridsum/1 backup outline", &own.seed()[..]));
        let finish = |hasher: &blake3::Hasher| std::array::from_fn(|at| hasher.finalize().as_bytes()[at]);
        let digest = |bytes: &[u8]| finish(keyed.clone().update(bytes));
        let (mut stamp, mut secrets, mut settings) = (keyed.clone(), Vec::new(), Vec::new());
        for (entry, contents) in
            files.iter().filter(|(it, _)| ![Kind::Participation, Kind::Register].contains(&it.kind))
        {
            stamp.update(&borsh::to_vec(entry)?);
            let bytes = match contents {
                Contents::Read(bytes) => bytes,
                Contents::Long(_, it) => {
                    stamp.update(&borsh::to_vec(&(it.len(), it.ino(), it.ctime(), it.ctime_nsec()))?);
                    continue;
                }
                Contents::Roster => continue,
            };
            stamp.update(&digest(bytes));
            let path = Path::new(&entry.path);
            let name = path.strip_prefix(&keys).ok().and_then(Path::to_str);
            if entry.kind == Kind::Identity {
                secrets.push((first.terms().epoch, digest(bytes)));
            } else if let Some(epoch) = name.filter(|it| it.ends_with(".key")).and_then(epoch_in) {
                secrets.push((epoch, digest(bytes)));
            } else if entry.kind != Kind::Folder && name.is_none_or(is_setting_among_keys) {
                // A crash can leave zeros in place of a file's end.
                let (mut hasher, bytes) =
                    (keyed.clone(), bytes.split(|it| *it == 0).next().unwrap_or_default());
                let lines = bytes.split_inclusive(|it| *it == b'\n').filter(|it| it.ends_with(b"\n"));
                let beginnings = [&[][..]].into_iter().chain(lines).map(|line| finish(hasher.update(line)));
                let (path, beginnings) =
                    (digest(entry.path.as_bytes()), beginnings.take(LINES_MAX).collect());
                settings.push(Setting { path, bytes: bytes.len() as u64, beginnings });
            }
        }
        let authority =
            config.tls.as_ref().and_then(|tls| bytes_of(files, &folder_of(&tls.key).join(AUTHORITY[1])));
        let start = from_the_root(&node.settings[0])?;
        Ok(Self {
            stamp: finish(&stamp),
            identity: own.public(),
            recipient: digest(recipient.to_text().as_bytes()),
            origin: digest(&[&first.fingerprint().0, start.as_os_str().as_encoded_bytes()].concat()),
            adopted: adopted.terms().epoch,
            members: adopted.terms().members.iter().map(|member| member.key).collect(),
            witnesses: adopted.threshold().witnesses() as u64,
            secrets,
            authority: authority.map(digest),
            settings,
        })
    }

    /// The last epoch of which it has anything.
    pub fn epoch(&self) -> u32 {
        self.secrets.iter().map(|(epoch, _)| *epoch).fold(self.adopted, u32::max)
    }

    /// What it lacks that an older backup has, and that is still of use.
    pub fn loses(&self, older: &Self, node: &Node) -> Option<Loss> {
        let in_charge = || node.in_charge().map_or(self.adopted.saturating_sub(1), |it| it.terms().epoch);
        let gone = Vec::from_iter(older.secrets.iter().filter(|it| !self.secrets.contains(it)));
        // Every member signs a committee file. Whoever has broken in here has one key, and so can invent no later epoch.
        let common = self.members.iter().filter(|key| older.members.contains(key)).count() as u64;
        let is_whole =
            |old: &Setting| self.settings.iter().any(|it| it.path == old.path && !it.is_cut_from(old));
        if self.origin != older.origin || self.adopted < older.adopted || common < older.witnesses {
            Some(Loss::Lineage)
        } else if gone.iter().any(|(epoch, _)| *epoch >= self.adopted.min(in_charge())) {
            Some(Loss::Secrets)
        } else if older.authority.is_some() && self.authority != older.authority {
            Some(Loss::Authority)
        } else {
            // That may well be meant, and must not keep secrets that the node has erased.
            (gone.is_empty() && !older.settings.iter().all(is_whole)).then_some(Loss::Setting)
        }
    }
}

impl Setting {
    /// Whether it is shorter, and all its whole lines are as they were.
    fn is_cut_from(&self, old: &Self) -> bool {
        self.bytes < old.bytes && old.beginnings.starts_with(&self.beginnings)
    }
}

/// The other files of the key folder are checked, or come and go in plain use.
fn is_setting_among_keys(name: &str) -> bool {
    ["anchor.toml", "anchor.key", "calendar.toml"].contains(&name)
}

/// The epoch in the name of a backup, or of a file of secrets.
pub fn epoch_in(name: &str) -> Option<u32> {
    name.split_once("epoch-")?.1.split('-').next()?.parse().ok()
}
