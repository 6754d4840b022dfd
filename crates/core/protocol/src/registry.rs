//! What the amendments make of the first roster: where each meter stands, and whether it gives cover.
//!
//! The utility alone may add, remove and rekey meters, at once. That can only take cover away: a row that it
//! touches is no longer *vouched*, and a district's *size* stays as the operators last approved it. A number also
//! keeps its district for good, even while it is removed. Only a [`Consent`] vouches, resizes or moves.

use crate::MeterId;
use crate::amendment::{Change, Place, RosterChange};
use crate::consent::{Consent, Vouching};
use crate::roster::{DISTRICTS_MAX, District, Enrolment, METERS_MAX, Roster};
use std::collections::BTreeMap;

/// Every number that was ever enrolled. Rows are borrowed from the first roster and from the amendments.
#[derive(Clone, Debug)]
pub struct Registry<'a> {
    first: &'a Roster,
    /// The first roster's meters in rising order, each with the index of its district.
    index: Vec<(MeterId, usize)>,
    /// The numbers that an amendment has named.
    records: BTreeMap<MeterId, Record<'a>>,
    /// How many amendments have been applied.
    applied: u64,
}

/// What is known of one number.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// Where it belongs, even while it is removed.
    pub district: &'a str,
    /// `None` while it is removed.
    pub row: Option<&'a Enrolment>,
    /// The utility's latest row for it, if that is for another district.
    pub moving: Option<(&'a str, &'a Enrolment)>,
    /// Whether it counts towards its district's size.
    approved: bool,
    /// Implies that it is approved and has a row.
    vouched: bool,
    /// The last amendment in which the utility named it.
    named_by: Option<u64>,
}

impl<'a> Registry<'a> {
    /// Every meter of the first roster is vouched, since all operators signed it.
    pub fn new(first: &'a Roster) -> Self {
        let districts = first.districts().iter().enumerate();
        let mut index: Vec<_> =
            districts.flat_map(|(at, d)| d.meters.iter().map(move |e| (e.meter, at))).collect();
        index.sort_unstable();
        Self { first, index, records: BTreeMap::new(), applied: 0 }
    }

    /// Applies the next amendment. Operators adopt amendments without a roster at hand, so this cannot fail.
    pub fn apply(&mut self, change: &'a Change) {
        match change {
            Change::Roster(change) => self.change(change),
            Change::Consent(consent) => self.consent(consent),
            Change::Committee(_) => {}
        }
        self.applied += 1;
    }

    /// The roster as it now stands. A district goes once it has neither meters nor a size, and so does whatever
    /// lies past the limits on districts and meters.
    pub fn roster(&self) -> Roster {
        let mut by_name = BTreeMap::new();
        for district in self.first.districts() {
            let untouched = district.meters.iter().filter(|e| !self.records.contains_key(&e.meter));
            by_name.insert(
                district.name.as_str(),
                District::vouched(&district.name, untouched.copied().collect()),
            );
        }
        for (meter, record) in &self.records {
            let empty = || District::vouched(record.district, Vec::new());
            let district = by_name.entry(record.district).or_insert_with(empty);
            district.meters.extend(record.row);
            district.size += u64::from(record.approved);
            if record.row.is_some() && !record.vouched {
                district.unvouched.push(*meter);
            }
        }
        let mut room = METERS_MAX;
        let finish = |mut district: District| {
            district.meters.sort_by_key(|enrolment| enrolment.meter);
            district.meters.truncate(room);
            room -= district.meters.len();
            let last = district.meters.last().map(|enrolment| enrolment.meter);
            district.unvouched.retain(|meter| Some(*meter) <= last);
            (district.size > 0 || !district.meters.is_empty()).then_some(district)
        };
        let mut districts: Vec<_> = by_name.into_values().filter_map(finish).collect();
        // Those that the utility alone has made go first, or it could crowd out all the real ones.
        districts.sort_by_key(|district| district.size == 0);
        districts.truncate(DISTRICTS_MAX);
        districts.sort_by(|a, b| a.name.cmp(&b.name));
        Roster::named(districts)
    }

