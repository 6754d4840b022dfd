//! `gridsum office series`.

use super::Which;
use crate::areas::Areas;
use anyhow::Context;
use gridsum_office::settlement::{Point, Series};
use std::process::ExitCode;

const COLUMNS: [&str; 8] =
    ["interval", "start_utc", "district", "band", "net_wh", "counted_meters", "enrolled_meters", "final_wh"];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    period: Which,
    /// Print areas in place of districts. FILE is CSV with the columns district and area
    #[arg(long, value_name = "FILE", value_parser = Areas::read)]
    areas: Option<Areas>,
}

pub async fn run(args: Args, database: &str) -> anyhow::Result<ExitCode> {
    let settlement = args.period.open(database).await?;
    let (period, mut districts) = (settlement.period(), settlement.series().await?);
    let mut areas = None;
    if let Some(file) = &args.areas {
        districts.retain(|it| file.iter().any(|(_, names)| names.contains(&it.district)));
        areas = Some(roll_up(file, &districts)?);
    }

    let mut csv = csv::Writer::from_writer(std::io::stdout().lock());
    csv.write_record(COLUMNS)?;
    for Series { district, points, .. } in areas.as_ref().unwrap_or(&districts) {
        for (interval, point) in period.calendar.period().zip(points) {
            let band = period.calendar.band(interval).and_then(|band| period.calendar.names.get(band));
            let Point { signed_wh, counted_meters, enrolled_meters, final_wh } = point;
            let start = period.start(interval);
            csv.serialize((
                interval,
                start,
                district,
                band,
                signed_wh,
                counted_meters,
                enrolled_meters,
                final_wh,
            ))?;
        }
    }
    csv.flush()?;

    let mut is_unsettled = false;
    for Series { district, caveats, .. } in &districts {
        caveats.iter().for_each(|caveat| eprintln!("{district:?} {caveat}."));
        is_unsettled |= caveats.iter().any(|caveat| caveat.is_unsettled());
    }
    Ok(u8::from(is_unsettled).into())
}

/// An area lacks each figure that one of its districts lacks, so no difference of areas gives what was withheld.
fn roll_up(areas: &Areas, districts: &[Series]) -> anyhow::Result<Vec<Series>> {
    let sum = |one: Option<i64>, other: Option<i64>| one?.checked_add(other?);
    let add = |(one, other): (&Point, &Point)| Point {
        signed_wh: sum(one.signed_wh, other.signed_wh),
        counted_meters: one.counted_meters + other.counted_meters,
        enrolled_meters: one.enrolled_meters + other.enrolled_meters,
        final_wh: sum(one.final_wh, other.final_wh),
    };
    let mut all = Vec::new();
    for (area, names) in areas.iter() {
        let mut points: Option<Vec<Point>> = None;
        for name in names {
            let part = districts.iter().find(|it| it.district == *name);
            let part =
                &part.with_context(|| format!("the period has no district {name:?}; check --areas"))?.points;
            points = Some(points.map_or_else(|| part.clone(), |it| it.iter().zip(part).map(add).collect()));
        }
        all.push(Series { district: area.clone(), points: points.unwrap_or_default(), caveats: Vec::new() });
    }
    Ok(all)
}
