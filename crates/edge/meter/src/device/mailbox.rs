//! A device with no network, whose datagrams a head-end carries in [mailboxes](gridsum_protocol::mailbox).
//!
//! Nothing is queued: to read the mailbox is to run the sender, which otherwise stands still. In a *visit* the head-end reads
//! it, posts it and writes the answers, until it is empty. The head-end is the device's only gateway, and believed no more.

use super::Device;
use crate::exchange::SharedLink;
use crate::waits::{VISIT_PAUSE_MS_MAX, VISIT_SOON_MS};
use crate::{Address, Error, Storage};
use alloc::string::String;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::mailbox::{self, DATAGRAMS_MAX, PART_BYTES_MAX};
use gridsum_protocol::{Interval, UnixMs, wire};

/// The head-end paces its own link, so the device need spare none.
const ROOMY: SharedLink = SharedLink { kbit_s: 1_000_000, meters: 1 };

impl<S: Storage> Device<S> {
    /// Fills a buffer with the requests that are due, and returns their length. That is 0 once the visit may end.
    ///
    /// It takes one request for each [`PART_BYTES_MAX`] after the first byte, so the answers fit a buffer of the same size.
    /// A device that is read this way must not be asked to [transmit](Self::poll_transmit).
    pub fn read_mailbox(&mut self, now: UnixMs, uptime_ms: u64, buffer: &mut [u8]) -> Result<usize, Error> {
        self.meter.is_being_read = true;
        let length = self.fill_mailbox(now, uptime_ms, buffer);
        self.meter.is_being_read = false;
        length
    }

    fn fill_mailbox(&mut self, now: UnixMs, uptime_ms: u64, buffer: &mut [u8]) -> Result<usize, Error> {
        let Some((version, room)) = buffer.split_first_mut() else { return Ok(0) };
        self.set_time(now)?;
        if self.mailbox_written.take().is_none_or(|then| now.abs_diff(then) > VISIT_PAUSE_MS_MAX) {
            self.begin_visit(now);
        }
        // No new moment may keep a reading from this visit.
        (*version, self.meter.dating.told, self.held_up) =
            (wire::DATAGRAM_VERSION, Some((uptime_ms, now)), None);
        let (mut places, mut length) = (DATAGRAMS_MAX.min(room.len() / PART_BYTES_MAX), 0);
        while places > 0 {
            match self.poll_transmit(now) {
                Ok(Some(transmit)) => {
                    room[length..]
                        .iter_mut()
                        .zip(mailbox::part(&transmit.datagram))
                        .for_each(|(to, it)| *to = it);
                    (places, length) = (places - 1, length + 2 + transmit.datagram.len());
                    // A further report would take the place of one whose receipt is about to come.
                    if self.replaced.len() >= self.network.replaced_max.max(1) {
                        break;
                    }
                }
                Ok(None) if self.making_ms.is_none() => {}
                Err(error) if length == 0 => return Err(error),
                _ => break,
            }
        }
        let is_busy =
            self.is_sending() || self.is_polling_time() || self.is_polling_handovers() || self.is_billing();
        Ok(if length > 0 || (is_busy && self.poll_timeout() <= now + VISIT_SOON_MS) { 1 + length } else { 0 })
    }

    /// Takes the answers. Whatever in them is damaged, old or false is passed over.
    pub fn write_mailbox(&mut self, now: UnixMs, uptime_ms: u64, answers: &[u8]) -> Result<(), Error> {
        self.mailbox_written = Some(now);
        let handled =
            mailbox::datagrams(answers).map(|it| self.handle_datagram(now, uptime_ms, it).map(drop));
        handled.fold(Ok(()), Result::and)
    }

    /// The readings on their way that the head-end says are refused, and why. Nothing vouches for that.
    pub fn refusals(&self) -> impl Iterator<Item = (Interval, Notice)> {
        let notices = self.replaced.iter().chain(&self.transmission);
        notices.filter_map(|it| Some((it.interval(), it.gateways_notice().filter(|it| !it.is_transient())?)))
    }

    /// The silence since the last visit says nothing of the servers, so everything begins as after a boot.
    fn begin_visit(&mut self, now: UnixMs) {
        self.is_polled = true;
        let network = &mut self.network;
        network.gateways.resize(1, Address { host: String::new(), port: 0 });
        (network.direct, network.office, network.link) = (false, None, Some(ROOMY));
        // A handover may take more rounds than a head-end gives a visit.
        let search = self.handover_poller.search.take_if(|it| it.has_pieces());
        self.restart_timers(0);
        self.handover_poller.search = search;
        self.meter.deferred.clear();
        if self.billing_client.drop_session(now) {
            self.start_billing();
        }
    }
}
