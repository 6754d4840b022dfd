//! What people have read from meters' displays, when a household or a device came and when it went.
//!
//! No message holds a register, so only the difference of two figures is of use, and only that is kept.

use crate::Settlement;
use crate::days::Days;
use crate::moves::Moves;
use crate::rows::Column::{self, Number, Optional, Sparse, Text};
use crate::rows::{self, BadRow};
use crate::store::{Enrolments, Entry, Period, Store, Writer, checksum, list, signed};
use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::TryStreamExt;
use gridsum_billing::Decimal;
use gridsum_protocol::billing::{Figure, SignedStatement, Statement};
use gridsum_protocol::label::Label;
use gridsum_protocol::{Interval, MeterId, wire};
use jiff::civil::Date;
use sqlx::AssertSqlSafe;
use std::collections::{HashMap, HashSet};
use std::path::Path;

/// A shorter row must be a household's or a device's whole time. Any other is more likely a slip in a date, and the days
/// that it lacks would be estimated on top of it.
const DAYS_MIN: i64 = 6;
const COLUMNS: [Column; 8] = [
    Text("meter"),
    Text("opened"),
    Number("opening_import"),
    Sparse("opening_export"),
    Text("closed"),
    Number("closing_import"),
    Sparse("closing_export"),
    Optional("ratio"),
];
/// Set in a stored import if its row gave no ratio, and in an export if it gave none. No figure is so large.
const LEFT_OUT: u64 = 1 << 62;
pub(crate) const TABLE: &str = "CREATE TABLE displays
    (meter BIGINT NOT NULL, opened TEXT NOT NULL, closed TEXT NOT NULL, import_kwh BIGINT NOT NULL,
     export_kwh BIGINT NOT NULL, checksum BIGINT NOT NULL, PRIMARY KEY (meter, opened))";

/// How far one display moved from the start of the day `opened` to the start of the day `closed`.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Display {
    pub meter: MeterId,
    opened: String,
    closed: String,
    /// Import and export in kWh, each perhaps with [`LEFT_OUT`].
    figures: [u64; 2],
}

/// What has become of a file of figures.
pub struct Recorded {
    /// How many rows were good.
    pub good: usize,
    /// The others, which were left out.
    pub bad: Vec<BadRow>,
    /// The good rows that settle nothing as the statements stand.
    pub unused: Vec<BadRow>,
}

/// Records the figures in a CSV file, or with `undo` forgets them. A file may be given any number of times.
pub async fn record_displays(store: &Store, path: &Path, undo: bool) -> anyhow::Result<Recorded> {
    let (days, mut given) = (Days::of(store).await?, Vec::new());
    let mut bad = rows::read(path, COLUMNS, |line, cells| {
        given.push((line, Display::parse(cells, &days)?));
        Ok(())
    })?;
    let meters = Vec::from_iter(given.iter().map(|(_, display)| display.meter));
    store.catch_up().await?;
    let (known, moves, periods) =
        (store.enrolments(&meters).await?, Moves::of(store, &meters).await?, store.periods().await?);
    let ([scaled, exporting], mut writer) =
        (with_ratio_and_export(store, &meters).await?, store.level_writer().await?);
    let (mut held, mut good) = (HashMap::<_, Vec<Display>>::new(), Vec::new());
    for display in select(writer.sql(), &format!("meter IN ({})", list(meters))).await? {
        held.entry(display.meter).or_default().push(display);
    }
    for (line, display) in given {
        let [lacks_ratio, lacks_export] = display.left_out();
        let (meter, held) = (Label(display.meter), held.entry(display.meter).or_default());
        let why = match held.iter().find(|it| it.opened < display.closed && display.opened < it.closed) {
            _ if !known.contains_key(&meter.0) => format!("meter {meter} was never enrolled"),
            Some(other) if !other.says_all_of(&display) => format!(
                "meter {meter} has other figures for {} to {}; --undo forgets those, given their own row",
                other.opened, other.closed
            ),
            None if undo => rows::NOT_RECORDED.into(),
            None if lacks_export && exporting.contains(&meter.0) => {
                format!("meter {meter} has stated export, so the row needs its figures")
            }
            None if lacks_ratio && scaled.contains(&meter.0) => format!(
                "meter {meter} has a ratio; give it in a column `ratio`, or 1 there if these figures are multiplied already"
            ),
            None if !display.is_long_or_whole(&known[&meter.0], &moves, &periods)? => format!(
                "the closing figures must be read {DAYS_MIN} days or more after the opening ones, unless each day is \
                 that of a recorded move, a change of key, or the start of billing"
            ),
            _ => {
                held.push(display.clone());
                good.push((line, display));
                continue;
            }
        };
        bad.push(BadRow::new(path, line, why));
    }
    bad.sort_by_key(|row| row.line);
    let displays = writer.change_displays(undo, good.iter().map(|it| it.1.clone()).collect()).await?;
    if !displays.is_empty() {
        writer.record(Entry::Displays { undo, displays });
    }
    writer.commit().await?;
    let mut unused = Vec::new();
    if let Some(period) = periods.last().filter(|_| !undo) {
        let settlement = Settlement::open(store, Some(period.first_day)).await?;
        for (line, display) in &good {
            let why = settlement
                .judge(display)
                .await
                .context("the rows are recorded, but cannot be checked")?
                .why_refused();
            unused.extend(why.map(|why| BadRow::new(path, *line, why.into())));
        }
    }
    Ok(Recorded { good: good.len(), bad, unused })
}

