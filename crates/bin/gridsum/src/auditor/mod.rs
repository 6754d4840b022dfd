//! The parts of `gridsum audit` that keep a record of every interval, and report on it.

mod follow;
mod late_evidence;
mod metrics;
mod report;

use crate::remote::Connection;
use gridsum_cli::Log;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

/// In the record's folder: the auditor's public key.
const PUBLIC_KEY: &str = "auditor.pub";
/// In the same folder: the handovers that the auditor has followed, since each committee has its own cutoff.
const HANDOVERS: &str = "handovers";

#[derive(clap::Args)]
#[group(id = "record-options")]
#[command(group = clap::ArgGroup::new("recording").requires("record")
    .conflicts_with_all(["bundle", "receipt", "evidence", "flapping", "interval", "wait"]))]
pub struct Options {
    /// Keep running: audit each interval as it is published, and add it to a signed record
    #[arg(long, group = "recording")]
    follow: bool,
    /// Verify the record, and report on this month, as in 2027-03. Exits with 1 unless each of its intervals passed
    #[arg(long, group = "recording", value_name = "MONTH", value_parser = month)]
    month: Option<Date>,
    /// The record's folder. It holds no secret
    #[arg(long, value_name = "DIR", env = "GRIDSUM_RECORD")]
    record: Option<PathBuf>,
    /// The key that signs the record, which is made if there is none [default: DIR.key, beside the folder]
    #[arg(long, value_name = "FILE", requires = "follow")]
    auditor_key: Option<PathBuf>,
    /// The public key that the record must be signed with [default: the one in its folder]
    #[arg(long, value_name = "HEX", requires = "month")]
    auditor: Option<String>,
    /// The month's time zone, as in Europe/Amsterdam [default: this machine's]
    #[arg(long, value_name = "ZONE", requires = "month", value_parser = TimeZone::get)]
    tz: Option<TimeZone>,
    /// Where --follow serves /metrics, without TLS or tokens
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_ADMIN_LISTEN", default_value = "127.0.0.1:7890")]
    admin_listen: SocketAddr,
    #[command(flatten)]
    log: Log,
}

impl Options {
    /// Returns nothing unless one of the two was asked for.
    pub fn run(&self, connection: &Connection, json: bool) -> Option<anyhow::Result<ExitCode>> {
        let folder = self.record.as_deref()?;
        match self.month {
            Some(month) => Some(report::run(self, folder, month, connection, json)),
            None => self.follow.then(|| follow::run(self, folder, connection, json)),
        }
    }
}

fn month(text: &str) -> Result<Date, &'static str> {
    format!("{text}-01").parse().map_err(|_| "expected a month like 2027-03")
}
