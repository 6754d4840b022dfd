//! Checks that a worker can be reached at the addresses on its card in the committee file, which are all that meters
//! and peers know of it.
//!
//! Settings that contradict the card make the worker unready. A failed probe does not: a load balancer may route
//! nothing to it until it is ready, and some networks do not let a machine reach its own public address.

use crate::Config;
use axum::http::HeaderValue;
use gridsum_connect::access::{Access, authorities_in};
use gridsum_connect::probe;
use gridsum_http::Tls;
use gridsum_protocol::committee::{Committee, Worker, authority_hash};
use gridsum_protocol::status::{NAME_HEADER, TOKENS_HEADER};
use gridsum_protocol::{Hash, Operator, Slice};
use std::net::Ipv4Addr;

/// What a committee file tells others of one worker.
pub(crate) struct Card {
    pub worker: Worker,
    /// The operator's first worker, if this is another.
    lead: Option<Worker>,
    authority: Option<Hash>,
}

impl Card {
    pub fn of(committee: &Committee, operator: Operator, slice: Slice) -> Option<Self> {
        let worker = committee.worker(operator, slice)?.clone();
        let lead = committee.worker(operator, 0).filter(|_| slice > 0).cloned();
        Some(Self { worker, lead, authority: committee.member(operator)?.authority })
    }
}

/// The ports and the scheme with which a worker listens, by its own settings.
pub(crate) struct Endpoint {
    port: u16,
    upload_port: u16,
    peer_port: u16,
    tls: Option<Tls>,
    is_forwarded: bool,
    /// Whether it listens on any IPv4 address, which leaves IPv6 out.
    lacks_ipv6: bool,
    tokens_tag: Option<String>,
    inherits: bool,
}

#[derive(Clone, Copy)]
enum Caller {
    Reader,
    Gateway,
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
            lacks_ipv6: [config.listen, config.upload_address(), config.peer_listen]
                .iter()
                .any(|it| it.ip() == Ipv4Addr::UNSPECIFIED),
            tokens_tag: config.tokens_tag().ok(),
            inherits: config.inherit.is_some(),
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
    pub async fn probe(&self, card: &Card) -> Vec<Probe> {
        let Worker { url, upload_url, peer_address, .. } = &card.worker;
        let (tcp, udp, peer, upload, tokens) = tokio::join!(
            self.call(url, card, Caller::Reader),
            probe::by_datagram(url),
            probe::at_each_address(peer_address, probe::by_tcp),
            self.call(upload_url, card, Caller::Gateway),
            self.compare_tokens(card)
        );
        let mut ways = [
            Probe {
                path: "tcp",
                description: format!("over TCP at {url}, through its mirror"),
                outcome: tcp,
            },
            Probe { path: "udp", description: format!("over UDP at {url}"), outcome: udp },
            Probe { path: "peer", description: format!("by peers at {peer_address}"), outcome: peer },
            Probe { path: "upload", description: format!("by gateways at {upload_url}"), outcome: upload },
        ];
        for why in ways.iter_mut().filter_map(|way| way.outcome.as_mut().err()) {
            if self.lacks_ipv6 && why.contains(probe::BY_IPV6) {
                why.push_str("; to serve IPv6 too, listen on [::] in place of 0.0.0.0");
            }
        }
        let description = "with the tokens that gateways show to the first worker".into();
        ways.into_iter().chain(tokens.map(|outcome| Probe { path: "tokens", description, outcome })).collect()
    }

    /// A gateway has one token for all of an operator's workers, so one that lacks it loses its slice's readings. There is
    /// no outcome for the first worker, nor while that does not answer one that has inherited its settings.
    async fn compare_tokens(&self, card: &Card) -> Option<Result<(), String>> {
        let (lead, remedy) =
            (card.lead.as_ref()?, "name that worker's settings as `inherit`, or a fresh copy of them");
        let tls = self.access().operator_tls(card.authority).ok();
        let headers = match tls {
            Some(tls) => probe::as_sender(&lead.upload_url, None, &tls).await.ok(),
            None => None,
        };
        let headers =
            headers.filter(|headers| headers.get(NAME_HEADER).is_some_and(|name| is_named(name, lead)));
        match headers.as_ref().and_then(|headers| headers.get(TOKENS_HEADER)) {
            Some(tag) if tag.to_str().ok() == self.tokens_tag.as_deref() => Some(Ok(())),
            Some(_) => Some(Err(format!("the first worker takes uploads with other tokens; {remedy}"))),
            None if self.inherits => None,
            None => Some(Err(format!(
                "the first worker does not say which tokens it takes; start it, or {remedy}"
            ))),
        }
    }

    fn access(&self) -> Access {
        Access { ca_pem: self.tls.as_ref().and_then(|tls| std::fs::read(tls.authority()).ok()), token: None }
    }

    async fn call(&self, url: &str, card: &Card, caller: Caller) -> Result<(), String> {
        let access = self.access();
        if url.starts_with("https:") {
            check_authority(card.authority, access.ca_pem.as_deref())?;
        }
        let (access, tls) =
            (&access, &access.operator_tls(card.authority).map_err(|error| error.to_string())?);
        let call = |address| async move {
            let headers = match caller {
                Caller::Reader => probe::as_reader(url, address, access, card.authority).await?,
                Caller::Gateway => probe::as_sender(url, Some(address), tls).await?,
            };
            let is_this_one = headers.get(NAME_HEADER).is_some_and(|name| is_named(name, &card.worker));
            is_this_one.then_some(()).ok_or_else(|| "another server answers there".into())
        };
        probe::at_each_address_of(url, call).await
    }
}

fn is_named(name: &HeaderValue, worker: &Worker) -> bool {
    *name == hex::encode(worker.link_key.0)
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
