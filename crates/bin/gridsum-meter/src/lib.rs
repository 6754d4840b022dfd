//! The commands of `gridsum-meter`. They are a library so that the demo can offer them too.

mod committee;
pub mod daemon;
mod erase;
mod init;
mod inspect;
mod payloads;
mod run;
mod statement;
mod submit;
mod unanswered;

// The committee and the office of the core's tests.
#[cfg(test)]
#[allow(dead_code, reason = "the core's own tests use the rest")]
#[path = "../../../edge/meter/tests/core/flash.rs"]
mod flash;
#[cfg(test)]
#[allow(dead_code, reason = "the core's own tests use the rest")]
#[path = "../../../edge/meter/tests/core/town.rs"]
mod town;
#[cfg(test)]
#[allow(dead_code, reason = "the core's own tests use the rest")]
#[path = "../../../edge/meter/tests/core/world.rs"]
mod world;

use crate::daemon::{MeterDaemon, ReportOutcome};
use gridsum_cli::Sending;
use gridsum_client::uplink::{Settings, Transport, Uplink};
use gridsum_meter::Config;
use gridsum_meter::exchange::SharedLink;
use gridsum_meter::home::Home;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::label::Label;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

/// The commands of `gridsum-meter`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a meter's own key, and print its row for the utility's roster.
    Init(init::Args),
    /// Send one reading, print the outcome, and keep the receipt.
    Submit(submit::Args),
    /// Read a real meter, and report each interval's net energy.
    Run(Box<run::Args>),
    /// Print what the meter has told the utility for a bill, or check an invoice against it.
    Statement(statement::Args),
    /// Erase the statements in the folder, so that the next household cannot read them. No invoice can be checked against them afterwards.
    EraseStatements(erase::Args),
    /// Print what a P1 telegram says, or why it is unusable.
    Inspect(inspect::Args),
    /// Write the payload of a CoAP request to a file, for another client to send.
    Request(payloads::RequestArgs),
    /// Verify the payloads of CoAP responses, and keep the receipt if they make one.
    Response(payloads::ResponseArgs),
    /// Verify the committee file and print its fingerprint, or write it in the form that firmware is given.
    Committee(committee::Args),
}

impl Command {
    /// Does what the command line asks.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init(args) => init::run(args),
            Self::Submit(args) => submit::run(args),
            Self::Run(args) => run::run(*args),
            Self::Statement(args) => statement::run(args),
            Self::EraseStatements(args) => erase::run(args),
            Self::Inspect(args) => inspect::run(args),
            Self::Request(args) => payloads::request(args),
            Self::Response(args) => payloads::response(args),
            Self::Committee(args) => committee::run(args),
        }
    }
}

#[derive(clap::Args)]
struct Folder {
    /// The meter's folder: its key, its readings and its receipts
    #[arg(long, value_name = "DIR", env = "GRIDSUM_METER_DIR", default_value = "meter")]
    dir: PathBuf,
}

#[derive(clap::Args)]
struct Keeping {
    /// How long readings and receipts stay in the folder. Whoever gets the folder can read them
    #[arg(long, value_name = "DAYS", env = "GRIDSUM_KEEP_DAYS", default_value_t = 7)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=366))]
    keep_days: u16,
}

impl Keeping {
    fn keep_ms(&self) -> u64 {
        u64::from(self.keep_days) * 24 * 3_600_000
    }
}

