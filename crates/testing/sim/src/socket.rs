//! A host's UDP socket, with the node's own intake and responder behind it.
//!
//! It stands in for the kernel and for the thread that reads: a datagram is stamped as it arrives, even while the
//! process is paused, and is lost with the process.

use crate::host::{Arrived, Host, SPOOLED};
use crate::log;
use crate::machine::{Machine, elapsed_ms};
use crate::meters::{Datagram, Origin};
use crate::network::Event;
use crate::stock::Pick;
use commonware_runtime::{Clock, Spawner, Supervisor};
use gridsum_node::ingress::{DatagramIntake, Relay, Stamp};
use gridsum_node::worker::Worker;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How long datagrams gather before a reader that is not busy takes them.
const GATHER: Duration = Duration::from_millis(2);

pub(crate) type Socket = mpsc::UnboundedSender<(Datagram, Stamp, Arrived)>;

pub(crate) fn open(machine: &Machine, host: &Arc<Host>, worker: &Arc<Worker<Machine>>) -> Socket {
    let (socket, mut unread) = mpsc::unbounded_channel();
    let relay = Relay::new(worker.ingress.clone());
    // The simulator's meters are told of handovers, and ask for none.
    let (mut intake, responder) = DatagramIntake::new(&relay, drop);
    let sender = host.clone();
    let send =
        move |responses: Vec<_>| responses.into_iter().for_each(|(to, bytes)| send(&sender, to, bytes));
    let also_send = send.clone();
    machine.child("responder").spawn(|_| responder.run(send));
    machine.child("relay").spawn(|context| relay.run(context, also_send));
    let (host, worker) = (host.clone(), worker.clone());
    machine.child("reader").spawn(async move |machine| {
        while let Some(first) = unread.recv().await {
            machine.sleep(GATHER.max(host.lag())).await;
            let rest = std::iter::from_fn(|| unread.try_recv().ok());
            let batch: Vec<(Datagram, Stamp, Arrived)> = std::iter::once(first).chain(rest).collect();
            let mut reports = Vec::new();
            for (Datagram { origin, bytes, has_report, .. }, stamp, arrived) in &batch {
                intake.take(*origin, stamp.time(), bytes);
                if *has_report && host.read(origin.pick, *arrived) {
                    reports.push((origin.pick, *arrived));
                }
            }
            intake.flush();
            if !reports.is_empty() {
                let (host, worker) = (host.clone(), worker.clone());
                machine.child("witness").spawn(move |machine| witness(machine, host, worker, reports));
            }
        }
    });
    socket
}

/// A worker that is well, and has a report's round open, has no excuse, whatever it answers.
async fn witness(
    machine: Machine,
    host: Arc<Host>,
    worker: Arc<Worker<Machine>>,
    mut reports: Vec<(Pick, Arrived)>,
) {
    let Some(health) = host.health() else { return };
    // A round that has just failed is still listed for a moment, and is then gone for a second.
    for pause in [Duration::ZERO, SPOOLED / 2, SPOOLED / 2] {
        if !pause.is_zero() {
            machine.sleep(pause).await;
        }
        let open = worker.progress();
        reports.retain(|(pick, _)| open.contains_key(&pick.interval) && host.health() == Some(health));
    }
    for (pick, arrived) in reports {
        log::count("datagrams.reports_taken", 1);
        host.network.judge.reach(host.index, pick, arrived.at_ms);
    }
}

fn send(host: &Host, to: Origin, bytes: Vec<u8>) {
    host.network.judge.hear_datagram(host.index, to, &bytes);
    if let Some(meter) = to.meter {
        host.network.schedule(elapsed_ms(&host.network.context), Event::Respond(meter, bytes.into()));
    }
}
