//! A gateway's sockets: TCP and UDP on one port for meters, and one for its administrator.

use anyhow::Context;
use gridsum_http::{Server, Settings};
use gridsum_os::udp::Socket;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::thread::available_parallelism;

const ADMIN_PORT: u16 = 7490;
/// There is one CoAP thread for so many cores. It does half of the work for a reading, and the uploader does the rest.
const CORES_PER_COAP_THREAD: usize = 2;
const DESKS_MAX: usize = 4;
/// How many ports are tried when the kernel chooses. One that is free for TCP is now and then taken for UDP.
const PORT_TRIES: usize = 8;

/// Where a gateway listens.
pub struct Listeners {
    pub(crate) public: Server,
    pub(crate) datagrams: Vec<Socket>,
    pub(crate) admin: Server,
}

impl Listeners {
    /// Without an address of its own, `/metrics` is on loopback: port 7490 or, if that is taken, a free one.
    pub fn bind(address: SocketAddr, admin: Option<SocketAddr>, settings: &Settings) -> anyhow::Result<Self> {
        let cores = available_parallelism().map_or(1, usize::from);
        // A datagram has no room for a token.
        let sockets = if settings.access.anonymous_uploads {
            cores.div_ceil(CORES_PER_COAP_THREAD).min(DESKS_MAX)
        } else {
            0
        };
        let bind = || {
            let public = Server::bind(address, settings.clone())?;
            anyhow::Ok((public.bind_datagrams(sockets)?, public))
        };
        let retries = if address.port() == 0 { PORT_TRIES } else { 0 };
        let bound = (0..retries).fold(bind(), |bound, _| bound.or_else(|_| bind()));
        let (datagrams, public) = bound.context("cannot serve meters; check --listen and --config")?;

        let bind =
            |address| anyhow::Ok(Server::bind(address, Settings::default())?.with_threads(NonZeroUsize::MIN));
        let loopback = |port| bind((Ipv4Addr::LOCALHOST, port).into());
        let admin = admin.map_or_else(|| loopback(ADMIN_PORT).or_else(|_| loopback(0)), bind);
        Ok(Self { public, datagrams, admin: admin.context("cannot serve metrics; check --admin-listen")? })
    }

    /// Where meters reach it. Datagrams go to the same address.
    pub fn url(&self) -> io::Result<String> {
        self.public.url()
    }

    /// Where its metrics are.
    pub fn admin_url(&self) -> io::Result<String> {
        self.admin.url()
    }

    /// The sockets for datagrams, unless meters need tokens.
    pub fn datagrams(&self) -> &[Socket] {
        &self.datagrams
    }
}
