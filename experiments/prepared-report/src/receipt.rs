//! A receipt whose Ed25519 signatures are half-aggregated. Operators sign just as they do today.

use crate::report::VERSION;
use alloc::{vec, vec::Vec};
use bulletproofs::{Hash, Operator, OperatorSet, Threshold, hash, merkle};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

const RECEIPT: u8 = 8;
/// In the set of signers, this bit says that each one's `members` follow.
const PARTIAL: u16 = 1 << 15;

/// What a receipt is checked against.
pub struct Committee<'a> {
    /// Its size.
    pub threshold: Threshold,
    /// Its fingerprint.
    pub fingerprint: Hash,
    /// Each operator's Ed25519 key, from a valid committee file.
    pub keys: &'a [[u8; 32]],
}

/// One operator's `saved`, for some members of a group.
#[derive(Clone, Copy)]
pub struct Ack {
    /// Who signed.
    pub operator: Operator,
    /// For which positions in the group.
    pub members: u32,
    /// The signature on [`Committee::signed`].
    pub signature: [u8; 64],
}

/// A report's leaf in its group.
pub fn leaf(meter: u64, id: &Hash) -> Hash {
    hash("gridsum/1 answer leaf", &[&meter.to_le_bytes(), &id.0])
}

/// The part of a receipt that is the same for all of a group.
pub struct Aggregate(Vec<u8>);

impl Aggregate {
    /// One meter's receipt.
    pub fn receipt(&self, position: u8, count: u8, path: &[Hash]) -> Vec<u8> {
        let mut bytes = [&[VERSION, RECEIPT, position, count][..], &self.0].concat();
        bytes.extend(path.iter().flat_map(|it| it.0));
        bytes
    }
}

impl Committee<'_> {
    /// What an operator signs to say `saved`.
    pub fn signed(&self, interval: u64, count: u8, root: &Hash, members: u32) -> Hash {
        let (interval, members) = (interval.to_le_bytes(), members.to_le_bytes());
        hash("gridsum/1 answer", &[&self.fingerprint.0, &interval, &[count], &root.0, &[0], &members])
    }

    /// Joins a quorum's acks, in rising order of operator. The relay has verified each.
    pub fn aggregate(&self, interval: u64, count: u8, root: &Hash, acks: &[Ack]) -> Aggregate {
        let is_partial = acks.iter().any(|it| it.members != everyone(count));
        let signers = acks.iter().map(|it| it.operator).collect::<OperatorSet>().0;
        let mut bytes = (signers | if is_partial { PARTIAL } else { 0 }).to_le_bytes().to_vec();
        bytes.extend(acks.iter().filter(|_| is_partial).flat_map(|it| it.members.to_le_bytes()));
        let halves = |it: &Ack| [0, 1].map(|half| it.signature.as_chunks::<32>().0[half]);
        let triple = |it: &Ack| {
            [halves(it)[0], self.keys[it.operator.index()], self.signed(interval, count, root, it.members).0]
        };
        let triples: Vec<_> = acks.iter().map(triple).collect();
        bytes.extend(triples.iter().flat_map(|it| it[0]));
        let term = |(it, weight): (&Ack, Scalar)| weight * Scalar::from_bytes_mod_order(halves(it)[1]);
        bytes.extend(acks.iter().zip(weights(&triples)).map(term).sum::<Scalar>().to_bytes());
        Aggregate(bytes)
    }

    /// Whether the receipt shows that a quorum said `saved` of this leaf.
    pub fn verify(&self, interval: u64, leaf: Hash, bytes: &[u8]) -> bool {
        self.check(interval, leaf, bytes) == Some(true)
    }

    fn check(&self, interval: u64, leaf: Hash, bytes: &[u8]) -> Option<bool> {
        let (&[VERSION, RECEIPT, position, count @ 1..=32, low, high], mut rest) =
            bytes.split_first_chunk()?
        else {
            return None;
        };
        let (flags, quorum) = (u16::from_le_bytes([low, high]), self.threshold.quorum());
        let signers = Some(OperatorSet(flags & !PARTIAL)).filter(|it| it.len() == quorum)?;
        let members = rest.split_off(..if flags & PARTIAL == 0 { 0 } else { 4 * quorum })?.as_chunks().0;
        let commitments = rest.split_off(..32 * quorum)?.as_chunks().0;
        let sum = Scalar::from_canonical_bytes(rest.split_off(..32)?.try_into().ok()?).into_option()?;
        let (path, []) = rest.as_chunks() else { return None };
        let path: Vec<_> = path.iter().copied().map(Hash).collect();
        let root = merkle::climb(leaf, position.into(), count.into(), &path)?;

        let triple = |(place, signer): (usize, Operator)| {
            let members = members.get(place).map_or(everyone(count), |it| u32::from_le_bytes(*it));
            let signed =
                (members >> position & 1 == 1).then(|| self.signed(interval, count, &root, members))?;
            Some([commitments[place], *self.keys.get(signer.index())?, signed.0])
        };
        let triples: Vec<_> = signers.iter().enumerate().map(triple).collect::<Option<_>>()?;
        let (mut factors, mut points) = (vec![-sum], vec![ED25519_BASEPOINT_POINT]);
        for (triple, weight) in triples.iter().zip(weights(&triples)) {
            let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(triple.as_flattened()).into());
            factors.extend([weight, weight * challenge]);
            points.extend([decode(triple[0])?, decode(triple[1])?]);
        }
        Some(EdwardsPoint::vartime_multiscalar_mul(factors, points).mul_by_cofactor().is_identity())
    }
}

/// A point that is not of small order, with `y` below `2^255 - 19`.
fn decode(bytes: [u8; 32]) -> Option<EdwardsPoint> {
    let is_too_large = bytes[0] >= 0xed && bytes[1..31] == [0xff; 30] && bytes[31] & 0x7f == 0x7f;
    CompressedEdwardsY(bytes).decompress().filter(|point| !is_too_large && !point.is_small_order())
}

/// 128 bits for each signature, from all the `R`, keys and messages.
fn weights(triples: &[[[u8; 32]; 3]]) -> impl Iterator<Item = Scalar> {
    let all = hash("gridsum/2 acks", &[triples.as_flattened().as_flattened()]);
    let bits = move |place| hash("gridsum/2 ack weight", &[&all.0, &[place]]).0.as_chunks().0[0];
    (0..triples.len() as u8).map(move |place| Scalar::from(u128::from_le_bytes(bits(place))))
}

fn everyone(count: u8) -> u32 {
    u32::MAX >> (32 - count)
}
