//! `gridsum ceremony plan`.

use super::{FIRST_COMMITTEE, FIRST_ROSTER, Folder, review};
use crate::exposure;
use crate::mesh::{Mesh, Sending};
use anyhow::{Context, ensure};
use gridsum_ceremony::{Card, CeremonyError, Exchange, Flaw, Plan, files};
use gridsum_client::now_ms;
use gridsum_protocol::committee::{Committee, Member, default_notice};
use gridsum_protocol::cover::{COVERAGE_DEFAULT_PERCENT, METERS_MIN};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::roster::{District, Roster};
use gridsum_protocol::row::nearest_district;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Interval};
use gridsum_register::roster_csv;
use jiff::{SignedDuration, Timestamp};
use serde_json::json;
use std::path::{Path, PathBuf};

const CUTOFF_MS: u64 = 60_000;
const OPERATORS: usize = 7;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    terms: Terms,
    #[command(flatten)]
    step: super::Step,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (exchange, draft) = (args.step.exchange(), args.terms.draft()?);
    let (plan, Draft { roster, earlier, .. }) = (draft.plan(exchange.cards()?, &args.terms)?, &draft);
    let (path, fingerprint) = (exchange.put_plan(&plan, roster, earlier)?, plan.fingerprint());
    let (text, weakest) = (review::describe(&plan, roster, earlier.last())?, review::weakest(&plan, roster)?);
    args.step.output.print(
        json!({ "epoch": plan.epoch, "fingerprint": fingerprint, "file": path, "weakest": weakest }),
        format!("{text}\nSend {} to every operator.", exchange.0.display()),
    );
    Ok(())
}

/// What the host chooses.
#[derive(clap::Args)]
pub struct Terms {
    /// The utility's public key, as `gridsum key utility` prints it [default: as in the epoch before]
    #[arg(long, value_name = "HEX", value_parser = parse_key)]
    utility: Option<PublicKey>,
    /// In place of that, if the utility is the host: its key file, which is made if there is none
    #[arg(long, value_name = "FILE", conflicts_with = "utility", required_unless_present_any = ["utility", "after"])]
    utility_key: Option<PathBuf>,
    /// For a later epoch: an operator's own folder, or the exchange folder of the ceremony before. The roster and the intervals carry on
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
    /// The rate of the fullest link that meters share. The window and the cutoff are lengthened to fit it, or refused if they are given and do not
    #[arg(long, value_name = "KBIT/S", requires = "link_meters", value_parser = clap::value_parser!(u32).range(1..))]
    link_kbit_s: Option<u32>,
    /// How many meters share that link
    #[arg(long, value_name = "COUNT", requires = "link_kbit_s")]
    link_meters: Option<u32>,
    /// They use a gateway that knows its rate
    #[arg(long, requires = "link_kbit_s")]
    link_gateway: bool,
    /// When they first send
    #[arg(long, value_name = "WHEN", requires = "link_kbit_s", value_enum, default_value_t)]
    link_sending: Sending,
    /// How many intervals after its adoption a change takes effect. Also how many may be undecided at once, up to 64 [default: those of three hours, and 12 at least]
    #[arg(long, value_name = "INTERVALS")]
    notice: Option<Interval>,
    /// The fewest meters that a total may cover [default: 50, or as in the epoch before]
    #[arg(long, value_name = "N")]
    meters_min: Option<u32>,
    /// The share of its enrolled meters that a district must count, to be in any total [default: 25, or as in the epoch before]
    #[arg(long, value_name = "PERCENT")]
    coverage_min: Option<u8>,
    /// Allow a coverage below 25%, which lets fewer meters single out a home. Every operator is warned of it
    #[arg(long)]
    allow_low_coverage: bool,
    /// Allow closes that do not fall on whole intervals of UTC, such as hourly ones in India
    #[arg(long, conflicts_with = "after")]
    allow_off_grid: bool,
    /// Allow a committee whose handover is longer than firmware usually follows. Every operator must allow it too
    #[arg(long)]
    allow_long_handover: bool,
}

