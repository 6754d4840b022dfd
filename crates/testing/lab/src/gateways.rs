//! Real `gridsum gateway` processes on this machine.

use crate::gauge::{Gauge, Sockets};
use crate::record::Usage;
use crate::scenario::DistrictLink;
use crate::testbed::{Port, tethered};
use anyhow::{Result, ensure};
use gridsum_fixtures::process::{Logged, tail};
use std::fs::{self};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use tokio::net::TcpStream;

const READY_PATIENCE: Duration = Duration::from_secs(60);
/// The gateway's own default.
const REPORTS_MAX_LEAST: usize = 100_000;

/// Running gateways. Dropping it kills them, and so does the death of this process.
pub struct Gateways {
    gateways: Vec<Gateway>,
    /// Keeps alive the thread that they are tethered to.
    _anchor: mpsc::Sender<()>,
}

struct Gateway {
    process: Logged,
    port: Port,
}

impl Gateways {
    /// Starts `count` of them, each with room for its share of this many meters. The links are dealt out to them in turn.
    pub fn start(
        program: &Path,
        committee: &Path,
        logs: &Path,
        count: usize,
        meters: usize,
        links: &[DistrictLink],
    ) -> Result<Self> {
        // Shares are not exactly equal, and a meter may have two reports under way.
        let reports_max = (2 * meters / count.max(1)).max(REPORTS_MAX_LEAST).to_string();
        let mut commands = Vec::new();
        for number in 1..=count {
            fs::create_dir_all(logs)?;
            let (port, log) = (Port::reserve()?, logs.join(format!("gateway-{number}.log")));
            let mut command = tethered(program);
            command.args(["gateway", "--allow-lab-keys", "--committee"]).arg(committee);
            command.args(["--listen", &port.address().to_string(), "--reports-max", &reports_max]);
            if !links.is_empty() {
                command.arg("--handovers").arg(log.with_extension("handovers"));
            }
            for (position, link) in links.iter().enumerate().skip(number - 1).step_by(count) {
                command.arg(format!("--link-kbit-s={}={}", DistrictLink::source(position), link.kbit_s));
            }

            commands.push((command, port, log));
        }
        let ((anchor, dropped), (started, outcome)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().name("gateways".into()).spawn(move || {
            let spawn = |(mut command, port, log): (std::process::Command, _, _)| {
                Logged::start_afresh(&mut command, log).map(|process| Gateway { process, port })
            };
            let _ = started.send(commands.into_iter().map(spawn).collect::<Result<Vec<_>, _>>());
            let _ = dropped.recv();
        })?;
        let gateways = outcome.recv()??;
        Ok(Self { gateways, _anchor: anchor })
    }

    /// Waits until all listen.
    pub async fn ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + READY_PATIENCE;
        for gateway in &mut self.gateways {
            while TcpStream::connect(gateway.port.address()).await.is_err() {
                gateway.process.check("a gateway")?;
                ensure!(
                    Instant::now() < deadline,
                    "a gateway does not listen. {}",
                    tail(&gateway.process.log)
                );
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        Ok(())
    }

    /// Where meters reach them.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.gateways.iter().map(|gateway| gateway.port.address()).collect()
    }

    /// Kills them, and returns what each has used. Fails, with its log, if one had exited by itself.
    pub fn stop(&mut self) -> Result<Vec<Usage>> {
        let sockets = Sockets::sample();
        let stop = |Gateway { mut process, port: _port }| {
            process.check("a gateway").map(|()| Gauge::new(process.child.0.id()).read(&sockets))
        };
        self.gateways.drain(..).map(stop).collect()
    }
}
