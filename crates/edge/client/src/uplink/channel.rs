//! Both means of reaching one server: datagrams, and HTTP for when they fail.

use super::port::Port;
use super::route::Address;
use super::trip::Trip;
use crate::access::Access;
use crate::link::{Link, LinkError};
use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use gridsum_meter::Backoff;
use gridsum_protocol::UnixMs;
use std::sync::Arc;

/// No honest receipt is longer.
const RESPONSE_BYTES_MAX: usize = 8192;

pub(super) struct Channel {
    port: Option<Port>,
    url: Option<String>,
    access: Access,
    /// Made on first use, since most meters never need it.
    link: Option<Result<Arc<Link>, LinkError>>,
    post: Option<BoxFuture<'static, Result<Vec<u8>, LinkError>>>,
    next_post: UnixMs,
    backoff: Backoff,
    /// Why the last datagram could not get there, if the network said.
    pub unreachable: Option<std::io::Error>,
}

pub(super) enum Event {
    Datagram(Vec<u8>),
    /// See [`Channel::unreachable`].
    Unreachable,
    Response(Result<Vec<u8>, LinkError>),
}

impl Channel {
    /// Posts will go to `path`.
    pub fn open(Address { udp, http }: Address, path: &str, access: Access) -> Self {
        let (port, url) = (udp.map(Port::open), http.map(|url| url + path));
        let (link, post, next_post, backoff, unreachable) = Default::default();
        Self { port, url, access, link, post, next_post, backoff, unreachable }
    }

    pub fn has_udp(&self) -> bool {
        self.port.is_some()
    }

    pub fn has_http(&self) -> bool {
        self.url.is_some()
    }

    pub fn send(&self, datagram: Vec<u8>) {
        if let Some(port) = &self.port {
            port.send(datagram);
        }
    }

    /// Starts a post if one is due, and otherwise returns when one will be. `fallback` is when datagrams alone will no
    /// longer do, or `None` while they get answers.
    pub fn post_when_due(
        &mut self,
        now: UnixMs,
        fallback: Option<UnixMs>,
        body: impl FnOnce() -> Bytes,
    ) -> Option<UnixMs> {
        let url = self.url.as_ref().filter(|_| self.post.is_none())?;
        let due = if self.has_udp() { fallback?.max(self.next_post) } else { self.next_post };
        if due > now {
            return Some(due);
        }
        let connect = || Link::new(url, &self.access, 1, Arc::default()).map(Arc::new);
        let (link, body) = (self.link.get_or_insert_with(connect).clone(), body());
        self.post = Some(Box::pin(async move { link?.fetch(body, RESPONSE_BYTES_MAX).await }));
        None
    }

    /// Waits for something to happen. Nothing is lost if this is dropped.
    pub async fn next(&mut self, trip: &Trip<'_>) -> Event {
        tokio::select! {
            Some(Some(received)) = OptionFuture::from(self.port.as_mut().map(Port::receive)) => {
                self.unreachable = None;
                received.map_err(|error| self.unreachable = Some(error)).map_or(Event::Unreachable, Event::Datagram)
            }
            Some(response) = OptionFuture::from(self.post.as_mut()) => {
                (self.post, self.next_post) = (None, self.pause(trip, &response));
                Event::Response(response)
            }
            else => std::future::pending().await,
        }
    }

    /// A server that answers neither is down. When it comes back, datagrams should find it before connections do.
    fn pause(&mut self, trip: &Trip, response: &Result<Vec<u8>, LinkError>) -> UnixMs {
        let is_up = matches!(response, Ok(_) | Err(LinkError::Status(..)));
        match is_up || !self.has_udp() {
            true => trip.now() + self.backoff.next(rand::random()).as_millis() as u64,
            false => trip.timing.fallback(trip.now(), false),
        }
    }

    /// What to tell the user of a server that has answered no datagram.
    pub fn silence(&self) -> String {
        self.unreachable.as_ref().map_or("no answer over UDP".into(), |error| format!("over UDP: {error}"))
    }
}
