//! The state machine. This file holds its state and routes events; each step has a file beside it.

mod closing;
mod counting;
mod deciding;
mod fetching;
mod guessing;
mod intake;
mod pacing;
mod reporting;
mod syncing;
mod vouching;

use crate::agenda::Agenda;
use crate::draft::Draft;
use crate::job::{Outcome, Task};
use crate::lanes::Lanes;
use crate::message::Message;
use crate::opening::Opening;
use crate::reach::Reaches;
use crate::table::Table;
use crate::tally::Sheets;
use crate::waiters::Waiters;
use crate::{Action, ChunkId, Counters, Done, Event, Job, Peer, Record, Seat, Tuning};
use gridsum_protocol::lane::{Entry, Scope};
use gridsum_protocol::{Interval, Operator, Threshold, UnixMs};
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};
use std::collections::VecDeque;
use std::sync::Arc;

/// One worker's part in one interval.
pub struct Round {
    seat: Arc<Seat>,
    scope: Scope,
    me: Operator,
    threshold: Threshold,
    tuning: Tuning,
    rng: ChaCha20Rng,
    /// For the schedule.
    wall: Option<UnixMs>,
    /// For timers: how long the round has been running.
    now: UnixMs,
    actions: VecDeque<Action>,
    counters: Counters,

    /// True until all that arrived by the cutoff has been admitted.
    admitting: bool,
    waiters: Waiters,
    /// Every waiter is to be looked at again. That is left to the next tick, as the totals come first.
    review_due: bool,
    table: Table,
    next_chunk: ChunkId,
    agenda: Agenda,
    /// How many reports are stored.
    stored: usize,
    /// How many candidates are `due`.
    due: usize,
    /// Counts jobs, so that work for peers gets one in five.
    turn: u8,
    /// Judgements for the next batch of this operator's lane.
    passes: Vec<Entry>,
    fails: Vec<Entry>,
    /// Running sums by district, so that the work after the decision follows the stragglers.
    sheets: Sheets,

    lanes: Lanes,
    /// By operator. This operator's own is unused.
    peers: Vec<syncing::Counterpart>,
    /// Short jobs that go before all others.
    errands: VecDeque<Task>,
    /// Reports for peers, and from them. Liars can supply this work without end.
    services: VecDeque<Task>,
    /// False from a restart until enough peers have confirmed that the disk has forgotten nothing.
    recovered: bool,
    next_status: UnixMs,

    /// When enough other lanes had ended to show that the cutoff has passed.
    others_ended_at: Option<UnixMs>,
    /// When a quorum of lanes was first found settled.
    settled_at: Option<UnixMs>,
    reaches: Reaches,
    vote: deciding::Vote,
    draft: Draft,
    count: Option<counting::Count>,
    /// Only the lead worker has one.
    opening: Option<Opening>,
}

impl Round {
    /// Starts a round. If it has a ledger, [`Self::replay`] comes next.
    ///
    /// `restarted` says that an earlier run of this worker may have taken part in the interval, whatever its
    /// disk now says. The round then does nothing in its own name until it has heard from its peers.
    pub fn new(
        seat: Arc<Seat>,
        interval: Interval,
        restarted: bool,
        tuning: Tuning,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let (me, threshold, meters) = (seat.me.operator, seat.threshold(), seat.roll.len());
        Self {
            scope: seat.scope(interval),
            me,
            threshold,
            tuning,
            rng: ChaCha20Rng::from_rng(rng),
            wall: None,
            now: 0,
            actions: VecDeque::new(),
            counters: Counters::default(),
            admitting: true,
            waiters: Waiters::default(),
            review_due: false,
            table: Table::new(meters),
            next_chunk: 0,
            agenda: Agenda::new(threshold, me, interval),
            stored: 0,
            due: 0,
            turn: 0,
            passes: Vec::new(),
            fails: Vec::new(),
            sheets: Sheets::new(seat.roll.districts().len()),
            lanes: Lanes::new(threshold, meters),
            peers: threshold.operators().map(|_| syncing::Counterpart::default()).collect(),
            errands: VecDeque::new(),
            services: VecDeque::new(),
            recovered: !restarted,
            next_status: 0,
            others_ended_at: None,
            settled_at: None,
            vote: deciding::Vote::default(),
            reaches: Reaches::new(me, threshold),
            draft: Draft::new(&seat.roll),
            count: None,
            opening: (seat.me.slice == 0).then(|| Opening::new(seat.clone(), interval)),
            seat,
        }
    }

    /// Applies the next record of the ledger. One that does not fit, as after damage, is passed over.
    pub fn replay(&mut self, record: Record) {
        self.recovered = false;
        match record {
            Record::Spooled { chunk, origin, due, reports } => {
                self.replay_chunk(chunk, origin, due, &reports)
            }
            Record::Followed(batch) if self.lanes.is_well_formed(&batch) => {
                if self.lanes.lane(batch.author).head() == batch.previous {
                    self.apply(batch.head(&self.scope), &batch);
                }
            }
            Record::Reached(batch) if self.lanes.is_well_formed(&batch) => {
                self.lanes.keep(batch.head(&self.scope), &batch);
            }
            Record::Proposed(proposal) if self.is_valid(&proposal) => self.keep_proposal(proposal),
            Record::Decided(decision) => self.vote.decision = Some(decision),
            Record::Followed(_) | Record::Reached(_) | Record::Proposed(_) => {}
        }
    }

