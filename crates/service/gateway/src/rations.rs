//! Two kinds of parcel that could be used to starve the rest, and how many of each pass in a second.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::time::{Duration, Instant};

/// Parcels share an upload only with others of their interval. So one for an old interval may cost seven requests,
/// and it can bring nothing but a receipt.
const OLD_PARCELS: u32 = 1000;
/// A parcel goes out seven times, so a flood fills the way to the operators long before the way in. While that is
/// full, addresses share it equally. A meter needs one.
const PARCELS_PER_ADDRESS: u32 = 4;

/// Whose share a parcel comes out of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Origin {
    /// A datagram's IPv4 address, or its IPv6 /64.
    Address(IpAddr),
    /// The party behind an HTTP request. A datagram with a forged address cannot use up its share.
    Caller(u64),
}

impl From<IpAddr> for Origin {
    fn from(address: IpAddr) -> Self {
        Self::Address(match address.to_canonical() {
            IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() & u128::MAX << 64).into(),
            v4 => v4,
        })
    }
}

#[derive(Default)]
pub(crate) struct Rations {
    since: Option<Instant>,
    old: u32,
    /// It has no more entries than parcels can be read in a second.
    by_origin: HashMap<Origin, u32>,
}

impl Rations {
    pub fn allow_old(&mut self, now: Instant) -> bool {
        self.renew(now);
        take(&mut self.old, OLD_PARCELS)
    }

    pub fn allow_from(&mut self, now: Instant, origin: Origin) -> bool {
        self.renew(now);
        take(self.by_origin.entry(origin).or_default(), PARCELS_PER_ADDRESS)
    }

    fn renew(&mut self, now: Instant) {
        if self.since.is_none_or(|since| now - since >= Duration::from_secs(1)) {
            *self = Self { since: Some(now), ..Self::default() };
        }
    }
}

fn take(used: &mut u32, most: u32) -> bool {
    *used = used.saturating_add(1);
    *used <= most
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_uses_only_its_own_share_and_gets_a_new_one_each_second() {
        let (mut rations, now) = (Rations::default(), Instant::now());
        let network = |host| IpAddr::from([0x2001, 0xdb8, 0, 0, 0, 0, 0, host]);
        assert_eq!((0..100).filter(|&host| rations.allow_from(now, network(host).into())).count(), 4);
        assert!(rations.allow_from(now, IpAddr::from([10, 0, 0, 1]).into()));
        assert!(rations.allow_from(now + Duration::from_secs(1), network(0).into()));
    }
}
