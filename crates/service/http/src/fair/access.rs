//! Who a request is from, and whether they may make it.

use crate::{Access, Client, Party, Refusal, TokenHash};
use anyhow::ensure;
use axum::http::{Method, Request};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use tokio_util::sync::CancellationToken;

/// The `[access]` settings, ready for looking up.
pub(crate) struct AccessControl {
    /// Looking up a hash leaks nothing of a token through timing.
    clients: RwLock<BTreeMap<TokenHash, Grant>>,
    anonymous_uploads: bool,
    anonymous_reads: bool,
}

/// What one client may do. Each right is cancelled when it is taken away.
struct Grant {
    party: Party,
    reads: CancellationToken,
    uploads: Option<CancellationToken>,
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

    /// Admits just these clients from now on, and ends what any other has under way. One that stays is the same party as before.
    pub fn replace(&self, clients: &BTreeMap<String, Client>) -> anyhow::Result<()> {
        let (mut old, mut new) = (self.clients.write(), BTreeMap::new());
        // No address has such a number, since these would be multicast in IPv6.
        let mut last = old.values().map(|grant| grant.party.id).min().unwrap_or(u64::MAX);
        for (name, client) in clients {
            let kept = old.get(&client.token_sha256);
            let party = kept.map(|it| it.party).unwrap_or_else(|| {
                last -= 1;
                Party { id: last, is_known: true }
            });
            let reads = kept.map(|it| it.reads.clone()).unwrap_or_default();
            let uploads =
                client.may_upload.then(|| kept.and_then(|it| it.uploads.clone()).unwrap_or_default());
            let fresh = new.insert(client.token_sha256, Grant { party, reads, uploads }).is_none();
            ensure!(fresh, "access.clients.{name} has the same token as another client");
        }
        for (hash, Grant { reads, uploads, .. }) in std::mem::replace(&mut *old, new) {
            let kept = old.get(&hash);
            let reads = Some(reads).filter(|_| kept.is_none());
            let uploads = uploads.filter(|_| kept.is_none_or(|it| it.uploads.is_none()));
            reads.iter().chain(&uploads).for_each(CancellationToken::cancel);
        }
        Ok(())
    }

    /// `stranger` is who the request is from if it has no token. With one, it also gets what says when that is revoked.
    pub fn admit<B>(
        &self,
        request: &Request<B>,
        stranger: Party,
    ) -> Result<(Party, Option<CancellationToken>), Refusal> {
        let uploads = request.method() == Method::POST;
        match crate::token::shown_in(request.headers())?.map(TokenHash::of) {
            Some(hash) => {
                let clients = self.clients.read();
                let grant = clients.get(&hash).ok_or(Refusal::BadToken)?;
                let right =
                    if uploads { grant.uploads.as_ref().ok_or(Refusal::ReadOnly)? } else { &grant.reads };
                // Polling a token takes its lock, so each request has its own.
                Ok((grant.party, Some(right.child_token())))
            }
            None if uploads && self.anonymous_uploads => Ok((stranger, None)),
            None if !uploads && (self.anonymous_reads || is_always_open(request)) => Ok((stranger, None)),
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
