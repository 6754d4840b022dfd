//! A meter's connection to one server: UDP, and for a gateway or an office also HTTP, when UDP fails.

use super::http::{self, HttpReply};
use super::query::Query;
use super::route::Endpoints;
use crate::access::Access;
use futures::future::{OptionFuture, select_all};
use gridsum_connect::port::UdpPort;
use gridsum_meter::{Address, Device, Storage};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Request, Response, Wanted};
use gridsum_protocol::{Interval, UnixMs, coap};
use std::collections::VecDeque;
use std::io;

/// How many exchanges are remembered. A device has at most seven open. The oldest is dropped to make room, and begins
/// anew if the device is still at it.
const QUERIES_MAX: usize = 8;
/// How soon a gateway is asked again after it has said by HTTP that an interval has not closed.
const TOO_EARLY_WAIT_MS: u16 = 2000;
const UNVERIFIED: &str = "its receipt does not verify; is the committee file current?";

pub(super) struct Server {
    pub address: Address,
    /// The server's name in messages to the user.
    pub name: String,
    port: Option<UdpPort>,
    url: Option<String>,
    queries: VecDeque<Query>,
    /// Whether HTTP has worked since a datagram was last answered. New requests then use HTTP without waiting.
    prefers_http: bool,
    /// The last handover that came over HTTP. It comes whole, and the device is given it in the pieces that it asks
    /// for.
    handover: Vec<u8>,
    /// The epoch that it was fetched for, unless the server had none.
    handover_epoch: Option<u32>,
    /// What [`Self::ready`] has received, and [`Self::poll_event`] has yet to handle.
    received: Option<Received>,
    events: VecDeque<DeviceEvent>,
}

/// What the device is to be told.
pub(super) enum DeviceEvent {
    Datagram(Vec<u8>),
    /// A datagram that answers a query. Anyone on the path can forge one, so it shows that UDP works only if the device
    /// believes it.
    Answer(Vec<u8>),
    Unreachable,
    /// The operator will not relay the report, so the device should not wait for it to.
    NoRelay,
}

enum Received {
    Datagram(io::Result<Vec<u8>>),
    /// The outcome of an HTTP call, with the token of its query.
    HttpReply(Vec<u8>, Result<HttpReply, String>),
}

impl Server {
    pub fn open(address: Address, name: String, Endpoints { udp, http }: Endpoints) -> Self {
        let (queries, prefers_http, handover, handover_epoch, received, events) = Default::default();
        let port = udp.map(UdpPort::open);
        Self {
            address,
            name,
            port,
            url: http,
            queries,
            prefers_http,
            handover,
            handover_epoch,
            received,
            events,
        }
    }

    /// Sends a datagram, if UDP is used. [`Self::fall_back`] decides whether it goes by HTTP too.
    pub fn send(
        &mut self,
        now: UnixMs,
        datagram: Vec<u8>,
        device: &mut Device<impl Storage>,
        patience_ms: u64,
    ) {
        if let Some(query) = self.query(&datagram) {
            let meter = device.meter();
            let cutoff = |interval| meter.committee_at(interval).schedule().cutoff(interval);
            let cutoff = match query.request {
                // In the burst it is as slow to be answered as a report, and no better a reason for HTTP.
                Request::Time { .. } | Request::FreshTime { .. } => {
                    meter.schedule().last_closed(now).map(cutoff).filter(|&it| now < it)
                }
                _ => query.interval().map(cutoff),
            };
            query.note_sent(now, cutoff, device.is_sending(), patience_ms);
        }
        if let Some(port) = &self.port {
            port.send(datagram);
        }
    }

    /// Starts an HTTP call for each query that UDP is not serving, if this server takes HTTP.
    pub fn fall_back(&mut self, access: &Access) {
        let Some(url) = &self.url else { return };
        for query in self.queries.iter_mut().filter(|query| query.has_new_request && query.call.is_none()) {
            let needs_http = self.port.is_none() || self.prefers_http || query.is_overdue || query.is_refused;
            if !needs_http {
                continue;
            }
            query.has_new_request = false;
            match &query.request {
                Request::Handover(wanted)
                    if wanted.bytes > 0 && self.handover_epoch == Some(wanted.epoch) =>
                {
                    self.events.extend(
                        query.caller.respond(&piece(&self.handover, *wanted)).map(DeviceEvent::Datagram),
                    );
                }
                request => query.call = Some(http::call(url, request, access)),
            }
        }
    }

