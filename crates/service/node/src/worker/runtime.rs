//! Where time, tasks, files and randomness come from.
//!
//! Commonware's runtime for Tokio answers every question about time from the wall clock. Its rate limiters and the
//! engine's timers would then stop for an hour whenever that clock was set back by an hour. So a real node runs on
//! [`Context`], which is that runtime with a monotonic clock, and with [screened](crate::peers::io::screen) listeners.

#![allow(clippy::disallowed_types, reason = "this is where that runtime gets another clock")]

use crate::peers::io::screen::{KnownAddresses, Screen};
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::tokio::Context as Inner;
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, SinkOf, Spawner, Storage, StreamOf,
    Supervisor, deterministic, signal,
};
use futures::FutureExt;
use gridsum_protocol::UnixMs;
use rand_core::{CryptoRng, TryCryptoRng, TryRng};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// What a worker runs on. Its [`Clock`] must be monotonic, and is for durations alone.
pub trait Runtime: Clock + WallClock + Spawner + Storage + RealDisk + Metrics + CryptoRng {}

impl<E: Clock + WallClock + Spawner + Storage + RealDisk + Metrics + CryptoRng> Runtime for E {}

/// The time of day, which can be stepped either way. In a worker, only `recovery::clock` reads it.
pub trait WallClock {
    /// What the machine's wall clock shows.
    fn wall_ms(&self) -> UnixMs;
}

/// In the deterministic runtime nothing steps the clock, so it serves as the wall clock too.
impl WallClock for deterministic::Context {
    fn wall_ms(&self) -> UnixMs {
        gridsum_os::clock::unix_ms(self.current())
    }
}

/// Where the [`Storage`] is.
pub trait RealDisk {
    /// The folder of its partitions, unless it is simulated.
    fn root(&self) -> Option<&Path> {
        None
    }
}

impl RealDisk for deterministic::Context {}

/// The listener that a [`Screen`] stands in front of.
pub(crate) type Unscreened = <Inner as Network>::Listener;

/// The real runtime.
pub(crate) struct Context {
    inner: Inner,
    root: Option<Arc<Path>>,
    known_addresses: KnownAddresses,
    /// Its task is to have a thread of its own.
    is_dedicated: bool,
}

impl Context {
    pub fn new(inner: Inner) -> Self {
        Self { inner, root: None, known_addresses: KnownAddresses::default(), is_dedicated: false }
    }

    /// Says which storage directory the runtime was given.
    pub fn with_root(self, root: &Path) -> Self {
        Self { root: Some(root.into()), ..self }
    }

    /// The addresses that its listeners let through ahead of strangers.
    pub fn known_addresses(&self) -> KnownAddresses {
        self.known_addresses.clone()
    }

    fn map(self, change: impl FnOnce(Inner) -> Inner) -> Self {
        Self { inner: change(self.inner), ..self }
    }
}

impl RealDisk for Context {
    fn root(&self) -> Option<&Path> {
        self.root.as_deref()
    }
}

impl WallClock for Context {
    fn wall_ms(&self) -> UnixMs {
        gridsum_os::clock::wall_ms()
    }
}

impl Clock for Context {
    fn current(&self) -> SystemTime {
        gridsum_os::clock::monotonic()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}

impl Network for Context {
    type Listener = Screen;

    async fn bind(&self, address: SocketAddr) -> Result<Screen, Error> {
        let mut listeners = vec![self.inner.bind(address).await];
        // The port is still free for IPv4 if the machine has no IPv6, or keeps the families apart.
        if address.ip() == Ipv6Addr::UNSPECIFIED && address.port() != 0 {
            listeners.push(self.inner.bind((Ipv4Addr::UNSPECIFIED, address.port()).into()).await);
        }
        let listeners = Vec::from_iter(listeners.into_iter().flatten());
        if listeners.is_empty() {
            Err(Error::BindFailed)
        } else {
            Ok(Screen::new(listeners, self.known_addresses()))
        }
    }

    async fn dial(&self, address: SocketAddr) -> Result<(SinkOf<Inner>, StreamOf<Inner>), Error> {
        self.inner.dial(address).await
    }
}

// The rest is passed on unchanged.

impl Storage for Context {
    type Blob = <Inner as Storage>::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.inner.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

impl Resolver for Context {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        let addresses = self.inner.resolve(host).await?;
        self.known_addresses.set(host, &addresses);
        Ok(addresses)
    }
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            root: self.root.clone(),
            known_addresses: self.known_addresses.clone(),
            is_dedicated: false,
        }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
    }
}

impl Spawner for Context {
    fn shared(self, blocking: bool) -> Self {
        self.map(|inner| inner.shared(blocking))
    }

    fn dedicated(self) -> Self {
        Self { is_dedicated: true, ..self.map(Inner::dedicated) }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        self.inner.spawn(move |inner| {
            let name = self.is_dedicated.then(|| inner.name());
            let future = task(Self {
                inner,
                root: self.root,
                known_addresses: self.known_addresses,
                is_dedicated: false,
            });
            futures::future::lazy(move |_| name.iter().for_each(name_thread)).then(|()| future)
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> signal::Signal {
        self.inner.stopped()
    }
}

/// Names this thread by the last word of its task's label, so that `top` shows which is busy.
fn name_thread(name: &Name) {
    if let Some(Ok(word)) = name.label.rsplit('_').next().map(std::ffi::CString::new) {
        let _ = rustix::thread::set_name(&word);
    }
}

impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl TryRng for Context {
    type Error = <Inner as TryRng>::Error;

    fn try_next_u32(&mut self) -> Result<u32, Self::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Self::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Self::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Context {}
