//! CoAP: one thread, which takes parcels and answers for them.
//!
//! Parcels go to the courier as they are read. All else waits until the socket is empty, so in a flood of polls or
//! replays it is receipts that are delayed, and never readings.

mod recent;
mod table;

use crate::gateway::Gateway;
use crate::metrics::Event;
use gridsum_client::now_ms;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{HOLD_MS, Request, Response};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::{Hash, coap};
use gridsum_udp::{BATCH_DATAGRAMS, Datagram, Peer, Receiver, Sender, Socket};
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};
use table::{Asker, Table};

/// While meters wait, the thread works this often and not for each datagram. Waking costs more than relaying.
const TICK: Duration = Duration::from_millis(2);
const IDLE_TICK: Duration = Duration::from_millis(200);
/// How many batches are read before those who already wait get their answers.
const READS_MAX: usize = 32;
/// How many requests may wait for the socket to be empty. More get no answer, and their senders try again.
const DEFERRED_MAX: usize = 8192;
/// How soon a meter that is turned away for the moment should come back.
const RETRY_MS: u16 = 1000;

pub(crate) struct Desk {
    gateway: Arc<Gateway>,
    socket: Socket,
    sender: Sender,
    table: Table,
    deferred: VecDeque<(Instant, Deferred)>,
    /// The courier sends one for each parcel in the table, which bounds them.
    results: (mpsc::Sender<Outcome>, mpsc::Receiver<Outcome>),
}

/// A parcel's digest, and its receipt or why there is none.
type Outcome = (Hash, Response);

enum Deferred {
    Poll(Asker, Hash),
    Reply(Peer, Vec<u8>),
}

impl Desk {
    pub fn new(gateway: Arc<Gateway>, socket: Socket) -> Self {
        let (sender, table) = (Sender::new(&socket), Table::new(gateway.limits.receipts_max));
        Self { gateway, socket, sender, table, deferred: VecDeque::new(), results: mpsc::channel() }
    }

    /// Serves until the gateway stops, and then for at most `drain` while meters still wait.
    pub fn run(mut self, drain: Duration) {
        let mut receiver = Receiver::new(&self.socket);
        while !self.gateway.stopping.load(Relaxed) {
            let drained = (0..READS_MAX).any(|_| self.read(&mut receiver));
            self.answer();
            if drained {
                self.serve_deferred();
                self.rest();
            }
        }
        let end = Instant::now() + drain;
        while !self.table.is_idle() && Instant::now() < end {
            sleep(TICK);
            self.answer();
        }
    }

    /// Takes one batch, and returns whether that was all.
    fn read(&mut self, receiver: &mut Receiver) -> bool {
        let Ok(batch) = receiver.read().inspect_err(|error| tracing::warn!(%error, "cannot read datagrams"))
        else {
            sleep(IDLE_TICK);
            return true;
        };
        let (drained, now, now_ms) = (batch.drained(), Instant::now(), now_ms());
        for datagram in batch {
            let waited = Duration::from_millis(now_ms.saturating_sub(datagram.arrived_ms).min(HOLD_MS));
            let arrived = now.checked_sub(waited).unwrap_or(now);
            match self.take(datagram, arrived) {
                Some(request) if self.deferred.len() < DEFERRED_MAX => {
                    self.deferred.push_back((arrived, request))
                }
                Some(_) => self.gateway.metrics.note(Event::Shed),
                None => {}
            }
        }
        drained
    }

    /// Sends a new parcel on its way. Returns whatever else is to be done.
    fn take(&mut self, Datagram { from: peer, bytes, .. }: Datagram, arrived: Instant) -> Option<Deferred> {
        let (caller, request) = match coap::read_request(bytes) {
            Ok(request) => request,
            Err(reply) => {
                self.gateway.metrics.note(Event::Malformed);
                return Some(Deferred::Reply(peer, reply?));
            }
        };
        let asker = Asker { peer, caller };
        let notice = match request {
            Request::Relay(parcel) => {
                let digest = parcel.digest();
                if self.table.knows(&digest) {
                    return Some(Deferred::Poll(asker, digest));
                }
                let Err(notice) = self.relay(parcel, digest, peer) else {
                    self.table.handle_parcel(arrived, asker, digest);
                    return None;
                };
                notice
            }
            Request::RelayPoll(digest) => return Some(Deferred::Poll(asker, digest)),
            Request::Report(..) | Request::Poll(..) => {
                self.gateway.metrics.note(Event::Malformed);
                Notice::Malformed
            }
        };
        Some(Deferred::Reply(peer, caller.respond(&hint(notice))?))
    }

    fn relay(&self, parcel: Parcel, digest: Hash, from: Peer) -> Result<(), Notice> {
        let results = self.results.0.clone();
        self.gateway.relay(parcel, Some(from.remote.ip()), move |result| {
            // The desk may have closed.
            let _ = results.send((digest, result.map_or_else(hint, Response::Receipt)));
        })
    }

    fn answer(&mut self) {
        let now = Instant::now();
        for (digest, response) in self.results.1.try_iter() {
            self.table.handle_result(now, digest, response);
        }
        self.table.handle_timeout(now);
        self.send();
    }

    /// Serves a few batches' worth, so that the socket is soon read again.
    fn serve_deferred(&mut self) {
        let (now, count) = (Instant::now(), self.deferred.len().min(4 * BATCH_DATAGRAMS));
        for (arrived, request) in self.deferred.drain(..count) {
            match request {
                _ if now - arrived > Duration::from_millis(HOLD_MS) => self.gateway.metrics.note(Event::Shed),
                Deferred::Poll(asker, digest) => {
                    self.gateway.metrics.note(Event::Polled);
                    self.table.handle_poll(now, asker, &digest);
                }
                Deferred::Reply(peer, bytes) => self.sender.push(peer, bytes),
            }
        }
        self.send();
    }

    fn send(&mut self) {
        self.table.poll_transmit().for_each(|(peer, bytes)| self.sender.push(peer, bytes));
        self.sender.flush();
    }

    fn rest(&self) {
        match (self.deferred.is_empty(), self.table.is_idle()) {
            (false, _) => {}
            (true, false) => sleep(TICK),
            (true, true) => self.socket.wait(IDLE_TICK),
        }
    }
}

fn hint(notice: Notice) -> Response {
    let wait_ms = if matches!(notice, Notice::Busy | Notice::Future) { RETRY_MS } else { 0 };
    Response::Hint { notice, wait_ms }
}
