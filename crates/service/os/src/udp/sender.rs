//! Writing in batches.

use crate::udp::{BATCH_DATAGRAMS, Peer, Socket};
use nix::sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, sendmmsg};
use nix::{cmsg_space, libc};
use std::io::IoSlice;
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd};

/// One thread's queue for writing to a socket. It never blocks: what the kernel will not take is lost and counted,
/// as it might have been lost further on.
pub struct Sender {
    socket: Socket,
    queue: Vec<(Peer, Vec<u8>)>,
    unsent: u64,
}

impl Sender {
    /// A writer to `socket`.
    pub fn new(socket: &Socket) -> Self {
        Self { socket: socket.clone(), queue: Vec::with_capacity(BATCH_DATAGRAMS), unsent: 0 }
    }

    /// Queues a datagram, and sends the queue if that fills it.
    pub fn push(&mut self, to: impl Into<Peer>, bytes: Vec<u8>) {
        self.queue.push((to.into(), bytes));
        if self.queue.len() == BATCH_DATAGRAMS {
            self.flush();
        }
    }

    /// Sends the queue. Datagrams from one local address keep their order.
    pub fn flush(&mut self) {
        // One call has one source address.
        self.queue.sort_by_key(|(peer, _)| peer.local);
        for mut rest in self.queue.chunk_by(|(one, _), (other, _)| one.local == other.local) {
            // A call stops short of the first datagram that fails, and fails itself only if that is the first of all.
            while !rest.is_empty() {
                let sent = send(&self.socket, rest).unwrap_or(0);
                self.unsent += u64::from(sent == 0);
                rest = &rest[sent.max(1)..];
            }
        }
        self.queue.clear();
    }

    /// How many datagrams the kernel has not taken: it had no route, or no room.
    pub fn unsent(&self) -> u64 {
        self.unsent
    }
}

/// Sends datagrams that all have the same local address, and returns how many went.
fn send(socket: &Socket, datagrams: &[(Peer, Vec<u8>)]) -> nix::Result<usize> {
    let (v4, v6);
    let (source, space) = match datagrams.first().and_then(|(peer, _)| peer.local) {
        None => (None, None),
        Some(IpAddr::V4(local)) => {
            let ipi_spec_dst = libc::in_addr { s_addr: u32::from_ne_bytes(local.octets()) };
            v4 = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr: libc::in_addr { s_addr: 0 } };
            (Some(ControlMessage::Ipv4PacketInfo(&v4)), Some(cmsg_space!(libc::in_pktinfo)))
        }
        Some(IpAddr::V6(local)) => {
            v6 = libc::in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: libc::in6_addr { s6_addr: local.octets() } };
            (Some(ControlMessage::Ipv6PacketInfo(&v6)), Some(cmsg_space!(libc::in6_pktinfo)))
        }
    };
    let mut headers = MultiHeaders::preallocate(datagrams.len(), space);
    let slices: Vec<_> = datagrams.iter().map(|(_, bytes)| [IoSlice::new(bytes)]).collect();
    let remotes: Vec<_> =
        datagrams.iter().map(|(peer, _)| Some(SockaddrStorage::from(peer.remote))).collect();
    let fd = socket.as_fd().as_raw_fd();
    Ok(sendmmsg(fd, &mut headers, &slices, remotes, source.as_slice(), MsgFlags::empty())?.count())
}
