//! The file `first-tries.json`, which ties the time of each recent measurement to the uptime that it meant when it was first
//! submitted. One that was taken under a clock that was ahead would otherwise pass once that time had truly come.

use crate::daemon::clock::{self, ClockReading};
use gridsum_meter::store::{self, StoreError};
use gridsum_protocol::UnixMs;
use serde::{Deserialize, Serialize};
use std::path::Path;

const NAME: &str = "first-tries.json";
const TRIES_MAX: usize = 96;
/// An uptime so long ago dates nothing.
const AGES_MS: u64 = 1 << 50;

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    tries: Vec<FirstTry>,
}

#[derive(Serialize, Deserialize)]
struct FirstTry {
    at_ms: UnixMs,
    uptime_ms: u64,
    boot: Option<u64>,
}

/// The uptime of a measurement. A time that has yet to come stands for the present.
pub(crate) fn uptime_at(folder: &Path, at_ms: UnixMs) -> Result<u64, StoreError> {
    uptime_by(folder, at_ms, ClockReading::now(), clock::boot())
}

fn uptime_by(folder: &Path, at_ms: UnixMs, now: ClockReading, boot: Option<u64>) -> Result<u64, StoreError> {
    let (_turn, path) = (gridsum_meter::home::take_turn(folder)?, folder.join(NAME));
    let Stored { mut tries } = match store::read(&path) {
        Err(StoreError::Damaged(_)) => Stored::default(),
        stored => stored?.unwrap_or_default(),
    };
    if let Some(first) = tries.iter().find(|it| it.at_ms == at_ms) {
        return Ok(if first.boot == boot { first.uptime_ms } else { now.uptime_ms.wrapping_sub(AGES_MS) });
    }
    let uptime_ms = now.uptime_at(at_ms.min(now.now_ms));
    tries.push(FirstTry { at_ms, uptime_ms, boot });
    tries.drain(..tries.len().saturating_sub(TRIES_MAX));
    store::replace(&path, &Stored { tries })?;
    Ok(uptime_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retry_after_the_clock_has_been_mended_means_the_same_moment() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("receipts")).unwrap();
        let moment = |uptime_ms, boot| {
            let now = ClockReading { now_ms: 905_000, uptime_ms, ..ClockReading::default() };
            uptime_by(folder.path(), 900_000, now, Some(boot)).unwrap()
        };
        assert_eq!([moment(10_000, 1), moment(3_610_000, 1)], [5000; 2]);
        assert_eq!(moment(10_000, 2), 10_000u64.wrapping_sub(AGES_MS));
    }
}
