//! The network as meters find it: who is where, and what goes wrong on the way.

use crate::scenario::Fault;
use crate::testbed::Link;
use anyhow::{Result, ensure};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{MeterId, Operator, Slice};
use rand::{Rng, RngExt};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use tokio::sync::watch;

/// A reordered datagram is held for up to this long.
const REORDER_MS: u64 = 50;
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 32, 0, 0);

/// Where meters send their datagrams.
#[derive(Clone, Debug)]
pub struct Network {
    /// Operator 1's workers in order, then operator 2's, and so on. `None` if its name did not resolve.
    pub workers: Vec<Option<SocketAddr>>,
    /// Workers for each operator.
    pub slices: Slice,
    /// If there are any, each meter has one of them.
    pub gateways: Vec<SocketAddr>,
    /// Whether meters that have no gateway ask one aggregator to relay, or send to all.
    pub relayed: bool,
    /// Whether meters on a shared link lack the setting for it.
    pub untold: bool,
    /// Whether all honest meters are played whole, and not only those on shared links.
    pub whole: bool,
    /// How many addresses of the loopback network meters send from, if the kernel is not to choose one.
    pub sources: Option<u32>,
    /// The faults in force. The meters' end of each link acts them out, since a proxy for millions of datagrams
    /// would cost as much as the fleet, and lose some of its own.
    pub faults: watch::Receiver<Vec<Fault>>,
    /// What happens to datagrams on any link.
    pub lossy: Lossy,
}

/// A worker or a gateway: a position among [`Network::addresses`].
pub(crate) type Server = usize;

/// The state of the way to one server.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Condition {
    pub is_cut: bool,
    pub delay_ms: u64,
    /// Nobody listens, so what is sent is not counted as received.
    pub is_down: bool,
}

impl Network {
    /// A committee that is reached as its file says: a worker's datagrams go to the host and port of its URL.
    pub fn of(committee: &Committee) -> Result<Self> {
        let resolve = |url: &str| {
            let (scheme, rest) = url.split_once("://")?;
            let host = rest.split('/').next()?;
            let usual = (host, if scheme == "https" { 443 } else { 80 });
            host.to_socket_addrs().or_else(|_| usual.to_socket_addrs()).ok()?.find(SocketAddr::is_ipv4)
        };
        let mut workers = Vec::new();
        for worker in committee.terms().members.iter().flat_map(|member| &member.workers) {
            workers.push(resolve(&worker.url));
            if workers.last() == Some(&None) {
                tracing::warn!("{} has no IPv4 address, and will be sent no datagrams", worker.url);
            }
        }
        ensure!(workers.iter().any(Option::is_some), "no aggregator's name resolves to an IPv4 address");
        let faults = watch::channel(Vec::new()).1;
        Ok(Self {
            workers,
            slices: committee.slices(),
            gateways: Vec::new(),
            relayed: false,
            untold: false,
            whole: false,
            sources: None,
            faults,
            lossy: Lossy::default(),
        })
    }

    pub(crate) fn worker(&self, operator: Operator, slice: Slice) -> Server {
        operator.index() * usize::from(self.slices) + usize::from(slice)
    }

    /// All meters of a shared link have the same. Others' numbers may follow any pattern, so they are stirred first.
    pub(super) fn gateway(&self, meter: MeterId, link: Option<usize>) -> Option<Server> {
        let stirred = link.unwrap_or((meter.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize);
        Some(self.workers.len() + stirred.checked_rem(self.gateways.len())?)
    }

    /// The address that a meter sends from.
    pub(super) fn source(&self, meter: MeterId) -> Option<Ipv4Addr> {
        let stirred = (meter.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        Some(Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + stirred % self.sources?))
    }

    /// `None` for a gateway.
    pub(super) fn operator(&self, server: Server) -> Option<Operator> {
        (server < self.workers.len()).then(|| Operator((server / usize::from(self.slices) + 1) as u8))
    }

    pub(super) fn addresses(&self) -> impl Iterator<Item = Option<SocketAddr>> {
        self.workers.iter().copied().chain(self.gateways.iter().copied().map(Some))
    }

    /// For each server, as things stand.
    pub(super) fn conditions(&mut self) -> Vec<Condition> {
        let (active, slices) = (self.faults.borrow_and_update().clone(), self.slices);
        let condition = |server: Server| {
            let (operator, slice) = (self.operator(server)?, (server % usize::from(slices)) as Slice);
            let link = Link { from: None, to: (operator, slice), slices };
            Some(Condition {
                is_cut: link.is_cut(&active),
                delay_ms: link.delay(&active).as_millis() as u64,
                is_down: active.iter().any(|fault| fault.kind.kills() && fault.hits(operator, slice, slices)),
            })
        };
        (0..self.addresses().count()).map(|server| condition(server).unwrap_or_default()).collect()
    }
}

/// A bad path. Each share applies to every datagram, in each direction.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Lossy {
    /// The share of meters' datagrams that is lost, each way
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub lose: f64,
    /// The share that arrives twice
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub duplicate: f64,
    /// The share that is held for up to 50 ms, so that others pass it
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub reorder: f64,
    /// How much later each arrives
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub delay_ms: u32,
}

impl Lossy {
    /// The added delay of each copy that arrives.
    pub(super) fn copies<R: Rng>(&self, rng: &mut R) -> impl Iterator<Item = u64> + use<R> {
        let mut happens = |share: f64| share > 0.0 && rng.random_bool(share);
        let count = if happens(self.lose) { 0 } else { 1 + usize::from(happens(self.duplicate)) };
        let held = [happens(self.reorder), happens(self.reorder)];
        let delay_ms = u64::from(self.delay_ms);
        held.map(|held| delay_ms + if held { rng.random_range(1..=REORDER_MS) } else { 0 })
            .into_iter()
            .take(count)
    }
}

fn share(text: &str) -> Result<f64> {
    let share = text.parse()?;
    ensure!((0.0..=1.0).contains(&share), "a share must be between 0 and 1");
    Ok(share)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn a_lossy_path_loses_duplicates_and_reorders_the_shares_that_it_is_given() {
        let (lossy, rng) = (
            Lossy { lose: 0.1, duplicate: 0.2, reorder: 0.5, delay_ms: 0 },
            &mut rand_chacha::ChaCha8Rng::seed_from_u64(0),
        );
        let fates: Vec<Vec<_>> = (0..100_000).map(|_| lossy.copies(rng).collect()).collect();
        let percent = |count: usize| (count + 500) / 1000;
        assert_eq!(percent(fates.iter().filter(|copies| copies.is_empty()).count()), 10);
        assert_eq!(percent(fates.iter().filter(|copies| copies.len() == 2).count()), 18);
        assert_eq!(percent(fates.iter().filter(|copies| copies.first() > Some(&0)).count()), 45);
        assert_eq!(Lossy::default().copies(rng).collect::<Vec<_>>(), [0]);
    }
}
