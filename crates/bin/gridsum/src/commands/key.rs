//! `gridsum key`.

use gridsum_billing::file::Standing;
use gridsum_ceremony::files::establish_key;
use gridsum_protocol::billing::OfficeSecret;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// Whose key it is
    owner: Owner,
    /// The key file, which is made if there is none
    file: PathBuf,
}

#[derive(Clone, clap::ValueEnum)]
enum Owner {
    /// Prints what a ceremony's host gives as --utility
    Utility,
    /// Prints the line that names the office in a standing file
    Office,
    /// The secret that an operator's nodes share with its anchor
    Anchor,
}

pub fn run(Args { owner, file }: Args) -> anyhow::Result<ExitCode> {
    let is_new = !file.try_exists()?;
    let key = || establish_key(&file, &mut rand::rng());
    match owner {
        Owner::Utility => println!("{}", hex::encode(key()?.public().0)),
        Owner::Office => println!("{}", Standing::office_line(&OfficeSecret::new(key()?).public())),
        Owner::Anchor => drop(gridsum_anchor::Key::establish(&file)?),
    }
    if is_new {
        eprintln!("Made a new key, {}. Keep a copy of it.", file.display());
    }
    Ok(ExitCode::SUCCESS)
}
