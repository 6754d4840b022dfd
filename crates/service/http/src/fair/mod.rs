//! A server for anyone, which shares its threads, memory and connections fairly among whoever comes.
//!
//! A fixed number of places protects a machine, but hands the service to whoever takes them first. So here nothing is
//! first come, first served:
//!
//! - `thread_pool` gives the next turn to the caller that has had the least time.
//! - `memory` closes the connections of the most stalled requests when memory runs short.
//! - `eviction` closes a connection of the address that has the most when connections run short.
//!
//! Uploads and reads are two *sides*, each with its own threads and memory. A connection is on the uploads' side until it
//! asks for anything else. A handler gets its [`Caller`] as an extension, and reads the body through it, so that the
//! memory is charged to whoever uses it.

mod access;
mod addresses;
mod caller;
mod connection;
mod eviction;
mod memory;
mod read_limit;
mod response;
mod session;
mod thread_pool;

pub use caller::{Caller, Charge, Received};
pub use thread_pool::{FairPool, Party, Priority};

use crate::listener::{DRAIN, Listener, MAINTENANCE_PERIOD, raise_file_limit};
use crate::{Counts, Settings, TokenFile};
use access::AccessControl;
use addresses::Addresses;
use axum::Router;
use connection::{Connection, Shared};
use eviction::ConnectionTable;
use gridsum_os::udp::Socket;
use session::{Session, Sides};
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{interval, sleep, timeout};

/// Open files that connections may not take, so that a flood cannot keep the process from opening its own files.
const FILES_RESERVED: u64 = 512;
/// An address with no more connections than this is not taken to be hoarding them. The second is for readers.
const FEW_CONNECTIONS: usize = 8;
const FEW_READING_CONNECTIONS: usize = 2;
/// How long a new connection is safe from eviction, which is time for a handshake and an upload. To keep
/// a full server's queue full, a crowd must open 15,000 connections a second.
const STAY_MIN: Duration = Duration::from_secs(3);
/// Readers without a token may have one connection in this many, and those with one as many again.
/// There is also a cap, at a number whose buffers take 400 MiB at worst.
const READER_SHARES: usize = 4;
const READERS_MAX: usize = 4096;
/// Readers get one thread for this many that uploads have.
const THREADS_PER_READER_THREAD: usize = 4;
/// How often a full server, which accepts nobody, looks for connections whose stay is over.
const ROOM_PERIOD: Duration = Duration::from_millis(250);

/// A bound socket with its rules. Whatever is wrong with the settings shows when it is made.
pub struct Server {
    listener: Listener,
    settings: Settings,
    access_control: AccessControl,
    addresses: Addresses,
    /// How many connections it may have.
    places: u32,
    threads: usize,
}

impl Server {
    /// Listens for TCP at this address.
    pub fn bind(address: SocketAddr, settings: Settings) -> anyhow::Result<Self> {
        let Settings { tls, access, limits, .. } = &settings;
        let files_max = raise_file_limit();
        let places = u64::from(limits.connections.get()).min(files_max - FILES_RESERVED.min(files_max / 2));
        let access_control = AccessControl::new(access)?;
        let addresses = Addresses::new(limits.connections_per_address.get() as usize);
        let listener = Listener::bind(address, tls.clone())?;
        let threads = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let places = places.max(1) as u32;
        Ok(Self { listener, settings, access_control, addresses, places, threads })
    }

    /// How many threads take uploads. By default, one for each core.
    pub fn with_threads(self, threads: NonZeroUsize) -> Self {
        Self { threads: threads.get(), ..self }
    }

    /// Binds `count` UDP sockets to the same address and port. What the kernel drops on them shows in [`Self::counts`].
    pub fn bind_datagrams(&self, count: usize) -> anyhow::Result<Vec<Socket>> {
        self.listener.counts.bind_datagrams(self.listener.address, count)
    }

    /// Where it listens, with its scheme.
    pub fn url(&self) -> io::Result<String> {
        Ok(self.listener.url())
    }

    /// What it has done so far, now and later.
    pub fn counts(&self) -> Arc<Counts> {
        self.listener.counts.clone()
    }

    /// Serves HTTP/1.1 and HTTP/2 until `stop` completes, then gives the requests under way a moment to finish.
    ///
    /// Handlers run on the server's own threads. The calling runtime only accepts, and keeps the timers and sockets.
    pub async fn serve(self, router: Router, stop: impl Future<Output = ()>) -> io::Result<()> {
        let Self { mut listener, settings, access_control, mut addresses, places: places_max, threads } =
            self;
        let (socket, counts) = (listener.take_socket()?, listener.counts.clone());
        let (runtime, places) = (Handle::current(), places_max as usize);
        let free_places = Arc::new(Semaphore::new(places));
        let uploads = FairPool::start("uploads", threads, Priority::Normal, &runtime)?;
        let reads = FairPool::start("reads", threads / THREADS_PER_READER_THREAD, Priority::Low, &runtime)?;
        let sides = Sides { uploads: uploads.queue(), reads: reads.queue() };
        let connections = ConnectionTable::new(places, FEW_CONNECTIONS, STAY_MIN, counts.clone());
        let readers_max = (places / READER_SHARES).clamp(2, READERS_MAX);
        let readers = [(); 2].map(|()| connections.for_readers(readers_max, FEW_READING_CONNECTIONS));
        let shared = Arc::new(Shared::new(router, access_control, settings.limits, readers, counts.clone()));
        let (mut stop, mut maintenance, mut sessions) = (pin!(stop), interval(MAINTENANCE_PERIOD), 0);
        let take = |clients: &_| shared.access_control.replace(clients);
        let mut tokens = pin!(TokenFile::follow(settings.token_file, settings.access.clients, take));
        let mut rounds = interval(ROOM_PERIOD);
        loop {
            let accept = async { (free_places.clone().acquire_owned().await, socket.accept().await) };
            let (place, accepted) = tokio::select! {
                () = &mut stop => break,
                never = &mut tokens => never,
                next = accept => next,
                _ = rounds.tick() => {
                    connections.make_room();
                    continue;
                }
                _ = maintenance.tick() => {
                    addresses.sweep();
                    listener.maintain();
                    continue;
                }
            };
            match accepted.map(|(socket, from)| (socket, addresses.enter(from.ip()))) {
                Ok((socket, Ok((stranger, presence)))) => {
                    sessions += 1;
                    let session = Session::new(sessions, stranger, sides.clone());
                    let entry = connections.join(stranger.id, session.clone());
                    let connection = Connection::new(shared.clone(), stranger, session.clone(), entry);
                    let (tls, counted) = (listener.acceptor(), counts.open_connection());
                    session.spawn(async move {
                        connection.serve(socket, tls).await;
                        drop((place, presence, counted));
                    });
                }
                Ok((_, Err(refusal))) => drop(counts.note(refusal)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
        drop(socket);
        shared.stopping.cancel();
        let _ = timeout(DRAIN, free_places.acquire_many(places_max)).await;
        Ok(())
    }
}
