//! The datagrams that come while a node starts. A socket's own buffer holds only a few seconds of a burst or a flood.

use super::stamps::SteadyReceiver;
use gridsum_os::udp::{Datagram, Peer, Socket};
use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{self, TryRecvError};
use std::thread::JoinHandle;
use std::time::Duration;

/// How long the reader sleeps once the socket is empty. The start waits for it once.
const REST: Duration = Duration::from_millis(2);

/// A datagram that has been taken from its socket.
pub(super) struct Kept {
    from: Peer,
    arrived_ms: u64,
    bytes: Box<[u8]>,
}

impl Kept {
    pub fn datagram(&self) -> Datagram<'_> {
        Datagram { from: self.from, arrived_ms: self.arrived_ms, bytes: &self.bytes }
    }
}

/// A thread that keeps what comes to one socket, until this is finished or dropped.
pub(super) struct EarlyReader {
    running: mpsc::Sender<()>,
    thread: JoinHandle<io::Result<(VecDeque<Kept>, SteadyReceiver)>>,
}

impl EarlyReader {
    /// Once it holds `bytes_max` it reads no more, which leaves the socket's buffer for the rest.
    pub fn start(socket: Socket, bytes_max: usize) -> io::Result<Self> {
        let ((running, is_running), mut receiver) = (mpsc::channel(), SteadyReceiver::new(&socket));
        let read = move || {
            crate::worker::cores::be_nice(super::READER_NICENESS);
            let (mut kept, mut held_bytes) = (VecDeque::new(), 0);
            while held_bytes < bytes_max && is_running.try_recv() == Err(TryRecvError::Empty) {
                let (is_drained, batch) = receiver.read()?;
                for Datagram { from, arrived_ms, bytes } in batch {
                    // The queue may have twice the room that it uses.
                    held_bytes += bytes.len() + 2 * size_of::<Kept>();
                    kept.push_back(Kept { from, arrived_ms, bytes: bytes.into() });
                }
                if is_drained {
                    std::thread::sleep(REST);
                }
            }
            Ok((kept, receiver))
        };
        Ok(Self { running, thread: std::thread::Builder::new().name("udp".into()).spawn(read)? })
    }

    /// What it has kept, oldest first, and the reader of what came later.
    pub fn finish(self) -> io::Result<(VecDeque<Kept>, SteadyReceiver)> {
        drop(self.running);
        self.thread.join().unwrap_or_else(|_| Err(io::Error::other("its first reader has failed")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_os::udp::Receiver;

    #[test]
    fn what_does_not_fit_stays_in_the_socket() {
        let socket = Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (reader, sender) = (
            EarlyReader::start(socket.clone(), 1).unwrap(),
            std::net::UdpSocket::bind("127.0.0.1:0").unwrap(),
        );
        sender.send_to(b"first", socket.local_addr()).unwrap();
        while !reader.thread.is_finished() {
            std::thread::sleep(REST);
        }
        sender.send_to(b"second", socket.local_addr()).unwrap();
        assert!(reader.finish().unwrap().0.iter().map(|kept| &*kept.bytes).eq([b"first"]));
        socket.wait(Duration::from_secs(60));
        assert!(Receiver::new(&socket).read().unwrap().map(|it| it.bytes).eq([b"second"]));
    }
}
