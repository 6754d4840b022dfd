//! One stand-in's forwards and its lane.

use super::script::Step;
use super::{NODE, Stage};
use crate::clock::Clock;
use anyhow::{Context, Result, ensure};
use gridsum_aggregator::message::{self, Message, Status};
use gridsum_aggregator::relay::message::{Forward, GroupSignature, RelayMessage};
use gridsum_node::peers::{BareLink, Envelope};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::compact::Form;
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Batch, Body, Entry, Head, Slot};
use gridsum_protocol::{Operator, OperatorSet, ReportId};
use std::collections::VecDeque;
use std::mem::take;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::{Duration, Instant};

/// A real peer writes its lane and its status this often.
const TICK: Duration = Duration::from_millis(100);
/// And it has verified a report about this long after it came.
const CHECKING: Duration = Duration::from_millis(150);

/// Of the node's verdicts, those on one group in this many are verified.
const VERIFIED: u64 = 31;

pub(super) struct StandIn<'a> {
    stage: &'a Stage,
    me: Operator,
    key: &'a SigningKey,
    link: &'a BareLink,
    /// The node's forwards are answered on another thread.
    to_answer: mpsc::Sender<Forward>,
    steps: Vec<Step>,
    /// How many steps it has sent, and how many the node has read from all.
    sent: usize,
    read: usize,
    /// What it is to pass, and from when.
    checking: VecDeque<(Instant, Vec<Slot>)>,
    lane: Vec<Batch>,
    /// It claims to follow the other lanes as far as the node last did.
    heads: Vec<Head>,
}

