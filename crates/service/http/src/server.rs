//! The listener.

use crate::addresses::Addresses;
use crate::connection::{Connection, Host};
use crate::crowd::Crowd;
use crate::drops::{Drops, Source};
use crate::gate::Gate;
use crate::session::{Session, Sides};
use crate::tls::Identity;
use crate::{Crew, Precedence, Priority, Refusal, Settings};
use anyhow::Context;
use axum::Router;
use gridsum_protocol::status::{Dropped, Expiry};
use gridsum_udp::Socket;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{interval, sleep, timeout};

/// All meters call within seconds of each other. The system may cap this further.
const BACKLOG: i32 = 65_535;
/// Open files that connections may not take, so that a crowd cannot keep the process from its disk and peers.
const FILES_RESERVED: u64 = 512;
/// An address with no more connections than this does not hoard. A gateway opens five.
const FEW_CONNECTIONS: usize = 8;
const FEW_READING_CONNECTIONS: usize = 2;
/// Time for a handshake and an upload. To keep a full server's queue full, a crowd must open 15,000 connections a second.
const STAY_MIN: Duration = Duration::from_secs(3);
/// Readers may have one connection in this many, up to a number whose buffers take 400 MiB at worst.
const READER_SHARES: usize = 4;
const READERS_MAX: usize = 4096;
/// Readers get one thread for this many that uploads have.
const THREADS_PER_READER_THREAD: usize = 4;
const CHORES_PERIOD: Duration = Duration::from_secs(10);
/// How often a full server, which accepts nobody, looks for connections whose stay is over.
const ROOM_PERIOD: Duration = Duration::from_millis(250);
/// How long requests under way may take to finish when the server is stopped.
const DRAIN: Duration = Duration::from_secs(3);

/// A bound socket with its rules. Whatever is wrong with the settings shows when it is made.
pub struct Server {
    listener: std::net::TcpListener,
    settings: Settings,
    identity: Option<Identity>,
    gate: Gate,
    addresses: Addresses,
    counts: Arc<Counts>,
    threads: usize,
    precedence: Precedence,
}

impl Server {
    /// Listens for TCP at this address.
    pub fn bind(address: SocketAddr, settings: Settings) -> anyhow::Result<Self> {
        Self::bind_sparing(address, settings, 0)
    }

    /// The same, in a process that needs this many more open files for itself. It keeps half of the limit at most.
    pub fn bind_sparing(address: SocketAddr, settings: Settings, files: u64) -> anyhow::Result<Self> {
        let Settings { tls, access, limits } = &settings;
        let identity = tls.clone().map(Identity::load).transpose()?;
        let files_max = raise_file_limit();
        let spared = FILES_RESERVED.saturating_add(files).min(files_max / 2);
        let places = u64::from(limits.connections.get()).min(files_max - spared);
        let counts = Arc::new(Counts::new(places.max(1) as u32));
        *counts.expiry.lock() = identity.as_ref().map(Identity::expiry);
        let gate = Gate::new(access)?;
        let addresses = Addresses::new(limits.connections_per_address.get() as usize);
        let listener = listen(address).with_context(|| format!("cannot listen on {address}"))?;
        counts.drops.watch(Source::listener(&listener)?);
        let threads = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let precedence = Precedence::default();
        Ok(Self { listener, settings, identity, gate, addresses, counts, threads, precedence })
    }

    /// How many threads take uploads. By default, one for each core.
    pub fn with_threads(self, threads: NonZeroUsize) -> Self {
        Self { threads: threads.get(), ..self }
    }

    /// Binds `count` UDP sockets to the same address and port. What the kernel drops on them shows in [`Self::counts`].
    pub fn bind_datagrams(&self, count: usize) -> anyhow::Result<Vec<Socket>> {
        self.bind_datagrams_at(self.listener.local_addr()?, count)
    }

    /// The same at another address.
    pub fn bind_datagrams_at(&self, address: SocketAddr, count: usize) -> anyhow::Result<Vec<Socket>> {
        let sockets =
            Socket::bind_many(address, count).with_context(|| format!("cannot bind UDP {address}"))?;
        if let Some(warning) = sockets.first().and_then(Socket::buffer_warning) {
            tracing::warn!("{warning}");
        }
        sockets.iter().for_each(|socket| self.counts.drops.watch(Source::Datagrams(socket.clone())));
        Ok(sockets)
    }

