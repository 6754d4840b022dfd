//! Datagrams to and from one server.
//!
//! Its sockets are connected, so the kernel passes on only what comes from the server's address, and tells of a
//! closed port or a firewall that rejects.

use futures::future::select_all;
use gridsum_protocol::datagram::DATAGRAM_BYTES_MAX;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

const QUEUE_DATAGRAMS: usize = 2;
/// A meter that has been held up has several due at once, and does not repeat a report that a newer one has replaced.
const OUTGOING_DATAGRAMS: usize = 16;
/// Sockets that have had no answer for this long are made anew, since either end may have another address by now.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// The UDP connection to one server. It runs in a task of its own, so that a name that is slow to resolve holds up no
/// other server.
pub struct UdpPort {
    outgoing: mpsc::Sender<Vec<u8>>,
    incoming: mpsc::Receiver<io::Result<Vec<u8>>>,
    _task: AbortOnDropHandle<()>,
}

impl UdpPort {
    /// `authority` is the server's `host:port`.
    pub fn open(authority: String) -> Self {
        let (outgoing, mut to_send) = mpsc::channel(OUTGOING_DATAGRAMS);
        let (received, incoming) = mpsc::channel(QUEUE_DATAGRAMS);
        let task = tokio::spawn(async move {
            let mut sockets = ServerSockets { authority, ..ServerSockets::default() };
            loop {
                let event = tokio::select! {
                    Some(datagram) = to_send.recv() => sockets.send(datagram).await.err().map(Err),
                    (index, result) = sockets.receive() => sockets.take(index, result).await,
                };
                if let Some(event) = event {
                    let _ = received.send(event).await;
                }
            }
        });
        Self { outgoing, incoming, _task: AbortOnDropHandle::new(task) }
    }

    /// Queues a datagram. If the queue is full it is dropped, as it could be anywhere on its way.
    pub fn send(&self, datagram: Vec<u8>) {
        let _ = self.outgoing.try_send(datagram);
    }

    /// The next datagram from the server, or the error that the last one sent has met, such as a closed port.
    pub async fn receive(&mut self) -> Option<io::Result<Vec<u8>>> {
        self.incoming.recv().await
    }
}

/// A socket for each address that the server's name resolves to. Datagrams go to each address in rotation until one is
/// answered, and then stay with that address.
#[derive(Default)]
struct ServerSockets {
    authority: String,
    sockets: Vec<UdpSocket>,
    /// The index of the socket in use, modulo their number.
    turn: usize,
    /// The last datagram, if it has had no answer, and how many addresses have refused it.
    unanswered: Option<(Vec<u8>, usize)>,
    /// When the sockets are to be made anew, unless an answer comes first.
    stale_from: Option<Instant>,
    /// The sockets before these. They are still listened to, since the link may only be slow.
    former: Vec<UdpSocket>,
}

impl ServerSockets {
    async fn send(&mut self, datagram: Vec<u8>) -> io::Result<()> {
        if self.sockets.is_empty() {
            self.sockets = connect_all(&self.authority).await?;
        } else if self.stale_from.take_if(|time| *time <= Instant::now()).is_some()
            // If the name cannot be resolved just now, the addresses that it had are the best that are known.
            && let Ok(sockets) = connect_all(&self.authority).await
        {
            self.former = std::mem::replace(&mut self.sockets, sockets);
        }
        self.stale_from.get_or_insert_with(|| Instant::now() + SILENCE_MAX);
        self.turn += usize::from(self.unanswered.is_some());
        let (datagram, _) = self.unanswered.insert((datagram, 0));
        let sent = self.sockets[self.turn % self.sockets.len()].send(datagram).await;
        // This is how a socket fails once this machine has lost the address that it sends from.
        if sent.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::ConnectionRefused) {
            self.stale_from = Some(Instant::now());
        }
        sent.map(drop)
    }

    async fn receive(&self) -> (usize, io::Result<Vec<u8>>) {
        if self.sockets.is_empty() {
            return std::future::pending().await;
        }
        let (result, index, _) =
            select_all(self.sockets.iter().chain(&self.former).map(|socket| Box::pin(receive(socket)))).await;
        (index, result)
    }

    /// Handles what socket `index` has received, and returns what to pass on. After an error the datagram is sent to
    /// the next address, and the error is passed on only when every address has refused it.
    async fn take(&mut self, index: usize, result: io::Result<Vec<u8>>) -> Option<io::Result<Vec<u8>>> {
        if index >= self.sockets.len() {
            return result.ok().map(Ok);
        }
        match (&result, &mut self.unanswered) {
            (Ok(_), _) => (self.turn, self.unanswered, self.stale_from) = (index, None, None),
            (Err(_), Some((datagram, refusals))) if *refusals + 1 < self.sockets.len() => {
                (self.turn, *refusals) = (index + 1, *refusals + 1);
                return self.sockets[self.turn % self.sockets.len()].send(datagram).await.err().map(Err);
            }
            (Err(_), _) => {}
        }
        Some(result)
    }
}

