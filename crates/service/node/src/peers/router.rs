//! Hands each peer's message to the part that it is for, and serves peers' requests for totals, lists and amendments
//! that they missed.
//!
//! The task that drains a peer's queue in [`super::Inbox`] waits for each reply, so a peer has at most one such
//! request in progress. Serving uses none of the tasks that fetch for this worker, so a liar's requests cannot hold up
//! this worker's own catching up.

use super::heartbeats::VersionMismatch;
use super::{
    AmendmentMessage, ArchiveMessage, DropReason, ENGINE_MESSAGE_BYTES_MAX, Envelope, LivesMessage, Outline,
    PIECE_ENTRIES, PIECE_STATEMENTS, TotalsPiece,
};
use crate::Runtime;
use crate::calendars::link::CalendarMessage;
use crate::consensus::EngineCommand;
use crate::ingress::{Ingress, TokenLink};
use crate::membership::reconfiguration::{self, Amendments};
use crate::membership::{Membership, neighbours};
use crate::publish::file_link::FileLink;
use crate::publish::{backfill, catch_up};
use crate::recovery::{absence, lives};
use crate::round::supervisor::Withheld;
use crate::round::{RoundHandle, Rounds};
use crate::worker::background::BackgroundWork;
use crate::worker::metrics::Metrics;
use crate::worker::services::{Services, Views};
use bytes::Bytes;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Event, Peer};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::list::Part;
use gridsum_protocol::{Hash, Interval};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::{mpsc, watch};

/// The part of a worker that takes messages from peers.
pub struct Router<E: Runtime> {
    pub(crate) services: Arc<Services<E>>,
    pub(crate) membership: Membership,
    pub(crate) withheld: watch::Receiver<Withheld>,
    pub(crate) rounds: Rounds,
    pub(crate) ingress: Arc<Ingress<E>>,
    pub(crate) to_catch_up: mpsc::Sender<(PublicKey, ArchiveMessage)>,
    pub(crate) to_backfill: mpsc::Sender<(PublicKey, TotalsPiece)>,
    pub(crate) to_lives: mpsc::Sender<(PublicKey, LivesMessage)>,
    pub(crate) to_reconfiguration: mpsc::Sender<(PublicKey, AmendmentMessage)>,
    pub(crate) to_calendars: mpsc::Sender<(PublicKey, Bytes)>,
    pub(crate) files: Arc<FileLink>,
    pub(crate) tokens: Arc<TokenLink>,
    pub(crate) peer_nonces: crate::ingress::peer_nonces::PeerNonces,
    /// The amendments that wait to be adopted.
    pub(crate) on_offer: watch::Receiver<Amendments>,
    pub(crate) version_mismatches: watch::Sender<BTreeMap<PublicKey, VersionMismatch>>,
}

/// The other ends of the router's queues.
pub(crate) struct Mailboxes {
    pub catch_up: mpsc::Receiver<(PublicKey, ArchiveMessage)>,
    pub backfill: mpsc::Receiver<(PublicKey, TotalsPiece)>,
    pub lives: mpsc::Receiver<(PublicKey, LivesMessage)>,
    pub reconfiguration: mpsc::Receiver<(PublicKey, AmendmentMessage)>,
    /// For what the anchor has, which is checked as a peer's word is.
    pub to_reconfiguration: mpsc::Sender<(PublicKey, AmendmentMessage)>,
}

/// The result of routing a message: the bytes of any reply that was served, which the inbox charges to that peer's
/// budget.
type Routed = Result<usize, DropReason>;

