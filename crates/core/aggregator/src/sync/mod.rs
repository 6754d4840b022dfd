//! All that is asked of peers or served to them: lanes, ids, reports, backfill and proposals.
//!
//! Links may lose any message. So peers tell each other where they stand, and ask again for what they lack. The
//! same exchange brings a restarted operator up to date before it acts. No file here has a retry loop: each says
//! what is lacking now, and the `scheduler` says whether, and whom, it may ask.

mod backfill;
mod batches;
mod fetcher;
mod fetching;
mod inflow;
mod pacing;
mod reconstructing;
mod scheduler;
mod status;
mod supplier;
mod waiting;

pub(crate) use backfill::Backfill;

use crate::message::{Message, Status};
use crate::totals::Opening;
use crate::{Action, Context, Decision, Handled, Key, Lanes, Misbehaviour, Stage, Table, Task, Uptime};
use bytes::Bytes;
use fetcher::Fetcher;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::{Batch, Proposal};
use gridsum_protocol::report::REPORT_BYTES_MAX;
use gridsum_protocol::{Hash, Operator, OperatorSet};
use inflow::{Inflow, LaneLengths};
use scheduler::Scheduler;
use std::collections::VecDeque;
use supplier::Supplier;
use waiting::Waiting;

pub(crate) struct Synchronizer {
    pub backfill: Backfill,
    scheduler: Scheduler,
    inflow: Inflow,
    /// By operator. This operator's own is unused.
    peers: Vec<Counterpart>,
    /// Reports for peers, and from them. Liars can supply this work without end.
    tasks: VecDeque<Task>,
    /// Enough peers have confirmed that the disk has forgotten nothing.
    caught_up: bool,
    next_status: Uptime,
    next_ageing: Uptime,
    /// The proposal that peers have been asked for since the last status.
    asked_proposal: Option<Hash>,
}

/// This worker's own side of the exchange, which the other parts own.
pub(crate) struct Local<'a> {
    pub stage: Stage,
    pub is_admitting: bool,
    /// Reports must still be verified before the lane may end.
    pub has_backlog: bool,
    pub is_voting: bool,
    pub decision: Option<&'a Decision>,
    pub opening: Option<&'a Opening>,
    pub committee: &'a Committee,
    pub lanes: &'a mut Lanes,
    pub table: &'a mut Table,
    pub cx: &'a mut Context,
}

/// What is known of the same slice's worker at another operator.
#[derive(Default)]
struct Counterpart {
    fetcher: Fetcher,
    supplier: Supplier,
    waiting: Waiting,
    /// The waiting batch that lacked ids when it was last tried, in this tick.
    stalled_at: Option<u32>,
    /// One of its lane's batches has been reconstructed wrongly.
    wary: bool,
    /// Its lane's next batches are to be asked for with their ids.
    wants_whole: bool,
    /// The last run that was asked for of its lane was of use.
    was_helped: bool,
    /// The lanes of which it supplied a branch, when it was last asked for one.
    supplies: OperatorSet,
    /// The last proposal that it sent, in case the engine asks about it.
    proposal: Option<(Hash, Proposal)>,
    /// The first status that it sent to this run: what a restarted worker has to catch up with.
    first: Option<Status>,
    latest: Option<(Status, Uptime)>,
    /// Its status of some time ago, and the next to be that. What it had then is no longer on its way here.
    aged: [Option<Status>; 2],
    lane_lengths: LaneLengths,
    next_reminder: Uptime,
}

impl Counterpart {
    fn status(&self) -> Option<&Status> {
        self.latest.as_ref().map(|(status, _)| status)
    }
}

impl Synchronizer {
    pub fn new(restarted: bool, cx: &Context) -> Self {
        Self {
            backfill: Backfill::new(cx.threshold),
            scheduler: Scheduler::new(cx),
            inflow: Inflow::default(),
            peers: cx.threshold.operators().map(|_| Counterpart::default()).collect(),
            tasks: VecDeque::new(),
            caught_up: !restarted,
            next_status: Uptime::default(),
            next_ageing: Uptime::default(),
            asked_proposal: None,
        }
    }

    /// Notes that this run began with a log, which may be an old one.
    pub fn doubt_disk(&mut self) {
        self.caught_up = false;
    }

