//! `gridsum calendar`.

mod exchange;
mod table;

use crate::amending::refused;
use crate::commands::ceremony::Folder;
use crate::remote::Connection;
use anstream::println;
use anyhow::{Context, ensure};
use exchange::Exchange;
use gridsum_billing::civil;
use gridsum_billing::file::{Compiled, compile};
use gridsum_ceremony::files::{establish_key, read_secrets};
use gridsum_client::reader::Reader;
use gridsum_protocol::Hash;
use gridsum_protocol::billing::{Approval, Calendar, OfficeSecret, SignedCalendar};
use gridsum_protocol::committee::CommitteeError;
use gridsum_protocol::keys::SigningKey;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// The utility: compile a calendar file, and sign it for the operators to review.
    Propose {
        /// The calendar, as docs/billing.md describes it
        file: PathBuf,
        /// The utility's key, from `gridsum ceremony host` or `plan`
        #[arg(long, value_name = "FILE", env = "GRIDSUM_UTILITY_KEY")]
        utility_key: PathBuf,
        /// The key of the office that is to get the statements. For the first calendar, it is made if there is none
        #[arg(long, value_name = "FILE", env = "GRIDSUM_OFFICE_KEY")]
        office_key: PathBuf,
        /// Allow another office key than the last calendar's. An office has one key, and can open no other's statements
        #[arg(long)]
        new_office_key: bool,
        #[command(flatten)]
        step: Step,
    },
    /// An operator: see a proposed calendar's days and bands.
    Review {
        /// Refuse it unless it is what this calendar file makes. Take spot prices from the market, and not from the utility
        #[arg(long, value_name = "FILE")]
        against: Option<PathBuf>,
        /// Also print the band of every interval, as CSV
        #[arg(long, conflicts_with = "json")]
        intervals: bool,
        #[command(flatten)]
        step: Step,
    },
    /// An operator: sign the calendar that you have reviewed. The signature that makes a quorum publishes it.
    Consent {
        #[command(flatten)]
        folder: Folder,
        /// The fingerprint that your own `gridsum calendar review` printed
        #[arg(long, value_name = "HEX")]
        fingerprint: Hash,
        #[command(flatten)]
        step: Step,
    },
    /// Anyone: verify and print the calendars that are published.
    List(Connection),
}

