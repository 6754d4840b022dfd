//! `gridsum backup` and `gridsum restore`.

use anstream::println;
use gridsum_backup::Restored;
use serde_json::json;
use std::path::PathBuf;
use std::process::ExitCode;

/// For whoever has just made a later epoch's keys.
pub const ADVICE: &str = "Once the new epoch has begun, run `gridsum backup`, and destroy every older backup: those keep the \
                          keys that the node then erases.";

#[derive(clap::Args)]
pub struct Args {
    /// The file to write, which must be new
    out: PathBuf,
    /// The node's settings
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CONFIG", default_value = "/etc/gridsum/node.toml")]
    config: PathBuf,
    /// The first time: make the key that opens this backup and later ones. Keep it off this machine, and apart from them
    #[arg(long, value_name = "FILE")]
    new_key: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A file from `gridsum backup`
    backup: PathBuf,
    /// The key that `gridsum backup --new-key` made
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Put the files below this folder, and not where they were, as to try a backup out
    #[arg(long, value_name = "FOLDER")]
    root: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(Args { out, config, new_key, json }: Args) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(
        !out.exists(),
        "{} exists; give a new name, and destroy that once this is stored",
        out.display()
    );
    if let Some(key) = new_key {
        gridsum_backup::new_key(&config, &key)?;
        eprintln!("Made {}. No backup can be restored without it. Move it off this machine.", key.display());
    }
    let files = gridsum_backup::back_up(&config, &out)?;
    if json {
        println!("{}", json!({ "backup": out, "files": files }));
    } else {
        println!(
            "Wrote {}, with {} files. Store it elsewhere, and destroy older backups.",
            out.display(),
            files.len()
        );
    }
    Ok(ExitCode::SUCCESS)
}

pub fn restore(RestoreArgs { backup, key, root, json }: RestoreArgs) -> anyhow::Result<ExitCode> {
    let Restored {
        settings,
        files,
        moved_aside,
        old_register,
        old_approvals,
        old_standing_file,
        old_committees,
    } = gridsum_backup::restore(&backup, &key, root.as_deref())?;
    if json {
        let restored = json!({
            "settings": settings, "files": files, "moved_aside": moved_aside, "old_register": old_register,
            "old_approvals": old_approvals, "old_standing_file": old_standing_file, "old_committees": old_committees,
        });
        println!("{restored}");
        return Ok(ExitCode::SUCCESS);
    }
    println!("Restored {} files.", files.len());
    moved_aside.iter().for_each(|file| println!("A file that was in the way is now {}.", file.display()));
    if let Some(root) = root {
        println!("{} now holds your keys. Delete it once you are done.", root.display());
        return Ok(ExitCode::SUCCESS);
    }
    if let Some(old) = old_register.filter(|old| !old.with_extension("").exists()) {
        let register = old.with_extension("");
        println!(
            "Put today's register at {}. The backup's is {}, and is not in use.",
            register.display(),
            old.display()
        );
    }
    if let Some(old) = old_approvals {
        println!(
            "The backup's approvals of rows are in {}, and are not in use. Approve again what you still want.",
            old.display()
        );
    }
    if let Some(old) = old_standing_file {
        println!(
            "The backup's standing file is {}, and is not in use. Run `gridsum calendar approve` on today's.",
            old.display()
        );
    }
    for old in old_committees {
        println!(
            "If the committee of {} is yet to be adopted, and you still want it, run `gridsum epoch approve` on that file.",
            old.display()
        );
    }
    println!(
        "The node will stay out of the open intervals unless its peers and its anchor confirm it. Leave the anchor as it is.\n\
         Make sure that the old machine stays off. Then, as the node's user: gridsum node --check --config {}",
        settings.display()
    );
    Ok(ExitCode::SUCCESS)
}
