//! CoAP (RFC 7252) around [`crate::datagram`]: a request is a `POST` to `/r`, and its response is piggybacked.
//!
//! Every request is idempotent, so a server remembers no message ids (section 4.5).

use crate::datagram::{Request, Response};
use crate::wire;
use coap_lite::{CoapOption, MessageClass, MessageType, Packet, RequestType, ResponseType};

/// The one resource. Its name is short because fourteen million datagrams carry it.
pub const PATH: &str = "r";
/// Uri-Host, Uri-Port, Uri-Path and Accept. Any other odd option must be understood, and is not (section 5.4.1).
const KNOWN_CRITICAL_OPTIONS: [u16; 4] = [3, 7, 11, 17];

/// Writes a confirmable request. The token has at most 8 bytes.
pub fn request(message_id: u16, token: &[u8], payload: Vec<u8>) -> Vec<u8> {
    let mut packet = packet(MessageType::Confirmable, MessageClass::Request(RequestType::Post), message_id);
    packet.set_token(token.into());
    packet.add_option(CoapOption::UriPath, PATH.into());
    packet.payload = payload;
    encode(&packet)
}

/// Reads a successful response, with its token.
pub fn read_response(datagram: &[u8]) -> Option<(Vec<u8>, Response)> {
    let packet = Packet::from_bytes(datagram).ok()?;
    let is_success = packet.header.code == MessageClass::Response(ResponseType::Changed);
    let response = wire::decode_versioned(&packet.payload).ok().filter(|_| is_success)?;
    Some((packet.get_token().into(), response))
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
