//! One exchange between a device and a server, and the rule for when it falls back from UDP to HTTP.
//!
//! HTTP is tried once datagrams have gone unanswered for a share of the time left to the cutoff. A short fixed timeout
//! would move a whole fleet to TCP in every busy burst. A connection costs a server as much as ten datagrams, so that
//! would add load just when it has most.

use super::http::HttpCall;
use gridsum_protocol::coap::Caller;
use gridsum_protocol::datagram::{HOLD_MS, Request, Subject};
use gridsum_protocol::{Interval, UnixMs};

/// The shortest silence that leads to HTTP. A server may hold back its answer for nearly this long, so a shorter one
/// means nothing.
const SILENCE_MS_MIN: u64 = HOLD_MS + 300;
/// The longest silence that is waited out. Three or four datagrams have gone unanswered by then.
const SILENCE_MS_MAX: u64 = 15_000;

/// The state of one exchange: all the requests that a device sends to one server with the same CoAP token.
pub(super) struct Query {
    pub token: Vec<u8>,
    /// The CoAP header of the device's last request. It is needed to turn an HTTP reply into a response to that
    /// request.
    pub caller: Caller,
    /// The request to repeat over HTTP. It is the device's last, except that a poll never replaces a parcel, since HTTP
    /// needs the parcel itself.
    pub request: Request,
    /// When the first of the unanswered datagrams was sent. A hint from an operator does not count as an answer.
    pub silent_since: Option<UnixMs>,
    /// Whether the server's UDP port is closed, or a hint has refused the request. HTTP is then tried at once.
    pub is_refused: bool,
    /// Whether the device has repeated its request after too long a silence, so that HTTP is to be tried.
    pub is_overdue: bool,
    /// Whether the device has sent a request since the last HTTP call began or ended. A call starts only then, so HTTP
    /// is retried no faster than the device's own timers.
    pub has_new_request: bool,
    /// The HTTP call that is in progress for this exchange.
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
            Request::Parcel(_)
            | Request::ParcelPoll(_)
            | Request::Handover(_)
            | Request::Billing(_)
            | Request::Time { .. }
            | Request::FreshTime { .. } => None,
        }
    }

    pub fn is_for_operator(&self) -> bool {
        self.subject().is_some()
    }

    /// The interval of the report that it is about, if it is about one.
    pub fn interval(&self) -> Option<Interval> {
        match &self.request {
            Request::Parcel(parcel) => Some(parcel.interval()),
            _ => self.subject().map(|subject| subject.interval),
        }
    }

    /// Notes that the device has sent a request, and works out whether the silence has become too long.
    ///
    /// `cutoff` is that of the report which the request is about, if any. `is_sending` says whether the device has any
    /// report on its way. `patience_ms` is how long it tries before it gives up, and HTTP gets at least half of that.
    pub fn note_sent(&mut self, now: UnixMs, cutoff: Option<UnixMs>, is_sending: bool, patience_ms: u64) {
        let since = *self.silent_since.get_or_insert(now);
        let wait_ms = match cutoff {
            Some(cutoff) => silence_ms(cutoff.checked_sub(since)),
            // This request is not about a report, but one is on its way. A single false hint can make a device ask
            // every server for a handover then, and honest servers are slow in a burst. So their silence gets the
            // longest wait.
            None if is_sending => SILENCE_MS_MAX,
            None => SILENCE_MS_MIN,
        };
        self.is_overdue |= now >= since.saturating_add(wait_ms.min(patience_ms / 2));
        self.has_new_request = true;
    }

    /// Notes that the HTTP call has failed too. The silence is counted afresh, so that datagrams get the first chance
    /// to reach the server when it comes back.
    pub fn failed(&mut self, now: UnixMs, reason: String) {
        self.trouble = reason;
        self.silent_since = Some(now);
        self.is_overdue = false;
    }

    /// Notes that a datagram has been answered.
    pub fn answered(&mut self) {
        self.silent_since = None;
        self.is_refused = false;
        self.is_overdue = false;
        self.has_new_request = false;
    }
}

/// How long to wait for a datagram's answer before trying HTTP, given the time from the start of the silence to the
/// cutoff. That is `None` if the cutoff had passed.
///
/// It is a third of that time. HTTP starts only with the device's next retry, and should still get half.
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
