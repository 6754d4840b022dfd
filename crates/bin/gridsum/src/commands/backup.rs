//! `gridsum backup` and `gridsum restore`.

use crate::backup::{Folder, Loss, Renewed, Restored};
use gridsum_cli::{eprintln, println};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

/// For whoever has just made a later epoch's keys.
pub const ADVICE: &str = "Unless gridsum-backup runs: once the new epoch has begun, run `gridsum backup`, and destroy every older \
                          backup. Those keep the keys that the node then erases.";
/// How often `--follow` looks for a change, and how long it waits at most after failures.
const PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];

#[derive(clap::Args)]
pub struct Args {
    /// The file to write, which must be new. Or a folder, in which the present backup takes the place of this worker's older ones
    out: PathBuf,
    /// Keep running, and renew the backup in that folder whenever the keys or the settings change, as at each handover
    #[arg(long)]
    follow: bool,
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

pub fn run(Args { out, follow, config, new_key, json }: Args) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(out.is_dir() || !follow, "--follow needs a folder, and {} is none", out.display());
    anyhow::ensure!(
        out.is_dir() || !out.exists(),
        "{} exists; give a new name, and destroy that once this is stored",
        out.display()
    );
    if follow {
        gridsum_cli::never_wait_for_output()?;
    }
    if let Some(key) = &new_key {
        crate::backup::new_key(&config, key)?;
        eprintln!("Made {}. No backup can be restored without it. Move it off this machine.", key.display());
    }
    if out.is_dir() {
        return renew(&config, Folder::new(&out, new_key.is_some()), follow, json);
    }
    let files = crate::backup::back_up(&config, &out)?;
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

/// Only the first failure ends it, so that a mistake shows when it is started.
fn renew(config: &Path, mut folder: Folder, follow: bool, json: bool) -> anyhow::Result<ExitCode> {
    let mut last = folder.renew(config)?;
    tell(&last, json);
    let mut pause = PAUSES[0];
    if !follow {
        return Ok(ExitCode::SUCCESS);
    }
    loop {
        std::thread::sleep(pause);
        match folder.renew(config) {
            Ok(renewed) => {
                let is_news =
                    renewed.files.is_some() || !renewed.removed.is_empty() || renewed.kept != last.kept;
                if is_news || pause != PAUSES[0] {
                    tell(&renewed, json);
                }
                (last, pause) = (renewed, PAUSES[0]);
            }
            Err(error) => {
                eprintln!("error: {}; the older backup stays", gridsum_cli::printable(&error));
                pause = PAUSES[1].min(2 * pause);
            }
        }
    }
}

fn tell(Renewed { backup, files, removed, kept, is_on_the_nodes_disk }: &Renewed, json: bool) {
    let (name, count) = (backup.display(), removed.len());
    match files {
        _ if json => {
            let kept = Vec::from_iter(kept.iter().map(|(file, _)| file));
            println!("{}", json!({ "backup": backup, "files": files, "removed": removed, "kept": kept }))
        }
        Some(files) => println!("Wrote {name}, with {} files, and removed {count} older.", files.len()),
        None => println!("{name} has the present keys and settings."),
    }
    for (file, loss) in kept {
        let advice = match loss {
            Loss::Setting => "It goes by itself once the node erases old secrets",
            _ => "Take what is missing from a trial restore. If all is as you want it, remove that backup",
        };
        eprintln!("warning: {} stays too, since {loss}. {advice}.", file.display());
    }
    if *is_on_the_nodes_disk {
        eprintln!(
            "warning: {} is on the same disk as the keys or the system, and ends no alert; mount another machine's folder there",
            gridsum_os::files::folder_of(backup).display()
        );
    }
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
    } = crate::backup::restore(&backup, &key, root.as_deref())?;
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
