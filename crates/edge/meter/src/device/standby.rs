//! The second report of a reading, which goes to the announced committee if the one that the meter knows does not take
//! the first.
//!
//! A stall can hide a handover for longer than its notice. Both committees then keep their report waiting, and only the
//! one that turns out to be in charge answers. Without a stall the meter hears of the handover first, and sends none.

use super::Device;
use super::transmission::Transmission;
use crate::network::{Network, Opens, Reception, TokenGenerator, Transmit};
use crate::time::poller::TimePoller;
use crate::waits::STORAGE_RETRY_MS;
use crate::{Error, Meter, Storage};
use alloc::vec::Vec;
use gridsum_protocol::{Interval, UnixMs};

/// The first report has the time that was left to it, divided by this number, to itself.
const HEAD_START_PARTS: u64 = 3;

/// Each list has at most [`Network::replaced_max`] entries, or one, and the oldest gives way.
pub(super) struct Standby {
    /// The newest readings that have had a first report and no second, each with the time at which that was made.
    first_reports: Vec<(Interval, UnixMs)>,
    pub transmissions: Vec<Transmission>,
    pub time_poller: TimePoller,
    /// No report is made before this time, since the storage has just failed.
    storage_retry: UnixMs,
}

impl Default for Standby {
    #[inline(never)]
    fn default() -> Self {
        let (first_reports, transmissions) = Default::default();
        Self { first_reports, transmissions, time_poller: TimePoller::new(true), storage_retry: 0 }
    }
}

impl Standby {
    /// Notes a first report. The announcement may yet come before its cutoff.
    pub fn note_report(&mut self, interval: Interval, now: UnixMs, network: &Network) {
        let noted = self.first_reports.iter().map(|(it, _)| *it);
        if noted.chain(self.transmissions.iter().map(Transmission::interval)).all(|it| it != interval) {
            let place = self.first_reports.partition_point(|(it, _)| *it < interval);
            self.first_reports.insert(place, (interval, now));
            self.first_reports.drain(..self.first_reports.len().saturating_sub(network.replaced_max.max(1)));
        }
    }

    /// Asks for the announced committee's time, if a reading lacks it or the next one would.
    pub fn ask_for_time(
        &mut self,
        (now, opens): (UnixMs, Opens),
        meter: &Meter<impl Storage>,
        network: &Network,
        tokens: &mut TokenGenerator,
    ) -> Option<Transmit> {
        let undated =
            self.first_reports.iter().filter(|(interval, _)| !meter.is_dated_by_successor(*interval));
        let deadline = undated.filter_map(|(interval, _)| open_until(now, meter, *interval)).next_back();
        if deadline.is_none() && meter.successors_time_wanted_from(now).is_none_or(|from| now < from) {
            self.time_poller.rest();
            return None;
        }
        self.time_poller.poll_transmit(now, (deadline, opens), meter, network, tokens)
    }
}

impl<S: Storage> Device<S> {
    /// The next datagram of a second report that is due.
    pub(super) fn poll_standby(&mut self, now: UnixMs) -> Option<Transmit> {
        let Self { standby, meter, network, tokens, .. } = self;
        // Receipts are fetched in the usual way, once the meter knows who was in charge.
        standby
            .transmissions
            .retain(|it| open_until(now, meter, it.interval()).is_some() && !it.has_failed(now, network));
        standby.transmissions.iter_mut().find_map(|it| it.poll_transmit(now, network, tokens))
    }

    /// Makes a second report if one is due, and returns whether it has.
    pub(super) fn make_second_report(&mut self, now: UnixMs) -> Result<bool, Error> {
        let Some((interval, _)) = self.second_reports().find(|(_, due)| *due <= now) else {
            return Ok(false);
        };
        let (made, standby) = (self.meter.report_to_successor(interval), &mut self.standby);
        match made {
            Err(Error::Storage) => standby.storage_retry = now + STORAGE_RETRY_MS,
            _ => standby.first_reports.retain(|(it, _)| *it != interval),
        }
        let (committee, posted) = made?;
        standby
            .transmissions
            .drain(..(standby.transmissions.len() + 1).saturating_sub(self.network.replaced_max.max(1)));
        standby.transmissions.reserve_exact(1);
        standby.transmissions.push(Transmission::new(committee, posted, now));
        Ok(true)
    }

    /// Takes a datagram that no other activity has asked for.
    pub(super) fn handle_for_standby(
        &mut self,
        now: UnixMs,
        uptime_ms: u64,
        datagram: &[u8],
    ) -> Result<Reception, Error> {
        if self.standby.time_poller.awaits(datagram) {
            return Ok(self.standby.time_poller.handle(now, uptime_ms, datagram, &mut self.meter));
        }
        let mut receptions = self.standby.transmissions.iter_mut().map(|it| (it.handle(now, datagram), it));
        let Some((reception, transmission)) = receptions.find(|(it, _)| *it != Reception::Unasked) else {
            return Ok(Reception::Unasked);
        };
        if let Some((verdict, receipt)) = transmission.answer() {
            // Only the committee in charge gives verdicts, so the handover has come.
            self.handover_needed_by = transmission.cutoff();
            self.handover_poller.ask_everyone();
            let is_over = |it: &Transmission| it.interval() == receipt.interval;
            self.transmission.take_if(|it| is_over(it));
            self.replaced.retain(|it| !is_over(it));
            self.standby.transmissions.retain(|it| !is_over(it));
            self.settle(now, verdict, receipt)?;
        }
        Ok(reception)
    }

    /// The readings that need a second report, each with the time at which that is due.
    pub(super) fn second_reports(&self) -> impl Iterator<Item = (Interval, UnixMs)> {
        self.standby.first_reports.iter().filter_map(|&(interval, made)| {
            let cutoff = open_until(self.now, &self.meter, interval)?;
            let due =
                match self.replaced.iter().chain(&self.transmission).find(|it| it.interval() == interval) {
                    Some(first) if first.is_admitted() => return None,
                    Some(first) => made + first.cutoff().min(cutoff).saturating_sub(made) / HEAD_START_PARTS,
                    None => made,
                };
            self.meter
                .is_dated_by_successor(interval)
                .then_some((interval, due.max(self.standby.storage_retry)))
        })
    }
}

/// The announced committee's cutoff for an interval, if it could still count the reading.
fn open_until(now: UnixMs, meter: &Meter<impl Storage>, interval: Interval) -> Option<UnixMs> {
    Some(meter.successor_for(interval)?.schedule().cutoff(interval)).filter(|cutoff| now < *cutoff)
}
