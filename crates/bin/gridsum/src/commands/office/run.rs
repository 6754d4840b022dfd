//! `gridsum office run`.

use crate::remote::Connection;
use anyhow::Context;
use gridsum_ceremony::files::read_secrets;
use gridsum_cli::Log;
use gridsum_client::reader::Reader;
use gridsum_client::uplink::TimeRelay;
use gridsum_http::Settings;
use gridsum_office::{Intake, Listener, Location};
use gridsum_protocol::Hash;
use gridsum_protocol::billing::{OfficeKeys, OfficeSecret};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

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
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_LISTEN", default_value = "0.0.0.0:7400")]
    listen: SocketAddr,
    /// Where /metrics and /readyz are served, without TLS or tokens [default: 127.0.0.1:7590, or else a free port]
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_ADMIN_LISTEN")]
    admin_listen: Option<SocketAddr>,
    /// Call for statements so many intervals after their period. Record its moves by then
    #[arg(long, value_name = "INTERVALS", env = "GRIDSUM_CALL_AFTER", default_value_t = 96)]
    call_after: u32,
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
    let mut settings: Settings = gridsum_http::load(args.config.as_deref(), "GRIDSUM_OFFICE_HTTP_")?;
    let folder = args.config.as_deref().and_then(Path::parent).unwrap_or(Path::new("."));
    settings.tls.iter_mut().for_each(|tls| tls.anchor(folder));

    tokio::spawn(check_key(reader.clone(), secrets[0].public(), args.office_key.clone()));
    let store = database.create().await?;
    store.claim(reader.committee().terms().first_roster).await?;
    let lost_keys =
        store.claim_keys(&Vec::from_iter(secrets.iter().map(|it| it.public())), &args.lost_key).await?;
    let store = store.with_journal(gridsum_files::folder_of(&args.office_key)).await?;
    let intake = Intake {
        store: store.clone(),
        secrets,
        lost_keys,
        schedule: *reader.committee().schedule(),
        call_after_intervals: args.call_after.into(),
    };
    let (listener, stop) =
        (Listener::bind(args.listen, args.admin_listen, &settings)?, gridsum_http::stop_signal()?);
    println!("listening on {}", listener.url()?);
    tracing::info!(admin = listener.admin_url()?, "serving metrics");
    let serving =
        tokio::spawn(gridsum_office::serve(listener, intake, TimeRelay::start(reader.clone()), stop));
    tokio::spawn(store.clone().watch_journal());
    tokio::spawn(store.clone().scrub_journal());
    tokio::select! {
        served = serving => served??,
        never = gridsum_office::follow(store, reader, args.time_zone) => match never {},
    }
    Ok(ExitCode::SUCCESS)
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
