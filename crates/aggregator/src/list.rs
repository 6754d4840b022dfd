//! One worker's part of an interval's inclusion list.

use gridsum_protocol::answer::Verdict;
use gridsum_protocol::list::{Listed, Part};
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Hash, MeterId, Slice};

/// The reports that one worker counted, district by district.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct List {
    districts: Vec<(Part, Vec<Listed>)>,
}

impl List {
    /// Adds the next district's entries, which are sorted by meter.
    pub fn push(&mut self, entries: Vec<Listed>) {
        self.districts.push((Part::of(&entries), entries));
    }

    pub(crate) fn from_districts(districts: Vec<(Part, Vec<Listed>)>) -> Self {
        Self { districts }
    }

    /// Each district's entries, with their summary.
    pub fn districts(&self) -> &[(Part, Vec<Listed>)] {
        &self.districts
    }

    /// Whether this is the list that was published for a slice.
    pub fn matches(&self, publication: &Publication, slice: Slice) -> bool {
        let published =
            publication.districts().iter().map(|statement| statement.list.get(usize::from(slice)));
        published.eq(self.districts.iter().map(|(part, _)| Some(part)))
    }

    /// The verdict on a report, from the list alone.
    pub fn verdict(&self, district: usize, meter: MeterId, id: &Hash) -> Verdict {
        let entries = self.districts.get(district).map_or(&[][..], |(_, entries)| entries);
        match entries.binary_search_by_key(&meter, |listed| listed.meter) {
            Ok(position) if entries[position].report == *id => Verdict::Saved,
            Ok(_) => Verdict::Conflict,
            Err(_) => Verdict::Late,
        }
    }

    /// The same when the meter's district is not known, at the cost of searching each.
    pub fn search(&self, meter: MeterId, id: &Hash) -> Verdict {
        let mut verdicts = (0..self.districts.len()).map(|district| self.verdict(district, meter, id));
        verdicts.find(|verdict| *verdict != Verdict::Late).unwrap_or(Verdict::Late)
    }
}
