//! `gridsum totals` over a range of time: interval by interval, or added up by local time.

use super::areas::{AreaAdder, Joined, Place};
use crate::remote;
use anyhow::{Context, ensure};
use futures::StreamExt;
use gridsum_client::now_ms;
use gridsum_client::reader::{NoTotals, Reader, Which};
use gridsum_protocol::Interval;
use gridsum_protocol::energy::{Adder, Energy};
use gridsum_protocol::estimate::Classes;
use gridsum_protocol::period::{Moment, Per};
use gridsum_protocol::row::{UnknownDistrict, utc};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Deserialize;
use serde::de::IntoDeserializer;
use std::collections::HashSet;
use std::io::{self, BufWriter, Seek, Write};
use std::ops::Range;
use std::process::ExitCode;
use std::sync::Arc;

#[derive(clap::Args)]
#[group(id = "range", multiple = true, conflicts_with_all = ["interval", "follow", "wait"])]
pub struct Args {
    /// Every interval that starts at or after this date or time, as in 2027-01-01 or 2027-01-01T18:00Z
    #[arg(long, value_name = "WHEN")]
    from: Option<Moment>,
    /// And before this one. A date stands for its first moment, so January ends with --to 2027-02-01
    #[arg(long, value_name = "WHEN", requires = "from")]
    to: Option<Moment>,
    /// Add the totals up by `hour`, `day` or `month` of local time, with their coverage
    #[arg(long, value_name = "PERIOD", value_parser = parse_per)]
    per: Option<Per>,
    /// The time zone of dates and periods, as in Europe/Amsterdam [default: this machine's]
    #[arg(long, value_name = "ZONE", value_parser = parse_zone)]
    tz: Option<TimeZone>,
    /// Leave out intervals that the operators say they lack, where that would be an error
    #[arg(long)]
    allow_gaps: bool,
}

impl Args {
    pub fn is_given(&self) -> bool {
        self.from.is_some() || self.per.is_some()
    }

    async fn intervals(&self, reader: &Reader, zone: &TimeZone) -> Result<Range<Interval>, NoTotals> {
        let schedule = *reader.committee().schedule();
        let within =
            |from, to| schedule.intervals_in(&self.per.map_or(from..to, |per| per.widen(from..to, zone)));
        let to = self.to.map_or(Timestamp::MAX, |to| to.at(zone));
        // A range that is wholly due does not depend on what is latest, so history can be read during an outage.
        if let Some(past) = self.from.map(|from| within(from.at(zone), to))
            && now_ms() > *reader.committee_chain().freshness(past.end.saturating_sub(2)).end()
        {
            return Ok(past);
        }
        let latest = reader.total(Which::Latest, None).await?.signed.summary.interval;
        let wanted = within(self.from.map_or(utc(schedule.start(latest)), |from| from.at(zone)), to);
        Ok(wanted.start..wanted.end.min(latest + 1))
    }
}

/// Prints nothing until all is verified, so that what is printed is whole.
pub async fn run(args: &super::Args, reader: &Reader) -> anyhow::Result<ExitCode> {
    let (range, reader) = (&args.range, &reader.follow().await);
    let zone =
        range.tz.clone().map_or_else(TimeZone::try_system, Ok).context("give a time zone with --tz")?;
    let is_ordered = range.from.zip(range.to).is_none_or(|(from, to)| from.at(&zone) < to.at(&zone));
    ensure!(is_ordered, "--to must be after --from; for one day, it is the day after");
    let intervals = match range.intervals(reader, &zone).await {
        Ok(intervals) => intervals,
        Err(error) => return remote::no_totals(error),
    };

    let mut out = BufWriter::new(tempfile::tempfile().context("cannot make a temporary file")?);
    let new_adder = |per| Adder::new(per, zone.clone(), *reader.committee().schedule());
    let mut adder = range.per.map(new_adder);
    let mut area_adder = args.areas.as_ref().and(range.per).map(|per| AreaAdder::new(|| new_adder(per)));
    let unplaced = |sums: Vec<Energy>| sums.into_iter().map(|sum| (sum, None));
    let (mut sums, mut unseen, mut newest) = (Vec::new(), args.district.clone(), None);
    let (mut tree, mut named) = (Arc::default(), HashSet::new());
    let mut fetched = std::pin::pin!(super::excerpts::each(reader, &args.district, intervals));
    while let Some((interval, outcome)) = fetched.next().await {
        let publication = match outcome {
            Ok(publication) => publication,
            Err(NoTotals::Unanswered(error)) if error.is_absent() => {
                ensure!(range.allow_gaps, "interval {interval} is not published; --allow-gaps leaves it out");
                continue;
            }
            Err(error) => return remote::no_totals(error),
        };
        let earlier = std::mem::replace(&mut tree, args.tree(reader.committee().schedule(), interval));
        if !Arc::ptr_eq(&earlier, &tree) {
            unseen.extend(
                tree.districts().filter(|it| !named.contains(*it) && named.insert((*it).clone())).cloned(),
            );
        }
        if !unseen.is_empty() {
            let lacks = super::lacks(&publication);
            unseen.retain(|name| lacks(&name));
        }
        match (&mut adder, &mut area_adder) {
            (_, Some(adder)) => sums.extend(adder.add(interval, &tree, publication.districts())),
            (Some(adder), None) => sums.extend(unplaced(adder.add(interval, args.among(&publication)))),
            (None, _) => {
                let committee = reader.committee_at(interval);
                out.write_all(&args.render(
                    committee,
                    &publication,
                    Classes::new(args.homes_only),
                    newest.is_none(),
                )?)?;
            }
        }
        newest = Some(publication);
    }
    let newest = newest.context("no interval of that range is published")?;
    unseen.first().map_or(Ok(()), |name| Err(UnknownDistrict::new(name, &newest)))?;
    if let Some(mut adder) = adder {
        sums.extend(unplaced(adder.finish()).chain(area_adder.into_iter().flat_map(AreaAdder::finish)));
        write_sums(&mut out, args, &zone, &sums)?;
    }

    let mut file = out.into_inner()?;
    file.rewind()?;
    match io::copy(&mut file, &mut io::stdout()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(ExitCode::SUCCESS),
    }
}

