//! What people have read from meters' displays, when a household or a device came and when it went.
//!
//! No message holds a register, so only the difference of two figures is of use, and only that is kept.

use crate::days::Days;
use crate::rows::{self, BadRow};
use crate::store::{Entry, Store, Writer, checksum, list, signed};
use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::MeterId;
use gridsum_protocol::billing::Figure;
use gridsum_protocol::label::Label;
use jiff::civil::Date;
use sqlx::AssertSqlSafe;
use std::collections::HashMap;
use std::path::Path;

/// A meter states no figure for less, so the office keeps none.
const DAYS_MIN: i64 = 6;
const COLUMNS: [&str; 7] =
    ["meter", "opened", "opening_import", "opening_export", "closed", "closing_import", "closing_export"];
pub(crate) const TABLE: &str = "CREATE TABLE displays
    (meter BIGINT NOT NULL, opened TEXT NOT NULL, closed TEXT NOT NULL, import_kwh BIGINT NOT NULL,
     export_kwh BIGINT NOT NULL, checksum BIGINT NOT NULL, PRIMARY KEY (meter, opened))";

/// How far one display moved from the start of the day `opened` to the start of the day `closed`.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Display {
    pub meter: MeterId,
    opened: String,
    closed: String,
    /// Import and export.
    pub kwh: [u64; 2],
}

/// Records the figures in a CSV file, or with `undo` forgets them.
/// Returns how many rows were good, and the bad ones. A file may be given any number of times.
pub async fn record_displays(store: &Store, path: &Path, undo: bool) -> anyhow::Result<(usize, Vec<BadRow>)> {
    let (days, mut given) = (Days::of(store).await?, Vec::new());
    let mut bad = rows::read(path, COLUMNS, |line, cells| {
        given.push((line, Display::parse(cells, &days)?));
        Ok(())
    })?;
    let meters = Vec::from_iter(given.iter().map(|(_, display)| display.meter));
    let (known, mut writer) = (store.enrolments(&meters).await?, store.level_writer().await?);
    let (mut held, mut good) = (HashMap::<_, Vec<Display>>::new(), Vec::new());
    for display in select(writer.sql(), &format!("meter IN ({})", list(meters))).await? {
        held.entry(display.meter).or_default().push(display);
    }
    for (line, display) in given {
        let (meter, held) = (Label(display.meter), held.entry(display.meter).or_default());
        let why = match held.iter().find(|it| it.opened < display.closed && display.opened < it.closed) {
            _ if !known.contains_key(&meter.0) => format!("meter {meter} was never enrolled"),
            Some(other) if *other != display => format!(
                "meter {meter} has other figures for {} to {}; --undo forgets those, given their own row",
                other.opened, other.closed
            ),
            _ => {
                held.push(display.clone());
                good.push(display);
                continue;
            }
        };
        bad.push(BadRow::new(path, line, why));
    }
    bad.sort_by_key(|row| row.line);
    let (count, displays) = (good.len(), writer.change_displays(undo, good).await?);
    if !displays.is_empty() {
        writer.record(Entry::Displays { undo, displays });
    }
    writer.commit().await?;
    Ok((count, bad))
}

impl Display {
    /// Those of a range of meters, as they are stored, in order.
    pub async fn between(store: &Store, first: i64, last: i64) -> anyhow::Result<Vec<Self>> {
        select(store.pool(), &format!("meter BETWEEN {first} AND {last}")).await
    }

    /// Its first day, and the one after its last.
    pub fn days(&self) -> anyhow::Result<std::ops::Range<Date>> {
        Ok(self.opened.parse()?..self.closed.parse()?)
    }

    fn parse(cells: [&str; 7], days: &Days) -> Result<Self, String> {
        let [meter, opened, opening_import, opening_export, closed, closing_import, closing_export] = cells;
        let (meter, opened, closed) =
            (rows::parse::<Label>(meter, "a meter's id")?.0, days.parse(opened)?, days.parse(closed)?);
        if opened.duration_until(closed).as_hours() < 24 * DAYS_MIN {
            return Err(format!(
                "the closing figures must be read {DAYS_MIN} days or more after the opening ones"
            ));
        }
        let moved = |opening, closing| {
            let figure = |text| rows::parse::<u64>(text, "a whole number of kWh");
            let kwh = figure(closing)?.checked_sub(figure(opening)?).filter(|&kwh| kwh <= Figure::KWH_MAX);
            kwh.ok_or_else(|| format!("one display cannot go from {opening} to {closing}"))
        };
        let kwh = [moved(opening_import, closing_import)?, moved(opening_export, closing_export)?];
        Ok(Self { meter, opened: opened.to_string(), closed: closed.to_string(), kwh })
    }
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
                    .bind(display.kwh[0] as i64)
                    .bind(display.kwh[1] as i64)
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
            Display { meter: meter.cast_unsigned(), opened, closed, kwh: [import as u64, export as u64] };
        ensure!(
            checksum(&display) == stored,
            "the stored display figures of meter {} are damaged; restore a backup",
            Label(display.meter)
        );
        Ok(display)
    };
    query.fetch_all(executor).await?.into_iter().map(check).collect()
}
