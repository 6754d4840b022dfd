//! Real sockets, on loopback.
#![allow(clippy::unwrap_used)]

use gridsum_os::udp::{DATAGRAM_BYTES_MAX, Peer, Receiver, Sender, Socket};
use std::net::SocketAddr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

fn bind(address: &str) -> Socket {
    Socket::bind(address.parse().unwrap()).unwrap()
}

fn take(socket: &Socket, count: usize) -> Vec<(Peer, u64, Vec<u8>)> {
    let (mut receiver, mut taken) = (Receiver::new(socket), Vec::new());
    for _ in 0..100 {
        taken.extend(receiver.read().unwrap().map(|got| (got.from, got.arrived_ms, got.bytes.to_vec())));
        if taken.len() >= count {
            break;
        }
        socket.wait(Duration::from_millis(100));
    }
    assert_eq!(taken.len(), count);
    taken
}

#[allow(clippy::disallowed_methods, reason = "the kernel stamps datagrams by the wall clock")]
fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

#[test]
fn a_response_leaves_from_the_address_that_was_asked() {
    // The second hears IPv4 on an IPv6 socket, where the machine has those.
    for server in [Ok(bind("0.0.0.0:0")), Socket::bind("[::]:0".parse().unwrap())].into_iter().flatten() {
        let client = bind("0.0.0.0:0");
        let mut sender = Sender::new(&client);
        for n in 1..=100 {
            let remote = SocketAddr::from(([127, 0, 1, n % 3 + 1], server.local_addr().port()));
            sender.push(Peer { remote, local: Some([127, 0, 2, n].into()) }, vec![n]);
        }
        sender.flush();
        let mut sender = Sender::new(&server);
        take(&server, 100).into_iter().for_each(|(from, _, bytes)| sender.push(from, bytes));
        sender.flush();
        for (from, _, bytes) in take(&client, 100) {
            assert_eq!(from.remote.ip().to_string(), format!("127.0.1.{}", bytes[0] % 3 + 1));
            assert_eq!(from.local, Some([127, 0, 2, bytes[0]].into()));
        }
    }
}

#[test]
fn a_bad_destination_or_a_long_datagram_loses_only_itself() {
    let (server, client) = (bind("127.0.0.1:0"), bind("127.0.0.1:0"));
    let (good, bad) = (server.local_addr(), SocketAddr::from(([127, 0, 0, 1], 0)));
    let mut sender = Sender::new(&client);
    for (to, length) in
        [(bad, 1), (good, 2), (bad, 3), (good, DATAGRAM_BYTES_MAX + 1), (good, DATAGRAM_BYTES_MAX)]
    {
        sender.push(to, vec![0; length]);
    }
    sender.flush();
    let lengths: Vec<_> = take(&server, 2).iter().map(|(.., bytes)| bytes.len()).collect();
    assert_eq!((lengths, sender.unsent()), (vec![2, DATAGRAM_BYTES_MAX], 2));
}

#[test]
fn a_datagram_is_stamped_when_it_arrives_and_not_when_it_is_read() {
    let server = bind("127.0.0.1:0");
    let mut sender = Sender::new(&server);
    // The kernel starts to stamp a moment after the first socket asks for it.
    let stamped_early = (0..50).any(|_| {
        let sent_ms = now_ms();
        sender.push(server.local_addr(), vec![0]);
        sender.flush();
        std::thread::sleep(Duration::from_millis(50));
        let read_ms = now_ms();
        (sent_ms..read_ms).contains(&take(&server, 1)[0].1)
    });
    assert!(stamped_early);
}

#[test]
fn every_datagram_is_read_or_counted_as_dropped() {
    let (server, client) = (bind("127.0.0.1:0"), bind("127.0.0.1:0"));
    server.set_receive_buffer_bytes(8192).unwrap();
    assert!(server.buffer_warning().unwrap().contains("net.core.rmem_max"));
    let mut sender = Sender::new(&client);
    (0..640).for_each(|_| sender.push(server.local_addr(), vec![0; 1000]));
    let dropped = server.dropped().unwrap();
    assert!(dropped > 600, "{dropped}");
    take(&server, 640 - dropped as usize);
    assert!(Receiver::new(&server).read().unwrap().drained());
    assert_eq!(client.dropped().unwrap(), 0);
}

/// The reader is paused. Datagrams come in a burst that is sure to be more than the buffer, whatever the kernel grants.
#[test]
fn what_a_pause_overflows_is_counted_as_dropped() {
    let (server, client) = (bind("127.0.0.1:0"), bind("127.0.0.1:0"));
    let mut sender = Sender::new(&client);
    let sent = 3 * Socket::BUFFER_BYTES / 1000;
    (0..sent).for_each(|_| sender.push(server.local_addr(), vec![0; 1000]));
    sender.flush();
    assert!((1..sent).contains(&(server.dropped().unwrap() as usize)));
}

#[test]
fn sockets_share_a_port_with_each_other_and_with_nobody_else() {
    let sockets = Socket::bind_many("127.0.0.1:0".parse().unwrap(), 3).unwrap();
    assert!(sockets.iter().all(|socket| socket.local_addr() == sockets[0].local_addr()));
    assert!(Socket::bind_many(sockets[0].local_addr(), 3).is_err());
}

/// The kernel draws a socket for each sender. One of three gets none of 100 less than once in 10^17 runs.
#[test]
fn each_socket_that_shares_a_port_gets_some_of_its_senders() {
    let sockets = Socket::bind_many("127.0.0.1:0".parse().unwrap(), 3).unwrap();
    let senders = [(); 100].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    senders.iter().for_each(|sender| _ = sender.send_to(b"hello", sockets[0].local_addr()).unwrap());
    for socket in &sockets {
        socket.wait(Duration::from_secs(60));
        assert!(Receiver::new(socket).read().unwrap().count() > 0);
    }
}

#[test]
fn the_unspecified_ipv6_address_takes_calls_in_each_family_that_the_machine_has() {
    let listener = gridsum_os::udp::listen("[::]:0".parse().unwrap()).unwrap();
    for host in ["127.0.0.1", "::1"].into_iter().filter(|&host| std::net::UdpSocket::bind((host, 0)).is_ok())
    {
        std::net::TcpStream::connect((host, listener.local_addr().unwrap().port())).unwrap();
    }
}
