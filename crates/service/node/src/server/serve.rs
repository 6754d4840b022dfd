//! A real node: files, sockets and signals.

use super::http;
use super::node::Node;
use crate::ingress::io::udp;
use crate::membership::io::epochs::Epochs;
use crate::membership::io::registrar::Registrar;
use crate::peers::Inbox;
use crate::peers::io::links::Links;
use crate::recovery::FirstAnchor;
use crate::recovery::io::anchor::Anchor;
use crate::recovery::io::rejoin;
use crate::storage::io::data_dir;
use crate::storage::io::store_path::StorePath;
use crate::storage::room::FolderGauge;
use crate::worker::runtime::Context;
use crate::worker::{Parts, Worker};
use crate::{BackgroundPool, Config, Cores, FaultHook, Participation};
use anyhow::{Context as _, bail};
use commonware_runtime::{Runner as _, Supervisor as _, tokio as runtime};
use gridsum_aggregator::Tuning;
use gridsum_anchor::Owner;
use parking_lot::Mutex;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};

/// Runs a node until it is told to stop, with SIGTERM or SIGINT.
pub fn serve(config: &Config, hook: Arc<dyn FaultHook>) -> anyhow::Result<()> {
    let claim = data_dir::claim(&config.data_dir)?;
    let threads = config.threads.or(std::thread::available_parallelism().ok()).unwrap_or(NonZeroUsize::MIN);
    let (epochs, identity) = Epochs::new(config, threads)?;
    data_dir::label_owner(&config.data_dir, &identity.first, config.worker)?;
    let (deployment, operator) = (identity.first.fingerprint(), identity.key.public());
    let anchor = Anchor::new(config.anchor.as_ref(), Owner { deployment, operator, slice: config.worker })?;
    let registrar = Registrar::new(config, &identity.first)?;
    let record = Participation::path(&config.key_file, &identity.first, config.worker);
    let address = config.anchor.as_ref().filter(|it| !it.dies_with_node).and_then(|it| it.address.as_deref());
    let participation = Participation::open(record.clone(), Participation::memory().as_deref(), address)?;
    rejoin::discard_requests(&config.data_dir).context("cannot use data_dir")?;
    let bound = Instant::now();
    let listeners = http::Listeners::bind(config, threads)?;
    let sockets = udp::Sockets::bind(&listeners.callers(), config.listen, threads)
        .context("cannot take UDP on `listen`")?;
    data_dir::take_over(&config.data_dir)?;
    let mut store = StorePath::new(&config.data_dir);
    let runtime = runtime::Config::new()
        .with_storage_directory(store.path())
        .with_worker_threads((threads.get() / 2).clamp(2, 8))
        .with_max_blocking_threads(16)
        .with_read_write_timeout(Duration::from_secs(10))
        // The engine panics when it cannot write. Catching that means that only its round is restarted, and not the
        // process.
        .with_catch_panics(true);

    runtime::Runner::new(runtime).start(async |context| {
        store.complete(&claim, &record).context("cannot use data_dir")?;
        let context = Context::new(context).with_root(&store.path());
        // With a handler, a write past the limit on file size fails as on a full disk, and does not kill.
        let _ = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
        let links = Links::open(&context, &identity.key.link_key(identity.slice), config.peer_listen)?;
        let (transport, cores) = (links.transport(), Cores::threads(threads)?);
        let (background, tuning) = (BackgroundPool::threads()?, Tuning::default());
        let disk = Arc::new(FolderGauge(config.data_dir.join("store")));
        let retention = config.retention.resolve(identity.first.schedule().interval_ms);
        let first_anchor = FirstAnchor::beside(&config.key_file);
        let parts = Parts { identity, transport, cores, background, tuning, retention, participation, anchor: anchor.client(), first_anchor, disk, hook };
        let (worker, membership_writer, tasks) = Worker::start(context.child("worker"), parts).await?;
        let node = Node::new(worker.clone(), config, anchor, &epochs, registrar.findings(), &listeners)?;
        // Datagrams and uploads have waited in the sockets since those were bound. A round may open as soon as the
        // worker has a seat, and this stamp keeps it from ending admission without them.
        let mut unread = worker.ingress.stamp();
        unread.advance(unread.time().saturating_sub(bound.elapsed().as_millis() as u64));
        worker.ingress.set_private_lists(!config.access.anonymous_reads);
        // This holds rounds back until it knows which meters are disowned, and so must come before any seat.
        let assessing = registrar.start(&worker, membership_writer.clone())?;
        let seated = epochs.start(&worker, membership_writer)?;
        let publishing = crate::publish::io::start(context.child("publisher"), node.clone());
        tokio::spawn(worker.clone().check_disk());
        let engine = gridsum_crypto::Engine::fastest().name();
        tracing::info!(worker = config.worker, listen = %config.listen, engine, "serving");

        let inbox = Mutex::new(Inbox::new(context.child("inbox"), worker.router.clone()));
        let route = |_: &_, address: &String| Some(config.peer_overrides.get(address).unwrap_or(address).clone());
        let deliver = move |from, bytes| inbox.lock().deliver(from, bytes);
        let mut linked = std::pin::pin!(links.run(context.child("links"), worker.membership.peers(), route, deliver));
        // This binds the peers' port, before the node first probes it.
        if let Poll::Ready(Err(error)) = futures::poll!(&mut linked) {
            return Err(error);
        }
        let stop = gridsum_http::stop_signal()?;
        // All that has been promised is on disk, so a stop need only wait for the HTTP server to send its last answers.
        tokio::select! {
            served = tokio::spawn(listeners.serve(node, unread.clone(), stop)) => served?.context("the HTTP server failed"),
            served = sockets.serve(context.child("udp"), &worker, unread) => served.context("a UDP socket failed"),
            never = rejoin::obey(&config.data_dir, &worker) => match never {},
            Err(error) = linked => Err(error.context("the links to peers failed")),
            _ = tasks => bail!("the worker cannot go on, and must be restarted; the log above says why"),
            _ = publishing => bail!("the task that writes the public folder failed"),
            _ = assessing => bail!("the thread that assesses rows failed"),
            _ = seated => bail!("the thread that prepares keys and rosters failed"),
        }
    })
}