    /// Waits until something has been received for [`Self::poll_event`] to handle. It is cancel-safe.
    pub async fn ready(&mut self) {
        if self.received.is_some() || !self.events.is_empty() {
            return;
        }
        let calls = self.queries.iter_mut().filter_map(|Query { token, call, .. }| {
            let call = call.as_mut()?;
            Some(Box::pin(async move { Received::HttpReply(token.clone(), call.await) }))
        });
        let calls = Some(Vec::from_iter(calls)).filter(|calls| !calls.is_empty()).map(select_all);
        self.received = Some(tokio::select! {
            Some(Some(received)) = OptionFuture::from(self.port.as_mut().map(UdpPort::receive)) => Received::Datagram(received),
            Some((reply, ..)) = OptionFuture::from(calls) => reply,
            else => std::future::pending().await,
        });
    }

    pub fn poll_event(&mut self, now: UnixMs) -> Option<DeviceEvent> {
        match self.received.take() {
            Some(Received::Datagram(Ok(datagram))) => self.handle_datagram(datagram),
            Some(Received::Datagram(Err(error))) => self.handle_closed_port(&error),
            Some(Received::HttpReply(token, reply)) => self.handle_reply(now, &token, reply),
            None => {}
        }
        self.events.pop_front()
    }

    /// Notes that the device has believed a [`DeviceEvent::Answer`], which ends the silence on its query.
    pub fn answered(&mut self, datagram: &[u8]) {
        let query = match coap::acknowledged_id(datagram) {
            Some(_) => self.queries.iter_mut().rfind(|it| matches!(it.request, Request::Parcel(_))),
            None => self.queries.iter_mut().find(|it| coap::token(datagram) == Some(&it.token)),
        };
        if let Some(query) = query {
            query.answered();
            self.prefers_http = false;
        }
    }

    /// The interval of each report that it is asked about, and what last went wrong with that.
    pub fn troubles(&self) -> impl Iterator<Item = (Interval, &str)> {
        self.queries.iter().filter_map(|query| Some((query.interval()?, query.trouble.as_str())))
    }

    /// Forgets the queries about a report.
    pub fn end_report(&mut self, interval: Interval) {
        self.queries.retain(|query| query.interval() != Some(interval));
    }

    /// Finds the query that an outgoing datagram belongs to, and updates it. A new token begins a new query.
    fn query(&mut self, datagram: &[u8]) -> Option<&mut Query> {
        let (token, (caller, request)) = (coap::token(datagram)?, coap::read_request(datagram).ok()?);
        let Some(index) = self.queries.iter().position(|query| query.token == token) else {
            if self.queries.len() >= QUERIES_MAX {
                self.queries.pop_front();
            }
            self.queries.push_back(Query::new(token.into(), caller, request));
            return self.queries.back_mut();
        };
        let query = &mut self.queries[index];
        query.caller = caller;
        if !matches!(request, Request::ParcelPoll(_)) {
            query.request = request;
        }
        // An empty `trouble` means that the server has sent a final answer. Since the device asks again, that did not
        // verify.
        if query.trouble.is_empty() {
            query.trouble = UNVERIFIED.into();
        }
        Some(query)
    }

