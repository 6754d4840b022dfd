//! From a meter to one gateway, which is trusted with nothing: only a receipt that verifies ends the exchange.
//!
//! On a thin link the gateway may defer the receipt until after the cutoff. That stops the requests to this gateway alone. The
//! meter's other routes start when they would have, so a liar gains nothing that dropping the parcel would not give it.
//!
//! Anyone can forge a deferral, and a gateway can die with the parcel. So unless `f + 1` operators' tags come with it, the meter
//! checks it with probes, as far as the link has room. To those the gateway's `missing` counts even if a forger has answered sooner.
//!
//! A link is *full* if it has room for every parcel, but not for its tags. Its meters do without those and without checks, and use all the time to the cutoff.
//! They send a `POST`, whose empty acknowledgement stands for a deferral. That saves 14 bytes a reading.

use super::timer::{ExchangeTimes, Timer, jitter, jitter_seed};
use super::{SharedLink, Token};
use crate::waits::{
    CHECK_MS_MAX, DEFERRAL_MARGIN_MS, FULL_LAST_TRY_MS, FULL_MARGIN_MS, FULL_TIMEOUT_MS, FULL_TIMEOUT_MS_MIN,
    PROBE_LEFT_MS_MIN,
};
use alloc::vec::Vec;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{DEFERRAL_MS_MIN, Request, Response};
use gridsum_protocol::note::UploadTag;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Shared, UnixMs, coap};

/// The gateway's number among the servers of this exchange, of which it is the only one. It seeds the timer's jitter.
const SERVER: usize = 0;

/// A deferral is believed until the link has had time after the cutoff to carry this much for each meter.
const DEFERRED_BYTES_MAX: u32 = 1_300;
/// With the headers of UDP and IPv4.
const PARCEL_BYTES: u32 = 444;
/// A parcel and its deferral.
const DEFERRED_READING_BYTES: u32 = 512;
/// A parcel and its empty acknowledgement.
const BARE_READING_BYTES: u32 = 473;
/// With tags, and what losses add.
const TAGGED_READING_BYTES: u32 = 580;
/// A parcel, its deferral without tags, and one check.
const CHECKED_READING_BYTES: u32 = 606;
/// A further probe and its answer, with a third to spare.
const PROBE_BYTES: u32 = 160;
const SILENT_POLLS_MAX: u8 = 2;

/// One report on its way through a gateway.
pub struct ViaGateway {
    committee: Shared<Committee>,
    parcel: Parcel,
    token: Token,
    times: ExchangeTimes,
    timer: Timer,
    notice: Option<Notice>,
    /// Whether the last notice was a deferral, and was believed.
    is_deferred: bool,
    /// Whether it was one that is still to be checked.
    is_doubted: bool,
    /// Whether the last notice said to wait at all.
    is_told_to_wait: bool,
    /// How many polls in a row have had no answer.
    silent_polls: u8,
    probes: u8,
    /// What each operator's tag must be.
    tags: Vec<UploadTag>,
    outcome: Option<(Verdict, Receipt)>,
}

impl ViaGateway {
    /// Starts at `now`. `keys` has one for each operator.
    pub fn new(
        committee: Shared<Committee>,
        parcel: Parcel,
        keys: &[TicketKey],
        token: Token,
        now: UnixMs,
    ) -> Self {
        let times = ExchangeTimes::new(committee.schedule(), parcel.interval(), now);
        Self {
            tags: keys.iter().map(|key| key.upload_tag(&parcel.id())).collect(),
            committee,
            parcel,
            token,
            times,
            timer: Timer::new(now),
            notice: None,
            is_deferred: false,
            is_doubted: false,
            is_told_to_wait: false,
            silent_polls: 0,
            probes: 0,
            outcome: None,
        }
    }

    /// Tells it of the link that the meter shares, if any. This must come before anything is sent.
    pub fn on_link(mut self, link: Option<SharedLink>) -> Self {
        self.times.link = link;
        if let Some(link) = link.filter(|_| self.is_full()) {
            // The first half of the window stays as it is, so that a queue forms and the link never idles.
            let &Schedule { window_ms, cutoff_ms, .. } = self.committee.schedule();
            let span_ms = link.time_ms(DEFERRED_READING_BYTES).min(cutoff_ms.saturating_sub(FULL_MARGIN_MS));
            let into_ms = self.times.began.saturating_add(cutoff_ms).saturating_sub(self.times.cutoff);
            // Dividing `into_ms` would take a time that depends on the meter's own moment, and so on its secret.
            let ratio = (span_ms.saturating_sub(window_ms) << 16) / (window_ms - window_ms / 2).max(1);
            if into_ms < window_ms {
                self.timer.due += (into_ms.saturating_sub(window_ms / 2) * ratio) >> 16;
            }
        }
        self
    }

