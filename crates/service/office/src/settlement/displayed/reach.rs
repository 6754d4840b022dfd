//! Places the two readings of a row in time. A row names only their days.

use crate::settlement::accounts::Account;
use crate::store::Period;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::Stay;
use jiff::civil::Date;
use std::ops::Range;

/// The time between the readings.
pub(super) struct Reach {
    pub days: Range<Date>,
    /// The intervals whose statements the display has shown. A move counts from midnight.
    pub stated: Range<Interval>,
    /// Those that are billed the display's energy where there is no statement.
    pub billed: Range<Interval>,
    /// Those, and the hours between a move and a swap on its day, which need no estimate.
    pub covered: Range<Interval>,
}

/// When a meter's devices came and went.
pub(super) struct Timeline<'a> {
    account: &'a Account,
    periods: &'a [Period],
    /// The days of all its rows.
    rows: Vec<Range<Date>>,
    /// Where each device's key came and went, in order.
    pub changes: Vec<Interval>,
    /// When a key was enrolled whose device was not fitted.
    pub put_off: Vec<Range<Interval>>,
}

/// Whether a row for these days may bear on a period.
pub(super) fn reaches(days: &Range<Date>, period: &Period) -> bool {
    period.first_day <= days.end && days.start.yesterday().unwrap_or(Date::MIN) <= period.last_day
}

impl<'a> Timeline<'a> {
    pub fn of(account: &'a Account, periods: &'a [Period]) -> anyhow::Result<Self> {
        let rows = account.displays.iter().map(|it| it.days()).collect::<Result<_, _>>()?;
        let mut this = Self { account, periods, rows, changes: Vec::new(), put_off: Vec::new() };
        let mut fitted = Vec::<(_, Range<Interval>)>::new();
        for (key, stretch) in &account.keys {
            match &mut fitted[..] {
                [.., (first, before), (_, between)] if *first == key && this.is_read_across(between) => {
                    before.end = stretch.end;
                    this.put_off.extend(fitted.pop().map(|it| it.1));
                }
                _ => fitted.push((key, stretch.clone())),
            }
        }
        this.changes.extend(fitted.into_iter().flat_map(|(_, it)| [it.start, it.end]));
        Ok(this)
    }

    /// `None` if some of the days are not billed.
    pub fn reach(&self, days: Range<Date>) -> Option<Reach> {
        let (first, last) = (self.intervals(days.start)?, self.intervals(days.end.yesterday().ok()?)?);
        let has_hole = (self.periods.iter().filter_map(|it| it.last_day.tomorrow().ok()))
            .any(|day| days.contains(&day) && self.intervals(day).is_none());
        if has_hole || first.end <= *self.changes.first()? || *self.changes.last()? <= last.start {
            return None;
        }
        // A display is read when its device comes or goes, and the key may have changed on the evening before.
        let changes_on = |date| {
            let today = self.intervals(date).unwrap_or_default();
            self.changes.iter().copied().filter(move |it| today.contains(it))
        };
        let is_move = |date| self.account.move_days.contains(&date);
        let on_eve = |date: Date| {
            let eve = date.yesterday().ok().filter(|_| !is_move(date))?;
            changes_on(eve).next_back().filter(|&it| Some(it) != self.intervals(eve).map(|it| it.start))
        };
        let start = changes_on(days.start).next_back().or(on_eve(days.start)).unwrap_or(first.start);
        // Two rows that meet leave no time between them.
        let is_followed = self.rows.iter().any(|it| it.start == days.end);
        let end = if is_followed { changes_on(days.end).next_back() } else { changes_on(days.end).next() };
        let end = end.or(on_eve(days.end)).unwrap_or(last.end);
        // At a move, the hours before a swap are the new household's, but their energy is on the old one's display.
        // Only one row covers them.
        let from = if is_move(days.start) { first.start } else { start };
        let until = if is_move(days.end) { last.end } else { end };
        let covered = from..if is_followed { until } else { end };
        Some(Reach { days, stated: from..until, billed: start..until, covered })
    }

    /// Whether one display was read before this stretch and after it. Its own device's row would have just its days.
    fn is_read_across(&self, stretch: &Range<Interval>) -> bool {
        self.rows.iter().any(|days| {
            let opened = self.intervals(days.start).unwrap_or_default();
            let last = days.end.yesterday().ok().and_then(|it| self.intervals(it)).unwrap_or_default();
            let closed = self.intervals(days.end).unwrap_or(last.end..last.end + 1);
            (opened.start <= stretch.start && stretch.end < closed.end)
                && !(opened.contains(&stretch.start) && closed.contains(&stretch.end))
        })
    }

    fn intervals(&self, date: Date) -> Option<Range<Interval>> {
        let (period, day) = self.periods.iter().find_map(|it| Some((it, it.day(date)?)))?;
        Some(period.calendar.intervals(Stay { from_day: day, until_day: day + 1 }))
    }
}
