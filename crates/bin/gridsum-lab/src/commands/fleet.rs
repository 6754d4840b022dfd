//! `gridsum-lab fleet`.

use crate::lab::{self, KeyArgs};
use gridsum_ceremony::files::read_committee;
use gridsum_client::uploader::Batching;
use gridsum_lab::cache::Cache;
use gridsum_lab::fleet::{Fleet, Hacked, Part};
use gridsum_lab::remote::{self, Detachment};
use gridsum_lab::scenario::Scenario;
use gridsum_lab::transport::Transport;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// A folder with scenario.toml, meters.csv and readings.csv. Its faults are not applied
    scenario_dir: PathBuf,
    /// The committee file, or the URL of a node to fetch it from
    #[arg(long, value_name = "FILE|URL", required_unless_present = "prepare_only")]
    committee: Option<String>,
    /// The folder for outcomes.csv, or with --part outcomes-I.csv
    #[arg(long, value_name = "RECORD_DIR", required_unless_present = "prepare_only")]
    out: Option<PathBuf>,
    /// Play only every Nth meter, or shared link. I may count from 0 or from 1
    #[arg(long, value_name = "I/N")]
    part: Option<Part>,
    /// Keep the reports here, so that later runs start at once
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Make the reports and stop. No committee need be running
    #[arg(long, requires = "state")]
    prepare_only: bool,
    /// --committee is the file of a later epoch, whose keys do not follow from the seed. Make the reports for those
    #[arg(long, requires = "committee", conflicts_with = "hacked")]
    later_epoch: bool,
    /// Also send the outcomes to `gridsum-lab lab observe --gather` at this URL
    #[arg(long, value_name = "URL")]
    upload: Option<String>,
    /// Send them as this one of the observer's --parts, where several fleets play one after another [default: I]
    #[arg(long, value_name = "NUMBER", requires = "upload")]
    upload_as: Option<usize>,
    #[command(flatten)]
    transport: Transport,
    /// Play the meters that have no row as hacked, at their worst just before each cutoff
    #[arg(long)]
    hacked: bool,
    /// How long reports are gathered for one upload. A part with few meters needs longer to fill one
    #[arg(long, value_name = "MS", default_value_t = 5, requires = "batched")]
    linger_ms: u64,
    #[command(flatten)]
    keys: KeyArgs,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    lab::log();
    let keys = args.keys.keys()?;
    let scenario = Scenario::load(&args.scenario_dir, keys.threshold)?;
    let cache = args.state.as_deref().map(Cache::open).transpose()?;
    let part = args.part.unwrap_or(Part::WHOLE);
    let terms = match &args.committee {
        Some(file) if args.later_epoch => read_committee(file.as_ref())?.terms().clone(),
        _ => keys.terms(),
    };
    let fleet = Fleet::prepare_for(&terms, &scenario, part, keys, cache.as_ref())?;
    let hacked = args.hacked.then(|| Hacked::prepare(&scenario, part, keys, cache.as_ref())).transpose()?;
    let (Some(committee), Some(out), false) = (&args.committee, &args.out, args.prepare_only) else {
        println!("{} reports are ready.", fleet.readings());
        return Ok(ExitCode::SUCCESS);
    };
    let upload = args.upload.as_deref();
    let batching = Batching { linger: Duration::from_millis(args.linger_ms), ..Batching::default() };
    let (program, transport) = (&std::env::current_exe()?, args.transport);
    let detachment = Detachment {
        scenario: &scenario,
        part: args.part,
        transport,
        batching,
        program,
        upload,
        upload_as: args.upload_as,
    };
    lab::until_interrupted(async {
        let figures = detachment.play(fleet, hacked, remote::committee(committee).await?, out).await?;
        if args.json {
            println!("{}", serde_json::to_string(&figures)?);
        } else {
            lab::print_fleet(&figures);
        }
        Ok(ExitCode::SUCCESS)
    })
}