impl<E: Runtime> Router<E> {
    pub(crate) fn new(
        views: &Views<E>,
        ingress: Arc<Ingress<E>>,
        withheld: watch::Receiver<Withheld>,
        on_offer: watch::Receiver<Amendments>,
        to_calendars: mpsc::Sender<(PublicKey, Bytes)>,
        version_mismatches: watch::Sender<BTreeMap<PublicKey, VersionMismatch>>,
    ) -> (Self, Mailboxes) {
        let Views { services, membership, rounds, .. } = views.clone();
        let (to_catch_up, catch_up) = mpsc::channel(catch_up::QUEUE_MAX);
        let (to_backfill, backfill) = mpsc::channel(backfill::QUEUE_MAX);
        let (to_lives, lives) = mpsc::channel(lives::QUEUE_MAX);
        let (to_reconfiguration, reconfiguration) = mpsc::channel(reconfiguration::QUEUE_MAX);
        let router = Self {
            files: Arc::new(FileLink::new(services.outbox.clone())),
            tokens: Arc::new(TokenLink::new(services.outbox.clone(), membership.clone())),
            peer_nonces: Default::default(),
            services,
            membership,
            withheld,
            rounds,
            ingress,
            to_catch_up,
            to_backfill,
            to_lives,
            to_reconfiguration: to_reconfiguration.clone(),
            to_calendars,
            on_offer,
            version_mismatches,
        };
        (router, Mailboxes { catch_up, backfill, lives, reconfiguration, to_reconfiguration })
    }

    /// The committee whose word on the time meters need.
    pub(crate) fn timekeepers(&self) -> Arc<gridsum_protocol::committee::Committee> {
        self.membership.committee_at(self.membership.last_opened(self.services.clock.now()).unwrap_or(0))
    }

    /// Routes one message. If the queue that it is for is full, this waits. Waiting peers are served in order, so one
    /// that floods a queue cannot keep the others out.
    pub(crate) async fn receive(&self, from: PublicKey, envelope: Envelope) -> Routed {
        if !self.membership.is_peer(&from) {
            return Err(DropReason::Misdirected);
        }
        // Only in tests can the fault hook make a message vanish.
        if !self.services.outbox.hook.inbound(&from, &envelope) {
            return Ok(0);
        }
        let is_taken = match envelope {
            Envelope::Round(interval, message) => {
                if matches!(message, Message::Status(_)) {
                    self.answer_if_absent(interval, from);
                }
                let (round, peer) = self.round(interval, from)?;
                round.events.send(Event::Message(peer, message)).await.is_ok()
            }
            Envelope::Engine(.., bytes) if bytes.len() > ENGINE_MESSAGE_BYTES_MAX => {
                return Err(DropReason::OversizedVote);
            }
            Envelope::Engine(interval, channel, bytes) => {
                let (round, _) = self.round(interval, from)?;
                round.engine.send(EngineCommand::Message(from, channel, bytes)).await.is_ok()
            }
            Envelope::Calendar(bytes) if bytes.len() > CalendarMessage::BYTES_MAX => {
                return Err(DropReason::Undecodable);
            }
            // A calendar is dropped if its queue is full, and peers send it again. Checking one reads the operator's
            // file of prices, and waiting for that could hold up this peer's later messages.
            Envelope::Calendar(bytes) => {
                return self.to_calendars.try_send((from, bytes)).map(|()| 0).or(Err(DropReason::Overflow));
            }
            Envelope::Archive(ArchiveMessage::WantTotals { interval, piece }) => {
                return self.serve_totals(from, interval, piece).await;
            }
            Envelope::Archive(ArchiveMessage::WantList { interval, after }) => {
                return self.serve_list(from, interval, after).await;
            }
            Envelope::Archive(ArchiveMessage::WantFile(file, offset)) => {
                let files = self.files.clone();
                let reply = async move {
                    Some(Envelope::Archive(ArchiveMessage::FilePiece(files.read(file, offset)?)))
                };
                return self.serve(from, reply).await.ok_or(DropReason::Unanswerable);
            }
            Envelope::Archive(ArchiveMessage::WantEvidence(interval, held)) => {
                let files = self.files.clone();
                let reply = async move {
                    Some(Envelope::Archive(ArchiveMessage::FilePiece(files.read_evidence(interval, held)?)))
                };
                return self.serve(from, reply).await.ok_or(DropReason::Unanswerable);
            }
            Envelope::Archive(ArchiveMessage::FilePiece(piece)) => {
                return self.files.receive(from, piece).map(|()| 0);
            }
            Envelope::Archive(ArchiveMessage::Tokens(tags)) => {
                return self.tokens.receive(from, tags).map(|()| 0);
            }
            Envelope::Archive(ArchiveMessage::SitsOut(interval, absence)) => {
                let (round, peer) = self.round(interval, from)?;
                peer.slice == self.membership.slice()
                    && round.events.send(Event::SitsOut(peer.operator, absence)).await.is_ok()
            }
            Envelope::Archive(ArchiveMessage::WantTime(nonce)) => {
                let time = ArchiveMessage::Time(nonce, self.services.clock.read().wall_ms);
                self.services.outbox.send([from], &Envelope::Archive(time));
                true
            }
            Envelope::Archive(ArchiveMessage::Time(nonce, time)) => {
                self.services.anchor.poll.note(from, nonce, time);
                true
            }
            Envelope::Archive(ArchiveMessage::WantFreshTime(root)) => {
                if let Some(time) = self.ingress.fresh_time(&root) {
                    self.services
                        .outbox
                        .send([from], &Envelope::Archive(ArchiveMessage::FreshTime(root, time)));
                }
                true
            }
            Envelope::Archive(ArchiveMessage::FreshTime(root, time)) => {
                let signer = time.verify_with(&self.timekeepers(), Some(&root));
                signer.into_iter().for_each(|it| self.peer_nonces.note(&root, it, time));
                true
            }
            Envelope::Amendment(AmendmentMessage::Want(digest)) => {
                return self.serve_amendment(from, digest).await;
            }
            Envelope::Amendment(AmendmentMessage::WantOutline(interval)) => {
                return self.serve_outline(from, interval).await;
            }
            Envelope::Archive(ArchiveMessage::Totals(piece))
                if piece.interval() < self.membership.configuration().settled =>
            {
                if self.services.archive.is_published(piece.interval()) {
                    return Err(DropReason::Unneeded);
                }
                self.to_backfill.send((from, piece)).await.is_ok()
            }
            Envelope::Relay(message) => return self.ingress.receive_relayed(from, message).await.map(|()| 0),
            Envelope::Amendment(message) => self.to_reconfiguration.send((from, message)).await.is_ok(),
            Envelope::Archive(ArchiveMessage::Lives(message)) => {
                self.to_lives.send((from, message)).await.is_ok()
            }
            Envelope::Archive(message) => self.to_catch_up.send((from, message)).await.is_ok(),
        };
        // The part that it was for has stopped. That is usual for an engine, which stops at its decision, before the
        // last votes come.
        if is_taken { Ok(0) } else { Err(DropReason::Unneeded) }
    }

