//! Who may call, and each one's fixed share.

use super::holds::{Hold, Holds};
use super::turns::Turns;
use super::{Mark, Ruling};
use crate::http2::SLOT_BYTES;
use crate::request::REQUEST_BYTES;
use crate::{Client, Counts, Refusal, TokenHash, token};
use anyhow::ensure;
use axum::body::{Body, HttpBody};
use axum::http::HeaderMap;
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The utility's share, that of guests, and that of a private listener's callers. It holds 20 of the longest amendments.
const FIXED_SHARE_BYTES: usize = 32 << 20;
/// The least share of a gateway. It holds two of the longest uploads.
const SHARE_BYTES_MIN: usize = 8 << 20;
/// A client may have one connection for so much of its share, which is more than a connection's buffers take.
const BYTES_PER_CONNECTION: usize = 128 << 10;
/// The most of a client's responses that may wait in HTTP/1.1. That is half of the sockets that a gateway opens to a worker.
const HTTP1_HOLDS_MAX: usize = 512;
/// How many refusals a client may leave untaken. They are counted apart, since a client with no room must still be told.
const REFUSALS_MAX: usize = 4096;
/// Until its response has been taken, a request is charged one byte for this many in its body. That is 44 bytes for each
/// report that waits for its answer.
const BYTES_PER_BYTE_RETAINED: usize = 16;

/// One client's share.
pub(super) struct Quota {
    /// Counts the clients from 0.
    pub number: u64,
    share: usize,
    pub connections_max: usize,
    pub connections: Arc<Semaphore>,
    pub refusals: Arc<Semaphore>,
    pub turns: Turns,
    bytes: Arc<Semaphore>,
    /// They may take half of the bytes.
    holds: Arc<Holds>,
    /// For what HTTP/2's tables keep until their connections close. It has room for all requests and refusals at once.
    table_bytes: Arc<Semaphore>,
}

/// The tokens that a [`super::QuotaServer`] takes.
#[derive(Clone)]
pub struct Tokens(pub(super) Arc<RwLock<Clients>>);

impl Tokens {
    /// Takes just these from now on, and says this `tag` of them at `GET /healthz`. An error changes nothing.
    pub fn replace(&self, clients: &BTreeMap<String, Client>, tag: String) -> anyhow::Result<()> {
        let mut own = self.0.write();
        own.replace(clients).map(|()| own.tag = tag)
    }
}

pub(super) struct Clients {
    pub tag: String,
    /// What all tokens share. Without it no token is asked for, and every caller has the utility's share.
    memory_mib: Option<NonZeroU32>,
    /// A token that may only read has no quota. Looking up a hash leaks nothing of a token through timing.
    by_token: BTreeMap<TokenHash, Option<Arc<Quota>>>,
    utility: Arc<Quota>,
    /// What overrules `by_token`, and the one share of all who have none there.
    guests: Option<(Ruling, Arc<Quota>)>,
    /// The last number that a client was given.
    last_number: u64,
}

impl Clients {
    pub fn anyone() -> Self {
        let (tag, memory_mib, by_token, guests, last_number) = Default::default();
        Self { tag, memory_mib, by_token, utility: Quota::new(0, FIXED_SHARE_BYTES), guests, last_number }
    }

    pub fn with_tokens(clients: &BTreeMap<String, Client>, memory_mib: NonZeroU32) -> anyhow::Result<Self> {
        let mut own = Self { memory_mib: Some(memory_mib), ..Self::anyone() };
        own.replace(clients).map(|()| own)
    }