impl<'a> StandIn<'a> {
    pub fn new(
        stage: &'a Stage,
        (me, key): (Operator, &'a SigningKey),
        link: &'a BareLink,
        to_answer: mpsc::Sender<Forward>,
    ) -> Self {
        let (steps, heads) =
            (stage.script.steps(me), vec![Head::default(); stage.script.seat.threshold().size()]);
        let (checking, lane) = Default::default();
        Self { stage, me, key, link, to_answer, steps, sent: 0, read: 0, checking, lane, heads }
    }

    pub fn play(mut self, clock: Clock) -> Result<()> {
        ensure!(clock.until(0) > 10 * TICK, "it was not ready by time zero; set that later");
        let mut tick = Instant::now() + TICK / self.heads.len() as u32 * self.me.index() as u32;
        while !self.stage.is_over.load(Relaxed) {
            for bytes in self.link.receive(Duration::from_millis(2))? {
                self.receive(Envelope::decode(&bytes)?)?;
            }
            if clock.until(0).is_zero() {
                self.send_steps();
            }
            if Instant::now() >= tick {
                tick = Instant::now() + TICK;
                self.tick();
            }
        }
        Ok(())
    }

    fn count_acks(&self, ack: &GroupSignature) -> Result<()> {
        let committee = &self.stage.script.seat.committee;
        let digest = || ack.group().digest(&committee.fingerprint(), ack.verdict, ack.members);
        let is_signed =
            !ack.serial.is_multiple_of(VERIFIED) || committee.signed_by(NODE, &digest(), &ack.signature);
        ensure!(is_signed && ack.verdict == Verdict::Saved, "a verdict of the node is not a signed ack");
        self.stage.acked.fetch_add(ack.members.count_ones() as usize, Relaxed);
        Ok(())
    }

    fn send_steps(&mut self) {
        while let Some(step) = self.steps.get_mut(self.sent).filter(|_| self.stage.may_send(self.sent)) {
            take(&mut step.forwards).into_iter().for_each(|forward| self.link.send(forward, false));
            self.sent += 1;
        }
        while self.read < self.stage.steps_read() {
            self.checking.push_back((Instant::now() + CHECKING, take(&mut self.steps[self.read].passes)));
            self.read += 1;
        }
    }

    fn tick(&mut self) {
        let (now, script) = (Instant::now(), &self.stage.script);
        let due = std::iter::from_fn(|| self.checking.pop_front_if(|(at, _)| *at <= now));
        for slots in Vec::from_iter(due.flat_map(|(_, slots)| slots)).chunks_mut(BATCH_ENTRIES_MAX / 2) {
            slots.sort_unstable();
            let passes = slots.iter().map(|&slot| Entry { slot, id: script.ids[slot as usize] }).collect();
            let (body, previous) =
                (Body::Attested { passes, fails: Vec::new() }, self.heads[self.me.index()]);
            let (batch, head) = Batch::sign(&script.seat.scope(0), self.me, previous, body, self.key);
            self.heads[self.me.index()] = head;
            self.send(Envelope::Round(0, Message::announcing(&batch)));
            self.lane.push(batch);
        }
        let (heads, [sums, endorsements]) = (self.heads.clone(), [OperatorSet::default(); 2]);
        let status = Status {
            heads,
            decided: false,
            piece: 0,
            sums,
            endorsements,
            booted: false,
            cold: false,
            checking: true,
        };
        self.send(Envelope::Round(0, Message::Status(status)));
    }

    fn receive(&mut self, envelope: Envelope) -> Result<()> {
        use gridsum_node::peers::ArchiveMessage::Lives;
        use gridsum_node::peers::LivesMessage;
        match envelope {
            Envelope::Round(0, message) => self.receive_for_round(message)?,
            Envelope::Relay(RelayMessage::Forward(forward)) => self.to_answer.send(forward)?,
            Envelope::Relay(RelayMessage::Received(number)) => {
                let steps = self.steps.partition_point(|step| step.forwards_so_far <= number + 1);
                self.stage.read[self.me.index() - 1].store(steps, Relaxed);
            }
            Envelope::Relay(RelayMessage::Verdicts(acks)) => {
                acks.iter().try_for_each(|it| self.count_acks(it))?
            }
            Envelope::Archive(Lives(said)) if said.asks => {
                let reply =
                    LivesMessage { claim: None, yours: said.claim.unwrap_or_default(), asks: false, ..said };
                self.send(Envelope::Archive(Lives(reply)));
            }
            _ => {}
        }
        Ok(())
    }

    /// Requests for reports get no reply. A meter whose datagram was lost sends it again.
    fn receive_for_round(&mut self, message: Message) -> Result<()> {
        match message {
            Message::Compact(compact) => self.follow(&Form::Compact(compact))?,
            Message::Batches(whole) => whole.into_iter().try_for_each(|it| self.follow(&Form::Whole(it)))?,
            Message::Status(Status { mut heads, .. }) => {
                [NODE, self.me].into_iter().for_each(|it| heads[it.index()] = self.heads[it.index()]);
                self.heads = heads;
            }
            Message::Pull { author, after, order } if author == self.me => {
                let forms =
                    self.lane.iter().skip(after as usize).map(|it| Form::new(it.clone(), |_| !order.whole));
                self.send(Envelope::Round(
                    0,
                    Message::Run { request: order.request, batches: message::run(forms, order) },
                ));
            }
            Message::WantIds { request, after, gaps } => {
                let mut ids: Vec<ReportId> = Vec::new();
                for (batch, gaps) in self.lane.iter().skip(after as usize).zip(gaps) {
                    let Body::Attested { passes, .. } = &batch.body else { continue };
                    ids.extend(gaps.into_iter().map(|gap| passes[usize::from(gap)].id));
                }
                self.send(Envelope::Round(0, Message::Ids { request, ids }));
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes the next batch of the node's lane. One stand-in counts its passes.
    fn follow(&mut self, form: &Form) -> Result<()> {
        let script = &self.stage.script;
        let id = |slot| script.ids.get(slot as usize).copied().into_iter();
        if let Form::Compact(compact) = form {
            // So that the waits for memory overlap.
            std::hint::black_box(compact.slots().flat_map(id).fold(0, |all, id| all ^ id.0[0]));
        }
        let batch = form.reconstruct(id).context("a batch of the node is malformed")?.batch;
        let head = batch.head(&script.seat.scope(0));
        let is_next = std::mem::replace(&mut self.heads[NODE.index()], head) == batch.previous;
        ensure!(
            is_next && script.seat.committee.signed_by(NODE, &head.digest, &batch.signature),
            "a batch is wrong"
        );
        let Body::Attested { passes, .. } = batch.body else { return Ok(()) };
        if self.me.index() == 1 {
            self.stage.passed.fetch_add(passes.len(), Relaxed);
        }
        let awaited = passes.iter().map(|entry| entry.slot).filter(|&slot| script.awaits_node(self.me, slot));
        self.checking.push_front((Instant::now(), awaited.collect()));
        Ok(())
    }

    fn send(&self, envelope: Envelope) {
        self.link.send(envelope.encode(), envelope.is_urgent());
    }
}
