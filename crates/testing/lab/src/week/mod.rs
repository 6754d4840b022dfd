//! A billing period from its first sample to its last statement: meters' cores, seven nodes and an office.
//!
//! The week is in the past, and nobody waits for it. Meters are told the time with each sample, as firmware tells them.
//! The office goes by this machine's clock, and is catching up. Only the nodes need a [`WoundClock`].
//!
//! That clock moves three hours at a time, and the cutoff is as long. So each step opens one batch of intervals, and ends
//! the batch before. It waits for every verdict and total, so a slow machine takes longer and writes the same bills.

mod clock;
mod loads;
mod meters;
mod operators;
mod story;
mod utility;

pub use clock::WoundClock;

use crate::keys::Keys;
use crate::testbed::tethered;
use anyhow::{Context, Result, ensure};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use gridsum_client::access::Access;
use gridsum_client::reader::{Reader, Which};
use gridsum_client::{SendOptions, Uploader, UploaderConfig};
use gridsum_fixtures::process::Logged;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::{Interval, MeterId, Operator, Threshold};
use loads::Loads;
use meters::{Letter, Meters};
use operators::Operators;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use story::{Event, HOUR_MS, HOURS, Story};
use utility::Utility;

/// In quarter hours, this is as many intervals as a committee in production may have undecided. Longer steps are
/// slower, since each open round costs a node time even while it waits.
const STEP_MS: u64 = 3 * HOUR_MS;
const DAY_MS: u64 = 24 * HOUR_MS;
/// How long anything is waited for. It only turns a hang into an error.
const PATIENCE: Duration = Duration::from_secs(300);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const REQUESTS_AT_ONCE: usize = 8;

/// What to play.
pub struct Week {
    /// The `gridsum-lab` program.
    pub program: PathBuf,
    /// An empty folder, for every party's files.
    pub folder: PathBuf,
    /// A folder of measured homes. Without one they are generated.
    pub households: Option<PathBuf>,
    /// Whether an interval is an hour, which is a quarter of the work.
    pub is_hourly: bool,
}

/// What a week leaves.
pub struct Played {
    /// The office's database.
    pub database: PathBuf,
    /// The prices.
    pub tariff: PathBuf,
    /// The home with the panels.
    pub solar_meter: MeterId,
}

impl Week {
    /// Plays it, and has `tell` say what happens. Every process has ended when it returns, or is dropped.
    pub async fn play(&self, mut tell: impl FnMut(&str)) -> Result<Played> {
        let (Self { program, folder, .. }, keys) =
            (self, Keys { seed: rand::random(), threshold: Threshold::new(7)? });
        let interval_ms = if self.is_hourly { HOUR_MS } else { HOUR_MS / 4 };
        let story = Story::new(Loads::new(self.households.as_deref(), interval_ms)?, interval_ms);
        std::fs::create_dir(folder.join("logs"))?;
        let operators = Operators::found(program, folder, keys, &story, STEP_MS / interval_ms)?;
        story.write(folder, operators.first.schedule())?;
        let mut parties = Parties {
            meters: Meters::new(&story.homes, keys, &operators.first)?,
            utility: Utility::found(program, folder, keys, &story, &operators.first)?,
            reader: Reader::new(operators.first.clone(), &Access::default())?,
            operators,
        };
        let played = parties.play(&story, &mut tell).await;
        // If a process has failed, its log says more than the error that followed.
        parties.check().and(played)?;
        let (database, tariff) = (folder.join(utility::DATABASE), folder.join(utility::TARIFF));
        Ok(Played { database, tariff, solar_meter: story.meters(Event::Solar).next().unwrap_or_default() })
    }
}

struct Parties {
    meters: Meters,
    operators: Operators,
    utility: Utility,
    reader: Reader,
}

impl Parties {
    async fn play(&mut self, story: &Story, tell: &mut impl FnMut(&str)) -> Result<()> {
        let (step, end) = (STEP_MS / story.interval_ms, story.at_hour(HOURS));
        let mut letters = self.meters.live(Vec::new(), self.reader.committee_chain().clone(), step).await?;
        let (mut answered, mut late, mut closing) = (Vec::new(), Vec::new(), 0..0);
        for first in (0..end + step).step_by(step as usize) {
            self.direct(first * story.interval_ms).await?.into_iter().for_each(&mut *tell);
            let schedule = *self.operators.first.schedule();
            // A change is adopted only in an interval that closes on time, so until the handover is, one in each step does.
            if first * story.interval_ms >= DAY_MS
                && self.reader.committee_chain().newest().terms().epoch == 0
            {
                self.operators.clock.set(schedule.cutoff(closing.start))?;
                await_totals(&self.reader, closing.start..closing.start + 1).await?;
            }
            self.operators.clock.set(schedule.start(first + step))?;

            let (held, on_time) = letters.into_iter().partition(|letter| letter.is_late);
            let committee = async {
                let reader = &self.reader;
                let (mut saved, ()) =
                    try_join(deliver(reader, on_time), await_totals(reader, closing)).await?;
                saved.extend(deliver(reader, late).await?);
                Ok(saved)
            };
            let next =
                self.meters.live(answered, self.reader.committee_chain().clone(), end.min(first + 2 * step));
            (answered, letters) = try_join(committee, next).await?;
            (late, closing, self.reader) = (held, first..end.min(first + step), self.reader.follow().await);
            self.check()?;
        }
        ensure!(
            self.reader.committee_chain().committee_at(end - 1).terms().epoch == 1,
            "there was no handover"
        );

        tell("Then       Each living meter sends the office its statement: a few whole kWh.");
        self.utility.record_moves(eventually(|| self.utility.caught_up()).await?).await?;
        self.meters.state(&self.utility.link()?).await?;

        tell(
            "Last       The office loses its database, and makes it again from the operators and its journal.",
        );
        self.utility.lose_database()?;
        eventually(|| self.utility.caught_up()).await?.pool().close().await;
        Ok(())
    }

