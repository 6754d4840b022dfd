//! Carries out a round's actions, in order, and none before the writes that precede it are synced and anchored.

use super::gate::{Gate, Mark};
use super::requests::Requests;
use crate::Runtime;
use crate::consensus::EngineCommand;
use crate::ingress::AnswerSink;
use crate::membership::Membership;
use crate::peers::Envelope;
use crate::recovery::clock::MonotonicMs;
use crate::recovery::participation::Stance;
use crate::recovery::stance;
use crate::storage::{ReportLog, StoreError, WalEntry, WriteAheadLog};
use crate::worker::services::Services;
use gridsum_aggregator::{Action, Ballot, ChunkId, Origin, Peer, Record, RequestId, Seat, Tails};
use gridsum_protocol::answer::Answer;
use gridsum_protocol::evidence::Culprit;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::lane::Head;
use gridsum_protocol::{Hash, Interval, Operator, ProposalDigest};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::sync::{mpsc, oneshot};

pub(super) enum WriterStep {
    /// A request has been handed to the round.
    Expect {
        request: RequestId,
        answers: AnswerSink,
        reports: usize,
    },
    /// An [`Action::Store`], whose chunk the report log has been given.
    Staged(ChunkId),
    /// What the anchor is to keep with the records so far.
    Tails(Tails),
    Act(Action),
}

impl WriterStep {
    /// Whether it need only be on disk before the next action. It then waits for one or for the tick, so that one sync serves
    /// the reports and the batches of all peers.
    pub fn can_wait(&self) -> bool {
        use Record::{Abridged, Followed, Stored};
        match self {
            Self::Expect { .. } | Self::Staged(_) | Self::Tails(_) => true,
            Self::Act(action) => {
                matches!(
                    action,
                    Action::Record(Followed(_) | Abridged(_) | Stored { origin: Origin::Meter, .. })
                )
            }
        }
    }
}

/// Once an action has waited this long for the anchor, further messages and answers are dropped, as a link might drop them.
/// That bounds the queue, and peers and meters ask again.
const STALLED_MS: u64 = 5_000;

pub(super) struct ActionWriter<E: Runtime> {
    services: Arc<Services<E>>,
    membership: Membership,
    seat: Arc<Seat>,
    interval: Interval,
    report_log: Arc<ReportLog<E>>,
    engine: mpsc::Sender<EngineCommand>,
    requests: Mutex<Requests>,
    /// `None` without an anchor.
    gate: Option<Arc<Gate>>,
    unanchored: Mutex<Unanchored>,
    /// Since when the first of the actions that wait for it has done so.
    waiting_since: Mutex<Option<MonotonicMs>>,
    /// Whether it has been noted that this round votes for a change.
    votes_for_changes: AtomicBool,
}

/// The entries that are synced, and that the gate has not been told of.
#[derive(Default)]
struct Unanchored {
    digests: Vec<Hash>,
    heads: BTreeMap<Operator, Head>,
    tails: Vec<Tails>,
}

type Gated = (Mark, Action);

impl<E: Runtime> ActionWriter<E> {
    pub fn new(
        (services, membership): (Arc<Services<E>>, Membership),
        seat: Arc<Seat>,
        interval: Interval,
        report_log: Arc<ReportLog<E>>,
        (engine, gate): (mpsc::Sender<EngineCommand>, Option<Arc<Gate>>),
    ) -> Self {
        let (requests, unanchored, waiting_since, votes_for_changes) = Default::default();
        Self {
            seat,
            services,
            membership,
            interval,
            report_log,
            engine,
            requests,
            gate,
            unanchored,
            waiting_since,
            votes_for_changes,
        }
    }

    /// Runs until the driver has gone. The log comes with its number of entries. `recovered` is told once it has all that a
    /// lost one had followed.
    ///
    /// Only actions wait for the anchor, so reports still reach the disk while that hangs.
    pub async fn run(
        self,
        log: (WriteAheadLog<E>, u64),
        turns: mpsc::Receiver<Vec<WriterStep>>,
        recovered: oneshot::Sender<()>,
    ) -> Result<(), StoreError> {
        let (gated, released) = mpsc::unbounded_channel();
        tokio::select! {
            biased;
            ended = self.write(log, turns, (&gated, Some(recovered))) => ended,
            () = self.release(released) => Ok(()),
            error = self.report_log.spill() => Err(error),
        }
    }

