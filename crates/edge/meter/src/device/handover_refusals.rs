//! Which refusals may make the timeouts for a handover short again.
//!
//! A refusal shows that the link is up, so that earlier silences may have been an outage. But refusals go on for as long
//! as a meter is behind, and on a slow link its timeouts need some ten minutes without one to grow long enough.

use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;

/// The least time from a cutoff to the next close in which the timeouts can grow.
const QUIET_MS_MIN: u64 = 600_000;
/// Where a timetable has no such time, refusals that keep coming are heeded for this long, and then passed over for as long.
const SPELL_MS: u64 = 900_000;

#[derive(Default)]
pub(super) struct HandoverRefusals {
    /// The first refusal since there was none for a whole spell.
    first: UnixMs,
    last: UnixMs,
}

impl HandoverRefusals {
    /// Notes a refusal, and returns whether it is to shorten the timeouts.
    ///
    /// From a cutoff to the next close no reading is in a hurry. So it then does only if it is the first since the close.
    pub fn note(&mut self, now: UnixMs, schedule: &Schedule) -> bool {
        let last = core::mem::replace(&mut self.last, now);
        if now.abs_diff(last) > SPELL_MS {
            self.first = now;
        }
        match now.checked_sub(schedule.first_close_ms).and_then(|it| it.checked_rem(schedule.interval_ms)) {
            Some(since_close_ms)
                if schedule.interval_ms.saturating_sub(schedule.cutoff_ms) >= QUIET_MS_MIN =>
            {
                since_close_ms <= schedule.cutoff_ms || last < now - since_close_ms
            }
            _ => (now.abs_diff(self.first) / SPELL_MS).is_multiple_of(2),
        }
    }
}
