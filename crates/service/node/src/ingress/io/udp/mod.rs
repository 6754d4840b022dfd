//! A node's UDP sockets, in pairs: one for first copies, and one for the rest. Each pair has a thread that only reads, one that signs the answers, and one that sends. They share a relay.

mod buffers;
mod early;
mod piece_queue;
mod sending;
mod shares;
mod stamps;
mod steering;

use crate::ingress::{DatagramIntake, Relay, Stamp};
use crate::worker::Worker;
use crate::worker::runtime::Context;
use commonware_runtime::{Spawner, Supervisor};
use early::{EarlyReader, Kept};
use gridsum_http::Counts;
use gridsum_os::udp::{BATCH_DATAGRAMS, Peer, Socket};
use gridsum_protocol::UnixMs;
use sending::PacedSender;
use stamps::SteadyReceiver;
use std::collections::VecDeque;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// One reader takes in reports about as fast as this many cores verify them.
const CORES_PER_READER: usize = 4;
const READERS_MAX: usize = 8;
/// A reader that is behind takes so many batches of first copies for each one of the rest. It cannot leave the rest until those
/// are done, since a flood could then keep admission open.
const FIRSTS_BATCHES: usize = 4;
/// How long a reader sleeps between reads, so that datagrams are read in batches. Waking for each would cost more than
/// all else that is done with it. This is also how long a socket can delay the end of admission.
const GATHER: Duration = Duration::from_millis(20);
/// The rate of a gigabit link. A socket whose buffer would fill at that rate in less than [`GATHER`] is read more
/// often.
const LINK_BYTES_PER_US: usize = 125;
/// While datagrams keep coming, those that have been read are handed on this often.
const FLUSH: Duration = Duration::from_millis(5);

/// The memory for the first copies that come while the node starts, and for the rest.
const EARLY_BYTES_MAX: [usize; 2] = [256 << 20, 64 << 20];

/// Readers have a raised priority. Verification can wait, whereas datagrams that overflow a socket's buffer are lost.
const READER_NICENESS: i32 = -10;

/// Sockets that share one address.
pub(crate) struct Sockets {
    pairs: Vec<([Socket; 2], [EarlyReader; 2])>,
}

impl Sockets {
    /// What comes from now on is kept for [`Self::serve`]. What the kernel drops shows in `counts`.
    pub fn bind(counts: &Counts, address: std::net::SocketAddr, cores: NonZeroUsize) -> anyhow::Result<Self> {
        let count = cores.get().div_ceil(CORES_PER_READER).min(READERS_MAX);
        let sockets = counts.bind_datagrams(address, 2 * count)?;
        if let Err(error) = sockets[0].steer(&steering::program(count as u32)) {
            tracing::warn!(%error, "this kernel cannot steer datagrams, so in a pause repeats may crowd out reports");
        }
        let pair = |index: usize| {
            let pair = [index, count + index].map(|it| sockets[it].clone());
            let early = |kind: usize| EarlyReader::start(pair[kind].clone(), EARLY_BYTES_MAX[kind] / count);
            let early = [early(0)?, early(1)?];
            io::Result::Ok((pair, early))
        };
        Ok(Self { pairs: (0..count).map(pair).collect::<io::Result<_>>()? })
    }

