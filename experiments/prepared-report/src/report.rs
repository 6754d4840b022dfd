//! What a report is about, and the bytes of its two parts.

use crate::field::Small;
use crate::proof::NormProof;
use crate::weights::offset_limit;
use alloc::vec::Vec;
use bulletproofs::range::Width;
use bulletproofs::schnorr::Signature;
use bulletproofs::{Hash, Nonce, Point, Threshold, hash};

/// The first byte of every format here.
pub const VERSION: u8 = 4;
const HEADER_BYTES: usize = 22;

/// What the meter and the operator both know beforehand, from the header, the committee and the roster.
#[derive(Clone, Copy, Debug)]
pub struct Statement {
    /// Names the committee's keys, and so its size.
    pub keyset: Hash,
    /// The committee's epoch.
    pub epoch: u32,
    /// The meter.
    pub meter: u64,
    /// The meter's public exchange key. With the keyset it fixes the pads, before any challenge is drawn.
    pub exchange_key: Point,
    /// The interval.
    pub interval: u64,
    /// The class.
    pub width: Width,
}

impl Statement {
    pub(crate) fn digits(&self) -> usize {
        self.width.bits() / 16
    }

    pub(crate) fn header(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [VERSION; HEADER_BYTES];
        bytes[1..5].copy_from_slice(&self.epoch.to_le_bytes());
        bytes[5..13].copy_from_slice(&self.meter.to_le_bytes());
        bytes[13..21].copy_from_slice(&self.interval.to_le_bytes());
        bytes[21] = self.digits() as u8 - 1;
        bytes
    }

    /// The masks and both challenges start from this.
    pub(crate) fn label(&self, nonce: &Nonce) -> Hash {
        hash("gridsum/2 label", &[&self.keyset.0, &self.exchange_key.0, &self.header(), nonce])
    }

    /// How many of a report's bytes are its early part. The rest are its closing.
    pub fn early_bytes(&self, threshold: Threshold) -> usize {
        HEADER_BYTES + 16 + 32 * threshold.witnesses() + 64 * self.digits()
    }
}

/// An early part that is well formed, and of which nothing else has been checked.
#[derive(Clone)]
pub struct Early {
    pub(crate) statement: Statement,
    pub(crate) nonce: Nonce,
    pub(crate) commitments: Vec<Point>,
    /// One for each digit, the lowest first.
    pub(crate) proofs: Vec<NormProof>,
    pub(crate) id: Hash,
}

impl Early {
    /// Refuses any other header or length, and any number that is not below `P`.
    pub fn parse(threshold: Threshold, statement: Statement, bytes: &[u8]) -> Option<Self> {
        let rest = &mut bytes.strip_prefix(&statement.header())?;
        let nonce = take(rest)?;
        let commitments = (0..threshold.witnesses()).map(|_| take(rest).map(Point)).collect::<Option<_>>()?;
        let mut small = || Small::decode(take(rest)?);
        let proof = |_| Some(NormProof { q: small()?, t: small()?, z: [small()?, small()?] });
        let proofs = (0..statement.digits()).map(proof).collect::<Option<_>>()?;
        rest.is_empty().then(|| Self { statement, nonce, commitments, proofs, id: early_id(bytes) })
    }

    /// The hash of all its bytes.
    pub fn id(&self) -> Hash {
        self.id
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = [&self.statement.header()[..], &self.nonce].concat();
        self.commitments.iter().for_each(|point| bytes.extend(point.0));
        let numbers = self.proofs.iter().flat_map(|it| [it.q, it.t, it.z[0], it.z[1]]);
        numbers.for_each(|it| bytes.extend(it.to_bytes()));
        bytes
    }
}

pub(crate) fn early_id(bytes: &[u8]) -> Hash {
    hash("gridsum/2 early", &[bytes])
}

/// A closing that is well formed, and of which nothing else has been checked.
#[derive(Clone, Copy)]
pub struct Closing<'a> {
    /// Each number of each witness, plus its masks.
    pub(crate) offsets: &'a [u8],
    /// The coefficients of `V`, from `X` upwards.
    pub(crate) claims: &'a [u8],
    pub(crate) signature: Signature,
}

impl<'a> Closing<'a> {
    /// Refuses any other length, any offset that is not below the limit, and any number that is not below `P`.
    pub fn parse(threshold: Threshold, width: Width, bytes: &'a [u8]) -> Option<Self> {
        let closing = Self::parse_unbounded(threshold, width, bytes)?;
        let is_short = |it: &[u8; 8]| u64::from_le_bytes(*it) < offset_limit(threshold);
        closing.offsets.as_chunks().0.iter().all(is_short).then_some(closing)
    }

    /// Unsound alone. It is apart so that a test can show why.
    pub(crate) fn parse_unbounded(threshold: Threshold, width: Width, mut bytes: &'a [u8]) -> Option<Self> {
        let offsets = bytes.split_off(..2 * width.bits())?;
        let claims = bytes.split_off(..16 * threshold.faults())?;
        let is_canonical = claims.as_chunks().0.iter().all(|it| Small::decode(*it).is_some());
        is_canonical.then_some(Self { offsets, claims, signature: bytes.try_into().ok()? })
    }

    /// The offsets of each digit. Those of a digit that the class lacks are zero.
    pub(crate) fn offsets(&self) -> [[u64; 4]; 2] {
        let word = |k: usize| self.offsets.as_chunks().0.get(k).map_or(0, |it| u64::from_le_bytes(*it));
        [0, 4].map(|first| core::array::from_fn(|k| word(first + k)))
    }

    /// The claimed polynomial, at an operator's number.
    pub(crate) fn claimed(&self, at: u8) -> Small {
        let coefficients = self.claims.as_chunks().0.iter().map(|it| Small::reduce(u128::from_le_bytes(*it)));
        coefficients.rev().fold(Small::default(), |sum, it| (sum + it) * Small::from(u64::from(at)))
    }

    pub(crate) fn stub(&self, statement: &Statement, commitment: Point, early_id: &Hash) -> Stub {
        let [low, high] = self.offsets().map(|it| u128::from(it[0]));
        let offset = low + (high << 16);
        let hidden = hash("gridsum/2 hidden", &[&early_id.0, self.offsets, self.claims]);
        let public = [&statement.header()[1..], &commitment.0, &offset.to_le_bytes()[..10]];
        let digest = hash("gridsum/2 report", &[public[0], public[1], public[2], &hidden.0]);
        Stub { commitment, offset, digest, signature: self.signature }
    }
}

/// What the public learns of a report, besides its header and the hash of the rest.
#[derive(Clone, Copy, Debug)]
pub struct Stub {
    /// `C_0`. The commitment to the value is this plus `offset` times `G`.
    pub commitment: Point,
    /// `d`.
    pub offset: u128,
    /// What the meter signs.
    pub digest: Hash,
    /// Its signature.
    pub signature: Signature,
}

impl Stub {
    /// The report's id.
    pub fn id(&self) -> Hash {
        hash("gridsum/1 report id", &[&self.digest.0, &self.signature])
    }
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}
