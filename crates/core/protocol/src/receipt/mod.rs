//! A receipt: proof, for anyone with the committee file, of what became of one report.

pub(crate) mod joined;
mod multiscalar;
mod short;

pub use short::{Ack, JoinedAcks, ShortReceipt};

use crate::answer::{GROUP_REPORTS, Group, Verdict};
use crate::committee::Committee;
use crate::datagram::Subject;
use crate::keys::Signature;
use crate::wire::{self, DecodeError};
use crate::{Hash, Interval, MeterId, Operator, OperatorSet, ReportId, Threshold};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::merkle;
use serde::{Deserialize, Serialize};

/// The oldest format whose stored receipts are read. They are those of today, without [`Receipt::short`].
const VERSION_MIN: u8 = 3;

/// The signed verdicts on one report.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Receipt {
    /// The epoch of the committee that signed.
    pub epoch: u32,
    /// The meter.
    pub meter: MeterId,
    /// The interval.
    pub interval: Interval,
    /// The report's id.
    pub report: ReportId,
    /// One for each group that brought a verdict: each operator has its own for datagrams, and all share an upload's.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub placements: Vec<Placement>,
    /// The usual proof that a report is saved, in place of any placements. Its encoding follows theirs, with no tag.
    #[borsh(serialize_with = "short::write_if_any", deserialize_with = "short::read_if_any")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub short: Option<ShortReceipt>,
}

impl Receipt {
    /// A receipt of whole signatures.
    pub fn new(epoch: u32, subject: Subject, placements: Vec<Placement>) -> Self {
        let Subject { interval, meter, id: report } = subject;
        Self { epoch, meter, interval, report, placements, short: None }
    }

    /// A short receipt, with what it leaves to its verifier.
    pub fn from_short(epoch: u32, subject: Subject, short: ShortReceipt) -> Self {
        Self { short: Some(short), ..Self::new(epoch, subject, Vec::new()) }
    }

    /// Reads a receipt that this release or an earlier one has stored, behind its version byte.
    pub fn decode_stored(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [VERSION_MIN..=wire::VERSION, rest @ ..] => wire::decode(rest),
            _ => wire::decode_versioned(bytes),
        }
    }

    /// The report that it is about.
    pub fn subject(&self) -> Subject {
        Subject { interval: self.interval, meter: self.meter, id: self.report }
    }

    /// Who is said to have given which verdict.
    pub fn verdicts(&self) -> impl Iterator<Item = (Operator, Verdict)> {
        let whole = self.placements.iter().flat_map(|it| &it.verdicts).map(|it| (it.operator, it.verdict));
        whole.chain(self.short.iter().flat_map(|it| &it.acks).map(|it| (it.operator, Verdict::Saved)))
    }

    /// Returns the outcome that this receipt proves.
    pub fn verify(&self, committee: &Committee) -> Result<Verdict, ReceiptError> {
        if self.epoch != committee.terms().epoch {
            return Err(ReceiptError::Epoch(self.epoch));
        }
        let mut votes = Votes::default();
        for placement in &self.placements {
            placement.verify(committee, self.subject())?;
            placement.verdicts.iter().for_each(|signed| votes.add(signed.operator, signed.verdict));
        }
        match &self.short {
            Some(short) => short.verify(committee, self.subject()).map(|()| Verdict::Saved),
            None => votes.outcome(committee.threshold()).ok_or(ReceiptError::TooFew),
        }
    }
}

/// Where a report stood in one upload, and what operators said of it there.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Placement {
    /// Its position in its group.
    pub position: u8,
    /// The size of the group.
    pub count: u8,
    /// From its leaf to the group's root.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub path: Vec<Hash>,
    /// The operators' signatures.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub verdicts: Vec<SignedVerdict>,
}

