//! `gridsum office view`.

use anyhow::ensure;
use gridsum_cli::Log;
use gridsum_http::Settings;
use gridsum_office::{Location, View};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The prices, as docs/billing.md describes them. A change to the file shows without a restart
    #[arg(long, value_name = "FILE", env = "GRIDSUM_TARIFF")]
    tariff: PathBuf,
    /// Where to serve the page. Beyond loopback it needs --config
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_VIEW_LISTEN", default_value = "127.0.0.1:7410")]
    listen: SocketAddr,
    /// TOML with [tls], and with [access.clients] for those who may see bills. Not the file of `office run`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_VIEW_CONFIG")]
    config: Option<PathBuf>,
    #[command(flatten)]
    log: Log,
}

pub async fn run(args: Args, database: Location) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    ensure!(args.tariff.is_file(), "there is no file {}; check --tariff", args.tariff.display());
    let settings = Settings::load(args.config.as_deref(), "GRIDSUM_VIEW_HTTP_")?;
    database.open().await?;
    let view = View::bind(args.listen, settings, database, args.tariff)?;
    let stop = gridsum_http::stop_signal()?;
    gridsum_cli::println!("listening on {}", view.url()?);
    view.serve(stop).await?;
    Ok(ExitCode::SUCCESS)
}