    /// Each pass takes all the turns that are waiting, and syncs once for them. So a slow disk makes each sync cover
    /// more, and no queue of syncs builds up.
    async fn write(
        &self,
        (mut wal, mut synced): (WriteAheadLog<E>, u64),
        mut turns: mpsc::Receiver<Vec<WriterStep>>,
        (gated, mut recovered): (&mpsc::UnboundedSender<Gated>, Option<oneshot::Sender<()>>),
    ) -> Result<(), StoreError> {
        let (mut waiting, participation) = (Vec::new(), self.services.participation.clone());
        participation.note(self.interval, synced, self.membership.oldest_live()).await?;
        while turns.recv_many(&mut waiting, turns.max_capacity()).await > 0 {
            let (mut has_reports, mut entries, mut held_back) = (false, Vec::new(), Vec::new());
            let (mut confirmed, mut has_recovered, mut tails) = (None, false, Vec::new());
            for step in waiting.drain(..).flatten() {
                match step {
                    WriterStep::Expect { request, answers, reports } => {
                        self.requests.lock().expect(request, answers, reports)
                    }
                    WriterStep::Staged(id) => {
                        let extent = self.report_log.extent(id).expect("the driver stages every chunk");
                        entries.push(WalEntry::Chunk(id, extent));
                        has_reports = true;
                    }
                    WriterStep::Act(Action::Record(record)) => entries.push(WalEntry::Record(record)),
                    WriterStep::Tails(more) => tails.push(more),
                    // These hold only once all that peers have brought is on disk.
                    WriterStep::Act(Action::Confirm(standing)) => confirmed = Some(standing),
                    WriterStep::Act(Action::Recovered) => has_recovered = true,
                    WriterStep::Act(action) if entries.is_empty() => self.submit(action, gated).await,
                    WriterStep::Act(action) => held_back.push(action),
                }
            }
            if !entries.is_empty() {
                let _timer = self.services.metrics().sync_seconds.start_timer();
                // A power cut may keep a write that was never synced. So no record is even written until the reports
                // are synced. Otherwise a pass could survive without its report, and leave this lane unsettled for
                // ever.
                if has_reports {
                    self.report_log.sync().await?;
                }
                for entry in &entries {
                    wal = wal.append(entry).await?;
                }
                let began_ms = self.services.monotonic_ms();
                wal = wal.sync().await?;
                self.services.outbox.disk.note(self.services.monotonic_ms().saturating_sub(began_ms));
                synced += entries.len() as u64;
                self.services.round_alarm.clear();
                if self.gate.is_some() {
                    self.note_entries(&entries);
                }
            }
            self.unanchored.lock().tails.append(&mut tails);
            // The anchor and the record are written side by side, and actions wait for both.
            if has_recovered || held_back.iter().any(binds) {
                self.anchor_entries();
            }
            // The cell's writer adopts the log in the record. It must not grow meanwhile.
            if let Some((recovered, gate)) = recovered.take_if(|_| has_recovered).zip(self.gate.as_ref()) {
                let _ = recovered.send(());
                gate.passed(gate.last_entry()).await;
            }
            // Any action may rest on any entry before it, so a log that has lost even one must show as short.
            participation.note(self.interval, synced, self.membership.oldest_live()).await?;
            if let Some(standing) = confirmed {
                participation.confirm(self.interval, standing).await?;
            }
            for action in held_back {
                self.submit(action, gated).await;
            }
        }
        Ok(())
    }

    fn note_entries(&self, entries: &[WalEntry]) {
        let scope = self.seat.scope(self.interval);
        let followed = entries.iter().filter_map(|entry| match entry {
            WalEntry::Record(Record::Followed(batch)) => Some((batch.author, batch.head(&scope))),
            WalEntry::Record(Record::Abridged(batch)) => Some((batch.author, batch.head)),
            _ => None,
        });
        let unanchored = &mut *self.unanchored.lock();
        unanchored.digests.extend(entries.iter().map(WalEntry::digest));
        unanchored.heads.extend(followed);
    }

    /// Has the anchor told of all that is synced. That is put off until something rests on it, so that a spare which never
    /// got to say a word does not keep the first machine out.
    fn anchor_entries(&self) {
        let Unanchored { digests, heads, tails } = std::mem::take(&mut *self.unanchored.lock());
        if let Some(gate) = self.gate.as_ref().filter(|_| !digests.is_empty() || !tails.is_empty()) {
            gate.note_log(digests, heads, tails);
        }
    }

