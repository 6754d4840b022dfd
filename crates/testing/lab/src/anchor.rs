//! The lab's anchors.
//!
//! A [testbed](crate::testbed) starts one for each operator, which no fault strikes. A node that is started by hand, and
//! whose settings say nothing of an anchor, gets one as a child.

use crate::keys::Keys;
use crate::testbed::{Port, tethered};
use anyhow::Result;
use gridsum_anchor::Key;
use gridsum_node::{AnchorSettings, Config};
use gridsum_protocol::Operator;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// With this variable set, the lab starts no anchor. It is for measuring what one costs.
pub const OFF_VARIABLE: &str = "GRIDSUM_LAB_NO_ANCHOR";

pub(crate) fn is_wanted() -> bool {
    std::env::var_os(OFF_VARIABLE).is_none()
}

/// What an operator's nodes share with its anchor.
pub(crate) fn key(keys: &Keys, operator: Operator) -> Key {
    Key::from_bytes(
        gridsum_crypto::hash("gridsum/1 lab anchor", &[&keys.seed.to_le_bytes(), &[operator.0]]).0,
    )
}

/// Where an anchor has its files and its port.
pub(crate) struct Site {
    pub folder: PathBuf,
    pub port: Port,
}

impl Site {
    pub fn at(folder: PathBuf) -> Result<Self> {
        fs::create_dir_all(&folder)?;
        Ok(Self { folder, port: Port::reserve()? })
    }

    pub fn key_file(&self) -> PathBuf {
        self.folder.join("anchor.key")
    }

    pub fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    /// Runs it until the thread that starts it ends.
    pub fn command(&self, program: &Path) -> Command {
        let mut command = tethered(program);
        command.args([
            "anchor",
            "--admin-listen",
            "127.0.0.1:0",
            "--listen",
            &self.port.address().to_string(),
        ]);
        command.arg("--key-file").arg(self.key_file()).arg("--data-dir").arg(self.data());
        command
    }
}

/// Keeps an anchor running for a node whose settings say nothing of one, for as long as this process lasts.
pub fn provide(config_file: &Path, config: &mut Config) -> Result<()> {
    if config.anchor.is_some() || !is_wanted() {
        return Ok(());
    }
    let site = Site::at(child_folder(config_file))?;
    Key::establish(&site.key_file())?;
    let (address, key_file) = (Some(site.port.address().to_string()), Some(site.key_file()));
    config.anchor = Some(AnchorSettings { address, key_file, declined: false, dies_with_node: true });
    let mut command = site.command(&std::env::current_exe()?);
    // It shares the node's log.
    command.args(["--log", "error"]);
    // The port stays reserved for as long as the process lasts.
    std::mem::forget(site.port);
    crate::sidecar::keep_running(command, drop)
}

/// Where the child of a node with these settings has its files.
pub(crate) fn child_folder(config_file: &Path) -> PathBuf {
    config_file.with_extension("anchor")
}
