//! How reports get from the network to their round, and answers back.
//!
//! Whichever thread reads a report takes it through the `door` to the interval's `admission` queue, at once and
//! without waiting for anything. A `watermark` tells the round when all that arrived by the cutoff is in that queue.
//! `datagrams` are answered by a `responder`, and `uploads` by their own `reply`. A meter may also ask this worker to
//! `relay` its report to the other operators, and to bring back the receipt. A report that finds no round is
//! kept `waiting` for it. The sockets are in `io`.

mod admission;
mod answer_sink;
mod custody;
mod datagrams;
mod door;
pub(crate) mod io;
mod overflow;
mod pace;
pub(crate) mod peer_nonces;
pub(crate) mod peer_times;
mod rate_limit;
mod relay;
mod reply;
mod responder;
mod signer;
#[cfg(test)]
mod tests;
mod tickets;
pub(crate) mod token_link;
mod uploads;
mod waiting;
mod watermark;

pub(crate) use token_link::TokenLink;

use admission::Submission;
pub(crate) use admission::{AdmissionQueue, AnswerSender, OpenRequest};
pub(crate) use answer_sink::AnswerSink;
pub use datagrams::{DatagramIntake, PieceRequest, Public};
use door::{Incoming, Source, TicketedArrival};
pub use relay::Relay;
pub use reply::Reply;
pub use responder::Responder;
use signer::Signer;
use tickets::ShownTicket;
pub(crate) use waiting::{Courier, Waiting};
pub use watermark::Stamp;
pub(crate) use watermark::Watermark;

use crate::Runtime;
use crate::membership::Membership;
use crate::membership::io::retired_tickets::RetiredTickets;
use crate::round::Rounds;
use crate::worker::background::BackgroundWork;
use crate::worker::services::Services;
use gridsum_aggregator::relay::Framer;
use gridsum_protocol::Interval;
use gridsum_protocol::answer::{Answer, Group, Notice, Verdict};
use gridsum_protocol::datagram::Subject;
use gridsum_protocol::signed_time::{FreshTimes, Nonces, SignedTime};
use gridsum_protocol::ticket::TicketKey;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::sync::mpsc;

/// How many reports are looked up in a list in one piece of background work, before other callers get their turn.
const TURN_REPORTS: usize = 64;
/// How long one signed time is given to all who ask.
const SIGNED_TIME_MS: u64 = 1000;
/// So many nonces a second are signed alone, which makes the shortest answers. That serves six million meters, and takes a
/// tenth of a core.
const LONE_NONCES_MAX: usize = 4096;

/// The part of a worker that takes reports and questions from meters, gateways and other operators' relays.
pub struct Ingress<E: Runtime> {
    services: Arc<Services<E>>,
    membership: Membership,
    rounds: Rounds,
    watermark: Watermark,
    relay: relay::RelayHandle,
    signer: Arc<Signer>,
    signed_time: Mutex<Option<SignedTime>>,
    /// The latest second in which nonces came, and how many did.
    nonces: Mutex<(u64, usize)>,
    has_private_lists: AtomicBool,
    pub(crate) retired_tickets: RetiredTickets,
}

/// A question about a past interval.
#[derive(Clone, Copy)]
struct ListQuestion {
    subject: Subject,
    /// Whether its ticket could be checked, and was good.
    is_ticketed: bool,
}

/// Questions about a past interval, each with its position, and where the answers go.
type Lookup = (Vec<(u16, ListQuestion)>, AnswerSender);

/// The other end of an [`AnswerSender`].
type AnswerReceiver = mpsc::UnboundedReceiver<Vec<(u16, Answer)>>;

/// Who can answer for an interval.
enum Route {
    Round(Arc<AdmissionQueue>),
    List,
}

impl<E: Runtime> Ingress<E> {
    pub(crate) fn new(services: Arc<Services<E>>, membership: Membership, rounds: Rounds) -> Self {
        let (watermark, relay, signed_time, has_private_lists, retired_tickets) = Default::default();
        let signer = Arc::new(Signer::new(membership.key()));
        Self {
            services,
            membership,
            rounds,
            watermark,
            relay,
            signer,
            signed_time,
            nonces: Mutex::default(),
            has_private_lists,
            retired_tickets,
        }
    }

