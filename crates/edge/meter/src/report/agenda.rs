//! When each reading in the outbox is sent, sent again, or held back.

use super::outbox::{OutboxEntry, ReadingState};
use crate::waits::{RESEND_MS, UNSETTLED_MS_MAX, WITHDRAWN_MS_MIN};
use crate::{Error, Meter, Storage};
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::{Interval, UnixMs};

/// Saying which report is due.
impl<S: Storage> Meter<S> {
    /// Lists the readings that lack a receipt, newest first, each with the time at which it is due to be sent. A new
    /// reading is due at this meter's own moment in the committee's window.
    pub fn agenda(&self, now: UnixMs) -> impl Iterator<Item = (Interval, UnixMs)> {
        let waiting = self.outbox.readings.iter().rev().filter(move |it| self.may_send(now, it));
        waiting.filter(move |reading| now.saturating_sub(reading.posted_ms) < UNSETTLED_MS_MAX).map(
            move |reading| {
                let interval = reading.interval;
                let first = self.send_time(interval);
                // A deferral that is dated in the future was made before the clock was set back, so it is ignored.
                let rest = self.deferred.iter().find(|&&(other, since)| other == interval && since <= now);
                (interval, rest.map_or(first, |(_, since)| since.saturating_add(RESEND_MS)))
            },
        )
    }

    /// Notes that a reading has its final answer, so that it is not sent again. The caller must have verified the
    /// receipt.
    pub fn settle(&mut self, now: UnixMs, interval: Interval) -> Result<(), Error> {
        self.is_clock_ahead &= now > self.last_cutoff(interval);
        // If the write fails, the reading is not to be sent again at once.
        self.defer(now, interval);
        self.change(now, &mut |_, outbox| {
            outbox.settle(interval);
            Ok(())
        })?;
        self.deferred.retain(|&(other, _)| other != interval);
        Ok(())
    }

    /// Offers a verified receipt to the storage to keep, and then does what [`Self::settle`] does.
    pub fn settle_with(&mut self, now: UnixMs, receipt: &Receipt) -> Result<(), Error> {
        self.defer(now, receipt.interval);
        self.storage().keep_receipt(receipt)?;
        #[cfg(feature = "early-committee")]
        self.epochs.note_receipt(&mut self.store, receipt.interval, self.outbox.waiting().min())?;
        self.settle(now, receipt.interval)
    }

    /// Puts a reading off for five minutes, after an attempt to send it has brought no receipt.
    pub fn defer(&mut self, now: UnixMs, interval: Interval) {
        self.deferred.retain(|&(other, _)| other != interval && self.outbox.reading(other).is_some());
        self.deferred.push((interval, now));
    }

    /// Whether a reading has been withdrawn, and its time to fetch a receipt has not come.
    pub(crate) fn is_withheld(&self, now: UnixMs, interval: Interval) -> bool {
        let reading = self.outbox.reading(interval);
        reading.is_some_and(|it| it.is_withdrawn() && !self.may_send(now, &it))
    }

    fn may_send(&self, now: UnixMs, reading: &OutboxEntry) -> bool {
        let past_cutoff_ms = now.saturating_sub(self.last_cutoff(reading.interval));
        let is_sendable = match reading.state {
            ReadingState::Settled | ReadingState::Retired => false,
            ReadingState::Waiting | ReadingState::Undated(_) | ReadingState::Dated(..) => true,
            ReadingState::Withdrawn | ReadingState::Void => {
                past_cutoff_ms >= WITHDRAWN_MS_MIN.max(self.schedule().interval_ms / 2)
            }
        };
        is_sendable && !(self.is_clock_ahead && past_cutoff_ms > 0)
    }

    /// A reading that waits for an interval which has not opened shows that the clock was ahead. The readings that wait
    /// then hold another time's energy. A clock that is from before the first interval has not been set, and shows nothing.
    pub(crate) fn withdraw_if_early(&mut self, now: UnixMs) -> Result<(), Error> {
        let opened = self.schedule().last_opened(now.saturating_add(self.recorder.tolerance_ms()));
        let is_early = opened.is_some_and(|opened| self.outbox.waiting().any(|interval| interval > opened));
        self.withdraw(now, &|_| is_early)
    }

    /// Withdraws these readings, if they could still be counted.
    pub(crate) fn withdraw(&mut self, now: UnixMs, is_wrong: &dyn Fn(Interval) -> bool) -> Result<(), Error> {
        let is_harmful = |meter: &Self, interval| is_wrong(interval) && now <= meter.last_cutoff(interval);
        if !self.outbox.waiting().any(|it| is_harmful(self, it)) {
            return Ok(());
        }
        self.change(now, &mut |meter, outbox| {
            outbox.withdraw(|it| is_harmful(meter, it), meter.unsigned);
            Ok(())
        })
    }
}