#[derive(clap::Args)]
struct Step {
    /// Your copy of the folder that holds the proposal and the operators' signatures
    #[arg(long, value_name = "DIR")]
    exchange: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

impl Step {
    async fn open(self) -> anyhow::Result<(Exchange, Reader)> {
        Ok((Exchange(self.exchange), self.connection.reader()?.follow().await))
    }
}

pub fn run(Args { command, json }: Args) -> anyhow::Result<ExitCode> {
    tokio::runtime::Runtime::new()?.block_on(async {
        match command {
            Command::Propose { file, utility_key, office_key, new_office_key, step } => {
                let ((exchange, reader), utility) = (step.open().await?, read_secrets(&utility_key)?.signing);
                let published = reader.calendars(0).await.context("cannot fetch the calendars")?;
                let last = published.iter().map(|signed| &signed.calendar).max_by_key(|it| it.first);
                let office = office_secret(&office_key, last.filter(|_| !new_office_key))?;
                ensure!(office.public() != utility.public(), "the office needs a key of its own");
                let Compiled { calendar, mean_prices } =
                    compile(&file, reader.charter().newest(), OfficeSecret::new(office).public())?;
                let proposal = SignedCalendar::propose(calendar, &utility);
                if let Some(objection) = objection(&proposal, &reader).await? {
                    return refused(&objection);
                }
                exchange.put_proposal(&proposal)?;
                table::print(&proposal.calendar, mean_prices.as_deref(), json)?;
                eprintln!(
                    "Send {} to the operators, for `gridsum calendar review` and `consent`.",
                    exchange.0.display()
                );
            }
            Command::Review { against, intervals, step } => {
                let (exchange, reader) = step.open().await?;
                let proposal = exchange.proposal()?;
                if let Some(objection) = objection(&proposal, &reader).await? {
                    return refused(&objection);
                }
                let own = against
                    .map(|file| compile(&file, reader.charter().newest(), proposal.calendar.office))
                    .transpose()?;
                if own.as_ref().is_some_and(|own| own.calendar != proposal.calendar) {
                    return refused(&"it is not the calendar that your file makes");
                }
                table::print(&proposal.calendar, own.and_then(|own| own.mean_prices).as_deref(), json)?;
                if intervals {
                    table::print_intervals(&proposal.calendar)?;
                }
            }
            Command::Consent { folder, fingerprint, step } => {
                return consent(folder, fingerprint, step, json).await;
            }
            Command::List(connection) => {
                let reader = connection.reader()?.follow().await;
                let published = reader.calendars(0).await.context("cannot fetch the calendars")?;
                if published.is_empty() {
                    eprintln!("No calendar is published. A proposed one is, once enough operators consent.");
                }
                for signed in published {
                    table::print(&signed.calendar, None, json)?;
                    if let Err(error) = signed.verify(reader.charter().newest()) {
                        eprintln!("Since the handover, meters refuse it until it is signed again: {error}.");
                    }
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}

/// A mistyped path must not make a new key: a published calendar cannot be withdrawn, and its meters would wait for
/// an office that has that key.
fn office_secret(path: &Path, last: Option<&Calendar>) -> anyhow::Result<SigningKey> {
    let Some(last) = last else {
        let is_new = !path.exists();
        let key = establish_key(path, &mut rand::rng())?;
        if is_new {
            eprintln!(
                "Made the office's key, {}. Keep a copy, and give it to `gridsum office run`.",
                path.display()
            );
        }
        return Ok(key);
    };
    let is_last = |key: &SigningKey| OfficeSecret::new(key.clone()).public() == last.office;
    let key = path.exists().then(|| read_secrets(path)).transpose()?.map(|secrets| secrets.signing);
    key.filter(is_last).with_context(|| {
        format!(
            "{} is not the last calendar's office key; name that file, or add --new-office-key",
            path.display()
        )
    })
}

async fn consent(folder: Folder, fingerprint: Hash, step: Step, json: bool) -> anyhow::Result<ExitCode> {
    let (exchange, reader) = step.open().await?;
    let (mut signed, committee, key) =
        (exchange.proposal()?, reader.charter().newest(), folder.keys().identity()?);
    if signed.calendar.digest() != fingerprint {
        return refused(
            &"the proposal has another fingerprint than the one that you reviewed; review it again",
        );
    }
    if let Some(objection) = objection(&signed, &reader).await? {
        return refused(&objection);
    }
    let me = committee.operator_of(&key.public()).ok_or(CommitteeError::Stranger)?;
    let path = exchange.put_approval(me, &Approval::sign(&signed.calendar, &key))?;
    signed.approvals = exchange.approvals(&signed.calendar, committee);

    let (count, needed) = (signed.approvals.len(), committee.threshold().quorum());
    if count >= needed {
        let missed = reader.publish_calendar(&signed).await.context("cannot publish the calendar")?;
        if !missed.0.is_empty() {
            eprintln!("Run this again later for those who did not take it: {missed}");
        }
    }
    match (json, count >= needed) {
        (true, published) => {
            println!(
                "{}",
                json!({ "signatures": count, "needed": needed, "file": path, "published": published })
            )
        }
        (false, true) => println!("Signed and published, with {count} operators' consent."),
        (false, false) => {
            println!("Signed: that makes {count} of {needed}. Send {} to the others.", path.display())
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Why no operator should sign a proposal, if there is a reason.
async fn objection(proposal: &SignedCalendar, reader: &Reader) -> anyhow::Result<Option<String>> {
    let calendar = &proposal.calendar;
    if let Err(error) = proposal.verify_proposal(reader.charter().newest()) {
        return Ok(Some(error.to_string()));
    }
    if !civil::has_true_midnights(calendar) {
        return Ok(Some(format!("its days do not start at midnight in {}", calendar.time_zone)));
    }
    let published = reader.calendars(calendar.first).await.context("cannot fetch the calendars")?;
    let rival = published.iter().find(|other| other.calendar.rivals(calendar));
    Ok(rival.map(|rival| format!("its period overlaps that of calendar {}", rival.calendar.digest())))
}
