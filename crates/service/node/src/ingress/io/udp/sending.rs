//! Sending answers to meters no faster than a link carries them.
//!
//! Verdicts come in thousands, with each sync of the disk, and in millions when a stalled round is decided. A datagram
//! does not wait for room as a stream does. It is dropped, and so are the peers' packets beside it, votes among them.
//!
//! When more is to be said than the link carries, what is *urgent* goes first: that which a meter's timer is running for. A meter
//! that misses it asks again, which needs another answer. One that has been told to wait can wait for its receipt.
//! Answers to requests for the time and for handovers have [shares](super::shares) of their own.

use super::piece_queue::PieceQueue;
use super::shares::{Kind, Shares};
use crate::ingress::{PieceRequest, Public};
use gridsum_os::udp::{Peer, Sender, Socket};
use gridsum_protocol::datagram::{PIECE_BYTES_MAX, Response};
use gridsum_protocol::{UnixMs, coap};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, vec};

/// What may be sent in a millisecond for each socket, and so for every four cores. On eight, that is nine tenths of the
/// datagrams and half of the bytes that the sizing table asks of the link. The bytes are the receipts of far more readings
/// than four cores verify. The datagrams are not, so more may go if the link has been seen to bring more.
const DATAGRAMS_PER_MS: usize = 56;
const BYTES_PER_MS: usize = 25_000;
/// A request whose receipt is slow draws about so many: a notice or a note, a further note, and the receipt.
const ANSWERS: usize = 3;
/// How much of a pause may be made up for at once. An interface's queue holds one or two thousand datagrams.
const BURST: Duration = Duration::from_millis(8);
/// What may wait, beside what is urgent. Meters whose answers are dropped beyond this ask again.
const QUEUED_BYTES_MAX: usize = 256 << 20;
/// What has waited this long is no longer urgent, since its meter's timer has run out. It would only make the next late too.
const URGENT_FOR: Duration = Duration::from_millis(250);
/// A note is no longer than this, and a receipt is.
const NOTE_BYTES_MAX: usize = 100;

type Responses = Vec<(Peer, Vec<u8>)>;
type Batch = vec::IntoIter<(Peer, Vec<u8>)>;

/// The way to the threads that send, one for each socket. They end when the last of these is dropped.
#[derive(Clone)]
pub(super) struct PacedSender {
    waiting: Arc<Mutex<Unsent>>,
    wakers: Vec<mpsc::SyncSender<()>>,
}

/// What waits for the link.
#[derive(Default)]
struct Unsent {
    /// Each batch with when it came.
    urgent: VecDeque<(Instant, Batch)>,
    rest: VecDeque<Batch>,
    count: usize,
    bytes: usize,
    times: PieceQueue,
    pieces: PieceQueue,
    shares: Shares,
    /// The latest second in which datagrams arrived, and how many did.
    arrivals: (u64, usize),
    /// The most that have arrived in one second.
    arrivals_max: usize,
    /// The link is busy before this second.
    busy_until: u64,
}

impl PacedSender {
    /// The sockets share one address, so any of them can answer what came to another. `cut` gives pieces, and the time.
    pub fn start(
        sockets: &[Socket],
        cut: impl Fn(&[Public]) -> Vec<Response> + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let (waiting, mut wakers) = (Arc::<Mutex<Unsent>>::default(), Vec::new());
        for socket in sockets {
            let (sender, (waker, woken)) = (Sender::new(socket), mpsc::sync_channel(1));
            let (waiting, cut, threads) = (waiting.clone(), cut.clone(), sockets.len());
            let run = move || run(sender, &woken, &waiting, threads, &cut);
            std::thread::Builder::new().name("udp-send".into()).spawn(run)?;
            wakers.push(waker);
        }
        Ok(Self { waiting, wakers })
    }

    /// Queues these without waiting.
    pub fn send(&self, responses: Responses) {
        self.send_at(Instant::now(), responses);
    }

