//! Opens every server's socket. `[::]` stands for all of the machine's addresses, whatever its settings for IPv6.

use nix::errno::Errno;
use nix::sys::socket::{
    self, AddressFamily, Backlog, SockFlag, SockType, SockaddrStorage, setsockopt, sockopt,
};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::{AsRawFd, OwnedFd};

/// A TCP listener that does not block, with the longest backlog that the system allows.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let (fd, address) = unbound(address, SockType::Stream)?;
    setsockopt(&fd, sockopt::ReuseAddr, &true)?;
    socket::bind(fd.as_raw_fd(), &SockaddrStorage::from(address))?;
    socket::listen(&fd, Backlog::MAXALLOWABLE)?;
    Ok(fd.into())
}

/// A socket, and the address to bind it to. That is `0.0.0.0` for `[::]` if the kernel has no IPv6.
pub(crate) fn unbound(address: SocketAddr, kind: SockType) -> io::Result<(OwnedFd, SocketAddr)> {
    let family = if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    match socket::socket(family, kind, SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC, None) {
        Err(Errno::EAFNOSUPPORT) if address.is_ipv6() && address.ip().is_unspecified() => {
            unbound((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind)
        }
        Ok(fd) if address.is_ipv6() => {
            Ok(setsockopt(&fd, sockopt::Ipv6V6Only, &false).map(|()| (fd, address))?)
        }
        fd => Ok((fd?, address)),
    }
}
