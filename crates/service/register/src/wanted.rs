//! The utility's side: which rows bring the roster to the one that it wants, and when to hand each in.
//!
//! Nothing is kept between two plans. Each is worked out from the file, the history and the time, so a command that is
//! killed forgets nothing. Nodes judge its rows like any others.
//!
//! A row holds a notice after its adoption, and a swapped meter's former keys count for one notice more, unless another
//! change comes first. So a swap is handed in for that overlap to lie around its date, and other rows give way to it.

use crate::RowChange;
use crate::roster_csv::{WantedLine, WantedRoster};
use anyhow::bail;
use gridsum_protocol::amendment::Change;
use gridsum_protocol::label::Label;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{District, Roster};
use gridsum_protocol::{Interval, MeterId};
use rayon::prelude::*;
use std::collections::{BTreeSet, HashMap, HashSet};

/// All that a plan rests on, beside the file.
pub struct Situation<'a> {
    /// The first roster.
    pub first: &'a Roster,
    /// Every change that has been adopted, in order.
    pub adopted: &'a [&'a Change],
    /// How many of the last of those were adopted together and overlap, or 0.
    pub overlapping: usize,
    /// The next interval to close, which adopts what is handed in now.
    pub now: Interval,
    /// How many intervals later that holds.
    pub notice: u64,
    /// How many liars can each put it off by an interval.
    pub faults: u64,
    /// Dated rows are shown to the operators so many intervals before their date.
    pub foresight: u64,
}

/// What to do now. No meter is in two of the lists.
#[derive(Debug, Default)]
pub struct Plan<'a> {
    /// The rows to apply for.
    pub due: Vec<RowChange<'a>>,
    /// Rows that would be due, but would end the overlap of a swap whose date is near.
    pub deferred: Vec<RowChange<'a>>,
    /// Rows whose date is to come, soonest first, with that interval.
    pub dated: Vec<(Interval, RowChange<'a>)>,
    /// How many of those are near enough for the operators to see.
    pub foreseen: usize,
    /// Whether a change that came at any other time than this plan's could cut a swap's overlap short.
    pub guards_overlap: bool,
}

impl<'a> Plan<'a> {
    /// `registry` is what the situation's changes make of its first roster.
    pub fn new(wanted: &'a WantedRoster, registry: &Registry, at: &Situation) -> anyhow::Result<Self> {
        let unmet = |lines: &'a [WantedLine]| {
            // Once the dated line is met, the one before it is history.
            let first_unmet = lines.iter().rposition(|it| is_met(registry, it.row())).map_or(0, |at| at + 1);
            Some(&lines[first_unmet..]).filter(|lines| !lines.is_empty())
        };
        let unmet: Vec<_> =
            wanted.lines().par_chunk_by(|a, b| a.meter == b.meter).filter_map(unmet).collect();
        let holds = at.now + at.notice;
        let lead = (at.notice / 3).max(at.faults + 1).min(at.notice);
        let reach = (2 * at.notice / 3).max(lead);
        let swap_date = |line: &WantedLine| line.from.filter(|_| is_swap(registry, line.row()));
        let is_due = |line: &WantedLine, swap_lead| match swap_date(line) {
            Some(date) => date <= holds + swap_lead,
            None => line.from.is_none_or(|date| date <= holds),
        };
        let lines = || unmet.iter().copied().flatten();
        let absent = at.ever_enrolled().map(|(meter, _)| meter).filter(|meter| !wanted.names(*meter));
        let absent = BTreeSet::from_iter(absent.filter(|it| !is_met(registry, RowChange::Remove(*it))));
        let is_any_due = !absent.is_empty() || lines().any(|line| is_due(line, lead));

