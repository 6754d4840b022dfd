//! A small file that is changed with one sync, and that no crash can leave without a sound version.
//!
//! Its two halves are *slots*. Each holds a checksum, a serial number and the contents, and then zeros. A write goes to
//! the slot with the older version, in place, so neither the file's length nor its folder has to be synced.

use crate::storage::io::state_file::StateFile;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// A slot is a multiple of this, so that no block of the disk holds parts of both.
const BLOCK: usize = 4096;

pub(super) struct Slots {
    path: PathBuf,
    /// The slot to write next, and how long a slot is. `None` if the whole file is to be written anew.
    next: Option<(usize, usize)>,
}

/// What a file was found to hold.
pub(super) enum Found {
    Nothing,
    Damage,
    /// The newest sound version, after its serial number.
    Version(u64, Vec<u8>),
}

impl Slots {
    pub fn open(path: PathBuf) -> io::Result<(Self, Found)> {
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok((Self { path, next: None }, Found::Nothing));
            }
            read => read?,
        };
        let (first, second) = bytes.split_at(bytes.len() / 2);
        let sound = [first, second].into_iter().enumerate().filter_map(|(at, it)| Some((decode(it)?, at)));
        let Some(((serial, contents), newest)) = sound.max() else {
            return Ok((Self { path, next: None }, Found::Damage));
        };
        let next = bytes.len().is_multiple_of(2 * BLOCK).then_some((1 - newest, first.len()));
        Ok((Self { path, next }, Found::Version(serial, contents.to_vec())))
    }

    /// Returns once this version is on disk. If it fails, the file has this one or the one before.
    pub fn write(&mut self, serial: u64, contents: &[u8]) -> io::Result<()> {
        let mut slot = encode(serial, contents);
        // The file is opened by its name each time, since a person may have removed or replaced it.
        let file = File::options().write(true).open(&self.path).ok();
        let length = file.as_ref().and_then(|file| file.metadata().ok()).map(|it| it.len());
        let fits = |&(_, size): &(_, usize)| slot.len() <= size && length == Some(2 * size as u64);
        if let Some((file, (position, size))) = file.zip(self.next.take().filter(fits)) {
            slot.resize(size, 0);
            file.write_all_at(&slot, (position * size) as u64)?;
            file.sync_data()?;
            self.next = Some((1 - position, size));
        } else {
            slot.resize(slot.len().next_multiple_of(BLOCK), 0);
            StateFile(&self.path).replace(&slot.repeat(2))?;
            self.next = Some((0, slot.len()));
        }
        Ok(())
    }
}

pub(super) fn encode(serial: u64, contents: &[u8]) -> Vec<u8> {
    let body = [&serial.to_le_bytes()[..], contents].concat();
    [&blake3::hash(&body).as_bytes()[..], &(body.len() as u32).to_le_bytes(), &body].concat()
}

pub(super) fn decode(slot: &[u8]) -> Option<(u64, &[u8])> {
    let (checksum, rest) = slot.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    let (length, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let (serial, contents) = body.split_first_chunk()?;
    (blake3::hash(body) == *checksum).then_some((u64::from_le_bytes(*serial), contents))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::MetadataExt;

    #[test]
    fn a_write_stays_in_place_and_one_that_is_torn_leaves_the_version_before() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let open = || Slots::open(path.clone()).unwrap();
        let newest = || if let Found::Version(serial, _) = open().1 { Some(serial) } else { None };
        open().0.write(1, b"first").unwrap();
        let inode = path.metadata().unwrap().ino();
        for serial in 2..6 {
            let before = std::fs::read(&path).unwrap();
            open().0.write(serial, b"later").unwrap();
            assert_eq!((newest(), path.metadata().unwrap().ino()), (Some(serial), inode));

            let after = std::fs::read(&path).unwrap();
            let mut torn = after.clone();
            torn[(0..after.len()).find(|&at| before[at] != after[at]).unwrap()] ^= 1;
            std::fs::write(&path, torn).unwrap();
            assert_eq!(newest(), Some(serial - 1));
            std::fs::write(&path, after).unwrap();
        }
        open().0.write(6, &[1; BLOCK]).unwrap();
        assert_eq!(newest(), Some(6), "a version that outgrows its slot gets a longer file");
    }
}
