//! The file `timetable.json`, which says what the numbers of the intervals in the meter's records mean.
//!
//! [`Meter::open`] notices most other deployments without it, so a file that cannot be read or written is no error.

use super::{Records, store};
use crate::{Error, Meter};
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;
use serde::{Deserialize, Serialize};
use std::path::Path;

const NAME: &str = "timetable.json";

#[derive(PartialEq, Serialize, Deserialize)]
struct Timetable {
    first_close_ms: UnixMs,
    interval_ms: u64,
}

/// Refuses a meter that has had a reading or a sample under another timetable. Call it only under the folder's lock.
pub(super) fn check(folder: &Path, meter: &Meter<Records>) -> Result<(), Error> {
    let Schedule { first_close_ms, interval_ms, .. } = *meter.schedule();
    let (path, timetable) = (folder.join(NAME), Timetable { first_close_ms, interval_ms });
    let is_used = !meter.outbox.readings.is_empty() || !meter.outbox.memory.registers.is_blank();
    match store::read::<Timetable>(&path) {
        Ok(Some(stored)) if stored == timetable => {}
        Ok(Some(_)) if is_used => return Err(Error::OtherDeployment),
        _ => drop(store::replace(&path, &timetable)),
    }
    Ok(())
}
