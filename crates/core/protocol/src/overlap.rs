//! The rule for overlaps: which rows that have been replaced still count in an interval.
//!
//! Each adoption's overlap lasts a notice at least, whatever is adopted meanwhile. Only a change that names the meter itself
//! ends its overlap sooner.

use crate::amendment::{Amendment, Change, Overlap, Place};
use crate::history::{Adoption, History};
use crate::roster::Enrolment;
use crate::slice_roster::SliceRoster;
use crate::{Interval, MeterId, wire};
use std::collections::{BTreeMap, HashSet};

/// An adoption, as it bears on the intervals in which `last` is the last that holds.
struct Recent<'a> {
    adoption: &'a Adoption,
    last: &'a Adoption,
}

impl History {
    /// The term before the oldest overlap that lasts in an interval, if any does.
    pub fn former_term(&self, interval: Interval) -> Option<Interval> {
        Some(self.term_of(self.holds_from(self.recent(interval).first()?.adoption) - 1))
    }

    /// The rows that count in an interval beside those of its roster, which is `present`. `before` is the same slice in its
    /// [former term](Self::former_term).
    pub fn former_rows(
        &self,
        interval: Interval,
        before: &SliceRoster,
        present: &SliceRoster,
    ) -> SliceRoster {
        let mut named = BTreeMap::new();
        for (meter, (new, overlaps)) in self.recent(interval).iter().flat_map(Recent::rows) {
            let (row, former) = named.entry(meter).or_insert((before.row(meter), None));
            *former = match std::mem::replace(row, new).zip(new).filter(|_| overlaps) {
                Some((old, new)) if old.is_replaced_by(new) => Some(*old),
                Some(_) => *former,
                None => None,
            };
        }
        let mut rows = Vec::from_iter(named.into_values().filter_map(|(_, former)| former));
        rows.sort_by_key(|row| before.slot(row.meter).unwrap_or(u32::MAX));
        let digest = wire::digest("gridsum/1 former rows", &rows);
        SliceRoster::assemble(digest, Vec::new(), rows)
            .expect("a map has no meter twice")
            .replaced_in(present)
    }

    /// The meters that were enrolled with an overlap, and for which no end to that has been adopted.
    pub fn overlapping_meters(&self) -> HashSet<MeterId> {
        self.overlapping_meters_at(self.next_place())
    }

    /// The same, as it was when the history ended at a place.
    pub fn overlapping_meters_at(&self, head: Place) -> HashSet<MeterId> {
        let last = self.adoptions().iter().rfind(|it| it.certificate.motion.head.sequence < head.sequence);
        let recent = self.recent(last.map_or(0, |it| self.holds_from(it)));
        let last = BTreeMap::from_iter(recent.iter().flat_map(Recent::rows));
        last.into_iter()
            .filter(|(_, (row, overlaps))| row.is_some() && *overlaps)
            .map(|(meter, _)| meter)
            .collect()
    }

    /// If an overlap has no end yet, the first interval in which any adoption ends them all.
    pub fn overlaps_end_due(&self) -> Option<Interval> {
        Some(self.holds_from(self.recent(Interval::MAX).iter().rfind(|it| it.has_overlap())?.adoption))
    }

    /// The first interval that can adopt a change without cutting an [`Overlap::UntilNextChange`] short of a notice.
    pub fn no_change_before(&self) -> Interval {
        let last = self.adoptions().iter().rfind(|it| !it.is_announcement());
        last.filter(|it| ends_at_next_change(it)).map_or(0, |it| self.holds_from(it))
    }

    /// The adoptions that hold in an interval, from the oldest whose overlap lasts.
    fn recent(&self, interval: Interval) -> Vec<Recent<'_>> {
        let holding = self.in_force(interval);
        let Some(last) = holding.iter().rfind(|it| !it.is_announcement()) else { return Vec::new() };
        let unended = holding.iter().skip(self.in_force(last.interval()).len());
        let recent = unended.map(|adoption| Recent { adoption, last });
        recent.skip_while(|it| !it.has_overlap()).collect()
    }
}

impl<'a> Recent<'a> {
    fn has_overlap(&self) -> bool {
        self.adoption.amendments.iter().any(|it| self.overlaps(it))
    }

    fn overlaps(&self, amendment: &Amendment) -> bool {
        amendment.overlap() == Overlap::ForANotice
            || (self.adoption.interval() == self.last.interval() && ends_at_next_change(self.last))
    }

    /// Each meter that it names, with the row that it leaves it, and whether that overlaps.
    fn rows(&self) -> BTreeMap<MeterId, (Option<&'a Enrolment>, bool)> {
        let mut named = BTreeMap::new();
        for amendment in &self.adoption.amendments {
            let (Change::Roster(rows), overlaps) = (amendment.change(), self.overlaps(amendment)) else {
                continue;
            };
            named.extend(rows.remove.iter().map(|meter| (*meter, (None, overlaps))));
            named.extend(rows.enrolments().map(|(_, row)| (row.meter, (Some(row), overlaps))));
        }
        named
    }
}

fn ends_at_next_change(adoption: &Adoption) -> bool {
    adoption.amendments.last().is_some_and(|it| it.overlap() == Overlap::UntilNextChange)
}
