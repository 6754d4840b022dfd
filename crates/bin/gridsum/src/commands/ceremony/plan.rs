//! `gridsum ceremony plan`.

use crate::exposure::{self, Weakest};
use crate::roster_csv;
use anyhow::{Context, ensure};
use gridsum_ceremony::{Card, Exchange, Plan, files};
use gridsum_protocol::committee::{Committee, Member};
use gridsum_protocol::cover::{COVERAGE_DEFAULT_PERCENT, METERS_MIN};
use gridsum_protocol::roster::Roster;
use gridsum_protocol::row::utc;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Interval};
use jiff::{SignedDuration, Timestamp};
use serde_json::json;
use std::fmt::Write;
use std::path::{Path, PathBuf};

const CUTOFF_MS: u64 = 60_000;

#[derive(clap::Args)]
pub struct Args {
    /// The utility's key, which is made if there is none. It signs every later change to the roster and the committee
    #[arg(long, value_name = "FILE", env = "GRIDSUM_UTILITY_KEY")]
    utility_key: PathBuf,
    /// For a later epoch: the exchange folder of the ceremony before. The roster and the intervals carry on
    #[arg(long, value_name = "DIR", conflicts_with_all = ["meters", "first_close", "interval", "notice"])]
    after: Option<PathBuf>,
    /// The first roster: a CSV of the rows that `gridsum-meter init` prints
    #[arg(long, value_name = "FILE", required_unless_present = "after")]
    meters: Option<PathBuf>,
    /// When interval 0 closes, as in 2027-03-01T00:15:00Z
    #[arg(long, value_name = "TIME", required_unless_present = "after")]
    first_close: Option<Timestamp>,
    /// The length of an interval
    #[arg(long, value_name = "DURATION", default_value = "15m")]
    interval: SignedDuration,
    /// How long after the close a reading is still on time [default: 60s, or as in the epoch before]
    #[arg(long, value_name = "DURATION")]
    cutoff: Option<SignedDuration>,
    /// How long after the close meters spread their sends over [default: half of a new cutoff, or as in the epoch before]
    #[arg(long, value_name = "DURATION")]
    window: Option<SignedDuration>,
    /// How many intervals after its adoption a change takes effect. Also how many may be undecided at once
    #[arg(long, value_name = "INTERVALS", default_value_t = 12)]
    notice: Interval,
    /// The fewest vouched meters that a total may cover [default: 50, or as in the epoch before]
    #[arg(long, value_name = "N")]
    meters_min: Option<u32>,
    /// The share of its size that a district must count in vouched meters, to be in any total [default: 25, or as in the epoch before]
    #[arg(long, value_name = "PERCENT")]
    coverage_min: Option<u8>,
    /// Allow a coverage below 25%, which lets fewer meters single out a home. Every operator is warned of it
    #[arg(long)]
    allow_low_coverage: bool,
    #[command(flatten)]
    step: super::Step,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let exchange = args.step.exchange();
    let (mut plan, roster, earlier) = match &args.after {
        Some(before) => later_plan(before, exchange.cards()?)?,
        None => args.first_plan(exchange.cards()?)?,
    };
    plan.utility = files::establish_key(&args.utility_key, &mut rand::rng())?.public();
    plan.schedule = args.retime(plan.schedule)?;
    plan.meters_min = args.meters_min.unwrap_or(plan.meters_min);
    plan.coverage_min_percent = args.coverage_min.unwrap_or(plan.coverage_min_percent);
    plan.check()?;
    exposure::warn_of(&plan.draft()?);
    ensure!(
        plan.coverage_min_percent >= COVERAGE_DEFAULT_PERCENT || args.allow_low_coverage,
        "a coverage below {COVERAGE_DEFAULT_PERCENT}% needs --allow-low-coverage"
    );
    let (path, fingerprint) = (exchange.put_plan(&plan, &roster, &earlier)?, plan.fingerprint());
    args.step.print(
        json!({ "epoch": plan.epoch, "fingerprint": fingerprint, "file": path, "weakest": weakest(&plan, &roster)? }),
        format!("{}\nSend {} to every operator.", describe(&plan, &roster, earlier.last())?, exchange.0.display()),
    );
    Ok(())
}