    /// Tells it, after [`Self::on_link`], that the clock is behind by so much. A first copy is then put off by that much less.
    pub fn with_clock_behind(mut self, behind_ms: u64) -> Self {
        self.timer.due = self.timer.due.saturating_sub(behind_ms).max(self.times.began);
        self
    }

    /// The next datagram, if one is due. That is the parcel, or a short poll once the gateway has said that it has the
    /// parcel. On a thin link, silence is followed by a probe. The gateway may send a notice first and the receipt later.
    pub fn poll_transmit(&mut self, now: UnixMs) -> Option<Vec<u8>> {
        self.poll_timeout().filter(|due| *due <= now)?;
        let (link, left_ms) = (self.thin_link(), self.times.cutoff.checked_sub(now));
        self.is_doubted &= left_ms.is_some();
        // Polls have room for a receipt, and would fill a thin link before the cutoff, or while receipts queue. If one is
        // ready, a probe's answer says so.
        let is_early = (link.and(left_ms).is_some() && self.is_told_to_wait) || self.is_deferred;
        let is_probe = (self.is_doubted || link.and(self.timer.request(self.timer.counter as u16)).is_some())
            && !self.hints_at_refusal()
            && left_ms.is_none_or(|it| it > PROBE_LEFT_MS_MIN);
        self.probes = self.probes.saturating_add(is_probe.into());
        self.timer.sent(now, &self.times, jitter_seed(&self.parcel.id(), SERVER));
        if let Some(link) = link {
            self.timer.due = self.timer.due.max(now.saturating_add(self.thin_timeout_ms(link, left_ms)));
        }
        let payload = match self.notice {
            // A poll is longer than the parcel, which draws the receipt too, and some paths drop it for that.
            Some(Notice::Pending) if !self.is_doubted && self.silent_polls == SILENT_POLLS_MAX => {
                self.silent_polls = 0;
                Request::parcel(&self.parcel)
            }
            Some(Notice::Pending) if !self.is_doubted => {
                self.silent_polls += 1;
                match is_early {
                    true => Request::parcel_probe(&self.parcel.digest()),
                    false => Request::parcel_poll(&self.parcel.digest(), self.committee.threshold()),
                }
            }
            _ if is_probe => Request::parcel_probe(&self.parcel.digest()),
            _ => Request::parcel(&self.parcel),
        };
        let id = self.mask(self.timer.counter as u16);
        // Both tell the gateway to leave the tags out.
        Some(match (self.is_full(), left_ms) {
            (true, Some(_)) => coap::request(id, &self.token, payload),
            (true, None) => coap::non_confirmable(coap::observe(id, &self.token, payload)),
            (false, _) => coap::observe(id, &self.token, payload),
        })
    }

    /// When the next datagram is due, or `None` if there is an outcome.
    pub fn poll_timeout(&self) -> Option<UnixMs> {
        self.outcome.is_none().then_some(self.timer.due)
    }

    /// Takes a datagram from anywhere. Returns whether it was a receipt that verifies, or a hint in answer to a
    /// request.
    ///
    /// A hint is not authenticated, so it counts only if it has the message id of a request that is still unanswered.
    /// On a thin link the gateway's notifications count too, whose ids are the complement of their request's.
    pub fn handle(&mut self, now: UnixMs, datagram: &[u8]) -> bool {
        match self.read(now, datagram).filter(|_| self.outcome.is_none()) {
            Some(Response::Hint { notice, wait_ms }) => {
                let (link, id) = (self.thin_link(), self.mask(coap::message_id(datagram).unwrap_or(0)));
                let is_deferral = notice == Notice::Pending && wait_ms >= DEFERRAL_MS_MIN;
                let is_asked = self.timer.request(id).or(link.and(self.timer.request(!id))).is_some();
                // A refusal or an invitation to poll comes unasked, in place of the receipt that was deferred.
                let follows_deferral = !is_deferral && (self.is_deferred || self.is_doubted);
                let is_correction = notice == Notice::Missing && self.notice == Some(Notice::Pending);
                if !(is_asked || follows_deferral || is_correction) {
                    return false;
                }
                // A refusal may be forged, so it is taken for silence: the parcel is sent again, ever less often.
                if notice.is_transient() {
                    self.timer.answered(
                        now,
                        notice,
                        wait_ms,
                        &self.times,
                        jitter_seed(&self.parcel.id(), SERVER),
                    );
                }
                let link = link.filter(|_| is_deferral);
                let last_check =
                    self.times.cutoff.saturating_sub(if self.is_doubted { 2 * PROBE_LEFT_MS_MIN } else { 0 });
                let is_believed = now > last_check || !self.may_check() || self.is_vouched_for(datagram);
                (self.is_deferred, self.is_doubted) =
                    (link.is_some() && is_believed, link.is_some() && !is_believed);
                if self.is_doubted {
                    self.timer.due = now + CHECK_MS_MAX.min((self.times.cutoff - now) / 2);
                } else if let Some(link) = link {
                    let latest = self.times.cutoff.max(now).saturating_add(link.time_ms(DEFERRED_BYTES_MAX));
                    let promised = now.saturating_add(u64::from(wait_ms - DEFERRAL_MS_MIN) * 1000);
                    self.timer.due = self.timer.due.max(promised.min(latest));
                }
                // A gateway may have the parcel only in its memory.
                if !self.is_deferred {
                    self.timer.ask_again_in_time(now, &self.times);
                }
                (self.notice, self.silent_polls, self.is_told_to_wait) = (Some(notice), 0, wait_ms > 0);
                true
            }
            Some(response) => {
                let receipt = response.into_receipt(self.committee.terms().epoch, (&self.parcel).into());
                self.outcome = receipt.and_then(|it| it.verify(&self.committee).ok().zip(Some(it)));
                self.outcome.is_some()
            }
            None => false,
        }
    }