    /// Serves until a socket fails. `unread` is a stamp that covers the datagrams which already wait in the sockets.
    pub async fn serve(
        self,
        context: Context,
        worker: &Arc<Worker<Context>>,
        unread: Stamp,
    ) -> io::Result<()> {
        let (failed, mut failures) = tokio::sync::mpsc::channel(1);
        let (relay, server) = (Relay::new(worker.ingress.clone()), worker.clone());
        let senders = Vec::from_iter(self.pairs.iter().map(|([socket, _], _)| socket.clone()));
        let outbox = PacedSender::start(&senders, move |wanted| server.answer_public(wanted))?;
        let router = worker.router.clone();
        context.child("buffers").spawn(|context| buffers::run(context, senders, move || router.meters()));
        for (pair, early) in self.pairs {
            let [pieces, link, paced, outbox] = [(); 4].map(|()| outbox.clone());
            let (intake, responder) = DatagramIntake::new(&relay, move |asked| pieces.send_pieces(asked));
            let intake = intake.with_link_gauge(move || link.has_room());
            let respond = |_| responder.run(move |responses| outbox.send(responses));
            context.child("responder").dedicated().spawn(respond);
            let (worker, stamp, failed) = (worker.clone(), unread.clone(), failed.clone());
            std::thread::Builder::new().name("udp".into()).spawn(move || {
                crate::worker::cores::be_nice(READER_NICENESS);
                if let Err(error) = read(&pair, early, &worker, (intake, paced), stamp, || failed.is_closed())
                {
                    let _ = failed.try_send(error);
                }
            })?;
        }
        context
            .child("relay")
            .dedicated()
            .spawn(|context| relay.run(context, move |responses| outbox.send(responses)));
        drop((failed, unread));
        Err(failures.recv().await.unwrap_or_else(|| io::Error::other("its threads have ended")))
    }
}

/// One socket, as its reader has it.
struct Inlet {
    /// What came while the node started.
    early: VecDeque<Kept>,
    receiver: SteadyReceiver,
    /// All that came to it before this time of the worker's has been taken.
    read_until: UnixMs,
}

impl Inlet {
    /// Hands a batch to the intake. Returns its length, and whether nothing is left.
    fn take(
        &mut self,
        worker: &Worker<Context>,
        intake: &mut DatagramIntake<Context, Peer>,
    ) -> io::Result<(usize, bool)> {
        let (began, early) =
            (worker.now(), Vec::from_iter(self.early.drain(..self.early.len().min(BATCH_DATAGRAMS))));
        let (is_drained, batch) = match early.is_empty() {
            true => self.receiver.read().map(|(is_drained, batch)| (is_drained, Vec::from_iter(batch)))?,
            false => (false, early.iter().map(Kept::datagram).collect()),
        };
        // The worker may not be following the wall clock, so only a datagram's age is used.
        let (monotonic_ms, now) = (gridsum_os::clock::monotonic_ms(), worker.now());
        intake.take_all(batch.iter().map(|datagram| {
            self.read_until = now.saturating_sub(monotonic_ms.saturating_sub(datagram.arrived_ms));
            (datagram.from, self.read_until, datagram.bytes)
        }));
        if is_drained {
            self.read_until = began;
        }
        Ok((batch.len(), is_drained))
    }
}

