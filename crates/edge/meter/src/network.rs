//! Where a device's datagrams go.

use crate::exchange::{SharedLink, Token, quiet_ms};
use alloc::string::String;
use alloc::vec::Vec;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::HANDOVER_BYTES_USUAL;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Operator, Slice, UnixMs};

/// The routes by which a device reaches the committee, and the limits on using them.
#[derive(Clone, Debug)]
pub struct Network {
    /// The gateways, which are tried in order.
    pub gateways: Vec<Address>,
    /// Whether the operators are tried after them. Whoever controls a meter's only route can keep it out of totals.
    pub direct: bool,
    /// The utility's office, if statements may go straight to it as well as through the gateways.
    pub office: Option<Address>,
    /// The link that the device shares with other meters, if that is thin enough to matter.
    pub link: Option<SharedLink>,
    /// How long the device goes on sending one report before it gives up for the time being.
    pub patience_ms: u64,
    /// How many older reports may be on their way beside the newest. That happens only where the cutoff is longer than an
    /// interval. Each takes up to 4 KB, so firmware has room for one. A report that finds no room is made again later.
    pub replaced_max: usize,
    /// The longest handover that is fetched, which bounds what a liar can make the device allocate: about four times this.
    /// Seven operators' takes about 3 kB with one worker each, and about 0.7 kB for each further one.
    pub handover_bytes_max: usize,
}

/// Whom a meter can ask for a handover. They are numbered with the gateways first.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sources {
    pub all: usize,
    pub gateways: usize,
    /// `f + 1`.
    pub witnesses: usize,
}

impl Network {
    pub(crate) fn routes(&self) -> usize {
        self.gateways.len() + usize::from(self.direct)
    }

    #[inline(never)]
    pub(crate) fn is_tight(&self, schedule: &Schedule) -> bool {
        self.link.is_some_and(|link| link.is_tight(schedule))
    }

    /// The link on which a live reading and its requests for the time must leave room, if any.
    ///
    /// A tight one is always spared, and any other unless `is_eager`. A meter that was told of none may be on the fullest.
    #[inline(never)]
    pub(crate) fn link_to_spare(&self, schedule: &Schedule, is_eager: bool) -> Option<SharedLink> {
        let is_spared = self.is_tight(schedule) || (!is_eager && quiet_ms(schedule).is_some());
        is_spared.then(|| self.link.unwrap_or(SharedLink::fullest(schedule)))
    }

    /// The servers that can be asked for this committee's handover.
    #[inline(never)]
    pub(crate) fn sources(&self, committee: &Committee) -> Sources {
        let (gateways, threshold) = (self.gateways.len(), committee.threshold());
        let all = gateways + if self.direct { threshold.size() } else { 0 };
        Sources { all, gateways, witnesses: threshold.witnesses() }
    }
}

impl Default for Network {
    fn default() -> Self {
        Self {
            gateways: Vec::new(),
            direct: true,
            office: None,
            link: None,
            patience_ms: 180_000,
            replaced_max: 1,
            handover_bytes_max: HANDOVER_BYTES_USUAL,
        }
    }
}

/// A datagram to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// Whom it is for.
    pub to: Address,
    /// At most [`gridsum_protocol::datagram::DATAGRAM_BYTES_MAX`].
    pub datagram: Vec<u8>,
}

/// What a device made of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reception {
    /// It did not have the token of a request that is open.
    Unasked,
    /// It was about a report or the time, but did not verify or said nothing new. So it does not show that the server is there.
    Doubted,
    /// It was taken as the server's answer.
    Believed,
}

/// A server's UDP port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// A name or an IP address, without brackets.
    pub host: String,
    /// The port's number.
    pub port: u16,
}

impl Address {
    /// A server takes datagrams at the host and port number of its URL.
    pub fn from_url(url: &str) -> Option<Self> {
        let mut schemes = [("https://", 443), ("http://", 80), ("coap://", 5683)].into_iter();
        let (rest, usual_port) =
            schemes.find_map(|(scheme, port)| Some((url.strip_prefix(scheme)?, port)))?;
        // Searching for a character takes more flash than for a byte.
        let end = rest.bytes().position(|it| it == b'/').unwrap_or(rest.len());
        Self::from_authority(rest.get(..end)?, usual_port)
    }

    /// Reads `host` or `host:port`. An IPv6 address stands in brackets.
    pub fn from_authority(authority: &str, usual_port: u16) -> Option<Self> {
        let (host, port) =
            match authority.bytes().rposition(|it| it == b':').filter(|_| !authority.ends_with("]")) {
                Some(colon) => (authority.get(..colon)?, authority.get(colon + 1..)?.parse().ok()?),
                None => (authority, usual_port),
            };
        let host = host.strip_prefix("[").and_then(|host| host.strip_suffix("]")).unwrap_or(host);
        (!host.is_empty()).then(|| Self { host: host.into(), port })
    }

    pub(crate) fn of(committee: &Committee, operator: Operator, slice: Slice) -> Option<Self> {
        Self::from_url(&committee.worker(operator, slice)?.url)
    }
}

/// When the next request may leave, by the device's budget.
#[derive(Clone, Copy, Default)]
pub(crate) struct Opens {
    pub paid: UnixMs,
    /// For one that need not wait until the earlier ones are paid for.
    pub on_credit: UnixMs,
}

/// Makes an unpredictable CoAP token for each exchange, so that no server can answer in another's place.
pub(crate) struct TokenGenerator {
    entropy: [u8; 32],
    drawn: u64,
}

impl TokenGenerator {
    pub fn new(entropy: [u8; 32]) -> Self {
        Self { entropy, drawn: 0 }
    }

    /// A nonce for the time. The secret keeps it unpredictable if the entropy is poor, and the meter's state from repeating.
    pub fn nonce(&self, secret: &crate::MeterSecret, state: [u64; 2]) -> gridsum_protocol::Hash {
        let counts = [self.drawn, state[0], state[1]].map(u64::to_le_bytes);
        gridsum_crypto::hash_secret(
            "gridsum/1 draw nonce",
            &[secret.as_bytes(), &self.entropy, counts.as_flattened()],
        )
    }

    pub fn draw(&mut self) -> Token {
        self.drawn += 1;
        let hash = gridsum_crypto::hash("gridsum/1 token", &[&self.entropy, &self.drawn.to_le_bytes()]);
        core::array::from_fn(|index| hash.0[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_go_to_the_host_and_port_of_the_url() {
        for (url, host, port) in [
            ("https://a.example/x:1", "a.example", 443),
            ("http://[::1]:7300/", "::1", 7300),
            ("http://[::1]", "::1", 80),
            ("coap://10.0.0.1", "10.0.0.1", 5683),
        ] {
            assert_eq!(Address::from_url(url), Some(Address { host: host.into(), port }));
        }
        assert!(["gw:7300", "http://", "http://gw:x", ""].iter().all(|url| Address::from_url(url).is_none()));
    }
}
