//! `gridsum rejoin`.

use anstream::println;
use gridsum_node::Config;
use gridsum_protocol::Interval;
use std::path::PathBuf;
use std::process::ExitCode;

const RISK: &str = "\
This node may have acked and voted in the open intervals, and forgotten what it said. If it takes part again, it can
contradict itself, and then counts as a liar. With more liars than the committee bears, this one included:
  - readings that were saved can be left out;
  - an interval can get two signed totals, whose difference shows what single homes used.
This covers every interval that the node sits out now, and no later one.
On a new machine, or with a new host name, it also ends the wait for peers to note that. They may then not hold the old
machine back, so never start the node there again with the key folder that it has.
After a mere reboot nothing is forgotten, but only you can know that no disk or snapshot was restored. Otherwise,
rejoin only if those intervals cannot be published without this node, and every other operator has told you, in person,
that it has no total for any of them. If any of them is away and can come back, wait for it.";

const RECOVERED: &str = "\
The node has recovered from its anchor and its peers all that it had said, and takes part again. It cannot contradict
itself. A reading that it had not yet passed, and that few others hold, may be left out.
If `gridsum status` still shows an interval that it sits out, run this again for that one.";

#[derive(clap::Args)]
pub struct Args {
    /// The running node's settings
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CONFIG")]
    config: PathBuf,
    /// Any interval that it sits out, as `gridsum status` shows
    #[arg(long, value_name = "K")]
    interval: Interval,
    /// Go ahead even if the anchor cannot rule out the risk. Without this, the risk is then printed, and the exit code is 1
    #[arg(long)]
    accept_risk: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    crate::files::refuse_root_in(&config.key_file)?;
    if config.anchor.as_ref().is_some_and(|anchor| !anchor.declined) {
        let Some(why) = gridsum_node::recover(&config.data_dir, args.interval)? else {
            println!("{RECOVERED}");
            return Ok(ExitCode::SUCCESS);
        };
        println!("The node cannot rejoin without risk: {why}.\n");
    }
    println!("{RISK}\n");
    if !args.accept_risk {
        println!("Nothing was changed. To go ahead, add --accept-risk.");
        return Ok(ExitCode::FAILURE);
    }
    gridsum_node::rejoin(&config.data_dir, args.interval)?;
    println!("The node takes part in interval {} again, and in every other that is open.", args.interval);
    Ok(ExitCode::SUCCESS)
}
