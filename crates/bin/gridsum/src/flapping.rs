//! The part of `gridsum audit` that names meters which keep dropping out.

use anstream::println;
use gridsum_audit::flapping::{Attendance, Flapping};
use gridsum_client::reader::{NoTotals, Reader};
use gridsum_protocol::Interval;
use gridsum_protocol::label::Label;
use serde_json::json;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// The text names this many meters of a district, so that one with a bad network does not bury the others.
const METERS_SHOWN: usize = 5;

#[derive(clap::Args)]
#[group(id = "flapping-options")]
pub struct Options {
    /// Name the meters that keep dropping out, over this many intervals up to the audited one [default: 96]
    #[arg(long, value_name = "INTERVALS", num_args = 0..=1, default_missing_value = "96", conflicts_with = "bundle")]
    #[arg(value_parser = clap::value_parser!(u16).range(3..))]
    flapping: Option<u16>,
    /// How often a meter must drop out and come back to be named [default: 3, and 1 more for every 16 intervals, and more in a lossy district]
    #[arg(long, value_name = "N", requires = "flapping", value_parser = clap::value_parser!(u16).range(1..))]
    lapses: Option<u16>,
}

impl Options {
    /// Reads the lists up to `last`, if that was asked for.
    pub async fn watch(&self, reader: &Reader, last: Interval) -> Option<Watched> {
        let range = last.saturating_sub(u64::from(self.flapping?) - 1)..=last;
        let (attendance, unread) = Attendance::fetch(reader, range.clone()).await;
        let lapses_min = self.lapses.unwrap_or(attendance.lapses_unlikely());
        Some(Watched { range, attendance, unread, lapses_min, is_given: self.lapses.is_some() })
    }
}

pub struct Watched {
    range: RangeInclusive<Interval>,
    attendance: Attendance,
    unread: Vec<(Interval, NoTotals)>,
    lapses_min: u16,
    /// Whether that holds for lossy districts too.
    is_given: bool,
}

impl Watched {
    fn lossy_districts(&self) -> BTreeMap<&str, u16> {
        if self.is_given { BTreeMap::new() } else { self.attendance.lossy_districts() }
    }

    pub fn print(&self) {
        let (lossy, intervals) = (self.lossy_districts(), self.attendance.intervals());
        let districts = self.attendance.flapping_beside(self.lapses_min, &lossy);
        for (district, meters) in &districts {
            for Flapping { meter, lapses, counted } in meters.iter().take(METERS_SHOWN) {
                let meter = Label(*meter);
                println!(
                    "Flapping: meter {meter} of district {district:?} dropped out and came back {lapses} times, \
                     and is in {counted} of {intervals} lists."
                );
            }
            if meters.len() > METERS_SHOWN {
                println!(
                    "... and {} more in {district:?}; --json names them all.",
                    meters.len() - METERS_SHOWN
                );
            }
        }
        if districts.is_empty() && self.unread.is_empty() {
            let (first, last, lapses) = (self.range.start(), self.range.end(), self.lapses_min);
            let often = if lossy.is_empty() { format!("{lapses} times") } else { "unusually often".into() };
            println!("No meter dropped out and came back {often} in intervals {first} to {last}.");
        }
        if let Some((worst, lapses)) = lossy.iter().max_by_key(|(_, lapses)| **lapses) {
            println!(
                "Most meters lapse in {} district(s), so it takes more to be named there: up to {lapses} times, in {worst:?}.",
                lossy.len()
            );
        }
    }

    pub fn to_json(&self) -> serde_json::Value {
        let lossy = self.lossy_districts();
        let meters = self.attendance.flapping_beside(self.lapses_min, &lossy).into_iter().flat_map(|(district, meters)| {
            meters.into_iter().map(move |Flapping { meter, lapses, counted }| {
                json!({ "meter": meter.to_string(), "district": district, "lapses": lapses, "counted": counted })
            })
        });
        json!({
            "first": self.range.start(),
            "last": self.range.end(),
            "unread": self.unread.iter().map(|(interval, _)| interval).collect::<Vec<_>>(),
            "lapses_min": self.lapses_min,
            "lapses_min_by_district": lossy,
            "meters": meters.collect::<Vec<_>>(),
        })
    }

    /// Whoever keeps a meter out may also keep from us the lists that show it.
    pub fn ensure_complete(&self) -> anyhow::Result<()> {
        let Some((interval, error)) = self.unread.last() else { return Ok(()) };
        anyhow::bail!(
            "{} of the lists could not be read, so flapping may have gone unseen; if they are pruned, give --flapping \
             fewer intervals. Interval {interval}: {error}",
            self.unread.len()
        )
    }
}
