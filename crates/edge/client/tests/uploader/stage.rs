//! A committee of actors on real sockets. They sign real answers, but judge nothing except tickets.

use bytes::Bytes;
use gridsum_client::now_ms;
use gridsum_client::{Uploader, UploaderConfig};
use gridsum_protocol::answer::{Frame, FrameBody, GROUP_REPORTS, Group, Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::{Signature, SigningKey};
use gridsum_protocol::manifest::{Item, Manifest};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::{Header, Report};
use gridsum_protocol::roster::Class;
use gridsum_protocol::signed_time::{self, SignedTime};
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::upload::{TIME_HEADER, Upload};
use gridsum_protocol::{Hash, MeterId, Operator, Slice, Threshold, UnixMs, wire};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

/// How an operator behaves.
#[derive(Clone, Copy, Debug)]
pub enum Role {
    Says(Verdict),
    Notes(Notice),
    /// Acks, but keeps this meter pending the first time.
    Hesitates(MeterId),
    /// Acks after this long.
    Slow(Duration),
    /// Worker 0 sends everyone on to worker 1, which acks.
    Redirects,
    /// Closes each connection at once.
    Dead,
    /// Its card has a URL that cannot be parsed.
    Garbled,
    /// Never reads from its socket.
    Paused,
    /// Answers pings, but lets no request begin.
    Stonewalls,
    Junk,
    Forges,
    /// Repeats a good frame without end.
    Babbles,
}

pub const ACKS: Role = Role::Says(Verdict::Saved);

pub struct Stage {
    pub committee: Arc<Committee>,
    pub actors: Vec<Arc<Actor>>,
}

impl Stage {
    /// Starts seven operators, with `slices` workers each. Interval 0 has just closed.
    pub async fn new(roles: [Role; 7], slices: Slice) -> Self {
        Self::behind(None, roles, slices).await
    }

    /// `tls` is what all serve with, and the authority that each card names.
    pub async fn behind(tls: Option<(TlsAcceptor, [Hash; 7])>, roles: [Role; 7], slices: Slice) -> Self {
        Self::closed_at(now_ms(), tls, roles, slices).await
    }

    /// The cutoff is an hour after the close.
    pub async fn closed_at(
        close_ms: UnixMs,
        tls: Option<(TlsAcceptor, [Hash; 7])>,
        roles: [Role; 7],
        slices: Slice,
    ) -> Self {
        let (tls, authorities) = tls.unzip();
        let scheme = if tls.is_some() { "https" } else { "http" };
        let threshold = Threshold::new(7).unwrap();
        let mut listeners = BTreeMap::new();
        for place in threshold.operators().flat_map(|operator| (0..slices).map(move |s| (operator, s))) {
            listeners.insert(place, TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let urls = |operator: Operator, slice| {
            let path = if matches!(roles[operator.index()], Role::Garbled) { "/`" } else { "" };
            (
                String::new(),
                format!("{scheme}://{}{path}", listeners[&(operator, slice)].local_addr().unwrap()),
            )
        };
        let mut rehearsal = Rehearsal::new(threshold, slices, Hash::default(), urls, &mut rand::rng());
        for (member, authority) in rehearsal.terms.members.iter_mut().zip(authorities.into_iter().flatten()) {
            member.authority = Some(authority);
        }
        rehearsal.terms.schedule.first_close_ms = close_ms;
        rehearsal.terms.schedule.cutoff_ms = 3_600_000;
        let committee = Arc::new(rehearsal.sign().unwrap());
        let actor = |(role, secrets): (Role, gridsum_protocol::keys::OperatorSecrets)| {
            let (uploads, hang_ups, token, time) = Default::default();
            Arc::new(Actor {
                role,
                key: secrets.signing,
                committee: committee.clone(),
                uploads,
                hang_ups,
                token,
                time,
            })
        };
        let actors: Vec<_> = roles.into_iter().zip(rehearsal.operators).map(actor).collect();
        for ((operator, slice), listener) in listeners {
            let (actor, tls) = (actors[operator.index()].clone(), tls.clone());
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    let Some(tls) = &tls else {
                        tokio::spawn(actor.clone().converse(socket, slice));
                        continue;
                    };
                    if let Ok(socket) = tls.accept(socket).await {
                        tokio::spawn(actor.clone().converse(socket, slice));
                    }
                }
            });
        }
        Self { committee, actors }
    }

    pub fn uploader(&self, config: UploaderConfig) -> Uploader {
        Uploader::new(self.committee.clone(), config).unwrap()
    }

    pub fn seen_by(&self, operator: u8) -> Vec<Seen> {
        self.actors[Operator(operator).index()].uploads.lock().clone()
    }
}

