//! `gridsum-lab scenario`.

use gridsum_lab::generate::Recipe;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write
    #[arg(long, value_name = "SCENARIO_DIR")]
    out: PathBuf,
    #[command(flatten)]
    recipe: Recipe,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let scenario = args.recipe.generate()?;
    scenario.write(&args.out)?;
    let (meters, districts, rows) = (scenario.meters.len(), scenario.districts.len(), scenario.rows.len());
    println!(
        "Wrote {meters} meters in {districts} districts, and {rows} readings, to {}.",
        args.out.display()
    );
    Ok(ExitCode::SUCCESS)
}
