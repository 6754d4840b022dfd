//! The roster: which meters there are, their keys, and where they belong.

use crate::cover::Count;
use crate::label::Label;
use crate::wire::{self, DecodeError};
use crate::{Hash, MeterId};
use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::ops::RangeInclusive;
use gridsum_crypto::Point;
use gridsum_crypto::dealing::Width;
use serde::{Deserialize, Serialize};

/// The most districts in a roster. One message must hold a sum for each.
pub const DISTRICTS_MAX: usize = 1 << 17;
/// The longest name of a district, in bytes.
pub const DISTRICT_NAME_MAX: usize = 100;
/// The most meters in a roster. It keeps any total far inside a signed 64-bit number.
pub const METERS_MAX: usize = 1 << 27;

pub(crate) const DISTRICT_TAG: &str = "gridsum/1 district";

/// Districts in order of name, each with its meters in rising order, and no meter twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    districts: Vec<District>,
    digest: Hash,
}

impl Roster {
    /// Sorts meters into their districts.
    pub fn new<'a>(meters: impl IntoIterator<Item = (&'a str, Enrolment)>) -> Result<Self, RosterError> {
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for (name, enrolment) in meters {
            by_name.entry(name).or_default().push(enrolment);
        }
        let district = |(name, mut meters): (&str, Vec<Enrolment>)| {
            meters.sort_unstable_by_key(|enrolment| enrolment.meter);
            District { name: name.into(), meters }
        };
        Self::from_districts(by_name.into_iter().map(district).collect())
    }

    /// Checks districts that are already in order.
    pub fn from_districts(districts: Vec<District>) -> Result<Self, RosterError> {
        Self::check(&districts).map(|()| Self::named(districts))
    }

    /// The same, for one who has hashed them already.
    #[cfg(feature = "std")]
    pub(crate) fn with_digest(districts: Vec<District>, digest: Hash) -> Result<Self, RosterError> {
        Self::check(&districts).map(|()| Self { districts, digest })
    }

    fn check(districts: &[District]) -> Result<(), RosterError> {
        let count = districts.iter().map(|d| d.meters.len()).sum();
        if districts.len() > DISTRICTS_MAX || count > METERS_MAX {
            return Err(RosterError::TooLarge);
        }
        if let Some(bad) = districts.iter().find(|d| !(1..=DISTRICT_NAME_MAX).contains(&d.name.len())) {
            return Err(RosterError::Name(bad.name.clone()));
        }
        // Decoding millions of keys would be slow, and one that does not decode only shuts out its own meter.
        let is_open = |e: &&Enrolment| [e.signing_key, e.exchange_key].contains(&Point::default());
        if let Some(open) = districts.iter().flat_map(|d| &d.meters).find(is_open) {
            return Err(RosterError::IdentityKey(open.meter));
        }
        let mut meters = Vec::with_capacity(count);
        meters.extend(districts.iter().flat_map(|d| &d.meters).map(|e| e.meter));
        meters.sort_unstable();
        if let Some(pair) = meters.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(RosterError::Twice(pair[0]));
        }
        let meters_sorted = districts.iter().all(|d| d.meters.is_sorted_by_key(|e| e.meter));
        if !meters_sorted || !districts.is_sorted_by(|a, b| a.name < b.name) {
            return Err(DecodeError::Malformed("the roster is out of order".into()).into());
        }
        Ok(())
    }

    /// Reads a roster file.
    pub fn decode(bytes: &[u8]) -> Result<Self, RosterError> {
        Self::from_districts(wire::decode_versioned(bytes)?)
    }

    /// Writes a roster file.
    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(&self.districts)
    }

    /// The same, with no copy in memory.
    pub fn write(&self, file: impl borsh::io::Write) -> borsh::io::Result<()> {
        borsh::to_writer(file, &(wire::VERSION, &self.districts))
    }

    /// Names this roster in the committee file, in batches and in totals.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// The districts, in the order of their statements.
    pub fn districts(&self) -> &[District] {
        &self.districts
    }

    /// Finds a meter, and the index of its district, by searching each district in turn.
    pub fn find(&self, meter: MeterId) -> Option<(usize, &Enrolment)> {
        self.districts.iter().enumerate().find_map(|(index, district)| Some((index, district.find(meter)?)))
    }

    pub(crate) fn named(districts: Vec<District>) -> Self {
        let digests: Vec<_> = districts.iter().map(|d| wire::digest(DISTRICT_TAG, d)).collect();
        Self { digest: Self::digest_of(&digests), districts }
    }

    pub(crate) fn digest_of(districts: &[Hash]) -> Hash {
        wire::digest("gridsum/1 roster", districts)
    }
}

/// One district and its meters.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct District {
    /// Its name.
    pub name: String,
    /// Its meters, in rising order.
    pub meters: Vec<Enrolment>,
}

impl District {
    /// Its figures before any report is counted.
    pub fn count(&self) -> Count {
        Count { enrolled: self.meters.len() as u64, counted: 0 }
    }

    /// Each meter, with this district's name.
    pub fn enrolments(&self) -> impl Iterator<Item = (&str, &Enrolment)> {
        self.meters.iter().map(|enrolment| (self.name.as_str(), enrolment))
    }

    /// Finds a meter of this district.
    pub fn find(&self, meter: MeterId) -> Option<&Enrolment> {
        self.meters.binary_search_by_key(&meter, |e| e.meter).ok().map(|position| &self.meters[position])
    }
}

/// What the committee knows of one meter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Enrolment {
    /// Its number.
    pub meter: MeterId,
    /// What it may report.
    pub class: Class,
    /// Verifies its reports.
    pub signing_key: Point,
    /// Its half of each Diffie-Hellman exchange.
    pub exchange_key: Point,
}

impl Enrolment {
    /// Whether a later row has another class or signing key, so that the two can overlap.
    pub fn is_replaced_by(&self, later: &Self) -> bool {
        (self.class, self.signing_key) != (later.class, later.signing_key)
    }

    /// The length of its encoding.
    pub const BYTES: usize = 73;
}

/// The range of a meter's readings, in net Wh an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    /// A signed 16-bit number.
    Household,
    /// A signed 32-bit number.
    Industrial,
}

impl Class {
    /// The width of its range proofs.
    pub const fn width(self) -> Width {
        match self {
            Self::Household => Width::Bits16,
            Self::Industrial => Width::Bits32,
        }
    }

    /// What a meter adds to its reading before dealing it, because range proofs start at zero.
    pub const fn shift(self) -> i64 {
        1 << (self.width().bits() - 1)
    }

    /// The readings that it allows.
    pub const fn range(self) -> RangeInclusive<i64> {
        -self.shift()..=self.shift() - 1
    }
}

/// Why a roster cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    /// Not a roster file.
    #[error(transparent)]
    Format(#[from] DecodeError),
    /// Past a limit.
    #[error("a roster holds at most {DISTRICTS_MAX} districts and {METERS_MAX} meters")]
    TooLarge,
    /// An empty or overlong name.
    #[error("district name {0:?} must be 1 to {DISTRICT_NAME_MAX} bytes long")]
    Name(String),
    /// A repeated meter.
    #[error("meter {} is enrolled twice", Label(*.0))]
    Twice(MeterId),
    /// A key whose secret everyone knows.
    #[error("a key of meter {} is all zeros; enrol the keys that the meter made", Label(*.0))]
    IdentityKey(MeterId),
}