/// Reads a socket of each kind until it is stopped. The kernel stamps each datagram as it arrives, so the time that it spends in
/// a socket does not make it late.
fn read(
    [firsts, rest]: &[Socket; 2],
    early: [EarlyReader; 2],
    worker: &Worker<Context>,
    (mut intake, paced): (DatagramIntake<Context, Peer>, PacedSender),
    mut stamp: Stamp,
    is_stopped: impl Fn() -> bool,
) -> io::Result<()> {
    let gather =
        GATHER.min(Duration::from_micros((firsts.receive_buffer_bytes() / LINK_BYTES_PER_US) as u64));
    let [one, other] = early
        .map(|it| it.finish().map(|(early, receiver)| Inlet { early, receiver, read_until: stamp.time() }));
    let (mut inlets, mut flushed, mut was_drained) = ([one?, other?], Instant::now(), true);
    while !is_stopped() {
        let (mut is_drained, mut is_idle) = (true, true);
        for (inlet, batches) in inlets.iter_mut().zip([FIRSTS_BATCHES, 1]) {
            for left in (0..batches).rev() {
                let (count, is_empty) = inlet.take(worker, &mut intake)?;
                paced.note_arrivals(inlet.read_until, count);
                is_idle &= count == 0;
                if is_empty || left == 0 {
                    is_drained &= is_empty;
                    break;
                }
            }
        }
        if is_drained || flushed.elapsed() >= FLUSH {
            // It is behind if it has read from one flush to the next, and there is still more.
            let is_behind = !std::mem::replace(&mut was_drained, is_drained) && !is_drained;
            if is_behind {
                intake.flush_in_haste()
            } else {
                intake.flush()
            }
            worker.ingress.note_sending_backlog(paced.backlog_ms());
            worker.ingress.note_link_busy(paced.is_busy());
            stamp.advance(inlets[0].read_until.min(inlets[1].read_until));
            flushed = Instant::now();
        }
        match (is_drained, is_idle && gather < GATHER) {
            (true, true) => firsts.wait_with(rest, GATHER),
            (true, false) => std::thread::sleep(gather),
            (false, _) => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_meter::exchange::counter_at;
    use gridsum_os::udp::Receiver;
    use gridsum_protocol::coap;
    use gridsum_protocol::datagram::{Credential, Request};
    use gridsum_protocol::schedule::Schedule;

    const METERS: usize = 30;
    const LOOPBACK: &str = "127.0.0.1:0";

    #[test]
    fn repeats_that_come_during_a_pause_crowd_out_no_first_copy() {
        assert_eq!(first_copies_kept(coap::non_confirmable), METERS);
    }

    #[test]
    #[should_panic(expected = "known issue: long-pause-overflows-socket")]
    fn nor_do_repeats_that_pass_for_first_copies() {
        assert_eq!(first_copies_kept(|it| it), METERS, "known issue: long-pause-overflows-socket");
    }

    /// Each meter sends six unmarked copies, which is several times what the first buffer holds.
    #[test]
    #[ignore = "needs CAP_NET_ADMIN"]
    fn a_pause_loses_no_first_copy_of_a_large_roster_of_older_meters() {
        const METERS: usize = 25_000;
        let sockets = unread_sockets();
        assert!(buffers::fit(&sockets[..1], METERS, 8 << 30));
        let sender = std::net::UdpSocket::bind(LOOPBACK).unwrap();
        (0..6 * METERS)
            .for_each(|it| _ = sender.send_to(&copy(it / 6, it % 6, 342), sockets[0].local_addr()));
        assert_eq!(read_all(&sockets).len(), 6 * METERS);
    }

    fn unread_sockets() -> [Socket; 2] {
        let (sockets, early) =
            Sockets::bind(&Counts::default(), LOOPBACK.parse().unwrap(), NonZeroUsize::MIN)
                .unwrap()
                .pairs
                .remove(0);
        early.into_iter().for_each(|reader| drop(reader.finish().unwrap()));
        sockets
    }

    /// Counters go by the clock, so a later meter's first copy has a higher one than an earlier meter's repeats.
    fn copy(meter: usize, repeats: usize, bytes: usize) -> Vec<u8> {
        let first = counter_at(&Schedule::new(0, 900_000, 60_000), 0, 1_000 * meter as u64);
        let credential = Credential { counter: first + repeats as u32, ticket: Default::default() };
        let report = Request::report(credential, &vec![meter as u8; bytes]);
        coap::observe(credential.counter as u16, b"token", report)
    }

    fn read_all(sockets: &[Socket]) -> Vec<Vec<u8>> {
        let mut all = Vec::new();
        for socket in sockets {
            let (mut receiver, mut is_drained) = (Receiver::new(socket), false);
            while !is_drained {
                let batch = receiver.read().unwrap();
                is_drained = batch.drained();
                all.extend(batch.map(|datagram| datagram.bytes.to_vec()));
            }
        }
        all
    }

    /// Nothing reads, as in a pause. The repeats are sure to be more than the buffer, whatever the kernel grants.
    fn first_copies_kept(mark: fn(Vec<u8>) -> Vec<u8>) -> usize {
        let (sockets, sender) = (unread_sockets(), std::net::UdpSocket::bind(LOOPBACK).unwrap());
        let firsts = Vec::from_iter((0..METERS).map(|meter| copy(meter, 0, 1000)));
        for (meter, first) in firsts.iter().enumerate() {
            sender.send_to(first, sockets[0].local_addr()).unwrap();
            for repeats in 1..=3 * Socket::BUFFER_BYTES / first.len() / METERS {
                sender.send_to(&mark(copy(meter, repeats, 1000)), sockets[0].local_addr()).unwrap();
            }
        }
        let first_copies = read_all(&sockets).iter().filter(|it| firsts.contains(it)).count();
        assert!(first_copies > 0 && sockets.iter().any(|it| it.dropped().unwrap() > 0));
        first_copies
    }
}
