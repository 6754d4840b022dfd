//! `gridsum ceremony`.

mod card;
mod finish;
mod plan;
mod rounds;

use gridsum_ceremony::{CeremonyError, Exchange, KeyFolder};
use std::path::PathBuf;
use std::process::ExitCode;

/// Inside an operator's folder.
const KEY_FILE: &str = "keys/operator.key";

#[derive(clap::Args)]
#[command(
    after_help = "The steps are in the order above. Each can be repeated safely. Exit code 1 means that \
    somebody's file is wrong or still missing; the message says whose."
)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Each operator: make your keys, and a card with your public details.
    Card(card::Args),
    /// The utility: put the cards and the terms in a plan.
    Plan(plan::Args),
    /// Each operator: make your part of the coalition keys, sealed to those who may have them.
    Contribute(rounds::ContributeArgs),
    /// Each operator: open and check your secrets, and sign the committee's terms.
    Sign(rounds::SignArgs),
    /// Each operator, and anyone else: make the committee file. An operator gets its node's configuration too.
    Finish(finish::Args),
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let outcome = match args.command {
        Command::Card(args) => card::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Contribute(args) => rounds::contribute(args),
        Command::Sign(args) => rounds::sign(args),
        Command::Finish(args) => finish::run(args),
    };
    match outcome {
        Err(error) if error.is::<CeremonyError>() => {
            eprintln!("refused: {error:#}");
            Ok(ExitCode::FAILURE)
        }
        outcome => outcome.map(|()| ExitCode::SUCCESS),
    }
}

#[derive(clap::Args)]
pub struct Folder {
    /// The operator's own folder. Nothing in it is ever sent to anyone
    #[arg(long, value_name = "DIR", env = "GRIDSUM_OPERATOR_DIR")]
    dir: PathBuf,
}

impl Folder {
    pub fn keys(&self) -> KeyFolder {
        KeyFolder::around(self.dir.join(KEY_FILE))
    }
}

/// The options of every step.
#[derive(clap::Args)]
struct Step {
    /// Your copy of the folder that all parties share. It holds only public and sealed files
    #[arg(long, value_name = "DIR", env = "GRIDSUM_EXCHANGE")]
    exchange: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl Step {
    fn exchange(&self) -> Exchange {
        Exchange(self.exchange.clone())
    }

    fn print(&self, json: serde_json::Value, text: String) {
        println!("{}", if self.json { json.to_string() } else { text });
    }
}
