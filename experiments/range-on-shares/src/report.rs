//! What a report is about, and its bytes.

use crate::proof::Proof;
use bulletproofs::range::Width;
use bulletproofs::schnorr::Signature;
use bulletproofs::{Hash, Nonce, Point, Threshold, hash};
use gridsum_curve::Factor;

/// What the meter and the operator both know beforehand. It would come from a report's header and the roster.
#[derive(Clone, Copy, Debug)]
pub struct Statement {
    /// Names the committee's keys, and so its size.
    pub keyset: Hash,
    /// The meter.
    pub meter: u64,
    /// The meter's public exchange key. With the keyset it fixes the pads, before any challenge is drawn.
    pub exchange_key: Point,
    /// The interval.
    pub interval: u64,
    /// The range.
    pub width: Width,
}

impl Statement {
    /// How many digits of 16 bits the value has.
    pub(crate) fn digits(&self) -> usize {
        self.width.bits() / 16
    }

    /// Names one digit of one report. Its masks and its challenges both start from this.
    pub(crate) fn label(&self, nonce: &Nonce, place: usize) -> Hash {
        hash("gridsum/x label", &[&self.to_bytes(), nonce, &[place as u8]])
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let (meter, interval) = (self.meter.to_le_bytes(), self.interval.to_le_bytes());
        [&self.keyset.0[..], &meter, &self.exchange_key.0, &interval, &[self.width.bits() as u8]].concat()
    }
}

/// A report that is well formed, and of which nothing else has been checked.
#[derive(Clone)]
pub struct Report {
    pub(crate) statement: Statement,
    pub(crate) nonce: Nonce,
    pub(crate) commitments: Vec<Point>,
    /// One for each digit, the lowest first.
    pub(crate) proofs: Vec<Proof>,
    pub(crate) signature: Signature,
}

impl Report {
    /// Reads a report. It refuses any other length, and any scalar that is not below the order.
    pub fn parse(threshold: Threshold, statement: Statement, mut bytes: &[u8]) -> Option<Self> {
        let rest = &mut bytes;
        let nonce = take(rest)?;
        let commitments = (0..threshold.witnesses()).map(|_| take(rest).map(Point)).collect::<Option<_>>()?;
        let proofs = (0..statement.digits()).map(|_| take_proof(threshold, rest)).collect::<Option<_>>()?;
        let signature = take(rest)?;
        rest.is_empty().then_some(Self { statement, nonce, commitments, proofs, signature })
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = self.signed_bytes();
        bytes.extend(self.signature);
        bytes
    }

    /// What the meter signs.
    pub(crate) fn digest(&self) -> Hash {
        hash("gridsum/x report", &[&self.statement.to_bytes(), &self.signed_bytes()])
    }

    fn signed_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(1024);
        bytes.extend(self.nonce);
        self.commitments.iter().for_each(|point| bytes.extend(point.0));
        for proof in &self.proofs {
            bytes.extend(proof.e.as_flattened());
            [proof.t].iter().chain(&proof.z).chain(&proof.v).for_each(|it| bytes.extend(it.to_bytes()));
        }
        bytes
    }
}

fn take_proof(threshold: Threshold, rest: &mut &[u8]) -> Option<Proof> {
    let e = [take(rest)?, take(rest)?, take(rest)?, take(rest)?];
    let mut scalar = || Factor::decode(&take(rest)?);
    let (t, z) = (scalar()?, [scalar()?, scalar()?]);
    let v = (0..threshold.faults()).map(|_| scalar()).collect::<Option<_>>()?;
    Some(Proof { e, t, z, v })
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}
