//! The days on which homes changed hands. Only the utility knows them.

use crate::days::Days;
use crate::rows::{self, BadRow};
use crate::store::{Entry, Period, Store, Writer, checksum, list, signed};
use anyhow::bail;
use gridsum_protocol::billing::Stay;
use gridsum_protocol::label::Label;
use gridsum_protocol::{Interval, MeterId};
use jiff::civil::Date;
use sqlx::AssertSqlSafe;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

const TABLE: &str = "moves";
const COPIES: &str = "move_copies";

/// Records the moves in a CSV file with the columns `meter` and `day`, or with `undo` forgets them.
/// Returns how many rows were good, and the bad ones. A file may be given any number of times.
pub async fn record_moves(store: &Store, path: &Path, undo: bool) -> anyhow::Result<(usize, Vec<BadRow>)> {
    let days = Days::of(store).await?;
    let mut moves: Vec<(u64, MeterId, Date)> = Vec::new();
    let mut bad = rows::read(path, ["meter", "day"].map(rows::Column::Text), |line, [meter, day]| {
        moves.push((line, rows::parse::<Label>(meter, "a meter's id")?.0, days.parse(day)?));
        Ok(())
    })?;
    let known = store.enrolments(&Vec::from_iter(moves.iter().map(|(_, meter, _)| *meter))).await?;
    for (line, meter, _) in moves.extract_if(.., |(_, meter, _)| !known.contains_key(meter)) {
        bad.push(BadRow::new(path, line, format!("meter {} was never enrolled", Label(meter))));
    }

    let mut writer = store.level_writer().await?;
    let key = |&(_, meter, day): &(u64, MeterId, Date)| (meter, day.to_string());
    let changed = writer.change_moves(undo, moves.iter().map(key).collect()).await?;
    let forgotten = HashSet::<_>::from_iter(&changed);
    for (line, ..) in moves.extract_if(.., |it| undo && !forgotten.contains(&key(it))) {
        bad.push(BadRow::new(path, line, rows::NOT_RECORDED.into()));
    }
    bad.sort_by_key(|row| row.line);
    if !changed.is_empty() {
        writer.record(Entry::Moves { undo, moves: changed });
    }
    writer.commit().await?;
    Ok((moves.len(), bad))
}

impl Writer {
    /// Adds these moves, or with `undo` deletes them. Returns those for which that changed anything.
    pub(crate) async fn change_moves(
        &mut self,
        undo: bool,
        moves: Vec<(MeterId, String)>,
    ) -> anyhow::Result<Vec<(MeterId, String)>> {
        let mut changed = Vec::new();
        for (meter, day) in moves {
            let (checksum, mut rows) = (checksum(&(signed(meter), &day)), 0);
            for table in [TABLE, COPIES] {
                let sql = match undo {
                    true => format!("DELETE FROM {table} WHERE meter = $1 AND day = $2"),
                    false => format!("INSERT INTO {table} VALUES ($1, $2, $3) ON CONFLICT DO NOTHING"),
                };
                let query = sqlx::query(AssertSqlSafe(sql)).bind(signed(meter)).bind(&day);
                let query = if undo { query } else { query.bind(checksum) };
                rows += query.execute(self.sql()).await?.rows_affected();
            }
            changed.extend((rows > 0).then_some((meter, day)));
        }
        Ok(changed)
    }

    /// Every move of which a sound row is left.
    pub(crate) async fn sound_moves(&mut self) -> anyhow::Result<Vec<(MeterId, String)>> {
        let sql = format!(
            "SELECT meter, day, checksum FROM {TABLE} UNION SELECT meter, day, checksum FROM {COPIES}"
        );
        let rows = sqlx::query_as::<_, (i64, String, i64)>(AssertSqlSafe(sql)).fetch_all(self.sql()).await?;
        let sound = rows.into_iter().filter(|(meter, day, stored)| checksum(&(meter, day)) == *stored);
        Ok(sound.map(|(meter, day, _)| (meter.cast_unsigned(), day)).collect())
    }
}

/// The moves of some meters.
#[derive(Default)]
pub(crate) struct Moves {
    days: HashMap<MeterId, Vec<Date>>,
    /// The meters that have a damaged row.
    damaged: BTreeSet<MeterId>,
}

impl Moves {
    /// The caller must ask whose are damaged.
    pub async fn of(store: &Store, meters: &[MeterId]) -> anyhow::Result<Self> {
        Self::select(store, TABLE, &format!("meter IN ({})", list(meters.iter().copied()))).await
    }

