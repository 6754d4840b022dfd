//! Carries out a round's actions, in order, and none before the writes that precede it are synced.

use super::Worker;
use super::ingress::Answers;
use super::requests::Requests;
use crate::Runtime;
use crate::engine::Command;
use crate::net::Envelope;
use crate::store::{Ledger, Line, Spool, StoreError};
use gridsum_aggregator::{Action, Peer, RequestId, Seat};
use gridsum_protocol::Interval;
use gridsum_protocol::evidence::Culprit;
use gridsum_protocol::keys::PublicKey;
use std::sync::Arc;
use tokio::sync::mpsc;

#[expect(clippy::large_enum_variant, reason = "most steps are actions")]
pub(super) enum Step {
    /// A request has been handed to the round.
    Expect {
        request: RequestId,
        answers: Answers,
        reports: usize,
    },
    Act(Action),
}

pub(super) struct Writer<E: Runtime> {
    worker: Arc<Worker<E>>,
    seat: Arc<Seat>,
    interval: Interval,
    spool: Arc<Spool<E>>,
    engine: mpsc::Sender<Command>,
    requests: Requests,
}

impl<E: Runtime> Writer<E> {
    pub fn new(
        worker: Arc<Worker<E>>,
        seat: Arc<Seat>,
        interval: Interval,
        spool: Arc<Spool<E>>,
        engine: mpsc::Sender<Command>,
    ) -> Self {
        Self { seat, worker, interval, spool, engine, requests: Requests::default() }
    }

    /// Takes all the turns that are waiting at once, so that a slow disk makes syncs larger and not later.
    pub async fn run(
        mut self,
        mut ledger: Ledger<E>,
        mut turns: mpsc::Receiver<Vec<Step>>,
    ) -> Result<(), StoreError> {
        let mut waiting = Vec::new();
        while turns.recv_many(&mut waiting, turns.max_capacity()).await > 0 {
            let (mut spooled, mut lines, mut held_back) = (false, Vec::new(), Vec::new());
            for step in waiting.drain(..).flatten() {
                match step {
                    Step::Expect { request, answers, reports } => {
                        self.requests.expect(request, answers, reports)
                    }
                    Step::Act(Action::Spool(id, chunk)) => {
                        lines.push(Line::Chunk(id, self.spool.append(id, &chunk).await?));
                        spooled = true;
                    }
                    Step::Act(Action::Record(record)) => lines.push(Line::Record(record)),
                    Step::Act(action) if lines.is_empty() => self.perform(action).await,
                    Step::Act(action) => held_back.push(action),
                }
            }
            if !lines.is_empty() {
                let _timer = self.worker.metrics().sync_seconds.start_timer();
                // A power cut may keep a write that was never synced. So the ledger is not even written to until
                // the spool is safe, or a pass could outlive its report and leave this lane unsettled for ever.
                if spooled {
                    self.spool.sync().await?;
                }
                for line in &lines {
                    ledger = ledger.append(line).await?;
                }
                ledger = ledger.sync().await?;
                self.worker.trouble.lock().round = None;
            }
            for action in held_back {
                self.perform(action).await;
            }
        }
        Ok(())
    }

    async fn perform(&mut self, action: Action) {
        let (archive, outbox) = (&self.worker.archive, &self.worker.outbox);
        match action {
            Action::Send(to, message) => outbox.send(self.keys(to), &Envelope::Round(self.interval, message)),
            Action::Announce(to, batch) => outbox.announce(self.keys(to), self.interval, batch),
            Action::Answer(request, answers) => self.requests.answer(request, answers),
            Action::StartEngine => self.command(Command::Start).await,
            Action::Propose(digest) => self.command(Command::Propose(digest)).await,
            Action::Approve(digest) => self.command(Command::Approve(digest)).await,
            Action::Depose(peer) => {
                if let Some(key) = self.key(peer) {
                    self.command(Command::Depose(key)).await
                }
            }
            Action::CheckCertificate(certificate) => {
                self.command(Command::CheckCertificate(certificate)).await
            }
            Action::StopEngine => self.command(Command::Stop).await,
            Action::Counted(counted) => archive.add_counted(self.interval, counted, &self.spool),
            Action::Publish(totals) => archive.add_totals(totals),
            Action::Accuse(evidence) => {
                if let Culprit::Operator(operator) = evidence.accused() {
                    self.worker.metrics().note_accusations(operator, 1);
                    tracing::warn!(interval = self.interval, %operator, kind = evidence.kind(), "an operator broke the protocol");
                }
                archive.add_evidence(evidence);
            }
            Action::Spool(..) | Action::Record(_) => {}
        }
    }

    fn keys(&self, peers: Vec<Peer>) -> impl Iterator<Item = PublicKey> {
        peers.into_iter().filter_map(|peer| self.key(peer))
    }

    fn key(&self, peer: Peer) -> Option<PublicKey> {
        Some(self.seat.committee.worker(peer.operator, peer.slice)?.link_key)
    }

    /// The engine never waits for the round, so this cannot wait for ever. It fails once the engine has stopped.
    async fn command(&self, command: Command) {
        let _ = self.engine.send(command).await;
    }
}
