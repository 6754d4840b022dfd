//! A report: one reading, dealt, proved and signed. It needs no secrecy, so anyone may relay it.
//!
//! A report's id covers every byte of it, the signature included. So there is no such thing as a bad copy
//! of a good report: a damaged one is another report, which its meter never signed.

use crate::roster::Class;
use crate::wire::{self, DecodeError};
use crate::{Hash, Interval, MeterId};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gridsum_crypto::{Nonce, Point, hash, range, schnorr};
use std::io;

/// No well-formed report is longer: an industrial meter's, for a committee of ten.
pub const REPORT_BYTES_MAX: usize = 776;
/// No stub's encoding is longer.
pub const STUB_BYTES_MAX: usize = 166 + 32 * COMMITMENTS_MAX;
/// `f + 1` for the largest committee.
const COMMITMENTS_MAX: usize = 4;

/// A well-formed report. Whether it is signed, in range and dealt properly is still to be judged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    stub: Stub,
    digest: Hash,
    id: Hash,
    bytes: Bytes,
}

impl Report {
    /// Signs a report. The proof must have the length that the class calls for.
    pub fn sign(
        header: Header,
        proof: &[u8],
        key: &schnorr::SigningKey,
        keyset: &Hash,
    ) -> Result<Self, DecodeError> {
        let signature = key.sign(keyset, &header.digest(&proof_hash(proof)));
        let mut bytes = wire::encode_versioned(&(header, signature));
        bytes.extend_from_slice(proof);
        Self::decode(bytes.into())
    }

    /// Reads `version || header || signature || proof`.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let mut rest = wire::after_version(&bytes)?;
        let (header, signature): (Header, _) = wire::take(&mut rest)?;
        if rest.len() != header.class.width().proof_bytes() {
            return Err(DecodeError::Malformed("the range proof has the wrong length".into()));
        }
        let stub = Stub { header, proof_hash: proof_hash(rest), signature };
        let digest = stub.digest();
        Ok(Self { id: id(&digest, &signature), stub, digest, bytes })
    }

    /// The report as it travels.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Names this report in lanes, lists and receipts.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// Everything but the signature and the proof.
    pub fn header(&self) -> &Header {
        &self.stub.header
    }

    /// The report without its proof.
    pub fn stub(&self) -> &Stub {
        &self.stub
    }

    /// The range proof.
    pub fn proof(&self) -> &[u8] {
        &self.bytes[self.bytes.len() - self.header().class.width().proof_bytes()..]
    }

    /// The claim that the meter with this key signed the report.
    pub fn claim(&self, key: Point) -> schnorr::Claim {
        schnorr::Claim { key, digest: self.digest, signature: self.stub.signature }
    }
}

/// A report with only the hash of its proof: enough to check its id, its signature and a total.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stub {
    /// The public part of the dealing.
    pub header: Header,
    /// Stands for the range proof.
    pub proof_hash: Hash,
    /// The meter's signature on the two.
    pub signature: schnorr::Signature,
}

impl Stub {
    /// The id of the report.
    pub fn id(&self) -> Hash {
        id(&self.digest(), &self.signature)
    }

    /// The claim that the meter with this key signed the report.
    pub fn claim(&self, key: Point) -> schnorr::Claim {
        schnorr::Claim { key, digest: self.digest(), signature: self.signature }
    }

    fn digest(&self) -> Hash {
        self.header.digest(&self.proof_hash)
    }
}

/// Who reports, for when, and the public part of the dealing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The committee's epoch.
    pub epoch: u32,
    /// The meter.
    pub meter: MeterId,
    /// The interval.
    pub interval: Interval,
    /// The meter's class, which must be the one in the roster.
    pub class: Class,
    /// Selects the masks.
    pub nonce: Nonce,
    /// The dealing's offset `d`, a scalar.
    pub offset: [u8; 32],
    /// `C_0` to `C_f`. The first holds the reading plus [`Class::shift`].
    #[borsh(serialize_with = "write_commitments", deserialize_with = "read_commitments")]
    pub commitments: Vec<Point>,
}

impl Header {
    /// What the range proof must show.
    pub fn range_statement(&self, keyset: &Hash) -> range::Statement {
        let parts: [&[u8]; 3] = [&keyset.0, &self.meter.to_le_bytes(), &self.interval.to_le_bytes()];
        range::Statement {
            width: self.class.width(),
            context: hash("gridsum/1 range context", &parts),
            commitment: self.commitments.first().copied().unwrap_or_default(),
        }
    }

    fn digest(&self, proof_hash: &Hash) -> Hash {
        wire::digest("gridsum/1 report", &(self, proof_hash))
    }
}

fn proof_hash(proof: &[u8]) -> Hash {
    hash("gridsum/1 proof", &[proof])
}

fn id(digest: &Hash, signature: &schnorr::Signature) -> Hash {
    hash("gridsum/1 report id", &[&digest.0, signature])
}

/// One byte counts the commitments, where Borsh would spend four of the meter's.
fn write_commitments(points: &[Point], writer: &mut impl io::Write) -> io::Result<()> {
    (points.len() as u8).serialize(writer)?;
    points.iter().try_for_each(|point| point.serialize(writer))
}

fn read_commitments(reader: &mut impl io::Read) -> io::Result<Vec<Point>> {
    let count = usize::from(u8::deserialize_reader(reader)?);
    if !(1..=COMMITMENTS_MAX).contains(&count) {
        return Err(io::Error::other("a report has 1 to 4 commitments"));
    }
    (0..count).map(|_| Point::deserialize_reader(reader)).collect()
}