    fn send_at(&self, now: Instant, responses: Responses) {
        let (urgent, rest): (Responses, _) = responses.into_iter().partition(|(_, bytes)| is_urgent(bytes));
        let mut waiting = self.waiting.lock();
        waiting.demote_stale(now);
        waiting.keep(rest.into_iter());
        if !urgent.is_empty() {
            waiting.add(&urgent);
            waiting.urgent.push_back((now, urgent.into_iter()));
        }
        if waiting.count > 0 {
            self.wake(&waiting);
        }
    }

    /// Whether no response waits for its turn.
    pub fn has_room(&self) -> bool {
        self.waiting.lock().count == 0
    }

    /// The least time that a receipt would now wait.
    pub fn backlog_ms(&self) -> u64 {
        let (waiting, threads) = (self.waiting.lock(), self.wakers.len().max(1));
        (waiting.count / (threads * waiting.datagrams_per_ms(threads))) as u64
    }

    /// Whether more requests have come in this second, or the last, than could have [`ANSWERS`] each.
    pub fn is_busy(&self) -> bool {
        let waiting = self.waiting.lock();
        waiting.arrivals.0 < waiting.busy_until
    }

    /// Queues these without waiting. Each is answered as things stand when its turn comes.
    pub fn send_pieces(&self, requests: Vec<PieceRequest<Peer>>) {
        let mut waiting = self.waiting.lock();
        for request in requests {
            let kind = if piece_bytes(&request) > 0 { Kind::Pieces } else { Kind::Times };
            waiting.requests(kind).offer(request);
        }
        self.wake(&waiting);
    }

    /// Notes that so many datagrams reached the machine at about this time.
    pub fn note_arrivals(&self, arrived_ms: UnixMs, count: usize) {
        let Unsent { arrivals, arrivals_max, busy_until, .. } = &mut *self.waiting.lock();
        *arrivals = (arrived_ms / 1000, 0).max(*arrivals);
        arrivals.1 += if arrivals.0 == arrived_ms / 1000 { count } else { 0 };
        *arrivals_max = arrivals.1.max(*arrivals_max);
        if arrivals.1 * ANSWERS > 1000 * DATAGRAMS_PER_MS * self.wakers.len().max(1) {
            *busy_until = arrivals.0 + 2;
        }
    }

    /// Wakes one thread for each [`BURST`] of work that waits.
    fn wake(&self, Unsent { count, bytes, times, pieces, .. }: &Unsent) {
        let (count, bytes) = (count + times.len() + pieces.len(), bytes + pieces.len() * PIECE_BYTES_MAX);
        let bursts = time_to_send(count, bytes, DATAGRAMS_PER_MS).as_micros() / BURST.as_micros();
        self.wakers.iter().take(1 + bursts as usize).for_each(|waker| _ = waker.try_send(()));
    }
}

impl Unsent {
    fn demote_stale(&mut self, now: Instant) {
        while let Some((_, batch)) = self.urgent.pop_front_if(|(since, _)| now >= *since + URGENT_FOR) {
            self.remove(batch.as_slice());
            self.keep(batch);
        }
    }

    /// Queues what is not urgent, if there is room.
    fn keep(&mut self, batch: Batch) {
        if batch.len() > 0 && self.bytes < QUEUED_BYTES_MAX {
            self.add(batch.as_slice());
            self.rest.push_back(batch);
        }
    }

    fn add(&mut self, responses: &[(Peer, Vec<u8>)]) {
        (self.count, self.bytes) = (self.count + responses.len(), self.bytes + memory(responses));
    }

    fn remove(&mut self, responses: &[(Peer, Vec<u8>)]) {
        (self.count, self.bytes) = (self.count - responses.len(), self.bytes - memory(responses));
    }

    fn requests(&mut self, kind: Kind) -> &mut PieceQueue {
        if matches!(kind, Kind::Times) { &mut self.times } else { &mut self.pieces }
    }

    /// At most so many of the oldest urgent responses, or else of the rest.
    fn take_responses(&mut self, count_max: usize) -> Responses {
        let oldest = self.urgent.front_mut().map(|(_, batch)| batch).or(self.rest.front_mut());
        let responses = Vec::from_iter(oldest.into_iter().flatten().take(count_max));
        self.urgent.pop_front_if(|(_, oldest)| oldest.len() == 0);
        self.rest.pop_front_if(|oldest| oldest.len() == 0);
        self.remove(&responses);
        responses
    }

