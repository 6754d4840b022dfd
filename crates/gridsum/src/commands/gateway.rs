//! `gridsum gateway`.

use crate::sending::Sending;
use crate::service::{self, Log};
use anyhow::Context;
use clap::value_parser;
use gridsum_client::courier::Batching;
use gridsum_client::{Courier, CourierConfig};
use gridsum_gateway::Limits;
use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket};

/// All meters call within seconds of each other. The system may cap this further.
const LISTEN_BACKLOG: u32 = 65_535;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    sending: Sending,
    /// Where meters reach the gateway
    #[arg(long, value_name = "ADDRESS", env = "GRIDSUM_LISTEN", default_value = "0.0.0.0:7300")]
    listen: SocketAddr,
    /// The most reports that may wait for a final answer
    #[arg(long, value_name = "N", env = "GRIDSUM_REPORTS_MAX", default_value_t = 100_000)]
    #[arg(value_parser = value_parser!(u32).range(1..=1 << 28))]
    reports_max: u32,
    /// The most connections from meters. Raise the limit on open files to match
    #[arg(long, value_name = "N", env = "GRIDSUM_CONNECTIONS_MAX", default_value_t = 50_000)]
    #[arg(value_parser = value_parser!(u32).range(1..=1 << 28))]
    connections_max: u32,
    /// How long a report waits for others to share its upload. Fuller uploads cost everyone fewer signatures
    #[arg(long, value_name = "MS", env = "GRIDSUM_LINGER_MS", default_value_t = 50)]
    linger_ms: u16,
    /// How long to pursue a report before its meter is told to ask again
    #[arg(long, value_name = "SECONDS", env = "GRIDSUM_TIMEOUT", default_value_t = 120)]
    timeout: u32,
    #[command(flatten)]
    log: Log,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    let (committee, config) = args.sending.load()?;
    let batching = Batching { linger: Duration::from_millis(args.linger_ms.into()), ..Batching::default() };
    let limits = Limits {
        reports_max: args.reports_max,
        connections_max: args.connections_max,
        patience: Duration::from_secs(args.timeout.into()),
    };
    tokio::runtime::Runtime::new()?.block_on(async {
        let courier = Courier::new(committee, CourierConfig { batching: Some(batching), ..config })?;
        let listener = listen(args.listen).with_context(|| {
            format!("cannot listen on {}; choose another address with --listen", args.listen)
        })?;
        let stop = service::stop_signal()?;
        println!("listening on http://{}", listener.local_addr()?);
        gridsum_gateway::serve(listener, courier, limits, stop).await;
        Ok(ExitCode::SUCCESS)
    })
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