impl Terms {
    /// Reads and checks all that needs no card, so that a mistake shows before operators are invited.
    pub fn draft(&self) -> anyhow::Result<Draft> {
        let mut draft = self.after.as_deref().map_or_else(|| self.first(), Draft::after)?;
        let plan = &mut draft.plan;
        plan.utility = self.utility()?.unwrap_or(plan.utility);
        plan.schedule = self.retime(plan.schedule, plan.notice_intervals)?;
        plan.meters_min = self.meters_min.unwrap_or(plan.meters_min);
        plan.coverage_min_percent = self.coverage_min.unwrap_or(plan.coverage_min_percent);
        ensure!(
            plan.coverage_min_percent >= COVERAGE_DEFAULT_PERCENT || self.allow_low_coverage,
            "a coverage below {COVERAGE_DEFAULT_PERCENT}% needs --allow-low-coverage"
        );
        Flaw::check_plan(plan, &draft.roster, now_ms()).map_err(CeremonyError::from)?;
        Flaw::check_cutoff(plan, draft.earlier.last()).map_err(CeremonyError::from)?;
        if plan.epoch == 0 && !self.allow_off_grid {
            Flaw::check_grid(&plan.schedule).map_err(CeremonyError::from)?;
        }
        Ok(draft)
    }

    fn utility(&self) -> anyhow::Result<Option<PublicKey>> {
        let key = self
            .utility_key
            .as_deref()
            .map(|path| files::establish_key(path, &mut rand::rng()))
            .transpose()?;
        Ok(key.map(|key| key.public()).or(self.utility))
    }

    fn first(&self) -> anyhow::Result<Draft> {
        let (meters, first_close) =
            self.meters.as_ref().zip(self.first_close).context("--meters is needed")?;
        let roster = roster_csv::read_roster(meters)?;
        warn_of_slips(&roster);
        let plan = Plan {
            epoch: 0,
            previous: Hash::default(),
            utility: self.utility()?.context("--utility is needed")?,
            first_roster: roster.digest(),
            notice_intervals: self.notice.unwrap_or(default_notice(ms(self.interval)?)),
            meters_min: METERS_MIN,
            coverage_min_percent: COVERAGE_DEFAULT_PERCENT,
            schedule: Schedule::new(ms(first_close.as_duration())?, ms(self.interval)?, CUTOFF_MS),
            cards: Vec::new(),
        };
        Ok(Draft { plan, roster, earlier: Vec::new(), spent: Vec::new() })
    }

    fn retime(&self, mut schedule: Schedule, notice: Interval) -> anyhow::Result<Schedule> {
        let running_cutoff_ms = self.after.is_some().then_some(schedule.cutoff_ms);
        if let Some(cutoff) = self.cutoff {
            schedule = Schedule::new(schedule.first_close_ms, schedule.interval_ms, ms(cutoff)?);
        }
        schedule.window_ms = self.window.map_or(Ok(schedule.window_ms), ms)?;
        let Some((kbit_s, meters)) = self.link_kbit_s.zip(self.link_meters) else { return Ok(schedule) };
        let mesh = Mesh { kbit_s, meters, has_gateway: self.link_gateway, sending: self.link_sending };
        let schedule = mesh.fit(schedule, self.window.is_some(), self.cutoff.is_some())?;
        // A committee that runs with such a cutoff must still be able to replace its keys.
        if running_cutoff_ms != Some(schedule.cutoff_ms) {
            mesh.check_quiet_time(&schedule)?;
        }
        mesh.check_notice(&schedule, notice)?;
        Ok(schedule)
    }
}