    /// What each of so many threads may send in a millisecond.
    fn datagrams_per_ms(&self, threads: usize) -> usize {
        DATAGRAMS_PER_MS.max(self.arrivals_max / 1000 / threads)
    }
}

/// Whether it is a request's first response, or a note that follows that one and so may bring the quorum's tags.
fn is_urgent(response: &[u8]) -> bool {
    coap::earlier_responses(response) <= u8::from(response.len() <= NOTE_BYTES_MAX)
}

/// How much of a handover a request wants. A meter that lacks the time may begin by asking for none.
fn piece_bytes(request: &PieceRequest<Peer>) -> usize {
    if let Public::Piece(wanted) = request.wanted { wanted.bytes } else { 0 }
}

/// What a thread is to send next, if it may send so many datagrams in a millisecond. It is no more than that.
fn next(
    waiting: &Mutex<Unsent>,
    per_ms: usize,
    cut: &impl Fn(&[Public]) -> Vec<Response>,
) -> Option<Responses> {
    let mut unsent = waiting.lock();
    let Unsent { count, times, pieces, shares, .. } = &mut *unsent;
    let kind = shares.choose(|kind| match kind {
        Kind::Times => times.len() > 0,
        Kind::Responses => *count > 0,
        Kind::Pieces => pieces.len() > 0,
    })?;
    if matches!(kind, Kind::Responses) {
        let responses = unsent.take_responses(per_ms);
        unsent.shares.charge(kind, time_of(&responses, per_ms));
        return Some(responses);
    }
    let requests = Vec::from_iter(std::iter::from_fn(|| unsent.requests(kind).pop()).take(per_ms));
    // Other threads choose meanwhile, so what is known already is charged at once. A fresh time can be longer than that.
    let charged = time_to_send(requests.len(), requests.iter().map(piece_bytes).sum(), per_ms);
    unsent.shares.charge(kind, charged);
    drop(unsent);
    let responses = cut(&Vec::from_iter(requests.iter().map(|it| it.wanted)));
    let answer = |(it, response): (PieceRequest<Peer>, _)| Some((it.from, it.caller.respond(&response)?));
    let responses = requests.into_iter().zip(responses).filter_map(answer).collect();
    waiting.lock().shares.charge(kind, time_of(&responses, per_ms).saturating_sub(charged));
    Some(responses)
}

/// Sends through one socket, within that socket's share of the link.
fn run(
    mut sender: Sender,
    woken: &mpsc::Receiver<()>,
    waiting: &Mutex<Unsent>,
    threads: usize,
    cut: &impl Fn(&[Public]) -> Vec<Response>,
) {
    // When the link will have carried all that has been sent. This goes by the clock, since a sleep may take several
    // times as long as was asked.
    let mut free_at = Instant::now();
    for () in woken {
        loop {
            let per_ms = waiting.lock().datagrams_per_ms(threads);
            let Some(responses) = next(waiting, per_ms, cut) else { break };
            let took = time_of(&responses, per_ms);
            responses.into_iter().for_each(|(to, response)| sender.push(to, response));
            sender.flush();
            free_at = free_at.max(Instant::now()) + took;
            std::thread::sleep(free_at.saturating_duration_since(Instant::now() + BURST));
        }
    }
}

fn time_of(responses: &Responses, datagrams_per_ms: usize) -> Duration {
    time_to_send(responses.len(), responses.iter().map(|it| it.1.len()).sum(), datagrams_per_ms)
}

fn time_to_send(datagrams: usize, bytes: usize, datagrams_per_ms: usize) -> Duration {
    Duration::from_micros((datagrams * 1000 / datagrams_per_ms).max(bytes * 1000 / BYTES_PER_MS) as u64)
}

