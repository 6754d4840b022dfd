//! `gridsum export`.

use crate::remote::{self, Remote};
use anyhow::Context;
use gridsum_audit::{Claims, online};
use gridsum_os::files::Draft;
use std::io::BufWriter;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    /// Where to write the bundle. One that fails the audit is written too: it is the proof
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Print the audit's conclusion as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (mut reader, runtime) =
        (args.remote.connection.reader()?.for_audit(), tokio::runtime::Runtime::new()?);
    let cannot_write = || format!("cannot write {}", args.out.display());
    // The bundle takes its name only when it is whole, so an archive never holds half of one.
    let mut file = Draft::new(&args.out, 0o666).with_context(cannot_write)?;

    let publication = match runtime.block_on(args.remote.publication(&mut reader)) {
        Ok(publication) => publication,
        Err(error) => return remote::no_totals(error),
    };
    let fetched = online::audit(
        runtime.handle(),
        &reader,
        &publication,
        Claims::default(),
        Some(&mut BufWriter::new(&mut file)),
    )?;
    file.replace().with_context(cannot_write)?;
    eprintln!("Wrote {}.", args.out.display());
    Ok(super::audit::print(&fetched.audit.conclude(), &fetched.complaints, None, args.json))
}
