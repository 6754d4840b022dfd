//! The log of a command that runs for months.

use crate::Stream;
use gridsum_protocol::quoted::without_secrets;
use std::io::{self, IsTerminal, Write};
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
    /// Starts logging, which never waits for its sink. A process can do so only once.
    pub fn start(&self) -> anyhow::Result<()> {
        crate::never_wait_for_output()?;
        let filter = EnvFilter::try_new(&self.log).map_err(|error| anyhow::anyhow!("--log: {error}"))?;
        // It quotes each malformed line of ~/.pgpass, password and all.
        let filter = filter.add_directive("sqlx_postgres::options::pgpass=off".parse()?);
        let format =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Event).with_target(false);
        // These would go straight to standard error.
        let format = format.log_internal_errors(false);
        if self.log_json {
            format.json().init();
        } else {
            format.with_ansi(io::stderr().is_terminal()).init();
        }
        Ok(())
    }
}

/// The formatter gives it each event in one write.
struct Event;

impl Write for Event {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        Stream::Error.line(without_secrets(String::from_utf8_lossy(event).trim_end_matches('\n')));
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
