//! The honest operators' rounds, wired together, with a stand-in for the engine. The last `f` operators are absent.

use crate::world::{CUTOFF_MS, World};
use gridsum_aggregator::message::Message;
use gridsum_aggregator::*;
use gridsum_protocol::answer::{Answer, Verdict};
use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::lane::Entry;
use gridsum_protocol::list::List;
use gridsum_protocol::report::Report;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{Operator, OperatorSet, ProposalDigest, ReportId};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Longer than a real tick, so that few reach every timeout.
const TICK_MS: u64 = 100;
const PATIENCE_MS: u64 = 30_000;

pub struct Stage {
    pub world: &'static World,
    pub nodes: Vec<Node>,
    pub in_flight: VecDeque<(Operator, Operator, Message)>,
    /// Everything that has been sent to the absent operators.
    pub overheard: Vec<Message>,
    pub evidence: Vec<Evidence>,
    /// Who has given which report which verdict.
    pub verdicts: BTreeMap<(ReportId, Verdict), OperatorSet>,
    /// What the engine is voting on, and who has approved it.
    pub ballot: Option<(ProposalDigest, OperatorSet)>,
    pub decision: Option<ProposalDigest>,
    now: u64,
    uploads: Vec<Vec<ReportId>>,
}

pub struct Node {
    round: Round,
    pub ledger: Vec<Record>,
    pub spool: BTreeMap<ChunkId, Chunk>,
    pub list: Option<Arc<List>>,
    pub totals: Option<Publication>,
}

impl Stage {
    pub fn new(world: &'static World) -> Self {
        let node = |seat: &Arc<Seat>| {
            let (ledger, spool) = Default::default();
            Node { round: round(seat, false), ledger, spool, list: None, totals: None }
        };
        let nodes = world.seats[..world.committee.threshold().quorum()].iter().map(node).collect();
        let (in_flight, overheard, evidence, verdicts, uploads) = Default::default();
        let (ballot, decision) = (None, None);
        Self { world, nodes, in_flight, overheard, evidence, verdicts, ballot, decision, now: 0, uploads }
    }

    pub fn honest(&self) -> impl Iterator<Item = Operator> + use<> {
        (1..=self.nodes.len() as u8).map(Operator)
    }

    pub fn upload(&mut self, to: Operator, reports: &[Report]) {
        let reports = reports.iter().cloned().map(Some).collect();
        self.submit(to, Upload { interval: 0, late: false, reports, tickets: Vec::new() });
    }

    pub fn submit(&mut self, to: Operator, upload: Upload) {
        let (request, seat) = (RequestId(self.uploads.len() as u64), self.world.seat(to));
        let id = |report: &Option<Report>| report.as_ref().map(Report::id).unwrap_or_default();
        self.uploads.push(upload.reports.iter().map(id).collect());
        // Tickets are not checked, as if every meter were hacked.
        let arrival = |(report, position): (Option<Report>, u16)| {
            let report = report?;
            let entry = Entry { slot: seat.screen(0, report.header()).ok()?, id: report.id() };
            let (asker, report) = (Asker::new(request, position), Some(report.bytes().clone()));
            Some(Arrival {
                asker,
                entry,
                report,
                on_time: self.now <= CUTOFF_MS,
                waits: true,
                wants_custody: false,
                relaying: None,
            })
        };
        let arrivals: Vec<_> = upload.reports.into_iter().zip(0..).filter_map(arrival).collect();
        self.tell(to, Event::Arrived(arrivals.into(), 0));
    }

    pub fn deliver(&mut self, from: Operator, to: Operator, message: Message) {
        self.tell(to, Event::Message(Peer { operator: from, slice: 0 }, message));
    }

    /// Starts an operator again from its write-ahead log.
    pub fn restart(&mut self, operator: Operator) {
        let node = &mut self.nodes[operator.index()];
        node.round = round(self.world.seat(operator), true);
        node.ledger.iter().cloned().for_each(|record| node.round.replay(record));
    }

    /// Delivers what is in flight, and lets time pass.
    pub fn step(&mut self) {
        for (from, to, message) in std::mem::take(&mut self.in_flight) {
            self.deliver(from, to, message);
        }
        self.now += TICK_MS;
        for operator in self.honest() {
            self.tell(operator, Event::Arrived(Default::default(), self.now));
            self.tell(operator, Event::Tick);
        }
    }

