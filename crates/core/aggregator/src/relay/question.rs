//! A meter's request while it waits for its answer, and what it is told meanwhile.

use super::{Custodian, Word};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::coap::Caller;
use gridsum_protocol::datagram::Response;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{MeterId, ReportId};
use std::time::Duration;

/// How long after its question a verdict may still be sent unasked. By then a NAT has forgotten the meter, or soon
/// will.
pub const FOLLOW_UP: Duration = Duration::from_secs(30);
/// The same for a request that brought its meter's first report to a relay. A long backlog would otherwise have each meter
/// ask again, and so make work for all operators just when they have too much.
pub(super) const FIRST_FOLLOW_UP: Duration = Duration::from_secs(60);
/// The least time that a meter is told to wait for such a verdict before it polls.
const FOLLOW_UP_MS_MIN: u16 = 3_000;
/// About the time from a report to its ack, when there is no backlog.
const WAIT_MS_MIN: u64 = 500;
/// A probe has some 80 bytes, and any other poll over 230.
const PROBE_BYTES_MAX: usize = 160;

/// One meter's request for a verdict, with all that is needed to respond to it.
#[allow(missing_docs, reason = "they are the request's own fields")]
#[derive(Clone, Copy)]
pub struct Question<A> {
    pub from: A,
    pub caller: Caller,
    pub meter: MeterId,
    pub id: ReportId,
    /// The key that authenticates notices to the meter. It is `None` if the ticket could not be checked, and notices
    /// then go as hints.
    pub key: Option<TicketKey>,
    pub counter: u32,
}

impl<A: Copy> Question<A> {
    /// The datagram of a response that ends the exchange, and its address.
    pub fn respond(&self, response: Response) -> Option<(A, Vec<u8>)> {
        Some((self.from, self.caller.respond(&response)?))
    }

    /// What its meter may be told while there is no verdict.
    pub fn undecided(&self, custodian: &impl Custodian) -> Word {
        Word::undecided(custodian, self.meter, self.key)
    }

    /// A notice that ends the exchange, so that the meter must ask again.
    pub fn notice(&self, word: impl Into<Word>, wait_ms: u16) -> Option<(A, Vec<u8>)> {
        self.respond(self.notice_response(word.into(), wait_ms))
    }

    /// The same, with the wait that the round's backlog calls for. A probe is also told how far forwards lag, so that its meter
    /// does not send again what is still on its way between operators.
    pub fn notice_in_backlog(&self, word: Word, backlog_ms: u64, lag_ms: u64) -> Option<(A, Vec<u8>)> {
        let lag_ms = if self.is_probe() { lag_ms.try_into().unwrap_or(u16::MAX) } else { 0 };
        self.notice(word, wait_ms(word.notice(), backlog_ms).max(lag_ms))
    }

    /// A notice that leaves the exchange open, so that the verdict can follow unasked.
    pub fn notice_for_now(&mut self, word: Word, wait_ms: u16) -> Option<(A, Vec<u8>)> {
        self.respond_for_now(&self.notice_response(word, wait_ms))
    }

    pub(super) fn respond_for_now(&mut self, response: &Response) -> Option<(A, Vec<u8>)> {
        Some((self.from, self.caller.respond_for_now(response)?))
    }

    /// Whether it is a *probe*: a poll without padding, by which a meter asks whether it need send its report again.
    pub fn is_probe(&self) -> bool {
        self.caller.bytes_left() <= PROBE_BYTES_MAX
    }

    /// What to send when the question is dropped without an answer: a last notice, if the meter is still owed a
    /// response.
    pub fn give_up(&self, word: Word, backlog_ms: u64) -> Option<(A, Vec<u8>)> {
        if !self.caller.is_owed_response() {
            return None;
        }
        self.notice(word, wait_ms(word.notice(), backlog_ms))
    }

    fn notice_response(&self, word: Word, wait_ms: u16) -> Response {
        let (notice, wait_ms) = (word.notice(), word.wait_ms(wait_ms));
        match self.key {
            Some(key) => Response::Notice {
                notice,
                wait_ms,
                tag: key.notice_tag(&self.id, self.counter, notice, wait_ms),
            },
            None => Response::Hint { notice, wait_ms },
        }
    }
}

/// How long a meter is told to wait before it polls: the time that the round needs to answer all who wait. So a meter
/// polls about once, and all polls together come no faster than verdicts could, however long a round is stalled.
fn wait_ms(notice: Notice, backlog_ms: u64) -> u16 {
    if notice == Notice::Missing { 0 } else { backlog_ms.max(WAIT_MS_MIN).try_into().unwrap_or(u16::MAX) }
}

/// How long a meter is told to wait for an answer that will follow unasked. Its poll should come well after that answer.
pub fn follow_up_ms(backlog_ms: u64) -> u16 {
    wait_ms(Notice::Pending, backlog_ms).saturating_mul(2).saturating_add(FOLLOW_UP_MS_MIN)
}
