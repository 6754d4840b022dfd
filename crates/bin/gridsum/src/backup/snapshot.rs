//! A node's files as they are at one moment, checked, and ready to be sealed.

use crate::backup::contents::{self, AUTHORITY, Entry, Kind, Listed, UNSOUND};
use crate::backup::node::Node;
use crate::backup::outline::Outline;
use crate::backup::recipient::Chosen;
use crate::backup::rights::{Rights, is_denied};
use crate::backup::sealing::Sealer;
use anyhow::{Context, ensure};
use gridsum_ceremony::files;
use gridsum_http::Authority;
use gridsum_node::{check_keys, sound_roster};
use gridsum_os::files::folder_of;
use rustix::fs::{CWD, Mode, OFlags, openat};
use std::fs::{File, Metadata};
use std::io::{Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use zeroize::Zeroizing;

/// A longer file is read only while it is sealed. No key or setting is so long.
const READ_BYTES_MAX: u64 = 1 << 20;
/// These keep a node from filling root's memory, and the store. A register is some 200 bytes for each meter.
const ALL_READ_BYTES_MAX: usize = 256 << 20;
const ALL_BYTES_MAX: u64 = 32 << 30;

pub struct Snapshot<'a> {
    node: &'a Node,
    pub chosen: Chosen,
    /// In the order in which they are restored.
    pub files: Vec<(Entry, Contents)>,
    /// What the key folder says of its secrets.
    pub held: String,
    pub outline: Outline,
}

pub enum Contents {
    Read(Zeroizing<Vec<u8>>),
    Long(File, Metadata),
    /// The first roster, which the committee file fixes.
    Roster,
}

impl<'a> Snapshot<'a> {
    pub fn take(node: &'a Node) -> anyhow::Result<Self> {
        let (chosen, held) = (Chosen::find(node)?, node.rights.run(|| Ok(node.keys.secrets_held()))?);
        let key = node.rights.run(|| Ok(node.config.key_file.metadata()?)).context(UNSOUND)?;
        let (note, roster) = (
            contents::from_the_root(&node.keys.backup_note())?,
            contents::from_the_root(&node.config.roster)?,
        );
        let (mut files, mut read, mut long) = (Vec::new(), 0, 0);
        for (path, Listed { kind, rights, is_needed }) in contents::list(node, &chosen.path)? {
            let look = || match kind {
                Kind::Folder => Ok((path.metadata()?, Contents::Read(Vec::new().into()))),
                Kind::Doubt => Ok((key.clone(), Contents::Read(Vec::new().into()))),
                _ if path == note => Ok((key.clone(), Contents::Read(held.as_bytes().to_vec().into()))),
                _ if path == roster => Ok((path.metadata()?, Contents::Roster)),
                _ => open(CWD, &path, OFlags::empty()),
            };
            let (about, contents) = match rights.run(look) {
                Err(error) if is_denied(&error) && path.ends_with(AUTHORITY[1]) && rights.0.is_some() => {
                    open_roots(&path, rights).with_context(|| format!("cannot read {}", path.display()))?
                }
                Err(error) if !is_needed && is_denied(&error) && rights.0.is_some() => continue,
                found => found.with_context(|| format!("cannot read {}", path.display()))?,
            };
            match &contents {
                Contents::Read(bytes) => read += bytes.len(),
                Contents::Long(_, about) => long = about.len().saturating_add(long),
                Contents::Roster => {}
            }
            ensure!(
                read <= ALL_READ_BYTES_MAX && long <= ALL_BYTES_MAX,
                "with {}, it would hold too much",
                path.display()
            );
            let is_nodes =
                [(about.uid(), key.uid()), (about.gid(), key.gid())].map(|(it, node)| it == node && it != 0);
            let path = path.to_str().with_context(|| format!("the name {path:?} is not UTF-8"))?.into();
            files.push((
                Entry { kind, path, mode: about.mode() & 0o1777, is_nodes, bytes: Vec::new() },
                contents,
            ));
        }
        files.sort_by_key(|(entry, _)| entry.kind);
        let outline = Outline::of(node, &chosen.recipient, &files).context(UNSOUND)?;
        Ok(Self { node, chosen, files, held, outline })
    }

