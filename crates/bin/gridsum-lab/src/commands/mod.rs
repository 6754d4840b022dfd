//! One file for each command.

mod check;
mod demo;
mod fleet;
mod flood;
mod lab;
mod lab_node;
mod past;
mod run;
mod scenario;
mod siege;
mod simulate;
mod stand_ins;
mod week;

use std::process::ExitCode;

// In the order of `--help`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Watch seven aggregators total a small town, on this machine.
    Demo(demo::Args),
    /// Serve months of made-up signed totals, to try the API, Python and the page on.
    Past(past::Args),
    /// Play a billing period, from meters' samples to the office's database.
    Week(week::Args),
    /// Generate meters, their readings and behaviour, and faults.
    Scenario(scenario::Args),
    /// Play a scenario against real processes, and record it.
    Run(run::Args),
    /// Judge the record of a run against each promise.
    Check(check::Args),
    /// Run the node's code in a simulated world, from a seed.
    Simulate(simulate::Args),

    /// Play a scenario's meters against a running lab committee.
    Fleet(fleet::Args),
    /// Run a node that skews its clock or lies, as the faults.toml beside its configuration says.
    LabNode(lab_node::Args),
    /// Prepare, observe or attack a run whose nodes you start yourself.
    #[command(subcommand)]
    Lab(lab::Step),

    /// The commands of gridsum-meter.
    #[command(subcommand)]
    Meter(gridsum_meter_cli::Command),
    #[command(flatten)]
    Gridsum(gridsum::Command),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Past(args) => past::run(&args),
            Self::Week(args) => week::run(args),
            Self::Scenario(args) => scenario::run(args),
            Self::Run(args) => run::run(args),
            Self::Check(args) => check::run(args),
            Self::Simulate(args) => simulate::run(args),
            Self::Fleet(args) => fleet::run(args),
            Self::LabNode(args) => lab_node::run(args),
            Self::Lab(step) => lab::run(step),
            Self::Meter(command) => command.run(),
            Self::Gridsum(command) => command.run_with(lab_node::equip),
        }
    }
}
