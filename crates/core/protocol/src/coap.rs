//! CoAP (RFC 7252) around [`crate::datagram`]: a request is a `POST` or a `FETCH` of `/r`.
//!
//! An answer that is ready is piggybacked on the acknowledgement. One that takes longer comes in either of the two ways
//! that stock libraries deliver. A `FETCH` that observes (RFC 8132, RFC 7641) gets a notice first, and the answer as a
//! notification. Any other request gets an empty acknowledgement first, and the answer as a separate response
//! (section 5.2.2). No response is confirmable, since its repeats would amplify a forged request.
//!
//! Every request is idempotent, so a server remembers no message ids (section 4.5).
//!
//! A meter's half is spelt out here. The library allocates for each option, so one datagram could fill a small heap. So is a
//! server's half for what our own meters send, which it has by the million.

use crate::custody::CustodyTicket;
use crate::datagram::{Request, Response};
use crate::note::UploadTag;
use crate::report::Report;
use crate::shared::Bytes;
use crate::wire;
use alloc::vec::Vec;
use coap_lite::{CoapOption, MessageClass, MessageType, Packet, RequestType, ResponseType};

/// The one resource. Its name is short because fourteen million datagrams carry it.
pub const PATH: &str = "r";
/// Uri-Host, Uri-Port, Uri-Path and Accept. Any other odd option must be understood, and is not (section 5.4.1).
const KNOWN_CRITICAL_OPTIONS: [u16; 4] = [3, 7, 11, 17];

/// Version 1, confirmable.
const CONFIRMABLE: u8 = 0x40;
const NON_CONFIRMABLE: u8 = 0x50;
const ACKNOWLEDGEMENT: u8 = 0x60;
const POST: u8 = 0x02;
const FETCH: u8 = 0x05;
const CHANGED: u8 = 0x44;
const CONTENT: u8 = 0x45;
/// Uri-Path (11) is "r".
const POST_OPTIONS: &[u8] = &[0xb1, b'r'];
/// Observe (6) is 0, Uri-Path (11) is "r", and Content-Format (12), which a `FETCH` must have, is a stream of bytes.
const OBSERVE_OPTIONS: &[u8] = &[0x60, 0x51, b'r', 0x11, 42];
/// Observe (6) as the first option. The length of its value is to be added.
const OBSERVE: u8 = 0x60;
/// An elective option of the experimental range, which a client that does not know it skips.
const TAGS_OPTION: u16 = 65_000;
/// Another, by which a meter asks for custody. A server that does not know it still takes the report.
const CUSTODY_OPTION: u16 = 65_004;
/// Its distance from Content-Format, as CoAP writes one of over 268.
const CUSTODY_DELTA: [u8; 2] = (CUSTODY_OPTION - 12 - 269).to_be_bytes();
/// The head of that option, if it has only the ticket. If padding follows, a further byte gives its length less 13.
const BARE_CUSTODY: &[u8] = &[0xe4, CUSTODY_DELTA[0], CUSTODY_DELTA[1]];
const PADDED_CUSTODY: &[u8] = &[0xed, CUSTODY_DELTA[0], CUSTODY_DELTA[1]];
/// The marker and a deferral, which follow it.
const AFTER_TAGS_BYTES: usize = 6;
const PAYLOAD_MARKER: u8 = 0xff;
/// From the id of one response to the next, after the second. It is even, so that none has the request's own, and large, so
/// that none has that of a meter's next request.
const MESSAGE_ID_STEP: u16 = 0x0f02;

/// Writes a confirmable request that has one response. The token has at most 8 bytes.
pub fn request(message_id: u16, token: &[u8], payload: Vec<u8>) -> Vec<u8> {
    write_request(POST, POST_OPTIONS, message_id, token, &payload)
}

/// Writes a confirmable request whose sender also wants a notice, if the answer is slow.
pub fn observe(message_id: u16, token: &[u8], payload: Vec<u8>) -> Vec<u8> {
    write_request(FETCH, OBSERVE_OPTIONS, message_id, token, &payload)
}

