//! One slice of a roster: all that a worker, or the audit of its list, needs to know of the meters.

mod district_hasher;
mod reader;
mod scan;

pub use reader::ScanError;
pub use scan::{check_file, count_meters, districts_with_industry, read_whole, scan};

use crate::cover::Count;
use crate::lane::Slot;
use crate::roster::{Enrolment, Roster, RosterError};
use crate::{Hash, MeterId, wire};
use borsh::{BorshDeserialize, BorshSerialize, io};
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use std::hash::BuildHasher;
use std::ops::Range;

/// The meters of one slice, in roster order, so that each district is one range of slots.
#[derive(Clone, Debug)]
pub struct SliceRoster {
    digest: Hash,
    districts: Vec<SliceDistrict>,
    meters: Vec<Enrolment>,
    /// Each slot, under the hash of its meter's number. Keeping the numbers here too would take three times the room.
    slots: HashTable<Slot>,
    /// The utility chooses the meters' numbers. If it knew their hashes, it could make each lookup search them all.
    hasher: RandomState,
}

/// A district of the whole roster, which may have no meter in the slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SliceDistrict {
    /// Its name.
    pub name: String,
    /// Its enrolled meters, in all slices together.
    pub count: Count,
    /// Those of this slice.
    pub slots: Range<Slot>,
}

/// A district's name, how many meters it has in all, and how many of them are in the slice.
pub type Extent = (String, u64, u32);

impl SliceRoster {
    /// Takes from a roster that is in memory the meters that `serves` accepts. [`scan`] does the same for a file.
    pub fn new(roster: &Roster, serves: impl Fn(MeterId) -> bool) -> Self {
        let (mut meters, mut extents) = (Vec::new(), Vec::new());
        for district in roster.districts() {
            let start = meters.len();
            meters.extend(district.meters.iter().filter(|enrolment| serves(enrolment.meter)));
            extents.push((district.name.clone(), district.count().enrolled, (meters.len() - start) as u32));
        }
        meters.shrink_to_fit();
        Self::assemble(roster.digest(), extents, meters).expect("a roster has no meter twice")
    }

    /// Keeps only the meters that a later roster has too, with another signing key or class. In an overlap these rows
    /// still count. The result has a digest of its own, and one district.
    pub fn replaced_in(&self, later: &Self) -> Self {
        let is_replaced = |row: &&Enrolment| later.row(row.meter).is_some_and(|now| row.is_replaced_by(now));
        let meters = Vec::from_iter(self.meters.iter().filter(is_replaced).copied());
        let digest = wire::digest("gridsum/1 replaced rows", &(self.digest, later.digest));
        let extents = vec![("replaced".into(), meters.len() as u64, meters.len() as u32)];
        Self::assemble(digest, extents, meters).expect("a slice has no meter twice")
    }

    /// Puts a slice together, on the caller's word that the roster with this digest has it. The extents must cover the meters.
    ///
    /// A meter that is listed twice is in one slice both times, so the slices together check the whole roster for that.
    pub fn assemble(digest: Hash, extents: Vec<Extent>, meters: Vec<Enrolment>) -> Result<Self, RosterError> {
        let mut end = 0;
        let district = |(name, enrolled, here): Extent| {
            let start = end;
            end += here;
            SliceDistrict { name, count: Count { enrolled, counted: 0 }, slots: start..end }
        };
        let districts = extents.into_iter().map(district).collect();
        let (mut slots, number) =
            (HashTable::with_capacity(meters.len()), |slot| meters[slot as usize].meter);
        let hasher = RandomState::default();
        let hash = |meter: MeterId| hasher.hash_one(meter);
        for (&Enrolment { meter, .. }, slot) in meters.iter().zip(0..) {
            match slots.entry(hash(meter), |&other| number(other) == meter, |&other| hash(number(other))) {
                Entry::Vacant(vacant) => vacant.insert(slot),
                Entry::Occupied(_) => return Err(RosterError::Twice(meter)),
            };
        }
        Ok(Self { digest, districts, meters, slots, hasher })
    }

    /// The digest of the whole roster.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Every district of the roster, in the order of their statements.
    pub fn districts(&self) -> &[SliceDistrict] {
        &self.districts
    }

    /// The meters, by slot.
    pub fn meters(&self) -> &[Enrolment] {
        &self.meters
    }

    /// The meter in a slot, which must be one of this slice's.
    pub fn meter(&self, slot: Slot) -> &Enrolment {
        &self.meters[slot as usize]
    }

    /// Finds a meter.
    pub fn slot(&self, meter: MeterId) -> Option<Slot> {
        self.slots.find(self.hasher.hash_one(meter), |&slot| self.meter(slot).meter == meter).copied()
    }

    /// A meter's row.
    pub fn row(&self, meter: MeterId) -> Option<&Enrolment> {
        self.slot(meter).map(|slot| self.meter(slot))
    }

    /// The index of a slot's district.
    pub fn district_of(&self, slot: Slot) -> usize {
        self.districts.partition_point(|district| district.slots.end <= slot)
    }
}

impl BorshSerialize for SliceRoster {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let extents = self.districts.iter().map(|it| (&it.name, it.count.enrolled, it.slots.len() as u32));
        (self.digest, Vec::from_iter(extents), &self.meters).serialize(writer)
    }
}

/// A slice cannot be held against the roster's digest, so whoever reads one must know who wrote it.
impl BorshDeserialize for SliceRoster {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (digest, extents, count) = <(Hash, Vec<Extent>, u32)>::deserialize_reader(reader)?;
        if extents.iter().map(|(.., here)| u64::from(*here)).sum::<u64>() != u64::from(count) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "its districts do not add up"));
        }
        // Room that is set aside and never filled costs nothing, whereas growing would copy.
        let mut meters = Vec::new();
        meters.try_reserve_exact(count as usize)?;
        for _ in 0..count {
            meters.push(Enrolment::deserialize_reader(reader)?);
        }
        Self::assemble(digest, extents, meters).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::Class;
    use gridsum_crypto::Point;

    #[test]
    fn numbers_that_collide_in_one_table_do_not_collide_in_another() {
        let slice = |numbers: &[MeterId]| {
            let (key, class) = (Point([1; 32]), Class::Household);
            let row = |&meter: &MeterId| Enrolment { meter, class, signing_key: key, exchange_key: key };
            SliceRoster::assemble(Hash::default(), Vec::new(), numbers.iter().map(row).collect()).unwrap()
        };
        // A table of 100 has 128 buckets. It picks one by a hash's lowest bits, and tells entries apart by the highest.
        let (known, used_bits) = (slice(&[]).hasher, (0x7f << 57) | 0x7f);
        let numbers =
            Vec::from_iter((0..).filter(|it: &MeterId| known.hash_one(it) & used_bits == 0).take(100));
        let (slice, mut comparisons) = (slice(&numbers), 0);
        for &meter in &numbers {
            slice.slots.find(slice.hasher.hash_one(meter), |&slot| {
                comparisons += 1;
                slice.meter(slot).meter == meter
            });
        }
        assert!(comparisons < 2_500, "{comparisons} comparisons for 100 lookups");
    }
}
