//! `gridsum roster change`.

use super::applying::{Applicant, Overtaken};
use super::backlog::Backlog;
use crate::amending::{Waiting, refused};
use anyhow::{bail, ensure};
use gridsum_ceremony::files::read_secrets;
use gridsum_client::reader::Reader;
use gridsum_protocol::amendment::{AmendmentError, Change, RosterChange};
use gridsum_protocol::cover::{Fate, Rule};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::label::Label;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{District, Enrolment, Roster, RosterError};
use gridsum_protocol::row::nearest_district;
use gridsum_register::RowChange;
use gridsum_register::roster_csv::{self, MeterList, Row};
use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;
use std::process::ExitCode;

/// How often the rows are worked out and signed, if the history keeps moving on meanwhile.
const ATTEMPTS: usize = 3;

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
    /// End the former keys and classes as soon as the rows hold, as for a stolen key. Otherwise both count until the next change does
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
    let mut registry = history.registry(&first, u64::MAX);
    let key = match key {
        Some(key) => key.clone(),
        None => key.insert(read_secrets(&args.utility_key)?.signing).clone(),
    };
    if key.public() != history.committee_chain().last_fixed().terms().utility {
        return refused(&AmendmentError::Unsigned);
    }
    let backlog = Backlog::beside(&args.utility_key);
    let waiting = if args.drop_waiting { Vec::new() } else { backlog.fetch(&reader, &key, &history).await? };
    let waiting_rows = waiting.iter().flat_map(RowChange::all_of);
    let awaited: HashSet<_> = waiting_rows.clone().map(RowChange::meter).collect();
    let is_known = |meter| registry.find(meter).is_some() || awaited.contains(&meter);
    if let Err(unknown) = remove.check(is_known, "was never enrolled") {
        return refused(&unknown);
    }
    enrol.iter_mut().for_each(|row| row.compose_district(|name| registry.sizes().contains_key(name)));
    let (before, (pieces, mut tally)) = (registry.roster(), changes(&registry, enrol, remove)?);
    let in_files: HashSet<_> = enrol.iter().map(|row| row.meter).chain(remove.meters()).collect();
    let kept = waiting_rows.filter(|row| !in_files.contains(&row.meter()));
    tally.still_waiting = kept.clone().count();
    let pieces = RowChange::pack(kept.chain(pieces.iter().flat_map(RowChange::all_of)));
    let is_replaced = |new: &&Enrolment| {
        let old = registry.find(new.meter).and_then(|old| old.row);
        !args.at_once && old.is_some_and(|old| (old.class, old.signing_key) != (new.class, new.signing_key))
    };
    let rows = pieces.iter().flat_map(RosterChange::enrolments).map(|(_, row)| row);
    let overlapping = rows.filter(is_replaced).map(|row| row.meter).collect();
    let changes: Vec<_> = pieces.iter().cloned().map(Change::Roster).collect();
    changes.iter().for_each(|change| registry.apply(change));
    let after = registry.roster();

    let meters = |roster: &Roster| roster.districts().iter().map(|d| d.meters.len()).sum::<usize>();
    ensure!(meters(&after) as u64 == registry.sizes().values().sum::<u64>(), RosterError::TooLarge);
    eprintln!("{tally}. The roster will have {} meters.", meters(&after));
    let known = || before.districts().iter().map(|district| district.name.as_str());
    let named: BTreeSet<_> = enrol.iter().filter_map(|row| row.district.as_deref()).collect();
    for name in named.difference(&known().collect()) {
        let guess = nearest_district(name, known()).map(|near| format!("; is it {near:?}?"));
        eprintln!("warning: {name:?} would be a new district{}", guess.unwrap_or_default());
    }
    let rule = history.committee_chain().newest().terms().rule();
    for name in without_cover(rule, &after).difference(&without_cover(rule, &before)) {
        eprintln!("warning: {name:?} would be in no total, however many of its meters report");
    }
    if (args.dry_run || pieces.is_empty()) && args.waiting.json {
        println!("{}", serde_json::to_string(&tally)?);
    }
    if args.dry_run || (pieces.is_empty() && waiting.is_empty() && !args.drop_waiting) {
        return Ok(ExitCode::SUCCESS);
    }
    let applicant = Applicant { waiting: &args.waiting, reader: &reader, key, history, backlog, overlapping };
    if pieces.is_empty() { applicant.withdraw().await } else { applicant.pursue(&pieces).await }
}

/// What it takes to bring the registry into line with these rows. Rows that it meets already are left out, so
/// handing in the same files twice does no harm.
fn changes(
    registry: &Registry,
    enrol: &[Row],
    remove: &MeterList,
) -> anyhow::Result<(Vec<RosterChange>, Tally)> {
    let mut named = HashSet::new();
    if let Some(meter) =
        enrol.iter().map(|row| row.meter).chain(remove.meters()).find(|it| !named.insert(*it))
    {
        bail!("meter {} is named twice", Label(meter));
    }
    let (mut tally, mut removals, mut enrolments) = (Tally::default(), Vec::new(), Vec::new());
    for (meter, old) in remove.meters().filter_map(|meter| Some((meter, registry.find(meter)?))) {
        tally.removed += usize::from(old.row.is_some());
        removals.extend(old.row.is_some().then_some(meter));
    }
    for row in enrol {
        let old = registry.find(row.meter);
        let enrolled = old.and_then(|old| Some((old.district, old.row?)));
        let (district, new) = row.resolve(enrolled)?;
        if enrolled == Some((district, &new)) {
            continue;
        }
        match (old, enrolled) {
            (Some(old), _) if old.district != district => tally.moved += 1,
            (_, Some((_, old))) => {
                tally.reclassed += usize::from(old.class != new.class);
                tally.rekeyed +=
                    usize::from((old.signing_key, old.exchange_key) != (new.signing_key, new.exchange_key));
            }
            (_, None) => tally.added += 1,
        }
        enrolments.push((district, new));
    }
    enrolments.sort_by_key(|(district, enrolment)| (*district, enrolment.meter));
    Ok((RosterChange::split(&removals, enrolments), tally))
}

/// The districts whose meters would be in no total even if all of them reported.
fn without_cover(rule: Rule, roster: &Roster) -> BTreeSet<&str> {
    let fates = rule.apply(roster.districts().iter().map(|d| d.count().at_best())).fates;
    let dark = |(d, fate): &(&District, Fate)| !d.meters.is_empty() && !fate.is_in_system_total();
    roster.districts().iter().zip(fates).filter(dark).map(|(district, _)| district.name.as_str()).collect()
}

/// How many meters a change affects in each way.
#[derive(Default, serde::Serialize)]
struct Tally {
    added: usize,
    removed: usize,
    moved: usize,
    reclassed: usize,
    rekeyed: usize,
    /// The rows that are kept from earlier changes.
    #[serde(skip_serializing_if = "is_zero")]
    still_waiting: usize,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

impl std::fmt::Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { added, removed, moved, reclassed, rekeyed, still_waiting } = self;
        write!(f, "{added} added, {removed} removed, {moved} moved, ")?;
        write!(f, "{reclassed} in another class, {rekeyed} with new keys")?;
        if *still_waiting > 0 {
            write!(f, ", and {still_waiting} row(s) that still wait from earlier changes")?;
        }
        Ok(())
    }
}