    fn answer_if_absent(&self, interval: Interval, from: PublicKey) {
        if self.rounds.get(interval).is_none()
            && let Some(seat) = self.membership.seat(interval)
            && let Some((peer, _)) = neighbours(&seat.committee, seat.me).find(|(_, it)| it.link_key == from)
        {
            absence::note_status(&self.services, &self.withheld.borrow(), interval, (peer.operator, from));
        }
    }

    /// Waits until an interval's round, if it has one, has room for a message of this size.
    pub(crate) async fn await_room(&self, interval: Interval, bytes: usize) {
        if let Some(round) = self.rounds.get(interval) {
            round.await_room(bytes).await;
        }
    }

    /// Remembers who sent a message in another protocol, so that operators can be told.
    pub(crate) fn note_other_protocol(&self, from: PublicKey, protocol: u8) -> DropReason {
        if !self.membership.is_peer(&from) {
            return DropReason::Misdirected;
        }
        let heard_ms = self.services.monotonic_ms();
        self.version_mismatches.send_modify(|peers| {
            peers.retain(|_, peer| peer.is_recent(heard_ms));
            peers.insert(from, VersionMismatch { protocol, heard_ms });
        });
        DropReason::OtherProtocol
    }

    pub(crate) fn note_junk(&self, from: PublicKey, bytes: usize) {
        self.services.outbox.transport.note_junk(&from, bytes);
    }

    /// Whether any interval is between its close and its totals. Peers that catch up are served more slowly then.
    pub(crate) fn is_busy(&self) -> bool {
        let now = self.services.now();
        self.rounds.intervals().into_iter().any(|interval| {
            self.membership.committee_at(interval).schedule().close(interval) <= now
                && !self.services.archive.is_published(interval)
        })
    }

