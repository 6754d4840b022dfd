//! Answers the [mailboxes](gridsum_protocol::mailbox) that a head-end has read from its meters.
//!
//! Each request in them is admitted as if it had come in a datagram. One that has no answer in time gets none, and its meter
//! repeats it. A parcel is forwarded all the same.

use crate::coap_server::hint;
use crate::gateway::Gateway;
use crate::metrics::Event;
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use futures::future::join_all;
use gridsum_http::{Caller, Problem};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::mailbox::{self, BYTES_MAX, MAILBOXES_MAX};
use gridsum_protocol::{coap, wire};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

/// All the meters of a request wait for its slowest answer, and their signed times age meanwhile.
const HOLD: Duration = Duration::from_secs(5);
/// What a request that waits has beside its future: a channel, a place in a queue, and its answer.
const WAITING_BYTES: usize = 512;

/// Mailboxes in, and as many out.
pub(crate) async fn exchange(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    let received = caller.receive(body, MAILBOXES_MAX * (2 + BYTES_MAX)).await?;
    let mut rest = &received.bytes[..];
    let mailboxes = Vec::from_iter(std::iter::from_fn(|| mailbox::take_part(&mut rest)).take(MAILBOXES_MAX));
    if !rest.is_empty() {
        let why = format!(
            "expected at most {MAILBOXES_MAX} mailboxes, each after its length in two bytes, little-endian"
        );
        return Err(Problem::new(StatusCode::BAD_REQUEST, why));
    }
    let (gateway, end) = (&gateway, Instant::now() + HOLD);
    // A request that waits takes far more than its own bytes.
    let each = size_of_val(&timeout_at(end, answer(gateway, &[]))) + WAITING_BYTES;
    let _charge = caller.reserve(mailboxes.iter().map(|it| each * mailbox::datagrams(it).count()).sum())?;
    let answers = join_all(mailboxes.into_iter().map(|it| async move {
        let answers = join_all(mailbox::datagrams(it).map(|it| timeout_at(end, answer(gateway, it)))).await;
        let parts = answers.iter().flatten().flatten().flat_map(|it| mailbox::part(it));
        Vec::from_iter([wire::DATAGRAM_VERSION].into_iter().chain(parts))
    }));
    Ok(answers.await.iter().flat_map(|it| mailbox::part(it)).collect())
}

/// No answer but a rejection is longer than its request, so the room that the body has taken bounds the response too.
async fn answer(gateway: &Arc<Gateway>, datagram: &[u8]) -> Option<Vec<u8>> {
    let read = coap::read_request(datagram).inspect_err(|_| gateway.metrics.note(Event::Malformed));
    let (caller, request) = read.ok()?;
    let response = match request {
        Request::Parcel(parcel) => {
            let (reply, result) = oneshot::channel();
            let result = match gateway.relay(parcel, None, move |result| drop(reply.send(result))) {
                Ok(()) => result.await.ok()?,
                Err(notice) => Err(notice),
            };
            return caller.unlimited().respond(&result.map_or_else(hint, Response::from));
        }
        // No receipt is kept, so the meter must send the parcel again.
        Request::ParcelPoll(_) => hint(Notice::Missing),
        Request::Handover(wanted) => gateway.uploaders.follower.committee_chain().piece(wanted),
        Request::Time { .. } => {
            let (times, successors) = gateway.await_times().await?;
            let both = caller.respond(&Response::Times([&times[..], &successors].concat()));
            return both.or_else(|| caller.respond(&Response::Times(times)));
        }
        Request::FreshTime { challenge, .. } => {
            let (reply, times) = oneshot::channel();
            gateway.fresh_times(challenge, datagram.len(), move |times| drop(reply.send(times)));
            Response::FreshTimes(times.await.ok()?)
        }
        Request::Billing(request) => {
            // A sweep brings more of these at once than the queue holds.
            while gateway.billing.is_full() {
                sleep(crate::billing::LINGER).await;
            }
            Response::Billing(gateway.billing.ask(request).await)
        }
        Request::Report(..) | Request::Poll(..) | Request::Relay(_) => hint(Notice::Malformed),
    };
    caller.respond(&response)
}
