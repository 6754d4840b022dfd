//! Serves meters by CoAP, with one thread for each UDP socket. All threads share one [`RequestTable`], since a meter's
//! NAT may move it to another socket, and a replay may arrive at any.
//!
//! New parcels go to the uploader as they are read, and their receipts are sent as they come. Every other request is
//! *deferred* until the socket is empty. Sending is half of a datagram's cost, so under a flood the gateway stops
//! answering junk before it loses readings. A request for a whole piece of a handover is answered at once too. It costs
//! its sender as much as a parcel does, and a meter that gets no answer loses every later reading. The same goes for a
//! request for the time that is padded in full. Short ones are answered at once too, but only within a share of what is read.
//! But while uploads wait for the link, most requests for pieces go unanswered, since anyone can send them.

mod pacer;
mod piece_share;
mod request_table;
mod response_cache;

pub(crate) use request_table::RequestTable;

use crate::billing::UNRELAYED;
use crate::gateway::Gateway;
use crate::metrics::Event;
use gridsum_client::{UploadTags, Uploader, now_ms};
use gridsum_os::udp::{BATCH_DATAGRAMS, Datagram, Peer, Receiver, Sender, Socket};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{HOLD_MS, PIECE_BYTES_MAX, Request, Response, SMALL_PIECE_BYTES, Wanted};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::signed_time::JoinedTimes;
use gridsum_protocol::{Hash, billing, coap};
use parking_lot::Mutex;
use piece_share::PieceShare;
use request_table::Requester;
use std::cell::LazyCell;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// While meters wait, the thread wakes this often and not for each datagram, because waking costs more than forwarding.
const TICK: Duration = Duration::from_millis(5);
const IDLE_TICK: Duration = Duration::from_millis(200);
/// How many batches of datagrams are read before the meters that already wait get their answers.
const READS_MAX: usize = 32;
/// How many requests may wait for the socket to be empty. More get no answer, and their senders try again.
const DEFERRED_MAX: usize = 16_384;
/// So many short requests for the time in each batch are not deferred. A meter that is back from an outage sends no reading
/// until it has its answer, and that is when the socket is never empty. The bound leaves a flood of them little of the thread.
const PROMPT_TIMES_MAX: usize = BATCH_DATAGRAMS / 4;
/// How soon a meter that is turned away for the moment should come back.
const RETRY_MS: u16 = 1000;
/// For how long after uploads last waited pieces get only their [`PieceShare`], since they would otherwise wait again at once.
const CONGESTION_LASTS: Duration = Duration::from_secs(10);

pub(crate) struct CoapServer {
    gateway: Arc<Gateway>,
    table: Arc<Mutex<RequestTable>>,
    socket: Socket,
    sender: Sender,
    deferred: VecDeque<(Instant, Deferred)>,
    /// What the batch at hand has left of [`PROMPT_TIMES_MAX`].
    prompt_times: std::ops::Range<usize>,
    congested_until: Instant,
    pieces: PieceShare,
    /// The bytes that the batch at hand costs each sender's link, if the gateway paces any.
    charges: Vec<(Peer, usize)>,
    /// The requests for the time, while they wait for the operators' answers, and whether each wants them joined.
    time_requests: VecDeque<(Instant, Requester, bool)>,
    /// The channel on which the uploader returns the result of each parcel that this thread took. It is emptied between
    /// reads, which bounds it.
    results: (mpsc::Sender<ParcelResult>, mpsc::Receiver<ParcelResult>),
}

/// A parcel's digest, and its receipt or why there is none.
type ParcelResult = (Hash, Result<Receipt, Notice>);

/// A parcel that has been read and hashed.
struct ReceivedParcel {
    at: Instant,
    requester: Requester,
    digest: Hash,
    parcel: Parcel,
}

/// A response that can wait until the socket is empty.
enum Deferred {
    Poll(Requester, Hash),
    Hint(Requester, Notice),
    Piece(Requester, Wanted),
    Time(Requester, bool),
    /// A refusal that is ready to send, such as CoAP's own to something that is no request of ours.
    Error(Peer, Vec<u8>),
}

