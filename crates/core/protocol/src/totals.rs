//! Published totals: one statement for each district and one for the system, under one signed root.

use crate::committee::Committee;
use crate::cover::Count;
use crate::keys::Endorsement;
use crate::list::Part;
use crate::{Hash, Interval, OperatorSet, Slice, wire};
use alloc::string::String;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::merkle;
use serde::{Deserialize, Serialize};

/// A reader that accepts this media type is given only the [`SignedSummary`] of totals that are long.
pub const SUMMARY_MEDIA_TYPE: &str = "application/vnd.gridsum.summary+json";

/// Everything that is published for one interval.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Publication {
    /// The root, and the signatures on it.
    pub signed: SignedSummary,
    /// The districts in roster order, then the system.
    pub statements: Vec<Statement>,
}

impl Publication {
    /// Checks the signatures and that they cover exactly these statements. Returns the signers.
    pub fn verify(&self, committee: &Committee) -> Result<OperatorSet, TotalsError> {
        let summary = &self.signed.summary;
        if self.statements.len() != summary.statements as usize
            || Statement::root(&self.statements) != summary.root
        {
            return Err(TotalsError::NotCovered);
        }
        self.signed.verify(committee)
    }

    /// The interval.
    pub fn interval(&self) -> Interval {
        self.signed.summary.interval
    }

    /// The statements of the districts.
    pub fn districts(&self) -> &[Statement] {
        self.statements.split_last().map_or(&[], |(_, districts)| districts)
    }

    /// What stands for a slice's whole list, unless each district has its own part of that.
    pub fn slice_part(&self, slice: Slice) -> Option<Part> {
        self.statements.last()?.list.get(usize::from(slice)).copied()
    }

    /// How many entries a slice's list has, at most.
    pub fn listed_max(&self, slice: Slice) -> usize {
        let parts = self.statements.iter().filter_map(|statement| statement.list.get(usize::from(slice)));
        let room = parts.map(|part| part.count as usize).sum();
        let counted =
            || self.districts().iter().fold(0usize, |sum, it| sum.saturating_add(it.counted as usize));
        self.slice_part(slice).map_or(room, |_| counted().min(room))
    }

    /// The position of a district's statement, or with `None` the system's.
    pub fn position(&self, district: Option<&str>) -> Option<usize> {
        self.statements.iter().position(|statement| statement.district.as_deref() == district)
    }

    /// One statement, with all that is needed to verify it alone.
    pub fn total(&self, position: usize) -> Option<SignedTotal> {
        let statement = self.statements.get(position)?.clone();
        let leaves: Vec<_> = self.statements.iter().map(Statement::leaf).collect();
        let path = merkle::path(&leaves, position);
        Some(SignedTotal { statement, position: position as u32, path, signed: self.signed.clone() })
    }
}

/// One total with its proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SignedTotal {
    /// The total.
    pub statement: Statement,
    /// Its position among the interval's statements.
    pub position: u32,
    /// From its leaf to the summary's root.
    pub path: Vec<Hash>,
    /// The root, and the signatures on it.
    pub signed: SignedSummary,
}

impl SignedTotal {
    /// Checks the signatures and that they cover the statement. Returns the signers.
    pub fn verify(&self, committee: &Committee) -> Result<OperatorSet, TotalsError> {
        let Summary { statements, root, .. } = self.signed.summary;
        if merkle::climb(self.statement.leaf(), self.position as usize, statements as usize, &self.path)
            != Some(root)
        {
            return Err(TotalsError::NotCovered);
        }
        self.signed.verify(committee)
    }
}

/// A summary with the signatures that publish it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SignedSummary {
    /// What was signed.
    pub summary: Summary,
    /// At least `2f + 1`. Different operators may serve different ones.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub signatures: Vec<Endorsement>,
}

