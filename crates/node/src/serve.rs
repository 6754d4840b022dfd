//! A real node: files, sockets and signals.

use crate::net::Inbox;
use crate::net::links::Links;
use crate::pads::Cache;
use crate::worker::{Parts, Worker, neighbours};
use crate::{Config, Cores, Tap, cores, data_dir, http};
use anyhow::{Context as _, bail, ensure};
use commonware_runtime::{Runner as _, Supervisor as _, tokio as runtime};
use gridsum_aggregator::{Seat, Tuning};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::roster::Roster;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use zeroize::Zeroizing;

/// Runs a node until it is told to stop, with SIGTERM or SIGINT.
pub fn serve(config: &Config, tap: Arc<dyn Tap>) -> anyhow::Result<()> {
    let _lock = data_dir::claim(&config.data_dir)?;
    let seat = Arc::new(take_seat(config)?);
    let listeners = http::Listeners::bind(config, seat.committee.schedule())?;
    let threads = config.threads.or(std::thread::available_parallelism().ok()).unwrap_or(NonZeroUsize::MIN);
    let pads_ready = prepare_pads(&seat, &config.data_dir, threads)?;
    let runtime = runtime::Config::new()
        .with_storage_directory(config.data_dir.join("store"))
        .with_worker_threads(threads.get().clamp(2, 8))
        .with_max_blocking_threads(16)
        .with_read_write_timeout(Duration::from_secs(10))
        // The engine panics when it cannot write. That must cost one round a restart, and not the process.
        .with_catch_panics(true);

    runtime::Runner::new(runtime).start(async |context| {
        let address = |worker: &gridsum_protocol::committee::Worker| {
            (worker.link_key, config.peer_overrides.get(&worker.peer_address).unwrap_or(&worker.peer_address).clone())
        };
        let peers: Vec<_> = neighbours(&seat).map(|(_, worker)| address(worker)).collect();
        let key = seat.secrets.signing.link_key(seat.me.slice);
        let mut links = Links::open(context.child("links"), &key, config.peer_listen, &peers)?;
        let (transport, cores) = (links.transport.clone(), Cores::threads(threads)?);
        let parts = Parts { seat: seat.clone(), transport, cores, tuning: Tuning::default(), retention: config.retention, tap };
        let (worker, tasks) = Worker::start(context.child("worker"), parts).await?;
        tracing::info!(operator = %seat.me.operator, worker = seat.me.slice, meters = seat.roll.meters().len(), listen = %config.listen, "serving");

        let mut inbox = Inbox::new(context.child("inbox"), worker.clone());
        let receive = async {
            while let Some((from, bytes)) = links.receive().await {
                inbox.deliver(from, bytes);
            }
        };
        let node = http::Node::new(worker, config, pads_ready, &listeners);
        let stop = gridsum_server::stop_signal()?;
        // Nothing that was promised is only in memory, so stopping owes callers no more than their last answers.
        tokio::select! {
            served = listeners.serve(node, stop) => served.context("the HTTP server failed"),
            () = receive => bail!("the links to peers failed"),
            _ = tasks => bail!("a task of the worker failed"),
        }
    })
}

fn take_seat(config: &Config) -> anyhow::Result<Seat> {
    let unusable = |path: &Path| format!("cannot use {}", path.display());
    let text =
        |path: &Path| std::fs::read_to_string(path).map(Zeroizing::new).with_context(|| unusable(path));
    let committee =
        Committee::from_toml(&text(&config.committee)?).with_context(|| unusable(&config.committee))?;
    let secrets =
        OperatorSecrets::from_toml(&text(&config.key_file)?).with_context(|| unusable(&config.key_file))?;
    let roster = std::fs::read(&config.roster).with_context(|| unusable(&config.roster))?;
    let roster = Roster::decode(&roster).with_context(|| unusable(&config.roster))?;
    ensure!(
        roster.digest() == committee.terms().first_roster,
        "{} is not the roster that {} names",
        config.roster.display(),
        config.committee.display()
    );
    Seat::new(committee, &roster, secrets, config.worker).with_context(|| unusable(&config.key_file))
}

/// Loads the pad cache, or rebuilds it in the background. Meanwhile reports are judged, only more slowly.
fn prepare_pads(seat: &Arc<Seat>, data_dir: &Path, threads: NonZeroUsize) -> anyhow::Result<Arc<AtomicBool>> {
    let cache = Cache::of(seat);
    let ready = Arc::new(AtomicBool::new(cache.load(data_dir, seat)));
    if !ready.load(Ordering::Relaxed) {
        tracing::info!(meters = seat.roll.meters().len(), "deriving the meters' pads");
        let (seat, data_dir, ready) = (seat.clone(), data_dir.to_owned(), ready.clone());
        cores::pool("pads", threads, 19)?.spawn(move || {
            match cache.rebuild(&data_dir, &seat) {
                Ok(()) => tracing::info!("the pads are ready"),
                Err(error) => {
                    tracing::warn!(%error, "cannot write the pad cache, so the next start will be slow too")
                }
            }
            ready.store(true, Ordering::Relaxed);
        });
    }
    Ok(ready)
}