/// The same for a [`Request::Relay`] that asks for custody. It is padded to about `bytes_min`, to make room for notes
/// beside a receipt.
pub fn observe_custody(
    message_id: u16,
    token: &[u8],
    payload: Vec<u8>,
    ticket: CustodyTicket,
    bytes_min: usize,
) -> Vec<u8> {
    let least = 4 + token.len() + OBSERVE_OPTIONS.len() + PADDED_CUSTODY.len() + 1 + 13 + 1 + payload.len();
    let options = match bytes_min.checked_sub(least).map(|bytes| bytes.min(u8::MAX.into())) {
        Some(spare) => {
            let padding = alloc::vec![0; 13 + spare - ticket.len()];
            [OBSERVE_OPTIONS, PADDED_CUSTODY, &[spare as u8], &ticket, &padding].concat()
        }
        None => [OBSERVE_OPTIONS, BARE_CUSTODY, &ticket].concat(),
    };
    write_request(FETCH, &options, message_id, token, &payload)
}

/// Marks a request as one that a full server should drop before any first copy of a report. It is answered just the same.
pub fn non_confirmable(mut request: Vec<u8>) -> Vec<u8> {
    request.iter_mut().take(1).for_each(|head| *head |= NON_CONFIRMABLE);
    request
}

fn write_request(method: u8, options: &[u8], message_id: u16, token: &[u8], payload: &[u8]) -> Vec<u8> {
    let head = [CONFIRMABLE | token.len() as u8, method];
    let marker: &[u8] = if payload.is_empty() { &[] } else { &[PAYLOAD_MARKER] };
    [&head[..], &message_id.to_be_bytes(), token, options, marker, payload].concat()
}

/// Reads a successful response, with its token.
pub fn read_response(datagram: &[u8]) -> Option<(Vec<u8>, Response)> {
    let token =
        token(datagram).filter(|token| token.len() <= 8 && matches!(datagram[1], CHANGED | CONTENT))?;
    let payload = after_options(&datagram[4 + token.len()..])?;
    Some((token.into(), wire::decode_datagram(payload).ok()?))
}

/// Section 3.1: each option is a delta and a length in four bits each, their extensions, and its value.
fn after_options(mut rest: &[u8]) -> Option<&[u8]> {
    let extend = |rest: &mut &[u8], nibble: u8| match nibble {
        13 => Some(13 + usize::from(*rest.split_off_first()?)),
        14 => Some(269 + usize::from(u16::from_be_bytes(rest.split_off(..2)?.try_into().ok()?))),
        15 => None,
        _ => Some(nibble.into()),
    };
    loop {
        let head = *rest.split_off_first()?;
        if head == PAYLOAD_MARKER {
            return Some(rest);
        }
        extend(&mut rest, head >> 4)?;
        let length = extend(&mut rest, head & 0xf)?;
        rest = rest.get(length..)?;
    }
}

/// What stands where a deferral has the tags of so many operators. If it has none, these are no more good than forged ones.
pub fn upload_tags(deferral: &[u8], operators: usize) -> &[UploadTag] {
    let start = deferral.len().checked_sub(AFTER_TAGS_BYTES + operators * size_of::<UploadTag>());
    start.and_then(|start| deferral.get(start..)?.as_chunks().0.get(..operators)).unwrap_or_default()
}

/// The token of a message, by which a socket that serves many meters finds the one that it is for.
pub fn token(datagram: &[u8]) -> Option<&[u8]> {
    datagram.get(4..4 + usize::from(datagram.first()? & 0xf))
}

/// The message id of a message. The first response has that of its request.
pub fn message_id(datagram: &[u8]) -> Option<u16> {
    Some(u16::from_be_bytes(*datagram.get(2..)?.first_chunk()?))
}

/// The same, if the message is an empty acknowledgement. That has no token.
pub fn acknowledged_id(datagram: &[u8]) -> Option<u16> {
    let &[ACKNOWLEDGEMENT, 0, high, low] = datagram else { return None };
    Some(u16::from_be_bytes([high, low]))
}

/// How many responses to the same request a [`Caller`] has been sent before this one.
pub fn earlier_responses(response: &[u8]) -> u8 {
    match token(response).and_then(|token| response.get(4 + token.len()..)) {
        Some(&[option, count, ..]) if option == OBSERVE + 1 => count,
        _ => 0,
    }
}

/// Reads a request. The error is what CoAP would have a server send back, if anything; it is never longer.
pub fn read_request(datagram: &[u8]) -> Read {
    read_payload(unwrap(datagram)?, None)
}

