//! Gives each of the lab's nodes its mirror, as systemd does for an installed one.

use crate::testbed::tethered;
use anyhow::Result;
use std::path::{Path, PathBuf};

/// With this variable set, a node gets no mirror. It is for those who start their own.
pub const OFF_VARIABLE: &str = "GRIDSUM_LAB_NO_MIRROR";

/// Keeps a mirror running for the node with these settings, for as long as this process lasts.
pub fn keep_running(config: &Path) -> Result<()> {
    if std::env::var_os(OFF_VARIABLE).is_some() {
        return Ok(());
    }
    let (mut command, pid_file) = (tethered(&std::env::current_exe()?), pid_file(config));
    command.args(["mirror", "--config"]).arg(config);
    let _ = std::fs::remove_file(&pid_file);
    crate::sidecar::keep_running(command, move |pid| _ = std::fs::write(&pid_file, pid.to_string()))
}

/// The process of the mirror that was last started for these settings.
pub fn pid(config: &Path) -> Option<u32> {
    std::fs::read_to_string(pid_file(config)).ok()?.parse().ok()
}

fn pid_file(config: &Path) -> PathBuf {
    config.with_extension("mirror.pid")
}
