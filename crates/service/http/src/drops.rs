//! What the kernel throws away before the process has seen it: datagrams that find a socket's buffer full, and
//! connections that find the listener's queue full. Nothing else would show that a machine is too small for its burst.

use gridsum_os::udp::Socket;
use gridsum_protocol::status::Dropped;
use parking_lot::Mutex;
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

/// Strangers may ask for the figures, so the kernel is asked no more often than this.
const FRESH: Duration = Duration::from_secs(1);

/// The running totals of one server's sockets.
#[derive(Debug, Default)]
pub(crate) struct Drops(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// Each with the kernel's counter as last read, which wraps.
    sources: Vec<(Source, u32)>,
    totals: Dropped,
    read: Option<Instant>,
}

#[derive(Debug)]
pub(crate) enum Source {
    Datagrams(Socket),
    Listener { address: SocketAddr, inode: u32 },
}

impl Drops {
    pub fn watch(&self, source: Source) {
        match source.dropped() {
            Ok(_) => self.0.lock().sources.push((source, 0)),
            Err(error) => tracing::warn!(%error, ?source, "cannot count what the kernel drops"),
        }
    }

    /// Also logs any increase.
    pub fn totals(&self) -> Dropped {
        let State { sources, totals, read } = &mut *self.0.lock();
        if read.is_some_and(|read| read.elapsed() < FRESH) {
            return *totals;
        }
        *read = Some(Instant::now());
        let (mut datagrams, mut connections) = (0, 0);
        for (source, before) in sources {
            let now = source.dropped().unwrap_or(*before);
            let more = u64::from(now.wrapping_sub(std::mem::replace(before, now)));
            match source {
                Source::Datagrams(_) => datagrams += more,
                Source::Listener { .. } => connections += more,
            }
        }
        if datagrams + connections > 0 {
            tracing::warn!(
                datagrams,
                connections,
                "overloaded: the kernel dropped what was not read in time"
            );
            totals.datagrams += datagrams;
            totals.connections += connections;
            totals.last_ms = Some(gridsum_os::clock::wall_ms());
        }
        *totals
    }
}

impl Source {
    pub fn listener(listener: &TcpListener) -> io::Result<Self> {
        Ok(Self::Listener {
            address: listener.local_addr()?,
            inode: rustix::fs::fstat(listener)?.st_ino as u32,
        })
    }

    fn dropped(&self) -> io::Result<u32> {
        match self {
            Self::Datagrams(socket) => socket.dropped().map(|count| count as u32),
            Self::Listener { address, inode } => listener_drops(*address, *inode),
        }
    }
}

// From `linux/netlink.h`, `linux/sock_diag.h` and `linux/inet_diag.h`.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST_DUMP: u16 = 0x301;
const IPPROTO_TCP: u8 = 6;
const TCP_LISTEN: u32 = 10;
const INET_DIAG_SKMEMINFO: u16 = 7;
const SK_MEMINFO_DROPS: usize = 8;
const REQUEST_BYTES: usize = 72;
/// Where `idiag_inode` is in a response. The attributes follow it.
const INODE_OFFSET: usize = 84;

/// Asks as `ss --listening --memory` does; see sock_diag(7). `/proc` has only the sum for the whole machine.
fn listener_drops(address: SocketAddr, inode: u32) -> io::Result<u32> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let mut request = [
        &(REQUEST_BYTES as u32).to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST_DUMP.to_ne_bytes(),
        &[0; 8],
        &[family.as_raw() as u8, IPPROTO_TCP, 1 << (INET_DIAG_SKMEMINFO - 1), 0],
        &(1u32 << TCP_LISTEN).to_ne_bytes(),
        &address.port().to_be_bytes(),
    ]
    .concat();
    request.resize(REQUEST_BYTES, 0);
    let kernel = socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    send(&kernel, &request, SendFlags::empty())?;
    let mut response = [0; 8192];
    let (length, _) = recv(&kernel, &mut response, RecvFlags::DONTWAIT)?;
    find_drops(&response[..length], inode)
        .ok_or_else(|| io::Error::other("the kernel lacks the module tcp_diag"))
}

/// There is a message for each listener on the port.
fn find_drops(mut messages: &[u8], inode: u32) -> Option<u32> {
    let word = |bytes: &[u8], at: usize| Some(u32::from_ne_bytes(*bytes.get(at..)?.first_chunk()?));
    let half = |bytes: &[u8], at: usize| Some(u16::from_ne_bytes(*bytes.get(at..)?.first_chunk()?));
    let mut attributes = loop {
        let length = word(messages, 0)? as usize;
        let message = messages.split_off(..length)?;
        if word(message, INODE_OFFSET)? == inode {
            break &message[INODE_OFFSET + 4..];
        }
    };
    while half(attributes, 2)? != INET_DIAG_SKMEMINFO {
        attributes = attributes.get(usize::from(half(attributes, 0)?).max(1).next_multiple_of(4)..)?;
    }
    word(attributes, 4 + 4 * SK_MEMINFO_DROPS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpStream;

    #[test]
    fn a_full_listen_queue_is_counted_against_its_own_listener() -> io::Result<()> {
        let (full, other) = (TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?);
        rustix::net::listen(&full, 1)?;
        let (overloaded, calm) = (Drops::default(), Drops::default());
        overloaded.watch(Source::listener(&full)?);
        calm.watch(Source::listener(&other)?);
        let address = full.local_addr()?;
        let calls: Vec<_> =
            (0..6).map(|_| TcpStream::connect_timeout(&address, Duration::from_millis(50))).collect();
        let unanswered = calls.iter().filter(|call| call.is_err()).count() as u64;
        let totals = overloaded.totals();
        assert!(unanswered >= 4 && totals.connections >= 4 && totals.last_ms.is_some(), "{totals:?}");
        assert_eq!(calm.0.lock().sources.len(), 1);
        assert_eq!((totals.datagrams, calm.totals()), (0, Dropped::default()));
        Ok(())
    }
}
