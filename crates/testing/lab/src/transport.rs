//! The choice, in `run` and `fleet` alike, of how meters reach the committee.

use crate::fleet::{Lossy, Network, Route};
use crate::scenario::DistrictLink;
use anyhow::Result;
use gridsum_client::uploader::Batching;

/// How meters reach the committee. By default each sends to one aggregator, which relays.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[command(group = clap::ArgGroup::new("path").args(["batched", "direct", "relayed", "gateways"]))]
#[command(group = clap::ArgGroup::new("lossy").args(["lose", "duplicate", "reorder", "delay_ms"]).multiple(true).conflicts_with("batched"))]
pub struct Transport {
    /// Meters share uploads, and send no datagrams
    #[arg(long)]
    pub batched: bool,
    /// Each meter sends its own datagrams to every aggregator
    #[arg(long)]
    pub direct: bool,
    /// Each meter sends its own datagram to one aggregator, which relays it. This is what real meters do, and the default
    #[arg(long)]
    pub relayed: bool,
    /// Each meter sends its own datagrams to one of N gateway processes, started on this machine
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub gateways: Option<u16>,
    /// Tell neither meters nor gateways of the scenario's shared links
    #[arg(long)]
    pub untold: bool,
    /// Play every honest meter whole, as those on shared links are: with its outbox, and asking for the time and handovers
    #[arg(long, conflicts_with_all = ["batched", "direct"])]
    pub whole: bool,
    /// Meters' datagrams come from this many addresses, from 127.32.0.0 on. The committee must be on this machine
    #[arg(long, value_name = "N", conflicts_with = "batched", value_parser = clap::value_parser!(u32).range(1..=1 << 21))]
    pub sources: Option<u32>,
    /// What happens to those datagrams.
    #[command(flatten)]
    pub lossy: Lossy,
}

impl Transport {
    /// The fleet's route. It asks for the network only if some meter sends datagrams.
    pub fn route(
        &self,
        links: &[DistrictLink],
        batching: Batching,
        network: impl FnOnce() -> Result<Network>,
    ) -> Result<Route> {
        let relayed = !self.batched && !self.direct && self.gateways.is_none();
        let Self { untold, whole, sources, lossy, .. } = *self;
        let network =
            || network().map(|network| Network { relayed, untold, whole, sources, lossy, ..network });
        Ok(match (self.batched, links) {
            (true, []) => Route::Batched(batching),
            (true, _) => Route::Mixed(batching, network()?),
            (false, _) => Route::Datagrams(network()?),
        })
    }

    /// The links that gateways are told of.
    pub fn told<'a>(&self, links: &'a [DistrictLink]) -> &'a [DistrictLink] {
        if self.untold { &[] } else { links }
    }

    /// How many gateways to start. Meters on a shared link need one to share uploads.
    pub fn gateway_count(&self, links: &[DistrictLink]) -> usize {
        self.gateways.map_or(usize::from(self.batched && !links.is_empty()), usize::from)
    }
}
