//! All that is asked of peers or served to them: lanes, ids, reports, backfill and proposals.
//!
//! Links may lose any message. So peers tell each other where they stand, and ask again for what they lack. The
//! same exchange brings a restarted operator up to date before it acts.

mod backfill;
mod batches;
mod fetcher;
mod fetching;
mod pacing;
mod reconstructing;
mod status;
mod supplier;
mod waiting;

pub(crate) use backfill::Backfill;

use crate::message::{Message, Status};
use crate::totals::Opening;
use crate::{Action, Context, Decision, Handled, Lanes, Misbehaviour, Stage, Table, Task, Uptime};
use fetcher::Fetcher;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::lane::{Batch, Proposal};
use gridsum_protocol::{Hash, Operator};
use std::collections::VecDeque;
use supplier::Supplier;
use waiting::Waiting;

pub(crate) struct Synchronizer {
    pub backfill: Backfill,
    /// By operator. This operator's own is unused.
    peers: Vec<Counterpart>,
    /// Reports for peers, and from them. Liars can supply this work without end.
    tasks: VecDeque<Task>,
    /// Enough peers have confirmed that the disk has forgotten nothing.
    caught_up: bool,
    /// A compact batch has been reconstructed wrongly, which is a sign of invented reports.
    wary: bool,
    next_status: Uptime,
    next_proposal_request: Uptime,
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
    /// The last proposal that it sent, in case the engine asks about it.
    proposal: Option<(Hash, Proposal)>,
    /// The first status that it sent to this run: what a restarted worker has to catch up with.
    first: Option<Status>,
    latest: Option<(Status, Uptime)>,
    /// When it was last asked for a lane, unless a lane has grown since.
    pulled_at: Option<Uptime>,
    next_reminder: Uptime,
}

impl Synchronizer {
    pub fn new(restarted: bool, cx: &Context) -> Self {
        Self {
            backfill: Backfill::new(cx.me, cx.threshold),
            peers: cx.threshold.operators().map(|_| Counterpart::default()).collect(),
            tasks: VecDeque::new(),
            caught_up: !restarted,
            wary: false,
            next_status: Uptime::default(),
            next_proposal_request: Uptime::default(),
        }
    }

    /// Notes that this run began with a log, which may be an old one.
    pub fn doubt_disk(&mut self) {
        self.caught_up = false;
    }

    pub fn receive(&mut self, from: Operator, message: Message, local: &mut Local) -> Handled {
        match message {
            Message::Status(status) => self.receive_status(from, status, local),
            Message::Batches(batches) => self.receive_batches(from, batches, local),
            Message::Compact(compact) => self.receive_compact(from, compact, local),
            Message::WantIds { after, positions } => local.serve_ids(from, after, positions),
            Message::Ids { after, ids } => self.receive_ids(from, after, ids, local),
            Message::Pull { author, after } => local.serve_pull(from, author, after),
            Message::Backfill { head, after, skip } => local.serve_backfill(from, head, after, skip),
            Message::Fork(links) => local.receive_fork(links),
            Message::Fetch { request, entries } => self.serve_fetch(from, request, entries, local),
            Message::Reports { request, reports } => {
                self.receive_reports(from, request, reports, local.cx.now())
            }
            _ => Err(Misbehaviour::Misdirected),
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        self.request_reports(local);
        local.cx.threshold.operators().for_each(|peer| self.serve_next(peer, local));
        self.send_status(local);
    }

    pub fn next_task(&mut self) -> Option<Task> {
        self.tasks.pop_front()
    }

    /// Tells peers of a new batch of this operator's.
    pub fn announce(&self, batch: Batch, local: &mut Local) {
        // For the last batches, a request for ids would delay the totals.
        if !local.is_admitting && !local.has_backlog {
            local.cx.broadcast(Message::Batches(vec![batch]));
        } else {
            local.cx.act(Action::Announce(local.cx.peers(), batch));
        }
    }

    pub fn request_backfill(&mut self, Local { lanes, cx, .. }: &mut Local) {
        self.backfill.advance(lanes);
        for (peer, request) in self.backfill.requests(cx.now(), cx.tuning.retry_ms, lanes) {
            cx.send(peer, request);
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
        if sent.is_none() && cx.now() >= self.next_proposal_request {
            self.next_proposal_request = cx.now() + cx.tuning.status_ms;
            cx.broadcast(Message::WantProposal(wanted));
        }
        sent.map(|(_, proposal)| proposal)
    }

    /// Another proposal may be wanted now, and is to be asked for at once.
    pub fn hurry_proposal(&mut self) {
        self.next_proposal_request = Uptime::default();
    }
}