    /// Says whether only readers with a token may learn who has reported.
    pub fn set_private_lists(&self, are_private: bool) {
        self.has_private_lists.store(are_private, Relaxed);
    }

    /// This operator's word that the present time has come.
    ///
    /// It needs no round. Nor does it wait until the clock is confirmed, since after an outage that takes meters'
    /// reports, and they need this first. It is enough that `f` peers' clocks show the same.
    pub fn signed_time(&self) -> SignedTime {
        let (now, mut last) = (self.services.clock.vouched_ms(), self.signed_time.lock());
        last.take_if(|it| now.wrapping_sub(it.time_ms) >= SIGNED_TIME_MS);
        *last.get_or_insert_with(|| {
            SignedTime::sign(&self.membership.committee_at(0), self.membership.key(), now)
        })
    }

    /// This operator's word on what the time is now, with the root of some nonces that have come.
    ///
    /// It is an upper bound too, so there is none while its clock is in doubt.
    pub fn fresh_time(&self, root: &gridsum_protocol::Hash) -> Option<SignedTime> {
        let (now, committee) = (self.services.clock.present_ms()?, self.membership.committee_at(0));
        Some(SignedTime::sign_with(&committee, self.membership.key(), now, Some(root)))
    }

    /// The answers to meters' nonces, in their order. They have no time in them if [`Self::fresh_time`] gives none.
    pub fn fresh_times(&self, nonces: &[gridsum_protocol::Hash]) -> impl Iterator<Item = FreshTimes> {
        let (second, mut came) = (self.services.monotonic_ms() / 1000, self.nonces.lock());
        *came = (second, nonces.len() + if came.0 == second { came.1 } else { 0 });
        let sharing = if came.1 <= LONE_NONCES_MAX { 1 } else { FreshTimes::OPERATOR_NONCES_MAX };
        nonces.chunks(sharing).map(Nonces::new).flat_map(|nonces| {
            let time = self.fresh_time(&nonces.root());
            nonces.answers(time.into_iter().collect())
        })
    }

    pub(crate) fn watermark(&self) -> Watermark {
        self.watermark.clone()
    }

    /// Returns a stamp with the present time, for the caller to hold while it has arrivals that it has not yet queued.
    /// The watermark, and so the end of admission, cannot pass that time until the stamp is advanced or dropped.
    pub fn stamp(&self) -> Stamp {
        self.watermark.stamp(|| self.services.now())
    }

    /// Has a report wait for its round, if it gets `Busy` because there is none or its meter's pads are missing.
    /// Returns whether it waits.
    fn keep_if_busy(&self, notice: Notice, Incoming { report, ticketed, .. }: Incoming) -> bool {
        let keep = |report| self.services.waiting.keep((&self.services, &self.membership), report, ticketed);
        notice == Notice::Busy && report.is_some_and(keep)
    }

    /// The key of a ticket for an interval whose seat is gone, if a later seat or the retired keys have it.
    fn past_key(&self, Subject { interval, meter, id }: Subject, ticket: ShownTicket) -> Option<TicketKey> {
        let (later, epoch) = (
            self.membership.seat_in_epoch_of(interval),
            self.membership.committee_at(interval).terms().epoch,
        );
        let retired =
            || self.retired_tickets.find((epoch, interval), meter, |key| ticket.is_made_with(key, &id));
        later.and_then(|seat| ticket.check(&seat, seat.find(meter).ok()?, &id).ok()).or_else(retired)
    }

    /// Starts to collect the answers for these groups.
    fn framer(&self, interval: Interval, groups: impl Iterator<Item = Group>) -> Framer {
        Framer::new(
            self.membership.committee_at(interval).fingerprint(),
            groups,
            self.services.context.current(),
        )
    }

