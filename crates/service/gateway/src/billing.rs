//! Relays meters' billing requests to the utility's office, in batches. The gateway can read none of the figures.
//!
//! Bills can wait and readings cannot. So this has a small queue of its own, and refuses whatever does not fit.

use gridsum_client::uplink::OfficeLink;
use gridsum_protocol::billing::{Refusal, Request, Response};
use parking_lot::Mutex;
use std::time::Duration;

/// How long requests gather. One batch is under way at a time.
pub(crate) const LINGER: Duration = Duration::from_millis(100);
/// The most requests that may wait. With [`LINGER`] that allows 2,560 a second, so a flood takes no more than 11 Mbit/s
/// of the outgoing link.
const QUEUE_MAX: usize = 256;
pub(crate) const UNRELAYED: Response = Response::Refused(Refusal::Unrelayed);

type Reply = Box<dyn FnOnce(Response) + Send>;

pub(crate) struct Billing {
    office: Option<OfficeLink>,
    queue: Mutex<Vec<(Request, Reply)>>,
}

impl Billing {
    pub fn new(office: Option<OfficeLink>) -> Self {
        Self { office, queue: Mutex::default() }
    }

    /// Returns whether the request is sent on. If so, `reply` gets the office's response, or [`UNRELAYED`].
    pub fn relay(&self, request: Request, reply: impl FnOnce(Response) + Send + 'static) -> bool {
        let mut queue = self.queue.lock();
        let has_room = self.office.is_some() && queue.len() < QUEUE_MAX;
        if has_room {
            queue.push((request, Box::new(reply)));
        }
        has_room
    }

    /// The same for a caller that waits. The request is queued at once.
    pub fn ask(&self, request: Request) -> impl Future<Output = Response> + use<> {
        let (reply, response) = tokio::sync::oneshot::channel();
        self.relay(request, move |response| drop(reply.send(response)));
        async { response.await.unwrap_or(UNRELAYED) }
    }

    pub fn is_full(&self) -> bool {
        self.queue.lock().len() >= QUEUE_MAX
    }

    /// Sends the queued requests to the office in batches, for ever. It sends nothing while the outgoing link is
    /// congested, so that readings go first.
    pub async fn run(&self, is_congested: impl Fn() -> bool) {
        let Some(office) = &self.office else { return std::future::pending().await };
        let mut was_reached = true;
        loop {
            tokio::time::sleep(LINGER).await;
            if self.queue.lock().is_empty() || is_congested() {
                continue;
            }
            let (requests, replies): (Vec<_>, Vec<_>) = self.queue.lock().drain(..).unzip();
            let responses = office.post(&requests).await;
            if let (true, Err(error)) = (std::mem::replace(&mut was_reached, responses.is_ok()), &responses) {
                tracing::warn!(office = office.url(), %error, "cannot reach the office; meters will ask again");
            }
            let responses = responses.unwrap_or_default().into_iter().chain(std::iter::repeat(UNRELAYED));
            replies.into_iter().zip(responses).for_each(|(reply, response)| reply(response));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_client::uplink::Transport;

    #[test]
    fn a_full_queue_takes_no_more() {
        let billing =
            Billing::new(OfficeLink::new("http://office", Transport::Http, &Default::default()).ok());
        let request = Request::Piece { calendar: Default::default(), index: 0 };
        assert_eq!((0..1000).filter(|_| billing.relay(request.clone(), drop)).count(), QUEUE_MAX);
    }
}