    /// Those who may upload get equal shares of what the utility leaves. One that stays keeps its number.
    fn replace(&mut self, clients: &BTreeMap<String, Client>) -> anyhow::Result<()> {
        let uploaders = clients.values().filter(|client| client.may_upload).count();
        let memory = self.memory_mib.map_or(0, |mib| (mib.get() as usize) << 20);
        let needed = FIXED_SHARE_BYTES + uploaders * SHARE_BYTES_MIN;
        ensure!(
            memory >= needed,
            "limits.upload_memory_mib must be at least {} for the utility and {uploaders} clients that may upload, \
             and is read only at a start",
            needed >> 20
        );
        let (share, mut by_token) = ((memory - FIXED_SHARE_BYTES) / uploaders.max(1), BTreeMap::new());
        for (name, client) in clients {
            let quota = client.may_upload.then(|| match self.by_token.get(&client.token_sha256) {
                Some(Some(old)) if old.share == share => old.clone(),
                Some(Some(old)) => Quota::new(old.number, share),
                _ => Quota::new(self.next_number(), share),
            });
            let is_new = by_token.insert(client.token_sha256, quota).is_none();
            ensure!(is_new, "access.clients.{name} has the same token as another client");
        }
        self.by_token = by_token;
        Ok(())
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn overrule(&mut self, ruling: Ruling) {
        self.guests = Some((ruling, Quota::new(self.next_number(), FIXED_SHARE_BYTES)));
    }

    /// The shares that requests are charged to now.
    pub fn quotas(&self) -> impl Iterator<Item = &Arc<Quota>> {
        let guests = self.guests.iter().map(|(_, quota)| quota);
        self.by_token.values().flatten().chain(guests).chain([&self.utility])
    }

    /// Those who may upload, by names that stay the same when others come or go: their tokens' hashes, and `utility`.
    pub fn named(&self) -> BTreeMap<String, &Quota> {
        let others =
            self.by_token.iter().filter_map(|(hash, quota)| Some((hash.to_string(), &**quota.as_ref()?)));
        others.chain([("utility".into(), &*self.utility)]).collect()
    }

    /// Finds whom a request is from.
    pub fn identify(
        &self,
        headers: &HeaderMap,
        is_utility: impl Fn(&[u8]) -> bool,
    ) -> Result<&Arc<Quota>, Refusal> {
        if self.memory_mib.is_none() {
            return Ok(&self.utility);
        }
        let token = token::shown_in(headers)?.ok_or(Refusal::NoToken)?;
        self.find(TokenHash::of(token), || is_utility(token))
    }

    /// Whether a token that has been taken is refused by now. The utility's is never.
    pub fn has_revoked(&self, hash: TokenHash, taken_for: &Quota) -> bool {
        self.find(hash, || taken_for.number == self.utility.number).is_err()
    }

    fn find(&self, hash: TokenHash, is_utility: impl FnOnce() -> bool) -> Result<&Arc<Quota>, Refusal> {
        let (may_upload, shared) =
            self.guests.as_ref().and_then(|(ruling, quota)| Some((ruling(hash)?, quota))).unzip();
        let as_guest = shared.filter(|_| may_upload == Some(true));
        match self.by_token.get(&hash) {
            Some(Some(_)) if may_upload == Some(false) => Err(Refusal::BadToken),
            Some(quota) => quota.as_ref().or(as_guest).ok_or(Refusal::ReadOnly),
            None if is_utility() => Ok(&self.utility),
            None => as_guest.ok_or(Refusal::BadToken),
        }
    }
}

impl Quota {
    fn new(number: u64, share: usize) -> Arc<Self> {
        let (semaphore, connections_max) =
            (|permits| Arc::new(Semaphore::new(permits)), share / BYTES_PER_CONNECTION);
        let table_bytes = semaphore((share / REQUEST_BYTES + REFUSALS_MAX) * SLOT_BYTES);
        let holds = Holds::new(share / 2);
        let (connections, refusals, bytes) =
            (semaphore(connections_max), semaphore(REFUSALS_MAX), semaphore(share));
        Arc::new(Self {
            number,
            share,
            connections_max,
            connections,
            refusals,
            turns: Turns::default(),
            bytes,
            holds,
            table_bytes,
        })
    }

    /// Takes bytes for a connection's tables, until the result is dropped.
    pub fn charge_tables(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.table_bytes.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }

