//! The anchor's disk: one file, with a header and then a record for each change.
//!
//! The header says how much of the file is known to have been synced. A bad record beyond that was cut short by a crash,
//! and was never answered. One before it is damage.

use crate::Post;
use crate::cells::{Cells, Change, StoreId};
use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_os::files::Draft;
use gridsum_protocol::wire;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const FILE: &str = "cells";
const DAMAGED_FILE: &str = "cells.damaged";
const FORMAT: u8 = 1;
const CHECK_BYTES: usize = 16;
/// The file is written anew once it is this much longer than twice what the cells hold.
const SLACK_BYTES: u64 = 4 << 20;

/// It fits one sector, so a crash leaves the old one or the new.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    format: u8,
    id: StoreId,
    synced: u64,
}

pub(crate) struct Store {
    folder: PathBuf,
    file: File,
    length: u64,
    lock: File,
}

impl Store {
    /// Reads a folder, which is made if there is none. What it returns is synced, even if the last process died before
    /// it could sync.
    ///
    /// A damaged file is set aside, and its sound beginning is used under a new name. The anchor is then behind, and its nodes fill it.
    pub fn open(folder: &Path) -> anyhow::Result<(Self, Cells)> {
        gridsum_os::files::create_folder(folder, 0o700)?;
        let lock = File::open(folder)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another anchor is using it"),
            locked => locked?,
        }
        let (path, blank) = (folder.join(FILE), Cells::new(rand::random()));
        let cells = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                tracing::warn!(folder = %folder.display(), "starting blank, which is right only the first time");
                blank
            }
            bytes => {
                let bytes = bytes.with_context(|| format!("cannot read {}", path.display()))?;
                let (mut cells, is_whole) = decode(&bytes)?.unwrap_or((blank, false));
                if !is_whole {
                    cells.note_damage(rand::random());
                    Draft::with(&folder.join(DAMAGED_FILE), 0o600, &bytes)?.replace()?;
                    tracing::error!(
                        "{} is damaged. The anchor goes on with what was sound, and its nodes will fill in the rest. \
                         Check the disk, and then remove {DAMAGED_FILE} beside it",
                        path.display()
                    );
                }
                cells
            }
        };
        let (file, length) = write_anew(folder, &cells)?;
        Ok((Self { folder: folder.into(), file, length, lock }, cells))
    }

    /// The post of a process that starts now.
    pub fn post(&self) -> Option<Post> {
        Post::of(&self.lock)
    }

    /// Whether the copy of a damaged file is still there.
    pub fn has_damaged_file(&self) -> bool {
        self.folder.join(DAMAGED_FILE).exists()
    }

    /// Syncs the changes that have led to these cells. After an error nobody knows what the disk holds, so the store
    /// must be opened again.
    pub fn save(&mut self, changes: &[Change], cells: &Cells) -> io::Result<()> {
        if self.length > 2 * cells.bytes() as u64 + SLACK_BYTES {
            (self.file, self.length) = write_anew(&self.folder, cells)?;
            return Ok(());
        }
        let mut bytes = Vec::new();
        changes.iter().for_each(|change| append(&mut bytes, self.length, change));
        self.file.write_all_at(&bytes, self.length)?;
        self.file.sync_data()?;
        self.length += bytes.len() as u64;
        // This reaches the disk with the next sync. Until then the header only says less than it might.
        self.file.write_all_at(&header(cells, self.length), 0)
    }
}

fn write_anew(folder: &Path, cells: &Cells) -> io::Result<(File, u64)> {
    let mut bytes = header(cells, 0);
    cells.changes().for_each(|change| append(&mut bytes, 0, &change));
    let (length, path) = (bytes.len() as u64, folder.join(FILE));
    let header = header(cells, length);
    bytes[..header.len()].copy_from_slice(&header);
    Draft::with(&path, 0o600, &bytes)?.replace()?;
    Ok((File::options().write(true).open(path)?, length))
}

fn header(cells: &Cells, synced: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(&mut bytes, 0, &Header { format: FORMAT, id: cells.id, synced });
    bytes
}

/// The cells that a file holds, and whether that is all that was synced. `None` if even its header is damaged.
fn decode(bytes: &[u8]) -> anyhow::Result<Option<(Cells, bool)>> {
    let Some((header, mut offset)) = record(bytes, 0) else { return Ok(None) };
    ensure!(header.first() == Some(&FORMAT), "a newer gridsum wrote it; upgrade this one");
    let Header { id, synced, .. } = wire::decode(header)?;
    let mut cells = Cells::new(id);
    while let Some((change, next)) = record(bytes, offset) {
        cells.apply(wire::decode(change)?);
        offset = next;
    }
    Ok(Some((cells, offset as u64 >= synced)))
}

/// Adds a record to bytes that will begin at `start` in the file: its length, its encoding and its checksum.
fn append(bytes: &mut Vec<u8>, start: u64, value: &impl BorshSerialize) {
    let (offset, payload) = (start + bytes.len() as u64, wire::encode(value));
    bytes.extend((payload.len() as u32).to_le_bytes());
    bytes.extend(&payload);
    bytes.extend(&checksum(offset, &payload).as_bytes()[..CHECK_BYTES]);
}

