//! The time that one process leaves to the next. `recovery::clock` has the rules.
//!
//! It lies beside the record's copy, and like that it ends with the boot. Without it a start goes by the wall clock.

use super::{Participation, files, slots};
use crate::storage::io::state_file::StateFile;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::{UnixMs, wire};

/// The time of day when the machine had been up for so long.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeptTime {
    pub time: UnixMs,
    pub uptime_ms: u64,
}

impl Participation {
    /// For a simulator: whether the next process will inherit a time.
    pub fn has_kept_time(&self) -> bool {
        self.kept_time().is_some()
    }

    /// What was last kept in this boot.
    pub(crate) fn kept_time(&self) -> Option<KeptTime> {
        if self.shared.files.is_none() {
            return *self.shared.simulated_time.lock();
        }
        let bytes = std::fs::read(self.shared.time_file.get()?).ok()?;
        let (boot, kept): (Vec<u8>, _) = wire::decode_versioned(slots::decode(&bytes)?.1).ok()?;
        (boot == files::boot()).then_some(kept)
    }

    /// This waits for no disk.
    pub(crate) fn keep_time(&self, kept: KeptTime) {
        *self.shared.simulated_time.lock() = Some(kept);
        if let Some(file) = self.shared.time_file.get() {
            let bytes = slots::encode(0, &wire::encode_versioned(&(files::boot(), kept)));
            if StateFile(file).replace_in_memory(&bytes).is_err() {
                let _ = files::remove(file);
            }
        }
    }
}
