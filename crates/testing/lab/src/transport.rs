//! The choice, in `run` and `fleet` alike, of how meters reach the committee.

use crate::fleet::Lossy;

/// How meters reach the committee. By default each sends to one aggregator, which relays.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[command(group = clap::ArgGroup::new("path").args(["batched", "direct", "relayed", "gateways"]))]
#[command(group = clap::ArgGroup::new("lossy").args(["lose", "duplicate", "reorder"]).multiple(true).conflicts_with("batched"))]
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
    /// What happens to those datagrams.
    #[command(flatten)]
    pub lossy: Lossy,
}

impl Transport {
    /// Whether each meter sends for itself.
    pub fn uses_datagrams(&self) -> bool {
        !self.batched
    }

    /// Whether each meter sends to one aggregator.
    pub fn is_relayed(&self) -> bool {
        !self.batched && !self.direct && self.gateways.is_none()
    }

    /// How many gateways to start.
    pub fn gateway_count(&self) -> usize {
        self.gateways.map_or(0, usize::from)
    }
}