/// The record at an offset, if it is sound, and the offset of the next.
fn record(bytes: &[u8], offset: usize) -> Option<(&[u8], usize)> {
    let (length, rest) = bytes.get(offset..)?.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let (check, rest) = rest.split_at_checked(CHECK_BYTES)?;
    checksum(offset as u64, payload)
        .as_bytes()
        .starts_with(check)
        .then_some((payload, bytes.len() - rest.len()))
}

/// It covers the offset, so that a block in the wrong place shows.
fn checksum(offset: u64, payload: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(&offset.to_le_bytes()).update(payload).finalize()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Request, Verb, Write};
    use crate::{Owner, Stamp, Topic};
    use gridsum_protocol::Hash;
    use gridsum_protocol::keys::PublicKey;

    const OWNER: Owner = Owner { deployment: Hash([1; 32]), operator: PublicKey([2; 32]), slice: 0 };

    /// Writes an interval's cell, with a floor two intervals back.
    fn write(store: &mut Store, cells: &mut Cells, interval: u64, bytes: usize) {
        let (content, floor, tail) = (vec![7; bytes], interval.saturating_sub(2), Default::default());
        let verb = Verb::Write(Write { from: Stamp::NONE, content, floor, tail });
        let request = Request { nonce: 0, owner: OWNER, topic: Topic::Interval(interval), verb };
        let (_, change) = cells.obey(request);
        store.save(&[change.unwrap()], cells).unwrap();
    }

    /// A folder after three writes, with the cells and the file after each, and before the first.
    fn history() -> (tempfile::TempDir, Vec<(Cells, Vec<u8>)>) {
        let folder = tempfile::tempdir().unwrap();
        let (mut store, mut cells) = Store::open(folder.path()).unwrap();
        let file = || std::fs::read(folder.path().join(FILE)).unwrap();
        let mut states = vec![(cells.clone(), file())];
        for interval in 1..=3 {
            write(&mut store, &mut cells, interval, 3);
            states.push((cells.clone(), file()));
        }
        (folder, states)
    }

    #[test]
    fn any_flipped_bit_or_lost_end_of_what_was_synced_is_found_to_be_damage() {
        let (_, states) = history();
        let (cells, file) = &states[3];
        assert_eq!(decode(file).unwrap(), Some((cells.clone(), true)));
        for index in 0..file.len() {
            let mut flipped = file.clone();
            flipped[index] ^= 1 << (index % 8);
            for damaged in [&flipped[..], &file[..index]] {
                let sound = states.iter().rfind(|(_, file)| file.len() <= index);
                assert_eq!(
                    decode(damaged).unwrap(),
                    sound.map(|(cells, _)| (cells.clone(), false)),
                    "{index}"
                );
            }
        }
    }

    #[test]
    fn a_write_that_a_crash_cut_short_is_no_damage() {
        let (_, states) = history();
        let [.., (before, old), (after, new)] = &states[..] else { unreachable!() };
        for end in old.len()..=new.len() {
            let expected = if end == new.len() { after } else { before };
            assert_eq!(
                decode(&[old, &new[old.len()..end]].concat()).unwrap(),
                Some((expected.clone(), true))
            );
        }
    }

    #[test]
    fn a_damaged_file_is_kept_and_its_sound_part_is_used() {
        let (folder, states) = history();
        let cut = &states[3].1[..states[2].1.len() + 1];
        std::fs::write(folder.path().join(FILE), cut).unwrap();
        for _ in 0..2 {
            let (store, mut cells) = Store::open(folder.path()).unwrap();
            assert!(store.has_damaged_file() && cells.id != states[2].0.id);
            (cells.id, cells.was_damaged) = (states[2].0.id, false);
            assert_eq!(cells, states[2].0);
        }
        assert_eq!(std::fs::read(folder.path().join(DAMAGED_FILE)).unwrap(), cut);
    }

    #[test]
    fn the_file_stays_small_and_keeps_the_floor() {
        let folder = tempfile::tempdir().unwrap();
        let (mut store, mut cells) = Store::open(folder.path()).unwrap();
        (0..200).for_each(|interval| write(&mut store, &mut cells, interval, 60_000));
        assert!(folder.path().join(FILE).metadata().unwrap().len() < 5 << 20);
        assert_eq!(cells.count(), 3);
        drop(store);
        assert_eq!(Store::open(folder.path()).unwrap().1, cells);
    }

    #[test]
    fn a_folder_has_one_anchor_and_a_newer_format_is_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        let refusal = || Store::open(folder.path()).err().unwrap().to_string();
        let first = Store::open(folder.path()).unwrap();
        assert_eq!(refusal(), "another anchor is using it");
        drop(first);
        let mut newer = Vec::new();
        append(&mut newer, 0, &(FORMAT + 1, "anything"));
        std::fs::write(folder.path().join(FILE), &newer).unwrap();
        assert!(refusal().contains("newer gridsum"));
        assert_eq!(std::fs::read(folder.path().join(FILE)).unwrap(), newer);
    }
}
