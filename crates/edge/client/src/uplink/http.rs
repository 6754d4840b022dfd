//! A datagram's request, made over HTTP. Nothing that comes back has been verified.

use super::query::Query;
use super::{HANDOVER_BYTES_MAX, OfficeLink, RELAY_PATH, Settings, Transport};
use crate::access::Access;
use crate::link::{Link, LinkError};
use crate::reader::Failure;
use crate::reader::body::Body;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridsum_meter::{Error, Meter, Misconduct, Storage};
use gridsum_protocol::answer::{Frame, FrameBody};
use gridsum_protocol::committee_chain::Handover;
use gridsum_protocol::datagram::{GroupVerdict, Request, Response, Subject};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{Operator, wire};
use http::StatusCode;
use std::sync::Arc;
use std::time::Duration;

/// No honest receipt is longer.
const RESPONSE_BYTES_MAX: usize = 8192;
/// How soon an operator that has no verdict yet is asked again.
const WAIT_MS: u16 = 500;

/// A request on its way. The error says why it brought no reply.
pub(super) type Call = BoxFuture<'static, Result<Reply, String>>;

pub(super) enum Reply {
    Response(Response),
    /// All of it, encoded. It is empty if the server knows of none.
    Handover(Vec<u8>),
    /// A gateway's reason.
    Refused(String),
}

/// What an operator's datagram lacks for an upload.
pub(super) struct Sender {
    operator: PublicKey,
    upload_url: String,
    key: TicketKey,
    upload: Bytes,
}

impl Sender {
    /// There is none unless the query is for an operator, whose number then ends its token.
    pub fn of(query: &Query, meter: &mut Meter<impl Storage>) -> Result<Option<Self>, Error> {
        let (Some((_, Subject { interval, id, .. })), Some(&number)) =
            (query.for_operator(), query.token.last())
        else {
            return Ok(None);
        };
        let (posted, committee) = (meter.report(interval)?, meter.committee_at(interval));
        let is_late = posted.first_sent_ms > committee.schedule().cutoff(interval);
        let mut operators = committee.terms().members.iter().zip(&posted.ticket_keys);
        Ok(operators.nth(Operator(number).index()).map(|(member, &key)| {
            let parcel = posted.parcel();
            let reports = [(&parcel.report()[..], key.ticket(&id, 0))];
            let worker = member.workers.get(usize::from(committee.slice_of(parcel.meter())));
            let upload_url = worker.map_or("", |worker| worker.upload_url.trim_end_matches('/')).into();
            Self {
                operator: member.key,
                upload_url,
                key,
                upload: Upload::encode(interval, is_late, reports.into_iter()),
            }
        }))
    }

    pub fn key(&self) -> TicketKey {
        self.key
    }
}

/// Asks the server at `url` what the request asks.
pub(super) fn call(url: &str, request: &Request, sender: Option<Sender>, settings: &Settings) -> Call {
    let (url, request, mut access) = (url.to_owned(), request.clone(), settings.http.access.anonymous());
    if let Some(Sender { operator, .. }) = &sender {
        access.token = settings.http.tokens.get(operator).or(settings.http.access.token.as_ref()).cloned();
    }
    Box::pin(async move {
        match (request, sender) {
            (_, Some(sender)) => {
                upload(&sender.upload_url, &access, sender.upload).await.map_err(|it| it.to_string())
            }
            (Request::Parcel(parcel), _) => relay(&url, &access, parcel.encode().into()).await,
            (Request::Handover(wanted), _) => handover(&url, &access, wanted.epoch).await,
            (Request::Billing(request), _) => {
                let response = OfficeLink::new(&url, Transport::Http, &access)?.ask(&request).await?;
                Ok(Reply::Response(Response::Billing(response)))
            }
            _ => Err("it does not answer datagrams".into()),
        }
    })
}

async fn upload(url: &str, access: &Access, upload: Bytes) -> Result<Reply, LinkError> {
    let response = post(&format!("{url}/v1/reports"), access, upload).await?;
    let Some(Frame { group: 0, members: 1, body }) =
        Frame::read(&mut &response[..]).map_err(Misconduct::from)?
    else {
        return Err(Misconduct::Unasked.into());
    };
    Ok(Reply::Response(match body {
        FrameBody::Verdict(verdict, signature) => {
            Response::Verdict(GroupVerdict { verdict, position: 0, count: 1, path: Vec::new(), signature })
        }
        FrameBody::Notice(notice) => Response::Hint { notice, wait_ms: WAIT_MS },
    }))
}

async fn relay(url: &str, access: &Access, parcel: Bytes) -> Result<Reply, String> {
    match post(&format!("{url}{RELAY_PATH}"), access, parcel).await.map(|it| wire::decode_versioned(&it)) {
        Ok(Ok(receipt)) => Ok(Reply::Response(Response::Receipt(receipt))),
        Ok(Err(error)) => Ok(Reply::Refused(format!("its receipt is {error}"))),
        Err(LinkError::Status(StatusCode::UNPROCESSABLE_ENTITY, reason)) => Ok(Reply::Refused(reason)),
        Err(error) => Err(error.to_string()),
    }
}

async fn handover(url: &str, access: &Access, epoch: u32) -> Result<Reply, String> {
    let client = access.client().map_err(|error| error.to_string())?;
    let fetch = async {
        let request = client.build()?.get(format!("{url}/v1/epochs/{epoch}"));
        // As JSON it is a few times longer.
        Body::open(request, Duration::ZERO, 4 * HANDOVER_BYTES_MAX).await?.json::<Handover>().await
    };
    match fetch.await {
        Ok(handover) => Ok(Reply::Handover(wire::encode(&handover))),
        Err(Failure::Absent(_)) => Ok(Reply::Handover(Vec::new())),
        Err(failure) => Err(failure.to_string()),
    }
}

async fn post(url: &str, access: &Access, body: Bytes) -> Result<Vec<u8>, LinkError> {
    Link::new(url, access, 1, Arc::default())?.fetch(body, RESPONSE_BYTES_MAX).await
}
