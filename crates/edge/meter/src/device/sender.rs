//! Decides which of a device's activities may use the link. Every datagram leaves through here.
//!
//! | what | when |
//! |---|---|
//! | the live reading and its receipt | when its exchange says |
//! | the time or a handover that such a reading waits for, and the search after a boot | at once |
//! | the next reading's time, handovers, statements and old receipts, in this order | when the [budget](super::budget) allows |

use super::budget::Share;
use super::transmission::Transmission;
use super::{Device, SendPolicy, is_in_time};
use crate::exchange::jitter;
use crate::network::{Opens, Transmit};
use crate::waits::{HELD_UP_MS, NEW_MOMENT_MARGIN_MS, STORAGE_RETRY_MS};
use crate::{Error, Storage};
use gridsum_protocol::{Interval, UnixMs};

/// A handover that has taken so many intervals goes before receipts, since every reading will need it.
const PRESSED_INTERVALS: u64 = 12;

/// The earliest of some times. Comparing two takes a Cortex-M0 more flash than a call does.
struct Earliest(UnixMs);

impl Earliest {
    #[inline(never)]
    fn note(&mut self, time: UnixMs) {
        self.0 = self.0.min(time);
    }

    #[inline(never)]
    fn note_any(&mut self, time: Option<UnixMs>) {
        self.note(time.unwrap_or(UnixMs::MAX));
    }
}

impl<S: Storage> Device<S> {
    /// When to call [`Self::poll_transmit`] next. It may be in the past.
    pub fn poll_timeout(&self) -> UnixMs {
        let (opens, mut next) = (self.opens(), Earliest(UnixMs::MAX));
        if let Some(it) = &self.transmission {
            next.note(it.poll_timeout(&self.network, self.receipt_opens(it.interval())));
        }
        for it in self.replaced.iter().chain(&self.standby.transmissions) {
            next.note(it.poll_timeout(&self.network, 0));
            next.note(it.cutoff());
        }
        self.for_each_candidate(&mut |interval, due| {
            // What lacks the time needs a call when it falls due, and then no more until the time comes or patience ends.
            let is_noted = due <= self.now
                && self.undated.is_some_and(|(it, _)| interval <= it)
                && self.meter.lacks_time(interval);
            if !is_noted {
                next.note(due.max(self.opens_for(interval)));
            }
        });
        self.second_reports().for_each(|(_, due)| next.note(due));
        next.note_any(self.undated.map(|(_, since)| since.saturating_add(self.network.patience_ms)));
        let time_opens = self.time_opens(opens);
        next.note_any(self.time_poller.poll_timeout(time_opens).or_else(|| self.time_wanted_from()));
        // An interval with no reading brings no other call, and the next would have to ask in the window.
        let schedule = self.meter.schedule();
        next.note_any(
            self.network.is_tight(schedule).then(|| schedule.close(self.meter.time_to_ask(self.now).0)),
        );
        let successors_time = self.standby.time_poller.poll_timeout(time_opens);
        next.note_any(successors_time.or_else(|| self.meter.successors_time_wanted_from(self.now)));
        next.note_any(self.meter.sample_deadline());
        next.note_any(self.billing_client.poll_timeout(if self.billing_client.is_hasty {
            0
        } else {
            opens.paid
        }));
        next.note(match self.may_need_handover() && !self.handover_poller.is_urgent {
            true => 0,
            false => self.handover_poller.poll_timeout(self.handover_opens(opens).unwrap_or(0)),
        });
        next.0
    }

    /// The next datagram that may leave. It makes a report instead, if one is due.
    pub(super) fn next_datagram(&mut self, now: UnixMs) -> Result<Option<Transmit>, Error> {
        let opens = self.opens();
        if let Some(request) = self.ask_for_time(now, self.time_opens(opens)) {
            // For a reading that waits, the answer shows a missed handover as well.
            self.handover_poller.is_eager &= self.time_poller.deadline.is_none();
            return Ok(Some(self.pay_unless(self.time_poller.deadline.is_some(), request)));
        }
        let time_opens = self.time_opens(opens);
        let Self { standby, meter, network, tokens, .. } = self;
        if let Some(request) = standby.ask_for_time((now, time_opens), meter, network, tokens) {
            return Ok(Some(self.pay_unless(self.standby.time_poller.deadline.is_some(), request)));
        }
        self.begin_stay_after_failure();
        self.handover_poller.set_urgent(self.may_need_handover());
        let handover_opens = self.handover_opens(opens);
        let pace = (handover_opens.is_none_or(|it| it <= now), handover_opens.is_none());
        if let Some(request) =
            self.handover_poller.poll_transmit(now, pace, &self.meter, &self.network, &mut self.tokens)
        {
            return Ok(Some(self.pay_unless(handover_opens.is_none(), request)));
        }
        // Where the cutoff is longer than an interval, a report that can still count leaves before the next replaces it.
        for transmission in self.replaced.iter_mut().chain(&mut self.transmission) {
            if is_in_time(&self.meter, now, transmission.interval())
                && let Some(transmit) = transmission.poll_transmit(now, &self.network, &mut self.tokens)
            {
                if transmission.has_collided() {
                    self.meter.phase_shift = u32::from_le_bytes(self.tokens.draw());
                }
                return Ok(Some(transmit));
            }
        }
        if let Some(transmit) = self.poll_standby(now) {
            return Ok(Some(transmit));
        }
        self.draw_new_moment(now);
        if self.make_second_report(now)? || self.make_report(now)? {
            self.making_ms = None;
            return Ok(None);
        }
        let (is_open, is_hasty) = (opens.paid <= now, self.billing_client.is_hasty);
        let Self { billing_client, meter, network, tokens, .. } = self;
        if meter.bills()
            && let Some(request) =
                billing_client.poll_transmit(now, is_open || is_hasty, meter, network, tokens)?
        {
            return Ok(Some(self.pay_unless(is_hasty, request)));
        }
        let opens = self.transmission.as_ref().map_or(0, |it| self.receipt_opens(it.interval()));
        let transmission = self.transmission.as_mut().filter(|_| opens <= now);
        let request = transmission.and_then(|it| it.poll_transmit(now, &self.network, &mut self.tokens));
        if let Some(it) = request.as_ref().filter(|_| opens > 0) {
            self.budget.pay(now, &self.share(), &it.datagram, true);
        }
        Ok(request)
    }