impl CoapServer {
    pub fn new(gateway: Arc<Gateway>, table: Arc<Mutex<RequestTable>>, socket: Socket) -> Self {
        let sender = Sender::new(&socket);
        let (deferred, time_requests) = Default::default();
        let (congested_until, results) = (Instant::now(), mpsc::channel());
        Self {
            gateway,
            table,
            socket,
            sender,
            deferred,
            prompt_times: 0..0,
            congested_until,
            pieces: PieceShare::new(rand::random()),
            charges: Vec::new(),
            time_requests,
            results,
        }
    }

    /// Serves until the gateway stops, and then for at most `drain` while meters still wait.
    pub fn run(mut self, drain: Duration) {
        let mut receiver = Receiver::new(&self.socket);
        while !self.gateway.stopping.load(Relaxed) {
            if self.gateway.uploaders.in_use().as_ref().is_some_and(Uploader::is_congested) {
                self.congested_until = Instant::now() + CONGESTION_LASTS;
            }
            let drained = (0..READS_MAX).any(|_| self.read(&mut receiver));
            self.tell_time();
            self.answer();
            if drained {
                self.serve_deferred();
                self.rest();
            }
        }
        let end = Instant::now() + drain;
        while !self.is_idle() && Instant::now() < end {
            sleep(TICK);
            self.answer();
        }
    }

    /// Reads and handles one batch of datagrams. Returns whether the socket is now empty.
    fn read(&mut self, receiver: &mut Receiver) -> bool {
        let Ok(batch) = receiver.read().inspect_err(|error| tracing::warn!(%error, "cannot read datagrams"))
        else {
            sleep(IDLE_TICK);
            return true;
        };
        let (drained, now, now_ms) = (batch.drained(), Instant::now(), now_ms());
        self.prompt_times = 0..PROMPT_TIMES_MAX;
        let arrivals = batch.filter_map(|datagram| {
            let waited = Duration::from_millis(now_ms.saturating_sub(datagram.arrived_ms).min(HOLD_MS));
            self.sort(datagram, now.checked_sub(waited).unwrap_or(now))
        });
        let (arrivals, table) = (arrivals.collect::<Vec<_>>(), self.table.clone());
        let mut table = table.lock();
        self.charges.drain(..).for_each(|(peer, bytes)| table.charge(now, peer, bytes));
        arrivals.into_iter().for_each(|arrival| self.relay(&mut table, arrival));
        drained
    }

    /// Decodes a datagram. It returns a parcel, and relays or defers any other request.
    fn sort(&mut self, Datagram { from: peer, bytes, .. }: Datagram, at: Instant) -> Option<ReceivedParcel> {
        let request =
            coap::read_request(bytes).map(|(caller, request)| (Requester { peer, caller }, request));
        if matches!(request, Err(_) | Ok((_, Request::Report(..) | Request::Poll(..) | Request::Relay(_)))) {
            self.gateway.metrics.note(Event::Malformed);
        }
        if !self.gateway.limits.meshes.is_empty() {
            // The table counts its own responses. Any other is taken to be as long as its request.
            let is_for_table = matches!(request, Ok((_, Request::Parcel(_) | Request::ParcelPoll(_))));
            self.charges.extend(std::iter::repeat_n((peer, bytes.len()), if is_for_table { 1 } else { 2 }));
        }
        let deferred = match request {
            Ok((requester, Request::Parcel(parcel))) => {
                return Some(ReceivedParcel { at, requester, digest: parcel.digest(), parcel });
            }
            Ok((requester, Request::ParcelPoll(digest))) => Deferred::Poll(requester, digest),
            Ok((requester, Request::Handover(wanted)))
                if matches!(wanted.bytes, PIECE_BYTES_MAX | SMALL_PIECE_BYTES)
                    // A meter that lacks the time may begin by asking for no bytes.
                    || (wanted.bytes == 0 && self.prompt_times.next().is_some()) =>
            {
                self.send_piece(requester, wanted);
                return None;
            }
            Ok((requester, Request::Handover(wanted))) => Deferred::Piece(requester, wanted),
            Ok((requester, Request::Time { is_whole, joins }))
                if is_whole || self.prompt_times.next().is_some() =>
            {
                self.await_time(at, requester, joins);
                return None;
            }
            Ok((requester, Request::Time { joins, .. })) => Deferred::Time(requester, joins),
            Ok((requester, Request::FreshTime { challenge, .. })) => {
                self.gateway.fresh_times(
                    challenge,
                    bytes.len(),
                    self.reply_to(requester, Response::FreshTimes),
                );
                return None;
            }
            Ok((requester, Request::Billing(request))) => self.relay_billing(requester, request)?,
            Ok((requester, Request::Report(..) | Request::Poll(..) | Request::Relay(_))) => {
                Deferred::Hint(requester, Notice::Malformed)
            }
            Err(response) => Deferred::Error(peer, response?),
        };
        self.defer(at, deferred);
        None
    }