    /// Takes bytes from the share, until the result is dropped. Nothing waits for room: a body that waited would fill its
    /// connection's window, and hold up the very requests that are to free the room.
    pub fn charge(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Refusal> {
        let bytes = u32::try_from(bytes).or(Err(Refusal::NoRoom))?;
        self.bytes.clone().try_acquire_many_owned(bytes).or(Err(Refusal::NoRoom))
    }
}

/// Whoever sent a request. The server adds it to the request's extensions.
#[derive(Clone)]
pub struct TokenHolder {
    pub(super) quota: Arc<Quota>,
    /// What the request is charged until its response has left the process.
    pub(super) charge: Arc<Mutex<OwnedSemaphorePermit>>,
    pub(super) patience: Duration,
    pub(super) counts: Arc<Counts>,
    pub(super) mark: super::marks::RequestMark,
    /// Whether the request has a connection to itself, as in HTTP/1.1.
    pub(super) takes_connection: bool,
}

/// A body that has arrived. It counts against its sender's share until it is dropped.
pub struct Payload {
    /// The body.
    pub bytes: Bytes,
    _charge: OwnedSemaphorePermit,
}

impl TokenHolder {
    /// A small number that is the same for all requests with one token.
    pub fn number(&self) -> u64 {
        self.quota.number
    }

    /// Whether the token is the utility's, at a server that takes tokens.
    pub fn is_utility(&self) -> bool {
        self.quota.number == 0
    }

    /// Charges for a long response, until that has left the process.
    pub fn reserve(&self, bytes: usize) -> Result<(), Refusal> {
        self.charge.lock().merge(self.quota.charge(bytes).map_err(|refusal| self.counts.note(refusal))?);
        Ok(())
    }

    /// Says that the response is about to wait for something. Call it once the body has been read.
    ///
    /// One that has a connection to itself counts as that too, so that new requests find half of the connections free.
    pub fn hold(&self) -> Hold {
        let connection = BYTES_PER_CONNECTION.max(self.quota.share / 2 / HTTP1_HOLDS_MAX);
        let least = if self.takes_connection { connection } else { 0 };
        self.quota.holds.begin(self.charge.lock().num_permits().max(least))
    }

    /// Reads a body of at most `bytes_max`.
    pub async fn receive(&self, body: Body, bytes_max: usize) -> Result<Payload, Refusal> {
        Ok(self.receive_marked(body, bytes_max, |_, _, _| {}).await?.0)
    }

    /// The same, with a mark that was set before the last byte reached the machine. See [`super::QuotaServer::marks`].
    ///
    /// Whenever an unfinished body gives up a mark, `passing` gets what has come, that mark, and the next unless it broke off.
    pub async fn receive_marked(
        &self,
        body: Body,
        bytes_max: usize,
        passing: impl Fn(&[u8], &Mark, Option<&Mark>),
    ) -> Result<(Payload, Option<Mark>), Refusal> {
        let bytes = Mutex::default();
        let reading = tokio::time::timeout(self.patience, self.read(body, bytes_max, &bytes));
        let (charge, mark) = self.mark.follow(reading, |old, new| passing(&bytes.lock(), old, new)).await;
        let bytes = bytes.into_inner();
        let _charge = charge.unwrap_or(Err(Refusal::TooSlow)).map_err(|refusal| {
            mark.iter().for_each(|last| passing(&bytes, last, None));
            self.counts.note(refusal)
        })?;
        Ok((Payload { bytes: bytes.into(), _charge }, mark))
    }

    /// The whole body is charged before its first byte, so that one which has begun can always finish.
    async fn read(
        &self,
        body: Body,
        bytes_max: usize,
        bytes: &Mutex<Vec<u8>>,
    ) -> Result<OwnedSemaphorePermit, Refusal> {
        let length = body.size_hint().exact().unwrap_or(bytes_max as u64);
        let length =
            usize::try_from(length).ok().filter(|length| *length <= bytes_max).ok_or(Refusal::TooLong)?;
        let mut charge = self.quota.charge(length + length / BYTES_PER_BYTE_RETAINED)?;
        let mut body = body.into_data_stream();
        bytes.lock().reserve_exact(length);
        while let Some(piece) = body.next().await {
            let (piece, mut bytes) = (piece.or(Err(Refusal::CutOff))?, bytes.lock());
            if bytes.len() + piece.len() > length {
                return Err(Refusal::TooLong);
            }
            bytes.extend_from_slice(&piece);
        }
        if let Some(retained) = charge.split(bytes.lock().len() / BYTES_PER_BYTE_RETAINED) {
            self.charge.lock().merge(retained);
        }
        Ok(charge)
    }
}
