//! One upload, from its first send until every report in it has finished.

use super::batch::{BatchKey, Completion, UploadBatch};
use super::{UploaderState, now_ms};
use crate::link::{Link, LinkError, request_cost};
use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use gridsum_meter::{Attempt, Backoff, Tracker};
use gridsum_protocol::answer::GROUP_REPORTS;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::upload::{UPLOAD_S_MAX, Upload, read_tags};
use gridsum_protocol::{Operator, OperatorSet, Slice, UnixMs};
use parking_lot::Mutex;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::{SemaphorePermit, SetOnce};
use tokio::time::{Instant, sleep, timeout};

/// How long one request may take. An upload may be slow to arrive, and a node then holds its response open for up to 60
/// s. Resending in that time would only add to the load. A dead connection is noticed much sooner, by its silence.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(UPLOAD_S_MAX as u64 + 60);
/// While first copies may come, no more bytes of repeats are on their way to one operator. That is a quarter of the least
/// share that a node gives a token, and all that a first copy can find ahead of it on the link.
pub(super) const REPEAT_BYTES_MAX: usize = 2 << 20;

/// Uploads a batch to all its operators at once, and returns when no request is left.
pub(super) async fn run(shared: Arc<UploaderState>, batch: UploadBatch) {
    let (upload, first_attempts) = ActiveUpload::new(shared, batch);
    let upload = Arc::new(upload);
    upload.shared.capacity.note_begun(upload.serial, upload.cutoff(), Arc::downgrade(&upload));
    if upload.shared.is_retired.load(Relaxed) {
        upload.give_up();
    }
    let requests = first_attempts.into_iter().map(|(operator, first)| upload.serve(operator, first));
    // Unlike `join_all`, this frees each request as it ends, and polls only those that were woken.
    let mut requests: FuturesUnordered<_> = requests.collect();
    while requests.next().await.is_some() {}
    upload.give_up();
}

/// The state that the requests of one upload share.
pub(super) struct ActiveUpload {
    shared: Arc<UploaderState>,
    key: BatchKey,
    serial: u64,
    wants_tags: bool,
    /// The reports and their votes. They are dropped when the last report finishes, so that a slow operator keeps only
    /// its own request in memory.
    open: Mutex<Option<Unfinished>>,
    done: SetOnce<()>,
}

/// One request to one operator: its tickets, and the reports, which all operators' requests share.
type UploadRequest = (Attempt, (Vec<Ticket>, Bytes));

impl ActiveUpload {
    fn new(shared: Arc<UploaderState>, batch: UploadBatch) -> (Self, Vec<(Operator, UploadRequest)>) {
        let UploadBatch { key, serial, parcels, replies } = batch;
        let names: Vec<_> = parcels.iter().map(|parcel| (parcel.meter(), parcel.id())).collect();
        let tickets = |operator| parcels.iter().map(|parcel| parcel.ticket(operator)).collect();
        let wants_tags = replies.iter().flatten().any(|reply| reply.tags().is_some());
        let open = Unfinished {
            tracker: Tracker::new(shared.committee.clone(), key.interval, &names),
            reports: Upload::encode_reports(parcels.iter().map(|it| &it.report()[..])),
            tickets: shared.committee.threshold().operators().map(tickets).collect(),
            replies,
            takers: OperatorSet::default(),
            untried: key.targets,
            patient_until: Instant::now() + shared.config.relay_patience,
        };
        let first = |operator| Some((operator, open.request(operator)?));
        let first_attempts = key.targets.iter().filter_map(first).collect();
        (
            Self { shared, key, serial, wants_tags, open: Mutex::new(Some(open)), done: SetOnce::new() },
            first_attempts,
        )
    }

    /// Finishes every report with the answers that it has. Requests that have not reached their operators go on for a
    /// while.
    pub fn give_up(&self) {
        self.update(|open| open.tracker.give_up(|_| true, now_ms()));
    }

    /// Asks one operator until it has given every verdict that is still needed.
    async fn serve(self: &Arc<Self>, operator: Operator, first: UploadRequest) {
        let route = &self.shared.routes[operator.index()];
        let mut slice = self.key.slice;
        let mut backoff = Backoff::default();
        let (mut next, mut turn) = (Some(first), None);
        while let Some((mut attempt, body)) = next {
            let cost = request_cost(std::slice::from_ref(&body.1));
            let asking = self.ask(operator, slice, &mut attempt, body, turn.take());
            let trouble = timeout(ATTEMPT_TIMEOUT, asking).await.unwrap_or(Err(LinkError::Timeout)).err();
            let has_answered = trouble.is_none();
            *route.trouble.lock() = trouble;
            if !has_answered {
                self.note_tried(operator, false);
            }
            if self.key.once || self.update(|open| open.tracker.attempt(operator)).flatten().is_none() {
                return;
            }
            slice = attempt.redirect().filter(|&slice| route.worker(slice).is_some()).unwrap_or(slice);
            if timeout(backoff.next(rand::random()), self.done.wait()).await.is_ok() {
                return;
            }
            if has_answered && self.shared.capacity.expects_first_copies(self.shared.earliest_now_ms()) {
                turn = tokio::select! {
                    turn = route.repeat_bytes.acquire_many(cost.min(REPEAT_BYTES_MAX) as u32) => turn.ok(),
                    _ = self.done.wait() => return,
                };
            }
            next = self.update(|open| open.retry(operator)).flatten();
        }
    }

    fn cutoff(&self) -> UnixMs {
        self.shared.committee.schedule().cutoff(self.key.interval)
    }