    /// How many meters the largest open round has.
    pub(crate) fn meters(&self) -> usize {
        let rounds = self.rounds.intervals().into_iter().filter_map(|interval| self.rounds.get(interval));
        rounds.map(|round| round.seat.roster.meters().len()).max().unwrap_or(0)
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        self.services.metrics()
    }

    /// An interval's round, and the sender's identity in that interval's committee. A sender that is not in that
    /// committee is refused.
    fn round(&self, interval: Interval, from: PublicKey) -> Result<(Arc<RoundHandle>, Peer), DropReason> {
        let round = self.rounds.get(interval).ok_or(DropReason::NoRound)?;
        let sender = neighbours(&round.seat.committee, round.seat.me).find(|(_, it)| it.link_key == from);
        let (peer, _) = sender.ok_or(DropReason::Misdirected)?;
        Ok((round, peer))
    }

    async fn serve_totals(&self, to: PublicKey, interval: Interval, piece: u32) -> Routed {
        let services = self.services.clone();
        let reply = async move {
            Some(Envelope::Archive(ArchiveMessage::Totals(
                services.archive.totals_piece(interval, piece).await?,
            )))
        };
        let sent = self.serve(to, reply).await.ok_or(DropReason::Unanswerable)?;
        // Totals of format 3 are read and hashed whole for any piece. So a short last piece is charged as much as the
        // list parts of a full one, or a liar could ask for it again and again at little cost.
        let slices = usize::from(self.membership.committee_at(interval).slices());
        Ok(if piece > 0 { sent.max(PIECE_STATEMENTS * slices * size_of::<Part>()) } else { sent })
    }

    async fn serve_list(&self, to: PublicKey, interval: Interval, after: u32) -> Routed {
        // No thread is woken only to find that out.
        if !self.services.archive.has_list(interval) {
            return Err(DropReason::Unanswerable);
        }
        let (services, positions) = (self.services.clone(), after as usize..after as usize + PIECE_ENTRIES);
        let reply = async move {
            let entries = services.archive.lists().entries(interval, positions).await.ok()?;
            let counts =
                if after == 0 { services.archive.lists().counts(interval).ok()? } else { Vec::new() };
            Some(Envelope::Archive(ArchiveMessage::ListPiece { interval, after, counts, entries }))
        };
        self.serve(to, reply).await.ok_or(DropReason::Unanswerable)
    }

    /// Serves an amendment that waits or has been adopted. It is charged by its own length, with no minimum. Otherwise
    /// a run of many tiny amendments would use up a voter's budget, and keep it fetching until long after the cutoff.
    async fn serve_amendment(&self, to: PublicKey, digest: Hash) -> Routed {
        let (waiting, history) =
            (self.on_offer.borrow().get(&digest).cloned(), self.membership.configuration().history);
        let reply = async move {
            let adopted = || history.amendments().rfind(|amendment| amendment.digest() == digest).cloned();
            Some(Envelope::Amendment(AmendmentMessage::Amendment(waiting.or_else(adopted)?)))
        };
        self.serve(to, reply).await.ok_or(DropReason::Unanswerable)
    }

    async fn serve_outline(&self, to: PublicKey, from: Interval) -> Routed {
        let (services, configuration) = (self.services.clone(), self.membership.configuration());
        let reply = async move {
            let last = services.archive.summary(configuration.settled.checked_sub(1)?).await?;
            Some(Envelope::Amendment(AmendmentMessage::Outline(
                Outline::of(&configuration.history, last, from).into(),
            )))
        };
        self.serve(to, reply).await.ok_or(DropReason::Unanswerable)
    }

    /// Makes a reply on a background thread, and sends it. Returns its length, or `None` if there is no reply or no
    /// thread was free in time.
    async fn serve(
        &self,
        to: PublicKey,
        reply: impl Future<Output = Option<Envelope>> + Send + 'static,
    ) -> Option<usize> {
        // The pool tells callers apart by a number, for which the first bytes of the peer's key serve.
        let caller = u64::from_le_bytes(*to.0.first_chunk()?);
        let kind = BackgroundWork::CatchUp(caller);
        let reply = self.services.background.run(kind, reply).await??;
        self.services.outbox.send([to], &reply);
        borsh::object_length(&reply).ok()
    }
}
