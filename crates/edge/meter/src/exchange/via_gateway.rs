//! From a meter to one gateway, which is trusted with nothing: only a receipt that verifies ends the exchange.

use super::Token;
use super::timer::{ExchangeTimes, Timer, jitter_seed};
use alloc::vec::Vec;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::{Shared, UnixMs, coap};

/// The gateway's number among the servers of this exchange, of which it is the only one. It seeds the timer's jitter.
const SERVER: usize = 0;

/// One report on its way through a gateway.
pub struct ViaGateway {
    committee: Shared<Committee>,
    parcel: Parcel,
    token: Token,
    times: ExchangeTimes,
    timer: Timer,
    notice: Option<Notice>,
    outcome: Option<(Verdict, Receipt)>,
}

impl ViaGateway {
    /// Starts at `now`.
    pub fn new(committee: Shared<Committee>, parcel: Parcel, token: Token, now: UnixMs) -> Self {
        let times = ExchangeTimes::new(committee.schedule(), parcel.interval(), now);
        Self { committee, parcel, token, times, timer: Timer::new(now), notice: None, outcome: None }
    }

    /// The next datagram, if one is due. That is the parcel, or a short poll once the gateway has said that it has the
    /// parcel. Each is a CoAP Observe request, so the gateway may send a notice first and the receipt later.
    pub fn poll_transmit(&mut self, now: UnixMs) -> Option<Vec<u8>> {
        self.poll_timeout().filter(|due| *due <= now)?;
        self.timer.sent(now, &self.times, jitter_seed(&self.parcel.id(), SERVER));
        let payload = match self.notice {
            Some(Notice::Pending) => Request::parcel_poll(&self.parcel.digest(), self.committee.threshold()),
            _ => Request::parcel(&self.parcel),
        };
        Some(coap::observe(self.timer.counter as u16, &self.token, payload))
    }

    /// When the next datagram is due, or `None` if there is an outcome.
    pub fn poll_timeout(&self) -> Option<UnixMs> {
        self.outcome.is_none().then_some(self.timer.due)
    }

    /// Takes a datagram from anywhere. Returns whether it was a receipt that verifies, or a hint in answer to a
    /// request.
    ///
    /// A hint is not authenticated, so it counts only if it has the message id of a request that is still unanswered.
    pub fn handle(&mut self, now: UnixMs, datagram: &[u8]) -> bool {
        let response = coap::read_response(datagram).filter(|(token, _)| *token == self.token);
        match response.filter(|_| self.outcome.is_none()) {
            Some((_, Response::Hint { notice, wait_ms }))
                if coap::message_id(datagram).and_then(|id| self.timer.request(id)).is_some() =>
            {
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
                self.notice = Some(notice);
                true
            }
            Some((_, response)) => {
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
}
