//! A child that does not outlive its owner.

use crate::testbed::{tail, tethered};
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

/// Dropping it is a crash.
pub(super) struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    /// Runs the lab's program in `folder`, and appends its output to `logs/NAME.log` there.
    pub fn start(program: &Path, folder: &Path, name: &str, arguments: &str) -> Result<Self> {
        let log = folder.join(format!("logs/{name}.log"));
        let (mut command, output) =
            (tethered(program), File::options().create(true).append(true).open(&log)?);
        command.args(arguments.split(' ')).current_dir(folder).env_clear().env("GRIDSUM_ALLOW_LAB_KEYS", "1");
        command.env("RUNTIME_DIRECTORY", format!("{name}/run"));
        let child = command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output).spawn();
        Ok(Self { child: child.with_context(|| format!("cannot start {}", program.display()))?, log })
    }

    /// Fails, with its log, if it has ended.
    pub fn check(&mut self) -> Result<()> {
        ensure!(self.child.try_wait()?.is_none(), "a process has stopped. {}", tail(&self.log));
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
