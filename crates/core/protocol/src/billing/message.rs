//! What a meter asks of the office, and what comes back. Any request may be repeated any number of times.

use super::{Enquiry, Receipt, Sealed, SealedCall};
use crate::Hash;
use crate::datagram::SMALL_PIECE_BYTES;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};

/// A calendar is fetched in pieces of this length, and a shorter last one.
pub const PIECE_BYTES: usize = 1024;
/// Added to a piece's index, it has the calendar cut into pieces of [`SMALL_PIECE_BYTES`] instead.
pub const SMALL_PIECES: u8 = 128;

fn piece_bytes(index: u8) -> usize {
    if index < SMALL_PIECES { PIECE_BYTES } else { SMALL_PIECE_BYTES }
}

/// From a meter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Answered by [`Response::Call`], or by [`Response::Wait`] if nothing is due.
    Enquiry(Enquiry),
    /// Answered by [`Response::piece`].
    Piece {
        /// The calendar's digest.
        calendar: Hash,
        /// Counts from 0, or from [`SMALL_PIECES`].
        index: u8,
    },
    /// Answered by [`Response::Receipt`].
    Statement(Sealed),
}

/// A packed statement has a tag of its own.
impl BorshSerialize for Request {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Enquiry(enquiry) => (0u8, enquiry).serialize(writer),
            Self::Piece { calendar, index } => (1u8, calendar, index).serialize(writer),
            Self::Statement(sealed) => {
                (2 + u8::from(sealed.0.len() == Sealed::PACKED_BYTES), sealed).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for Request {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = match u8::deserialize_reader(reader)? {
            0 => return Enquiry::deserialize_reader(reader).map(Self::Enquiry),
            1 => {
                return BorshDeserialize::deserialize_reader(reader)
                    .map(|(calendar, index)| Self::Piece { calendar, index });
            }
            2 => Sealed::BYTES,
            3 => Sealed::PACKED_BYTES,
            _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "no request is of this kind")),
        };
        let mut bytes = alloc::vec![0; length];
        reader.read_exact(&mut bytes).map(|()| Self::Statement(Sealed(bytes)))
    }
}

impl Request {
    /// No response to it has a longer encoding.
    pub fn response_bytes_max(&self) -> usize {
        1 + match self {
            Self::Enquiry(_) => SealedCall::BYTES,
            Self::Piece { index, .. } => 5 + piece_bytes(*index),
            Self::Statement(_) => size_of::<Receipt>(),
        }
    }
}

/// From the office. Nothing in it is believed until a signature has been checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// A statement is due.
    Call(SealedCall),
    /// Part of a signed calendar's encoding, version byte included.
    Piece {
        /// How many pieces there are.
        count: u8,
        /// This one.
        #[borsh(deserialize_with = "crate::wire::read_list")]
        bytes: Vec<u8>,
    },
    /// The statement is stored.
    Receipt(Receipt),
    /// Nothing is due, or the office is busy. The meter asks again at its own pace.
    Wait,
    /// For the meter's log. It is unsigned, so the meter asks again all the same.
    Refused(Refusal),
}

impl Response {
    /// One piece of a signed calendar, given what [`crate::wire::encode_versioned`] makes of it.
    pub fn piece(encoded: &[u8], index: u8) -> Self {
        match encoded.chunks(piece_bytes(index)).nth((index % SMALL_PIECES).into()) {
            Some(bytes) => {
                Self::Piece { count: encoded.len().div_ceil(piece_bytes(index)) as u8, bytes: bytes.into() }
            }
            None => Self::Refused(Refusal::UnknownCalendar),
        }
    }
}

/// Why a request is turned down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Refusal {
    #[error("the statement is damaged, or sealed to another office")]
    Unreadable,
    #[error("the office knows of no such calendar, or has not called for its statements yet")]
    UnknownCalendar,
    #[error("the office knows of no such meter in this period")]
    UnknownMeter,
    #[error("the statement is not signed with the meter's enrolled key")]
    Signature,
    #[error("the statement does not fit its calendar")]
    Shape,
    #[error("the office holds another statement of this meter for some of these days")]
    Conflict,
    #[error("the gateway has no office, cannot reach it, or is full")]
    Unrelayed,
}

/// Over HTTP, a `POST` carries a list of requests, and is answered by their responses in the same order.
pub mod batch {
    use super::{Request, Response, Sealed};
    use crate::wire::{self, DecodeError};
    use alloc::vec::Vec;

    /// Where the office takes them, and a gateway too.
    pub const PATH: &str = "/v1/billing";
    /// The most requests in one.
    pub const REQUESTS_MAX: usize = 1024;
    /// The longest list of requests.
    pub const REQUEST_BYTES_MAX: usize = 5 + REQUESTS_MAX * (1 + Sealed::BYTES);

    /// Writes a list of requests, or of responses.
    pub fn encode<T: borsh::BorshSerialize>(items: &[T]) -> Vec<u8> {
        wire::encode_versioned(&items)
    }

    /// Reads a list of requests.
    pub fn decode_requests(bytes: &[u8]) -> Result<Vec<Request>, DecodeError> {
        decode(bytes, 0..=REQUESTS_MAX)
    }

    /// Reads the responses to so many requests.
    pub fn decode_responses(bytes: &[u8], count: usize) -> Result<Vec<Response>, DecodeError> {
        decode(bytes, count..=count)
    }

    fn decode<T: borsh::BorshDeserialize>(
        bytes: &[u8],
        allowed: core::ops::RangeInclusive<usize>,
    ) -> Result<Vec<T>, DecodeError> {
        if !allowed.contains(&(wire::take::<u32>(&mut wire::after_version(bytes)?)? as usize)) {
            return Err(DecodeError::Malformed(
                "a batch has 1,024 requests at most, and a response to each".into(),
            ));
        }
        wire::decode_versioned(bytes)
    }
}
