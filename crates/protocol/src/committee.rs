//! The committee file: the one thing that a meter or an auditor has to trust.

use crate::keys::{Endorsement, OperatorSecrets, PublicKey, Signature};
use crate::schedule::Schedule;
use crate::wire::{self, VERSION};
use crate::{Hash, Interval, MeterId, Operator, OperatorSet, Slice, Threshold};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::pad::CoalitionKeys;
use gridsum_crypto::{Point, ThresholdError, hash};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// No total ever covers fewer meters than this. A committee may ask for more.
pub const METERS_MIN: u32 = 50;
/// The most workers that one operator may run.
pub const WORKERS_MAX: usize = 64;

/// A committee file whose every rule and signature has been checked.
#[derive(Clone, Debug)]
pub struct Committee {
    file: CommitteeFile,
    threshold: Threshold,
    fingerprint: Hash,
    keyset: Hash,
}

impl Committee {
    /// Checks a committee file.
    pub fn new(file: CommitteeFile) -> Result<Self, CommitteeError> {
        let threshold = file.terms.check()?;
        let fingerprint = file.terms.fingerprint();
        for (operator, member) in threshold.operators().zip(&file.terms.members) {
            let signature = file.signatures.get(operator.index());
            if !signature.is_some_and(|signature| member.key.verify(&fingerprint, signature)) {
                return Err(CommitteeError::Unsigned(operator));
            }
        }
        if file.signatures.len() > threshold.size() {
            return Err(CommitteeError::Rule("there are more signatures than members"));
        }
        Ok(Self { keyset: file.terms.keyset(), file, threshold, fingerprint })
    }

    /// Reads and checks the text of a committee file.
    pub fn from_toml(text: &str) -> Result<Self, CommitteeError> {
        Self::new(toml::from_str(text).map_err(|error| wire::DecodeError::Malformed(error.to_string()))?)
    }

    /// Writes the text of a committee file.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(&self.file).expect("the file holds only tables, strings and whole numbers")
    }

    /// The file as it was signed.
    pub fn file(&self) -> &CommitteeFile {
        &self.file
    }

    /// What the members agreed to.
    pub fn terms(&self) -> &Terms {
        &self.file.terms
    }

    /// The timetable.
    pub fn schedule(&self) -> &Schedule {
        &self.file.terms.schedule
    }

    /// `n` and `f`.
    pub fn threshold(&self) -> Threshold {
        self.threshold
    }

    /// Names this file. Everything that an operator signs includes it.
    pub fn fingerprint(&self) -> Hash {
        self.fingerprint
    }

    /// Names this epoch's coalition keys. Everything that a meter derives or signs includes it.
    pub fn keyset(&self) -> Hash {
        self.keyset
    }

    /// One member.
    pub fn member(&self, operator: Operator) -> Option<&Member> {
        self.terms().members.get(operator.index())
    }

    /// One worker of one member.
    pub fn worker(&self, operator: Operator, slice: Slice) -> Option<&Worker> {
        self.member(operator)?.workers.get(usize::from(slice))
    }

    /// How many workers each operator runs.
    pub fn slices(&self) -> Slice {
        self.terms().members.first().map_or(1, |member| member.workers.len() as Slice)
    }

    /// Which worker serves a meter. A hash spreads even one huge district evenly.
    pub fn slice_of(&self, meter: MeterId) -> Slice {
        if self.slices() == 1 {
            return 0;
        }
        let [a, b, c, d, ..] = hash("gridsum/1 slice", &[&meter.to_le_bytes()]).0;
        (u32::from_le_bytes([a, b, c, d]) % u32::from(self.slices())) as Slice
    }

    /// Whether `operator` is a member and signed `digest`.
    pub fn signed_by(&self, operator: Operator, digest: &Hash, signature: &Signature) -> bool {
        self.member(operator).is_some_and(|member| member.key.verify(digest, signature))
    }

    /// The members whose endorsements of `digest` verify. A list longer than the committee is not read further.
    pub fn signers(&self, digest: &Hash, endorsements: &[Endorsement]) -> OperatorSet {
        let valid = |e: &&Endorsement| self.signed_by(e.operator, digest, &e.signature);
        endorsements.iter().take(self.threshold.size()).filter(valid).map(|e| e.operator).collect()
    }

    /// Checks the committee file for the next epoch.
    pub fn succeeded_by(&self, file: &CommitteeFile) -> Result<Self, CommitteeError> {
        file.terms.may_follow(self)?;
        Self::new(file.clone())
    }

    /// The member that signs with this key.
    pub fn operator_of(&self, key: &PublicKey) -> Option<Operator> {
        self.threshold.operators().find(|operator| self.member(*operator).is_some_and(|m| m.key == *key))
    }

    /// Finds the member whose secrets these are, and checks each against its public key.
    pub fn identify(&self, secrets: &OperatorSecrets) -> Result<Operator, CommitteeError> {
        let me = self.operator_of(&secrets.signing.public()).ok_or(CommitteeError::Stranger)?;
        let expected = self.terms().keys_by_coalition(self.threshold).filter(|(set, _)| !set.contains(me));
        let held = secrets.coalitions.iter().map(|(set, secret)| (*set, secret.public()));
        if held.eq(expected) { Ok(me) } else { Err(CommitteeError::WrongSecrets(me)) }
    }
}