/// An upload that reached an actor.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seen {
    pub late: bool,
    pub slice: Slice,
    pub meters: Vec<MeterId>,
}

pub struct Actor {
    role: Role,
    key: SigningKey,
    committee: Arc<Committee>,
    uploads: Mutex<Vec<Seen>>,
    pub hang_ups: AtomicUsize,
    pub token: Mutex<Option<http::HeaderValue>>,
    /// The time that it gives in its responses, if any. It signs that, or else the true one.
    pub time: Mutex<Option<UnixMs>>,
}

impl Actor {
    async fn converse(
        self: Arc<Self>,
        socket: impl AsyncRead + AsyncWrite + Unpin,
        slice: Slice,
    ) -> Result<(), h2::Error> {
        let streams = match self.role {
            Role::Dead => return Ok(()),
            Role::Paused => pending().await,
            Role::Stonewalls => 0,
            _ => 65_536,
        };
        let mut server = h2::server::Builder::new();
        server
            .max_concurrent_streams(streams)
            .initial_window_size(4 << 20)
            .initial_connection_window_size(64 << 20);
        let mut connection = server.handshake(socket).await?;
        while let Some(Ok((request, respond))) = connection.accept().await {
            *self.token.lock() = request.headers().get(http::header::AUTHORIZATION).cloned();
            tokio::spawn(self.clone().answer(request, respond, slice));
        }
        self.hang_ups.fetch_add(1, Relaxed);
        Ok(())
    }

    async fn answer(
        self: Arc<Self>,
        request: http::Request<h2::RecvStream>,
        mut respond: h2::server::SendResponse<Bytes>,
        slice: Slice,
    ) -> Result<(), h2::Error> {
        let ((head, mut body), mut bytes) = (request.into_parts(), Vec::new());
        while let Some(chunk) = body.data().await.transpose()? {
            body.flow_control().release_capacity(chunk.len())?;
            bytes.extend_from_slice(&chunk);
        }
        if head.uri.path() == "/v1/manifests" {
            let objections = self.objections(wire::decode_versioned(&bytes).unwrap());
            return respond.send_response(http::Response::new(()), false)?.send_data(objections, true);
        }
        if head.uri.path() == signed_time::PATH {
            let time = SignedTime::sign(&self.committee, &self.key, self.time.lock().unwrap_or_else(now_ms));
            let mut response = respond.send_response(http::Response::new(()), false)?;
            return response.send_data(wire::encode_versioned(&time).into(), true);
        }
        let mut frames = self.frames(Upload::decode(&bytes.into()).unwrap(), slice);
        let mut head = http::Response::new(());
        head.headers_mut()
            .extend(self.time.lock().map(|time| (http::HeaderName::from_static(TIME_HEADER), time.into())));
        let mut response = respond.send_response(head, false)?;
        match self.role {
            Role::Slow(delay) => tokio::time::sleep(delay).await,
            Role::Junk => frames = vec![0xab; 1000].into(),
            Role::Babbles => loop {
                response.reserve_capacity(frames.len());
                poll_fn(|context| response.poll_capacity(context)).await.transpose()?;
                response.send_data(frames.clone(), false)?;
                tokio::task::yield_now().await;
            },
            _ => {}
        }
        // In two pieces, so that a frame is cut.
        response.send_data(frames.split_to(3), false)?;
        response.send_data(frames, true)
    }