    fn relay(
        &mut self,
        table: &mut RequestTable,
        ReceivedParcel { at, requester, digest, parcel }: ReceivedParcel,
    ) {
        if table.knows(&digest) {
            return self.defer(at, Deferred::Poll(requester, digest));
        }
        let results = self.results.0.clone();
        let interval = parcel.interval();
        let cutoff = || at + self.gateway.until_cutoff(interval);
        let tags = (!self.gateway.limits.meshes.is_empty()).then(UploadTags::default);
        let kept =
            self.gateway.parcel_file.as_ref().zip(tags.as_ref()).map(|(it, tags)| it.keep(&parcel, tags));
        let then = move |result| drop((results.send((digest, result)), kept));
        match self.gateway.relay(parcel, tags.clone(), then) {
            Ok(()) => table.handle_parcel(at, requester, digest, tags, cutoff),
            Err(notice) => self.defer(at, Deferred::Hint(requester, notice)),
        }
    }

    /// Returns the refusal, if the request is not sent on.
    fn relay_billing(&self, requester: Requester, request: billing::Request) -> Option<Deferred> {
        if self.gateway.billing.relay(request, self.reply_to(requester, Response::Billing)) {
            return None;
        }
        Some(Deferred::Error(requester.peer, requester.caller.respond(&Response::Billing(UNRELAYED))?))
    }

    /// What sends an answer from another thread.
    fn reply_to<T>(
        &self,
        Requester { peer, caller }: Requester,
        wrap: fn(T) -> Response,
    ) -> impl FnOnce(T) + use<T> {
        let socket = self.socket.clone();
        move |answer| {
            let mut sender = Sender::new(&socket);
            caller.respond(&wrap(answer)).into_iter().for_each(|bytes| sender.push(peer, bytes));
            sender.flush();
        }
    }

    fn defer(&mut self, since: Instant, request: Deferred) {
        if self.deferred.len() < DEFERRED_MAX {
            self.deferred.push_back((since, request));
        } else {
            self.gateway.metrics.note(Event::Shed);
        }
    }

    /// Sends the results that the uploader has returned, and tells meters whose responses have been held too long to
    /// wait.
    fn answer(&mut self) {
        let (now, metrics) = (Instant::now(), self.gateway.metrics.clone());
        loop {
            let results: Vec<_> = self.results.1.try_iter().take(BATCH_DATAGRAMS).collect();
            let (is_last, mut refused) = (results.len() < BATCH_DATAGRAMS, Vec::new());
            self.update(|table| {
                for (digest, result) in results {
                    match result {
                        Ok(receipt) => {
                            if table.handle_receipt(now, digest, receipt) {
                                metrics.note(Event::Paced)
                            }
                        }
                        Err(notice) => {
                            refused.extend(table.handle_notice(now, digest, notice).zip(Some(notice)))
                        }
                    }
                }
                if is_last {
                    table.handle_timeout(now);
                }
            });
            refused
                .into_iter()
                .for_each(|(requester, notice)| self.defer(now, Deferred::Hint(requester, notice)));
            if is_last {
                return;
            }
        }
    }

