//! Stubs: all that is ever published of reports.
//!
//! They are kept for ever, so those of wire format 3 are still read and verified. They lack the offset.

use crate::roster::Class;
use crate::wire::DecodeError;
use crate::{Hash, Interval, MeterId, ReportId, wire};
use alloc::string::ToString;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};
use gridsum_crypto::{Point, hash, hash_each, schnorr};

/// A *run* is this mark, and then stubs back to back. A run of format 3 has no mark. It begins with an epoch, and no
/// committee reaches this one.
pub const RUN_MARK: [u8; 4] = [4, 0xff, 0xff, 0xff];
const DIGEST: &str = "gridsum/2 report";
const ID: &str = "gridsum/1 report id";

/// A report with its hidden part replaced by a hash: enough to check its id, its signature and a total.
///
/// `C_0` and the offset are blinded by masks that depend on the nonce, so even with every operator's keys a guess at the
/// reading can be tested only by guessing those 128 bits too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stub {
    /// The committee's epoch.
    pub epoch: u32,
    /// The meter.
    pub meter: MeterId,
    /// The interval.
    pub interval: Interval,
    /// The meter's class.
    pub class: Class,
    /// `C_0`. With `d G` added, it holds the reading plus [`Class::shift`].
    pub commitment: Point,
    /// `d`, little-endian. A stub of format 3 has none.
    pub offset: Option<[u8; 10]>,
    /// Stands for all the rest of the report.
    pub hidden: Hash,
    /// The meter's signature on all of the above.
    pub signature: schnorr::Signature,
}

impl Stub {
    /// The length of its encoding.
    pub const BYTES: usize = 159;

    /// The id of the report.
    pub fn id(&self) -> ReportId {
        id(&self.digest(), &self.signature)
    }

    /// The claim that the meter with this key signed the report.
    pub fn claim(&self, key: Point) -> schnorr::Claim {
        schnorr::Claim { key, digest: self.digest(), signature: self.signature }
    }

    /// `d` as a number, which is zero in format 3.
    pub fn offset(&self) -> u128 {
        self.offset_bytes().iter().rev().fold(0, |higher, &byte| higher << 8 | u128::from(byte))
    }

    /// The wire format of its report.
    pub fn format(&self) -> Format {
        if self.offset.is_some() { Format::Four } else { Format::Three }
    }

    pub(crate) fn digest(&self) -> Hash {
        self.with_signed(|parts| hash(if self.offset.is_some() { DIGEST } else { "gridsum/1 report" }, parts))
    }

    /// Lends out the encoding up to the signature. Spelt out, to spare every report an allocation.
    #[inline(always)]
    fn with_signed<T>(&self, take: impl FnOnce(&[&[u8]; 7]) -> T) -> T {
        take(&[
            &self.epoch.to_le_bytes(),
            &self.meter.to_le_bytes(),
            &self.interval.to_le_bytes(),
            &[self.class as u8],
            &self.commitment.0,
            self.offset_bytes(),
            &self.hidden.0,
        ])
    }

    fn offset_bytes(&self) -> &[u8] {
        self.offset.as_slice().as_flattened()
    }
}

/// The encoding does not say which [`Format`] it has, so whatever holds it must.
impl BorshSerialize for Stub {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.epoch, self.meter, self.interval, self.class, self.commitment).serialize(writer)?;
        writer.write_all(self.offset_bytes())?;
        (self.hidden, self.signature).serialize(writer)
    }
}

/// The wire format that a stub comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// No longer made.
    Three,
    /// Today's.
    Four,
}

impl Format {
    /// Reads one stub.
    pub fn read(self, reader: &mut impl io::Read) -> io::Result<Stub> {
        let (epoch, meter, interval, class, commitment) = BorshDeserialize::deserialize_reader(reader)?;
        let offset =
            (self == Self::Four).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        let (hidden, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Stub { epoch, meter, interval, class, commitment, offset, hidden, signature })
    }

    fn stub_bytes(self) -> usize {
        match self {
            Self::Three => 149,
            Self::Four => Stub::BYTES,
        }
    }
}

/// Encodes stubs of one format as a run.
pub fn encode_run<'a>(stubs: impl IntoIterator<Item = &'a Stub>) -> Vec<u8> {
    let mut stubs = stubs.into_iter().peekable();
    let is_marked = stubs.peek().is_some_and(|first| first.format() == Format::Four);
    [if is_marked { &RUN_MARK[..] } else { &[] }, &wire::encode_each(stubs)].concat()
}

/// Reads a whole run of either format.
pub fn decode_run(bytes: &[u8]) -> Result<Vec<Stub>, DecodeError> {
    let mut reader = RunReader::default();
    let stubs = reader.push(bytes)?;
    reader.finish().map(|()| stubs)
}

/// Reads a run of either format as its bytes arrive.
#[derive(Debug, Default)]
pub struct RunReader {
    format: Option<Format>,
    partial: Vec<u8>,
}

impl RunReader {
    /// Takes more bytes, and returns the stubs that they complete.
    pub fn push(&mut self, bytes: &[u8]) -> Result<Vec<Stub>, DecodeError> {
        self.partial.extend_from_slice(bytes);
        let format = match self.format {
            Some(format) => format,
            None if self.partial.len() < RUN_MARK.len() => return Ok(Vec::new()),
            None if self.partial.starts_with(&RUN_MARK) => {
                self.partial.drain(..RUN_MARK.len());
                *self.format.insert(Format::Four)
            }
            None => *self.format.insert(Format::Three),
        };
        let whole = self.partial.chunks_exact(format.stub_bytes());
        let rest = whole.remainder().to_vec();
        let stubs: io::Result<_> = whole.map(|mut bytes| format.read(&mut bytes)).collect();
        self.partial = rest;
        stubs.map_err(|error| DecodeError::Malformed(error.to_string()))
    }

    /// Checks that the run may end here.
    pub fn finish(&self) -> Result<(), DecodeError> {
        if self.partial.is_empty() {
            Ok(())
        } else {
            Err(DecodeError::Malformed("it ends inside a stub".into()))
        }
    }
}

pub(crate) fn id(digest: &Hash, signature: &schnorr::Signature) -> ReportId {
    hash(ID, &[&digest.0, signature]).into()
}

/// Those of stubs in today's format, hashed side by side.
pub(crate) fn digests_and_ids(stubs: &[Stub]) -> impl Iterator<Item = (Hash, ReportId)> {
    let digests = hash_each(DIGEST, stubs, |stub, message| stub.with_signed(|parts| message.put_all(parts)));
    let ids = hash_each(ID, digests.iter().zip(stubs), |(digest, stub), message| {
        message.put_all(&[&digest.0, &stub.signature])
    });
    digests.into_iter().zip(ids.into_iter().map(ReportId::from))
}
