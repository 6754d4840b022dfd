//! What a committee's members sign, and the rules that it must follow.

use super::{Committee, CommitteeError};
use crate::cover::{METERS_MIN, Rule};
use crate::keys::PublicKey;
use crate::schedule::Schedule;
use crate::wire::{self, VERSION};
use crate::{Hash, Interval, OperatorSet, Threshold};
use alloc::string::String;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::Point;
use gridsum_crypto::pad::CoalitionKeys;
use serde::{Deserialize, Serialize};

/// The most workers that one operator may run.
pub const WORKERS_MAX: usize = 64;
/// The most unpublished intervals that operators work on at once, however long the notice is.
pub const OPEN_INTERVALS_MAX: Interval = 64;

/// The usual [`Terms::notice_intervals`]: those of three hours, and 12 at least.
pub fn default_notice(interval_ms: u64) -> Interval {
    crate::schedule::intervals_in(12, interval_ms)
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
    /// The utility's key, which signs the rows that it wants in the roster.
    pub utility: PublicKey,
    /// The digest of the first roster. Later ones follow from it by amendments.
    pub first_roster: Hash,
    /// An amendment decided in interval `k` holds from `k + notice_intervals`. So this is also how many
    /// intervals may be undecided at once before operators stop taking reports.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub notice_intervals: Interval,
    /// The fewest meters that a total may cover: at least 50.
    pub meters_min: u32,
    /// The share of its enrolled meters that a district must count, in percent. Usually 25.
    pub coverage_min_percent: u8,
    /// One for each of [`Threshold::coalitions`], in that order.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub coalition_keys: Vec<Point>,
    /// The timetable.
    pub schedule: Schedule,
    /// Operator 1 first.
    #[cfg_attr(not(feature = "std"), borsh(deserialize_with = "crate::wire::read_list"))]
    #[cfg_attr(
        feature = "std",
        borsh(
            serialize_with = "super::early::write_members",
            deserialize_with = "super::early::read_members"
        )
    )]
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

    /// Which sums may be opened.
    pub fn rule(&self) -> Rule {
        Rule { meters_min: self.meters_min, coverage_min_percent: self.coverage_min_percent }
    }

    /// Checks every rule but the signatures, as a member does before it signs.
    pub fn check(&self) -> Result<Threshold, CommitteeError> {
        if self.version != VERSION {
            return Err(wire::DecodeError::Version(self.version).into());
        }
        let threshold = Threshold::new(self.members.len())?;
        require(self.meters_min >= METERS_MIN, "meters_min must be at least 50")?;
        require(self.coverage_min_percent <= 100, "coverage_min_percent must be at most 100")?;
        require(self.notice_intervals >= 1, "notice_intervals must be at least 1")?;
        require(self.schedule.interval_ms > 0, "schedule.interval_ms must be above 0")?;
        require(self.schedule.cutoff_ms > 0, "schedule.cutoff_ms must be above 0")?;
        require(self.schedule.window_ms < self.schedule.cutoff_ms, "the window must end before the cutoff")?;

        require(self.coalition_keys.len() == threshold.coalitions().count(), "each coalition needs one key")?;
        require(are_distinct(&self.coalition_keys), "two coalitions have the same key")?;
        require(
            self.coalition_keys.iter().all(Point::is_usable),
            "a coalition key is not a usable group element",
        )?;

        #[cfg(feature = "std")]
        require(self.has_one_reading(), "operator 1's authority begins with six zeros; make it another")?;

        let slices = self.members[0].workers.len();
        require((1..=WORKERS_MAX).contains(&slices), "an operator runs 1 to 64 workers")?;
        require(
            self.members.iter().all(|m| m.workers.len() == slices),
            "all operators must run equally many workers",
        )?;
        let keys = self.members.iter().flat_map(|m| m.workers.iter().map(|w| w.link_key).chain([m.key]));
        let keys: Vec<_> = keys.collect();
        require(
            keys.iter().all(PublicKey::is_usable) && are_distinct(&keys),
            "a member's key is unusable, or is used twice",
        )?;
        Ok(threshold)
    }

    /// Checks that these terms can be those of the epoch after `previous`.
    pub fn may_follow(&self, previous: &Committee) -> Result<(), CommitteeError> {
        let old = previous.terms();
        require(
            Some(self.epoch) == old.epoch.checked_add(1) && self.previous == previous.fingerprint(),
            "it is not the next epoch of this committee",
        )?;
        #[cfg(feature = "std")]
        require(old.is_early() || !self.is_early(), "it is in an earlier form than the committee before it")?;
        let fixed = |Self { schedule, notice_intervals, first_roster, .. }: &Self| {
            (schedule.first_close_ms, schedule.interval_ms, *notice_intervals, *first_roster)
        };
        require(
            fixed(self) == fixed(old),
            "the first close, the interval, the notice and the first roster cannot change",
        )?;
        require(
            self.coalition_keys.iter().all(|key| !old.coalition_keys.contains(key)),
            "every coalition key must be new",
        )
    }

    /// Each coalition, with its public key.
    pub fn keys_by_coalition(&self, threshold: Threshold) -> impl Iterator<Item = (OperatorSet, Point)> {
        threshold.coalitions().zip(self.coalition_keys.iter().copied())
    }
}

/// There are 650 keys at most, and a set would cost a meter kilobytes of flash.
fn are_distinct<T: PartialEq>(keys: &[T]) -> bool {
    keys.iter().enumerate().all(|(index, key)| !keys[..index].contains(key))
}

/// Nobody reads the rule on a microcontroller, and the texts would cost it flash.
#[inline(always)]
fn require(holds: bool, rule: &'static str) -> Result<(), CommitteeError> {
    if holds { Ok(()) } else { Err(CommitteeError::Rule(if cfg!(target_os = "none") { "" } else { rule })) }
}

/// One operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// For people to read.
    #[borsh(deserialize_with = "crate::wire::read_text")]
    pub name: String,
    /// Signs batches, answers and totals.
    pub key: PublicKey,
    /// The hash of the one certificate authority that clients trust at its URLs. Without it, they trust the public ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<Hash>,
    /// One for each slice of the meters. The first leads: it opens the sums and signs the totals.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub workers: Vec<Worker>,
    /// Whether it signed its terms in [the early form](Terms::is_early).
    #[cfg(feature = "std")]
    #[serde(skip)]
    #[borsh(skip)]
    pub is_early: bool,
}

/// What a card calls the certificate authority with this certificate, in DER.
pub fn authority_hash(certificate: &[u8]) -> Hash {
    gridsum_crypto::hash("gridsum/1 authority", &[certificate])
}

/// One process of an operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Worker {
    /// Authenticates its links and signs its votes.
    pub link_key: PublicKey,
    /// Where other workers reach it, as `host:port`.
    #[borsh(deserialize_with = "crate::wire::read_text")]
    pub peer_address: String,
    /// Where readers reach its mirror, as `https://host:port`. Meters' datagrams go to the same host and port.
    #[borsh(deserialize_with = "crate::wire::read_text")]
    pub url: String,
    /// Where gateways and the utility upload to it, as `https://host:port`.
    #[borsh(deserialize_with = "crate::wire::read_text")]
    pub upload_url: String,
}