    /// Writes a backup, unless a node could not serve from these files. Returns those that it holds.
    pub fn seal(&self, out: impl Write) -> anyhow::Result<Vec<PathBuf>> {
        let roster = self.check().context(UNSOUND)?;
        let entries = Vec::from_iter(self.files.iter().map(|(entry, _)| entry));
        let mut sealer =
            Sealer::begin(&self.chosen.recipient, &borsh::to_vec(&self.outline)?, &entries, out)?;
        for (entry, contents) in &self.files {
            match contents {
                Contents::Read(bytes) => sealer.add(&bytes[..]),
                Contents::Long(file, about) => {
                    let mut file = file;
                    file.rewind().map_err(Into::into).and_then(|()| sealer.add(file.take(about.len())))
                }
                Contents::Roster => sealer.add(&roster),
            }
            .with_context(|| format!("at {}", entry.path))?;
        }
        // The checks have read the files for themselves.
        let is_same = Self::take(self.node)?.outline.stamp == self.outline.stamp;
        ensure!(is_same, "the files changed while they were read; run this again");
        Ok(entries.iter().filter(|it| it.kind != Kind::Folder).map(|it| it.path.as_str().into()).collect())
    }

    /// Whether it has an authority's certificate without the key.
    pub fn lacks_authoritys_key(&self) -> bool {
        let has = |tls: &gridsum_http::Tls| {
            AUTHORITY.map(|name| bytes_of(&self.files, &folder_of(&tls.key).join(name)).is_some())
        };
        self.node.config.tls.as_ref().is_some_and(|tls| has(tls) == [true, false])
    }

    /// Returns a sound roster.
    fn check(&self) -> anyhow::Result<File> {
        let Node { config, keys, rights, .. } = self.node;
        if let Some(tls) = &config.tls {
            let [first, second] = [&tls.certificate, &tls.key].map(|file| self.node.rights_for(file));
            if first.0.is_some() { first } else { second }.run(|| tls.expiry())?;
            let folder = folder_of(&tls.key);
            let [certificate, key] = AUTHORITY.map(|name| {
                let bytes = bytes_of(&self.files, &folder.join(name))?;
                Some(String::from_utf8_lossy(bytes).into_owned())
            });
            if certificate.is_some() || key.is_some() {
                Authority::check(certificate.unwrap_or_default(), key.map(Into::into))
                    .with_context(|| format!("cannot use ca.pem and ca-key.pem in {}", folder.display()))?;
            }
        }
        rights.run(|| {
            let first = files::read_committee(&config.committee)?;
            check_keys(config, &first)?;
            // The older backup may be the only copy of secrets that were lost here.
            let newest = keys.adopted()?.unwrap_or_else(|| first.clone());
            if newest.operator_of(&keys.identity()?.public()).is_some() {
                keys.secrets(&newest)?;
            }
            for file in config.anchor.iter().flat_map(|anchor| &anchor.key_file) {
                gridsum_anchor::Key::read(file)?;
            }
            sound_roster(config, &first)
        })
    }
}

/// Those of one of the files, unless it is long.
pub fn bytes_of<'a>(files: &'a [(Entry, Contents)], path: &Path) -> Option<&'a [u8]> {
    let path = contents::from_the_root(path).ok()?;
    match files.iter().find(|(entry, _)| path == Path::new(&entry.path))? {
        (_, Contents::Read(bytes)) => Some(bytes),
        _ => None,
    }
}

/// Root may keep its authority in a folder of its own below the node's. The node's user finds that folder, and root opens
/// just that name in it.
fn open_roots(path: &Path, rights: Rights) -> anyhow::Result<(Metadata, Contents)> {
    let find = || {
        Ok(rustix::fs::open(
            folder_of(path),
            OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC,
            Mode::empty(),
        )?)
    };
    let folder = File::from(rights.run(find)?);
    let about = folder.metadata()?;
    ensure!(
        about.uid() == 0 && about.mode() & 0o022 == 0,
        "give its folder to root, since the node cannot read it"
    );
    open(&folder, Path::new(AUTHORITY[1]), OFlags::NOFOLLOW)
}

fn open(folder: impl AsFd, path: &Path, flags: OFlags) -> anyhow::Result<(Metadata, Contents)> {
    let flags = flags | OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let file = File::from(openat(folder, path, flags, Mode::empty()).map_err(std::io::Error::from)?);
    let about = file.metadata()?;
    ensure!(about.is_file(), "it is no plain file");
    if about.len() > READ_BYTES_MAX {
        return Ok((about.clone(), Contents::Long(file, about)));
    }
    // Room for all of it at once, so that growing leaves no copy behind.
    let mut bytes = Zeroizing::new(Vec::with_capacity(about.len() as usize + 1));
    file.take(about.len()).read_to_end(&mut bytes)?;
    Ok((about, Contents::Read(bytes)))
}
