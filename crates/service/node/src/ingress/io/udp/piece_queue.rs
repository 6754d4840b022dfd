//! Requests for pieces of a handover and for the time, while they wait for the link.
//!
//! Anyone may ask, and a meter that gets no answer is in no total of the next epoch. So there is no allowance that a
//! stranger could use up. Requests are dropped only when they come faster than the link carries their answers, and then
//! the cheapest go first: short ones, and those from an address that already has one waiting.

use crate::ingress::{PieceRequest, Public};
use gridsum_os::udp::Peer;
use gridsum_protocol::datagram::PIECE_BYTES_MAX;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};

/// One socket's share of the link answers this many in 0.7 s, which is well within a meter's timeout.
const REQUESTS_MAX: usize = 16_384;

#[derive(Default)]
pub(super) struct PieceQueue {
    requests: VecDeque<PieceRequest<Peer>>,
    /// How many of them each sender has.
    senders: HashMap<IpAddr, usize>,
}

impl PieceQueue {
    /// Queues a request, unless the part of the queue that is open to its kind is full.
    pub fn offer(&mut self, request: PieceRequest<Peer>) {
        let sender = sender(&request.from);
        let is_whole = match request.wanted {
            Public::Piece(wanted) => wanted.bytes == PIECE_BYTES_MAX,
            Public::Time { is_whole, .. } | Public::FreshTime { is_whole, .. } => is_whole,
        };
        let is_first = !self.senders.contains_key(&sender);
        let quarters = 1 + usize::from(is_first) + 2 * usize::from(is_whole);
        if self.requests.len() < REQUESTS_MAX / 4 * quarters {
            *self.senders.entry(sender).or_default() += 1;
            self.requests.push_back(request);
        }
    }

    pub fn pop(&mut self) -> Option<PieceRequest<Peer>> {
        let request = self.requests.pop_front()?;
        let sender = sender(&request.from);
        if let Some(others @ 1..) = self.senders.remove(&sender).map(|count| count - 1) {
            self.senders.insert(sender, others);
        }
        Some(request)
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }
}

/// Whoever has one IPv6 address has its whole /64.
fn sender(peer: &Peer) -> IpAddr {
    match peer.remote.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use gridsum_protocol::coap;
    use gridsum_protocol::datagram::{Request, Wanted};
    use std::net::{Ipv4Addr, SocketAddr};

    pub fn request(from: SocketAddr, bytes: usize) -> PieceRequest<Peer> {
        let wanted = Wanted { epoch: 1, offset: 0, bytes };
        let (caller, _) = coap::read_request(&coap::request(1, b"token", Request::handover(wanted))).unwrap();
        PieceRequest { from: from.into(), caller, wanted: Public::Piece(wanted) }
    }

    #[test]
    fn only_a_flood_of_whole_requests_from_forged_addresses_takes_a_meters_place() {
        let meter = SocketAddr::from(([192, 0, 2, 1], 5683));
        let one_host: fn(u32) -> SocketAddr = |n| ([198, 51, 100, 1], n as u16).into();
        let one_network: fn(u32) -> SocketAddr = |n| (Ipv6Addr::from_bits(1 << 125 | n as u128), 1).into();
        let forged: fn(u32) -> SocketAddr = |n| (Ipv4Addr::from_bits(n), 1).into();
        for (stranger, flood_bytes, meter_bytes, is_served) in [
            (one_host, 0, 0, true),
            (one_network, 0, 0, true),
            (forged, PIECE_BYTES_MAX - 1, PIECE_BYTES_MAX, true),
            (one_host, PIECE_BYTES_MAX, PIECE_BYTES_MAX, true),
            (one_network, PIECE_BYTES_MAX, PIECE_BYTES_MAX, true),
            (forged, PIECE_BYTES_MAX, PIECE_BYTES_MAX, false),
        ] {
            let mut queue = PieceQueue::default();
            (0..2 * REQUESTS_MAX as u32).for_each(|n| queue.offer(request(stranger(n), flood_bytes)));
            queue.offer(request(meter, meter_bytes));
            let served = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
            assert_eq!(served.iter().any(|it| it.from.remote == meter), is_served);
            assert!(served.len() <= REQUESTS_MAX && queue.senders.is_empty());
        }
    }
}
