//! The requests that a device makes of one server under one token, and when datagrams will no longer do for them.
//!
//! Every wait is a share of the time left to the cutoff. A fixed short one would turn a whole fleet to TCP in each busy
//! burst: just when a connection, which costs a server ten datagrams' work, is least welcome.

use super::http::HttpCall;
use gridsum_protocol::coap::Caller;
use gridsum_protocol::datagram::{HOLD_MS, Request, Subject};
use gridsum_protocol::{Interval, UnixMs};

/// A server may hold its answer for nearly this long, so a shorter silence means nothing.
const SILENCE_MS_MIN: u64 = HOLD_MS + 300;
/// Three or four datagrams have gone unanswered by then.
const SILENCE_MS_MAX: u64 = 15_000;

pub(super) struct Query {
    pub token: Vec<u8>,
    /// That of the last datagram.
    pub caller: Caller,
    /// The last, but for a poll of a gateway, which names no parcel.
    pub request: Request,
    /// Since when datagrams have had no answer. An operator's hint is none.
    pub silent_since: Option<UnixMs>,
    /// Whether the port is closed, or somebody has hinted at a refusal.
    pub is_refused: bool,
    /// Whether the device has asked again after a silence that was too long.
    pub is_overdue: bool,
    /// Whether the device has asked since the last call began. Calls therefore keep to the device's timers.
    pub has_new_request: bool,
    pub call: Option<HttpCall>,
    /// What to tell the user if the report gets no receipt.
    pub trouble: String,
}

impl Query {
    pub fn new(token: Vec<u8>, caller: Caller, request: Request) -> Self {
        Self {
            token,
            caller,
            request,
            silent_since: None,
            is_refused: false,
            is_overdue: false,
            has_new_request: true,
            call: None,
            trouble: "no answer".into(),
        }
    }

    /// The report that it asks about, if it asks an operator for its verdict on one.
    fn subject(&self) -> Option<Subject> {
        match &self.request {
            Request::Report(_, report) => Some(report.into()),
            Request::Poll(_, subject) => Some(*subject),
            Request::Relay(relay) => Some(relay.subject),
            Request::Parcel(_) | Request::ParcelPoll(_) | Request::Handover(_) | Request::Billing(_) => None,
        }
    }

    pub fn is_for_operator(&self) -> bool {
        self.subject().is_some()
    }

    pub fn is_for_relay(&self) -> bool {
        matches!(self.request, Request::Relay(_))
    }

    /// The interval of the report that it is about, if it is about one.
    pub fn interval(&self) -> Option<Interval> {
        match &self.request {
            Request::Parcel(parcel) => Some(parcel.interval()),
            _ => self.subject().map(|subject| subject.interval),
        }
    }

    /// Notes that the device has asked. `cutoff` is that of the report, if there is one.
    pub fn note_sent(&mut self, now: UnixMs, cutoff: Option<UnixMs>, is_sending: bool, patience_ms: u64) {
        let since = *self.silent_since.get_or_insert(now);
        let wait_ms = match cutoff {
            Some(cutoff) => silence_ms(cutoff.checked_sub(since)),
            // One liar's hint makes a device ask everyone for a handover, and in the burst honest servers are slow.
            None if is_sending => SILENCE_MS_MAX,
            None => SILENCE_MS_MIN,
        };
        self.is_overdue |= now >= since.saturating_add(wait_ms.min(patience_ms / 2));
        self.has_new_request = true;
    }

    /// Notes that the server answers neither datagrams nor HTTP. When it comes back, datagrams should find it first.
    pub fn failed(&mut self, now: UnixMs, reason: String) {
        (self.trouble, self.silent_since) = (reason, Some(now));
        self.is_overdue = false;
    }

    /// Notes that a datagram has been answered.
    pub fn answered(&mut self) {
        (self.silent_since, self.is_refused, self.is_overdue, self.has_new_request) =
            (None, false, false, false);
    }
}

/// How long a gateway may be silent about a report, if that silence began with so long left to the cutoff.
fn silence_ms(left_ms: Option<u64>) -> u64 {
    left_ms.map_or(SILENCE_MS_MAX, |left_ms| (left_ms / 3).clamp(SILENCE_MS_MIN, SILENCE_MS_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::coap;

    #[test]
    fn http_gets_half_of_the_time_that_is_left_or_more_and_never_competes_with_a_held_answer() {
        let waits = [Some(60_000), Some(30_000), Some(3_000), Some(100), None].map(silence_ms);
        assert_eq!(waits, [15_000, 10_000, 1_200, 1_200, 15_000]);
    }

    #[test]
    fn http_gets_half_of_a_short_patience() {
        let datagram = coap::request(0, &[], Request::handover(crate::uplink::probe::QUESTION));
        let (caller, request) = coap::read_request(&datagram).unwrap();
        let mut query = Query::new(Vec::new(), caller, request);
        let is_overdue = [0, 4_999, 5_000].map(|now| {
            query.note_sent(now, Some(60_000), true, 10_000);
            query.is_overdue
        });
        assert_eq!(is_overdue, [false, false, true]);
    }
}