/// The options that `submit` and `run` share.
#[derive(clap::Args)]
struct Reporting {
    #[command(flatten)]
    folder: Folder,
    #[command(flatten)]
    sending: Sending,
    /// Send through this gateway (https://, http:// or coap://); may be repeated. They are tried in order, and then the operators themselves
    #[arg(long, value_name = "URL", env = "GRIDSUM_GATEWAYS", hide_env_values = true, value_delimiter = ',')]
    gateway: Vec<String>,
    /// Never go straight to the operators
    #[arg(long, requires = "gateway")]
    no_direct: bool,
    /// What carries reports: CoAP over UDP, HTTP, or with `auto` UDP first and HTTP where that gets no answer. Only gateways and the office take HTTP
    #[arg(long, env = "GRIDSUM_TRANSPORT", default_value = "auto", value_parser = ["auto", "udp", "http"])]
    transport: String,
    /// The rate of a link that this meter shares with others, such as a mesh's, both ways together. Readings then go first on it
    #[arg(long, value_name = "KBIT/S", env = "GRIDSUM_LINK_KBIT_S", requires = "link_meters")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    link_kbit_s: Option<u32>,
    /// How many meters share that link
    #[arg(long, value_name = "COUNT", env = "GRIDSUM_LINK_METERS", requires = "link_kbit_s")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    link_meters: Option<u32>,
    /// How long to wait for a final answer, beyond the time that a shared link needs. A reading that gets none stays in the outbox
    #[arg(long, value_name = "SECONDS", default_value_t = 180, value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
    #[command(flatten)]
    keeping: Keeping,
    /// Print each outcome as a line of JSON
    #[arg(long)]
    json: bool,
}

impl Reporting {
    fn daemon(
        &self,
        office: Option<String>,
        adjust: impl FnOnce(&mut Config),
    ) -> anyhow::Result<MeterDaemon> {
        let (committee, access) = self.sending.load()?;
        let transport = match self.transport.as_str() {
            "udp" => Transport::Udp,
            "http" => Transport::Http,
            _ => Transport::Auto,
        };
        anyhow::ensure!(
            transport != Transport::Http || !self.gateway.is_empty(),
            "operators take a meter's reports only over UDP; with --transport http, name a --gateway"
        );
        let (gateways, patience) = (self.gateway.clone(), Duration::from_secs(self.timeout.into()));
        let link =
            self.link_kbit_s.zip(self.link_meters).map(|(kbit_s, meters)| SharedLink { kbit_s, meters });
        let uplink =
            Uplink::new(Settings { gateways, direct: !self.no_direct, office, transport, access, patience })?;
        let home = Home::open(&self.folder.dir, committee, |config| {
            config.keep_ms = self.keeping.keep_ms();
            adjust(config);
        })?;
        Ok(MeterDaemon::new(home, uplink.on_link(link))?)
    }

    /// Prints an outcome, and returns the exit code for it. The reading itself is never printed.
    fn announce(&self, ReportOutcome { meter, interval, report, answer }: &ReportOutcome) -> u8 {
        let (outcome, meaning, code) = match answer {
            Ok((verdict, _)) => {
                let (name, meaning) = explain(*verdict);
                (name, meaning.into(), (*verdict != Verdict::Saved).into())
            }
            Err(undelivered) => ("none", undelivered.to_string(), if undelivered.refused { 1 } else { 3 }),
        };
        let fate = match answer {
            Err(undelivered) if !undelivered.is_kept => "It is not sent.",
            _ => "It stays in the outbox.",
        };
        let receipt = answer.as_ref().ok().map(|(_, path)| path.display().to_string());
        if self.json {
            let line = serde_json::json!({
                "meter": meter.to_string(), "interval": interval, "report_id": report,
                "outcome": outcome, "detail": meaning, "receipt": receipt,
            });
            gridsum_cli::println!("{line}");
        } else {
            let keepsake = receipt.map_or(fate.into(), |path| format!("Receipt: {path}"));
            gridsum_cli::println!(
                "meter {}, interval {interval}: {outcome} ({meaning}). {keepsake}",
                Label(*meter)
            );
        }
        code
    }
}

/// A verdict's name, and what it means.
fn explain(verdict: Verdict) -> (&'static str, &'static str) {
    match verdict {
        Verdict::Saved => ("saved", "it will be counted"),
        Verdict::Late => ("late", "the interval was decided without it"),
        Verdict::Conflict => ("conflict", "this key signed another reading too"),
        Verdict::Invalid => ("invalid", "its proof or its shares are bad"),
    }
}

/// One meter has little to do, and may run on a small machine.
fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
