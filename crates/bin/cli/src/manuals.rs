//! Shell completions and manual pages, both made from a program's own command line.

use anyhow::Context;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

/// A program's own commands, and the two that describe them.
#[derive(clap::Subcommand)]
pub enum WithManuals<C: clap::Subcommand> {
    /// One of its own.
    #[command(flatten)]
    Own(C),
    /// Print the script that completes these commands in a shell.
    Completions {
        /// The shell that will read it
        shell: clap_complete::Shell,
    },
    /// Write a manual page for each command.
    #[command(hide = true)]
    Manual {
        /// An existing folder, such as /usr/local/share/man/man1
        folder: PathBuf,
    },
}

impl<C: clap::Subcommand> WithManuals<C> {
    /// Describes `Program`, or hands one of its own commands to `run`.
    pub fn run<Program: clap::CommandFactory>(
        self,
        run: impl FnOnce(C) -> anyhow::Result<ExitCode>,
    ) -> anyhow::Result<ExitCode> {
        match self {
            Self::Own(command) => return crate::unprinted::as_error(|| run(command)),
            Self::Completions { shell } => {
                // The library panics if it cannot write, so it is given memory.
                let (mut program, mut script) = (Program::command(), Vec::new());
                let name = program.get_name().to_owned();
                clap_complete::generate(shell, &mut program, name, &mut script);
                std::io::stdout().write_all(&script)?;
            }
            Self::Manual { folder } => clap_mangen::generate_to(Program::command(), &folder)
                .with_context(|| format!("cannot write to {}", folder.display()))?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
