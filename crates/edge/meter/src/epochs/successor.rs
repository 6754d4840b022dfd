//! Dealing a reading to the announced committee too, since a stall may hide that it has taken over.
//!
//! Both reports hold the same reading under different keys. So they are no evidence against the meter, and only the
//! committee in charge counts one.

use crate::report::outbox::Moment;
use crate::time::ceiling::TimeCeiling;
use crate::time::floor::TimeFloor;
use crate::{Dealer, Error, Meter, Posted, Storage};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::Handover;
use gridsum_protocol::{Interval, Shared, UnixMs};

/// What a meter has for the announced committee. None of it outlasts the process.
#[derive(Default)]
pub(crate) struct Successor {
    /// What that committee's own members have said of the time. The newest committee's keys may be retired by now, and
    /// must not date a report that can count.
    pub floor: Option<TimeFloor>,
    pub ceiling: Option<TimeCeiling>,
    dealer: Option<Dealer>,
}

impl<S: Storage> Meter<S> {
    /// Verifies the announcement of the next epoch, and keeps it. It must be as well witnessed as [a handover](Self::adopt).
    pub fn announce(&mut self, announcement: Handover) -> Result<(), Error> {
        self.successor = Successor::default();
        #[cfg(feature = "std")]
        self.keep_stragglers();
        self.epochs.announce(&mut self.store, announcement)
    }

    /// The committee that is announced, until the meter learns of the handover to it.
    pub fn announced(&self) -> Option<&Shared<Committee>> {
        self.epochs.announced.as_ref().map(|(_, committee)| committee)
    }

    /// The announced committee, if it could be in charge of this interval, and the reading for that still waits.
    pub(crate) fn successor_for(&self, interval: Interval) -> Option<&Shared<Committee>> {
        let (earliest, committee) = self.epochs.announced.as_ref()?;
        (interval >= *earliest && self.outbox.reading(interval)?.is_waiting()).then_some(committee)
    }

    /// Whether the announced committee has dated a reading, as it would have to after the handover.
    pub(crate) fn is_dated_by_successor(&self, interval: Interval) -> bool {
        self.outbox.reading(interval).is_some_and(|reading| {
            reading.moment().is_none_or(|Moment { uptime_ms, boot }| {
                !reading.is_undated()
                    && boot == self.config.boot
                    && !self.dating.inherited.contains(&interval)
                    && self.successor_dates(interval, uptime_ms, false)
            })
        })
    }

    /// When to ask the announced committee for the time, if the next reading may need its word and would lack it.
    pub(crate) fn successors_time_wanted_from(&self, now: UnixMs) -> Option<UnixMs> {
        let ((earliest, _), (next, asking_ms)) = (self.epochs.announced.as_ref()?, self.time_to_ask(now));
        (next >= *earliest && !self.successor_dates(next, self.uptime_at_close(next)?, true))
            .then_some(asking_ms)
    }

    /// Signs a reading for the announced committee.
    pub(crate) fn report_to_successor(
        &mut self,
        interval: Interval,
    ) -> Result<(Shared<Committee>, Posted), Error> {
        self.change(0, &mut |meter, outbox| {
            meter.successor_for(interval).ok_or(Error::NoReading)?;
            meter.is_dated_by_successor(interval).then(|| outbox.sign_ahead(interval)).ok_or(Error::Undated)
        })?;
        let (committee, reading) =
            self.announced().cloned().zip(self.outbox.reading(interval)).ok_or(Error::NoReading)?;
        Posted::deal(&reading, &self.config, self.class_at(interval), &committee, &mut self.successor.dealer)
            .map(|it| (committee, it))
    }

    fn successor_dates(&self, interval: Interval, uptime_ms: u64, is_expected: bool) -> bool {
        let Successor { floor, ceiling, .. } = &self.successor;
        self.announced()
            .is_some_and(|it| self.is_dated_by((floor, ceiling), it, interval, uptime_ms, is_expected))
    }
}
