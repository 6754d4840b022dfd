//! The whole roster as the utility wants it, with a column `from` for lines that hold from a later time.

use super::Status;
use super::dates::readings_of;
use super::layout::{Layout, Line, open};
use super::{Row, parse_on_all_cores, unrounded};
use crate::RowChange;
use anyhow::{Context, anyhow, bail, ensure};
use gridsum_protocol::label::Label;
use gridsum_protocol::period::Moment;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::Enrolment;
use gridsum_protocol::{Interval, MeterId};
use gridsum_sheet::Row as Record;
use rayon::prelude::*;
use std::io::Read;

/// A meter has at most two lines, and then the second has a date.
pub struct WantedRoster {
    /// In order of meter. A line that only repeats the first roster is here just if its meter has another, or an amendment.
    lines: Vec<WantedLine>,
    /// The meter and the number of each line that only repeats the first roster, as nearly all do. In order.
    repeating: Vec<(MeterId, u64)>,
}

#[derive(Default)]
pub(crate) struct WantedLine {
    pub meter: MeterId,
    /// The interval in which its date lies.
    pub from: Option<Interval>,
    /// Whether that date is before the first interval, as a database's empty date is.
    is_before_all: bool,
    pub number: u64,
    /// If the file has no column `from`, and this line takes a device out: the latest date in the columns that are not
    /// read, and that column's heading.
    unread_date: Option<Box<(Interval, String)>>,
    /// Nothing for a meter that is removed.
    place: Option<(Box<str>, Enrolment)>,
    /// A dated line as it is written, until it has been read beside the meter's other line.
    written: Option<Box<Row>>,
}

impl WantedRoster {
    /// A cell that is empty, or a column that is absent, keeps what the meter's undated line has, or else the registry.
    /// `interval_of` gives nothing for a time before the first interval.
    pub fn parse(
        csv: impl Read,
        registry: &Registry,
        interval_of: impl Fn(Moment) -> Option<Interval> + Sync,
    ) -> anyhow::Result<Self> {
        let (header, records) = open(csv)?;
        let layout = Layout::dated(header.as_ref())?;
        let enrolled = registry.sizes().values().sum::<u64>() as usize;
        let mut wanted = Self { lines: Vec::new(), repeating: Vec::with_capacity(enrolled) };
        let parse =
            |record: &Record| WantedLine::parse(&Line { record, layout: &layout }, registry, &interval_of);
        parse_on_all_cores(records, parse, |(line, is_repeating)| {
            if is_repeating {
                wanted.repeating.push((line.meter, line.number))
            } else {
                wanted.lines.push(line)
            }
            Ok(())
        })?;
        ensure!(wanted.lines.len() + wanted.repeating.len() > 0, "it names no meter");
        wanted.repeating.par_sort_unstable();
        let twice =
            wanted.repeating.array_windows().filter(|[one, other]| one.0 == other.0).map(|[one, _]| one.0);
        let others = Vec::from_iter(twice.chain(wanted.lines.iter().map(|line| line.meter)));
        wanted.spell_out(others, registry);
        let lines = &mut wanted.lines;
        let key = |line: &WantedLine| (line.meter, line.from.is_some());
        if let Some([one, other]) = lines.array_windows().find(|[one, other]| key(one) == key(other)) {
            bail!(
                "lines {} and {} both name meter {}; a meter may have one line without a time in `from`, and one with",
                one.number,
                other.number,
                Label(one.meter)
            );
        }
        for pair in lines.chunk_by_mut(|a, b| a.meter == b.meter) {
            if let [WantedLine { place: Some((district, old)), number, .. }, dated] = pair
                && let Some(row) = dated.written.take()
            {
                let (district, new) = row.resolve(Some((district, old)))?;
                if dated.place.is_some() {
                    dated.place = Some((district.into(), new));
                } else {
                    ensure!(
                        new.signing_key == old.signing_key || !new.signing_key.is_usable(),
                        "line {} would remove meter {}, but has another device than line {number}. For a swap, leave \
                         the old device's line without a status, and give the new one's `planned` and the time",
                        dated.number,
                        Label(dated.meter)
                    );
                }
            }
            if let [others @ .., dated] = pair
                && dated.is_before_all
                && !dated.row().is_met(registry)
            {
                ensure!(
                    others.is_empty() && !crate::is_swap(registry, dated.row()),
                    "line {}, column `from`: that is before the first interval, so it may stand for an empty date. Give \
                     the time of the visit, or leave the line out until that is known",
                    dated.number
                );
            }
        }
        wanted.lines.iter().try_for_each(|line| wanted.refuse_rounded(line, registry))?;
        Ok(wanted)
    }

    /// Call this before each plan that is made with a later registry than the file was read with.
    pub fn keep_up_with(&mut self, registry: &Registry) {
        let amended = registry.amended().keys().copied().filter(|meter| self.lines_of(*meter).is_empty());
        self.spell_out(amended.collect(), registry);
    }

    /// Adds these meters' repeating lines to the others, and puts all in order.
    fn spell_out(&mut self, mut meters: Vec<MeterId>, registry: &Registry) {
        meters.par_sort_unstable();
        meters.dedup();
        for meter in meters {
            let onward = &self.repeating[self.repeating.partition_point(|(it, _)| *it < meter)..];
            for &(_, number) in onward.iter().take_while(|(it, _)| *it == meter) {
                let place = registry.find_first(meter).and_then(|it| Some((it.district.into(), *it.row?)));
                self.lines.push(WantedLine { meter, number, place, ..WantedLine::default() });
            }
        }
        self.lines.par_sort_unstable_by_key(|line| (line.meter, line.from.is_some(), line.number));
    }

