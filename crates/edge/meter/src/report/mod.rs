//! From a reading to its report and its receipt. No interval ever has two readings signed.

mod agenda;
pub(crate) mod dealer;
mod moment;
pub(crate) mod outbox;
pub(crate) mod spent;

use crate::{Config, Dealer, Entry, Error, Meter, Storage};
use alloc::boxed::Box;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::parcel::Parcel;
#[cfg(feature = "std")]
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::Class;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Interval, UnixMs};
use outbox::{OutboxEntry, ReadingState};

/// Keeping readings, and signing them.
impl<S: Storage> Meter<S> {
    /// Puts an interval's net energy in the outbox. The same reading may be posted again for as long as it is kept.
    ///
    /// The caller vouches that the energy is this interval's. If only the clock says so, use [`Self::post_by_clock`].
    pub fn post(&mut self, now: UnixMs, interval: Interval, wh: i64) -> Result<(), Error> {
        self.check_reading(now, interval, wh)?;
        self.change(now, &mut |_, outbox| outbox.post(now, interval, wh, ReadingState::Waiting))
    }

    /// Does what [`Self::post`] does, but the reading counts only if the operators confirm that its interval had about
    /// closed by this uptime.
    ///
    /// A reading that may have been signed is not made to wait again. Another in its place gives [`Entry::Refused`]. Send
    /// the same in both cases, or whoever sets the clock learns whether the two are equal.
    pub fn post_by_clock(
        &mut self,
        now: UnixMs,
        uptime_ms: u64,
        interval: Interval,
        wh: i64,
    ) -> Result<Entry, Error> {
        self.check_reading(now, interval, wh)?;
        self.note_clock(now, uptime_ms);
        self.correct_format(now)?;
        let mut is_new = false;
        let posted = self.change(now, &mut |meter, outbox| {
            is_new = outbox.post_dated(now, (interval, wh), meter.state_at(interval, uptime_ms))?;
            Ok(())
        });
        self.dating.inherited.retain(|&other| other != interval || !is_new || posted.is_err());
        match posted {
            Err(refusal @ Error::SecondReading) => Ok(Entry::Refused(interval, refusal)),
            posted => posted.map(|()| Entry::Reading { interval, wh }),
        }
    }

    /// Signs a reading that is in the outbox, for the committee in charge of its interval.
    ///
    /// After a handover that may be a second report. Only one committee counts it, and both hold the same reading.
    ///
    /// A reading that may be wrong, and has never been signed, gives a [void](Report::voided) report. Its cutoff has passed,
    /// but until the interval is decided a liar could have a signed one counted.
    pub fn report(&mut self, interval: Interval) -> Result<Posted, Error> {
        self.reload()?;
        let reading = self.outbox.reading(interval).ok_or(Error::NoReading)?;
        if !self.may_sign(&reading) {
            return Err(if reading.is_retired() { Error::OtherFormat } else { Error::Undated });
        }
        let (needs_dating, is_void) = (self.needs_dating(&reading), self.is_void(&reading));
        if needs_dating || !self.outbox.has_entered(self.epoch()) {
            self.change(0, &mut |meter, outbox| {
                if needs_dating {
                    outbox.date(interval, (!is_void).then_some(meter.committee_at(interval).terms().epoch));
                }
                Ok(())
            })?;
        }
        #[cfg(feature = "std")]
        if let Some(prepared) = self.store.storage.prepared(interval)
            && prepared.report.header().epoch == self.committee_at(interval).terms().epoch
        {
            return Ok(Posted { first_sent_ms: reading.posted_ms, ..prepared.clone() });
        }
        self.unsigned.take_if(|it| *it == interval);
        let (class, committee) = (self.class_at(interval), self.epochs.at(interval));
        let mut posted = Posted::deal(&reading, &self.config, class, committee, &mut self.dealer)?;
        if is_void {
            posted.report = posted.report.voided().or(Err(Error::Glitch))?;
        }
        Ok(posted)
    }

    /// Deletes the readings that are older than [`Config::keep_ms`]. That cannot be undone, so the caller must be sure
    /// that `now` is right.
    ///
    /// Every other change of the outbox prunes too, but it does not trust the clock: it measures ages up to the cutoff of
    /// the last interval but one that the operators or the caller have vouched for. A jump in the caller's intervals ages
    /// nothing.
    pub fn prune(&mut self, now: UnixMs) -> Result<(), Error> {
        self.change(now, &mut |meter, outbox| {
            outbox.prune(now, now, meter.config.keep_ms, meter.config.readings_max);
            Ok(())
        })
    }

    /// The reading that is kept for an interval, in Wh.
    pub fn reading(&self, interval: Interval) -> Option<i64> {
        self.outbox.reading(interval).map(|reading| reading.wh)
    }

    /// Whether a program from before an upgrade may have signed this interval's reading, so that this one never will.
    pub fn is_of_other_format(&self, interval: Interval) -> bool {
        self.outbox.reading(interval).is_some_and(|reading| reading.is_retired())
    }

    /// Whether a receipt is for a report of this reading, in whichever class the meter then was. Nothing is sent or spent.
    #[cfg(feature = "std")]
    pub fn is_receipt_for(&self, receipt: &Receipt, wh: i64, committee: &Committee) -> bool {
        let (Config { meter, secret, .. }, interval) = (&self.config, receipt.interval);
        [Class::Household, Class::Industrial].into_iter().any(|class| {
            let dealer = Dealer::alone(*meter, class, secret.clone(), committee);
            let report = dealer.ok().and_then(|it| it.report(interval, wh).ok());
            report.is_some_and(|it| it.voided().iter().chain([&it]).any(|it| it.id() == receipt.report))
        })
    }

    pub(crate) fn check_reading(&self, now: UnixMs, interval: Interval, wh: i64) -> Result<(), Error> {
        if !self.class_at(interval).range().contains(&wh) {
            return Err(Error::OutOfRange);
        }
        if self.schedule().last_opened(now).is_none_or(|last| last < interval) {
            return Err(Error::Future);
        }
        Ok(())
    }
}

/// A report whose reading is safely in storage, so that it may be sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Posted {
    /// The report.
    pub report: Report,
    /// The keys from which its tickets are made, one for each operator in order.
    pub ticket_keys: Box<[TicketKey]>,
    /// When it was posted.
    pub first_sent_ms: UnixMs,
}

impl Posted {
    /// Deals a reading to a committee. `dealer` is used if it is that committee's, and replaced if not.
    pub(crate) fn deal(
        reading: &OutboxEntry,
        Config { meter, secret, .. }: &Config,
        class: Class,
        committee: &Committee,
        dealer: &mut Option<Dealer>,
    ) -> Result<Self, Error> {
        // Firmware keeps its class for as long as it runs.
        #[cfg(feature = "std")]
        dealer.take_if(|dealer| dealer.header(reading.interval).class != class);
        let fitting = match dealer.take().filter(|dealer| dealer.keyset() == committee.keyset()) {
            Some(dealer) => dealer,
            None => Dealer::checked(&mut || {
                Dealer::alone(*meter, class, secret.clone(), core::hint::black_box(committee))
                    .or(Err(Error::Committee))
            })?,
        };
        let dealer = dealer.insert(fitting);
        let report = dealer.report(reading.interval, reading.wh)?;
        Ok(Self { report, ticket_keys: dealer.ticket_keys().into(), first_sent_ms: reading.posted_ms })
    }

    /// The report with its tickets.
    pub fn parcel(&self) -> Parcel {
        Parcel::new(&self.report, &self.ticket_keys)
    }
}