    /// Carries out an action whose writes are synced, or has it wait until they are anchored too.
    async fn submit(&self, action: Action, gated: &mpsc::UnboundedSender<Gated>) {
        let Some(gate) = self.gate.as_ref().filter(|_| binds(&action)) else {
            return self.perform(action).await;
        };
        self.anchor_entries();
        let is_stalled =
            self.waiting_since.lock().is_some_and(|since| self.services.monotonic_ms() > since + STALLED_MS);
        match action {
            Action::Send(..) | Action::Announce(..) | Action::CheckCertificate(_) | Action::Custody(..)
                if is_stalled => {}
            Action::Answer(request, _) if is_stalled => self.requests.lock().abandon(request),
            action => _ = gated.send((gate.last_entry(), action)),
        }
    }

    async fn release(&self, mut gated: mpsc::UnboundedReceiver<Gated>) {
        while let (Some((mark, action)), Some(gate)) = (gated.recv().await, &self.gate) {
            if !gate.has_passed(mark) {
                *self.waiting_since.lock() = Some(self.services.monotonic_ms());
                gate.passed(mark).await;
                *self.waiting_since.lock() = None;
            }
            self.perform(action).await;
        }
    }

    async fn perform(&self, action: Action) {
        let (archive, outbox) = (&self.services.archive, &self.services.outbox);
        match action {
            Action::Send(to, message) => outbox.send(self.keys(to), &Envelope::Round(self.interval, message)),
            Action::Announce(to, batch) => outbox.announce(self.keys(to), self.interval, batch),
            Action::Answer(request, answers) => self.requests.lock().answer(request, answers),
            Action::Custody(request, positions) => self.requests.lock().confirm_custody(request, &positions),
            Action::StartEngine => self.command(EngineCommand::Start).await,
            Action::Second { without } => {
                self.command(EngineCommand::Second(without.and_then(|peer| self.key(peer)))).await
            }
            Action::Propose(ballot) => self.cast(ballot, EngineCommand::Propose).await,
            Action::Approve(ballot) => self.cast(ballot, EngineCommand::Approve).await,
            Action::RefuseLeader(peer) => {
                if let Some(key) = self.key(peer) {
                    self.command(EngineCommand::RefuseLeader(key)).await
                }
            }
            Action::CheckCertificate(certificate) => {
                self.command(EngineCommand::CheckCertificate(certificate)).await
            }
            Action::StopEngine => self.command(EngineCommand::Stop).await,
            Action::Counted(counted) => archive.add_counted(self.interval, counted, &self.report_log),
            Action::Publish(totals) => archive.add_totals(totals),
            Action::Accuse(evidence) => {
                if let Culprit::Operator(operator) = evidence.accused() {
                    self.services.metrics().note_accusations(operator, 1);
                    tracing::warn!(interval = self.interval, %operator, kind = evidence.kind(), "an operator broke the protocol");
                }
                archive.add_evidence(evidence);
            }
            Action::Store(..) | Action::Record(_) | Action::Confirm(_) | Action::Recovered => {}
        }
    }

    /// Lets the engine vote for a proposal, unless it has a change and this worker may have abstained. The view then times out.
    async fn cast(&self, ballot: Ballot, command: fn(ProposalDigest) -> EngineCommand) {
        if ballot.has_change && !self.votes_for_changes.load(Relaxed) {
            *self.waiting_since.lock() = Some(self.services.monotonic_ms());
            let taken = stance::take(&self.services, &self.membership, Stance::Votes, self.interval).await;
            *self.waiting_since.lock() = None;
            match taken {
                Ok(true) => self.votes_for_changes.store(true, Relaxed),
                Ok(false) => return,
                Err(error) => return self.services.round_alarm.raise(Some(self.interval), &error),
            }
        }
        self.command(command(ballot.proposal)).await
    }

    fn keys(&self, peers: Vec<Peer>) -> impl Iterator<Item = PublicKey> {
        peers.into_iter().filter_map(|peer| self.key(peer))
    }

    fn key(&self, peer: Peer) -> Option<PublicKey> {
        Some(self.seat.committee.worker(peer.operator, peer.slice)?.link_key)
    }

    /// Sends the engine a command, which is dropped if the engine has stopped. The engine never waits for the round, so
    /// this cannot deadlock.
    async fn command(&self, command: EngineCommand) {
        let _ = self.engine.send(command).await;
    }
}

/// Whether an action may commit the worker to something. A notice only says that there is no verdict yet.
fn binds(action: &Action) -> bool {
    !matches!(action, Action::Answer(_, answers) if answers.iter().all(|(_, it)| matches!(it, Answer::Notice(_))))
}