impl Placement {
    /// Checks that every verdict in it is on this report, and signed.
    pub fn verify(&self, committee: &Committee, subject: Subject) -> Result<(), ReceiptError> {
        let group = place(subject, self.position, self.count, &self.path)?;
        for signed in &self.verdicts {
            let digest = group.digest(&committee.fingerprint(), signed.verdict, signed.members);
            let covered = signed.members >> self.position & 1 == 1;
            if !covered || !committee.signed_by(signed.operator, &digest, &signed.signature) {
                return Err(ReceiptError::Signature(signed.operator));
            }
        }
        Ok(())
    }
}

/// The group in which a report has this position and path.
fn place(subject: Subject, position: u8, count: u8, path: &[Hash]) -> Result<Group, ReceiptError> {
    let root = merkle::climb(Group::leaf(subject.meter, &subject.id), position.into(), count.into(), path);
    let root = root.filter(|_| usize::from(count) <= GROUP_REPORTS).ok_or(ReceiptError::Path)?;
    Ok(Group { interval: subject.interval, count, root })
}

/// One operator's verdict on some members of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedVerdict {
    /// Who signed.
    pub operator: Operator,
    /// What it said.
    pub verdict: Verdict,
    /// Of which members.
    pub members: u32,
    /// Its signature on [`Group::digest`].
    pub signature: Signature,
}

const REASONS: [Verdict; 3] = [Verdict::Late, Verdict::Conflict, Verdict::Invalid];

/// Who has given which verdict on one report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Votes([OperatorSet; 4]);

impl Votes {
    /// Counts a verdict whose signature has been checked.
    pub fn add(&mut self, operator: Operator, verdict: Verdict) {
        self.0[verdict as usize].insert(operator);
    }

    /// The operators that gave this verdict.
    pub fn of(&self, verdict: Verdict) -> OperatorSet {
        self.0[verdict as usize]
    }

    /// The final outcome, if there is one yet.
    ///
    /// Rejections count together, since honest operators may know different reasons. The reason is one that
    /// `f + 1` gave if there is such a one, and otherwise `Late`, which says no more than that it is not counted.
    pub fn outcome(&self, threshold: Threshold) -> Option<Verdict> {
        if self.of(Verdict::Saved).len() >= threshold.quorum() {
            return Some(Verdict::Saved);
        }
        let reason = REASONS.into_iter().rfind(|&reason| self.of(reason).len() >= threshold.witnesses());
        (self.rejecters().len() >= threshold.witnesses()).then_some(reason.unwrap_or(Verdict::Late))
    }

    /// Whether there is an outcome, and nothing to gain from waiting for more verdicts.
    ///
    /// Liars answer first, so the first `f + 1` rejections may not tell the reason. A sender waits until
    /// that many give the same one, or until it has heard from as many as it can count on. Those include any that
    /// acked: an honest operator whose seal was not chosen may have, and has nothing more to say.
    pub fn is_conclusive(&self, threshold: Threshold) -> bool {
        self.outcome(threshold).is_some_and(|outcome| {
            self.of(outcome).len() >= threshold.witnesses() || self.voters().len() >= threshold.quorum()
        })
    }

    /// The operators that have given any verdict.
    pub fn voters(&self) -> OperatorSet {
        OperatorSet(self.rejecters().0 | self.of(Verdict::Saved).0)
    }

    fn rejecters(&self) -> OperatorSet {
        REASONS.iter().flat_map(|&reason| self.of(reason).iter()).collect()
    }
}

/// Why a receipt proves nothing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    /// Signed by another committee.
    #[error("the receipt is from epoch {0}; check it against that epoch's committee file")]
    Epoch(u32),
    /// A path of the wrong shape.
    #[error("a Merkle path in the receipt does not fit its position")]
    Path,
    /// A bad signature.
    #[error("operator {0}'s signature in the receipt does not cover this report")]
    Signature(Operator),
    /// One of the joined signatures is bad, and nothing tells which.
    #[error("the joined signatures in the receipt do not cover this report")]
    Joined,
    /// Not enough good ones.
    #[error("too few operators signed the receipt for it to be final")]
    TooFew,
}
