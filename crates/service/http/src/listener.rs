//! A listening socket and its certificate, which both servers start from.

use crate::drops::Source;
use crate::tls::Identity;
use crate::{Counts, Tls};
use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;
use tokio_rustls::TlsAcceptor;

/// How often a server calls [`Listener::maintain`].
pub(crate) const MAINTENANCE_PERIOD: Duration = Duration::from_secs(10);
/// How long requests under way may take to finish when a server is stopped.
pub(crate) const DRAIN: Duration = Duration::from_secs(3);

pub(crate) struct Listener {
    pub counts: Arc<Counts>,
    pub address: SocketAddr,
    /// It is here until the server starts to accept.
    socket: Option<TcpListener>,
    identity: Option<Identity>,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<Tls>) -> anyhow::Result<Self> {
        let (identity, counts) = (tls.map(Identity::load).transpose()?, Arc::<Counts>::default());
        *counts.expiry.lock() = identity.as_ref().map(Identity::expiry);
        let socket = crate::listen(address).with_context(|| format!("cannot listen on {address}"))?;
        counts.drops.watch(Source::listener(&socket)?);
        Ok(Self { counts, address: socket.local_addr()?, socket: Some(socket), identity })
    }

    /// Where it listens, with its scheme.
    pub fn url(&self) -> String {
        format!("{}://{}", if self.identity.is_some() { "https" } else { "http" }, self.address)
    }

    /// Hands the socket to the calling runtime. It can be taken once.
    pub fn take_socket(&mut self) -> io::Result<tokio::net::TcpListener> {
        tokio::net::TcpListener::from_std(self.socket.take().ok_or(io::ErrorKind::NotConnected)?)
    }

    pub fn acceptor(&self) -> Option<TlsAcceptor> {
        self.identity.as_ref().map(Identity::acceptor)
    }

    /// Takes up a renewed certificate, and looks for what the kernel has dropped.
    pub fn maintain(&mut self) {
        self.counts.dropped();
        self.identity.iter_mut().for_each(Identity::refresh);
        *self.counts.expiry.lock() = self.identity.as_ref().map(Identity::expiry);
    }
}

/// One number for an IPv4 address or for an IPv6 /64, since one subscriber has a whole /64.
pub(crate) fn subscriber(address: IpAddr) -> u64 {
    match address.to_canonical() {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
    }
}

/// Each connection is a file, and the usual soft limit is 1,024. Returns the limit that now holds.
pub(crate) fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