/// The same for many. Their reports are hashed side by side.
pub fn read_requests<'a>(datagrams: impl Iterator<Item = &'a [u8]>) -> impl Iterator<Item = Read> {
    let with_report = |it: Unwrapped| (Request::usual_report(&it.2), it);
    let all = Vec::from_iter(datagrams.map(|datagram| unwrap(datagram).map(with_report)));
    let mut reports = Report::decode_all(all.iter().flatten().filter_map(|it| it.0.clone())).into_iter();
    all.into_iter()
        .map(move |it| it.and_then(|(report, it)| read_payload(it, report.and_then(|_| reports.next()?))))
}

/// What has come of reading a request.
pub type Read = Result<(Caller, Request), Option<Vec<u8>>>;

fn read_payload((caller, custody, payload): Unwrapped, known: Option<Report>) -> Read {
    let mut request =
        Request::decode_ending_in(&payload, known).map_err(|_| caller.refuse(ResponseType::BadRequest))?;
    if let Request::Relay(relay) = &mut request {
        relay.custody = custody.filter(|_| caller.observes);
    }
    Ok((caller, request))
}

/// A request's sender, its ticket for custody, and its payload.
type Unwrapped = (Caller, Option<CustodyTicket>, Bytes);

fn unwrap(datagram: &[u8]) -> Result<Unwrapped, Option<Vec<u8>>> {
    read_usual(datagram).map_or_else(|| read_any(datagram), Ok)
}

/// Reads what this module writes, as far as its payload.
fn read_usual(datagram: &[u8]) -> Option<Unwrapped> {
    let token = token(datagram).filter(|it| it.len() <= 8 && datagram[0] & 0xe0 == CONFIRMABLE)?;
    let (observes, options) = match datagram[1] {
        POST => (false, POST_OPTIONS),
        FETCH => (true, OBSERVE_OPTIONS),
        _ => return None,
    };
    let rest = datagram[4 + token.len()..].strip_prefix(options)?;
    let (custody, rest) = match (rest.strip_prefix(BARE_CUSTODY), rest.strip_prefix(PADDED_CUSTODY)) {
        (Some(rest), _) if observes => rest.split_at_checked(size_of::<CustodyTicket>())?,
        (_, Some([spare, rest @ ..])) if observes => rest.split_at_checked(13 + usize::from(*spare))?,
        _ => (&[][..], rest),
    };
    let payload = rest.strip_prefix(&[PAYLOAD_MARKER])?;
    let (confirmable, caller) =
        (datagram[0] & 0xf0 == CONFIRMABLE, Caller::new(datagram, message_id(datagram)?, token));
    let caller = Caller { confirmable, is_fetch: observes, observes, ..caller };
    (!payload.is_empty()).then(|| (caller, custody.first_chunk().copied(), payload.to_vec().into()))
}

/// The same for any client's request.
fn read_any(datagram: &[u8]) -> Result<Unwrapped, Option<Vec<u8>>> {
    let packet = Packet::from_bytes(datagram).ok().filter(|it| it.header.get_version() == 1).ok_or(None)?;
    let (kind, message_id) = (packet.header.get_type(), packet.header.message_id);
    let method = match (kind, packet.header.code) {
        (MessageType::Confirmable | MessageType::NonConfirmable, MessageClass::Request(method)) => method,
        // This is how a client pings.
        (MessageType::Confirmable, _) => {
            return Err(Some(encode(&self::packet(MessageType::Reset, MessageClass::Empty, message_id))));
        }
        _ => return Err(None),
    };
    let caller = Caller {
        confirmable: kind == MessageType::Confirmable,
        is_fetch: method == RequestType::Fetch,
        observes: method == RequestType::Fetch && packet.get_observe_value().is_some_and(|it| it == Ok(0)),
        ..Caller::new(datagram, message_id, packet.get_token())
    };
    let refuse = |code| caller.refuse(code);
    if packet.options().any(|(number, _)| number % 2 == 1 && !KNOWN_CRITICAL_OPTIONS.contains(number)) {
        return Err(refuse(ResponseType::BadOption));
    }
    if !packet.get_option(CoapOption::UriPath).is_some_and(|path| path.iter().eq([PATH.as_bytes()])) {
        return Err(refuse(ResponseType::NotFound));
    }
    if !matches!(method, RequestType::Post | RequestType::Fetch) {
        return Err(refuse(ResponseType::MethodNotAllowed));
    }
    let custody = packet.get_first_option(CUSTODY_OPTION.into()).and_then(|it| it.first_chunk().copied());
    Ok((caller, custody, packet.payload.into()))
}

