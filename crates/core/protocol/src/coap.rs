//! CoAP (RFC 7252) around [`crate::datagram`]: a request is a `POST` to `/r`, and its response is piggybacked.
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
const CHANGED: u8 = 0x44;
/// Option 11, with a value of one byte.
const URI_PATH: u8 = 0xb1;
const PAYLOAD_MARKER: u8 = 0xff;

/// Writes a confirmable request. The token has at most 8 bytes.
pub fn request(message_id: u16, token: &[u8], payload: Vec<u8>) -> Vec<u8> {
    let head = [CONFIRMABLE | token.len() as u8, POST];
    let marker: &[u8] = if payload.is_empty() { &[] } else { &[PAYLOAD_MARKER] };
    [&head[..], &message_id.to_be_bytes(), token, &[URI_PATH], PATH.as_bytes(), marker, &payload].concat()
}

/// Reads a successful response, with its token.
pub fn read_response(datagram: &[u8]) -> Option<(Vec<u8>, Response)> {
    let token = token(datagram).filter(|token| token.len() <= 8 && datagram[1] == CHANGED)?;
    let payload = after_options(&datagram[4 + token.len()..])?;
    Some((token.into(), wire::decode_versioned(payload).ok()?))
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
        message_id,
        token,
        token_bytes: packet.get_token().len() as u8,
        request_bytes: datagram.len().try_into().unwrap_or(u16::MAX),
    };
    let refuse = |code| caller.reply(code, Vec::new());
    if packet.options().any(|(number, _)| number % 2 == 1 && !KNOWN_CRITICAL_OPTIONS.contains(number)) {
        return Err(refuse(ResponseType::BadOption));
    }
    if !packet.get_option(CoapOption::UriPath).is_some_and(|path| path.iter().eq([PATH.as_bytes()])) {
        return Err(refuse(ResponseType::NotFound));
    }
    if method != RequestType::Post {
        return Err(refuse(ResponseType::MethodNotAllowed));
    }
    let request = Request::decode(&packet.payload.into()).map_err(|_| refuse(ResponseType::BadRequest))?;
    Ok((caller, request))
}

/// All that it takes to respond to a request, but the address.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    confirmable: bool,
    message_id: u16,
    token: [u8; 8],
    token_bytes: u8,
    request_bytes: u16,
}

impl Caller {
    /// Writes the response, unless it would be longer than the request.
    pub fn respond(&self, response: &Response) -> Option<Vec<u8>> {
        self.reply(ResponseType::Changed, wire::encode_versioned(response))
    }

    /// Writes a response that one more may follow. That is non-confirmable, and has only the bytes that this leaves.
    pub fn respond_for_now(&mut self, response: &Response) -> Option<Vec<u8>> {
        let bytes = self.respond(response)?;
        self.request_bytes -= bytes.len() as u16;
        (self.confirmable, self.message_id) = (false, !self.message_id);
        Some(bytes)
    }

    fn reply(&self, code: ResponseType, payload: Vec<u8>) -> Option<Vec<u8>> {
        let kind = if self.confirmable { MessageType::Acknowledgement } else { MessageType::NonConfirmable };
        let mut packet = packet(kind, MessageClass::Response(code), self.message_id);
        packet.set_token(self.token[..self.token_bytes.into()].into());
        packet.payload = payload;
        Some(encode(&packet)).filter(|bytes| bytes.len() <= self.request_bytes.into())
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
    fn a_response_is_read_whatever_options_a_proxy_has_added() {
        let response = Response::Piece { total: 0, bytes: Vec::new() };
        let mut it = packet(MessageType::Acknowledgement, MessageClass::Response(ResponseType::Changed), 1);
        it.set_token(b"abcd".into());
        it.payload = wire::encode_versioned(&response);
        for (number, length) in [(4, 0), (12, 12), (60, 13), (2048, 300)] {
            it.add_option(CoapOption::from(number), vec![PAYLOAD_MARKER; length]);
            let bytes = encode(&it);
            assert_eq!(read_response(&bytes), Some((b"abcd".into(), response.clone())));
            assert!((0..bytes.len()).all(|cut| read_response(&bytes[..cut]).is_none()));
        }
    }
}