/// Those of these meters of which any statement has a ratio, and those of which any has export. Transformers and
/// solar panels outlast a swap.
async fn with_ratio_and_export(store: &Store, meters: &[MeterId]) -> anyhow::Result<[HashSet<MeterId>; 2]> {
    let sql = format!(
        "SELECT statement FROM statements WHERE period IN (SELECT period FROM periods) AND meter IN ({})",
        list(meters.iter().copied())
    );
    let mut all = sqlx::query_scalar::<_, Vec<u8>>(AssertSqlSafe(sql)).persistent(false).fetch(store.pool());
    let (mut scaled, mut exporting) = (HashSet::new(), HashSet::new());
    while let Some(bytes) = all.try_next().await? {
        if let Ok(SignedStatement { statement, .. }) = wire::decode_versioned(&bytes) {
            let [has_ratio, has_export] = has_ratio_and_export(&statement);
            scaled.extend(has_ratio.then_some(statement.meter));
            exporting.extend(has_export.then_some(statement.meter));
        }
    }
    Ok([scaled, exporting])
}

fn has_ratio_and_export(statement: &Statement) -> [bool; 2] {
    [statement.has_ratio, statement.export.iter().any(|it| it.kwh > 0)]
}

impl Display {
    /// Those of a range of meters, as they are stored, in order.
    pub async fn between(store: &Store, first: i64, last: i64) -> anyhow::Result<Vec<Self>> {
        select(store.pool(), &format!("meter BETWEEN {first} AND {last}")).await
    }

    /// Import and export.
    pub fn kwh(&self) -> [u64; 2] {
        self.figures.map(|it| it & !LEFT_OUT)
    }

    /// Whether it has left out a ratio, and any statement of its meter has one.
    pub async fn lacks_ratio(&self, store: &Store) -> anyhow::Result<bool> {
        Ok(self.left_out()[0] && !with_ratio_and_export(store, &[self.meter]).await?[0].is_empty())
    }

    /// Whether it has left out an export that this statement has.
    pub fn lacks_export_of(&self, statement: &Statement) -> bool {
        self.left_out()[1] && has_ratio_and_export(statement)[1]
    }

    /// Whether it was given no ratio, and no export.
    fn left_out(&self) -> [bool; 2] {
        self.figures.map(|it| it & LEFT_OUT != 0)
    }

    /// Whether another row of its meter adds nothing to it.
    fn says_all_of(&self, other: &Self) -> bool {
        (&self.opened, &self.closed, self.kwh()) == (&other.opened, &other.closed, other.kwh())
            && self.figures.iter().zip(other.figures).all(|(own, others)| *own <= others)
    }

    /// Its first day, and the one after its last.
    pub fn days(&self) -> anyhow::Result<std::ops::Range<Date>> {
        Ok(self.opened.parse()?..self.closed.parse()?)
    }

    fn is_long_or_whole(&self, rows: &Enrolments, moves: &Moves, periods: &[Period]) -> anyhow::Result<bool> {
        let days = self.days()?;
        if days.start.duration_until(days.end).as_hours() >= 24 * DAYS_MIN {
            return Ok(true);
        }
        // Each event's day, and the last on which its display may be said to be read.
        let mut events = Vec::from_iter(moves.days(self.meter).into_iter().map(|day| day..=day));
        // Billing begins with the first calendar, and again after days that have none.
        let resumed =
            periods.windows(2).filter(|pair| pair[0].calendar.period().end < pair[1].calendar.first);
        events.extend(
            periods
                .first()
                .into_iter()
                .chain(resumed.map(|pair| &pair[1]))
                .map(|it| it.first_day..=it.first_day),
        );
        for at in
            rows.keys().into_iter().flat_map(|(_, it)| [it.start, it.end]).filter(|&it| it < Interval::MAX)
        {
            if let Some(period) = periods.iter().rfind(|it| it.calendar.first <= at) {
                let day = period.start(at).in_tz(&period.calendar.time_zone)?.date();
                events.push(day..=day.tomorrow()?);
            }
        }
        Ok(events.iter().any(|it| it.contains(&days.start))
            && events.iter().any(|it| it.contains(&days.end) && days.start < *it.start()))
    }

