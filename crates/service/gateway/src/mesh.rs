//! What a gateway is told of the links that its meters share.

use ipnet::IpNet;
use std::net::IpAddr;

/// A link that the meters of one network share, written `[NETWORK=]KBIT_S`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mesh {
    /// The meters' addresses. `None` stands for all that are in no other mesh.
    pub network: Option<IpNet>,
    /// Its rate for IP packets, both ways together.
    pub kbit_s: f64,
}

impl std::str::FromStr for Mesh {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (network, rate) = text.split_once('=').map_or((None, text), |(it, rate)| (Some(it.trim()), rate));
        let parse = |text: &str| text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        let network = network.map(parse).transpose();
        let network =
            network.or(Err("expected an address or a network before `=`, as in 10.1.0.0/16=150"))?;
        let kbit_s = rate.trim().parse().ok().filter(|it| (0.001..=1e12).contains(it));
        let kbit_s = kbit_s.ok_or("expected a rate in kbit/s, as in 150 or 10.1.0.0/16=150")?;
        Ok(Self { network: network.map(|it| it.trunc()), kbit_s })
    }
}