    /// Answers one batch of deferred requests, and no more, so that the socket is soon read again.
    fn serve_deferred(&mut self) {
        let (now, count, mut polls) = (Instant::now(), self.deferred.len().min(BATCH_DATAGRAMS), Vec::new());
        for (since, request) in Vec::from_iter(self.deferred.drain(..count)) {
            match request {
                _ if now - since > Duration::from_millis(HOLD_MS) => self.gateway.metrics.note(Event::Shed),
                Deferred::Poll(requester, digest) => {
                    self.gateway.metrics.note(Event::Polled);
                    polls.push((requester, digest));
                }
                Deferred::Hint(Requester { peer, caller }, notice) => {
                    caller.respond(&hint(notice)).into_iter().for_each(|bytes| self.sender.push(peer, bytes));
                }
                Deferred::Piece(requester, wanted) => self.send_piece(requester, wanted),
                Deferred::Time(requester, joins) => self.await_time(since, requester, joins),
                Deferred::Error(peer, bytes) => self.sender.push(peer, bytes),
            }
        }
        self.update(|table| {
            polls.iter().for_each(|(requester, digest)| table.handle_poll(now, *requester, digest))
        });
    }

    fn await_time(&mut self, since: Instant, requester: Requester, joins: bool) {
        self.time_requests.push_back((since, requester, joins));
        if self.time_requests.len() >= DEFERRED_MAX {
            self.tell_time();
        }
    }

    /// Answers the requests for the time if the operators have just been heard, or else those that can wait no longer.
    fn tell_time(&mut self) {
        if self.time_requests.is_empty() {
            return;
        }
        let Some(times) = self.gateway.signed_times() else { return self.time_requests.clear() };
        let is_due = times.is_fresh || self.time_requests.len() >= DEFERRED_MAX;
        let both = self
            .gateway
            .successors_times()
            .map(|it| Response::Times([&times.latest[..], &it.latest].concat()));
        let joined = LazyCell::new(|| {
            JoinedTimes::new(&self.gateway.uploaders.committee_in_charge(), &times.latest)
                .map(Response::JoinedTimes)
        });
        let (now, whole) = (Instant::now(), Response::Times(times.latest.clone()));
        while let Some(&(since, Requester { peer, caller }, joins)) = self.time_requests.front()
            && (is_due || now - since >= Duration::from_millis(HOLD_MS))
        {
            // Only a request that is padded in full has room for both committees' times.
            let best = if joins { &*joined } else { &both };
            let answer = best.as_ref().and_then(|it| caller.respond(it)).or_else(|| caller.respond(&whole));
            answer.into_iter().for_each(|bytes| self.sender.push(peer, bytes));
            self.time_requests.pop_front();
        }
    }

    fn send_piece(&mut self, Requester { peer, caller }: Requester, wanted: Wanted) {
        let is_congested = Instant::now() < self.congested_until;
        if is_congested && !self.pieces.allows(peer.remote, wanted) {
            return self.gateway.metrics.note(Event::Shed);
        }
        let piece = self.gateway.uploaders.follower.committee_chain().piece(wanted);
        if is_congested {
            self.pieces.note_sent(peer.remote, wanted, &piece);
        }
        caller.respond(&piece).into_iter().for_each(|bytes| self.sender.push(peer, bytes));
    }

    /// Changes the shared table, and sends the resulting responses after releasing its lock.
    fn update(&mut self, change: impl FnOnce(&mut RequestTable)) {
        let mut table = self.table.lock();
        change(&mut table);
        let responses = table.poll_transmit();
        drop(table);
        responses.into_iter().for_each(|(peer, bytes)| self.sender.push(peer, bytes));
        self.sender.flush();
    }

    fn rest(&self) {
        match (self.deferred.is_empty(), self.is_idle()) {
            (false, _) => {}
            (true, false) => sleep(TICK),
            (true, true) => self.socket.wait(IDLE_TICK),
        }
    }

    fn is_idle(&self) -> bool {
        self.time_requests.is_empty() && self.table.lock().is_idle()
    }
}

pub(crate) fn hint(notice: Notice) -> Response {
    let wait_ms = if matches!(notice, Notice::Busy | Notice::Future) { RETRY_MS } else { 0 };
    Response::Hint { notice, wait_ms }
}
