//! The utility's side: which rows bring the roster to the one that it wants, and when to hand each in.
//!
//! Nothing is kept between two plans. Each is worked out from the file, the history and the time, so a command that is
//! killed forgets nothing. Nodes judge its rows like any others.
//!
//! A row holds a notice after its adoption, and a swapped meter's former keys count for one notice more. So a swap is
//! handed in for that overlap to lie around its date. A line that will not hold as it is written is a [`Miss`].

use crate::RowChange;
use crate::roster_csv::{WantedLine, WantedRoster};
use crate::turns::{self, Need};
use anyhow::bail;
use gridsum_protocol::amendment::{Change, Overlap, RosterChange};
use gridsum_protocol::label::Label;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{District, Enrolment, Roster};
use gridsum_protocol::{Interval, MeterId};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// All that a plan rests on, beside the file.
pub struct Situation<'a> {
    /// The first roster.
    pub first: &'a Roster,
    /// Every change that has been adopted, in order.
    pub adopted: &'a [&'a Change],
    /// From when each of them holds.
    pub holding_from: &'a [Interval],
    /// The overlap of each of them.
    pub overlaps: &'a [Overlap],
    /// The rows that wait with the operators, and are to end a meter's former keys at once.
    pub at_once: &'a [RowChange<'a>],
    /// The intervals that adopted those which do not hold yet, announcements aside.
    pub adopted_in: &'a [Interval],
    /// From when the operators adopt the end of the overlaps, if there are any.
    pub overlaps_end_due: Option<Interval>,
    /// Any change that is adopted before this interval cuts an overlap short.
    pub no_change_before: Interval,
    /// From when they adopt a handover, if one is announced.
    pub handover_due: Option<Interval>,
    /// The next interval to close, which adopts what is handed in now.
    pub now: Interval,
    /// How many intervals later that holds.
    pub notice: u64,
    /// How many liars can each put it off by an interval.
    pub faults: u64,
    /// Dated rows are shown to the operators so many intervals before their date.
    pub foresight: u64,
    /// Whether a plan is made in every interval.
    pub is_followed: bool,
}

/// What to do now. No meter is in two of the lists.
#[derive(Debug, Default)]
pub struct Plan<'a> {
    /// The rows to apply for.
    pub due: Vec<RowChange<'a>>,
    /// Rows that would be due, but would take a turn that dated rows need.
    pub deferred: Vec<RowChange<'a>>,
    /// Rows whose date is to come, soonest first, with that interval.
    pub dated: Vec<(Interval, RowChange<'a>)>,
    /// How many of those are near enough for the operators to see.
    pub foreseen: usize,
    /// Whether a change that came at any other time than this plan's could keep a row from its date.
    pub is_timed: bool,
    /// For each row that has a date: its meter, that date, and the interval that is to adopt it.
    turns: Vec<(MeterId, Interval, Interval)>,
    doubts: Vec<(MeterId, Miss)>,
    now: Interval,
    notice: u64,
}

/// How a meter's lines will not hold as they are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miss {
    /// The row is dated for the first interval, and can hold only from the second.
    Late(Interval, Interval),
    /// The row is dated for this interval, and has been adopted for an earlier one.
    Early(Interval),
    /// The first of these lines has no date, and may have been written since the second was adopted. Either may be meant.
    Contradicted(u64, u64),
    /// The line has a key that has been replaced or removed, and is left out.
    FormerKey,
}

impl<'a> Plan<'a> {
    /// `registry` is what the situation's changes make of its first roster.
    ///
    /// A file that is older than the roster is refused, since it would bring back a key that may have been stolen.
    pub fn new(wanted: &'a WantedRoster, registry: &Registry, at: &Situation) -> anyhow::Result<Self> {
        let plan = Self::around_former_keys(wanted, registry, at)?;
        if let Some((meter, _)) = plan.doubts.iter().find(|(_, miss)| *miss == Miss::FormerKey) {
            bail!(
                "it gives meter {} a key that has been replaced or removed, so it may be older than the roster. Export \
                 it again. If that key is to come back, enrol it with `gridsum roster change`",
                Label(*meter)
            );
        }
        Ok(plan)
    }

