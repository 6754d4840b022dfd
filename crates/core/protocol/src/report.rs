//! A report: one reading, dealt, proved and signed. Anyone may relay it, since it takes the keys of `f + 1`
//! operators to open it.
//!
//! Keys may be stolen years later, though, and what is published is kept for ever. So the nonce, `C_1` to `C_f` and the
//! range proof are the report's *hidden part*, which is never published or logged. The meter signs its hash, and the
//! public gets a [`Stub`].
//!
//! A report's id covers every byte of it, the signature included. So there is no such thing as a bad copy
//! of a good report: a damaged one is another report, which its meter never signed.

use crate::roster::Class;
use crate::shared::Bytes;
pub use crate::stub::Stub;
use crate::wire::{self, DecodeError};
use crate::{Hash, Interval, MeterId, ReportId, stub};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use gridsum_crypto::dealing::{self, Dealing, Draft, HEADER_BYTES, Part};
use gridsum_crypto::{Point, schnorr};
use zeroize::Zeroizing;

/// No well-formed report is longer: an industrial meter's, for a committee of ten.
pub const REPORT_BYTES_MAX: usize = Class::Industrial.width().report_bytes(3);

/// A well-formed report. Whether it is signed, in range and dealt properly is still to be judged.
#[derive(Clone, PartialEq, Eq)]
pub struct Report {
    header: Header,
    dealing: Dealing<Bytes>,
    digest: Hash,
    id: ReportId,
}

impl Report {
    /// Signs a draft that was begun with this header, and returns the bytes for [`Self::decode`].
    pub fn sign(
        header: &Header,
        draft: Draft<'_>,
        key: &schnorr::SigningKey,
        keyset: &Hash,
    ) -> Zeroizing<Vec<u8>> {
        draft.sign(|dealing| key.sign(keyset, &header.stub(dealing).digest()))
    }

    /// Reads a report for any size of committee.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let (header, dealing) = parse(bytes)?;
        let stub = header.stub(dealing.borrowed());
        let digest = stub.digest();
        Ok(Self { header, dealing, digest, id: stub::id(&digest, &stub.signature) })
    }

    /// The report as it travels.
    pub fn bytes(&self) -> &Bytes {
        self.dealing.bytes()
    }

    /// Names this report in lanes, lists and receipts.
    pub fn id(&self) -> ReportId {
        self.id
    }

    /// Who reports, and for when.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// What operators check, and take their shares from.
    pub fn dealing(&self) -> Dealing<&[u8]> {
        self.dealing.borrowed()
    }

    /// What may be published of it.
    pub fn stub(&self) -> Stub {
        self.header.stub(self.dealing())
    }

    /// The claim that the meter with this key signed the report.
    pub fn claim(&self, key: Point) -> schnorr::Claim {
        schnorr::Claim { key, digest: self.digest, signature: signature(self.dealing()) }
    }
}

impl fmt::Debug for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Report").field(&self.stub()).finish()
    }
}

impl Stub {
    /// The stub of an encoded report. This spares the two hashes that [`Report::decode`] spends on the report's id.
    pub fn of_encoded(report: &[u8]) -> Result<Self, DecodeError> {
        parse(report).map(|(header, dealing)| header.stub(dealing))
    }
}

/// Who reports, and for when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The committee's epoch.
    pub epoch: u32,
    /// The meter.
    pub meter: MeterId,
    /// The interval.
    pub interval: Interval,
    /// The meter's class, which must be the one in the roster.
    pub class: Class,
}

impl Header {
    /// How a report begins: with the version, and then this.
    pub fn to_bytes(&self) -> dealing::Header {
        let mut bytes = [wire::DATAGRAM_VERSION; HEADER_BYTES];
        bytes[1..5].copy_from_slice(&self.epoch.to_le_bytes());
        bytes[5..13].copy_from_slice(&self.meter.to_le_bytes());
        bytes[13..21].copy_from_slice(&self.interval.to_le_bytes());
        bytes[21] = self.class as u8;
        bytes
    }

    fn stub(&self, dealing: Dealing<&[u8]>) -> Stub {
        let &Self { epoch, meter, interval, class } = self;
        let (commitment, offset) =
            (Point(dealing.commitments()[0]), Some(dealing.offset().to_le_bytes().as_chunks().0[0]));
        Stub {
            epoch,
            meter,
            interval,
            class,
            commitment,
            offset,
            hidden: dealing.hidden(),
            signature: signature(dealing),
        }
    }
}

fn parse<B: core::ops::Deref<Target = [u8]>>(bytes: B) -> Result<(Header, Dealing<B>), DecodeError> {
    let header: Header = wire::take(&mut wire::after_datagram_version(&bytes)?)?;
    match Dealing::parse(bytes, header.class.width()) {
        Some(dealing) => Ok((header, dealing)),
        None => Err(DecodeError::Malformed("a report has a wrong length, or too large a number".into())),
    }
}

fn signature(dealing: Dealing<&[u8]>) -> schnorr::Signature {
    dealing.part(Part::Signature).as_chunks().0[0]
}
