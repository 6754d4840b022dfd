//! One worker's part of an interval's inclusion list.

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

    /// A meter's position among all the entries, and the id of its report. It searches each district.
    pub fn find(&self, meter: MeterId) -> Option<(usize, Hash)> {
        let mut before = 0;
        for (_, entries) in &self.districts {
            if let Ok(position) = entries.binary_search_by_key(&meter, |listed| listed.meter) {
                return Some((before + position, entries[position].report));
            }
            before += entries.len();
        }
        None
    }
}