    /// The same for a file that was sound once. A key that has been replaced since then costs no other line its turn.
    pub fn around_former_keys(
        wanted: &'a WantedRoster,
        registry: &Registry,
        at: &Situation,
    ) -> anyhow::Result<Self> {
        let by_meter = wanted.lines().par_chunk_by(|a, b| a.meter == b.meter);
        let unmet: Vec<_> = by_meter
            .filter(|lines| lines.iter().any(|it| it.from > Some(at.now) || !it.row().is_met(registry)))
            .collect();
        let (mut plan, past) =
            (Self { now: at.now, notice: at.notice, ..Self::default() }, Past::of(&unmet, at));
        let next = |lines: &&'a [WantedLine]| {
            let next = at.next_line(lines, registry, &past);
            next.inspect_err(|miss| plan.doubts.push((lines[0].meter, *miss))).ok()?
        };
        let lines = Vec::from_iter(unmet.iter().filter_map(next));
        let replanned = Vec::from_iter(unmet.iter().filter_map(|lines| replanned(lines, registry, &past)));
        lines.iter().try_for_each(|line| line.refuse_unread_date(at.now))?;
        let ever_enrolled =
            registry.first_rows().map(|(_, row)| row.meter).chain(registry.amended().keys().copied());
        let absent = ever_enrolled.filter(|meter| !wanted.names(*meter));
        let absent = BTreeSet::from_iter(absent.filter(|it| !RowChange::Remove(*it).is_met(registry)));
        let absent = absent.into_iter().map(|meter| (Need::Undated, RowChange::Remove(meter)));
        let mut rows =
            Vec::from_iter(absent.chain(lines.iter().map(|line| (need(line, registry), line.row()))));
        // Only one former key counts. So the device on the wall is enrolled again, or the next would end its overlap.
        let (mut restored, mut waiting) = (BTreeMap::new(), BTreeSet::new());
        for (meter, installed, date) in replanned {
            let since = past[&meter].key_since;
            // That puts the next device off by an interval, which its visit costs anyway. Liars can put off both.
            let latest = date.saturating_add(if installed.is_some() { 1 + at.faults } else { 0 });
            let is_in_time = at.now <= since && latest > at.now.saturating_add(at.notice);
            waiting.extend(is_in_time.then_some(meter));
            match installed {
                Some(row) if is_in_time => _ = restored.insert(meter, row),
                Some(_) if date <= at.now.max(since.saturating_add(at.notice)) => {}
                None if !is_in_time => {}
                _ => plan.doubts.push((meter, Miss::Early(date))),
            }
        }
        rows.retain(|(_, row)| !waiting.contains(&row.meter()));
        // Such a row may be met already, and only end an overlap. Its meter's other line comes after it.
        let still_wanted = |row: &RowChange| {
            let mut lines = wanted.lines_of(row.meter()).iter();
            let line = lines.find(|it| it.row() == *row && (it.from.is_none() || row.is_met(registry)))?;
            Some((line.meter, line.row()))
        };
        let at_once = BTreeMap::from_iter(at.at_once.iter().filter_map(still_wanted));
        rows.retain(|(_, row)| !at_once.contains_key(&row.meter()));
        restored.retain(|meter, _| !at_once.contains_key(meter));
        let urgent = at_once.values().map(|row| (Need::Undated, *row));
        let stale = at.with_former_keys(rows.iter().copied().chain(urgent), registry, &past);
        rows.retain(|(_, row)| !stale.contains(&row.meter()));
        plan.due.extend(at_once.into_values().filter(|row| !stale.contains(&row.meter())));
        plan.doubts.extend(stale.into_iter().map(|meter| (meter, Miss::FormerKey)));

