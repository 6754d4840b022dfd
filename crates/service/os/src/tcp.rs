//! What the kernel knows of when a connection's bytes came.

use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};
use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

sockopt_impl!(
    /// `struct tcp_info` of linux/tcp.h, as far as Linux 4.6 has it.
    TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 40]
);

/// Places in it.
const LAST_DATA_SENT: usize = 11;
const LAST_DATA_RECV: usize = 13;
const DATA_SEGS_IN: usize = 38;
const DATA_SEGS_OUT: usize = 39;
/// The kernel counts these times in ticks of up to 10 ms, and its count may be a few behind.
const SLACK: Duration = Duration::from_millis(50);

/// Its times may be too early, but never too late.
pub struct Arrivals {
    /// How many segments have brought data. It wraps.
    pub segments: u32,
    /// When the last did.
    pub last: Option<Instant>,
    /// When the connection was opened. That is known only until this end sends something.
    pub opened: Option<Instant>,
}

impl Arrivals {
    /// Those of a TCP socket, so far.
    pub fn of(socket: &impl AsFd) -> io::Result<Self> {
        let now = Instant::now();
        let info = getsockopt(socket, TcpInfo)?;
        let time = |place: usize| now.checked_sub(Duration::from_millis(info[place].into()) + SLACK);
        Ok(Self {
            segments: info[DATA_SEGS_IN],
            last: time(LAST_DATA_RECV),
            opened: time(LAST_DATA_SENT).filter(|_| info[DATA_SEGS_OUT] == 0),
        })
    }
}