async fn receive(socket: &UdpSocket) -> io::Result<Vec<u8>> {
    let mut buffer = [0; DATAGRAM_BYTES_MAX];
    let length = socket.recv(&mut buffer).await?;
    Ok(buffer[..length].into())
}

/// Connects a socket to each of a name's addresses. It skips those to which this machine has no route, and fails if
/// none is left.
async fn connect_all(authority: &str) -> io::Result<Vec<UdpSocket>> {
    let (mut sockets, mut failure) = (Vec::new(), io::Error::other("its name has no address"));
    for address in crate::dial::resolve(authority).await? {
        match connect(address).await {
            Ok(socket) => sockets.push(socket),
            Err(error) => failure = error,
        }
    }
    if sockets.is_empty() { Err(failure) } else { Ok(sockets) }
}

/// It sends nothing, and fails if this machine has no route there.
pub(crate) async fn connect(address: SocketAddr) -> io::Result<UdpSocket> {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).await?;
    socket.connect(address).await?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A question for a handover, three reports and a request to the office, before the port's task has had a turn.
    #[tokio::test]
    async fn all_that_a_meter_has_due_after_a_stall_is_sent() {
        let server = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let port = UdpPort::open(server.local_addr().unwrap().to_string());
        (0..5).for_each(|number| port.send(vec![number]));
        for number in 0..2 {
            assert_eq!(receive(&server).await.unwrap(), [number]);
        }
        port.send(vec![5]);
        for number in 2..=5 {
            assert_eq!(receive(&server).await.unwrap(), [number]);
        }
    }

    #[tokio::test]
    async fn a_long_silence_has_the_name_resolved_anew_and_loses_no_late_answer() {
        let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (old, new) = (bind().await, bind().await);
        let mut it = ServerSockets::default();
        for (datagram, resolves_to) in [(b"1", &old), (b"2", &new)] {
            it.authority = resolves_to.local_addr().unwrap().to_string();
            it.send(datagram.into()).await.unwrap();
        }
        assert_eq!(it.sockets[0].peer_addr().unwrap(), old.local_addr().unwrap());
        it.stale_from = it.stale_from.map(|time| time - SILENCE_MAX);
        it.send(b"3".into()).await.unwrap();
        assert_eq!(it.sockets[0].peer_addr().unwrap(), new.local_addr().unwrap());
        for (server, is_silence_over) in [(old, false), (new, true)] {
            let (_, meter) = server.recv_from(&mut [0]).await.unwrap();
            server.send_to(b"answer", meter).await.unwrap();
            let (index, result) = it.receive().await;
            assert_eq!(it.take(index, result).await.unwrap().unwrap(), b"answer");
            assert_eq!(it.stale_from.is_none(), is_silence_over);
        }
    }

    #[tokio::test]
    async fn a_closed_address_and_a_silent_one_give_way_to_one_that_answers() {
        let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (closed, silent, live) = (bind().await, bind().await, bind().await);
        // A connected socket takes nothing from anyone else, and keeps its port from other tests.
        closed.connect(silent.local_addr().unwrap()).await.unwrap();
        let mut it = ServerSockets::default();
        for server in [&closed, &silent, &live] {
            it.sockets.push(connect(server.local_addr().unwrap()).await.unwrap());
        }
        let step = async |it: &mut ServerSockets| {
            let (index, result) = it.receive().await;
            it.take(index, result).await.map(Result::unwrap)
        };
        it.send(b"1".into()).await.unwrap();
        assert_eq!(step(&mut it).await, None);
        assert_eq!(receive(&silent).await.unwrap(), b"1");
        for datagram in [b"2", b"3"] {
            it.send(datagram.into()).await.unwrap();
            let (_, meter) = live.recv_from(&mut [0]).await.unwrap();
            live.send_to(datagram, meter).await.unwrap();
            assert_eq!(step(&mut it).await.unwrap(), datagram);
        }
    }
}
