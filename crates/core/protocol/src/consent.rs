//! A consent: the operators' approval of rows that the utility has changed.
//!
//! Five people take days to sign, and the utility goes on amending meanwhile. So a consent does not say where in
//! the history it belongs. It says how much of the history its signers had seen, and vouches for nothing later.

use crate::amendment::Place;
use crate::keys::{Endorsement, SigningKey};
use crate::{Hash, MeterId, Operator, wire};
use alloc::string::String;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};

/// The most rows in one consent. With a name for each of 8,192 districts, it still fits in one amendment.
pub const CONSENT_ROWS_MAX: usize = 80_000;

/// What a quorum of operators sign. It is adopted whole or not at all, so sizes change exactly as they were shown.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Consent {
    /// The end of the history that was reviewed. Its hash binds the deployment, the committee and every row's keys.
    pub seen: Place,
    /// Meters that no longer count towards their district's size.
    pub release: Vec<MeterId>,
    /// Meters that are vouched for, by district.
    pub vouch: Vec<Vouching>,
}

impl Consent {
    /// What operators compare, and sign.
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 consent", self)
    }

    /// One operator's signature.
    pub fn sign(&self, operator: Operator, key: &SigningKey) -> Endorsement {
        Endorsement { operator, signature: key.sign(&self.digest()) }
    }

    /// Each meter that is vouched for, with its district.
    pub fn vouched(&self) -> impl Iterator<Item = (&str, MeterId)> {
        self.vouch.iter().flat_map(|group| group.meters.iter().map(|meter| (group.district.as_str(), *meter)))
    }
}

/// Meters that the operators accept as real, and as standing in this district.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vouching {
    /// The district's name.
    pub district: String,
    /// Their numbers.
    pub meters: Vec<MeterId>,
}