    /// Asks every operator's opinion of the ballot. The absent ones approve of anything if `with_liars`.
    pub fn vote(&mut self, with_liars: bool) {
        let Some((proposal, _)) = self.ballot.filter(|_| self.decision.is_none()) else { return };
        self.honest().for_each(|operator| self.tell(operator, Event::Examine(proposal)));
        let threshold = self.world.committee.threshold();
        let needed = if with_liars { threshold.witnesses() } else { threshold.quorum() };
        self.decision =
            self.ballot.filter(|(_, approvers)| approvers.len() >= needed).map(|(digest, _)| digest);
    }

    /// Tells every operator the decision, if there is one.
    pub fn announce(&mut self) {
        let Some(proposal) = self.decision else { return };
        let decision = || Event::Decided(Decision { proposal, certificate: Default::default() });
        self.honest().for_each(|operator| self.tell(operator, decision()));
    }

    /// Runs with no more faults until every operator has the totals, which it must.
    pub fn finish(&mut self) {
        let deadline = self.now.max(CUTOFF_MS) + PATIENCE_MS;
        while self.nodes.iter().any(|node| node.totals.is_none()) {
            assert!(self.now < deadline, "the close stalled");
            self.step();
            self.announce();
            if self.decision.is_none() && (self.ballot.is_none() || self.now % 1_000 == 0) {
                let leader = Operator(1 + (self.now / 1_000 % self.nodes.len() as u64) as u8);
                self.tell(leader, Event::Lead);
            }
            self.vote(false);
        }
    }

    pub fn tell(&mut self, operator: Operator, event: Event) {
        let honest = self.nodes.len();
        let node = &mut self.nodes[operator.index()];
        node.round.handle(self.now, event);
        loop {
            while let Some(action) = node.round.poll_action() {
                match action {
                    Action::Store(id, chunk) => drop(node.spool.insert(id, chunk)),
                    Action::Record(record) => node.ledger.push(record),
                    Action::Send(peers, message) => {
                        let decided = node.ledger.iter().any(|record| matches!(record, Record::Decided(_)));
                        assert!(decided || !matches!(message, Message::Sums(..)), "sums before the decision");
                        let (present, absent): (Vec<Peer>, _) =
                            peers.into_iter().partition(|to| to.operator.index() < honest);
                        self.in_flight
                            .extend(present.iter().map(|to| (operator, to.operator, message.clone())));
                        self.overheard.extend((!absent.is_empty()).then_some(message));
                    }
                    Action::Announce(peers, batch) => {
                        let present = peers.iter().filter(|to| to.operator.index() < honest);
                        self.in_flight
                            .extend(present.map(|to| (operator, to.operator, Message::announcing(&batch))));
                        self.overheard.push(Message::Batches(vec![batch]));
                    }
                    Action::Answer(ticket, answers) => {
                        for (position, answer) in answers {
                            let id = self.uploads[ticket.0 as usize][usize::from(position)];
                            if let Answer::Verdict(verdict) = answer {
                                self.verdicts.entry((id, verdict)).or_default().insert(operator);
                            }
                        }
                    }
                    Action::Propose(it) => self.ballot = Some((it.proposal, OperatorSet::default())),
                    Action::Approve(gridsum_aggregator::Ballot { proposal: digest, .. }) => {
                        let ballot = self.ballot.iter_mut().filter(|(proposal, _)| *proposal == digest);
                        ballot.for_each(|(_, approvers)| approvers.insert(operator));
                    }
                    Action::Counted(counted) => node.list = Some(counted.list),
                    Action::Publish(totals) => node.totals = Some(totals),
                    Action::Accuse(evidence) => self.evidence.push(evidence),
                    _ => {}
                }
            }
            let Some(job) = node.round.poll_job(self.now).or_else(|| node.round.poll_peer_job()) else {
                return;
            };
            node.round.handle(self.now, Event::Done(job.run(&node.spool)));
        }
    }

    /// Every accusation must hold, and none may name an operator on stage.
    pub fn check_evidence(&self) {
        for evidence in &self.evidence {
            let culprit = evidence.verify(&self.world.committee, Some(&self.world.roster)).expect("it holds");
            assert!(!self.honest().any(|operator| culprit == Culprit::Operator(operator)));
        }
    }
}

fn round(seat: &Arc<Seat>, restarted: bool) -> Round {
    Round::new(seat.clone(), 0, restarted, Tuning::default(), &mut ChaCha20Rng::seed_from_u64(0))
}
