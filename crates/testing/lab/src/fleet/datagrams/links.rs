//! The links that districts' meters share: each has one rate and one queue, for both directions together.

use crate::record::LinkUsage;
use crate::scenario::{DistrictLink, Scenario};
use foldhash::HashMap;
use gridsum_meter::exchange::{SharedLink, Token};
use gridsum_protocol::{MeterId, UnixMs, coap};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

/// All of a scenario's, in its order. Every thread that plays meters uses the same.
#[derive(Default)]
pub(crate) struct Links {
    links: Vec<Link>,
    of_meter: HashMap<MeterId, u32>,
}

pub(crate) struct Link {
    /// Its position among the scenario's.
    pub number: usize,
    /// What its meters are told of it.
    pub setting: SharedLink,
    kbit_s: f64,
    queue_us: u64,
    /// When it will have sent all that waits, in Unix microseconds, and what it has been given.
    state: Mutex<(u64, LinkUsage)>,
}

impl Links {
    pub fn new(scenario: &Scenario) -> Self {
        let numbers = scenario.link_numbers();
        let of_meter = scenario.meters.iter().filter_map(|it| Some((it.id, numbers[it.district]? as u32)));
        let mut sizes = vec![0; scenario.districts.len()];
        scenario.meters.iter().for_each(|meter| sizes[meter.district] += 1);
        let link = |(number, &DistrictLink { district, kbit_s, queue_ms })| Link {
            number,
            // Only the ratio matters, and a rate may have a fraction.
            setting: SharedLink { kbit_s: ((16.0 * kbit_s) as u32).max(1), meters: 16 * sizes[district] },
            kbit_s,
            queue_us: queue_ms.cast_unsigned() * 1000,
            state: Mutex::new((0, LinkUsage { number, ..LinkUsage::default() })),
        };
        Self { links: scenario.links.iter().enumerate().map(link).collect(), of_meter: of_meter.collect() }
    }

    pub fn of(&self, meter: MeterId) -> Option<&Link> {
        self.of_meter.get(&meter).map(|&number| &self.links[number as usize])
    }

    /// Of those that have been used.
    pub fn usage(&self) -> Vec<LinkUsage> {
        let usage = self.links.iter().map(|link| link.state.lock().1);
        usage.filter(|usage| usage.bytes_up > 0).collect()
    }
}

impl Link {
    /// Returns when the last bit of a packet will have crossed, unless it would wait too long for its turn.
    fn admit(&self, now: UnixMs, bytes: u64, is_up: bool) -> Option<UnixMs> {
        let (now_us, (free_us, usage)) = (now * 1000, &mut *self.state.lock());
        if *free_us > now_us + self.queue_us {
            usage.dropped += 1;
            return None;
        }
        *free_us = now_us.max(*free_us) + (bytes as f64 * 8000.0 / self.kbit_s).round() as u64;
        *(if is_up { &mut usage.bytes_up } else { &mut usage.bytes_down }) += bytes;
        Some(free_us.div_ceil(1000))
    }
}

/// One thread's datagrams that are on a link. It knows a datagram's link by its CoAP token, which the answer repeats.
pub(super) struct Crossings<T> {
    pub links: Arc<Links>,
    of_token: HashMap<Token, u32>,
    /// The token of the last request with each message id from each link. An empty acknowledgement has only that id.
    of_message: HashMap<(IpAddr, u16), Token>,
    /// By when they will have crossed, and then in order.
    queued: BTreeMap<(UnixMs, u64), T>,
    queued_so_far: u64,
}

impl<T> Crossings<T> {
    pub fn new(links: Arc<Links>) -> Self {
        let (of_token, of_message, queued, queued_so_far) = Default::default();
        Self { links, of_token, of_message, queued, queued_so_far }
    }

    pub fn attach(&mut self, token: Token, meter: MeterId) {
        self.of_token.extend(self.links.of_meter.get(&meter).map(|&number| (token, number)));
    }

    pub fn link_of(&self, token: Option<Token>) -> Option<usize> {
        self.of_token.get(&token?).map(|&number| number as usize)
    }

    /// The address by which a gateway knows this request's link.
    pub fn source_of(&mut self, token: Option<Token>, request: &[u8]) -> Option<IpAddr> {
        let source = DistrictLink::source(self.link_of(token)?).into();
        self.of_message.insert((source, coap::message_id(request)?), token?);
        Some(source)
    }

    /// The token of the request that a datagram to this address answers.
    pub fn token_of(&self, to: Option<IpAddr>, answer: &[u8]) -> Option<Token> {
        token(answer).or_else(|| self.of_message.get(&(to?, coap::acknowledged_id(answer)?)).copied())
    }

    pub fn enter(&mut self, link: usize, now: UnixMs, bytes: u64, is_up: bool, datagram: T) {
        if let Some(due) = self.links.links[link].admit(now, bytes, is_up) {
            self.queued_so_far += 1;
            self.queued.insert((due, self.queued_so_far), datagram);
        }
    }

    /// A datagram that has crossed by now, and when it did.
    pub fn leave(&mut self, now: UnixMs) -> Option<(UnixMs, T)> {
        let ((due, _), datagram) = self.queued.first_entry().filter(|it| it.key().0 <= now)?.remove_entry();
        Some((due, datagram))
    }

    pub fn next_due(&self) -> Option<UnixMs> {
        self.queued.first_key_value().map(|((due, _), _)| *due)
    }
}

pub(super) fn token(datagram: &[u8]) -> Option<Token> {
    coap::token(datagram)?.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_directions_wait_in_one_queue_which_drops_what_would_wait_too_long() {
        let setting = SharedLink { kbit_s: 80, meters: 1 };
        let link = Link { number: 0, setting, kbit_s: 80.0, queue_us: 150_000, state: Mutex::default() };
        let offer = |now, is_up| link.admit(now, 1000, is_up);
        assert_eq!([offer(0, true), offer(0, false), offer(49, true)], [Some(100), Some(200), None]);
        assert_eq!([offer(50, true), offer(1000, true)], [Some(300), Some(1100)]);
        let usage = link.state.lock().1;
        assert_eq!((usage.bytes_up, usage.bytes_down, usage.dropped), (3000, 1000, 1));
    }
}
