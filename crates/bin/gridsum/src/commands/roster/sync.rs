//! `gridsum roster sync`.

use super::applying::{Applicant, Left, Outcome, Overtaken, explain};
use super::backlog::{Backlog, Carried, rows_of};
use super::change::ATTEMPTS;
use super::last_sound::{self, Copying};
use super::overlaps::Overlaps;
use super::tally::Tally;
use crate::amending::{POLL_PAUSE, Waiting, refused};
use anyhow::{Context, ensure};
use gridsum_ceremony::files::read_secrets;
use gridsum_cli::{eprintln, println};
use gridsum_client::reader::Reader;
use gridsum_client::{Live, now_ms};
use gridsum_protocol::Interval;
use gridsum_protocol::amendment::{AmendmentError, RosterChange};
use gridsum_protocol::history::History;
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::label::Label;
use gridsum_protocol::period::Moment;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::row::utc;
use gridsum_protocol::schedule::Schedule;
use gridsum_register::roster_csv::WantedRoster;
use gridsum_register::{Ceiling, Miss, Plan, RowChange, Situation};
use jiff::tz::TimeZone;
use serde_json::{Value, json};
use std::collections::HashSet;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

/// A file that lacks more meters than this, and than one in a hundred, may have been cut short.
const ABSENT_MIN: u64 = 10;
/// So many of the lines that will not hold as they are written are named.
const MISSES_SHOWN: usize = 20;

#[derive(clap::Args)]
#[command(
    after_help = "Exit code 1 means that some rows wait or will not hold from their dates, or that the operators refused them all."
)]
pub struct Args {
    /// Every meter, as `gridsum roster show` prints them. A time in a column `from` dates a line ahead
    file: PathBuf,
    /// Keep running: read the file again when it changes, and hand in each row when it is due or approved
    #[arg(long, conflicts_with = "dry_run")]
    follow: bool,
    /// Only say what would change
    #[arg(long)]
    dry_run: bool,
    /// Refuse a file that lacks more enrolled meters than this [default: 1% of them, or 10]
    #[arg(long, value_name = "N", env = "GRIDSUM_ABSENT_MAX")]
    absent_max: Option<u64>,
    /// Show dated rows to the operators this long ahead, so that they can approve them in time
    #[arg(long, value_name = "DURATION", env = "GRIDSUM_SHOW_AHEAD", default_value = "4d", value_parser = crate::duration::parse)]
    show_ahead: Duration,
    /// The time zone of times that name none, as in Europe/Amsterdam [default: this machine's]
    #[arg(long, value_name = "ZONE", value_parser = TimeZone::get)]
    tz: Option<TimeZone>,
    /// The utility's key, from the ceremony
    #[arg(long, value_name = "FILE", env = "GRIDSUM_UTILITY_KEY")]
    utility_key: PathBuf,
    #[command(flatten)]
    waiting: Waiting,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.follow {
        gridsum_cli::never_wait_for_output()?;
    }
    let zone = crate::zone::or_local(args.tz.as_ref())?;
    // A handover may give the utility another key.
    let key = Live::follow(&args.utility_key, |file, _| anyhow::Ok(read_secrets(file)?.signing))?;
    let has_copy = args.follow && last_sound::path(&args.file).exists();
    let stamp = args.stamp().or_else(|error| has_copy.then(Stamp::default).ok_or(error))?;
    if let megabytes @ 10.. = stamp.bytes / 1_000_000 {
        eprintln!("Fetching the roster, and reading {megabytes} MB of {}.", args.file.display());
    }
    let (reader, history, first) = super::fetch(&args.waiting.connection.reader()?).await?;
    let mut sync = Sync { args: &args, zone, key, reader, history, first, wanted: None, complaint: None };
    if args.follow {
        return tokio::select! {
            never = sync.follow() => never,
            () = gridsum_http::stop_signal()? => Ok(ExitCode::SUCCESS),
        };
    }
    for _ in 0..ATTEMPTS {
        match sync.pass().await {
            Err(error) if error.is::<Overtaken>() => eprintln!("{error}."),
            Err(error) => return Err(error),
            Ok(None) => return Ok(ExitCode::FAILURE),
            Ok(Some(Report { text, is_done })) => {
                println!("{text}");
                return Ok(if is_done { ExitCode::SUCCESS } else { ExitCode::FAILURE });
            }
        }
    }
    refused(&"other changes keep being adopted in its place; run this again")
}

