//! The socket, its options, and what the kernel knows about it.

use crate::udp::listen::unbound;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{self, SockType, SockaddrStorage, getsockopt, setsockopt, sockopt};
use nix::{getsockopt_impl, libc, sockopt_impl};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

sockopt_impl!(
    /// The kernel's counters of a socket's memory and drops, as in sock_diag(7).
    MemoryInfo, GetOnly, libc::SOL_SOCKET, libc::SO_MEMINFO, [u32; 1 + libc::SK_MEMINFO_DROPS as usize]
);

/// How long a child may take to become its program, on a busy machine.
const CHILD_START_MAX: Duration = Duration::from_secs(10);

/// One of classic BPF: its code, how many to skip if its test holds and if not, and its constant.
pub type Instruction = (u32, u8, u8, u32);

/// A bound UDP socket. Clones are the same socket.
#[derive(Clone, Debug)]
pub struct Socket {
    socket: Arc<UdpSocket>,
    address: SocketAddr,
}

impl Socket {
    /// The buffer that is asked for in each direction, as `net.core.rmem_max` counts. The kernel doubles it for its
    /// own bookkeeping, and then holds tens of thousands of reports. It takes the memory only while they wait.
    pub const BUFFER_BYTES: usize = 32 << 20;

    /// Binds one socket, which has the address to itself.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::open(address, false)
    }

    /// Binds `count` sockets to one address. The kernel gives all the datagrams of a sender to the same one.
    pub fn bind_many(address: SocketAddr, count: usize) -> io::Result<Vec<Self>> {
        // Sockets that share would also share with another process, which would take half of the meters unnoticed.
        // One that does not share finds that out, and is given a port that is really free.
        let address = Self::bind(address)?.address;
        let deadline = Instant::now() + CHILD_START_MAX;
        let open = |_| loop {
            match Self::open(address, true) {
                // A child that another thread is starting holds a copy of that one, and with it the port.
                Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(1))
                }
                opened => return opened,
            }
        };
        (0..count).map(open).collect()
    }

    /// Has the kernel choose among the sockets that share this one's address by a classic BPF program. That is run on each
    /// datagram's payload, and returns a position in the order of [`Self::bind_many`].
    pub fn steer(&self, program: &[Instruction]) -> io::Result<()> {
        let mut filter = Vec::from_iter(program.iter().map(|&(code, jt, jf, k)| libc::sock_filter {
            code: code as u16,
            jt,
            jf,
            k,
        }));
        let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        Ok(setsockopt(self, sockopt::AttachReusePortCbpf, &program)?)
    }

    fn open(address: SocketAddr, shared: bool) -> io::Result<Self> {
        let (fd, address) = unbound(address, SockType::Datagram)?;
        setsockopt(&fd, sockopt::ReusePort, &shared)?;
        setsockopt(&fd, sockopt::ReceiveTimestamp, &true)?;
        match address {
            SocketAddr::V4(_) => setsockopt(&fd, sockopt::Ipv4PacketInfo, &true)?,
            SocketAddr::V6(_) => setsockopt(&fd, sockopt::Ipv6RecvPacketInfo, &true)?,
        }
        setsockopt(&fd, sockopt::SndBufForce, &Self::BUFFER_BYTES)
            .or_else(|_| setsockopt(&fd, sockopt::SndBuf, &Self::BUFFER_BYTES))?;
        socket::bind(fd.as_raw_fd(), &SockaddrStorage::from(address))?;
        let socket = UdpSocket::from(fd);
        let socket = Self { address: socket.local_addr()?, socket: Arc::new(socket) };
        socket.set_receive_buffer_bytes(Self::BUFFER_BYTES)?;
        Ok(socket)
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Asks for another size of buffer. Without `CAP_NET_ADMIN`, the kernel grants `net.core.rmem_max` at most.
    pub fn set_receive_buffer_bytes(&self, bytes: usize) -> io::Result<()> {
        Ok(setsockopt(self, sockopt::RcvBufForce, &bytes)
            .or_else(|_| setsockopt(self, sockopt::RcvBuf, &bytes))?)
    }

    /// The buffer that was granted, to compare with [`Self::BUFFER_BYTES`].
    pub fn receive_buffer_bytes(&self) -> usize {
        getsockopt(self, sockopt::RcvBuf).map_or(0, |doubled| doubled / 2)
    }

    /// What to tell the administrator, if the buffer is smaller than was asked for.
    pub fn buffer_warning(&self) -> Option<String> {
        let (granted, wanted) = (self.receive_buffer_bytes(), Self::BUFFER_BYTES);
        (granted < wanted).then(|| {
            format!(
                "the UDP socket's buffer holds only {granted} bytes, so a burst may lose datagrams: \
                 run `sysctl -w net.core.rmem_max={wanted}` and restart"
            )
        })
    }

    /// Blocks until there is something to read, or for `timeout`. It may return early.
    pub fn wait(&self, timeout: Duration) {
        wait(&mut [PollFd::new(self.as_fd(), PollFlags::POLLIN)], timeout);
    }

    /// The same for either of two.
    pub fn wait_with(&self, other: &Self, timeout: Duration) {
        wait(&mut [self, other].map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)), timeout);
    }

    /// How many datagrams the kernel has dropped on this socket, mostly for want of room.
    ///
    /// `SO_RXQ_OVFL` reports a loss only with the next datagram that gets in, and to read `/proc/net/udp` takes a millisecond.
    pub fn dropped(&self) -> io::Result<u64> {
        Ok(getsockopt(self, MemoryInfo)?[libc::SK_MEMINFO_DROPS as usize].into())
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn wait(fds: &mut [PollFd], timeout: Duration) {
    let timeout_ms = PollTimeout::try_from(timeout.as_micros().div_ceil(1000)).unwrap_or(PollTimeout::MAX);
    // A signal only makes the wait shorter.
    let _ = poll(fds, timeout_ms);
}
