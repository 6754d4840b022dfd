//! `gridsum districts`.

use anyhow::Context;
use gridsum_areas::Areas;
use gridsum_areas::districting::{Network, Plan, Report, Sizes};
use gridsum_os::files::Draft;
use gridsum_protocol::cover::METERS_MIN;
use gridsum_protocol::period::Moment;
use gridsum_protocol::row::utc;
use jiff::Timestamp;
use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

const PROGRESS_ROWS: usize = 1_000_000;
/// A warning names so many.
const NAMES_MAX: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// The network's export: CSV with the columns meter, transformer, feeder, substation, and perhaps section, region and status
    #[arg(value_name = "FILE")]
    export: PathBuf,
    /// The folder for districts.csv, areas.csv and joined.csv. It goes on from the areas.csv that is there, or else beside --roster
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    start: Start,
    /// When the network became as the export has it, as in 2027-03-15T06:00+01:00. Earlier intervals keep their areas [default: now]
    #[arg(long, value_name = "WHEN", conflicts_with = "first", value_parser = parse_time)]
    from: Option<Timestamp>,
    /// Move meters that are on another feeder or section than their district, and merge districts that have become too small. Operators must approve each move
    #[arg(long, conflicts_with = "first")]
    allow_moves: bool,
    /// The committee's minimum of meters in a total
    #[arg(long, value_name = "N", default_value_t = METERS_MIN, value_parser = clap::value_parser!(u32).range(i64::from(METERS_MIN)..))]
    meters_min: u32,
    /// The share of its meters that a district may lack on a bad day, and still have a total
    #[arg(long, value_name = "PERCENT", default_value_t = 20, value_parser = clap::value_parser!(u8).range(..=75))]
    missing_percent: u8,
    /// Print the report as JSON, with every name
    #[arg(long)]
    json: bool,
}

/// Leaving the roster out by mistake would draw every district afresh, so that has to be said.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Start {
    /// What `gridsum roster show` prints. Its meters keep their districts
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// No meter is enrolled yet
    #[arg(long)]
    first: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut network = read(&args.export, |file, progress| Network::read(file, progress))?;
    if let Some(roster) = &args.start.roster {
        read(roster, |file, progress| network.read_roster(file, progress))?;
    }
    let sizes = Sizes { meters_min: args.meters_min, missing_percent: args.missing_percent };
    let mut plan = Plan::new(&network, sizes, args.allow_moves)?;
    let earlier = last_areas(&args)?.filter(|it| plan.follows(it));
    let now = utc(gridsum_client::now_ms() / 1000 * 1000);
    let from = args.from.unwrap_or_else(|| earlier.as_ref().map_or(now, |areas| areas.first_free(now)));
    anyhow::ensure!(
        earlier.is_some() || args.from.is_none(),
        "--from needs the last areas.csv; put it in --out"
    );
    let later = earlier.as_ref().map(|areas| areas.split_at(from).1.len());
    match earlier {
        Some(areas) => plan = plan.after(areas, from, args.from.is_some()),
        None => refuse_to_replace_history(&args.out.join("areas.csv"))?,
    }
    let rows = write(&plan, &args.out).with_context(|| format!("cannot write to {}", args.out.display()))?;
    let report = plan.report();
    if args.json {
        anstream::println!("{}", serde_json::to_string(&report)?);
    } else {
        tell(&report, &args.out);
        if later.is_some() && rows > 0 {
            anstream::println!(
                "{rows} districts have other areas from {from} on. Earlier intervals keep theirs."
            );
        }
        if let Some(later @ 1..) = later {
            anstream::println!("{later} later row(s) of areas.csv stay, and take over at their times.");
        }
    }
    warn(&report);
    Ok(ExitCode::SUCCESS)
}

fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    match text.parse() {
        Ok(Moment::Exact(time)) => Ok(time),
        _ => Err("expected a time with its offset, like 2027-03-15T06:00+01:00"),
    }
}

fn last_areas(args: &Args) -> anyhow::Result<Option<Areas>> {
    let Some(roster) = &args.start.roster else { return Ok(None) };
    let places = [args.out.join("areas.csv"), roster.with_file_name("areas.csv")];
    places.iter().find(|it| it.exists()).map(|path| read(path, |file, _| Areas::read(file))).transpose()
}

