//! Checks that a worker can be reached at the addresses on its card in the committee file, which are all that meters
//! and peers know of it.
//!
//! Settings that contradict the card make the worker unready. A failed probe does not: a load balancer may route
//! nothing to it until it is ready, and some networks do not let a machine reach its own public address.

use crate::Config;
use gridsum_connect::access::{Access, authorities_in};
use gridsum_connect::probe;
use gridsum_http::Tls;
use gridsum_protocol::committee::{Committee, Worker, authority_hash};
use gridsum_protocol::status::NAME_HEADER;
use gridsum_protocol::{Hash, Operator, Slice};
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(5);

/// What a committee file tells others of one worker.
pub(crate) struct Card {
    pub worker: Worker,
    authority: Option<Hash>,
}

impl Card {
    pub fn of(committee: &Committee, operator: Operator, slice: Slice) -> Option<Self> {
        let worker = committee.worker(operator, slice)?.clone();
        Some(Self { worker, authority: committee.member(operator)?.authority })
    }
}

/// The ports and the scheme with which a worker listens, by its own settings.
pub(crate) struct Endpoint {
    port: u16,
    upload_port: u16,
    peer_port: u16,
    tls: Option<Tls>,
    is_forwarded: bool,
}

/// One way to a worker, and whether it works.
#[derive(Clone, Debug)]
pub(crate) struct Probe {
    /// Its label in the metrics.
    pub path: &'static str,
    /// Words for the log that say who uses this way, and at which address.
    pub description: String,
    pub outcome: Result<(), String>,
}

impl Endpoint {
    pub fn of(config: &Config) -> Self {
        let (port, peer_port) = (config.listen.port(), config.peer_listen.port());
        Self {
            port,
            upload_port: config.upload_address().port(),
            peer_port,
            tls: config.tls.clone(),
            is_forwarded: config.forwarded,
        }
    }

    /// Compares the scheme and the ports.
    pub fn matches(&self, card: &Card) -> Result<(), String> {
        let Worker { url, upload_url, peer_address, .. } = &card.worker;
        let peer_port = peer_address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        let wrong_scheme = |url: &str| match (url.starts_with("https:"), self.tls.is_some()) {
            (true, false) => Some(format!("its card says {url}, but the settings have no [tls]")),
            (false, true) => Some(format!("its card says {url}, but the settings have [tls]")),
            _ => None,
        };
        let differences = [
            wrong_scheme(url).or_else(|| wrong_scheme(upload_url)),
            (probe::port(upload_url) != Some(self.upload_port)).then(|| {
                format!("its card says {upload_url}, but `upload_listen` has port {}", self.upload_port)
            }),
            (probe::port(url) != Some(self.port))
                .then(|| format!("its card says {url}, but `listen` has port {}", self.port)),
            (peer_port != Some(self.peer_port)).then(|| {
                format!("its card says {peer_address}, but `peer_listen` has port {}", self.peer_port)
            }),
        ];
        let differences: Vec<_> = differences.into_iter().flatten().collect();
        if self.is_forwarded || differences.is_empty() {
            return Ok(());
        }
        Err(format!("{} (behind a proxy or a NAT, set `forwarded = true`)", differences.join("; ")))
    }

    /// Calls the card's addresses as a reader, a meter, a peer and a gateway would.
    pub async fn probe(&self, card: &Card) -> [Probe; 4] {
        let Worker { url, upload_url, peer_address, .. } = &card.worker;
        let (tcp, udp, peer, upload) = tokio::join!(
            self.call(url, card),
            probe::by_datagram(url),
            connect(peer_address),
            self.call(upload_url, card)
        );
        [
            Probe {
                path: "tcp",
                description: format!("over TCP at {url}, through its mirror"),
                outcome: tcp,
            },
            Probe { path: "udp", description: format!("over UDP at {url}"), outcome: udp },
            Probe { path: "peer", description: format!("by peers at {peer_address}"), outcome: peer },
            Probe { path: "upload", description: format!("by gateways at {upload_url}"), outcome: upload },
        ]
    }

    async fn call(&self, url: &str, card: &Card) -> Result<(), String> {
        let ca_pem = self.tls.as_ref().and_then(|tls| std::fs::read(tls.authority()).ok());
        if url.starts_with("https:") {
            check_authority(card.authority, ca_pem.as_deref())?;
        }
        let headers = probe::by_http(url, &Access { ca_pem, token: None }, card.authority).await?;
        let is_this_one =
            headers.get(NAME_HEADER).is_some_and(|name| *name == hex::encode(card.worker.link_key.0));
        is_this_one.then_some(()).ok_or_else(|| "another server answers there".into())
    }
}

/// A client would only say that the authority is unknown. Here it can be said why.
fn check_authority(named: Option<Hash>, ca_pem: Option<&[u8]>) -> Result<(), String> {
    let held = authorities_in(ca_pem.unwrap_or_default());
    match named.filter(|named| held.iter().all(|certificate| authority_hash(certificate) != *named)) {
        Some(named) => Err(format!(
            "its card names the authority {named}, and no ca.pem beside its certificate holds that one; put it \
             there, or name another in a ceremony"
        )),
        None => Ok(()),
    }
}

async fn connect(address: &str) -> Result<(), String> {
    let connection = timeout(TIMEOUT, TcpStream::connect(address)).await;
    let connection = connection.map_err(|_| format!("no answer within {} s", TIMEOUT.as_secs()))?;
    connection.map(drop).map_err(|error| error.to_string())
}
