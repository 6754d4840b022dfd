//! The short receipt: a quorum's acks of one group, with their signatures [joined].

use super::joined::{self, Signed};
use super::{ReceiptError, SignedVerdict, place};
use crate::answer::{Group, Verdict};
use crate::committee::Committee;
use crate::datagram::Subject;
use crate::{Hash, Operator, OperatorSet, Threshold};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};
use gridsum_crypto::merkle;

/// In the encoded set of signers, this bit says that each one's `members` follow. No operator has its number.
const HAS_MEMBERS: u16 = 1 << 15;

/// Shows that a quorum said `saved` of a report, to whoever knows which report that is.
///
/// It is encoded as `position || count || signers: u16 || [each members] || each R || sum || path`. The `members` are left
/// out if every ack is for the whole group.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ShortReceipt {
    /// The report's position in its group.
    pub position: u8,
    /// The size of the group.
    pub count: u8,
    /// From the report's leaf to the group's root.
    pub path: Vec<Hash>,
    /// Exactly a quorum, in rising order of operator.
    pub acks: Vec<Ack>,
    /// The weighted sum of the signatures' second halves.
    #[serde(with = "hex")]
    pub sum: [u8; 32],
}

/// What a short receipt keeps of one operator's ack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Ack {
    /// Who signed.
    pub operator: Operator,
    /// For which members of the group.
    pub members: u32,
    /// The first half of the signature.
    #[serde(with = "hex")]
    pub r: [u8; 32],
}

/// The part of a short receipt that is the same for all the members that its acks cover.
#[derive(Clone, Debug)]
pub struct JoinedAcks {
    count: u8,
    acks: Vec<Ack>,
    sum: [u8; 32],
}

impl JoinedAcks {
    /// Joins verdicts that have been verified. It gives `None` unless a quorum of them say `saved`.
    pub fn new(committee: &Committee, group: &Group, verdicts: &[SignedVerdict]) -> Option<Self> {
        let threshold = committee.threshold();
        let ack_of = |by| verdicts.iter().find(|it| it.operator == by && it.verdict == Verdict::Saved);
        let split = |&SignedVerdict { operator, members, signature, .. }: &SignedVerdict| {
            let halves = signature.0.as_chunks().0;
            (Ack { operator, members, r: halves[0] }, halves[1])
        };
        let (acks, halves): (Vec<_>, Vec<_>) =
            threshold.operators().filter_map(ack_of).take(threshold.quorum()).map(split).unzip();
        let sum = joined::sum(&signed(committee, group, &acks).ok()?, halves);
        Some(Self { count: group.count, acks, sum })
    }

    /// The receipt of one member of the group with this tree.
    pub fn receipt(&self, tree: &merkle::Tree, position: u8) -> ShortReceipt {
        let Self { count, acks, sum } = self.clone();
        ShortReceipt { position, count, path: tree.path(position.into()), acks, sum }
    }
}

impl ShortReceipt {
    /// The longest encoding, in a group whose size is this power of two.
    pub fn bytes_max(threshold: Threshold, count: usize) -> usize {
        36 + 36 * threshold.quorum() + count.ilog2() as usize * size_of::<Hash>()
    }

    /// Checks that a quorum said `saved` of this report.
    pub fn verify(&self, committee: &Committee, subject: Subject) -> Result<(), ReceiptError> {
        let group = place(subject, self.position, self.count, &self.path)?;
        if let Some(ack) = self.acks.iter().find(|ack| ack.members >> self.position & 1 == 0) {
            return Err(ReceiptError::Signature(ack.operator));
        }
        let signed = signed(committee, &group, &self.acks)?;
        joined::verify(committee, &signed, &self.sum).then_some(()).ok_or(ReceiptError::Joined)
    }

