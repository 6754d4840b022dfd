//! UDP on Linux for hundreds of thousands of datagrams a second, from plain threads.
//!
//! A [`Socket`] is a handle that threads share by cloning. Each thread that reads has a [`Receiver`] and each that
//! writes has a [`Sender`], which move a batch with one system call. Only [`Socket::wait`] ever blocks.

mod listen;
mod receiver;
mod sender;
mod socket;

pub use listen::listen;
pub use receiver::{Batch, Datagram, Receiver};
pub use sender::Sender;
pub use socket::{Instruction, Socket};

use std::net::{IpAddr, SocketAddr};

/// The most datagrams that one system call moves.
pub const BATCH_DATAGRAMS: usize = 64;
/// A longer datagram is skipped.
pub const DATAGRAM_BYTES_MAX: usize = 1500;

/// Both ends of an exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    /// The other end.
    pub remote: SocketAddr,
    /// Our address that it wrote to, or is to be written to from. A host may have several, and a client or its NAT
    /// takes a response only from the one that it asked. Without one, the kernel chooses.
    pub local: Option<IpAddr>,
}

impl From<SocketAddr> for Peer {
    fn from(remote: SocketAddr) -> Self {
        Self { remote, local: None }
    }
}
