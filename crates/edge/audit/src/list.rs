//! The inclusion lists: checked against the statements and the roster, then merged to look reports up in.

use crate::Published;
use crate::finding::{Finding, Findings, Flaw};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::list::Part;
use gridsum_protocol::roster::{Enrolment, Roster};
use gridsum_protocol::{Hash, MeterId, Slice};
use rayon::prelude::*;

/// Every listed report of an enrolled meter, in order of meter.
#[derive(Debug, Default)]
pub struct List {
    pub entries: Vec<Entry>,
    /// For each district, whether its list is without flaw. If not, adding it up would show nothing new.
    pub sound: Vec<bool>,
}

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub meter: MeterId,
    pub report: Hash,
    pub slice: Slice,
    pub district: u16,
    /// The meter's position in its district.
    position: u32,
}

impl Entry {
    pub fn enrolment<'a>(&self, roster: &'a Roster) -> &'a Enrolment {
        &roster.districts()[usize::from(self.district)].meters[self.position as usize]
    }
}

impl List {
    /// The statements must be laid out as the roster is.
    pub fn check(committee: &Committee, published: &Published, findings: &mut Findings) -> Self {
        let districts = 0..published.roster.districts().len();
        let checked: Vec<_> =
            districts.into_par_iter().map(|d| check_district(committee, published, d)).collect();
        let mut list = Self::default();
        for (entries, found) in checked {
            list.entries.extend(entries);
            list.sound.push(found.kept.is_empty());
            findings.append(found);
        }
        list.entries.par_sort_unstable_by_key(|entry| entry.meter);
        list.entries.dedup_by(|a, b| {
            let twice = a.meter == b.meter;
            if twice {
                findings.push(Finding::ListedTwice { meter: a.meter });
                list.sound[usize::from(a.district)] = false;
            }
            twice
        });
        list
    }

    /// The position of this report, if it is listed.
    pub fn find(&self, meter: MeterId, report: &Hash) -> Option<usize> {
        let position = self.entries.binary_search_by_key(&meter, |entry| entry.meter).ok()?;
        (self.entries[position].report == *report).then_some(position)
    }
}

fn check_district(committee: &Committee, published: &Published, district: usize) -> (Vec<Entry>, Findings) {
    let statement = &published.publication.statements[district];
    let enrolled = &published.roster.districts()[district].meters;
    let (mut entries, mut findings) = (Vec::new(), Findings::default());
    let mut flaw = |flaw| findings.flaw(statement, flaw);
    for (slice, part) in (0..=Slice::MAX).zip(&statement.list) {
        let listed = published.list(slice, district);
        if Part::of(listed) != *part {
            flaw(Flaw::ListRoot { slice });
        }
        if let Some(pair) = listed.windows(2).find(|pair| pair[0].meter > pair[1].meter) {
            flaw(Flaw::Unsorted { slice, meter: pair[1].meter });
        }
        for listed in listed {
            let meter = listed.meter;
            if committee.slice_of(meter) != slice {
                flaw(Flaw::OtherSlice { slice, meter });
            }
            let Ok(position) = enrolled.binary_search_by_key(&meter, |enrolment| enrolment.meter) else {
                flaw(Flaw::Stranger { meter });
                continue;
            };
            // A roster has too few districts and meters for either to be cut short.
            let (district, position) = (district as u16, position as u32);
            entries.push(Entry { meter, report: listed.report, slice, district, position });
        }
    }
    (entries, findings)
}