        let earliest = Situation { now: at.now.max(at.no_change_before), ..*at };
        let turns = turns::allot(&rows.iter().map(|(need, _)| *need).collect(), &earliest);
        for (need, row) in rows {
            let turn = turns[&need];
            match need {
                Need::Undated if turn == at.now => plan.due.push(row),
                Need::Undated => plan.deferred.push(row),
                Need::Swap(date) | Need::Addition(date) | Need::Other(date) => {
                    if turn == at.now {
                        plan.due.push(row)
                    } else {
                        plan.dated.push((date, row))
                    }
                    plan.is_timed |= turn == at.now && matches!(need, Need::Swap(_));
                    plan.turns.push((row.meter(), date, turn));
                }
            }
        }
        plan.is_timed |= !plan.deferred.is_empty();
        plan.dated.sort_by_key(|(date, _)| *date);
        plan.foreseen = plan.dated.partition_point(|(date, _)| *date <= at.now.saturating_add(at.foresight));
        plan.due.extend(restored.into_values());
        Ok(plan)
    }

    /// Gives up the rows without a date for these meters, whose changes are newer than the file.
    pub fn leave_alone(&mut self, meters: &BTreeSet<MeterId>) {
        let dated = BTreeSet::from_iter(self.turns.iter().map(|(meter, ..)| *meter));
        for rows in [&mut self.due, &mut self.deferred] {
            rows.retain(|row| !meters.contains(&row.meter()) || dated.contains(&row.meter()));
        }
    }

    /// Goes on applying for those of the rows that wait which mend a [`Miss::Early`]. A person has handed them in.
    pub fn keep_remedies(&mut self, waiting: impl Iterator<Item = RowChange<'a>>) {
        let early = self.doubts.iter().filter(|(_, miss)| matches!(miss, Miss::Early(_)));
        let mut early = BTreeSet::from_iter(early.map(|(meter, _)| *meter));
        self.due.iter().for_each(|row| _ = early.remove(&row.meter()));
        let remedies = waiting.map(|row| (row.meter(), row)).filter(|(meter, _)| early.contains(meter));
        let remedies = BTreeMap::from_iter(remedies);
        self.dated.retain(|(_, row)| !remedies.contains_key(&row.meter()));
        self.foreseen = self.foreseen.min(self.dated.len());
        self.due.extend(remedies.into_values());
    }

    /// The lines that will not hold as they are written. `adopted_in` is the interval that has adopted the due rows, if any has.
    pub fn misses(&self, adopted_in: Option<Interval>) -> Vec<(MeterId, Miss)> {
        let late = |&(meter, date, turn): &(MeterId, Interval, Interval)| {
            let holds = adopted_in.filter(|_| turn == self.now).unwrap_or(turn).saturating_add(self.notice);
            (holds > date).then_some((meter, Miss::Late(date, holds)))
        };
        self.doubts.iter().copied().chain(self.turns.iter().filter_map(late)).collect()
    }
}