/// A first plan may be drawn again and again, but switches are in no export.
fn refuse_to_replace_history(path: &Path) -> anyhow::Result<()> {
    let is_dated = path.exists() && read(path, |file, _| Areas::read(file))?.is_dated();
    anyhow::ensure!(
        !is_dated,
        "{} has dated rows, which a fresh plan would lose; give its districts' --roster, or another --out",
        path.display()
    );
    Ok(())
}

fn read<T>(path: &Path, parse: impl FnOnce(File, &dyn Fn(usize)) -> anyhow::Result<T>) -> anyhow::Result<T> {
    let progress = |rows: usize| {
        if rows.is_multiple_of(PROGRESS_ROWS) {
            eprintln!("Read {rows} rows of {}", path.display());
        }
    };
    let parsed = File::open(path).map_err(Into::into).and_then(|file| parse(file, &progress));
    parsed.with_context(|| format!("cannot use {}", path.display()))
}

/// None takes its name until all are written, so a full disk leaves the earlier three. Returns the tree's new rows.
fn write(plan: &Plan<'_>, folder: &Path) -> anyhow::Result<usize> {
    gridsum_os::files::create_folder(folder, 0o777)?;
    let draft = |name| Draft::new(&folder.join(name), 0o666);
    let (mut roster, mut tree, mut joins) =
        (draft("districts.csv")?, draft("areas.csv")?, draft("joined.csv")?);
    plan.write_roster(&mut roster)?;
    let rows = plan.write_tree(&mut tree)?;
    plan.write_joins(&mut joins)?;
    [roster, tree, joins].into_iter().try_for_each(Draft::replace)?;
    Ok(rows)
}

fn tell(report: &Report, folder: &Path) {
    let Report { meters, transformers, feeders, substations, districts, lone_transformers: lone, .. } =
        report;
    let Report { size_wanted, size_median, size_max, joined_feeders, .. } = report;
    let Report { new_meters, new_districts, moved_meters, .. } = report;
    anstream::println!(
        "{meters} meters are on {transformers} transformers, {feeders} feeders and {substations} substations.\n\
         They make {districts} districts. The aim is {size_wanted} meters or more: the median has {size_median}, and the largest {size_max}.\n\
         {lone} districts are one transformer, and {} are joined from several. {joined_feeders} feeders have a sum only with another.\n\
         {new_meters} meters and {new_districts} districts are new, and {moved_meters} meters move.\n\n\
         In {}, districts.csv is the roster's column, areas.csv is the tree, and joined.csv has each district's transformers.",
        districts - lone,
        folder.display(),
    );
}

fn warn(report: &Report) {
    let some = |names: &BTreeSet<String>| {
        let more = (names.len() > NAMES_MAX).then(|| "and more, which --json names".into());
        Vec::from_iter(names.iter().take(NAMES_MAX).map(|name| format!("{name:?}")).chain(more)).join(", ")
    };
    let (small, inexact) = (some(&report.small_districts), some(&report.inexact_substations));
    let (lost, exposed) = (some(&report.lost_feeders), some(&report.exposed_districts));
    let warnings = [
        (
            report.small_districts.len(),
            &*format!(
                "district(s) are too small for a bad day: {small}. Unless one is its whole substation, --allow-moves merges it"
            ),
        ),
        (
            report.exposed_districts.len(),
            &*format!(
                "district(s) have a few industrial meters among homes, so their totals show those meters' load: {exposed}. Merge them with others, or get the owners' consent"
            ),
        ),
        (
            report.tied_sections.len(),
            &*format!(
                "section(s) share a district with another, and cannot be switched alone: {}. If both are large enough, --allow-moves cuts it",
                some(&report.tied_sections)
            ),
        ),
        (
            report.misplaced_meters,
            "meter(s) are on another feeder than their district, as joined.csv shows; --allow-moves moves them",
        ),
        (
            report.inexact_substations.len(),
            &*format!("substation(s) are no exact sum until those move: {inexact}"),
        ),
        (
            report.moved_meters,
            "move(s) need the operators' approval. Each shows as a step in two totals, so make them seldom",
        ),
        (
            report.absent_meters,
            "enrolled meter(s) are not in the export, and so not in districts.csv. Is the export whole?",
        ),
        (
            report.uninstalled_meters,
            "row(s) are of removed or planned devices, which count as not in the export",
        ),
        (
            report.lost_feeders.len(),
            &*format!(
                "feeder(s) of the last areas.csv are gone or joined, so their points have no figure: {lost}"
            ),
        ),
    ];
    for (count, text) in warnings.into_iter().filter(|(count, _)| *count > 0) {
        eprintln!("warning: {count} {text}");
    }
}
