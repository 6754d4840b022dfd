//! A report: one reading, dealt, proved and signed. Anyone may relay it, since it takes the keys of `f + 1`
//! operators to open it.
//!
//! Keys may be stolen years later, though, and what is published is kept for ever. So the nonce, the offset, `C_1` to
//! `C_f` and the range proof are the report's *hidden part*, which is never published or logged. The meter signs
//! its hash, and the public gets a [`Stub`].
//!
//! A report's id covers every byte of it, the signature included. So there is no such thing as a bad copy
//! of a good report: a damaged one is another report, which its meter never signed.

use crate::roster::Class;
use crate::shared::Bytes;
use crate::wire::{self, DecodeError};
use crate::{Hash, Interval, MeterId, ReportId};
use alloc::vec::Vec;
use borsh::io;
use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use gridsum_crypto::{Nonce, Point, hash, range, schnorr};

/// No well-formed report is longer: an industrial meter's, for a committee of ten.
pub const REPORT_BYTES_MAX: usize = 776;
/// `f + 1` for the largest committee.
const COMMITMENTS_MAX: usize = 4;

/// A well-formed report. Whether it is signed, in range and dealt properly is still to be judged.
#[derive(Clone, PartialEq, Eq)]
pub struct Report {
    header: Header,
    hidden: Hash,
    signature: schnorr::Signature,
    digest: Hash,
    id: ReportId,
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
        let unsigned = header.stub(header.hidden(proof), [0; 64]);
        let signature = key.sign(keyset, &unsigned.digest());
        let mut bytes = wire::encode_versioned(&(header, signature));
        bytes.extend_from_slice(proof);
        Self::decode(bytes.into())
    }

    /// Reads `version || header || signature || proof`.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let (header, hidden, signature) = read_parts(&bytes)?;
        let digest = header.stub(hidden, signature).digest();
        Ok(Self { header, hidden, signature, digest, id: id(&digest, &signature), bytes })
    }

    /// The report as it travels.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Names this report in lanes, lists and receipts.
    pub fn id(&self) -> ReportId {
        self.id
    }

    /// Everything but the signature and the proof.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// What may be published of it.
    pub fn stub(&self) -> Stub {
        self.header.stub(self.hidden, self.signature)
    }

    /// The range proof.
    pub fn proof(&self) -> &[u8] {
        &self.bytes[self.bytes.len() - self.header().class.width().proof_bytes()..]
    }

    /// The claim that the meter with this key signed the report.
    pub fn claim(&self, key: Point) -> schnorr::Claim {
        schnorr::Claim { key, digest: self.digest, signature: self.signature }
    }
}

/// A report's header, the hash of its hidden part, and its signature.
fn read_parts(bytes: &[u8]) -> Result<(Header, Hash, schnorr::Signature), DecodeError> {
    let mut rest = wire::after_version(bytes)?;
    let (header, signature): (Header, _) = wire::take(&mut rest)?;
    if rest.len() != header.class.width().proof_bytes() {
        return Err(DecodeError::Malformed("the range proof has the wrong length".into()));
    }
    let hidden = header.hidden(rest);
    Ok((header, hidden, signature))
}

impl fmt::Debug for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Report").field(&self.stub()).finish()
    }
}

/// A report with its hidden part replaced by a hash: enough to check its id, its signature and a total.
///
/// It is all that is ever published of a report. `C_0` is blinded by masks that depend on the nonce, so even with
/// every operator's keys a guess at the reading can be tested only by guessing those 128 bits too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stub {
    /// The committee's epoch.
    pub epoch: u32,
    /// The meter.
    pub meter: MeterId,
    /// The interval.
    pub interval: Interval,
    /// The meter's class.
    pub class: Class,
    /// `C_0`, which holds the reading plus [`Class::shift`].
    pub commitment: Point,
    /// Stands for the nonce, the offset, the other commitments and the range proof.
    pub hidden: Hash,
    /// The meter's signature on all of the above.
    pub signature: schnorr::Signature,
}

impl Stub {
    /// The length of its encoding.
    pub const BYTES: usize = 149;

    /// The stub of an encoded report. This spares the two hashes that [`Report::decode`] spends on the report's id.
    pub fn of_encoded(report: &[u8]) -> Result<Self, DecodeError> {
        read_parts(report).map(|(header, hidden, signature)| header.stub(hidden, signature))
    }

    /// The id of the report.
    pub fn id(&self) -> ReportId {
        id(&self.digest(), &self.signature)
    }

    /// The claim that the meter with this key signed the report.
    pub fn claim(&self, key: Point) -> schnorr::Claim {
        schnorr::Claim { key, digest: self.digest(), signature: self.signature }
    }

    /// Hashes the encoding up to the signature. Spelt out, to spare every report an allocation.
    fn digest(&self) -> Hash {
        let parts: [&[u8]; 6] = [
            &self.epoch.to_le_bytes(),
            &self.meter.to_le_bytes(),
            &self.interval.to_le_bytes(),
            &[self.class as u8],
            &self.commitment.0,
            &self.hidden.0,
        ];
        hash("gridsum/1 report", &parts)
    }
}

/// Who reports, for when, and what operators need to take their shares.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The committee's epoch.
    pub epoch: u32,
    /// The meter.
    pub meter: MeterId,
    /// The interval.
    pub interval: Interval,
    /// The meter's class, which must be the one in the roster.
    pub class: Class,
    /// Selects the masks. With it, `f + 1` operators' keys open `C_0`.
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
            commitment: self.first_commitment(),
        }
    }

    fn stub(&self, hidden: Hash, signature: schnorr::Signature) -> Stub {
        let &Self { epoch, meter, interval, class, .. } = self;
        Stub { epoch, meter, interval, class, commitment: self.first_commitment(), hidden, signature }
    }

    /// The class fixes the proof's length and is signed too, so the parts can be split in only one way.
    fn hidden(&self, proof: &[u8]) -> Hash {
        let [_, c1, c2, c3]: [&[u8]; COMMITMENTS_MAX] =
            core::array::from_fn(|k| self.commitments.get(k).map_or(&[][..], |point| &point.0));
        hash("gridsum/1 hidden part", &[&self.nonce, &self.offset, c1, c2, c3, proof])
    }

    fn first_commitment(&self) -> Point {
        self.commitments.first().copied().unwrap_or_default()
    }
}

impl fmt::Debug for Header {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Header")
            .field("epoch", &self.epoch)
            .field("meter", &self.meter)
            .field("interval", &self.interval)
            .field("class", &self.class)
            .finish_non_exhaustive()
    }
}

fn id(digest: &Hash, signature: &schnorr::Signature) -> ReportId {
    hash("gridsum/1 report id", &[&digest.0, signature]).into()
}

/// One byte counts the commitments, where Borsh would spend four of the meter's.
fn write_commitments(points: &[Point], writer: &mut impl io::Write) -> io::Result<()> {
    (points.len() as u8).serialize(writer)?;
    points.iter().try_for_each(|point| point.serialize(writer))
}

fn read_commitments(reader: &mut impl io::Read) -> io::Result<Vec<Point>> {
    let count = usize::from(u8::deserialize_reader(reader)?);
    if !(1..=COMMITMENTS_MAX).contains(&count) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a report has 1 to 4 commitments"));
    }
    (0..count).map(|_| Point::deserialize_reader(reader)).collect()
}
