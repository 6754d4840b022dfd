//! `gridsum-lab lab`: the steps of a run on many machines, besides `node` and `fleet`.

use super::flood;
use crate::lab::{self, KeyArgs};
use gridsum_lab::cache::Cache;
use gridsum_lab::folder::NodeFolder;
use gridsum_lab::remote::{self, Host, Placement};
use gridsum_lab::scenario::Scenario;
use gridsum_protocol::Hash;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Step {
    /// Derive one worker's roster and pads; with --zero-at, also write its folder for one run.
    Prepare(Prepare),
    /// Fetch every total and list, gather the fleet's outcomes, and write the record.
    Observe(Observe),
    /// Write the utility's key, and the roster as CSV, for `gridsum roster change` and for registers.
    Utility(Utility),
    /// Print the committee file that a node serves, waiting up to five minutes for it.
    Committee {
        /// The node's URL. End it with `?epoch=E` for another epoch than the current one
        url: String,
    },
    /// Flood a committee on this machine with junk.
    Flood(flood::Args),
    /// Besiege a committee on this machine with reads, from many addresses, and take few of the responses.
    Siege(super::siege::Args),
    /// Play one node's peers and meters on this machine, and print as JSON how many readings a second it takes.
    StandIns(super::stand_ins::Args),
    /// Run a command that dies with its parent.
    #[command(hide = true)]
    Tether {
        parent: u32,
        #[arg(last = true)]
        arguments: Vec<OsString>,
    },
}

#[derive(clap::Args)]
pub struct Prepare {
    /// A folder with scenario.toml, meters.csv and readings.csv
    scenario_dir: PathBuf,
    /// Every worker's HOST[:PORT[:PEER_PORT[:UPLOAD_PORT]]], operator 1's workers first. The ports default to 7400, 7401 and 8401
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<Host>,
    /// Which of --hosts this is, counted from 0
    #[arg(long)]
    index: usize,
    /// Where the roster and the pads are kept
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// The roster's digest, as this command printed it elsewhere for the same meters and seed. Only this worker's
    /// slice of the keys is then made, so it can neither serve the roster to an audit nor follow a change
    #[arg(long, value_name = "HEX")]
    roster_digest: Option<Hash>,
    /// When interval 0 closes. It must be the same on every machine
    #[arg(long, value_name = "UNIX_MS", requires = "dir")]
    zero_at: Option<u64>,
    /// The worker's folder. The data of an earlier run in it is deleted
    #[arg(long, requires = "zero_at")]
    dir: Option<PathBuf>,
    /// Where you will start this operator's anchor, with the folder's anchor.key. Without this, a node that gridsum-lab
    /// runs starts one as its child, and one that gridsum runs has none
    #[arg(long, value_name = "HOST:PORT", requires = "dir")]
    anchor: Option<String>,
    /// Threads for the node [default: its own]
    #[arg(long)]
    threads: Option<usize>,
    #[command(flatten)]
    keys: KeyArgs,
}

#[derive(clap::Args)]
pub struct Observe {
    /// A folder with scenario.toml, meters.csv and readings.csv
    scenario_dir: PathBuf,
    /// The committee file, or the URL of a node to fetch it from
    #[arg(long, value_name = "FILE|URL")]
    committee: String,
    /// The folder for the record
    #[arg(long, value_name = "RECORD_DIR")]
    out: PathBuf,
    /// Listen here for the outcomes that `gridsum-lab fleet --upload` sends
    #[arg(long, value_name = "IP:PORT", requires = "parts")]
    gather: Option<SocketAddr>,
    /// How many parts to wait for
    #[arg(long, requires = "gather")]
    parts: Option<usize>,
    /// End the record with the last interval that the parts played, if the scenario has more
    #[arg(long, requires = "gather")]
    end_with_parts: bool,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Utility {
    /// A folder with scenario.toml, meters.csv and readings.csv
    scenario_dir: PathBuf,
    /// The folder for utility.key and roster.csv
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    keys: KeyArgs,
}

pub fn run(step: Step) -> anyhow::Result<ExitCode> {
    match step {
        Step::Prepare(args) => prepare(args),
        Step::Observe(args) => observe(&args),
        Step::Utility(args) => utility(&args),
        Step::Committee { url } => lab::until_interrupted(async {
            print!("{}", remote::committee(&url).await?.to_toml());
            Ok(ExitCode::SUCCESS)
        }),
        Step::Flood(args) => flood::run(args),
        Step::Siege(args) => super::siege::run(&args),
        Step::StandIns(args) => super::stand_ins::run(&args),
        Step::Tether { parent, arguments } => match gridsum_lab::testbed::tether(parent, &arguments)? {},
    }
}

fn prepare(args: Prepare) -> anyhow::Result<ExitCode> {
    lab::log();
    let keys = args.keys.keys()?;
    let scenario = Scenario::load_without_rows(&args.scenario_dir, keys.threshold)?;
    let placement = Placement {
        hosts: args.hosts,
        position: args.index,
        roster_digest: args.roster_digest,
        anchor: args.anchor,
    };
    let provisions = placement.provision(&scenario, keys, &Cache::open(&args.state)?)?;
    println!("Roster {}.", provisions.roster_digest());
    if let Some((zero, dir)) = args.zero_at.zip(args.dir) {
        let folder = NodeFolder::at(&dir)?;
        let committee = placement.install(&folder, &provisions, &scenario, zero, args.threads)?;
        println!(
            "Committee {}. Start: gridsum node --config {}",
            committee.fingerprint(),
            folder.config().display()
        );
    }
    Ok(ExitCode::SUCCESS)
}

fn utility(args: &Utility) -> anyhow::Result<ExitCode> {
    let keys = args.keys.keys()?;
    let scenario = Scenario::load(&args.scenario_dir, keys.threshold)?;
    gridsum_lab::utility::write(&scenario, keys, &args.out).map(|()| ExitCode::SUCCESS)
}

fn observe(args: &Observe) -> anyhow::Result<ExitCode> {
    lab::log();
    lab::until_interrupted(async {
        let committee = remote::committee(&args.committee).await?;
        let scenario = Scenario::load(&args.scenario_dir, committee.threshold())?;
        let ending = remote::observe(
            &scenario,
            committee,
            args.gather.zip(args.parts),
            args.end_with_parts,
            &args.out,
        )
        .await?;
        lab::print_ending(&ending, args.json)?;
        Ok(ExitCode::SUCCESS)
    })
}