    /// Where it listens, with its scheme.
    pub fn url(&self) -> io::Result<String> {
        let scheme = if self.identity.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.listener.local_addr()?))
    }

    /// The means to put the threads that take uploads ahead of the rest of the machine.
    pub fn precedence(&self) -> Precedence {
        self.precedence.clone()
    }

    /// What it has done so far, now and later.
    pub fn counts(&self) -> Arc<Counts> {
        self.counts.clone()
    }

    /// Serves HTTP/1.1 and HTTP/2 until `stop` completes, then gives the requests under way a moment to finish.
    ///
    /// Handlers run on the server's own threads. The calling runtime only accepts, and keeps the timers and sockets.
    pub async fn serve(self, router: Router, stop: impl Future<Output = ()>) -> io::Result<()> {
        let Self { listener, settings, mut identity, gate, mut addresses, counts, threads, precedence } =
            self;
        let listener = TcpListener::from_std(listener)?;
        let (runtime, places) = (Handle::current(), counts.places_max as usize);
        let uploads = Crew::start("uploads", threads, Priority::Normal(precedence), &runtime)?;
        let reads = Crew::start("reads", threads / THREADS_PER_READER_THREAD, Priority::Low, &runtime)?;
        let sides = Sides { uploads: uploads.queue(), reads: reads.queue() };
        let crowd = Crowd::new(places, FEW_CONNECTIONS, STAY_MIN, counts.clone());
        // Nothing makes a reader wait for a place, so none can be promised a stay.
        let readers_max = (places / READER_SHARES).clamp(2, READERS_MAX);
        let readers = Crowd::new(readers_max, FEW_READING_CONNECTIONS, Duration::ZERO, counts.clone());
        let host = Arc::new(Host::new(router, gate, settings.limits, readers, counts.clone()));
        let (mut stop, mut chores, mut sessions) = (pin!(stop), interval(CHORES_PERIOD), 0);
        let mut rounds = interval(ROOM_PERIOD);
        loop {
            let accept = async { (counts.places.clone().acquire_owned().await, listener.accept().await) };
            let (place, accepted) = tokio::select! {
                () = &mut stop => break,
                next = accept => next,
                _ = rounds.tick() => {
                    crowd.make_room();
                    continue;
                }
                _ = chores.tick() => {
                    addresses.sweep();
                    counts.dropped();
                    identity.iter_mut().for_each(Identity::refresh);
                    *counts.expiry.lock() = identity.as_ref().map(Identity::expiry);
                    continue;
                }
            };
            match accepted.map(|(socket, from)| (socket, addresses.enter(from.ip()))) {
                Ok((socket, Ok((stranger, presence)))) => {
                    sessions += 1;
                    let session = Session::new(sessions, stranger, sides.clone());
                    let guest = crowd.join(stranger.id, session.clone());
                    let connection = Connection::new(host.clone(), stranger, session.clone(), guest);
                    let tls = identity.as_ref().map(Identity::acceptor);
                    session.spawn(async move {
                        connection.serve(socket, tls).await;
                        drop((place, presence));
                    });
                }
                Ok((_, Err(refusal))) => drop(counts.note(refusal)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
        drop(listener);
        host.stopping.cancel();
        let _ = timeout(DRAIN, counts.places.acquire_many(counts.places_max)).await;
        Ok(())
    }
}

/// A server's running figures.
#[derive(Debug)]
pub struct Counts {
    places: Arc<Semaphore>,
    places_max: u32,
    refusals: [AtomicU64; Refusal::ALL.len()],
    drops: Drops,
    expiry: Mutex<Option<Expiry>>,
}

impl Counts {
    pub(crate) fn new(places_max: u32) -> Self {
        Self {
            places: Arc::new(Semaphore::new(places_max as usize)),
            places_max,
            refusals: Default::default(),
            drops: Drops::default(),
            expiry: Mutex::default(),
        }
    }

    /// Open connections.
    pub fn connections(&self) -> usize {
        // The listener holds a place for whoever comes next.
        (self.places_max as usize - self.places.available_permits()).saturating_sub(1)
    }

    /// How often callers were turned away for this reason.
    pub fn refusals(&self, refusal: Refusal) -> u64 {
        self.refusals[refusal as usize].load(Relaxed)
    }

    /// What the kernel has dropped on its sockets, as of a second ago at most.
    pub fn dropped(&self) -> Dropped {
        self.drops.totals()
    }

    /// When the certificate that it now shows expires.
    pub fn certificate_expiry(&self) -> Option<Expiry> {
        *self.expiry.lock()
    }

    pub(crate) fn note(&self, refusal: Refusal) -> Refusal {
        self.refusals[refusal as usize].fetch_add(1, Relaxed);
        refusal
    }
}

fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let listener = std::net::TcpListener::bind(address)?;
    rustix::net::listen(&listener, BACKLOG)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Each connection is a file, and the usual soft limit is 1,024. Returns the limit that now holds.
fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