    /// Finds a number that was ever enrolled.
    pub fn find(&self, meter: MeterId) -> Option<Record<'a>> {
        self.records.get(&meter).copied().or_else(|| {
            let position = self.index.binary_search_by_key(&meter, |(meter, _)| *meter).ok()?;
            let home = &self.first.districts()[self.index[position].1];
            let (district, row) = (home.name.as_str(), home.find(meter));
            Some(Record { district, row, moving: None, approved: true, vouched: true, named_by: None })
        })
    }

    /// The size of each district that has ever had a meter, whether or not the roster has room for it.
    pub fn sizes(&self) -> BTreeMap<&'a str, u64> {
        let untouched =
            |d: &District| d.meters.iter().filter(|e| !self.records.contains_key(&e.meter)).count();
        let districts = self.first.districts().iter();
        let mut sizes: BTreeMap<_, _> = districts.map(|d| (d.name.as_str(), untouched(d) as u64)).collect();
        for record in self.records.values() {
            *sizes.entry(record.district).or_default() += u64::from(record.approved);
        }
        sizes
    }

    /// The rows that wait for the operators' consent, in order of meter.
    pub fn waiting(&self) -> impl Iterator<Item = Waiting<'a>> {
        self.records.iter().filter_map(|(&meter, record)| {
            let (kind, district, row) = match (record.moving, record.row) {
                (Some((to, row)), _) => (Kind::Moved { from: record.district }, to, Some(row)),
                (None, None) if record.approved => (Kind::Removed, record.district, None),
                (None, Some(_)) if !record.approved => (Kind::Added, record.district, record.row),
                (None, Some(_)) if !record.vouched => (Kind::Changed, record.district, record.row),
                _ => return None,
            };
            Some(Waiting { meter, kind, district, row })
        })
    }

    fn change(&mut self, change: &'a RosterChange) {
        let named_by = Some(self.applied);
        for &meter in &change.remove {
            if let Some(record) = self.record(meter) {
                *record = Record { row: None, moving: None, vouched: false, named_by, ..*record };
            }
        }
        for (district, row) in change.enrolments() {
            let record = match self.find(row.meter) {
                None => Record {
                    district,
                    row: Some(row),
                    moving: None,
                    approved: false,
                    vouched: false,
                    named_by,
                },
                Some(old) if old.district != district => {
                    Record { moving: Some((district, row)), named_by, ..old }
                }
                Some(old) => {
                    let vouched = old.vouched && old.row == Some(row);
                    Record { row: Some(row), moving: None, vouched, named_by, ..old }
                }
            };
            self.records.insert(row.meter, record);
        }
    }

    /// A row that the utility has named since the review is not the row that was shown, so it is not vouched. It
    /// is approved all the same, or the utility could pick which half of a consent takes effect, and shrink a district.
    fn consent(&mut self, consent: &'a Consent) {
        for &meter in &consent.release {
            if let Some(record) = self.record(meter) {
                (record.approved, record.vouched) = (false, false);
            }
        }
        for (district, meter) in consent.vouched() {
            let Some(record) = self.record(meter) else { continue };
            if let Some((_, row)) = record.moving.take_if(|(to, _)| *to == district) {
                record.row = Some(row);
            }
            let was_shown = record.named_by.is_none_or(|sequence| sequence < consent.seen.sequence);
            (record.district, record.approved) = (district, true);
            record.vouched = was_shown && record.row.is_some();
        }
    }

    fn record(&mut self, meter: MeterId) -> Option<&mut Record<'a>> {
        let record = self.find(meter)?;
        Some(self.records.entry(meter).or_insert(record))
    }
}

/// One row that waits for consent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waiting<'a> {
    /// The meter.
    pub meter: MeterId,
    /// What the utility did.
    pub kind: Kind<'a>,
    /// Where it is to stand, or where it stood until it was removed.
    pub district: &'a str,
    /// Its class and keys, unless it was removed.
    pub row: Option<&'a Enrolment>,
}

/// Why a row waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind<'a> {
    /// It is counted, but gives no cover and adds nothing to the size.
    Added,
    /// It has other keys or another class, or was removed and came back. It is counted, but gives no cover.
    Changed,
    /// It still counts towards the size.
    Removed,
    /// It stays as it was until the operators consent.
    Moved {
        /// Where it is meanwhile.
        from: &'a str,
    },
}

impl Consent {
    /// The consent to exactly these rows, which waited when the history ended at `seen`.
    pub fn to<'a>(rows: impl IntoIterator<Item = Waiting<'a>>, seen: Place) -> Self {
        let (mut release, mut by_district) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for Waiting { meter, kind, district, .. } in rows {
            match kind {
                Kind::Removed => release.push(meter),
                _ => by_district.entry(district).or_default().push(meter),
            }
        }
        let group = |(district, meters): (&str, _)| Vouching { district: district.to_owned(), meters };
        Self { seen, release, vouch: by_district.into_iter().map(group).collect() }
    }
}