    /// Chooses what answers for an interval. An open round is preferred, since it answers from memory. But a round that
    /// peers have published without may never get its list, so then the archive's list is used.
    fn route(&self, interval: Interval) -> Result<Route, Notice> {
        let admission = self.rounds.get(interval).map(|round| round.admission.clone());
        match admission {
            Some(admission) if admission.has_list() => Ok(Route::Round(admission)),
            None if self.services.archive.has_list(interval) => Ok(Route::List),
            None => Err(self.notice_without_round(interval)),
            Some(_)
                if self.services.archive.is_published(interval)
                    && self.services.archive.has_list(interval) =>
            {
                Ok(Route::List)
            }
            Some(admission) => Ok(Route::Round(admission)),
        }
    }

    /// Answers the lookups that a responder queues, until that channel closes.
    ///
    /// All that wait share one turn. On a machine that is short of CPU, a turn takes far longer to get than to use.
    async fn look_up(self: &Arc<Self>, mut wanted: mpsc::Receiver<Lookup>) {
        let (mut waiting, most) = (Vec::new(), wanted.max_capacity());
        while wanted.recv_many(&mut waiting, most).await > 0 {
            let (ingress, lookups) = (self.clone(), std::mem::take(&mut waiting));
            let look_up = async move {
                for (questions, answers) in lookups.into_iter().filter(|(_, answers)| !answers.is_closed()) {
                    let _ = answers.send(ingress.read_lists(questions).await);
                }
            };
            // If the turn does not come, the channels close, and the responder says that the worker is busy.
            self.services.background.run(BackgroundWork::Datagrams, look_up).await;
        }
    }

    async fn read_lists(&self, questions: Vec<(u16, ListQuestion)>) -> Vec<(u16, Answer)> {
        let mut found = Vec::new();
        for (position, question) in questions {
            let verdict = self.verdict_from_list(question).await;
            found.push((position, verdict.map_or_else(Answer::Notice, Answer::Verdict)));
        }
        found
    }

    /// Answers questions about past intervals, each with its position, on threads that no open interval needs.
    async fn answer_from_lists(
        self: &Arc<Self>,
        kind: BackgroundWork,
        questions: Vec<(u16, ListQuestion)>,
        answers: &AnswerSender,
    ) {
        let mut is_busy = false;
        for turn in questions.chunks(TURN_REPORTS).take_while(|_| !answers.is_closed()) {
            let (ingress, asked) = (self.clone(), turn.to_vec());
            let look_up = async move { ingress.read_lists(asked).await };
            let found = if is_busy { None } else { self.services.background.run(kind, look_up).await };
            is_busy = found.is_none();
            let busy =
                || turn.iter().map(|(position, _)| (*position, Answer::Notice(Notice::Busy))).collect();
            let _ = answers.send(found.unwrap_or_else(busy));
        }
    }

    /// What the list says of a report is true whoever asks, and needs no roster and no key. But where lists are private,
    /// whoever has no good ticket learns only that a report is saved, for which it must know the report's id.
    async fn verdict_from_list(&self, question: ListQuestion) -> Result<Verdict, Notice> {
        let ListQuestion { subject: Subject { interval, meter, id }, is_ticketed } = question;
        let slice = self.membership.committee_at(interval).slice_of(meter);
        if slice != self.membership.slice() {
            return Err(Notice::WrongWorker(slice));
        }
        match self.services.archive.lists().listed(interval, meter).await.or(Err(Notice::Busy))? {
            Some(listed) if listed == id => Ok(Verdict::Saved),
            _ if !is_ticketed && self.has_private_lists.load(Relaxed) => Err(Notice::Unknown),
            Some(_) => Ok(Verdict::Conflict),
            None => Ok(Verdict::Late),
        }
    }

    /// The notice that says why an interval has neither a round nor a list here.
    ///
    /// The horizon is the first interval whose committee is not yet certain. Only before it can this worker be sure
    /// that it does not serve an interval.
    fn notice_without_round(&self, interval: Interval) -> Notice {
        if self.membership.opening(interval) > self.services.now() {
            Notice::Future
        } else if self.services.is_pruned(interval) {
            Notice::Unknown
        } else if interval < self.membership.configuration().horizon()
            && self.membership.place_in(&self.membership.committee_at(interval)).is_none()
        {
            Notice::WrongEpoch
        } else {
            Notice::Busy
        }
    }
}
