//! Where the shelf's bytes lie.

use super::Label;
use gridsum_protocol::wire;
use std::collections::BTreeMap;
use std::fs::{DirEntry, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

/// The shelf leaves this much of the disk to the cells, without which the node stops.
const RESERVE_BYTES: u64 = 256 << 20;

pub(crate) trait Volume {
    /// The items that an earlier process left, oldest first, with how much of each is there.
    fn scan(&self) -> Vec<(Label, u64)>;
    /// Returns once the bytes are synced.
    fn append(&mut self, label: &Label, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn read(&self, label: &Label, offset: u64, length: usize) -> io::Result<Vec<u8>>;
    fn remove(&mut self, label: &Label);
    fn spare_bytes(&self) -> u64;
}

/// A file for each item, whose name is its label.
pub(crate) struct Folder(PathBuf);

impl Folder {
    pub fn at(path: PathBuf) -> Self {
        Self(path)
    }

    fn path(&self, label: &Label) -> PathBuf {
        self.0.join(hex::encode(wire::encode(label)))
    }
}

impl Volume for Folder {
    /// A crash may have torn the end of an item that is not whole, so that one is filled again from its start.
    fn scan(&self) -> Vec<(Label, u64)> {
        let describe = |file: DirEntry| {
            let label: Label = wire::decode(&hex::decode(file.file_name().as_encoded_bytes()).ok()?).ok()?;
            let about = file.metadata().ok()?;
            Some((
                about.modified().ok()?,
                label,
                if about.len() == label.content.length { about.len() } else { 0 },
            ))
        };
        let mut found =
            Vec::from_iter(self.0.read_dir().into_iter().flatten().flatten().filter_map(describe));
        found.sort();
        found.into_iter().map(|(_, label, filled)| (label, filled)).collect()
    }

    fn append(&mut self, label: &Label, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let is_new = offset == 0;
        if !self.0.exists() {
            gridsum_os::files::create_folder(&self.0, 0o700)?;
        }
        let file =
            File::options().write(true).create(is_new).truncate(is_new).mode(0o600).open(self.path(label))?;
        file.write_all_at(bytes, offset)?;
        file.sync_data()?;
        if is_new { File::open(&self.0)?.sync_all() } else { Ok(()) }
    }

    fn read(&self, label: &Label, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        File::open(self.path(label))?.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    fn remove(&mut self, label: &Label) {
        let _ = std::fs::remove_file(self.path(label));
    }

    fn spare_bytes(&self) -> u64 {
        let disk = self.0.ancestors().find_map(|path| rustix::fs::statvfs(path).ok());
        disk.map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize)).saturating_sub(RESERVE_BYTES)
    }
}

/// For an anchor without a disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Memory(BTreeMap<Label, Vec<u8>>);

impl Volume for Memory {
    fn scan(&self) -> Vec<(Label, u64)> {
        Vec::new()
    }

    fn append(&mut self, label: &Label, _: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.entry(*label).or_default().extend(bytes);
        Ok(())
    }

    fn read(&self, label: &Label, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let bytes = self.0.get(label).and_then(|bytes| bytes.get(offset as usize..)?.get(..length));
        Ok(bytes.ok_or(io::ErrorKind::NotFound)?.into())
    }

    fn remove(&mut self, label: &Label) {
        self.0.remove(label);
    }

    fn spare_bytes(&self) -> u64 {
        u64::MAX
    }
}