impl Situation<'_> {
    /// The meters to which these rows give a key that they have had before.
    ///
    /// But a swap that was undone, because its visit was put off, may be made again for a date after that.
    fn with_former_keys<'a>(
        &self,
        rows: impl Iterator<Item = (Need, RowChange<'a>)>,
        registry: &Registry,
        past: &HashMap<MeterId, Past>,
    ) -> BTreeSet<MeterId> {
        let new_key = |(need, row)| {
            let RowChange::Enrol(_, new) = row else { return None };
            let old = registry.find(new.meter)?.row.map(|old| old.signing_key);
            let is_made_again = match need {
                Need::Undated => false,
                Need::Swap(date) | Need::Addition(date) | Need::Other(date) => {
                    let Past { undone_key, key_since, .. } = &past[&new.meter];
                    *undone_key == Some(new.signing_key) && date.saturating_add(self.notice) > *key_since
                }
            };
            (old != Some(new.signing_key) && !is_made_again).then_some((new.meter, new.signing_key))
        };
        let new: HashMap<_, _> = rows.filter_map(new_key).collect();
        if new.is_empty() {
            return BTreeSet::new();
        }
        self.ever_enrolled()
            .filter(|(meter, key)| new.get(meter) == Some(key))
            .map(|(meter, _)| meter)
            .collect()
    }

    /// How many intervals before its date a swap's overlap is to begin.
    pub(crate) fn swap_lead(&self) -> u64 {
        (self.notice / 3).max(self.faults + 1).min(self.notice)
    }

    fn ever_enrolled(&self) -> impl Iterator<Item = (MeterId, gridsum_crypto::Point)> {
        let first = self.first.districts().iter().flat_map(District::enrolments);
        first
            .chain(pieces(self.adopted).flat_map(RosterChange::enrolments))
            .map(|(_, row)| (row.meter, row.signing_key))
    }

    /// Which of a meter's lines is to be handed in next, if any. Some line is not met.
    fn next_line<'a>(
        &self,
        lines: &'a [WantedLine],
        registry: &Registry,
        past: &HashMap<MeterId, Past>,
    ) -> Result<Option<&'a WantedLine>, Miss> {
        if let [lone @ WantedLine { from: Some(date), .. }] = lines
            && lone.row().is_met(registry)
        {
            let is_early = past[&lone.meter].end_of_former_row(self.notice).is_some_and(|end| end < *date);
            return if is_early { Err(Miss::Early(*date)) } else { Ok(None) };
        }
        let [plain, dated @ WantedLine { from: Some(date), .. }] = lines else { return Ok(lines.first()) };
        let (past, ahead) = (&past[&plain.meter], date.saturating_sub(self.now));
        if !dated.row().is_met(registry) {
            let lead = if is_swap(registry, dated.row()) { self.swap_lead() } else { 0 };
            return Ok(Some(if ahead.saturating_sub(lead) <= self.notice || plain.row().is_met(registry) {
                dated
            } else {
                plain
            }));
        }
        let overlap = if is_swap(registry, plain.row()) { self.notice } else { 0 };
        let was_put_off = *date > self.now.max(past.key_since.saturating_add(overlap));
        match plain.row() {
            RowChange::Remove(_) if past.has_come_back && *date >= self.now => Ok(None),
            RowChange::Remove(_) => Err(Miss::Contradicted(plain.number, dated.number)),
            RowChange::Enrol(_, row) if past.former_keys.contains(&row.signing_key) => {
                if was_put_off {
                    Err(Miss::Early(*date))
                } else {
                    Ok(None)
                }
            }
            // The dated line's turn has come, so the other is history, if it ever held.
            row if ahead <= self.notice.saturating_add(overlap) => {
                past.has_had(row).then_some(None).ok_or(Miss::Contradicted(plain.number, dated.number))
            }
            RowChange::Enrol(..) => Ok(Some(plain)),
        }
    }
}

/// What has been adopted for one meter.
#[derive(Default)]
struct Past {
    /// Each row or removal, and from when it held.
    rows: Vec<(Option<(String, Enrolment)>, Interval)>,
    key: Option<gridsum_crypto::Point>,
    /// From when it has had that key, or none.
    key_since: Interval,
    former_keys: Vec<gridsum_crypto::Point>,
    /// The key before that one.
    previous_key: Option<gridsum_crypto::Point>,
    /// Whether every row since that one has had an overlap.
    has_overlapped: bool,
    /// That key, if so, and if the meter went back from it to the key that it had replaced.
    undone_key: Option<gridsum_crypto::Point>,
    /// Whether it was last enrolled after a removal.
    has_come_back: bool,
}

