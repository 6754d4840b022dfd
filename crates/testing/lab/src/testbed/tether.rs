//! Keeping children from outliving a run, however it ends.

use anyhow::{Result, ensure};
use std::convert::Infallible;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

/// A command that runs `program` with the arguments still to be added, and dies with the calling thread.
///
/// It gets a process group of its own, so that Ctrl-C reaches only the run, which then cleans up in order.
pub(crate) fn tethered(program: &Path) -> Command {
    let mut command = Command::new(program);
    command.args(["lab", "tether", &std::process::id().to_string(), "--"]).process_group(0);
    command
}

/// The child's side: asks the kernel for a SIGKILL when `parent` goes, then becomes `gridsum-lab ARGUMENTS`.
pub fn tether(parent: u32, arguments: &[OsString]) -> Result<Infallible> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    ensure!(std::os::unix::process::parent_id() == parent, "the run that started this process has ended");
    Err(Command::new(std::env::current_exe()?).args(arguments).exec().into())
}