/// A committee file as it is stored: the terms, and every member's signature on their fingerprint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct CommitteeFile {
    /// One for each member, in order.
    pub signatures: Vec<Signature>,
    /// What they signed.
    pub terms: Terms,
}

/// What the members of a committee agree to for one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The format's version.
    pub version: u8,
    /// Counts committees, from 0.
    pub epoch: u32,
    /// The fingerprint of the committee before this one; zeros in epoch 0.
    pub previous: Hash,
    /// The utility's key, which signs changes to the roster and the committee.
    pub utility: PublicKey,
    /// The digest of the first roster. Later ones follow from it by amendments.
    pub first_roster: Hash,
    /// An amendment decided in interval `k` holds from `k + notice_intervals`. So this is also how many
    /// intervals may be undecided at once before operators stop taking reports.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub notice_intervals: Interval,
    /// The fewest meters that a total may cover: at least [`METERS_MIN`].
    pub meters_min: u32,
    /// The share of enrolled meters that a total must cover, in percent. Usually 0.
    pub coverage_min_percent: u8,
    /// One for each of [`Threshold::coalitions`], in that order.
    pub coalition_keys: Vec<Point>,
    /// The timetable.
    pub schedule: Schedule,
    /// Operator 1 first.
    pub members: Vec<Member>,
}

impl Terms {
    /// What the members sign.
    pub fn fingerprint(&self) -> Hash {
        wire::digest("gridsum/1 committee", self)
    }

    /// See [`Committee::keyset`]. It leaves out the schedule, so keys can be prepared before a start is set.
    pub fn keyset(&self) -> Hash {
        wire::digest("gridsum/1 keyset", &(self.epoch, &self.coalition_keys))
    }

    /// Prepares the coalition keys for meters. This takes some 30 ms, so do it once for a fleet.
    pub fn prepare_coalition_keys(&self) -> Result<CoalitionKeys, CommitteeError> {
        CoalitionKeys::new(self.keys_by_coalition(Threshold::new(self.members.len())?))
            .ok_or(CommitteeError::Rule("a coalition key is not a group element"))
    }

    /// Whether a sum over `counted` of `enrolled` meters may be opened; if not, why.
    pub fn may_open(&self, counted: u64, enrolled: u64) -> Result<(), crate::totals::Refusal> {
        if counted < u64::from(self.meters_min) {
            return Err(crate::totals::Refusal::TooFewMeters);
        }
        if u128::from(counted) * 100 < u128::from(enrolled) * u128::from(self.coverage_min_percent) {
            return Err(crate::totals::Refusal::LowCoverage);
        }
        Ok(())
    }

