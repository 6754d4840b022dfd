//! Who a request is from, and whether they may make it.

use crate::caller::{Account, Identity};
use crate::{Access, Limits, Party, Refusal, TokenHash};
use anyhow::ensure;
use axum::http::{HeaderValue, Method, Request, header};
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Past this many, addresses without a connection are forgotten, and with them what they spent.
const ADDRESSES_REMEMBERED: usize = 250_000;

pub(crate) struct Gate {
    /// Each client, and whether it may upload. Looking up a hash leaks nothing of a token through timing.
    clients: BTreeMap<TokenHash, (Identity, bool)>,
    anonymous_uploads: bool,
    anonymous_reads: bool,
}

impl Gate {
    pub fn new(access: &Access, interval: Duration) -> anyhow::Result<Self> {
        let mut clients = BTreeMap::new();
        // Connections are numbered from the other end.
        for ((name, client), id) in access.clients.iter().zip((0..=u64::MAX).rev()) {
            let (party, account) =
                (Party { id, is_known: true }, Account::new(client.reports_per_interval, interval));
            let entry = (Identity { id, party, account }, client.reports_per_interval.is_some());
            let fresh = clients.insert(client.token_sha256, entry).is_none();
            ensure!(fresh, "access.clients.{name} has the same token as another client");
        }
        ensure!(
            access.anonymous_uploads || clients.values().any(|(_, uploads)| *uploads),
            "nobody may upload: set access.anonymous_uploads, or give a client reports_per_interval"
        );
        let Access { anonymous_uploads, anonymous_reads, .. } = *access;
        Ok(Self { clients, anonymous_uploads, anonymous_reads })
    }

    /// `stranger` is who the request is from if it has no token.
    pub fn admit<'a, B>(
        &'a self,
        request: &Request<B>,
        stranger: &'a Identity,
    ) -> Result<&'a Identity, Refusal> {
        let uploads = request.method() == Method::POST;
        match request.headers().get(header::AUTHORIZATION).map(|value| self.client(value)) {
            Some(Some((_, false))) if uploads => Err(Refusal::ReadOnly),
            Some(Some((client, _))) => Ok(client),
            Some(None) => Err(Refusal::BadToken),
            None if uploads && self.anonymous_uploads => Ok(stranger),
            None if !uploads && (self.anonymous_reads || is_always_open(request)) => Ok(stranger),
            None => Err(Refusal::NoToken),
        }
    }

    fn client(&self, authorization: &HeaderValue) -> Option<&(Identity, bool)> {
        let (scheme, token) = authorization.as_bytes().split_at_checked("Bearer ".len())?;
        self.clients.get(&TokenHash::of(token)).filter(|_| scheme.eq_ignore_ascii_case(b"Bearer "))
    }
}

/// Whether an open interval may be waiting for this request.
pub(crate) fn is_upload<B>(request: &Request<B>) -> bool {
    request.method() == Method::POST && !request.uri().path().starts_with("/v1/amendments")
}

/// Probes, pages and a browser's preflight hold no data, and every meter needs the committee files.
fn is_always_open<B>(request: &Request<B>) -> bool {
    let path = request.uri().path();
    request.method() == Method::OPTIONS
        || !path.starts_with("/v1/")
        || ["/v1/committee", "/v1/epochs/"].iter().any(|open| path.starts_with(open))
}

/// The accounts of the addresses that have connected lately.
pub(crate) struct Addresses {
    visitors: HashMap<IpAddr, Visitor>,
    quota: Option<std::num::NonZeroU32>,
    interval: Duration,
    connections_max: usize,
    connections_made: u64,
}

struct Visitor {
    account: Arc<Account>,
    /// Each of its connections holds a clone.
    presence: Arc<()>,
    seen: Instant,
}

impl Addresses {
    pub fn new(access: &Access, limits: &Limits, interval: Duration) -> Self {
        Self {
            visitors: HashMap::new(),
            quota: access.anonymous_reports_per_interval,
            interval,
            connections_max: limits.connections_per_address.get() as usize,
            connections_made: 0,
        }
    }

    /// The caller for a new connection, and what the connection must hold while it is open.
    pub fn enter(&mut self, address: IpAddr) -> Result<(Identity, Arc<()>), Refusal> {
        let visitor = self.visitors.entry(subscriber(address)).or_insert_with(|| Visitor {
            account: Account::new(self.quota, self.interval),
            presence: Arc::default(),
            seen: Instant::now(),
        });
        if Arc::strong_count(&visitor.presence) > self.connections_max {
            return Err(Refusal::Connections);
        }
        visitor.seen = Instant::now();
        self.connections_made += 1;
        let party = Party { id: party(address), is_known: false };
        let stranger = Identity { id: self.connections_made, party, account: visitor.account.clone() };
        Ok((stranger, visitor.presence.clone()))
    }

    /// Forgets the addresses that have been away for long enough to have their whole quota back.
    pub fn sweep(&mut self) {
        let remember = self.quota.is_some() && self.visitors.len() <= ADDRESSES_REMEMBERED;
        self.visitors.retain(|_, visitor| {
            let connected = Arc::strong_count(&visitor.presence) > 1;
            if connected {
                visitor.seen = Instant::now();
            }
            connected || (remember && visitor.seen.elapsed() < self.interval)
        });
    }
}

/// It outlasts the [`Visitor`], which a forger could shed by staying away for a moment.
fn party(address: IpAddr) -> u64 {
    match address.to_canonical() {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
    }
}

/// One subscriber has a whole IPv6 /64.
fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