fn write_sums(
    out: &mut impl Write,
    args: &super::Args,
    zone: &TimeZone,
    sums: &[(Energy, Option<Place>)],
) -> anyhow::Result<()> {
    if args.json {
        let sums = Vec::from_iter(sums.iter().map(|(first, second)| Joined { first, second }));
        return Ok(writeln!(out, "{}", serde_json::json!({ "totals": sums }))?);
    }
    if args.csv {
        let mut csv = gridsum_sheet::writer(out, false);
        csv.write_record(
            Energy::COLUMNS.iter().chain(Place::COLUMNS.iter().filter(|_| args.areas.is_some())),
        )?;
        return Ok(sums.iter().try_for_each(|(row, place)| csv.serialize((row, place.as_slice())))?);
    }
    let zone = zone.iana_name().unwrap_or("this machine's zone");
    writeln!(out, "By the time in {zone}. Verified: a quorum signed every interval.\n")?;
    let name = |(row, place): &(Energy, Option<Place>)| {
        let level = place.as_ref().map_or(String::new(), |place| format!("{} ", place.level));
        level + &super::printable(row.district.as_deref())
    };
    let width = sums.iter().map(|row| name(row).chars().count()).fold("district".len(), usize::max);
    let period = sums.first().map_or(0, |(row, _)| row.period.len());
    writeln!(out, "{:period$}  {:width$}  {:>16}  {:>8}", "period", "district", "net Wh", "coverage")?;
    for named @ (row, place) in sums {
        let (wh, why) = match (row.net_wh, row.partial_wh) {
            (Some(wh), _) => (wh.to_string(), String::new()),
            (None, None) => ("refused".into(), String::new()),
            (None, Some(wh)) => {
                let Energy { published_intervals: published, refused_intervals: refused, intervals, .. } =
                    row;
                let why = match place.as_ref().and_then(|place| place.missing.as_deref()) {
                    Some(missing) => format!(
                        "  {wh} Wh, with {published} of {intervals} intervals whole; {refused} lack some of {}",
                        super::printable(Some(missing))
                    ),
                    None => format!("  {wh} Wh in {published} of {intervals} intervals; {refused} refused"),
                };
                ("incomplete".into(), why)
            }
        };
        // Rounded down, so that 100% means every reading.
        let percent = (row.coverage * 1000.0 + 1e-6).floor() / 10.0;
        writeln!(out, "{}  {:width$}  {wh:>16}  {percent:>7.1}%{why}", row.period, name(named))?;
    }
    Ok(())
}

fn parse_zone(name: &str) -> anyhow::Result<TimeZone> {
    let zone = TimeZone::get(name)?;
    ensure!(!zone.is_unknown(), "that is no zone's name, as Europe/Amsterdam is");
    Ok(zone)
}

fn parse_per(text: &str) -> Result<Per, serde::de::value::Error> {
    Per::deserialize(text.into_deserializer())
}
