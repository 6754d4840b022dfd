//! An application: the utility's request that a run of roster amendments be adopted, and each operator's answer.
//!
//! A node keeps one application, the newest. It is no part of the history, and gives the utility no power: the rows
//! are adopted only with a [certificate](crate::certificate).

use crate::amendment::{Amendment, AmendmentError, Overlap, Place, RUN_AMENDMENTS_MAX, RosterChange};
use crate::committee::Committee;
use crate::keys::{Signature, SigningKey};
use crate::{Hash, UnixMs, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// No application's encoding is longer.
pub const APPLICATION_BYTES_MAX: usize = 128 + RUN_AMENDMENTS_MAX * size_of::<Hash>();
/// How far ahead of a node's clock an application may be dated. One from further ahead would keep out all others.
pub const POSTDATING_MS_MAX: u64 = 300_000;

/// Names the amendments of one run. Its signature is still to be checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Application {
    /// When it was signed. A later one replaces it, so nobody can displace the utility's wish with an older one.
    pub issued_ms: UnixMs,
    /// Where the first amendment belongs.
    pub head: Place,
    /// The amendments' digests, in order.
    pub run: Vec<Hash>,
    /// The utility's, on [`Self::digest`].
    pub signature: Signature,
}

impl Application {
    /// Does what [`Self::sign_with`] does, for rows that do not overlap.
    pub fn sign(
        issued_ms: UnixMs,
        head: Place,
        pieces: impl IntoIterator<Item = RosterChange>,
        utility: &SigningKey,
    ) -> (Self, Vec<Amendment>) {
        Self::sign_with(Overlap::None, issued_ms, head, pieces, utility)
    }

    /// Signs each piece of a change as an amendment from `head` on, and applies for them all.
    pub fn sign_with(
        overlap: Overlap,
        issued_ms: UnixMs,
        head: Place,
        pieces: impl IntoIterator<Item = RosterChange>,
        utility: &SigningKey,
    ) -> (Self, Vec<Amendment>) {
        Self::sign_each(issued_ms, head, pieces.into_iter().map(|piece| (piece, overlap)), utility)
    }

    /// The same, where each piece has an overlap of its own.
    pub fn sign_each(
        issued_ms: UnixMs,
        head: Place,
        pieces: impl IntoIterator<Item = (RosterChange, Overlap)>,
        utility: &SigningKey,
    ) -> (Self, Vec<Amendment>) {
        let mut run: Vec<Amendment> = Vec::new();
        for (piece, overlap) in pieces {
            let place = run.last().map_or(head, Amendment::next_place);
            run.push(Amendment::sign_rows(place, piece, overlap, utility));
        }
        let digests = run.iter().map(Amendment::digest).collect();
        let mut application = Self { issued_ms, head, run: digests, signature: Signature([0; 64]) };
        application.signature = utility.sign(&application.digest());
        (application, run)
    }

    /// What the utility signs.
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 application", &(self.issued_ms, self.head, &self.run))
    }

    /// Checks its length and its signature, given the newest committee that has been adopted.
    pub fn check(&self, newest: &Committee) -> Result<(), AmendmentError> {
        if !(1..=RUN_AMENDMENTS_MAX).contains(&self.run.len()) {
            return Err(AmendmentError::RunLength);
        }
        let is_signed = newest.terms().utility.verify(&self.digest(), &self.signature);
        if is_signed { Ok(()) } else { Err(AmendmentError::Unsigned) }
    }

    /// Whether it takes the place of another. Every node puts any two in the same order.
    pub fn replaces(&self, other: &Self) -> bool {
        let rank = |it: &Self| (it.head.sequence, it.issued_ms, it.digest());
        rank(self) > rank(other)
    }
}

/// One operator's word on which rows of an application it would sign for. It is unsigned, and binds nobody.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opinion {
    /// The application's digest.
    pub application: Hash,
    /// For each row, why it would not. Rows are in the order of the run, and each amendment's removals come first.
    pub objections: Vec<Option<Objection>>,
}

/// Why a node does not sign for a row by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Objection {
    /// The roster already meets the row.
    NoChange,
    /// An earlier row of the run names the same meter.
    Repeated,
    /// The roster has no room for another meter or district.
    RosterFull,
    /// The meter is, or last was, in another district.
    Move,
    /// The district is new, or too small for a total of its own.
    SmallDistrict,
    /// The operator has no register, and does not take the utility's word.
    NoRegister,
    /// The register could not be read whole.
    RegisterUnreadable,
    /// The register lacks the meter.
    Unregistered,
    /// The register does not give this district, class and pair of keys.
    NotAsRegistered,
    /// The register does not say that the meter is removed.
    StillRegistered,
    /// The district has changed as much as it may without a person's approval.
    OverLimit,
    /// The operator approved the row, but was shown other districts than this run would leave.
    PartOfApproval,
    /// More rows would have been enrolled, in all, than the operator allows its node to hold.
    OverCeiling,
    /// The row adds to a district or moves a meter out of it, and the register disowns too many of those left there.
    Disowned,
    /// The row renames a district in part, or to a name that the register does not give it.
    Renaming,
    /// The row makes an industrial meter a household's, under the same key.
    LowerClass,
    /// The row brings back a key that was ended with no overlap, as a stolen one is.
    RevokedKey,
}

impl Objection {
    /// Whether the row is put before the operator. Approving it overrules any such objection but [`Self::Disowned`],
    /// which goes once the removals beside it are approved, and [`Self::Renaming`].
    pub fn yields_to_approval(self) -> bool {
        !matches!(self, Self::NoChange | Self::Repeated | Self::RosterFull | Self::OverCeiling)
    }
}

impl std::fmt::Display for Objection {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::NoChange => "it changes nothing",
            Self::Repeated => "the meter is named twice",
            Self::RosterFull => "the roster is full",
            Self::Move => "a move needs approval",
            Self::SmallDistrict => "a new or small district needs approval",
            Self::NoRegister => "no register is set",
            Self::RegisterUnreadable => "the register cannot be read",
            Self::Unregistered => "NOT IN THE REGISTER",
            Self::NotAsRegistered => "NOT AS IN THE REGISTER",
            Self::StillRegistered => "STILL IN THE REGISTER",
            Self::OverLimit => "the district has changed as much as it may without approval",
            Self::PartOfApproval => "APPROVED FOR OTHER SIZES OF DISTRICT THAN THESE ROWS LEAVE",
            Self::OverCeiling => "the operator must first raise `roster_rows_max` in its node's settings",
            Self::Disowned => {
                "THE DISTRICT KEEPS TOO MANY METERS THAT THE REGISTER SAYS ARE GONE OR HAVE OTHER KEYS"
            }
            Self::LowerClass => {
                "a lower class under the same key needs approval, as it may silence the meter"
            }
            Self::RevokedKey => "THIS KEY WAS ENDED AT ONCE, AS A STOLEN ONE IS",
            Self::Renaming => "A DISTRICT IS RENAMED ONLY WHOLE, ONCE THE REGISTER GIVES BOTH NAMES",
        })
    }
}
