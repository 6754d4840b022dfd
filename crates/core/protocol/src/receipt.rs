//! A receipt: proof, for anyone with the committee file, of what became of one report.

use crate::answer::{GROUP_REPORTS, Group, Verdict};
use crate::committee::Committee;
use crate::datagram::Subject;
use crate::keys::Signature;
use crate::{Hash, Interval, MeterId, Operator, OperatorSet, ReportId, Threshold};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::merkle;
use serde::{Deserialize, Serialize};

/// The signed verdicts on one report. With five acks to one upload it is under 600 bytes.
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
}

impl Receipt {
    /// Returns the outcome that this receipt proves.
    pub fn verify(&self, committee: &Committee) -> Result<Verdict, ReceiptError> {
        if self.epoch != committee.terms().epoch {
            return Err(ReceiptError::Epoch(self.epoch));
        }
        let mut votes = Votes::default();
        for placement in &self.placements {
            placement
                .verify(committee, Subject { interval: self.interval, meter: self.meter, id: self.report })?;
            placement.verdicts.iter().for_each(|signed| votes.add(signed.operator, signed.verdict));
        }
        votes.outcome(committee.threshold()).ok_or(ReceiptError::TooFew)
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
        let leaf = Group::leaf(subject.meter, &subject.id);
        let root = merkle::climb(leaf, self.position.into(), self.count.into(), &self.path);
        let root = root.filter(|_| usize::from(self.count) <= GROUP_REPORTS).ok_or(ReceiptError::Path)?;
        let group = Group { interval: subject.interval, count: self.count, root };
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
    /// Not enough good ones.
    #[error("too few operators signed the receipt for it to be final")]
    TooFew,
}