/// Tells one version of the file from the next. A tool can set the time of a write, but not that of the last change.
#[derive(Clone, Copy, Default, PartialEq)]
struct Stamp {
    bytes: u64,
    inode: u64,
    changed: (i64, i64),
}

struct Sync<'a> {
    args: &'a Args,
    zone: TimeZone,
    key: Live<SigningKey>,
    reader: Reader,
    history: History,
    first: Roster,
    wanted: Option<(Stamp, WantedRoster)>,
    /// Why a later version of the file cannot be used.
    complaint: Option<String>,
}

struct Report {
    text: String,
    is_done: bool,
}

impl Sync<'_> {
    /// One pass in the middle of each interval, when the last has adopted its rows, and one for each new file.
    async fn follow(&mut self) -> anyhow::Result<ExitCode> {
        let (schedule, mut said) = (*self.reader.committee().schedule(), String::new());
        loop {
            let (stamp, began) = (self.args.stamp().ok(), now_ms());
            match self.pass().await.map_err(|error| gridsum_cli::printable(&error)) {
                Ok(Some(Report { text, .. })) if text != said => {
                    println!("{text}");
                    said = text;
                }
                Err(why) if why != said => {
                    eprintln!("error: {why}; trying again in each interval");
                    said = why;
                }
                _ => {}
            }
            let half = schedule.interval_ms / 2;
            let next = schedule.close(under_way(&schedule, began + half)).saturating_sub(half);
            tokio::time::sleep(POLL_PAUSE).await;
            while now_ms() < next && self.args.stamp().ok() == stamp {
                tokio::time::sleep(POLL_PAUSE).await;
            }
        }
    }

    /// Returns nothing if the operators have refused the rows, having said why.
    async fn pass(&mut self) -> anyhow::Result<Option<Report>> {
        self.reader = self.reader.follow().await;
        self.history =
            self.reader.complete(self.history.clone()).await.context("cannot fetch the history")?;
        let Self { args, zone, key, reader, history, first, wanted, complaint } = self;
        let (committee, key) = (history.committee_chain().newest(), &key.get());
        ensure!(
            key.public() == history.committee_chain().last_fixed().terms().utility,
            AmendmentError::Unsigned
        );
        let registry = history.registry(first, u64::MAX);
        let known = wanted.as_ref().map(|(stamp, _)| *stamp);
        let parse = |csv: &mut dyn Read| parse(csv, &registry, committee.schedule(), zone);
        let renew = async {
            let stamp = args.stamp()?;
            if known.is_some_and(|known| known == stamp || !args.follow) {
                return Ok(None);
            }
            let read = async {
                if !args.follow {
                    return parse(&mut File::open(&args.file)?);
                }
                let mut file = Copying::open(&args.file)?;
                let read = parse(&mut file)?;
                tokio::time::sleep(POLL_PAUSE).await;
                ensure!(args.stamp()? == stamp, "it is being written; rename a whole file over it");
                args.plan(&read, (&registry, history, first), &[], false)?;
                file.keep();
                Ok(read)
            };
            read.await.with_context(|| args.cannot_use()).map(|read| Some((stamp, read)))
        };
        let refusal = match renew.await {
            Ok(renewed) => {
                *wanted = renewed.or(wanted.take());
                None
            }
            // One bad line must not cost every home whose swap falls due meanwhile its readings.
            Err(error) => {
                if known.is_none() && args.follow {
                    let copy = File::open(last_sound::path(&args.file)).ok();
                    *wanted = copy.and_then(|mut copy| Some((Stamp::default(), parse(&mut copy).ok()?)));
                }
                if wanted.is_none() {
                    return Err(error);
                }
                Some(gridsum_cli::printable(&error))
            }
        };
        if let Some(why) = refusal.as_ref().filter(|_| refusal != *complaint) {
            eprintln!("error: {why}; going on with the file as it was before");
        }
        *complaint = refusal;
        let (stamp, wanted) = wanted.as_mut().context("no file has been read")?;
        wanted.keep_up_with(&registry);
        let held = reader.application(key, history).await.context("cannot learn which rows wait")?;
        let backlog = Backlog::beside(&args.utility_key);
        let Carried { pieces: waiting, at_once } =
            backlog.beside_held(held.as_ref(), (history, &registry))?;
        let waiting = waiting.iter().flat_map(RowChange::all_of);
        let ending =
            Overlaps::of(waiting.clone(), (history, &registry), |meter| at_once.contains(meter)).at_once;
        let urgent = Vec::from_iter(waiting.clone().filter(|row| ending.contains(&row.meter())));
        let plan = args.plan(wanted, (&registry, history, first), &urgent, args.follow);
        let mut plan = plan.with_context(|| args.cannot_use())?;
        if *stamp == Stamp::default() {
            plan.leave_alone(&last_sound::changed_since(&args.file, history));
        }
        if !args.follow && !args.dry_run {
            // It is older than this file.
            let _ = std::fs::remove_file(last_sound::path(&args.file));
        }
        plan.keep_remedies(waiting);

        let rows = plan.due.iter().chain(&plan.deferred).copied();
        let overlaps = Overlaps::of(rows, (history, &registry), |meter| at_once.contains(meter));
        let (due, deferred) = (overlaps.pack(plan.due.clone()), overlaps.pack(plan.deferred.clone()));
        let tally = Tally::of(&registry, plan.due.iter().chain(&plan.deferred).copied());
        let forecast =
            tally.forecast(&registry, &[&due[..], &deferred].concat(), committee.terms().rule())?;
        let (head, held) = held.map(|(application, run)| (application.head, run)).unzip();
        let held = Vec::from_iter(held.iter().flatten().filter_map(rows_of).cloned());
        let withdrawn = withdrawn(&held, &plan, head == Some(history.next_place()));

        let foreseen = RowChange::pack(plan.dated[..plan.foreseen].iter().map(|(_, row)| *row));
        let mut applicant = Applicant {
            waiting: &args.waiting,
            reader,
            key: key.clone(),
            history: history.clone(),
            backlog,
            overlaps,
            foreseen: (plan.is_timed || !foreseen.is_empty()).then_some(foreseen),
        };
        let mut outcome = Outcome::default();
        if !args.dry_run && !due.is_empty() {
            if !args.follow {
                eprintln!("Applying for {} row(s), which takes an interval or so.", plan.due.len());
            }
            let Some(pursued) = applicant.pursue(&due, |_, _| ()).await? else { return Ok(None) };
            outcome = pursued;
        } else if !args.dry_run {
            let (to_leave, nothing) = (applicant.to_leave(deferred.clone()), [RosterChange::default()]);
            let is_there = match to_leave == nothing {
                true => held.is_empty() || held == nothing,
                false => held == to_leave && head == Some(history.next_place()),
            };
            if !is_there && !applicant.leave(deferred).await? {
                return Ok(None);
            }
        }

        let first_rows = first.districts().iter().map(|it| it.meters.len() as u64).sum();
        let ceiling = Ceiling::new(first_rows, applicant.history.amendments().map(|it| it.change()), None);
        let account = Account { history, plan: &plan, outcome: &outcome, withdrawn, ceiling };
        let text = match args.waiting.json {
            true => account.to_json(&tally, &forecast).to_string(),
            false => account.to_text(forecast, args.follow),
        };
        Ok(Some(Report {
            text,
            is_done: account.misses().is_empty()
                && (args.dry_run || (outcome.left.is_empty() && plan.deferred.is_empty())),
        }))
    }
}

