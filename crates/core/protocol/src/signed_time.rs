//! An operator's word that a time has come. Meters need it, since whoever sets their clocks is not trusted.
//!
//! A plain one is only a lower bound, so an old one that is replayed is as true as it ever was. It therefore names no meter
//! and has no nonce, and one signature serves everyone who asks in that second.
//!
//! A [fresh](FreshTimes) one is signed with the asker's nonce, and so also shows that no later time had come when that was
//! drawn. Many nonces can be the leaves of one Merkle tree, so that strangers draw few signatures.

use crate::committee::Committee;
use crate::keys::{PublicKey, Signature, SigningKey};
use crate::receipt::joined::{self, Signed};
use crate::{Hash, Operator, UnixMs, wire};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::{hash, merkle};

/// Where an operator gives its own to a gateway, and a gateway `f + 1` of them to a meter.
pub const PATH: &str = "/v1/time";

/// One operator's word that a time has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedTime {
    /// The operator's. Its number may differ between the committee that it goes by and the one that a meter does.
    pub key: PublicKey,
    /// What its clock has shown.
    pub time_ms: UnixMs,
    /// On the time and the deployment.
    pub signature: Signature,
}

impl SignedTime {
    /// The length of its encoding.
    pub const BYTES: usize = 104;

    /// Signs a plain time. Any of the deployment's committees will do.
    pub fn sign(committee: &Committee, key: &SigningKey, time_ms: UnixMs) -> Self {
        Self::sign_with(committee, key, time_ms, None)
    }

    /// The same, or a fresh one with the root of some [`Nonces`]. The clock must be read after those have come.
    pub fn sign_with(committee: &Committee, key: &SigningKey, time_ms: UnixMs, root: Option<&Hash>) -> Self {
        Self { key: key.public(), time_ms, signature: key.sign(&digest(committee, time_ms, root)) }
    }

    /// The member of this committee who signed it as a plain time, if one did.
    pub fn verify(&self, committee: &Committee) -> Option<Operator> {
        self.verify_with(committee, None)
    }

    /// The same, or as a fresh one with this root.
    pub fn verify_with(&self, committee: &Committee, root: Option<&Hash>) -> Option<Operator> {
        let signed = digest(committee, self.time_ms, root);
        let all = || hash("gridsum/2 verified time", &[&signed.0, &wire::encode(self)]);
        let holds = |by| committee.verify_once(all, || committee.signed_by(by, &signed, &self.signature));
        committee.operator_of(&self.key).filter(|&it| holds(it))
    }
}

/// Plain times whose signatures are joined as a short receipt's are, which halves their length.
///
/// It holds `operator || time_ms || R` for each, and then the sum. As a list of structures it would cost a meter 500 bytes of flash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JoinedTimes(#[borsh(deserialize_with = "wire::read_list")] pub Vec<u8>);

impl JoinedTimes {
    const TIME_BYTES: usize = 41;

    /// Joins times that this committee's members have signed.
    pub fn new(committee: &Committee, whole: &[SignedTime]) -> Option<Self> {
        let (mut joined, half) =
            (Self(Vec::new()), |it: &SignedTime, index: usize| it.signature.0.as_chunks().0[index]);
        for it in whole {
            joined.0.extend(wire::encode(&(committee.operator_of(&it.key)?, it.time_ms, half(it, 0))));
        }
        joined.0.extend(joined::sum(&joined.signed(committee)?, whole.iter().map(|it| half(it, 1))));
        Some(joined)
    }

    /// The length of its encoding with so many times.
    pub fn bytes(count: usize) -> usize {
        4 + count * Self::TIME_BYTES + 32
    }

    /// One signer and its time, which are yet to be verified.
    pub fn get(&self, index: usize) -> Option<(Operator, UnixMs)> {
        self.part(index).map(|(operator, time_ms, _)| (operator, time_ms))
    }

    /// Whether each of them, and there are `f + 1` at most, was signed by the member with its number.
    pub fn verify(&self, committee: &Committee) -> bool {
        let Some(signed) = self.signed(committee) else { return false };
        let sum = self.0.get(signed.len() * Self::TIME_BYTES..).and_then(|it| it.try_into().ok());
        sum.is_some_and(|sum| joined::verify(committee, &signed, sum))
    }