        // Swaps that are nearly due go along, so that they need no change of their own to end this one's overlap.
        let (mut plan, swap_lead) = (Self::default(), if is_any_due { reach } else { lead });
        plan.due.extend(absent.into_iter().map(RowChange::Remove));
        for lines in &unmet {
            match lines.iter().rfind(|line| is_due(line, swap_lead)) {
                Some(line) => {
                    plan.guards_overlap |= swap_date(line).is_some();
                    plan.due.push(line.row());
                }
                None => plan.dated.extend(lines.iter().filter_map(|line| Some((line.from?, line.row())))),
            }
        }
        plan.dated.sort_by_key(|(date, _)| *date);
        plan.foreseen = plan.dated.partition_point(|(date, _)| *date <= at.now.saturating_add(at.foresight));
        plan.refuse_former_keys(registry, at)?;

        if let Some(last) = at.last_swap_date(wanted, registry).filter(|last| holds < last + reach) {
            plan.guards_overlap = true;
            // The time after a swap's date is only slack, and is given up for another date.
            if holds < last || !lines().any(|line| line.from.is_some() && is_due(line, lead)) {
                plan.deferred = std::mem::take(&mut plan.due);
            }
        }
        Ok(plan)
    }

    /// A file that is older than the roster would bring back a key that may have been replaced for being stolen.
    fn refuse_former_keys(&self, registry: &Registry, at: &Situation) -> anyhow::Result<()> {
        let new_key = |row: &RowChange| {
            let RowChange::Enrol(_, new) = row else { return None };
            let old = registry.find(new.meter)?.row.map(|old| old.signing_key);
            (old != Some(new.signing_key)).then_some((new.meter, new.signing_key))
        };
        let rows = self.due.iter().chain(self.dated.iter().map(|(_, row)| row));
        let new: HashMap<_, _> = rows.filter_map(new_key).collect();
        if !new.is_empty()
            && let Some((meter, _)) = at.ever_enrolled().find(|(meter, key)| new.get(meter) == Some(key))
        {
            bail!(
                "it gives meter {} a key that has been replaced or removed, so it may be older than the roster. Export \
                 it again. If that key is to come back, enrol it with `gridsum roster change`",
                Label(meter)
            );
        }
        Ok(())
    }
}

impl Situation<'_> {
    fn ever_enrolled(&self) -> impl Iterator<Item = (MeterId, gridsum_crypto::Point)> {
        let first = self.first.districts().iter().flat_map(District::enrolments);
        first.chain(enrolments(self.adopted)).map(|(_, row)| (row.meter, row.signing_key))
    }

    /// The latest date among the swaps whose overlap the next change would end.
    fn last_swap_date(&self, wanted: &WantedRoster, registry: &Registry) -> Option<Interval> {
        let last = &self.adopted[self.adopted.len().saturating_sub(self.overlapping)..];
        let meters: HashSet<_> = enrolments(last).map(|(_, row)| row.meter).collect();
        let dated = wanted.lines().iter().filter(|line| line.from.is_some());
        dated
            .filter(|it| meters.contains(&it.meter) && is_met(registry, it.row()))
            .filter_map(|it| it.from)
            .max()
    }
}

fn enrolments<'a>(
    changes: &'a [&'a Change],
) -> impl Iterator<Item = (&'a str, &'a gridsum_protocol::roster::Enrolment)> {
    let rows = changes.iter().filter_map(|it| if let Change::Roster(rows) = it { Some(rows) } else { None });
    rows.flat_map(|rows| rows.enrolments())
}

fn is_met(registry: &Registry, row: RowChange) -> bool {
    let enrolled = registry.find(row.meter()).and_then(|it| Some(RowChange::Enrol(it.district, it.row?)));
    row == enrolled.unwrap_or(RowChange::Remove(row.meter()))
}

/// Whether a row gives an enrolled meter another signing key or class, so that its former row can count beside it.
pub fn is_swap(registry: &Registry, row: RowChange) -> bool {
    let RowChange::Enrol(_, new) = row else { return false };
    let old = registry.find(new.meter).and_then(|old| old.row);
    old.is_some_and(|old| (old.class, old.signing_key) != (new.class, new.signing_key))
}