impl Args {
    fn cannot_use(&self) -> String {
        format!("cannot use {}", self.file.display())
    }

    fn stamp(&self) -> anyhow::Result<Stamp> {
        let about = self.file.metadata().with_context(|| self.cannot_use())?;
        Ok(Stamp { bytes: about.len(), inode: about.ino(), changed: (about.ctime(), about.ctime_nsec()) })
    }

    fn plan<'a>(
        &self,
        wanted: &'a WantedRoster,
        (registry, history, first): (&Registry, &History, &Roster),
        at_once: &[RowChange],
        was_sound: bool,
    ) -> anyhow::Result<Plan<'a>> {
        let committee = history.committee_chain().newest();
        let (now, notice) = (under_way(committee.schedule(), now_ms()), committee.terms().notice_intervals);
        let coming = history.terms().rev().take_while(|from| *from > now);
        let holding_from = history
            .adoptions()
            .iter()
            .flat_map(|it| std::iter::repeat_n(it.proof.summary.interval + notice, it.amendments.len()));
        let situation = Situation {
            first,
            adopted: &Vec::from_iter(history.amendments().map(|amendment| amendment.change())),
            holding_from: &Vec::from_iter(holding_from),
            overlaps: &Vec::from_iter(history.amendments().map(|amendment| amendment.overlap())),
            at_once,
            adopted_in: &Vec::from_iter(coming.map(|from| from - notice)),
            overlaps_end_due: history.overlaps_end_due(),
            no_change_before: history.no_change_before(),
            handover_due: history.committee_chain().announced().map(|(from, _)| from.saturating_sub(notice)),
            now,
            notice,
            faults: committee.threshold().faults() as u64,
            is_followed: self.follow,
            foresight: self.show_ahead.as_millis() as u64 / committee.schedule().interval_ms,
        };
        let plan = match was_sound {
            true => Plan::around_former_keys(wanted, registry, &situation)?,
            false => Plan::new(wanted, registry, &situation)?,
        };
        let absent = plan.due.iter().chain(&plan.deferred).filter(|row| !wanted.names(row.meter())).count();
        let usual = ABSENT_MIN.max(registry.sizes().values().sum::<u64>() / 100);
        ensure!(
            absent as u64 <= self.absent_max.unwrap_or(usual),
            "it lacks {absent} enrolled meters, so it may have been cut short. To remove them, give --absent-max {absent}, \
             or list them with the status `removed`"
        );
        Ok(plan)
    }
}

