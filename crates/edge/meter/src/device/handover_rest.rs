//! When a search for a handover leaves a shared link to others.
//!
//! A handover costs a meter some 23 kB, which is as much as 45 readings. So its turns keep to the link's quiet time, and each
//! that fetches pieces is followed by a rest. A meter in haste does not rest, until many of its pieces are lost.

use super::handover_stay::STAYS;
use super::network::TokenGenerator;
use crate::epochs::notice_ms;
use crate::exchange::SharedLink;
use gridsum_protocol::UnixMs;
use gridsum_protocol::committee::Committee;

/// Twice what one source's turn carries, so that such turns take half of the link.
const TURN_BYTES: u32 = 16_000;
/// The mean rest is at most the committee's notice divided by this number, so that the last to hear of a handover have it in time.
const NOTICE_PARTS: u64 = 6;
/// No turn begins in the last of so many parts of an interval, since it would run on into the window.
const TURN_PARTS: u64 = 16;

#[derive(Default)]
pub(super) struct HandoverRest {
    /// Whether pieces have been asked for since the last rest.
    pub has_fetched: bool,
    /// No turn begins before this time.
    pub until: UnixMs,
    /// In a [stay](super::handover_stay), the moment from which pieces are fetched. There is then no other rest.
    moment: Option<UnixMs>,
    /// Whether the run will end too soon for a search with rests, so that all but haste is left to a stay.
    awaits_stay: bool,
}

impl HandoverRest {
    pub fn moment(&self) -> Option<UnixMs> {
        self.moment.filter(|_| STAYS)
    }

    pub fn await_stay(&mut self, awaits_stay: bool) {
        if STAYS && self.moment.is_none() && core::mem::replace(&mut self.awaits_stay, awaits_stay) {
            self.until = 0;
        }
    }

    pub fn begin_stay(&mut self, moment: UnixMs) {
        self.moment = Some(moment);
    }

    /// Whether a turn that is due may begin.
    pub fn allows_turn(
        &mut self,
        now: UnixMs,
        committee: &Committee,
        spared_link: Option<SharedLink>,
        tokens: &mut TokenGenerator,
    ) -> bool {
        let schedule = committee.schedule();
        if self.moment().is_some() {
            return self.until <= now;
        }
        let Some(link) = spared_link else {
            self.until = 0;
            return true;
        };
        if STAYS && self.awaits_stay {
            self.until = UnixMs::MAX;
        } else if self.until <= now {
            let random = u32::from_le_bytes(tokens.draw());
            let notice_ms = notice_ms(committee);
            let mean_ms = link.time_ms(TURN_BYTES).min(notice_ms / NOTICE_PARTS);
            let rest_ms = if core::mem::take(&mut self.has_fetched) {
                mean_ms / 2 + u64::from(random) % (mean_ms + 1)
            } else {
                0
            };
            let (start, end) = (now + rest_ms, now + rest_ms + schedule.interval_ms / TURN_PARTS);
            let quiet_time = |time| link.quiet_time(schedule, time, mean_ms, random);
            self.until = quiet_time(if quiet_time(end) > end { end } else { start });
        }
        self.until <= now
    }
}