    fn objections(&self, manifest: Manifest) -> Bytes {
        let me = self.committee.operator_of(&self.key.public()).unwrap();
        let objection = |item: &Item| match self.role {
            Role::Forges => None,
            Role::Notes(notice) => Some(notice),
            _ => (item.ticket != ticket(item.meter, me)).then_some(Notice::BadTicket),
        };
        wire::encode_versioned(&Vec::from_iter(manifest.items.iter().map(objection))).into()
    }

    fn frames(&self, upload: Upload, slice: Slice) -> Bytes {
        let reports: Vec<_> = upload.reports.into_iter().flatten().collect();
        let meters: Vec<_> = reports.iter().map(|report| report.header().meter).collect();
        let me = self.committee.operator_of(&self.key.public()).unwrap();
        let hesitant = |meter| {
            matches!(self.role, Role::Hesitates(only) if only == meter)
                && !self.uploads.lock().iter().any(|seen| seen.meters.contains(&meter))
        };
        let mut response = Vec::new();
        for (index, reports) in (0..).zip(reports.chunks(GROUP_REPORTS)) {
            let leaves: Vec<_> = reports.iter().map(|r| Group::leaf(r.header().meter, &r.id())).collect();
            let mut members = u32::MAX >> (GROUP_REPORTS - reports.len());
            let first = usize::from(index) * GROUP_REPORTS;
            let is_junk = |at: &usize| upload.tickets[first + at] != ticket(meters[first + at], me);
            let junk = (0..reports.len()).filter(is_junk).fold(0, |junk, at| junk | 1 << at);
            if junk != 0 {
                members ^= junk;
                Frame { group: index, members: junk, body: FrameBody::Notice(Notice::BadTicket) }
                    .write(&mut response);
            }
            if members == 0 {
                continue;
            }
            if let Some(position) = reports.iter().position(|report| hesitant(report.header().meter)) {
                members ^= 1 << position;
                Frame { group: index, members: 1 << position, body: FrameBody::Notice(Notice::Pending) }
                    .write(&mut response);
            }
            let signed = |verdict| {
                let digest = Group::new(upload.interval, &leaves).digest(
                    &self.committee.fingerprint(),
                    verdict,
                    members,
                );
                FrameBody::Verdict(verdict, self.key.sign(&digest))
            };
            let body = match self.role {
                Role::Says(verdict) => signed(verdict),
                Role::Notes(notice) => FrameBody::Notice(notice),
                Role::Redirects if slice == 0 => FrameBody::Notice(Notice::WrongWorker(1)),
                Role::Forges => FrameBody::Verdict(Verdict::Saved, Signature([7; 64])),
                _ => signed(Verdict::Saved),
            };
            Frame { group: index, members, body }.write(&mut response);
        }
        self.uploads.lock().push(Seen { late: upload.late, slice, meters });
        response.into()
    }
}

/// A report for interval 0 that has the right shape and nothing more.
pub fn report(meter: MeterId) -> Parcel {
    report_for(0, meter)
}

pub fn report_for(interval: gridsum_protocol::Interval, meter: MeterId) -> Parcel {
    let class = Class::Household;
    let mut bytes = Header { epoch: 0, meter, interval, class }.to_bytes().to_vec();
    bytes.resize(class.width().report_bytes(2), 0);
    let tickets = (1..=7).map(|operator| ticket(meter, Operator(operator))).collect();
    Parcel::with_tickets(&Report::decode(bytes.into()).unwrap(), tickets)
}

/// The same with wrong tickets for some operators. Each `variant` is another parcel.
#[allow(dead_code, reason = "the gateway's tests use this stage too")]
pub fn spoiled(meter: MeterId, operators: &[u8], variant: u32) -> Parcel {
    let wrong = Ticket((u64::from(variant) << 8).to_le_bytes());
    let ticket = |number| if operators.contains(&number) { wrong } else { ticket(meter, Operator(number)) };
    Parcel::with_tickets(
        &Report::decode(report(meter).report().clone()).unwrap(),
        (1..=7).map(ticket).collect(),
    )
}

/// It says whose it is, and for whom.
fn ticket(meter: MeterId, operator: Operator) -> Ticket {
    Ticket((meter << 8 | u64::from(operator.0)).to_le_bytes())
}
