//! One slice's inclusion list: checked against the statements and the roster, then kept to look reports up in.

use crate::finding::{Finding, Findings, Flaw};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::list::{Listed, Part};
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::totals::{Publication, Statement};
use gridsum_protocol::{MeterId, ReportId, Slice};
use rayon::prelude::*;

/// The listed report of each enrolled meter of one slice.
#[derive(Debug)]
pub struct List {
    pub slice: Slice,
    pub roster: SliceRoster,
    /// By slot.
    entries: Vec<Option<Entry>>,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    report: ReportId,
    /// Whether the report has been added to the audit.
    is_shown: bool,
}

impl List {
    /// A list with nothing on it.
    pub fn new(slice: Slice, roster: SliceRoster) -> Self {
        Self { slice, entries: vec![None; roster.meters().len()], roster }
    }

    /// Takes in the slice's part of each district's list, and returns what is wrong with each. The statements must be
    /// laid out as the roster is.
    pub fn fill(
        &mut self,
        committee: &Committee,
        publication: &Publication,
        parts: &[Vec<Listed>],
    ) -> Vec<Findings> {
        let (slice, roster, mut rest) = (self.slice, &self.roster, &mut self.entries[..]);
        let entries =
            roster.districts().iter().map(|it| rest.split_off_mut(..it.slots.len()).unwrap_or_default());
        let check = |(district, (entries, statement)): (usize, (&mut [Option<Entry>], &Statement))| {
            let mut findings = Findings::default();
            let part = statement.list.get(usize::from(slice));
            // A statement that lacks this part, though the system's does too, has been found at fault already.
            if part.is_none() && publication.slice_part(slice).is_none() {
                return findings;
            }
            let listed = parts.get(district).map_or(&[][..], Vec::as_slice);
            if part.is_some_and(|part| Part::of(listed) != *part) {
                findings.flaw(statement, Flaw::ListRoot { slice });
            }
            if let Some(pair) = listed.windows(2).find(|pair| pair[0].meter > pair[1].meter) {
                findings.flaw(statement, Flaw::Unsorted { slice, meter: pair[1].meter });
            }
            let slots = &roster.districts()[district].slots;
            for &Listed { meter, report } in listed {
                let Some(slot) = roster.slot(meter).filter(|slot| slots.contains(slot)) else {
                    let is_ours = committee.slice_of(meter) == slice;
                    let flaw =
                        if is_ours { Flaw::Stranger { meter } } else { Flaw::OtherSlice { slice, meter } };
                    findings.flaw(statement, flaw);
                    continue;
                };
                match &mut entries[(slot - slots.start) as usize] {
                    Some(_) => findings.push(Finding::ListedTwice { meter }),
                    vacant => *vacant = Some(Entry { report, is_shown: false }),
                }
            }
            findings
        };
        Vec::from_iter(entries).into_par_iter().zip(publication.districts()).enumerate().map(check).collect()
    }

    /// The meter's slot, if this report of it is listed.
    pub fn find(&self, meter: MeterId, report: &ReportId) -> Option<Slot> {
        let is_listed =
            |slot: &Slot| self.entries[*slot as usize].is_some_and(|entry| entry.report == *report);
        self.roster.slot(meter).filter(is_listed)
    }

    /// Notes that a slot's report has been added, and returns whether that is news.
    pub fn show(&mut self, slot: Slot) -> bool {
        self.entries[slot as usize]
            .as_mut()
            .is_some_and(|entry| !std::mem::replace(&mut entry.is_shown, true))
    }

    /// The slots whose listed reports have not been added.
    pub fn unshown(&self) -> impl Iterator<Item = Slot> {
        let slots = self.entries.iter().zip(0..);
        slots.filter(|(entry, _)| entry.is_some_and(|entry| !entry.is_shown)).map(|(_, slot)| slot)
    }
}
