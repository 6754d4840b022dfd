//! All that is billed between two readings of a display.

use super::spread::{self, Gap, has_spread};
use super::{Displayed, Row, Unstated};
use crate::displays::Display;
use crate::settlement::Settlement;
use crate::settlement::accounts::Account;
use crate::settlement::carried::Share;
use crate::settlement::parts::total;
use crate::store::Period;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::{Statement, Stay};
use jiff::civil::Date;
use std::collections::BTreeMap;
use std::ops::Range;

/// A stay, by its period's key and its first day.
pub(super) type StayKey = (i64, u8);

#[derive(Default)]
pub(super) struct Ledger {
    pub stated: Vec<Stated>,
    pub unstated: Vec<Unstated>,
    /// The longest first.
    pub gaps: Vec<Gap>,
}

/// A statement, some of whose parts lie between the readings. Pairs are of import and export.
///
/// One that carries blank stays has parts in their periods too.
#[derive(Default)]
pub(super) struct Stated {
    key: StayKey,
    /// Before it was cut down.
    pub kwh: [u64; 2],
    /// How many of its intervals are in no part, and may have energy.
    pub cut: u64,
    /// Each was rounded by up to half a kWh.
    pub figures: u64,
    /// Each of those parts, and its metered intervals.
    pub inside: Vec<(StayKey, u64)>,
    /// What they are billed without a display.
    pub billed: [u64; 2],
    /// Its other parts, likewise.
    pub outside: Vec<(StayKey, u64)>,
}

/// The time between the readings.
struct Reach {
    days: Range<Date>,
    /// The intervals that are billed the display's energy.
    billed: Range<Interval>,
    /// Those, and the hours between a move and a swap on its day, which need no estimate.
    covered: Range<Interval>,
}

impl Ledger {
    /// Whether another row may have a part of one of its statements, or of a gap.
    pub fn shares(&self) -> bool {
        !self.gaps.is_empty() || self.stated.iter().any(|it| !it.outside.is_empty())
    }
}

/// Whether a row for these days may bear on a period.
pub(super) fn reaches(days: &Range<Date>, period: &Period) -> bool {
    period.first_day <= days.end && days.start.yesterday().unwrap_or(Date::MIN) <= period.last_day
}

impl Reach {
    /// `None` if some of the days are not billed.
    fn of(days: Range<Date>, account: &Account, periods: &[Period]) -> Option<Self> {
        let intervals = |date: Date| {
            let (period, day) = periods.iter().find_map(|it| Some((it, it.day(date)?)))?;
            Some(period.calendar.intervals(Stay { from_day: day, until_day: day + 1 }))
        };
        let (first, last) = (intervals(days.start)?, intervals(days.end.yesterday().ok()?)?);
        let has_hole = (periods.iter().filter_map(|it| it.last_day.tomorrow().ok()))
            .any(|day| days.contains(&day) && intervals(day).is_none());
        let changes = &account.key_changes;
        if has_hole || first.end <= *changes.first()? || *changes.last()? <= last.start {
            return None;
        }
        // A display is read when its device comes or goes, and the key may have changed on the evening before.
        let changes_on = |date| {
            let today = intervals(date).unwrap_or_default();
            changes.iter().copied().filter(move |it| today.contains(it))
        };
        let is_move = |date| account.move_days.contains(&date);
        let on_eve = |date: Date| {
            let eve = date.yesterday().ok().filter(|_| !is_move(date))?;
            changes_on(eve).next_back().filter(|&it| Some(it) != intervals(eve).map(|it| it.start))
        };
        let start = changes_on(days.start).next_back().or(on_eve(days.start)).unwrap_or(first.start);
        let end = changes_on(days.end).next().or(on_eve(days.end)).unwrap_or(last.end);
        // At a move, the hours before a swap are the new household's, but their energy is on the old one's display.
        // Only one row covers them.
        let is_followed = account.displays.iter().any(|it| it.days().is_ok_and(|it| it.start == days.end));
        let billed = start..if is_move(days.end) { last.end } else { end };
        let from = if is_move(days.start) { first.start } else { start };
        Some(Self { covered: from..if is_followed { billed.end } else { end }, billed, days })
    }

    /// Those of these intervals that lie between the opening move and a change of key on its day.
    fn spare(&self, intervals: &Range<Interval>) -> Range<Interval> {
        common(&(self.covered.start..self.billed.start), intervals)
    }
}