    #[inline(never)]
    fn part(&self, index: usize) -> Option<(Operator, UnixMs, &[u8; 32])> {
        let [operator, rest @ ..] =
            self.0.get(index.checked_mul(Self::TIME_BYTES)?..)?.first_chunk::<{ Self::TIME_BYTES }>()?;
        Some((Operator(*operator), UnixMs::from_le_bytes(*rest.first_chunk()?), rest.last_chunk()?))
    }

    fn signed(&self, committee: &Committee) -> Option<Vec<Signed>> {
        let mut signed = Vec::new();
        while signed.len() < committee.threshold().witnesses()
            && let Some((operator, time_ms, r)) = self.part(signed.len())
        {
            signed.push([*r, committee.member(operator)?.key.0, digest(committee, time_ms, None).0]);
        }
        Some(signed)
    }
}

/// A request for [`FreshTimes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    /// Whose times a gateway is to fetch. If it knows of no such committee to come, it asks the one in charge.
    pub epoch: u32,
    /// Nobody but the asker may be able to predict it.
    pub nonce: Hash,
}

/// Times that were signed after a nonce had been drawn.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreshTimes {
    /// The nonce's position among those that share the signatures.
    pub position: u16,
    /// How many do.
    pub count: u16,
    /// From its leaf to their root.
    #[borsh(deserialize_with = "wire::read_list")]
    pub path: Vec<Hash>,
    /// From an operator, its own. From a gateway, the `f + 1` that lie closest together.
    #[borsh(deserialize_with = "wire::read_list")]
    pub times: Vec<ShortTime>,
}

/// A [`SignedTime`] with only the start of its key. A thin link then carries fresh times in no more bytes than plain ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortTime {
    key: [u8; 8],
    time_ms: UnixMs,
    signature: Signature,
}

impl ShortTime {
    const BYTES: usize = 80;

    fn new(&SignedTime { key, time_ms, signature }: &SignedTime) -> Self {
        Self { key: core::array::from_fn(|index| key.0[index]), time_ms, signature }
    }

    /// The whole, which is yet to be verified. If no member's key starts so, that will fail.
    pub fn expand(&self, committee: &Committee) -> SignedTime {
        let key = committee.terms().members.iter().map(|it| it.key).find(|it| it.0.starts_with(&self.key));
        SignedTime {
            key: key.unwrap_or(PublicKey([0; 32])),
            time_ms: self.time_ms,
            signature: self.signature,
        }
    }
}

impl FreshTimes {
    /// The most nonces that share an operator's signature, if it is asked by datagram.
    pub const OPERATOR_NONCES_MAX: usize = 64;
    /// The most that share one request of a gateway's.
    pub const GATEWAY_NONCES_MAX: usize = 4096;

    /// The length of its encoding at most, if so many nonces share so many times.
    pub fn bytes_max(nonces: usize, times: usize) -> usize {
        12 + nonces.next_power_of_two().ilog2() as usize * size_of::<Hash>() + times * ShortTime::BYTES
    }

    /// What the times must be [signed with](SignedTime::verify_with), if they answer this nonce.
    pub fn root(&self, nonce: &Hash) -> Option<Hash> {
        merkle::climb(leaf(nonce), self.position.into(), self.count.into(), &self.path)
    }
}

/// The nonces that share signatures.
pub struct Nonces {
    tree: merkle::Tree,
    count: u16,
}

impl Nonces {
    /// There must be 1 to [`FreshTimes::GATEWAY_NONCES_MAX`].
    pub fn new<'a>(nonces: impl IntoIterator<Item = &'a Hash>) -> Self {
        let leaves = Vec::from_iter(nonces.into_iter().map(leaf));
        Self { tree: merkle::Tree::new(&leaves), count: leaves.len() as u16 }
    }

    /// What is to be signed with the time.
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// The answer to each of them, in their order.
    pub fn answers(self, times: Vec<SignedTime>) -> impl Iterator<Item = FreshTimes> {
        let (Self { tree, count }, times) = (self, Vec::from_iter(times.iter().map(ShortTime::new)));
        (0..count).map(move |position| FreshTimes {
            position,
            count,
            path: tree.path(position.into()),
            times: times.clone(),
        })
    }
}

fn leaf(nonce: &Hash) -> Hash {
    hash("gridsum/1 nonce", &[&nonce.0])
}

fn digest(committee: &Committee, time_ms: UnixMs, root: Option<&Hash>) -> Hash {
    let (tag, root) = root.map_or(("gridsum/1 time", &[][..]), |root| ("gridsum/1 fresh time", &root.0));
    hash(tag, &[&committee.terms().first_roster.0, &time_ms.to_le_bytes(), root])
}
