//! CoAP (RFC 7252) around [`crate::datagram`]: a request is a `POST` or a `FETCH` of `/r`.
//!
//! An answer that is ready is piggybacked on the acknowledgement. One that takes longer comes in either of the two ways
//! that stock libraries deliver. A `FETCH` that observes (RFC 8132, RFC 7641) gets a notice first, and the answer as a
//! notification. Any other request gets an empty acknowledgement first, and the answer as a separate response
//! (section 5.2.2). No response is confirmable, since its repeats would amplify a forged request.
//!
//! Every request is idempotent, so a server remembers no message ids (section 4.5).
//!
//! A meter's half is spelt out here. The library allocates for each option, so one datagram could fill a small heap.

use crate::datagram::{Request, Response};
use crate::wire;
use alloc::vec::Vec;
use coap_lite::{CoapOption, MessageClass, MessageType, Packet, RequestType, ResponseType};

/// The one resource. Its name is short because fourteen million datagrams carry it.
pub const PATH: &str = "r";
/// Uri-Host, Uri-Port, Uri-Path and Accept. Any other odd option must be understood, and is not (section 5.4.1).
const KNOWN_CRITICAL_OPTIONS: [u16; 4] = [3, 7, 11, 17];

/// Version 1, confirmable.
const CONFIRMABLE: u8 = 0x40;
const POST: u8 = 0x02;
const FETCH: u8 = 0x05;
const CHANGED: u8 = 0x44;
const CONTENT: u8 = 0x45;
/// Uri-Path (11) is "r".
const POST_OPTIONS: &[u8] = &[0xb1, b'r'];
/// Observe (6) is 0, Uri-Path (11) is "r", and Content-Format (12), which a `FETCH` must have, is a stream of bytes.
const OBSERVE_OPTIONS: &[u8] = &[0x60, 0x51, b'r', 0x11, 42];
const PAYLOAD_MARKER: u8 = 0xff;
/// The hint "malformed", in wire format 3. A meter of that format would take an error code, or an answer in today's
/// format, for silence. This it reports, and at a gateway it then tries HTTP, where it is told in words to upgrade.
const FORMAT_3_REFUSAL: [u8; 5] = [3, 2, 4, 0, 0];

/// Writes a confirmable request that has one response. The token has at most 8 bytes.
pub fn request(message_id: u16, token: &[u8], payload: Vec<u8>) -> Vec<u8> {
    write_request(POST, POST_OPTIONS, message_id, token, &payload)
}

/// Writes a confirmable request whose sender also wants a notice, if the answer is slow.
pub fn observe(message_id: u16, token: &[u8], payload: Vec<u8>) -> Vec<u8> {
    write_request(FETCH, OBSERVE_OPTIONS, message_id, token, &payload)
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

/// The token of a message, by which a socket that serves many meters finds the one that it is for.
pub fn token(datagram: &[u8]) -> Option<&[u8]> {
    datagram.get(4..4 + usize::from(datagram.first()? & 0xf))
}

/// The message id of a message. A response has that of its request.
pub fn message_id(datagram: &[u8]) -> Option<u16> {
    Some(u16::from_be_bytes(*datagram.get(2..)?.first_chunk()?))
}

/// Reads a request. The error is what CoAP would have a server send back, if anything; it is never longer.
pub fn read_request(datagram: &[u8]) -> Result<(Caller, Request), Option<Vec<u8>>> {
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
    let mut token = [0; 8];
    token[..packet.get_token().len()].copy_from_slice(packet.get_token());
    let caller = Caller {
        confirmable: kind == MessageType::Confirmable,
        is_fetch: method == RequestType::Fetch,
        observes: method == RequestType::Fetch && packet.get_observe_value().is_some_and(|it| it == Ok(0)),
        notifications: 0,
        message_id,
        token,
        token_bytes: packet.get_token().len() as u8,
        request_bytes: datagram.len().try_into().unwrap_or(u16::MAX),
    };
    let refuse = |code| caller.encode_if_short(&caller.response(code));
    if packet.options().any(|(number, _)| number % 2 == 1 && !KNOWN_CRITICAL_OPTIONS.contains(number)) {
        return Err(refuse(ResponseType::BadOption));
    }
    if !packet.get_option(CoapOption::UriPath).is_some_and(|path| path.iter().eq([PATH.as_bytes()])) {
        return Err(refuse(ResponseType::NotFound));
    }
    if !matches!(method, RequestType::Post | RequestType::Fetch) {
        return Err(refuse(ResponseType::MethodNotAllowed));
    }
    if packet.payload.first() == Some(&FORMAT_3_REFUSAL[0]) {
        return Err(caller.succeed_with(FORMAT_3_REFUSAL.into(), false));
    }
    let request = Request::decode(&packet.payload.into()).map_err(|_| refuse(ResponseType::BadRequest))?;
    Ok((caller, request))
}

/// All that it takes to respond to a request, but the address.
#[derive(Clone, Copy, Debug, Hash)]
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
        (self.confirmable, self.message_id) = (false, !self.message_id);
        Some(bytes)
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
        self.succeed_with(wire::encode_datagram(response), is_notification)
    }

    fn succeed_with(&self, payload: Vec<u8>, is_notification: bool) -> Option<Vec<u8>> {
        let code = if self.is_fetch { ResponseType::Content } else { ResponseType::Changed };
        let mut packet = self.response(code);
        if is_notification {
            packet.set_observe_value(self.notifications.into());
        }
        packet.payload = payload;
        self.encode_if_short(&packet)
    }

    fn response(&self, code: ResponseType) -> Packet {
        let kind = if self.confirmable { MessageType::Acknowledgement } else { MessageType::NonConfirmable };
        let mut packet = packet(kind, MessageClass::Response(code), self.message_id);
        packet.set_token(self.token[..self.token_bytes.into()].into());
        packet
    }

    fn encode_if_short(&self, packet: &Packet) -> Option<Vec<u8>> {
        Some(encode(packet)).filter(|bytes| bytes.len() <= self.request_bytes.into())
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
    fn a_request_of_format_3_is_refused_in_that_format_and_with_no_more_bytes() {
        let refusal = |payload: &[u8]| read_request(&observe(7, b"t", payload.into())).err().unwrap();
        assert_eq!(refusal(&[3, 6, 0, 0]).unwrap(), b"\x61\x45\x00\x07t\xff\x03\x02\x04\x00\x00");
        assert_eq!(read_request(&request(7, b"t", vec![3])).err(), Some(None));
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