    /// Does what the operators and the utility do so long into the week, and says what the day holds.
    async fn direct(&mut self, elapsed_ms: u64) -> Result<Option<&'static str>> {
        let Self { operators, utility, reader, .. } = self;
        if !elapsed_ms.is_multiple_of(DAY_MS) {
            return Ok(None);
        }
        Ok(Some(match elapsed_ms / DAY_MS {
            0 => {
                operators.start()?;
                utility.start()?;
                let key = gridsum_protocol::rehearsal::lab_utility();
                eventually(|| reader.publish_calendar(&utility.calendar, &key)).await?;
                "Monday     Five operators have signed the week's calendar, and the meters begin."
            }
            1 => {
                operators.approve_second()?;
                "Tuesday    Two meters are out for three hours. The operators approve a handover to new keys."
            }
            2 => "Wednesday  The operators have adopted the handover, and the meters follow it.",
            3 => "Thursday   A household moves. Eight meters' readings come late, and an hour has no total.",
            4 => {
                utility.office = None;
                "Friday     The office is killed."
            }
            5 => {
                operators.running.retain(|operator, _| *operator < Operator(6));
                "Saturday   So are aggregators 6 and 7."
            }
            6 => {
                operators.start()?;
                utility.start()?;
                "Sunday     All three come back. Summer time ends, and a meter dies."
            }
            _ => return Ok(None),
        }))
    }

    fn check(&mut self) -> Result<()> {
        self.operators
            .running
            .values_mut()
            .chain(&mut self.utility.office)
            .try_for_each(|it| it.check("a process"))
    }
}

/// Sends reports as a gateway would, and returns them once each has the verdict that the story calls for.
async fn deliver(reader: &Reader, letters: Vec<Letter>) -> Result<Vec<Letter>> {
    let committee_chain = reader.committee_chain();
    let to_each = committee_chain.epochs().map(async |(_, committee)| {
        let uploader = Uploader::new(committee.clone(), UploaderConfig::default())?;
        let epoch_of = |letter: &Letter| committee_chain.committee_at(letter.parcel.interval()).terms().epoch;
        let send = async |&Letter { meter, ref parcel, is_late }| {
            let (interval, schedule) = (parcel.interval(), committee.schedule());
            let sent_ms = if is_late { schedule.cutoff(interval) + 1 } else { schedule.close(interval) };
            let delivery = uploader.deliver(parcel.clone(), SendOptions::default().first_sent(sent_ms)).await;
            let expected = if is_late { Verdict::Late } else { Verdict::Saved };
            ensure!(delivery.outcome == Some(expected), "meter {meter}, interval {interval}: {delivery:?}");
            Ok(())
        };
        try_join_all(letters.iter().filter(|letter| epoch_of(letter) == committee.terms().epoch).map(send))
            .await
    });
    tokio::time::timeout(PATIENCE, try_join_all(to_each)).await.context("reports got no verdict")??;
    Ok(letters)
}

async fn await_totals(reader: &Reader, intervals: Range<Interval>) -> Result<()> {
    let published = async |interval| {
        let fetch = || reader.publication(Which::Interval(interval), Duration::from_secs(5));
        eventually(fetch).await.map(drop).with_context(|| format!("interval {interval} has no totals"))
    };
    stream::iter(intervals).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, published).await
}

async fn eventually<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
    attempt: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_PAUSE).await,
            outcome => return outcome.map_err(Into::into),
        }
    }
}

/// Runs the lab's program in `folder`, and appends its output to `logs/NAME.log` there.
fn launch(program: &Path, folder: &Path, name: &str, arguments: &str) -> Result<Logged> {
    let mut command = tethered(program);
    command.args(arguments.split(' ')).current_dir(folder).env_clear().env("GRIDSUM_ALLOW_LAB_KEYS", "1");
    command.env("RUNTIME_DIRECTORY", format!("{name}/run"));
    Logged::start(&mut command, folder.join(format!("logs/{name}.log")))
}