fn memory(responses: &[(Peer, Vec<u8>)]) -> usize {
    responses.iter().map(|response| size_of_val(response) + response.1.capacity()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ingress::io::udp::piece_queue::tests::request;
    use gridsum_protocol::datagram::{Request, Wanted};
    use std::net::SocketAddr;

    #[test]
    fn a_response_passes_requests_of_a_kind_that_has_just_had_its_turn() {
        let [stranger, meter] = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
        let outbox = PacedSender { waiting: Arc::default(), wakers: Vec::new() };
        let cut = |asked: &[Public]| vec![Response::Piece { total: 0, bytes: Vec::new() }; asked.len()];
        let sent = || Some(Vec::from_iter(next(&outbox.waiting, 2, &cut)?.iter().map(|it| it.0.remote)));
        outbox.send_pieces((0..3).map(|_| request(stranger, 0)).collect());
        assert_eq!(sent(), Some(vec![stranger; 2]));
        outbox.send(vec![(meter.into(), vec![0])]);
        assert_eq!([sent(), sent(), sent()], [Some(vec![meter]), Some(vec![stranger]), None]);
        assert_eq!(outbox.waiting.lock().bytes, 0);
    }

    fn time_request(from: SocketAddr) -> PieceRequest<Peer> {
        PieceRequest {
            wanted: Public::Time { is_whole: true, room_bytes: 0 },
            ..request(from, PIECE_BYTES_MAX)
        }
    }

    /// A meter that is back from an outage signs no reading until it has the time, and any handover that it missed.
    #[test]
    fn a_returning_meter_is_answered_before_a_backlog_of_receipts() {
        const RECEIPTS: usize = 2 * DATAGRAMS_PER_MS;
        let [socket] = &Socket::bind_many("127.0.0.1:0".parse().unwrap(), 1).unwrap()[..] else { panic!() };
        let meter = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (address, gate) = (meter.local_addr().unwrap(), Arc::new(std::sync::Barrier::new(2)));
        // The first answer keeps the sender's thread until all else is queued.
        let (once, held) = (Arc::new(std::sync::Once::new()), gate.clone());
        let cut = move |asked: &[Public]| {
            once.call_once(|| _ = [held.wait(), held.wait()]);
            vec![Response::Times(Vec::new()); asked.len()]
        };
        let outbox = PacedSender::start(std::slice::from_ref(socket), cut).unwrap();
        outbox.send_pieces(vec![time_request(address)]);
        gate.wait();
        outbox.send(vec![(address.into(), vec![0]); RECEIPTS]);
        outbox.send_pieces(vec![
            time_request(address),
            request(address, 0),
            request(address, PIECE_BYTES_MAX),
        ]);
        gate.wait();
        let lengths = Vec::from_iter((0..RECEIPTS + 4).map(|_| meter.recv(&mut [0; 100]).unwrap()));
        assert_eq!(lengths.iter().rev().position(|it| *it > 1).map(|it| it >= RECEIPTS / 2), Some(true));
    }

    #[test]
    fn strangers_get_half_of_the_link_at_most_and_no_kind_of_request_shuts_out_another() {
        let [receipt, time, piece] = [1, 2, 3].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
        let outbox = PacedSender { waiting: Arc::default(), wakers: Vec::new() };
        let cut = |asked: &[Public]| vec![Response::Times(Vec::new()); asked.len()];
        // Neither a long quiet time nor a long run of one kind earns anything. Receipts come in small batches.
        outbox.send(vec![(receipt.into(), vec![0]); 100_000]);
        while next(&outbox.waiting, DATAGRAMS_PER_MS, &cut).is_some() {}
        (0..4_000).for_each(|_| outbox.send(vec![(receipt.into(), vec![0; 300]); 5]));
        outbox.send_pieces(
            (0..6_000).flat_map(|_| [time_request(time), request(piece, PIECE_BYTES_MAX)]).collect(),
        );
        let sent = std::iter::from_fn(|| next(&outbox.waiting, DATAGRAMS_PER_MS, &cut)).flatten();
        let sent = Vec::from_iter(sent.map(|it| it.0.remote).take(7_400));
        let [receipts, times, pieces] =
            [receipt, time, piece].map(|to| sent.iter().filter(|it| **it == to).count());
        // A whole piece takes the link for as long as 2.3 receipts.
        assert!(receipts.abs_diff(4_000) < 100 && times.abs_diff(3_000) < 100, "{receipts}, {times}");
        assert!(pieces.abs_diff(430) < 100, "{pieces}");
    }

    #[test]
    fn long_answers_about_the_time_get_no_more_of_the_link_than_short_ones() {
        let [receipt, time] = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
        let outbox = PacedSender { waiting: Arc::default(), wakers: Vec::new() };
        // Each takes the link for as long as two receipts.
        let cut = |asked: &[Public]| vec![Response::Piece { total: 0, bytes: vec![0; 872] }; asked.len()];
        outbox.send(vec![(receipt.into(), vec![0]); 10_000]);
        outbox.send_pieces((0..6_000).map(|_| time_request(time)).collect());
        let sent = std::iter::from_fn(|| next(&outbox.waiting, DATAGRAMS_PER_MS, &cut)).flatten();
        let times = sent.take(5_500).filter(|it| it.0.remote == time).count();
        assert!(times.abs_diff(1_500) < 100, "{times}");
    }

    #[test]
    fn what_keeps_a_meter_quiet_passes_the_receipts_until_it_is_too_late_for_that() {
        // Each goes to the port that is its place in the order of sending.
        let response = |port: u16, earlier: usize, bytes: usize| {
            let request =
                coap::observe(1, b"token", Request::handover(Wanted { epoch: 1, offset: 0, bytes: 500 }));
            let (mut caller, piece) = (coap::read_request(&request).unwrap().0, |bytes| Response::Piece {
                total: 0,
                bytes: vec![0; bytes],
            });
            (0..earlier).for_each(|_| drop(caller.respond_for_now(&piece(0))));
            (SocketAddr::from(([192, 0, 2, 1], port)).into(), caller.respond(&piece(bytes)).unwrap())
        };
        let (outbox, now) = (PacedSender { waiting: Arc::default(), wakers: Vec::new() }, Instant::now());
        outbox.send_at(now, vec![response(4, 1, 340), response(5, 2, 50), response(6, 0, 10)]);
        outbox.send_at(now + URGENT_FOR, vec![response(7, 1, 340), response(1, 0, 340), response(2, 1, 50)]);
        outbox.send_at(now + URGENT_FOR, vec![response(3, 0, 10)]);
        let sent = std::iter::from_fn(|| next(&outbox.waiting, 2, &|_| Vec::new())).flatten();
        assert_eq!(Vec::from_iter(sent.map(|it| it.0.remote.port())), [1, 2, 3, 4, 5, 6, 7]);

        outbox.send(vec![response(1, 1, 340); 100 * DATAGRAMS_PER_MS]);
        assert_eq!(outbox.backlog_ms(), 100);
    }

    #[test]
    fn answers_may_leave_as_fast_as_datagrams_have_arrived_and_not_as_fast_as_they_were_read() {
        let outbox = PacedSender { waiting: Arc::default(), wakers: Vec::new() };
        let pace_after = |arrivals: &[(UnixMs, usize)]| {
            arrivals.iter().for_each(|&(arrived_ms, count)| outbox.note_arrivals(arrived_ms, count));
            outbox.waiting.lock().datagrams_per_ms(2)
        };
        assert_eq!(pace_after(&[(1_000, 80_000), (3_000, 80_000), (2_000, 80_000)]), DATAGRAMS_PER_MS);
        assert_eq!(pace_after(&[(3_999, 120_000), (4_000, 1)]), 100);
    }

    #[test]
    fn a_link_is_busy_until_a_whole_second_has_brought_few_requests() {
        let outbox = PacedSender { waiting: Arc::default(), wakers: Vec::new() };
        let is_busy =
            [(1_000, 18_000), (2_000, 19_000), (3_000, 1), (4_000, 1)].map(|(arrived_ms, count)| {
                outbox.note_arrivals(arrived_ms, count);
                outbox.is_busy()
            });
        assert_eq!(is_busy, [false, true, true, false]);
    }
}
