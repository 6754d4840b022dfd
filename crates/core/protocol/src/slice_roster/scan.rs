//! Makes one slice of any roster from the first roster's file and the changes since, without holding the other slices.
//!
//! It gives what [`crate::registry::Registry::roster`] gives. The file is read twice, because a district's digest
//! starts with its size, and the changes do not say which district a meter leaves.

use super::SliceRoster;
use super::district_hasher::DistrictHasher;
use super::reader::{RosterReader, ScanError};
use crate::amendment::Change;
use crate::committee::Committee;
use crate::roster::{Class, DISTRICTS_MAX, District, Enrolment, METERS_MAX, Roster};
use crate::{Hash, MeterId, Slice};
use foldhash::HashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Seek};

/// Checks that a file is the roster with this digest.
pub fn check_file(file: impl Read, digest: Hash) -> Result<(), ScanError> {
    RosterReader::new(file)?.finish(digest)
}

/// Does what [`Roster::decode`] does, and holds no copy of the file.
pub fn read_whole(file: impl Read) -> Result<Roster, ScanError> {
    /// A district's size is only the file's word, so no more room than this is made ahead of its rows.
    const ROWS_AHEAD_MAX: usize = 1 << 20;
    let (mut reader, mut districts) = (RosterReader::new(file)?, Vec::new());
    while let Some((name, size)) = reader.next_district()? {
        let mut meters = Vec::with_capacity(size.min(ROWS_AHEAD_MAX));
        while let Some(row) = reader.next_row()? {
            meters.push(row);
        }
        districts.push(District { name, meters });
    }
    Ok(Roster::with_digest(districts, reader.digest()?)?)
}

/// How many meters a file has, which must be the roster with this digest.
pub fn count_meters(file: impl Read, digest: Hash) -> Result<u64, ScanError> {
    let (mut reader, mut meters) = (RosterReader::new(file)?, 0);
    while let Some((_, size)) = reader.next_district()? {
        meters += size as u64;
    }
    reader.finish(digest).map(|()| meters)
}

/// The districts that have an industrial meter in a file, which must be the roster with this digest.
pub fn districts_with_industry(file: impl Read, digest: Hash) -> Result<BTreeSet<String>, ScanError> {
    let (mut reader, mut names) = (RosterReader::new(file)?, BTreeSet::new());
    while let Some((name, _)) = reader.next_district()? {
        while let Some(row) = reader.next_row()? {
            if row.class == Class::Industrial {
                names.insert(name);
                break;
            }
        }
    }
    reader.finish(digest).map(|()| names)
}

/// One of the committee's slices, of the roster that the changes make of its first. `file` holds that one.
pub fn scan<'a>(
    mut file: impl Read + Seek,
    changes: impl IntoIterator<Item = &'a Change>,
    committee: &Committee,
    slice: Slice,
) -> Result<SliceRoster, ScanError> {
    let (edits, first) = (Edits::new(changes), committee.terms().first_roster);
    file.rewind()?;
    let sizes = edits.sizes(RosterReader::new(&mut file)?, first)?;

    // A slice is within a few thousand meters of the average, unless the utility has chosen their numbers.
    let enrolled: usize = sizes.iter().map(|(_, size)| size).sum();
    let mut meters = Vec::with_capacity(enrolled.min(enrolled / usize::from(committee.slices()) + 20_000));
    let (mut extents, mut digests) = (Vec::new(), Vec::new());
    file.rewind()?;
    let mut reader = RosterReader::new(&mut file)?;
    let mut old = reader.next_district()?;
    for (name, size) in sizes {
        while old.as_ref().is_some_and(|(old, _)| *old < name) {
            old = reader.next_district()?;
        }
        let is_old = old.as_ref().is_some_and(|(old, _)| *old == name);
        let mut next_kept = || if is_old { edits.next_kept(&mut reader) } else { Ok(None) };
        let mut added = edits.added.get(name.as_str()).into_iter().flatten().peekable();
        let (mut kept, mut hasher, start) = (next_kept()?, DistrictHasher::new(&name, size), meters.len());
        for _ in 0..size {
            let row = match added.next_if(|added| kept.is_none_or(|kept| added.meter < kept.meter)) {
                Some(&&added) => added,
                None => std::mem::replace(&mut kept, next_kept()?).ok_or(ScanError::OtherRoster)?,
            };
            hasher.add(&row);
            if committee.slice_of(row.meter) == slice {
                meters.push(row);
            }
        }
        digests.push(hasher.finish());
        extents.push((name, size as u64, (meters.len() - start) as u32));
    }
    // The file may have been replaced since the first reading.
    reader.finish(first)?;
    Ok(SliceRoster::assemble(Roster::digest_of(&digests), extents, meters)?)
}

/// What some changes come to, whatever the roster.
struct Edits<'a> {
    /// Whether there is any change. Even a handover drops the first roster's empty districts.
    is_amended: bool,
    /// Each meter that they name, with the row that it is left with.
    named: HashMap<MeterId, Option<(&'a str, &'a Enrolment)>>,
    /// Those rows by district, in rising order.
    added: BTreeMap<&'a str, Vec<&'a Enrolment>>,
}

impl<'a> Edits<'a> {
    fn new(changes: impl IntoIterator<Item = &'a Change>) -> Self {
        let mut edits = Self { is_amended: false, named: HashMap::default(), added: BTreeMap::new() };
        for change in changes {
            edits.is_amended = true;
            if let Change::Roster(rows) = change {
                edits.named.extend(rows.remove.iter().map(|&meter| (meter, None)));
                edits.named.extend(rows.enrolments().map(|(name, row)| (row.meter, Some((name, row)))));
            }
        }
        for &(district, row) in edits.named.values().flatten() {
            edits.added.entry(district).or_default().push(row);
        }
        edits.added.values_mut().for_each(|rows| rows.sort_unstable_by_key(|row| row.meter));
        edits
    }

    /// The name and the size of each district that is left, in order.
    fn sizes(
        &self,
        mut reader: RosterReader<impl Read>,
        first: Hash,
    ) -> Result<Vec<(String, usize)>, ScanError> {
        let mut sizes: BTreeMap<_, _> =
            self.added.iter().map(|(&name, rows)| (name.to_owned(), rows.len())).collect();
        while let Some((name, first_size)) = reader.next_district()? {
            let size = sizes.entry(name).or_default();
            if self.named.is_empty() {
                *size += first_size;
                continue;
            }
            while self.next_kept(&mut reader)?.is_some() {
                *size += 1;
            }
        }
        reader.finish(first)?;
        let mut room = METERS_MAX;
        let fit = |(name, size): (String, usize)| {
            let size = size.min(room);
            room -= size;
            (size > 0 || !self.is_amended).then_some((name, size))
        };
        Ok(sizes.into_iter().filter_map(fit).take(DISTRICTS_MAX).collect())
    }

    /// The district's next meter that no change names.
    fn next_kept(&self, reader: &mut RosterReader<impl Read>) -> Result<Option<Enrolment>, ScanError> {
        loop {
            let row = reader.next_row()?;
            if row.is_none_or(|row| !self.named.contains_key(&row.meter)) {
                return Ok(row);
            }
        }
    }
}
