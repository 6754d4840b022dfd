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
use core::ops::Deref;
use gridsum_crypto::dealing::{self, Dealing, Draft, HEADER_BYTES, Part};
use gridsum_crypto::{Point, schnorr};
use zeroize::Zeroizing;

/// No well-formed report is longer: an industrial meter's, for a committee of ten.
pub const REPORT_BYTES_MAX: usize = Class::Industrial.width().report_bytes(3);
/// How many reports go through their hashes together: few enough to stay in the processor's cache.
const HASHED_AT_ONCE: usize = 128;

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

    /// Reads many, and hashes them side by side, which takes a third of the time. A malformed one gives `None`.
    pub fn decode_all(reports: impl IntoIterator<Item = Bytes>) -> Vec<Option<Self>> {
        parse_all(reports.into_iter(), |parsed, stubs, into| {
            let mut names = stubs.iter().zip(stub::digests_and_ids(stubs));
            into.extend(parsed.into_iter().map(|dealing| {
                let (dealing, (stub, (digest, id))) = (dealing?, names.next()?);
                Some(Self { header: stub.header(), dealing, digest, id })
            }));
        })
    }

    /// The same without its signature. Nobody can have that counted, but it still draws the rejection of a late report.
    pub fn voided(&self) -> Result<Self, DecodeError> {
        let mut bytes = self.bytes().to_vec();
        bytes[self.dealing.place(Part::Signature)].fill(0);
        Self::decode(bytes.into())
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
    /// The stub of each of these encoded reports that is well formed. This spares the two hashes that make an id.
    pub fn of_encoded<'a>(reports: impl IntoIterator<Item = &'a [u8]>) -> Vec<Self> {
        parse_all(reports.into_iter(), |_, stubs, into| into.extend_from_slice(stubs))
    }

    fn header(&self) -> Header {
        Header { epoch: self.epoch, meter: self.meter, interval: self.interval, class: self.class }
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
        self.stub_with(dealing, dealing.hidden())
    }

    fn stub_with(&self, dealing: Dealing<&[u8]>, hidden: Hash) -> Stub {
        let &Self { epoch, meter, interval, class } = self;
        let (commitment, offset) =
            (Point(dealing.commitments()[0]), Some(dealing.offset().to_le_bytes().as_chunks().0[0]));
        Stub { epoch, meter, interval, class, commitment, offset, hidden, signature: signature(dealing) }
    }
}

/// Gives `finish` some reports at a time, with the stubs of those that are well formed. Returns all that it has made.
fn parse_all<B: Deref<Target = [u8]>, T>(
    reports: impl Iterator<Item = B>,
    finish: impl Fn(Vec<Option<Dealing<B>>>, &[Stub], &mut Vec<T>),
) -> Vec<T> {
    let (mut made, mut reports) = (Vec::with_capacity(reports.size_hint().0), reports.peekable());
    while reports.peek().is_some() {
        let with_width = |bytes: B| header(&bytes).ok().map(|header| (bytes, header.class.width()));
        let parsed = Dealing::parse_all(reports.by_ref().take(HASHED_AT_ONCE).map(with_width));
        let hidden = Dealing::hidden_all(parsed.iter().flatten());
        let stub = |(it, hidden): (&Dealing<B>, Hash)| {
            header(it.bytes()).expect("it has been read before").stub_with(it.borrowed(), hidden)
        };
        let mut stubs = Vec::with_capacity(hidden.len());
        stubs.extend(parsed.iter().flatten().zip(hidden).map(stub));
        finish(parsed, &stubs, &mut made);
    }
    made
}

fn header(report: &[u8]) -> Result<Header, DecodeError> {
    wire::take(&mut wire::after_datagram_version(report)?)
}

fn parse<B: Deref<Target = [u8]>>(bytes: B) -> Result<(Header, Dealing<B>), DecodeError> {
    let header = header(&bytes)?;
    match Dealing::parse(bytes, header.class.width()) {
        Some(dealing) => Ok((header, dealing)),
        None => Err(DecodeError::Malformed("a report has a wrong length, or too large a number".into())),
    }
}

fn signature(dealing: Dealing<&[u8]>) -> schnorr::Signature {
    dealing.part(Part::Signature).as_chunks().0[0]
}
