//! `gridsum anchor`.

use gridsum_anchor::{Key, PORT, SHELF_MIB, Server};
use gridsum_cli::Log;
use std::net::{Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// A copy of the file that your nodes' settings name as `anchor.key_file`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_ANCHOR_KEY_FILE")]
    key_file: PathBuf,
    /// Where to keep what the nodes note, and the shelf. Never back it up or restore it
    #[arg(long, value_name = "DIR", env = "GRIDSUM_ANCHOR_DATA_DIR")]
    data_dir: PathBuf,
    /// Where to listen for your own nodes, over TCP
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_ANCHOR_LISTEN")]
    #[arg(default_value_t = (Ipv6Addr::UNSPECIFIED, PORT).into())]
    listen: SocketAddr,
    /// Where to serve /metrics, with no TLS and no token [default: 127.0.0.1:7690]
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_ANCHOR_ADMIN_LISTEN")]
    admin_listen: Option<SocketAddr>,
    /// The most disk for copies of totals, lists and stubs, which restored nodes take back
    #[arg(long, value_name = "MIB", env = "GRIDSUM_ANCHOR_SHELF_MIB", default_value_t = SHELF_MIB)]
    shelf_mib: u64,
    #[command(flatten)]
    log: Log,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    let server = Server::open(
        &args.data_dir,
        Key::read(&args.key_file)?,
        args.listen,
        args.admin_listen,
        args.shelf_mib.saturating_mul(1 << 20),
    )?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async { server.serve(gridsum_http::stop_signal()?).await })?;
    Ok(ExitCode::SUCCESS)
}