    /// Verifies the signatures of many in one weighted sum, for a committee that [remembers](Committee::remember_receipts)
    /// them. If any is bad, it remembers none and returns `false`. Each receipt must still go to [`Self::verify`].
    #[cfg(feature = "std")]
    pub fn verify_ahead(committee: &Committee, receipts: impl Iterator<Item = (Self, Subject)>) -> bool {
        use ed25519_dalek::{Digest, Sha512};
        use gridsum_crypto::{Engine, Factor, hash};
        let unknown = receipts.filter_map(|(it, subject)| {
            let signed =
                signed(committee, &place(subject, it.position, it.count, &it.path).ok()?, &it.acks).ok()?;
            let (digest, sum) = (joined::digest(&signed, &it.sum), Factor::decode(&it.sum)?);
            (!committee.verify_once(|| digest, || false)).then_some((digest, (sum, signed)))
        });
        let unknown = alloc::collections::BTreeMap::from_iter(unknown);
        let salt = hash("gridsum/2 receipts", &Vec::from_iter(unknown.keys().map(|digest| &digest.0[..])));
        let mut terms = alloc::collections::BTreeMap::<_, Factor>::new();
        let mut add = |point, factor| *terms.entry(point).or_default() += factor;
        for (digest, (sum, signed)) in &unknown {
            let scale = Factor::reduce(&hash("gridsum/2 receipt weight", &[&salt.0, &digest.0]).0);
            add(curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED.0, -scale * *sum);
            for (it @ &[r, key, _], weight) in signed.iter().zip(joined::weights(signed)) {
                let weight = scale * Factor::reduce(weight.as_bytes());
                add(r, weight);
                add(key, weight * Factor::reduce::<64>(&Sha512::digest(it.as_flattened()).into()));
            }
        }
        let (points, factors): (Vec<_>, Vec<_>) = terms.into_iter().unzip();
        let holds = unknown.is_empty() || Engine::fastest().edwards_cancel(&points, &factors);
        unknown.into_keys().all(|digest| committee.verify_once(|| digest, || holds))
    }
}

/// What each ack signs, if they are those of exactly a quorum of the committee, in rising order.
fn signed(committee: &Committee, group: &Group, acks: &[Ack]) -> Result<Vec<Signed>, ReceiptError> {
    if acks.len() != committee.threshold().quorum() || !acks.is_sorted_by(|a, b| a.operator < b.operator) {
        return Err(ReceiptError::TooFew);
    }
    let mut signed = Vec::with_capacity(acks.len());
    for &Ack { operator, members, r } in acks {
        let key = committee.member(operator).ok_or(ReceiptError::Signature(operator))?.key;
        signed.push([r, key.0, group.digest(&committee.fingerprint(), Verdict::Saved, members).0]);
    }
    Ok(signed)
}

impl BorshSerialize for ShortReceipt {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_members = self.acks.iter().any(|ack| ack.members != Group::everyone(self.count));
        let signers: OperatorSet = self.acks.iter().map(|ack| ack.operator).collect();
        (self.position, self.count, signers.0 | if has_members { HAS_MEMBERS } else { 0 })
            .serialize(writer)?;
        if has_members {
            self.acks.iter().try_for_each(|ack| ack.members.serialize(writer))?;
        }
        self.acks.iter().try_for_each(|ack| writer.write_all(&ack.r))?;
        writer.write_all(&self.sum)?;
        self.path.iter().try_for_each(|hash| writer.write_all(&hash.0))
    }
}

impl BorshDeserialize for ShortReceipt {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_if_any(reader)?.ok_or(io::ErrorKind::InvalidData.into())
    }
}

pub(super) fn write_if_any(short: &Option<ShortReceipt>, writer: &mut impl io::Write) -> io::Result<()> {
    short.iter().try_for_each(|short| short.serialize(writer))
}

/// Reads a short receipt, or gives `None` at the end of the input.
pub(super) fn read_if_any(reader: &mut impl io::Read) -> io::Result<Option<ShortReceipt>> {
    let mut position = 0;
    if reader.read(core::slice::from_mut(&mut position))? == 0 {
        return Ok(None);
    }
    let (count, flags) = <(u8, u16)>::deserialize_reader(reader)?;
    let (signers, everyone) = (OperatorSet(flags & !HAS_MEMBERS), Group::everyone(count));
    let mut acks = Vec::with_capacity(signers.len());
    for operator in signers.iter() {
        let members = if flags == signers.0 { everyone } else { u32::deserialize_reader(reader)? };
        acks.push(Ack { operator, members, r: [0; 32] });
    }
    if flags != signers.0 && acks.iter().all(|ack| ack.members == everyone) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    acks.iter_mut().try_for_each(|ack| reader.read_exact(&mut ack.r))?;
    let sum = BorshDeserialize::deserialize_reader(reader)?;
    let mut path = alloc::vec![Hash::default(); merkle::path_length(position.into(), count.into())];
    path.iter_mut().try_for_each(|hash| reader.read_exact(&mut hash.0))?;
    Ok(Some(ShortReceipt { position, count, path, acks, sum }))
}
