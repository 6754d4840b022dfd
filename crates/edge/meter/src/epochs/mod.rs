//! The committees that a meter reports to, and how it follows the handover from one to the next.

pub(crate) mod committees;
mod handover_fetch;
pub(crate) mod handover_offers;
pub(crate) mod handover_poller;
mod handover_search;
pub(crate) mod successor;

use crate::{Error, Meter, Storage};
use committees::notice_ms;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::Handover;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, Shared, UnixMs};

/// Following the committees.
impl<S: Storage> Meter<S> {
    /// The committee in charge of an interval, as far as the meter knows.
    #[inline(never)]
    pub fn committee_at(&self, interval: Interval) -> &Shared<Committee> {
        self.epochs.at(interval)
    }

    /// The committee before the newest, or the newest if the meter has no other.
    pub fn previous(&self) -> &Shared<Committee> {
        &self.epochs.previous
    }

    /// The last committee that it has learned of. Its time may not have come yet.
    #[inline(never)]
    pub fn newest(&self) -> &Shared<Committee> {
        &self.epochs.newest
    }

    /// The newest committee's epoch.
    #[inline(never)]
    pub fn epoch(&self) -> u32 {
        self.newest().terms().epoch
    }

    /// The newest committee's timetable. Intervals close at the same times in every epoch, but an interval's window and
    /// cutoff are [its own committee's](Self::committee_at).
    #[inline(never)]
    pub fn schedule(&self) -> &Schedule {
        self.newest().schedule()
    }

    /// The timetable by which a reading is on time, whichever committee turns out to be in charge.
    pub(crate) fn shortest_timetable(&self, interval: Interval) -> &Schedule {
        self.timetables(interval)[0]
    }

    /// When no committee that may be in charge takes the interval's readings any more.
    #[inline(never)]
    pub fn last_cutoff(&self, interval: Interval) -> UnixMs {
        self.timetables(interval)[1].cutoff(interval)
    }

    /// Those of an interval's committee and of one that may have taken over unseen, the shorter cutoff first.
    #[inline(never)]
    fn timetables(&self, interval: Interval) -> [&Schedule; 2] {
        let known = self.committee_at(interval).schedule();
        let announced = self.epochs.announced.as_ref().filter(|(earliest, _)| interval >= *earliest);
        let other = announced.map_or(known, |(_, committee)| committee.schedule());
        if other.cutoff_ms < known.cutoff_ms { [other, known] } else { [known, other] }
    }

    /// Verifies the handover to the next epoch, and follows it. Readings that the old committee refused are due again.
    ///
    /// Retired keys can sign one too, so the caller must have it from `f + 1` operators, or from a source that it trusts.
    pub fn adopt(&mut self, handover: Handover) -> Result<(), Error> {
        #[cfg(feature = "std")]
        self.keep_stragglers();
        let (epoch, stored) = (self.epoch(), self.epochs.adopt(&mut self.store, handover));
        if self.epoch() != epoch {
            self.retire_times();
        }
        if self.epochs.announced.is_none() {
            self.successor = Default::default();
        }
        stored?;
        self.deferred.clear();
        // Any change enters the new epoch in the outbox. If this one fails, the next will.
        let _ = self.change(0, &mut |_, _| Ok(()));
        Ok(())
    }

    /// Notes which readings still need an earlier committee than the newest, since that may be about to make room.
    #[cfg(feature = "std")]
    pub(crate) fn keep_stragglers(&mut self) {
        let committees = self.outbox.unanswered().map(|it| (it, self.committee_at(it).clone()));
        self.epochs.stragglers = committees.filter(|(_, it)| it.terms().epoch < self.epoch()).collect();
    }

    /// Whether the committee that the meter was told to trust may have yet to take over, for all that it knows.
    pub fn may_be_early(&self) -> bool {
        self.epochs.may_be_early()
    }

    /// Verifies that the trusted committee has a [predecessor](gridsum_protocol::datagram::Wanted::PREDECESSOR), and deals
    /// the intervals of the notice to that. It must be as well witnessed as [a handover](Self::adopt).
    pub fn adopt_predecessor(&mut self, now: UnixMs, proof: Handover) -> Result<(), Error> {
        self.adopt_verified_predecessor(self.epochs.verify_predecessor(now, proof).ok_or(Error::Committee)?)
    }

    pub(crate) fn adopt_verified_predecessor(
        &mut self,
        predecessor: (Interval, Committee),
    ) -> Result<(), Error> {
        self.deferred.clear();
        self.epochs.adopt_predecessor(&mut self.store, predecessor)
    }

    /// When to ask the next server whether there is a handover.
    ///
    /// Servers are asked in turn. The period is short enough that all `gateways` and `f + 1` operators, of which one is
    /// honest, are asked between a handover's adoption and the moment that it takes effect. Each meter has its own phase,
    /// so that a fleet does not ask all at once.
    pub fn next_handover_poll(&self, now: UnixMs, gateways: usize) -> UnixMs {
        let period_ms = self.handover_period_ms(gateways);
        now.saturating_add(period_ms - now.wrapping_add(self.phase().into()) % period_ms)
    }

    pub(crate) fn handover_period_ms(&self, gateways: usize) -> u64 {
        let committee = self.newest();
        (notice_ms(committee) / (gateways + committee.threshold().witnesses() + 1) as u64).max(1000)
    }
}
