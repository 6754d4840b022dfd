//! `gridsum office run`.

use crate::remote::{Connection, follow_from_the_first_epoch};
use anyhow::{Context, ensure};
use gridsum_ceremony::files::read_secrets;
use gridsum_cli::Log;
use gridsum_client::reader::Reader;
use gridsum_client::uplink::TimeRelay;
use gridsum_http::Settings;
use gridsum_office::{Intake, Listener, Location};
use gridsum_protocol::Hash;
use gridsum_protocol::billing::{Calendar, OfficeKeys, OfficeSecret};
use gridsum_protocol::schedule::Schedule;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

const DAY_MS: u64 = 86_400_000;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
    /// The office's key, from `gridsum key office`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_OFFICE_KEY")]
    office_key: PathBuf,
    /// A key that the office had before, for the calendars that still name it. May be given several times
    #[arg(long, value_name = "FILE", env = "GRIDSUM_FORMER_KEY")]
    former_key: Vec<PathBuf>,
    /// Give up the statements that are still to come for a lost key, which the office's error names. May be given several times
    #[arg(long, value_name = "NAME", env = "GRIDSUM_LOST_KEY")]
    lost_key: Vec<Hash>,
    /// Where meters and gateways reach the office, by CoAP over UDP and by HTTP
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_LISTEN", default_value = "[::]:7400")]
    listen: SocketAddr,
    /// Where /metrics and /readyz are served, without TLS or tokens [default: 127.0.0.1:7590, or else a free port]
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_ADMIN_LISTEN")]
    admin_listen: Option<SocketAddr>,
    /// Call for statements so many intervals after their period. Record its moves by then [default: a day's, or 96 in a rehearsal]
    #[arg(long, value_name = "INTERVALS", env = "GRIDSUM_CALL_AFTER")]
    call_after: Option<u32>,
    /// Begin a journal though calendars are published. Give it once, if this office has never had one, or it is lost for good
    #[arg(long)]
    begin_journal: bool,
    /// Run with the journal on the database's disk, as for a trial. Statements that have receipts are lost with that disk
    #[arg(long, env = "GRIDSUM_ACCEPT_ONE_DISK", value_parser = clap::builder::BoolishValueParser::new())]
    accept_one_disk: bool,
    /// The IANA time zone of the views' hours and days [default: the first calendar's, or else UTC]
    #[arg(long, value_name = "NAME", env = "GRIDSUM_TIME_ZONE")]
    time_zone: Option<String>,
    /// TOML with [tls], [access] and [limits], as a node has them. GRIDSUM_OFFICE_HTTP_LIMITS__IDLE_S sets `limits.idle_s`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CONFIG")]
    config: Option<PathBuf>,
    #[command(flatten)]
    log: Log,
}

pub async fn run(args: Args, database: &Location) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    if let Some(zone) = &args.time_zone {
        jiff::tz::TimeZone::get(zone).context("--time-zone must be an IANA name, like Europe/Brussels")?;
    }
    let (reader, secret) =
        (args.connection.reader()?, OfficeSecret::new(read_secrets(&args.office_key)?.signing));
    let mut secrets = vec![Arc::new(secret)];
    for path in &args.former_key {
        secrets.push(Arc::new(OfficeSecret::new(read_secrets(path)?.signing)));
    }
    let settings = Settings::load(args.config.as_deref(), "GRIDSUM_OFFICE_HTTP_")?;

    tokio::spawn(check_key(reader.clone(), secrets[0].public(), args.office_key.clone()));
    let store = database.create().await?;
    store.claim(reader.committee().terms().first_roster).await?;
    let first = async {
        ask("which committee was the first", async || Ok(reader.first_committee().await?)).await.fingerprint()
    };
    store.claim_committee(reader.committee_chain().trusted().fingerprint(), first).await?;
    let keys =
        store.claim_keys(&Vec::from_iter(secrets.iter().map(|it| it.public())), &args.lost_key).await?;
    let journal =
        store.place_journal(gridsum_os::files::folder_of(&args.office_key), args.accept_one_disk).await?;
    if !args.begin_journal && store.would_begin(&journal).await? {
        let calendars = async || Ok(follow_from_the_first_epoch(&reader).await?.calendars(0).await?);
        ensure!(
            ask("whether billing has begun, since there is no journal", calendars).await.is_empty(),
            "there is no journal {0}, though calendars are published. If this is a restore, mount the journal's volume, \
             or name it with --journal. If this office has never had one, or it is lost for good, run \
             `gridsum office new-journal {0}`, or start once with --begin-journal",
            journal.display()
        );
    }
    let (store, schedule) = (store.with_journal(journal).await?, *reader.committee().schedule());
    let intake = Intake {
        store: store.clone(),
        secrets,
        keys,
        schedule,
        call_after_intervals: args.call_after.map_or(intervals_of_a_day(&schedule), Into::into),
    };
    let (listener, stop) =
        (Listener::bind(args.listen, args.admin_listen, &settings)?, gridsum_http::stop_signal()?);
    gridsum_cli::println!("listening on {}", listener.url()?);
    tracing::info!(admin = listener.admin_url()?, "serving metrics");
    tokio::spawn(intake.clone().keep_keys());
    let serving =
        tokio::spawn(gridsum_office::serve(listener, intake, TimeRelay::start(reader.clone()), stop));
    tokio::spawn(store.clone().keep_heartbeat());
    tokio::spawn(store.clone().watch_journal());
    tokio::spawn(store.clone().scrub_journal());
    tokio::select! {
        served = serving => served??,
        never = gridsum_office::follow(store, reader, args.time_zone) => match never {},
    }
    Ok(ExitCode::SUCCESS)
}

fn intervals_of_a_day(schedule: &Schedule) -> u64 {
    DAY_MS.div_ceil(match Calendar::is_time_lapse(schedule) {
        true => Calendar::TIME_LAPSE_INTERVAL_MS,
        false => schedule.interval_ms,
    })
}

/// Asks the operators until they answer.
async fn ask<T>(what: &str, question: impl AsyncFn() -> anyhow::Result<T>) -> T {
    let mut has_warned = false;
    loop {
        match question().await {
            Ok(answer) => return answer,
            Err(why) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!("the office waits until the operators say {what}: {why:#}");
            }
            Err(_) => {}
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

/// Only logs, since the calendar for a new key may be still to come.
async fn check_key(reader: Reader, key: OfficeKeys, path: PathBuf) {
    let published = reader.follow().await.calendars(0).await.unwrap_or_default();
    if !published.is_empty() && published.iter().all(|signed| signed.calendar.office != key) {
        tracing::error!(
            "no calendar names the key in {}, so no statement will come; use the one that the standing file names",
            path.display()
        );
    }
}
