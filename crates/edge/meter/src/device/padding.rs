//! How often a question that has met silence may be padded.
//!
//! A server under a flood drops short requests first. But a full link is as silent, and padding would keep it full.

use super::network::Network;
use gridsum_protocol::UnixMs;
use gridsum_protocol::committee::Committee;

/// Once `f + 1` have had no answer, one follows for each so many bytes that the link has for a meter.
const PADDED_EVERY_BYTES: u32 = 16_000;

/// It starts anew once padding has helped.
#[derive(Default)]
pub(super) struct Padding {
    /// When the link will have made up for the padded questions.
    paid: UnixMs,
}

impl Padding {
    /// Whether there is room for one more. If so, that is counted.
    #[inline(never)]
    pub fn take(&mut self, now: UnixMs, network: &Network, committee: &Committee) -> bool {
        let Some(link) = network.link_to_spare(committee.schedule(), false) else { return true };
        let has_room =
            self.paid <= now + link.time_ms(committee.threshold().faults() as u32 * PADDED_EVERY_BYTES);
        if has_room {
            self.paid = self.paid.max(now) + link.time_ms(PADDED_EVERY_BYTES);
        }
        has_room
    }
}