/// All that it takes to respond to a request, but the address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Caller {
    /// Whether an acknowledgement is still owed.
    confirmable: bool,
    is_fetch: bool,
    observes: bool,
    /// How many responses an observer has had.
    notifications: u8,
    message_id: u16,
    token: [u8; 8],
    token_bytes: u8,
    /// What is left of the request's length, which all responses together must not exceed.
    request_bytes: u16,
}

impl Caller {
    /// The sender of a confirmable `POST`.
    fn new(datagram: &[u8], message_id: u16, token: &[u8]) -> Self {
        Self {
            confirmable: true,
            is_fetch: false,
            observes: false,
            notifications: 0,
            message_id,
            token: core::array::from_fn(|index| token.get(index).copied().unwrap_or(0)),
            token_bytes: token.len() as u8,
            request_bytes: datagram.len().try_into().unwrap_or(u16::MAX),
        }
    }

    /// Whether it takes more responses than one.
    pub fn observes(&self) -> bool {
        self.observes
    }

    /// Whether a deferral is to have the operators' tags. A meter whose link has no room for them does not observe, or asks
    /// without confirmation.
    pub fn wants_tags(&self) -> bool {
        self.confirmable && self.observes
    }

    /// How many bytes it may still be sent.
    pub fn bytes_left(&self) -> usize {
        self.request_bytes.into()
    }

    /// Writes the last response, unless it would be longer than what is left of the request.
    pub fn respond(&self, response: &Response) -> Option<Vec<u8>> {
        self.succeed(response, self.notifications > 0)
    }

    /// Tells the caller that its answer will follow: by this response if it observes, and otherwise by an empty
    /// acknowledgement, since its library would take any response for the last.
    pub fn respond_for_now(&mut self, response: &Response) -> Option<Vec<u8>> {
        let bytes = match (self.observes, self.confirmable) {
            (true, _) => self.succeed(response, true)?,
            (false, true) => {
                encode(&packet(MessageType::Acknowledgement, MessageClass::Empty, self.message_id))
            }
            (false, false) => return None,
        };
        self.request_bytes = self.request_bytes.saturating_sub(bytes.len() as u16);
        self.notifications = self.notifications.saturating_add(self.observes.into());
        // Section 4.4: no two messages may have the same id. Meters know the second response by the complement of their own.
        self.message_id = if self.notifications < 2 {
            !self.message_id
        } else {
            self.message_id.wrapping_add(MESSAGE_ID_STEP)
        };
        self.confirmable = false;
        Some(bytes)
    }

    /// The same for a deferral, with each operator's tag in turn if there is room for them.
    pub fn defer(&mut self, wait_s: u64, tags: &[UploadTag]) -> Option<Vec<u8>> {
        let plain = self.respond_for_now(&Response::deferral(wait_s))?;
        let mut packet = Packet::from_bytes(&plain).ok()?;
        packet.add_option(TAGS_OPTION.into(), tags.as_flattened().into());
        let tagged = encode(&packet);
        let left = self.request_bytes.checked_sub((tagged.len() - plain.len()) as u16);
        let Some(left) = left.filter(|_| self.observes && !tags.is_empty()) else { return Some(plain) };
        self.request_bytes = left;
        Some(tagged)
    }

    /// Lifts the limit on length, for a response that crosses no network.
    pub fn unlimited(self) -> Self {
        Self { request_bytes: crate::datagram::DATAGRAM_BYTES_MAX as u16, ..self }
    }

    /// Whether the caller has had no response yet. Its library waits for one, so even a notice is better than none.
    pub fn is_owed_response(&self) -> bool {
        self.notifications == 0
    }

    fn succeed(&self, response: &Response, is_notification: bool) -> Option<Vec<u8>> {
        self.succeed_with(&wire::encode_datagram(response), is_notification)
    }

