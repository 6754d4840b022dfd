//! The log of a command that runs for months.

use std::io::{self, IsTerminal};
use tracing_subscriber::EnvFilter;

/// The options that say what to log, and how.
#[derive(clap::Args)]
pub struct Log {
    /// What to log on standard error: `warn`, `debug`, or a filter in the syntax of `RUST_LOG`
    #[arg(long, value_name = "FILTER", env = "GRIDSUM_LOG", default_value = "error,gridsum=info")]
    log: String,
    /// Log one JSON object on each line
    #[arg(long, env = "GRIDSUM_LOG_JSON")]
    log_json: bool,
}

impl Log {
    /// Starts logging. A process can do so only once.
    pub fn start(&self) -> anyhow::Result<()> {
        let filter = EnvFilter::try_new(&self.log).map_err(|error| anyhow::anyhow!("--log: {error}"))?;
        // It quotes each malformed line of ~/.pgpass, password and all.
        let filter = filter.add_directive("sqlx_postgres::options::pgpass=off".parse()?);
        let format =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).with_target(false);
        // A failed write would be reported on standard error too, and that panics when the log's disk is full.
        let format = format.log_internal_errors(false);
        if self.log_json {
            format.json().init();
        } else {
            format.with_ansi(io::stderr().is_terminal()).init();
        }
        Ok(())
    }
}
