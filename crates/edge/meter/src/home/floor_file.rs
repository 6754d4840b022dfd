//! The file `floor`, which hands [what is known of the time](TimeFloor) to the next process of the same boot.
//!
//! It is void after a boot, so it is never synced. Without it the meter only has to ask, so no failure here is an error.

use crate::storage::CHECKSUM_BYTES;
use crate::time::ceiling::TimeCeiling;
use crate::time::floor::TimeFloor;
use crate::{Meter, Storage};
use gridsum_protocol::{UnixMs, wire};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

const NAME: &str = "floor";
/// Stands for a record's number in the checksum. No record has it.
const NUMBER: u8 = u8::MAX;

/// Use it only under the folder's lock.
pub(super) struct FloorFile {
    path: PathBuf,
    boot: u64,
}

impl FloorFile {
    pub fn new(folder: &Path, boot: u64) -> Self {
        Self { path: folder.join(NAME), boot }
    }

    pub fn remove(folder: &Path) {
        let _ = fs::remove_file(folder.join(NAME));
    }

    /// Gives the meter the file's floor and ceiling, if they show more than its own.
    pub fn load(&self, meter: &mut Meter<impl Storage>) {
        if let Some(stored) = self.read(meter) {
            let (floor, ceiling) = tightest(stored, meter);
            (meter.dating.floor, meter.dating.ceiling) = (Some(floor), ceiling);
        }
    }

    /// Stores the meter's own, if they show more than the file's.
    pub fn store(&self, meter: &Meter<impl Storage>) {
        let Some(floor) = meter.dating.floor else { return };
        let stored = self.read(meter);
        let bounds = tightest(stored.unwrap_or((floor, None)), meter);
        if stored != Some(bounds) {
            let _ = self.write(&self.encode(meter, bounds));
        }
    }

    fn read(&self, meter: &Meter<impl Storage>) -> Option<Bounds> {
        let bytes = fs::read(&self.path).ok()?;
        let content = &mut bytes.get(..bytes.len().checked_sub(CHECKSUM_BYTES)?)?;
        let (time_ms, uptime_ms): (UnixMs, u64) = wire::take(content).ok()?;
        let bounds = (TimeFloor { time_ms, uptime_ms }, wire::take(content).ok());
        (self.encode(meter, bounds) == bytes).then_some(bounds)
    }

    /// One write in place, so that a process that is killed leaves the old floor or the new.
    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let mut file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.path)?;
        file.write_all(bytes)?;
        file.set_len(bytes.len() as u64)
    }

    /// The checksum covers the boot and the newest committee, since a floor outlasts neither.
    fn encode(&self, meter: &Meter<impl Storage>, (floor, ceiling): Bounds) -> Vec<u8> {
        let mut content = wire::encode(&(floor.time_ms, floor.uptime_ms));
        content.extend(ceiling.iter().flat_map(wire::encode));
        let covered = [&content[..], &wire::encode(&(self.boot, meter.newest().fingerprint()))].concat();
        [&content[..], &meter.store.checksum(NUMBER, &covered)].concat()
    }
}

type Bounds = (TimeFloor, Option<TimeCeiling>);

/// The best of these and the meter's own.
fn tightest((floor, mut ceiling): Bounds, meter: &Meter<impl Storage>) -> Bounds {
    meter.dating.ceiling.into_iter().for_each(|own| own.lower(&mut ceiling));
    (meter.dating.floor.filter(|own| !floor.is_above(Some(*own))).unwrap_or(floor), ceiling)
}