fn parse(
    csv: impl Read,
    registry: &Registry,
    schedule: &Schedule,
    zone: &TimeZone,
) -> anyhow::Result<WantedRoster> {
    WantedRoster::parse(csv, registry, |time: Moment| {
        let ms = u64::try_from(time.at(zone).as_millisecond()).ok();
        ms.filter(|ms| *ms >= schedule.start(0)).map(|ms| under_way(schedule, ms))
    })
}

/// The interval that a moment lies in.
pub(super) fn under_way(schedule: &Schedule, moment_ms: u64) -> Interval {
    schedule.last_closed(moment_ms).map_or(0, |closed| closed + 1)
}

/// How many meters have a row with the operators, and none in the plan.
fn withdrawn(held: &[RosterChange], plan: &Plan, is_current: bool) -> usize {
    let planned = plan.due.iter().chain(&plan.deferred).chain(plan.dated.iter().map(|(_, row)| row));
    let planned: HashSet<_> = planned.map(|row| row.meter()).collect();
    held.iter()
        .flat_map(RowChange::all_of)
        .filter(|row| is_current && !planned.contains(&row.meter()))
        .count()
}

/// What a pass has done, and what is still to come.
struct Account<'a> {
    history: &'a History,
    plan: &'a Plan<'a>,
    outcome: &'a Outcome,
    withdrawn: usize,
    /// That of an operator who has set none.
    ceiling: Ceiling,
}

