//! Drawing up the inclusion list, most of it ahead of time.
//!
//! Writing out and hashing two million entries takes a quarter of a second. So an idle round drafts the list from
//! the certificates that it has. The draft is only a cache: the decision is checked against it for every report,
//! and each district that differs is drawn again.

use super::OWNER;
use crate::params::DRAFT_STEP_METERS;
use crate::{Key, Table};
use gridsum_crypto::{Hash, merkle};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::list::{List, Listed, Part, page_leaves, slice_leaves};
use gridsum_protocol::slice_roster::SliceRoster;
use std::collections::BTreeSet;
use std::sync::Arc;

pub(crate) struct Draft {
    roster: Arc<SliceRoster>,
    districts: Vec<DistrictDraft>,
    /// Districts that have had new certificates since they were drawn. Until drafting begins that is any district, and
    /// there is no set, so that a burst does not pay for finding each report's.
    stale: Option<BTreeSet<usize>>,
}

#[derive(Clone, Default)]
struct DistrictDraft {
    part: Part,
    entries: Vec<Listed>,
    leaves: Vec<Hash>,
    /// The sum of the listed meters' class shifts.
    shift: i64,
}

/// The decided list.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Finished {
    pub list: Arc<List>,
    /// Stands for all of it.
    pub whole: Part,
    /// By district, the sum of the listed meters' class shifts.
    pub shifts: Vec<i64>,
}

impl Draft {
    pub fn new(roster: Arc<SliceRoster>) -> Self {
        Self { districts: vec![DistrictDraft::default(); roster.districts().len()], roster, stale: None }
    }

    /// Hears that a meter's report has been certified.
    pub fn mark_stale(&mut self, slot: Slot) {
        if let Some(stale) = &mut self.stale {
            stale.insert(self.roster.district_of(slot));
        }
    }

    /// Brings some of the draft up to date.
    pub fn step(&mut self, table: &mut Table, certified: impl Fn(&Table, Key) -> bool) {
        if table.len() == 0 {
            return;
        }
        let (mut meters, all) = (0, 0..self.districts.len());
        while meters < DRAFT_STEP_METERS
            && let Some(index) = self.stale.get_or_insert_with(|| all.clone().collect()).pop_last()
        {
            self.draw(index, table, &certified);
            meters += self.roster.districts()[index].slots.len();
        }
    }

    /// The list of exactly the `certified` reports.
    pub fn finish(&mut self, table: &mut Table, certified: impl Fn(Key) -> bool) -> Finished {
        let wrong = table.keys().filter(|&key| table.inclusion(key).listed != certified(key));
        for index in
            wrong.map(|key| self.roster.district_of(table.enrolled(table.slot(key)))).collect::<BTreeSet<_>>()
        {
            self.draw(index, table, |_, key| certified(key));
        }
        let counts = Vec::from_iter(self.districts.iter().map(|district| district.part.count));
        let pages = self.districts.iter().flat_map(|district| district.leaves.iter().copied());
        let whole = Part::of_slice(&slice_leaves(pages, &counts));
        let (districts, shifts) = self.districts.drain(..).map(|d| ((d.part, d.entries), d.shift)).unzip();
        Finished { list: Arc::new(List::from_districts(districts)), whole, shifts }
    }

    /// The list that [`Self::finish`] would give. Nothing is recorded.
    pub fn preview(roster: &SliceRoster, table: &Table, certified: impl Fn(Key) -> bool) -> List {
        let entry = |slot| {
            Some(Listed {
                meter: roster.meter(slot).meter,
                report: table.id(winner(slot, table, &certified)?),
            })
        };
        let mut list = List::default();
        roster.districts().iter().for_each(|it| list.push(it.slots.clone().filter_map(entry).collect()));
        list
    }

    /// Lists one district afresh, and records in the table which of its reports are listed.
    fn draw(&mut self, index: usize, table: &mut Table, certified: impl Fn(&Table, Key) -> bool) {
        let (roster, district) = (&self.roster, &mut self.districts[index]);
        let slots = roster.districts()[index].slots.clone();
        district.entries.clear();
        district.entries.reserve_exact(slots.len());
        district.shift = 0;
        for slot in slots {
            let winner = winner(slot, table, |key| certified(table, key));
            for slot in [slot].into_iter().chain(table.twin(slot)) {
                table.update(slot, |table, key| table.inclusion_mut(OWNER, key).listed = Some(key) == winner);
            }
            if let Some(key) = winner {
                district.entries.push(Listed { meter: roster.meter(slot).meter, report: table.id(key) });
                district.shift += roster.meter(slot).class.shift();
            }
        }
        district.leaves = page_leaves(&district.entries);
        district.part = Part { count: district.entries.len() as u32, root: merkle::root(&district.leaves) };
    }
}

/// The report that is listed for the meter with this slot.
fn winner(slot: Slot, table: &Table, certified: impl Fn(Key) -> bool) -> Option<Key> {
    // Only a restored operator, or more than `f` faults, can give a meter two. Everyone then picks the same.
    let winner_in = |slot| table.keys_of(slot).filter(|&key| certified(key)).min_by_key(|&key| table.id(key));
    // A former row counts only in place of the present one.
    winner_in(slot).or_else(|| table.twin(slot).and_then(winner_in))
}
