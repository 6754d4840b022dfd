//! A server for a few known clients, which is the only kind that a node runs.
//!
//! Every request needs a token, and each token has a fixed share of connections and memory. A client that stalls or
//! floods fills its own share and no other, so nothing is taken back: this is hyper on Tokio, with a semaphore for
//! each limit. One of those, in `turns`, shares the threads.
//!
//! A token shows only in a request, so a connection starts on *probation*. `screen` bounds how many are, and `stream`
//! bounds how much of what they send is read.

mod address_file;
mod clients;
mod connection;
mod effort;
mod holds;
mod marks;
mod screen;
mod stream;
mod turns;

pub use clients::{Payload, TokenHolder, Tokens};
pub use holds::Hold;
pub use marks::{Mark, Marks};

use crate::listener::{DRAIN, Listener, MAINTENANCE_PERIOD, raise_file_limit, subscriber};
use crate::{Client, Counts, Enrolment, Limits, Precedence, Refusal, Tls, TokenHash};
use address_file::AddressFile;
use axum::Router;
use axum::http::Uri;
use clients::Clients;
use connection::Service;
use marks::ListenerMark;
use parking_lot::Mutex;
use screen::Screen;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{interval, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

thread_local! {
    static ENROLMENT: RefCell<Option<Enrolment>> = const { RefCell::new(None) };
}

/// A bound socket with its clients. Whatever is wrong with the settings shows when it is made.
pub struct QuotaServer {
    listener: Listener,
    tokens: Tokens,
    limits: Limits,
    threads: NonZeroUsize,
    precedence: Precedence,
    marks: Marks,
    address_file: Option<PathBuf>,
    open_answer: OpenAnswer,
}

/// What a [`QuotaServer`] serves.
pub struct Application {
    /// The routes. Each request carries a [`TokenHolder`] as an extension.
    pub router: Router,
    /// The name that `GET /healthz` gives, which needs no token.
    pub name: String,
    /// Whether a token that is not in the settings is the utility's.
    pub is_utility: TokenCheck,
}

/// Whether a token may upload, if that is known.
type Ruling = Box<dyn Fn(TokenHash) -> Option<bool> + Send + Sync>;
/// The body for a `GET` of this URL, if that needs no token and can be answered.
type OpenAnswer = Box<dyn Fn(&Uri) -> Option<Vec<u8>> + Send + Sync>;
type TokenCheck = Box<dyn Fn(&[u8]) -> bool + Send + Sync>;

impl QuotaServer {
    /// Listens for those of these clients that may upload, and for the utility. They share `upload_memory_mib`.
    pub fn bind(
        address: SocketAddr,
        tls: Option<Tls>,
        clients: &BTreeMap<String, Client>,
        limits: Limits,
    ) -> anyhow::Result<Self> {
        let clients = Clients::with_tokens(clients, limits.upload_memory_mib)?;
        Ok(Self::new(Listener::bind(address, tls)?, clients, limits))
    }

    /// Listens without TLS or tokens, on an address that only the operator can reach. All callers share one quota.
    pub fn bind_private(address: SocketAddr) -> anyhow::Result<Self> {
        Ok(Self::new(Listener::bind(address, None)?, Clients::anyone(), Limits::default()))
    }

    fn new(listener: Listener, clients: Clients, limits: Limits) -> Self {
        let (precedence, marks, address_file) = Default::default();
        Self {
            listener,
            tokens: Tokens(Arc::new(clients.into())),
            limits,
            threads: NonZeroUsize::MIN,
            precedence,
            marks,
            address_file,
            open_answer: Box::new(|_| None),
        }
    }

    /// How many threads it has. By default, one.
    pub fn with_threads(self, threads: NonZeroUsize) -> Self {
        Self { threads, ..self }
    }

    /// Where it keeps the addresses that have shown a token, for its next start.
    pub fn with_address_file(self, file: PathBuf) -> Self {
        Self { address_file: Some(file), ..self }
    }

    /// What `GET /healthz` says of its clients' tokens.
    pub fn with_tokens_tag(self, tokens_tag: String) -> Self {
        self.tokens.0.write().tag = tokens_tag;
        self
    }

    /// The means to change its clients while it serves.
    pub fn tokens(&self) -> Tokens {
        self.tokens.clone()
    }

    /// What it gives without a token. Each answer ends its connection, so strangers draw no more than they may open.
    pub fn with_open_answer(self, open_answer: OpenAnswer) -> Self {
        Self { open_answer, ..self }
    }

    /// Lets this overrule the clients that it was bound with. Tokens that only this admits have one share together, of 32 MiB
    /// beyond `upload_memory_mib`.
    pub fn with_ruling(self, ruling: Ruling) -> Self {
        self.tokens.0.write().overrule(ruling);
        self
    }

    /// Where it listens, with its scheme.
    pub fn url(&self) -> String {
        self.listener.url()
    }

    /// The means to put its threads ahead of the rest of the machine.
    pub fn precedence(&self) -> Precedence {
        self.precedence.clone()
    }

    /// The means to learn how long a body may have lain unread. The first mark must be set before it serves, and stands
    /// for the moment at which it was bound.
    pub fn marks(&self) -> Marks {
        self.marks.clone()
    }

    /// What it has done so far, now and later.
    pub fn counts(&self) -> Arc<Counts> {
        self.listener.counts.clone()
    }

    /// Serves HTTP/1.1 and HTTP/2 until `stop` completes, then gives the requests under way a moment to finish.
    ///
    /// It runs on threads of its own, so that its clients take no time from the calling runtime.
    pub async fn serve(self, application: Application, stop: impl Future<Output = ()>) -> io::Result<()> {
        let (precedence, mark) = (self.precedence(), self.marks().listen());
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(self.threads.get())
            .thread_name("http")
            .on_thread_start(move || ENROLMENT.set(Some(precedence.enrol())))
            .enable_all()
            .build()?;
        let stopping = CancellationToken::new();
        let mut accepting = runtime.spawn(self.accept(application, mark, stopping.clone()));
        let _threads = Threads(Some(runtime));
        tokio::select! {
            failed = &mut accepting => return failed?,
            () = stop => stopping.cancel(),
        }
        accepting.await?
    }

    async fn accept(
        self,
        application: Application,
        mut mark: ListenerMark,
        stopping: CancellationToken,
    ) -> io::Result<()> {
        let Self { mut listener, tokens: Tokens(clients), limits, address_file, open_answer, .. } = self;
        let (socket, counts) = (listener.take_socket()?, listener.counts.clone());
        let mut screen = Screen::new(raise_file_limit());
        let mut address_file =
            address_file.map(|path| AddressFile::restore(path, &clients.read(), &mut screen));
        let screen = Mutex::new(screen);
        let service =
            Arc::new(Service { application, open_answer, clients, limits, screen, counts, stopping });
        let (connections, mut maintenance) = (TaskTracker::new(), interval(MAINTENANCE_PERIOD));
        loop {
            mark.review(&socket);
            let accepted = tokio::select! {
                () = service.stopping.cancelled() => break,
                _ = maintenance.tick() => {
                    listener.maintain();
                    let text = {
                        let (clients, mut screen) = (service.clients.read(), service.screen.lock());
                        screen.keep_only(&clients.quotas().map(|quota| quota.number).collect());
                        AddressFile::text(&clients, &screen)
                    };
                    if let Some(file) = &mut address_file {
                        file.keep(text).await;
                    }
                    continue;
                }
                () = mark.changed() => continue,
                accepted = socket.accept() => accepted,
            };
            let Ok((stream, from)) =
                accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept a connection"))
            else {
                sleep(Duration::from_millis(100)).await;
                continue;
            };
            let address = subscriber(from.ip());
            let admitted = service.screen.lock().admit(address, tokio::time::Instant::now());
            match admitted {
                Some(eviction) => {
                    connections.spawn(connection::serve(
                        service.clone(),
                        mark.track(stream),
                        listener.acceptor(),
                        address,
                        eviction,
                    ));
                }
                None => drop(service.counts.note(Refusal::Connections)),
            }
        }
        drop(socket);
        connections.close();
        let _ = timeout(DRAIN, connections.wait()).await;
        Ok(())
    }
}

/// A runtime that may be dropped inside another.
struct Threads(Option<tokio::runtime::Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