/// Warns of districts that are too small for a total. A tiny one that is spelt much like a large one is probably a slip.
fn warn_of_slips(roster: &Roster) {
    /// So many of the smallest are looked at. Each is compared with every large one, and a slip has few meters.
    const SUSPECTS_MAX: usize = 20;
    const SLIP_METERS_MAX: usize = 10;
    let (mut small, large): (Vec<_>, Vec<_>) =
        roster.districts().iter().partition(|district| district.meters.len() < METERS_MIN as usize);
    small.sort_by_key(|district| district.meters.len());
    if small.len() > SUSPECTS_MAX {
        eprintln!(
            "warning: {} districts have under {METERS_MIN} meters, and so get no total of their own",
            small.len()
        );
    }
    for District { name, meters, .. } in small.into_iter().take(SUSPECTS_MAX) {
        // Names that differ in their numbers are neighbours.
        let digits = |name: &str| String::from_iter(name.matches(char::is_numeric));
        let alike =
            large.iter().map(|district| district.name.as_str()).filter(|it| digits(it) == digits(name));
        let near = nearest_district(name, alike).filter(|_| meters.len() <= SLIP_METERS_MAX);
        let remark =
            near.map_or(", and so gets no total of its own".into(), |near| format!("; is it {near:?}?"));
        eprintln!("warning: {name:?} has only {} meter(s){remark}", meters.len());
    }
}

fn parse_key(text: &str) -> Result<PublicKey, &'static str> {
    hex::FromHex::from_hex(text).map(PublicKey).or(Err("expected 64 hexadecimal digits"))
}

fn ms(duration: SignedDuration) -> anyhow::Result<u64> {
    u64::try_from(duration.as_millis()).context("times and durations cannot be negative")
}

/// A plan that lacks only its cards.
pub struct Draft {
    plan: Plan,
    pub roster: Roster,
    pub earlier: Vec<Committee>,
    /// The cards of the ceremony before, whose keys are erased.
    spent: Vec<Card>,
}

impl Draft {
    fn after(before: &Path) -> anyhow::Result<Self> {
        if !before.join(Exchange::PLAN).exists() {
            return Self::after_adopted(&Folder { dir: before.into() });
        }
        let before = Exchange(before.into());
        let old_plan = before.plan()?;
        let (previous, mut earlier) = (before.committee(&old_plan)?, before.earlier(&old_plan)?);
        let plan = Plan::after(&previous, Vec::new());
        earlier.push(previous);
        Ok(Self { plan, roster: before.roster(&old_plan)?, earlier, spent: old_plan.cards })
    }

    /// Starts from the committee that an operator's own node has seen adopted last.
    fn after_adopted(folder: &Folder) -> anyhow::Result<Self> {
        let earlier = folder.keys().lineage(files::read_committee(&folder.dir.join(FIRST_COMMITTEE))?)?;
        let plan = Plan::after(earlier.last().context("there is no committee")?, Vec::new());
        Ok(Self {
            plan,
            roster: files::read_roster(&folder.dir.join(FIRST_ROSTER))?,
            earlier,
            spent: Vec::new(),
        })
    }

    /// How many operators to expect, unless the host says.
    pub fn usual_size(&self) -> usize {
        self.earlier.last().map_or(OPERATORS, |previous| previous.threshold().size())
    }

    pub fn plan(&self, cards: Vec<Card>, terms: &Terms) -> anyhow::Result<Plan> {
        ensure!(cards.iter().all(|card| !self.spent.contains(card)), "every operator must make a new card");
        Flaw::check_cards(&cards).map_err(CeremonyError::from)?;
        let members = self.earlier.last().map_or(&[][..], |previous| &previous.terms().members);
        let plan = Plan { cards: keep_places(cards, members), ..self.plan.clone() };
        plan.check()?;
        if !terms.allow_long_handover {
            Flaw::check_handover(&plan.draft()?).map_err(CeremonyError::from)?;
        }
        exposure::warn_of(&plan.draft()?);
        Ok(plan)
    }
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
