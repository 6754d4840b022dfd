//! One upload, from its first send until every report in it has finished.

use super::batch::{Batch, BatchKey};
use super::{Depot, Route, now_ms};
use crate::link::{LinkError, request_cost};
use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use gridsum_meter::{Attempt, Backoff, Delivery, Tracker};
use gridsum_protocol::answer::GROUP_REPORTS;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::upload::{UPLOAD_S_MAX, Upload};
use gridsum_protocol::{Operator, Slice};
use parking_lot::Mutex;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{SetOnce, oneshot};
use tokio::time::{sleep, timeout};

/// An upload may take long to arrive, and a node then holds its response open for up to 60 s. Resending in that time
/// only adds to the load. A dead link is noticed much sooner, by its silence.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(UPLOAD_S_MAX as u64 + 60);

pub(super) async fn run(depot: Arc<Depot>, batch: Batch) {
    let (shipment, first_attempts) = Shipment::new(depot, batch);
    let errands = first_attempts.into_iter().map(|(operator, first)| shipment.serve(operator, first));
    // Unlike `join_all`, this frees each errand as it ends, and polls only those that were woken.
    let mut errands: FuturesUnordered<_> = errands.collect();
    while errands.next().await.is_some() {}
    shipment.update(|open| open.tracker.give_up(|_| true, now_ms()));
}

struct Shipment {
    depot: Arc<Depot>,
    key: BatchKey,
    /// Dropped when the last report finishes, so that slow operators hold on to nothing but their request.
    open: Mutex<Option<Open>>,
    done: SetOnce<()>,
}

/// The body is the reports, which all operators' requests share, and then this operator's tickets.
type Request = (Attempt, [Bytes; 2]);

impl Shipment {
    fn new(depot: Arc<Depot>, batch: Batch) -> (Self, Vec<(Operator, Request)>) {
        let Batch { key, parcels, replies, .. } = batch;
        let names: Vec<_> = parcels.iter().map(|parcel| (parcel.meter(), parcel.id())).collect();
        let tickets = |operator| Upload::encode_tickets(parcels.iter().map(|parcel| parcel.ticket(operator)));
        let open = Open {
            tracker: Tracker::new(depot.committee.clone(), key.interval, &names),
            reports: Upload::encode_reports(
                key.interval,
                key.late,
                parcels.iter().map(|it| &it.report()[..]),
            ),
            tickets: depot.committee.threshold().operators().map(tickets).collect(),
            replies,
        };
        let first = |operator| Some((operator, open.request(&key, operator)?));
        let first_attempts = key.targets.iter().filter_map(first).collect();
        (Self { depot, key, open: Mutex::new(Some(open)), done: SetOnce::new() }, first_attempts)
    }

    /// Asks one operator until it has given every verdict that is still needed.
    async fn serve(&self, operator: Operator, first: Request) {
        let route = &self.depot.routes[operator.index()];
        let mut slice = self.key.slice;
        let mut backoff = Backoff::default();
        let mut next = Some(first);
        while let Some((mut attempt, body)) = next {
            let result = timeout(ATTEMPT_TIMEOUT, self.ask(route, slice, &mut attempt, body)).await;
            *route.trouble.lock() = result.unwrap_or(Err(LinkError::Timeout)).err();
            if self.key.once || self.update(|open| open.tracker.attempt(operator)).flatten().is_none() {
                return;
            }
            slice = attempt.redirect().filter(|&slice| route.worker(slice).is_some()).unwrap_or(slice);
            if timeout(backoff.next(rand::random()), self.done.wait()).await.is_ok() {
                return;
            }
            next = self.update(|open| open.retry(&self.key, operator)).flatten();
        }
    }

    async fn ask(
        &self,
        route: &Route,
        slice: Slice,
        attempt: &mut Attempt,
        body: [Bytes; 2],
    ) -> Result<(), LinkError> {
        let Some(link) = route.worker(slice) else { return Ok(()) };
        let grace = self.depot.config.straggler_grace;
        let cost = request_cost(&body);
        let mut response = {
            let out_of_patience = async {
                self.done.wait().await;
                if let Ok(_room) = route.straggler_bytes.try_acquire_many(cost as u32) {
                    Box::pin(sleep(grace)).await;
                }
            };
            tokio::select! {
                biased;
                response = link.post(&body) => response?,
                () = out_of_patience => return Err(LinkError::Timeout),
            }
        };
        let mut done = pin!(self.done.wait());
        loop {
            let chunk = tokio::select! {
                biased;
                _ = &mut done => break,
                chunk = response.chunk() => chunk?,
            };
            let Some(chunk) = chunk else { return Ok(()) };
            self.update(|open| open.tracker.handle_response(attempt, &chunk, now_ms())).transpose()?;
        }
        // The rest is not needed, but servers take a stream of cancelled requests for an attack.
        Box::pin(timeout(grace, response.whole(cost))).await.map_err(|_| LinkError::Timeout)?.map(drop)
    }

    /// Changes the open state, if there still is any, and tells whoever waits for a report that this finished.
    fn update<T>(&self, change: impl FnOnce(&mut Open) -> T) -> Option<T> {
        let mut state = self.open.lock();
        let open = state.as_mut()?;
        let result = change(open);
        for (position, delivery) in open.tracker.poll_finished() {
            if let Some(reply) = open.replies[position].take() {
                // The caller may have stopped waiting.
                let _ = reply.send(delivery);
            }
        }
        if open.tracker.is_done() {
            *state = None;
            let _ = self.done.set(());
        }
        Some(result)
    }
}

struct Open {
    tracker: Tracker,
    reports: Bytes,
    /// By operator.
    tickets: Vec<Bytes>,
    replies: Vec<Option<oneshot::Sender<Delivery>>>,
}

impl Open {
    fn retry(&mut self, key: &BatchKey, operator: Operator) -> Option<Request> {
        let abandoned =
            |position: usize| self.replies[position].as_ref().is_none_or(|reply| reply.is_closed());
        self.tracker.give_up(abandoned, now_ms());
        self.request(key, operator)
    }

    fn request(&self, key: &BatchKey, operator: Operator) -> Option<Request> {
        let attempt = self.tracker.attempt(operator)?;
        let tickets = &self.tickets[operator.index()];
        if attempt.groups().len() == self.replies.len().div_ceil(GROUP_REPORTS) {
            return Some((attempt, [self.reports.clone(), tickets.clone()]));
        }
        let tickets = tickets.as_chunks().0.iter().copied().map(Ticket);
        let reports: Vec<_> = Upload::split(&self.reports).zip(tickets).collect();
        let groups: Vec<_> = reports.chunks(GROUP_REPORTS).collect();
        let wanted: Vec<_> = attempt.groups().flat_map(|index| groups[index]).copied().collect();
        let reports =
            Upload::encode_reports(key.interval, key.late, wanted.iter().map(|(report, _)| *report));
        Some((attempt, [reports, Upload::encode_tickets(wanted.iter().map(|(_, ticket)| *ticket))]))
    }
}