    fn succeed_with(&self, payload: &[u8], is_notification: bool) -> Option<Vec<u8>> {
        let kind = if self.confirmable { ACKNOWLEDGEMENT } else { NON_CONFIRMABLE };
        let head = [kind | self.token_bytes, if self.is_fetch { CONTENT } else { CHANGED }];
        let options: &[u8] = match self.notifications {
            _ if !is_notification => &[PAYLOAD_MARKER],
            0 => &[OBSERVE, PAYLOAD_MARKER],
            count => &[OBSERVE + 1, count, PAYLOAD_MARKER],
        };
        self.if_short([&head[..], &self.message_id.to_be_bytes(), self.token(), options, payload].concat())
    }

    fn refuse(&self, code: ResponseType) -> Option<Vec<u8>> {
        self.if_short(encode(&self.response(code)))
    }

    fn response(&self, code: ResponseType) -> Packet {
        let kind = if self.confirmable { MessageType::Acknowledgement } else { MessageType::NonConfirmable };
        let mut packet = packet(kind, MessageClass::Response(code), self.message_id);
        packet.set_token(self.token().into());
        packet
    }

    fn token(&self) -> &[u8] {
        &self.token[..self.token_bytes.into()]
    }

    fn if_short(&self, response: Vec<u8>) -> Option<Vec<u8>> {
        (response.len() <= self.bytes_left()).then_some(response)
    }
}

fn packet(kind: MessageType, code: MessageClass, message_id: u16) -> Packet {
    let mut packet = Packet::new();
    packet.header.set_type(kind);
    packet.header.code = code;
    packet.header.message_id = message_id;
    packet
}

fn encode(packet: &Packet) -> Vec<u8> {
    packet.to_bytes_unlimited().expect("only the length of a message can make it fail")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_is_read_without_the_library_it_reads_the_same() {
        let for_custody = [0, 99].map(|bytes| observe_custody(7, b"t", vec![4], *b"abcd", bytes));
        let plain = [request(7, b"", vec![1, 2]), observe(7, b"12345678", vec![PAYLOAD_MARKER; 9])];
        for usual in [plain, for_custody].concat() {
            assert!(read_usual(&usual).is_some());
            for (place, byte) in (0..usual.len()).flat_map(|place| (0..=u8::MAX).map(move |it| (place, it))) {
                let mut changed = usual.clone();
                changed[place] = byte;
                for datagram in [&changed[..], &changed[..=place]] {
                    assert!(read_usual(datagram).is_none_or(|read| read_any(datagram) == Ok(read)));
                }
            }
        }
    }

    #[test]
    fn responses_are_written_as_the_library_writes_them() {
        for (flags, notifications) in (0..16).flat_map(|flags| [0, 1, 255].map(|it| (flags, it))) {
            let [confirmable, is_fetch, is_notification, has_token] =
                [1, 2, 4, 8].map(|bit| flags & bit != 0);
            let token: &[u8] = if has_token { b"12345678" } else { b"" };
            let caller = Caller { confirmable, is_fetch, notifications, ..Caller::new(&[0; 99], 258, token) };
            let mut packet =
                caller.response(if is_fetch { ResponseType::Content } else { ResponseType::Changed });
            if is_notification {
                packet.set_observe_value(notifications.into());
            }
            packet.payload = vec![1, 2, 3];
            assert_eq!(caller.succeed_with(&packet.payload, is_notification), Some(encode(&packet)));
        }
    }

    #[test]
    fn a_response_is_read_whatever_options_a_proxy_has_added() {
        let response = Response::Piece { total: 0, bytes: Vec::new() };
        let mut it = packet(MessageType::Acknowledgement, MessageClass::Response(ResponseType::Changed), 1);
        it.set_token(b"abcd".into());
        it.payload = wire::encode_datagram(&response);
        for (number, length) in [(4, 0), (12, 12), (60, 13), (2048, 300)] {
            it.add_option(CoapOption::from(number), vec![PAYLOAD_MARKER; length]);
            let bytes = encode(&it);
            assert_eq!(read_response(&bytes), Some((b"abcd".into(), response.clone())));
            assert!((0..bytes.len()).all(|cut| read_response(&bytes[..cut]).is_none()));
        }
    }
}