    /// A rounded id would remove a meter at once, and enrol its device under a number for which it does not sign. A dated line
    /// need not have that meter's key.
    fn refuse_rounded(&self, line: &WantedLine, registry: &Registry) -> anyhow::Result<()> {
        let mut ids = unrounded(line.meter);
        let is_meant = |it: &Enrolment| {
            line.from.is_some()
                || line.place.as_ref().is_some_and(|(_, new)| it.signing_key == new.signing_key)
        };
        let may_be = |meter| registry.find(meter).and_then(|it| it.row).is_some_and(is_meant);
        if !ids.is_empty()
            && registry.find(line.meter).is_none()
            && let Some(meant) = ids.find(|&meter| may_be(meter) && !self.names(meter))
        {
            bail!(
                "line {}: meter {} may stand for meter {}, which no line names; has a spreadsheet rounded its id?",
                line.number,
                Label(line.meter),
                Label(meant)
            );
        }
        Ok(())
    }

    pub(crate) fn lines(&self) -> &[WantedLine] {
        &self.lines
    }

    pub(crate) fn lines_of(&self, meter: MeterId) -> &[WantedLine] {
        let onward = &self.lines[self.lines.partition_point(|line| line.meter < meter)..];
        &onward[..onward.partition_point(|line| line.meter == meter)]
    }

    /// Whether it has a line for this meter, if only to remove it.
    pub fn names(&self, meter: MeterId) -> bool {
        self.repeating.binary_search_by_key(&meter, |(it, _)| *it).is_ok() || !self.lines_of(meter).is_empty()
    }
}

impl WantedLine {
    pub fn row(&self) -> RowChange<'_> {
        self.place.as_ref().map_or(RowChange::Remove(self.meter), |(name, row)| RowChange::Enrol(name, row))
    }

    /// The date may be meant for this line, which would otherwise take a device out at once.
    pub fn refuse_unread_date(&self, now: Interval) -> anyhow::Result<()> {
        if let Some((_, heading)) = self.unread_date.as_deref().filter(|(date, _)| *date > now) {
            bail!(
                "line {}: it would hold at once, though the column {heading:?} has a date that is to come. Name that \
                 column `from` if it dates the lines, and otherwise add an empty column `from`",
                self.number
            );
        }
        Ok(())
    }

    /// Also says whether it only repeats the first roster, for a meter that no amendment has named.
    fn parse(
        line: &Line,
        registry: &Registry,
        interval_of: impl Fn(Moment) -> Option<Interval>,
    ) -> anyhow::Result<(Self, bool)> {
        let (mut row, number, status) = (Row::parse(line, false)?, line.record.line, line.status()?);
        let (mut wanted, mut is_met) = (Self { meter: row.meter, number, ..Self::default() }, false);
        let is_whole =
            if status == Status::Removed { line.reaches_its_date() } else { line.has_every_cell() };
        ensure!(is_whole, "line {number} ends early, so the file may have been cut short");
        if status != Status::Removed {
            let is_known = |name: &str| registry.sizes().contains_key(name);
            row.settle_district(is_known).with_context(|| format!("line {number}"))?;
            let old = registry.find(row.meter).and_then(|old| Some((old.district, old.row?)));
            let (district, new) = row.resolve(old).with_context(|| format!("line {number}"))?;
            // Keys are slow to check, and those that are enrolled have been.
            if old.is_none_or(|(_, old)| *old != new) {
                Row::parse(line, true)?;
            }
            is_met = old == Some((district, &new));
            wanted.place = Some((district.into(), new));
        }
        let is_swap = !is_met && crate::is_swap(registry, wanted.row());
        let from = line.cell("from", |text| {
            let moment = text.parse().map_err(|_| anyhow!("expected a time like 2027-03-15T10:30"))?;
            let (interval, (day, time)) = (interval_of(moment), text.split_once(['T', 't', ' ']).unwrap_or((text, "")));
            // A database gives a day as its midnight, with no zone.
            let is_a_day = time.chars().all(|it| "0:.,".contains(it));
            ensure!(
                !(is_swap && is_a_day && interval.is_some()),
                "a swap needs its time of day, as in {day}T10:30, since both devices count only for hours around it; \
                 for midnight, write 00:01"
            );
            Ok(interval)
        })?;
        (wanted.from, wanted.is_before_all) = (from.map(Option::unwrap_or_default), from == Some(None));
        if !line.layout.has("from") && (is_swap || status == Status::Removed) {
            let date = |(heading, text): (&str, &str)| {
                Some((readings_of(text).into_iter().filter_map(&interval_of).max()?, heading.to_owned()))
            };
            wanted.unread_date = line.unread().filter_map(date).max().map(Box::new);
        }
        ensure!(
            status != Status::Planned || wanted.from.is_some(),
            "line {number}: a planned meter needs a time in the column `from`"
        );
        wanted.written = wanted.from.is_some().then(|| Box::new(row));
        let is_repeating = is_met && wanted.from.is_none() && !registry.amended().contains_key(&wanted.meter);
        Ok((wanted, is_repeating))
    }
}
