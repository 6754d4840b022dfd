//! When a search for a handover leaves a thin link to others.
//!
//! A handover costs a meter some 23 kB, which is as much as 45 readings. So its turns keep to the link's quiet time, and each
//! that fetches pieces is followed by a rest. A meter whose reading needs the handover does not rest.

use super::network::TokenGenerator;
use crate::epochs::notice_ms;
use crate::exchange::SharedLink;
use gridsum_protocol::UnixMs;
use gridsum_protocol::committee::Committee;

/// Twice what one source's turn carries, so that such turns take half of the link.
const TURN_BYTES: u32 = 16_000;
/// The mean rest is at most the committee's notice divided by this number, so that the last to hear of a handover have it in time.
const NOTICE_PARTS: u64 = 6;

#[derive(Default)]
pub(super) struct HandoverRest {
    /// Whether pieces have been asked for since the last rest.
    pub has_fetched: bool,
    /// No turn begins before this time.
    pub until: UnixMs,
}

impl HandoverRest {
    /// Whether a turn that is due may begin.
    pub fn allows_turn(
        &mut self,
        now: UnixMs,
        committee: &Committee,
        thin_link: Option<SharedLink>,
        tokens: &mut TokenGenerator,
    ) -> bool {
        let schedule = committee.schedule();
        let Some(link) = thin_link else {
            self.until = 0;
            return true;
        };
        if self.until <= now {
            let random = u32::from_le_bytes(tokens.draw());
            let notice_ms = notice_ms(committee);
            let mean_ms = link.time_ms(TURN_BYTES).min(notice_ms / NOTICE_PARTS);
            let rest_ms = if core::mem::take(&mut self.has_fetched) {
                mean_ms / 2 + u64::from(random) % (mean_ms + 1)
            } else {
                0
            };
            self.until = link.quiet_time(schedule, now + rest_ms, mean_ms, random);
        }
        self.until <= now
    }
}
