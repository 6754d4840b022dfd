//! `gridsum epoch`.

use super::ceremony::Folder;
use crate::amending::Amending;
use crate::exposure;
use gridsum_ceremony::files::read_committee;
use gridsum_protocol::Hash;
use gridsum_protocol::amendment::Change;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// The utility: ask the committee to hand over to the one that a new ceremony has made.
    Propose {
        /// The next epoch's committee file
        next: PathBuf,
        #[command(flatten)]
        amending: Amending,
    },
    /// An operator that is leaving: let your node vote for the next committee. Its own members need not.
    Approve {
        /// The next epoch's committee file
        next: PathBuf,
        /// Its fingerprint, as its members have confirmed it to you themselves
        #[arg(long, value_name = "HEX")]
        fingerprint: Hash,
        #[command(flatten)]
        folder: Folder,
    },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.command {
        Command::Propose { next, amending } => tokio::runtime::Runtime::new()?.block_on(async {
            let change = Change::Committee(Box::new(read_committee(&next)?.file().clone()));
            let (reader, history) = amending.adoption.connection.history().await?;
            amending.amend(&reader, history, vec![change]).await
        }),
        Command::Approve { next, fingerprint, folder } => {
            let (committee, keys) = (read_committee(&next)?, folder.keys());
            exposure::warn_of(committee.terms());
            if committee.fingerprint() != fingerprint {
                eprintln!("refused: {} has another fingerprint", next.display());
                return Ok(ExitCode::FAILURE);
            }
            keys.identity()?;
            println!("Approved. To take that back, remove {}.", keys.approve(&committee)?.display());
            Ok(ExitCode::SUCCESS)
        }
    }
}