    /// A repeat's `turn` lasts until the operator has read it.
    async fn ask(
        self: &Arc<Self>,
        operator: Operator,
        slice: Slice,
        attempt: &mut Attempt,
        (tickets, reports): (Vec<Ticket>, Bytes),
        turn: Option<SemaphorePermit<'_>>,
    ) -> Result<(), LinkError> {
        let route = &self.shared.routes[operator.index()];
        let Some(link) = route.worker(slice) else { return Ok(()) };
        let link = link.as_ref().map_err(Clone::clone)?;
        let body = [Upload::encode_head(self.key.interval, self.is_late(link), tickets.into_iter()), reports];
        let grace = self.shared.config.straggler_grace;
        let cost = request_cost(&body);
        let (mut response, tags) = {
            let out_of_patience = async {
                self.done.wait().await;
                if let Ok(_room) = route.straggler_bytes.try_acquire_many(cost as u32) {
                    Box::pin(sleep(grace)).await;
                }
            };
            tokio::select! {
                biased;
                response = link.post_for_tags(&body, self.wants_tags) => response?,
                () = out_of_patience => return Err(LinkError::Timeout),
            }
        };
        drop((body, turn));
        if let Some(tags) = tags {
            self.note_tags(operator, attempt, tags.as_bytes());
        }
        self.note_tried(operator, true);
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
        // The rest of the response is not needed. It is read all the same, because servers treat many cancelled
        // requests as an attack.
        Box::pin(timeout(grace, response.whole(cost))).await.map_err(|_| LinkError::Timeout)?.map(drop)
    }

    fn note_tags(&self, operator: Operator, attempt: &Attempt, header: &[u8]) {
        let positions = attempt.groups().flat_map(|group| group * GROUP_REPORTS..(group + 1) * GROUP_REPORTS);
        self.update(|open| {
            for (position, tag) in positions.zip(read_tags(header)) {
                if let Some(tags) = open.replies.get(position).and_then(|reply| reply.as_ref()?.tags()) {
                    tags.set(self.shared.committee.threshold(), operator, tag);
                }
            }
        });
    }

    /// Whether a request is to be marked as late now. A node that stands still across its cutoff cannot tell when bytes came,
    /// and goes by this. So it is judged by that node's clock, as far as its responses have shown it.
    fn is_late(&self, link: &Link) -> bool {
        let (cutoff, own) = (self.cutoff(), self.shared.earliest_now_ms());
        match link.clock.last_given() {
            // It has run since the cutoff, so it needs no mark. Without one, it can use a report that it would have to fetch.
            Some(given) if given > cutoff => self.key.late,
            Some(_) => link.clock.correct(own) > cutoff,
            None => self.key.late || own > cutoff,
        }
    }

    /// Notes that an operator has received the whole upload, or that a request to it has failed. Once a quorum have it,
    /// it may be evicted: they include `f + 1` honest operators, and a report that so many have on time is counted.
    fn note_tried(self: &Arc<Self>, operator: Operator, is_taken: bool) {
        self.update(|open| {
            let threshold = self.shared.committee.threshold();
            open.untried.remove(operator);
            if is_taken {
                open.takers.insert(operator);
            }
            if open.takers.len() >= if open.untried.is_empty() { 1 } else { threshold.witnesses() } {
                self.shared.capacity.note_spread(self.serial, Arc::downgrade(self));
            }
            if open.takers.len() == threshold.witnesses() {
                self.shared.capacity.note_left(self.serial);
            }
            if open.takers.len() == threshold.quorum() {
                self.shared.capacity.note_taken(self.serial, Arc::downgrade(self));
            }
        });
    }

    /// Applies `change` to the unfinished state, if there still is any. It then passes on the result of each report
    /// that has thereby finished.
    fn update<T>(&self, change: impl FnOnce(&mut Unfinished) -> T) -> Option<T> {
        let mut state = self.open.lock();
        let open = state.as_mut()?;
        let result = change(open);
        for (position, delivery) in open.tracker.poll_finished() {
            if let Some(reply) = open.replies[position].take() {
                reply.send(delivery);
            }
        }
        if open.tracker.is_done() {
            self.shared.capacity.vacate(self.serial, self.cutoff(), open.replies.len());
            *state = None;
            let _ = self.done.set(());
        }
        Some(result)
    }
}

/// What an upload needs while any of its reports lacks a final answer.
struct Unfinished {
    tracker: Tracker,
    reports: Bytes,
    /// The tickets for each operator, in order.
    tickets: Vec<Vec<Ticket>>,
    replies: Vec<Option<Completion>>,
    /// The operators that have read the whole upload.
    takers: OperatorSet,
    /// Those whose first request has neither been read nor failed.
    untried: OperatorSet,
    /// When to give up on reports that were passed to [`super::Uploader::relay`].
    patient_until: Instant,
}

impl Unfinished {
    fn retry(&mut self, operator: Operator) -> Option<UploadRequest> {
        let overdue = Instant::now() >= self.patient_until;
        let abandoned =
            |position: usize| self.replies[position].as_ref().is_none_or(|reply| reply.is_abandoned(overdue));
        self.tracker.give_up(abandoned, now_ms());
        self.request(operator)
    }

    fn request(&self, operator: Operator) -> Option<UploadRequest> {
        let attempt = self.tracker.attempt(operator)?;
        let tickets = &self.tickets[operator.index()];
        if attempt.groups().len() == self.replies.len().div_ceil(GROUP_REPORTS) {
            return Some((attempt, (tickets.clone(), self.reports.clone())));
        }
        let reports: Vec<_> = tickets.iter().zip(Upload::split(&self.reports)).collect();
        let groups: Vec<_> = reports.chunks(GROUP_REPORTS).collect();
        let (tickets, reports): (_, Vec<_>) =
            attempt.groups().flat_map(|index| groups[index]).map(|&(it, report)| (*it, report)).unzip();
        Some((attempt, (tickets, Upload::encode_reports(reports.into_iter()))))
    }
}
