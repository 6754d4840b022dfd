//! The journal's file: a head, and then frames that are only ever appended.
//!
//! A frame is a length, its bytes, and a hash of them and of the hash before. The head says where the last frame ends,
//! and is rewritten only once that frame is on disk. So whatever lies beyond was never confirmed, and whatever is
//! wrong before it is damage. The head lies in one sector, which a disk writes whole or not at all.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_os::files::Draft;
use gridsum_protocol::{Hash, UnixMs};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// It ends in the version of the format, which covers the entries too.
const MAGIC: &[u8] = b"gridsum office journal 1\n";
const HEAD_BYTES: usize = 256;
const HASH_BYTES: usize = 32;
const LENGTH_BYTES: usize = 4;

/// A place between two frames. Its hash stands for the journal's random name and for all that came before.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(super) struct Position {
    bytes: u64,
    hash: Hash,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Head {
    pub deployment: Hash,
    /// One more than that of the journal which it replaces.
    pub generation: u32,
    pub start: Position,
    pub end: Position,
    /// Later than that of the journal which it replaces. In a file that was begun without it, the padding gives 0.
    pub begun_ms: UnixMs,
}

/// Why a journal cannot be used.
#[derive(Debug, thiserror::Error)]
pub(super) enum Fault {
    #[error("is missing. Mount its volume, or name it with --journal")]
    Missing,
    #[error("is damaged at byte {0}")]
    Damaged(u64),
    #[error("is no office's journal, or is of a later version. Check --journal")]
    Foreign,
    #[error("belongs to another deployment. Check --journal")]
    OtherDeployment,
    #[error("is older than the database, or is another's. Check its volume and --journal")]
    Behind,
    #[error("was replaced by {0}; give that as --journal")]
    Replaced(String),
    #[error("was added to by another process meanwhile")]
    Raced,
    #[error("cannot be used: {0}")]
    Io(#[from] io::Error),
}

/// A journal by its path. It is opened for each use, so that one which has gone is missed.
#[derive(Clone)]
pub(super) struct JournalFile(pub PathBuf);

impl JournalFile {
    /// Fails with [`io::ErrorKind::AlreadyExists`] rather than replace anything.
    pub fn create(path: &Path, deployment: Hash, generation: u32, begun_ms: UnixMs) -> io::Result<()> {
        let start = Position { bytes: HEAD_BYTES as u64, hash: Hash(rand::random()) };
        Draft::with(path, 0o600, &Head { deployment, generation, start, end: start, begun_ms }.encode()?)?
            .create()
    }

    pub fn head(&self) -> Result<Head, Fault> {
        Ok(self.open(false)?.1)
    }

    /// The frames after a position, until they come to `enough` bytes, and the position after them.
    ///
    /// They are on disk when this returns, though whoever wrote them may have died before its sync.
    pub fn read(&self, mut at: Position, enough: u64) -> Result<(Vec<Vec<u8>>, Position), Fault> {
        let ((file, head), from, mut frames) = (self.open(false)?, at.bytes, Vec::new());
        let is_inside = (head.start.bytes + 1..=head.end.bytes).contains(&at.bytes)
            && read(&file, at.bytes - HASH_BYTES as u64, HASH_BYTES)? == at.hash.0;
        if at != head.start && !is_inside {
            return Err(Fault::Behind);
        }
        file.sync_data()?;
        while at != head.end && at.bytes - from < enough {
            match frame(&file, at, head.end.bytes) {
                Ok((bytes, next)) => at = (frames.push(bytes), next).1,
                Err(fault) if frames.is_empty() => return Err(fault),
                // What lies before damage is still good.
                Err(_) => break,
            }
        }
        Ok((frames, at))
    }

    /// Adds a frame, if the journal ends at this position. Returns its new end once that is on disk.
    pub fn append(&self, at: Position, bytes: &[u8]) -> Result<Position, Fault> {
        let (file, head) = self.open(true)?;
        if head.end != at {
            return Err(Fault::Raced);
        }
        let (length, end) = (u32::try_from(bytes.len()).map_err(io::Error::other)?, at.after(bytes));
        file.write_all_at(&[&length.to_le_bytes(), bytes, &end.hash.0].concat(), at.bytes)?;
        file.sync_data()?;
        file.write_all_at(&Head { end, ..head }.encode()?, 0)?;
        file.sync_data()?;
        Ok(end)
    }

    /// The file is locked until it is dropped.
    fn open(&self, to_write: bool) -> Result<(File, Head), Fault> {
        let file = match File::options().read(true).write(to_write).open(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(Fault::Missing),
            opened => opened?,
        };
        if to_write { file.lock() } else { file.lock_shared() }?;
        let length = file.metadata()?.len();
        let head = Head::decode(&read(&file, 0, length.min(HEAD_BYTES as u64) as usize)?)?;
        if length < head.end.bytes { Err(Fault::Damaged(length)) } else { Ok((file, head)) }
    }
}

impl Position {
    pub fn is_before(self, other: Self) -> bool {
        self.bytes < other.bytes
    }

    fn after(self, frame: &[u8]) -> Self {
        Self {
            bytes: self.bytes + (LENGTH_BYTES + frame.len() + HASH_BYTES) as u64,
            hash: gridsum_crypto::hash("gridsum/1 office journal frame", &[&self.hash.0, frame]),
        }
    }
}

impl Head {
    fn encode(&self) -> io::Result<Vec<u8>> {
        let mut bytes = [MAGIC, &borsh::to_vec(self)?].concat();
        bytes.resize(HEAD_BYTES - HASH_BYTES, 0);
        bytes.extend(gridsum_crypto::hash("gridsum/1 office journal head", &[&bytes]).0);
        Ok(bytes)
    }

    fn decode(bytes: &[u8]) -> Result<Self, Fault> {
        let head = Self::deserialize_reader(&mut bytes.strip_prefix(MAGIC).ok_or(Fault::Foreign)?).ok();
        head.filter(|head| head.encode().is_ok_and(|sound| sound == bytes)).ok_or(Fault::Damaged(0))
    }
}

/// The frame at a position, which must end by `limit`, and the position after it.
fn frame(file: &File, at: Position, limit: u64) -> Result<(Vec<u8>, Position), Fault> {
    let (mut length, bad_sector) = ([0; LENGTH_BYTES], |_| Fault::Damaged(at.bytes));
    file.read_exact_at(&mut length, at.bytes).map_err(bad_sector)?;
    let (from, length) = (at.bytes + LENGTH_BYTES as u64, u32::from_le_bytes(length) as usize);
    if from + (length + HASH_BYTES) as u64 > limit {
        return Err(Fault::Damaged(at.bytes));
    }
    let mut bytes = read(file, from, length + HASH_BYTES).map_err(bad_sector)?;
    let (hash, next) = (bytes.split_off(length), at.after(&bytes));
    if hash == next.hash.0 { Ok((bytes, next)) } else { Err(Fault::Damaged(at.bytes)) }
}

fn read(file: &File, from: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, from).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file that is open only for writing fails each read, as a bad sector does.
    #[test]
    fn a_frame_that_cannot_be_read_is_damage() {
        let file = File::options().write(true).open("/dev/null").unwrap();
        let at = Position { bytes: 300, hash: Hash::default() };
        assert!(matches!(frame(&file, at, 1000), Err(Fault::Damaged(300))));
    }
}
