//! What the amendments make of the first roster: where each meter stands, or last stood.

use crate::MeterId;
use crate::amendment::Change;
use crate::roster::{DISTRICTS_MAX, District, Enrolment, METERS_MAX, Roster};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Every number that was ever enrolled. Rows are borrowed from the first roster and from the amendments.
#[derive(Clone, Debug)]
pub struct Registry<'a> {
    first: &'a Roster,
    /// The first roster's meters in rising order, each with the index of its district and its position there.
    index: Arc<Vec<(MeterId, u32, u32)>>,
    /// The numbers that an amendment has named.
    records: BTreeMap<MeterId, Record<'a>>,
    /// How many meters each district has. One that has none is left out.
    sizes: BTreeMap<&'a str, u64>,
}

/// What is known of one number.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// Where it is, or where it was until it was removed. Enrolling it anywhere else is a move.
    pub district: &'a str,
    /// `None` while it is removed.
    pub row: Option<&'a Enrolment>,
}

impl<'a> Registry<'a> {
    /// The registry before any amendment.
    pub fn new(first: &'a Roster) -> Self {
        let districts = first.districts().iter().zip(0..);
        let mut index = Vec::with_capacity(first.districts().iter().map(|d| d.meters.len()).sum());
        index.extend(
            districts.flat_map(|(d, at)| {
                d.meters.iter().zip(0..).map(move |(e, position)| (e.meter, at, position))
            }),
        );
        index.sort_unstable();
        let peopled = first.districts().iter().filter(|d| !d.meters.is_empty());
        let sizes = peopled.map(|d| (d.name.as_str(), d.meters.len() as u64)).collect();
        Self { first, index: index.into(), records: BTreeMap::new(), sizes }
    }

    /// Applies the next amendment. Any change applies to any roster, so one that was adopted never stops a node.
    pub fn apply(&mut self, change: &'a Change) {
        let Change::Roster(change) = change else { return };
        change.remove.iter().for_each(|&meter| self.remove(meter));
        for (district, row) in change.enrolments() {
            self.remove(row.meter);
            *self.sizes.entry(district).or_default() += 1;
            self.records.insert(row.meter, Record { district, row: Some(row) });
        }
    }

    /// The roster as it now stands. A district goes with its last meter.
    ///
    /// No honest operator signs for rows past the limits on districts and meters. Should a history hold some all the
    /// same, whatever comes last in the roster's order is left out.
    pub fn roster(&self) -> Roster {
        Roster::named(self.districts().collect())
    }

    /// That roster's districts, each made only when it is asked for.
    pub fn districts(&self) -> impl Iterator<Item = District> {
        let mut amended = BTreeMap::<_, Vec<&Enrolment>>::new();
        for record in self.records.values() {
            amended.entry(record.district).or_default().extend(record.row);
        }
        let (first, mut room) = (self.first.districts(), METERS_MAX);
        let make = move |(&name, &size): (&&str, &u64)| {
            let old =
                first.binary_search_by_key(&name, |it| &it.name).map_or(&[][..], |at| &first[at].meters);
            let mut meters = Vec::<Enrolment>::with_capacity(size as usize);
            meters.extend(old.iter().filter(|e| !self.records.contains_key(&e.meter)));
            meters.extend(amended.get(name).into_iter().flatten().copied());
            meters.sort_by_key(|enrolment| enrolment.meter);
            meters.truncate(room);
            room -= meters.len();
            (!meters.is_empty()).then(|| District { name: name.to_owned(), meters })
        };
        self.sizes.iter().filter_map(make).take(DISTRICTS_MAX)
    }

    /// Finds a number that was ever enrolled.
    pub fn find(&self, meter: MeterId) -> Option<Record<'a>> {
        self.records.get(&meter).copied().or_else(|| self.find_first(meter))
    }

    /// Finds a number as the first roster has it.
    pub fn find_first(&self, meter: MeterId) -> Option<Record<'a>> {
        let found = self.index.binary_search_by_key(&meter, |(meter, ..)| *meter).ok()?;
        let (district, row) = self.first_row(self.index[found]);
        Some(Record { district, row: Some(row) })
    }

    /// The first roster's rows in order of meter. Looking millions up in that order spares most misses of the cache.
    pub fn first_rows(&self) -> impl Iterator<Item = (&'a str, &'a Enrolment)> {
        self.index.iter().map(|entry| self.first_row(*entry))
    }

    fn first_row(&self, (_, district, position): (MeterId, u32, u32)) -> (&'a str, &'a Enrolment) {
        let home = &self.first.districts()[district as usize];
        (&home.name, &home.meters[position as usize])
    }

    /// The numbers that an amendment has named.
    pub fn amended(&self) -> &BTreeMap<MeterId, Record<'a>> {
        &self.records
    }

    /// How many meters are enrolled in each district that has any.
    pub fn sizes(&self) -> &BTreeMap<&'a str, u64> {
        &self.sizes
    }

    fn remove(&mut self, meter: MeterId) {
        let Some(Record { district, row: Some(_) }) = self.find(meter) else { return };
        self.records.insert(meter, Record { district, row: None });
        if let Some(size) = self.sizes.remove(district).filter(|size| *size > 1) {
            self.sizes.insert(district, size - 1);
        }
    }
}
