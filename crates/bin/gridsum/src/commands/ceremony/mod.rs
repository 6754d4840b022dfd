//! `gridsum ceremony`.

mod anchor;
mod card;
mod finish;
mod host;
mod join;
mod own_workers;
mod patience;
mod plan;
mod register;
mod review;
mod roll_call;
mod rotate;
mod rounds;
mod settings;

use crate::relay::RelayError;
use gridsum_ceremony::{CeremonyError, Exchange, KeyFolder, files};
use gridsum_protocol::committee::Committee;
use std::path::PathBuf;
use std::process::ExitCode;

/// Inside an operator's folder.
const KEY_FILE: &str = "keys/operator.key";
const FIRST_COMMITTEE: &str = "committee.toml";
const FIRST_ROSTER: &str = "roster.bin";

#[derive(clap::Args)]
#[command(
    after_help = "A ceremony is `host` and `join`, or where only the keys change, `rotate`. The other commands are its steps, in order, for those who \
    pass files. Each can be repeated safely. Exit code 1 means that \
    somebody's file is wrong or still missing; the message says whose."
)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Any operator, or the utility: start a relay, plan once all operators have joined, and wait for the committee file.
    Host(host::Args),
    /// Each operator: take part through the host's relay, and confirm the plan with the others by voice.
    Join(join::Args),
    /// Each operator, or its timer: renew the keys among the same members, with no host and no roll call.
    Rotate(rotate::Args),
    /// By files. Each operator: make your keys, and a card with your public details.
    Card(card::Args),
    /// By files. The host: put the cards and the terms in a plan.
    Plan(plan::Args),
    /// By files. Each operator: make your part of the coalition keys, sealed to those who may have them.
    Contribute(rounds::ContributeArgs),
    /// By files. Each operator: open and check your secrets, and sign the committee's terms.
    Sign(rounds::SignArgs),
    /// By files. Each operator, and anyone else: make the committee file. An operator gets its node's configuration too.
    Finish(finish::Args),
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let outcome = match args.command {
        Command::Host(args) => host::run(args),
        Command::Join(args) => join::run(args),
        Command::Rotate(args) => rotate::run(args),
        Command::Card(args) => card::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Contribute(args) => rounds::contribute(args),
        Command::Sign(args) => rounds::sign(args),
        Command::Finish(args) => finish::run(args),
    };
    match outcome {
        Err(error) if error.is::<CeremonyError>() || error.is::<RelayError>() => {
            eprintln!("refused: {}", gridsum_cli::printable(&error));
            Ok(ExitCode::FAILURE)
        }
        outcome => outcome.map(|()| ExitCode::SUCCESS),
    }
}

#[derive(clap::Args)]
pub struct Folder {
    /// The operator's own folder. Its keys are never sent to anyone
    #[arg(long, value_name = "DIR", env = "GRIDSUM_OPERATOR_DIR", default_value = "/var/lib/gridsum")]
    dir: PathBuf,
}

impl Folder {
    pub fn keys(&self) -> KeyFolder {
        KeyFolder::around(self.dir.join(KEY_FILE))
    }

    /// The committee that this operator's own node has seen adopted last.
    pub fn adopted(&self) -> anyhow::Result<Committee> {
        self.keys().adopted()?.map_or_else(|| files::read_committee(&self.dir.join(FIRST_COMMITTEE)), Ok)
    }

    /// Whether this operator has yet to finish its first ceremony.
    pub fn is_new(&self) -> bool {
        !self.dir.join(FIRST_COMMITTEE).exists()
    }

    pub fn refuse_root(&self) -> anyhow::Result<()> {
        crate::files::refuse_root_in(&self.dir)
    }
}

/// The options of every step.
#[derive(clap::Args)]
struct Step {
    /// Your copy of the folder that all parties share. It holds only public and sealed files
    #[arg(long, value_name = "DIR", env = "GRIDSUM_EXCHANGE")]
    exchange: PathBuf,
    #[command(flatten)]
    output: Output,
}

impl Step {
    fn exchange(&self) -> Exchange {
        Exchange(self.exchange.clone())
    }
}

#[derive(clap::Args)]
struct Output {
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl Output {
    fn print(&self, json: serde_json::Value, text: String) {
        println!("{}", if self.json { json.to_string() } else { text });
    }
}