    fn handle_datagram(&mut self, datagram: Vec<u8>) {
        if coap::acknowledged_id(&datagram).is_some() {
            return self.events.push_back(DeviceEvent::Answer(datagram));
        }
        if let Some((token, response)) = coap::read_response(&datagram)
            && let Some(query) = self.queries.iter_mut().find(|query| query.token == token)
        {
            query.trouble = trouble(&response);
            match response {
                Response::Hint { notice, .. } if !notice.is_transient() => {
                    query.is_refused = true;
                    // A hint may be forged, so the device is told only that the gateway is unreachable. If the refusal
                    // is real, the gateway will repeat it over HTTP.
                    if self.url.is_some() && matches!(query.request, Request::Parcel(_)) {
                        return self.events.push_back(DeviceEvent::Unreachable);
                    }
                    if query.is_for_operator() {
                        self.events.push_back(DeviceEvent::NoRelay);
                    }
                }
                Response::Hint { .. } if query.is_for_operator() => {}
                _ => return self.events.push_back(DeviceEvent::Answer(datagram)),
            }
        }
        self.events.push_back(DeviceEvent::Datagram(datagram));
    }

    fn handle_closed_port(&mut self, error: &io::Error) {
        for query in self.queries.iter_mut().filter(|query| query.silent_since.is_some()) {
            query.is_refused = true;
            if query.trouble == "no answer" {
                query.trouble = format!("over UDP: {error}");
            }
        }
        if self.url.is_none() {
            self.events.push_back(DeviceEvent::Unreachable);
        }
    }

    fn handle_reply(&mut self, now: UnixMs, token: &[u8], reply: Result<HttpReply, String>) {
        let Some(query) = self.queries.iter_mut().find(|query| query.token == token) else { return };
        query.call = None;
        query.has_new_request = false;
        self.prefers_http = reply.is_ok();
        let response = match (reply, &query.request) {
            (Ok(HttpReply::Handover(whole)), Request::Handover(wanted)) => {
                self.handover_epoch = (!whole.is_empty()).then_some(wanted.epoch);
                self.handover = whole;
                Some(piece(&self.handover, *wanted))
            }
            (Ok(HttpReply::Handover(_)), _) => None,
            (Ok(HttpReply::Response(response)), _) => {
                query.trouble = if response.is_receipt() { UNVERIFIED.into() } else { trouble(&response) };
                Some(response)
            }
            (Ok(HttpReply::Refused(reason)), _) => {
                query.trouble = unsigned(&reason);
                None
            }
            // The device must hear of this, since its clock may be ahead. Its next route starts all the same.
            (Ok(HttpReply::TooEarly), _) => {
                query.failed(now, Notice::Future.to_string());
                let hint = Response::Hint { notice: Notice::Future, wait_ms: TOO_EARLY_WAIT_MS };
                self.events.extend(query.caller.respond(&hint).map(DeviceEvent::Datagram));
                return self.events.push_back(DeviceEvent::Unreachable);
            }
            (Err(reason), _) => {
                query.failed(now, reason);
                return self.events.push_back(DeviceEvent::Unreachable);
            }
        };
        // A gateway's HTTP reply to a parcel is final, so a refusal is added to start the device's next route. If the
        // reply was a good receipt, the device has finished by then and ignores the refusal.
        let end = matches!(query.request, Request::Parcel(_)).then(|| refusal(Notice::Malformed));
        self.events.extend(
            response
                .into_iter()
                .chain(end)
                .filter_map(|it| query.caller.unlimited().respond(&it))
                .map(DeviceEvent::Datagram),
        );
    }
}

/// What to tell the user if this turns out to be a server's last response. It is empty for a final answer.
fn trouble(response: &Response) -> String {
    match response {
        Response::Hint { notice, .. } if !notice.is_transient() => unsigned(notice),
        Response::Notice { notice, .. } | Response::Hint { notice, .. } => notice.to_string(),
        Response::Note(_) | Response::Holders(_) | Response::Custody(_) => {
            "a note came, but no receipt yet".into()
        }
        _ => String::new(),
    }
}

/// Quotes a refusal that nothing vouches for.
fn unsigned(reason: &impl std::fmt::Display) -> String {
    format!("an unsigned answer, which may be false, says that {reason}")
}

fn refusal(notice: Notice) -> Response {
    Response::Hint { notice, wait_ms: 0 }
}

/// The part of a handover that the device has asked for.
fn piece(whole: &[u8], Wanted { offset, bytes, .. }: Wanted) -> Response {
    let bytes = whole.iter().skip(offset as usize).take(bytes).copied().collect();
    Response::Piece { total: whole.len() as u32, bytes }
}
