//! Where an anchor runs: one folder, in one boot of one machine.
//!
//! An anchor locks its folder. So a process at the same post shows that all earlier ones there have ended, which one that
//! runs from a copy of the folder cannot.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::wire;
use rustix::time::{ClockId, clock_gettime};
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

/// A post, and when a process took it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Post {
    /// Stands for the boot and the locked folder.
    pub name: [u8; 16],
    /// For how long the machine had run when the process started. Time in suspension does not count.
    pub since_ms: u64,
}

impl Post {
    /// That of a process which starts now with this lock, if the kernel names its boots.
    pub(crate) fn of(lock: &File) -> Option<Self> {
        let boot = std::fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|boot| !boot.is_empty())?;
        let folder = lock.metadata().ok()?;
        let name =
            *blake3::hash(&wire::encode(&(boot, folder.dev(), folder.ino()))).as_bytes().first_chunk()?;
        let since_ms = Duration::try_from(clock_gettime(ClockId::Monotonic)).ok()?.as_millis() as u64;
        Some(Self { name, since_ms })
    }

    /// How long after an `earlier` process this one took up the post, if it is the same.
    pub fn ms_after(self, earlier: Self) -> Option<u64> {
        self.since_ms.checked_sub(earlier.since_ms).filter(|_| self.name == earlier.name)
    }
}