    /// It fails if any is damaged.
    pub async fn between(store: &Store, first: i64, last: i64) -> anyhow::Result<Self> {
        Self::select(store, TABLE, &format!("meter BETWEEN {first} AND {last}")).await?.all_sound()
    }

    /// All the moves of these days. It fails if any is damaged, since one whose meter has changed is not found under its own.
    ///
    /// It reads the table, and not its index, from which a row can go with no checksum to show it. One can go from
    /// the table too, so each sound copy counts as well.
    pub async fn scan(store: &Store, first_day: Date, last_day: Date) -> anyhow::Result<Self> {
        let days = format!("day || '' BETWEEN '{first_day}' AND '{last_day}'");
        let mut moves = Self::select(store, TABLE, &days).await?.all_sound()?;
        let copies = Self::select(store, COPIES, &days).await?;
        copies.days.keys().for_each(|&meter| moves.complete(meter, &copies));
        Ok(moves)
    }

    /// Adds whatever another has for this meter.
    pub fn complete(&mut self, meter: MeterId, other: &Self) {
        if let Some(more) = other.days.get(&meter) {
            let days = self.days.entry(meter).or_default();
            days.extend(more);
            days.sort_unstable();
            days.dedup();
        }
    }

    pub fn is_damaged(&self, meter: MeterId) -> bool {
        self.damaged.contains(&meter)
    }

    /// Every day on which a new household came.
    pub fn days(&self, meter: MeterId) -> Vec<Date> {
        self.days.get(&meter).cloned().unwrap_or_default()
    }

    /// The days of a period on which a new household follows another, in order.
    pub fn within(&self, meter: MeterId, period: &Period) -> impl Iterator<Item = u8> {
        self.days
            .get(&meter)
            .into_iter()
            .flatten()
            .filter_map(|&date| period.day(date))
            .filter(|&day| day > 0)
    }

    /// The first day after this one on which a new household came.
    pub fn next_after(&self, meter: MeterId, day: Date) -> Option<Date> {
        self.days.get(&meter)?.iter().copied().find(|&date| date > day)
    }

    /// Those at which the meter will cut the period. It refuses any that leaves a stay too short.
    pub fn to_call(&self, meter: MeterId, period: &Period) -> Vec<u8> {
        let (mut called, end) = (Vec::new(), period.calendar.days.len() as u8);
        let allows = |from_day, until_day| period.calendar.allows(Stay { from_day, until_day });
        for day in self.within(meter, period) {
            if allows(called.last().copied().unwrap_or(0), day) && allows(day, end) {
                called.push(day);
            }
        }
        called
    }

    /// See [`gridsum_protocol::billing::Call::household_from`]. A move that cuts no stay counts too.
    pub fn household_from(&self, meter: MeterId, period: &Period, periods: &[Period]) -> Interval {
        let until_day = self.to_call(meter, period).first().copied();
        let is_before = |date: &&Date| {
            **date <= period.last_day
                && period.day(**date).zip(until_day).is_none_or(|(day, until)| day < until)
        };
        let start = |&date: &Date| {
            // A day without a calendar counts as the first of the next period.
            let period = periods.iter().find(|it| date <= it.last_day)?;
            Some(period.calendar.midnight(period.day(date).unwrap_or(0).into()))
        };
        self.days.get(&meter).into_iter().flatten().rfind(is_before).and_then(start).unwrap_or(0)
    }

    fn all_sound(self) -> anyhow::Result<Self> {
        if let Some(&meter) = self.damaged.first() {
            bail!(
                "a stored move of meter {} is damaged; delete that meter's rows of `moves`, and give all files of moves again",
                Label(meter)
            );
        }
        Ok(self)
    }

    async fn select(store: &Store, table: &str, condition: &str) -> anyhow::Result<Self> {
        // An order by meter would have a scan read the index.
        let sql = format!("SELECT meter, day, checksum FROM {table} WHERE {condition} ORDER BY day");
        let query = sqlx::query_as::<_, (i64, String, i64)>(AssertSqlSafe(sql)).persistent(false);
        let mut moves = Self::default();
        for (meter, day, stored) in query.fetch_all(store.pool()).await? {
            if checksum(&(meter, &day)) == stored {
                moves.days.entry(meter.cast_unsigned()).or_default().push(day.parse()?);
            } else {
                moves.damaged.insert(meter.cast_unsigned());
            }
        }
        Ok(moves)
    }
}
