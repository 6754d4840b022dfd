//! The two places where the record is kept: a file beside the key, and a copy in memory.
//!
//! The copy is in the folder that `RUNTIME_DIRECTORY` names. It outlives the process and not the boot, so it is in no
//! snapshot of the disks. While it is there, it shows that the record has not gone back in time, or mends it if it has.

use super::slots::{Found, Slots};
use super::{Assurance, RecordContents, slots};
use crate::storage::io::state_file::StateFile;
use anyhow::{Context as _, bail};
use gridsum_protocol::{Hash, wire};
use rustix::time::{ClockId, clock_gettime};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub(super) struct Files {
    slots: Slots,
    /// Counts the record's versions.
    serial: u64,
    copy: Option<PathBuf>,
    /// Whether the notes of votes are incomplete, so that there must be no copy.
    is_copy_given_up: bool,
    /// The kernel's name for this boot. With it, a copy that was put on a disk by mistake still ends with the boot.
    boot: Vec<u8>,
}

impl Files {
    /// Returns the newest record too, and the assurance if there is a copy from this boot.
    pub fn open(
        file: &Path,
        memory: Option<&Path>,
    ) -> anyhow::Result<(Self, RecordContents, Option<Assurance>)> {
        let (mut slots, found) =
            Slots::open(file.into()).with_context(|| format!("cannot read {}", file.display()))?;
        let on_disk = match found {
            Found::Nothing => Some((0, RecordContents::default())),
            Found::Damage => None,
            Found::Version(serial, bytes) => Some((
                serial,
                wire::decode_versioned(&bytes)
                    .with_context(|| format!("{} is from another version of gridsum", file.display()))?,
            )),
        };
        let copy = memory.map(|memory| copy_path(file, memory));
        let boot = boot();
        let (serial, record, assurance) = match (on_disk, copy.as_ref().and_then(|it| read_copy(it, &boot))) {
            // The process ended between the two writes.
            (Some((serial, record)), Some((copied, copy, assurance)))
                if serial == copied + 1
                    && record.may_follow(&copy)
                    && copy.lives.has_had(record.lives.newest()) =>
            {
                (serial, record, Some(assurance))
            }
            // Some process has run without the copy, so the copy shows nothing.
            (Some((serial, record)), Some((copied, copy, _)))
                if serial > copied && record.may_follow(&copy) =>
            {
                (serial, record, None)
            }
            // The file knows what the copy does not, so it has been to another machine, and the copy shows nothing.
            (Some((serial, record)), Some((copied, copy, _)))
                if copy.joined(&record) != copy
                    || serial > copied
                    || !copy.lives.has_had(record.lives.newest()) =>
            {
                let (serial, record) = (serial.max(copied) + 1, copy.joined(&record));
                let _ = slots.write(serial, &wire::encode_versioned(&record));
                (serial, record, None)
            }
            (on_disk, Some((copied, record, assurance))) => {
                if on_disk.is_none_or(|(serial, _)| serial < copied) {
                    tracing::warn!("{} is old or damaged; going by its copy in memory", file.display());
                    // A node on a full disk must still start. Its next note then mends the file.
                    let _ = slots.write(copied, &wire::encode_versioned(&record));
                }
                (copied, record, Some(assurance))
            }
            (Some((serial, record)), None) => (serial, record, None),
            (None, None) => bail!(
                "{} is damaged. Wait until every interval that was open when the node stopped is published, \
                 and then remove it",
                file.display()
            ),
        };
        Ok((Self { slots, serial, copy, is_copy_given_up: false, boot }, record, assurance))
    }

    /// Takes one sync. [`Self::write_copy`] must follow before anything that rests on the record is sent.
    pub fn write_record(&mut self, record: &RecordContents) -> io::Result<()> {
        self.slots.write(self.serial + 1, &wire::encode_versioned(record))?;
        self.serial += 1;
        Ok(())
    }

    /// A copy that cannot be written is removed, so that the next start is in doubt. It fails only if an old one stays.
    pub fn write_copy(&self, record: &RecordContents, assurance: &Assurance) -> io::Result<()> {
        let Some(copy) = self.copy.as_ref().filter(|_| !self.is_copy_given_up) else { return Ok(()) };
        let bytes = slots::encode(self.serial, &wire::encode_versioned(&(&self.boot, record, assurance)));
        let Err(error) = StateFile(copy).replace_in_memory(&bytes) else {
            return Ok(());
        };
        if remove(copy)? {
            tracing::warn!(%error, "cannot write {}, so a restart will count as a reboot", copy.display());
        }
        Ok(())
    }

    /// Removes the copy, and has no other written before [`Self::resume_copy`].
    pub fn give_up_copy(&mut self, error: &io::Error) -> io::Result<()> {
        if let Some(copy) = &self.copy
            && remove(copy)?
        {
            tracing::warn!(%error, "cannot write to RUNTIME_DIRECTORY, so a restart will count as a reboot");
        }
        self.is_copy_given_up = true;
        Ok(())
    }

    /// Writes the copy again. Every vote that was sent must be noted by now.
    pub fn resume_copy(&mut self, record: &RecordContents, assurance: &Assurance) -> io::Result<()> {
        self.is_copy_given_up = false;
        self.write_copy(record, assurance)
    }

    /// Whether there is a place for the copy, and nothing in it.
    pub fn lacks_copy(&self) -> bool {
        self.copy.is_some() && !self.has_copy()
    }

    /// Whether the next process will find a copy.
    pub fn has_copy(&self) -> bool {
        self.copy.as_ref().is_some_and(|copy| copy.exists())
    }
}

/// The name depends on the record's whole path, so several workers can share a folder.
pub(super) fn copy_path(file: &Path, memory: &Path) -> PathBuf {
    let name = blake3::hash(file.as_os_str().as_encoded_bytes());
    memory.join(format!("{}.participation", hex::encode(&name.as_bytes()[..16])))
}

pub(super) fn votes_path(file: &Path, memory: &Path) -> PathBuf {
    copy_path(file, memory).with_extension("votes")
}

pub(super) fn time_path(file: &Path, memory: &Path) -> PathBuf {
    copy_path(file, memory).with_extension("time")
}

fn read_copy(copy: &Path, this_boot: &[u8]) -> Option<(u64, RecordContents, Assurance)> {
    let bytes = fs::read(copy).ok()?;
    let (serial, contents) = slots::decode(&bytes)?;
    let (boot, record, assurance): (Vec<u8>, _, _) = wire::decode_versioned(contents).ok()?;
    (boot == this_boot).then_some((serial, record, assurance))
}

/// Returns whether the file was there.
pub(super) fn remove(file: &Path) -> io::Result<bool> {
    match fs::symlink_metadata(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        _ => fs::remove_file(file).map(|()| true),
    }
}

/// How long the machine has been up. All its processes read the same, and nobody can set it.
pub(super) fn uptime_ms() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1_000 + time.tv_nsec as u64 / 1_000_000
}

/// The kernel's name for this boot.
pub(super) fn boot() -> Vec<u8> {
    fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// Tells this machine from others, but not from a clone of it. A container may have only a host name.
pub(super) fn machine() -> Hash {
    let names = ["/etc/machine-id", "/proc/sys/kernel/hostname"].map(|it| fs::read(it).unwrap_or_default());
    Hash(blake3::hash(&names.concat()).into())
}
