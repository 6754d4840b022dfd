//! `gridsum roster change`.

use super::applying::{Applicant, Overtaken, explain};
use super::backlog::{Backlog, Carried};
use super::overlaps::Overlaps;
use super::sync::under_way;
use super::tally::Tally;
use crate::amending::{Waiting, refused};
use anyhow::bail;
use gridsum_ceremony::files::read_secrets;
use gridsum_client::now_ms;
use gridsum_client::reader::Reader;
use gridsum_protocol::MeterId;
use gridsum_protocol::amendment::{AmendmentError, RosterChange};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::label::Label;
use gridsum_protocol::registry::Registry;
use gridsum_register::RowChange;
use gridsum_register::roster_csv::{self, MeterList, Row};
use std::collections::HashSet;
use std::path::PathBuf;
use std::process::ExitCode;

/// How often the rows are worked out and signed, if the history keeps moving on meanwhile.
pub const ATTEMPTS: usize = 3;

#[derive(clap::Args)]
#[command(
    after_help = "Exit code 1 means that some rows wait for the operators' approval, or that all were refused."
)]
#[command(group = clap::ArgGroup::new("rows").required(true).multiple(true))]
pub struct Args {
    /// A CSV of `meter,district,class,signing_key,exchange_key`. For an enrolled meter, an empty field keeps its value
    #[arg(long, value_name = "FILE", group = "rows")]
    enrol: Option<PathBuf>,
    /// A CSV whose first column is the meters to remove
    #[arg(long, value_name = "FILE", group = "rows")]
    remove: Option<PathBuf>,
    /// Give up the rows that wait from earlier changes. Otherwise they are kept, but for meters that these files name
    #[arg(long, group = "rows")]
    drop_waiting: bool,
    /// End these meters' former keys and classes as soon as the rows hold, as for a stolen key. Otherwise both count for a notice
    #[arg(long)]
    at_once: bool,
    /// Only say what would change
    #[arg(long)]
    dry_run: bool,
    /// The utility's key, from the ceremony
    #[arg(long, value_name = "FILE", env = "GRIDSUM_UTILITY_KEY")]
    utility_key: PathBuf,
    #[command(flatten)]
    waiting: Waiting,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut enrol = args.enrol.as_deref().map(roster_csv::read_rows).transpose()?.unwrap_or_default();
    let remove = args.remove.as_deref().map(MeterList::read).transpose()?.unwrap_or_default();
    let (reader, mut key) = (args.waiting.connection.reader()?, None);
    for _ in 0..ATTEMPTS {
        match attempt(&args, &reader, &mut enrol, &remove, &mut key).await {
            Err(error) if error.is::<Overtaken>() => eprintln!("{error}."),
            outcome => return outcome,
        }
    }
    refused(&"other changes keep being adopted in its place; run this again")
}

