//! The anchor's process: one thread for its connections, one for its cells, and one for its shelf.

use crate::message::{Answer, Call, Outcome, Request, seal_answer};
use crate::metrics::ServerMetrics;
use crate::shelf::{Folder, Order, Reply, Shelf};
use crate::store::Store;
use crate::tcp::{Connection, Motion, PATIENCE};
use crate::{Cells, Key, Owner};
use anyhow::Context;
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use gridsum_http::{Application, QuotaServer};
use prometheus::TextEncoder;
use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinSet};

/// Where an anchor listens for its nodes, unless it is told otherwise.
pub const PORT: u16 = 7600;
/// Where it serves its metrics, on loopback.
pub const ADMIN_PORT: u16 = 7690;
/// The most that its shelf holds, unless it is told otherwise.
pub const SHELF_MIB: u64 = 4096;
/// Connections that have not shown the key. A node shows it within one round trip, so strangers would have to open this
/// many in that time to push it out.
const STRANGERS_MAX: usize = 256;
/// Connections that have. Both together stay under the usual limit of 1,024 open files.
const NODES_MAX: usize = 512;

/// A request as it was sent, what it says, and the way back.
type Job<T = Request> = (Vec<u8>, T, oneshot::Sender<Vec<u8>>);

/// An anchor that has its store and its sockets.
pub struct Server {
    listener: std::net::TcpListener,
    admin: QuotaServer,
    keeper: Keeper,
    shelf: Shelf<Folder>,
}

impl Server {
    /// Opens the store in `data_dir`, and listens.
    pub fn open(
        data_dir: &Path,
        key: Key,
        listen: SocketAddr,
        admin_listen: Option<SocketAddr>,
        shelf_bytes: u64,
    ) -> anyhow::Result<Self> {
        let (store, mut cells) = Store::open(data_dir)
            .with_context(|| format!("cannot use the anchor's folder {}", data_dir.display()))?;
        let listener = gridsum_http::listen(listen).with_context(|| format!("cannot listen on {listen}"))?;
        let admin = match admin_listen {
            Some(address) => QuotaServer::bind_private(address),
            // Several anchors may share a machine in a trial, and none should fail over a port it never chose.
            None => QuotaServer::bind_private((Ipv4Addr::LOCALHOST, ADMIN_PORT).into())
                .or_else(|_| QuotaServer::bind_private((Ipv4Addr::LOCALHOST, 0).into())),
        };
        let (metrics, began) = (Arc::new(ServerMetrics::new()), Instant::now());
        cells.post = store.post();
        let mut keeper = Keeper { key, store, cells, metrics, began, run: rand::random() };
        keeper.take_stock();
        let shelf = Shelf::new(Folder::at(data_dir.join("shelf")), shelf_bytes);
        Ok(Self { listener, admin: admin.context("cannot serve the metrics")?, keeper, shelf })
    }

    /// Where it listens for nodes.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Where it serves `/metrics` and `/healthz`.
    pub fn admin_url(&self) -> String {
        self.admin.url()
    }

    /// Serves until `stop`, or until its disk fails. When it returns, the store is closed.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
        tracing::info!(listen = %self.address()?, admin = self.admin_url(), "serving");
        let Self { listener, admin, keeper, shelf } = self;
        let ((orders, shelf_queue), key) = (mpsc::channel(NODES_MAX), keeper.key.clone());
        let shelving = tokio::task::spawn_blocking(move || keep_shelf(shelf, &key, shelf_queue));
        let (jobs, queue) = mpsc::channel(NODES_MAX);
        let door = Door {
            key: keeper.key.clone(),
            metrics: keeper.metrics.clone(),
            jobs: jobs.downgrade(),
            orders: orders.downgrade(),
        };
        let (listener, application) = (TcpListener::from_std(listener)?, application(keeper.metrics.clone()));
        let keeping = tokio::task::spawn_blocking(move || keeper.run(queue));
        tokio::select! {
            () = stop => {}
            () = jobs.closed() => {}
            never = door.accept(listener) => never,
            served = admin.serve(application, std::future::pending()) => served.context("cannot serve the metrics")?,
        }
        drop((jobs, orders));
        shelving.await?;
        keeping.await?.context("cannot write to the anchor's folder; repair it, and start the anchor again")
    }
}

fn application(metrics: Arc<ServerMetrics>) -> Application {
    let scrape = async move || {
        let text =
            TextEncoder.encode_to_string(&metrics.registry.gather()).map_err(|error| error.to_string());
        ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)
    };
    let router = Router::new().route("/metrics", get(scrape));
    Application { router, name: "anchor".into(), is_utility: Box::new(|_| false) }
}

/// No failure here stops the anchor, since no promise of a cell rests on the shelf.
fn keep_shelf(mut shelf: Shelf<Folder>, key: &Key, mut queue: mpsc::Receiver<Job<(Owner, Order)>>) {
    while let Some((sealed, (owner, order), back)) = queue.blocking_recv() {
        let reply =
            shelf.obey(owner, order).inspect_err(|error| tracing::error!("cannot use the shelf: {error}"));
        let _ = back.send(seal_answer(&reply.unwrap_or(Reply::Nothing), key, &sealed));
    }
}

