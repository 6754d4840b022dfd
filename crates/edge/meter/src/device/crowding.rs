//! What a device's reports do about a link that may be full.
//!
//! A meter cannot tell a full link from an outage or a bad path. So after any trouble that faulty operators do not explain, one
//! that was told of no link presumes the fullest that the timetable allows. That ends the trouble too, so it goes on for days.
//!
//! Its readings then take notes, but only by a timetable whose fullest link could not carry their receipts before the cutoff.

use super::Device;
use crate::Storage;
use crate::exchange::SharedLink;
use crate::waits::{LAST_TRIES_MS, PRESUMED_MS, SLOW_REPORT_MS};
use gridsum_protocol::UnixMs;

#[derive(Default)]
pub(super) struct Crowding {
    presumed_until: UnixMs,
}

impl<S: Storage> Device<S> {
    /// Looks for signs of a full link, and tells the report in flight what to presume.
    pub(super) fn watch_link(&mut self) {
        let now = self.now;
        let unheld = self.transmission.as_ref().filter(|it| now <= it.cutoff() && !it.is_admitted());
        let is_at_risk = unheld.is_some_and(|it| it.cutoff() <= now + LAST_TRIES_MS);
        let is_slow = unheld.is_some_and(|it| it.began() + SLOW_REPORT_MS <= now && !it.has_met_crowding());
        if self.crowding.presumed_until <= now
            && (is_slow || self.handover_poller.has_failed_widely() || self.time_poller.is_protracted)
        {
            let random = u32::from_le_bytes(self.tokens.draw());
            self.crowding.presumed_until = now + u64::from(PRESUMED_MS + random % PRESUMED_MS);
        }
        let link = self.link_to_spare();
        if let Some(it) = self.transmission.as_mut().filter(|_| self.network.link.is_none()) {
            let (is_old, schedule) = (it.began() > it.cutoff(), self.meter.schedule());
            it.presume(link.filter(|link| !is_old && !is_at_risk && link.needs_notes(schedule)));
        }
    }

    fn link_to_spare(&self) -> Option<SharedLink> {
        let is_presumed = self.policy.is_agenda() && self.now < self.crowding.presumed_until;
        self.network.link_to_spare(self.meter.schedule(), !is_presumed)
    }
}