/// The first attempt leaves the utility's key in `key`, since one that comes through a pipe can be read only once.
async fn attempt(
    args: &Args,
    reader: &Reader,
    enrol: &mut [Row],
    remove: &MeterList,
    key: &mut Option<SigningKey>,
) -> anyhow::Result<ExitCode> {
    let (reader, history, first) = super::fetch(reader).await?;
    let registry = history.registry(&first, u64::MAX);
    let key = match key {
        Some(key) => key.clone(),
        None => key.insert(read_secrets(&args.utility_key)?.signing).clone(),
    };
    if key.public() != history.committee_chain().last_fixed().terms().utility {
        return refused(&AmendmentError::Unsigned);
    }
    let backlog = Backlog::beside(&args.utility_key);
    let Carried { pieces: waiting, at_once } = if args.drop_waiting {
        Carried::default()
    } else {
        backlog.fetch(&reader, &key, (&history, &registry)).await?
    };
    let waiting_rows = waiting.iter().flat_map(RowChange::all_of);
    let awaited: HashSet<_> = waiting_rows.clone().map(RowChange::meter).collect();
    let is_known = |meter| registry.find(meter).is_some() || awaited.contains(&meter);
    if let Err(unknown) = remove.check(is_known, "was never enrolled") {
        return refused(&unknown);
    }
    enrol.iter_mut().try_for_each(|row| row.settle_district(|name| registry.sizes().contains_key(name)))?;
    let to_end = if args.at_once { history.overlapping_meters() } else { HashSet::new() };
    let pieces = changes(&registry, enrol, remove, &to_end)?;
    let mut tally = Tally::of(&registry, pieces.iter().flat_map(RowChange::all_of));
    let in_files: HashSet<_> = enrol.iter().map(|row| row.meter).chain(remove.meters()).collect();
    let kept = waiting_rows.filter(|row| !in_files.contains(&row.meter()));
    tally.still_waiting = kept.clone().count();
    let rows = kept.chain(pieces.iter().flat_map(RowChange::all_of));
    let is_at_once = |meter: &_| at_once.contains(meter) || (args.at_once && in_files.contains(meter));
    let overlaps = Overlaps::of(rows.clone(), (&history, &registry), is_at_once);
    let pieces = overlaps.pack(rows);
    eprintln!("{}", tally.forecast(&registry, &pieces, history.committee_chain().newest().terms().rule())?);
    if (args.dry_run || pieces.is_empty()) && args.waiting.json {
        println!("{}", serde_json::to_string(&tally)?);
    }
    if args.dry_run || (pieces.is_empty() && waiting.is_empty() && !args.drop_waiting) {
        return Ok(ExitCode::SUCCESS);
    }
    let earliest = history.no_change_before();
    if !args.at_once && !pieces.is_empty() && under_way(reader.committee().schedule(), now_ms()) < earliest {
        return refused(&format!(
            "this would cut the last change's overlap short; run it again in interval {earliest}"
        ));
    }
    let mut applicant = Applicant {
        waiting: &args.waiting,
        reader: &reader,
        key,
        history,
        backlog,
        overlaps,
        foreseen: None,
    };
    if pieces.is_empty() {
        if !applicant.leave(pieces).await? {
            return Ok(ExitCode::FAILURE);
        }
        eprintln!("No row waits any more.");
        return Ok(ExitCode::SUCCESS);
    }
    match applicant.pursue(&pieces, |history, adoption| args.waiting.report(history, adoption)).await? {
        Some(outcome) if outcome.left.is_empty() => return Ok(ExitCode::SUCCESS),
        Some(outcome) => eprintln!(
            "{}\nOperators see them with `gridsum roster review`. Each later change carries them on, until you give \
             --drop-waiting. Once enough have approved, run this again.",
            explain(&outcome.left)
        ),
        None => {}
    }
    Ok(ExitCode::FAILURE)
}

/// What it takes to bring the registry into line with these rows. Rows that it meets already are left out, so
/// handing in the same files twice does no harm. But such a row ends the overlap of a meter that is in `to_end`.
fn changes(
    registry: &Registry,
    enrol: &[Row],
    remove: &MeterList,
    to_end: &HashSet<MeterId>,
) -> anyhow::Result<Vec<RosterChange>> {
    let mut named = HashSet::new();
    if let Some(meter) =
        enrol.iter().map(|row| row.meter).chain(remove.meters()).find(|it| !named.insert(*it))
    {
        bail!("meter {} is named twice", Label(meter));
    }
    let enrolled = |meter| registry.find(meter).and_then(|old| Some((old.district, old.row?)));
    let removals = Vec::from_iter(remove.meters().filter(|meter| enrolled(*meter).is_some()));
    let mut enrolments = Vec::new();
    for row in enrol {
        let (district, new) = row.resolve(enrolled(row.meter))?;
        if enrolled(row.meter) != Some((district, &new)) || to_end.contains(&row.meter) {
            enrolments.push((district, new));
        }
    }
    enrolments.sort_by_key(|(district, enrolment)| (*district, enrolment.meter));
    Ok(RosterChange::split(&removals, enrolments))
}