    /// The final answer, with its verified proof, once there is one.
    pub fn outcome(&self) -> Option<&(Verdict, Receipt)> {
        self.outcome.as_ref()
    }

    /// What the gateway last said, if it has said anything.
    pub fn notice(&self) -> Option<Notice> {
        self.notice
    }

    /// Whether that was a refusal. It is a reason to try another route, and no more.
    pub fn hints_at_refusal(&self) -> bool {
        self.notice.is_some_and(|notice| !notice.is_transient())
    }

    /// Whether the last request followed a silence on a full link.
    pub(crate) fn has_collided(&self) -> bool {
        self.timer.unanswered > 1 && self.is_full()
    }

    /// An empty acknowledgement counts only for the last request, since a range of ids would be easy to hit.
    fn read(&self, now: UnixMs, datagram: &[u8]) -> Option<Response> {
        if coap::acknowledged_id(datagram) == Some(self.mask(self.timer.counter as u16)) && self.is_full() {
            // Receipts leave after the cutoff, in the order of their parcels, and may take twice as long as those.
            let (left_ms, cutoff_ms) =
                (self.times.cutoff.saturating_sub(now), self.committee.schedule().cutoff_ms);
            let wait_ms = left_ms + 2 * cutoff_ms.saturating_sub(left_ms) + DEFERRAL_MARGIN_MS;
            // Those are nearly seconds, and take no division.
            return Some(Response::deferral(wait_ms >> 10));
        }
        coap::read_response(datagram).filter(|(token, _)| *token == self.token).map(|it| it.1)
    }

    /// Turns a counter into a message id, and back. An empty acknowledgement has no token, so its id must be hard to guess.
    fn mask(&self, id: u16) -> u16 {
        id ^ u16::from_le_bytes([self.token[0], self.token[1]])
    }

    fn is_vouched_for(&self, deferral: &[u8]) -> bool {
        let tags = coap::upload_tags(deferral, self.tags.len()).iter().zip(&self.tags);
        tags.filter(|(given, good)| given == good).count() >= self.committee.threshold().witnesses()
    }

    /// Those who try again spread over most of the time that is left, so that a burst is carried at the link's own pace. If the
    /// link cannot even carry every first copy, they leave it to those until near the cutoff.
    fn thin_timeout_ms(&self, link: SharedLink, left_ms: Option<u64>) -> u64 {
        let (span_ms, cutoff_ms) =
            (left_ms.unwrap_or(link.time_ms(DEFERRED_BYTES_MAX)), self.committee.schedule().cutoff_ms);
        let is_overloaded = left_ms.is_some() && !self.has_room(DEFERRED_READING_BYTES);
        let seed = jitter_seed(&self.parcel.id(), SERVER + 1) ^ self.timer.counter;
        if left_ms.is_some() && self.is_full() && self.has_room(BARE_READING_BYTES) {
            let last_ms = span_ms.saturating_sub(FULL_LAST_TRY_MS).max(FULL_TIMEOUT_MS_MIN);
            return last_ms.min(FULL_TIMEOUT_MS + jitter(span_ms / 2, seed));
        }
        let used_ms = if is_overloaded { span_ms.min(cutoff_ms / 8) } else { span_ms };
        span_ms - used_ms + used_ms / 8 + jitter(used_ms / 8 * 5, seed)
    }

    /// Whether the link can carry so much for each meter by the cutoff.
    #[inline(never)]
    fn has_room(&self, bytes: u32) -> bool {
        self.times.link.is_none_or(|link| link.time_ms(bytes) <= self.committee.schedule().cutoff_ms)
    }

    fn may_check(&self) -> bool {
        self.has_room(CHECKED_READING_BYTES + u32::from(self.probes) * PROBE_BYTES)
            || (self.probes == 0 && !self.is_full())
    }

    fn is_full(&self) -> bool {
        self.has_room(PARCEL_BYTES) && !self.has_room(TAGGED_READING_BYTES)
    }

    #[inline(never)]
    fn thin_link(&self) -> Option<SharedLink> {
        self.times.link.filter(|link| link.is_thin(self.committee.schedule()))
    }
}