    /// Checks every rule but the signatures, as a member does before it signs.
    pub fn check(&self) -> Result<Threshold, CommitteeError> {
        let require = |holds: bool, rule| if holds { Ok(()) } else { Err(CommitteeError::Rule(rule)) };
        if self.version != VERSION {
            return Err(wire::DecodeError::Version(self.version).into());
        }
        let threshold = Threshold::new(self.members.len())?;
        require(self.meters_min >= METERS_MIN, "meters_min must be at least 50")?;
        require(self.coverage_min_percent <= 100, "coverage_min_percent must be at most 100")?;
        require(self.notice_intervals >= 1, "notice_intervals must be at least 1")?;
        require(self.schedule.interval_ms > 0, "schedule.interval_ms must be above 0")?;
        require(self.schedule.cutoff_ms > 0, "schedule.cutoff_ms must be above 0")?;

        let distinct = self.coalition_keys.iter().map(|key| key.0).collect::<BTreeSet<_>>().len();
        require(self.coalition_keys.len() == threshold.coalitions().count(), "each coalition needs one key")?;
        require(distinct == self.coalition_keys.len(), "two coalitions have the same key")?;
        require(
            self.coalition_keys.iter().all(Point::is_usable),
            "a coalition key is not a usable group element",
        )?;

        let slices = self.members[0].workers.len();
        require((1..=WORKERS_MAX).contains(&slices), "an operator runs 1 to 64 workers")?;
        require(
            self.members.iter().all(|m| m.workers.len() == slices),
            "all operators must run equally many workers",
        )?;
        let keys = self.members.iter().flat_map(|m| m.workers.iter().map(|w| w.link_key).chain([m.key]));
        let keys: BTreeSet<_> = keys.filter(PublicKey::is_usable).collect();
        require(
            keys.len() == threshold.size() * (slices + 1),
            "a member's key is unusable, or is used twice",
        )?;
        Ok(threshold)
    }

    /// Checks that these terms can be those of the epoch after `previous`.
    pub fn may_follow(&self, previous: &Committee) -> Result<(), CommitteeError> {
        let require = |holds: bool, rule| if holds { Ok(()) } else { Err(CommitteeError::Rule(rule)) };
        let old = previous.terms();
        require(
            Some(self.epoch) == old.epoch.checked_add(1) && self.previous == previous.fingerprint(),
            "it is not the next epoch of this committee",
        )?;
        require(
            (self.schedule, self.notice_intervals, self.first_roster)
                == (old.schedule, old.notice_intervals, old.first_roster),
            "the schedule, the notice and the first roster cannot change",
        )?;
        require(
            self.coalition_keys.iter().all(|key| !old.coalition_keys.contains(key)),
            "every coalition key must be new",
        )
    }

    fn keys_by_coalition(&self, threshold: Threshold) -> impl Iterator<Item = (OperatorSet, Point)> {
        threshold.coalitions().zip(self.coalition_keys.iter().copied())
    }
}

/// One operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// For people to read.
    pub name: String,
    /// Signs batches, answers and totals.
    pub key: PublicKey,
    /// One for each slice of the meters. The first leads: it opens the sums and signs the totals.
    pub workers: Vec<Worker>,
}

/// One process of an operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Worker {
    /// Authenticates its links and signs its votes.
    pub link_key: PublicKey,
    /// Where other workers reach it, as `host:port`.
    pub peer_address: String,
    /// Where meters and readers reach it, as `https://host:port`.
    pub url: String,
}

/// Why a committee file, or a key file for it, cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitteeError {
    /// An unknown version.
    #[error(transparent)]
    Format(#[from] wire::DecodeError),
    /// An unsupported number of members.
    #[error(transparent)]
    Size(#[from] ThresholdError),
    /// The terms break a rule.
    #[error("{0}")]
    Rule(&'static str),
    /// A member has not signed these terms.
    #[error("operator {0} has not signed these terms; the file is incomplete, or was changed after signing")]
    Unsigned(Operator),
    /// The key file is not a member's.
    #[error("the key file belongs to no member of this committee")]
    Stranger,
    /// The key file is a member's, but not from this committee's ceremony.
    #[error(
        "operator {0}'s coalition secrets do not match this committee; is the key file from another epoch?"
    )]
    WrongSecrets(Operator),
}