/// Owns the cells and their file.
struct Keeper {
    key: Key,
    store: Store,
    cells: Cells,
    metrics: Arc<ServerMetrics>,
    /// By a clock that stands while the machine is suspended. One that counted that time would hide a return to an old image.
    began: Instant,
    run: u64,
}

impl Keeper {
    /// Takes all the requests that wait, syncs once, and only then answers any. So a read or a repeat, too, never tells of
    /// a write that a crash could undo.
    fn run(mut self, mut queue: mpsc::Receiver<Job>) -> io::Result<()> {
        let mut jobs = Vec::new();
        while queue.blocking_recv_many(&mut jobs, NODES_MAX) > 0 {
            let (mut changes, mut answers) = (Vec::new(), Vec::new());
            for (sealed, request, back) in jobs.drain(..) {
                let (outcome, change) = self.cells.obey(request);
                changes.extend(change);
                answers.push((sealed, outcome, back));
            }
            if !changes.is_empty() {
                let _timer = self.metrics.sync_seconds.start_timer();
                self.store.save(&changes, &self.cells)?;
            }
            self.take_stock();
            let up_ms = self.began.elapsed().as_millis() as u64;
            let about = self.cells.about(self.run, up_ms, gridsum_os::clock::wall_ms());
            for (sealed, outcome, back) in answers {
                self.metrics.requests.with_label_values(&[label(&outcome)]).inc();
                let _ = back.send(seal_answer(&Answer { outcome, about }, &self.key, &sealed));
            }
        }
        Ok(())
    }

    fn take_stock(&mut self) {
        self.cells.was_damaged = self.store.has_damaged_file();
        self.metrics.damaged.set(self.cells.was_damaged.into());
        self.metrics.cells.set(self.cells.count() as i64);
    }
}

fn label(outcome: &Outcome) -> &'static str {
    match outcome {
        Outcome::Holds { .. } | Outcome::Pieces(_) => "read",
        Outcome::Written { was_behind: false } => "written",
        Outcome::Written { was_behind: true } => "filled",
        Outcome::Refused(_) => "refused",
    }
}

/// Lets in those that have the key.
#[derive(Clone)]
struct Door {
    key: Key,
    metrics: Arc<ServerMetrics>,
    jobs: mpsc::WeakSender<Job>,
    orders: mpsc::WeakSender<Job<(Owner, Order)>>,
}

impl Door {
    async fn accept(&self, listener: TcpListener) -> ! {
        let (mut strangers, mut nodes) = (Room::new(STRANGERS_MAX), Room::new(NODES_MAX));
        loop {
            tokio::select! {
                biased;
                Some(greeted) = strangers.tasks.join_next() => match greeted {
                    Ok(Ok(connection)) => nodes.admit(self.clone().converse(connection)),
                    _ => self.metrics.strangers.inc(),
                },
                Some(_) = nodes.tasks.join_next() => {}
                accepted = listener.accept() => match accepted {
                    Ok((stream, _)) => {
                        strangers.admit(self.clone().greet(stream));
                        // Those that were pushed out must close their sockets before more are taken.
                        tokio::task::yield_now().await;
                    }
                    Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                },
            }
        }
    }

    async fn greet(self, stream: TcpStream) -> io::Result<Connection> {
        let mut connection = Connection::new(stream)?;
        tokio::time::timeout(PATIENCE, connection.demand_key(&self.key)).await??;
        Ok(connection)
    }

    /// Ends the connection at the first thing that is wrong.
    async fn converse(self, mut connection: Connection) -> Option<()> {
        let motion = Motion::default();
        loop {
            let sealed = connection.receive(&motion).await.ok()?;
            let (back, answer) = oneshot::channel();
            match Call::open(&self.key, &sealed)? {
                Call::Cell(request) => self.jobs.upgrade()?.send((sealed, request, back)).await.ok()?,
                Call::Shelf { owner, order, .. } => {
                    self.orders.upgrade()?.send((sealed, (owner, order), back)).await.ok()?
                }
            }
            connection.send(&answer.await.ok()?, &motion).await.ok()?;
        }
    }
}

/// Tasks, of which the oldest is ended when there are too many.
struct Room<T> {
    tasks: JoinSet<T>,
    by_age: VecDeque<AbortHandle>,
    capacity: usize,
}

impl<T: Send + 'static> Room<T> {
    fn new(capacity: usize) -> Self {
        Self { tasks: JoinSet::new(), by_age: VecDeque::new(), capacity }
    }

    fn admit(&mut self, task: impl Future<Output = T> + Send + 'static) {
        self.by_age.retain(|task| !task.is_finished());
        if self.by_age.len() >= self.capacity {
            self.by_age.pop_front().inspect(AbortHandle::abort);
        }
        self.by_age.push_back(self.tasks.spawn(task));
    }
}