    pub fn receive(&mut self, from: Operator, message: Message, local: &mut Local) -> Handled {
        match message {
            Message::Status(status) => self.receive_status(from, status, local),
            Message::Batches(whole) => {
                self.receive_own(from, whole.into_iter().map(Form::Whole).collect(), local)
            }
            Message::Compact(compact) => self.receive_own(from, vec![Form::Compact(compact)], local),
            Message::WantIds { request, after, gaps } => local.serve_ids(from, request, after, &gaps),
            Message::Ids { request, ids } => self.receive_ids(from, request, &ids, local),
            Message::Pull { author, after, order } => local.serve_pull(from, author, after, order),
            Message::Backfill { head, after, order } => local.serve_backfill(from, head, after, order),
            Message::Run { request, batches } => self.receive_run(from, request, batches, local),
            Message::Fork(links) => local.receive_fork(links),
            Message::Fetch { request, entries } => self.serve_fetch(from, request, entries, local),
            Message::Reports { request, reports } => {
                self.receive_reports(from, request, reports, local.cx.now())
            }
            _ => Err(Misbehaviour::Misdirected),
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        self.inflow.tick(local.cx.now(), local.cx.tuning.fetch_delay_ms);
        self.scheduler.tick(local.cx).into_iter().for_each(|lost| self.end(lost, local));
        for peer in local.cx.others() {
            let counterpart = &mut self.peers[peer.index()];
            let batches = counterpart.status().map_or(0, |status| status.heads[peer.index()].batches);
            counterpart.lane_lengths.note(local.cx.now(), batches, local.cx.tuning.fetch_delay_ms);
            counterpart.stalled_at = None;
            self.follow_waiting(peer, local);
            self.serve_next(peer, local);
        }
        self.send_status(local);
    }

    /// Asks for what is lacking, as far as the window allows: first what the vote needs, and last what is largest.
    pub fn request(&mut self, local: &mut Local) {
        if local.stage < Stage::Listed {
            self.backfill.advance(local.lanes);
            self.backfill.extend_credit(local.decision.is_some(), local.cx);
            self.request_branches(local);
        }
        self.request_lanes(local);
        self.request_ids(local);
        self.request_reports(local);
    }

    /// Notes the reports that meters have just brought.
    ///
    /// On a link that is too full for the lanes, nobody is known to have passed them, though everybody has.
    pub fn note_admitted(&mut self, reports: &[(Key, Bytes)], local: &Local) {
        let are_lanes_late = self.late_lanes(local) > local.cx.threshold.faults();
        let is_overtaken = |key| are_lanes_late || !local.table[key].attesters().is_empty();
        self.inflow.note(reports.len(), reports.iter().filter(|(key, _)| is_overtaken(*key)).count());
    }

    pub fn next_task(&mut self) -> Option<Task> {
        self.tasks.pop_front()
    }

    /// Tells peers of a new batch of this operator's.
    pub fn announce(&self, batch: Batch, local: &mut Local) {
        // For the last batches, a request for ids would delay the totals. They are not the last while much is to fetch.
        let few = local.cx.tuning.window_floor_bytes / REPORT_BYTES_MAX;
        let owing = self.peers.iter().filter(|peer| peer.fetcher.len() > few).count();
        if !local.is_admitting && !local.has_backlog && owing <= local.cx.threshold.faults() {
            local.cx.broadcast(Message::Batches(vec![batch]));
        } else {
            local.cx.act(Action::Announce(local.cx.peers(), batch));
        }
    }

    /// Keeps a valid proposal until the engine names it.
    pub fn receive_proposal(&mut self, from: Operator, proposal: Proposal, cx: &Context) {
        self.peers[from.index()].proposal = Some((proposal.digest(&cx.scope), proposal));
    }

    /// Gives up a proposal that a peer has sent, or else asks for it.
    pub fn obtain_proposal(&mut self, wanted: Hash, cx: &mut Context) -> Option<Proposal> {
        let sent =
            self.peers.iter_mut().find_map(|peer| peer.proposal.take_if(|(digest, _)| *digest == wanted));
        if sent.is_none() && self.asked_proposal.replace(wanted) != Some(wanted) {
            cx.broadcast(Message::WantProposal(wanted));
        }
        sent.map(|(_, proposal)| proposal)
    }
}

#[cfg(test)]
mod tests;