impl Settlement {
    pub(super) async fn ledgers<'a>(
        &self,
        account: &Account,
        displays: Vec<&'a Display>,
    ) -> anyhow::Result<Vec<Row<'a>>> {
        let mut rows = Vec::new();
        for display in displays {
            let ledger = match Reach::of(display.days()?, account, &self.periods) {
                Some(reach) => self.ledger(account, &reach).await?.ok_or(Displayed::CutsStatement),
                None => Err(Displayed::DaysNotBilled),
            };
            rows.push((display, ledger));
        }
        Ok(rows)
    }

    /// `None` if the readings cut through one household's part of a statement.
    async fn ledger(&self, account: &Account, reach: &Reach) -> anyhow::Result<Option<Ledger>> {
        let mut wanted =
            Vec::from_iter((0..self.periods.len()).filter(|&at| reaches(&reach.days, &self.periods[at])));
        // This period's own entry is `None`.
        let mut others = BTreeMap::new();
        while let Some(at) = wanted.pop() {
            let Some(period) = self.periods.get(at).filter(|_| !others.contains_key(&at)) else { continue };
            let mut other = None;
            if period.key() != self.period.key() {
                let settlement = self.other(period).await?;
                let Some(account) = settlement.account(account.meter).await? else { continue };
                other = Some((settlement, account));
            }
            let Account { shares, statements, blanks, .. } = other.as_ref().map_or(account, |it| &it.1);
            wanted.extend(shares.iter().any(|it| it.carrier > period.key()).then_some(at + 1));
            wanted.extend(at.checked_sub(1).filter(|_| statements.iter().any(|it| it.carried > 0)));
            // A gap may reach from a reading into the period before or after.
            if reaches(&reach.days, period) && statements.iter().chain(blanks).any(has_spread) {
                wanted.extend(at.checked_sub(1).into_iter().chain([at + 1]));
            }
            others.insert(at, other);
        }
        let mut ledger = Ledger::default();
        let periods = Vec::from_iter(
            others.values().map(|it| it.as_ref().map_or((self, account), |it| (&it.0, &it.1))),
        );
        for (settlement, account) in &periods {
            if !settlement.enter_period(&mut ledger, account, reach) {
                return Ok(None);
            }
        }
        ledger.stated.retain(|it| !it.inside.is_empty());
        let is_own = |key| ledger.stated.iter().flat_map(|it| &it.inside).any(|it| it.0 == key);
        ledger.gaps = spread::gaps(&periods, &reach.billed, is_own);
        Ok(Some(ledger))
    }

    fn enter_period(&self, ledger: &mut Ledger, account: &Account, reach: &Reach) -> bool {
        let fits = account.statements.iter().all(|it| self.enter_parts(ledger, account, it, reach));
        for stay in self.silences(account).into_iter().flat_map(|silence| account.households(silence)) {
            // The hours beside the row's days are billed with those days, if the stay has any.
            let own = self
                .clip(&reach.days)
                .map(|it| it.from_day.max(stay.from_day)..it.until_day.min(stay.until_day));
            let own = own.filter(|it| !it.is_empty()).unwrap_or(stay.from_day..stay.until_day);
            for day in stay.from_day..stay.until_day {
                let today = self.period.calendar.intervals(Stay { from_day: day, until_day: day + 1 });
                let [intervals, weight] =
                    [&reach.covered, &reach.billed].map(|it| account.enrolled_in(&common(it, &today)));
                let billed_on = day.clamp(own.start, own.end - 1);
                ledger.unstated.push(Unstated {
                    period: self.period.key(),
                    day,
                    billed_on,
                    intervals,
                    weight,
                    spare: account.enrolled_in(&reach.spare(&today)),
                    kwh: [0; 2],
                });
            }
        }
        ledger.unstated.retain(|it| it.intervals > 0);
        fits
    }

    fn enter_parts(
        &self,
        ledger: &mut Ledger,
        account: &Account,
        statement: &Statement,
        reach: &Reach,
    ) -> bool {
        let (period, parts) = (self.period.key(), self.parts(account, statement));
        let stated = self.entry_of(&mut ledger.stated, account, statement);
        for (part, own) in parts.iter().zip(self.share_by_time(account, statement, &parts)) {
            let (all, day) = (self.period.calendar.intervals(part.stay), part.stay.from_day);
            let unmetered = match account.keyed_in(&common(&all, &reach.billed)) {
                0 => {
                    stated.outside.push(((period, day), part.metered()));
                    0
                }
                keyed if keyed == part.keyed => {
                    stated.inside.push(((period, day), part.metered()));
                    stated.billed = [0, 1].map(|flow| stated.billed[flow] + total(&own[flow]));
                    part.unmetered
                }
                _ => return false,
            };
            let [intervals, weight] = ([&reach.covered, &reach.billed].map(|it| common(it, &all)))
                .map(|it| account.enrolled_in(&it) - account.keyed_in(&it) + unmetered);
            let spare = account.enrolled_in(&reach.spare(&all)) - account.keyed_in(&reach.spare(&all));
            ledger.unstated.push(Unstated {
                period,
                day,
                billed_on: day,
                intervals,
                weight,
                spare,
                kwh: [0; 2],
            });
        }
        true
    }

    /// Finds or makes the entry of a statement. All shares of one that carries energy have the same.
    fn entry_of<'a>(
        &self,
        all: &'a mut Vec<Stated>,
        account: &Account,
        statement: &Statement,
    ) -> &'a mut Stated {
        let (uncut, cut) = account.uncut(statement);
        let own = self.share(uncut, uncut, &self.period);
        let (key, Share { whole, figures, intervals, .. }) = match account.share(statement) {
            Some(share) => ((share.carrier, 0), share),
            None => ((self.period.key(), statement.stay.from_day), &own),
        };
        let at = all.iter().position(|it| it.key == key).unwrap_or_else(|| {
            let kwh = whole.each_ref().map(|it| total(it));
            all.push(Stated { key, kwh, cut: *intervals, figures: *figures, ..Stated::default() });
            all.len() - 1
        });
        all[at].cut = (all[at].cut + cut).saturating_sub(self.period.metered_intervals(uncut));
        &mut all[at]
    }
}

fn common(one: &Range<Interval>, other: &Range<Interval>) -> Range<Interval> {
    one.start.max(other.start)..one.end.min(other.end)
}