impl Past {
    /// That of each of these meters that has a dated line.
    fn of(meters: &[&[WantedLine]], at: &Situation) -> HashMap<MeterId, Self> {
        let dated = meters.iter().filter(|lines| lines.iter().any(|line| line.from.is_some()));
        let mut all: HashMap<_, _> = dated.map(|lines| (lines[0].meter, Self::default())).collect();
        let first = at.first.districts().iter().flat_map(District::enrolments);
        let first = first.map(|(district, row)| (RowChange::Enrol(district, row), 0, Overlap::None));
        let later = (at.adopted.chunks(1).zip(at.holding_from).zip(at.overlaps)).flat_map(
            |((change, &from), &overlap)| {
                pieces(change).flat_map(RowChange::all_of).map(move |row| (row, from, overlap))
            },
        );
        for (row, from, overlap) in first.chain(later) {
            all.entry(row.meter()).and_modify(|past| past.note(row, from, overlap));
        }
        all
    }

    fn has_had(&self, row: RowChange) -> bool {
        self.rows
            .iter()
            .flat_map(|(place, _)| place)
            .any(|(district, it)| RowChange::Enrol(district, it) == row)
    }

    /// From when the row before the last need not count, if there was one.
    fn end_of_former_row(&self, notice: u64) -> Option<Interval> {
        let [.., (Some((_, former)), _), (last, from)] = &self.rows[..] else { return None };
        let is_swap = last.as_ref().is_some_and(|(_, last)| former.is_replaced_by(last));
        Some(from.saturating_add(if is_swap { notice } else { 0 }))
    }

    fn note(&mut self, row: RowChange, from: Interval, overlap: Overlap) {
        let place =
            if let RowChange::Enrol(district, row) = row { Some((district.into(), *row)) } else { None };
        let key = place.as_ref().map(|(_, row)| row.signing_key);
        self.rows.push((place, from));
        if key != self.key {
            self.undone_key = self.key.filter(|_| key.is_some() && key == self.previous_key);
            (self.previous_key, self.key_since, self.has_overlapped) = (self.key, from, true);
        }
        self.has_overlapped &= overlap != Overlap::None;
        self.undone_key.take_if(|_| !self.has_overlapped);
        self.has_come_back = self.key.is_none() && !self.former_keys.is_empty();
        self.former_keys.extend(std::mem::replace(&mut self.key, key));
        self.former_keys.retain(|former| Some(*former) != key);
    }
}

/// If a meter is to be swapped, and a swap for yet another device has been adopted: the meter, the row of the device on the wall
/// if the file has it, and the date.
fn replanned<'a>(
    lines: &'a [WantedLine],
    registry: &Registry,
    past: &HashMap<MeterId, Past>,
) -> Option<(MeterId, Option<RowChange<'a>>, Interval)> {
    let [plain @ .., dated @ WantedLine { from: Some(date), .. }] = lines else { return None };
    let (installed, past) = (plain.first().map(WantedLine::row), &past[&dated.meter]);
    let was_swapped = match installed {
        Some(RowChange::Enrol(_, row)) => past.previous_key == Some(row.signing_key),
        Some(RowChange::Remove(_)) => false,
        None => past.previous_key.is_some() && past.undone_key.is_none(),
    };
    (was_swapped && past.has_overlapped && is_swap(registry, dated.row())).then_some((
        dated.meter,
        installed,
        *date,
    ))
}

fn need(line: &WantedLine, registry: &Registry) -> Need {
    match line.from {
        None => Need::Undated,
        Some(date) if is_swap(registry, line.row()) => Need::Swap(date),
        Some(date) if RowChange::Remove(line.meter).is_met(registry) => Need::Addition(date),
        Some(date) => Need::Other(date),
    }
}

fn pieces<'a>(changes: &'a [&'a Change]) -> impl Iterator<Item = &'a RosterChange> {
    changes.iter().filter_map(|it| if let Change::Roster(rows) = it { Some(rows) } else { None })
}

/// Whether a row gives an enrolled meter another signing key or class, so that its former row can count beside it.
pub fn is_swap(registry: &Registry, row: RowChange) -> bool {
    let RowChange::Enrol(_, new) = row else { return false };
    let old = registry.find(new.meter).and_then(|old| old.row);
    old.is_some_and(|old| old.is_replaced_by(new))
}