    /// Takes in an event. Afterwards, drain [`Self::poll_action`].
    pub fn handle(&mut self, now: UnixMs, event: Event) {
        self.set_clock(now);
        match event {
            Event::Arrived(arrivals, until) => {
                self.admit(arrivals);
                self.end_admission_if_due(until);
            }
            Event::Tick => self.tick(),
            Event::Message(from, message) => self.receive(from, message),
            Event::Done(done) => self.finish(done),
            Event::Lead => self.lead(),
            Event::Examine(digest) => self.examine(digest),
            Event::Decided(decision) => self.decide(decision),
            Event::Amendments { propose, accept } => {
                (self.vote.motion, self.vote.amendments) = (propose, accept)
            }
        }
        self.advance_close();
        self.advance_vote();
        self.advance_count();
        if let Some(opening) = &mut self.opening {
            opening.advance(&mut self.rng, &mut self.actions);
        }
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The most useful work for a free core. Ask only when one is free: reports wait here, in the right order.
    pub fn poll_job(&mut self, now: UnixMs) -> Option<Job> {
        self.set_clock(now);
        self.turn = (self.turn + 1) % 5;
        let task = (self.errands.pop_front())
            .or_else(|| self.next_weighing())
            .or_else(|| self.services.pop_front_if(|_| self.turn == 0))
            .or_else(|| self.next_judging())
            .or_else(|| self.services.pop_front())?;
        let rng = ChaCha20Rng::from_rng(&mut self.rng);
        Some(Job { seat: self.seat.clone(), interval: self.scope.interval, task, rng })
    }

    /// A wall clock can be set back, which would stall every timer. So timers run on a time that only rises.
    fn set_clock(&mut self, wall: UnixMs) {
        let before = self.wall.replace(wall).unwrap_or(wall);
        self.now += wall.saturating_sub(before);
    }

    fn tick(&mut self) {
        self.flush_judgements();
        self.threshold.operators().for_each(|peer| self.follow_waiting(peer));
        self.lanes.settle(&self.table);
        self.request_reports();
        self.threshold.operators().for_each(|peer| self.serve_next(peer));
        self.send_status();
        self.draft_list();
        if std::mem::take(&mut self.review_due) {
            self.review_all();
        }
        for (request, answers) in self.waiters.take_answers() {
            self.actions.push_back(Action::Answer(request, answers));
        }
    }

    fn receive(&mut self, from: Peer, message: Message) {
        if from.operator == self.me {
            if let (Message::Tally(tally), Some(opening)) = (message, &mut self.opening)
                && (1..self.seat.committee.slices()).contains(&from.slice)
            {
                opening.add_tally(from.slice, tally, None);
            }
            return;
        }
        if from.slice != self.scope.slice || !self.threshold.has(from.operator) {
            return;
        }
        let from = from.operator;
        match (message, &mut self.opening) {
            (Message::Status(status), _) => self.receive_status(from, status),
            (Message::Batches(batches), _) => self.receive_batches(from, batches),
            (Message::Short(short), _) => self.receive_short(from, short),
            (Message::WantIds { after, positions }, _) => self.serve_ids(from, after, positions),
            (Message::Ids { after, ids }, _) => self.receive_ids(from, after, ids),
            (Message::Pull { author, after }, _) => self.serve_pull(from, author, after),
            (Message::Trace { head, after, skip }, _) => self.serve_trace(from, head, after, skip),
            (Message::Fork(links), _) => self.receive_fork(links),
            (Message::Fetch { request, entries }, _) => self.serve_fetch(from, request, entries),
            (Message::Reports { request, reports }, _) => self.receive_reports(from, request, reports),
            (Message::Proposal(proposal), _) => self.receive_proposal(from, proposal),
            (Message::WantProposal(digest), _) => self.serve_proposal(from, &digest),
            (Message::Certificate(certificate), _) => self.receive_certificate(certificate),
            (Message::Sums(sums), Some(opening)) => opening.add_sums(from, sums),
            (Message::Endorsed(summary, signature), Some(opening)) => {
                opening.add_endorsement(from, summary, signature, &mut self.actions);
            }
            (Message::Tally(_) | Message::Sums(_) | Message::Endorsed(..), _) => {}
        }
    }

    fn finish(&mut self, Done { outcome, unreadable }: Done) {
        match outcome {
            Outcome::Received { from, request, reports, signed } => {
                self.take_fetched(from, request, reports, &signed)
            }
            Outcome::Judged { opinions, sheet } => {
                self.sheets.take_back(sheet);
                self.take_judgements(opinions);
            }
            Outcome::Weighed(weights) => self.correct_sums(weights),
            Outcome::Exposed(evidence) => self.actions.extend(evidence.map(Action::Accuse)),
            Outcome::Served { to, request, reports } => self.send_reports(to, request, reports),
        }
        unreadable.iter().for_each(|located| self.lose(located));
    }

    fn record(&mut self, record: Record) {
        self.actions.push_back(Action::Record(record));
    }

    fn send(&mut self, operator: Operator, message: Message) {
        self.actions.push_back(Action::Send(vec![Peer { operator, slice: self.scope.slice }], message));
    }

    fn broadcast(&mut self, message: Message) {
        self.actions.push_back(Action::Send(self.seat.counterparts().collect(), message));
    }
}