    fn parse(cells: [&str; 8], days: &Days) -> Result<Self, String> {
        let [meter, opened, opening_import, opening_export, closed, closing_import, closing_export, ratio] =
            cells;
        let (meter, opened, closed) =
            (rows::parse::<Label>(meter, "a meter's id")?.0, days.parse(opened)?, days.parse(closed)?);
        if closed <= opened {
            return Err("`closed` must be a later day than `opened`".into());
        }
        let no_ratio = if ratio.is_empty() { LEFT_OUT } else { 0 };
        let ratio =
            if ratio.is_empty() { Decimal::ONE } else { number(ratio, "a ratio of 1 or more, like 40", 1)? };
        let export = match (opening_export, closing_export) {
            ("", "") => LEFT_OUT,
            ("", _) | (_, "") => {
                return Err("give both figures of export, or neither if the display has none".into());
            }
            (opening, closing) => moved(opening, closing, ratio)?,
        };
        let figures = [moved(opening_import, closing_import, ratio)? | no_ratio, export];
        Ok(Self { meter, opened: opened.to_string(), closed: closed.to_string(), figures })
    }
}

/// Each figure is cut short to whole kWh after the ratio, so that rows which follow each other add up.
fn moved(opening: &str, closing: &str, ratio: Decimal) -> Result<u64, String> {
    let [from, to] = [number(opening, "a number of kWh", 0)?, number(closing, "a number of kWh", 0)?];
    // A misread figure would settle a silent meter's bill, so the usual guess at a decimal mark is not enough here.
    let is_doubtful = |it: Decimal| it.scale() == 3 && (Decimal::ONE..Decimal::ONE_THOUSAND).contains(&it);
    if is_doubtful(to) || (is_doubtful(from) && to.scale() == 0) {
        return Err(
            "a figure like 1.234 may be in thousands; write it without that mark, or with a fourth decimal"
                .into(),
        );
    }
    let cannot = format!("one display cannot go from {opening} to {closing}");
    if to < from {
        let zeros = "0".repeat(from.trunc().to_string().len());
        return Err(format!("{cannot}; if it has rolled over, add 1{zeros} to the closing figure"));
    }
    let whole = |figure: Decimal| u64::try_from(figure.checked_mul(ratio)?.trunc()).ok();
    whole(to).zip(whole(from)).map(|(to, from)| to - from).filter(|&kwh| kwh <= Figure::KWH_MAX).ok_or(cannot)
}

fn number(text: &str, expected: &str, least: u8) -> Result<Decimal, String> {
    let number = Decimal::from_str_exact(text).ok().filter(|it| *it >= least.into());
    number.ok_or_else(|| format!("{text:?} is not {expected}"))
}

impl Writer {
    /// Adds these, or with `undo` deletes them. Returns those for which that changed anything.
    pub(crate) async fn change_displays(
        &mut self,
        undo: bool,
        displays: Vec<Display>,
    ) -> anyhow::Result<Vec<Display>> {
        let mut changed = Vec::new();
        for display in displays {
            let query = |sql| sqlx::query(sql).bind(signed(display.meter)).bind(display.opened.clone());
            let query = match undo {
                true => query("DELETE FROM displays WHERE meter = $1 AND opened = $2"),
                false => query("INSERT INTO displays VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING")
                    .bind(display.closed.clone())
                    .bind(display.figures[0] as i64)
                    .bind(display.figures[1] as i64)
                    .bind(checksum(&display)),
            };
            if query.execute(self.sql()).await?.rows_affected() > 0 {
                changed.push(display);
            }
        }
        Ok(changed)
    }

    pub(crate) async fn all_displays(&mut self) -> anyhow::Result<Vec<Display>> {
        select(self.sql(), "1 = 1").await
    }
}

/// It fails if any is damaged.
async fn select(
    executor: impl sqlx::Executor<'_, Database = sqlx::Any>,
    condition: &str,
) -> anyhow::Result<Vec<Display>> {
    let sql = format!(
        "SELECT meter, opened, closed, import_kwh, export_kwh, checksum FROM displays WHERE {condition} ORDER BY meter, opened"
    );
    let query =
        sqlx::query_as::<_, (i64, String, String, i64, i64, i64)>(AssertSqlSafe(sql)).persistent(false);
    let check = |(meter, opened, closed, import, export, stored): (i64, _, _, i64, i64, i64)| {
        let display =
            Display { meter: meter.cast_unsigned(), opened, closed, figures: [import as u64, export as u64] };
        ensure!(
            checksum(&display) == stored,
            "the stored display figures of meter {} are damaged; restore a backup",
            Label(display.meter)
        );
        Ok(display)
    };
    query.fetch_all(executor).await?.into_iter().map(check).collect()
}
