//! The binary encoding: [Borsh](https://borsh.io), which has exactly one encoding for each value.

use alloc::string::String;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};
use gridsum_crypto::{Hash, hash};

/// The version of all that is stored, hashed or served. Users keep such files for years, so it rarely changes.
pub const VERSION: u8 = 3;
/// The version of reports, and of the datagrams and parcels that meters send and receive.
pub const DATAGRAM_VERSION: u8 = 4;

/// Bytes that do not hold what was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Made by an older, a newer or a broken program.
    #[error(
        "format version {0} is unknown (this program reads version {VERSION}); upgrade gridsum where it is older"
    )]
    Version(u8),
    /// A report or a datagram of an older, a newer or a broken program.
    #[error(
        "wire format {0} is unknown (this program speaks format {DATAGRAM_VERSION}); upgrade gridsum where it is older"
    )]
    DatagramVersion(u8),
    /// Truncated, too long, or nonsense.
    #[error("malformed: {0}")]
    Malformed(String),
}

/// Encodes a value.
#[cfg(feature = "std")]
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(1024);
    value.serialize(&mut bytes).expect("a vector accepts every write, and no list has 2^32 items");
    bytes
}

#[cfg(not(feature = "std"))]
pub use encode_exact as encode;

/// Encodes a value into a buffer that never grows. One that does needs up to three times the room meanwhile, which a
/// meter lacks.
pub fn encode_exact(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    measure_and_fill(&|sink| value.serialize(sink))
}

/// One writer does both, so that a meter's flash holds each type's encoder once.
#[inline(never)]
fn measure_and_fill(encode: &dyn Fn(&mut Sink) -> io::Result<()>) -> Vec<u8> {
    let mut sink = Sink { length: 0, bytes: None };
    let filled = encode(&mut sink).and_then(|()| {
        sink.bytes = Some(Vec::with_capacity(sink.length));
        encode(&mut sink)
    });
    filled.ok().and(sink.bytes).expect("a vector accepts every write, and no list has 2^32 items")
}

/// Counts what is written, and keeps it once there is room.
struct Sink {
    length: usize,
    bytes: Option<Vec<u8>>,
}

impl Sink {
    /// It returns nothing, so that no encoder carries code for a failure.
    #[inline(never)]
    fn push(&mut self, buffer: &[u8]) {
        self.length += buffer.len();
        self.bytes.iter_mut().for_each(|bytes| bytes.extend_from_slice(buffer));
    }
}

impl io::Write for Sink {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_all(buffer).map(|()| buffer.len())
    }

    fn write_all(&mut self, buffer: &[u8]) -> io::Result<()> {
        self.push(buffer);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Encodes values back to back, with no count before them, as a stream carries them.
pub fn encode_each<'a, T: BorshSerialize + 'a>(values: impl IntoIterator<Item = &'a T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    values.into_iter().for_each(|value| value.serialize(&mut bytes).expect("a vector accepts every write"));
    bytes
}

/// Decodes a value that fills `bytes` exactly. Memory use is in proportion to the input.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(malformed)
}

/// Encodes a value behind the version byte, as everything that reaches a disk or a network is.
pub fn encode_versioned(value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(VERSION, value))
}

/// Reads what [`encode_versioned`] wrote.
pub fn decode_versioned<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode(after_version(bytes)?)
}

/// Hashes a value's encoding under a tag.
pub fn digest(tag: &str, value: &(impl BorshSerialize + ?Sized)) -> Hash {
    hash(tag, &[&encode(value)])
}

/// Writes a 64-bit number in JSON as a string of digits, because JavaScript rounds numbers above 2^53.
pub mod decimal {
    use alloc::string::String;
    use serde::{Deserialize, Deserializer, Serializer, de};

    /// For `#[serde(with)]`.
    pub fn serialize<S: Serializer>(number: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(number)
    }

    /// For `#[serde(with)]`.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// What follows the version byte, if that is the one that this program reads.
pub fn after_version(bytes: &[u8]) -> Result<&[u8], DecodeError> {
    match bytes {
        [VERSION, rest @ ..] => Ok(rest),
        [other, ..] => Err(DecodeError::Version(*other)),
        [] => Err(DecodeError::Malformed("empty".into())),
    }
}

/// Encodes a value behind [`DATAGRAM_VERSION`].
pub fn encode_datagram(value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(DATAGRAM_VERSION, value))
}

/// Reads what [`encode_datagram`] wrote.
pub fn decode_datagram<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode(after_datagram_version(bytes)?)
}

/// What follows the first byte, if that is [`DATAGRAM_VERSION`].
pub fn after_datagram_version(bytes: &[u8]) -> Result<&[u8], DecodeError> {
    match bytes {
        [DATAGRAM_VERSION, rest @ ..] => Ok(rest),
        [other, ..] => Err(DecodeError::DatagramVersion(*other)),
        [] => Err(DecodeError::Malformed("empty".into())),
    }
}

/// Decodes a value from the front of `bytes`, and moves past it.
pub fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> Result<T, DecodeError> {
    T::deserialize(bytes).map_err(malformed)
}

/// Reads a list, and allocates for few more items than have come. Borsh would go by the length that is claimed, which
/// takes 4 KiB for each list and 1 MiB for a string: more than a meter has.
pub fn read_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)?;
    let mut list = Vec::with_capacity(count.min(8) as usize);
    for _ in 0..count {
        list.try_reserve(1).or(Err(io::ErrorKind::OutOfMemory))?;
        list.push(T::deserialize_reader(reader)?);
    }
    list.shrink_to_fit();
    Ok(list)
}

/// As [`read_list`], for a string.
pub fn read_text(reader: &mut impl io::Read) -> io::Result<String> {
    String::from_utf8(read_list(reader)?).map_err(|_| io::ErrorKind::InvalidData.into())
}

/// Nobody reads the reason on a microcontroller, and writing it out costs flash.
fn malformed(_reason: io::Error) -> DecodeError {
    DecodeError::Malformed(cfg_select! {
        feature = "std" => _reason.to_string(),
        _ => String::new(),
    })
}
