//! Who a request is from, and whether they may make it.

use crate::{Access, Client, Party, Refusal, TokenHash};
use anyhow::ensure;
use axum::http::{Method, Request};
use parking_lot::RwLock;
use std::collections::BTreeMap;

/// The `[access]` settings, ready for looking up.
pub(crate) struct AccessControl {
    /// Each client, and whether it may upload. Looking up a hash leaks nothing of a token through timing.
    clients: RwLock<BTreeMap<TokenHash, (Party, bool)>>,
    anonymous_uploads: bool,
    anonymous_reads: bool,
}

impl AccessControl {
    pub fn new(access: &Access) -> anyhow::Result<Self> {
        ensure!(
            access.anonymous_uploads || access.clients.values().any(|client| client.may_upload),
            "nobody may upload: set access.anonymous_uploads, or give a client may_upload"
        );
        let Access { anonymous_uploads, anonymous_reads, .. } = *access;
        let control = Self { clients: RwLock::default(), anonymous_uploads, anonymous_reads };
        control.replace(&access.clients).map(|()| control)
    }

    /// Admits just these clients from now on. One that stays is the same party as before.
    pub fn replace(&self, clients: &BTreeMap<String, Client>) -> anyhow::Result<()> {
        let (mut old, mut new) = (self.clients.write(), BTreeMap::new());
        // No address has such a number, since these would be multicast in IPv6.
        let mut last = old.values().map(|(party, _)| party.id).min().unwrap_or(u64::MAX);
        for (name, client) in clients {
            let party = old.get(&client.token_sha256).map(|(party, _)| *party).unwrap_or_else(|| {
                last -= 1;
                Party { id: last, is_known: true }
            });
            let fresh = new.insert(client.token_sha256, (party, client.may_upload)).is_none();
            ensure!(fresh, "access.clients.{name} has the same token as another client");
        }
        *old = new;
        Ok(())
    }

    /// `stranger` is who the request is from if it has no token.
    pub fn admit<B>(&self, request: &Request<B>, stranger: Party) -> Result<Party, Refusal> {
        let uploads = request.method() == Method::POST;
        let hash = crate::token::shown_in(request.headers())?.map(TokenHash::of);
        match hash.map(|hash| self.clients.read().get(&hash).copied()) {
            Some(Some((_, false))) if uploads => Err(Refusal::ReadOnly),
            Some(Some((client, _))) => Ok(client),
            Some(None) => Err(Refusal::BadToken),
            None if uploads && self.anonymous_uploads => Ok(stranger),
            None if !uploads && (self.anonymous_reads || is_always_open(request)) => Ok(stranger),
            None => Err(Refusal::NoToken),
        }
    }
}

/// Whether an open interval may be waiting for this request.
pub(crate) fn is_upload<B>(request: &Request<B>) -> bool {
    let can_wait = "/v1/billing";
    request.method() == Method::POST && !request.uri().path().starts_with(can_wait)
}

/// Probes, pages and a browser's preflight hold no data, and every meter needs the committee files.
fn is_always_open<B>(request: &Request<B>) -> bool {
    let path = request.uri().path();
    request.method() == Method::OPTIONS
        || !path.starts_with("/v1/")
        || ["/v1/committee", "/v1/epochs/"].iter().any(|open| path.starts_with(open))
}