impl Args {
    fn first_plan(&self, cards: Vec<Card>) -> anyhow::Result<(Plan, Roster, Vec<Committee>)> {
        let (meters, first_close) =
            self.meters.as_ref().zip(self.first_close).context("--meters is needed")?;
        let roster = roster_csv::read_roster(meters)?;
        let plan = Plan {
            epoch: 0,
            previous: Hash::default(),
            utility: files::establish_key(&self.utility_key, &mut rand::rng())?.public(),
            first_roster: roster.digest(),
            notice_intervals: self.notice,
            meters_min: METERS_MIN,
            coverage_min_percent: COVERAGE_DEFAULT_PERCENT,
            schedule: Schedule::new(ms(first_close.as_duration())?, ms(self.interval)?, CUTOFF_MS),
            cards,
        };
        Ok((plan, roster, Vec::new()))
    }

    fn retime(&self, mut schedule: Schedule) -> anyhow::Result<Schedule> {
        if let Some(cutoff) = self.cutoff {
            schedule = Schedule::new(schedule.first_close_ms, schedule.interval_ms, ms(cutoff)?);
        }
        Ok(Schedule { window_ms: self.window.map_or(Ok(schedule.window_ms), ms)?, ..schedule })
    }
}

fn ms(duration: SignedDuration) -> anyhow::Result<u64> {
    u64::try_from(duration.as_millis()).context("times and durations cannot be negative")
}

fn later_plan(before: &Path, cards: Vec<Card>) -> anyhow::Result<(Plan, Roster, Vec<Committee>)> {
    let before = Exchange(before.into());
    let old_plan = before.plan()?;
    let (previous, mut earlier) = (before.committee(&old_plan)?, before.earlier(&old_plan)?);
    let plan = Plan::after(&previous, keep_places(cards, &previous.terms().members));
    ensure!(
        plan.cards.iter().all(|card| !old_plan.cards.contains(card)),
        "every operator must make a new card"
    );
    earlier.push(previous);
    Ok((plan, before.roster(&old_plan)?, earlier))
}

/// Operators that stay keep their numbers if they can, and newcomers take the free ones.
fn keep_places(mut cards: Vec<Card>, members: &[Member]) -> Vec<Card> {
    for (place, member) in members.iter().enumerate().take(cards.len()) {
        if let Some(current) = cards.iter().position(|card| card.member.key == member.key) {
            cards.swap(place, current);
        }
    }
    cards
}

/// The plan as an operator should read it before taking part.
pub fn describe(plan: &Plan, roster: &Roster, previous: Option<&Committee>) -> anyhow::Result<String> {
    let Plan { epoch, schedule, notice_intervals, meters_min, coverage_min_percent, .. } = plan;
    let duration = |ms: u64| SignedDuration::from_millis(ms as i64);
    let note = |changed: bool| if changed && previous.is_some() { "  NEW" } else { "" };
    let before = previous.map_or(&[][..], |previous| &previous.terms().members);
    let mut text = format!("Plan for epoch {epoch}, with fingerprint {}\n", plan.fingerprint());
    let [every, cutoff, window] =
        [schedule.interval_ms, schedule.cutoff_ms, schedule.window_ms].map(duration);
    let retimed = note(previous.is_none_or(|previous| previous.schedule() != schedule));
    writeln!(text, "  closes      {}, then every {every:#}", utc(schedule.first_close_ms))?;
    writeln!(
        text,
        "  cutoff      {cutoff:#} after each close; meters send in the first {window:#}{retimed}"
    )?;
    writeln!(text, "  notice      {notice_intervals} intervals")?;
    writeln!(
        text,
        "  minimum     {meters_min} vouched meters, and {coverage_min_percent}% of a district's size"
    )?;
    let new_utility = previous.is_none_or(|previous| previous.terms().utility != plan.utility);
    writeln!(text, "  utility     {}{}", hex::encode(plan.utility.0), note(new_utility))?;
    for (number, Member { name, key, workers }) in (1..).zip(plan.cards.iter().map(|card| &card.member)) {
        let (note, workers) = (note(before.iter().all(|member| member.key != *key)), workers.len());
        writeln!(text, "  operator {number:<2} {}  {name:?}, {workers} worker(s){note}", hex::encode(key.0))?;
    }
    for gone in before.iter().filter(|member| plan.cards.iter().all(|card| card.member.key != member.key)) {
        writeln!(text, "  LEAVES      {}  {:?}", hex::encode(gone.key.0), gone.name)?;
    }
    writeln!(text, "{}", weakest(plan, roster)?)?;
    if previous.is_some() {
        writeln!(text, "Those are the first roster's sizes. `gridsum roster review` gives today's.")?;
    }
    Ok(text)
}

fn weakest(plan: &Plan, roster: &Roster) -> anyhow::Result<Weakest> {
    Ok(Weakest::of(plan.draft()?.rule(), roster.districts().iter().map(|d| (d.name.as_str(), d.size))))
}
