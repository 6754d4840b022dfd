//! The office's reports as a table, as CSV or as JSON.

use anstream::{print, println};
use gridsum_office::settlement::{Balance, Loss, Verdict};
use gridsum_office::store::{Progress, Silent};
use serde::Serialize;

/// One row's cells, each with the title of its column.
type Cells = Vec<(&'static str, String)>;

#[derive(clap::Args)]
pub struct Format {
    /// Print one line of JSON for each row
    #[arg(long)]
    json: bool,
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

impl Format {
    pub fn print<T: Serialize>(&self, rows: &[T], cells: fn(&T) -> Cells) -> anyhow::Result<()> {
        if self.json {
            for row in rows {
                println!("{}", serde_json::to_string(row)?);
            }
        } else if self.csv {
            let mut csv = gridsum_sheet::writer(Vec::new(), true);
            rows.iter().try_for_each(|row| csv.serialize(row))?;
            print!("{}", String::from_utf8(csv.into_inner()?.into_inner())?);
        } else {
            print_table(&Vec::from_iter(rows.iter().map(cells)));
        }
        Ok(())
    }
}

/// The first and the last column are words, and the others are aligned as numbers.
fn print_table(rows: &[Cells]) {
    let Some(first) = rows.first() else { return println!("There is nothing to show yet.") };
    let mut lines = vec![Vec::from_iter(first.iter().map(|(title, _)| title.to_string()))];
    lines.extend(
        rows.iter().map(|row| row.iter().map(|(_, cell)| cell.replace(char::is_control, " ")).collect()),
    );
    let width = |column: usize| lines.iter().map(|line| line[column].chars().count()).max().unwrap_or(0);
    let widths = Vec::from_iter((0..first.len()).map(width));
    for line in &lines {
        let pad = |(column, (cell, &width)): (usize, (&String, &usize))| match column {
            _ if column == 0 || column + 1 == widths.len() => format!("{cell:width$}"),
            _ => format!("{cell:>width$}"),
        };
        println!("{}", Vec::from_iter(line.iter().zip(&widths).enumerate().map(pad)).join("  ").trim_end());
    }
}

pub fn progress(it: &Progress) -> Cells {
    vec![
        ("period", format!("{} to {}", it.first_day, it.last_day)),
        ("totals", format!("{} of {}", it.stored_intervals, it.intervals)),
        ("meters heard", format!("{} of {}", it.stating_meters, it.meters)),
        ("bands", it.bands.clone()),
    ]
}

pub fn silent(it: &Silent) -> Cells {
    let unread = if it.unread_intervals > 0 {
        format!(" ({} lists unread)", it.unread_intervals)
    } else {
        String::new()
    };
    vec![
        ("district", it.district.clone()),
        ("meter", it.meter.clone()),
        ("silent since", it.since_utc.clone().unwrap_or("-".into())),
        ("days", format!("{:.1}", it.silent_seconds as f64 / 86_400.0)),
        ("reason", it.reason.replace('_', " ") + &unread),
    ]
}

pub fn balance(it: &Balance) -> Cells {
    let verdict = match it.verdict {
        Verdict::Closes => "closes",
        Verdict::UnderStated => "TOO LITTLE STATED",
        Verdict::UnderCounted => "TOO LITTLE COUNTED",
        Verdict::OverClass => "OVER CLASS",
        Verdict::TooSmall => "too small to check",
        Verdict::Unknown => "unknown",
    };
    let remark = match (it.over_class_meters.as_str(), it.verdict) {
        ("", _) => verdict.into(),
        (meters, Verdict::OverClass) => format!("{verdict}: meter {meters}"),
        (meters, _) => format!("{verdict}; over class: meter {meters}"),
    };
    vec![
        ("district", it.district.clone()),
        ("band", it.band.as_deref().unwrap_or("(all)").into()),
        ("stated kWh", kwh(it.stated_wh)),
        ("estimated", kwh(it.estimated_wh)),
        ("counted", kwh(it.counted_wh)),
        ("gap", kwh(it.gap_wh)),
        ("missed", kwh(it.missed_wh)),
        ("explained", format!("{} to {}", kwh(it.explained_min_wh), kwh(it.explained_max_wh))),
        ("", remark),
    ]
}

pub fn loss(it: &Loss) -> Cells {
    vec![
        ("district", it.district.clone()),
        ("fed kWh", kwh(it.fed_wh)),
        ("billed", kwh(it.billed_wh)),
        ("estimated", kwh(it.estimated_wh)),
        ("carried", kwh(it.carried_wh)),
        ("in gaps", kwh(it.spread_wh)),
        ("lost", kwh(it.loss_wh)),
        ("%", it.loss_percent.map_or("-".into(), |percent| percent.to_string())),
        ("", it.lacking.clone().unwrap_or_default()),
    ]
}

fn kwh(wh: impl Into<Option<i64>>) -> String {
    wh.into().map_or("-".into(), |wh| format!("{:.1}", wh as f64 / 1000.0))
}
