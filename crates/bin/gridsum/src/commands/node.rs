//! `gridsum node`.

use gridsum_cli::{Log, println};
use gridsum_node::{CheckResult, Config, NoFaults};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Args {
    /// The node's settings, in TOML. Variables override them: GRIDSUM_NODE_LIMITS__IDLE_S sets `limits.idle_s`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CONFIG")]
    config: PathBuf,
    /// Do not serve: check the settings and the files, and that the card's addresses lead here. Exits with 1 if anything fails
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    log: Log,
}

pub type Equip = fn(&Path, &mut Config) -> anyhow::Result<()>;

pub fn run(args: Args, equip: Equip) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    let mut config = Config::load(&args.config)?;
    if args.check {
        return check(&config);
    }
    equip(&args.config, &mut config)?;
    gridsum_node::serve(&config, Arc::new(NoFaults))?;
    Ok(ExitCode::SUCCESS)
}

fn check(config: &Config) -> anyhow::Result<ExitCode> {
    crate::files::refuse_root_in(&config.key_file)?;
    let findings = gridsum_node::check(config)?;
    for CheckResult { claim, outcome } in &findings {
        match outcome {
            Ok(()) => println!("ok      {claim}"),
            Err(why) => {
                println!("FAILED  {claim}\n        {}", gridsum_protocol::quoted::without_secrets(why))
            }
        }
    }
    Ok(if findings.iter().all(|finding| finding.outcome.is_ok()) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
