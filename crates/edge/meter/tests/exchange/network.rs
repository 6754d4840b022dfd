//! A link that loses, repeats and delays datagrams, between one meter and whoever answers it.

use gridsum_meter::exchange::{Direct, Relayed, ViaGateway};
use gridsum_protocol::datagram::{Relay, Request};
use gridsum_protocol::{Operator, UnixMs, coap};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// IPv4's and UDP's.
const HEADER_BYTES: usize = 28;
const PROBE_BYTES_MAX: usize = 120;

/// Any exchange. A gateway goes by the number 1.
pub trait Exchange {
    fn poll_transmit(&mut self, now: UnixMs) -> Option<(Operator, Vec<u8>)>;
    fn poll_timeout(&self) -> Option<UnixMs>;
    fn handle(&mut self, now: UnixMs, datagram: &[u8]);
}

#[derive(Clone, Copy, Default)]
pub struct Link {
    /// The chance of each, in each direction.
    pub loss: f64,
    pub duplication: f64,
    /// One way. Up to `jitter_ms` is added to each datagram, which reorders them.
    pub delay_ms: u64,
    pub jitter_ms: u64,
    pub seed: u64,
}

/// What a meter sent, and how many bytes its link carried.
#[derive(Default)]
pub struct Log {
    pub sent: Vec<Sent>,
    pub bytes: usize,
}

pub struct Sent {
    pub at: UnixMs,
    pub to: Operator,
    pub has_report: bool,
    pub is_probe: bool,
}

impl Link {
    pub const GOOD: Self = Self { loss: 0.0, duplication: 0.0, delay_ms: 20, jitter_ms: 10, seed: 0 };

    /// Runs an exchange over `span` at most. `serve` gives the responses to a request, each with when it leaves.
    pub fn run<R: IntoIterator<Item = (UnixMs, Vec<u8>)>>(
        self,
        exchange: &mut impl Exchange,
        span: std::ops::Range<UnixMs>,
        mut serve: impl FnMut(Operator, UnixMs, &[u8]) -> R,
    ) -> Log {
        let (mut rng, mut log, mut now) = (StdRng::seed_from_u64(self.seed), Log::default(), span.start);
        // The meter is `None`.
        let mut flying = BinaryHeap::<Reverse<(UnixMs, Option<Operator>, Vec<u8>)>>::new();
        let mut send = |flying: &mut BinaryHeap<_>, at: UnixMs, to, datagram: Vec<u8>| {
            log.bytes += HEADER_BYTES + datagram.len();
            for _ in 0..1 + usize::from(rng.random_bool(self.duplication)) {
                let arrival = at + self.delay_ms + rng.random_range(0..=self.jitter_ms);
                flying
                    .extend((!rng.random_bool(self.loss)).then(|| Reverse((arrival, to, datagram.clone()))));
            }
        };
        while now < span.end {
            while let Some((to, datagram)) = exchange.poll_transmit(now) {
                let (_, request) = coap::read_request(&datagram).unwrap();
                let has_report = has_report(&request);
                log.sent.push(Sent { at: now, to, has_report, is_probe: datagram.len() <= PROBE_BYTES_MAX });
                send(&mut flying, now, Some(to), datagram);
            }
            let Some(due) = exchange.poll_timeout() else { break };
            assert!(due > now, "a meter that has nothing to send must be able to sleep");
            if flying.peek().is_none_or(|Reverse((arrival, ..))| *arrival > due) {
                now = due;
                continue;
            }
            let Reverse((arrival, to, datagram)) = flying.pop().unwrap();
            now = arrival;
            match to {
                None => exchange.handle(now, &datagram),
                Some(server) => serve(server, now, &datagram)
                    .into_iter()
                    .for_each(|(at, response)| send(&mut flying, at, None, response)),
            }
        }
        log
    }
}

impl Log {
    pub fn to(&self, operator: u8) -> impl Iterator<Item = &Sent> {
        self.sent.iter().filter(move |sent| sent.to == Operator(operator))
    }

    /// How many datagrams carried the report, and how many were polls.
    pub fn counts(&self) -> (usize, usize) {
        let reports = self.sent.iter().filter(|sent| sent.has_report).count();
        (reports, self.sent.len() - reports)
    }
}

impl Exchange for Direct {
    fn poll_transmit(&mut self, now: UnixMs) -> Option<(Operator, Vec<u8>)> {
        self.poll_transmit(now)
    }

    fn poll_timeout(&self) -> Option<UnixMs> {
        self.poll_timeout()
    }

    fn handle(&mut self, now: UnixMs, datagram: &[u8]) {
        self.handle(now, datagram);
    }
}

pub fn has_report(request: &Request) -> bool {
    matches!(
        request,
        Request::Report(..) | Request::Parcel(_) | Request::Relay(Relay { report: Some(_), .. })
    )
}

impl Exchange for Relayed {
    fn poll_transmit(&mut self, now: UnixMs) -> Option<(Operator, Vec<u8>)> {
        self.poll_transmit(now)
    }

    fn poll_timeout(&self) -> Option<UnixMs> {
        self.poll_timeout()
    }

    fn handle(&mut self, now: UnixMs, datagram: &[u8]) {
        self.handle(now, datagram);
    }
}

impl Exchange for ViaGateway {
    fn poll_transmit(&mut self, now: UnixMs) -> Option<(Operator, Vec<u8>)> {
        Some((Operator(1), self.poll_transmit(now)?))
    }

    fn poll_timeout(&self) -> Option<UnixMs> {
        self.poll_timeout()
    }

    fn handle(&mut self, now: UnixMs, datagram: &[u8]) {
        self.handle(now, datagram);
    }
}
