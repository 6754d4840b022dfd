//! Reading in batches.

use crate::udp::{BATCH_DATAGRAMS, DATAGRAM_BYTES_MAX, Peer, Socket};
use nix::errno::Errno;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg};
use nix::sys::time::{TimeVal, TimeValLike};
use nix::{cmsg_space, libc};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::slice;

/// One thread's buffers for reading from a socket.
pub struct Receiver {
    socket: Socket,
    buffers: Vec<[u8; DATAGRAM_BYTES_MAX]>,
    envelopes: Vec<Envelope>,
}

/// A datagram, until the next read.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    /// Who sent it, and to which of our addresses.
    pub from: Peer,
    /// When the kernel got it, in Unix milliseconds. Time spent in the socket's buffer does not count.
    pub arrived_ms: u64,
    /// What it says.
    pub bytes: &'a [u8],
}

impl Receiver {
    /// A reader of `socket`.
    pub fn new(socket: &Socket) -> Self {
        Self {
            socket: socket.clone(),
            buffers: vec![[0; DATAGRAM_BYTES_MAX]; BATCH_DATAGRAMS],
            envelopes: Vec::new(),
        }
    }

    /// Takes up to [`BATCH_DATAGRAMS`] that are waiting, which may be none.
    pub fn read(&mut self) -> io::Result<Batch<'_>> {
        // The kernel shortens the lengths in each header that it fills and nix does not restore them, so headers
        // are not used twice.
        let mut headers =
            MultiHeaders::preallocate(BATCH_DATAGRAMS, Some(cmsg_space!(TimeVal, libc::in6_pktinfo)));
        let mut slices: Vec<_> = self.buffers.iter_mut().map(|buffer| [IoSliceMut::new(buffer)]).collect();
        let mut taken = 0;
        self.envelopes.clear();
        match recvmmsg(self.socket.as_fd().as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None) {
            Ok(messages) => {
                for message in messages {
                    self.envelopes.extend(Envelope::of(&message, taken));
                    taken += 1;
                }
            }
            Err(Errno::EAGAIN) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(Batch {
            envelopes: self.envelopes.iter(),
            buffers: &self.buffers,
            drained: taken < BATCH_DATAGRAMS,
        })
    }
}

/// What one read took, in the order of arrival.
pub struct Batch<'a> {
    envelopes: slice::Iter<'a, Envelope>,
    buffers: &'a [[u8; DATAGRAM_BYTES_MAX]],
    drained: bool,
}

impl Batch<'_> {
    /// Whether the read emptied the socket. If so, all that was in it when the read began has been taken.
    pub fn drained(&self) -> bool {
        self.drained
    }
}

impl<'a> Iterator for Batch<'a> {
    type Item = Datagram<'a>;

    fn next(&mut self) -> Option<Datagram<'a>> {
        let &Envelope { from, arrived_ms, buffer, length } = self.envelopes.next()?;
        Some(Datagram { from, arrived_ms, bytes: &self.buffers[buffer][..length] })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.envelopes.size_hint()
    }
}

impl ExactSizeIterator for Batch<'_> {}

/// All of a datagram but its bytes.
struct Envelope {
    from: Peer,
    arrived_ms: u64,
    buffer: usize,
    length: usize,
}

impl Envelope {
    /// `None` for a datagram that did not fit.
    fn of(message: &RecvMsg<SockaddrStorage>, buffer: usize) -> Option<Self> {
        if message.flags.contains(MsgFlags::MSG_TRUNC) {
            return None;
        }
        let address = message.address?;
        let remote = match address.as_sockaddr_in() {
            Some(&v4) => SocketAddr::from(v4),
            None => SocketAddr::from(*address.as_sockaddr_in6()?),
        };
        let (mut local, mut arrived_ms) = (None, None);
        for control in message.cmsgs().ok()? {
            match control {
                ControlMessageOwned::ScmTimestamp(time) => {
                    arrived_ms = u64::try_from(time.num_milliseconds()).ok()
                }
                ControlMessageOwned::Ipv4PacketInfo(info) => {
                    local = Some(IpAddr::from(info.ipi_spec_dst.s_addr.to_ne_bytes()));
                }
                ControlMessageOwned::Ipv6PacketInfo(info) => {
                    local = Some(IpAddr::from(info.ipi6_addr.s6_addr))
                }
                _ => {}
            }
        }
        Some(Self { from: Peer { remote, local }, arrived_ms: arrived_ms?, buffer, length: message.bytes })
    }
}
