//! What a device that runs only for each reading remembers of the operators' silence.
//!
//! A run ends with its receipt, when operators on a slow path are silent too. So such silences prove less than a search's
//! do. They only shorten the operators' time to contradict a gateway so far that a reading can meet a short cutoff.

use super::Device;
use crate::Storage;

const RUNS: u8 = 2;
/// From this cutoff on, the operators' whole time fits.
const USUAL_CUTOFF_MS: u64 = 60_000;

impl<S: Storage> Device<S> {
    /// Takes what [`Self::unheard_runs`] gave at the end of the last run.
    pub fn recall_unheard_runs(&mut self, runs: u8) {
        let cutoff_ms = self.meter.schedule().cutoff_ms;
        // It may take another third to turn to HTTP.
        self.handover_poller.contradicting_ms =
            (runs >= RUNS && cutoff_ms < USUAL_CUTOFF_MS).then_some(cutoff_ms / 3);
    }

    /// How many runs in a row have had a receipt through a gateway and heard no operator, given the count before this one.
    pub fn unheard_runs(&self, before: u8) -> u8 {
        let is_relayed_only =
            self.network.direct && !self.network.gateways.is_empty() && self.receipt.is_some();
        match self.handover_poller.has_heard_operators {
            true => 0,
            false => before.saturating_add(is_relayed_only.into()).min(RUNS),
        }
    }
}
