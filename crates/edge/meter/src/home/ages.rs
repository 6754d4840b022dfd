//! The file `ages.json`, which says for how long the machine has run since some of the readings were posted.
//!
//! Nobody sets the uptime. So it ages the readings of a meter that never hears the operators, however far apart they are.

use super::{Home, HomeError, Records, store};
use crate::Meter;
use crate::waits::UNSETTLED_MS_MAX;
use gridsum_protocol::{Interval, UnixMs};
use std::borrow::BorrowMut;

const NAME: &str = "ages.json";
/// The file is written this often at most, to spare an SD card.
const WRITE_MS: u64 = UNSETTLED_MS_MAX / 4;

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Ages {
    /// The boot and the uptime at which it was written.
    boot: u64,
    uptime_ms: u64,
    /// The reading that was the newest at each write, with when it was posted, and the uptime that has passed since.
    marks: Vec<((Interval, UnixMs), u64)>,
}

impl<M: BorrowMut<Meter<Records>>> Home<M> {
    /// Deletes the readings, but for the last, since which the machine has run for longer than they are kept.
    pub fn age(&self, boot: u64, uptime_ms: u64) -> Result<(), HomeError> {
        let path = self.folder.join(NAME);
        self.with(|meter| {
            // Without the file, readings are only kept for longer.
            let mut ages: Ages = store::read(&path).ok().flatten().unwrap_or_default();
            let passed_ms = uptime_ms.checked_sub(ages.uptime_ms).filter(|_| ages.boot == boot);
            if passed_ms.is_some_and(|it| it < WRITE_MS) {
                return Ok(());
            }
            (ages.boot, ages.uptime_ms) = (boot, uptime_ms);
            ages.marks.iter_mut().for_each(|(_, age_ms)| *age_ms += passed_ms.unwrap_or(0));
            meter.change(0, &mut |meter, outbox| {
                let mut kept = Vec::from_iter(outbox.readings.iter().map(|it| (it.interval, it.posted_ms)));
                let (last, keep_ms) = (kept.pop(), meter.config.keep_ms.max(UNSETTLED_MS_MAX));
                let old = ages.marks.iter().filter(|(_, age_ms)| *age_ms >= keep_ms);
                let through = old.filter_map(|(mark, _)| kept.iter().position(|it| it == mark)).max();
                outbox.readings.drain(..through.map_or(0, |position| position + 1));
                ages.marks.retain(|(mark, _)| Some(*mark) == last || kept.contains(mark));
                let is_new = |last: &_| ages.marks.iter().all(|(mark, _)| mark != last);
                ages.marks.extend(last.filter(is_new).map(|it| (it, 0)));
                Ok(())
            })?;
            let _ = store::replace(&path, &ages);
            Ok(())
        })
    }
}