impl Account<'_> {
    fn start(&self, interval: Interval) -> jiff::Timestamp {
        utc(self.history.committee_chain().trusted().schedule().start(interval))
    }

    /// Each meter whose lines will not hold as they are written, and why.
    fn misses(&self) -> Vec<(Label, String)> {
        let why = |miss| match miss {
            Miss::Late(date, holds) => {
                format!(
                    "it is dated {}, and holds from {} at the earliest",
                    self.start(date),
                    self.start(holds)
                )
            }
            Miss::Early(date) => format!(
                "it is dated {}, but was adopted for an earlier time; for the old device to count until then, \
                 enrol it again with `gridsum roster change`",
                self.start(date)
            ),
            Miss::FormerKey => "its key has been replaced or removed since; export the file again".into(),
            Miss::Contradicted(plain, dated) => format!(
                "line {plain} has no date, and differs from line {dated}, which was adopted; delete the one that is out of date"
            ),
        };
        let misses = self.plan.misses(self.outcome.adoption.as_ref().map(|it| it.interval()));
        misses.into_iter().map(|(meter, miss)| (Label(meter), why(miss))).collect()
    }

    fn to_text(&self, forecast: String, follows: bool) -> String {
        let Self { history, plan, outcome, withdrawn, ceiling } = self;
        let mut lines = vec![forecast];
        if let Some(adoption) = &outcome.adoption {
            let (interval, from) = (adoption.interval(), history.holds_from(adoption));
            let start = self.start(from);
            lines.push(format!(
                "Adopted in interval {interval}. It holds from interval {from}, which starts at {start}."
            ));
        }
        if !outcome.left.is_empty() {
            lines.push(explain(&outcome.left) + "\nAsk the operators to run `gridsum roster approve`.");
        }
        if let count @ 1.. = plan.deferred.len() {
            lines.push(format!(
                "{count} row(s) are held back for up to a notice, since other rows take the changes that nodes allow, or an overlap would be cut short."
            ));
        }
        if let Some((date, row)) = plan.dated.first() {
            let (count, meter, start) = (plan.dated.len(), Label(row.meter()), self.start(*date));
            lines
                .push(format!("{count} row(s) are dated ahead. The next is of meter {meter}, from {start}."));
        }
        let misses = self.misses();
        if let count @ 1.. = misses.len() {
            lines.push(format!("{count} row(s) will not hold as the file says:"));
            lines.extend(
                misses.iter().take(MISSES_SHOWN).map(|(meter, why)| format!("  meter {meter}: {why}")),
            );
        }
        if *withdrawn > 0 {
            lines.push(format!("{withdrawn} row(s) that waited are not in the file, and so are given up."));
        }
        if !follows && outcome.left.len() + plan.deferred.len() + plan.dated.len() > 0 {
            lines.push(
                "Only a later run hands in the rest. --follow keeps running, and does so in time.".into(),
            );
        }
        lines.extend(ceiling.warning().map(|warning| format!("warning: by default, {warning}.")));
        lines.join("\n")
    }

    fn to_json(&self, tally: &Tally, forecast: &str) -> Value {
        let Self { history, plan, outcome, withdrawn, ceiling } = self;
        let left = |Left { meter, objectors }: &Left| json!({ "meter": Label(*meter).to_string(), "why": objectors });
        let dated = |(date, row): &(Interval, RowChange)| json!({ "meter": Label(row.meter()).to_string(), "interval": date, "start_utc": self.start(*date) });
        let warnings = forecast.lines().filter_map(|line| line.strip_prefix("warning: ")).map(str::to_owned);
        json!({
            "rows": tally,
            "adopted_in": outcome.adoption.as_ref().map(|it| it.interval()),
            "holds_from": outcome.adoption.as_ref().map(|it| history.holds_from(it)),
            "waiting": Vec::from_iter(outcome.left.iter().map(left)),
            "held_back": Vec::from_iter(plan.deferred.iter().map(|row| Label(row.meter()).to_string())),
            "dated": Vec::from_iter(plan.dated.iter().map(dated)),
            "missed": Vec::from_iter(self.misses().iter().map(|(meter, why)| json!({ "meter": meter.to_string(), "why": why }))),
            "given_up": withdrawn,
            "rows_ever_enrolled": ceiling.listed,
            "warnings": Vec::from_iter(warnings.chain(ceiling.warning())),
        })
    }
}