    /// When to begin to ask for the time, if the next reading would otherwise have to wait for it.
    pub(super) fn time_wanted_from(&self) -> Option<UnixMs> {
        let from = self.meter.time_wanted_from(self.now, self.network.is_tight(self.meter.schedule()))?;
        Some(if self.is_polled { 0 } else { from })
    }

    /// When the budget lets this reading's first request leave. One that lacks the time needs that first.
    #[inline(never)]
    pub(super) fn opens_for(&self, interval: Interval) -> UnixMs {
        if self.meter.lacks_time(interval) { 0 } else { self.receipt_opens(interval) }
    }

    /// When it lets any request about this reading leave.
    #[inline(never)]
    fn receipt_opens(&self, interval: Interval) -> UnixMs {
        if self.is_old(interval) { self.budget.opens_for_receipt(self.now, &self.share()) } else { 0 }
    }

    /// Makes the report that is due, and returns whether there was one.
    fn make_report(&mut self, now: UnixMs) -> Result<bool, Error> {
        let Some(interval) = self.next_reading(now) else { return Ok(false) };
        let is_repeat = self.is_repeat(interval);
        if !is_repeat {
            self.replace_transmission(now);
        }
        if !self.policy.is_agenda() {
            self.policy = SendPolicy::Nothing;
        }
        if self.is_old(interval) {
            self.last_old = interval;
        }
        let is_in_time = is_in_time(&self.meter, now, interval);
        // A search that has used up its credit begins anew, or a later reading would ask in the window.
        if is_in_time && self.time_poller.deadline.is_none() && self.share().is_paced {
            self.time_poller.rest();
        }
        let posted = self.meter.report(interval).inspect_err(|error| match error {
            Error::Storage if is_in_time => self.storage_retry = now + STORAGE_RETRY_MS,
            _ => self.meter.defer(now, interval),
        })?;
        let mut transmission = Transmission::new(self.meter.committee_at(interval).clone(), posted, now);
        transmission.clock_behind_ms = self.time_poller.clock_behind_ms;
        match is_repeat {
            true => self.keep_replaced(transmission),
            false => self.transmission = Some(transmission),
        }
        self.standby.note_report(interval, now, &self.network);
        Ok(true)
    }

    /// What holds one meter up past its moment, such as a power cut, lets all of its neighbours go at the same time.
    fn draw_new_moment(&mut self, now: UnixMs) {
        if let Some(interval) = self.held_up.take_if(|it| !self.meter.lacks_time(*it))
            && self.meter.send_time(interval) + HELD_UP_MS < now
        {
            let schedule = self.meter.committee_at(interval).schedule();
            let most_ms =
                (schedule.cutoff(interval).saturating_sub(now) / 2).saturating_sub(NEW_MOMENT_MARGIN_MS);
            let random = u32::from_le_bytes(self.tokens.draw());
            self.new_moment = (interval, now + jitter(most_ms.min(schedule.window_ms), random));
        }
    }

    /// Whether a reading can no longer count, a newer interval has closed, and no driver waits for its answer.
    #[inline(never)]
    pub(super) fn is_old(&self, interval: Interval) -> bool {
        self.policy.is_agenda()
            && !is_in_time(&self.meter, self.now, interval)
            && self.meter.schedule().close(interval.saturating_add(1)) <= self.now
    }

    fn may_need_handover(&self) -> bool {
        self.now < self.handover_needed_by
    }

    /// If the time does not come at the first tries, a missed handover may be the cause. So the search for one goes first.
    #[inline(never)]
    fn time_opens(&self, opens: Opens) -> Opens {
        Opens {
            paid: if self.handover_poller.is_busy() && !self.awaits_stay() {
                UnixMs::MAX
            } else {
                opens.paid
            },
            ..opens
        }
    }

    /// When the search for a handover may send, or `None` if it is in haste.
    #[inline(never)]
    fn handover_opens(&self, opens: Opens) -> Option<UnixMs> {
        let is_tight = self.network.is_tight(self.meter.schedule());
        match self.policy {
            _ if self.handover_poller.is_hasty(is_tight, self.meter.newest().threshold().witnesses()) => None,
            it if it.is_agenda() => Some(opens.paid),
            // Its driver ends with the reading, and would cut the search short.
            _ if self.awaits_stay() => Some(UnixMs::MAX),
            _ => is_tight.then_some(opens.paid),
        }
    }

    #[inline(never)]
    fn opens(&self) -> Opens {
        if self.is_polled { Opens::default() } else { self.budget.opens(self.now, &self.share()) }
    }

    #[inline(never)]
    fn pay_unless(&mut self, is_exempt: bool, request: Transmit) -> Transmit {
        if !is_exempt {
            self.budget.pay(self.now, &self.share(), &request.datagram, false);
        }
        request
    }

    #[inline(never)]
    pub(super) fn share(&self) -> Share {
        let (schedule, poller) = (self.meter.schedule(), &self.handover_poller);
        let is_pressed =
            poller.search.is_some() && poller.began + PRESSED_INTERVALS * schedule.interval_ms < self.now;
        Share::new(schedule, &self.network, is_pressed)
    }
}