impl SignedSummary {
    /// Checks that a quorum of this committee signed. Returns the signers.
    pub fn verify(&self, committee: &Committee) -> Result<OperatorSet, TotalsError> {
        if (self.summary.committee, self.summary.epoch) != (committee.fingerprint(), committee.terms().epoch)
        {
            return Err(TotalsError::OtherCommittee { epoch: self.summary.epoch });
        }
        let signers = committee.signers(&self.summary.digest(), &self.signatures);
        let needed = committee.threshold().quorum();
        // Junk beside a quorum is refused too, or a liar could have others store and serve it.
        if signers.len() < needed || signers.len() != self.signatures.len() {
            return Err(TotalsError::Signatures {
                valid: signers.len(),
                given: self.signatures.len(),
                needed,
            });
        }
        Ok(signers)
    }
}

/// What operators sign to publish an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Summary {
    /// The committee's fingerprint.
    pub committee: Hash,
    /// The committee's epoch.
    pub epoch: u32,
    /// The interval.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub interval: Interval,
    /// The digest of the interval's roster.
    pub roster: Hash,
    /// The amendment that was adopted with this interval, if any.
    pub amendment: Option<Hash>,
    /// How many statements there are.
    pub statements: u32,
    /// Their Merkle root.
    pub root: Hash,
}

impl Summary {
    /// What each operator signs.
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 summary", self)
    }
}

/// The total of one district, or of the system.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Statement {
    /// `None` for the system, which covers the published districts, and the pool if that is opened.
    pub district: Option<String>,
    /// The total, or why there is none.
    pub outcome: Outcome,
    /// How many meters are listed; for the system, how many its total covers.
    pub counted: u64,
    /// How many meters are enrolled.
    pub enrolled: u64,
    /// The inclusion list, one part for each slice. With several workers only the system's statement has it.
    pub list: Vec<Part>,
}

impl Statement {
    /// Puts one together.
    pub fn new(district: Option<&str>, outcome: Outcome, count: Count, list: Vec<Part>) -> Self {
        let Count { counted, enrolled } = count;
        Self { district: district.map(String::from), outcome, counted, enrolled, list }
    }

    /// The figures that it states.
    pub fn count(&self) -> Count {
        Count { counted: self.counted, enrolled: self.enrolled }
    }

    /// The Merkle root of an interval's statements.
    pub fn root(statements: &[Self]) -> Hash {
        merkle::root(&statements.iter().map(Self::leaf).collect::<Vec<_>>())
    }

    /// The net energy in Wh, unless it was refused.
    pub fn wh(&self) -> Option<i64> {
        match self.outcome {
            Outcome::Published { wh, .. } => Some(wh),
            Outcome::Refused { .. } => None,
        }
    }

    /// Whether it is refused for the meters that registers disown.
    pub fn is_barred(&self) -> bool {
        self.outcome == Outcome::Refused { reason: Refusal::Disowned }
    }

    pub(crate) fn leaf(&self) -> Hash {
        wire::digest("gridsum/1 statement", self)
    }
}

/// A total, or a refusal to give one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "status", rename_all = "lowercase")]
pub enum Outcome {
    /// The listed `C_0` add up to `(wh + the listed meters' shifts) G + blinding H`.
    Published {
        /// Net energy, negative for export.
        wh: i64,
        /// A scalar.
        #[serde(with = "hex")]
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        blinding: [u8; 32],
    },
    /// The sum was never opened.
    Refused {
        /// Why.
        reason: Refusal,
    },
}

/// Why a total is withheld.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// Under the committee's minimum.
    #[error("too few meters reported to hide each one's reading")]
    TooFewMeters,
    /// Under the committee's minimum share.
    #[error("too small a share of the enrolled meters reported")]
    LowCoverage,
    /// Under one of those two, without the meters that operators' registers disown.
    #[error("too few meters reported beside those that the operators' registers say are gone")]
    Disowned,
}

/// Why a total is not to be believed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TotalsError {
    /// Another committee's.
    #[error("it names another committee (epoch {epoch}) than the one in this committee file")]
    OtherCommittee {
        /// The epoch that it names.
        epoch: u32,
    },
    /// Not under the signed root.
    #[error("the statements are not the ones that were signed")]
    NotCovered,
    /// Too few signatures, or a bad one.
    #[error("{valid} of its {given} signatures verify; all must, and at least {needed} are needed")]
    Signatures {
        /// How many distinct members' signatures verify.
        valid: usize,
        /// How many there are.
        given: usize,
        /// The quorum.
        needed: usize,
    },
}
